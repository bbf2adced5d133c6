//! The one redb database that all groups of a peer share.
//!
//! The service only queues transactions, which jobs run. A commit never waits for a write to the disk.
//! Numbered syncs make all earlier writes durable, so the groups share each fsync.
//!
//! redb's state on the disk is always that of a checkpoint: it is complete up to one instant, and names
//! the write-ahead log that continues it.

#[cfg(test)]
mod crash_tests;
mod discarded_tables;
mod jobs;
mod pacer;
mod syncs;
mod write_ahead_log;

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use heronfs_namespace::StorageError;
use heronfs_proto::codec::DecodeError;
use heronfs_proto::{BootTime, RingKey, VolumeId};
use parking_lot::RwLock;
use redb::{Builder, ReadTransaction, ReadableDatabase, WriteTransaction};

pub(crate) use self::discarded_tables::{RawTable, TableDeletion, find_discarded_table};
pub use self::jobs::{DatabaseJob, MAX_DATABASE_JOB_COUNT};
pub(crate) use self::jobs::{FinishedJob, JobKind, Pending};
use self::jobs::{JobQueue, Operation, SharedHandle, run_operations};
pub(crate) use self::pacer::Pacer;
pub(crate) use self::syncs::SyncNumber;
use self::syncs::{OnLogDefect, Syncs, replay_log};
use crate::IndexStorage;
use crate::backend::{ChecksummedBackend, ReadAhead, WriteBehindBackend, is_read_error};
use crate::store::Store;

/// The limit of redb's page cache. Chunk reads displace the file from the kernel's cache, and a
/// miss then waits behind them (`journal/index-disks.md`).
const CACHE_BYTES: usize = 32 << 20;
/// The range of the size of the entries that one transaction applies. The writes of all groups wait
/// for it, so the size halves after each job that exceeds [`TARGET_WRITE_DURATION`].
const APPLY_BYTES: Range<usize> = 4 << 10..256 << 10;
const TARGET_WRITE_DURATION: Duration = Duration::from_millis(200);
/// A file is up to this many times as long as its records, after growth beside an open Raft snapshot.
const COMPACTION_RATIO: u64 = 16;

pub(crate) type StorageResult<T = ()> = Result<T, StorageError>;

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

/// Returns the database in `backend` as of its last checkpoint.
fn create_handle(backend: &WriteBehindBackend) -> StorageResult<redb::Database> {
    let mut builder = Builder::new();
    builder.set_cache_size(CACHE_BYTES).set_check_integrity_on_open(true);
    builder.create_with_backend(backend.clone()).map_err(convert_error)
}

/// Opens the existing database in `storage` as of its last checkpoint, and leaves its files unchanged. redb
/// writes when it opens a database, and so do the repair and the replay after a crash. That stays in memory.
fn open_without_writes(
    storage: &dyn IndexStorage,
) -> StorageResult<(redb::Database, WriteBehindBackend)> {
    let file = ChecksummedBackend::new(storage.open_read_only().map_err(convert_error)?);
    let backend = WriteBehindBackend::new(file).map_err(convert_error)?;
    backend.stop_flushes();
    Ok((create_handle(&backend)?, backend))
}

/// Calls `read` on the existing database in `storage`, and leaves its files unchanged.
pub(crate) fn read_without_writes<T>(
    storage: &dyn IndexStorage,
    read: impl FnOnce(&ReadTransaction) -> StorageResult<T>,
) -> StorageResult<T> {
    let (handle, backend) = open_without_writes(storage)?;
    replay_log(&handle, &backend.file, OnLogDefect::Fail)?;
    read(&handle.begin_read().map_err(convert_error)?)
}

/// Returns the groups whose logs the existing state file in `storage` has. No frame changes that.
pub(crate) fn list_group_logs(storage: &dyn IndexStorage) -> StorageResult<BTreeSet<VolumeId>> {
    let (handle, _) = open_without_writes(storage)?;
    let stores = Store::load_all(&handle.begin_read().map_err(convert_error)?)?;
    Ok(stores.iter().filter(|store| store.has_log()).map(|store| store.record().group_id).collect())
}

