//! The time between the daemon's truncation of a file and the kernel's.
//!
//! The calling thread lowers the kernel's length when it wakes up, and sends no request afterwards.
//! Until then, another reader would see the zeros that pad a new page.
//!
//! `O_TRUNC` zeroes the length twice: at once, and again under the inode's lock, which a write holds.
//! A write that it has overtaken raises the length to its old end in between. The watchdog takes that lock
//! to prevent this, unless the mount is detached. A padded page cannot wait for the second time, because
//! both calls can be waiting for that page, so its read fails then.

use std::time::Duration;

use tokio::time::{Instant, sleep, sleep_until};

use crate::thread_progress::ThreadProgress;

/// The reply is sent within this time. It is the whole wait if `/proc` does not show the thread.
pub(crate) const MIN_DELAY: Duration = Duration::from_millis(100);
const MAX_DELAY: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Clone, Copy)]
pub(crate) struct Truncation {
    answered_at: Instant,
    caller: ThreadProgress,
    /// A write that this truncation has overtaken awaits its reply.
    pub has_pending_write: bool,
    /// `answered_at` is the time of the reply to such a write.
    has_answered_write: bool,
}

impl Truncation {
    /// Precedes the reply to `thread_id`.
    pub(crate) fn new(thread_id: u32) -> Self {
        let (answered_at, caller) = (Instant::now(), ThreadProgress::new(thread_id));
        Self { answered_at, caller, has_pending_write: false, has_answered_write: false }
    }

    /// Returns whether `thread_id` has made this truncation. If it sends another request, it has applied the reply.
    pub(crate) fn is_caller(&self, thread_id: u32) -> bool {
        thread_id != 0 && thread_id == self.caller.thread_id
    }

    /// Returns whether a write beyond the end of the content can stem from before this truncation.
    pub(crate) fn is_recent(&self) -> bool {
        self.has_pending_write || self.answered_at.elapsed() < MAX_DELAY
    }

    /// Precedes the reply to a write that this truncation has overtaken.
    pub(crate) fn record_overtaken_write(&mut self) {
        *self = Self { has_answered_write: true, ..Self::new(self.caller.thread_id) };
    }

    /// Returns whether the kernel's length can still be the old end of an overtaken write.
    pub(crate) fn may_be_undone(&self) -> bool {
        let is_unapplied = || {
            self.answered_at.elapsed() < MIN_DELAY
                || (self.is_recent() && self.caller.is_waiting_for_processor())
        };
        self.has_pending_write || (self.has_answered_write && is_unapplied())
    }

    /// Follows an append at the end of the content, which shows that the kernel has that length.
    pub(crate) fn record_current_append(&mut self) {
        self.has_answered_write = false;
    }

    pub(crate) async fn wait_for_kernel(self) {
        if self.answered_at.elapsed() < MIN_DELAY {
            sleep_until(self.answered_at + MIN_DELAY).await;
        }
        while self.answered_at.elapsed() < MAX_DELAY && self.caller.is_waiting_for_processor() {
            sleep(POLL_INTERVAL).await;
        }
    }
}
