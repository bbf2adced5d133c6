//! The blocking disk operations that the caller of the service runs on another thread.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use heronfs_proto::BootTime;
use heronfs_proto::consensus::{AcceptedWrites, DiskState};
use parking_lot::Mutex;

use crate::backend::{Frame, LOG_BYTES, LogFile, WriteBehindBackend, is_out_of_space};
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

/// A frame of the log, a flush of the state file, or one step of the scrub. A frame runs beside one job
/// of another kind.
#[derive(Debug)]
pub struct DiskJob {
    number: u64,
    backend: WriteBehindBackend,
    work: Work,
    result: Arc<Mutex<Option<JobResult>>>,
}

#[derive(Debug)]
enum Work {
    Frame(LogFile, Frame),
    Flush,
    /// The offsets of the state file follow those of a log of [`LOG_BYTES`].
    Scrub {
        log_file: Option<LogFile>,
        offset: u64,
    },
}

#[derive(Debug)]
enum JobResult {
    Frame(WriteResult),
    Flush(WriteResult),
    Scrub(ScrubResult),
}

/// The number of fsyncs, the writes for which space is left, and the spare bytes.
type WriteResult = io::Result<(u32, (AcceptedWrites, u64))>;

/// The offset of the next step, or `None` at the end of the file.
pub(crate) type ScrubResult = io::Result<Option<u64>>;

impl DiskJob {
    /// Returns the number for [`crate::IndexInput::DiskJobFinished`].
    pub fn number(&self) -> u64 {
        self.number
    }

    /// Blocks until the job is done. Then pass [`crate::IndexInput::DiskJobFinished`].
    pub fn run(self) {
        let backend = &self.backend;
        let check_space = |sync_count| Ok((sync_count, backend.file.reserve_space()?));
        let result = match &self.work {
            Work::Frame(log_file, frame) => JobResult::Frame(
                (log_file.write_frame(&backend.file, frame))
                    .and_then(|()| backend.check_presence())
                    .and_then(|()| check_space(u32::from(!frame.is_confirmation))),
            ),
            Work::Flush => JobResult::Flush(backend.flush().and_then(check_space)),
            Work::Scrub { log_file: Some(log_file), offset: offset @ ..LOG_BYTES } => {
                let result = log_file.verify_bytes(*offset, SCRUB_STEP_BYTES);
                JobResult::Scrub(result.map(|next| next.or(Some(LOG_BYTES))))
            }
            Work::Scrub { offset, .. } => {
                let result =
                    backend.verify_bytes(offset.saturating_sub(LOG_BYTES), SCRUB_STEP_BYTES);
                JobResult::Scrub(result.map(|next| Some(next? + LOG_BYTES)))
            }
        };
        *self.result.lock() = Some(result);
    }
}

#[derive(Debug)]
struct RunningJob {
    number: u64,
    start: BootTime,
    result: Arc<Mutex<Option<JobResult>>>,
}

/// Decides which jobs run next, and derives the state of the disk from the results.
#[derive(Debug, Default)]
pub(crate) struct DiskScheduler {
    /// The jobs that the caller has yet to take.
    pub(crate) new_jobs: VecDeque<DiskJob>,
    last_number: u64,
    running_frame: Option<RunningJob>,
    /// The running job of another kind.
    running: Option<RunningJob>,
    /// Whether no sync waits for that, so that its duration is no latency.
    is_in_background: bool,
    /// Since when every flush has failed for lack of space.
    full_since: Option<BootTime>,
    accepted_writes: AcceptedWrites,
    /// See [`crate::IndexFile::count_spare_bytes`].
    pub(crate) spare_bytes: Option<u64>,
    next_space_check: Option<BootTime>,
    latencies: VecDeque<Duration>,
    median_latency: Duration,
    /// The start of the running [`crate::DatabaseJob`] that writes. Syncs wait for it.
    pub(crate) transaction_start: Option<BootTime>,
    /// The longest slow one since the last flush.
    slow_transaction_duration: Duration,
}

impl DiskScheduler {
    /// Forgets all jobs and results. A number is not used again, so the ends of those jobs are ignored.
    pub(crate) fn clear(&mut self) {
        *self = Self { last_number: self.last_number, ..Self::default() };
    }

