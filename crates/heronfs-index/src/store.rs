//! The durable state of one group on one peer: its record, its log and its state machine.
//!
//! A method changes the value at once, and queues the same change of the database. If that fails, the
//! service drops every group and loads it again as a new incarnation.

mod applied_state;
mod archive;
mod changes;
mod durability;
mod log;
mod spare_copy;
mod superseded_states;
pub(crate) mod tables;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use heronfs_namespace::{Command, Genesis, Namespace, Operation, StorageError};
use heronfs_proto::codec::decode;
use heronfs_proto::consensus::{
    Configuration, Generation, LogEntry, LogPosition, MIN_VOTER_COUNT, MemberId, MemberState,
    SnapshotMetadata, TARGET_VOTER_COUNT,
};
use heronfs_proto::index::{DeletedVolume, MAX_PAGE_LENGTH, Query, Reply, UnixTime};
use heronfs_proto::{Contact, Identity, PeerId, RingKey, Role, VolumeId};
use redb::ReadTransaction;
use serde::{Deserialize, Serialize};

use self::applied_state::apply_commands;
pub(crate) use self::applied_state::{Applied, StateSummary, answer_query};
use self::archive::{Archive, measure_prefix};
pub(crate) use self::archive::{ArchiveLimits, has_expired};
pub(crate) use self::changes::{Change, replay_changes};
use self::durability::Durability;
use self::log::Log;
pub(crate) use self::log::{IDLE_RETAINED_BYTES, RETAINED_BYTES, Retention};
pub(crate) use self::spare_copy::SpareCopy;
use self::superseded_states::SupersededState;
use crate::IndexStorage;
use crate::database::{Database, Pending, StorageResult, SyncNumber, read_without_writes};
use crate::recovery::ancestry::Ancestry;

/// The only voter of an imported state. No incarnation has this ID, because theirs are random.
const IMPORTED_MEMBER_ID: MemberId = MemberId(1);
/// No encoded [`Operation::Maintain`] is longer, so a longer entry need not be decoded.
const MAX_MAINTENANCE_BYTES: usize = 256;

/// Everything durable about a group except its log entries and its state machine.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct GroupRecord {
    pub(crate) group_id: VolumeId,
    /// The seal: no incarnation of this peer takes part in a lower generation.
    pub(crate) promised: Generation,
    /// The last entry in the state machine. Index 0 means that there is no log.
    pub(crate) applied: LogPosition,
    /// The last applied configuration or, without a log, the one that removed this peer.
    pub(crate) configuration: Option<Configuration>,
    /// The entry that precedes the stored log.
    compacted: LogPosition,
    /// The [`Namespace`] slot in use, 0 or 1. The other one receives Raft snapshots.
    slot: u64,
}

impl GroupRecord {
    fn get_namespace(&self) -> Namespace {
        Namespace::new(self.group_id.ring_key(), self.slot)
    }

    /// Records that `entries`, which follow `applied`, are applied. Returns the configurations among them.
    fn advance_applied_position(
        &mut self,
        entries: &[LogEntry],
    ) -> StorageResult<Vec<Configuration>> {
        let mut configurations = Vec::new();
        for entry in entries {
            if entry.is_configuration {
                configurations.push(decode(&entry.data)?);
                self.configuration = configurations.last().cloned();
            }
            self.applied = LogPosition { term: entry.term, index: self.applied.index + 1 };
        }
        Ok(configurations)
    }
}

fn is_request(entry: &LogEntry) -> bool {
    let is_maintenance = || {
        entry.data.len() <= MAX_MAINTENANCE_BYTES
            && Command::decode(&entry.data).is_ok_and(|it| it.operation == Operation::Maintain)
    };
    !entry.is_configuration && !entry.data.is_empty() && !is_maintenance()
}

/// The result of [`Store::read_state`], or `None` if the state machine was replaced first.
pub(crate) type PendingRead<T> = Pending<Option<T>>;

