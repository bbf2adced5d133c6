//! Deletion of dead blobs.

use heronfs_proto::{BlobId, ChunkId, Epochs, SegmentId, VolumeId};
use heronfs_replica::ReplicaInput;

use crate::cluster::*;

/// Makes the blob dead once the holders' sweeps have different times, and waits for the first.
fn wait_for_first_deletion(cluster: &mut Cluster, segment_id: SegmentId) {
    cluster.advance_time(seconds(100));
    cluster.dead_blob_ids.insert(segment_id.blob_id);
    let copy_count = cluster.list_holders(segment_id).len();
    while cluster.list_holders(segment_id).len() == copy_count {
        cluster.advance_time(std::time::Duration::from_millis(1));
    }
}

#[test]
fn dead_blob_is_deleted_everywhere_without_a_repair() {
    let (mut cluster, segment_id, _) = start_with_segment(1, 30, 6);
    wait_for_first_deletion(&mut cluster, segment_id);
    // The other holders do not wait for their sweeps.
    cluster.advance_time(seconds(2));
    cluster.assert_copy_count(segment_id, 0);
    cluster.advance_time(seconds(120));
    assert_eq!(cluster.pull_count, 0);
    let mut controls = cluster.peers.iter().map(|peer| &peer.process.as_ref().unwrap().0);
    assert!(controls.all(|control| control.count_known_segments() == 0));
}

#[test]
fn dead_flag_deletes_no_copy_without_the_index() {
    let (mut cluster, segment_id, _) = start_with_segment(1, 30, 6);
    wait_for_first_deletion(&mut cluster, segment_id);
    cluster.is_index_reachable = false;
    cluster.advance_time(seconds(300));
    cluster.assert_copy_count(segment_id, 5);
}

#[test]
fn false_dead_flag_deletes_no_copy_and_only_delays_repair() {
    let (mut cluster, segment_id, _) = start_with_segment(1, 30, 3);
    wait_for_first_deletion(&mut cluster, segment_id);
    cluster.dead_blob_ids.clear();
    cluster.advance_time(seconds(60));
    cluster.assert_copy_count(segment_id, 3);
    assert_eq!(cluster.get_count_bounds(), (2, 3));
}

#[test]
fn hints_about_many_blobs_share_requests() {
    let mut cluster = Cluster::new(6, 30);
    let segment_ids = Vec::from_iter((0..600).map(create_segment_id));
    segment_ids.iter().for_each(|&id| drop(cluster.insert_segment(id, 6)));
    cluster.start_all();
    cluster.dead_blob_ids.extend(segment_ids.iter().map(|id| id.blob_id));
    cluster.advance_time(seconds(20));
    segment_ids.iter().for_each(|&id| cluster.assert_copy_count(id, 0));
    let request_count: usize = cluster.peers.iter().map(|it| it.checked_volume_ids.len()).sum();
    assert!(request_count <= 4 * 30, "{request_count} requests for 3,600 copies");
    assert_eq!(cluster.pull_count, 0);
}

fn build_epochs(current: u64, superseded: &[u64]) -> Option<Epochs> {
    Some(Epochs { volume_id: VolumeId(1), current, superseded: superseded.to_vec() })
}

#[test]
fn answer_of_a_superseded_epoch_deletes_nothing_even_after_a_restart() {
    let (mut cluster, segment_id, _) = start_with_segment(7, 30, 6);
    cluster.peers.iter_mut().for_each(|peer| peer.epochs = build_epochs(8, &[0, 7]));
    cluster.advance_time(seconds(30));
    cluster.stop_peers(0..30);
    cluster.start_all();
    cluster.dead_blob_ids.insert(segment_id.blob_id);
    for (epochs, copy_count) in
        [(None, 6), (build_epochs(7, &[0]), 6), (build_epochs(9, &[0, 7, 8]), 0)]
    {
        cluster.peers.iter_mut().for_each(|peer| peer.epochs = epochs.clone());
        cluster.advance_time(seconds(300));
        cluster.assert_copy_count(segment_id, copy_count);
    }
}

#[test]
fn forced_epoch_reaches_distant_holders_before_their_sweeps() {
    let (mut cluster, segment_id, _) = start_with_segment(8, 120, 6);
    cluster.advance_time(seconds(1));
    cluster.peers.iter_mut().for_each(|peer| peer.epochs = build_epochs(7, &[0]));
    let leader = *cluster.list_by_distance(segment_id.ring_key()).last().unwrap();
    cluster.deliver(leader, ReplicaInput::CheckEpoch(VolumeId(1).ring_key()));
    cluster.advance_time(seconds(2));
    assert!(cluster.peers.iter().all(|peer| peer.checked_volume_ids.len() == 1));
    cluster.peers.iter_mut().for_each(|peer| peer.epochs = None);
    cluster.dead_blob_ids.insert(segment_id.blob_id);
    cluster.advance_time(seconds(300));
    cluster.assert_copy_count(segment_id, 6);
}

