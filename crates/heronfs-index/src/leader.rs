//! The duties of a leader during one term.

mod candidates;
mod catch_ups;
mod clock;
mod commit_quorum;
mod directory_leases;
mod disk_space;
mod followers;
mod membership;
mod name_leases;
mod proposals;
mod slow_disks;
mod three_voters;
mod transfer;

use std::collections::BTreeMap;
use std::time::Duration;

use heronfs_proto::consensus::{
    Availability, Configuration, LogPosition, MemberId, MemberState, MessageBody,
};
use heronfs_proto::index::{IndexError, IndexRequest, Query};
use heronfs_proto::{BootTime, Contact, Identity};
use raft::eraftpb::MessageType;

use self::catch_ups::CatchUps;
pub(crate) use self::catch_ups::announce_snapshot;
use self::clock::Clock;
pub(crate) use self::clock::KnownTime;
use self::commit_quorum::CommitQuorum;
use self::followers::Followers;
pub(crate) use self::followers::HEARTBEAT_INTERVAL;
use self::membership::Membership;
pub(crate) use self::proposals::Origin;
use self::proposals::Proposals;
use self::three_voters::find_blocking_voter;
pub(crate) use self::three_voters::{is_change_incomplete, list_sets_of_three};
use crate::context::{Context, Sender};
use crate::node::RaftNode;
use crate::recovery::quorum::is_counted;
use crate::snapshot::{SnapshotSender, TransferStatus};
use crate::store::PendingRead;

/// The least interval between checks for expired uploads and versions. An idle leader checks at
/// each heartbeat.
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(1);
/// How long a report of an excluded voter remains a reason to start a new generation.
const EXCLUSION_REPORT_TIMEOUT: Duration = Duration::from_secs(5);

/// The state that ends with a term as leader.
pub(crate) struct Leader {
    pub(crate) term: u64,
    pub(crate) followers: Followers,
    pub(crate) proposals: Proposals,
    pub(crate) membership: Membership,
    clock: Clock,
    commit_quorum: CommitQuorum,
    snapshots: BTreeMap<MemberId, SnapshotSender>,
    catch_ups: CatchUps,
    next_maintenance: BootTime,
    next_address_lookup: BootTime,
    next_substitute_lookup: BootTime,
    /// The index of the last maintenance entry.
    maintenance_index: u64,
    /// Whether a maintenance entry is due.
    maintenance_check: Option<PendingRead<bool>>,
    /// When a voter or an invited peer that cannot join this generation last reported.
    last_exclusion_report: Option<BootTime>,
}

impl Leader {
    pub(crate) fn new(
        now: BootTime,
        node: &RaftNode,
        known_time: Option<KnownTime>,
        lease_expiry: BootTime,
    ) -> Self {
        Self {
            term: node.raft.term,
            followers: Followers::new(now, node),
            proposals: Proposals::new(lease_expiry),
            membership: Membership::default(),
            clock: Clock::new(now, known_time),
            commit_quorum: CommitQuorum::default(),
            snapshots: BTreeMap::new(),
            catch_ups: CatchUps::default(),
            next_maintenance: now,
            next_address_lookup: now,
            next_substitute_lookup: now,
            maintenance_index: 0,
            maintenance_check: None,
            last_exclusion_report: None,
        }
    }

    pub(crate) fn resign(self, context: &mut Context) {
        self.proposals.return_queued(context);
    }

    /// Accepts a request that a voter has forwarded.
    pub(crate) fn queue_request(
        &mut self,
        context: &mut Context,
        node: &RaftNode,
        origin: Origin,
        identity: Identity,
        request: IndexRequest,
    ) {
        match request {
            _ if context.host.revoked_names.contains(&identity.name) => {
                let reason = format!("credential {:?} is revoked", identity.name);
                origin.reply(context, IndexError::Refused(reason).into())
            }
            IndexRequest::Query { query: Query::Lease(request), .. } => {
                let group = (node, &self.followers);
                self.proposals.leases.queue_request(context, group, origin, identity, request)
            }
            request => self.proposals.queue_request(context, origin, identity, request),
        }
    }

    pub(crate) fn get_known_time(&self) -> Option<KnownTime> {
        self.clock.known_time
    }

