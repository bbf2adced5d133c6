//! A complete state machine in the spare slot: the one that a removed member has kept, or an import.
//!
//! It is no part of the state that the peer reports, so a recovery never counts it. Committed entries
//! bring it up to date, and Raft then receives it like any Raft snapshot.

use bytes::Bytes;
use heronfs_proto::codec::decode;
use heronfs_proto::consensus::{LogEntry, LogPosition, SnapshotMetadata};
use heronfs_proto::index::UnixTime;
use redb::{ReadTransaction, ReadableTableMetadata};
use serde::{Deserialize, Serialize};

use super::applied_state::apply_commands;
use super::{StateSummary, Store, tables};
use crate::database::{Database, Pending, RawTable, StorageResult};

/// Describes the content of the spare slot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct SpareCopy {
    pub(crate) metadata: SnapshotMetadata,
    /// When it was kept or imported.
    pub(crate) time: UnixTime,
}

impl Store {
    pub(crate) fn spare_copy(&self) -> Option<&SpareCopy> {
        self.spare_copy.as_ref()
    }

    pub(crate) fn has_partial_import(&self) -> bool {
        self.has_partial_import
    }

    pub(super) fn load_spare_slot(&mut self, transaction: &ReadTransaction) -> StorageResult {
        self.spare_copy = tables::read_spare_copy(transaction, self.get_key())?;
        let namespace = self.get_spare_namespace();
        let table = tables::open_if_exists(transaction, RawTable::new(namespace.table_name()))?;
        self.has_partial_import = table.is_some() && self.spare_copy.is_none();
        Ok(())
    }

    /// Adds the records in `data`, a page of a Raft snapshot, to the spare slot.
    pub(crate) fn import_page(&mut self, database: &Database, data: Bytes) -> StorageResult {
        self.has_partial_import = true;
        let namespace = self.get_spare_namespace();
        database.write(move |transaction| namespace.import_page(transaction, &data))
    }

    pub(crate) fn set_spare_copy(
        &mut self,
        database: &Database,
        copy: Option<SpareCopy>,
    ) -> StorageResult {
        self.has_partial_import = false;
        if std::mem::replace(&mut self.spare_copy, copy.clone()).is_none() && copy.is_none() {
            return Ok(());
        }
        let key = self.get_key();
        database.write(move |transaction| tables::write_spare_copy(transaction, key, copy))
    }

    /// Deletes the content of the spare slot.
    pub(crate) fn clear_spare_slot(&mut self, database: &Database) -> StorageResult {
        self.set_spare_copy(database, None)?;
        database.discard_table(self.get_spare_namespace().table_name())
    }

    /// Counts the records in the spare slot after the queued imports.
    pub(crate) fn count_imported_records(&self, database: &Database) -> Pending<u64> {
        let namespace = self.get_spare_namespace();
        database.read_after_writes(self.get_key(), move |transaction| {
            Ok(transaction.open_table(RawTable::new(namespace.table_name()))?.len()?)
        })
    }

    /// Applies the committed `entries`, which follow the position of the spare copy, to that.
    pub(crate) fn replay_entries(
        &mut self,
        database: &Database,
        entries: Vec<LogEntry>,
    ) -> StorageResult<Pending<StateSummary>> {
        let mut copy = self.spare_copy.clone().expect("the spare slot has a copy");
        let first_index = copy.metadata.position.index + 1;
        for (entry, index) in entries.iter().zip(first_index..) {
            if entry.is_configuration {
                copy.metadata.configuration = decode(&entry.data)?;
            }
            copy.metadata.position = LogPosition { term: entry.term, index };
        }
        let (namespace, last_index) = (self.get_spare_namespace(), copy.metadata.position.index);
        let pacer = database.create_pacer();
        database.write(move |it| {
            apply_commands(it, &namespace, first_index, &entries, pacer).map(drop)
        })?;
        self.set_spare_copy(database, Some(copy))?;
        Ok(self.request_summary(database, self.get_spare_namespace(), last_index))
    }
}
