//! Moves a job that computes for long off the thread of the service, which must send heartbeats.

use std::time::{Duration, Instant};

use super::{Database, StorageResult};
use crate::backend::WriteBehindBackend;

/// A job keeps the thread of the service for this long, and for the step that it has begun.
const MAX_INLINE_DURATION: Duration = Duration::from_millis(2);

/// Selects the thread of a job's steps. No result depends on that, so it may read the real clock. The
/// default stays on the caller's thread.
#[derive(Default)]
pub(crate) struct Pacer {
    backend: Option<WriteBehindBackend>,
    inline_duration: Duration,
}

impl Database {
    pub(crate) fn create_pacer(&self) -> Pacer {
        Pacer { backend: self.get_backend().cloned(), inline_duration: MAX_INLINE_DURATION }
    }
}

impl Pacer {
    /// If `is_long`, not even the first step runs on the thread of the service.
    pub(crate) fn with_long_steps(self, is_long: bool) -> Self {
        Self {
            inline_duration: if is_long { Duration::ZERO } else { self.inline_duration },
            ..self
        }
    }

    /// Calls `run_step` for each of `items`, until it fails.
    pub(crate) fn run_steps<T>(
        self,
        items: impl IntoIterator<Item = T>,
        mut run_step: impl FnMut(T) -> StorageResult,
    ) -> StorageResult {
        let (start, mut items) = (Instant::now(), items.into_iter());
        while let Some(item) = items.next() {
            if let Some(backend) = &self.backend
                && start.elapsed() >= self.inline_duration
            {
                let mut remaining_items = std::iter::once(item).chain(items);
                return backend.file.run_blocking(|| remaining_items.try_for_each(run_step));
            }
            run_step(item)?;
        }
        Ok(())
    }
}
