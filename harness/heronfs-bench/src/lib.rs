//! Records what clients of real peer processes see under faults.
//!
//! [`record_history`] starts a local cluster and runs concurrent clients through the command line,
//! the mount and S3 while it injects seeded random faults. `heronfs-check` checks the result.

mod fault_run;

pub use fault_run::{RunOptions, record_history, record_history_beside, record_history_during};
