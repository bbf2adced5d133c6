//! The blocking disk operations that the caller of the service runs on another thread.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use heronfs_proto::BootTime;
use heronfs_proto::consensus::{AcceptedWrites, DiskState};
use parking_lot::Mutex;

use crate::backend::{WriteBehindBackend, is_out_of_space};
use crate::database::{Database, StorageResult, convert_error};

/// One step of the scrub reads this many bytes.
const SCRUB_STEP_BYTES: u64 = 256 << 10;
/// The interval between flushes while space is short. They notice when it is no longer.
const SPACE_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The reported latency is the median of this many flushes.
const LATENCY_SAMPLE_COUNT: usize = 5;
/// A job that has run for this long raises the reported latency before it ends.
const SLOW_JOB_DURATION: Duration = Duration::from_secs(1);
/// A disk accepts no writes while a job has run for this long.
const STALLED_JOB_DURATION: Duration = Duration::from_secs(10);
/// A transaction that takes this long waits for reads, and counts like a slow fsync.
const SLOW_TRANSACTION_DURATION: Duration = Duration::from_millis(250);

/// A flush of all groups' writes, or one step of the scrub. One exists at a time.
#[derive(Clone, Debug)]
pub struct DiskJob {
    backend: WriteBehindBackend,
    /// The offset to verify, or `None` for a flush.
    scrub_offset: Option<u64>,
    result: Arc<Mutex<Option<JobResult>>>,
}

#[derive(Debug)]
enum JobResult {
    /// The number of fsyncs, and the writes for which space is left.
    Flush(io::Result<(u32, AcceptedWrites)>),
    Scrub(ScrubResult),
}

/// The offset of the next step, or `None` at the end of the file.
pub(crate) type ScrubResult = io::Result<Option<u64>>;

impl DiskJob {
    /// Blocks until the job is done. Then pass [`crate::IndexInput::DiskJobFinished`].
    pub fn run(self) {
        let flush = || Ok((self.backend.flush()?, self.backend.file.reserve_space()?));
        let result = match self.scrub_offset {
            Some(offset) => JobResult::Scrub(self.backend.verify_bytes(offset, SCRUB_STEP_BYTES)),
            None => JobResult::Flush(flush()),
        };
        *self.result.lock() = Some(result);
    }
}

/// Decides which job runs next, and derives the state of the disk from the results.
#[derive(Debug, Default)]
pub(crate) struct DiskScheduler {
    /// The job that the caller has yet to take.
    pub(crate) new_job: Option<DiskJob>,
    /// The unfinished job and its start.
    running: Option<(DiskJob, BootTime)>,
    /// Since when every flush has failed for lack of space.
    full_since: Option<BootTime>,
    accepted_writes: AcceptedWrites,
    next_space_check: Option<BootTime>,
    latencies: VecDeque<Duration>,
    median_latency: Duration,
    /// The start of the running [`crate::DatabaseJob`] that writes. Syncs wait for it.
    pub(crate) transaction_start: Option<BootTime>,
    /// The longest slow one since the last flush.
    slow_transaction_duration: Duration,
}

impl DiskScheduler {
    /// Returns the next time at which [`Self::start_job`] has work, without further writes.
    pub(crate) fn get_deadline(&self, scrub_deadline: Option<BootTime>) -> Option<BootTime> {
        let deadlines = self.next_space_check.into_iter().chain(scrub_deadline);
        deadlines.min().filter(|_| self.is_idle())
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.running.is_none()
    }

    /// Returns whether a flush could start at once for a sync that is committed now.
    pub(crate) fn can_begin_sync(&self) -> bool {
        self.is_idle() && self.full_since.is_none()
    }

    /// Returns the writes for which the last flush found space.
    pub(crate) fn get_accepted_writes(&self) -> AcceptedWrites {
        self.accepted_writes
    }

    pub(crate) fn has_space(&self) -> bool {
        self.accepted_writes == AcceptedWrites::All
    }

    pub(crate) fn record_transaction(&mut self, duration: Duration) {
        if duration >= SLOW_TRANSACTION_DURATION {
            self.slow_transaction_duration = self.slow_transaction_duration.max(duration);
        }
    }

