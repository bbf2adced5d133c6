//! Limits the threads that read the memory map of a caller.
//!
//! Such a search waits for that process's `munmap`, whose writeback needs other spare threads.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;

const MAX_SEARCH_COUNT: usize = 16;
/// One blocked process leaves the other permits to the rest.
const MAX_SEARCH_COUNT_PER_PROCESS: usize = 2;

pub(crate) struct MemorySearches {
    permits: Arc<Semaphore>,
    process_permits: Mutex<HashMap<u32, Weak<Semaphore>>>,
}

impl Default for MemorySearches {
    fn default() -> Self {
        Self { permits: Semaphore::new(MAX_SEARCH_COUNT).into(), process_permits: Mutex::default() }
    }
}

impl MemorySearches {
    /// Runs `search`, which reads the memory map of `process_id`.
    pub(crate) async fn run_search<T: Send + 'static>(
        &self,
        process_id: u32,
        search: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        let process_permit = self.get_process_permits(process_id).acquire_owned().await;
        let permits = (process_permit, self.permits.clone().acquire_owned().await);
        spawn_blocking(move || (search(), permits).0).await.ok()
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

    async fn check_search_beside_blocked_processes(process_count: u32, timeout: Duration) {
        let (searches, memory_lock) = (MemorySearches::default(), Arc::new(Semaphore::new(0)));
        let blocked = join_all((0..2 * MAX_SEARCH_COUNT as u32).map(|index| {
            let memory_lock = memory_lock.clone();
            searches.run_search(1 + index % process_count, move || {
                drop(futures::executor::block_on(memory_lock.acquire()))
            })
        }));
        let other = async {
            // All of the blocked searches have now asked for their permits.
            tokio::time::sleep(Duration::from_millis(10)).await;
            let search = searches.run_search(0, || true);
            let result = tokio::time::timeout(timeout, search).await;
            memory_lock.close();
            result
        };
        assert_eq!(tokio::join!(blocked, other).1, Ok(Some(true)), "the search waits");
    }

    #[tokio::test]
    async fn blocked_process_does_not_delay_the_search_of_another() {
        check_search_beside_blocked_processes(1, Duration::from_secs(20)).await;
    }

    #[tokio::test]
    #[should_panic(expected = "the search waits")]
    async fn eight_blocked_processes_do_not_delay_the_search_of_another() {
        check_search_beside_blocked_processes(8, Duration::from_secs(1)).await;
    }
}