/// The durable state of one group.
#[derive(Debug)]
pub(crate) struct Store {
    record: GroupRecord,
    log: Log,
    archive: Archive,
    spare_copy: Option<SpareCopy>,
    /// Whether the spare slot has records, but no `spare_copy`.
    has_partial_import: bool,
    superseded_states: Vec<SupersededState>,
    /// The state machine that reads see. It is behind `record` while its writes are queued.
    summary: StateSummary,
    /// The summaries after those writes, the oldest first.
    pending_summaries: VecDeque<Pending<StateSummary>>,
    pending_results: VecDeque<Pending<Vec<Applied>>>,
    /// It is dropped before the write that replaces the state machine is queued.
    state_token: Arc<()>,
    /// The last configuration in the log, committed or not.
    last_configuration: Option<Configuration>,
    /// The epochs that the log has started or superseded, committed or not. The current one is last.
    epochs: Vec<u64>,
    /// It outlasts the log, because that of a generation never changes.
    ancestry: Ancestry,
    /// Whether the database has a record of the group.
    is_stored: bool,
    /// The members of the configurations that were loaded, and this peer's incarnations since. It is
    /// `None` if the peer stopped during a recovery, which may have named an incarnation of it.
    known_member_ids: Option<BTreeSet<MemberId>>,
    pub(crate) durability: Durability,
}

impl Store {
    /// Returns the state of a peer that has never been a member.
    pub(crate) fn new(group_id: VolumeId) -> Self {
        let record = GroupRecord {
            group_id,
            promised: Generation::default(),
            applied: LogPosition::default(),
            configuration: None,
            compacted: LogPosition::default(),
            slot: 0,
        };
        Self {
            record,
            log: Log::default(),
            archive: Archive::new(group_id.ring_key()),
            spare_copy: None,
            has_partial_import: false,
            superseded_states: Vec::new(),
            summary: StateSummary::default(),
            pending_summaries: VecDeque::new(),
            pending_results: VecDeque::new(),
            state_token: Arc::default(),
            last_configuration: None,
            epochs: Vec::new(),
            ancestry: Ancestry::default(),
            is_stored: false,
            known_member_ids: Some(BTreeSet::new()),
            durability: Durability::default(),
        }
    }

    /// Loads every group in `storage`, if that exists, without writing to it.
    pub(crate) fn load_all_read_only(storage: &dyn IndexStorage) -> StorageResult<Vec<Self>> {
        if storage.exists() { read_without_writes(storage, Self::load_all) } else { Ok(Vec::new()) }
    }

    /// Loads every group in the database of `transaction`.
    pub(crate) fn load_all(transaction: &ReadTransaction) -> StorageResult<Vec<Self>> {
        let load = |record: GroupRecord| {
            let first_index = record.compacted.index + 1;
            let entries = tables::read_log(transaction, record.group_id.ring_key(), first_index)?;
            let mut log = Log::new(record.compacted);
            log.append(first_index, entries);
            if log.get_term(record.applied.index) != Some(record.applied.term) {
                return Err(StorageError::Inconsistent("the log lacks the applied entry"));
            }
            let durability = Durability::new(log.get_last_position().index);
            let empty = Self::new(record.group_id);
            let mut store = Self { record, log, is_stored: true, durability, ..empty };
            store.archive = Archive::load(transaction, store.get_key(), store.record.compacted)?;
            store.load_spare_slot(transaction)?;
            store.superseded_states = tables::read_superseded_states(transaction, store.get_key())?;
            store.ancestry = Ancestry(tables::read_ancestry(transaction, store.get_key())?.into());
            store.update_last_configuration()?;
            if store.has_log() {
                let (namespace, index) = (store.get_namespace(), store.record.applied.index);
                store.summary = StateSummary::read(transaction, &namespace, index)?;
            }
            store.update_epochs()?;
            let unapplied =
                store.list_unapplied_configurations().collect::<StorageResult<Vec<_>>>()?;
            let configurations = unapplied.iter().chain(&store.record.configuration);
            let members = configurations.flat_map(Configuration::list_members);
            let generation = Generation::from_term(store.log.get_last_position().term);
            store.known_member_ids =
                (store.record.promised <= generation).then(|| members.map(|(id, _)| id).collect());
            Ok(store)
        };
        tables::read_records(transaction)?.into_iter().map(load).collect()
    }

