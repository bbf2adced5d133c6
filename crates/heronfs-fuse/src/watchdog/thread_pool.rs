//! The threads for one kind of call that can block in the kernel. No method waits for them.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};

use crate::processes::OwnThread;

/// A thread beyond [`PoolLimits::reserved_count`] ends after this time without a job.
const IDLE_TIMEOUT: Duration = Duration::from_secs(5);
/// At the system's limit on tasks, the start of a thread is repeated at this interval.
const RETRY_INTERVAL: Duration = Duration::from_millis(10);
/// More starts in one step would delay the caller.
const MAX_START_COUNT: usize = 64;
/// A job is blocked if this many consecutive probes find its thread asleep in a notification.
const BLOCKED_PROBE_COUNT: u32 = 2;

#[derive(Clone, Copy)]
pub(super) struct PoolLimits {
    /// These threads always exist, so that the pool also works at the system's limit on tasks.
    pub reserved_count: usize,
    /// The limit on threads while no job is blocked.
    pub max_count: usize,
    /// If present, jobs are probed at this interval. A blocked one can be waiting for a queued one, so
    /// it raises the limit by two: one thread replaces it, and one makes the growth exponential.
    pub probe_interval: Option<Duration>,
}

pub(super) struct ThreadPool<Job> {
    shared: Arc<SharedPool<Job>>,
    probed_at: Instant,
}

struct SharedPool<Job> {
    limits: PoolLimits,
    run_job: Box<dyn Fn(Job) + Send + Sync>,
    state: Mutex<PoolState<Job>>,
    job_queued: Condvar,
}

struct PoolState<Job> {
    queue: VecDeque<Job>,
    /// By a unique ID, without the blocked ones.
    running: HashMap<u64, RunningJob<Job>>,
    blocked_count: usize,
    thread_count: usize,
    started_job_count: u64,
}

struct RunningJob<Job> {
    job: Job,
    thread: OwnThread,
    started_at: Instant,
    asleep_count: u32,
}

impl<Job: Clone + Send + 'static> ThreadPool<Job> {
    pub(super) fn new(limits: PoolLimits, run_job: impl Fn(Job) + Send + Sync + 'static) -> Self {
        let (queue, running, job_queued) = Default::default();
        let state =
            PoolState { queue, running, blocked_count: 0, thread_count: 0, started_job_count: 0 };
        let shared =
            SharedPool { limits, run_job: Box::new(run_job), state: state.into(), job_queued };
        let pool = Self { shared: Arc::new(shared), probed_at: Instant::now() };
        pool.start_threads();
        pool
    }

    pub(super) fn queue_job(&self, job: Job) {
        self.shared.state.lock().queue.push_back(job);
        self.shared.job_queued.notify_one();
        self.start_threads();
    }

    pub(super) fn is_idle(&self) -> bool {
        let state = self.shared.state.lock();
        state.queue.is_empty() && state.running.is_empty() && state.blocked_count == 0
    }

    /// Returns the time within which [`Self::probe_jobs`] must be called.
    pub(super) fn get_probe_delay(&self) -> Option<Duration> {
        let state = self.shared.state.lock();
        match self.shared.limits.probe_interval {
            Some(interval) if !state.running.is_empty() || !state.queue.is_empty() => {
                Some(interval.saturating_sub(self.probed_at.elapsed()))
            }
            _ => (!state.queue.is_empty()).then_some(RETRY_INTERVAL),
        }
    }

    /// Starts the missing threads, and returns the jobs that have become blocked. A thread that only
    /// lacks a core is not blocked.
    pub(super) fn probe_jobs(&mut self) -> Vec<Job> {
        let probe_interval = self.shared.limits.probe_interval;
        if self.probed_at.elapsed() < probe_interval.unwrap_or(RETRY_INTERVAL) {
            return Vec::new();
        }
        let threads = Vec::from_iter(
            (self.shared.state.lock().running.iter())
                .filter(|(_, it)| probe_interval.is_some_and(|age| it.started_at.elapsed() >= age))
                .map(|(&job_id, it)| (job_id, it.thread)),
        );
        let mut blocked_jobs = Vec::new();
        for (job_id, thread) in threads {
            let is_asleep = thread.is_blocked_in_write();
            let state = &mut *self.shared.state.lock();
            let Some(running) = state.running.get_mut(&job_id) else { continue };
            running.asleep_count = if is_asleep { running.asleep_count + 1 } else { 0 };
            if running.asleep_count == BLOCKED_PROBE_COUNT {
                blocked_jobs.extend(state.running.remove(&job_id).map(|it| it.job));
                state.blocked_count += 1;
            }
        }
        self.probed_at = Instant::now();
        self.start_threads();
        blocked_jobs
    }

    fn start_threads(&self) {
        let PoolLimits { reserved_count, max_count, .. } = self.shared.limits;
        for _ in 0..MAX_START_COUNT {
            let mut state = self.shared.state.lock();
            let job_count = state.queue.len() + state.running.len() + state.blocked_count;
            let limit = max_count + 2 * state.blocked_count;
            if state.thread_count >= job_count.clamp(reserved_count, limit) {
                return;
            }
            state.thread_count += 1;
            drop(state);
            let shared = self.shared.clone();
            if std::thread::Builder::new().spawn(move || shared.run_thread()).is_err() {
                self.shared.state.lock().thread_count -= 1;
                return;
            }
        }
    }
}

impl<Job: Clone> SharedPool<Job> {
    fn run_thread(&self) {
        let thread = OwnThread::from_current();
        let mut state = self.state.lock();
        loop {
            let Some(job) = state.queue.pop_front() else {
                let is_unused = self.job_queued.wait_for(&mut state, IDLE_TIMEOUT).timed_out()
                    && state.queue.is_empty();
                if is_unused && state.thread_count > self.limits.reserved_count {
                    state.thread_count -= 1;
                    return;
                }
                continue;
            };
            state.started_job_count += 1;
            let (job_id, started_at) = (state.started_job_count, Instant::now());
            let running = RunningJob { job: job.clone(), thread, started_at, asleep_count: 0 };
            state.running.insert(job_id, running);
            MutexGuard::unlocked(&mut state, || (self.run_job)(job));
            if state.running.remove(&job_id).is_none() {
                state.blocked_count -= 1;
            }
        }
    }
}
