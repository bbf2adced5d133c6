//! A group on three peers, in which two bad disks leave one peer to know of a membership change.

use heronfs_index::MemoryStorage;
use heronfs_proto::consensus::{GroupRequest, GroupResponse, MessageBody};
use heronfs_proto::index::IndexError;

use crate::cluster::{Cluster, milliseconds, seconds};
use crate::operations::build_mkdir;

/// Powers off the third voter `delay_ms` after a fourth peer starts, or before it for `None`, and
/// tries to write. Then the third returns, the other two lose their disks and the fourth is off.
fn check_write_survives_two_bad_disks(is_wiped: bool, delay_ms: Option<u64>) {
    let mut cluster = Cluster::with_group(1, 3);
    let voters = cluster.list_voters();
    let backups = [0, 1].map(|rank| cluster.peers[voters[rank]].storage.copy_synced());
    let new_peer = cluster.add_peer();
    if let Some(delay_ms) = delay_ms {
        assert!(cluster.run_until(seconds(10), |cluster| cluster.snapshot_page_count > 0));
        cluster.run_for(milliseconds(delay_ms));
    }
    cluster.power_off(voters[2]);
    cluster.run_for(seconds(10));
    let is_acknowledged = cluster.write(voters[0], "a").is_ok();

    cluster.power_off(new_peer);
    for (peer, backup) in voters.iter().zip(backups) {
        cluster.replace_disk(*peer, if is_wiped { MemoryStorage::default() } else { backup });
    }
    cluster.start(voters[2]);
    cluster.run_for(seconds(30));
    let result = cluster.read(voters[2], "a");
    assert!(!is_acknowledged || result != Ok(false), "lost with delay_ms {delay_ms:?}");
    cluster.start(new_peer);
    cluster.wait_until_settled(4);
    assert_eq!(cluster.read(voters[2], "a"), Ok(is_acknowledged), "delay_ms {delay_ms:?}");
}

#[test]
fn two_wiped_voters_lose_no_write_after_the_third_missed_a_membership_change() {
    check_write_survives_two_bad_disks(true, None);
}

#[test]
fn two_restored_voters_lose_no_write_after_the_third_missed_a_membership_change() {
    check_write_survives_two_bad_disks(false, None);
}

#[test]
fn two_bad_disks_lose_no_write_after_the_third_voter_failed_at_each_step_of_a_change() {
    (0..16).for_each(|step| check_write_survives_two_bad_disks(step % 2 == 0, Some(step / 2)));
}

#[test]
fn voter_that_missed_the_joint_configuration_and_restarted_completes_the_change() {
    let mut cluster = Cluster::with_group(2, 3);
    let voters = cluster.list_voters();
    let (third, mut configuration_count) = (voters[2], 0);
    // The first configuration adds the learner, and the second is the joint one.
    cluster.filter = Box::new(move |_, to, body| {
        if let MessageBody::Raft(message) = body
            && to == third
        {
            configuration_count += message.entries.iter().filter(|it| it.is_configuration).count();
        }
        to != third || configuration_count < 2
    });
    cluster.add_peer();
    cluster.run_for(seconds(10));
    assert_eq!(cluster.get_report(voters[0]).unwrap().configuration.outgoing_voters.len(), 3);
    assert!(matches!(cluster.write(voters[0], "a"), Err(IndexError::Refused(_))));
    cluster.heal();
    cluster.start(third);
    assert!(cluster.wait_until_settled(4) < seconds(5));
    cluster.write(third, "b").unwrap();
}

#[test]
fn new_peer_at_the_address_of_a_wiped_voter_replaces_it() {
    let mut cluster = Cluster::with_group(5, 3);
    cluster.write(0, "a").unwrap();
    cluster.power_off(2);
    let new_peer = cluster.add_peer();
    cluster.peers[new_peer].contact.address = cluster.peers[2].contact.address;
    cluster.start(new_peer);
    assert!(cluster.wait_until_settled(3) < seconds(10));
    cluster.write(new_peer, "b").unwrap();
    assert_eq!(Vec::from_iter(cluster.list_names(new_peer)), ["a", "b"]);
}

