//! Verified readers and writers, their records and the report, for the demo and the benchmarks.
//!
//! Clients run the real `heronfs` binary. All content derives from a seed, so any host can check
//! any file, and the records of all hosts merge into one [`Report`].

mod clients;
mod content;
mod copy_counts;
mod dataset;
mod history;
mod parallel;
mod record;
mod report;
mod runner;
mod shutdown_benchmark;
mod sources;
mod statistics;

pub use clients::{ShouldContinue, Workload, WriteResult, sleep_while};
pub use content::{Content, derive_number};
pub use copy_counts::{build_inventory, list_blobs};
pub use dataset::{DataFile, Dataset};
pub use parallel::run_in_parallel;
pub use record::*;
pub use report::{Phase, Report, ReportOptions};
pub use runner::{CommandRunner, ListedFile};
pub use shutdown_benchmark::{JobError, JobOptions, run_shutdown_benchmark};
pub use sources::SourceBytes;
pub use statistics::Percentiles;
