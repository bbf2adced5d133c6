//! Runs store operations on blocking threads, in the order that the [`DiskQueue`] gives.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use heronfs_exchange::{DeviceCounters, DiskClass, DiskJob, DiskQueue, DiskStatus, DiskTicket};
use heronfs_proto::transfer::TrafficClass;
use heronfs_proto::{BootTime, ChunkBitmap, ChunkId, SegmentId};
use heronfs_store::Store;
use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::{Notify, Semaphore, oneshot};
use tokio_util::sync::CancellationToken;

use super::running_operations::RunningOperations;

/// A blocking thread exits after this long without work, so an idle peer has none.
pub(super) const THREAD_KEEP_ALIVE: Duration = Duration::from_secs(1);
/// The fsyncs of one disk that may overlap, and likewise its reads.
const MAX_FOREGROUND_THREAD_COUNT: usize = 16;
/// The confirmations of copies that may run on one disk at once, and the slow ones among them.
const MAX_CHECK_THREAD_COUNT: usize = 8;
const MAX_SLOW_CHECK_COUNT: usize = 4;
const MAX_BACKGROUND_THREAD_COUNT: usize = 2;
/// A higher value lets a busy host starve the re-hash that a witness must finish in 10 s.
const BACKGROUND_NICENESS: i32 = 10;
/// The unit of the lengths in a block device's `stat` file.
const SECTOR_BYTES: u64 = 512;

/// The threads on which a store operation runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Priority {
    /// A user or a repair waits for it.
    Foreground,
    /// Scrub, fill, moves and deletion.
    Background,
    /// A writer waits at most 2 s for it, so it must not queue behind the fsyncs of chunks.
    Check,
    /// The write of an upload or a repair. Over 100 small ones can wait for these threads.
    Write,
}

/// The store, the queue of its disk, and the threads that may block on it.
#[derive(Clone)]
pub(super) struct Disk {
    store: Store,
    /// The runtime whose workers read from the page cache, and run the timers of the queue.
    workers: Handle,
    /// The blocking threads of each [`Priority`].
    pools: [Handle; 4],
    state: Arc<Mutex<QueueState>>,
    pub running: RunningOperations,
    /// A confirmation that waits for seeks needs one, so the other threads stay free for those of writers.
    pub slow_check_permits: Arc<Semaphore>,
    pub condition: Arc<DiskCondition>,
}

/// What the users of a disk, its monitor and its chunk scan tell each other.
#[derive(Default)]
pub(super) struct DiskCondition {
    /// The write of a chunk has failed since the monitor last ran.
    pub has_write_error: AtomicBool,
    /// The moved and deleted chunks whose files remain, because the disk refuses writes.
    pub obsolete_chunks: Mutex<BTreeMap<SegmentId, ChunkBitmap>>,
    /// Requests a scan for chunk files that are not in the inventory.
    pub scan_request: Notify,
    pub failure: Mutex<Option<DiskFailure>>,
    /// It is canceled while the disk is withdrawn.
    withdrawal: Mutex<CancellationToken>,
}

impl DiskCondition {
    pub(super) fn mark_obsolete(&self, chunk_id: ChunkId) {
        *self.obsolete_chunks.lock().entry(chunk_id.segment_id()).or_default() |= chunk_id.bit();
    }

    pub(super) fn is_obsolete(&self, chunk_id: ChunkId) -> bool {
        self.obsolete_chunks
            .lock()
            .get(&chunk_id.segment_id())
            .is_some_and(|it| it & chunk_id.bit() != 0)
    }
}

/// Why a disk gets no chunks.
#[derive(Clone, Debug)]
pub(super) struct DiskFailure {
    pub cause: String,
    /// It refuses only writes, as ext4 does after an error.
    pub is_readable: bool,
}

#[derive(Default)]
struct QueueState {
    queue: DiskQueue,
    waiters: BTreeMap<DiskTicket, oneshot::Sender<()>>,
    /// The `stat` file of the block device. A file system such as tmpfs has none.
    statistics: Option<File>,
    has_timer: bool,
}

/// A job's position in the queue, or its use of the disk. Dropping it ends either.
struct Turn {
    disk: Disk,
    ticket: DiskTicket,
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.disk.update_queue(|state, now| {
            state.waiters.remove(&self.ticket);
            state.queue.finish_job(now, self.ticket);
        });
    }
}

