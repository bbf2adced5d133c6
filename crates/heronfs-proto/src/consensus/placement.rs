//! The order in which peers become voters, for the founders of a group and for its leader.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;

use super::TARGET_VOTER_COUNT;
use crate::admin::PeerSummary;
use crate::ring::PeerInfo;
use crate::{AvailabilityTier, Contact, Incarnation, PeerId, RingKey};

/// The voters of a group are among this many index peers on each side of its key.
pub const CANDIDATE_COUNT_PER_SIDE: usize = 20;
/// A voter is preferably not among this many candidates at each end of the list, which a few joins
/// would displace. The [`MIN_INNER_COUNT_PER_SIDE`] nearest on each side are never at the end.
const END_COUNT_PER_SIDE: usize = 2;
const MIN_INNER_COUNT_PER_SIDE: usize = 8;
const MAJORITY_COUNT: usize = TARGET_VOTER_COUNT / 2 + 1;

/// How well a peer complements the other voters. The least rank is the best.
///
/// Each field up to `is_slow` is what the peer adds to a sum over the group. An improvement lowers the
/// first of those sums that it changes, so improvements end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct VoterRank {
    defects: GroupDefects,
    /// It lacks the setting `always-on`. After a power cut, 7 voters must start by themselves.
    is_without_setting: bool,
    is_near_end: bool,
    tier: AvailabilityTier,
    /// Its disk is known to be slow or full.
    pub is_slow: bool,
    /// Its tier is one that stays on, but it was off for a few nights: its habits may have changed.
    was_off: bool,
    zone_voter_count: usize,
    distance: u64,
    /// The best tier among the candidates. It is `None` beside a peer of 0.2.0, which as the leader
    /// could undo a replacement for a better tier.
    best_tier: Option<AvailabilityTier>,
}

/// The ways in which a voter lets one failure cost the group too much, the most severe first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct GroupDefects {
    /// The other voters on its host.
    host_voter_count: usize,
    /// The voters in its zone beyond a minority.
    zone_majority_excess: usize,
    /// Neither it nor a majority of the group is on the best tier.
    lacks_best_tier: bool,
    /// The voters in its zone beyond 2. A group of 9 recovers from a power cut without 2 voters.
    zone_excess: usize,
}

impl VoterRank {
    /// Ranks `peer`, one of `candidates`, for the group `key`, whose voters are `voter_ids`.
    pub fn new(
        key: RingKey,
        candidates: &[Arc<PeerInfo>],
        voter_ids: &[PeerId],
        peer: &PeerInfo,
    ) -> Self {
        let tier = peer.get_availability_tier();
        let best_tier = candidates.iter().map(|it| it.availability_tier).min().flatten();
        let (mut host_voter_count, mut zone_voter_count, mut best_tier_count) = (0, 0usize, 0);
        let mut has_zones = false;
        for candidate in candidates {
            has_zones |= candidate.zone != peer.zone;
            if candidate.peer_id() != peer.peer_id() && voter_ids.contains(&candidate.peer_id()) {
                host_voter_count += usize::from(candidate.host_id == peer.host_id);
                zone_voter_count += usize::from(candidate.zone == peer.zone);
                best_tier_count += usize::from(candidate.availability_tier == best_tier);
            }
        }
        let zone_voter_count = if has_zones { zone_voter_count } else { 0 };
        let get_offset = |peer: &PeerInfo| key.clockwise_distance_to(peer.peer_id().ring_key());
        let index = candidates.iter().filter(|other| get_offset(other) < get_offset(peer)).count();
        let inner_count =
            (candidates.len() / 2).saturating_sub(END_COUNT_PER_SIDE).max(MIN_INNER_COUNT_PER_SIDE);
        Self {
            defects: GroupDefects {
                host_voter_count,
                zone_majority_excess: (zone_voter_count + 2).saturating_sub(MAJORITY_COUNT),
                lacks_best_tier: best_tier_count < MAJORITY_COUNT
                    && best_tier.is_some_and(|best_tier| tier != best_tier),
                zone_excess: zone_voter_count.saturating_sub(1),
            },
            is_without_setting: tier != AvailabilityTier::ALWAYS_ON,
            is_near_end: index >= inner_count && index + inner_count < candidates.len(),
            tier,
            is_slow: false,
            was_off: tier.stays_on() && peer.off_night_count > Some(1),
            zone_voter_count,
            distance: key.distance_to(peer.peer_id().ring_key()),
            best_tier,
        }
    }

