//! The durable state of one group on one peer: its record, its log and its state machine.
//!
//! A method that fails leaves the value inconsistent with the disk. The service then drops every
//! group and loads it again as a new incarnation.

mod durability;
mod log;
pub(crate) mod tables;

use std::collections::BTreeSet;

use heronfs_namespace::{Command, Genesis, Namespace, StorageError};
use heronfs_proto::codec::decode;
use heronfs_proto::consensus::{
    Configuration, Generation, LogEntry, LogPosition, MemberId, MemberState, SnapshotMetadata,
    TARGET_VOTER_COUNT,
};
use heronfs_proto::index::{DeletedVolume, IndexResponse, MAX_PAGE_LENGTH, Query, Reply};
use heronfs_proto::{GrantRemoval, Identity, PeerId, RingKey, Role, VolumeId};
use redb::{ReadTransaction, WriteTransaction};
use serde::{Deserialize, Serialize};

use self::durability::Durability;
use self::log::{IDLE_RETAINED_BYTES, Log, RETAINED_BYTES};
use crate::IndexStorage;
use crate::database::{Database, StorageResult, SyncNumber, read_without_writes};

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
    /// The [`Namespace`] slot in use, 0 or 1. The other one receives snapshots.
    slot: u64,
}

/// The result of applying one entry.
pub(crate) enum Applied {
    Command { index: u64, response: IndexResponse },
    Configuration(Configuration),
    GrantRemoval(GrantRemoval),
}

/// The durable state of one group.
#[derive(Debug)]
pub(crate) struct Store {
    record: GroupRecord,
    log: Log,
    /// The last configuration in the log, committed or not.
    last_configuration: Option<Configuration>,
    /// The epochs that the log has started or superseded, committed or not. The current one is last.
    epochs: Vec<u64>,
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
            last_configuration: None,
            epochs: Vec::new(),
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
            store.update_last_configuration()?;
            store.update_epochs(transaction)?;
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

