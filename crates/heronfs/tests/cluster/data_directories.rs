//! Data directories that are cloned, moved to another address, or written by another release.

use std::fs;
use std::path::Path;
use std::process::Command;

use heronfs_local::{ClusterOptions, LocalCluster};
use heronfs_proto::codec::{DISK_FORMAT_VERSION, encode_record};

use crate::fixture::{
    CHUNK_BYTES, PROGRAM, TestCluster, generate_content, run_command, wait_until,
};

/// The `peers` directory of a cluster of three, written by the first release.
const FORMAT_1_ARCHIVE: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/format-1.tar.gz");

fn copy_directory(source: &Path, destination: &Path) {
    fs::remove_dir_all(destination).unwrap();
    run_command(Command::new("cp").arg("-a").arg(source).arg(destination), &[]).expect_success();
}

#[test]
fn cloned_peer_is_reported_and_counts_as_one_copy() {
    let mut cluster = TestCluster::start(3);
    cluster.put("/data/file", &generate_content("clone", CHUNK_BYTES));
    cluster.add_peers(1).unwrap();
    cluster.kill_peers(&[0, 3]);
    copy_directory(&cluster.peers()[0].data_directory(), &cluster.peers()[3].data_directory());
    cluster.restart_peers(&[0, 3]).unwrap();
    wait_until(|| {
        let warnings: String =
            (0..4).map(|i| cluster.get_status(i)["warnings"].to_string()).collect();
        warnings.contains("was cloned").then_some(()).ok_or(warnings)
    });

    cluster.kill_peers(&[1]);
    let finished = cluster.run_with_input(&["put", "--timeout=3s", "-", "/data/refused"], b"x");
    finished.expect_failure(4, "unavailable");
}

#[test]
fn two_peers_can_swap_their_addresses() {
    let cluster = TestCluster::start(3);
    let content = generate_content("swap", 4 * CHUNK_BYTES);
    cluster.put("/data/before", &content);
    let peer_id = cluster.get_status(0)["peer_id"].clone();
    cluster.kill_peers(&[0, 1]);
    let [first, second] = [0, 1].map(|index| cluster.peers()[index].data_directory());
    let spare = cluster.get_local_path("spare");
    for (source, destination) in [(&first, &spare), (&second, &first), (&spare, &second)] {
        fs::rename(source, destination).unwrap();
    }
    cluster.restart_peers(&[0, 1]).unwrap();
    assert_eq!(cluster.get_status(1)["peer_id"], peer_id);
    cluster.put("/data/after", &content);
    cluster.assert_content("/data/before", &content);
    cluster.wait_for_copies(8, 3..=3);
}

#[test]
fn newer_format_is_refused_and_left_unchanged() {
    let cluster = TestCluster::start(3);
    cluster.put("/data/file", b"content");
    let peer = &cluster.peers()[0];
    peer.kill();
    let chunk_path = peer.list_chunks().unwrap().remove(0).path;
    let mut record = vec![DISK_FORMAT_VERSION + 1];
    let checksum_length = encode_record(&()).len() - 1;
    record.extend(&blake3::hash(&record).as_bytes()[..checksum_length]);
    let format_path = peer.data_directory().join("format");
    fs::write(&format_path, &record).unwrap();
    let error = peer.start().unwrap_err().to_string();
    let expected_cause = format!("disk format is {}", record[0]);
    assert!(error.contains(&expected_cause) && error.contains("upgrade heronfs"), "{error}");
    assert!(chunk_path.exists() && fs::read(format_path).unwrap() == record);
}

fn start_fixture_cluster(directory: &Path) -> LocalCluster {
    let mut options = ClusterOptions::new(PROGRAM.into(), directory.to_owned(), 3);
    options.parameters.chunk_size = heronfs_proto::ChunkSize::MIN;
    LocalCluster::start_peers(options).unwrap()
}

/// Two chunks that compress well.
fn build_fixture_content() -> Vec<u8> {
    b"format 1\n".repeat(10_000)
}

/// The cluster gets new credentials and new addresses, so the archive never expires.
#[test]
fn format_1_directories_are_read_and_migrated() {
    let directory = tempfile::tempdir().unwrap();
    let mut extraction = Command::new("tar");
    extraction.args(["-xzf", FORMAT_1_ARCHIVE]).current_dir(&directory);
    run_command(&mut extraction, &[]).expect_success();
    let cluster = start_fixture_cluster(directory.path());
    let run = |arguments: &[&str], input: &[u8]| {
        let mut command = cluster.build_client_command();
        run_command(command.args(arguments).arg("--timeout=120s"), input)
    };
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
    for peer in cluster.peers() {
        assert_eq!(fs::read(peer.data_directory().join("format")).unwrap()[0], DISK_FORMAT_VERSION);
        let log = fs::read_to_string(peer.log_path()).unwrap();
        assert!(!log.contains("ignoring the state file"), "{log}");
    }
}
