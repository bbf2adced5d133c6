//! A short run of the history checker: concurrent clients while random faults are injected.

use std::time::Duration;

use heronfs_bench::{RunOptions, record_history};
use heronfs_check::check_history;
use tempfile::TempDir;

use crate::fixture::PROGRAM;

#[test]
fn history_under_random_faults_keeps_every_promise() {
    check_random_history(false);
}

#[test]
fn history_with_snapshots_and_protection_keeps_every_promise() {
    check_random_history(true);
}

fn check_random_history(has_snapshots: bool) {
    let directory = TempDir::with_prefix("heronfs-history-").unwrap();
    // A mount needs `/dev/fuse` and the S3 client needs curl, so only `.ci/run` sets this.
    let front_end_count = usize::from(std::env::var_os("HERONFS_TEST_FRONT_ENDS").is_some());
    let options = RunOptions {
        seed: 1,
        peer_count: 9,
        cli_client_count: 3,
        mount_client_count: front_end_count,
        s3_client_count: front_end_count,
        has_snapshots,
        duration: Duration::from_secs(15),
        max_fault_duration: Duration::from_secs(4),
        stable_duration: Duration::from_secs(3),
        ..RunOptions::new(PROGRAM.into(), directory.path().into())
    };
    let report = check_history(&record_history(&options).unwrap());
    assert!(report.violations.is_empty(), "{report}");
    assert!(report.acknowledged_write_count > 0 && !report.fault_counts.is_empty(), "{report}");
}
