//! A mass repair on hosts that lack CPU time.

use std::time::Duration;

use rand::RngExt;

use crate::cluster::*;

#[test]
fn late_timers_and_gossip_do_not_multiply_the_claimants() {
    let mut cluster = Cluster::new(1, 12);
    let segment_ids = Vec::from_iter((0..24).map(create_segment_id));
    for &segment_id in &segment_ids {
        cluster.peers[..3].iter_mut().for_each(|peer| peer.disk.extend([(segment_id, CHUNKS)]));
    }
    cluster.peers.iter_mut().for_each(|peer| peer.timer_lateness = Duration::from_millis(200));
    cluster.start_all();
    cluster.advance_time(seconds(10));
    // The uploads give every peer timers, by which it measures the lag.
    for sequence in 100..120 {
        cluster.upload_segment(create_segment_id(sequence), 6);
        cluster.advance_time(seconds(1));
    }
    cluster.message_filter = Box::new(|_, _, _| Some(seconds(4)));
    cluster.stop_peers([0]);
    cluster.advance_time(seconds(600));
    segment_ids.iter().for_each(|&segment_id| cluster.assert_copy_count(segment_id, 3));
}

#[test]
fn uploads_to_hosts_with_unequal_lag_are_filled_without_a_seventh_copy() {
    for seed in 0..8 {
        let mut cluster = Cluster::new(seed, 9);
        for peer in &mut cluster.peers {
            peer.timer_lateness = Duration::from_millis(cluster.rng.random_range(0..100));
        }
        cluster.start_all();
        for sequence in 0..60 {
            cluster.upload_segment(create_segment_id(sequence), 4 + sequence as usize % 3);
            cluster.advance_time(Duration::from_millis(700));
        }
        cluster.advance_time(seconds(600));
        assert_eq!(cluster.get_count_bounds(), (5, 6), "seed {seed}");
        (0..60).for_each(|sequence| cluster.assert_copy_count(create_segment_id(sequence), 6));
    }
}

#[test]
fn only_possible_receiver_repairs_thousands_of_segments_in_time_although_its_timers_are_late() {
    let mut cluster = Cluster::new(1, 4);
    for segment_id in (0..3000).map(create_segment_id) {
        cluster.peers[..3].iter_mut().for_each(|peer| peer.disk.extend([(segment_id, 1)]));
    }
    cluster.peers[3].timer_lateness = Duration::from_millis(250);
    cluster.start_all();
    cluster.advance_time(seconds(60));
    cluster.stop_peers([0]);
    cluster.advance_time(seconds(600));
    assert_eq!(cluster.pull_count, 3000);
}

#[test]
fn peer_asks_the_index_about_only_one_of_many_repairs() {
    let mut cluster = Cluster::new(2, 3);
    for segment_id in (0..20).map(create_segment_id) {
        cluster.peers[..2].iter_mut().for_each(|peer| peer.disk.extend([(segment_id, CHUNKS)]));
    }
    cluster.start_all();
    cluster.advance_time(seconds(10));
    assert_eq!(cluster.pull_count, 20 * CHUNK_COUNT);
    assert_eq!(cluster.checked_blob_count, 1);
}

#[test]
fn competing_claimant_hears_at_once_of_the_copies_of_a_peer_whose_timers_are_late() {
    for seed in 0..4 {
        let (mut cluster, segment_id) = (Cluster::new(seed, 4), create_segment_id(seed));
        cluster.peers[..2].iter_mut().for_each(|peer| peer.disk.extend([(segment_id, u64::MAX)]));
        cluster.peers[2].is_disk_stalled = true;
        cluster.start_peers(0..3);
        cluster.advance_time(seconds(10));
        assert!(!cluster.peers[2].pulls.is_empty());
        cluster.peers[3].timer_lateness = Duration::from_millis(200);
        cluster.start_peers([3]);
        let deadline = cluster.now + seconds(600);
        while cluster.pull_count < 64 && cluster.now < deadline {
            cluster.advance_time(Duration::from_millis(100));
        }
        assert_eq!(cluster.pull_count, 64);
        cluster.advance_time(seconds(1));
        assert_eq!(cluster.peers[2].pulls.len(), 0, "seed {seed}");
    }
}

#[test]
fn loss_of_many_peers_of_a_large_cluster_causes_no_burst_of_status_queries() {
    let mut cluster = Cluster::new(3, 200);
    for segment_id in (0..400).map(create_segment_id) {
        cluster.insert_segment(segment_id, 3);
    }
    cluster.start_all();
    cluster.advance_time(seconds(300));
    cluster.checked_blob_count = 0;
    cluster.stop_peers(0..40);
    cluster.advance_time(seconds(2));
    assert!(cluster.pull_count >= 100, "only {} pulls", cluster.pull_count);
    assert!(cluster.checked_blob_count <= 20, "{} blob checks", cluster.checked_blob_count);
}
