//! One member of one generation in the `raft` crate, with its storage and its configuration.
//!
//! The crate's own timers are never ticked: `election` and `leader` decide when to campaign and
//! when to send heartbeats. Its term and vote stay in memory, because a node is never resumed.
//!
//! The crate regards an entry as persisted once it is in the [`Store`], so that a member applies
//! it without waiting for its own disk. Only durable entries are acknowledged or count for a commit.

use std::collections::BTreeMap;

use heronfs_namespace::{Command, StorageError};
use heronfs_proto::Contact;
use heronfs_proto::codec::encode;
use heronfs_proto::consensus::{
    Configuration, Generation, LogEntry, LogPosition, MemberId, Members, SnapshotMetadata,
};
use raft::eraftpb::{
    ConfChangeSingle, ConfChangeTransition, ConfChangeType, ConfChangeV2, Entry, HardState,
    Message, MessageType, Snapshot,
};
use raft::{GetEntriesContext, Raft, RaftState, StateRole};

use crate::database::{Database, StorageResult};
use crate::raft_codec::{from_raft_entry, to_conf_state, to_raft_entry};
use crate::store::{StateSummary, Store};

/// An append message ends before the entry that would take it past this size.
const MAX_APPEND_BYTES: u64 = 256 << 10;
/// The largest number of unacknowledged append messages to one member.
const MAX_INFLIGHT_APPENDS: usize = 16;
/// The largest number of remembered senders outside the configuration.
const MAX_EXTRA_CONTACTS: usize = 32;

/// The [`Store`] as Raft reads it.
pub(crate) struct RaftStorage {
    store: Store,
    initial_state: RaftState,
}

impl raft::Storage for RaftStorage {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(self.initial_state.clone())
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        let max_bytes = max_size.into().unwrap_or(u64::MAX);
        let (mut entries, mut byte_count) = (Vec::new(), 0);
        for index in low..high {
            let entry = self.store.log().get_entry(index).ok_or(raft::StorageError::Compacted)?;
            byte_count += entry.data.len() as u64;
            if byte_count > max_bytes && !entries.is_empty() {
                break;
            }
            entries.push(to_raft_entry(index, entry.clone()));
        }
        Ok(entries)
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        Ok(self.store.log().get_term(index).ok_or(raft::StorageError::Compacted)?)
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.store.log().get_compacted_position().index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.store.log().get_last_position().index)
    }

    /// Returns only the position. The module `snapshot` streams the content.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        Ok(build_snapshot(self.store.record().applied, &Configuration::default()))
    }
}

fn build_snapshot(position: LogPosition, configuration: &Configuration) -> Snapshot {
    let mut snapshot = Snapshot::default();
    let metadata = snapshot.mut_metadata();
    (metadata.term, metadata.index) = (position.term, position.index);
    metadata.set_conf_state(to_conf_state(configuration));
    snapshot
}

/// A Raft member.
pub(crate) struct RaftNode {
    pub(crate) raft: Raft<RaftStorage>,
    /// The configuration in effect. It is ahead of the log until a new member has caught up.
    pub(crate) configuration: Configuration,
    /// Recent senders, for replies to members that `configuration` does not have yet.
    extra_contacts: BTreeMap<MemberId, Contact>,
}

impl RaftNode {
    /// Starts a follower in the generation of `configuration`.
    pub(crate) fn new(
        member_id: MemberId,
        store: Store,
        configuration: Configuration,
    ) -> StorageResult<Self> {
        let applied_index = store.record().applied.index;
        let term = store.log().get_last_position().term.max(configuration.position.term);
        let hard_state = HardState { term, commit: applied_index, ..HardState::default() };
        let initial_state = RaftState::new(hard_state, to_conf_state(&configuration));
        let config = raft::Config {
            id: member_id.0,
            applied: applied_index,
            max_size_per_msg: MAX_APPEND_BYTES,
            max_inflight_msgs: MAX_INFLIGHT_APPENDS,
            pre_vote: true,
            // `Proposals::announce_commit` does it.
            skip_bcast_commit: true,
            ..raft::Config::default()
        };
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        let raft = Raft::new(&config, RaftStorage { store, initial_state }, &logger)
            .map_err(|_| StorageError::Inconsistent("Raft rejects the configuration"))?;
        Ok(Self { raft, configuration, extra_contacts: BTreeMap::new() })
    }

    pub(crate) fn store(&self) -> &Store {
        &self.raft.store().store
    }

    pub(crate) fn store_mut(&mut self) -> &mut Store {
        &mut self.raft.mut_store().store
    }

    pub(crate) fn into_store(self) -> Store {
        self.raft.r.raft_log.store.store
    }

