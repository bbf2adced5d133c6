//! The voters that a forced recovery left out, when they return.

use std::cell::Cell;
use std::rc::Rc;

use bytes::Bytes;
use heronfs_index::IndexInput;
use heronfs_proto::consensus::{GroupRequest, GroupResponse, MessageBody};
use heronfs_proto::control::Response;
use heronfs_proto::index::IndexRequest;
use heronfs_proto::{FeatureLevel, Role};

use crate::cluster::{Cluster, milliseconds, seconds};
use crate::operations::build_mkdir;

const EARLIER_PEERS: &[usize] = &[0, 1, 2];
const LATER_PEERS: &[usize] = &[3, 4, 5, 6];

fn force_recovery(cluster: &mut Cluster, peer: usize) {
    cluster.run_for(seconds(10));
    let request = GroupRequest::ForceRecoveryAt(cluster.get_key(), cluster.get_wall_time());
    let response = cluster.call_group(peer, request);
    assert!(matches!(response, GroupResponse::Recovered { .. }), "{response:?}");
    cluster.run_for(seconds(10));
}

fn assert_every_voter_has_only(cluster: &mut Cluster, voter_count: usize, name: &str) {
    cluster.wait_until_settled(voter_count);
    for peer in cluster.list_voters() {
        assert_eq!(Vec::from_iter(cluster.list_names(peer)), [name], "peer {peer}");
    }
}

#[test]
fn voters_that_return_while_they_commit_writes_discard_their_logs() {
    for seed in 0..4 {
        let mut cluster = Cluster::with_group(seed, 6);
        let voters = cluster.list_voters();
        cluster.isolate(&voters[4..]);
        force_recovery(&mut cluster, voters[5]);
        let new_peer = cluster.add_peer();
        cluster.isolate(&voters[..4]);
        cluster.run_for(seconds(5));
        cluster.write(new_peer, "kept").unwrap();

        // The earlier leader does not learn of the later generation, and commits all the time.
        cluster.heal();
        cluster.latency = (milliseconds(20), milliseconds(20));
        let (old_leader, later_peers) = (voters[0], [voters[4], voters[5], new_peer]);
        cluster.filter =
            Box::new(move |from, to, _| to != old_leader || !later_peers.contains(&from));
        let mut request = cluster.build_write(old_leader, vec![build_mkdir("lost")]).unwrap();
        for _ in 0..1000 {
            if let IndexRequest::Mutate { request_id, .. } = &mut request {
                request_id.nonce += 1;
            }
            cluster.send_request(old_leader, request.clone());
            cluster.run_for(milliseconds(10));
        }
        cluster.heal();
        assert_every_voter_has_only(&mut cluster, 7, "kept");
    }
}

/// Forces a recovery from 2 voters, in a part of 11 peers that grows it to 9 voters, while the
/// other 7 voters and 2 spare peers are cut off. Returns the cluster and the peers that are.
fn split_into_two_generations() -> (Cluster, Vec<usize>) {
    let mut cluster = Cluster::with_group(1, 20);
    let voters = cluster.list_voters();
    let spare_peers = (0..20).filter(|peer| !voters.contains(peer));
    let cut_peers: Vec<_> = voters[..7].iter().copied().chain(spare_peers.take(2)).collect();
    cluster.isolate(&cut_peers);
    force_recovery(&mut cluster, voters[8]);
    cluster.write(voters[8], "kept").unwrap();
    cluster.write(voters[0], "lost").unwrap();
    (cluster, cut_peers)
}

#[test]
fn earlier_generation_with_other_voters_ends_when_the_partition_does() {
    let (mut cluster, _) = split_into_two_generations();
    cluster.heal();
    assert_every_voter_has_only(&mut cluster, 9, "kept");
}

#[test]
fn earlier_generation_yields_to_a_later_one_that_has_no_leader() {
    let (mut cluster, cut_peers) = split_into_two_generations();
    let is_later_voter =
        |peer: &usize| !cut_peers.contains(peer) && cluster.peers[*peer].hosting.is_some();
    let later_voters: Vec<_> = (0..20).filter(is_later_voter).collect();
    later_voters[1..].iter().for_each(|peer| cluster.power_off(*peer));
    cluster.run_for(seconds(5));
    cluster.heal();
    cluster.run_for(seconds(30));
    assert_eq!(cluster.find_leader(), None);
    cluster.restart_all(&later_voters);
    assert_every_voter_has_only(&mut cluster, 9, "kept");
}

