//! The deterministic state machine of an index group, stored in redb.
//!
//! The caller owns the database and its transactions, so a [`Command`] is applied atomically with
//! the caller's own record of the applied log index. Equal sequences of commands give equal states.

mod access;
mod blobs;
mod block_references;
mod changes;
mod children;
mod command;
mod directory_snapshots;
mod discard_scan;
mod discardable;
mod enrollment;
mod epochs;
mod error;
mod files;
#[cfg(test)]
mod fixtures;
mod generations;
mod holds;
mod keys;
mod leased_pages;
mod listing;
mod locks;
mod migration;
mod multipart;
mod mutations;
mod name_reservations;
mod nodes;
mod previous_contents;
mod protection;
mod purge;
mod queries;
mod quota;
mod records;
mod removal;
mod renames;
mod replacements;
mod requests;
mod retention;
mod root;
mod snapshot;
mod splice;
mod state;
mod subtree_bounds;
mod superseded;
mod tree;
mod validation;
mod volume_deletion;

use heronfs_proto::index::{
    DeletedVolume, DirectoryRead, IndexError, IndexResponse, LeasedPage, Mutation, Query, UnixTime,
};
use heronfs_proto::path::Name;
use heronfs_proto::{ChunkSize, GrantRemoval, Identity, RingKey, VolumeId};
use redb::{ReadOnlyTable, ReadTransaction, TableDefinition, WriteTransaction};
use serde::{Deserialize, Serialize};

pub use crate::changes::{Changes, Prediction, Redirection};
pub use crate::command::{Command, Operation, Proposer, ReplayRules};
pub use crate::error::StorageError;
pub use crate::snapshot::{PageValidator, SnapshotPage};
use crate::state::{RawBytes, State};
pub use crate::validation::validate_request;

/// The initial state of a group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Genesis {
    /// The root group.
    Root,
    /// The group of a volume. Its first epoch is 0.
    Volume {
        /// The name.
        name: Name,
        /// The UUID.
        volume_id: VolumeId,
        /// The chunk size of the cluster.
        chunk_size: ChunkSize,
    },
}

/// The effects of a command beyond its response.
#[derive(Debug)]
pub struct Effects {
    /// The access that it has taken away.
    pub grant_removals: Vec<GrantRemoval>,
    /// The directories whose leases it has invalidated.
    pub changes: Changes,
    /// By how much it has changed the total length of the keys and the records.
    pub added_bytes: i64,
}

/// One state in a database: a redb table of its own. The handle holds no data.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Namespace {
    table_name: String,
}

impl Namespace {
    /// Returns the handle of the state `slot` of the group with the ring key `group`. Slots are
    /// independent, so a snapshot can be imported into one while another stays in use.
    pub fn new(group: RingKey, slot: u64) -> Self {
        Self { table_name: format!("namespace-{:016x}-{slot:x}", group.0) }
    }

    /// Returns the name of the redb table, whose keys and values are byte strings.
    pub fn table_name(&self) -> &str {
        &self.table_name
    }

