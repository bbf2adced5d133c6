//! Replacement, growth, guests, leaving and retiring.

use crate::operations::build_mkdir;
use heronfs_proto::codec::decode;
use heronfs_proto::consensus::{Configuration, MessageBody, RaftMessageKind};
use std::collections::BTreeSet;

use heronfs_index::IndexInput;
use heronfs_proto::consensus::Availability;
use heronfs_proto::index::IndexError;

use crate::cluster::{Cluster, milliseconds, seconds};

#[test]
fn failed_voters_are_replaced_within_seconds_and_removed_when_they_return() {
    let mut cluster = Cluster::with_group(1, 14);
    let voters = cluster.list_voters();
    voters[..4].iter().for_each(|peer| cluster.power_off(*peer));
    cluster.write(voters[8], "a").unwrap();
    assert!(cluster.wait_until_settled(9) < seconds(5));
    cluster.restart_all(&voters[..4]);
    assert!(cluster.wait_until_settled(9) < seconds(5));
    assert_eq!(cluster.read(voters[0], "a"), Err(IndexError::NotVoter));
    let new_voter = cluster.list_voters().into_iter().find(|peer| !voters.contains(peer)).unwrap();
    assert_eq!(cluster.read(new_voter, "a"), Ok(true));
}

#[test]
fn restarted_voter_rejoins_as_a_new_member_without_a_snapshot() {
    for peer_count in [3, 9] {
        let mut cluster = Cluster::with_group(2, peer_count);
        let voters = cluster.list_voters();
        for peer in &voters[..2] {
            let old_members = cluster.get_report(voters[2]).unwrap().configuration.voters;
            cluster.start(*peer);
            assert!(cluster.wait_until_settled(peer_count) < seconds(1));
            let members = cluster.get_report(voters[2]).unwrap().configuration.voters;
            assert_eq!(members.keys().filter(|id| !old_members.contains_key(id)).count(), 1);
        }
        assert_eq!(cluster.snapshot_page_count, 0);
    }
}

#[test]
fn group_grows_to_nine_voters_as_peers_appear() {
    let mut cluster = Cluster::with_group(3, 3);
    cluster.write(0, "a").unwrap();
    for peer_count in 4..=11 {
        cluster.add_peer();
        assert!(cluster.wait_until_settled(peer_count.min(9)) < seconds(2));
    }
    assert_eq!(cluster.read(8, "a"), Ok(true));
}

#[test]
fn new_voters_are_in_distinct_zones() {
    let mut cluster = Cluster::with_group(4, 3);
    for index in 0..13 {
        let peer = cluster.add_peer();
        cluster.peers[peer].zone = index.min(5).to_string();
    }
    cluster.wait_until_settled(9);
    let zones: BTreeSet<_> =
        cluster.list_voters().iter().map(|peer| &cluster.peers[*peer].zone).collect();
    assert_eq!(zones.len(), 7);
}

#[test]
fn guests_move_into_the_swarm_after_the_cluster_grows() {
    let mut cluster = Cluster::with_group(5, 9);
    for _ in 0..300 {
        cluster.add_peer();
    }
    for index in 0..90 {
        cluster.run_for(seconds(1));
        let voter =
            (0..cluster.peers.len()).find(|peer| cluster.peers[*peer].hosting.is_some()).unwrap();
        cluster.write(voter, &index.to_string()).unwrap();
    }
    let swarm = cluster.list_swarm(0);
    assert!(cluster.list_voters().iter().all(|peer| swarm.contains(peer)));
}

#[test]
fn leaving_leader_hands_over_without_a_stall() {
    for (peer_count, expected_role_count) in [(12, 0), (5, 1)] {
        let mut cluster = Cluster::with_group(6, peer_count);
        let voters = cluster.list_voters();
        cluster.inject(voters[0], IndexInput::SetAvailability(Availability::Leaving));
        let start = cluster.now;
        cluster.write(voters[1], "a").unwrap();
        assert!(cluster.now - start < milliseconds(200));
        assert!(
            cluster.run_until(seconds(1), |cluster| cluster.peers[voters[0]].is_handover_complete)
        );
        assert_eq!(cluster.peers[voters[0]].hosting.iter().count(), expected_role_count);
        assert_ne!(cluster.find_leader(), Some(voters[0]));
    }
}