    pub(crate) fn get_generation(&self) -> Generation {
        Generation::from_term(self.configuration.position.term)
    }

    pub(crate) fn get_applied_index(&self) -> u64 {
        self.store().record().applied.index
    }

    /// Returns whether reads see an entry of the current term, and so every earlier committed one.
    pub(crate) fn has_applied_current_term(&self) -> bool {
        self.store().log().get_term(self.store().summary().index) == Some(self.raft.term)
    }

    /// Returns whether the log may have entries that a forced recovery did not keep.
    pub(crate) fn has_earlier_generation(&self) -> bool {
        Generation::from_term(self.store().log().get_last_position().term) < self.get_generation()
    }

    pub(crate) fn get_commit_position(&self) -> LogPosition {
        let index = self.raft.raft_log.committed;
        LogPosition { term: self.raft.raft_log.term(index).unwrap_or_default(), index }
    }

    /// Returns the leader of the current term, if it is known.
    pub(crate) fn get_leader_contact(&self) -> Option<Contact> {
        self.get_contact(MemberId(self.raft.leader_id))
    }

    pub(crate) fn is_leader(&self) -> bool {
        self.raft.state == StateRole::Leader
    }

    /// Returns the index up to which the leader knows that `member_id` has fsynced its log.
    pub(crate) fn get_matched_index(&self, member_id: MemberId) -> u64 {
        self.raft.prs().get(member_id.0).map_or(0, |progress| progress.matched)
    }

    /// Returns whether the seal at this generation is durable.
    pub(crate) fn can_vote(&self) -> bool {
        self.store().durability.seal_sync.is_none()
    }

    /// A voter campaigns only if its log contains the configuration in effect, so that every leader
    /// of a generation has the log that founded it.
    pub(crate) fn can_campaign(&self) -> bool {
        self.can_vote() && self.has_configuration_entry()
    }

    fn has_configuration_entry(&self) -> bool {
        let LogPosition { term, index } = self.configuration.position;
        let log = self.store().log();
        log.get_term(index).map_or(log.get_compacted_position().term >= term, |found| found == term)
    }

    pub(crate) fn get_contact(&self, member_id: MemberId) -> Option<Contact> {
        let contact = self.configuration.get_contact(member_id);
        contact.or_else(|| self.extra_contacts.get(&member_id).copied())
    }

    pub(crate) fn remember_contact(&mut self, member_id: MemberId, contact: Contact) {
        if self.get_contact(member_id).is_none() {
            if self.extra_contacts.len() >= MAX_EXTRA_CONTACTS {
                self.extra_contacts.clear();
            }
            self.extra_contacts.insert(member_id, contact);
        }
    }

    pub(crate) fn step(&mut self, message: Message) {
        if let Err(error) = self.raft.step(message) {
            tracing::debug!(%error, "Raft rejected a message");
        }
    }

    /// Steps a local event about `member_id`.
    pub(crate) fn step_local(&mut self, msg_type: MessageType, member_id: MemberId, reject: bool) {
        self.step(Message { msg_type, from: member_id.0, reject, ..Message::default() });
    }

    fn propose(&mut self, is_configuration: bool, data: Vec<u8>) -> u64 {
        let entry = to_raft_entry(0, LogEntry { term: 0, is_configuration, data: data.into() });
        assert!(self.raft.append_entry(&mut [entry]), "Raft has no limit on uncommitted entries");
        self.raft.raft_log.last_index()
    }

    /// Appends `command` on the leader and returns its index. The caller broadcasts it.
    pub(crate) fn propose_command(&mut self, command: &Command) -> u64 {
        self.propose(false, command.encode())
    }

    /// Appends and broadcasts `configuration` on the leader, which has no other change pending.
    pub(crate) fn propose_configuration(&mut self, mut configuration: Configuration) {
        let index = self.raft.raft_log.last_index() + 1;
        configuration.position = LogPosition { term: self.raft.term, index };
        self.raft.pending_conf_index = self.propose(true, encode(&configuration));
        self.raft.bcast_append();
    }

    /// Counts the durable entries of the leader's own log for commits.
    pub(crate) fn update_own_progress(&mut self) {
        let (own_id, durable_index) = (self.raft.id, self.store().durability.log_index);
        if self.is_leader()
            && let Some(progress) = self.raft.mut_prs().get_mut(own_id)
            && std::mem::replace(&mut progress.matched, durable_index) < durable_index
            && self.raft.maybe_commit()
            && self.raft.should_bcast_commit()
        {
            self.raft.bcast_append();
        }
    }

    /// Steps `message` as if the leader had sent it. Returns `false` unless this member follows one.
    fn step_for_leader(&mut self, message: Message) -> bool {
        let (from, to, term) = (self.raft.leader_id, self.raft.id, self.raft.term);
        let is_follower = from != raft::INVALID_ID && !self.is_leader();
        if is_follower {
            self.step(Message { from, to, term, ..message });
        }
        is_follower
    }

