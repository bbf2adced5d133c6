//! Whether the system call of an `O_APPEND` write continues, which its request does not say.

use tokio_util::sync::CancellationToken;

use super::InodeState;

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
pub(super) struct AppendCall {
    caller: Option<AppendCaller>,
    /// Canceled at the end. It is present once the draft has bytes of the call.
    end_signal: Option<CancellationToken>,
    /// A task waits for the end, and then commits.
    is_commit_scheduled: bool,
}

impl AppendCall {
    /// Follows the arrival of a write. `caller` is `None` unless it is an append.
    pub(super) fn record_request(&mut self, caller: Option<AppendCaller>) {
        self.finish_if(|previous| Some(previous) != caller);
        self.caller = caller;
    }

    /// Follows the change of the draft. The call has ended already if `caller` was killed.
    pub(super) fn record_bytes(&mut self, caller: AppendCaller) {
        if self.caller == Some(caller) {
            self.end_signal.get_or_insert_default();
        }
    }

    fn finish_if(&mut self, has_ended: impl FnOnce(AppendCaller) -> bool) {
        if self.caller.take_if(|caller| has_ended(*caller)).is_some() {
            self.end_signal.take().inspect(CancellationToken::cancel);
        }
    }
}

impl InodeState {
    /// Returns whether the draft may end with only a part of an append.
    pub(crate) fn has_unfinished_append(&self) -> bool {
        self.append_call.end_signal.is_some() && self.linked_draft().is_some()
    }

    pub(crate) fn get_append_end_signal(&self) -> Option<CancellationToken> {
        self.append_call.end_signal.clone()
    }

    /// Follows a request that proves the end of the calls that satisfy `has_ended`.
    pub(crate) fn finish_append_call_if(&mut self, has_ended: impl FnOnce(AppendCaller) -> bool) {
        self.append_call.finish_if(has_ended);
    }

    /// Lets a commit take the bytes that the draft has so far.
    pub(crate) fn allow_split_append(&mut self) {
        self.append_call.end_signal.take().inspect(CancellationToken::cancel);
    }

    /// Records whether a task commits at the end of the call. Returns the previous value.
    pub(crate) fn set_commit_scheduled(&mut self, is_scheduled: bool) -> bool {
        std::mem::replace(&mut self.append_call.is_commit_scheduled, is_scheduled)
    }
}
