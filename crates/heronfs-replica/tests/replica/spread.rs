//! Moves out of a host or a zone that has too many copies.

use heronfs_proto::ring::PeerInfo;

use crate::cluster::*;

/// Puts all 6 copies of a segment in the first of `group_count` groups of 6 peers, and returns the
/// copies in each group after the moves, in ascending order, and the number of moved copies.
fn spread_copies(
    seed: u64,
    group_count: usize,
    assign_group: fn(&mut PeerInfo, usize),
) -> (Vec<usize>, usize) {
    let (mut cluster, segment_id) = (Cluster::new(seed, 6 * group_count), create_segment_id(seed));
    for (index, peer) in cluster.peers.iter_mut().enumerate() {
        assign_group(&mut peer.info, index / 6);
        peer.disk.extend((index < 6).then_some((segment_id, CHUNKS)));
    }
    cluster.start_all();
    cluster.advance_time(seconds(300));
    let pull_count = cluster.pull_count;
    cluster.advance_time(seconds(3600));
    assert_eq!(cluster.pull_count, pull_count, "the moves do not end");
    cluster.assert_copy_count(segment_id, 6);
    assert!(cluster.histories.values().flatten().all(|count| (5..=6).contains(count)));
    let mut counts = vec![0; group_count];
    cluster.list_holders(segment_id).into_iter().for_each(|index| counts[index / 6] += 1);
    counts.sort();
    (counts, pull_count / CHUNK_COUNT)
}

#[test]
fn copies_on_one_host_move_until_the_hosts_have_equal_shares() {
    let assign_host = |info: &mut PeerInfo, group| info.host_id = group as u64;
    for seed in 0..4 {
        assert_eq!(spread_copies(seed, 3, assign_host), (vec![2, 2, 2], 4));
        assert_eq!(spread_copies(seed, 2, assign_host), (vec![3, 3], 3));
        assert_eq!(spread_copies(seed, 1, assign_host), (vec![6], 0));
    }
}

#[test]
fn copies_in_one_zone_move_until_it_has_half_of_them() {
    let assign_zone = |info: &mut PeerInfo, group| info.zone = format!("building{group}");
    for seed in 0..4 {
        assert_eq!(spread_copies(seed, 3, assign_zone), (vec![1, 2, 3], 3));
        assert_eq!(spread_copies(seed, 2, assign_zone), (vec![3, 3], 3));
    }
}
