//! A running member of one generation: it moves messages and entries through its Raft node.

use std::time::Duration;

use heronfs_proto::consensus::{
    CatchUpMessage, Configuration, MemberId, MemberState, MessageBody, RaftMessage,
    RaftMessageKind, SnapshotPage,
};
use heronfs_proto::index::LEASE_SESSION_TIMEOUT;
use heronfs_proto::{BootTime, Contact, PeerId};
use raft::eraftpb::MessageType;

use crate::acknowledgement::Acknowledgements;
use crate::catch_up::{CatchUp, Source};
use crate::context::{Context, Sender};
use crate::database::StorageResult;
use crate::election::LeaderMonitor;
use crate::election::takeover::{Takeover, build_probe, is_voter_without_leader};
use crate::leader::{KnownTime, Leader, announce_snapshot};
use crate::node::RaftNode;
use crate::raft_codec::{from_raft_message, to_raft_message};
use crate::snapshot::SnapshotReceiver;
use crate::store::{IDLE_RETAINED_BYTES, RETAINED_BYTES, Retention, Store};

/// One transaction applies at most this many entries, so that messages are not delayed for long.
const MAX_APPLY_COUNT: usize = 256;
/// A follower without requests waits this long before it applies commands. A transaction costs more
/// than its commands, and delays the replies that the leader's next round needs.
const APPLY_DELAY: Duration = Duration::from_millis(20);
/// It does not wait with this many entries, whose transaction would delay a reply for longer.
const MAX_DELAYED_COUNT: u64 = 16;

/// A group is idle, and keeps less of its log, after this long without a new entry.
const IDLE_DELAY: Duration = Duration::from_secs(10);

/// A Raft node and the state of its current role.
pub(crate) struct Instance {
    pub(crate) node: RaftNode,
    pub(crate) monitor: LeaderMonitor,
    takeover: Takeover,
    /// Present while the node is the leader.
    pub(crate) leader: Option<Box<Leader>>,
    /// Only one of these two uses the spare slot.
    snapshot_receiver: SnapshotReceiver,
    catch_up: Option<Box<CatchUp>>,
    source: Source,
    acknowledgements: Acknowledgements,
    /// The group's time according to the last leader, for this member's next term as leader.
    known_time: Option<KnownTime>,
    /// No directory lease for which this member has answered a leader is used after this time.
    pub(crate) lease_expiry: BootTime,
    last_append: BootTime,
    /// Present while committed entries wait for [`APPLY_DELAY`].
    apply_deadline: Option<BootTime>,
}

impl Instance {
    /// Starts a follower. The caller has raised the seal of `store` to the new generation.
    pub(crate) fn new(
        context: &Context,
        store: Store,
        configuration: Configuration,
    ) -> StorageResult<Self> {
        Ok(Self {
            node: RaftNode::new(context.member_id, store, configuration)?,
            monitor: LeaderMonitor::new(context.now),
            takeover: Takeover::default(),
            leader: None,
            snapshot_receiver: SnapshotReceiver::default(),
            catch_up: None,
            source: Source::default(),
            acknowledgements: Acknowledgements::default(),
            known_time: None,
            lease_expiry: BootTime::ZERO,
            last_append: context.now,
            apply_deadline: None,
        })
    }

    /// Ends the instance for good.
    pub(crate) fn stop(self, context: &mut Context) -> Store {
        if let Some(leader) = self.leader {
            leader.resign(context);
        }
        self.node.into_store()
    }

    /// Returns the leader, unless it is unknown or suspected.
    pub(crate) fn get_leader(&self, now: BootTime) -> Option<Contact> {
        self.node
            .get_leader_contact()
            .filter(|_| self.node.is_leader() || !self.monitor.is_leader_suspected(now))
    }

    /// Returns the entry that a tentative read waits for, or `None` if this member is not a voter
    /// that has caught up. Only the entries that [`APPLY_DELAY`] holds back are worth waiting for.
    pub(crate) fn get_tentative_read_index(&self) -> Option<u64> {
        let RaftNode { raft, configuration, .. } = &self.node;
        let applied_index = self.node.get_applied_index();
        (configuration.is_voter(MemberId(raft.id)) && applied_index >= configuration.position.index)
            .then(|| raft.raft_log.committed.min(applied_index + MAX_DELAYED_COUNT))
    }