/// Stores the usable frames of the log in the state file of `storage`, which then needs no log. Returns
/// the defect of the log, if it has one.
pub(crate) fn merge_log_prefix(storage: &dyn IndexStorage) -> StorageResult<Option<&'static str>> {
    let file = ChecksummedBackend::new(storage.open().map_err(convert_error)?);
    let backend = WriteBehindBackend::new(file).map_err(convert_error)?;
    if backend.get_length() == 0 {
        return Err(StorageError::Inconsistent("the state file is empty"));
    }
    let defect = replay_log(&create_handle(&backend)?, &backend.file, OnLogDefect::ReplayPrefix)?;
    backend.flush().map_err(convert_error)?;
    Ok(defect)
}

/// A database that is opened, or created, on first use. That, and closing it, block the caller.
pub(crate) struct Database {
    pub(crate) storage: Box<dyn IndexStorage>,
    handle: OnceCell<(SharedHandle, WriteBehindBackend)>,
    jobs: RefCell<JobQueue>,
    /// The stored reservations of group IDs, the oldest first.
    pub(crate) reservations: RefCell<Vec<VolumeId>>,
    /// Whether [`TableDeletion`] has yet to look for a table.
    pub(crate) has_discarded_table: Cell<bool>,
    syncs: RefCell<Syncs>,
    apply_limit: usize,
    /// Whether a group's state was deleted since the last compaction.
    pub(crate) is_compaction_due: bool,
}

impl Database {
    pub(crate) fn new(storage: Box<dyn IndexStorage>) -> Self {
        Self {
            storage,
            handle: OnceCell::new(),
            jobs: RefCell::default(),
            reservations: RefCell::default(),
            has_discarded_table: Cell::new(false),
            syncs: RefCell::default(),
            apply_limit: APPLY_BYTES.end,
            is_compaction_due: false,
        }
    }

    fn get_handle(&self) -> StorageResult<&SharedHandle> {
        if let Some((handle, _)) = self.handle.get() {
            return Ok(handle);
        }
        let file = ChecksummedBackend::new(self.storage.open().map_err(convert_error)?);
        file.reload_cache().map_err(convert_error)?;
        let backend = WriteBehindBackend::new(file).map_err(convert_error)?;
        let handle = create_handle(&backend)?;
        replay_log(&handle, &backend.file, OnLogDefect::Fail)?;
        // A peer that cannot write must not start incarnations.
        backend.flush().map_err(convert_error)?;
        Ok(&self.handle.get_or_init(|| (Arc::new(RwLock::new(Some(handle))), backend)).0)
    }

    /// Opens the database, and returns a transaction from which to load the groups.
    pub(crate) fn open(&self) -> StorageResult<ReadTransaction> {
        let handle = self.get_handle()?.read();
        handle.as_ref().expect("only `close` takes the handle").begin_read().map_err(convert_error)
    }

    /// Returns the file of the database if that is open.
    pub(crate) fn get_backend(&self) -> Option<&WriteBehindBackend> {
        self.handle.get().map(|(_, backend)| backend)
    }

    /// See [`ReadAhead`]. Returns `None` if the database is not open.
    pub(crate) fn start_read_ahead(&self) -> Option<Arc<ReadAhead>> {
        self.get_backend().map(|backend| backend.file.start_read_ahead())
    }

    /// Waits for the running jobs, and closes the database. The next use opens it again and checks
    /// its integrity. If `is_consistent`, no job and no call of a group has failed, and a last checkpoint
    /// is tried. Otherwise the files stay as after a crash.
    pub(crate) fn close(&mut self, is_consistent: bool) {
        self.syncs.get_mut().clear();
        self.reservations.get_mut().clear();
        if let Some((handle, backend)) = self.handle.take() {
            let handle = handle.write().take().expect("only `close` takes the handle");
            let writes = self.jobs.get_mut().take_final_writes().filter(|_| is_consistent);
            // redb makes every commit durable when it closes, also one that lacks its deferred writes.
            if writes.is_none_or(|writes| run_operations(&handle, writes).is_err()) {
                backend.stop_flushes();
            }
            drop(handle);
            if let Err(error) = backend.flush() {
                tracing::debug!(%error, "the index database was not closed cleanly");
            }
            backend.stop_flushes();
        }
        self.jobs.get_mut().clear();
    }

