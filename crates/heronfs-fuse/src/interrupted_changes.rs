//! The changes that continue after their killed callers have received `EINTR`.

use parking_lot::Mutex;
use tokio_util::sync::{CancellationToken, DropGuard};

#[derive(Default)]
pub(crate) struct InterruptedChanges(Mutex<Vec<CancellationToken>>);

impl InterruptedChanges {
    /// Registers a change until the result is dropped.
    pub(crate) fn register_change(&self) -> DropGuard {
        let (mut changes, completion) = (self.0.lock(), CancellationToken::new());
        changes.retain(|change| !change.is_cancelled());
        changes.push(completion.clone());
        completion.drop_guard()
    }

    /// Returns once the changes that are registered now have ended.
    pub(crate) async fn wait_for_changes(&self) {
        let changes = self.0.lock().clone();
        for change in changes {
            change.cancelled().await;
        }
    }
}