#[test]
fn returning_voters_find_the_later_generation_before_they_recover_their_own() {
    let mut cluster = Cluster::with_group(2, 20);
    let voters = cluster.list_voters();
    voters[..7].iter().for_each(|peer| cluster.power_off(*peer));
    force_recovery(&mut cluster, voters[8]);
    cluster.write(voters[8], "kept").unwrap();
    voters[7..].iter().for_each(|peer| cluster.power_off(*peer));
    cluster.wait_until_settled(9);

    let returning_peers = voters[..7].to_vec();
    cluster.filter = Box::new(move |from, _, body| {
        assert!(!matches!(body, MessageBody::Seal { .. }) || !returning_peers.contains(&from));
        true
    });
    // The first lookups of a peer that has just started find no registration.
    cluster.hides_registrations = true;
    cluster.restart_all(&voters[..7]);
    cluster.run_for(milliseconds(350));
    cluster.hides_registrations = false;
    assert_every_voter_has_only(&mut cluster, 9, "kept");
}

#[test]
fn forced_recovery_is_abandoned_when_a_voter_with_a_leader_refuses_its_seal() {
    let mut cluster = Cluster::with_group(3, 9);
    let voters = cluster.list_voters();
    let (proposer, follower) = (voters[8], voters[7]);
    cluster.isolate(&[proposer, follower]);
    cluster.run_for(seconds(10));
    // Only the follower reaches the leader again, between the last poll and the seal.
    let has_sealed = Rc::new(Cell::new(false));
    let flag = has_sealed.clone();
    cluster.filter = Box::new(move |_, _, body| {
        flag.set(flag.get() || matches!(body, MessageBody::Seal { .. }));
        !matches!(body, MessageBody::Seal { .. })
    });
    let request = GroupRequest::ForceRecovery(cluster.get_key());
    let token = cluster.send_group_request(proposer, Role::Admin, request);
    assert!(cluster.run_until(seconds(5), |_| has_sealed.get()));
    cluster.cut_links.retain(|(from, to)| *from == proposer || *to == proposer);
    cluster.inject(voters[0], IndexInput::PeerDown(cluster.peers[follower].contact.peer_id));
    cluster.run_for(milliseconds(100));
    cluster.filter = Box::new(|_, _, _| true);
    assert_eq!(cluster.wait_for_group_response(token), GroupResponse::NotRequired);
    cluster.write(voters[0], "kept").unwrap();
    cluster.heal();
    assert_every_voter_has_only(&mut cluster, 9, "kept");
}

#[test]
#[should_panic(expected = "an acknowledged write is lost")]
fn write_beyond_the_partition_of_a_forced_recovery_is_kept() {
    let (mut cluster, _) = split_into_two_generations();
    cluster.heal();
    cluster.wait_until_settled(9);
    assert!(
        cluster.read(cluster.list_voters()[0], "lost").unwrap(),
        "an acknowledged write is lost"
    );
}

/// Forces a recovery from 3 of 7 voters, while the administrator's clock is `error_seconds` ahead,
/// and then one from the other 4. Without `error_seconds` the requests have no time.
fn force_two_recoveries(cluster: &mut Cluster, error_seconds: Option<u64>) {
    for (peers, name, error) in
        [(EARLIER_PEERS, "earlier", error_seconds.unwrap_or(0)), (LATER_PEERS, "later", 0)]
    {
        cluster.wall_clock_offset = seconds(1_800_000_000 + error);
        (0..7).for_each(|peer| cluster.power_off(peer));
        cluster.restart_all(peers);
        cluster.run_for(seconds(10));
        let request = match error_seconds {
            Some(_) => GroupRequest::ForceRecoveryAt(cluster.get_key(), cluster.get_wall_time()),
            None => GroupRequest::ForceRecovery(cluster.get_key()),
        };
        let response = cluster.call_group(peers[0], request);
        assert!(matches!(response, GroupResponse::Recovered { .. }), "{response:?}");
        cluster.run_for(seconds(10));
        cluster.write(peers[0], name).unwrap();
    }
}