#[test]
fn handover_ends_when_every_peer_leaves() {
    let mut cluster = Cluster::with_group(7, 12);
    (0..12)
        .for_each(|peer| cluster.inject(peer, IndexInput::SetAvailability(Availability::Leaving)));
    assert!(cluster.run_until(seconds(3), |cluster| {
        cluster.peers.iter().all(|peer| peer.is_handover_complete)
    }));
}

#[test]
fn retiring_shrinks_a_group_to_three_voters_and_no_further() {
    let mut cluster = Cluster::with_group(8, 5);
    for expected_count in [4, 3, 3] {
        let leader = cluster.list_voters()[0];
        cluster.inject(leader, IndexInput::SetAvailability(Availability::Retiring));
        cluster.run_for(seconds(10));
        cluster.wait_until_settled(expected_count);
    }
    cluster.write(cluster.list_voters()[0], "a").unwrap();
}

#[test]
fn group_of_retiring_voters_does_not_shrink_before_late_candidates_appear() {
    let mut cluster = Cluster::with_group(8, 9);
    for peer in 0..9 {
        cluster.inject(peer, IndexInput::SetAvailability(Availability::Retiring));
    }
    cluster.run_for(seconds(2));
    assert_eq!(cluster.list_voters().len(), 9);
    (0..9).for_each(|_| _ = cluster.add_peer());
    cluster.run_for(seconds(20));
    assert_eq!(BTreeSet::from_iter(cluster.list_voters()), (9..18).collect());
}

#[test]
fn group_drifts_through_a_shutdown_of_all_its_founders() {
    let mut cluster = Cluster::with_group(9, 40);
    let founders = cluster.list_voters();
    for peer in &founders {
        cluster.power_off(*peer);
        cluster.run_for(seconds(8));
        cluster.write(cluster.list_voters()[1], &peer.to_string()).unwrap();
    }
    cluster.restart_all(&founders);
    cluster.wait_until_settled(9);
    assert_eq!(cluster.list_names(cluster.list_voters()[8]).len(), 9);
}

#[test]
fn voters_that_share_a_zone_move_to_other_zones_and_then_stay() {
    let mut cluster = Cluster::with_group(10, 9);
    for index in 0..9 {
        let peer = cluster.add_peer();
        cluster.peers[peer].zone = (index % 3).to_string();
    }
    cluster.run_for(seconds(300));
    let voters = cluster.list_voters();
    assert_eq!(voters.iter().filter(|peer| cluster.peers[**peer].zone.is_empty()).count(), 3);
    let report = cluster.get_report(voters[0]);
    cluster.run_for(seconds(300));
    assert_eq!(cluster.get_report(voters[0]), report);
}

#[test]
fn leader_that_commits_its_own_replacement_by_a_clone_steps_down() {
    let mut cluster = Cluster::with_group(9, 5);
    let voters = cluster.list_voters();
    let (original, clone) = (voters[1], cluster.add_peer());
    cluster.peers[clone].contact.peer_id = cluster.peers[original].contact.peer_id;
    // The original seems silent, but is the only follower that receives the end of the change.
    cluster.filter = Box::new(move |from, to, body| {
        let MessageBody::Raft(message) = body else { return from != original };
        let has_final_configuration = message.entries.iter().any(|entry| {
            entry.is_configuration
                && decode::<Configuration>(&entry.data).unwrap().list_members().count() == 5
        });
        from != original && (to == original || !has_final_configuration)
    });
    cluster.run_for(seconds(5));
    cluster.replace_disk(clone, cluster.peers[original].storage.copy_synced());
    cluster.run_for(seconds(2));
    cluster.power_off(voters[0]);
    cluster.filter = Box::new(move |from, _, body| match body {
        MessageBody::Raft(message) if message.kind == RaftMessageKind::PreVote => from == original,
        MessageBody::Raft(message) => message.kind != RaftMessageKind::TimeoutNow,
        body => !matches!(body, MessageBody::Seal { .. }),
    });
    assert!(cluster.run_until(seconds(20), |cluster| cluster.find_leader() == Some(original)));
    cluster.run_for(seconds(1));
    let request = cluster.build_write(voters[2], vec![build_mkdir("a")]).unwrap();
    cluster.call(voters[2], request.clone());
    cluster.heal();
    cluster.call(voters[2], request).result.unwrap();
}