    /// Returns the next time at which [`Self::start_jobs`] has work, without further writes.
    pub(crate) fn get_deadline(&self, scrub_deadline: Option<BootTime>) -> Option<BootTime> {
        let deadlines = self.next_space_check.into_iter().chain(scrub_deadline);
        deadlines.min().filter(|_| self.is_idle())
    }

    /// Returns whether a flush or a step of the scrub could start.
    pub(crate) fn is_idle(&self) -> bool {
        self.running.is_none()
    }

    /// Returns whether the last flush has failed for lack of space.
    pub(crate) fn is_full(&self) -> bool {
        self.full_since.is_some()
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

    /// Starts the jobs that are due. `scrub_offset` is that of a due step, and requires [`Self::is_idle`].
    pub(crate) fn start_jobs(
        &mut self,
        now: BootTime,
        database: &mut Database,
        scrub_offset: Option<u64>,
    ) {
        if let Some(frame) = database.take_frame() {
            let work = Work::Frame(database.get_log_file().expect("a frame has a log"), frame);
            self.running_frame = self.start_job(now, database, work);
        }
        let is_check_due = self.next_space_check.is_some_and(|time| time <= now);
        if let Some(offset) = scrub_offset {
            let work = Work::Scrub { log_file: database.get_log_file(), offset };
            self.running = self.start_job(now, database, work);
        } else if self.is_idle() && (is_check_due || (!self.is_full() && database.needs_flush())) {
            database.begin_flush();
            self.running = self.start_job(now, database, Work::Flush);
        }
        self.is_in_background = database.has_background_checkpoint();
    }

    fn start_job(&mut self, now: BootTime, database: &Database, work: Work) -> Option<RunningJob> {
        let (backend, result) = (database.get_backend()?.clone(), Arc::<Mutex<_>>::default());
        self.last_number += 1;
        let number = self.last_number;
        self.new_jobs.push_back(DiskJob { number, backend, work, result: result.clone() });
        Some(RunningJob { number, start: now, result })
    }

    /// Ends the job `number`, which took `duration`, and returns its result if it was a scrub step.
    pub(crate) fn finish_job(
        &mut self,
        now: BootTime,
        database: &mut Database,
        number: u64,
        duration: Duration,
    ) -> StorageResult<Option<ScrubResult>> {
        let slots = [&mut self.running_frame, &mut self.running];
        // There is none if the finished job is from before the database was closed.
        let Some(job) = slots.into_iter().find_map(|slot| slot.take_if(|job| job.number == number))
        else {
            return Ok(None);
        };
        let result = job.result.lock().take().expect("only `DiskJob::run` ends a job");
        (self.full_since, self.accepted_writes) = match result {
            JobResult::Scrub(result) => return Ok(Some(result)),
            JobResult::Frame(Ok((sync_count, (accepted_writes, spare_bytes)))) => {
                self.spare_bytes = Some(spare_bytes);
                database.finish_frame(now);
                duration.checked_div(sync_count).into_iter().for_each(|it| self.record_latency(it));
                if self.is_full() {
                    return Ok(None);
                }
                (None, accepted_writes)
            }
            JobResult::Frame(Err(error)) if is_out_of_space(&error) => {
                database.abandon_frame();
                return Ok(None);
            }
            JobResult::Flush(Ok((sync_count, (accepted_writes, spare_bytes)))) => {
                self.spare_bytes = Some(spare_bytes);
                database.finish_flush(now);
                let latency = duration.checked_div(sync_count).filter(|_| !self.is_in_background);
                latency.into_iter().for_each(|it| self.record_latency(it));
                (None, accepted_writes)
            }
            JobResult::Flush(Err(error)) if is_out_of_space(&error) => {
                (self.full_since.or(Some(now)), AcceptedWrites::None)
            }
            JobResult::Frame(Err(error)) | JobResult::Flush(Err(error)) => {
                return Err(convert_error(error));
            }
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
        let jobs =
            self.running.iter().filter(|_| !self.is_in_background).chain(&self.running_frame);
        let starts = jobs.filter(|job| job.result.lock().is_none()).map(|job| job.start);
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
