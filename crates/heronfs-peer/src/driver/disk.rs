//! Runs store operations on blocking threads, at normal or at low priority.

use std::io;
use std::time::Duration;

use heronfs_store::Store;
use tokio::runtime::{Builder, Handle, Runtime};

/// A blocking thread exits after this long without work, so an idle peer has none.
pub(super) const THREAD_KEEP_ALIVE: Duration = Duration::from_secs(1);
const MAX_BACKGROUND_THREAD_COUNT: usize = 2;
/// The kernel derives the I/O priority from this too: level 6, where 4 is normal and 7 the lowest.
/// A higher value lets a busy host starve the re-hash that a witness must finish in 10 s.
const BACKGROUND_NICENESS: i32 = 10;

/// The CPU and I/O priority of a store operation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Priority {
    /// A user or a repair waits for it.
    Foreground,
    /// Scrub, fill, moves and deletion.
    Background,
}

/// The store and the threads that may block on it.
#[derive(Clone)]
pub(super) struct Disk {
    store: Store,
    foreground: Handle,
    background: Handle,
}

/// Builds a runtime that is used only for its blocking threads. They need a pool of their own,
/// because an unprivileged thread cannot raise its priority again.
pub(super) fn build_background_runtime() -> io::Result<Runtime> {
    Builder::new_current_thread()
        .thread_name("background")
        .max_blocking_threads(MAX_BACKGROUND_THREAD_COUNT)
        .thread_keep_alive(THREAD_KEEP_ALIVE)
        .on_thread_start(|| {
            // On Linux, `nice` applies to the calling thread only.
            if let Err(error) = rustix::process::nice(BACKGROUND_NICENESS) {
                tracing::debug!(%error, "cannot lower the priority of a background thread");
            }
        })
        .build()
}

impl Disk {
    pub(super) fn new(store: Store, foreground: Handle, background: Handle) -> Self {
        Self { store, foreground, background }
    }

    /// Returns the store, for the methods that answer from memory.
    pub(super) fn store(&self) -> &Store {
        &self.store
    }

    /// Runs `operation`. It completes even if the future is dropped.
    pub(super) async fn run_blocking<T: Send + 'static>(
        &self,
        priority: Priority,
        operation: impl FnOnce(&Store) -> T + Send + 'static,
    ) -> T {
        let store = self.store.clone();
        let runtime = match priority {
            Priority::Foreground => &self.foreground,
            Priority::Background => &self.background,
        };
        match runtime.spawn_blocking(move || operation(&store)).await {
            Ok(value) => value,
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            // The runtime is shutting down, and drops the calling task next.
            Err(_) => std::future::pending().await,
        }
    }
}