#[test]
fn conflicting_forced_recoveries_keep_their_logs_until_the_administrator_selects_one() {
    for seed in 0..12 {
        let mut cluster = Cluster::with_group(seed, 7);
        force_two_recoveries(&mut cluster, [Some(3600), Some(0), None][seed as usize % 3]);
        if seed % 4 < 2 {
            // The power cut can leave the start of the epoch unapplied.
            cluster.restart_all(LATER_PEERS);
        }
        cluster.restart_all(EARLIER_PEERS);
        assert!(cluster.read(0, "later").is_err(), "seed {seed}");
        cluster.run_for(seconds(30));
        for peer in 0..7 {
            let error = cluster.read(peer, "later").unwrap_err().to_string();
            assert!(error.contains("two conflicting logs"), "seed {seed}: {error}");
            let request = GroupRequest::ForceRecovery(cluster.get_key());
            let token = cluster.send_group_request(peer, Role::Admin, request);
            let response = cluster.wait_for_reply(token);
            let Response::Failed(message) = response else { panic!("{response:?} is no failure") };
            assert!(message.contains("two conflicting logs"), "seed {seed}: {message}");
        }

        let mut sides = [(EARLIER_PEERS, "earlier"), (LATER_PEERS, "later")];
        sides.rotate_left(seed as usize % 2);
        let [(discarded_peers, _), (kept_peers, name)] = sides;
        discarded_peers.iter().for_each(|peer| cluster.power_off(*peer));
        force_recovery(&mut cluster, kept_peers[0]);
        cluster.restart_all(discarded_peers);
        assert_every_voter_has_only(&mut cluster, 7, name);
    }
}

/// Returns a cluster in which `EARLIER_PEERS` and `LATER_PEERS` run with conflicting logs.
fn create_conflict() -> Cluster {
    let mut cluster = Cluster::with_group(0, 7);
    force_two_recoveries(&mut cluster, Some(0));
    cluster.restart_all(EARLIER_PEERS);
    cluster.run_for(seconds(30));
    cluster
}

#[test]
fn forced_recovery_does_not_supersede_a_conflicting_log_whose_peers_stall() {
    let mut cluster = create_conflict();
    LATER_PEERS.iter().for_each(|peer| cluster.pause(*peer, seconds(6)));
    cluster.run_for(seconds(3));
    let response = cluster.call_group(0, GroupRequest::ForceRecovery(cluster.get_key()));
    assert!(matches!(response, GroupResponse::Unavailable(_)), "{response:?}");
}

#[test]
fn each_conflicting_log_is_readable_after_a_restart_without_the_other() {
    let mut cluster = create_conflict();
    for (peers, name) in [(EARLIER_PEERS, "earlier"), (LATER_PEERS, "later")] {
        (0..7).for_each(|peer| cluster.power_off(peer));
        cluster.restart_all(peers);
        cluster.run_for(seconds(10));
        assert_eq!(Vec::from_iter(cluster.list_names(peers[0])), [name]);
    }
    cluster.restart_all(EARLIER_PEERS);
    cluster.run_for(seconds(30));
    let error = cluster.read(0, "earlier").unwrap_err().to_string();
    assert!(error.contains("two conflicting logs"), "{error}");
}

#[test]
fn proposer_that_stalls_does_not_force_a_recovery_from_its_own_log_alone() {
    let mut cluster = Cluster::with_group(0, 9);
    let voters = cluster.list_voters();
    let proposer = voters[8];
    cluster.isolate(&[proposer]);
    cluster.write(voters[0], "kept").unwrap();
    voters[..5].iter().for_each(|peer| cluster.power_off(*peer));
    cluster.run_for(seconds(10));
    let request = GroupRequest::ForceRecovery(cluster.get_key());
    let token = cluster.send_group_request(proposer, Role::Admin, request.clone());
    cluster.run_for(milliseconds(10));
    // The host is frozen with its network, as a suspended one is.
    cluster.pause(proposer, seconds(3));
    cluster.run_for(milliseconds(2990));
    cluster.heal();
    let response = cluster.wait_for_group_response(token);
    assert!(matches!(response, GroupResponse::Unavailable(_)), "{response:?}");
    let response = cluster.call_group(proposer, request);
    assert!(matches!(response, GroupResponse::Redirect(_)), "{response:?}");
}