    /// Queues `read`, which may run before the queued writes. `group_key` advances after it.
    pub(crate) fn read<T: Send + 'static>(
        &self,
        group_key: Option<RingKey>,
        read: impl FnOnce(ReadTransaction) -> StorageResult<T> + Send + 'static,
    ) -> Pending<T> {
        let (operation, pending) = Operation::from_read(read);
        self.jobs.borrow_mut().push_read(operation, group_key);
        pending
    }

    /// Queues `read` for the state after exactly the queued writes. Later writes wait for it.
    pub(crate) fn read_after_writes<T: Send + 'static>(
        &self,
        group_key: RingKey,
        read: impl FnOnce(ReadTransaction) -> StorageResult<T> + Send + 'static,
    ) -> Pending<T> {
        let (operation, pending) = Operation::from_read(read);
        self.jobs.borrow_mut().push_ordered(operation, Some(group_key));
        pending
    }

    /// Like [`Self::read_after_writes`], for a transaction that stays open. Until a checkpoint has
    /// included its state, redb reuses no page.
    pub(crate) fn open_lasting_read<T: Send + 'static>(
        &self,
        group_key: RingKey,
        read: impl FnOnce(ReadTransaction) -> StorageResult<T> + Send + 'static,
    ) -> Pending<T> {
        self.request_checkpoint();
        self.read_after_writes(group_key, read)
    }

    /// Queues `update`, which is not durable until the next sync. That will be a checkpoint. The writes
    /// that one call of a group queues are durable together or not at all.
    pub(crate) fn write(
        &self,
        update: impl FnOnce(&WriteTransaction) -> StorageResult + Send + 'static,
    ) -> StorageResult {
        self.get_handle()?;
        self.syncs.borrow_mut().log.iter_mut().for_each(|log| log.require_checkpoint());
        self.jobs.borrow_mut().push_write(None, update);
        Ok(())
    }

    /// Queues `update`, which is not durable until the next checkpoint. So [`Self::log_change`] must
    /// describe it, unless no later change depends on it. `group_key` advances when its value is known.
    pub(crate) fn write_unsynced<T: Send + 'static>(
        &self,
        group_key: RingKey,
        update: impl FnOnce(&WriteTransaction) -> StorageResult<T> + Send + 'static,
    ) -> StorageResult<Pending<T>> {
        self.get_handle()?;
        Ok(self.jobs.borrow_mut().push_write(Some(group_key), update))
    }

    /// Like [`Self::write_unsynced`], but `update`, which holds `byte_count` bytes, waits for that
    /// checkpoint. It is in order only with other deferred writes.
    pub(crate) fn defer_write(
        &self,
        byte_count: usize,
        update: impl FnOnce(&WriteTransaction) -> StorageResult + Send + 'static,
    ) {
        self.jobs.borrow_mut().push_deferred_write(byte_count, update);
    }

    /// Queues the deletion of the [`RawTable`] `name`, if that exists. Its space is freed later.
    pub(crate) fn discard_table(&self, name: &str) -> StorageResult {
        self.has_discarded_table.set(true);
        let name = name.to_owned();
        self.write(move |transaction| discarded_tables::rename_table(transaction, &name))
    }

    /// Returns the size of the entries that the next transaction may apply.
    pub(crate) fn get_apply_limit(&self) -> usize {
        self.apply_limit
    }

    /// Starts the queued operations that can run.
    pub(crate) fn start_jobs(&mut self, now: BootTime) {
        if let Some(handle) = self.handle.get() {
            self.jobs.get_mut().start_jobs(now, handle);
        }
    }

    /// Returns free pages to the file system, unless a job or a sync runs. That reads the whole file, and
    /// all groups wait for it. So a large file is compacted only if `deleted_bytes` are a good part of it.
    pub(crate) fn start_compaction(&mut self, now: BootTime, deleted_bytes: &mut u64) {
        let Some((handle, backend)) = self.handle.get().cloned() else { return };
        if backend.get_length() > (CACHE_BYTES as u64).max(COMPACTION_RATIO * *deleted_bytes) {
            self.is_compaction_due = false;
        } else if self.jobs.get_mut().is_idle() && self.begin_final_checkpoint() {
            self.jobs.get_mut().start_compaction(now, &(handle, backend));
            (self.is_compaction_due, *deleted_bytes) = (false, 0);
        }
    }

    pub(crate) fn take_job(&mut self) -> Option<DatabaseJob> {
        self.jobs.get_mut().new_jobs.pop_front()
    }

    /// Returns the start of the running job that writes.
    pub(crate) fn get_write_start(&self) -> Option<BootTime> {
        self.jobs.borrow().get_write_start()
    }

    /// Ends the job `number`. Returns `None` if it is from before the database was closed.
    pub(crate) fn finish_job(
        &mut self,
        now: BootTime,
        number: u64,
    ) -> StorageResult<Option<FinishedJob>> {
        let Some(job) = self.jobs.get_mut().finish_job(now, number)? else {
            return Ok(None);
        };
        if job.kind == JobKind::Read {
            return Ok(Some(job));
        }
        self.syncs.get_mut().log.iter_mut().for_each(|log| log.work_duration += job.duration);
        self.apply_limit = if job.duration > TARGET_WRITE_DURATION {
            self.apply_limit / 2
        } else {
            self.apply_limit + self.apply_limit / 8
        }
        .clamp(APPLY_BYTES.start, APPLY_BYTES.end);
        Ok(Some(job))
    }
}

