//! The transactions that the caller of the service runs for it, because they may read from the disk.
//!
//! Writes run in the order of their submission, in one job at a time. Reads run concurrently, each on
//! the state that is committed when it starts. A result becomes visible only when the service receives
//! the end of its job, so the service does not depend on the scheduling of threads.

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use heronfs_proto::{BootTime, RingKey};
use parking_lot::{Mutex, RwLock};
use redb::{
    CompactionError, CompactionMode, Durability, ReadTransaction, ReadableDatabase, StorageBackend,
    WriteTransaction,
};

use super::syncs::write_marker;
use super::{StorageResult, convert_error};
use crate::IndexInput;
use crate::backend::{LogMarker, WriteBehindBackend};

/// The largest number of [`DatabaseJob`]s that run at a time.
pub const MAX_DATABASE_JOB_COUNT: usize = 128;

/// Deferred writes beyond this size no longer wait for a checkpoint, which a stalled disk delays.
const MAX_DEFERRED_BYTES: usize = 8 << 20;

/// `None` once the database is closed. A job holds the lock while it runs.
pub(super) type SharedHandle = Arc<RwLock<Option<redb::Database>>>;

/// Stores the value of an operation in its [`Pending`].
type Completion = Box<dyn FnOnce() + Send>;
type WriteFunction = Box<dyn FnOnce(&WriteTransaction) -> StorageResult<Completion> + Send>;
type ReadFunction = Box<dyn FnOnce(ReadTransaction) -> StorageResult<Completion> + Send>;
type JobResult = StorageResult<Vec<Completion>>;
/// The operations of a job that have yet to run, or `None` while they run and after one has failed.
type RemainingOperations = Arc<Mutex<Option<Vec<Operation>>>>;

/// The value of an operation, once its job has finished. If the job fails, all groups end.
#[derive(Debug)]
pub(crate) struct Pending<T>(Arc<Mutex<Option<T>>>);

impl<T: Send + 'static> Pending<T> {
    /// Returns the value, at most once.
    pub(crate) fn take_value(&self) -> Option<T> {
        self.0.lock().take()
    }

    fn create_slot() -> (Self, Weak<Mutex<Option<T>>>) {
        let slot = Arc::default();
        let weak_slot = Arc::downgrade(&slot);
        (Self(slot), weak_slot)
    }

    fn build_completion(slot: Weak<Mutex<Option<T>>>, value: T) -> Completion {
        Box::new(move || {
            if let Some(slot) = slot.upgrade() {
                *slot.lock() = Some(value);
            }
        })
    }
}

pub(super) enum Operation {
    Write(WriteFunction),
    /// It sees exactly the operations that precede it in its job, and those of earlier jobs.
    Read(ReadFunction),
    /// A write that ends a durable commit, which the next flush stores.
    Checkpoint(WriteFunction),
}

impl Operation {
    /// `variant` is [`Self::Write`] or [`Self::Checkpoint`].
    fn from_write<T: Send + 'static>(
        variant: fn(WriteFunction) -> Self,
        write: impl FnOnce(&WriteTransaction) -> StorageResult<T> + Send + 'static,
    ) -> (Self, Pending<T>) {
        let (pending, slot) = Pending::create_slot();
        let function = move |transaction: &WriteTransaction| {
            Ok(Pending::build_completion(slot, write(transaction)?))
        };
        (variant(Box::new(function)), pending)
    }

    /// `read` is skipped if its [`Pending`] has been dropped.
    pub(super) fn from_read<T: Send + 'static>(
        read: impl FnOnce(ReadTransaction) -> StorageResult<T> + Send + 'static,
    ) -> (Self, Pending<T>) {
        let (pending, slot) = Pending::create_slot();
        let function = move |transaction| match slot.strong_count() {
            0 => Ok(Box::new(|| ()) as Completion),
            _ => Ok(Pending::build_completion(slot, read(transaction)?)),
        };
        (Self::Read(Box::new(function)), pending)
    }
}

/// Transactions on the index database. Up to [`MAX_DATABASE_JOB_COUNT`] must be able to run
/// concurrently.
///
/// A job computes for at most some milliseconds, and blocks only within
/// [`crate::IndexFile::run_blocking`]. So the thread of the service may start it, if that call lets
/// another thread continue the service.
pub struct DatabaseJob {
    handle: SharedHandle,
    operations: RemainingOperations,
    backend: WriteBehindBackend,
    /// Whether the job compacts the file after `operations`.
    is_compaction: bool,
    number: u64,
    result: Arc<Mutex<Option<JobResult>>>,
}

