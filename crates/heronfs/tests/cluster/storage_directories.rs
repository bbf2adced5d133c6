//! One peer with several disks.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use heronfs_proto::ChunkId;

use crate::fixture::{CHUNK_BYTES, TestCluster, generate_content, wait_until};
use crate::upgrades::start_archived_cluster;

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
        (cluster.peers()[0].data_directory(), 2, "belongs to another peer"),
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

/// A mount that ends when it is dropped.
struct Mount(PathBuf);

impl Mount {
    /// Returns `None` if this user cannot mount.
    fn create(options: &[&str], source: &Path, target: &Path) -> Option<Self> {
        let output = Command::new("mount").args(options).args([source, target]).output().unwrap();
        if !output.status.success() {
            eprintln!("skipped: {}", String::from_utf8_lossy(&output.stderr));
        }
        output.status.success().then(|| Self(target.to_owned()))
    }

    fn make_read_only(directory: &Path) -> Option<Self> {
        Self::create(&["-o", "bind,ro"], directory, directory)
    }
}

impl Drop for Mount {
    fn drop(&mut self) {
        let _ = Command::new("umount").arg("--lazy").arg(&self.0).status();
    }
}

/// Leaves the only copy of each chunk on peer 0. The others stay voters, but cannot pull.
fn remove_other_copies(cluster: &TestCluster) {
    for peer in &cluster.peers()[1..] {
        fs::remove_dir_all(peer.data_directory().join("chunks")).unwrap();
    }
}

#[test]
fn file_that_two_directories_show_is_not_removed_as_its_own_duplicate() {
    let (cluster, content, directories) = start_cluster();
    let peer = &cluster.peers()[0];
    peer.kill();
    remove_other_copies(&cluster);
    let chunks = heronfs_store::inspect(&directories[1]).unwrap();
    for chunk in &chunks {
        let link = directories[0].join("chunks").join(chunk.path.file_name().unwrap());
        std::os::unix::fs::symlink(&chunk.path, link).unwrap();
    }
    peer.start().unwrap();
    wait_until(|| {
        assert!(chunks.iter().all(|chunk| chunk.path.exists()));
        let log = fs::read_to_string(peer.log_path()).unwrap();
        log.contains("it may be the same file").then_some(()).ok_or(log)
    });
    assert_eq!(heronfs_store::inspect(&directories[1]).unwrap(), chunks);
    cluster.assert_content("/data/file", &content);
}

#[test]
fn directories_of_a_stopped_peer_are_refused_until_its_identity_is_lost() {
    let (cluster, content, directories) = start_cluster();
    let peer = &cluster.peers()[0];
    peer.kill();
    let (credential, new_directory) =
        (cluster.directory().join("credentials/peer.pem"), cluster.get_local_path("new"));
    for (data, storage) in [
        (&new_directory, &directories[0]),
        (&new_directory, &directories[1]),
        (&directories[1], &new_directory),
    ] {
        let [credential, data, storage] =
            [&credential, data, storage].map(|it| it.to_str().unwrap());
        let arguments = ["--credential", credential, "--data-dir", data, "--storage-dirs", storage];
        let arguments = [&["peer", "--listen", "127.0.0.1:0"][..], &arguments].concat();
        cluster.run(&arguments).expect_failure(2, "belongs to another peer");
    }
    let lost_count = list_chunks(&directories[0]).len();
    peer.wipe().unwrap();
    let _ = fs::remove_file(directories[0].join("identity"));
    peer.start().unwrap();
    wait_for_one_file_of_each_chunk(&cluster, &directories);
    assert_eq!(cluster.get_status(0)["pulled_chunk_count"], lost_count);
    cluster.assert_content("/data/file", &content);
}

#[test]
fn last_copies_on_a_read_only_disk_are_served_and_move_to_the_other_disks() {
    let (cluster, content, directories) = start_cluster();
    remove_other_copies(&cluster);
    let Some(mount) = Mount::make_read_only(&directories[1].join("chunks")) else { return };
    wait_for_disk_warning(&cluster, true);
    cluster.assert_content("/data/file", &content);
    wait_for_one_file_of_each_chunk(&cluster, &[directories[0].clone(), directories[2].clone()]);
    drop(mount);
    wait_for_disk_warning(&cluster, false);
    wait_for_one_file_of_each_chunk(&cluster, &directories);
    cluster.assert_content("/data/file", &content);
}

