//! The peers that could become voters: the swarm of the group's key.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use heronfs_proto::consensus::Configuration;
use heronfs_proto::ring::PeerInfo;
use heronfs_proto::{BootTime, Contact, PeerId};

use crate::context::Context;

/// The interval between refreshes of the swarm while the group needs a voter.
const URGENT_REFRESH_INTERVAL: Duration = Duration::from_secs(1);
/// The interval between refreshes otherwise. The next heartbeat triggers them.
const REFRESH_INTERVAL: Duration = Duration::from_secs(5);
/// A voter is a guest once every refresh for this long has lacked it.
const GUEST_DELAY: Duration = Duration::from_secs(10);
/// New voters come from this many peers on each side of the key, so that they stay in the swarm.
const PLACEMENT_COUNT_PER_SIDE: usize = 8;
/// Stabilities, in percent, rank equally within steps of this size.
const STABILITY_STEP: u8 = 25;

/// The leader's latest view of the swarm.
#[derive(Debug, Default)]
pub(super) struct Candidates {
    /// In clockwise order from the key.
    swarm: Vec<Arc<PeerInfo>>,
    last_request: Option<BootTime>,
    last_update: BootTime,
    /// Since when each voter has been outside the swarm.
    outside_since: BTreeMap<PeerId, BootTime>,
}

impl Candidates {
    pub(super) fn refresh(&mut self, context: &mut Context, is_urgent: bool) {
        let interval = if is_urgent { URGENT_REFRESH_INTERVAL } else { REFRESH_INTERVAL };
        let last_request = match self.last_request {
            Some(time) if context.now - time < interval => time,
            _ => {
                context.find_peers();
                *self.last_request.insert(context.now)
            }
        };
        if is_urgent {
            context.wake_at(last_request + interval);
        }
    }

    pub(super) fn update(
        &mut self,
        context: &Context,
        configuration: &Configuration,
        mut swarm: Vec<Arc<PeerInfo>>,
    ) {
        if swarm.is_empty() {
            return;
        }
        let key = context.group_id.ring_key();
        swarm.sort_by_key(|peer| key.clockwise_distance_to(peer.contact.peer_id.ring_key()));
        (self.swarm, self.last_update) = (swarm, context.now);
        let voter_ids = configuration.voters.values().map(|contact| contact.peer_id);
        let outside_ids = voter_ids.filter(|peer_id| self.get_peer(*peer_id).is_none());
        let get_start = |peer_id| self.outside_since.get(&peer_id).copied().unwrap_or(context.now);
        self.outside_since = outside_ids.map(|peer_id| (peer_id, get_start(peer_id))).collect();
    }

    /// Returns whether the view is recent enough to conclude that no candidate exists.
    pub(super) fn is_fresh(&self, now: BootTime) -> bool {
        !self.swarm.is_empty() && now - self.last_update <= 2 * URGENT_REFRESH_INTERVAL
    }

    fn get_peer(&self, peer_id: PeerId) -> Option<&Arc<PeerInfo>> {
        self.swarm.iter().find(|peer| peer.contact.peer_id == peer_id)
    }

    /// Returns whether the peer of `contact` is at another address now. If it has also lost its
    /// disk, only an invitation tells it of the group.
    pub(super) fn has_moved(&self, contact: Contact) -> bool {
        self.get_peer(contact.peer_id).is_some_and(|peer| peer.contact != contact)
    }

    pub(super) fn is_guest(&self, peer_id: PeerId) -> bool {
        self.outside_since
            .get(&peer_id)
            .is_some_and(|start| self.last_update - *start >= GUEST_DELAY)
    }

    /// Returns the best peer that satisfies `is_eligible`: on the host with the fewest of
    /// `member_ids`, then the most stable, then in the zone with the fewest, then the nearest.
    pub(super) fn select_best(
        &self,
        context: &Context,
        member_ids: &[PeerId],
        is_eligible: impl Fn(PeerId) -> bool,
    ) -> Option<&Arc<PeerInfo>> {
        let members: Vec<_> = member_ids.iter().filter_map(|id| self.get_peer(*id)).collect();
        let far_ranks =
            PLACEMENT_COUNT_PER_SIDE..self.swarm.len().saturating_sub(PLACEMENT_COUNT_PER_SIDE);
        let placed = self.swarm.iter().enumerate().filter(|(rank, _)| !far_ranks.contains(rank));
        let eligible = placed
            .map(|(_, peer)| peer)
            .filter(|peer| !peer.leaving && !peer.retiring && is_eligible(peer.contact.peer_id));
        eligible.min_by_key(|peer| {
            (
                members.iter().filter(|member| member.host_id == peer.host_id).count(),
                Reverse(peer.stability.min(99) / STABILITY_STEP),
                members.iter().filter(|member| member.zone == peer.zone).count(),
                context.group_id.ring_key().distance_to(peer.contact.peer_id.ring_key()),
            )
        })
    }
}