#[test]
fn unreachable_voter_is_replaced_only_by_a_forced_recovery() {
    let mut cluster = Cluster::with_group(3, 3);
    let voters = cluster.list_voters();
    cluster.write(voters[0], "a").unwrap();
    cluster.power_off(voters[2]);
    cluster.run_for(seconds(10));
    let force = GroupRequest::ForceRecovery(cluster.get_key());
    assert_eq!(cluster.call_group(voters[0], force.clone()), GroupResponse::NotRequired);

    let new_peer = cluster.add_peer();
    cluster.run_for(seconds(10));
    assert_eq!(cluster.read(voters[1], "a"), Ok(true));
    let result = cluster.write(voters[0], "b");
    assert!(matches!(&result, Err(IndexError::Refused(cause)) if cause.contains("--force")));
    let redirect = GroupResponse::Redirect(cluster.peers[voters[0]].contact);
    assert_eq!(cluster.call_group(voters[1], force.clone()), redirect);
    let GroupResponse::Recovered { missing, .. } = cluster.call_group(voters[0], force) else {
        panic!("the recovery was not forced");
    };
    assert_eq!(missing, [cluster.peers[voters[2]].contact]);
    cluster.wait_until_settled(3);
    cluster.write(new_peer, "c").unwrap();
    assert_eq!(Vec::from_iter(cluster.list_names(new_peer)), ["a", "c"]);
}

#[test]
fn backup_of_the_only_survivor_of_a_forced_recovery_does_not_restart_the_group() {
    let mut cluster = Cluster::with_group(4, 3);
    (1..3).for_each(|peer| cluster.power_off(peer));
    cluster.run_for(seconds(10));
    let response = cluster.call_group(0, GroupRequest::ForceRecovery(cluster.get_key()));
    assert!(matches!(response, GroupResponse::Recovered { .. }));
    let backup = cluster.peers[0].storage.copy_synced();
    let new_peers = [cluster.add_peer(), cluster.add_peer()];
    cluster.wait_until_settled(3);
    cluster.write(0, "a").unwrap();

    cluster.isolate(&new_peers);
    cluster.replace_disk(0, backup);
    cluster.run_for(seconds(30));
    assert!(cluster.read(0, "a").is_err());
    cluster.heal();
    cluster.wait_until_settled(3);
    assert_eq!(cluster.read(0, "a"), Ok(true));
}

#[test]
fn write_that_a_read_has_seen_survives_the_loss_of_two_disks() {
    for (slow_rank, delay_ms) in (0..3).flat_map(|rank| [(rank, 50), (rank, 300)]) {
        let mut cluster = Cluster::with_group(6, 3);
        let mut voters = cluster.list_voters();
        let request = cluster.build_write(voters[0], vec![build_mkdir("a")]).unwrap();
        cluster.peers[voters[slow_rank]].disk_latency = (milliseconds(200), milliseconds(200));
        cluster.send_request(voters[0], request);
        cluster.run_for(milliseconds(delay_ms));
        let is_visible = cluster.read(voters[1], "a").unwrap();
        assert_eq!(is_visible, delay_ms > 200);

        let survivor = voters.remove(slow_rank);
        cluster.start(survivor);
        voters.iter().for_each(|peer| cluster.replace_disk(*peer, MemoryStorage::default()));
        cluster.wait_until_settled(3);
        assert_eq!(cluster.read(survivor, "a"), Ok(is_visible));
    }
}

#[test]
fn reads_continue_after_the_leader_fails_or_a_disk_stalls_during_a_write() {
    for is_stalled in [false, true] {
        let mut cluster = Cluster::with_group(7, 3);
        let voters = cluster.list_voters();
        let request = cluster.build_write(voters[0], vec![build_mkdir("a")]).unwrap();
        cluster.peers[voters[0]].disk_latency = (seconds(1000), seconds(1000));
        cluster.send_request(voters[0], request);
        cluster.run_for(milliseconds(50));
        if !is_stalled {
            cluster.power_off(voters[0]);
        }
        for _ in 0..20 {
            let start = cluster.now;
            cluster.read(voters[1], "a").unwrap();
            assert!(cluster.now - start < seconds(4));
            cluster.run_for(seconds(1));
        }
        assert_eq!(cluster.read(voters[1], "a"), Ok(true));
    }
}

#[test]
fn voter_that_reaches_both_others_becomes_the_leader_behind_a_cut_link() {
    for (is_inbound_cut, is_restarted) in [(false, false), (true, false), (true, true)] {
        let mut cluster = Cluster::with_group(9, 3);
        let voters = cluster.list_voters();
        cluster.cut_links.insert((voters[0], voters[2]));
        cluster.cut_links.extend(is_inbound_cut.then_some((voters[2], voters[0])));
        if is_restarted {
            cluster.restart_all(&voters[2..]);
        }
        cluster.run_for(seconds(30));
        assert_eq!(cluster.find_leader(), Some(voters[1]));
        cluster.write(voters[2], "a").unwrap();
    }
}

