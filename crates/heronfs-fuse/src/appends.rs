//! What the request of an `O_APPEND` write omits: whether its system call continues, and `RWF_NOAPPEND`.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use tokio_util::sync::CancellationToken;

const MAX_LENGTH_COUNT: usize = 64;
/// The kernel has finished an `O_TRUNC` after this time.
const MAX_TRUNCATION_DELAY: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct AppendCaller {
    /// 0 outside the daemon's PID namespace.
    pub thread_id: u32,
    pub handle_id: u64,
}

impl AppendCaller {
    pub(crate) fn is_thread(self, thread_id: u32) -> bool {
        self.thread_id == thread_id && thread_id != 0
    }
}

/// The last system call that has appended to a file, until a request proves its end.
#[derive(Default)]
pub(crate) struct AppendCall {
    caller: Option<AppendCaller>,
    /// Canceled at the end. It is present once the draft has bytes of the call.
    end_signal: Option<CancellationToken>,
    /// A task waits for the end, and then commits.
    pub is_commit_scheduled: bool,
}

impl AppendCall {
    /// Follows the arrival of a write. `caller` is `None` unless it is an append.
    pub(crate) fn record_request(&mut self, caller: Option<AppendCaller>) {
        self.finish_if(|previous| Some(previous) != caller);
        self.caller = caller;
    }

    /// Follows the change of the draft. The call has ended already if `caller` was killed.
    pub(crate) fn record_bytes(&mut self, caller: AppendCaller) {
        if self.caller == Some(caller) {
            self.end_signal.get_or_insert_default();
        }
    }

    pub(crate) fn is_unfinished(&self) -> bool {
        self.end_signal.is_some()
    }

    pub(crate) fn get_end_signal(&self) -> Option<CancellationToken> {
        self.end_signal.clone()
    }

    /// Lets a commit take the bytes that the draft has so far.
    pub(crate) fn allow_split(&mut self) {
        self.end_signal.take().inspect(CancellationToken::cancel);
    }

    pub(crate) fn finish(&mut self) {
        self.finish_if(|_| true);
    }

    pub(crate) fn finish_if(&mut self, has_ended: impl FnOnce(AppendCaller) -> bool) {
        if self.caller.take_if(|caller| has_ended(*caller)).is_some() {
            self.allow_split();
        }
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
