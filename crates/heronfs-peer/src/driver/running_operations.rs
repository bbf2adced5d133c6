//! The start times of the disk operations that are running, by which the monitor finds a hung disk.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// Only operations on a single file are registered, whose duration does not grow with the store.
#[derive(Clone, Default)]
pub(super) struct RunningOperations(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    /// `Instant` does not count a suspend of the host. The number makes each entry unique.
    start_times: BTreeSet<(Instant, u64)>,
    started_count: u64,
}

/// Counts as running until it is dropped.
pub(super) struct RunningOperation(RunningOperations, (Instant, u64));

impl RunningOperations {
    pub fn start_operation(&self) -> RunningOperation {
        let mut state = self.0.lock();
        state.started_count += 1;
        let entry = (Instant::now(), state.started_count);
        state.start_times.insert(entry);
        RunningOperation(self.clone(), entry)
    }

    pub fn get_longest_duration(&self) -> Duration {
        self.0.lock().start_times.first().map_or(Duration::ZERO, |(time, _)| time.elapsed())
    }
}

impl Drop for RunningOperation {
    fn drop(&mut self) {
        self.0.0.lock().start_times.remove(&self.1);
    }
}