    /// Returns whether the group cannot count a new peer until a failed voter returns.
    pub(crate) fn has_blocking_voter(&self, now: BootTime, node: &RaftNode) -> bool {
        find_blocking_voter(now, node, &self.followers).is_some()
    }

    /// Returns whether only a new generation readmits a voter: a failed recovery has sealed it, or
    /// it restarted or was wiped, and a change or a commit needs it.
    pub(crate) fn has_excluded_voter(&self, now: BootTime) -> bool {
        self.last_exclusion_report.is_some_and(|time| now - time < EXCLUSION_REPORT_TIMEOUT)
    }

    /// Returns the index after which responsive members still need the log.
    pub(crate) fn get_required_index(&self, now: BootTime, node: &RaftNode) -> u64 {
        let members = node.configuration.list_members().map(|(member_id, _)| member_id);
        let get_index = |member_id| match self.snapshots.get(&member_id) {
            Some(sender) => sender.metadata.position.index,
            None => node.get_matched_index(member_id),
        };
        let live_members = members.filter(|member_id| !self.followers.is_failed(now, *member_id));
        live_members.map(get_index).min().unwrap_or(u64::MAX)
    }

    /// Handles a peer's state: starts the instance of a member, or considers a new incarnation.
    pub(crate) fn handle_state(
        &mut self,
        context: &mut Context,
        node: &RaftNode,
        sender: Sender,
        state: &MemberState,
    ) {
        let configuration = &node.configuration;
        // Neither a membership change nor a new generation could make it count.
        if state.has_failed_disk {
            return;
        }
        if state.promised > node.get_generation() {
            let peer_id = sender.contact.peer_id;
            if !configuration.has_voter_on(peer_id) && !self.membership.is_invited(peer_id) {
                // It cannot join this generation, but it may have state to delete.
                let sender = Sender { availability: Availability::Leaving, ..sender };
                self.membership.record_offer(context.now, sender, state);
            } else if !state.is_running {
                self.last_exclusion_report = Some(context.now);
            }
        } else if configuration.get_contact(sender.member_id).is_none() {
            self.membership.record_offer(context.now, sender, state);
            let is_blocked =
                is_change_incomplete(node) || self.commit_quorum.is_stalled(context.now);
            if is_blocked
                && is_counted(configuration, sender.contact)
                && (state.is_at_first_address || configuration.has_voter_on(sender.contact.peer_id))
            {
                self.last_exclusion_report = Some(context.now);
            }
        } else if !state.is_running || state.promised < node.get_generation() {
            let body = MessageBody::Join {
                member_id: sender.member_id,
                configuration: configuration.clone(),
                diverged_position: has_diverged(node, state.applied).then_some(state.applied),
                checked_position: Some(state.applied),
            };
            context.send(sender.contact, body);
            self.followers.request_heartbeat(context.now, sender.member_id);
        }
    }

    pub(crate) fn handle_configuration_change(
        &mut self,
        context: &mut Context,
        node: &RaftNode,
        previous: &Configuration,
    ) {
        let configuration = &node.configuration;
        tracing::info!(
            group = %context.group_id,
            voters = ?configuration.voters.values().map(|contact| contact.address).collect::<Vec<_>>(),
            learner_count = configuration.learners.len(),
            is_joint = !configuration.outgoing_voters.is_empty(),
            "the index group changed its members",
        );
        self.followers.update_members(context.now, node);
        self.snapshots.retain(|member_id, _| configuration.get_contact(*member_id).is_some());
        // A removed learner may be a voter's new incarnation, or may be offered again.
        for (member_id, contact) in previous.list_members() {
            if configuration.get_contact(member_id).is_none() {
                self.membership.notify_if_removed(context, configuration, contact);
            }
        }
    }

    pub(crate) fn start_snapshot(
        &mut self,
        context: &mut Context,
        node: &RaftNode,
        member_id: MemberId,
        contact: Contact,
    ) {
        if context.host.is_large(node.store()) {
            self.snapshots.remove(&member_id);
            self.catch_ups.send_start(context, node, member_id, contact);
        } else {
            self.snapshots
                .insert(member_id, SnapshotSender::new(context, node, member_id, contact));
        }
    }

