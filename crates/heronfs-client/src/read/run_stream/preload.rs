//! Lets other threads fill a caller's own cache ahead of a fast sequential reader.
//!
//! The reader's position is visible only when it misses that cache. So the file is divided into steps,
//! and the first block of each is left to the reader.

use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use heronfs_proto::{BLOCK_BYTES, BootTime};
use tokio::time::timeout;

use super::{RunStream, State};
use crate::File;

const STEP_BYTES: u64 = 4 << 20;
/// The buffer of a run whose reader is fast.
pub(super) const PRELOAD_BUFFER_BYTES: u64 = 5 * STEP_BYTES;
/// The reader would reach a nearer step before the threads that load it.
const MIN_LEAD_BYTES: u64 = 1 << 20;
/// A reader is fast if it has taken at most this time for the last sample: 420 MB/s.
const SAMPLE_BYTES: u64 = 4 * STEP_BYTES;
const MAX_SAMPLE_TIME: Duration = Duration::from_millis(40);
/// A [`Preload`] ends when it has had no step for this long. The next starts a sample later at the earliest.
const IDLE_TIMEOUT: Duration = Duration::from_millis(100);

/// The part of a run's state that concerns its preload.
#[derive(Default)]
pub(super) struct PreloadState {
    /// The end of the last step that was claimed.
    pub end: u64,
    /// Never set for a caller that has no cache.
    pub is_reader_fast: bool,
    /// The offset and the time at which the unfinished sample began.
    sample: (u64, BootTime),
    is_running: bool,
    /// No [`Preload`] starts before the reader has reached this offset.
    restart_offset: u64,
}

impl PreloadState {
    fn measure_reader(&mut self, read_end: u64, now: BootTime) {
        let (offset, time) = self.sample;
        if read_end.abs_diff(offset) >= SAMPLE_BYTES || time == BootTime::ZERO {
            self.is_reader_fast = now - time <= MAX_SAMPLE_TIME;
            self.sample = (read_end, now);
        }
    }
}

/// Returns the start of the next step, if all its bytes have arrived.
fn find_step(state: &State) -> Option<u64> {
    let start = state.preload.end.max(state.read_end + MIN_LEAD_BYTES).next_multiple_of(STEP_BYTES);
    let has_arrived = state.is_open && start + STEP_BYTES <= state.buffer.range.end;
    (has_arrived && state.ranges.contains_range(&(start..start + STEP_BYTES))).then_some(start)
}

/// The source of the bytes that a run has fetched ahead. It does not keep the run.
pub struct Preload(Weak<RunStream>);

impl File {
    /// Follows each [`Self::read_missing_pieces`] of a caller that can fill its cache on other threads.
    /// Returns a new preload if the reader is fast, and its bytes arrive faster still.
    pub fn start_preload(&self) -> Option<Preload> {
        let run = self.read_ahead.lock().get_latest_run()?;
        let mut is_started = false;
        run.state.send_if_modified(|state| {
            state.preload.measure_reader(state.read_end, BootTime::now());
            is_started = state.preload.is_reader_fast
                && !state.preload.is_running
                && state.read_end >= state.preload.restart_offset
                && find_step(state).is_some();
            state.preload.is_running |= is_started;
            false
        });
        is_started.then(|| Preload(Arc::downgrade(&run)))
    }
}

impl Preload {
    /// Waits for the next range to load, which the run then permits its reader to skip. Returns `None`
    /// once the run has ended or has become slow.
    pub async fn claim_range(&self) -> Option<Range<u64>> {
        let mut states = self.0.upgrade()?.state.subscribe();
        loop {
            // At the end of the file this returns before the reader does, which may then unmount.
            let has_step_or_end = |it: &State| find_step(it).is_some() || it.has_all_bytes();
            find_step(&*timeout(IDLE_TIMEOUT, states.wait_for(has_step_or_end)).await.ok()?.ok()?)?;
            let mut step = None;
            self.0.upgrade()?.state.send_if_modified(|state| {
                step = find_step(state).inspect(|start| state.preload.end = start + STEP_BYTES);
                false
            });
            if let Some(start) = step {
                return Some(start + BLOCK_BYTES as u64..start + STEP_BYTES);
            }
        }
    }

    /// Returns the bytes of `range`, unless the reader has passed them. The caller must check the lease
    /// of the file before it serves them.
    pub fn get_pieces(&self, range: &Range<u64>) -> Option<Vec<Bytes>> {
        self.0.upgrade()?.state.borrow().get_pieces(range)
    }
}

impl Drop for Preload {
    fn drop(&mut self) {
        let Some(run) = self.0.upgrade() else { return };
        run.state.send_if_modified(|state| {
            state.preload.is_running = false;
            state.preload.restart_offset = state.read_end + SAMPLE_BYTES;
            false
        });
    }
}
