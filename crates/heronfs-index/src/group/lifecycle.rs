//! Starts and ends the Raft instances of a group: joining, sealing, founding and removal.
//!
//! An incarnation runs at most one instance in each generation, because it does not store its vote.
//! So an instance ends only with a greater seal or with a new member ID.

use std::time::Duration;

use heronfs_namespace::{Command, Operation};
use heronfs_proto::codec::encode;
use heronfs_proto::consensus::{
    Configuration, Generation, GroupResponse, LogEntry, LogPosition, MemberState, MessageBody,
    RelayedBody,
};
use heronfs_proto::index::LEASE_SESSION_TIMEOUT;
use rand::RngExt;

use super::Group;
use super::kept_copy::can_keep_copy;
use crate::context::{Context, Sender};
use crate::database::StorageResult;
use crate::instance::Instance;
use crate::recovery::Decision;
use crate::recovery::ancestry::Ancestry;
use crate::recovery::quorum::build_founding_configuration;
use crate::store::Store;

/// A member that has received no snapshot ends after this long without a leader.
const EMPTY_INSTANCE_TIMEOUT: Duration = Duration::from_secs(15);

impl Group {
    fn stop_instance(&mut self, context: &mut Context) {
        if let Some(instance) = self.instance.take() {
            self.idle_store = instance.stop(context);
        }
    }

    fn start_instance(
        &mut self,
        context: &mut Context,
        configuration: Configuration,
    ) -> StorageResult<&mut Instance> {
        if self.is_importing() {
            self.end_transfer(context.host, "the peer has joined the index group");
            self.idle_store.clear_spare_slot(&context.host.database)?;
        }
        let mut store = std::mem::replace(&mut self.idle_store, Store::new(self.id));
        store.record_incarnation(self.member_id);
        self.sealed_by = None;
        Ok(self.instance.insert(Instance::new(context, store, configuration)?))
    }

    /// Starts to follow the leader `sender`, whose configuration names this incarnation.
    pub(super) fn join(
        &mut self,
        context: &mut Context,
        sender: Sender,
        configuration: Configuration,
        (epochs, ancestry): (&[u64], Ancestry),
        diverged_position: Option<LogPosition>,
        checked_position: Option<LogPosition>,
    ) -> StorageResult {
        let generation = Generation::from_term(configuration.position.term);
        let record = self.store().record();
        if generation < record.promised
            || (generation == record.promised && self.instance.is_some())
        {
            return Ok(());
        }
        // An instance that outlived a forced recovery may have applied more since it reported.
        let has_diverged = diverged_position.is_some_and(|position| {
            Generation::from_term(position.term) == Generation::from_term(record.applied.term)
        });
        if !has_diverged && checked_position.is_some_and(|position| position != record.applied) {
            self.send_state(context, sender);
            return Ok(());
        }
        self.stop_instance(context);
        if self.keep_superseded_state(context, &configuration, epochs, &ancestry)? || has_diverged {
            tracing::warn!(group = %self.id, "replacing index entries that a recovery did not keep");
            // Until the snapshot arrives, this position keeps the earlier generation from recovering.
            self.idle_store.clear(&context.host.database, Some(configuration.clone()))?;
        }
        self.idle_store.record_promise(&context.host.database, generation)?;
        self.idle_store.set_ancestry(&context.host.database, ancestry)?;
        let instance = self.start_instance(context, configuration)?;
        instance.monitor.record_heard(context.now, sender.member_id);
        Ok(())
    }

    /// Keeps the idle state if it may have writes that a recovery has lost, and returns whether it
    /// did. The log that is about to replace it has `configuration`, `epochs` and `ancestry`.
    fn keep_superseded_state(
        &mut self,
        context: &Context,
        configuration: &Configuration,
        epochs: &[u64],
        ancestry: &Ancestry,
    ) -> StorageResult<bool> {
        let (store, position) = (&mut self.idle_store, configuration.position);
        // A leader of release 0.3.0 has no ancestry, but its log is the best of the peers that it sealed.
        let is_survivor = ancestry.0.is_empty()
            && store.record().promised == Generation::from_term(position.term);
        if is_survivor
            || !store.may_lose_writes_to(configuration, (epochs, ancestry), context.local.peer_id)
        {
            return Ok(false);
        }
        tracing::warn!(group = %self.id, "keeping the index that a recovery has superseded");
        store.keep_superseded_state(&context.host.database)?;
        Ok(true)
    }

