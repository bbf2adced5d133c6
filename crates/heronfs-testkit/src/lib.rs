//! A history checker for real processes.
//!
//! [`record_history`] starts a local cluster and runs concurrent clients through the command line,
//! the mount and S3 while it injects seeded random faults. [`check_history`] then compares the
//! record with the promises in `docs/guarantees.md`.

mod check;
mod clients;
mod copies;
mod faults;
mod history;
mod run;

pub use check::{Report, check_history};
pub use history::History;
pub use run::{RunOptions, record_history, record_history_during};
