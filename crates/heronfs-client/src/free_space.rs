//! An estimate of the cluster's free space from the view of one peer.

use std::cmp::Reverse;
use std::iter::once;

use heronfs_proto::MIN_COPIES;
use heronfs_proto::admin::PeerSummary;
use heronfs_replica::get_upload_room_bytes;
use heronfs_ring::NEAR_NEIGHBORS_PER_SIDE;

use crate::{Client, Result};

impl Client {
    /// Returns how many bytes of files the live peers can still store with all their copies.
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

fn extrapolate_free_bytes(peer: &PeerSummary, neighbors: &[PeerSummary], target_copies: u8) -> u64 {
    let get_key = |peer: &PeerSummary| peer.contact.peer_id.ring_key();
    let mut sample = Vec::from_iter(neighbors);
    let mut ring_share = 1.0;
    if sample.len() >= 2 * NEAR_NEIGHBORS_PER_SIDE {
        // The long links are in the middle.
        sample.sort_by_key(|neighbor| get_key(peer).clockwise_distance_to(get_key(neighbor)));
        sample.drain(NEAR_NEIGHBORS_PER_SIDE..sample.len() - NEAR_NEIGHBORS_PER_SIDE);
        let last = sample.remove(NEAR_NEIGHBORS_PER_SIDE - 1);
        let first = sample.remove(NEAR_NEIGHBORS_PER_SIDE - 1);
        ring_share = get_key(first).clockwise_distance_to(get_key(last)) as f64 / u64::MAX as f64;
    }
    let copy_count = usize::from(target_copies).min(sample.len() + 1);
    let receivers = sample.into_iter().chain(once(peer)).filter(|it| !it.is_retiring);
    let room_bytes = receivers.map(|it| get_upload_room_bytes(it.used_bytes, it.capacity_bytes));
    let mut room_bytes = Vec::from_iter(room_bytes);
    room_bytes.sort_unstable_by_key(|&bytes| Reverse(bytes));
    let sum_room = |skipped_count: u8| {
        room_bytes.iter().skip(skipped_count.into()).map(|&bytes| bytes as f64).sum::<f64>()
    };
    // Each of the largest peers takes one of the copies that a write needs, and the others the rest.
    let limits = (1..MIN_COPIES).map(|count| sum_room(count) / f64::from(MIN_COPIES - count));
    (limits.fold(sum_room(0) / copy_count as f64, f64::min) / ring_share) as u64
}

#[cfg(test)]
mod tests {
    use heronfs_proto::{Contact, PeerId};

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