#[test]
fn holder_that_reaches_only_the_old_index_waits_while_a_neighbor_announces_an_epoch() {
    let (mut cluster, segment_id, holders) = start_with_segment(9, 12, 6);
    let informed = (0..12).find(|index| !holders.contains(index)).unwrap();
    cluster.peers[informed].epochs = build_epochs(7, &[0]);
    cluster.deliver(informed, ReplicaInput::CheckEpoch(VolumeId(1).ring_key()));
    cluster.dead_blob_ids.insert(segment_id.blob_id);
    cluster.advance_time(seconds(600));
    cluster.assert_copy_count(segment_id, 6);
    // An epoch that the index never reports is not stored.
    cluster.stop_peers([informed]);
    cluster.advance_time(seconds(200));
    cluster.assert_copy_count(segment_id, 0);
}

#[test]
fn new_peer_reclaims_after_a_recovery_that_never_knew_of_an_earlier_one() {
    let (mut cluster, segment_id, holders) = start_with_segment(11, 12, 6);
    cluster.stop_peers([holders[0]]);
    for epoch in [7, 8] {
        cluster.peers.iter_mut().for_each(|peer| peer.epochs = build_epochs(epoch, &[0]));
        cluster.advance_time(seconds(30));
    }
    cluster.start_peers([holders[0]]);
    cluster.dead_blob_ids.insert(segment_id.blob_id);
    cluster.advance_time(seconds(300));
    cluster.assert_copy_count(segment_id, 0);
}

#[test]
fn deleted_volume_is_reclaimed_after_a_forced_recovery() {
    let (mut cluster, segment_id, _) = start_with_segment(10, 12, 6);
    cluster.peers.iter_mut().for_each(|peer| peer.epochs = build_epochs(7, &[0]));
    cluster.advance_time(seconds(30));
    cluster.is_index_reachable = false;
    // The root group is asked after a check has failed, which takes 30 s.
    cluster.advance_time(seconds(60));
    (0..12).for_each(|index| cluster.deliver(index, ReplicaInput::VolumeDeleted(VolumeId(1))));
    cluster.advance_time(seconds(120));
    cluster.assert_copy_count(segment_id, 0);
    assert!(cluster.peers.iter().all(|peer| peer.metadata.is_empty()));
}

#[test]
fn report_of_a_deleted_volume_deletes_no_later_upload() {
    let mut cluster = Cluster::new(12, 12);
    cluster.start_all();
    cluster.advance_time(seconds(5));
    (0..12).for_each(|index| cluster.deliver(index, ReplicaInput::VolumeDeleted(VolumeId(1))));
    let segment_id = create_segment_id(1);
    cluster.upload_segment(segment_id, 6);
    for is_index_reachable in [false, true] {
        cluster.is_index_reachable = is_index_reachable;
        cluster.advance_time(seconds(120));
        cluster.assert_copy_count(segment_id, 6);
    }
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

/// Starts a cluster with a pack, and waits until a holder has deleted the file of its first chunk.
/// Returns the holders and the other chunks.
fn delete_first_file_of_pack(seed: u64) -> (Cluster, Vec<usize>, Vec<ChunkId>) {
    let (mut cluster, segment_id) = (Cluster::new(seed, 30), create_segment_id(BlobId::PACK_MARK));
    let holders = cluster.insert_segment(segment_id, 6);
    cluster.start_all();
    cluster.advance_time(seconds(100));
    let mut chunk_ids =
        Vec::from_iter(segment_id.list_chunks(cluster.peers[holders[0]].disk[&segment_id]));
    let dead_id = chunk_ids.remove(0);
    cluster.dead_blob_ids.insert(dead_id.blob_id);
    while count_copies(&cluster, dead_id) == 6 {
        cluster.advance_time(std::time::Duration::from_millis(1));
    }
    (cluster, holders, chunk_ids)
}

fn count_copies(cluster: &Cluster, chunk_id: ChunkId) -> usize {
    let running = cluster.peers.iter().filter(|peer| peer.process.is_some());
    let bitmaps = running.filter_map(|peer| peer.disk.get(&chunk_id.segment_id()));
    bitmaps.filter(|&held| held & chunk_id.bit() != 0).count()
}

#[test]
fn dead_file_of_a_pack_is_deleted_alone_and_without_a_repair() {
    let (mut cluster, _, live_ids) = delete_first_file_of_pack(1);
    cluster.advance_time(seconds(2));
    let dead_id = ChunkId { blob_id: live_ids[0].segment_id().blob_id, index: 0 };
    assert_eq!(count_copies(&cluster, dead_id), 0);
    cluster.advance_time(seconds(120));
    assert!(live_ids.iter().all(|&chunk_id| count_copies(&cluster, chunk_id) == 6));
    assert_eq!(cluster.pull_count, 0);
}

#[test]
fn dead_flag_in_a_pack_does_not_delay_the_repair_of_its_other_files() {
    let (mut cluster, holders, live_ids) = delete_first_file_of_pack(2);
    cluster.is_index_reachable = false;
    cluster.advance_time(seconds(1));
    cluster.stop_peers(holders[..4].iter().copied());
    cluster.advance_time(seconds(15));
    assert!(live_ids.iter().all(|&chunk_id| count_copies(&cluster, chunk_id) >= 3));
}
