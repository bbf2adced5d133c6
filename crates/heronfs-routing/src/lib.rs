//! Sans-IO hedged lookups and index calls, shared by clients and peers.
