//! The replicated state machine of an index group: files, versions and volumes.
