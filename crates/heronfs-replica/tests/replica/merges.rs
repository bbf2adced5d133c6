//! Segments whose chunks have different holders.

use heronfs_proto::{AvailabilityTier, ChunkBitmap};
use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::cluster::*;

/// Gives the peers nearest to one segment the chunks of `bitmaps`, and returns those peers.
fn insert_partial_copies(cluster: &mut Cluster, bitmaps: &[ChunkBitmap]) -> Vec<usize> {
    let indexes = cluster.list_by_distance(create_segment_id(0).ring_key());
    for (&index, &chunks) in indexes.iter().zip(bitmaps) {
        cluster.peers[index].disk.insert(create_segment_id(0), chunks);
    }
    indexes
}

#[test]
fn holder_with_the_fewest_chunks_passes_them_to_the_holder_that_replaced_it() {
    let mut cluster = Cluster::new(1, 30);
    let indexes = insert_partial_copies(&mut cluster, &[0x03, 0xfc, 0xff, 0xff, 0xff, 0xff, 0xff]);
    cluster.start_all();
    cluster.advance_time(seconds(900));
    assert_eq!(cluster.list_holders(create_segment_id(0)), indexes[1..7].iter().copied().collect());
    assert_eq!(
        (cluster.pull_count, cluster.drop_count, cluster.get_count_bounds()),
        (2, 2, (5, 6))
    );
}

#[test]
fn merge_puts_no_third_copy_in_a_zone() {
    let mut cluster = Cluster::new(1, 30);
    let indexes = insert_partial_copies(&mut cluster, &[0x03, 0xfc, 0xff, 0xff, 0xff, 0xff, 0xff]);
    indexes[1..4].iter().for_each(|&index| cluster.peers[index].info.zone = "shared".to_owned());
    cluster.start_all();
    cluster.advance_time(seconds(900));
    assert_eq!(cluster.peers[indexes[0]].disk[&create_segment_id(0)], CHUNKS);
    assert_eq!(cluster.list_holders(create_segment_id(0)).len(), 6);
}

#[test]
fn randomly_scattered_segment_ends_on_as_many_holders_as_a_chunk_has_copies() {
    for seed in 0..30 {
        let (mut cluster, segment_id) = (Cluster::new(seed, 24), create_segment_id(0));
        let target_copies = [3, 4, 6][seed as usize % 3];
        cluster.config.parameters.target_copies = target_copies;
        let indexes = cluster.list_by_distance(segment_id.ring_key());
        for chunk_id in segment_id.list_chunks(CHUNKS) {
            for &index in indexes[..14].sample(&mut cluster.rng, target_copies.into()) {
                *cluster.peers[index].disk.entry(segment_id).or_default() |= chunk_id.bit();
            }
        }
        for peer in cluster.peers.iter_mut().filter(|_| seed % 2 == 1) {
            let tier_index = cluster.rng.random_range(0..AvailabilityTier::ALL.len());
            peer.info.availability_tier = Some(AvailabilityTier::ALL[tier_index]);
        }
        cluster.start_all();
        cluster.advance_time(seconds(1200));
        let counts = (cluster.pull_count, cluster.drop_count);
        cluster.advance_time(seconds(300));
        assert_eq!((cluster.pull_count, cluster.drop_count), counts, "seed {seed}");
        cluster.assert_copy_count(segment_id, target_copies.into());
        assert_eq!(cluster.list_holders(segment_id).len(), target_copies.into(), "seed {seed}");
    }
}
