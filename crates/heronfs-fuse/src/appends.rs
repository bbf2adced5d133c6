//! What the request of an `O_APPEND` write omits: whether its system call continues, and `RWF_NOAPPEND`.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::{Duration, Instant};

use crate::kernel_cache::PAGE_BYTES;
use crate::thread_progress::ThreadProgress;

/// The next request of a system call arrives within this time, unless its thread lacks a processor.
const MIN_CONTINUATION_DELAY: Duration = Duration::from_millis(100);
const MAX_CONTINUATION_DELAY: Duration = Duration::from_secs(10);
const MAX_LENGTH_COUNT: usize = 64;
/// The kernel has finished an `O_TRUNC` after this time.
const MAX_TRUNCATION_DELAY: Duration = Duration::from_secs(30);

/// Returns whether the append of `range` only completes a page.
pub(crate) fn may_be_first_part(range: &Range<u64>) -> bool {
    range.end == range.start.next_multiple_of(PAGE_BYTES)
}

/// An append through the page cache that may be the first part of its system call. The kernel ends a
/// request with a page that is only partly written. A commit in between would split the record.
#[derive(Clone, Copy)]
pub(crate) struct PartialAppend {
    pub writer: ThreadProgress,
    /// `None` while its request has the content locked.
    answered_at: Option<Instant>,
}

impl PartialAppend {
    /// Returns `None` unless `range`, which `thread_id` has appended, only completes a page.
    pub(crate) fn new(range: &Range<u64>, thread_id: u32) -> Option<Self> {
        may_be_first_part(range)
            .then(|| Self { writer: ThreadProgress::new(thread_id), answered_at: None })
    }

    pub(crate) fn restart_delay(&mut self) {
        self.answered_at = Some(Instant::now());
    }

    pub(crate) fn may_continue(self) -> bool {
        self.answered_at.map(|time| time.elapsed()).is_none_or(|delay| {
            delay < MIN_CONTINUATION_DELAY
                || (delay < MAX_CONTINUATION_DELAY && self.writer.is_waiting_for_processor())
        })
    }
}

/// The lengths other than the content's that the kernel can have. The offset of an append is the
/// kernel's length, unless it has `RWF_NOAPPEND`.
#[derive(Default)]
pub(crate) struct FormerLengths {
    lengths: VecDeque<u64>,
    /// The time of the last `O_TRUNC` beside a writer. The kernel can zero its length after later appends.
    pub truncated_at: Option<Instant>,
}

impl FormerLengths {
    pub(crate) fn insert_length(&mut self, length: u64) {
        self.lengths.retain(|&other| other != length);
        if self.lengths.len() == MAX_LENGTH_COUNT {
            self.lengths.pop_front();
        }
        self.lengths.push_back(length);
    }

    pub(crate) fn contains(&self, length: u64) -> bool {
        self.lengths.contains(&length)
            || (length == 0
                && self.truncated_at.is_some_and(|it| it.elapsed() < MAX_TRUNCATION_DELAY))
    }

    pub(crate) fn clear(&mut self) {
        self.lengths.clear();
    }
}
