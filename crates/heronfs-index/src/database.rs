//! The one redb database that all groups of a peer share.
//!
//! A commit is visible at once, and never waits for the disk. Numbered syncs make all earlier
//! commits durable, so the groups share each fsync.

use std::cell::{Cell, OnceCell, RefCell};
use std::io::ErrorKind;

use heronfs_namespace::StorageError;
use heronfs_proto::codec::DecodeError;
use redb::{
    Builder, CompactionMode, Durability, ReadTransaction, ReadableDatabase, WriteTransaction,
};

use crate::IndexStorage;
use crate::backend::{ChecksummedBackend, WriteBehindBackend, is_read_error};

/// The limit of redb's page cache. Chunk reads displace the file from the kernel's cache, and a
/// miss then blocks all groups behind them (`journal/index-disks.md`).
const CACHE_BYTES: usize = 32 << 20;
/// With this many pages in memory, a sync starts although nothing waits for one.
const MAX_UNSYNCED_PAGE_COUNT: usize = 256;

/// Identifies one sync of the database. Later syncs have greater numbers.
pub(crate) type SyncNumber = u64;

pub(crate) type StorageResult<T = ()> = Result<T, StorageError>;

type DeferredWrite = Box<dyn Fn(&WriteTransaction) -> StorageResult + Send>;

/// Converts any of redb's error types.
pub(crate) fn convert_error(error: impl Into<redb::Error>) -> StorageError {
    StorageError::Database(error.into())
}

/// Returns whether `error` proves that the content is damaged, so that a retry cannot succeed.
pub(crate) fn is_corruption(error: &StorageError) -> bool {
    match error {
        StorageError::Database(redb::Error::Io(error)) => {
            matches!(error.kind(), ErrorKind::InvalidData | ErrorKind::UnexpectedEof)
        }
        StorageError::Database(error) => {
            matches!(error, redb::Error::Corrupted(_) | redb::Error::UpgradeRequired(_))
        }
        // Bytes with a valid checksum fail to decode on every voter alike, so none may discard them.
        StorageError::Decode(error) => matches!(error, DecodeError::ChecksumMismatch),
        StorageError::Inconsistent(_) => true,
        StorageError::LevelNotFinalized(_) => false,
    }
}

/// Returns whether `error` is the failure of a read from the file.
pub(crate) fn is_unreadable(error: &StorageError) -> bool {
    matches!(error, StorageError::Database(redb::Error::Io(error)) if is_read_error(error))
}

fn create_handle(backend: WriteBehindBackend) -> StorageResult<redb::Database> {
    let mut builder = Builder::new();
    builder.set_cache_size(CACHE_BYTES).set_check_integrity_on_open(true);
    builder.create_with_backend(backend).map_err(convert_error)
}

/// Calls `read` on the existing database in `storage`, and leaves the file unchanged. redb writes
/// when it opens a database, and repairs one after a crash; those writes stay in memory.
pub(crate) fn read_without_writes<T>(
    storage: &dyn IndexStorage,
    read: impl FnOnce(&ReadTransaction) -> StorageResult<T>,
) -> StorageResult<T> {
    let file = ChecksummedBackend::new(storage.open_read_only().map_err(convert_error)?);
    let backend = WriteBehindBackend::new(file).map_err(convert_error)?;
    backend.stop_flushes();
    let handle = create_handle(backend)?;
    read(&handle.begin_read().map_err(convert_error)?)
}

/// A database that is opened, or created, on first use.
pub(crate) struct Database {
    pub(crate) storage: Box<dyn IndexStorage>,
    handle: OnceCell<(redb::Database, WriteBehindBackend)>,
    /// The writes that the next transaction starts with, the oldest first.
    deferred_writes: RefCell<Vec<DeferredWrite>>,
    is_sync_requested: Cell<bool>,
    last_started_sync: SyncNumber,
    last_finished_sync: SyncNumber,
    /// Whether a group's state was deleted since the last compaction.
    pub(crate) is_compaction_due: bool,
}

impl Database {
    pub(crate) fn new(storage: Box<dyn IndexStorage>) -> Self {
        Self {
            storage,
            handle: OnceCell::new(),
            deferred_writes: RefCell::default(),
            is_sync_requested: Cell::new(false),
            last_started_sync: 0,
            last_finished_sync: 0,
            is_compaction_due: false,
        }
    }

