//! An estimate of the cluster's usable space: what writes can store until the first is refused.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use heronfs_proto::admin::PeerSummary;
use heronfs_proto::ring::PeerInfo;
use heronfs_proto::{Incarnation, MIN_COPIES, PeerId, RingKey};
use heronfs_replica::{accepts_uploads, compute_space_weight, get_upload_room_bytes};
use heronfs_ring::{SWARM_PEERS_PER_SIDE, View, list_swarms};

use crate::{Client, Result};

/// The model of the ring is filled in this many steps, which gives an error of at most 2%.
const FILL_STEP_COUNT: u32 = 64;

impl Client {
    /// Returns how many bytes of files `peers`, which are all live peers, can still store with all
    /// their copies. That is less than their free space if one part of the ring is full before the others.
    pub fn estimate_usable_bytes<'a>(
        &self,
        peers: impl IntoIterator<Item = &'a PeerSummary>,
    ) -> u64 {
        compute_usable_bytes(peers.into_iter().map(describe_peer), self.parameters().target_copies)
            as u64
    }

    /// Returns whether every part of a ring of only `peers` has 3 that accept uploads.
    pub fn can_store_uploads<'a>(peers: impl IntoIterator<Item = &'a PeerSummary>) -> bool {
        let peers = Vec::from_iter(peers.into_iter().map(describe_peer).filter(|it| !it.retiring));
        let receivers = peers.iter().filter(|it| accepts_uploads(it.used_bytes, it.capacity_bytes));
        let receiver_ids = BTreeSet::from_iter(receivers.map(PeerInfo::peer_id));
        let has_space = |member_ids: &[PeerId]| {
            member_ids.iter().filter(|id| receiver_ids.contains(id)).count() >= MIN_COPIES.into()
        };
        !peers.is_empty() && list_swarms(peers).iter().all(|(_, member_ids)| has_space(member_ids))
    }

    /// Like [`Self::estimate_usable_bytes`], with a single request.
    ///
    /// No peer knows the total. Above 40 peers it is extrapolated from the neighbors of one seed,
    /// with a standard error of about 16% if the peers are alike.
    pub async fn estimate_free_bytes(&self) -> Result<u64> {
        let status = self.get_seed_status().await?;
        Ok(extrapolate_free_bytes(
            &status.summary,
            &status.neighbors,
            self.parameters().target_copies,
        ))
    }
}

fn describe_peer(summary: &PeerSummary) -> PeerInfo {
    PeerInfo {
        retiring: summary.is_retiring,
        used_bytes: summary.used_bytes,
        capacity_bytes: summary.capacity_bytes,
        extra_position_count: summary.extra_position_count,
        ..PeerInfo::new(summary.contact, Incarnation(0))
    }
}

/// Treats the positions around `peer` as a ring of their own, each with its share of its peer's space.
fn extrapolate_free_bytes(peer: &PeerSummary, neighbors: &[PeerSummary], target_copies: u8) -> u64 {
    let view = View::from_peers(describe_peer(peer), neighbors.iter().map(describe_peer));
    let peers = view.list_peers().map(|peer| PeerInfo::clone(peer));
    let Some((first_key, last_key)) = view.get_near_range() else {
        return compute_usable_bytes(peers, target_copies) as u64;
    };
    let span = first_key.clockwise_distance_to(last_key);
    let is_inside = |key: &RingKey| (1..span).contains(&first_key.clockwise_distance_to(*key));
    let scale_peer = |(index, mut peer): (usize, PeerInfo)| {
        let positions = peer.get_positions();
        let inside_count = positions.list_keys().filter(is_inside).count();
        peer.extra_position_count = inside_count.checked_sub(1)? as u8;
        for bytes in [&mut peer.used_bytes, &mut peer.capacity_bytes] {
            *bytes = *bytes / positions.count() as u64 * inside_count as u64;
        }
        peer.contact.peer_id = PeerId::from_public_key(&index.to_le_bytes());
        Some(peer)
    };
    let sample_bytes =
        compute_usable_bytes(peers.enumerate().filter_map(scale_peer), target_copies);
    (sample_bytes * (u64::MAX as f64 / span as f64)) as u64
}

