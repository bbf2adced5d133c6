//! The threads that read the memory map of a caller.
//!
//! Such a search waits for that process's `munmap`, whose writeback needs the main runtime's spare threads.

use std::collections::HashMap;
use std::sync::{Arc, LazyLock, Weak};

use parking_lot::Mutex;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::Semaphore;

/// A search delays those of other processes only while half as many processes are blocked.
const MAX_SEARCH_COUNT: usize = 4096;
const MAX_SEARCH_COUNT_PER_PROCESS: usize = 2;

/// Only its pool of blocking threads is used, which grows on demand.
static SEARCH_RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let runtime = Builder::new_current_thread().max_blocking_threads(MAX_SEARCH_COUNT).build();
    runtime.expect("a runtime without drivers needs no resource")
});

#[derive(Default)]
pub(crate) struct MemorySearches {
    process_permits: Mutex<HashMap<u32, Weak<Semaphore>>>,
}

impl MemorySearches {
    /// Runs `search`, which reads the memory map of `process_id`.
    pub(crate) async fn run_search<T: Send + 'static>(
        &self,
        process_id: u32,
        search: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        let permit = self.get_process_permits(process_id).acquire_owned().await;
        SEARCH_RUNTIME.spawn_blocking(move || (search(), permit).0).await.ok()
    }

    fn get_process_permits(&self, process_id: u32) -> Arc<Semaphore> {
        let mut semaphores = self.process_permits.lock();
        semaphores.retain(|_, semaphore| semaphore.strong_count() > 0);
        semaphores.get(&process_id).and_then(Weak::upgrade).unwrap_or_else(|| {
            let semaphore = Arc::new(Semaphore::new(MAX_SEARCH_COUNT_PER_PROCESS));
            semaphores.insert(process_id, Arc::downgrade(&semaphore));
            semaphore
        })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::future::join_all;

    use super::*;

    async fn check_search_beside_blocked_processes(process_count: u32) {
        let (searches, memory_lock) = (MemorySearches::default(), Arc::new(Semaphore::new(0)));
        let blocked = join_all((0..32).map(|index| {
            let memory_lock = memory_lock.clone();
            searches.run_search(1 + index % process_count, move || {
                drop(futures::executor::block_on(memory_lock.acquire()))
            })
        }));
        let other = async {
            // All of the blocked searches have now asked for their permits.
            tokio::time::sleep(Duration::from_millis(10)).await;
            let search = searches.run_search(0, || true);
            let result = tokio::time::timeout(Duration::from_secs(20), search).await;
            memory_lock.close();
            result
        };
        assert_eq!(tokio::join!(blocked, other).1, Ok(Some(true)), "the search waits");
    }

    #[tokio::test]
    async fn blocked_process_does_not_delay_the_search_of_another() {
        check_search_beside_blocked_processes(1).await;
    }

    #[tokio::test]
    async fn eight_blocked_processes_do_not_delay_the_search_of_another() {
        check_search_beside_blocked_processes(8).await;
    }
}
