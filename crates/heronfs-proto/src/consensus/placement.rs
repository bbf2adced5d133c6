//! The order in which peers become voters, for the founders of a group and for its leader.

use std::cmp::Reverse;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;

use crate::admin::PeerSummary;
use crate::ring::PeerInfo;
use crate::{Contact, Incarnation, PeerId, RingKey};

/// Voters preferably are among this many peers on each side of the key, so that they stay in its swarm.
const CANDIDATE_COUNT_PER_SIDE: usize = 8;
/// Uptimes, in percent, rank equally within steps of this size.
const UPTIME_PERCENT_STEP: u8 = 25;

/// How well a peer complements the other voters. The least rank is the best.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct VoterRank {
    /// The number of other voters on its host, and in its zone beyond the first. A group of 9
    /// recovers from a power cut without 2 voters.
    pub shared_counts: (usize, usize),
    /// It is so far from the key that a few joins would move it out of the swarm.
    is_near_swarm_end: bool,
    min_hourly_uptime_percent: Reverse<u8>,
    /// Its disk is known to be slow or full.
    pub is_slow: bool,
    zone_voter_count: usize,
    distance: u64,
}

impl VoterRank {
    /// Ranks `peer` for the group `key`, whose swarm is `swarm` and whose voters are `voter_ids`.
    pub fn new(
        key: RingKey,
        swarm: &[Arc<PeerInfo>],
        voter_ids: &[PeerId],
        peer: &PeerInfo,
    ) -> Self {
        let voters = swarm.iter().filter(|member| voter_ids.contains(&member.peer_id()));
        let others = voters.filter(|voter| voter.peer_id() != peer.peer_id());
        let host_voter_count = others.clone().filter(|voter| voter.host_id == peer.host_id).count();
        let zone_voter_count = others.filter(|voter| voter.zone == peer.zone).count();
        let get_offset = |peer: &PeerInfo| key.clockwise_distance_to(peer.peer_id().ring_key());
        let index = swarm.iter().filter(|other| get_offset(other) < get_offset(peer)).count();
        Self {
            shared_counts: (host_voter_count, zone_voter_count.saturating_sub(1)),
            is_near_swarm_end: index >= CANDIDATE_COUNT_PER_SIDE
                && index + CANDIDATE_COUNT_PER_SIDE < swarm.len(),
            min_hourly_uptime_percent: Reverse(
                peer.min_hourly_uptime_percent.min(99) / UPTIME_PERCENT_STEP,
            ),
            is_slow: false,
            zone_voter_count,
            distance: key.distance_to(peer.peer_id().ring_key()),
        }
    }
}

/// Returns the best `max_count` voters for the new group `key` among the members of its swarm, in order.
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
            min_hourly_uptime_percent: if summary.is_stable { 100 } else { 0 },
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
    peer.has_counted_copies() && !peer.retiring
}
