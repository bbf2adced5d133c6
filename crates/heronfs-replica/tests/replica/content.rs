//! Copies that match their own trailers, but not the index.

use heronfs_proto::SegmentId;

use crate::cluster::*;

fn count_right_copies(cluster: &Cluster, segment_id: SegmentId) -> usize {
    let holders = cluster.list_holders(segment_id).into_iter();
    holders.filter(|&index| !cluster.peers[index].foreign.contains(&segment_id)).count()
}

#[test]
fn copies_with_other_content_are_no_witnesses() {
    for seed in 0..10 {
        let (mut cluster, segment_id, holders) = start_with_segment(seed, 30, 9);
        cluster.is_index_reachable = false;
        for &index in &holders[3..] {
            cluster.peers[index].foreign.insert(segment_id);
        }
        cluster.advance_time(seconds(600));
        assert_eq!(count_right_copies(&cluster, segment_id), 3, "seed {seed}");
        cluster.is_index_reachable = true;
        cluster.advance_time(seconds(300));
        assert!(cluster.peers.iter().all(|peer| peer.foreign.is_empty()), "seed {seed}");
        cluster.assert_copy_count(segment_id, 3);
    }
}

#[test]
fn pull_of_other_content_is_deleted_with_its_source_and_not_repeated() {
    let (mut cluster, segment_id, holders) = start_with_segment(1, 30, 1);
    cluster.peers[holders[0]].foreign.insert(segment_id);
    cluster.advance_time(seconds(60));
    cluster.assert_copy_count(segment_id, 0);
    assert!((1..=3 * CHUNK_COUNT).contains(&cluster.pull_count), "{} pulls", cluster.pull_count);
}

#[test]
fn pull_without_the_index_is_compared_later_even_after_a_restart() {
    let (mut cluster, segment_id, holders) = start_with_segment(2, 30, 2);
    cluster.is_index_reachable = false;
    cluster.advance_time(seconds(100));
    cluster.assert_copy_count(segment_id, 3);
    let puller = cluster.list_holders(segment_id).into_iter().find(|it| !holders.contains(it));
    cluster.peers[puller.unwrap()].foreign.insert(segment_id);
    cluster.stop_peers(0..30);
    cluster.is_index_reachable = true;
    cluster.start_all();
    cluster.advance_time(seconds(30));
    assert_eq!(count_right_copies(&cluster, segment_id), 3);
    // Each comparison has ended, so a further restart repeats none.
    cluster.stop_peers(0..30);
    cluster.peers.iter_mut().for_each(|peer| peer.hash_check_count = 0);
    cluster.start_all();
    cluster.advance_time(seconds(30));
    assert!(cluster.peers.iter().all(|peer| peer.hash_check_count == 0));
}

#[test]
fn pulls_of_one_segment_share_a_comparison() {
    let (mut cluster, segment_id, _) = start_with_segment(3, 30, 2);
    cluster.advance_time(seconds(60));
    cluster.assert_copy_count(segment_id, 3);
    assert_eq!(cluster.peers.iter().map(|peer| peer.hash_check_count).sum::<usize>(), 1);
}
