//! The choice of long links.
//!
//! Each link has a target key outside the near range. In a ring of up to about 220 peers the
//! targets are evenly spaced, so every peer knows a member of every swarm. In a larger ring their
//! distances grow geometrically on both sides, so each hop divides the remaining distance.

use std::sync::Arc;

use heronfs_proto::ring::PeerInfo;
use heronfs_proto::{PeerId, RingKey};

use crate::{MAX_LONG_LINK_COUNT, NEAR_NEIGHBORS_PER_SIDE};

const LINKS_PER_SIDE: usize = MAX_LONG_LINK_COUNT / 2;
/// The greatest distance, in peers, from the edge of the near range to the first link.
const FIRST_LINK_PEER_GAPS: f64 = 30.0;
/// The distance to the last link in a large ring, as a fraction of the distance to the antipode.
const LAST_LINK_FRACTION: f64 = 0.7;
/// The search for a link ends within this many peers of its target. With a wider tolerance, a share
/// of the whole ring would keep the first peer that it meets, which is a seed.
const TOLERANCE_PEER_GAPS: u64 = 2;
/// It is this many times wider if a search has found no nearer peer. About 2% of the targets lie in a
/// gap that exceeds the tolerance, and one in ten million in a gap that exceeds this.
const GAP_TOLERANCE_FACTOR: u64 = 4;
/// Targets move with every change of the near range, so a link that was found is then kept within
/// `1 / RELATIVE_TOLERANCE_DIVISOR` of the target's distance too.
const RELATIVE_TOLERANCE_DIVISOR: u64 = 16;

#[derive(Debug)]
struct Slot {
    target: RingKey,
    peer: Option<Arc<PeerInfo>>,
    /// `peer` is near enough, so no better one is searched for.
    is_settled: bool,
    /// A search for `target` has ended at `peer`.
    is_nearest: bool,
}

impl Slot {
    fn get_error(&self) -> u64 {
        self.peer
            .as_ref()
            .map_or(u64::MAX, |peer| peer.get_positions().measure_distance(self.target))
    }
}

/// One slot for each long link. A peer occupies at most one, and may also be a near neighbor.
#[derive(Debug, Default)]
pub(crate) struct LongLinks {
    slots: Vec<Slot>,
    /// [`TOLERANCE_PEER_GAPS`] as a distance.
    tolerance: u64,
}

impl LongLinks {
    /// Places the targets on the arc outside the near range from `first_key` to `last_key`.
    pub fn update_targets(&mut self, first_key: RingKey, last_key: RingKey) {
        let peer_gap =
            first_key.clockwise_distance_to(last_key) / (2 * NEAR_NEIGHBORS_PER_SIDE as u64);
        let half_arc = (last_key.clockwise_distance_to(first_key) / 2) as f64;
        let first_distance = FIRST_LINK_PEER_GAPS * peer_gap.max(1) as f64;
        let ratio = (LAST_LINK_FRACTION * half_arc / first_distance)
            .powf(1.0 / (LINKS_PER_SIDE - 1) as f64);
        self.tolerance = TOLERANCE_PEER_GAPS * peer_gap;
        let create_slot =
            || Slot { target: first_key, peer: None, is_settled: false, is_nearest: false };
        self.slots.resize_with(MAX_LONG_LINK_COUNT, create_slot);
        for (index, slot) in self.slots.iter_mut().enumerate() {
            let level = (index / 2) as f64;
            let even_distance = half_arc * (level + 1.0) / (LINKS_PER_SIDE as f64 + 0.5);
            let geometric_distance = first_distance * ratio.powf(level).max(level + 1.0);
            let distance = even_distance.min(geometric_distance) as u64;
            slot.target = RingKey(match index % 2 {
                0 => last_key.0.wrapping_add(distance),
                _ => first_key.0.wrapping_sub(distance),
            });
            let error = slot.get_error();
            slot.is_nearest &= error / GAP_TOLERANCE_FACTOR <= self.tolerance;
            slot.is_settled = error <= self.tolerance
                || slot.is_nearest
                || slot.is_settled && error <= distance / RELATIVE_TOLERANCE_DIVISOR;
        }
    }

    /// Makes `peer`, which is not a link, the link of the nearest target if that improves a slot
    /// that is not settled. Returns the former content of that slot.
    pub fn offer_peer(&mut self, peer: &Arc<PeerInfo>) -> Option<Option<Arc<PeerInfo>>> {
        let positions = peer.get_positions();
        let slot = self.slots.iter_mut().min_by_key(|it| positions.measure_distance(it.target))?;
        let error = positions.measure_distance(slot.target);
        (!slot.is_settled && error < slot.get_error()).then(|| {
            (slot.is_settled, slot.is_nearest) = (error <= self.tolerance, false);
            slot.peer.replace(peer.clone())
        })
    }

    /// Records that the search for `target` has ended at `peer_id`, which knows no nearer peer.
    pub fn finish_search(&mut self, target: RingKey, peer_id: PeerId) {
        for slot in self.slots.iter_mut().filter(|slot| slot.target == target) {
            slot.is_nearest = slot.peer.as_ref().is_some_and(|peer| peer.peer_id() == peer_id);
        }
    }

    /// Returns the targets whose links are not settled.
    pub fn list_vacant_targets(&self) -> impl Iterator<Item = RingKey> {
        self.slots.iter().filter(|slot| !slot.is_settled).map(|slot| slot.target)
    }

    pub fn list_peers(&self) -> impl Iterator<Item = &Arc<PeerInfo>> {
        self.slots.iter().filter_map(|slot| slot.peer.as_ref())
    }

    pub fn get_peer(&self, peer_id: PeerId) -> Option<&Arc<PeerInfo>> {
        self.list_peers().find(|peer| peer.peer_id() == peer_id)
    }

    /// Replaces the link that has `peer_id`, if there is one.
    pub fn replace_peer(&mut self, peer_id: PeerId, replacement: Option<Arc<PeerInfo>>) {
        let is_match = |peer: &Arc<PeerInfo>| peer.peer_id() == peer_id;
        if let Some(slot) = self.slots.iter_mut().find(|it| it.peer.as_ref().is_some_and(is_match))
        {
            slot.is_settled &= replacement.is_some();
            slot.is_nearest &= replacement.is_some();
            slot.peer = replacement;
        }
    }
}
