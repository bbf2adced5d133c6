//! Voters whose data directory was wiped, so that they return with a new peer ID.

use heronfs_index::MemoryStorage;

use heronfs_proto::consensus::GroupRequest;

use crate::cluster::{Cluster, seconds};

/// Writes "a" to as few voters as an acknowledgement needs, and returns the voters, those first.
fn write_to_fewest_voters(cluster: &mut Cluster) -> Vec<usize> {
    let voters = cluster.list_voters();
    cluster.isolate(&voters[(voters.len() / 2 + 1).max(3)..]);
    cluster.write(voters[0], "a").unwrap();
    cluster.heal();
    voters
}

#[test]
fn groups_of_each_size_recover_with_two_wiped_voters() {
    for peer_count in 3..=9 {
        for (wiped_count, is_power_cut) in [(1, true), (2, true), (2, false)] {
            let mut cluster = Cluster::with_group(peer_count as u64, peer_count);
            let voters = write_to_fewest_voters(&mut cluster);
            if is_power_cut {
                cluster.restart_all(&voters);
            }
            for peer in &voters[..wiped_count] {
                cluster.wipe_peer(*peer);
            }
            assert!(cluster.wait_until_settled(peer_count) < seconds(15));
            cluster.write(peer_count, "b").unwrap();
            assert_eq!(cluster.read(peer_count, "a"), Ok(true));
        }
    }
}

#[test]
fn three_empty_disks_are_no_quorum() {
    for peer_count in [4, 5] {
        let mut cluster = Cluster::with_group(1, peer_count);
        let voters = write_to_fewest_voters(&mut cluster);
        for peer in &voters[..2] {
            cluster.wipe_peer(*peer);
        }
        cluster.replace_disk(voters[2], MemoryStorage::default());
        cluster.run_for(seconds(60));
        assert_eq!(cluster.find_leader(), None);
    }
}

#[test]
fn recovery_after_a_power_cut_needs_the_documented_number_of_peers() {
    for (peer_count, required_count) in [(3, 3), (4, 4), (5, 5), (6, 5), (7, 6), (8, 6), (9, 7)] {
        let mut cluster = Cluster::with_group(2, peer_count);
        let mut voters = write_to_fewest_voters(&mut cluster);
        voters.reverse();
        voters.iter().for_each(|peer| cluster.power_off(*peer));
        cluster.restart_all(&voters[..required_count - 1]);
        cluster.run_for(seconds(20));
        assert_eq!(cluster.find_leader(), None, "{peer_count} voters");
        cluster.start(voters[required_count - 1]);
        assert_eq!(cluster.read(voters[0], "a"), Ok(true), "{peer_count} voters");
    }
}

/// Returns a group of 3 whose third voter is off, and is the only one that stores the write "a".
fn restore_two_of_three_disks() -> Cluster {
    let mut cluster = Cluster::with_group(3, 3);
    let backups = [0, 1].map(|peer| (peer, cluster.peers[peer].storage.copy_synced()));
    cluster.write(0, "a").unwrap();
    cluster.power_off(2);
    backups.into_iter().for_each(|(peer, backup)| cluster.replace_disk(peer, backup));
    cluster
}

#[test]
fn peer_that_moved_to_the_address_of_a_voter_completes_no_quorum_of_two_old_disks() {
    let mut cluster = restore_two_of_three_disks();
    let moved_peer = cluster.add_peer();
    cluster.peers[moved_peer].contact.address = cluster.peers[2].contact.address;
    cluster.start(moved_peer);
    cluster.run_for(seconds(60));
    assert_eq!(cluster.find_leader(), None);
}

#[test]
#[should_panic(expected = "an acknowledged write is lost")]
fn new_peer_at_the_address_of_a_voter_completes_no_quorum_of_two_old_disks() {
    let mut cluster = restore_two_of_three_disks();
    cluster.wipe_peer(2);
    assert_ne!(cluster.read(0, "a"), Ok(false), "an acknowledged write is lost");
}

#[test]
fn voter_that_returns_after_a_recovery_with_its_substitute_keeps_its_applied_write() {
    let mut cluster = Cluster::with_group(3, 3);
    let backups = [0, 1].map(|peer| (peer, cluster.peers[peer].storage.copy_synced()));
    // The sync of the second write stores that the first is applied.
    for name in ["a", "later"] {
        cluster.write(0, name).unwrap();
        cluster.run_for(seconds(5));
    }
    cluster.power_off(2);
    backups.into_iter().for_each(|(peer, backup)| cluster.replace_disk(peer, backup));
    let substitute = cluster.wipe_peer(2);
    cluster.write(0, "b").unwrap();
    cluster.peers[2].contact.address.set_port(9999);
    cluster.start(2);
    cluster.run_for(seconds(30));
    assert!(cluster.read(0, "a").unwrap_err().to_string().contains("two conflicting logs"));
    let others = [0, 1, substitute];
    others.iter().for_each(|peer| cluster.power_off(*peer));
    cluster.run_for(seconds(15));
    cluster.call_group(2, GroupRequest::ForceRecovery(cluster.get_key()));
    cluster.restart_all(&others);
    cluster.wait_until_settled(4);
    assert_eq!(cluster.read(0, "a"), Ok(true));
    assert!(others.iter().all(|peer| cluster.peers[*peer].status.superseded_logs.len() == 1));
}

#[test]
fn voter_that_returns_after_a_recovery_with_its_substitute_keeps_its_unapplied_write() {
    let mut cluster = restore_two_of_three_disks();
    cluster.wipe_peer(2);
    cluster.write(0, "b").unwrap();
    cluster.peers[2].contact.address.set_port(9999);
    cluster.start(2);
    cluster.wait_until_settled(4);
    assert_eq!(cluster.peers[2].status.superseded_logs.len(), 1);
}

/// Cuts the power of 5 voters. One returns wiped, beside 5 new peers.
fn grow_during_a_power_cut(is_root_available: bool) -> Cluster {
    let mut cluster = Cluster::with_group(4, 5);
    cluster.is_volume_deleted = is_root_available.then_some(false);
    cluster.restart_all(&[0, 1, 2, 3]);
    cluster.wipe_peer(4);
    for _ in 0..5 {
        cluster.add_peer();
    }
    cluster.run_for(seconds(30));
    cluster
}

#[test]
fn small_group_recovers_with_a_wiped_voter_while_the_cluster_grows() {
    let mut cluster = grow_during_a_power_cut(false);
    cluster.is_volume_deleted = Some(false);
    assert!(cluster.run_until(seconds(60), |it| it.find_leader().is_some()), "the recovery waits");
}

#[test]
#[should_panic(expected = "the recovery waits")]
fn small_group_recovers_with_a_wiped_voter_while_the_cluster_grows_and_the_root_group_answers() {
    let mut cluster = grow_during_a_power_cut(true);
    assert!(cluster.run_until(seconds(60), |it| it.find_leader().is_some()), "the recovery waits");
}

#[test]
fn wiped_peer_that_has_caught_up_counts_for_no_later_recovery() {
    let mut cluster = grow_during_a_power_cut(false);
    (0..4).for_each(|peer| cluster.power_off(peer));
    cluster.is_volume_deleted = Some(false);
    cluster.run_for(seconds(15));
    cluster.restart_all(&[0, 1, 2, 3]);
    assert!(!cluster.run_until(seconds(30), |it| it.find_leader().is_some()));
}