    fn get_handle(&self) -> StorageResult<&redb::Database> {
        if let Some((handle, _)) = self.handle.get() {
            return Ok(handle);
        }
        let file = ChecksummedBackend::new(self.storage.open().map_err(convert_error)?);
        file.reload_cache().map_err(convert_error)?;
        let backend = WriteBehindBackend::new(file).map_err(convert_error)?;
        let handle = create_handle(backend.clone())?;
        // A peer that cannot write must not start incarnations.
        backend.flush().map_err(convert_error)?;
        Ok(&self.handle.get_or_init(|| (handle, backend)).0)
    }

    /// Returns the file of the database if that is open.
    pub(crate) fn get_backend(&self) -> Option<&WriteBehindBackend> {
        self.handle.get().map(|(_, backend)| backend)
    }

    /// Closes the database. The next use opens it again and checks its integrity.
    pub(crate) fn close(&mut self) {
        // No sync has covered them, so their loss equals that in a crash.
        self.deferred_writes.get_mut().clear();
        let Some((handle, backend)) = self.handle.take() else { return };
        drop(handle);
        if let Err(error) = backend.flush() {
            tracing::debug!(%error, "the index database was not closed cleanly");
        }
        backend.stop_flushes();
    }

    /// Returns free pages to the file system. No transaction may be open.
    pub(crate) fn compact(&mut self) -> StorageResult {
        self.is_compaction_due = false;
        self.request_sync();
        let Some((handle, _)) = self.handle.get_mut() else { return Ok(()) };
        handle.compact(CompactionMode::Balanced).map(drop).map_err(convert_error)
    }

    pub(crate) fn begin_read(&self) -> StorageResult<ReadTransaction> {
        self.get_handle()?.begin_read().map_err(convert_error)
    }

    /// Runs `update` in a transaction, and commits it unless `update` fails. The commit is not
    /// durable until the next sync.
    pub(crate) fn write<T>(
        &self,
        update: impl FnOnce(&WriteTransaction) -> StorageResult<T>,
    ) -> StorageResult<T> {
        self.run_transaction(Durability::None, update)
    }

    /// Runs `update` at the start of the next write or sync, which saves a transaction. Reads do
    /// not see it until then.
    pub(crate) fn defer_write(
        &self,
        update: impl Fn(&WriteTransaction) -> StorageResult + Send + 'static,
    ) -> StorageResult {
        // A sync starts only if the database is open.
        self.get_handle()?;
        self.deferred_writes.borrow_mut().push(Box::new(update));
        Ok(())
    }

    fn run_transaction<T>(
        &self,
        durability: Durability,
        update: impl FnOnce(&WriteTransaction) -> StorageResult<T>,
    ) -> StorageResult<T> {
        let mut transaction = self.get_handle()?.begin_write().map_err(convert_error)?;
        transaction.set_durability(durability).map_err(convert_error)?;
        self.deferred_writes.borrow().iter().try_for_each(|write| write(&transaction))?;
        let value = update(&transaction)?;
        transaction.commit().map_err(convert_error)?;
        self.deferred_writes.borrow_mut().clear();
        Ok(value)
    }

    /// Returns the number of a sync that will make all commits so far durable.
    pub(crate) fn request_sync(&self) -> SyncNumber {
        self.is_sync_requested.set(true);
        self.last_started_sync + 1
    }

    pub(crate) fn is_synced(&self, sync_number: SyncNumber) -> bool {
        sync_number <= self.last_finished_sync
    }

    pub(crate) fn needs_sync(&self) -> bool {
        self.is_sync_requested.get()
            || self
                .get_backend()
                .is_some_and(|it| it.count_queued_pages() >= MAX_UNSYNCED_PAGE_COUNT)
    }

    /// Queues the writes of a sync in the backend, which the caller then flushes.
    pub(crate) fn begin_sync(&mut self) -> StorageResult {
        self.is_sync_requested.set(false);
        self.last_started_sync += 1;
        self.run_transaction(Durability::Immediate, |_| Ok(()))
    }

    /// Records the success of a flush that started after the latest [`Self::begin_sync`].
    pub(crate) fn finish_sync(&mut self) {
        self.last_finished_sync = self.last_started_sync;
    }
}

impl Drop for Database {
    fn drop(&mut self) {
        self.close();
    }
}

#[cfg(test)]
mod tests {
    use heronfs_proto::codec::{decode_record, encode_record};

    use super::*;

    #[test]
    fn only_a_record_with_a_wrong_checksum_is_corruption() {
        let mut record = encode_record(&1u8);
        assert!(!is_corruption(&decode_record::<(u8, u8)>(&record).unwrap_err().into()));
        record[1] ^= 1;
        assert!(is_corruption(&decode_record::<u8>(&record).unwrap_err().into()));
    }
}