    /// Starts a job if one is due. Requires [`Self::is_idle`]. `scrub_offset` is that of a due step.
    pub(crate) fn start_job(
        &mut self,
        now: BootTime,
        database: &mut Database,
        scrub_offset: Option<u64>,
    ) {
        let needs_flush = self.full_since.is_none() && database.needs_flush();
        let is_check_due = self.next_space_check.is_some_and(|time| time <= now);
        if (scrub_offset.is_some() || needs_flush || is_check_due)
            && let Some(backend) = database.get_backend().cloned()
        {
            database.begin_flush();
            let job = DiskJob { backend, scrub_offset, result: Arc::default() };
            (self.new_job, self.running) = (Some(job.clone()), Some((job, now)));
        }
    }

    /// Ends the running job, which took `duration`, and returns its result if it was a scrub step.
    pub(crate) fn finish_job(
        &mut self,
        now: BootTime,
        database: &mut Database,
        duration: Duration,
    ) -> StorageResult<Option<ScrubResult>> {
        // There is none if the finished job is from before the database was closed.
        let Some(result) = self.running.as_ref().and_then(|(job, _)| job.result.lock().take())
        else {
            return Ok(None);
        };
        self.running = None;
        (self.full_since, self.accepted_writes) = match result {
            JobResult::Scrub(result) => return Ok(Some(result)),
            JobResult::Flush(Ok((sync_count, accepted_writes))) => {
                database.finish_flush();
                duration.checked_div(sync_count).into_iter().for_each(|it| self.record_latency(it));
                (None, accepted_writes)
            }
            JobResult::Flush(Err(error)) if is_out_of_space(&error) => {
                (self.full_since.or(Some(now)), AcceptedWrites::None)
            }
            JobResult::Flush(Err(error)) => return Err(convert_error(error)),
        };
        self.next_space_check =
            (self.accepted_writes != AcceptedWrites::All).then(|| now + SPACE_CHECK_INTERVAL);
        Ok(None)
    }

    fn record_latency(&mut self, latency: Duration) {
        let latency = latency + std::mem::take(&mut self.slow_transaction_duration);
        self.latencies.push_front(latency.max(Duration::from_millis(1)));
        self.latencies.truncate(LATENCY_SAMPLE_COUNT);
        let mut sorted = Vec::from(self.latencies.clone());
        sorted.sort_unstable();
        self.median_latency = sorted[sorted.len() / 2];
    }

    /// Returns how long the running job or transaction has taken, or zero if that is not unusual.
    fn measure_slow_job(&self, now: BootTime) -> Duration {
        let unfinished_job = self.running.as_ref().filter(|(job, _)| job.result.lock().is_none());
        let starts = unfinished_job.map(|(_, start)| *start).into_iter();
        let duration = starts.chain(self.transaction_start).min().map(|start| now - start);
        duration.filter(|duration| *duration >= SLOW_JOB_DURATION).unwrap_or_default()
    }

    pub(crate) fn get_state(&self, now: BootTime) -> DiskState {
        let job_duration = self.measure_slow_job(now);
        let is_stalled = job_duration >= STALLED_JOB_DURATION;
        let latency_ms = self.median_latency.max(job_duration).as_millis();
        DiskState {
            sync_latency_ms: latency_ms.try_into().unwrap_or(u32::MAX),
            accepted_writes: if is_stalled { AcceptedWrites::None } else { self.accepted_writes },
        }
    }

    /// Returns whether the disk has stored nothing for [`STALLED_JOB_DURATION`], although it had to.
    pub(crate) fn has_failed(&self, now: BootTime) -> bool {
        let full_duration = self.full_since.map_or(Duration::ZERO, |time| now - time);
        full_duration.max(self.measure_slow_job(now)) >= STALLED_JOB_DURATION
    }

    /// Returns a warning if the disk does not accept all writes.
    pub(crate) fn describe_failure(&self, now: BootTime) -> Option<&'static str> {
        match self.accepted_writes {
            _ if self.measure_slow_job(now) >= STALLED_JOB_DURATION => {
                Some("the disk of the index does not respond")
            }
            AcceptedWrites::None => Some("the disk of the index is full"),
            AcceptedWrites::Removals => Some("the disk of the index has space only for removals"),
            AcceptedWrites::All => None,
        }
    }
}
