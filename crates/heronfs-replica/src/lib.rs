//! Sans-IO bitmap gossip and replica control.