    pub(crate) fn handle_snapshot_ack(
        &mut self,
        now: BootTime,
        sender: Sender,
        transfer_id: u64,
        next_sequence: u64,
    ) {
        if let Some(snapshot) = self.snapshots.get_mut(&sender.member_id) {
            snapshot.handle_ack(now, transfer_id, next_sequence);
            self.followers.record_heard(now, sender, 0);
        }
    }

    pub(crate) fn run_due_work(&mut self, context: &mut Context, node: &mut RaftNode) {
        self.followers.delay =
            context.host.round_trips.get_median_delay(context.now, &node.configuration, None);
        // A clone of this peer can replace it. Raft panics if a leader then commits an entry.
        let is_removed = node.configuration.get_contact(context.member_id).is_none();
        if is_removed || self.followers.has_lost_quorum(context, node) {
            tracing::warn!(group = %context.group_id, is_removed, "the index leader has lost its quorum");
            node.raft.become_follower(self.term, raft::INVALID_ID);
            return;
        }
        self.advance_snapshots(context, node);
        self.catch_ups.retry_replication(context, node, &mut self.followers);
        self.membership.propose_changes(context, node, &mut self.followers);
        if let Some(voter) = find_blocking_voter(context.now, node, &self.followers)
            && context.poll_interval(&mut self.next_address_lookup, HEARTBEAT_INTERVAL)
        {
            context.find_address(voter.peer_id);
        }
        // Such a change invites nobody, and a wiped voter has a new peer ID.
        if is_change_incomplete(node)
            && context.poll_interval(&mut self.next_substitute_lookup, HEARTBEAT_INTERVAL)
        {
            context.find_peers();
        }
        let was_confirmed = self.clock.is_confirmed();
        self.clock.update(context, node, &mut self.followers);
        // The first command of a new group is due as soon as it can be dated.
        if self.clock.is_confirmed() && !was_confirmed {
            (self.next_maintenance, self.maintenance_check) = (context.now, None);
        }
        self.proposals.process_pending(context, node, &mut self.followers, &mut self.clock);
        self.propose_maintenance(context, node);
        self.commit_quorum.update(context, node, &self.followers, &self.proposals);
        self.followers.send_heartbeats(context, node);
    }

    fn advance_snapshots(&mut self, context: &mut Context, node: &mut RaftNode) {
        for (member_id, mut sender) in std::mem::take(&mut self.snapshots) {
            match sender.send_pages(context) {
                TransferStatus::Running => drop(self.snapshots.insert(member_id, sender)),
                status => {
                    let is_failure = status == TransferStatus::Failed;
                    node.step_local(MessageType::MsgSnapStatus, member_id, is_failure);
                    self.followers.request_heartbeat(context.now, member_id);
                }
            }
        }
    }

    fn propose_maintenance(&mut self, context: &mut Context, node: &mut RaftNode) {
        if context.now < self.next_maintenance
            || node.store().summary().index < self.maintenance_index
            || !node.has_applied_current_term()
            || node.raft.lead_transferee.is_some()
        {
            return;
        }
        let command = self.clock.build_command(context, None);
        let Some(check) = &self.maintenance_check else {
            let is_running = self.clock.is_running();
            let check = node.store().read_state(&context.host.database, move |it, namespace| {
                // Two of three voters can commit an expiry, but they refuse the renewal that prevents it.
                Ok((is_running || !namespace.has_derived_records(it)?)
                    && namespace.is_maintenance_due(it, &command)?)
            });
            return self.maintenance_check = Some(check);
        };
        let Some(result) = check.take_value() else { return };
        self.maintenance_check = None;
        if result == Some(true) {
            self.maintenance_index = self.clock.propose_command(node, &command);
            node.raft.bcast_append();
        } else {
            self.next_maintenance = context.now + MAINTENANCE_INTERVAL;
        }
    }
}

/// Returns whether a member has applied an entry that the leader's log contradicts, which is
/// possible after a forced recovery. For an entry before the leader's log, the member gets a Raft
/// snapshot, unless an archive has that entry.
fn has_diverged(node: &RaftNode, applied: LogPosition) -> bool {
    let log = node.store().log();
    applied.index >= log.get_compacted_position().index
        && node.raft.raft_log.term(applied.index).ok() != Some(applied.term)
}
