//! The transactions that the caller of the service runs for it, because they may read from the disk.
//!
//! Writes run in the order of their submission, in one job at a time. Reads run concurrently, each on
//! the state that is committed when it starts. A result becomes visible only when the service receives
//! the end of its job, so the service does not depend on the scheduling of threads.

use std::collections::{BTreeSet, VecDeque};
use std::sync::{Arc, Weak};
use std::time::Duration;

use heronfs_proto::{BootTime, RingKey};
use parking_lot::{Mutex, RwLock};
use redb::{
    CompactionError, CompactionMode, Durability, ReadTransaction, ReadableDatabase,
    WriteTransaction,
};

use super::{StorageResult, convert_error};
use crate::IndexInput;
use crate::backend::WriteBehindBackend;

/// The largest number of [`DatabaseJob`]s that run at a time.
pub const MAX_DATABASE_JOB_COUNT: usize = 128;

/// `None` once the database is closed. A job holds the lock while it runs.
pub(super) type SharedHandle = Arc<RwLock<Option<redb::Database>>>;

/// Stores the value of an operation in its [`Pending`].
type Completion = Box<dyn FnOnce() + Send>;
type WriteFunction = Box<dyn FnOnce(&WriteTransaction) -> StorageResult<Completion> + Send>;
type ReadFunction = Box<dyn FnOnce(ReadTransaction) -> StorageResult<Completion> + Send>;
type JobResult = StorageResult<Vec<Completion>>;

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
}

impl Operation {
    pub(super) fn from_write<T: Send + 'static>(
        write: impl FnOnce(&WriteTransaction) -> StorageResult<T> + Send + 'static,
    ) -> (Self, Pending<T>) {
        let (pending, slot) = Pending::create_slot();
        let function = move |transaction: &WriteTransaction| {
            Ok(Pending::build_completion(slot, write(transaction)?))
        };
        (Self::Write(Box::new(function)), pending)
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

enum Work {
    /// With `is_sync`, the job ends with a durable commit, which the next flush stores.
    Operations {
        operations: Vec<Operation>,
        is_sync: bool,
    },
    Compaction(WriteBehindBackend),
}

/// Transactions on the index database. Up to [`MAX_DATABASE_JOB_COUNT`] must be able to run
/// concurrently.
///
/// A job computes for at most some milliseconds, and blocks only within
/// [`crate::IndexFile::run_blocking`]. So the thread of the service may start it, if that call lets
/// another thread continue the service.
pub struct DatabaseJob {
    handle: SharedHandle,
    work: Work,
    number: u64,
    result: Arc<Mutex<Option<JobResult>>>,
}

impl DatabaseJob {
    /// Runs the transactions, and returns the input that the service must receive.
    #[must_use]
    pub fn run(self) -> IndexInput {
        let mut result = Ok(Vec::new());
        match self.work {
            Work::Operations { operations, is_sync } => {
                if let Some(handle) = &*self.handle.read() {
                    result = run_operations(handle, operations, is_sync);
                }
            }
            Work::Compaction(backend) => backend.file.run_blocking(|| {
                if let Some(handle) = &mut *self.handle.write() {
                    result = compact_file(handle).map(|()| Vec::new());
                }
            }),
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

fn run_operations(handle: &redb::Database, operations: Vec<Operation>, is_sync: bool) -> JobResult {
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
            Operation::Read(read) => {
                open_transaction.take().map_or(Ok(()), |it| commit(it, Durability::None))?;
                read(handle.begin_read().map_err(convert_error)?)?
            }
        });
    }
    if is_sync {
        commit(continue_or_begin(open_transaction)?, Durability::Immediate)?;
    } else if let Some(transaction) = open_transaction {
        commit(transaction, Durability::None)?;
    }
    Ok(completions)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum JobKind {
    Read,
    Write,
    Sync,
    /// No other job runs beside it.
    Compaction,
}

struct RunningJob {
    number: u64,
    kind: JobKind,
    start: BootTime,
    group_keys: BTreeSet<RingKey>,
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
    /// Whether one of `writes` must not wait for the next sync.
    has_urgent_write: bool,
    reads: VecDeque<(Operation, Option<RingKey>)>,
    running: Vec<RunningJob>,
    /// The jobs that the caller has yet to take.
    pub(super) new_jobs: VecDeque<DatabaseJob>,
    last_number: u64,
}

impl JobQueue {
    /// Queues `operation` behind all writes. `group_key` advances when it has finished.
    pub(super) fn push_ordered(
        &mut self,
        operation: Operation,
        group_key: Option<RingKey>,
        is_urgent: bool,
    ) {
        self.writes.push(operation);
        self.write_keys.extend(group_key);
        self.has_urgent_write |= is_urgent;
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

    fn start_job(
        &mut self,
        now: BootTime,
        handle: &SharedHandle,
        (kind, work): (JobKind, Work),
        group_keys: BTreeSet<RingKey>,
    ) {
        self.last_number += 1;
        let (number, result) = (self.last_number, Arc::<Mutex<_>>::default());
        self.running.push(RunningJob {
            number,
            kind,
            start: now,
            group_keys,
            result: result.clone(),
        });
        self.new_jobs.push_back(DatabaseJob { handle: handle.clone(), work, number, result });
    }

    /// Starts the jobs that can run. Returns whether one of them is the sync that `needs_sync` asks for.
    pub(super) fn start_jobs(
        &mut self,
        now: BootTime,
        handle: &SharedHandle,
        needs_sync: bool,
    ) -> bool {
        if self.running.iter().any(|job| job.kind == JobKind::Compaction) {
            return false;
        }
        while self.running.len() < MAX_DATABASE_JOB_COUNT - 1
            && let Some((operation, group_key)) = self.reads.pop_front()
        {
            let work = Work::Operations { operations: vec![operation], is_sync: false };
            self.start_job(now, handle, (JobKind::Read, work), BTreeSet::from_iter(group_key));
        }
        if self.get_write_start().is_some() || !(needs_sync || self.has_urgent_write) {
            return false;
        }
        self.has_urgent_write = false;
        let kind = if needs_sync { JobKind::Sync } else { JobKind::Write };
        let work =
            Work::Operations { operations: std::mem::take(&mut self.writes), is_sync: needs_sync };
        let group_keys = std::mem::take(&mut self.write_keys);
        self.start_job(now, handle, (kind, work), group_keys);
        needs_sync
    }

    /// Starts a compaction unless a job runs, and returns whether it did.
    pub(super) fn start_compaction(
        &mut self,
        now: BootTime,
        handle: &SharedHandle,
        backend: &WriteBehindBackend,
    ) -> bool {
        let is_idle = self.running.is_empty();
        if is_idle {
            let work = Work::Compaction(backend.clone());
            self.start_job(now, handle, (JobKind::Compaction, work), BTreeSet::new());
        }
        is_idle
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
