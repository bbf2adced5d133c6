//! Data directories that are cloned, moved to another address, or written by a later release.

use std::fs;
use std::path::Path;
use std::process::Command;

use heronfs_proto::codec::{DISK_FORMAT_VERSION, encode_record};

use crate::fixture::{CHUNK_BYTES, TestCluster, generate_content, run_command, wait_until};
use crate::index_voters::wait_for_voters;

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

#[test]
fn data_directory_of_another_cluster_is_refused_and_left_unchanged() {
    let (earlier, later) = (TestCluster::start(3), TestCluster::start(3));
    earlier.kill_peers(&[0]);
    let peer = &later.peers()[0];
    peer.kill();
    copy_directory(&earlier.peers()[0].data_directory(), &peer.data_directory());
    let error = peer.start().unwrap_err().to_string();
    assert!(error.contains("belongs to cluster"), "{error}");
    let directories = [earlier.peers()[0].data_directory(), peer.data_directory()];
    run_command(Command::new("diff").arg("-r").args(directories), &[]).expect_success();
}

#[test]
fn peer_from_an_image_without_an_identity_counts_in_a_recovery() {
    let cluster = TestCluster::start(3);
    cluster.put("/data/file", b"content");
    cluster.kill_peers(&[0, 1, 2]);
    let directory = cluster.peers()[2].data_directory();
    copy_directory(&cluster.peers()[0].data_directory(), &directory);
    for name in ["identity", "index.redb"] {
        fs::remove_file(directory.join(name)).unwrap();
    }
    cluster.restart_peers(&[0, 1, 2]).unwrap();
    cluster.assert_content("/data/file", b"content");
}

/// Gives the first peer of `later` the directory of the first peer of `earlier`, without the file
/// `cluster`, as release 0.1.0 leaves it, and without `removed_names`.
fn move_unbound_directory(earlier: &TestCluster, later: &TestCluster, removed_names: &[&str]) {
    earlier.kill_peers(&[0]);
    later.kill_peers(&[0]);
    let directory = earlier.peers()[0].data_directory();
    for name in ["cluster"].iter().chain(removed_names) {
        let _ = fs::remove_file(directory.join(name));
        assert!(!directory.join(name).exists());
    }
    copy_directory(&directory, &later.peers()[0].data_directory());
}

#[test]
fn data_directory_of_another_cluster_and_of_an_earlier_release_is_refused() {
    let (earlier, later) = (TestCluster::start(3), TestCluster::start(3));
    earlier.put("/data/file", &generate_content("earlier", CHUNK_BYTES));
    // A voter, and then a peer that only holds chunks.
    for removed_names in [&[][..], &["index.redb"]] {
        move_unbound_directory(&earlier, &later, removed_names);
        let error = later.peers()[0].start().unwrap_err().to_string();
        assert!(error.contains("belongs to another cluster"), "{error}");
        let directories = [&earlier, &later].map(|cluster| cluster.peers()[0].data_directory());
        run_command(Command::new("diff").arg("-r").args(directories), &[]).expect_success();
    }
}

#[test]
fn data_directory_of_an_earlier_release_is_refused_while_the_other_cluster_is_off() {
    let (earlier, later) = (TestCluster::start(3), TestCluster::start(3));
    move_unbound_directory(&earlier, &later, &[]);
    later.kill_peers(&[1, 2]);
    let error = later.peers()[0].start().expect_err("the peer has adopted the directory");
    assert!(error.to_string().contains("adopt-data-dir"), "{error}");
    let directories = [&earlier, &later].map(|cluster| cluster.peers()[0].data_directory());
    run_command(Command::new("diff").arg("-r").args(directories), &[]).expect_success();
}

#[test]
fn whole_cluster_of_an_earlier_release_starts_with_adopt_data_dir() {
    let cluster = TestCluster::start(3);
    cluster.put("/data/file", b"content");
    cluster.kill_peers(&[0, 1, 2]);
    for peer in cluster.peers().iter() {
        fs::remove_file(peer.data_directory().join("cluster")).unwrap();
        assert!(peer.start().is_err(), "the peer has started without --adopt-data-dir");
        peer.add_arguments(["--adopt-data-dir"]);
    }
    cluster.restart_peers(&[0, 1, 2]).unwrap();
    cluster.assert_content("/data/file", b"content");
}

#[test]
fn adopt_data_dir_does_not_override_the_root_index_of_another_cluster() {
    let (earlier, later) = (TestCluster::start(3), TestCluster::start(3));
    move_unbound_directory(&earlier, &later, &[]);
    later.peers()[0].add_arguments(["--adopt-data-dir"]);
    let error = later.peers()[0].start().unwrap_err().to_string();
    assert!(error.contains("belongs to another cluster"), "{error}");
}

#[test]
fn data_directory_of_an_earlier_release_starts_in_its_own_cluster() {
    let cluster = TestCluster::start(4);
    cluster.run(&["volume", "create", "deleted"]).expect_success();
    let start_unbound = |peer_index: usize, removed_names: &[&str]| {
        let directory = cluster.peers()[peer_index].data_directory();
        cluster.kill_peers(&[peer_index]);
        removed_names.iter().for_each(|name| fs::remove_file(directory.join(name)).unwrap());
        cluster.restart_peers(&[peer_index]).unwrap();
        assert!(directory.join("cluster").exists());
    };
    start_unbound(0, &["cluster"]);
    wait_for_voters(&cluster, 4);

    // The only IDs of these holders are those of a deleted volume, and of an existing one.
    let find_holder = || (0..4).find(|it| !cluster.peers()[*it].list_chunks().unwrap().is_empty());
    cluster.put("/deleted/file", &generate_content("deleted", CHUNK_BYTES));
    let holder = find_holder().unwrap();
    cluster.kill_peers(&[holder]);
    cluster.run(&["volume", "retention", "deleted", "0s"]).expect_success();
    cluster.run(&["rm", "/deleted/file"]).expect_success();
    cluster.run(&["volume", "delete", "deleted"]).expect_success();
    start_unbound(holder, &["cluster", "index.redb"]);
    wait_for_voters(&cluster, 4);
    cluster.put("/data/file", &generate_content("kept", CHUNK_BYTES));
    start_unbound(find_holder().unwrap(), &["cluster", "index.redb"]);
}
