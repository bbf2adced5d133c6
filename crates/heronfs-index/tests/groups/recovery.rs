//! Recovery after the loss of a quorum of incarnations.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use heronfs_index::{IndexInput, MemoryStorage};
use heronfs_proto::consensus::{
    Availability, ConsensusMessage, GroupReport, GroupRequest, GroupResponse, MemberState,
    MessageBody, RaftMessageKind,
};
use heronfs_proto::index::{IndexError, IndexRequest, Mutation, Query, Reply, VolumeInfo};
use rand::RngExt;
use rand::seq::SliceRandom;

use crate::cluster::{Cluster, milliseconds, seconds};

#[test]
fn group_recovers_from_a_power_cut_in_any_order_and_at_new_addresses() {
    for (seed, peer_count) in (0..20).zip([3, 4, 5, 9, 12].into_iter().cycle()) {
        let mut cluster = Cluster::with_group(seed, peer_count);
        for round in 1..=3 {
            cluster.write(cluster.list_voters()[1], &round.to_string()).unwrap();
            let mut peers = cluster.list_running();
            peers.iter().for_each(|peer| cluster.power_off(*peer));
            peers.shuffle(&mut cluster.random);
            for peer in peers {
                let delay = milliseconds(cluster.random.random_range(0..1500));
                cluster.run_for(delay);
                cluster.peers[peer].contact.address.set_port(round);
                cluster.start(peer);
            }
            assert!(cluster.wait_until_settled(peer_count.min(9)) < seconds(2), "seed {seed}");
            assert_eq!(cluster.list_names(cluster.list_voters()[2]).len(), usize::from(round));
        }
    }
}

#[test]
fn recovery_needs_seven_of_nine_restarted_voters() {
    let mut cluster = Cluster::with_group(1, 9);
    cluster.write(0, "a").unwrap();
    (0..9).for_each(|peer| cluster.power_off(peer));
    cluster.restart_all(&[0, 1, 2, 3, 4, 5]);
    cluster.run_for(seconds(30));
    assert!(matches!(cluster.read(0, "a"), Err(IndexError::Unavailable(_))));
    cluster.start(6);
    assert_eq!(cluster.read(0, "a"), Ok(true));
}

/// Writes "a" to the first five voters only, and returns the voters and earlier copies of the disks.
fn write_to_a_bare_majority(cluster: &mut Cluster) -> (Vec<usize>, Vec<MemoryStorage>) {
    let voters = cluster.list_voters();
    let backups = voters.iter().map(|peer| cluster.peers[*peer].storage.copy_synced()).collect();
    cluster.isolate(&voters[5..]);
    cluster.write(voters[0], "a").unwrap();
    (voters, backups)
}

#[test]
fn old_or_empty_disks_give_no_answer_while_the_current_voters_are_cut_off() {
    for is_wiped in [false, true] {
        let mut cluster = Cluster::with_group(2, 9);
        let (voters, backups) = write_to_a_bare_majority(&mut cluster);
        for rank in [3, 4] {
            let storage = if is_wiped { MemoryStorage::default() } else { backups[rank].clone() };
            cluster.replace_disk(voters[rank], storage);
        }
        cluster.heal();
        cluster.isolate(&voters[..3]);
        cluster.run_for(seconds(30));
        voters[3..].iter().for_each(|peer| assert!(cluster.read(*peer, "a").is_err()));
        cluster.heal();
        cluster.isolate(&voters[..2]);
        cluster.run_for(seconds(5));
        assert_eq!(cluster.read(voters[8], "a"), Ok(true));
    }
}

/// Makes seven voters seal themselves for a recovery whose result is never announced, while the
/// leader and one follower are cut off. Returns the voters.
fn seal_without_a_decision(cluster: &mut Cluster, sealed_count: usize) -> Vec<usize> {
    let voters = cluster.list_voters();
    let promise_count = Rc::new(Cell::new(0));
    let (counter, recipients) = (promise_count.clone(), voters[9 - sealed_count..].to_vec());
    cluster.filter = Box::new(move |_, to, body| match body {
        MessageBody::Seal { is_confirmation, .. } => !is_confirmation && recipients.contains(&to),
        MessageBody::Promise { .. } => {
            counter.set(counter.get() + 1);
            false
        }
        _ => true,
    });
    cluster.isolate(&voters[..2]);
    cluster.restart_all(&voters[5..]);
    assert!(cluster.run_until(seconds(10), |_| promise_count.get() + 1 >= sealed_count));
    voters
}

