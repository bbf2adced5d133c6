//! Keeps a group at its target size on live peers of its swarm.
//!
//! A peer answers an invitation with its member ID. It then becomes a learner,
//! and once it has caught up, a voter by joint consensus. One change is in the log at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use heronfs_proto::consensus::{
    AcceptedWrites, Availability, Configuration, MIN_VOTER_COUNT, MemberId, MemberState, Members,
    MessageBody, TARGET_VOTER_COUNT,
};
use heronfs_proto::ring::PeerInfo;
use heronfs_proto::{BootTime, Contact, PeerId};

use super::candidates::Candidates;
use super::followers::Followers;
use super::three_voters::{can_begin_change, is_change_incomplete};
use super::transfer::LeadershipTransfer;
use crate::context::{Context, Sender};
use crate::node::RaftNode;
use crate::recovery::quorum::{TOLERATED_DISK_COUNT, count_required_replies};

/// The time that an invited peer has to answer before the next one is invited.
const INVITATION_TIMEOUT: Duration = Duration::from_millis(500);
/// A peer is not invited again for this long.
const INVITATION_INTERVAL: Duration = Duration::from_secs(3);
/// An offer that is this old may be from an incarnation that has ended.
const OFFER_TIMEOUT: Duration = Duration::from_secs(2);
/// The largest number of offers that wait for the next change.
const MAX_OFFER_COUNT: usize = 64;
/// A learner has caught up if it has what was committed this long ago, plus two of its fsyncs.
const CATCH_UP_LAG: Duration = Duration::from_millis(250);
/// The largest number of misplaced voters that are replaced at once.
const MAX_MOVE_COUNT: usize = 2;
/// A voter without a replacement is removed after this much silence, if the others are too few for
/// a recovery. Otherwise it stays, because a larger group can recover without more of its voters.
const REMOVAL_DELAY: Duration = Duration::from_secs(20);
/// The same for a retiring voter. When many index peers are enrolled at once, the first lists of
/// candidates can lack the remaining ones.
const RETIREMENT_REMOVAL_DELAY: Duration = Duration::from_secs(3);
/// The same for a silent voter if that leaves three, which cannot readmit it once one of them has failed.
const LAST_REMOVAL_DELAY: Duration = Duration::from_secs(600);

/// The condition of a member, the most urgent to replace first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Health {
    Failed,
    Retiring,
    Leaving,
    /// It works, but is outside the swarm or has a better replacement.
    Misplaced,
    Good,
}

/// An incarnation outside the configuration that has reported its state.
#[derive(Clone, Copy, Debug)]
struct Offer {
    sender: Sender,
    time: BootTime,
    /// It stores a log or runs an instance, so it must be told if it is not needed.
    has_state: bool,
}

/// The leader's progress towards the membership that the group should have.
#[derive(Debug, Default)]
pub(crate) struct Membership {
    candidates: Candidates,
    offers: BTreeMap<PeerId, Offer>,
    /// When each peer was last invited.
    invitations: BTreeMap<PeerId, BootTime>,
    transfer: LeadershipTransfer,
    /// A recent commit index, and when it was sampled.
    catch_up_target: (u64, BootTime),
    /// The leaving voters that were told that they have no replacement.
    notified_ids: BTreeSet<MemberId>,
    /// For each leaving voter, the heartbeat round that shows which others run.
    exit_rounds: BTreeMap<MemberId, u64>,
    /// When each retiring voter was first found to have no replacement.
    unreplaced_since: BTreeMap<MemberId, BootTime>,
}

/// The members with their conditions, at one moment.
pub(super) struct MemberHealths(BTreeMap<MemberId, Health>);

impl MemberHealths {
    pub(super) fn get_health(&self, member_id: MemberId) -> Health {
        self.0[&member_id]
    }
}

fn find_member_on(members: &Members, peer_id: PeerId) -> Option<MemberId> {
    members.iter().find(|(_, contact)| contact.peer_id == peer_id).map(|(member_id, _)| *member_id)
}