/// Builds the runtimes of one disk, in the order of [`Priority`]. They are used only for their blocking
/// threads, which a hung disk takes. An unprivileged thread cannot raise its priority again.
pub(super) fn build_thread_pools() -> io::Result<[Runtime; 4]> {
    let build_pool = |name: &str, max_thread_count, niceness| {
        Builder::new_current_thread()
            .thread_name(name)
            .max_blocking_threads(max_thread_count)
            .thread_keep_alive(THREAD_KEEP_ALIVE)
            .on_thread_start(move || {
                // On Linux, `nice` applies to the calling thread only.
                if let Err(error) = rustix::process::nice(niceness) {
                    tracing::debug!(%error, niceness, "cannot set the priority of a disk thread");
                }
            })
            .build()
    };
    Ok([
        build_pool("disk", MAX_FOREGROUND_THREAD_COUNT, 0)?,
        build_pool("background", MAX_BACKGROUND_THREAD_COUNT, BACKGROUND_NICENESS)?,
        build_pool("check", MAX_CHECK_THREAD_COUNT, 0)?,
        build_pool("disk-write", MAX_FOREGROUND_THREAD_COUNT, 0)?,
    ])
}

fn open_device_statistics(directory: &Path) -> io::Result<File> {
    let device = directory.metadata()?.dev();
    let (major, minor) = (rustix::fs::major(device), rustix::fs::minor(device));
    File::open(format!("/sys/dev/block/{major}:{minor}/stat"))
}

fn read_device_counters(statistics: &File) -> Option<DeviceCounters> {
    let mut buffer = [0; 512];
    let length = statistics.read_at(&mut buffer, 0).ok()?;
    let fields = str::from_utf8(&buffer[..length]).ok()?.split_whitespace();
    let fields: Vec<u64> = fields.map_while(|field| field.parse().ok()).collect();
    let &[reads, _, read_sectors, _, writes, _, written_sectors, _, _, busy_ms] =
        fields.first_chunk()?;
    Some(DeviceCounters {
        request_count: reads + writes,
        byte_count: (read_sectors + written_sectors) * SECTOR_BYTES,
        busy_time: Duration::from_millis(busy_ms),
    })
}

impl Disk {
    pub(super) fn new(
        store: Store,
        data_directory: &Path,
        workers: Handle,
        pools: [Handle; 4],
    ) -> Self {
        let statistics = open_device_statistics(data_directory).ok();
        let state = Arc::new(Mutex::new(QueueState { statistics, ..QueueState::default() }));
        let (running, condition) = Default::default();
        let slow_check_permits = Arc::new(Semaphore::new(MAX_SLOW_CHECK_COUNT));
        Self { store, workers, pools, state, running, slow_check_permits, condition }
    }

    /// Returns the failure that the monitor has found.
    pub(super) fn get_failure(&self) -> Option<DiskFailure> {
        self.condition.failure.lock().clone()
    }

    /// Returns the store, for the methods that answer from memory.
    pub(super) fn store(&self) -> &Store {
        &self.store
    }

    /// Returns those of `chunks` that the inventory of this disk has.
    pub(super) fn list_stored_chunks(
        &self,
        segment_id: SegmentId,
        chunks: ChunkBitmap,
    ) -> Vec<ChunkId> {
        let chunk_ids = segment_id.list_chunks(chunks);
        chunk_ids.filter(|&chunk_id| self.store.get_chunk_length(chunk_id).is_some()).collect()
    }

    /// Returns the delays of a read that is submitted at `now`.
    pub(super) fn get_status(
        &self,
        now: BootTime,
        class: DiskClass,
        byte_count: u64,
    ) -> DiskStatus {
        self.state.lock().queue.get_status(now, class, byte_count)
    }

    /// Returns the delays of another host's read of one chunk.
    pub(super) fn get_chunk_status(&self, now: BootTime) -> DiskStatus {
        self.get_status(now, DiskClass::Reader(Duration::MAX), self.store.chunk_size().bytes())
    }

    /// See [`DiskQueue::get_busy_fraction`].
    pub(super) fn get_busy_fraction(&self) -> f64 {
        self.state.lock().queue.get_busy_fraction(BootTime::now())
    }

    /// Updates the estimate of what other programs do with the disk, and starts the due jobs.
    pub(super) fn sample_device(&self) {
        self.update_queue(|_, _| ());
    }

