//! The joint choice of the holders of parallel chains. It is sans-IO.
//!
//! A file ends with its slowest chain, and a chain runs at its share of its busiest holder. A chain that
//! chooses alone can take the only idle peers of a later one, so a holder may also pass its chain to a
//! peer that passes one of its own on: an augmenting path, as in a bipartite matching.

use std::collections::{BTreeMap, BTreeSet};

use heronfs_proto::{AvailabilityTier, Contact, PeerId};

use crate::tier_requirement::TierRequirement;

/// A path ends only at a spare with at most this many other chains of its writer. Beyond that the swarm is
/// saturated anyway, and the rank keeps the disks evenly filled.
const MAX_SPARE_LOAD: usize = 1;

/// A member of the swarm of a segment.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Candidate {
    pub contact: Contact,
    pub tier: AvailabilityTier,
    /// Equal for the candidates of one segment that are in one zone.
    pub zone_index: Option<usize>,
    /// Whether it may replace a holder.
    pub is_usable: bool,
}

/// The candidates of one segment, of which the first `holder_count` are its holders.
#[derive(Clone, Debug)]
pub(crate) struct Assignment {
    pub candidates: Vec<Candidate>,
    pub holder_count: usize,
    pub tier_requirement: TierRequirement,
}

/// The load of a peer in chains.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct PeerLoad {
    /// The chains of this writer.
    pub own: usize,
    /// The chains of other writers, and other traffic.
    pub remote: usize,
}

impl PeerLoad {
    pub(crate) fn get_total(self) -> usize {
        self.own + self.remote
    }
}

/// The step of a path in which a spare replaces a holder.
#[derive(Clone, Copy)]
struct Exchange {
    segment_index: usize,
    holder_index: usize,
    spare_index: usize,
}

impl Assignment {
    pub(crate) fn get_holders(&self) -> &[Candidate] {
        &self.candidates[..self.holder_count]
    }

    /// Returns whether the exchange keeps the spread over hosts and zones, and the copies on good tiers.
    fn can_exchange(&self, holder_index: usize, spare: &Candidate) -> bool {
        let (holders, holder) = (self.get_holders(), &self.candidates[holder_index]);
        let others = holders[..holder_index].iter().chain(&holders[holder_index + 1..]);
        let count_conflicts = |peer: &Candidate| {
            let host = peer.contact.address.ip();
            let same_host = others.clone().filter(|it| it.contact.address.ip() == host);
            let same_zone = (others.clone())
                .filter(|it| it.zone_index.is_some() && it.zone_index == peer.zone_index);
            let tiers = others.clone().map(|it| it.tier).chain([peer.tier]);
            [same_host.count(), same_zone.count(), self.tier_requirement.compute_deficit(tiers)]
        };
        spare.is_usable
            && count_conflicts(spare).into_iter().zip(count_conflicts(holder)).all(|(a, b)| a <= b)
    }
}

/// Exchanges holders of `segments` until no path leads from a holder to a peer with a load that is lower
/// by 2. `get_load` excludes `segments`, and the returned loads of all their candidates include them.
pub(crate) fn balance_holders(
    segments: &mut [Assignment],
    get_load: impl Fn(PeerId) -> PeerLoad,
) -> BTreeMap<PeerId, PeerLoad> {
    let mut loads = BTreeMap::new();
    for segment in segments.iter() {
        for (index, Candidate { contact, .. }) in segment.candidates.iter().enumerate() {
            let load = loads.entry(contact.peer_id).or_insert_with(|| get_load(contact.peer_id));
            load.own += usize::from(index < segment.holder_count);
        }
    }
    loop {
        let holders = segments.iter().flat_map(Assignment::get_holders);
        let mut source_ids = Vec::from_iter(holders.map(|it| it.contact.peer_id));
        source_ids.retain(|id| loads[id].get_total() > 1);
        source_ids.sort_by_cached_key(|id| loads[id].get_total());
        // The most loaded holder sets the rate, so it goes first. What it has visited in vain has no
        // path for a less loaded one either.
        let (mut visited_ids, mut has_changed) = (BTreeSet::new(), false);
        for source_id in source_ids.into_iter().rev() {
            let Some(path) = find_path(segments, &loads, source_id, &mut visited_ids) else {
                continue;
            };
            for Exchange { segment_index, holder_index, spare_index } in path {
                let candidates = &mut segments[segment_index].candidates;
                loads.entry(candidates[holder_index].contact.peer_id).or_default().own -= 1;
                loads.entry(candidates[spare_index].contact.peer_id).or_default().own += 1;
                candidates.swap(holder_index, spare_index);
            }
            (visited_ids, has_changed) = (BTreeSet::new(), true);
        }
        if !has_changed {
            return loads;
        }
    }
}

/// Searches breadth first for the exchanges that move one chain's load from `source_id` to a peer that
/// then still has less. A path changes each segment at most once, so its exchanges are independent.
fn find_path(
    segments: &[Assignment],
    loads: &BTreeMap<PeerId, PeerLoad>,
    source_id: PeerId,
    visited_ids: &mut BTreeSet<PeerId>,
) -> Option<Vec<Exchange>> {
    let source_load = loads[&source_id].get_total();
    let mut queue = Vec::from_iter(visited_ids.insert(source_id).then_some((source_id, vec![])));
    let mut queue_index = 0;
    while let Some((peer_id, path)) = queue.get(queue_index).cloned() {
        queue_index += 1;
        let mut ends = Vec::new();
        for (segment_index, segment) in segments.iter().enumerate() {
            let holders = segment.get_holders();
            let Some(holder_index) = holders.iter().position(|it| it.contact.peer_id == peer_id)
            else {
                continue;
            };
            if path.iter().any(|it: &Exchange| it.segment_index == segment_index) {
                continue;
            }
            for (spare_index, spare) in segment.candidates.iter().enumerate().skip(holders.len()) {
                let (spare_id, load) = (spare.contact.peer_id, loads[&spare.contact.peer_id]);
                let is_end = load.get_total() + 1 < source_load && load.own <= MAX_SPARE_LOAD;
                if (!is_end && (load.own == 0 || visited_ids.contains(&spare_id)))
                    || !segment.can_exchange(holder_index, spare)
                {
                    continue;
                }
                let exchange = Exchange { segment_index, holder_index, spare_index };
                let path = [path.as_slice(), &[exchange]].concat();
                if is_end {
                    // The best tier is the scarce one, so a copy that does not need it leaves it to others.
                    ends.push(((load.get_total(), spare.tier < holders[holder_index].tier), path));
                } else {
                    visited_ids.insert(spare_id);
                    queue.push((spare_id, path));
                }
            }
        }
        if let Some((_, path)) = ends.into_iter().min_by_key(|(rank, _)| *rank) {
            return Some(path);
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::chain::Chain;
    use crate::chain::tests::build_contact;

    #[test]
    fn chain_without_an_idle_spare_takes_the_holder_of_one_that_has_one() {
        let build_assignment = |ids: [u128; 2]| {
            Chain::new(ids.map(build_contact).into(), 1).build_assignment(|_| true)
        };
        let mut segments = [[0, 1], [0, 1], [1, 2], [2, 3]].map(build_assignment);
        let loads = balance_holders(&mut segments, |_| PeerLoad::default());
        assert_eq!(segments.map(|it| it.get_holders()[0].contact.peer_id.0), [1, 0, 2, 3]);
        assert!(loads.values().all(|load| load.get_total() == 1));
    }
}
