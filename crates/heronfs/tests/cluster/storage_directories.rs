//! One peer with several disks.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use heronfs_proto::ChunkId;

use crate::fixture::{CHUNK_BYTES, TestCluster, generate_content, wait_until};

const CHUNK_COUNT: usize = 48;

fn list_chunks(directory: &Path) -> BTreeSet<ChunkId> {
    heronfs_store::inspect(directory).unwrap().into_iter().map(|chunk| chunk.chunk_id).collect()
}

/// Returns 3 peers with one file, and the data directory and the two storage directories of peer 0.
fn start_cluster() -> (TestCluster, Vec<u8>, [PathBuf; 3]) {
    let cluster = TestCluster::start(3);
    let [first, second] = ["disk1/heronfs", "disk2/heronfs"].map(|it| cluster.get_local_path(it));
    let peer = &cluster.peers()[0];
    peer.add_arguments([Path::new("--storage-dirs"), &first, Path::new("--storage-dirs"), &second]);
    peer.restart().unwrap();
    let (content, directories) = (
        generate_content("disks", CHUNK_COUNT * CHUNK_BYTES),
        [peer.data_directory(), first, second],
    );
    cluster.put("/data/file", &content);
    wait_for_one_file_of_each_chunk(&cluster, &directories);
    assert!(directories.iter().all(|directory| !list_chunks(directory).is_empty()));
    (cluster, content, directories)
}

#[track_caller]
fn wait_for_one_file_of_each_chunk(cluster: &TestCluster, directories: &[PathBuf]) {
    wait_until(|| {
        let chunk_ids = Vec::from_iter(directories.iter().flat_map(|it| list_chunks(it)));
        let counts = [chunk_ids.len(), BTreeSet::from_iter(&chunk_ids).len()];
        let status = cluster.get_status(0);
        let is_complete = counts == [CHUNK_COUNT; 2] && status["chunk_count"] == CHUNK_COUNT;
        is_complete.then_some(()).ok_or(format!("files and distinct chunks: {counts:?}; {status}"))
    });
}

#[track_caller]
fn wait_for_disk_warning(cluster: &TestCluster, is_expected: bool) {
    wait_until(|| {
        let warnings = cluster.get_status(0)["warnings"].to_string();
        (warnings.contains("a disk has failed") == is_expected).then_some(()).ok_or(warnings)
    });
}

#[test]
fn failed_disk_loses_only_its_chunks_and_its_return_leaves_no_duplicate() {
    let (cluster, content, directories) = start_cluster();
    let (lost_count, unmounted) =
        (list_chunks(&directories[1]).len(), cluster.get_local_path("away"));
    fs::rename(&directories[1], &unmounted).unwrap();
    wait_for_disk_warning(&cluster, true);
    wait_for_one_file_of_each_chunk(&cluster, &[directories[0].clone(), directories[2].clone()]);
    assert_eq!(cluster.get_status(0)["pulled_chunk_count"], lost_count);
    assert_eq!(list_chunks(&unmounted).len(), lost_count);

    fs::rename(&unmounted, &directories[1]).unwrap();
    wait_for_disk_warning(&cluster, false);
    wait_for_one_file_of_each_chunk(&cluster, &directories);
    cluster.assert_content("/data/file", &content);
}

#[test]
fn peer_keeps_storing_and_serving_without_the_disk_of_its_data_directory() {
    let (cluster, content, directories) = start_cluster();
    fs::rename(directories[0].join("chunks"), cluster.get_local_path("away")).unwrap();
    wait_for_disk_warning(&cluster, true);
    wait_for_one_file_of_each_chunk(&cluster, &directories[1..]);
    for peer in &cluster.peers()[1..] {
        peer.list_chunks().unwrap().iter().for_each(|chunk| fs::remove_file(&chunk.path).unwrap());
    }
    cluster.assert_content("/data/file", &content);
    cluster.put("/data/second", b"needs a copy on each of the 3 peers");
}

#[test]
fn peer_starts_without_an_absent_disk_and_does_not_create_its_directory() {
    let (cluster, content, directories) = start_cluster();
    let (peer, unmounted) = (&cluster.peers()[0], cluster.get_local_path("away"));
    peer.kill();
    fs::rename(&directories[2], &unmounted).unwrap();
    peer.start().unwrap();
    wait_for_one_file_of_each_chunk(&cluster, &directories[..2]);
    wait_for_disk_warning(&cluster, true);
    assert!(!directories[2].exists());

    peer.kill();
    fs::rename(&unmounted, &directories[2]).unwrap();
    peer.start().unwrap();
    wait_for_one_file_of_each_chunk(&cluster, &directories);
    cluster.assert_content("/data/file", &content);
}

#[test]
fn disks_of_one_peer_count_as_one_copy() {
    let (cluster, ..) = start_cluster();
    cluster.kill_peers(&[2]);
    let finished = cluster.run_with_input(&["put", "--timeout=2s", "-", "/data/refused"], b"x");
    finished.expect_failure(4, "unavailable");
}

#[test]
fn directory_of_another_peer_or_cluster_or_a_repeated_one_is_refused() {
    let (cluster, other_cluster) = (TestCluster::start(3), TestCluster::start(3));
    other_cluster.kill_peers(&[0]);
    let (credential, data) =
        (cluster.directory().join("credentials/peer.pem"), cluster.get_local_path("new"));
    for (directory, exit_code, cause) in [
        (data.join("."), 2, "listed twice"),
        (other_cluster.peers()[0].data_directory(), 2, "belongs to cluster"),
        (cluster.peers()[0].data_directory(), 1, "in use by another process"),
    ] {
        let [credential, data, directory] =
            [&credential, &data, &directory].map(|it| it.to_str().unwrap());
        let arguments =
            ["--credential", credential, "--data-dir", data, "--storage-dirs", directory];
        let arguments = [&["peer", "--listen", "127.0.0.1:0"][..], &arguments].concat();
        cluster.run(&arguments).expect_failure(exit_code, cause);
    }
}

#[test]
fn linked_chunk_directory_is_refused_and_keeps_its_files() {
    let (cluster, _, directories) = start_cluster();
    let (peer, link) = (&cluster.peers()[0], directories[0].join("chunks"));
    peer.kill();
    fs::rename(&link, cluster.get_local_path("away")).unwrap();
    std::os::unix::fs::symlink(directories[1].join("chunks"), &link).unwrap();
    let chunk_ids = list_chunks(&directories[1]);
    let credential = cluster.directory().join("credentials/peer.pem");
    let [credential, data, directory] =
        [&credential, &directories[0], &directories[1]].map(|it| it.to_str().unwrap());
    let arguments = ["--credential", credential, "--data-dir", data, "--storage-dirs", directory];
    let arguments = [&["peer", "--listen", "127.0.0.1:0"][..], &arguments].concat();
    cluster.run(&arguments).expect_failure(2, "are the same directory");
    assert_eq!(list_chunks(&directories[1]), chunk_ids);

    fs::remove_file(&link).unwrap();
    peer.start().unwrap();
    wait_for_one_file_of_each_chunk(&cluster, &directories);
}
