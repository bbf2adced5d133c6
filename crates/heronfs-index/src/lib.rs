//! Sans-IO index groups: Raft, voter replacement and recovery.
