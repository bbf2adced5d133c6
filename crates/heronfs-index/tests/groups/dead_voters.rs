//! Voters that leave a group which has no replacement for them.

use heronfs_index::{IndexInput, MemoryStorage};
use heronfs_proto::consensus::{Availability, GroupRequest, GroupResponse, MessageBody};

use crate::cluster::{Cluster, milliseconds, seconds};

#[test]
fn group_that_has_lost_voters_for_good_recovers_from_a_power_cut() {
    for (peer_count, live_count) in [(4, 3), (5, 3), (5, 4), (7, 4), (9, 5), (9, 6)] {
        let mut cluster = Cluster::with_group(1, peer_count);
        cluster.write(0, "a").unwrap();
        (live_count..peer_count).for_each(|peer| cluster.power_off(peer));
        cluster.run_for(seconds(if live_count == 3 { 610 } else { 30 }));
        cluster.restart_all(&cluster.list_running());
        assert_eq!(cluster.read(0, "a"), Ok(true), "{live_count} of {peer_count}");
        cluster.restart_all(&Vec::from_iter(live_count..peer_count));
        cluster.wait_until_settled(peer_count);
    }
}

#[test]
fn dead_voters_stay_while_the_others_suffice_for_a_recovery() {
    let mut cluster = Cluster::with_group(2, 8);
    (6..8).for_each(|peer| cluster.power_off(peer));
    cluster.run_for(seconds(700));
    assert_eq!(cluster.list_voters().len(), 8);
}

#[test]
fn group_of_four_survives_a_failure_after_a_long_pause_of_another_voter() {
    let mut cluster = Cluster::with_group(8, 4);
    let voters = cluster.list_voters();
    cluster.pause(voters[3], seconds(60));
    cluster.run_for(seconds(59));
    cluster.power_off(voters[2]);
    cluster.run_for(seconds(10));
    cluster.write(voters[0], "a").unwrap();
}

#[test]
#[should_panic(expected = "the recovery waits")]
fn voters_that_were_removed_in_an_outage_count_after_a_power_cut() {
    let mut cluster = Cluster::with_group(9, 8);
    (5..8).for_each(|peer| cluster.power_off(peer));
    cluster.run_for(seconds(30));
    (0..2).for_each(|peer| cluster.power_off(peer));
    cluster.restart_all(&[2, 3, 4, 5, 6, 7]);
    assert!(cluster.run_until(seconds(60), |it| it.find_leader().is_some()), "the recovery waits");
}

#[test]
fn wiped_peer_replaces_a_voter_whose_restart_left_a_learner() {
    let mut cluster = Cluster::with_group(3, 3);
    let voters = cluster.list_voters();
    // The leader appends the learner, and cannot commit that.
    cluster.isolate(&voters[1..2]);
    cluster.start(voters[2]);
    cluster.run_for(seconds(5));
    let new_peer = cluster.wipe_peer(voters[2]);
    cluster.heal();
    assert!(cluster.run_until(seconds(15), |cluster| cluster.peers[new_peer].hosting.is_some()));
    cluster.run_for(milliseconds(900));
    assert_eq!(cluster.list_voters().len(), 3);
}

/// In a group of 4, writes "a" while the last voter gets no entry, and retires the third.
fn retire_beside_a_lagging_voter() -> (Cluster, Vec<usize>) {
    let mut cluster = Cluster::with_group(4, 4);
    let voters = cluster.list_voters();
    let lagging_voter = voters[3];
    cluster.filter = Box::new(move |_, to, body| {
        to != lagging_voter || !matches!(body, MessageBody::Raft(it) if !it.entries.is_empty())
    });
    cluster.write(voters[0], "a").unwrap();
    cluster.inject(voters[2], IndexInput::SetAvailability(Availability::Retiring));
    cluster.run_for(seconds(2));
    (cluster, voters)
}

#[test]
fn voter_retires_only_when_three_remaining_voters_store_the_log() {
    let (mut cluster, voters) = retire_beside_a_lagging_voter();
    assert!(!cluster.peers[voters[2]].status.is_retired);
    cluster.heal();
    assert!(cluster.run_until(seconds(10), |cluster| cluster.peers[voters[2]].status.is_retired));
    cluster.power_off(voters[2]);
    voters[..2].iter().for_each(|peer| cluster.replace_disk(*peer, MemoryStorage::default()));
    assert_eq!(cluster.read(voters[3], "a"), Ok(true));
}

