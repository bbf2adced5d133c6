//! The deterministic state machine of an index group, stored in redb.
//!
//! The caller owns the database and its transactions, so a [`Command`] is applied atomically with
//! the caller's own record of the applied log index. Equal sequences of commands give equal states.

use heronfs_proto::codec::DecodeError;
use heronfs_proto::index::{IndexRequest, IndexResponse, Query, UnixTime};
use heronfs_proto::path::Name;
use heronfs_proto::{ChunkSize, Identity, VolumeId};
use redb::{ReadTransaction, WriteTransaction};
use serde::{Deserialize, Serialize};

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

/// The payload of a log entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Command {
    /// The wall clock of the leader that proposed the command.
    pub time: UnixTime,
    /// The operation.
    pub operation: Operation,
}

/// What a [`Command`] does.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Operation {
    /// A client's request.
    Request {
        /// The authenticated caller.
        identity: Identity,
        /// Any request except a query.
        request: IndexRequest,
    },
    /// Expires a bounded number of uploads and retained versions.
    /// See [`Namespace::is_maintenance_due`].
    Maintain,
    /// Starts the given random epoch. It must precede every request after a forced recovery.
    StartEpoch(u64),
}

/// The local database failed or is corrupt. Abort the transaction: this copy of the state must not
/// be used again until a snapshot replaces it.
#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    /// redb failed.
    #[error("index database failed: {0}")]
    Database(#[from] redb::Error),
    /// A record cannot be decoded.
    #[error("index record is corrupt: {0}")]
    Decode(#[from] DecodeError),
    /// Records are missing or contradict each other.
    #[error("index state is corrupt: {0}")]
    Inconsistent(&'static str),
}

/// Consecutive records of a state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotPage {
    /// The records, each with a checksum, in an opaque encoding.
    pub data: Vec<u8>,
    /// The `cursor` of the next page, or `None` if this is the last one.
    pub next: Option<Vec<u8>>,
}

/// One state in a database: a redb table of its own. The handle holds no data.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Namespace {
    table_name: String,
}

#[expect(unused_variables, clippy::todo)]
impl Namespace {
    /// Returns the handle of the state `slot` of the group with the ring key `group`. Slots are
    /// independent, so a snapshot can be imported into one while another stays in use.
    pub fn new(group: heronfs_proto::RingKey, slot: u64) -> Self {
        Self { table_name: format!("namespace-{:016x}-{slot:x}", group.0) }
    }

    /// Replaces the state with that of a new group.
    pub fn initialize(
        &self,
        transaction: &WriteTransaction,
        genesis: &Genesis,
    ) -> Result<(), StorageError> {
        todo!()
    }

    /// Applies a committed `command`. A refused request is a response, not an error.
    pub fn apply(
        &self,
        transaction: &WriteTransaction,
        command: &Command,
    ) -> Result<IndexResponse, StorageError> {
        todo!()
    }

    /// Answers `query` for `identity`.
    pub fn query(
        &self,
        transaction: &ReadTransaction,
        identity: &Identity,
        query: &Query,
    ) -> Result<IndexResponse, StorageError> {
        todo!()
    }

    /// Returns the refusal of a `request` that exceeds a limit or that `identity` may not make, so
    /// that the leader need not log it. [`Self::apply`] repeats the checks.
    pub fn check_request(
        &self,
        transaction: &ReadTransaction,
        identity: &Identity,
        request: &IndexRequest,
    ) -> Result<Option<IndexResponse>, StorageError> {
        todo!()
    }

    /// Returns whether the leader should propose [`Operation::Maintain`]. It calls this about once
    /// a second, and again after each `Maintain` is applied.
    pub fn is_maintenance_due(
        &self,
        transaction: &ReadTransaction,
        now: UnixTime,
    ) -> Result<bool, StorageError> {
        todo!()
    }

    /// Exports about `max_bytes` of records from `cursor`, which is empty for the first page.
    /// Every page of a snapshot must come from one `transaction`.
    pub fn export_page(
        &self,
        transaction: &ReadTransaction,
        cursor: &[u8],
        max_bytes: usize,
    ) -> Result<SnapshotPage, StorageError> {
        todo!()
    }

    /// Verifies and stores the [`SnapshotPage::data`] of one page. Call [`Self::delete`] first.
    pub fn import_page(
        &self,
        transaction: &WriteTransaction,
        data: &[u8],
    ) -> Result<(), StorageError> {
        todo!()
    }

    /// Deletes the state, if it exists.
    pub fn delete(&self, transaction: &WriteTransaction) -> Result<(), StorageError> {
        todo!()
    }
}
