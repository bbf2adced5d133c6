//! Segments whose chunks belong to different blobs.

use std::time::Duration;

use heronfs_proto::{BlobId, ChunkBitmap, SegmentId};

use crate::cluster::*;

fn start_with_pack(copy_count: usize) -> (Cluster, SegmentId, Vec<usize>) {
    let (mut cluster, segment_id) = (Cluster::new(1, 30), create_segment_id(BlobId::PACK_MARK));
    let holders = cluster.insert_segment(segment_id, copy_count);
    cluster.start_all();
    cluster.advance_time(seconds(100));
    (cluster, segment_id, holders)
}

fn delete_blobs(cluster: &mut Cluster, segment_id: SegmentId, chunks: ChunkBitmap) {
    cluster.dead_blob_ids.extend(segment_id.list_chunks(chunks).map(|it| it.blob_id));
}

/// Returns the bitmaps of the running peers that store a chunk of `segment_id`.
fn list_bitmaps(cluster: &Cluster, segment_id: SegmentId) -> Vec<ChunkBitmap> {
    let holders = cluster.list_holders(segment_id).into_iter();
    holders.map(|index| cluster.peers[index].disk[&segment_id]).collect()
}

#[test]
fn holder_whose_check_of_a_dead_flag_fails_asks_again() {
    let (mut cluster, segment_id, holders) = start_with_pack(6);
    // The sweep of each holder has other segments of the volume to ask about.
    cluster.stop_peers(0..30);
    (0..200).for_each(|sequence| drop(cluster.insert_segment(create_segment_id(sequence), 6)));
    cluster.start_all();
    cluster.advance_time(seconds(100));
    delete_blobs(&mut cluster, segment_id, 0x02);
    while holders.iter().all(|&index| cluster.peers[index].disk[&segment_id] == CHUNKS) {
        cluster.advance_time(Duration::from_millis(1));
    }
    cluster.is_index_reachable = false;
    cluster.advance_time(seconds(1));
    cluster.is_index_reachable = true;
    cluster.advance_time(seconds(600));
    assert_eq!(list_bitmaps(&cluster, segment_id), [CHUNKS & !0x02; 6]);
}

#[test]
fn pack_that_dies_before_its_comparison_leaves_no_metadata() {
    let (mut cluster, segment_id, holders) = start_with_pack(3);
    cluster.stop_peers([holders[0]]);
    while cluster.pull_count == 0 {
        cluster.advance_time(Duration::from_millis(1));
    }
    cluster.is_index_reachable = false;
    cluster.advance_time(seconds(300));
    delete_blobs(&mut cluster, segment_id, CHUNKS);
    cluster.is_index_reachable = true;
    cluster.advance_time(seconds(3600));
    assert_eq!(list_bitmaps(&cluster, segment_id), []);
    let running_peers = cluster.peers.iter().filter(|peer| peer.process.is_some());
    let mut keys = running_peers.flat_map(|peer| peer.metadata.keys());
    assert_eq!(keys.find(|key| key.blob_id == segment_id.blob_id), None);
}