impl Membership {
    pub(crate) fn update_swarm(
        &mut self,
        context: &Context,
        node: &RaftNode,
        swarm: Vec<Arc<PeerInfo>>,
    ) {
        self.candidates.update_swarm(context, &node.configuration, swarm);
    }

    pub(crate) fn record_copy(&mut self, peer_id: PeerId) {
        self.candidates.record_copy(peer_id);
    }

    pub(super) fn is_invited(&self, peer_id: PeerId) -> bool {
        self.invitations.contains_key(&peer_id)
    }

    pub(super) fn record_offer(&mut self, now: BootTime, sender: Sender, state: &MemberState) {
        if self.offers.len() < MAX_OFFER_COUNT {
            let has_state = state.applied.index > 0 || state.is_running;
            self.offers.insert(sender.contact.peer_id, Offer { sender, time: now, has_state });
        }
    }

    /// Tells `contact` that it is removed if the committed `configuration` has no member on it.
    pub(super) fn notify_if_removed(
        &self,
        context: &mut Context,
        configuration: &Configuration,
        contact: Contact,
    ) {
        if configuration.list_members().all(|(_, member)| member.peer_id != contact.peer_id) {
            context.send(contact, MessageBody::Remove { configuration: configuration.clone() });
        }
    }

    pub(super) fn propose_changes(
        &mut self,
        context: &mut Context,
        node: &mut RaftNode,
        followers: &mut Followers,
    ) {
        let now = context.now;
        if self.transfer.poll_pending(context, node)
            || node.raft.has_pending_conf()
            || !node.raft.apply_to_current_term()
        {
            return;
        }
        self.offers.retain(|_, offer| {
            now - offer.time < OFFER_TIMEOUT
                && node.configuration.get_contact(offer.sender.member_id).is_none()
        });
        let expired = self
            .invitations
            .extract_if(.., |_, time| now - *time >= INVITATION_INTERVAL + 2 * followers.delay);
        for (peer_id, _) in expired {
            if node.configuration.list_members().all(|(_, member)| member.peer_id != peer_id) {
                self.candidates.record_expired_invitation(now, peer_id);
            }
        }
        let disks =
            node.configuration.learners.keys().map(|id| followers.get_disk_state(context, *id));
        let sync_latency = disks.map(|disk| disk.get_sync_latency()).min().unwrap_or_default();
        if now - self.catch_up_target.1 >= CATCH_UP_LAG + 2 * sync_latency {
            self.catch_up_target = (node.raft.raft_log.committed, now);
        }
        self.candidates.slow_disks.compare_voters(context, &node.configuration.voters, followers);
        let healths = self.classify_members(context, node, followers);
        if self.transfer.start_if_needed(
            context,
            node,
            followers,
            &healths,
            &self.candidates.slow_disks,
        ) {
            return;
        }
        let current = &node.configuration;
        let next = if !current.outgoing_voters.is_empty() {
            let can_leave =
                current.voters.contains_key(&context.member_id) && !is_change_incomplete(node);
            can_leave.then(|| Configuration { outgoing_voters: Members::new(), ..current.clone() })
        } else {
            let can_promote = can_begin_change(now, node, followers);
            self.plan_promotion(context, node, &healths, can_promote)
                .or_else(|| self.drop_full_learners(context, node, followers))
                .or_else(|| self.plan_learners(context, node, followers, &healths))
                .or_else(|| self.plan_departures(context, node, followers, &healths, can_promote))
        };
        if let Some(next) = next {
            node.propose_configuration(next);
        }
    }

    fn classify_members(
        &self,
        context: &Context,
        node: &RaftNode,
        followers: &Followers,
    ) -> MemberHealths {
        let classify =
            |member_id, contact: Contact| match followers.get_availability(context, member_id) {
                _ if followers.is_failed(context.now, member_id) => Health::Failed,
                Availability::Retiring => Health::Retiring,
                Availability::Leaving => Health::Leaving,
                Availability::Available if self.candidates.is_misplaced(contact.peer_id) => {
                    Health::Misplaced
                }
                Availability::Available => Health::Good,
            };
        let members = node.configuration.list_members();
        MemberHealths(
            members.map(|(member_id, contact)| (member_id, classify(member_id, contact))).collect(),
        )
    }

