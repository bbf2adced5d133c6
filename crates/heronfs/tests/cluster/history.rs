//! A short run of the history checker: concurrent clients while random faults are injected.

mod moving_tree;

use std::time::Duration;

use heronfs_bench::{RunOptions, record_history, record_history_beside};
use heronfs_check::check_history;
use heronfs_check::history::History;
use tempfile::TempDir;

use self::moving_tree::check_moving_tree;
use crate::fixture::{PROGRAM, run_command, wait_until};
use crate::upgrades::extract_archive;

#[test]
fn history_under_random_faults_keeps_every_promise() {
    let directory = TempDir::with_prefix("heronfs-history-").unwrap();
    assert_no_violation(&record_history(&build_options(&directory, false)).unwrap());
}

#[test]
fn history_with_snapshots_and_protection_keeps_every_promise() {
    let directory = TempDir::with_prefix("heronfs-history-").unwrap();
    let options = build_options(&directory, true);
    let history =
        record_history_beside(&options, |cluster| check_moving_tree(cluster, options.duration));
    assert_no_violation(&history.unwrap());
}

fn build_options(directory: &TempDir, has_snapshots: bool) -> RunOptions {
    // A mount needs `/dev/fuse` and the S3 client needs curl, so only `.ci/run` sets this.
    let front_end_count = usize::from(std::env::var_os("HERONFS_TEST_FRONT_ENDS").is_some());
    RunOptions {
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
    }
}

/// `HERONFS_HISTORY_SEED` and `HERONFS_HISTORY_SECONDS` select another run.
#[test]
fn history_keeps_every_promise_while_the_volume_is_encrypted_under_faults() {
    let directory = TempDir::with_prefix("heronfs-history-").unwrap();
    extract_archive("feature-level-2.tar.gz", &directory.path().join("cluster"));
    let read_number = |name| std::env::var(name).ok().map(|text| text.parse().unwrap());
    let options = RunOptions {
        reopens_cluster: true,
        seed: read_number("HERONFS_HISTORY_SEED").unwrap_or(2),
        duration: Duration::from_secs(read_number("HERONFS_HISTORY_SECONDS").unwrap_or(12)),
        ..build_options(&directory, false)
    };
    let history = record_history_beside(&options, |cluster| {
        let run_until_success = |arguments: &[&str]| {
            wait_until(|| {
                let finished = run_command(cluster.build_client_command().args(arguments), &[]);
                (finished.exit_code() == Some(0)).then_some(()).ok_or(finished.get_stderr())
            })
        };
        // The check of copies knows only files of one blob, and the quota is too small.
        run_until_success(&["rm", "/data/edited"]);
        run_until_success(&["rm", "/data/s3/multipart"]);
        run_until_success(&["volume", "quota", "data", "1TB"]);
        // Until the finalization, the clients write plaintext.
        std::thread::sleep(options.duration / 3);
        run_until_success(&["upgrade", "finalize"]);
        // An upload whose release is lost in a fault stays pending for 10 minutes, as a blob of 0 bytes.
        wait_until(|| {
            let arguments = ["volume", "encrypt", "data", "--json"];
            let finished = run_command(cluster.build_client_command().args(arguments), &[]);
            let is_converted = finished.exit_code() == Some(0)
                || finished.get_stderr().contains("uploads that began")
                    && serde_json::from_slice::<serde_json::Value>(&finished.output.stdout)
                        .is_ok_and(|report| report["plaintext_bytes"] == 0);
            is_converted.then_some(()).ok_or(finished.get_stderr())
        });
    });
    let report = check_history(&history.unwrap());
    println!("{report}");
    assert!(report.violations.is_empty() && report.acknowledged_write_count > 0);
}

fn assert_no_violation(history: &History) {
    let report = check_history(history);
    assert!(report.violations.is_empty(), "{report}");
    assert!(report.acknowledged_write_count > 0 && !report.fault_counts.is_empty(), "{report}");
}