#[test]
fn retirement_that_a_remaining_voter_missed_ends_with_its_restart_or_by_force() {
    for is_forced in [false, true] {
        let mut cluster = Cluster::with_group(5, 4);
        let voters = cluster.list_voters();
        cluster.write(voters[0], "a").unwrap();
        cluster.run_for(milliseconds(100));
        cluster.power_off(voters[3]);
        cluster.inject(voters[2], IndexInput::SetAvailability(Availability::Retiring));
        cluster.run_for(seconds(10));
        assert!(!cluster.peers[voters[2]].status.is_retired);
        if is_forced {
            let response =
                cluster.call_group(voters[0], GroupRequest::ForceRecovery(cluster.get_key()));
            assert!(matches!(response, GroupResponse::Recovered { .. }), "{response:?}");
        } else {
            cluster.start(voters[3]);
        }
        cluster.wait_until_settled(3);
        cluster.write(voters[0], "b").unwrap();
    }
}

#[test]
fn small_group_recovers_from_a_power_cut_with_a_disk_that_stores_nothing() {
    for peer_count in [4, 5] {
        let mut cluster = Cluster::with_group(6, peer_count);
        cluster.write(0, "a").unwrap();
        cluster.restart_all(&cluster.list_running());
        cluster.peers[1].storage.set_full(true);
        assert!(cluster.run_until(seconds(60), |cluster| cluster.find_leader().is_some()));
        cluster.write(0, "b").unwrap();
        assert_eq!(Vec::from_iter(cluster.list_names(0)), ["a", "b"]);
    }
}

#[test]
fn restarted_voters_rejoin_a_leader_whose_majority_includes_a_disk_that_stores_nothing() {
    for peer_count in [9, 5] {
        let mut cluster = Cluster::with_group(6, peer_count);
        cluster.write(0, "a").unwrap();
        let voters = cluster.list_voters();
        cluster.peers[voters[1]].storage.set_full(true);
        cluster.restart_all(&voters[peer_count / 2 + 1..]);
        cluster.run_for(seconds(30));
        assert!(cluster.write(voters[0], "b").is_ok(), "{peer_count} voters serve no write");
        assert_eq!(Vec::from_iter(cluster.list_names(voters[0])), ["a", "b"]);
    }
}

#[test]
#[should_panic(expected = "the recovery waits")]
fn small_group_recovers_from_a_power_cut_without_a_voter() {
    let mut cluster = Cluster::with_group(7, 5);
    cluster.power_off(4);
    cluster.restart_all(&[0, 1, 2, 3]);
    assert!(cluster.run_until(seconds(60), |it| it.find_leader().is_some()), "the recovery waits");
}

#[test]
fn small_group_recovers_beside_a_running_voter_whose_file_system_is_aborted() {
    let mut cluster = Cluster::with_group(6, 4);
    cluster.peers[3].storage.set_shut_down(true);
    let _ = cluster.write(0, "during");
    cluster.run_for(seconds(5));
    cluster.write(0, "a").unwrap();
    cluster.restart_all(&[0, 1, 2]);
    assert!(cluster.run_until(seconds(30), |cluster| cluster.find_leader().is_some()));
    assert_eq!(cluster.read(0, "a"), Ok(true));
}

/// The only current log is on the third disk, which `set_fault` breaks and later repairs.
fn restore_two_disks_beside_a_failed_one(
    fault_seconds: u64,
    is_restarted: bool,
    set_fault: fn(&MemoryStorage, bool),
) {
    let mut cluster = Cluster::with_group(1, 3);
    let backups = [0, 1].map(|peer| cluster.peers[peer].storage.copy_synced());
    cluster.write(0, "saved").unwrap();
    set_fault(&cluster.peers[2].storage, true);
    if is_restarted {
        cluster.start(2);
    } else {
        cluster.inject(2, IndexInput::StartScrub);
    }
    backups.into_iter().enumerate().for_each(|(peer, disk)| cluster.replace_disk(peer, disk));
    cluster.run_for(seconds(fault_seconds));
    set_fault(&cluster.peers[2].storage, false);
    cluster.wait_until_settled(3);
    assert_eq!(cluster.read(0, "saved"), Ok(true), "the write was lost");
}

#[test]
fn disk_that_is_briefly_full_does_not_count_as_empty_beside_two_old_ones() {
    restore_two_disks_beside_a_failed_one(40, true, MemoryStorage::set_full);
}

#[test]
fn disk_that_stays_full_does_not_count_as_empty_beside_two_old_ones() {
    for is_restarted in [true, false] {
        restore_two_disks_beside_a_failed_one(120, is_restarted, MemoryStorage::set_full);
    }
}

