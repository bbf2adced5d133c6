//! Lets other threads fill a caller's own cache ahead of a fast sequential reader.
//!
//! The threads claim the file in *steps*, whose bytes then leave the run's buffer. The reader's position is
//! visible only when it misses that cache, so one block in each [`MARKER_INTERVAL_BYTES`] is left to it.

use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use heronfs_proto::{BLOCK_BYTES, BootTime};
use tokio::time::timeout;

use super::{RunStream, State};
use crate::File;

const STEP_BYTES: u64 = 2 << 20;
/// Each miss costs the reader two wake-ups.
const MARKER_INTERVAL_BYTES: u64 = 16 << 20;
/// The buffer of a run whose reader is fast.
pub(super) const PRELOAD_BUFFER_BYTES: u64 = MARKER_INTERVAL_BYTES;
/// The buffer and the loaded steps are at most this many times the limit of the buffer.
pub(super) const MAX_LEAD_FACTOR: u64 = 3;
/// The reader would reach a nearer step before the threads that load it.
const MIN_LEAD_BYTES: u64 = 1 << 20;
/// A reader is fast if it takes at most this time for such a sample, without its waits: 420 MB/s.
const SAMPLE_BYTES: u64 = 16 << 20;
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
    /// The time for which the reads of that sample have waited for the stream, and the start of a present wait.
    wait_time: Duration,
    waiting_since: Option<BootTime>,
    is_running: bool,
    /// No [`Preload`] starts before the reader has reached this offset.
    restart_offset: u64,
}

impl PreloadState {
    /// Records whether a read lacks bytes. A reader that is late for that reason needs the loaders most.
    pub fn record_wait(&mut self, is_waiting: bool, now: BootTime) {
        let since = std::mem::replace(&mut self.waiting_since, is_waiting.then_some(now));
        self.wait_time += since.map_or(Duration::ZERO, |since| now - since);
    }

    fn measure_reader(&mut self, read_end: u64, now: BootTime) {
        let (offset, time) = self.sample;
        if read_end.abs_diff(offset) >= SAMPLE_BYTES || time == BootTime::ZERO {
            let sample_count = read_end.abs_diff(offset) as f64 / SAMPLE_BYTES as f64;
            let max_time = MAX_SAMPLE_TIME.mul_f64(sample_count.max(1.0));
            self.is_reader_fast = now - time <= max_time + std::mem::take(&mut self.wait_time);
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
                let has_marker = start.is_multiple_of(MARKER_INTERVAL_BYTES);
                return Some(
                    start + u64::from(has_marker) * BLOCK_BYTES as u64..start + STEP_BYTES,
                );
            }
        }
    }

    /// Removes the bytes of `range` from the run, unless the reader has passed them. The caller must check
    /// the lease of the file before it serves them. If it does not, the reader fetches them again.
    pub fn take_pieces(&self, range: &Range<u64>) -> Option<Vec<Bytes>> {
        let mut pieces = None;
        self.0.upgrade()?.state.send_if_modified(|state| {
            let needed_bytes = state.needs_bytes();
            pieces = state.buffer.take_pieces(range);
            !needed_bytes && state.needs_bytes()
        });
        pieces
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reader_that_waits_for_its_stream_or_skips_markers_stays_fast() {
        let get_time = |milliseconds| BootTime::ZERO + Duration::from_millis(milliseconds);
        let mut state = PreloadState::default();
        state.measure_reader(0, get_time(1000));
        state.record_wait(true, get_time(1010));
        state.record_wait(false, get_time(1100));
        let results = [(16, 1110), (32, 1220), (64, 1290)].map(|(mib, milliseconds)| {
            state.measure_reader(mib << 20, get_time(milliseconds));
            state.is_reader_fast
        });
        assert_eq!(results, [true, false, true]);
    }
}
