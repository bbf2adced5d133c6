//! Repair from a last copy behind a slow link, whose rate all pulls share.

use std::collections::{BTreeMap, BTreeSet};

use heronfs_proto::ChunkId;
use heronfs_replica::ReplicaInput;

use crate::cluster::*;

const SEGMENT_COUNT: u64 = 8;
/// The slow link needs this long for one chunk: 4 MiB at 10 Mbit/s.
const CHUNK_SECONDS: f64 = 3.4;

pub fn finish_pull(cluster: &mut Cluster, index: usize, chunk_id: ChunkId) {
    let peer = &mut cluster.peers[index];
    if peer.pulls.remove(&chunk_id) {
        *peer.disk.entry(chunk_id.segment_id()).or_default() |= chunk_id.bit();
        let stored_length = Some(cluster.chunk_length);
        cluster.deliver(index, ReplicaInput::PullFinished { chunk_id, stored_length });
    }
}

#[test]
fn repair_over_a_slow_link_has_two_claimants_and_sends_the_data_less_than_twice() {
    for seed in 0..4 {
        let mut cluster = Cluster::new(seed, 20);
        let segment_ids = Vec::from_iter((0..SEGMENT_COUNT).map(create_segment_id));
        cluster.peers[0].disk.extend(segment_ids.iter().map(|&id| (id, CHUNKS)));
        cluster.peers.iter_mut().for_each(|peer| peer.is_disk_stalled = true);
        cluster.start_all();
        let (slow_source, mut claims) = (cluster.peers[0].info.contact, BTreeSet::new());
        let mut received_seconds = BTreeMap::<_, f64>::new();
        let data_seconds = (SEGMENT_COUNT as usize * CHUNK_COUNT) as f64 * CHUNK_SECONDS;
        for _ in 0..(data_seconds * 2.0) as usize {
            cluster.advance_time(seconds(1));
            let peers = cluster.peers.iter().enumerate();
            let pulls =
                peers.flat_map(|(index, peer)| peer.pulls.iter().map(move |&id| (index, id)));
            let (mut slow, fast): (Vec<_>, Vec<_>) = pulls
                .partition(|(index, id)| cluster.peers[*index].pull_sources[id] == [slow_source]);
            claims.extend(slow.iter().map(|(index, id)| (*index, id.segment_id())));
            fast.into_iter().for_each(|(index, id)| finish_pull(&mut cluster, index, id));
            // Each peer has one connection to a slow source, and finishes its chunks in turn.
            slow.sort_by_key(|pull| (pull.0, !received_seconds.contains_key(pull)));
            slow.dedup_by_key(|(index, _)| *index);
            for &(index, chunk_id) in &slow {
                let received = received_seconds.entry((index, chunk_id)).or_default();
                *received += 1.0 / slow.len() as f64;
                match *received >= CHUNK_SECONDS {
                    true => finish_pull(&mut cluster, index, chunk_id),
                    false => cluster.deliver(index, ReplicaInput::PullsDelayed),
                }
            }
        }
        segment_ids.into_iter().for_each(|id| cluster.assert_copy_count(id, 3));
        assert!(claims.len() <= 2 * SEGMENT_COUNT as usize, "{} claims", claims.len());
        let sent_share = received_seconds.values().sum::<f64>() / data_seconds;
        assert!(sent_share < 1.9, "the slow link has carried the data {sent_share} times");
    }
}

/// Each claimant sees the other's requests at the source, and takes the source's link for the slow one.
/// Their renewals count for 10 minutes.
#[test]

fn fast_peer_takes_over_a_last_copy_from_two_slow_claimants() {
    let (mut cluster, segment_id, _) = start_with_segment(1, 9, 1);
    cluster.peers.iter_mut().for_each(|peer| peer.is_disk_stalled = true);
    cluster.advance_time(seconds(2));
    let claimants = Vec::from_iter((0..9).filter(|&index| !cluster.peers[index].pulls.is_empty()));
    assert_eq!(claimants.len(), 2);
    (0..9).for_each(|index| cluster.peers[index].is_disk_stalled = claimants.contains(&index));
    for _ in 0..900 {
        claimants.iter().for_each(|&index| cluster.deliver(index, ReplicaInput::PullsDelayed));
        cluster.advance_time(seconds(1));
    }
    assert!(cluster.list_holders(segment_id).len() >= 3, "no fast peer has taken over");
}

#[test]
fn pull_starts_again_when_its_only_source_is_replaced() {
    let (mut cluster, segment_id, holders) = start_with_segment(1, 4, 1);
    cluster.peers.iter_mut().for_each(|peer| peer.is_disk_stalled = true);
    cluster.advance_time(seconds(2));
    let pullers = Vec::from_iter((0..4).filter(|&index| !cluster.peers[index].pulls.is_empty()));
    let other = (0..4).find(|index| !pullers.contains(index) && *index != holders[0]).unwrap();
    cluster.stop_peers([other]);
    cluster.peers[other].disk.insert(segment_id, CHUNKS);
    cluster.start_peers([other]);
    cluster.advance_time(seconds(1));
    cluster.stop_peers(holders);
    cluster.advance_time(seconds(1));
    let expected_sources = [cluster.peers[other].info.contact];
    for peer in pullers.into_iter().map(|index| &cluster.peers[index]) {
        assert!(!peer.pulls.is_empty());
        assert!(peer.pulls.iter().all(|id| peer.pull_sources[id] == expected_sources));
    }
}