#[test]
fn disk_that_cannot_be_read_does_not_count_as_empty_beside_two_old_ones() {
    for is_restarted in [true, false] {
        restore_two_disks_beside_a_failed_one(120, is_restarted, MemoryStorage::set_shut_down);
    }
}

#[test]
fn group_with_half_of_its_disks_failed_founds_no_generation_until_it_is_forced_or_they_work() {
    for is_forced in [true, false] {
        let mut cluster = Cluster::with_group(6, 4);
        let voters = cluster.list_voters();
        voters[2..].iter().for_each(|peer| cluster.peers[*peer].storage.set_shut_down(true));
        assert!(cluster.write(voters[0], "a").is_err());
        cluster.run_for(seconds(30));
        let has_leader = cluster.run_until(seconds(30), |it| it.find_leader().is_some());
        assert!(!has_leader, "a generation was founded in vain");
        if is_forced {
            cluster.add_peer();
            let request = GroupRequest::ForceRecovery(cluster.get_key());
            let response = cluster.call_group(voters[0], request);
            assert!(matches!(response, GroupResponse::Recovered { .. }), "{response:?}");
        } else {
            cluster.peers.iter().for_each(|peer| peer.storage.set_shut_down(false));
        }
        cluster.wait_until_settled(if is_forced { 3 } else { 4 });
        cluster.write(voters[0], "b").unwrap();
    }
}

#[test]
#[should_panic(expected = "writes stay refused")]
fn new_peer_replaces_one_of_three_voters_whose_disk_stays_failed() {
    let mut cluster = Cluster::with_group(6, 3);
    let voters = cluster.list_voters();
    cluster.peers[voters[2]].storage.set_shut_down(true);
    let _ = cluster.write(voters[0], "a");
    cluster.add_peer();
    cluster.run_for(seconds(60));
    assert!(cluster.write(voters[0], "b").is_ok(), "writes stay refused");
}

#[test]
fn wiped_peer_completes_a_retirement_that_its_voter_missed() {
    for rank in 1..3 {
        let mut cluster = Cluster::with_group(5, 4);
        let voters = cluster.list_voters();
        cluster.write(voters[0], "a").unwrap();
        cluster.run_for(milliseconds(100));
        cluster.power_off(voters[rank]);
        cluster.inject(voters[3], IndexInput::SetAvailability(Availability::Retiring));
        cluster.run_for(seconds(10));
        let new_peer = cluster.wipe_peer(voters[rank]);
        let is_retired = cluster.run_until(seconds(20), |it| it.peers[voters[3]].status.is_retired);
        assert!(is_retired, "the change of members never completes");
        cluster.wait_until_settled(3);
        cluster.write(new_peer, "b").unwrap();
        assert_eq!(Vec::from_iter(cluster.list_names(new_peer)), ["a", "b"]);
    }
}

#[test]
fn group_survives_a_graceful_restart_of_one_of_its_last_three_running_voters() {
    for (peer_count, rank) in [(4, 0), (4, 1), (4, 2), (5, 0), (5, 2)] {
        let mut cluster = Cluster::with_group(7, peer_count);
        let voters = cluster.list_voters();
        voters[3..].iter().for_each(|peer| cluster.power_off(*peer));
        cluster.write(voters[0], "a").unwrap();
        cluster.run_for(seconds(1));
        let peer = voters[rank];
        cluster.inject(peer, IndexInput::SetAvailability(Availability::Leaving));
        assert!(cluster.run_until(seconds(10), |it| it.peers[peer].is_handover_complete));
        cluster.start(peer);
        cluster.run_for(seconds(10));
        assert_eq!(cluster.write(peer, "b"), Ok(()), "voter {rank} of {peer_count}");
        cluster.restart_all(&voters[3..]);
        cluster.wait_until_settled(peer_count);
        assert_eq!(Vec::from_iter(cluster.list_names(voters[3])), ["a", "b"]);
    }
}

#[test]
fn graceful_restart_removes_no_voter_that_a_majority_can_spare() {
    for (peer_count, off_count) in [(4, 0), (5, 1), (9, 2)] {
        let mut cluster = Cluster::with_group(7, peer_count);
        let voters = cluster.list_voters();
        voters[peer_count - off_count..].iter().for_each(|peer| cluster.power_off(*peer));
        cluster.run_for(seconds(10));
        cluster.inject(voters[1], IndexInput::SetAvailability(Availability::Leaving));
        assert!(cluster.run_until(seconds(5), |it| it.peers[voters[1]].is_handover_complete));
        assert_eq!(cluster.list_voters().len(), peer_count);
    }
}