    /// Swaps in the learners that have caught up, or else drops those that are no longer needed.
    fn plan_promotion(
        &self,
        context: &Context,
        node: &RaftNode,
        healths: &MemberHealths,
        can_promote: bool,
    ) -> Option<Configuration> {
        let current = &node.configuration;
        let target_index = self.catch_up_target.0.max(1);
        let mut next = current.clone();
        let mut unneeded_ids = Vec::new();
        for (&learner_id, &contact) in &current.learners {
            // A retiring voter that has restarted rejoins, because only a live voter can retire.
            let health = healths.get_health(learner_id);
            let is_rejoining = health == Health::Retiring && current.has_voter_on(contact.peer_id);
            if health < Health::Misplaced && !is_rejoining {
                unneeded_ids.push(learner_id);
                continue;
            }
            if !can_promote || node.get_matched_index(learner_id) < target_index {
                continue;
            }
            let is_full = next.voters.len() >= TARGET_VOTER_COUNT;
            let replaceable_ids = current.voters.iter().filter(|(id, voter)| {
                let health = healths.get_health(**id);
                let is_due = health < Health::Misplaced || (health == Health::Misplaced && is_full);
                // A learner on the voter's peer takes its place, unless that has lost its address too.
                let successor_id = find_member_on(&current.learners, voter.peer_id);
                let has_moved =
                    successor_id.is_some_and(|id| current.learners[&id].address != contact.address);
                **id != context.member_id
                    && next.voters.contains_key(id)
                    && ((voter.address == contact.address && !has_moved)
                        || (is_due && successor_id.is_none()))
            });
            // A voter whose address the learner has is gone, even if its timeout has not passed.
            let worst_id = replaceable_ids
                .min_by_key(|(id, voter)| {
                    (voter.address != contact.address, healths.get_health(**id))
                })
                .map(|(id, _)| *id);
            match find_member_on(&current.voters, contact.peer_id).or(worst_id) {
                Some(replaced_id) => drop(next.voters.remove(&replaced_id)),
                None if !is_full => {}
                None => {
                    unneeded_ids.push(learner_id);
                    continue;
                }
            }
            next.voters.insert(learner_id, contact);
            next.learners.remove(&learner_id);
        }
        if next.voters != current.voters {
            return Some(Configuration { outgoing_voters: current.voters.clone(), ..next });
        }
        next.learners.retain(|id, _| *id == context.member_id || !unneeded_ids.contains(id));
        (next != *current).then_some(next)
    }

    /// Drops the new peers that are short of space, if others can be tried. One whose disk has
    /// filled would never catch up, and no other peer would be invited.
    fn drop_full_learners(
        &mut self,
        context: &Context,
        node: &RaftNode,
        followers: &Followers,
    ) -> Option<Configuration> {
        let current = &node.configuration;
        let mut learners = current.learners.clone();
        learners.retain(|member_id, contact| {
            let is_successor = |voter: &Contact| {
                voter.peer_id == contact.peer_id || voter.address == contact.address
            };
            let accepted_writes = followers.get_disk_state(context, *member_id).accepted_writes;
            if accepted_writes > AcceptedWrites::None {
                self.candidates.renew_shortages(context.now);
            }
            if accepted_writes == AcceptedWrites::All
                || *member_id == context.member_id
                || current.voters.values().any(is_successor)
            {
                return true;
            }
            self.candidates.record_shortage(context.now, contact.peer_id);
            !self.candidates.has_alternative_with_space(current, contact.peer_id)
        });
        (learners != current.learners).then(|| Configuration { learners, ..current.clone() })
    }

