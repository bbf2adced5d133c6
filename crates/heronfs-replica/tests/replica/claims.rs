//! Repair and moves beside a peer whose pulls or deletions hang, fail or are slow.

use heronfs_proto::{ChunkBitmap, SegmentId};
use heronfs_replica::ReplicaInput;

use crate::cluster::*;
use crate::slow_links::finish_pull;

/// The only peer in its zone, which the rank therefore prefers. Its pulls end only when a test says so.
const FAULTY_INDEX: usize = 0;

/// Starts 5 peers, of which peers 1 and 2 have `chunks` of `segment_count` segments.
fn start_repair(segment_count: u64, chunks: ChunkBitmap) -> (Cluster, Vec<SegmentId>) {
    let (mut cluster, segment_ids) =
        (Cluster::new(1, 5), Vec::from_iter((0..segment_count).map(create_segment_id)));
    for peer in &mut cluster.peers[1..3] {
        peer.disk.extend(segment_ids.iter().map(|&id| (id, chunks)));
    }
    cluster.peers[1..].iter_mut().for_each(|peer| peer.info.zone = "shared".to_owned());
    cluster.peers[FAULTY_INDEX].is_disk_stalled = true;
    cluster.start_all();
    cluster.advance_time(seconds(1));
    assert!(!cluster.peers[FAULTY_INDEX].pulls.is_empty());
    (cluster, segment_ids)
}

/// Returns the chunks of `segment_id` that one of the peers without an initial copy has.
fn get_repaired_chunks(cluster: &Cluster, segment_id: SegmentId) -> ChunkBitmap {
    let bitmaps = [0, 3, 4].map(|index| cluster.peers[index].disk.get(&segment_id));
    bitmaps.into_iter().flatten().fold(0, |chunks, held| chunks | held)
}

#[test]
fn uploads_to_a_peer_do_not_renew_its_hung_pulls() {
    let (mut cluster, segment_ids) = start_repair(1, CHUNKS);
    for sequence in 100..120 {
        cluster.upload_segment(create_segment_id(sequence), 5);
        cluster.advance_time(seconds(2));
    }
    assert_eq!(get_repaired_chunks(&cluster, segment_ids[0]), CHUNKS);
}

#[test]
fn pulls_of_other_segments_do_not_renew_a_hung_repair_without_end() {
    let (mut cluster, segment_ids) = start_repair(1, 1);
    for sequence in 100..124 {
        // The holders gain a segment, which the faulty peer pulls.
        let other_id = create_segment_id(sequence);
        let chunk_id = other_id.list_chunks(1).next().unwrap();
        for index in [1, 2] {
            cluster.upload_chunk(index, chunk_id);
        }
        cluster.advance_time(seconds(10));
        finish_pull(&mut cluster, FAULTY_INDEX, chunk_id);
    }
    assert_eq!(get_repaired_chunks(&cluster, segment_ids[0]), 1);
}

#[test]
fn slow_peer_leaves_its_backlog_to_faster_ones() {
    for (segment_count, chunks) in [(30, CHUNKS), (1, ChunkBitmap::MAX)] {
        let (mut cluster, segment_ids) = start_repair(segment_count, chunks);
        for _ in 0..24 {
            cluster.advance_time(seconds(15));
            if let Some(&chunk_id) = cluster.peers[FAULTY_INDEX].pulls.first() {
                finish_pull(&mut cluster, FAULTY_INDEX, chunk_id);
            }
        }
        for segment_id in segment_ids {
            assert_eq!(get_repaired_chunks(&cluster, segment_id), chunks);
        }
    }
}

#[test]
fn peers_whose_pulls_fail_do_not_keep_the_turn_from_one_that_works() {
    for seed in 0..4 {
        let mut cluster = Cluster::new(seed, 18);
        let segment_id = create_segment_id(seed);
        let indexes = cluster.list_by_distance(segment_id.ring_key());
        cluster.insert_segment(segment_id, 2);
        // The working peer shares the zone of the holders, so it has the last rank.
        indexes[..3].iter().for_each(|&index| cluster.peers[index].info.zone = "shared".to_owned());
        indexes[3..].iter().for_each(|&index| cluster.peers[index].is_disk_stalled = true);
        cluster.start_all();
        for _ in 0..60 {
            cluster.advance_time(seconds(2));
            for &index in &indexes[3..] {
                for chunk_id in std::mem::take(&mut cluster.peers[index].pulls) {
                    cluster.deliver(
                        index,
                        ReplicaInput::PullFinished { chunk_id, stored_length: None },
                    );
                }
            }
        }
        cluster.assert_copy_count(segment_id, 3);
    }
}

#[test]
fn hung_deletion_of_one_holder_does_not_block_the_retirement_of_another() {
    let (mut cluster, segment_id, holders) = start_with_segment(1, 9, 6);
    cluster.advance_time(seconds(40));
    let delete_duration = std::mem::replace(&mut cluster.delete_duration, seconds(10_000));
    cluster.deliver(holders[0], ReplicaInput::ChunkLost(segment_id.list_chunks(1).next().unwrap()));
    cluster.delete_duration = delete_duration;
    cluster.advance_time(seconds(1));
    cluster.update_peer(holders[1], |info| info.retiring = true);
    cluster.advance_time(seconds(120));
    assert!(!cluster.list_holders(segment_id).contains(&holders[1]));
}