    pub(crate) fn epochs(&self) -> &[u64] {
        &self.epochs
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
            ..MemberState::default()
        }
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
        Namespace::new(self.get_key(), self.record.slot)
    }

    /// Returns the state that a snapshot is imported into.
    pub(crate) fn get_spare_namespace(&self) -> Namespace {
        Namespace::new(self.get_key(), 1 - self.record.slot)
    }

    fn get_key(&self) -> RingKey {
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

    fn update_epochs(&mut self, transaction: &ReadTransaction) -> StorageResult {
        if !self.has_log() {
            return Ok(());
        }
        self.epochs = self.get_namespace().list_epochs(transaction)?;
        // A forced recovery starts its epoch directly before its configuration.
        for index in self.record.applied.index + 1..self.log.get_last_position().index {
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

    fn write_record(&mut self, transaction: &WriteTransaction) -> StorageResult {
        self.is_stored = true;
        tables::write_record(transaction, &self.record)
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
        database.write(|transaction| self.write_record(transaction))
    }

    /// Replaces the entries from `first_index` on, and compacts the log. Entries after
    /// `required_index` are retained for a member that is catching up.
    pub(crate) fn append(
        &mut self,
        database: &Database,
        first_index: u64,
        entries: Vec<LogEntry>,
        required_index: u64,
    ) -> StorageResult {
        let key = self.get_key();
        let is_truncation = first_index <= self.log.get_last_position().index;
        let has_configuration = entries.iter().any(|entry| entry.is_configuration);
        self.log.append(first_index, entries.clone());
        // Only `load_all` reads the stored entries.
        database.defer_write(move |transaction| {
            if is_truncation {
                tables::delete_entries(transaction, key, first_index..=u64::MAX)?;
            }
            tables::write_entries(transaction, key, first_index, &entries)
        })?;
        if self.log.compact(self.record.applied.index, required_index, RETAINED_BYTES) {
            database.write(|transaction| self.write_compaction(transaction))?;
        }
        self.durability.truncate_log(first_index - 1);
        self.request_sync(database);
        if is_truncation || has_configuration {
            self.update_last_configuration()?;
            self.update_epochs(&database.begin_read()?)?;
        }
        Ok(())
    }

    /// Compacts the log of an idle group further. See [`Self::append`] for `required_index`.
    pub(crate) fn compact_idle_log(
        &mut self,
        database: &Database,
        required_index: u64,
    ) -> StorageResult {
        if !self.log.compact(self.record.applied.index, required_index, IDLE_RETAINED_BYTES) {
            return Ok(());
        }
        database.request_sync();
        database.write(|transaction| self.write_compaction(transaction))
    }

    fn write_compaction(&mut self, transaction: &WriteTransaction) -> StorageResult {
        self.record.compacted = self.log.get_compacted_position();
        tables::delete_entries(transaction, self.get_key(), 0..=self.record.compacted.index)?;
        self.write_record(transaction)
    }

    /// Applies the committed entries up to `last_index`. A restart can repeat this, so it needs no sync.
    pub(crate) fn apply(
        &mut self,
        database: &Database,
        last_index: u64,
    ) -> StorageResult<Vec<Applied>> {
        let namespace = self.get_namespace();
        database.write(|transaction| {
            let mut results = Vec::new();
            for index in self.record.applied.index + 1..=last_index {
                let entry = self.log.get_entry(index).expect("a committed entry is in the log");
                if entry.is_configuration {
                    let configuration: Configuration = decode(&entry.data)?;
                    self.record.configuration = Some(configuration.clone());
                    results.push(Applied::Configuration(configuration));
                } else if !entry.data.is_empty() {
                    let command = Command::decode(&entry.data)?;
                    let (response, removals) =
                        namespace.apply_and_list_grant_removals(transaction, &command)?;
                    results.push(Applied::Command { index, response });
                    results.extend(removals.into_iter().map(Applied::GrantRemoval));
                }
                self.record.applied = LogPosition { term: entry.term, index };
            }
            self.write_record(transaction)?;
            Ok(results)
        })
    }

    /// Deletes the log and the state machine in use, and makes the spare slot current.
    fn reset(
        &mut self,
        database: &Database,
        transaction: &WriteTransaction,
        position: LogPosition,
        configuration: Option<Configuration>,
    ) -> StorageResult {
        self.get_namespace().delete(transaction)?;
        tables::delete_entries(transaction, self.get_key(), 0..=u64::MAX)?;
        tables::take_reservation(transaction, self.record.group_id)?;
        self.record.slot = 1 - self.record.slot;
        (self.record.applied, self.record.compacted) = (position, position);
        self.record.configuration = configuration;
        (self.log, self.epochs) = (Log::new(position), Vec::new());
        self.durability.truncate_log(0);
        self.request_sync(database);
        self.update_last_configuration()?;
        self.write_record(transaction)
    }

    /// Creates the first state of the group if this peer has a reservation for it.
    pub(crate) fn write_genesis(
        &mut self,
        database: &Database,
        genesis: &Genesis,
        predecessor: Option<DeletedVolume>,
        configuration: Configuration,
    ) -> StorageResult {
        database.write(|transaction| {
            if tables::take_reservation(transaction, self.record.group_id)? {
                self.get_spare_namespace().initialize(transaction, genesis)?;
                if let Some(predecessor) = predecessor {
                    self.get_spare_namespace().continue_after(transaction, predecessor)?;
                }
                self.reset(database, transaction, configuration.position, Some(configuration))?;
            }
            Ok(())
        })
    }

    /// Replaces the log and the state machine with the snapshot in the spare slot.
    pub(crate) fn install_snapshot(
        &mut self,
        database: &Database,
        metadata: SnapshotMetadata,
    ) -> StorageResult {
        database.write(|transaction| {
            self.reset(database, transaction, metadata.position, Some(metadata.configuration))
        })?;
        self.update_epochs(&database.begin_read()?)
    }

    /// Deletes everything but the seal, and keeps `removal` as a pointer to the successors.
    pub(crate) fn clear(
        &mut self,
        database: &Database,
        removal: Option<Configuration>,
    ) -> StorageResult {
        database.write(|transaction| {
            self.get_spare_namespace().delete(transaction)?;
            self.reset(database, transaction, LogPosition::default(), removal)
        })
    }

    /// Deletes the record of a group that has no log.
    pub(crate) fn delete_record(&self, database: &Database) -> StorageResult {
        database.write(|transaction| {
            self.get_spare_namespace().delete(transaction)?;
            tables::delete_record(transaction, self.get_key())
        })
    }
}
