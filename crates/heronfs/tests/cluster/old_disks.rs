//! An index that is restored from a backup, beside healthy peers that do not store its group.

use std::fs;

use heronfs_proto::codec::encode_record;

use crate::fixture::{TestCluster, wait_until};
use crate::index_voters::{
    back_up_index, get_index_path, list_members, restore_index, wait_for_voters,
};

/// Grows a cluster of 3 to 12 and reinstalls two founders. Then only the founders run, the third
/// with its first index. Returns after `while_alone` and the restart of the other peers.
fn check_restore_of_a_founder(while_alone: impl FnOnce(&TestCluster)) {
    let mut cluster = TestCluster::start(3);
    cluster.put("/data/file", b"old");
    let backup = back_up_index(&cluster, 0);
    cluster.add_peers(9).unwrap();
    wait_for_voters(&cluster, 9);
    let founders = &cluster.peers()[1..3];
    for peer in founders {
        cluster.run(&["retire", &peer.address().to_string()]).expect_success();
    }
    for peer in founders {
        peer.wipe().unwrap();
        peer.start().unwrap();
        wait_until(|| match fs::read_to_string(peer.data_directory().join("first_address")) {
            Ok(address) if address.is_empty() => Ok(()),
            other => Err(format!("the peer may still stand for a voter: {other:?}")),
        });
    }
    cluster.put("/data/file", b"new");

    let all_peers = Vec::from_iter(0..12);
    cluster.kill_peers(&all_peers);
    restore_index(&cluster, 0, backup);
    cluster.restart_peers(&all_peers[..3]).unwrap();
    while_alone(&cluster);
    cluster.run(&["cat", "/data/file", "--timeout", "4s"]).expect_failure(4, "unavailable");
    cluster.restart_peers(&all_peers[3..]).unwrap();
    cluster.assert_content("/data/file", b"new");
}

#[test]
fn restored_founder_and_two_reinstalled_ones_do_not_replace_a_grown_index() {
    check_restore_of_a_founder(|_| {});
}

#[test]
fn old_disk_does_not_replace_a_group_that_is_off_while_the_root_group_has_shrunk() {
    check_restore_of_a_founder(|cluster| {
        cluster.run(&["volume", "recover", "/", "--force"]).expect_success();
        // A write needs all three peers as voters.
        cluster.run(&["volume", "create", "other"]).expect_success();
    });
}

/// Gives each stopped peer the history of a voter that has seen a large cluster.
fn mark_large_cluster(cluster: &TestCluster) {
    for peer in cluster.peers() {
        fs::write(peer.data_directory().join("cluster_size"), encode_record(&(true, true)))
            .unwrap();
    }
}

#[test]
fn cluster_that_was_once_large_recovers_with_a_disk_that_is_older_than_a_volume() {
    let cluster = TestCluster::start(3);
    let backup = back_up_index(&cluster, 0);
    wait_for_voters(&cluster, 3);
    cluster.run(&["volume", "create", "later"]).expect_success();
    cluster.put("/later/file", b"content");
    cluster.kill_peers(&[0, 1, 2]);
    restore_index(&cluster, 0, backup);
    mark_large_cluster(&cluster);
    cluster.restart_peers(&[0, 1, 2]).unwrap();
    cluster.assert_content("/later/file", b"content");
}

#[test]
fn restored_disk_from_a_large_cluster_counts_for_a_group_that_it_lacks() {
    let cluster = TestCluster::start(9);
    wait_for_voters(&cluster, 9);
    let backup = back_up_index(&cluster, 0);
    wait_for_voters(&cluster, 9);
    cluster.run(&["volume", "create", "later"]).expect_success();
    cluster.put("/later/file", b"content");
    let all_peers = Vec::from_iter(0..9);
    cluster.kill_peers(&all_peers);
    restore_index(&cluster, 0, backup);
    mark_large_cluster(&cluster);
    cluster.restart_peers(&all_peers[..7]).unwrap();
    cluster.assert_content("/later/file", b"content");
}

#[test]
fn small_index_recovers_with_a_wiped_voter_while_the_cluster_grows() {
    let mut cluster = TestCluster::start(3);
    cluster.put("/data/file", b"content");
    cluster.kill_peers(&[0, 1, 2]);
    cluster.peers()[0].wipe().unwrap();
    cluster.restart_peers(&[0]).unwrap();
    cluster.add_peers(9).unwrap();
    cluster.restart_peers(&[1, 2]).unwrap();
    cluster.assert_content("/data/file", b"content");
}

#[test]
fn restored_voter_does_not_revive_a_deleted_volume() {
    let cluster = TestCluster::start(3);
    cluster.run(&["volume", "retention", "data", "0s"]).expect_success();
    cluster.run(&["mkdir", "/data/deleted"]).expect_success();
    let backup = back_up_index(&cluster, 0);
    cluster.run(&["rm", "-r", "/data/deleted"]).expect_success();
    cluster.run(&["volume", "delete", "data"]).expect_success();
    // Its fsync also stores that the group was freed.
    cluster.run(&["volume", "create", "other"]).expect_success();

    cluster.kill_peers(&[0, 1, 2]);
    restore_index(&cluster, 0, backup);
    cluster.restart_peers(&[0, 1, 2]).unwrap();
    cluster.run(&["ls", "/other"]).expect_success();
    wait_until(|| {
        let members = list_members(&cluster).unwrap_or_default();
        let is_freed = members.iter().all(|member| member["state"] == "missing");
        is_freed.then_some(()).ok_or(format!("{members:?}"))
    });
    cluster.run(&["ls", "/data"]).expect_failure(3, "not found");
}

#[test]
fn bootstrap_without_its_genesis_record_founds_no_second_index() {
    let cluster = TestCluster::start(3);
    cluster.kill_peers(&[0, 1, 2]);
    fs::remove_file(cluster.admin_credential_path().with_added_extension("genesis")).unwrap();
    // These peers know the cluster, and reach none of its voters.
    (0..3).for_each(|peer| fs::remove_file(get_index_path(&cluster, peer)).unwrap());
    cluster.restart_peers(&[0, 1, 2]).unwrap();
    cluster.run(&["bootstrap", "--timeout", "3s"]).expect_failure(4, "unavailable");
    let listing = cluster.run(&["ls", "/", "--timeout", "2s"]);
    assert!(!listing.get_stderr().contains("bootstrap"), "{}", listing.get_stderr());
    listing.expect_failure(4, "no voter was found");
}
