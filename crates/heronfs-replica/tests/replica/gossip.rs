//! Snapshots, deltas and digests.

use std::time::Duration;

use heronfs_proto::replica::ReplicaBody;
use heronfs_replica::ReplicaInput;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::cluster::*;

#[test]
fn idle_peer_sends_one_digest_a_minute_to_each_neighbor() {
    let mut cluster = Cluster::new(1, 50);
    (0..200).for_each(|sequence| drop(cluster.insert_segment(create_segment_id(sequence), 6)));
    cluster.start_all();
    cluster.advance_time(seconds(30));
    cluster.message_count = 0;
    cluster.advance_time(seconds(600));
    assert_eq!(cluster.message_count, 50 * 40 * 10);
}

#[test]
fn burst_of_small_files_is_sent_in_batches() {
    let mut cluster = Cluster::new(2, 8);
    cluster.start_all();
    cluster.advance_time(seconds(1));
    cluster.message_count = 0;
    (0..3000).for_each(|sequence| drop(cluster.upload_segment(create_segment_id(sequence), 6)));
    cluster.advance_time(seconds(30));
    assert!(cluster.message_count < 8 * 7 * 10, "{} messages", cluster.message_count);
    assert_eq!(cluster.look_up_holders(create_segment_id(2999)).len(), 6);
    assert_eq!(cluster.pull_count, 0);
}

#[test]
fn upload_that_pauses_after_each_chunk_is_sent_in_batches_and_at_its_confirmation() {
    let (mut cluster, segment_id) = (Cluster::new(2, 8), create_segment_id(2));
    cluster.start_all();
    cluster.advance_time(seconds(1));
    cluster.message_count = 0;
    let (holders, chunks) = (cluster.list_placement(segment_id)[..6].to_vec(), (1 << 40) - 1);
    for chunk_id in segment_id.list_chunks(chunks) {
        cluster.advance_time(Duration::from_millis(60));
        holders.iter().for_each(|&index| cluster.upload_chunk(index, chunk_id));
    }
    assert!(cluster.message_count <= 6 * 7 * 6, "{} messages", cluster.message_count);

    cluster.message_count = 0;
    cluster.deliver(holders[0], ReplicaInput::ContentConfirmed(segment_id, chunks));
    cluster.advance_time(Duration::from_millis(60));
    assert_eq!(cluster.message_count, 7);
    cluster.advance_time(seconds(30));
    assert_eq!(cluster.pull_count, 0);
}

#[test]
fn digest_reveals_a_lost_last_update() {
    let (mut cluster, segment_id) = (Cluster::new(3, 6), create_segment_id(3));
    cluster.start_all();
    cluster.advance_time(seconds(1));
    cluster.message_filter = Box::new(|_, _, _| None);
    cluster.upload_segment(segment_id, 6);
    cluster.advance_time(seconds(1));
    assert_eq!(cluster.look_up_holders(segment_id).len(), 1);
    cluster.message_filter = Box::new(|_, _, _| Some(Duration::from_millis(1)));
    cluster.advance_time(seconds(7));
    assert_eq!(cluster.look_up_holders(segment_id).len(), 6);
}

#[test]
fn new_member_waits_for_every_snapshot_before_it_pulls() {
    let (mut cluster, segment_id) = (Cluster::new(4, 12), create_segment_id(4));
    let holders = cluster.insert_segment(segment_id, 6);
    cluster.message_filter = Box::new(move |sender, _, body| {
        let is_slow = sender != holders[0] && matches!(body, ReplicaBody::Update(_));
        Some(if is_slow { seconds(15) } else { Duration::ZERO })
    });
    cluster.start_all();
    cluster.advance_time(seconds(120));
    assert_eq!(cluster.pull_count, 0);
}

#[test]
fn snapshot_of_a_wiped_peer_replaces_its_old_records() {
    let (mut cluster, segment_id, holders) = start_with_segment(5, 12, 3);
    cluster.advance_time(seconds(1));
    cluster.peers[holders[0]].disk.clear();
    cluster.start_peers([holders[0]]);
    cluster.advance_time(seconds(5));
    cluster.assert_copy_count(segment_id, 3);
}

#[test]
fn views_and_counts_converge_after_churn_with_message_loss() {
    for seed in 0..6 {
        let mut cluster = Cluster::new(seed, 60);
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        cluster.message_filter =
            Box::new(move |_, _, _| rng.random_bool(0.9).then_some(Duration::from_millis(5)));
        cluster.start_all();
        for sequence in 0..60 {
            cluster.upload_segment(create_segment_id(sequence), 3 + sequence as usize % 4);
            let index = cluster.rng.random_range(0..60);
            if cluster.peers[index].process.is_some() {
                cluster.stop_peers([index]);
            } else {
                cluster.start_peers([index]);
            }
            cluster.advance_time(seconds(2));
        }
        cluster.message_filter = Box::new(|_, _, _| Some(Duration::from_millis(5)));
        let stopped: Vec<_> =
            (0..60).filter(|&index| cluster.peers[index].process.is_none()).collect();
        cluster.start_peers(stopped);
        cluster.advance_time(seconds(300));
        let totals = (cluster.pull_count, cluster.drop_count);
        cluster.advance_time(seconds(600));
        assert_eq!((cluster.pull_count, cluster.drop_count), totals, "seed {seed}");
        for segment_id in (0..60).map(create_segment_id) {
            let holders = cluster.list_holders(segment_id);
            assert_eq!(cluster.look_up_holders(segment_id), holders, "seed {seed}");
            assert!((3..=6).contains(&holders.len()), "seed {seed}: {} holders", holders.len());
        }
    }
}

#[test]
fn segment_whose_chunks_belong_to_another_is_not_pulled() {
    let mut cluster = Cluster::new(1, 6);
    let segment_id = heronfs_proto::SegmentId { index: u32::MAX, ..create_segment_id(1) };
    let holders = cluster.insert_segment(segment_id, 1);
    cluster.start_all();
    cluster.advance_time(seconds(30));
    assert_eq!(Vec::from_iter(cluster.list_holders(segment_id)), holders);
}
