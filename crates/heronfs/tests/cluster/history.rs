//! A short run of the history checker: concurrent clients while random faults are injected.

use std::time::Duration;

use heronfs_testkit::{RunOptions, check_history, record_history};
use tempfile::TempDir;

use crate::fixture::PROGRAM;

#[test]
fn history_under_random_faults_keeps_every_promise() {
    let directory = TempDir::with_prefix("heronfs-history-").unwrap();
    let options = RunOptions {
        seed: 1,
        peer_count: 9,
        cli_client_count: 3,
        duration: Duration::from_secs(15),
        max_fault_duration: Duration::from_secs(4),
        stable_duration: Duration::from_secs(3),
        ..RunOptions::new(PROGRAM.into(), directory.path().into())
    };
    let report = check_history(&record_history(&options).unwrap());
    assert!(report.violations.is_empty(), "{report}");
    assert!(report.acknowledged_write_count > 0 && !report.fault_counts.is_empty(), "{report}");
}
