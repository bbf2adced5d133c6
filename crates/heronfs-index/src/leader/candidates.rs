//! The peers that could become voters: the swarm of the group's key.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use heronfs_proto::consensus::{
    Configuration, MessageBody, TARGET_VOTER_COUNT, VoterRank, can_become_voter,
};
use heronfs_proto::ring::PeerInfo;
use heronfs_proto::{BootTime, Contact, PeerId};

use super::slow_disks::SlowDisks;
use crate::context::Context;

/// The interval between refreshes of the swarm while the group needs a voter.
const URGENT_REFRESH_INTERVAL: Duration = Duration::from_secs(1);
/// The interval between refreshes otherwise. The next heartbeat triggers them.
const REFRESH_INTERVAL: Duration = Duration::from_secs(5);
/// A voter is a guest once every refresh for this long has lacked it.
const GUEST_DELAY: Duration = Duration::from_secs(10);
/// A voter is replaced by a better peer once every refresh for this long has found one.
const IMPROVEMENT_DELAY: Duration = Duration::from_secs(20);
/// The time that the swarm has to say which peers have kept a copy, and for how long that is valid.
const COPY_SEARCH_DELAY: Duration = Duration::from_millis(100);
const COPY_SEARCH_TIMEOUT: Duration = Duration::from_secs(10);
/// A learner that was short of space is the last choice for this long.
const SHORTAGE_RETENTION: Duration = Duration::from_secs(600);
/// A peer whose invitation has expired displaces no learner that is short of space for this long.
const EXPIRED_INVITATION_RETENTION: Duration = Duration::from_secs(30);

/// A peer that would spread the group over more hosts or zones than a voter, or has a better tier or disk.
#[derive(Clone, Copy, Debug)]
struct Improvement {
    voter_id: PeerId,
    replacement_id: PeerId,
    since: BootTime,
}

/// The leader's latest view of the swarm.
#[derive(Debug, Default)]
pub(super) struct Candidates {
    swarm: Vec<Arc<PeerInfo>>,
    last_request: Option<BootTime>,
    last_update: BootTime,
    /// Since when each voter has been outside the swarm.
    outside_since: BTreeMap<PeerId, BootTime>,
    improvement: Option<Improvement>,
    /// The start of the latest search for copies, and the peers that have one.
    copy_search: Option<(BootTime, BTreeSet<PeerId>)>,
    /// When each peer was last a learner that was short of space.
    shortage_times: BTreeMap<PeerId, BootTime>,
    /// When an invitation of each peer last expired.
    expiry_times: BTreeMap<PeerId, BootTime>,
    pub(super) slow_disks: SlowDisks,
}

