//! One index group on one peer, whether or not the peer currently takes part in Raft.

mod administration;
mod backup;
mod deletion;
mod growth;
mod kept_copy;
mod lifecycle;
mod messages;

use std::sync::Arc;
use std::time::Duration;

use heronfs_proto::consensus::{
    Availability, Configuration, GroupResponse, MemberId, MemberState, MessageBody,
};
use heronfs_proto::control::Response;
use heronfs_proto::index::{IndexError, IndexRequest};
use heronfs_proto::ring::PeerInfo;
use heronfs_proto::{BootTime, Contact, Identity, PeerId, Revocations, VolumeId};

use self::administration::PendingFounderReservation;
use self::backup::Transfer;
use self::growth::Growth;
use crate::context::{Context, Host, Sender};
use crate::database::StorageResult;
use crate::history::EarlyPoll;
use crate::instance::Instance;
use crate::leader::is_change_incomplete;
use crate::recovery::Recovery;
use crate::recovery::quorum::is_counted;
use crate::requests::{Caller, Requests};
use crate::store::{Applied, Store};
use crate::{HostedGroup, IndexOutput, ReplyToken};

/// How long a running member leaves the search for a leader to an ordinary election.
const ELECTION_ALLOWANCE: Duration = Duration::from_millis(750);
/// A leaving peer stops waiting for a group that has had no leader for this long.
const HANDOVER_LEADERLESS_TIMEOUT: Duration = Duration::from_millis(750);
/// A timer that is this late means that the peer was paused or blocked.
const PAUSE_THRESHOLD: Duration = Duration::from_millis(100);

/// A peer's part in one group.
pub(crate) struct Group {
    pub(crate) id: VolumeId,
    pub(crate) member_id: MemberId,
    /// The next time at which [`Self::run_due_work`] is due. The service maintains it.
    pub(crate) deadline: Option<BootTime>,
    /// When the group last received a message, or else when it was created.
    pub(crate) last_message: BootTime,
    /// Whether a leaving peer still has to wait for this group.
    pub(crate) is_handover_pending: bool,
    /// The store while no instance runs; an instance owns it otherwise.
    idle_store: Store,
    instance: Option<Instance>,
    /// Present while the member has a log and needs a leader or a new generation.
    recovery: Option<Recovery>,
    requests: Requests,
    /// The proposer to which this incarnation made its latest promise.
    sealed_by: Option<MemberId>,
    /// The `Seal` whose answer waits for a sync: its sender, and whether it is a confirmation.
    unanswered_seal: Option<(Sender, bool)>,
    /// Present while a recovery polls this peer that has done so since before the peer caught up.
    early_poll: Option<EarlyPoll>,
    reservations: Vec<PendingFounderReservation>,
    transfer: Option<Transfer>,
    has_no_replacement: bool,
    last_deletion_check: BootTime,
    next_copy_check: BootTime,
    published_revocations: Revocations,
    growth: Growth,
    /// The last status that was output.
    hosting: Option<HostedGroup>,
}

impl Group {
    /// Creates a new incarnation with the state in `store`.
    pub(crate) fn new(host: &mut Host, store: Store) -> Self {
        Self {
            id: store.record().group_id,
            member_id: host.generate_member_id(),
            deadline: None,
            last_message: host.now,
            is_handover_pending: false,
            idle_store: store,
            instance: None,
            recovery: None,
            requests: Requests::default(),
            sealed_by: None,
            unanswered_seal: None,
            early_poll: None,
            reservations: Vec::new(),
            transfer: None,
            has_no_replacement: false,
            last_deletion_check: host.now,
            next_copy_check: host.now,
            published_revocations: Revocations::default(),
            growth: Growth::default(),
            hosting: None,
        }
    }