#[test]
fn voters_of_earlier_forced_recoveries_join_the_one_that_continues_them() {
    let mut cluster = Cluster::with_group(0, 9);
    let mut voters = cluster.list_voters();
    let other_voters = voters[1..].to_vec();
    for survivor_count in [4, 2, 1] {
        voters.drain(survivor_count..).for_each(|peer| cluster.power_off(peer));
        force_recovery(&mut cluster, voters[0]);
    }
    cluster.restart_all(&other_voters);
    cluster.wait_until_settled(9);
    cluster.write(voters[0], "kept").unwrap();
}

#[test]
fn missing_voters_that_recover_with_a_sealed_survivor_do_not_replace_the_forced_recovery() {
    let mut cluster = Cluster::with_group(0, 9);
    let missing_peers = [0, 1, 2, 3, 4, 5];
    missing_peers.iter().for_each(|peer| cluster.power_off(*peer));
    // Peer 6 promises the forced generation, and receives none of its entries.
    cluster.filter = Box::new(|_, to, body| to != 6 || !matches!(body, MessageBody::Raft(_)));
    let new_peers = [cluster.add_peer(), cluster.add_peer()];
    force_recovery(&mut cluster, 8);
    let earlier_disk = cluster.peers[6].storage.copy_synced();
    cluster.heal();
    cluster.wait_until_settled(5);
    cluster.write(8, "kept").unwrap();

    let later_peers = [7, 8, new_peers[0], new_peers[1]];
    cluster.isolate(&later_peers);
    cluster.replace_disk(6, earlier_disk);
    cluster.restart_all(&missing_peers);
    cluster.run_for(seconds(20));
    cluster.write(0, "lost").unwrap();
    cluster.heal();
    cluster.run_for(seconds(30));
    for peer in [8, 0] {
        let result = cluster.read(peer, "kept");
        assert!(result.is_err(), "peer {peer} answered {result:?}");
    }

    (0..7).for_each(|peer| cluster.power_off(peer));
    force_recovery(&mut cluster, 8);
    cluster.restart_all(&Vec::from_iter(0..7));
    assert_every_voter_has_only(&mut cluster, 9, "kept");
}

#[test]
fn voter_that_missed_the_second_of_two_recoveries_at_feature_level_1_rejoins_after_the_upgrade() {
    let mut cluster = Cluster::with_group(0, 9);
    cluster.feature_level = FeatureLevel::MIN;
    let voters = cluster.list_voters();
    for survivor_count in [4, 2] {
        voters[survivor_count..].iter().for_each(|peer| cluster.power_off(*peer));
        force_recovery(&mut cluster, voters[0]);
    }
    cluster.feature_level = FeatureLevel::MAX;
    cluster.restart_all(&voters[4..]);
    cluster.wait_until_settled(7);
    cluster.restart_all(&voters[2..4]);
    cluster.wait_until_settled(9);
    cluster.write(voters[2], "kept").unwrap();
}

#[test]
fn recovery_at_feature_level_1_with_a_wrong_clock_does_not_replace_one_at_level_2() {
    let mut cluster = Cluster::with_group(0, 7);
    for (peers, level, error_seconds) in
        [(EARLIER_PEERS, FeatureLevel::MIN, 3600), (LATER_PEERS, FeatureLevel::MAX, 0)]
    {
        (cluster.feature_level, cluster.wall_clock_offset) = (level, seconds(error_seconds));
        (0..7).for_each(|peer| cluster.power_off(peer));
        cluster.restart_all(peers);
        force_recovery(&mut cluster, peers[0]);
    }
    cluster.write(LATER_PEERS[0], "later").unwrap();
    cluster.restart_all(EARLIER_PEERS);
    cluster.run_for(seconds(30));
    let error = cluster.read(LATER_PEERS[0], "later").unwrap_err().to_string();
    assert!(error.contains("two conflicting logs"), "{error}");
}