    /// Returns `false` if no candidate can be an improvement over a voter of this rank.
    pub fn is_improvable(&self) -> bool {
        self.defects != GroupDefects::default() || self.is_slow || self.lacks_setting()
    }

    /// Returns whether a candidate of this rank should replace a working voter of rank `current`.
    /// Beyond the majority a better history is no reason: a voter that powers off is replaced anyway,
    /// which selects better than a history does.
    pub fn is_improvement_over(&self, current: &Self) -> bool {
        self < current
            && (self.defects < current.defects
                || current.is_slow && !self.is_slow
                || current.lacks_setting() && !self.lacks_setting())
    }

    /// Returns whether another candidate has the setting `always-on`, and this one does not.
    fn lacks_setting(&self) -> bool {
        self.best_tier.is_some_and(|it| it == AvailabilityTier::ALWAYS_ON && it != self.tier)
    }
}

/// Returns the `count_per_side` distinct peers that are nearest to `key` on each side, alternating
/// between the sides from the nearest outward. Of two with one ID, the earlier counts.
pub fn select_around(
    key: RingKey,
    peers: impl IntoIterator<Item = Arc<PeerInfo>>,
    count_per_side: usize,
) -> Vec<Arc<PeerInfo>> {
    let mut peers = Vec::from_iter(peers);
    peers
        .sort_by_key(|peer| (key.clockwise_distance_to(peer.peer_id().ring_key()), peer.peer_id()));
    peers.dedup_by_key(|peer| peer.peer_id());
    let get_index = |position: usize| match position % 2 {
        0 => position / 2,
        _ => peers.len() - 1 - position / 2,
    };
    (0..peers.len().min(2 * count_per_side)).map(|it| peers[get_index(it)].clone()).collect()
}

/// Returns the candidates for the group `key` among `index_peers`. A leader of release 0.2.0 would
/// replace a voter outside the swarm, so beside that release there are half as many.
pub fn select_candidates(key: RingKey, index_peers: Vec<Arc<PeerInfo>>) -> Vec<Arc<PeerInfo>> {
    let has_earlier_release = index_peers.iter().any(|peer| peer.availability_tier.is_none());
    select_around(key, index_peers, CANDIDATE_COUNT_PER_SIDE >> u8::from(has_earlier_release))
}

/// Returns the best `max_count` voters for the new group `key` among its candidates, in order.
pub fn rank_founders(
    key: RingKey,
    members: impl IntoIterator<Item = PeerSummary>,
    max_count: usize,
) -> Vec<Contact> {
    let describe_peer = |summary: PeerSummary| {
        let address = summary.contact.address.ip();
        Arc::new(PeerInfo {
            zone: summary.zone,
            host_id: BuildHasherDefault::<DefaultHasher>::new().hash_one(address),
            leaving: summary.is_leaving,
            retiring: summary.is_retiring,
            storage_only: summary.is_storage_only,
            min_hourly_uptime_percent: if summary.is_stable { 100 } else { 0 },
            availability_tier: summary.availability_tier,
            ..PeerInfo::new(summary.contact, Incarnation(0))
        })
    };
    let swarm: Vec<_> = members.into_iter().map(describe_peer).collect();
    let (mut founders, mut founder_ids) = (Vec::new(), Vec::new());
    while founders.len() < max_count
        && let Some(best) = swarm
            .iter()
            .filter(|peer| can_become_voter(peer) && !founders.contains(&peer.contact))
            .min_by_key(|peer| VoterRank::new(key, &swarm, &founder_ids, peer))
    {
        founders.push(best.contact);
        founder_ids.push(best.peer_id());
    }
    founders
}