impl Drop for Database {
    fn drop(&mut self) {
        self.close(true);
    }
}

#[cfg(test)]
mod tests {
    use heronfs_proto::codec::{decode_record, encode_record};
    use redb::{ReadableTableMetadata, TableDefinition};

    use super::*;
    use crate::MemoryStorage;
    use crate::store::tables::open_if_exists;

    #[test]
    fn close_stores_the_writes_since_the_last_checkpoint_whole_or_not_at_all() {
        const TABLE: TableDefinition<u64, &[u8]> = TableDefinition::new("rows");
        let insert_row = |key: u64| {
            move |transaction: &WriteTransaction| {
                transaction.open_table(TABLE)?.insert(key, &[][..])?;
                Ok(())
            }
        };
        for (is_consistent, has_job_run) in [(false, true), (true, true), (true, false)] {
            let mut database = Database::new(Box::new(MemoryStorage::default()));
            database.write_unsynced(RingKey(1), insert_row(1)).unwrap();
            database.defer_write(0, insert_row(2));
            database.start_jobs(BootTime::ZERO);
            let _ = database.take_job().filter(|_| has_job_run).map(DatabaseJob::run);
            database.close(is_consistent);
            let table = open_if_exists(&database.open().unwrap(), TABLE).unwrap();
            let row_count = table.map_or(0, |table| table.len().unwrap());
            assert_eq!(row_count, if is_consistent { 2 } else { 0 }, "{has_job_run}");
        }
    }

    #[test]
    fn read_job_leaves_the_thread_of_the_service_while_a_write_can_block() {
        const TABLE: TableDefinition<u64, &[u8]> = TableDefinition::new("rows");
        thread_local!(static IS_BLOCKING: Cell<bool> = const { Cell::new(false) });
        let directory = tempfile::tempdir().unwrap();
        let storage = crate::FileStorage::new(directory.path().join("index.redb"));
        let mut database = Database::new(Box::new(storage.with_blocking_hook(|operation| {
            let was_blocking = IS_BLOCKING.replace(true);
            operation();
            IS_BLOCKING.set(was_blocking);
        })));
        let run_jobs = |database: &mut Database| {
            database.start_jobs(BootTime::ZERO);
            let input = database.take_job().unwrap().run();
            let crate::IndexInput::DatabaseJobFinished(number) = input else { panic!("{input:?}") };
            database.finish_job(BootTime::ZERO, number).unwrap();
        };
        // No disk job runs, as if the disk had stalled.
        for (row_count, expected) in [(1, false), (14_000, true)] {
            let insert_rows = move |transaction: &WriteTransaction| {
                let mut table = transaction.open_table(TABLE)?;
                (0..row_count).try_for_each(|key| table.insert(key, &[1; 3000][..]).map(drop))?;
                Ok(())
            };
            database.write(insert_rows).unwrap();
            database.jobs.get_mut().push_checkpoint(None);
            run_jobs(&mut database);
            let is_blocking = database.read(None, |_| Ok(IS_BLOCKING.get()));
            run_jobs(&mut database);
            assert_eq!(is_blocking.take_value(), Some(expected), "{row_count} rows");
        }
    }

    #[test]
    fn only_a_record_with_a_wrong_checksum_is_corruption() {
        let mut record = encode_record(&1u8);
        assert!(!is_corruption(&decode_record::<(u8, u8)>(&record).unwrap_err().into()));
        record[1] ^= 1;
        assert!(is_corruption(&decode_record::<u8>(&record).unwrap_err().into()));
    }
}
