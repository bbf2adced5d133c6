//! Whether a thread has run since the daemon answered it. It applies the reply only then, and sends no request for that.

use std::fs;
use std::time::Duration;

use crate::processes::{is_own_namespace, read_thread_state};

/// A thread that has run this long since its request has applied the reply.
const MIN_RUN_TIME: Duration = Duration::from_millis(1);

/// Returns the processor time that `thread_id` has used.
pub(crate) fn read_run_time(thread_id: u32) -> Option<Duration> {
    let statistics = fs::read_to_string(format!("/proc/{thread_id}/schedstat")).ok()?;
    statistics.split(' ').next()?.parse().ok().map(Duration::from_nanos)
}

#[derive(Clone, Copy)]
pub(crate) struct ThreadProgress {
    pub thread_id: u32,
    run_time: Option<Duration>,
}

impl ThreadProgress {
    /// Precedes the reply to `thread_id`.
    pub(crate) fn new(thread_id: u32) -> Self {
        Self { thread_id, run_time: read_run_time(thread_id).filter(|_| is_own_namespace()) }
    }

    /// Returns `false` if `/proc` does not show the thread.
    pub(crate) fn is_waiting_for_processor(self) -> bool {
        let run_times = self.run_time.zip(read_run_time(self.thread_id));
        run_times.is_some_and(|(earlier, present)| present < earlier + MIN_RUN_TIME)
            && read_thread_state(self.thread_id) == Some('R')
    }
}
