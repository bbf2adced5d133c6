//! The limits on the disk space and the memory that a storage peer can take with false segments.

use heronfs_proto::ChunkBitmap;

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
