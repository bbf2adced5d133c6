//! Deletion of dead blobs.

use crate::cluster::*;

#[test]
fn dead_blob_is_deleted_everywhere_without_a_repair() {
    let (mut cluster, segment_id, _) = start_with_segment(1, 30, 6);
    cluster.advance_time(seconds(5));
    cluster.dead_blob_ids.insert(segment_id.blob_id);
    while cluster.list_holders(segment_id).len() == 6 {
        cluster.advance_time(std::time::Duration::from_millis(1));
    }
    // One holder has the statement. The others must not need the index.
    cluster.is_index_reachable = false;
    cluster.advance_time(seconds(120));
    cluster.assert_copy_count(segment_id, 0);
    assert_eq!(cluster.pull_count, 0);
}

#[test]
fn only_copy_that_returns_after_reclaim_is_deleted_and_not_pulled() {
    let (mut cluster, segment_id, holders) = start_with_segment(2, 30, 6);
    cluster.stop_peers([holders[0]]);
    cluster.dead_blob_ids.insert(segment_id.blob_id);
    cluster.advance_time(seconds(300));
    cluster.start_peers([holders[0]]);
    cluster.advance_time(seconds(1));
    cluster.assert_copy_count(segment_id, 0);
    assert_eq!(cluster.pull_count, 0);
}

#[test]
fn unreachable_index_neither_reclaims_nor_prevents_repair() {
    let (mut cluster, segment_id, holders) = start_with_segment(3, 30, 3);
    cluster.is_index_reachable = false;
    cluster.dead_blob_ids.insert(segment_id.blob_id);
    cluster.stop_peers([holders[0]]);
    cluster.advance_time(seconds(2));
    cluster.assert_copy_count(segment_id, 3);
    cluster.advance_time(seconds(600));
    cluster.assert_copy_count(segment_id, 3);
}
