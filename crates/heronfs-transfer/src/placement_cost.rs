//! An estimate of how well the swarms of a blob's segments suit an upload.
//!
//! A segment's holders are in its swarm, so no choice among them helps if that has few members on the best
//! tier, or if those are busy. But the swarms follow from the blob's ID, and a writer can choose among IDs.

use std::collections::BTreeMap;

use heronfs_proto::{AvailabilityTier, PeerId};

use crate::tier_requirement::BEST_TIER_COPY_COUNT;

/// The number of blobs that a writer compares if its first one has a cost.
pub const BLOB_CHOICE_COUNT: usize = 8;
/// A file ends with its slowest chain, so each further chain on a holder multiplies the cost by this.
const LOAD_FACTOR: f64 = 3.0;
/// Each copy that a segment lacks, in all or on the best tier, multiplies the cost by this.
const DEFICIT_FACTOR: f64 = 4.0;

/// A peer in the placement of a segment.
#[derive(Clone, Copy, Debug)]
pub struct PlacedPeer {
    /// The peer.
    pub peer_id: PeerId,
    /// Its tier.
    pub tier: AvailabilityTier,
    /// Whether it announces `link_busy`.
    pub is_busy: bool,
}

/// Returns the cost of a blob whose parallel segments have `placements`, each best first. It is 0 if
/// every segment has `target_copies` idle holders of its own, with 4 on `best_tier` or a better one.
pub fn estimate_placement_cost(
    placements: &[Vec<PlacedPeer>],
    best_tier: AvailabilityTier,
    target_copies: usize,
) -> f64 {
    let (mut chain_counts, mut cost) = (BTreeMap::<PeerId, i32>::new(), 0.0);
    let is_best = |peer: &&PlacedPeer| peer.tier <= best_tier;
    for peers in placements {
        // As in a chain, the placement's first peers decide how many copies need the best tier.
        let placed_count = peers.iter().take(target_copies).filter(is_best).count();
        let best_count = placed_count.min(BEST_TIER_COPY_COUNT);
        let deficit = BEST_TIER_COPY_COUNT.min(target_copies) - best_count
            + target_copies.saturating_sub(peers.len());
        let get_load = |peer: &PlacedPeer| {
            i32::from(peer.is_busy) + chain_counts.get(&peer.peer_id).copied().unwrap_or(0)
        };
        let mut spares = Vec::from_iter(peers);
        spares.sort_by_key(|peer| (get_load(peer), is_best(peer)));
        let mut holders =
            Vec::from_iter(spares.extract_if(.., |peer| is_best(peer)).take(best_count));
        holders.extend(spares.into_iter().take(target_copies - best_count));
        let max_load = holders.iter().map(|peer| get_load(peer)).max().unwrap_or(0);
        cost += LOAD_FACTOR.powi(max_load) * DEFICIT_FACTOR.powi(deficit as i32) - 1.0;
        holders.iter().for_each(|peer| *chain_counts.entry(peer.peer_id).or_default() += 1);
    }
    cost
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each character is a peer: `A` is always on, `B` is also busy, and `.` is neither.
    fn build_placement(first_id: u128, peers: &str) -> Vec<PlacedPeer> {
        let build_peer = |(kind, id)| PlacedPeer {
            peer_id: PeerId(id),
            tier: if kind == '.' {
                AvailabilityTier::SOMETIMES_OFF
            } else {
                AvailabilityTier::ALWAYS_ON
            },
            is_busy: kind == 'B',
        };
        peers.chars().zip(first_id..).map(build_peer).collect()
    }

    #[test]
    fn cost_is_zero_only_with_enough_idle_holders_and_grows_with_load_and_deficit() {
        let estimate_cost = |second_id, peers| {
            let placements = [build_placement(0, "AAAA...."), build_placement(second_id, peers)];
            estimate_placement_cost(&placements, AvailabilityTier::ALWAYS_ON, 6)
        };
        assert_eq!(estimate_cost(100, "AAAA..BB"), 0.0);
        assert!(estimate_cost(0, "AAAA....") > 0.0, "two segments share their holders");
        assert!(estimate_cost(100, "AAAA") > 0.0, "the swarm is nearly full");
        let costs = ["AAAAB.", "AAAB..", "AA....", "......"].map(|peers| estimate_cost(100, peers));
        assert!(costs[0] > 0.0 && costs.is_sorted(), "{costs:?}");
    }
}
