//! Which partial holder of a scattered segment should pass its chunks to the other partial holders.
//!
//! An upload that replaces a slow target leaves a segment on more peers than a chunk has copies. Each
//! further set of holders is another way to lose the file.

use std::cmp::Reverse;

use heronfs_proto::ring::PeerInfo;
use heronfs_proto::{ChunkBitmap, RingKey};

use super::rank::{compute_rendezvous_hash, get_free_bytes};

/// A peer and its chunks of one segment.
pub(crate) type Holding<'a> = (&'a PeerInfo, ChunkBitmap);

/// Returns the next of `holders` to give up its copy of the segment at `key`, which has `segment_bytes`.
/// Each of its chunks can go to a holder that satisfies `can_receive`, and is no worse by tier, host
/// and zone. So each move removes a holder, and moves end.
pub(crate) fn select_merge_mover<'a>(
    key: RingKey,
    segment_bytes: u64,
    holders: &[Holding<'a>],
    can_receive: impl Fn(&PeerInfo) -> bool,
) -> Option<&'a PeerInfo> {
    let known = holders.iter().fold(0, |known, (_, held)| known | held);
    let mut partial_holders = Vec::from_iter(holders.iter().filter(|(_, held)| *held != known));
    partial_holders.sort_by_key(|(peer, held)| {
        let hash = compute_rendezvous_hash(key, peer.peer_id());
        (Reverse(peer.get_availability_tier()), held.count_ones(), hash)
    });
    let can_pass_chunk = |mover: &PeerInfo, bit: ChunkBitmap| {
        let others =
            holders.iter().filter(|(it, held)| held & bit != 0 && it.peer_id() != mover.peer_id());
        let count_on_host =
            |peer: &PeerInfo| others.clone().filter(|(it, _)| it.host_id == peer.host_id).count();
        let count_in_zone = |peer: &PeerInfo| {
            others.clone().filter(|(it, _)| !it.zone.is_empty() && it.zone == peer.zone).count()
        };
        partial_holders.iter().any(|&&(receiver, held)| {
            held & bit == 0
                && receiver.get_availability_tier() <= mover.get_availability_tier()
                && count_on_host(receiver) <= count_on_host(mover)
                && count_in_zone(receiver) <= count_in_zone(mover).max(1)
                && get_free_bytes(receiver) >= segment_bytes
                && can_receive(receiver)
        })
    };
    let mover = partial_holders.iter().find(|&&&(mover, held)| {
        let mut bits =
            (0..ChunkBitmap::BITS).map(|index| held & 1 << index).filter(|bit| *bit != 0);
        bits.all(|bit| can_pass_chunk(mover, bit))
    });
    mover.map(|(peer, _)| *peer)
}
