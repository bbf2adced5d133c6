//! The bound on the concurrent attempts of a writer, which shrinks while its holders are overloaded.
//!
//! A holder that lacks CPU time still processes an attempt that its writer has ended as stalled. Without
//! this bound, the retries keep it too busy to finish any.

use std::sync::Arc;

use heronfs_proto::MIN_COPIES;
use heronfs_proto::transfer::UploadFailure;
use parking_lot::Mutex;

use crate::MAX_CONCURRENT_CHUNKS;
use crate::window::{Window, WindowPermit};

const MIN_ATTEMPT_COUNT: usize = 2;
/// No writer reaches it, so the bound has no effect until an attempt fails.
const MAX_ATTEMPT_COUNT: usize = 2 * MAX_CONCURRENT_CHUNKS;

pub(crate) struct AttemptLimit {
    /// Each attempt takes one unit.
    window: Arc<Window>,
    max_count: Mutex<usize>,
}

impl AttemptLimit {
    pub fn new() -> Self {
        Self { window: Window::new(MAX_ATTEMPT_COUNT), max_count: Mutex::new(MAX_ATTEMPT_COUNT) }
    }

    pub async fn acquire_permit(&self) -> WindowPermit {
        self.window.acquire_bytes(1).await
    }

    /// Records the end of one of `running_count` attempts. A stored chunk raises the bound by one, and
    /// one that lacks copies because of silent or busy holders halves it.
    pub fn record_result(
        &self,
        running_count: usize,
        copy_count: usize,
        failures: &[UploadFailure],
    ) {
        let is_overload = |it: &_| matches!(it, UploadFailure::Unreachable | UploadFailure::Busy);
        let mut max_count = self.max_count.lock();
        if copy_count >= MIN_COPIES.into() {
            *max_count = (*max_count + 1).min(MAX_ATTEMPT_COUNT);
        } else if failures.iter().any(is_overload) {
            *max_count = (running_count.min(*max_count) / 2).max(MIN_ATTEMPT_COUNT);
        }
        self.window.set_size(*max_count);
    }
}
