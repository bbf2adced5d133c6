//! Pulls below the minimum, the dead band, and leaving.

use heronfs_proto::BootTime;
use heronfs_replica::{Policy, ReplicaInput};

use crate::cluster::*;

#[test]
fn all_members_see_one_shortage_and_make_one_copy() {
    for seed in 0..20 {
        let (mut cluster, segment_id, holders) = start_with_segment(seed, 50, 6);
        cluster.advance_time(seconds(5));
        cluster.stop_peers(holders[..4].to_vec());
        cluster.advance_time(seconds(1));
        cluster.assert_copy_count(segment_id, 3);
        cluster.advance_time(seconds(120));
        assert_eq!((cluster.pull_count, cluster.list_holders(segment_id).len()), (CHUNK_COUNT, 3));
    }
}

#[test]
fn counts_from_three_to_six_cause_no_pull_and_no_drop() {
    let (mut cluster, segment_id, holders) = start_with_segment(1, 30, 6);
    for holder in holders[..3].iter().copied() {
        cluster.stop_peers([holder]);
        cluster.advance_time(seconds(600));
    }
    cluster.start_peers(holders[..3].to_vec());
    cluster.advance_time(seconds(600));
    cluster.assert_copy_count(segment_id, 6);
    assert_eq!((cluster.pull_count, cluster.drop_count), (0, 0));
}

/// The dead band lets a segment wait at 3 copies, and a failure is detected only after seconds.
#[test]
#[should_panic(expected = "the segment is unavailable")]
fn segment_stays_available_when_its_last_three_holders_power_off_together() {
    let (mut cluster, segment_id, holders) = start_with_segment(1, 30, 6);
    cluster.advance_time(seconds(5));
    cluster.stop_peers(holders[..3].to_vec());
    cluster.advance_time(seconds(300));
    cluster.stop_peers(holders[3..].to_vec());
    assert!(!cluster.list_holders(segment_id).is_empty(), "the segment is unavailable");
}

#[test]
fn eroded_segment_with_a_corrupt_copy_survives_two_failures() {
    let (mut cluster, segment_id, holders) = start_with_segment(1, 30, 6);
    cluster.advance_time(seconds(5));
    cluster.stop_peers(holders[..3].to_vec());
    cluster.peers[holders[3]].damaged_chunks.extend(segment_id.list_chunks(CHUNKS));
    cluster.advance_time(seconds(24 * 3600));
    cluster.stop_peers(holders[4..].to_vec());
    cluster.assert_copy_count(segment_id, 1);
    let is_intact = cluster.peers[holders[3]].damaged_chunks.is_empty();
    assert!(is_intact, "the segment has no intact copy");
}

#[test]
fn copies_are_verified_once_after_they_fall_to_three_and_stay_there() {
    for (initial_count, stopped_count, has_return, expected_count) in
        [(6, 3, false, 3), (6, 3, true, 0), (6, 2, false, 0), (3, 0, false, 0)]
    {
        let (mut cluster, _, holders) = start_with_segment(1, 12, initial_count);
        cluster.advance_time(seconds(5));
        cluster.stop_peers(holders[..stopped_count].to_vec());
        cluster.advance_time(seconds(600));
        cluster.start_peers(has_return.then_some(holders[0]));
        cluster.advance_time(seconds(3600));
        assert_eq!(cluster.verified_chunk_count, expected_count * CHUNK_COUNT);
    }
}

#[test]
fn next_candidates_take_over_from_peers_whose_pulls_stall() {
    let (mut cluster, segment_id, holders) = start_with_segment(2, 12, 3);
    let healthy_index = (0..12).find(|index| !holders.contains(index)).unwrap();
    for (index, peer) in cluster.peers.iter_mut().enumerate() {
        peer.is_disk_stalled = index != healthy_index;
    }
    cluster.stop_peers([holders[0]]);
    cluster.advance_time(seconds(300));
    cluster.assert_copy_count(segment_id, 3);
}

#[test]
fn pull_is_cancelled_when_an_absent_copy_returns() {
    let (mut cluster, segment_id, holders) = start_with_segment(3, 20, 3);
    cluster.advance_time(seconds(1));
    cluster.stop_peers([holders[0]]);
    cluster.advance_time(std::time::Duration::from_millis(50));
    cluster.start_peers([holders[0]]);
    cluster.advance_time(seconds(60));
    cluster.assert_copy_count(segment_id, 3);
    assert_eq!(cluster.pull_count, 0);
}

#[test]
fn lost_chunk_is_withdrawn_and_repaired() {
    let (mut cluster, segment_id, holders) = start_with_segment(4, 20, 3);
    let chunk_id = segment_id.list_chunks(CHUNKS).next().unwrap();
    cluster.deliver(holders[0], ReplicaInput::ChunkLost(chunk_id));
    let (control, _) = cluster.peers[holders[0]].process.as_ref().unwrap();
    assert_eq!(control.get_held_chunks(segment_id), CHUNKS & !chunk_id.bit());
    cluster.advance_time(seconds(10));
    cluster.assert_copy_count(segment_id, 3);
    assert_eq!((cluster.pull_count, cluster.list_holders(segment_id).len()), (1, 3));
}

fn is_safe_to_exit(cluster: &Cluster, index: usize, now: BootTime) -> bool {
    cluster.peers[index].process.as_ref().unwrap().0.is_safe_to_exit(now)
}