/// Returns whether `peer` accepts a new role as a voter.
pub fn can_become_voter(peer: &PeerInfo) -> bool {
    peer.has_counted_copies() && !peer.retiring && !peer.storage_only
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const KEY: RingKey = RingKey(0);

    /// Returns candidates at equal distances, each with the index of its tier and its zone.
    fn build_candidates(peers: impl IntoIterator<Item = (usize, usize)>) -> Vec<Arc<PeerInfo>> {
        let build_peer = |(index, (tier_index, zone)): (u128, (usize, usize))| {
            let contact = Contact { peer_id: PeerId(index << 122), address: ([0; 4], 1).into() };
            Arc::new(PeerInfo {
                zone: zone.to_string(),
                availability_tier: AvailabilityTier::ALL.get(tier_index).copied(),
                ..PeerInfo::new(contact, Incarnation(0))
            })
        };
        (0..).zip(peers).map(build_peer).collect()
    }

    /// Starts with the first 9 candidates, applies improvements until none is left, and returns the
    /// indexes of the voters.
    fn improve_voters(candidates: &[Arc<PeerInfo>]) -> Vec<usize> {
        let mut voters = Vec::from_iter(0..TARGET_VOTER_COUNT);
        for _ in 0..100 {
            let find_replacement = |position: usize| {
                let others = voters.iter().filter(|&&index| index != voters[position]);
                let other_ids = Vec::from_iter(others.map(|&index| candidates[index].peer_id()));
                let rank =
                    |index: usize| VoterRank::new(KEY, candidates, &other_ids, &candidates[index]);
                let best = (0..candidates.len())
                    .filter(|it| !voters.contains(it))
                    .min_by_key(|it| rank(*it))?;
                let is_better = rank(best).is_improvement_over(&rank(voters[position]));
                assert!(!is_better || rank(voters[position]).is_improvable());
                is_better.then_some((position, best))
            };
            match (0..voters.len()).find_map(find_replacement) {
                Some((position, index)) => voters[position] = index,
                None => return voters,
            }
        }
        panic!("the improvements of {candidates:?} do not end");
    }

    /// Returns how many of 10 peers on the tier `tier_index`, in `zone_count` zones, become voters.
    fn count_replacements(tier_index: usize, zone_count: usize, last_tier_index: usize) -> usize {
        let others = (0..9).map(|index| (2, 100 + index));
        let better_peers = (0..10).map(|index| (tier_index, index % zone_count));
        let peers = others.chain(better_peers).chain([(last_tier_index, 99); 21]);
        improve_voters(&build_candidates(peers)).iter().filter(|&&index| index >= 9).count()
    }

    #[test]
    fn history_replaces_a_majority_and_the_setting_every_voter() {
        assert_eq!(count_replacements(2, 10, 4), 0);
        assert_eq!(count_replacements(1, 10, 4), 5);
        assert_eq!(count_replacements(0, 10, 4), 9);
    }

    #[test]
    fn best_tier_gets_a_majority_in_two_zones_and_a_minority_in_one() {
        assert_eq!(count_replacements(0, 2, 4), 5);
        assert_eq!(count_replacements(0, 1, 4), 4);
    }

    #[test]
    fn always_on_peers_rank_by_nights_off_and_ahead_of_others_even_at_the_end() {
        let get_tier_index = |index| usize::from(!matches!(index, 0..7 | 20));
        let mut candidates = build_candidates((0..40).map(|index| (get_tier_index(index), index)));
        Arc::make_mut(&mut candidates[5]).off_night_count = Some(3);
        let voter_ids = Vec::from_iter(candidates[..5].iter().map(|it| it.peer_id()));
        let mut indexes = Vec::from_iter(5..candidates.len());
        indexes
            .sort_by_key(|&index| VoterRank::new(KEY, &candidates, &voter_ids, &candidates[index]));
        assert_eq!(indexes[..3], [6, 5, 20]);
    }

    #[test]
    fn no_voter_is_replaced_for_its_tier_beside_a_peer_of_0_2_0() {
        assert_eq!(count_replacements(0, 10, AvailabilityTier::ALL.len()), 0);
    }

    proptest! {
        #[test]
        fn improvements_end(peers in proptest::collection::vec((0..5usize, 0..6usize), 10..41)) {
            improve_voters(&build_candidates(peers));
        }
    }
}