    pub(crate) fn create_context<'a>(&self, host: &'a mut Host) -> Context<'a> {
        let mut context = Context::new(host, self.id, self.member_id);
        context.epochs = self.store().epochs().to_vec();
        context.ancestry = self.store().ancestry().clone();
        let spare_bytes = context.host.disk.spare_bytes.unwrap_or(u64::MAX);
        context.exceeds_disk_share = self.growth.exceeds_share(context.now, spare_bytes);
        context
    }

    /// Answers everything that is pending, before the group is dropped.
    pub(crate) fn shut_down(&mut self, host: &mut Host, reason: &str) {
        self.requests.fail_all(host, reason);
        self.reservations.drain(..).for_each(|reservation| reservation.send_failure(host, reason));
        self.end_transfer(host, reason);
        if let Some(recovery) = self.recovery.take() {
            recovery.finish(host, GroupResponse::Unavailable(reason.to_owned()));
        }
        self.set_hosting(host, None);
    }

    pub(crate) fn store(&self) -> &Store {
        self.instance.as_ref().map_or(&self.idle_store, |instance| instance.node.store())
    }

    pub(crate) fn store_mut(&mut self) -> &mut Store {
        self.instance.as_mut().map_or(&mut self.idle_store, |instance| instance.node.store_mut())
    }

    /// Returns whether the peer neither has a log nor is about to receive one.
    pub(crate) fn is_inactive(&self) -> bool {
        !self.store().has_log() && self.instance.is_none()
    }

    pub(crate) fn is_leader(&self) -> bool {
        self.instance.as_ref().is_some_and(|instance| instance.leader.is_some())
    }

    /// Returns the configuration in effect or, without an instance, the last one in the log.
    fn get_configuration(&self) -> Option<&Configuration> {
        let running = self.instance.as_ref().map(|instance| &instance.node.configuration);
        running.or(self.idle_store.get_last_configuration())
    }

    fn get_leader(&self, now: BootTime) -> Option<Contact> {
        self.instance.as_ref()?.get_leader(now)
    }

    fn describe_state(&self, context: &Context) -> MemberState {
        let history = context.host.history.get_for_group(context.now, self.id, self.early_poll);
        MemberState {
            is_running: self.instance.is_some(),
            leader: self.get_leader(context.now),
            is_at_first_address: history.first_address == Some(context.local.address),
            has_seen_large_cluster: history.has_seen_large_cluster,
            lacks_root_state: !context.host.has_root_state,
            has_failed_disk: context.host.disk.has_failed(context.now),
            ..self.store().describe_state()
        }
    }

    pub(crate) fn handle_request(
        &mut self,
        context: &mut Context,
        token: ReplyToken,
        identity: Identity,
        request: IndexRequest,
    ) {
        let configuration = self.get_configuration().filter(|_| self.store().has_log());
        if !configuration.is_some_and(|members| members.has_voter_on(context.local.peer_id)) {
            return context.host.reply(token, Response::Index(IndexError::NotVoter.into()));
        }
        let index = self.instance.as_ref().and_then(Instance::get_tentative_read_index);
        self.requests.insert(context.host, Caller::Client(token), identity, request, index);
    }

    pub(crate) fn handle_peers(
        &mut self,
        context: &mut Context,
        swarm: Vec<Arc<PeerInfo>>,
        voters: Vec<Contact>,
    ) {
        let configuration = self.store().get_last_configuration().cloned().unwrap_or_default();
        if self.is_leader() {
            self.poll_other_voters(context, &voters);
        }
        if let Some(recovery) = &mut self.recovery {
            recovery.record_lookup(context.now);
            let members = swarm.iter().map(|peer| peer.contact);
            for contact in voters {
                let is_in_swarm = members.clone().any(|member| member.peer_id == contact.peer_id);
                recovery.add_hint(context.now, contact, !is_in_swarm);
            }
            for contact in members.filter(|contact| is_counted(&configuration, *contact)) {
                recovery.add_hint(context.now, contact, true);
            }
        }
        if let Some(Instance { node, leader: Some(leader), .. }) = &mut self.instance {
            if is_change_incomplete(node) {
                let is_substitute = |contact: &Contact| {
                    is_counted(&node.configuration, *contact)
                        && !node.configuration.has_voter_on(contact.peer_id)
                };
                let substitutes = swarm.iter().map(|peer| peer.contact).filter(is_substitute);
                substitutes.for_each(|contact| context.send(contact, MessageBody::Invite));
            }
            leader.membership.update_swarm(context, node, swarm);
        }
    }

    /// Polls the registered `voters` that are no members. They may belong to another generation,
    /// which then yields or prevails, or to a deleted volume with the same name.
    fn poll_other_voters(&self, context: &mut Context, voters: &[Contact]) {
        let members = || self.get_configuration().into_iter().flat_map(Configuration::list_members);
        for voter in voters {
            if members().all(|(_, member)| member.peer_id != voter.peer_id) {
                context.send(*voter, MessageBody::Poll(self.describe_state(context)));
            }
        }
    }

    /// Contacts a voter that was found at a new address. If it has lost its state and is outside the
    /// swarm, nothing else tells it of the group.
    pub(crate) fn handle_address(&mut self, context: &mut Context, contact: Contact) {
        let configuration = self.store().get_last_configuration();
        if !configuration.is_some_and(|members| members.has_voter_on(contact.peer_id)) {
            return;
        }
        if let Some(recovery) = &mut self.recovery {
            recovery.add_hint(context.now, contact, true);
        } else if self.is_leader() {
            context.send(contact, MessageBody::Invite);
        }
    }

    /// Returns whether the hint may concern the group.
    pub(crate) fn handle_down_hint(&mut self, now: BootTime, peer_id: PeerId) -> bool {
        self.instance.as_mut().map(|instance| instance.handle_down_hint(now, peer_id)).is_some()
    }

    pub(crate) fn handle_availability_change(&mut self, context: &mut Context) {
        self.has_no_replacement = false;
        self.is_handover_pending = context.host.availability == Availability::Leaving;
        // The response to the heartbeat that this triggers informs the leader.
        if let Some(leader) = self.get_leader(context.now) {
            context.send(leader, MessageBody::Ping);
        }
    }

    fn poll_syncs(&mut self, context: &mut Context) {
        self.store_mut().durability.poll_syncs(context);
    }

    /// Sends the answers of a job that has just finished. Returns whether the job needs nothing else,
    /// which saves a pass over the group for each batch of queries.
    pub(crate) fn answer_queries(&mut self, context: &mut Context) -> bool {
        self.requests.answer_finished_batch(context, self.get_leader(context.now).is_some())
            && self.transfer.is_none()
    }

    /// Passes on the results of the commands that the database has applied.
    fn poll_applied(&mut self, context: &mut Context) -> StorageResult {
        for applied in self.store_mut().poll_applied(&context.host.database)? {
            match (applied, self.get_leader_mut()) {
                (Applied::Command { index, response, changes }, Some(leader)) => {
                    leader.proposals.record_response(context.now, index, response, changes);
                }
                (Applied::Command { .. }, None) => {}
                (Applied::Growth(byte_count), _) => self.growth.add_bytes(context.now, byte_count),
                (Applied::GrantRemoval(removal), _) => {
                    let revocations =
                        Revocations { grant_removals: vec![removal], ..Revocations::default() };
                    context.host.outputs.push_back(IndexOutput::Revoked(revocations));
                }
            }
        }
        let revocations = &self.store().summary().revocations;
        if *revocations != self.published_revocations {
            self.published_revocations = revocations.clone();
            context
                .host
                .outputs
                .push_back(IndexOutput::Revoked(self.published_revocations.clone()));
        }
        let level = &mut context.host.stored_feature_level;
        *level = self.store().summary().feature_level.map_or(*level, |it| it.max(*level));
        Ok(())
    }

    /// Does all work that is due, and registers the next deadline.
    pub(crate) fn run_due_work(&mut self, context: &mut Context) -> StorageResult {
        self.poll_syncs(context);
        self.poll_applied(context)?;
        self.answer_founder_reservations(context);
        self.send_promise(context);
        self.advance_transfer(context);
        let needs_leader = self.requests.needs_leader() || self.is_handover_pending;
        if let Some(instance) = &mut self.instance {
            let lateness = self.deadline.map_or(Duration::ZERO, |deadline| context.now - deadline);
            if lateness > PAUSE_THRESHOLD {
                instance.skip_pause(context.now, lateness);
            }
            instance.run_due_work(context, needs_leader, self.requests.has_reads())?;
        }
        self.abandon_empty_instance(context)?;
        self.check_spare_copy(context)?;
        let conflicts = self.recovery.as_ref().map(|recovery| &recovery.conflicts);
        if let Some(reason) = conflicts.and_then(|it| it.describe_since(BootTime::ZERO)) {
            self.requests.fail_all(context.host, &reason);
        }
        let (now, instance) = (context.now, self.instance.as_ref());
        let store = instance.map_or(&self.idle_store, |instance| instance.node.store());
        let describe_wait = || self.recovery.as_ref()?.describe_wait(now, store);
        let recovery = self.recovery.as_ref().filter(|_| self.get_leader(now).is_none());
        let minority_start = recovery.and_then(Recovery::get_minority_start);
        self.requests.process_pending(context, instance, minority_start, describe_wait);
        self.advance_recovery(context)?;
        self.advance_deletion_checks(context.host);
        self.update_hosting(context);
        // This pass may have requested a sync.
        self.poll_syncs(context);
        Ok(())
    }

    fn advance_recovery(&mut self, context: &mut Context) -> StorageResult {
        let now = context.now;
        let leader = self.instance.as_ref().and_then(|instance| instance.leader.as_ref());
        let is_needed = match leader {
            Some(leader) => {
                leader.has_excluded_voter(now)
                    || self.recovery.as_ref().is_some_and(Recovery::is_forced)
            }
            None => self.get_leader(now).is_none(),
        };
        if !is_needed || !self.store().has_log() {
            if let Some(recovery) = self.recovery.take() {
                recovery.finish(context.host, GroupResponse::NotRequired);
            }
            return Ok(());
        }
        let delay = if self.instance.is_some() { ELECTION_ALLOWANCE } else { Duration::ZERO };
        let mut recovery = self.recovery.take().unwrap_or_else(|| Recovery::new(now, delay));
        match recovery.poll_decision(context, self.store(), self.describe_state(context)) {
            Some(decision) => {
                recovery.finish(context.host, GroupResponse::NotRequired);
                self.found_generation(context, decision)
            }
            None => {
                self.recovery = Some(recovery);
                Ok(())
            }
        }
    }

    fn update_hosting(&mut self, context: &mut Context) {
        let local = context.local;
        let leader = self.get_leader(context.now).map(|leader| leader.peer_id);
        let configuration = self.get_configuration().filter(|_| self.store().has_log());
        let status =
            configuration.filter(|members| members.has_voter_on(local.peer_id)).map(|members| {
                let contacts = members.list_voters().map(|(_, contact)| contact);
                let mut voters: Vec<_> = contacts
                    .filter(|contact| contact.peer_id != local.peer_id)
                    .chain([local])
                    .collect();
                voters.sort_by_key(|contact| (Some(contact.peer_id) != leader, contact.peer_id));
                voters.dedup_by_key(|contact| contact.peer_id);
                HostedGroup { voters, leader }
            });
        self.is_handover_pending = self.is_handover_pending
            && status.is_some()
            && !self.has_no_replacement
            && !self.recovery.as_ref().is_some_and(|recovery| {
                context.is_due(recovery.start + HANDOVER_LEADERLESS_TIMEOUT)
            });
        self.set_hosting(context.host, status);
    }

    fn set_hosting(&mut self, host: &mut Host, status: Option<HostedGroup>) {
        if status != self.hosting {
            self.hosting = status.clone();
            host.outputs.push_back(IndexOutput::Hosting { group: self.id.ring_key(), status });
        }
    }
}
