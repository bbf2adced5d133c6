//! The time between the daemon's truncation of a file and the kernel's.
//!
//! The calling thread lowers the kernel's length when it wakes up, and sends no request afterwards.
//! Until then, another reader would see the zeros that pad a new page.

use std::fs;
use std::time::Duration;

use tokio::time::{Instant, sleep, sleep_until};

use crate::processes::{is_own_namespace, read_thread_state};

/// The reply is sent within this time. It is the whole wait if `/proc` does not show the thread.
const MIN_DELAY: Duration = Duration::from_millis(100);
const MAX_DELAY: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// A thread that has run this long since its request has applied the reply.
const MIN_RUN_TIME: Duration = Duration::from_millis(1);

#[derive(Clone, Copy)]
pub(crate) struct Truncation {
    answered_at: Instant,
    thread_id: u32,
    run_time: Option<Duration>,
}

/// Returns the processor time that `thread_id` has used.
fn read_run_time(thread_id: u32) -> Option<Duration> {
    let statistics = fs::read_to_string(format!("/proc/{thread_id}/schedstat")).ok()?;
    statistics.split(' ').next()?.parse().ok().map(Duration::from_nanos)
}

impl Truncation {
    /// Precedes the reply to `thread_id`.
    pub(crate) fn new(thread_id: u32) -> Self {
        let run_time = read_run_time(thread_id).filter(|_| is_own_namespace());
        Self { answered_at: Instant::now(), thread_id, run_time }
    }

    pub(crate) async fn wait_for_kernel(self) {
        if self.answered_at.elapsed() < MIN_DELAY {
            sleep_until(self.answered_at + MIN_DELAY).await;
        }
        while self.answered_at.elapsed() < MAX_DELAY && self.is_waiting_for_processor() {
            sleep(POLL_INTERVAL).await;
        }
    }

    fn is_waiting_for_processor(&self) -> bool {
        let run_times = self.run_time.zip(read_run_time(self.thread_id));
        run_times.is_some_and(|(earlier, present)| present < earlier + MIN_RUN_TIME)
            && read_thread_state(self.thread_id) == Some('R')
    }
}
