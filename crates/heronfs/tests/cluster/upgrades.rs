//! Data directories of an earlier disk format.

use std::fs;
use std::process::Command;

use heronfs_local::{ClusterOptions, LocalCluster};
use heronfs_proto::codec::DISK_FORMAT_VERSION;
use tempfile::TempDir;

use crate::fixture::{Finished, PROGRAM, run_command, wait_until};

/// Each archive in it has the `peers` directory of a cluster.
const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures");

/// It gets new credentials and new addresses, so its archive never expires.
struct UpgradedCluster {
    cluster: LocalCluster,
    _directory: TempDir,
}

impl UpgradedCluster {
    fn start(archive_name: &str) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let mut extraction = Command::new("tar");
        extraction.arg("-xzf").arg(format!("{FIXTURE_DIRECTORY}/{archive_name}"));
        run_command(extraction.current_dir(&directory), &[]).expect_success();
        let mut options = ClusterOptions::new(PROGRAM.into(), directory.path().to_owned(), 3);
        options.parameters.chunk_size = heronfs_proto::ChunkSize::MIN;
        Self { cluster: LocalCluster::start_peers(options).unwrap(), _directory: directory }
    }

    fn run(&self, arguments: &[&str], input: &[u8]) -> Finished {
        let mut command = self.cluster.build_client_command();
        run_command(command.args(arguments).arg("--timeout=120s"), input)
    }

    /// Checks that every peer has kept its state, and now has the current format.
    fn assert_migrated(&self) {
        for peer in self.cluster.peers() {
            let format = fs::read(peer.data_directory().join("format")).unwrap()[0];
            assert_eq!(format, DISK_FORMAT_VERSION);
            let log = fs::read_to_string(peer.log_path()).unwrap();
            assert!(!log.contains("ignoring the state file"), "{log}");
            assert!(!log.contains("index storage"), "{log}");
        }
    }
}

/// Two chunks that compress well.
fn build_fixture_content() -> Vec<u8> {
    b"format 1\n".repeat(10_000)
}

#[test]
fn format_1_directories_are_read_and_migrated() {
    let cluster = UpgradedCluster::start("format-1.tar.gz");
    let run = |arguments: &[&str], input: &[u8]| cluster.run(arguments, input);
    assert!(run(&["cat", "/data/directory/file"], &[]).expect_success() == build_fixture_content());
    assert_eq!(
        run(&["versions", "--json", "/data/directory/file"], &[]).expect_json_lines().len(),
        2
    );
    assert_eq!(run(&["volume", "list", "--json"], &[]).expect_json_lines().len(), 1);
    run(&["put", "-", "/data/new"], b"new").expect_success();

    let stat = |path| run(&["stat", "--json", path], &[]).expect_json();
    let version = stat("/data/directory/file")["version"].to_string();
    run(&["mv", "/data/directory", "/data/moved"], &[]).expect_success();
    run(&["mv", "/data/moved/file", "/data/moved/renamed"], &[]).expect_success();
    assert_eq!(run(&["ls", "/data/moved"], &[]).expect_success(), b"renamed\n");
    let read_version = || run(&["cat", "/data/moved/renamed", "--version", &version], &[]);
    assert!(read_version().expect_success() == build_fixture_content());
    run(&["rm", "-r", "/data/moved"], &[]).expect_success();
    assert!(read_version().expect_success() == build_fixture_content());
    cluster.assert_migrated();
}

/// One of five voters was killed after the first write, so it lacks the later entries. The others
/// were killed during an upload, whose `Begin` is in their logs and not in their state.
#[test]
fn format_1_log_entries_are_applied_and_replicated() {
    let cluster = UpgradedCluster::start("format-1-unapplied.tar.gz");
    let run = |arguments: &[&str]| cluster.run(arguments, &[]);
    for path in ["/data/file", "/data/directory/copy"] {
        assert!(run(&["cat", path]).expect_success() == build_fixture_content());
    }
    assert_eq!(run(&["ls", "/data"]).expect_success(), b"directory\nfile\n");
    assert_eq!(run(&["versions", "--json", "/data/file"]).expect_json_lines().len(), 2);
    let volume = run(&["volume", "list", "--json"]).expect_json();
    // Format 1 allocated a blob for each delivery of the hedged request.
    assert_eq!(volume["pending_upload_count"], 3);
    assert_eq!(volume["quota_bytes"], 1_000_000_000);
    assert_eq!(volume["grants"]["analyst"], "read");
    cluster.run(&["put", "-", "/data/new"], b"new").expect_success();
    wait_until(|| {
        let voters = run(&["volume", "voters", "--json", "data"]).expect_json_lines();
        let is_current = |voter: &serde_json::Value| {
            voter["state"] != "learner" && voter["applied_index"] == voters[0]["last_index"]
        };
        let current_count = voters.iter().filter(|voter| is_current(voter)).count();
        (current_count == 5).then_some(()).ok_or(format!("{voters:?}"))
    });
    cluster.assert_migrated();
}