#[test]
fn sealed_peers_never_rejoin_the_old_generation_even_after_a_restart() {
    let mut cluster = Cluster::with_group(3, 9);
    let position = cluster.get_report(0).unwrap().last_position;
    let voters = seal_without_a_decision(&mut cluster, 7);
    cluster.run_for(milliseconds(10));
    cluster.restart_all(&voters[2..]);
    cluster.heal();
    cluster.filter = Box::new(|_, _, body| !matches!(body, MessageBody::Seal { .. }));
    assert!(cluster.write(voters[0], "a").is_err());
    assert_eq!(cluster.get_report(voters[8]).unwrap().last_position, position);
    cluster.heal();
    cluster.wait_until_settled(9);
}

/// Returns the state in the next poll that `peer` sends. Discards every message until then.
fn capture_state(cluster: &mut Cluster, peer: usize) -> MemberState {
    let captured = Rc::new(RefCell::new(None));
    let slot = captured.clone();
    cluster.filter = Box::new(move |from, _, body| {
        if let MessageBody::Poll(state) = body
            && from == peer
        {
            slot.replace(Some(state.clone()));
        }
        false
    });
    assert!(cluster.run_until(seconds(10), |_| captured.borrow().is_some()));
    captured.take().unwrap()
}

#[test]
fn seal_survives_a_power_cut() {
    let mut cluster = Cluster::with_group(3, 9);
    let voters = seal_without_a_decision(&mut cluster, 7);
    cluster.run_for(milliseconds(10));
    let sealed = capture_state(&mut cluster, voters[2]);
    assert!(!sealed.is_running);
    cluster.restart_all(&voters[2..3]);
    assert_eq!(capture_state(&mut cluster, voters[2]).promised, sealed.promised);
}

#[test]
fn sealed_peers_ignore_a_delayed_join_of_the_old_generation() {
    let mut cluster = Cluster::with_group(3, 9);
    let GroupReport { configuration, last_position, .. } = cluster.get_report(0).unwrap();
    let voters = seal_without_a_decision(&mut cluster, 7);
    cluster.run_for(milliseconds(10));
    let find_member = |cluster: &Cluster, peer: usize| {
        let contact = cluster.peers[peer].contact;
        configuration.list_voters().find(|(_, voter)| *voter == contact).unwrap()
    };
    // These three have not restarted, so with the two that are cut off they are a majority.
    for &peer in &voters[2..5] {
        let ((sender_id, leader), (member_id, _)) =
            (find_member(&cluster, voters[0]), find_member(&cluster, peer));
        let body = MessageBody::Join {
            member_id,
            configuration: configuration.clone(),
            diverged_position: None,
            checked_position: None,
        };
        let message = ConsensusMessage {
            group_id: cluster.volume_id,
            sender_id,
            sender_address: leader.address,
            availability: Availability::Available,
            disk: Default::default(),
            body: Box::new(body),
            wall_time: None,
            timestamps: None,
            epochs: Vec::new(),
            ancestry: Vec::new(),
        };
        cluster.inject(peer, IndexInput::Message { sender: leader.peer_id, message });
    }
    assert!(!capture_state(&mut cluster, voters[2]).is_running);
    cluster.isolate(&voters[..5]);
    cluster.filter = Box::new(|_, _, body| !matches!(body, MessageBody::Seal { .. }));
    assert!(cluster.write(voters[0], "a").is_err());
    assert_eq!(cluster.get_report(voters[2]).unwrap().last_position, last_position);
}

