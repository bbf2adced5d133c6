//! The drops and moves that follow the return of absent peers.

use std::time::Duration;

use heronfs_proto::SegmentId;
use heronfs_proto::replica::ReplicaBody;

use crate::cluster::*;

/// The first position outside the swarm, in the order of `Cluster::list_by_distance`.
const GUEST_POSITION: usize = 20;

/// Creates 40 stopped peers, of which the `copy_count` nearest hold a segment. Returns the peers
/// by their distance from its key.
fn create_cluster(seed: u64, copy_count: usize) -> (Cluster, SegmentId, Vec<usize>) {
    let (mut cluster, segment_id) = (Cluster::new(seed, 40), create_segment_id(seed));
    cluster.insert_segment(segment_id, copy_count);
    let indexes = cluster.list_by_distance(segment_id.ring_key());
    (cluster, segment_id, indexes)
}

#[test]
fn partial_holder_receives_a_move_unless_its_downlink_is_busy() {
    for (seed, is_busy) in (0..10).flat_map(|seed| [(seed, false), (seed, true)]) {
        let (mut cluster, segment_id, indexes) = create_cluster(seed, 5);
        let (partial_holder, guest) = (indexes[5], indexes[GUEST_POSITION]);
        let moved_chunks = 0x0f;
        cluster.peers[guest].disk.insert(segment_id, moved_chunks);
        let peer = &mut cluster.peers[partial_holder];
        peer.disk.insert(segment_id, CHUNKS & !moved_chunks);
        (peer.info.link_busy, peer.info.downlink_busy) = (is_busy, is_busy);
        cluster.start_all();
        cluster.advance_time(seconds(120));
        assert!(!cluster.list_holders(segment_id).contains(&guest));
        cluster.assert_copy_count(segment_id, 6);
        assert_eq!(cluster.pull_count, moved_chunks.count_ones() as usize);
        let pulled_chunks = cluster.peers[partial_holder].disk[&segment_id] & moved_chunks;
        assert_eq!(pulled_chunks, if is_busy { 0 } else { moved_chunks }, "seed {seed}");
    }
}

/// Starts 6 holders and a guest with a seventh copy, whose witnesses reply after the timeout.
fn start_with_slow_guest() -> (Cluster, SegmentId, usize) {
    let (mut cluster, segment_id, indexes) = create_cluster(1, 6);
    let guest = indexes[GUEST_POSITION];
    cluster.peers[guest].disk.insert(segment_id, CHUNKS);
    cluster.message_filter = Box::new(move |_, to, body| match body {
        ReplicaBody::Witness(_) if to == guest => Some(seconds(11)),
        _ => Some(Duration::from_millis(1)),
    });
    cluster.start_all();
    (cluster, segment_id, guest)
}

#[test]
fn members_keep_their_copies_while_the_drop_of_a_guest_is_slow() {
    let (mut cluster, segment_id, guest) = start_with_slow_guest();
    cluster.advance_time(seconds(360));
    cluster.message_filter = Box::new(|_, _, _| Some(Duration::from_millis(1)));
    cluster.advance_time(seconds(300));
    assert!(!cluster.list_holders(segment_id).contains(&guest));
    cluster.assert_copy_count(segment_id, 6);
    assert_eq!(cluster.pull_count, 0, "a dropped copy was pulled again");
}

#[test]
fn member_drops_a_surplus_within_15_minutes_if_the_drop_of_a_guest_never_succeeds() {
    let (mut cluster, segment_id, guest) = start_with_slow_guest();
    cluster.advance_time(seconds(900));
    assert!(cluster.list_holders(segment_id).contains(&guest));
    cluster.assert_copy_count(segment_id, 6);
    assert_eq!((cluster.pull_count, cluster.drop_count), (0, CHUNK_COUNT));
}

/// The seventh copy is at the edge of the swarm, until one more peer returns.
#[test]
#[should_panic(expected = "a dropped copy was pulled again")]
fn surplus_is_dropped_at_the_holder_that_a_later_return_makes_a_guest() {
    for seed in 0..10 {
        let (mut cluster, segment_id, indexes) = create_cluster(seed, 6);
        let (late_peer, edge_holder) = (indexes[GUEST_POSITION - 2], indexes[GUEST_POSITION]);
        cluster.peers[edge_holder].disk.insert(segment_id, CHUNKS);
        cluster.start_peers(indexes.into_iter().filter(|&index| index != late_peer));
        cluster.advance_time(seconds(60));
        cluster.start_peers([late_peer]);
        cluster.advance_time(seconds(120));
        assert!(!cluster.list_holders(segment_id).contains(&edge_holder));
        cluster.assert_copy_count(segment_id, 6);
        assert_eq!(cluster.pull_count, 0, "a dropped copy was pulled again, with seed {seed}");
    }
}