impl DatabaseJob {
    /// Runs the transactions, and returns the input that the service must receive.
    #[must_use]
    pub fn run(self) -> IndexInput {
        let mut result = Ok(Vec::new());
        if let Some(handle) = &*self.handle.read() {
            let operations = self.operations.lock().take().expect("a job runs once");
            let run = || run_operations(handle, operations);
            result = if self.backend.may_block_writes() {
                self.backend.file.run_blocking(run)
            } else {
                run()
            };
            // While `handle` is locked, so that whoever closes the database sees it.
            *self.operations.lock() = result.is_ok().then(Vec::new);
        }
        if self.is_compaction && result.is_ok() {
            let backend = &self.backend;
            let compact = || self.handle.write().as_mut().map_or(Ok(()), compact_file);
            result = backend.file.run_blocking(compact).and(result);
            // redb truncates the file after its last fsync.
            result =
                backend.sync_data().map_err(|it| convert_error(io::Error::from(it))).and(result);
        }
        *self.result.lock() = Some(result);
        IndexInput::DatabaseJobFinished(self.number)
    }
}

fn compact_file(handle: &mut redb::Database) -> StorageResult {
    match handle.compact(CompactionMode::Balanced) {
        // A Raft snapshot is open. Later writes reuse the free pages.
        Ok(_) | Err(CompactionError::TransactionInProgress) => Ok(()),
        Err(error) => Err(convert_error(error)),
    }
}