    pub(crate) fn record(&self) -> &GroupRecord {
        &self.record
    }

    pub(crate) fn log(&self) -> &Log {
        &self.log
    }

    pub(crate) fn summary(&self) -> &StateSummary {
        &self.summary
    }

    pub(crate) fn epochs(&self) -> &[u64] {
        &self.epochs
    }

    /// Returns whether the log has a forced recovery of a volume, and no applied confirmation of it.
    pub(crate) fn awaits_confirmation(&self) -> bool {
        !self.is_root() && (self.summary.is_reclaim_suspended || self.epochs != self.summary.epochs)
    }

    pub(crate) fn ancestry(&self) -> &Ancestry {
        &self.ancestry
    }

    /// Stores `ancestry` unless it is empty, as that of a leader of release 0.3.0 is.
    pub(crate) fn set_ancestry(
        &mut self,
        database: &Database,
        ancestry: Ancestry,
    ) -> StorageResult {
        if ancestry.0.is_empty() || ancestry == self.ancestry {
            return Ok(());
        }
        self.ancestry = ancestry.clone();
        let key = self.get_key();
        database.write(move |transaction| tables::write_ancestry(transaction, key, &ancestry.0))
    }

    pub(crate) fn is_stored(&self) -> bool {
        self.is_stored
    }

    pub(crate) fn has_log(&self) -> bool {
        self.record.applied.index > 0
    }

    /// Returns the last configuration in the log, committed or not.
    pub(crate) fn get_last_configuration(&self) -> Option<&Configuration> {
        self.last_configuration.as_ref()
    }

    /// Returns the configuration that removed this peer, unless it has a log again.
    pub(crate) fn get_removal(&self) -> Option<&Configuration> {
        self.record.configuration.as_ref().filter(|_| !self.has_log())
    }

    /// Returns the position that this peer reports in a recovery.
    pub(crate) fn get_position(&self) -> Option<LogPosition> {
        let removal_position = self.get_removal().map(|configuration| configuration.position);
        removal_position.or(self.has_log().then(|| self.log.get_last_position()))
    }

    /// Returns the stored part of the state that this peer reports.
    pub(crate) fn describe_state(&self) -> MemberState {
        let successors = self.get_removal().into_iter().flat_map(Configuration::list_voters);
        MemberState {
            position: self.get_position(),
            applied: self.record.applied,
            promised: self.record.promised,
            successors: successors.map(|(_, contact)| contact).collect(),
            is_imported: self
                .get_last_configuration()
                .is_some_and(|configuration| configuration.voters.keys().eq([&IMPORTED_MEMBER_ID])),
            last_write: self.find_last_write(),
            ..MemberState::default()
        }
    }

    /// Returns the last applied request, or else the entry that precedes the stored log. Two of three
    /// voters can commit the other kinds of entries, so an ordinary recovery may lose those.
    fn find_last_write(&self) -> Option<LogPosition> {
        let compacted = self.log.get_compacted_position();
        let request = self.find_last_request(self.record.applied.index);
        let mut voter_sets = self.get_last_configuration()?.list_voter_sets();
        request.or(voter_sets.all(|voters| voters.len() > MIN_VOTER_COUNT).then_some(compacted))
    }

    /// Returns the last request in the stored log up to `last_index`.
    fn find_last_request(&self, last_index: u64) -> Option<LogPosition> {
        (self.log.get_compacted_position().index + 1..=last_index).rev().find_map(|index| {
            let entry = self.log.get_entry(index).filter(|entry| is_request(entry))?;
            Some(LogPosition { term: entry.term, index })
        })
    }

    pub(crate) fn is_root(&self) -> bool {
        self.get_key() == RingKey::root_group()
    }