    /// Adds restarted members and invited peers as learners, and invites more if needed.
    fn plan_learners(
        &mut self,
        context: &mut Context,
        node: &RaftNode,
        followers: &Followers,
        healths: &MemberHealths,
    ) -> Option<Configuration> {
        let (now, current) = (context.now, &node.configuration);
        let mut learners = current.learners.clone();
        let mut new_offers = Vec::new();
        for (peer_id, offer) in std::mem::take(&mut self.offers) {
            let Sender { member_id, contact, availability, .. } = offer.sender;
            let mut predecessors =
                current.list_members().filter(|(_, member)| member.peer_id == peer_id).peekable();
            if predecessors.peek().is_none() {
                new_offers.push(offer);
                continue;
            }
            // A live predecessor at another address means that the data directory was cloned.
            let is_restart = predecessors.all(|(id, member)| {
                id != context.member_id
                    && (member.address == contact.address || !followers.is_responsive(now, id))
            });
            if is_restart && availability != Availability::Leaving {
                learners.retain(|_, learner| learner.peer_id != peer_id);
                learners.insert(member_id, contact);
            }
        }

        let staying =
            current.voters.iter().filter(|(id, _)| healths.get_health(**id) >= Health::Misplaced);
        let mut peer_ids: Vec<_> =
            staying.chain(&learners).map(|(_, contact)| contact.peer_id).collect();
        peer_ids.sort_unstable();
        peer_ids.dedup();
        let is_movable = |id: &&MemberId| {
            **id != context.member_id && healths.get_health(**id) == Health::Misplaced
        };
        let misplaced_count = current.voters.keys().filter(is_movable).count();
        let target_count = TARGET_VOTER_COUNT + misplaced_count.min(MAX_MOVE_COUNT);
        self.candidates.request_swarm(context, peer_ids.len() < target_count);

        for Offer { sender, has_state, .. } in new_offers {
            let peer_id = sender.contact.peer_id;
            let is_selected = sender.availability == Availability::Available
                && peer_ids.len() < target_count
                && !self.candidates.has_alternative_with_space(current, peer_id)
                && (self.invitations.contains_key(&peer_id)
                    || (self.candidates.select_best(context, &[], |id| id == peer_id).is_some()
                        && self.candidates.can_replace_live_voter(peer_id)));
            if is_selected {
                learners.insert(sender.member_id, sender.contact);
                peer_ids.push(peer_id);
            } else if has_state {
                self.notify_if_removed(context, current, sender.contact);
            }
        }
        let is_candidate = |peer_id| current.list_members().all(|(_, it)| it.peer_id != peer_id);
        if peer_ids.len() >= target_count
            || !context.host.is_large(node.store())
            || self.candidates.search_copies(context, followers.delay, is_candidate)
        {
            self.invite_candidates(context, current, peer_ids, target_count);
        }
        (learners != current.learners).then(|| Configuration { learners, ..current.clone() })
    }

    /// Invites candidates until `peer_ids` and the open invitations number `target_count`.
    fn invite_candidates(
        &mut self,
        context: &mut Context,
        current: &Configuration,
        mut peer_ids: Vec<PeerId>,
        target_count: usize,
    ) {
        for (peer_id, time) in &self.invitations {
            if !peer_ids.contains(peer_id) && !context.is_due(*time + INVITATION_TIMEOUT) {
                peer_ids.push(*peer_id);
            }
        }
        while peer_ids.len() < target_count {
            let is_eligible = |id| {
                !peer_ids.contains(&id)
                    && current
                        .list_voters()
                        .all(|(_, voter)| voter.peer_id != id || self.candidates.has_moved(voter))
                    && !self.invitations.contains_key(&id)
                    && (peer_ids.len() < TARGET_VOTER_COUNT
                        || self.candidates.can_replace_live_voter(id))
            };
            let Some(peer) = self.candidates.select_invitee(context, &peer_ids, is_eligible) else {
                return;
            };
            let contact = peer.contact;
            context.send(contact, MessageBody::Invite);
            context.wake_at(context.now + INVITATION_TIMEOUT);
            self.candidates.forget_copy(contact.peer_id);
            self.invitations.insert(contact.peer_id, context.now);
            peer_ids.push(contact.peer_id);
        }
    }