#[test]
fn leader_starts_a_generation_to_readmit_sealed_voters() {
    let mut cluster = Cluster::with_group(4, 9);
    let voters = seal_without_a_decision(&mut cluster, 3);
    cluster.heal();
    cluster.write(voters[0], "a").unwrap();
    assert!(cluster.wait_until_settled(9) < seconds(10));
    assert_eq!(cluster.read(voters[8], "a"), Ok(true));
}

#[test]
fn replaced_voters_with_old_disks_do_not_revive_their_configuration() {
    let mut cluster = Cluster::with_group(5, 20);
    let founders = cluster.list_voters();
    for peer in &founders {
        cluster.power_off(*peer);
        cluster.wait_until_settled(9);
    }
    let successors = cluster.list_voters();
    cluster.write(successors[0], "a").unwrap();
    cluster.isolate(&founders);
    cluster.restart_all(&founders);
    cluster.run_for(seconds(30));
    founders.iter().for_each(|peer| assert!(cluster.read(*peer, "a").is_err()));
}

#[test]
fn power_cut_at_each_step_of_a_replacement_loses_nothing() {
    for step in 0..40 {
        let mut cluster = Cluster::with_group(6, 13);
        let voters = cluster.list_voters();
        cluster.write(voters[0], "a").unwrap();
        voters[7..].iter().for_each(|peer| cluster.power_off(*peer));
        assert!(cluster.run_until(seconds(10), |cluster| cluster.snapshot_page_count > 0));
        cluster.run_for(std::time::Duration::from_micros(400 * step));
        cluster.restart_all(&cluster.list_running());
        cluster.wait_until_settled(9);
        assert_eq!(cluster.read(cluster.list_voters()[8], "a"), Ok(true), "step {step}");
    }
}

fn get_volume_info(cluster: &mut Cluster, peer: usize) -> VolumeInfo {
    match cluster.query(peer, Query::GetVolumeInfo) {
        Ok(Reply::VolumeInfo(info)) => info,
        other => panic!("expected volume information, got {other:?}"),
    }
}

#[test]
fn forced_recovery_starts_an_epoch_and_returning_voters_discard_what_it_lost() {
    let mut cluster = Cluster::with_group(7, 9);
    let force = GroupRequest::ForceRecovery(cluster.get_key());
    assert_eq!(cluster.call_group(0, force.clone()), GroupResponse::NotRequired);
    cluster.write(0, "kept").unwrap();
    cluster.run_for(milliseconds(100));
    let (voters, _) = write_to_a_bare_majority(&mut cluster);
    (0..5).for_each(|index| cluster.write(voters[0], &index.to_string()).unwrap());
    voters[..5].iter().for_each(|peer| cluster.power_off(*peer));
    cluster.heal();
    cluster.run_for(seconds(10));

    let GroupResponse::Recovered { survivors, missing } = cluster.call_group(voters[8], force)
    else {
        panic!("the recovery was not forced");
    };
    assert_eq!((survivors.len(), missing.len()), (4, 5));
    let info = get_volume_info(&mut cluster, voters[7]);
    assert!(info.epoch != 0 && info.is_reclaim_suspended);
    cluster.restart_all(&voters[..5]);
    cluster.wait_until_settled(9);
    voters.iter().for_each(|peer| assert_eq!(Vec::from_iter(cluster.list_names(*peer)), ["kept"]));
    cluster.mutate(voters[0], vec![Mutation::ConfirmRecovery]).unwrap();
    assert!(!get_volume_info(&mut cluster, voters[7]).is_reclaim_suspended);
}

#[test]
#[should_panic(expected = "an acknowledged write is lost")]
fn forced_recovery_keeps_a_write_that_only_its_missing_voters_have() {
    let mut cluster = Cluster::with_group(7, 9);
    let (voters, _) = write_to_a_bare_majority(&mut cluster);
    cluster.write(voters[0], "acknowledged").unwrap();
    voters[..5].iter().for_each(|peer| cluster.power_off(*peer));
    cluster.heal();
    cluster.run_for(seconds(10));
    let response = cluster.call_group(voters[8], GroupRequest::ForceRecovery(cluster.get_key()));
    assert!(matches!(response, GroupResponse::Recovered { .. }), "{response:?}");
    cluster.restart_all(&voters[..5]);
    cluster.wait_until_settled(9);
    assert!(cluster.read(voters[8], "acknowledged").unwrap(), "an acknowledged write is lost");
}