/// Returns whether a superseded state on `peer` has the entry `name`.
fn has_superseded_name(cluster: &mut Cluster, peer: usize, name: &str) -> bool {
    cluster.peers[peer].status.superseded_logs.clone().into_iter().any(|log| {
        let request = GroupRequest::ExportRecords {
            key: log.group,
            transfer_id: 1,
            cursor: Bytes::new(),
            superseded_position: Some(log.position),
        };
        let response = cluster.call_group(peer, request);
        let GroupResponse::Records { data, next: None, .. } = response else {
            panic!("{response:?}")
        };
        String::from_utf8_lossy(&data.0).contains(name)
    })
}

fn list_keeping_peers(cluster: &Cluster) -> Vec<usize> {
    let keeps_state = |peer: &usize| !cluster.peers[*peer].status.superseded_logs.is_empty();
    (0..cluster.peers.len()).filter(keeps_state).collect()
}

#[test]
fn returning_voters_keep_the_writes_that_a_forced_recovery_lost_until_they_are_discarded() {
    // The voters rejoin a group of 9 peers, and most are removed from a larger one.
    for (peer_count, later_write_count) in [(9, 0), (9, 40), (20, 0)] {
        let mut cluster = Cluster::with_group(4, peer_count);
        let voters = cluster.list_voters();
        let mut missing_voters = voters[..5].to_vec();
        cluster.isolate(&missing_voters);
        cluster.write(voters[0], "acknowledged").unwrap();
        // The followers have not learned that the write is committed.
        missing_voters.iter().for_each(|peer| cluster.power_off(*peer));
        cluster.heal();
        force_recovery(&mut cluster, voters[8]);
        cluster.write_batches(voters[8], later_write_count);
        cluster.restart_all(&missing_voters);
        cluster.run_for(seconds(30));
        cluster.restart_all(&Vec::from_iter(0..peer_count));
        cluster.wait_until_settled(9);
        missing_voters.sort_unstable();
        assert_eq!(list_keeping_peers(&cluster), missing_voters);
        for peer in missing_voters {
            assert!(has_superseded_name(&mut cluster, peer, "acknowledged"), "peer {peer}");
            let request = GroupRequest::DiscardSuperseded(cluster.get_key());
            assert_eq!(cluster.call_group(peer, request), GroupResponse::Discarded);
        }
        cluster.run_for(seconds(1));
        cluster.restart_all(&Vec::from_iter(0..peer_count));
        cluster.wait_until_settled(9);
        assert_eq!(list_keeping_peers(&cluster), [0; 0]);
    }
}

#[test]
fn voters_beyond_the_partition_of_a_forced_recovery_keep_their_writes() {
    let (mut cluster, cut_peers) = split_into_two_generations();
    cluster.heal();
    assert_every_voter_has_only(&mut cluster, 9, "kept");
    cluster.run_for(seconds(30));
    assert!(cut_peers.into_iter().all(|peer| has_superseded_name(&mut cluster, peer, "lost")));
}

#[test]
fn returning_voters_keep_nothing_if_a_forced_recovery_lost_no_write() {
    let mut cluster = Cluster::with_group(5, 9);
    let voters = cluster.list_voters();
    cluster.write(voters[0], "kept").unwrap();
    cluster.run_for(seconds(1));
    voters[..5].iter().for_each(|peer| cluster.power_off(*peer));
    force_recovery(&mut cluster, voters[8]);
    cluster.restart_all(&voters[5..]);
    cluster.run_for(seconds(10));
    cluster.restart_all(&voters[..5]);
    assert_every_voter_has_only(&mut cluster, 9, "kept");
    assert_eq!(list_keeping_peers(&cluster), [0; 0]);
}

#[test]
fn deletion_of_a_volume_discards_its_superseded_states() {
    let (mut cluster, cut_peers) = split_into_two_generations();
    cluster.heal();
    cluster.run_for(seconds(30));
    assert!(!list_keeping_peers(&cluster).is_empty());
    cluster.is_volume_deleted = Some(true);
    cluster.run_for(seconds(1300));
    cluster.restart_all(&cut_peers);
    cluster.run_for(seconds(1));
    assert_eq!(list_keeping_peers(&cluster), [0; 0]);
}
