//! A barrier for the requests that the session threads have read, and a limit on their blocking calls.
//!
//! `close` returns once its release is queued. One thread can read that release and be preempted,
//! while the other reads a later request for the lock that the release ends.

use std::cell::OnceCell;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::processes::OwnThread;

const POLL_INTERVAL: Duration = Duration::from_millis(1);
const BARRIER_TIMEOUT: Duration = Duration::from_secs(5);
/// Each blocking call takes one of the runtime's spare threads. Without any, it would stop a worker.
const MAX_BLOCKING_CALL_COUNT: usize = 16;

thread_local! {
    static CURRENT_THREAD: OnceCell<Arc<SessionThread>> = const { OnceCell::new() };
}

struct SessionThread {
    thread: OwnThread,
    /// Incremented before and after the first step of each request, and so odd during one.
    step_counter: AtomicU64,
}

pub(crate) struct SessionThreads {
    threads: Mutex<Vec<Arc<SessionThread>>>,
    /// Held by the session thread that is in a blocking call.
    blocking_call: Mutex<()>,
    blocking_permits: Semaphore,
}

impl Default for SessionThreads {
    fn default() -> Self {
        let blocking_permits = Semaphore::new(MAX_BLOCKING_CALL_COUNT);
        Self { threads: Mutex::default(), blocking_call: Mutex::default(), blocking_permits }
    }
}

impl SessionThreads {
    /// Runs `step`, the part of a request before its first wait, on the calling session thread.
    pub(crate) fn run_first_step<T>(&self, step: impl FnOnce() -> T) -> T {
        CURRENT_THREAD.with(|current| {
            let thread = current.get_or_init(|| {
                let thread =
                    SessionThread { thread: OwnThread::from_current(), step_counter: 0.into() };
                let thread = Arc::new(thread);
                self.threads.lock().push(thread.clone());
                thread
            });
            thread.step_counter.fetch_add(1, Ordering::Release);
            let output = step();
            thread.step_counter.fetch_add(1, Ordering::Release);
            output
        })
    }

    /// Runs `call`, which a stalled disk can block. Only one session thread does that at a time, so
    /// that the other still reads requests.
    pub(crate) async fn run_blocking_call<T>(&self, call: impl FnOnce() -> T) -> T {
        if CURRENT_THREAD.with(|current| current.get().is_some()) {
            if let Some(_guard) = self.blocking_call.try_lock() {
                return call();
            }
            // The request continues as a task.
            tokio::task::yield_now().await;
        }
        let _permit = self.blocking_permits.acquire().await;
        tokio::task::block_in_place(call)
    }

    /// Returns once every request that another thread has read has had its first step.
    pub(crate) async fn wait_for_earlier_requests(&self) {
        let (mut threads, deadline) =
            (self.threads.lock().clone(), Instant::now() + BARRIER_TIMEOUT);
        CURRENT_THREAD
            .with(|own| threads.retain(|it| own.get().is_none_or(|own| !Arc::ptr_eq(it, own))));
        for thread in threads {
            let load_counter = || thread.step_counter.load(Ordering::Acquire);
            let initial = load_counter();
            // It is running, or waits only for a core or a page.
            let is_runnable = || matches!(thread.thread.read_state(), Some('R' | 'D'));
            let is_idle = || !is_runnable() && load_counter().is_multiple_of(2);
            while load_counter() <= initial | 1 && !is_idle() && Instant::now() < deadline {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        }
    }
}
