//! The history format, the history checker and the copy counter of every Rust harness.
//!
//! The simulator, the fault runs on real processes, the benchmarks and the demo each build a
//! [`history::History`]. [`check_history`] compares it with `docs/guarantees.md`.

mod check;
mod copies;
pub mod figures;
pub mod history;

pub use check::{Report, TOLERATED_PEER_COUNT, Violation, check_history, find_violations};
pub use copies::{CopyHistogram, CopyTable, SETTLED_COPY_COUNTS, count_segment_copies};