#[test]
fn takeover_that_has_succeeded_does_not_delay_the_next() {
    let mut cluster = Cluster::with_group(9, 3);
    let voters = cluster.list_voters();
    for round in 0..4 {
        let leader = voters[round % 2];
        cluster.cut_links.extend([(leader, voters[2]), (voters[2], leader)]);
        cluster.run_for(seconds(25));
        assert_eq!(cluster.find_leader(), Some(voters[1 - round % 2]), "round {round}");
        cluster.heal();
    }
}

#[test]
fn voter_that_hears_nobody_does_not_change_the_leader() {
    let mut cluster = Cluster::with_group(9, 3);
    let voters = cluster.list_voters();
    cluster.cut_links.extend([(voters[0], voters[2]), (voters[1], voters[2])]);
    assert!(!cluster.run_until(seconds(60), |cluster| cluster.find_leader() != Some(voters[0])));
}

/// Sends a write that the third voter does not receive, calls `inject_fault`, and reads. The
/// result must not change when the other two voters lose their disks.
fn check_read_survives_a_lagging_voter(inject_fault: impl FnOnce(&mut Cluster, &[usize])) {
    let mut cluster = Cluster::with_group(8, 3);
    let voters = cluster.list_voters();
    let request = cluster.build_write(voters[0], vec![build_mkdir("a")]).unwrap();
    let third = voters[2];
    cluster.filter = Box::new(move |_, to, body| {
        to != third || !matches!(body, MessageBody::Raft(it) if !it.entries.is_empty())
    });
    cluster.send_request(voters[0], request);
    cluster.run_for(seconds(10));
    inject_fault(&mut cluster, &voters);
    let is_visible = cluster.read(voters[1], "a").unwrap();

    voters[..2].iter().for_each(|peer| cluster.replace_disk(*peer, MemoryStorage::default()));
    cluster.heal();
    cluster.wait_until_settled(3);
    assert_eq!(cluster.read(third, "a"), Ok(is_visible), "a write that a read saw is lost");
}

#[test]
fn write_that_one_of_three_voters_lacks_stays_invisible() {
    check_read_survives_a_lagging_voter(|_, _| {});
}

#[test]
fn write_that_does_not_reach_the_third_voter_causes_no_takeover() {
    check_read_survives_a_lagging_voter(|cluster, voters| {
        cluster.cut_links.insert((voters[0], voters[2]));
        cluster.run_for(seconds(30));
    });
}

#[test]
fn takeover_completes_a_write_that_a_cut_link_has_interrupted() {
    let mut cluster = Cluster::with_group(9, 3);
    let voters = cluster.list_voters();
    let request = cluster.build_write(voters[0], vec![build_mkdir("a")]).unwrap();
    let link = (voters[0], voters[2]);
    cluster.filter = Box::new(move |from, to, body| {
        (from, to) != link || !matches!(body, MessageBody::Raft(it) if !it.entries.is_empty())
    });
    cluster.send_request(voters[0], request);
    cluster.run_for(seconds(1));
    cluster.cut_links.insert(link);
    cluster.run_for(seconds(30));
    cluster.write(voters[2], "b").unwrap();
    assert_eq!(cluster.read(voters[2], "a"), Ok(true));
}

#[test]
#[should_panic(expected = "a write that a read saw is lost")]
fn write_that_one_of_three_voters_lacks_stays_invisible_after_an_election() {
    check_read_survives_a_lagging_voter(|cluster, voters| {
        cluster.pause(voters[0], seconds(5));
        cluster.run_for(seconds(10));
    });
}

#[test]
#[should_panic(expected = "a write that a read saw is lost")]
fn write_that_one_of_three_voters_lacks_stays_invisible_after_a_change_of_members() {
    check_read_survives_a_lagging_voter(|cluster, voters| {
        // The new peer becomes a learner, and never gets the log.
        let (third, new_peer) = (voters[2], cluster.add_peer());
        cluster.filter = Box::new(move |_, to, body| {
            ![third, new_peer].contains(&to)
                || !matches!(body, MessageBody::Raft(it) if !it.entries.is_empty())
        });
        cluster.run_for(seconds(10));
        cluster.power_off(new_peer);
    });
}