#[test]
fn forced_recovery_redirects_to_the_best_log_and_regrows_from_one_survivor() {
    let mut cluster = Cluster::with_group(8, 9);
    let (voters, _) = write_to_a_bare_majority(&mut cluster);
    voters[1..8].iter().for_each(|peer| cluster.power_off(*peer));
    cluster.run_for(seconds(10));
    cluster.heal();
    let force = GroupRequest::ForceRecovery(cluster.get_key());
    let redirect = GroupResponse::Redirect(cluster.peers[voters[0]].contact);
    assert_eq!(cluster.call_group(voters[8], force.clone()), redirect);
    cluster.power_off(voters[8]);
    assert!(matches!(cluster.call_group(voters[0], force), GroupResponse::Recovered { .. }));
    assert_eq!(cluster.read(voters[0], "a"), Ok(true));
    let new_peers = [cluster.add_peer(), cluster.add_peer()];
    cluster.wait_until_settled(3);
    cluster.write(new_peers[0], "b").unwrap();
}

#[test]
fn recovery_counts_in_both_halves_of_a_configuration_that_is_not_applied() {
    let mut cluster = Cluster::with_group(9, 12);
    let voters = cluster.list_voters();
    cluster.latency = (milliseconds(1), milliseconds(1));
    let old_voters = voters.clone();
    cluster.filter = Box::new(move |from, _, body| {
        old_voters.contains(&from)
            || !matches!(body, MessageBody::Raft(message) if message.kind == RaftMessageKind::AppendResponse && !message.reject)
    });
    for peer in &voters[6..] {
        cluster.inject(*peer, IndexInput::SetAvailability(Availability::Leaving));
    }
    // The leader learns in one batch that all three learners have caught up.
    cluster.run_for(seconds(2));
    cluster.heal();
    cluster.send_request(voters[0], IndexRequest::from_query(Query::GetSequence));
    cluster.run_for(milliseconds(3));
    cluster.pause(voters[0], milliseconds(10));
    cluster.run_for(milliseconds(11));
    let report = cluster.get_report(voters[0]).unwrap();
    assert_eq!(report.configuration.learners.len(), 3);
    assert_eq!(report.last_position.index, report.applied_index + 1, "no joint entry is pending");
    (0..12).for_each(|peer| cluster.power_off(peer));
    cluster.restart_all(&voters);
    cluster.run_for(seconds(20));
    assert_eq!(cluster.find_leader(), None, "six of the nine incoming voters are no quorum");
    cluster.start((0..12).find(|peer| !voters.contains(peer)).unwrap());
    assert_eq!(cluster.read(voters[0], "a"), Ok(false));
}

#[test]
fn wiped_voter_is_found_at_a_new_address_outside_the_swarm() {
    for is_power_cut in [false, true] {
        let mut cluster = Cluster::with_group(10, 3);
        cluster.write(0, "a").unwrap();
        cluster.power_off(2);
        cluster.run_for(seconds(5));
        for _ in 0..100 {
            cluster.add_peer();
        }
        cluster.run_for(seconds(5));
        if is_power_cut {
            cluster.restart_all(&[0, 1]);
        }
        cluster.peers[2].contact.address.set_port(2);
        cluster.replace_disk(2, MemoryStorage::default());
        assert!(!cluster.list_swarm(0).contains(&2));
        cluster.run_for(seconds(15));
        if is_power_cut {
            // Two old disks and a founder that was reinstalled long ago would report the same.
            assert_eq!(cluster.find_leader(), None);
            let response = cluster.call_group(0, GroupRequest::ForceRecovery(cluster.get_key()));
            assert!(
                matches!(&response, GroupResponse::Recovered { missing, .. } if missing.is_empty()),
                "{response:?}"
            );
        }
        cluster.wait_until_settled(9);
        assert_eq!(cluster.read(cluster.list_voters()[8], "a"), Ok(true));
    }
}
