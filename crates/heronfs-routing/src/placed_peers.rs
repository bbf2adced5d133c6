//! What the latest placements have said about their peers.

use std::collections::BTreeMap;

use heronfs_proto::{AvailabilityTier, Contact, PeerId};

/// The number of peers in one generation.
const GENERATION_SIZE: usize = 4096;

#[derive(Debug, Default)]
pub(crate) struct PeerHints {
    pub zone: Option<String>,
    pub tier: Option<AvailabilityTier>,
    pub is_busy: bool,
}

/// It keeps two generations, because a chain that starts without the tiers of its placement would lose them.
#[derive(Debug, Default)]
pub(crate) struct PlacedPeers {
    current: BTreeMap<PeerId, PeerHints>,
    previous: BTreeMap<PeerId, PeerHints>,
}

impl PlacedPeers {
    pub(crate) fn insert_peer(&mut self, peer_id: PeerId, hints: PeerHints) {
        if self.current.len() >= GENERATION_SIZE {
            self.previous = std::mem::take(&mut self.current);
        }
        self.current.insert(peer_id, hints);
    }

    /// Returns the result of `get_hint` for each of `peers` that has one.
    pub(crate) fn list_hints<T>(
        &self,
        peers: &[Contact],
        get_hint: impl Fn(&PeerHints) -> Option<T>,
    ) -> BTreeMap<PeerId, T> {
        let find_hints = |peer_id| self.current.get(peer_id).or(self.previous.get(peer_id));
        peers
            .iter()
            .filter_map(|it| Some((it.peer_id, get_hint(find_hints(&it.peer_id)?)?)))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Router;

    #[test]
    fn tier_outlasts_a_generation_of_other_peers_and_ends_with_a_placement_without_it() {
        let (router, address) = (Router::new(Vec::new()), ([127, 0, 0, 1], 1).into());
        let record_peer = |id: usize, tier: Option<AvailabilityTier>| {
            let peers = [Contact { peer_id: PeerId(id as u128), address }];
            let tiers = Vec::from_iter(tier.map(|tier| (peers[0].peer_id, tier)));
            router.record_placement(&peers, Vec::new(), tiers, Vec::new());
            peers
        };
        let mut previous = record_peer(0, Some(AvailabilityTier::ALWAYS_ON));
        for id in 1..3 * GENERATION_SIZE {
            let peers = record_peer(id, Some(AvailabilityTier::ALWAYS_ON));
            assert_eq!(router.list_tiers(&std::mem::replace(&mut previous, peers)).len(), 1);
        }
        assert!(router.list_tiers(&record_peer(3 * GENERATION_SIZE - 1, None)).is_empty());
    }
}