    fn get_definition(&self) -> TableDefinition<'_, RawBytes, RawBytes> {
        TableDefinition::new(&self.table_name)
    }

    /// Replaces the state with that of a new group.
    pub fn initialize(
        &self,
        transaction: &WriteTransaction,
        genesis: &Genesis,
    ) -> Result<(), StorageError> {
        self.delete(transaction)?;
        State::create(transaction.open_table(self.get_definition())?, genesis)
    }

    /// Makes a new volume continue the numbers of `predecessor`, unless too few would be left.
    pub fn continue_after(
        &self,
        transaction: &WriteTransaction,
        predecessor: DeletedVolume,
    ) -> Result<(), StorageError> {
        let mut state = State::load(transaction.open_table(self.get_definition())?)?;
        error::split_failure(state.continue_after(predecessor)).and_then(|_| state.save_header())
    }

    /// Applies a committed `command`. A refused request is a response, not an error.
    pub fn apply(
        &self,
        transaction: &WriteTransaction,
        command: &Command,
    ) -> Result<IndexResponse, StorageError> {
        Ok(self.apply_with_effects(transaction, command)?.0)
    }

    /// Like [`Self::apply`], and also returns what others must learn of `command`.
    pub fn apply_with_effects(
        &self,
        transaction: &WriteTransaction,
        command: &Command,
    ) -> Result<(IndexResponse, Effects), StorageError> {
        let mut state = State::load(transaction.open_table(self.get_definition())?)?;
        let grants = state.list_named_grants(command.get_request().map(|(_, request)| request))?;
        let result = state.apply_command(command)?;
        let changes = state.take_changes(command.get_request().map(|it| it.1), &result);
        state.save_header()?;
        let response = match command.get_request() {
            Some((identity, _)) => state.build_response(identity, result)?,
            None => IndexResponse {
                sequence: state.header.sequence,
                result,
                epochs: None,
                feature_level: None,
            },
        };
        Ok((
            response,
            Effects {
                grant_removals: state.list_grant_removals(grants)?,
                changes,
                added_bytes: state.added_bytes,
            },
        ))
    }

    /// Returns which leases `mutations` of `identity` would invalidate.
    pub fn predict_changes(
        &self,
        transaction: &ReadTransaction,
        identity: &Identity,
        mutations: &[Mutation],
    ) -> Result<Prediction, StorageError> {
        self.load_state(transaction)?.predict_changes(identity, mutations)
    }

    /// Returns the sequence number of the state, and the page that `read` selects for `identity`.
    pub fn read_leased_page(
        &self,
        transaction: &ReadTransaction,
        identity: &Identity,
        read: &DirectoryRead,
    ) -> Result<(u64, Result<LeasedPage, IndexError>), StorageError> {
        let state = self.load_state(transaction)?;
        Ok((state.header.sequence, error::split_failure(state.read_leased_page(identity, read))?))
    }

    /// Answers `query` for `identity`.
    pub fn query(
        &self,
        transaction: &ReadTransaction,
        identity: &Identity,
        query: &Query,
    ) -> Result<IndexResponse, StorageError> {
        let state = self.load_state(transaction)?;
        let result = error::split_failure(state.answer_query(identity, query))?;
        let epochs = query.can_delete_data().then(|| state.get_epochs()).flatten();
        Ok(IndexResponse {
            epochs: epochs.map(Box::new),
            ..state.build_response(identity, result)?
        })
    }

    /// Returns whether the leader should propose `command`, a [`Operation::Maintain`] of its
    /// feature level. It calls this about once a second, and again after each one is applied.
    pub fn is_maintenance_due(
        &self,
        transaction: &ReadTransaction,
        command: &Command,
    ) -> Result<bool, StorageError> {
        self.load_state(transaction)?.is_maintenance_due(command)
    }

    /// Returns false for the state of an earlier release, until any command is applied to it.
    pub fn has_derived_records(&self, transaction: &ReadTransaction) -> Result<bool, StorageError> {
        self.load_state(transaction)?.has_derived_records()
    }

    /// Returns the time of the last applied command.
    pub fn get_time(&self, transaction: &ReadTransaction) -> Result<UnixTime, StorageError> {
        Ok(self.load_state(transaction)?.header.wall_time)
    }

    /// Returns the superseded epochs and then the current one. A recovery at level 1 did not
    /// record its predecessor, so its epoch counts as 0, which every later one supersedes.
    pub fn list_epochs(&self, transaction: &ReadTransaction) -> Result<Vec<u64>, StorageError> {
        let epochs = self.load_state(transaction)?.list_epochs();
        Ok([epochs.superseded, vec![epochs.current]].concat())
    }

    /// Returns whether `command` would end another client's name reservation that has timed out.
    /// If the log `has_unapplied_skip` of the clock, any reservation may have.
    pub fn takes_expired_reservation(
        &self,
        transaction: &ReadTransaction,
        command: &Command,
        has_unapplied_skip: bool,
    ) -> Result<bool, StorageError> {
        self.load_state(transaction)?.takes_expired_reservation(command, has_unapplied_skip)
    }

    fn load_state(
        &self,
        transaction: &ReadTransaction,
    ) -> Result<State<ReadOnlyTable<RawBytes, RawBytes>>, StorageError> {
        State::load(transaction.open_table(self.get_definition())?)
    }

    /// Deletes the state, if it exists.
    pub fn delete(&self, transaction: &WriteTransaction) -> Result<(), StorageError> {
        transaction.delete_table(self.get_definition())?;
        Ok(())
    }
}