    /// Returns the volumes in the applied state, or `None` if that is not the root group's.
    pub(crate) fn list_volume_ids(
        &self,
        transaction: &ReadTransaction,
    ) -> StorageResult<Option<BTreeSet<VolumeId>>> {
        let identity = Identity { key_id: PeerId(0), role: Role::Peer, name: String::new() };
        let (mut volume_ids, mut start_after) = (BTreeSet::new(), None);
        loop {
            let query = Query::ListVolumes { start_after, limit: MAX_PAGE_LENGTH as u32 };
            let response = self.get_namespace().query(transaction, &identity, &query)?;
            let Ok(Reply::Volumes(page)) = response.result else { return Ok(None) };
            volume_ids.extend(page.items.iter().map(|record| record.volume_id));
            start_after = page.next;
            if start_after.is_none() {
                return Ok(Some(volume_ids));
            }
        }
    }

    pub(crate) fn get_namespace(&self) -> Namespace {
        self.record.get_namespace()
    }

    /// Calls `read` in a job, on the state machine of [`Self::summary`] or a later one, which must exist.
    pub(crate) fn read_state<T: Send + 'static>(
        &self,
        database: &Database,
        read: impl FnOnce(&ReadTransaction, &Namespace) -> StorageResult<T> + Send + 'static,
    ) -> PendingRead<T> {
        assert!(self.summary.index > 0, "group {} has no readable state", self.record.group_id);
        let (namespace, token) = (self.get_namespace(), Arc::downgrade(&self.state_token));
        database.read(Some(self.get_key()), move |transaction| {
            // While the token exists, `transaction` has begun before any replacement.
            (token.strong_count() > 0).then(|| read(&transaction, &namespace)).transpose()
        })
    }

    /// Returns the state that a snapshot is imported into.
    pub(crate) fn get_spare_namespace(&self) -> Namespace {
        Namespace::new(self.get_key(), 1 - self.record.slot)
    }

    pub(crate) fn get_key(&self) -> RingKey {
        self.record.group_id.ring_key()
    }

    /// Returns the configurations after the applied entry, the last first.
    fn list_unapplied_configurations(&self) -> impl Iterator<Item = StorageResult<Configuration>> {
        let unapplied = self.record.applied.index + 1..=self.log.get_last_position().index;
        let entries = unapplied.rev().filter_map(|index| self.log.get_entry(index));
        entries.filter(|entry| entry.is_configuration).map(|entry| Ok(decode(&entry.data)?))
    }

    fn update_last_configuration(&mut self) -> StorageResult {
        let unapplied = self.list_unapplied_configurations().next().transpose()?;
        self.last_configuration =
            unapplied.or_else(|| self.record.configuration.clone().filter(|_| self.has_log()));
        Ok(())
    }

    fn update_epochs(&mut self) -> StorageResult {
        self.epochs.clone_from(&self.summary.epochs);
        if self.summary.index == 0 {
            return Ok(());
        }
        // A forced recovery starts its epoch directly before its configuration.
        for index in self.summary.index + 1..self.log.get_last_position().index {
            if let Some((entry, next)) =
                self.log.get_entry(index).zip(self.log.get_entry(index + 1))
                && next.is_configuration
                && !entry.is_configuration
                && !entry.data.is_empty()
            {
                self.epochs.extend(Command::decode(&entry.data)?.list_epochs());
            }
        }
        Ok(())
    }

    pub(crate) fn record_incarnation(&mut self, member_id: MemberId) {
        if let Some(known_ids) = &mut self.known_member_ids {
            known_ids.insert(member_id);
        }
    }

    /// Returns whether `configuration` has a voter on this peer, `local_id`, of which its disk had no
    /// trace. The disk is then older than that incarnation.
    pub(crate) fn has_forgotten_voter(
        &self,
        configuration: &Configuration,
        local_id: PeerId,
    ) -> bool {
        let Some(known_ids) = &self.known_member_ids else { return false };
        configuration.list_voters().any(|(member_id, contact)| {
            // A founder keeps a placeholder until it has taken part in a generation.
            let is_placeholder = member_id.0 <= TARGET_VOTER_COUNT as u64;
            contact.peer_id == local_id && !is_placeholder && !known_ids.contains(&member_id)
        })
    }

    /// Queues the present record, for the next sync.
    fn write_record(&mut self, database: &Database) -> StorageResult {
        self.is_stored = true;
        let record = self.record.clone();
        database.write(move |transaction| tables::write_record(transaction, &record))
    }

    /// Queues the present record, for the next checkpoint.
    fn write_unsynced_record(&self, database: &Database) -> StorageResult {
        let record = self.record.clone();
        let write = move |transaction: &_| tables::write_record(transaction, &record);
        database.write_unsynced(self.get_key(), write).map(drop)
    }

    /// Deletes the stored entries up to `last_index`. Like every write of entries it waits for the next
    /// checkpoint, because they are read only when the database opens.
    fn delete_entries(&self, database: &Database, last_index: u64) {
        let key = self.get_key();
        database.defer_write(0, move |it| tables::delete_entries(it, key, 0..=last_index));
    }

    fn request_sync(&mut self, database: &Database) -> SyncNumber {
        let sync_number = database.request_sync();
        self.durability.record_request(sync_number, self.log.get_last_position().index);
        sync_number
    }

    /// Raises the seal to `generation`.
    pub(crate) fn record_promise(
        &mut self,
        database: &Database,
        generation: Generation,
    ) -> StorageResult {
        if generation <= self.record.promised {
            return Ok(());
        }
        self.record.promised = generation;
        self.durability.seal_sync = Some(self.request_sync(database));
        if !self.is_stored {
            return self.write_record(database);
        }
        database.log_change(&Change::Promise { key: self.get_key(), generation });
        self.write_unsynced_record(database)
    }

    /// Replaces the entries from `first_index` on.
    pub(crate) fn append(
        &mut self,
        database: &Database,
        first_index: u64,
        entries: Vec<LogEntry>,
    ) -> StorageResult {
        let key = self.get_key();
        let is_truncation = first_index <= self.log.get_last_position().index;
        let has_configuration = entries.iter().any(|entry| entry.is_configuration);
        self.log.append(first_index, entries.clone());
        let byte_count = measure_prefix(&entries, usize::MAX).1;
        let change = Change::Append { key, first_index, entries };
        database.log_change(&change);
        database.defer_write(byte_count, move |transaction| change.write_to(transaction));
        self.durability.truncate_log(first_index - 1);
        self.request_sync(database);
        if is_truncation || has_configuration {
            self.update_last_configuration()?;
            self.update_epochs()?;
        }
        Ok(())
    }

    /// Moves the applied entries that `retention` does not keep from the log to the archive.
    pub(crate) fn compact_log(
        &mut self,
        database: &Database,
        retention: Retention,
    ) -> StorageResult {
        let entries = self.log.compact(self.summary.index, retention);
        if entries.is_empty() {
            return Ok(());
        }
        self.archive.append(database, self.record.compacted, entries)?;
        self.record.compacted = self.log.get_compacted_position();
        database.request_sync();
        self.delete_entries(database, self.record.compacted.index);
        self.write_unsynced_record(database)
    }

    pub(crate) fn trim_archive(
        &mut self,
        database: &Database,
        limits: ArchiveLimits,
    ) -> StorageResult {
        self.archive.trim(database, limits)
    }

    pub(crate) fn has_archive(&self) -> bool {
        self.archive.get_start_index().is_some()
    }

    /// Returns the least index after which the archive or the log has every entry.
    pub(crate) fn get_archive_start_index(&self) -> u64 {
        self.archive.get_start_index().unwrap_or(self.record.compacted.index)
    }

    /// Returns about `max_bytes` of the applied entries after `position`, if the log contains that.
    pub(crate) fn list_applied_entries(
        &self,
        position: LogPosition,
        max_bytes: usize,
    ) -> Option<Vec<LogEntry>> {
        let last_index = self.record.applied.index;
        (position.index <= last_index && self.log.get_term(position.index) == Some(position.term))
            .then(|| {
                let entries =
                    (position.index + 1..=last_index).filter_map(|it| self.log.get_entry(it));
                entries.clone().take(measure_prefix(entries, max_bytes).0).cloned().collect()
            })
    }

    /// Like [`Self::list_applied_entries`] for the archive, in a job that passes them to `convert`.
    pub(crate) fn read_archive<T: Send + 'static>(
        &self,
        database: &Database,
        position: LogPosition,
        max_bytes: usize,
        convert: impl FnOnce(Option<Vec<LogEntry>>) -> T + Send + 'static,
    ) -> Pending<T> {
        let read = self.archive.build_reader(position, max_bytes);
        let read = move |transaction| Ok(convert(read(&transaction)?));
        if self.archive.has_queued_write() {
            database.read_after_writes(self.get_key(), read)
        } else {
            database.read(Some(self.get_key()), read)
        }
    }

    /// Describes the state machine after the queued writes.
    pub(crate) fn get_snapshot_metadata(&self) -> Option<SnapshotMetadata> {
        let configuration = self.record.configuration.clone().filter(|_| self.has_log())?;
        Some(SnapshotMetadata { position: self.record.applied, configuration })
    }

    /// Returns whether a change of the state machine is queued.
    pub(crate) fn is_applying(&self) -> bool {
        !self.pending_summaries.is_empty()
    }

    /// Reads the summary of `namespace` after the queued writes, which end with the entry `index`.
    pub(crate) fn request_summary(
        &self,
        database: &Database,
        namespace: Namespace,
        index: u64,
    ) -> Pending<StateSummary> {
        database.read_after_writes(self.get_key(), move |transaction| {
            StateSummary::read(&transaction, &namespace, index)
        })
    }

    /// Applies the committed entries up to `last_index`, and returns the configurations among them.
    /// A restart can repeat this, so it needs no sync.
    pub(crate) fn apply(
        &mut self,
        database: &Database,
        last_index: u64,
    ) -> StorageResult<Vec<Configuration>> {
        let first_index = self.record.applied.index + 1;
        let get_entry = |index| self.log.get_entry(index).expect("a committed entry is in the log");
        let entries = Vec::from_iter((first_index..=last_index).map(get_entry).cloned());
        let configurations = self.record.advance_applied_position(&entries)?;
        let (record, pacer) = (self.record.clone(), database.create_pacer());
        self.pending_results.push_back(database.write_unsynced(
            self.get_key(),
            move |transaction| {
                tables::write_record(transaction, &record)?;
                apply_commands(transaction, &record.get_namespace(), first_index, &entries, pacer)
            },
        )?);
        let summary = self.request_summary(database, self.get_namespace(), last_index);
        self.pending_summaries.push_back(summary);
        Ok(configurations)
    }

    /// Accounts for the finished changes of the state machine, and returns the commands' results.
    pub(crate) fn poll_applied(&mut self, database: &Database) -> StorageResult<Vec<Applied>> {
        while let Some(summary) = self.pending_summaries.front().and_then(Pending::take_value) {
            self.pending_summaries.pop_front();
            // Only now, so that a command that fails cannot keep the database from opening.
            database.log_change(&Change::Apply { key: self.get_key(), last_index: summary.index });
            if std::mem::replace(&mut self.summary, summary).index == 0 {
                self.update_epochs()?;
            }
        }
        let mut results = Vec::new();
        while let Some(values) = self.pending_results.front().and_then(Pending::take_value) {
            self.pending_results.pop_front();
            results.extend(values);
        }
        Ok(results)
    }

    /// Deletes the state machine in use, and makes the spare slot current.
    fn switch_to_spare_slot(&mut self, database: &Database) -> StorageResult {
        self.record.slot = 1 - self.record.slot;
        self.clear_spare_slot(database)
    }

    /// Deletes the log, and stores the record for a state machine at `position`.
    fn reset(
        &mut self,
        database: &Database,
        position: LogPosition,
        configuration: Option<Configuration>,
    ) -> StorageResult {
        self.archive.clear(database)?;
        let group_id = self.record.group_id;
        tables::update_founder_reservations(database, |it| it.retain(|id| *id != group_id))?;
        (self.record.applied, self.record.compacted) = (position, position);
        self.record.configuration = configuration;
        (self.log, self.epochs) = (Log::new(position), Vec::new());
        (self.summary, self.pending_summaries, self.state_token) = Default::default();
        self.durability.truncate_log(0);
        self.request_sync(database);
        self.update_last_configuration()?;
        self.delete_entries(database, u64::MAX);
        self.write_record(database)
    }

    /// Creates the first state of the group if this peer has a reservation for it.
    pub(crate) fn write_genesis(
        &mut self,
        database: &Database,
        genesis: Genesis,
        predecessor: Option<DeletedVolume>,
        configuration: Configuration,
    ) -> StorageResult {
        if !database.reservations.borrow().contains(&self.record.group_id) {
            return Ok(());
        }
        self.clear_spare_slot(database)?;
        let namespace = self.get_spare_namespace();
        database.write(move |transaction| {
            namespace.initialize(transaction, &genesis)?;
            predecessor.map_or(Ok(()), |it| namespace.continue_after(transaction, it))
        })?;
        self.install_spare_slot(database, configuration)
    }

    /// Makes the export in the spare slot, which ends at `position`, the state of its only voter `local`.
    pub(crate) fn install_import(
        &mut self,
        database: &Database,
        position: LogPosition,
        local: Contact,
    ) -> StorageResult {
        self.record.promised = self.record.promised.max(Generation::from_term(position.term));
        let voters = [(IMPORTED_MEMBER_ID, local)].into();
        self.install_spare_slot(database, Configuration { position, voters, ..Default::default() })
    }

    fn install_spare_slot(
        &mut self,
        database: &Database,
        configuration: Configuration,
    ) -> StorageResult {
        let position = configuration.position;
        self.switch_to_spare_slot(database)?;
        self.reset(database, position, Some(configuration))?;
        let summary = self.request_summary(database, self.get_namespace(), position.index);
        self.pending_summaries.push_back(summary);
        Ok(())
    }

    /// Replaces the log and the state machine with the Raft snapshot in the spare slot.
    pub(crate) fn install_snapshot(
        &mut self,
        database: &Database,
        metadata: SnapshotMetadata,
        summary: StateSummary,
    ) -> StorageResult {
        self.switch_to_spare_slot(database)?;
        self.reset(database, metadata.position, Some(metadata.configuration))?;
        // Until the next summary, the database has the previous state for reads.
        self.summary = StateSummary { index: 0, ..summary };
        let summary = self.request_summary(database, self.get_namespace(), metadata.position.index);
        self.pending_summaries.push_back(summary);
        self.update_epochs()
    }

    /// Deletes everything but the seal, and keeps `removal` as a pointer to the successors.
    pub(crate) fn clear(
        &mut self,
        database: &Database,
        removal: Option<Configuration>,
    ) -> StorageResult {
        self.clear_spare_slot(database)?;
        self.switch_to_spare_slot(database)?;
        self.reset(database, LogPosition::default(), removal)
    }

    /// Like [`Self::clear`], but the state machine becomes the spare copy. Without a log, that stays.
    pub(crate) fn clear_and_keep_copy(
        &mut self,
        database: &Database,
        removal: Option<Configuration>,
        time: UnixTime,
    ) -> StorageResult {
        if let Some(metadata) = self.get_snapshot_metadata() {
            self.clear_spare_slot(database)?;
            self.record.slot = 1 - self.record.slot;
            self.set_spare_copy(database, Some(SpareCopy { metadata, time }))?;
        }
        self.reset(database, LogPosition::default(), removal)
    }

    /// Deletes the record of a group that has no log.
    pub(crate) fn delete_record(&mut self, database: &Database) -> StorageResult {
        self.clear_spare_slot(database)?;
        self.discard_superseded_states(database)?;
        let key = self.get_key();
        database.write(move |transaction| tables::delete_record(transaction, key))
    }
}