    /// Returns how much longer than usual the leader needs for one round trip.
    pub(crate) fn get_delay(&self) -> Duration {
        self.leader.as_ref().map_or(self.monitor.leader_delay, |leader| leader.followers.delay)
    }

    pub(crate) fn uses_spare_slot(&self) -> bool {
        self.catch_up.is_some() || self.snapshot_receiver.is_importing()
    }

    /// Returns whether `peer_id` hosts the leader and is not this peer.
    pub(crate) fn is_following(&self, peer_id: PeerId) -> bool {
        let contact = self.node.get_leader_contact();
        !self.node.is_leader() && contact.is_some_and(|contact| contact.peer_id == peer_id)
    }

    pub(crate) fn handle_down_hint(&mut self, now: BootTime, peer_id: PeerId) {
        if self.is_following(peer_id) {
            self.monitor.handle_down_hint(now);
        } else if let Some(leader) = &mut self.leader {
            leader.followers.handle_down_hint(now, peer_id);
        }
    }

    /// Handles a poll, or else an answer, from a voter that the leader may not reach.
    pub(crate) fn consider_takeover(
        &mut self,
        context: &mut Context,
        sender: Sender,
        state: &MemberState,
        is_poll: bool,
    ) {
        let leader = self.get_leader(context.now).filter(|_| self.leader.is_none());
        if leader.is_none_or(|leader| leader.peer_id == sender.contact.peer_id)
            || !is_voter_without_leader(&self.node, sender, state)
        {
            return;
        }
        if is_poll {
            context.send(sender.contact, build_probe(&self.node));
        } else {
            self.takeover.record_answer(context, &mut self.node);
        }
    }

    /// Excludes `duration`, in which this peer did not run, from every silence.
    pub(crate) fn skip_pause(&mut self, now: BootTime, duration: Duration) {
        self.monitor.skip_pause(now, duration);
        if let Some(leader) = &mut self.leader {
            leader.followers.skip_pause(now, duration);
        }
    }

    pub(crate) fn handle_raft_message(
        &mut self,
        context: &mut Context,
        sender: Sender,
        message: RaftMessage,
    ) {
        let (kind, term, round) = (message.kind, message.term, message.round);
        let known_time = message.group_time.map(|time| KnownTime { time, known_at: context.now });
        if let Some(remainder) = message.lease_remainder {
            let expiry = context.now + remainder.min(LEASE_SESSION_TIMEOUT);
            self.lease_expiry = self.lease_expiry.max(expiry);
        }
        if kind == RaftMessageKind::PreVote && self.get_leader(context.now).is_some() {
            // The candidate's question is a reason to verify that the leader is alive.
            if self.leader.is_none() {
                self.monitor.handle_suspicion(context.now);
                self.monitor.probe_follower(context, sender.contact);
            }
            return;
        }
        if (kind == RaftMessageKind::TimeoutNow && !self.node.can_campaign())
            || (matches!(kind, RaftMessageKind::PreVote | RaftMessageKind::Vote)
                && !self.node.can_vote())
            || self.is_acknowledgement_beyond_log(&message)
            || (kind == RaftMessageKind::Append && self.has_apply_backlog())
        {
            return;
        }
        self.node.remember_contact(sender.member_id, sender.contact);
        self.node.step(to_raft_message(sender.member_id, message));
        self.update_role(context);
        if term != self.node.raft.term {
            return;
        }
        match (kind, &mut self.leader) {
            (RaftMessageKind::Append | RaftMessageKind::Heartbeat, None) => {
                self.monitor.record_heard(context.now, sender.member_id);
                self.known_time = known_time.or(self.known_time);
            }
            (
                RaftMessageKind::AppendResponse | RaftMessageKind::HeartbeatResponse,
                Some(leader),
            ) => {
                leader.followers.record_heard(context.now, sender, round);
            }
            (RaftMessageKind::TimeoutNow, None) => self.monitor.defer_campaign(context),
            _ => {}
        }
    }

