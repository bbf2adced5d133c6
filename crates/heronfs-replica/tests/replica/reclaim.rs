//! Deletion of dead blobs.

use heronfs_proto::VolumeId;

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

#[test]
fn every_holder_of_one_segment_asks_the_index_once_in_each_sweep() {
    // The mean interval of the sweeps is 15 s.
    let (mut cluster, _, holders) = start_with_segment(4, 30, 6);
    cluster.advance_time(seconds(150));
    for (index, peer) in cluster.peers.iter().enumerate() {
        let expected = if holders.contains(&index) { 6..=19 } else { 0..=0 };
        let check_count = peer.checked_volume_ids.len();
        assert!(expected.contains(&check_count), "peer {index} made {check_count} checks");
    }
}

#[test]
fn slow_checks_of_some_volumes_do_not_exclude_the_others() {
    let (mut cluster, volume_ids) = (Cluster::new(5, 3), [1, 2, 3, 4, 5, 6].map(VolumeId));
    for volume_id in volume_ids {
        let mut segment_id = create_segment_id(1);
        segment_id.blob_id.volume_id = volume_id;
        cluster.insert_segment(segment_id, 3);
    }
    cluster.is_index_reachable = false;
    cluster.start_all();
    cluster.advance_time(seconds(150));
    for peer in &cluster.peers {
        assert_eq!(peer.checked_volume_ids[..6], volume_ids);
    }
}