fn compute_usable_bytes(peers: impl Iterator<Item = PeerInfo>, target_copies: u8) -> f64 {
    let peers = BTreeMap::from_iter(peers.filter(|it| !it.retiring).map(|it| (it.peer_id(), it)));
    let get_room = |peer: &PeerInfo| get_upload_room_bytes(peer.used_bytes, peer.capacity_bytes);
    let room_bytes = Vec::from_iter(peers.values().map(get_room));
    let copy_count = usize::from(target_copies).min(peers.len()).max(1);
    let mut limit_bytes = compute_total_limit(room_bytes, copy_count);
    if peers.len() <= 2 * SWARM_PEERS_PER_SIDE {
        return limit_bytes;
    }
    let peer_ids = Vec::from_iter(peers.keys().copied());
    let disks = Vec::from_iter(peers.values().map(|it| (it.used_bytes as f64, it.capacity_bytes)));
    let swarms =
        Vec::from_iter(list_swarms(peers.into_values()).into_iter().map(|(range, ids)| {
            let key_share = range.after.clockwise_distance_to(range.last) as f64 / u64::MAX as f64;
            (key_share, Vec::from_iter(ids.iter().filter_map(|id| peer_ids.binary_search(id).ok())))
        }));
    // A refusal in the first steps is located again with shorter ones.
    loop {
        let step_bytes = limit_bytes / f64::from(FILL_STEP_COUNT);
        let step_count = count_accepted_steps(&swarms, disks.clone(), step_bytes, copy_count);
        limit_bytes = step_bytes * f64::from(step_count);
        if step_count == 0 || step_count > FILL_STEP_COUNT * 3 / 4 {
            return limit_bytes;
        }
    }
}

/// Returns the bytes that fit if every peer can store every key.
fn compute_total_limit(mut room_bytes: Vec<u64>, copy_count: usize) -> f64 {
    room_bytes.sort_unstable_by_key(|&bytes| Reverse(bytes));
    let sum_room = |skipped_count: u8| {
        room_bytes.iter().skip(skipped_count.into()).map(|&bytes| bytes as f64).sum::<f64>()
    };
    // Each of the largest peers takes one of the copies that a write needs, and the others the rest.
    let limits = (1..MIN_COPIES).map(|count| sum_room(count) / f64::from(MIN_COPIES - count));
    limits.fold(sum_room(0) / copy_count as f64, f64::min)
}

/// Writes `step_bytes` evenly over the keys, again and again, and returns the number of steps that
/// begin with space on 3 members of every swarm. Each of `swarms` has its share of the keys, and the
/// indexes of its members in `disks`, which has the used bytes and the capacity of each peer.
fn count_accepted_steps(
    swarms: &[(f64, Vec<usize>)],
    mut disks: Vec<(f64, u64)>,
    step_bytes: f64,
    copy_count: usize,
) -> u32 {
    let get_weight = |&(used_bytes, capacity_bytes): &(f64, u64)| {
        let has_room = get_upload_room_bytes(used_bytes as u64, capacity_bytes) > 0;
        has_room.then(|| compute_space_weight(used_bytes as u64, capacity_bytes))
    };
    let mut receivers = Vec::new();
    for step_index in 0..FILL_STEP_COUNT {
        let weights = Vec::from_iter(disks.iter().map(get_weight));
        for (key_share, members) in swarms {
            receivers.clear();
            receivers.extend(members.iter().filter_map(|&index| Some((index, weights[index]?))));
            if receivers.len() < MIN_COPIES.into() {
                return step_index;
            }
            // The copies go to the members in proportion to their weights, but at most one to each.
            receivers.sort_unstable_by(|left, right| right.1.total_cmp(&left.1));
            let mut remaining_copies = copy_count as f64;
            for (rank, &(index, weight)) in receivers.iter().enumerate() {
                let remaining_weight: f64 =
                    receivers[rank..].iter().map(|(_, weight)| weight).sum();
                let copies = (remaining_copies * weight / remaining_weight).min(1.0);
                disks[index].0 += copies * key_share * step_bytes;
                remaining_copies -= copies;
            }
        }
    }
    FILL_STEP_COUNT
}

#[cfg(test)]
mod tests {
    use heronfs_proto::Contact;

    use super::*;