    pub(crate) fn handle_snapshot_page(
        &mut self,
        context: &mut Context,
        sender: Sender,
        page: SnapshotPage,
    ) -> StorageResult {
        if (self.node.raft.term, self.node.raft.leader_id) != (page.term, sender.member_id.0) {
            return Ok(());
        }
        self.monitor.record_heard(context.now, sender.member_id);
        self.catch_up = None;
        self.snapshot_receiver.handle_page(context, &mut self.node, sender, page)
    }

    pub(crate) fn handle_catch_up(
        &mut self,
        context: &mut Context,
        sender: Sender,
        message: CatchUpMessage,
    ) -> StorageResult {
        match message {
            CatchUpMessage::RequestSnapshot => {
                announce_snapshot(context, &self.node, sender.member_id)
            }
            CatchUpMessage::Start { member_id, .. } => {
                if (member_id, sender.member_id.0) != (context.member_id, self.node.raft.leader_id)
                {
                    return Ok(());
                }
                self.snapshot_receiver = SnapshotReceiver::default();
                self.catch_up.get_or_insert_with(|| Box::new(CatchUp::new(context.now)));
            }
            _ => self.source.handle_message(context, &self.node, sender, &message),
        }
        let Some(catch_up) = &mut self.catch_up else { return Ok(()) };
        catch_up.handle_message(context, &mut self.node, sender, message)
    }

    /// Returns whether a follower's jobs are so far behind that further entries would exhaust its
    /// memory. It needs no message to end that state.
    fn has_apply_backlog(&self) -> bool {
        self.leader.is_none()
            && self.node.store().log().exceeds_follower_limit()
            && self.node.get_applied_index() < self.node.raft.raft_log.committed
    }

    /// Raft would count such a follower as a copy of entries that it has never received.
    fn is_acknowledgement_beyond_log(&self, message: &RaftMessage) -> bool {
        message.kind == RaftMessageKind::AppendResponse
            && !message.reject
            && message.index > self.node.raft.raft_log.last_index()
    }

    /// Creates or ends the leader's state after Raft has changed role or term.
    pub(crate) fn update_role(&mut self, context: &mut Context) {
        let leading_term = self.node.is_leader().then_some(self.node.raft.term);
        if let Some(leader) = self.leader.take_if(|leader| Some(leader.term) != leading_term) {
            self.lease_expiry = self.lease_expiry.max(leader.proposals.leases.get_expiry());
            leader.resign(context);
            self.monitor = LeaderMonitor::new(context.now);
        }
        if let Some(term) = leading_term
            && self.leader.is_none()
        {
            tracing::info!(group = %context.group_id, term, "this peer leads the index group");
            (self.catch_up, context.host.has_led) = (None, true);
            let leader = Leader::new(context.now, &self.node, self.known_time, self.lease_expiry);
            self.leader = Some(Box::new(leader));
        }
    }

    /// Does the work that is due. `needs_leader` says that this member waits for the leader, and
    /// `has_reads` that queries wait for its state.
    pub(crate) fn run_due_work(
        &mut self,
        context: &mut Context,
        needs_leader: bool,
        has_reads: bool,
    ) -> StorageResult {
        self.store_entries(context)?;
        self.node.update_own_progress();
        if !self.node.store().is_applying() && (has_reads || !self.delay_apply(context)) {
            self.apply_deadline = None;
            self.apply_committed_entries(context)?;
        }
        match &mut self.leader {
            Some(leader) => {
                self.takeover.check_success(&self.node);
                leader.run_due_work(context, &mut self.node);
                self.known_time = leader.get_known_time();
            }
            None => self.monitor.check_leader(context, &mut self.node, needs_leader),
        }
        self.update_role(context);
        self.snapshot_receiver.acknowledge_pages(context, &mut self.node)?;
        if let Some(catch_up) = &mut self.catch_up
            && catch_up.run_due_work(context, &mut self.node)?
        {
            self.catch_up = None;
        }
        self.store_entries(context)?;
        self.source.run_due_work(context, &mut self.node)?;
        self.compact_log(context)?;
        self.send_messages(context);
        Ok(())
    }

    fn store_entries(&mut self, context: &mut Context) -> StorageResult {
        if self.node.raft.raft_log.unstable_entries().is_empty() {
            return Ok(());
        }
        self.last_append = context.now;
        self.node.store_entries(&context.host.database)
    }