    /// Appends `entries`, which follow `position` and were committed in the current term or earlier.
    /// Returns `false` if no leader is known.
    pub(crate) fn append_committed_entries(
        &mut self,
        position: LogPosition,
        entries: Vec<LogEntry>,
    ) -> bool {
        let commit = position.index + entries.len() as u64;
        let entries = entries.into_iter().zip(position.index + 1..);
        self.step_for_leader(Message {
            msg_type: MessageType::MsgAppend,
            log_term: position.term,
            index: position.index,
            commit,
            entries: entries.map(|(entry, index)| to_raft_entry(index, entry)).collect(),
            ..Message::default()
        })
    }

    /// Offers Raft the state in the spare slot, which was committed in the current term or earlier.
    /// Returns whether it is installed, which it is not if the log covers it or no leader is known.
    pub(crate) fn install_snapshot(
        &mut self,
        database: &Database,
        metadata: SnapshotMetadata,
        summary: StateSummary,
    ) -> StorageResult<bool> {
        let candidates = [&self.configuration, &metadata.configuration];
        let configuration = candidates.into_iter().max_by_key(|candidate| candidate.position);
        let configuration = configuration.expect("there are two candidates").clone();
        let mut message = Message { msg_type: MessageType::MsgSnapshot, ..Message::default() };
        message.set_snapshot(build_snapshot(metadata.position, &configuration));
        if !self.step_for_leader(message) || self.raft.snap().is_none() {
            return Ok(false);
        }
        let index = metadata.position.index;
        self.store_mut().install_snapshot(database, metadata, summary)?;
        self.configuration = configuration;
        self.raft.raft_log.stable_snap(index);
        self.raft.on_persist_snap(index);
        self.raft.commit_apply(index);
        Ok(true)
    }

    /// Stores the entries that Raft has appended.
    pub(crate) fn store_entries(&mut self, database: &Database) -> StorageResult {
        let unstable = self.raft.raft_log.unstable_entries();
        let (Some(first), Some(last)) = (unstable.first(), unstable.last()) else { return Ok(()) };
        let (first_index, last_index, last_term) = (first.index, last.index, last.term);
        let entries = unstable.iter().map(from_raft_entry).collect();
        self.store_mut().append(database, first_index, entries)?;
        self.raft.raft_log.stable_entries(last_index, last_term);
        self.raft.raft_log.maybe_persist(last_index, last_term);
        Ok(())
    }

    /// Puts the committed configuration `next` into effect, and returns the one that it replaces.
    /// Configurations up to the one that the node started with are skipped.
    pub(crate) fn apply_configuration(
        &mut self,
        next: Configuration,
    ) -> StorageResult<Option<Configuration>> {
        if next.position <= self.configuration.position {
            return Ok(None);
        }
        for change in list_changes(&self.configuration, &next) {
            let result = self.raft.apply_conf_change(&change);
            result.map_err(|_| StorageError::Inconsistent("Raft rejects a membership change"))?;
        }
        Ok(Some(std::mem::replace(&mut self.configuration, next)))
    }
}

/// Returns the Raft changes for one step: leaving a joint consensus, entering one, or changing
/// the learners.
fn list_changes(current: &Configuration, next: &Configuration) -> Vec<ConfChangeV2> {
    let list_differences = |before: &Members, after: &Members, addition| {
        let removed = before.keys().filter(|id| !after.contains_key(id));
        let added = after.keys().filter(|id| !before.contains_key(id));
        let changes = removed.map(|id| (id, ConfChangeType::RemoveNode));
        let changes = changes.chain(added.map(|id| (id, addition)));
        let changes = changes.map(|(id, change_type)| ConfChangeSingle {
            change_type,
            node_id: id.0,
            ..ConfChangeSingle::default()
        });
        changes.collect::<Vec<_>>()
    };
    let build_change = |transition, changes: Vec<_>| ConfChangeV2 {
        transition,
        changes: changes.into(),
        ..ConfChangeV2::default()
    };
    if !current.outgoing_voters.is_empty() {
        vec![ConfChangeV2::default()]
    } else if !next.outgoing_voters.is_empty() {
        let changes = list_differences(&current.voters, &next.voters, ConfChangeType::AddNode);
        vec![build_change(ConfChangeTransition::Explicit, changes)]
    } else {
        list_differences(&current.learners, &next.learners, ConfChangeType::AddLearnerNode)
            .into_iter()
            .map(|change| build_change(ConfChangeTransition::Auto, vec![change]))
            .collect()
    }
}