    /// Ends the incarnation of a leader, and keeps its log, if `state` has an entry of a later
    /// generation. A later promise alone may be left from a failed attempt.
    pub(super) fn yield_to_later_generation(&mut self, context: &mut Context, state: &MemberState) {
        let generation = state.position.map(|position| Generation::from_term(position.term));
        if self.is_leader() && generation > Some(self.store().record().promised) {
            tracing::warn!(group = %self.id, "a later generation of the index group exists");
            self.leave_generation(context);
        }
    }

    /// Handles a message from a peer whose log, which has `epochs`, conflicts with the local one.
    /// Both peers stop and
    /// keep their logs.
    pub(super) fn handle_conflict(
        &mut self,
        context: &mut Context,
        sender: Sender,
        epochs: &[u64],
        body: &MessageBody,
    ) {
        if let MessageBody::Poll(state) | MessageBody::State(state) = body {
            self.leave_generation(context);
            let recovery = self.get_recovery(context.now);
            if recovery.conflicts.is_empty() {
                let (group, peer) = (context.group_id, sender.contact.address);
                tracing::error!(%group, %peer, "a peer has a conflicting log of the index");
            }
            recovery.handle_conflict(context.now, sender.contact, epochs, state);
        }
        if !matches!(body, MessageBody::State(_)) {
            self.send_state(context, sender);
        }
    }

    /// Ends the instance, if one runs, and searches for a leader with the same log.
    fn leave_generation(&mut self, context: &mut Context) {
        if self.instance.is_some() {
            self.stop_instance(context);
            self.replace_member_id(context);
            self.get_recovery(context.now);
        }
    }

    fn replace_member_id(&mut self, context: &mut Context) {
        (self.member_id, self.sealed_by) = (context.host.generate_member_id(), None);
        context.member_id = self.member_id;
    }

    /// Leaves the group, unless this peer knows a later configuration than `configuration`.
    pub(super) fn handle_removal(
        &mut self,
        context: &mut Context,
        configuration: Configuration,
        (epochs, ancestry): (&[u64], Ancestry),
    ) -> StorageResult {
        let known = [self.get_configuration(), self.store().get_last_configuration()];
        if self.is_inactive()
            || known.into_iter().flatten().any(|known| known.position > configuration.position)
        {
            return Ok(());
        }
        tracing::info!(group = %self.id, "this peer is no longer a member of the index group");
        self.stop_instance(context);
        if self.keep_superseded_state(context, &configuration, epochs, &ancestry)? {
            self.idle_store.clear(&context.host.database, None)?;
        }
        self.end_incarnation(context, Some(configuration))
    }

    /// Ends an instance that has no log and has lost its leader. It has nothing to poll with.
    pub(super) fn abandon_empty_instance(&mut self, context: &mut Context) -> StorageResult {
        match &self.instance {
            Some(instance)
                if !instance.node.store().has_log()
                    && context
                        .is_due(instance.monitor.get_last_heard() + EMPTY_INSTANCE_TIMEOUT) =>
            {
                self.end_incarnation(context, self.store().get_removal().cloned())
            }
            _ => Ok(()),
        }
    }

    /// Deletes the state except the seal, `removal` and a spare copy of a large one, and takes a new member ID.
    pub(super) fn end_incarnation(
        &mut self,
        context: &mut Context,
        removal: Option<Configuration>,
    ) -> StorageResult {
        self.stop_instance(context);
        let (store, host) = (&mut self.idle_store, &*context.host);
        let has_copy =
            if store.has_log() { host.is_large(store) } else { store.spare_copy().is_some() };
        if has_copy && can_keep_copy(context) {
            store.clear_and_keep_copy(&host.database, removal, host.wall_time)?;
        } else {
            store.clear(&host.database, removal)?;
            context.host.database.is_compaction_due = true;
        }
        self.requests.fail_all(context.host, "the peer is no longer a member of the group");
        self.replace_member_id(context);
        Ok(())
    }