    /// When no replacement exists, releases leaving voters and removes a retiring or dead one.
    fn plan_departures(
        &mut self,
        context: &mut Context,
        node: &RaftNode,
        followers: &mut Followers,
        healths: &MemberHealths,
        can_promote: bool,
    ) -> Option<Configuration> {
        let (now, current) = (context.now, &node.configuration);
        self.notified_ids.retain(|id| healths.0.get(id) == Some(&Health::Leaving));
        self.exit_rounds.retain(|id, _| healths.0.get(id) == Some(&Health::Leaving));
        self.unreplaced_since.retain(|id, _| healths.0.get(id) == Some(&Health::Retiring));
        let is_inviting = self.invitations.values().any(|time| now - *time < INVITATION_TIMEOUT);
        let has_replacement = can_promote && !current.learners.is_empty();
        if has_replacement || is_inviting || !self.candidates.is_fresh(now) {
            return None;
        }
        let is_live = |id| healths.get_health(id) != Health::Failed;
        let required_count = count_required_replies(current.voters.len(), TOLERATED_DISK_COUNT);
        // The exit of a leaving voter would end the majority, and a recovery would need the silent ones
        // too. So those are removed first. That costs no recovery a voter that it could have spared.
        let responsive_ids =
            Vec::from_iter(current.voters.keys().filter(|id| followers.is_responsive(now, **id)));
        let needs_all_voters =
            required_count == current.voters.len() && required_count > MIN_VOTER_COUNT;
        let blocks_exit = needs_all_voters
            && (MIN_VOTER_COUNT..=current.voters.len() / 2 + 1).contains(&responsive_ids.len())
            && responsive_ids.iter().any(|id| healths.get_health(**id) == Health::Leaving);
        let mut retired_ids = BTreeSet::new();
        for (member_id, contact) in &current.voters {
            if healths.get_health(*member_id) == Health::Retiring {
                let since = *self.unreplaced_since.entry(*member_id).or_insert(now);
                let is_due = context.is_due(since + RETIREMENT_REMOVAL_DELAY);
                retired_ids.extend(is_due.then_some(*member_id));
            }
            if healths.get_health(*member_id) != Health::Leaving {
                continue;
            }
            if needs_all_voters {
                let round = *self
                    .exit_rounds
                    .entry(*member_id)
                    .or_insert_with(|| followers.request_round(now));
                if blocks_exit
                    || !responsive_ids.iter().all(|id| followers.has_answered(**id, round))
                {
                    followers.retry_round(context, round);
                    continue;
                }
            }
            if self.notified_ids.insert(*member_id) {
                context.send(*contact, MessageBody::NoReplacement);
            }
        }
        let live_voters = || current.voters.iter().filter(|(id, _)| is_live(**id));
        let can_recover = live_voters().count() >= required_count;
        let is_last = current.voters.len() == MIN_VOTER_COUNT + 1;
        let delay = if is_last { LAST_REMOVAL_DELAY } else { REMOVAL_DELAY };
        let is_departing = |id, voter: &Contact| match healths.get_health(id) {
            Health::Failed => {
                blocks_exit
                    || (!can_recover && followers.measure_silence(now, id) >= delay)
                    || live_voters().any(|(_, other)| other.address == voter.address)
            }
            _ => retired_ids.contains(&id) && id != context.member_id,
        };
        // A change that one of three remaining voters misses cannot complete until that returns.
        let is_current = |id| {
            followers.is_responsive(now, id) && node.get_matched_index(id) >= self.catch_up_target.0
        };
        let departing = current.voters.iter().filter(|(id, voter)| is_departing(**id, voter));
        let mut changes = departing.map(|(id, _)| {
            let mut next =
                Configuration { outgoing_voters: current.voters.clone(), ..current.clone() };
            next.voters.remove(id);
            next
        });
        changes.find(|next| {
            next.voters.keys().filter(|id| is_current(**id)).count() >= MIN_VOTER_COUNT
                && next.has_quorum(is_live)
        })
    }
}
