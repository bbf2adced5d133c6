//! Which copy of a segment should move to a better availability tier.

use std::cmp::Reverse;

use heronfs_proto::ring::PeerInfo;
use heronfs_proto::{AvailabilityTier, RingKey};
use heronfs_ring::PLACEMENT_PEERS_PER_SIDE;

use super::rank::{
    BEST_TIER_COPY_COUNT, PeerClass, RankPurpose, Ranking, compute_rendezvous_hash, get_free_bytes,
};

/// A copy that should move.
#[derive(Clone, Copy, Debug)]
pub struct TierMove<'a> {
    /// The holder that gives it up.
    pub mover: &'a PeerInfo,
    /// The peer that the rank then selects for the refill.
    pub receiver: &'a PeerInfo,
    /// Whether a shutdown can take every copy and spares the receiver, or one host or zone has most.
    pub is_urgent: bool,
}

/// Returns the next move of the segment at `key`, which has `segment_bytes` on each of `holders`.
/// `members` are its swarm, nearest first and alternating between the sides.
///
/// The receiver has a better tier than the mover, and is no worse a choice by host and zone. So each
/// move lowers the sum of the holders' tiers, and moves end.
pub fn select_tier_move<'a>(
    key: RingKey,
    segment_bytes: u64,
    members: &[&'a PeerInfo],
    holders: &[&'a PeerInfo],
) -> Option<TierMove<'a>> {
    let receivers = list_receivers(segment_bytes, members, holders);
    let best_tier = receivers.map(PeerInfo::get_availability_tier).min()?;
    let mut movers = holders.to_vec();
    movers.retain(|holder| best_tier.is_worth_move_from(holder.get_availability_tier()));
    movers.sort_by_key(|holder| {
        Reverse((holder.get_availability_tier(), compute_rendezvous_hash(key, holder.peer_id())))
    });
    movers.into_iter().find_map(|mover| {
        let (receiver, tier) = find_refill_receiver(key, segment_bytes, members, holders, mover)?;
        let is_urgent = tier.stays_on()
            && holders.iter().filter(|it| it.get_availability_tier().stays_on()).count() <= 1;
        (tier.is_worth_move_from(mover.get_availability_tier())
            && !is_nearly_covered(holders, tier))
        .then_some(TierMove { mover, receiver, is_urgent })
    })
}

/// Returns the placement members that have room for the segment and are not among `holders`.
fn list_receivers<'a>(
    segment_bytes: u64,
    members: &[&'a PeerInfo],
    holders: &[&PeerInfo],
) -> impl Iterator<Item = &'a PeerInfo> {
    members.iter().copied().take(2 * PLACEMENT_PEERS_PER_SIDE).filter(move |peer| {
        PeerClass::from(*peer) == PeerClass::HasRoom
            && get_free_bytes(peer) >= segment_bytes
            && holders.iter().all(|holder| holder.peer_id() != peer.peer_id())
    })
}

/// Returns the peer that the rank selects once `mover` has dropped its copy, and the tier by which it
/// ranks. That is `mover` itself if every other choice is worse.
pub(super) fn find_refill_receiver<'a>(
    key: RingKey,
    segment_bytes: u64,
    members: &[&'a PeerInfo],
    holders: &[&'a PeerInfo],
    mover: &'a PeerInfo,
) -> Option<(&'a PeerInfo, AvailabilityTier)> {
    let mut ranking = Ranking::new(key, RankPurpose::Pull, members.iter().copied());
    ranking.add_ideal_receiver(mover);
    for peer in list_receivers(segment_bytes, members, holders) {
        ranking.add_receiver(peer, segment_bytes, true, false, 1.0);
    }
    let others = holders.iter().filter(|holder| holder.peer_id() != mover.peer_id());
    others.for_each(|holder| ranking.count_copy(holder));
    ranking.peek_best()
}

/// Returns whether `holders` would have enough copies on `tier` but for two that are a tier worse.
/// Luck demotes holders and promotes other peers every week, so that moves nothing.
fn is_nearly_covered(holders: &[&PeerInfo], tier: AvailabilityTier) -> bool {
    let tiers = holders.iter().map(|holder| holder.get_availability_tier());
    tiers.clone().filter(|it| *it <= tier).count() + 2 >= BEST_TIER_COPY_COUNT
        && tiers.filter(|it| !tier.is_worth_move_from(*it)).count() >= BEST_TIER_COPY_COUNT
}