    pub(super) fn handle_seal(
        &mut self,
        context: &mut Context,
        sender: Sender,
        generation: Generation,
        is_confirmation: bool,
    ) -> StorageResult {
        let leader = self.get_leader(context.now);
        let has_other_leader =
            leader.is_some_and(|leader| leader.peer_id != sender.contact.peer_id);
        if generation > self.store().record().promised && !is_confirmation && !has_other_leader {
            self.stop_instance(context);
            self.idle_store.record_promise(&context.host.database, generation)?;
            self.sealed_by = Some(sender.member_id);
            if sender.member_id != self.member_id {
                self.get_recovery(context.now).defer_attempts(context.now);
            }
        }
        let is_accepted = generation == self.store().record().promised
            && self.sealed_by == Some(sender.member_id);
        if is_accepted {
            self.unanswered_seal = Some((sender, is_confirmation));
        }
        // While the promise waits for the disk, this tells the proposer how slow that is.
        if !is_accepted || !self.store().durability.is_complete() {
            self.send_state(context, sender);
        }
        Ok(())
    }

    /// Answers an accepted `Seal` once the state is durable, if that is still the latest promise. A
    /// failed disk does not delay the answer, which then counts as one of the tolerated bad disks.
    pub(super) fn send_promise(&mut self, context: &mut Context) {
        if (self.store().durability.is_complete() || context.host.disk.has_failed(context.now))
            && let Some((proposer, is_confirmation)) = self.unanswered_seal.take()
            && self.sealed_by == Some(proposer.member_id)
        {
            let state = self.describe_state(context);
            context.send_reply(proposer, RelayedBody::Promise { is_confirmation, state });
        }
    }

    /// Appends the first configuration of the decided generation, and leads its first term.
    pub(super) fn found_generation(
        &mut self,
        context: &mut Context,
        decision: Decision,
    ) -> StorageResult {
        let Decision { generation, promises, forced_by, conflicting_epochs } = decision;
        assert!(self.instance.is_none(), "the proposer is sealed at generation {generation:?}");
        let last = self.idle_store.get_last_configuration().expect("a proposer has a log").clone();
        let (term, first_index) =
            (generation.first_term(), self.idle_store.log().get_last_position().index + 1);
        let has_had_leader = Generation::from_term(last.position.term) > Generation(0);
        let start = LogPosition { term, index: first_index };
        let end = self.idle_store.log().get_last_position();
        let ancestry = self.idle_store.ancestry().continue_after(end, start);
        self.idle_store.set_ancestry(&context.host.database, ancestry)?;
        let mut entries = Vec::new();
        let mut configuration = build_founding_configuration(&last, start, &promises);
        if forced_by.is_some() {
            // The epoch precedes the configuration, so that every leader of the generation has it.
            let epoch = context.host.random.random_range(1..u64::MAX);
            let mut superseded_epochs = conflicting_epochs;
            superseded_epochs.extend(self.idle_store.epochs());
            let operation = Operation::StartEpoch { epoch, superseded_epochs };
            // The clock of one peer may be wrong, so the command repeats an earlier time.
            let time = self.idle_store.summary().time;
            let rules = context.host.feature_level.into();
            let data = Command::new(time, Duration::ZERO, rules, operation).encode().into();
            entries.push(LogEntry { term, is_configuration: false, data });
            configuration = Configuration {
                position: LogPosition { term, index: first_index + 1 },
                voters: promises.values().map(|reply| (reply.member_id, reply.contact)).collect(),
                ..Configuration::default()
            };
        } else if !configuration.is_voter(self.member_id) {
            // The best log can be on a peer that it removes. That peer leads until it can hand over.
            configuration.learners.insert(self.member_id, context.local);
        }
        entries.push(LogEntry {
            term,
            is_configuration: true,
            data: encode(&configuration).into(),
        });
        self.idle_store.append(&context.host.database, first_index, entries)?;
        tracing::info!(
            group = %self.id,
            generation = generation.0,
            promise_count = promises.len(),
            is_forced = forced_by.is_some(),
            "founded a generation of the index group",
        );

        let instance = self.start_instance(context, configuration)?;
        // No vote tells this leader of the directory leases that the last generation has granted.
        if has_had_leader {
            instance.lease_expiry = context.now + LEASE_SESSION_TIMEOUT;
        }
        instance.node.raft.become_candidate();
        instance.node.raft.become_leader();
        instance.update_role(context);
        context.wake_at(context.now);
        if let Some(token) = forced_by {
            let survivors = promises.values().map(|reply| reply.contact).collect();
            let voters = last.list_voters().map(|(_, contact)| contact);
            let missing =
                voters.filter(|contact| !promises.contains_key(&contact.peer_id)).collect();
            context
                .host
                .reply_to_group_request(token, GroupResponse::Recovered { survivors, missing });
        }
        Ok(())
    }
}