    /// Runs `operation` in the turn of `job`. Dropping the future withdraws a job that still waits.
    pub(super) async fn run_queued<T: Send + 'static>(
        &self,
        job: DiskJob,
        operation: impl FnOnce(&Store) -> T + Send + 'static,
    ) -> T {
        let (sender, start) = oneshot::channel();
        let ticket = self.update_queue(|state, now| {
            let ticket = state.queue.submit_job(now, job);
            state.waiters.insert(ticket, sender);
            ticket
        });
        let turn = Turn { disk: self.clone(), ticket };
        start.await.expect("the sender is removed only to start the job, or by `turn`");
        let priority = match job.class {
            DiskClass::Idle | DiskClass::Replication(TrafficClass::Background) if job.is_write => {
                Priority::Background
            }
            _ if job.is_write => Priority::Write,
            // Users' reads wait for every other read, so none of them may wait for a busy CPU.
            _ => Priority::Foreground,
        };
        self.run_blocking(priority, move |store| {
            let _running = turn.disk.running.start_operation();
            (operation(store), drop(turn)).0
        })
        .await
    }

    /// Empties the inventory without accessing the disk, and returns its chunks. Each job and
    /// operation on chunks ends with `None`, until [`Self::end_withdrawal`].
    pub(super) fn begin_withdrawal(&self) -> Vec<ChunkId> {
        let withdrawal = self.condition.withdrawal.lock();
        withdrawal.cancel();
        self.store.forget_all_chunks()
    }

    pub(super) fn end_withdrawal(&self) {
        let mut withdrawal = self.condition.withdrawal.lock();
        if withdrawal.is_cancelled() {
            *withdrawal = CancellationToken::new();
        }
    }

    /// Returns the token of the next withdrawal, and an `operation` that afterwards neither starts
    /// nor changes the inventory.
    fn bind_to_withdrawal<T, F: FnOnce(&Store) -> T>(
        &self,
        operation: F,
    ) -> (CancellationToken, impl FnOnce(&Store) -> Option<T> + use<T, F>) {
        let withdrawal = self.condition.withdrawal.lock();
        let (token, store) = (withdrawal.clone(), self.store.pin_generation());
        (token.clone(), move |_: &Store| (!token.is_cancelled()).then(|| operation(&store)))
    }

    /// Like [`Self::run_queued`], but returns `None` as soon as the disk is withdrawn.
    pub(super) async fn run_chunk_job<T: Send + 'static>(
        &self,
        job: DiskJob,
        operation: impl FnOnce(&Store) -> T + Send + 'static,
    ) -> Option<T> {
        let (token, operation) = self.bind_to_withdrawal(operation);
        token.run_until_cancelled(self.run_queued(job, operation)).await?
    }

    /// Like [`Self::run_blocking`], but returns `None` as soon as the disk is withdrawn.
    pub(super) async fn run_chunk_operation<T: Send + 'static>(
        &self,
        priority: Priority,
        operation: impl FnOnce(&Store) -> T + Send + 'static,
    ) -> Option<T> {
        let (token, operation) = self.bind_to_withdrawal(operation);
        token.run_until_cancelled(self.run_blocking(priority, operation)).await?
    }

    /// Returns once a worker of the runtime has run a task and a timer.
    pub(super) async fn probe_workers(&self) {
        let _ =
            self.workers.spawn(async { tokio::time::sleep(Duration::from_millis(1)).await }).await;
    }

    /// Runs a short `operation` without queueing. It completes even if the future is dropped.
    pub(super) async fn run_blocking<T: Send + 'static>(
        &self,
        priority: Priority,
        operation: impl FnOnce(&Store) -> T + Send + 'static,
    ) -> T {
        let store = self.store.clone();
        match self.pools[priority as usize].spawn_blocking(move || operation(&store)).await {
            Ok(value) => value,
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            // The runtime is shutting down, and drops the calling task next.
            Err(_) => std::future::pending().await,
        }
    }

    fn update_queue<T>(&self, update: impl FnOnce(&mut QueueState, BootTime) -> T) -> T {
        let (state, now) = (&mut *self.state.lock(), BootTime::now());
        if let Some(counters) = state.statistics.as_ref().and_then(read_device_counters) {
            state.queue.record_counters(now, counters);
        }
        let result = update(state, now);
        while let Some(ticket) = state.queue.poll_start(now) {
            state.waiters.remove(&ticket).map(|waiter| waiter.send(()));
        }
        if let Some(deadline) = state.queue.poll_timeout(now)
            && !std::mem::replace(&mut state.has_timer, true)
        {
            let disk = self.clone();
            self.workers.spawn(async move {
                tokio::time::sleep(deadline - now).await;
                disk.state.lock().has_timer = false;
                disk.sample_device();
            });
        }
        result
    }
}