#[test]
fn peer_starts_with_read_only_disks_and_serves_their_last_copies() {
    let (cluster, content, directories) = start_cluster();
    let peer = &cluster.peers()[0];
    peer.kill();
    remove_other_copies(&cluster);
    fs::write(directories[1].join("chunks/7.partial"), "").unwrap();
    let Some(_data_mount) = Mount::make_read_only(&directories[0]) else { return };
    let _storage_mount = Mount::make_read_only(&directories[1]).unwrap();
    peer.start().unwrap();
    wait_for_one_file_of_each_chunk(&cluster, &directories[2..]);
    cluster.assert_content("/data/file", &content);
}

#[test]
fn mount_point_without_its_disk_gets_no_chunks_and_a_new_disk_there_does() {
    let cluster = TestCluster::start(3);
    let (peer, directory) = (&cluster.peers()[0], cluster.get_local_path("disk"));
    fs::create_dir(&directory).unwrap();
    let mount_disk = || Mount::create(&["-t", "tmpfs"], Path::new("tmpfs"), &directory);
    let Some(mount) = mount_disk() else { return };
    peer.add_arguments([Path::new("--storage-dirs"), &directory]);
    peer.restart().unwrap();
    peer.kill();
    drop(mount);
    peer.start().unwrap();
    assert_eq!(fs::read_dir(&directory).unwrap().count(), 0);
    wait_for_disk_warning(&cluster, true);
    peer.kill();
    let _mount = mount_disk().unwrap();
    peer.start().unwrap();
    cluster.put("/data/file", &generate_content("disks", CHUNK_COUNT * CHUNK_BYTES));
    assert!(!list_chunks(&directory).is_empty());
}

#[test]
fn storage_directories_get_chunks_only_after_the_upgrade_is_final() {
    let cluster = start_archived_cluster("feature-level-1.tar.gz");
    let get_directory = |index: usize| cluster.get_local_path(format!("disk{index}"));
    for (index, peer) in cluster.peers().iter().enumerate() {
        peer.add_arguments([Path::new("--storage-dirs"), &get_directory(index)]);
        peer.restart().unwrap();
    }
    // Each file is one chunk of the archived cluster, and goes to either disk of a holder.
    let store_and_count_chunks = |name: &str| {
        for index in 0..24 {
            let path = format!("/data/{name}{index}");
            cluster.run_with_input(&["put", "-", &path], b"x").expect_success();
        }
        (0..cluster.peers().len()).map(|it| list_chunks(&get_directory(it)).len()).sum::<usize>()
    };
    assert_eq!(store_and_count_chunks("before"), 0);
    cluster.run(&["upgrade", "finalize"]).expect_success();
    assert!(store_and_count_chunks("after") > 0);
}

#[test]
fn unreadable_file_does_not_count_as_absent_at_a_start() {
    let (cluster, _, directories) = start_cluster();
    let peer = &cluster.peers()[0];
    let start_with_unreadable_file = |path: PathBuf, check: &dyn Fn(bool)| {
        cluster.kill_peers(&[0]);
        let saved_path = path.with_file_name("saved");
        let is_present = fs::rename(&path, &saved_path).is_ok();
        // A link to itself fails each read with `ELOOP`, also for root, and can be replaced.
        std::os::unix::fs::symlink(&path, &path).unwrap();
        check(peer.restart().is_ok());
        fs::remove_file(&path).unwrap();
        if is_present {
            fs::rename(saved_path, path).unwrap();
        }
    };
    for name in ["peer.state", "cluster", "cluster_size", "feature-level", "storage_directories"] {
        // The peer reads some files after it has bound its socket, so a start can seem to succeed.
        start_with_unreadable_file(directories[0].join(name), &|_| {
            wait_until(|| {
                (!peer.is_running()).then_some(()).ok_or(format!("the peer has ignored {name}"))
            });
            let log = fs::read_to_string(peer.log_path()).unwrap();
            let last_line = log.lines().last().unwrap();
            assert!(last_line.contains(&format!("/{name}: ")), "{last_line}");
        });
    }
    start_with_unreadable_file(directories[1].join("owner"), &|has_started| {
        assert!(has_started);
        wait_for_disk_warning(&cluster, true);
    });
}