pub(super) fn run_operations(handle: &redb::Database, operations: Vec<Operation>) -> JobResult {
    let commit = |mut transaction: WriteTransaction, durability| {
        transaction.set_durability(durability).map_err(convert_error)?;
        transaction.commit().map_err(convert_error)
    };
    let continue_or_begin = |transaction: Option<WriteTransaction>| {
        transaction.map_or_else(|| handle.begin_write().map_err(convert_error), Ok)
    };
    let (mut completions, mut open_transaction) = (Vec::new(), None);
    for operation in operations {
        completions.push(match operation {
            Operation::Write(write) => {
                let transaction = continue_or_begin(open_transaction.take())?;
                write(open_transaction.insert(transaction))?
            }
            Operation::Checkpoint(write) => {
                let transaction = continue_or_begin(open_transaction.take())?;
                let completion = write(&transaction)?;
                commit(transaction, Durability::Immediate)?;
                completion
            }
            Operation::Read(read) => {
                open_transaction.take().map_or(Ok(()), |it| commit(it, Durability::None))?;
                read(handle.begin_read().map_err(convert_error)?)?
            }
        });
    }
    open_transaction.map_or(Ok(()), |it| commit(it, Durability::None))?;
    Ok(completions)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum JobKind {
    Read,
    Write,
    /// No other job runs beside it.
    Compaction,
}

struct RunningJob {
    number: u64,
    kind: JobKind,
    start: BootTime,
    group_keys: BTreeSet<RingKey>,
    operations: RemainingOperations,
    result: Arc<Mutex<Option<JobResult>>>,
}

/// A job that has succeeded, and whose values are stored.
pub(crate) struct FinishedJob {
    pub(crate) kind: JobKind,
    pub(crate) duration: Duration,
    /// The groups that wait for one of its values.
    pub(crate) group_keys: BTreeSet<RingKey>,
}

/// The operations that wait for a job, and the jobs that run.
#[derive(Default)]
pub(super) struct JobQueue {
    writes: Vec<Operation>,
    write_keys: BTreeSet<RingKey>,
    /// The writes that wait for the next checkpoint, and their size.
    deferred_writes: Vec<Operation>,
    deferred_bytes: usize,
    reads: VecDeque<(Operation, Option<RingKey>)>,
    running: Vec<RunningJob>,
    /// The jobs that the caller has yet to take.
    pub(super) new_jobs: VecDeque<DatabaseJob>,
    last_number: u64,
}

impl JobQueue {
    /// Queues `operation` behind all writes. `group_key` advances when it has finished.
    pub(super) fn push_ordered(&mut self, operation: Operation, group_key: Option<RingKey>) {
        self.writes.push(operation);
        self.write_keys.extend(group_key);
    }

    pub(super) fn push_write<T: Send + 'static>(
        &mut self,
        group_key: Option<RingKey>,
        write: impl FnOnce(&WriteTransaction) -> StorageResult<T> + Send + 'static,
    ) -> Pending<T> {
        let (operation, pending) = Operation::from_write(Operation::Write, write);
        self.push_ordered(operation, group_key);
        pending
    }

    pub(super) fn push_deferred_write(
        &mut self,
        byte_count: usize,
        write: impl FnOnce(&WriteTransaction) -> StorageResult + Send + 'static,
    ) {
        self.deferred_writes.push(Operation::from_write(Operation::Write, write).0);
        self.deferred_bytes += byte_count;
        if self.deferred_bytes > MAX_DEFERRED_BYTES {
            self.release_deferred_writes();
        }
    }

    fn release_deferred_writes(&mut self) {
        self.writes.append(&mut self.deferred_writes);
        self.deferred_bytes = 0;
    }

    /// Queues the deferred writes, and a durable commit that stores `marker`.
    pub(super) fn push_checkpoint(&mut self, marker: Option<LogMarker>) -> Pending<()> {
        self.release_deferred_writes();
        let (operation, pending) =
            Operation::from_write(Operation::Checkpoint, move |it| write_marker(it, marker));
        self.push_ordered(operation, None);
        pending
    }

    /// Returns the writes that have not run and a checkpoint without a log, unless a write has failed.
    /// Requires that no job can start any more.
    pub(super) fn take_final_writes(&mut self) -> Option<Vec<Operation>> {
        self.push_checkpoint(None);
        let write_job = self.running.iter().find(|job| job.kind != JobKind::Read);
        let mut writes = write_job.map_or(Some(Vec::new()), |job| job.operations.lock().take())?;
        writes.append(&mut self.writes);
        writes.retain(|operation| !matches!(operation, Operation::Read(_)));
        Some(writes)
    }

    pub(super) fn push_read(&mut self, operation: Operation, group_key: Option<RingKey>) {
        self.reads.push_back((operation, group_key));
    }

    /// Forgets all operations and jobs. A number is not used again, so their ends are ignored.
    pub(super) fn clear(&mut self) {
        *self = Self { last_number: self.last_number, ..Self::default() };
    }

    /// Returns the start of the running job that writes.
    pub(super) fn get_write_start(&self) -> Option<BootTime> {
        self.running.iter().find(|job| job.kind != JobKind::Read).map(|job| job.start)
    }

    pub(super) fn is_idle(&self) -> bool {
        self.running.is_empty()
    }

    fn start_job(
        &mut self,
        now: BootTime,
        (handle, backend): &(SharedHandle, WriteBehindBackend),
        kind: JobKind,
        (operations, group_keys): (Vec<Operation>, BTreeSet<RingKey>),
    ) {
        self.last_number += 1;
        let job = DatabaseJob {
            handle: handle.clone(),
            operations: Arc::new(Mutex::new(Some(operations))),
            backend: backend.clone(),
            is_compaction: kind == JobKind::Compaction,
            number: self.last_number,
            result: Arc::default(),
        };
        self.running.push(RunningJob {
            number: job.number,
            kind,
            start: now,
            group_keys,
            operations: job.operations.clone(),
            result: job.result.clone(),
        });
        self.new_jobs.push_back(job);
    }

    fn take_writes(&mut self) -> (Vec<Operation>, BTreeSet<RingKey>) {
        (std::mem::take(&mut self.writes), std::mem::take(&mut self.write_keys))
    }

    /// Starts the jobs that can run.
    pub(super) fn start_jobs(
        &mut self,
        now: BootTime,
        handle: &(SharedHandle, WriteBehindBackend),
    ) {
        if self.running.iter().any(|job| job.kind == JobKind::Compaction) {
            return;
        }
        while self.running.len() < MAX_DATABASE_JOB_COUNT - 1
            && let Some((operation, group_key)) = self.reads.pop_front()
        {
            let work = (vec![operation], BTreeSet::from_iter(group_key));
            self.start_job(now, handle, JobKind::Read, work);
        }
        if self.get_write_start().is_none() && !self.writes.is_empty() {
            let work = self.take_writes();
            self.start_job(now, handle, JobKind::Write, work);
        }
    }

    /// Starts the queued writes and then a compaction, which makes them durable. So they must end with
    /// a checkpoint. Requires [`Self::is_idle`].
    pub(super) fn start_compaction(
        &mut self,
        now: BootTime,
        handle: &(SharedHandle, WriteBehindBackend),
    ) {
        let work = self.take_writes();
        self.start_job(now, handle, JobKind::Compaction, work);
    }

    /// Returns `None` if the job `number` is from before the database was closed.
    pub(super) fn finish_job(
        &mut self,
        now: BootTime,
        number: u64,
    ) -> StorageResult<Option<FinishedJob>> {
        let Some(index) = self.running.iter().position(|job| job.number == number) else {
            return Ok(None);
        };
        let RunningJob { kind, start, group_keys, result, .. } = self.running.remove(index);
        let completions = result.lock().take().expect("only `DatabaseJob::run` ends a job")?;
        completions.into_iter().for_each(|complete| complete());
        Ok(Some(FinishedJob { kind, duration: now - start, group_keys }))
    }
}
