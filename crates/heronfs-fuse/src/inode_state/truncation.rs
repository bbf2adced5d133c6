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

use heronfs_proto::BootTime;

use super::InodeState;
use crate::processes::ThreadProgress;

/// The reply is sent within this time. It is the whole wait if `/proc` does not show the thread.
pub(crate) const MIN_TRUNCATION_DELAY: Duration = Duration::from_millis(100);
/// The kernel has finished a truncation after this time.
pub(super) const MAX_TRUNCATION_DELAY: Duration = Duration::from_secs(30);

#[derive(Clone, Copy)]
pub(crate) struct Truncation {
    answered_at: BootTime,
    pub caller: ThreadProgress,
    pub overtaken_write: OvertakenWrite,
}

/// The last write that has started before a truncation, and arrived after it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum OvertakenWrite {
    None,
    /// It awaits its reply.
    Pending,
    /// The time of the truncation is that of its reply.
    Answered,
}

impl Truncation {
    pub(super) fn new(answered_at: BootTime, caller: ThreadProgress) -> Self {
        Self { answered_at, caller, overtaken_write: OvertakenWrite::None }
    }

    /// Returns whether a write beyond the end of the content can stem from before this truncation.
    pub(super) fn is_recent(&self, now: BootTime) -> bool {
        self.overtaken_write == OvertakenWrite::Pending
            || now - self.answered_at < MAX_TRUNCATION_DELAY
    }

    /// Returns whether the caller may not have applied the reply. `is_delayed` tells whether it lacks a processor.
    pub(crate) fn may_be_unapplied(
        &self,
        now: BootTime,
        is_delayed: impl FnOnce() -> bool,
    ) -> bool {
        now - self.answered_at < MIN_TRUNCATION_DELAY || (self.is_recent(now) && is_delayed())
    }
}

impl InodeState {
    /// Returns whether a truncation has overtaken the present write, which reaches `end`.
    pub(crate) fn record_write_end(&mut self, end: u64) -> bool {
        let is_beyond_content = end > self.get_length();
        let Some(truncation) = &mut self.kernel_cache.truncation else { return false };
        if is_beyond_content && truncation.is_recent(self.now) {
            truncation.overtaken_write = OvertakenWrite::Pending;
        }
        truncation.overtaken_write == OvertakenWrite::Pending
    }

    /// Follows the arrival of an append for which the kernel's length was `offset`. One at the end of the
    /// content shows that the kernel has that length.
    pub(crate) fn record_append_offset(&mut self, offset: u64) {
        if !self.record_write_end(offset)
            && let Some(truncation) = &mut self.kernel_cache.truncation
        {
            truncation.overtaken_write = OvertakenWrite::None;
        }
    }

    /// Precedes the reply to an overtaken write. `caller` is the present progress of the truncation's thread.
    pub(crate) fn answer_overtaken_write(&mut self, caller: ThreadProgress) {
        let (answered_at, overtaken_write) = (self.now, OvertakenWrite::Answered);
        self.kernel_cache.truncation = Some(Truncation { answered_at, caller, overtaken_write });
    }
}
