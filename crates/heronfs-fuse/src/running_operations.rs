//! Operations in progress that a lock or a write must wait for.

use parking_lot::Mutex;
use tokio_util::sync::{CancellationToken, DropGuard};

pub(crate) struct RunningOperations<Key>(Mutex<Vec<(Key, CancellationToken)>>);

impl<Key> Default for RunningOperations<Key> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<Key: PartialEq> RunningOperations<Key> {
    /// Registers an operation until the result is dropped.
    pub(crate) fn register_operation(&self, key: Key) -> DropGuard {
        let (mut operations, completion) = (self.0.lock(), CancellationToken::new());
        operations.retain(|(_, other)| !other.is_cancelled());
        operations.push((key, completion.clone()));
        completion.drop_guard()
    }

    /// Waits for the operations that are registered with `key` now. Returns whether there were any.
    pub(crate) async fn wait_for_operations(&self, key: &Key) -> bool {
        self.wait_for_matching_operations(|other| other == key).await
    }

    /// Like [`Self::wait_for_operations`], for each key that satisfies `is_match`.
    pub(crate) async fn wait_for_matching_operations(
        &self,
        is_match: impl Fn(&Key) -> bool,
    ) -> bool {
        let completions = Vec::from_iter(
            self.0.lock().iter().filter(|(key, _)| is_match(key)).map(|(_, it)| it.clone()),
        );
        for completion in &completions {
            completion.cancelled().await;
        }
        !completions.is_empty()
    }
}