impl Candidates {
    pub(super) fn request_swarm(&mut self, context: &mut Context, is_urgent: bool) {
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

    pub(super) fn update_swarm(
        &mut self,
        context: &Context,
        configuration: &Configuration,
        swarm: Vec<Arc<PeerInfo>>,
    ) {
        if swarm.is_empty() {
            return;
        }
        (self.swarm, self.last_update) = (swarm, context.now);
        self.shortage_times.retain(|_, time| context.now - *time < SHORTAGE_RETENTION);
        self.expiry_times.retain(|_, time| context.now - *time < EXPIRED_INVITATION_RETENTION);
        let voter_ids = configuration.voters.values().map(|contact| contact.peer_id);
        let outside_ids = voter_ids.filter(|peer_id| self.get_peer(*peer_id).is_none());
        let get_start = |peer_id| self.outside_since.get(&peer_id).copied().unwrap_or(context.now);
        self.outside_since = outside_ids.map(|peer_id| (peer_id, get_start(peer_id))).collect();
        self.improvement = self.find_improvement(context, configuration);
    }

    /// Returns the worst voter that has a better replacement, in a group that needs no other change.
    fn find_improvement(
        &self,
        context: &Context,
        configuration: &Configuration,
    ) -> Option<Improvement> {
        if configuration.voters.len() < TARGET_VOTER_COUNT || !self.outside_since.is_empty() {
            return None;
        }
        let voter_ids: Vec<_> = configuration.voters.values().map(|voter| voter.peer_id).collect();
        let improvements = voter_ids.iter().filter_map(|&voter_id| {
            let rank = self.rank_peer(context, &voter_ids, self.get_peer(voter_id)?);
            if !rank.is_improvable() {
                return None;
            }
            let other_ids: Vec<_> =
                voter_ids.iter().copied().filter(|id| *id != voter_id).collect();
            let best = self.select_best(context, &other_ids, |id| !voter_ids.contains(&id))?;
            let is_better = self.rank_peer(context, &other_ids, best).is_improvement_over(&rank);
            is_better.then_some((rank, voter_id, best.peer_id()))
        });
        let (_, voter_id, replacement_id) = improvements.max()?;
        let previous = self.improvement.filter(|previous| previous.voter_id == voter_id);
        Some(Improvement {
            voter_id,
            replacement_id,
            since: previous.map_or(context.now, |it| it.since),
        })
    }

    fn get_due_improvement(&self) -> Option<Improvement> {
        self.improvement.filter(|it| self.last_update - it.since >= IMPROVEMENT_DELAY)
    }

    /// Returns whether `peer_id` may replace a voter that works. Any other peer than the chosen one
    /// might be no better, and would be replaced in turn.
    pub(super) fn can_replace_live_voter(&self, peer_id: PeerId) -> bool {
        self.get_due_improvement().is_none_or(|it| it.replacement_id == peer_id)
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

    /// Returns whether the voter on `peer_id` is outside the swarm, or has a better replacement.
    pub(super) fn is_misplaced(&self, peer_id: PeerId) -> bool {
        self.get_due_improvement().is_some_and(|it| it.voter_id == peer_id)
            || self
                .outside_since
                .get(&peer_id)
                .is_some_and(|start| self.last_update - *start >= GUEST_DELAY)
    }

    pub(super) fn record_shortage(&mut self, now: BootTime, peer_id: PeerId) {
        self.shortage_times.insert(peer_id, now);
    }

    pub(super) fn record_expired_invitation(&mut self, now: BootTime, peer_id: PeerId) {
        self.expiry_times.insert(peer_id, now);
    }

    /// Restarts [`SHORTAGE_RETENTION`] and [`EXPIRED_INVITATION_RETENTION`] for every peer, so that none
    /// displaces a learner in a long transfer.
    pub(super) fn renew_shortages(&mut self, now: BootTime) {
        let times = self.shortage_times.values_mut().chain(self.expiry_times.values_mut());
        times.for_each(|time| *time = now);
    }

    /// Returns whether `peer_id` was recently a learner that was short of space, and a peer outside
    /// `configuration` has neither been one nor let an invitation expire.
    pub(super) fn has_alternative_with_space(
        &self,
        configuration: &Configuration,
        peer_id: PeerId,
    ) -> bool {
        let is_alternative = |peer: &Arc<PeerInfo>| {
            can_become_voter(peer)
                && !self.shortage_times.contains_key(&peer.peer_id())
                && !self.expiry_times.contains_key(&peer.peer_id())
                && configuration.list_members().all(|(_, it)| it.peer_id != peer.peer_id())
        };
        self.shortage_times.contains_key(&peer_id) && self.swarm.iter().any(is_alternative)
    }

    fn rank_peer(&self, context: &Context, member_ids: &[PeerId], peer: &PeerInfo) -> VoterRank {
        let mut rank = VoterRank::new(context.group_id.ring_key(), &self.swarm, member_ids, peer);
        rank.is_slow = self.slow_disks.is_slow(peer.peer_id());
        rank
    }

    /// Asks the eligible peers whether they have kept a copy. Returns whether they have had time to answer.
    pub(super) fn search_copies(
        &mut self,
        context: &mut Context,
        delay: Duration,
        is_eligible: impl Fn(PeerId) -> bool,
    ) -> bool {
        self.copy_search
            .take_if(|(start, _)| context.now - *start >= COPY_SEARCH_TIMEOUT + 2 * delay);
        if self.copy_search.is_none() {
            for peer in self.swarm.iter().filter(|peer| is_eligible(peer.peer_id())) {
                context.send(peer.contact, MessageBody::FindCopy);
                self.copy_search = Some((context.now, BTreeSet::new()));
            }
        }
        self.copy_search
            .as_ref()
            .is_none_or(|(start, _)| context.is_due(*start + COPY_SEARCH_DELAY + delay))
    }

    pub(super) fn record_copy(&mut self, peer_id: PeerId) {
        if let Some((_, peer_ids)) = &mut self.copy_search {
            peer_ids.insert(peer_id);
        }
    }

    /// A peer that does not accept its invitation must not keep the others from getting one.
    pub(super) fn forget_copy(&mut self, peer_id: PeerId) {
        if let Some((_, peer_ids)) = &mut self.copy_search {
            peer_ids.remove(&peer_id);
        }
    }

    /// Like [`Self::select_best`], but prefers a peer with a copy unless that would soon be replaced.
    /// Peers whose invitations have expired come last, the earliest first, so that each gets a turn.
    pub(super) fn select_invitee(
        &self,
        context: &Context,
        member_ids: &[PeerId],
        is_eligible: impl Fn(PeerId) -> bool,
    ) -> Option<&Arc<PeerInfo>> {
        let peer_ids = self.swarm.iter().filter(|it| can_become_voter(it)).map(|it| it.peer_id());
        let first_expiry =
            peer_ids.filter(|id| is_eligible(*id)).map(|id| self.expiry_times.get(&id)).min()?;
        let is_eligible = |id| is_eligible(id) && self.expiry_times.get(&id) == first_expiry;
        let best = self.select_best(context, member_ids, is_eligible)?;
        let has_copy = |id| self.copy_search.as_ref().is_some_and(|(_, ids)| ids.contains(&id));
        let holder = self.select_best(context, member_ids, |id| is_eligible(id) && has_copy(id));
        let was_short = |peer: &PeerInfo| self.shortage_times.contains_key(&peer.peer_id());
        let best_rank = self.rank_peer(context, member_ids, best);
        let is_adequate = |holder: &&Arc<PeerInfo>| {
            was_short(holder) <= was_short(best)
                && !best_rank.is_improvement_over(&self.rank_peer(context, member_ids, holder))
        };
        holder.filter(is_adequate).or(Some(best))
    }

    /// Returns the peer that satisfies `is_eligible` and best complements `member_ids`.
    pub(super) fn select_best(
        &self,
        context: &Context,
        member_ids: &[PeerId],
        is_eligible: impl Fn(PeerId) -> bool,
    ) -> Option<&Arc<PeerInfo>> {
        let eligible =
            self.swarm.iter().filter(|peer| can_become_voter(peer) && is_eligible(peer.peer_id()));
        eligible.min_by_key(|peer| {
            (
                self.shortage_times.contains_key(&peer.peer_id()),
                self.rank_peer(context, member_ids, peer),
            )
        })
    }
}