    fn compact_log(&mut self, context: &Context) -> StorageResult {
        let (now, leader) = (context.now, self.leader.as_ref());
        let is_idle = now - self.last_append >= IDLE_DELAY;
        let retention = Retention {
            required_index: leader.map_or(u64::MAX, |it| it.get_required_index(now, &self.node)),
            entry_count: context.host.limits.retained_entry_count,
            byte_count: if is_idle { IDLE_RETAINED_BYTES } else { RETAINED_BYTES },
        };
        self.node.store_mut().compact_log(&context.host.database, retention)
    }

    /// Returns whether the committed entries wait for further ones, and registers their deadline.
    fn delay_apply(&mut self, context: &mut Context) -> bool {
        let (applied_index, log) = (self.node.get_applied_index(), self.node.store().log());
        let commit_index = self.node.raft.raft_log.committed;
        let is_command = |index| log.get_entry(index).is_some_and(|entry| !entry.is_configuration);
        self.leader.is_none()
            && (1..MAX_DELAYED_COUNT).contains(&commit_index.saturating_sub(applied_index))
            && (applied_index + 1..=commit_index).all(is_command)
            && !context.is_due(*self.apply_deadline.get_or_insert(context.now + APPLY_DELAY))
    }

    fn apply_committed_entries(&mut self, context: &mut Context) -> StorageResult {
        let (mut byte_count, max_bytes) = (0, context.host.database.get_apply_limit());
        let is_within_limit = |index: &u64| {
            let is_within_limit = byte_count < max_bytes;
            byte_count +=
                self.node.store().log().get_entry(*index).map_or(0, |entry| entry.data.len());
            is_within_limit
        };
        let max_index =
            self.node.raft.raft_log.committed.min(self.source.get_apply_limit(&self.node));
        let indexes = self.node.get_applied_index() + 1..=max_index;
        let Some(last_index) = indexes.take(MAX_APPLY_COUNT).take_while(is_within_limit).last()
        else {
            return Ok(());
        };
        for next in self.node.store_mut().apply(&context.host.database, last_index)? {
            if self.node.store().has_forgotten_voter(&next, context.local.peer_id) {
                context.host.history.record_old_disk(context.now);
            }
            if let Some(previous) = self.node.apply_configuration(next)?
                && let Some(leader) = &mut self.leader
            {
                leader.handle_configuration_change(context, &self.node, &previous);
            }
        }
        self.node.raft.commit_apply(last_index);
        Ok(())
    }

    fn send_messages(&mut self, context: &mut Context) {
        let mut messages = std::mem::take(&mut self.node.raft.msgs);
        let durable_index = self.node.store().durability.log_index;
        self.acknowledgements.limit_messages(&mut messages, self.node.raft.term, durable_index);
        let leader_expiry = self.leader.as_ref().map(|it| it.proposals.leases.get_expiry());
        for message in messages {
            let member_id = MemberId(message.to);
            let Some(contact) = self.node.get_contact(member_id) else { continue };
            match (message.msg_type, &mut self.leader) {
                (MessageType::MsgSnapshot, Some(leader)) => {
                    leader.start_snapshot(context, &self.node, member_id, contact);
                }
                (MessageType::MsgAppend | MessageType::MsgHeartbeat, Some(leader)) => {
                    leader.followers.record_sent(context, member_id);
                }
                (
                    MessageType::MsgRequestPreVoteResponse | MessageType::MsgRequestVoteResponse,
                    _,
                ) if !message.reject => {
                    self.monitor.defer_campaign(context);
                }
                _ => {}
            }
            // An earlier incarnation of this peer is known to be dead.
            if contact.peer_id != context.local.peer_id
                && let Some(mut message) = from_raft_message(&message)
            {
                if message.kind == RaftMessageKind::Heartbeat {
                    message.group_time = self.known_time.map(|time| time.extrapolate(context.now));
                }
                // In the other responses, each round trip would extend the leader's own time.
                let is_vote = message.kind == RaftMessageKind::VoteResponse;
                let expiry = leader_expiry.or(is_vote.then_some(self.lease_expiry));
                message.lease_remainder =
                    expiry.filter(|expiry| context.now < *expiry).map(|it| it - context.now);
                context.send(contact, MessageBody::Raft(message));
            }
        }
    }
}