#[test]
fn leaving_holders_serve_until_the_chunks_are_safe() {
    let (mut cluster, segment_id, holders) = start_with_segment(5, 20, 6);
    cluster.advance_time(seconds(1));
    cluster.is_index_reachable = false;
    for &holder in &holders {
        cluster.update_peer(holder, |info| info.leaving = true);
    }
    cluster.advance_time(std::time::Duration::from_millis(500));
    assert!(holders.iter().all(|&holder| !is_safe_to_exit(&cluster, holder, cluster.now)));
    cluster.advance_time(seconds(2));
    assert!(holders.iter().all(|&holder| is_safe_to_exit(&cluster, holder, cluster.now)));
    cluster.stop_peers(holders);
    cluster.assert_copy_count(segment_id, 3);
}

#[test]
fn leaving_peer_exits_if_no_peer_can_take_its_chunks() {
    let (mut cluster, _, _) = start_with_segment(6, 3, 3);
    cluster.update_peer(0, |info| info.leaving = true);
    assert!(!is_safe_to_exit(&cluster, 0, cluster.now));
    cluster.advance_time(seconds(1));
    assert!(is_safe_to_exit(&cluster, 0, cluster.now));
}

#[test]
fn peers_above_the_pull_limit_repair_only_if_no_other_peer_can() {
    let (mut cluster, segment_id, holders) = start_with_segment(7, 8, 3);
    for index in 0..8 {
        cluster.update_peer(index, |info| {
            (info.used_bytes, info.capacity_bytes) = (87 << 30, 100 << 30)
        });
    }
    cluster.stop_peers([holders[0]]);
    cluster.advance_time(seconds(60));
    cluster.assert_copy_count(segment_id, 3);
}

#[test]
fn pull_below_four_policy_restores_four_copies() {
    let (mut cluster, segment_id) = (Cluster::new(8, 20), create_segment_id(8));
    cluster.config.policy = Policy::PullBelowFour;
    cluster.insert_segment(segment_id, 3);
    cluster.start_all();
    cluster.advance_time(seconds(60));
    cluster.assert_copy_count(segment_id, 4);
}

#[test]
#[cfg(feature = "naive-policy")]
fn naive_policy_overshoots_and_then_deletes_every_copy() {
    let (mut cluster, segment_id) = (Cluster::new(9, 20), create_segment_id(9));
    cluster.config.policy = Policy::Naive;
    cluster.insert_segment(segment_id, 2);
    cluster.start_all();
    cluster.advance_time(seconds(60));
    assert_eq!(cluster.get_count_bounds(), (0, 20));
}

#[test]
fn only_candidate_repairs_more_than_its_backlog_limit() {
    let mut cluster = Cluster::new(10, 3);
    let segment_ids: Vec<_> = (0..40).map(create_segment_id).collect();
    for &segment_id in &segment_ids {
        (0..2).for_each(|index| cluster.peers[index].disk.extend([(segment_id, CHUNKS)]));
    }
    cluster.peers[2].info.link_busy = true;
    cluster.start_all();
    cluster.advance_time(seconds(30));
    segment_ids.into_iter().for_each(|segment_id| cluster.assert_copy_count(segment_id, 3));
}

#[test]
fn chunks_of_leaving_holders_precede_other_last_copies() {
    let mut cluster = Cluster::new(11, 3);
    cluster.peers[0].disk.extend((0..50).map(|sequence| (create_segment_id(sequence), CHUNKS)));
    let segment_id = create_segment_id(50);
    cluster.peers[1].disk.insert(segment_id, CHUNKS);
    cluster.start_all();
    cluster.update_peer(1, |info| info.leaving = true);
    cluster.advance_time(std::time::Duration::from_millis(500));
    cluster.stop_peers([1]);
    cluster.assert_copy_count(segment_id, 2);
}

#[test]
fn pulls_that_wait_for_one_source_leave_slots_for_another() {
    let mut cluster = Cluster::new(12, 3);
    for sequence in 0..10 {
        cluster.peers[0].disk.insert(create_segment_id(sequence), CHUNKS);
    }
    cluster.peers[1].disk.insert(create_segment_id(10), CHUNKS);
    cluster.peers[2].is_disk_stalled = true;
    cluster.peers[..2].iter_mut().for_each(|peer| peer.info.retiring = true);
    cluster.start_all();
    cluster.advance_time(seconds(5));
    let pulls = &cluster.peers[2].pulls;
    let other_count = pulls.iter().filter(|id| id.segment_id() == create_segment_id(10)).count();
    assert_eq!((pulls.len() - other_count, other_count), (4, 4));
}

#[test]
fn small_peer_without_space_for_a_chunk_leaves_a_repair_to_a_fuller_peer_with_space() {
    let (mut cluster, segment_id, holders) = start_with_segment(9, 8, 3);
    let receiver = (0..8).find(|index| !holders.contains(index)).unwrap();
    for index in (0..8).filter(|index| !holders.contains(index)) {
        let usage = if index == receiver { (95 << 30, 100 << 30) } else { (12 << 20, 15 << 20) };
        cluster.update_peer(index, |info| (info.used_bytes, info.capacity_bytes) = usage);
    }
    cluster.stop_peers([holders[0]]);
    cluster.advance_time(seconds(5));
    assert!(cluster.list_holders(segment_id).contains(&receiver));
    cluster.assert_copy_count(segment_id, 3);
}
