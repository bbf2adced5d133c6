//! The limits on the disk space and the memory that a storage peer can take with false segments.

use heronfs_proto::{ChunkBitmap, VolumeId};

use crate::cluster::*;

#[test]
fn chunks_of_one_storage_peer_are_pulled_only_up_to_a_limit_until_the_index_confirms_them() {
    const SEGMENT_COUNT: u64 = 24;
    let mut cluster = Cluster::new(1, 2);
    cluster.peers[0]
        .disk
        .extend((0..SEGMENT_COUNT).map(|it| (create_segment_id(it), ChunkBitmap::MAX)));
    cluster.peers[0].info.storage_only = true;
    cluster.peers[1].info.capacity_bytes = 100 << 30;
    cluster.is_index_reachable = false;
    cluster.start_all();
    cluster.advance_time(seconds(300));
    assert!((1024..=1040).contains(&cluster.pull_count), "{}", cluster.pull_count);

    cluster.is_index_reachable = true;
    cluster.advance_time(seconds(300));
    assert_eq!(cluster.pull_count as u64, SEGMENT_COUNT * 64);
}

#[test]
fn segments_that_only_one_storage_peer_advertises_take_bounded_memory() {
    const LIMIT: usize = 1 << 18;
    let mut cluster = Cluster::new(2, 2);
    cluster.peers[0].disk.extend((0..LIMIT as u64 + 5000).map(|it| (create_segment_id(it), 1)));
    cluster.peers[0].info.storage_only = true;
    cluster.peers.iter_mut().for_each(|peer| peer.info.disk_failed = true);
    cluster.start_all();
    cluster.advance_time(seconds(10));
    assert_eq!(cluster.peers[1].process.as_ref().unwrap().0.count_known_segments(), LIMIT);
}

/// Returns the pulls of a peer whose index is unreachable, from `holder_count` storage peers that each
/// have `segment_count` segments of each of `volume_count` volumes.
fn count_uncompared_pulls(
    holder_count: usize,
    volume_count: u64,
    segment_count: u64,
    chunk_length: u32,
) -> usize {
    let mut cluster = Cluster::new(1, holder_count + 1);
    for peer in &mut cluster.peers[1..] {
        peer.info.storage_only = true;
        for index in 0..volume_count * segment_count {
            let mut segment_id = create_segment_id(index);
            segment_id.blob_id.volume_id = VolumeId((index % volume_count).into());
            peer.disk.insert(segment_id, ChunkBitmap::MAX);
        }
    }
    cluster.peers[0].info.capacity_bytes = 100 << 30;
    (cluster.is_index_reachable, cluster.chunk_length) = (false, chunk_length);
    cluster.start_all();
    cluster.advance_time(seconds(600));
    cluster.pull_count
}

#[test]
fn chunks_with_two_holders_are_repaired_without_the_index() {
    assert_eq!(count_uncompared_pulls(2, 1, 48, 4 << 20), 48 * 64);
}

#[test]
fn small_last_copies_count_by_their_length() {
    assert_eq!(count_uncompared_pulls(1, 1, 48, 1000), 48 * 64);
}

#[test]
fn uncompared_chunks_of_one_volume_stop_no_repair_of_another() {
    assert!(count_uncompared_pulls(1, 2, 24, 4 << 20) >= 2 * 1024);
}

#[test]
fn invented_volumes_raise_the_limit_only_fourfold() {
    assert!((4096..=4112).contains(&count_uncompared_pulls(1, 80, 1, 4 << 20)));
}