    /// Returns `peer_count` peers in ring order, each of which accepts 600 more bytes.
    fn build_ring(peer_count: usize) -> Vec<PeerSummary> {
        let mut peers = Vec::from_iter((0..peer_count).map(|index| PeerSummary {
            contact: Contact {
                peer_id: PeerId::from_public_key(&index.to_le_bytes()),
                address: ([127, 0, 0, 1], 1).into(),
            },
            zone: String::new(),
            used_bytes: 300,
            capacity_bytes: 1000,
            is_stable: true,
            is_link_busy: false,
            is_leaving: false,
            is_retiring: false,
            availability_tier: None,
            host_name: String::new(),
            extra_position_count: 0,
            is_storage_only: false,
        }));
        peers.sort_by_key(|peer| peer.contact.peer_id.ring_key());
        peers
    }

    #[test]
    fn small_cluster_is_summed_exactly() {
        for (peer_count, expected_bytes) in [(3, 600), (6, 600), (40, 4000)] {
            let peers = build_ring(peer_count);
            assert_eq!(extrapolate_free_bytes(&peers[0], &peers[1..], 6), expected_bytes);
        }
    }

    #[test]
    fn space_counts_only_as_far_as_three_peers_have_it() {
        for (capacities, expected_bytes) in [
            (&[100_000, 100_000, 0][..], 0),
            (&[1000, 100_000, 100_000], 600),
            (&[1000, 100_000, 1000, 1000, 1000], 1200),
            (&[0, 0, 0, 1000, 1000, 1000], 300),
        ] {
            let mut peers = build_ring(capacities.len());
            peers.iter_mut().zip(capacities).for_each(|(peer, &bytes)| peer.capacity_bytes = bytes);
            assert_eq!(extrapolate_free_bytes(&peers[0], &peers[1..], 6), expected_bytes);
        }
    }

    /// Returns 200 empty peers, of which 10 are 50 times larger and have `extra_position_count`.
    fn build_ring_with_servers(extra_position_count: u8) -> Vec<PeerSummary> {
        let mut peers = build_ring(200);
        for (index, peer) in peers.iter_mut().enumerate() {
            (peer.used_bytes, peer.capacity_bytes) = (0, 1_000_000);
            if index % 37 < 2 && index < 185 {
                (peer.capacity_bytes, peer.extra_position_count) =
                    (50_000_000, extra_position_count);
            }
        }
        peers
    }

    #[test]
    fn space_of_servers_is_usable_only_with_their_positions() {
        let total_bytes = 690_000_000.0 * 0.9 / 6.0;
        let [single, several] = [0, 13].map(|extra_position_count| {
            let peers = build_ring_with_servers(extra_position_count);
            compute_usable_bytes(peers.iter().map(describe_peer), 6) / total_bytes
        });
        assert!((0.25..0.45).contains(&single), "the usable share is {single}");
        assert!((0.9..=1.0).contains(&several), "the usable share is {several}");
        let peers = build_ring_with_servers(13);
        let estimates = peers.iter().map(|peer| extrapolate_free_bytes(peer, &peers, 6) as f64);
        let mean_ratio = estimates.sum::<f64>() / 200.0 / total_bytes;
        assert!((0.7..1.2).contains(&mean_ratio), "the mean ratio is {mean_ratio}");
    }

    #[test]
    fn one_full_swarm_leaves_no_usable_space() {
        let mut peers = build_ring(200);
        peers[..17].iter_mut().for_each(|peer| peer.used_bytes = 1000);
        assert!(compute_usable_bytes(peers.iter().map(describe_peer), 6) > 100.0);
        peers[17].used_bytes = 1000;
        assert_eq!(compute_usable_bytes(peers.iter().map(describe_peer), 6), 0.0);
    }

    #[test]
    fn large_cluster_is_estimated_without_bias_from_near_neighbors() {
        let peers = build_ring(4000);
        let ratios = Vec::from_iter((0..peers.len()).map(|index| {
            let offsets = (1..=20).chain([500, 2000]).chain(3980..4000);
            let neighbors = Vec::from_iter(offsets.map(|it| peers[(index + it) % 4000].clone()));
            extrapolate_free_bytes(&peers[index], &neighbors, 6) as f64 / 400_000.0
        }));
        let mean_ratio = ratios.iter().sum::<f64>() / 4000.0;
        let variance = ratios.iter().map(|ratio| (ratio - 1.0).powi(2)).sum::<f64>() / 4000.0;
        assert!((mean_ratio - 1.0).abs() < 0.02, "the mean ratio is {mean_ratio}");
        assert!(variance.sqrt() < 0.2, "the variance is {variance}");
    }
}
