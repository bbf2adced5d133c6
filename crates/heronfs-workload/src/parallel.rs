//! Runs blocking operations on several threads.

use std::io;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;

/// Calls `operation` for each of `items` on `thread_count` threads. Returns the first error.
pub fn run_in_parallel<T: Sync>(
    items: &[T],
    thread_count: usize,
    operation: impl Fn(&T) -> io::Result<()> + Sync,
) -> io::Result<()> {
    let next_index = AtomicUsize::new(0);
    let run_worker = || {
        while let Some(item) = items.get(next_index.fetch_add(1, Ordering::Relaxed)) {
            operation(item)?;
        }
        Ok(())
    };
    thread::scope(|scope| {
        let workers: Vec<_> = (0..thread_count.max(1)).map(|_| scope.spawn(run_worker)).collect();
        workers.into_iter().try_for_each(|worker| worker.join().expect("a worker panicked"))
    })
}
