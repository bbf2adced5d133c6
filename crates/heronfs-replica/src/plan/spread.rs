//! Which copy of a segment should move because its host or its zone has too many.
//!
//! A writer that reaches only its own machine or building stores every copy there.

use std::cmp::Reverse;

use heronfs_proto::RingKey;
use heronfs_proto::ring::PeerInfo;

use super::rank::{compute_rendezvous_hash, count_zone_excess};
use super::tier::{TierMove, find_refill_receiver};

/// Returns the numbers of `holders` other than `mover` that are on the host and in the zone of `peer`.
fn count_neighboring_copies(
    peer: &PeerInfo,
    holders: &[&PeerInfo],
    mover: &PeerInfo,
) -> [usize; 2] {
    let others = holders.iter().filter(|holder| holder.peer_id() != mover.peer_id());
    [
        others.clone().filter(|holder| holder.host_id == peer.host_id).count(),
        others.filter(|holder| !peer.zone.is_empty() && holder.zone == peer.zone).count(),
    ]
}

/// Returns the next move of the segment at `key` to a host with fewer copies, or else out of a zone
/// that exceeds its share. The parameters are those of [`super::tier::select_tier_move`].
///
/// Each move lowers the number of pairs of copies on one host, or keeps that and lowers the excess
/// of the zones. No other move raises the two in that order, so moves end.
pub(crate) fn select_spread_move<'a>(
    key: RingKey,
    segment_bytes: u64,
    members: &[&'a PeerInfo],
    holders: &[&'a PeerInfo],
) -> Option<TierMove<'a>> {
    let get_cost = |peer, mover| {
        let [host_count, zone_count] = count_neighboring_copies(peer, holders, mover);
        (host_count, count_zone_excess(zone_count + 1, holders.len()))
    };
    let mut movers = holders.to_vec();
    movers.retain(|holder| get_cost(holder, holder) > (0, 0));
    movers.sort_by_cached_key(|holder| {
        let hash = compute_rendezvous_hash(key, holder.peer_id());
        Reverse((get_cost(holder, holder), holder.get_availability_tier(), hash))
    });
    movers.into_iter().find_map(|mover| {
        let (receiver, _) = find_refill_receiver(key, segment_bytes, members, holders, mover)?;
        let counts = count_neighboring_copies(mover, holders, mover);
        let is_urgent = counts.into_iter().any(|count| 2 * (count + 1) > holders.len());
        (get_cost(receiver, mover) < get_cost(mover, mover)).then_some(TierMove {
            mover,
            receiver,
            is_urgent,
        })
    })
}
