//! Serves the reads of one sequential run from one stream.
//!
//! A task keeps a little more than the reads have asked for, so that they need neither a thread switch nor
//! the lock of the scheduler. The rest of the read-ahead stays in the exchange, or in the host's cache.
//!
//! A *sparse* run fetches only the holes of its caller's cache. Its window and its buffer count only those.

mod buffer;
pub(super) mod preload;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use heronfs_proto::{BLOCK_BYTES, BootTime};
use tokio::sync::watch;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use self::buffer::Buffer;
use self::preload::{MAX_LEAD_FACTOR, PRELOAD_BUFFER_BYTES, PreloadState};
use super::ReadStream;
use super::access_pattern::MAX_GAP_BYTES;
use super::file::PinnedVersion;
use super::scan::MAX_RATE;
use super::sparse_ranges::SparseRanges;
use crate::{Error, Result};

/// A run keeps at most this much beyond its reads, and the open streams of a process share a total.
const MAX_BUFFERED_BYTES: u64 = 2 << 20;
const TOTAL_BUFFERED_BYTES: u64 = 32 << 20;
/// A stream delivers batches of 1 MiB, which a reader of one record should not wait for. So a run's
/// reads fetch their own bytes until it has this length, unless it starts the file: there each would
/// cost a disk read before the read-ahead grows.
const MIN_AWAITED_RUN_BYTES: u64 = 4 << 20;
/// The kernel sends concurrent reads of up to 1 MiB, and the thread that has one can be preempted. So a read
/// of at least the first length may skip ahead, while the reads for at most the second are missing.
const MIN_SKIPPING_READ_BYTES: u64 = 128 << 10;
const MAX_SKIPPED_BYTES: u64 = 4 << 20;
/// Each read in order makes up for one in this many of its length, because a skipped range can be cached.
const SKIP_DECAY_DIVISOR: u64 = 8;
/// A read that starts within this distance before the furthest one belongs to its run.
const MAX_OVERTAKEN_BYTES: u64 = 16 << 20;
/// The stream of an idle reader closes after this long, and with it the connections to its holders.
const IDLE_STREAM_TIMEOUT: Duration = Duration::from_secs(3);
/// That time while its read-ahead is speculative.
const IDLE_SPECULATION_TIMEOUT: Duration = Duration::from_millis(40);
/// A scan whose first bytes are late extends its read-ahead this often, so that its link is not idle.
const SPECULATION_INTERVAL: Duration = Duration::from_millis(20);

static OPEN_STREAM_COUNT: AtomicU64 = AtomicU64::new(0);

/// Counts an open stream until it is dropped.
struct StreamCountGuard;

impl StreamCountGuard {
    fn new() -> Self {
        OPEN_STREAM_COUNT.fetch_add(1, Ordering::Relaxed);
        Self
    }
}

impl Drop for StreamCountGuard {
    fn drop(&mut self) {
        OPEN_STREAM_COUNT.fetch_sub(1, Ordering::Relaxed);
    }
}

/// How far a read extends the read-ahead.
#[derive(Clone, Copy, Default)]
pub(super) struct Window {
    pub end: u64,
    /// This applies only until the reader first pauses.
    pub speculative_end: u64,
    /// While the stream waits, `speculative_end` grows up to this at the rate of a fast link.
    pub max_speculative_end: u64,
}

#[derive(Default)]
struct State {
    /// The whole file, unless the run is sparse. The stream delivers them in order, so they never change.
    ranges: SparseRanges,
    is_sparse: bool,
    buffer: Buffer,
    /// Without it the next read opens the stream at its own offset.
    is_open: bool,
    opened_offset: u64,
    /// The end of the furthest read.
    read_end: u64,
    /// The bytes before that whose reads may still arrive.
    skipped_bytes: u64,
    window: Window,
    /// The stream has been closed for an idle reader.
    has_paused: bool,
    /// The starts of the unfinished reads.
    pending_starts: Vec<u64>,
    /// The number of failed streams, and the last error.
    failure: (u64, Option<Error>),
    preload: PreloadState,
}

impl State {
    fn new(size: u64) -> Self {
        let ranges = SparseRanges::from_iter(std::iter::once(0..size)).select_ranges(0..size);
        Self { ranges, ..Self::default() }
    }

    fn open_stream(&mut self, offset: u64) {
        self.buffer = Buffer::new(offset);
        (self.is_open, self.opened_offset, self.read_end) = (true, offset, offset);
    }

    /// Returns where the buffer would end without its gaps after the furthest read.
    fn get_position(&self) -> u64 {
        let end = self.buffer.range.end;
        end.min(self.read_end) + self.ranges.count_bytes(self.read_end..end)
    }

    fn has_all_bytes(&self) -> bool {
        self.buffer.range.end >= self.ranges.get_end()
    }

    fn get_window_end(&self) -> u64 {
        self.window.end.max(if self.has_paused { 0 } else { self.window.speculative_end })
    }

    /// Records that the stream has had no bytes for [`SPECULATION_INTERVAL`].
    fn extend_speculation(&mut self) {
        let Window { speculative_end, max_speculative_end, .. } = &mut self.window;
        let byte_count = (SPECULATION_INTERVAL.as_secs_f64() * MAX_RATE as f64) as u64;
        *speculative_end += byte_count.min(max_speculative_end.saturating_sub(*speculative_end));
    }

    fn get_buffer_limit(&self) -> u64 {
        let max_bytes =
            if self.preload.is_reader_fast { PRELOAD_BUFFER_BYTES } else { MAX_BUFFERED_BYTES };
        max_bytes.min(TOTAL_BUFFERED_BYTES / OPEN_STREAM_COUNT.load(Ordering::Relaxed).max(1))
    }

    fn get_idle_timeout(&self) -> Duration {
        let is_speculative = self.get_window_end() > self.window.end;
        if is_speculative { IDLE_SPECULATION_TIMEOUT } else { IDLE_STREAM_TIMEOUT }
    }

    /// Returns the number of bytes that a read of `range` adds to the skipped ones, if it may skip to there.
    fn count_skipped_bytes(&self, range: &Range<u64>) -> Option<u64> {
        if range.start < self.read_end || !self.ranges.contains_range(range) {
            return None;
        }
        let gap_bytes = self.ranges.count_bytes(self.read_end..range.start);
        if range.start <= self.preload.end {
            return Some(0);
        }
        // The ranges of a sparse run include cached pages.
        let is_permitted = self.is_open
            && (self.is_sparse || range.end - range.start >= MIN_SKIPPING_READ_BYTES)
            && self.skipped_bytes + gap_bytes <= MAX_SKIPPED_BYTES;
        is_permitted.then_some(if self.is_sparse { 0 } else { gap_bytes })
    }

    fn skip_to_read(&mut self, range: &Range<u64>) -> Option<u64> {
        self.skipped_bytes += self.count_skipped_bytes(range)?;
        Some(self.read_end)
    }

    fn is_near(&self, range: &Range<u64>) -> bool {
        let start = match self.is_open {
            true => self.buffer.range.start,
            false => self.read_end.saturating_sub(MAX_GAP_BYTES),
        };
        (start..=self.read_end + MAX_GAP_BYTES).contains(&range.start)
            && self.ranges.contains_range(range)
    }

    fn is_overtaken(&self, range: &Range<u64>) -> bool {
        self.is_open
            && self.expects_overtaken_reads()
            && self.ranges.contains_range(range)
            && range.end <= self.read_end
            && range.start + MAX_OVERTAKEN_BYTES >= self.read_end
    }

    fn expects_overtaken_reads(&self) -> bool {
        self.skipped_bytes > 0 || self.is_sparse || self.preload.is_reader_fast
    }

    fn record_read(&mut self, range: &Range<u64>) {
        let divisor = if self.is_overtaken(range) { 1 } else { SKIP_DECAY_DIVISOR };
        let is_in_order = range.start <= self.read_end;
        let length = if is_in_order { range.end - range.start } else { 0 };
        self.skipped_bytes = self.skipped_bytes.saturating_sub(length / divisor);
        self.read_end = self.read_end.max(range.end);
        self.record_wait();
    }

    fn record_wait(&mut self) {
        self.preload.record_wait(self.buffer.range.end < self.read_end, BootTime::now());
    }

    fn needs_bytes(&self) -> bool {
        let limit = self.get_buffer_limit();
        !self.has_all_bytes()
            && self.get_position()
                < self.get_window_end().min(self.read_end + MAX_LEAD_FACTOR * limit)
            && self.buffer.count_bytes_after(self.read_end) < limit
    }

    /// Frees the bytes well before `offset` and before each unfinished read.
    fn remove_passed_pieces(&mut self, offset: u64) {
        // The kernel's concurrent reads can arrive out of order.
        let offset = self.pending_starts.iter().copied().fold(offset, u64::min);
        let kept_bytes = match self.expects_overtaken_reads() {
            true => MAX_SKIPPED_BYTES.min(2 * self.get_buffer_limit()),
            false => MAX_GAP_BYTES.min(self.get_buffer_limit()),
        };
        self.buffer.remove_pieces_before(offset.saturating_sub(kept_bytes));
    }

    /// A scan that skips cached bytes can be far ahead of the stream, and does not need those.
    fn append_batch(&mut self, batch: Vec<Bytes>) {
        for piece in batch {
            let start = self.ranges.find_next_offset(self.buffer.range.end);
            self.buffer
                .push_piece(start.expect("the stream has only the ranges of the run"), piece);
        }
        self.record_wait();
        self.remove_passed_pieces(self.read_end.saturating_sub(self.get_buffer_limit()));
    }
}

/// Dropping it, and its last [`RunRead`], stops the fetch.
pub(super) struct RunStream {
    state: watch::Sender<State>,
    _task: AbortOnDropHandle<()>,
}

impl RunStream {
    pub fn start(version: &Arc<PinnedVersion>) -> Arc<Self> {
        Self::from_state(version, State::new(version.entry.size))
    }

    /// Starts to fetch `holes`, which are in the file, for a reader that has reached `offset`.
    pub fn start_sparse(
        version: &Arc<PinnedVersion>,
        holes: SparseRanges,
        offset: u64,
        window: Window,
    ) -> Arc<Self> {
        let mut state = State { ranges: holes, is_sparse: true, window, ..State::default() };
        state.open_stream(offset);
        Self::from_state(version, state)
    }

    fn from_state(version: &Arc<PinnedVersion>, state: State) -> Arc<Self> {
        let state = watch::Sender::new(state);
        let task = tokio::spawn(run_streams(version.clone(), state.clone()));
        Arc::new(Self { state, _task: AbortOnDropHandle::new(task) })
    }

    pub fn get_read_end(&self) -> u64 {
        self.state.borrow().read_end
    }

    /// Returns whether the start of `range` is buffered, or follows the furthest read closely.
    pub fn is_near(&self, range: &Range<u64>) -> bool {
        self.state.borrow().is_near(range)
    }

    /// Returns whether a read of `range` would belong to this run.
    pub fn expects_read(&self, range: &Range<u64>) -> bool {
        let state = self.state.borrow();
        state.is_near(range)
            || state.is_overtaken(range)
            || state.count_skipped_bytes(range).is_some()
    }

    /// Returns the offset at which the read of `range` counts as starting, if it may skip to there.
    pub fn skip_to_read(&self, range: &Range<u64>) -> Option<u64> {
        let mut start = None;
        self.state.send_if_modified(|state| {
            start = state.skip_to_read(range);
            false
        });
        start
    }

    /// Returns whether later reads of the run have just overtaken that of `range`.
    pub fn is_overtaken(&self, range: &Range<u64>) -> bool {
        self.state.borrow().is_overtaken(range)
    }

    /// Starts the read of `range`, and extends the read-ahead to `window`. The stream is new, or
    /// [expects](Self::expects_read) it.
    pub fn start_read(self: &Arc<Self>, range: Range<u64>, window: Window) -> RunRead {
        let mut failure_count = 0;
        self.state.send_if_modified(|state| {
            let was_open = state.is_open;
            if !was_open {
                state.open_stream(range.start);
            }
            let old_ahead_bytes = state.get_window_end().saturating_sub(range.end);
            state.record_read(&range);
            state.window.end = state.window.end.max(window.end).max(range.end);
            state.window.speculative_end = state.window.speculative_end.max(window.speculative_end);
            state.window.max_speculative_end =
                state.window.max_speculative_end.max(window.max_speculative_end);
            // A slow reader takes long to empty the buffer, and its read-ahead must grow meanwhile.
            let is_grown = (state.get_window_end() - range.end) / 2 > old_ahead_bytes;
            state.pending_starts.push(range.start);
            failure_count = state.failure.0;
            // The task is woken for a whole batch, unless the read waits for it.
            let limit = state.get_buffer_limit();
            let buffered_bytes = state.buffer.count_bytes_after(state.read_end);
            let is_low = buffered_bytes + limit.min(MAX_BUFFERED_BYTES) / 2 < limit;
            !was_open || is_grown || (is_low && state.needs_bytes())
        });
        RunRead { run: self.clone(), range, failure_count }
    }
}

/// One read, whose bytes stay in the buffer until it is dropped.
pub(super) struct RunRead {
    run: Arc<RunStream>,
    range: Range<u64>,
    failure_count: u64,
}

impl RunRead {
    /// Returns the bytes if they have arrived.
    pub fn get_pieces(&self) -> Option<Vec<Bytes>> {
        self.run.state.borrow().buffer.get_pieces(&self.range)
    }

    /// Returns `None` if the run is short, or the stream has passed the bytes.
    pub async fn wait_for_pieces(&self) -> Result<Option<Vec<Bytes>>> {
        let mut states = self.run.state.subscribe();
        let State { opened_offset, is_sparse, .. } = *states.borrow();
        if !is_sparse
            && opened_offset > MAX_GAP_BYTES
            && self.range.end < opened_offset + MIN_AWAITED_RUN_BYTES
        {
            return Ok(None);
        }
        let has_failed = |state: &State| state.failure.0 != self.failure_count;
        let has_ended = |it: &State| has_failed(it) || it.buffer.range.end >= self.range.end;
        let state = states.wait_for(has_ended).await.expect("`run` has a sender");
        match state.failure.1.clone().filter(|_| has_failed(&state)) {
            Some(error) => Err(error),
            None => Ok(state.buffer.get_pieces(&self.range)),
        }
    }
}

impl Drop for RunRead {
    fn drop(&mut self) {
        self.run.state.send_if_modified(|state| {
            let index = state.pending_starts.iter().position(|&start| start == self.range.start);
            state.pending_starts.swap_remove(index.expect("the read was added"));
            state.remove_passed_pieces(self.range.start);
            false
        });
    }
}

async fn run_streams(version: Arc<PinnedVersion>, state: watch::Sender<State>) {
    loop {
        let _ = state.subscribe().wait_for(|state| state.is_open).await;
        if let Err(error) = fill_buffer(&version, &state).await {
            state.send_modify(|state| {
                (state.is_open, state.failure) = (false, (state.failure.0 + 1, Some(error)));
                state.buffer.remove_pieces_before(u64::MAX);
            });
        }
    }
}

/// Returns once the reader is idle, with the stream closed.
async fn fill_buffer(version: &Arc<PinnedVersion>, state: &watch::Sender<State>) -> Result<()> {
    let (_count_guard, mut changes) = (StreamCountGuard::new(), state.subscribe());
    let ranges = {
        let state = changes.borrow();
        Vec::from_iter(state.ranges.iter_parts(state.buffer.range.end..u64::MAX))
    };
    let mut stream = ReadStream::new(version.clone(), ranges, None);
    loop {
        let (position, window_end, read_end, needs_bytes) = {
            let state = changes.borrow_and_update();
            (state.get_position(), state.get_window_end(), state.read_end, state.needs_bytes())
        };
        let block_length = BLOCK_BYTES as u64;
        let block_count = window_end.div_ceil(block_length).saturating_sub(position / block_length);
        stream.limit_read_ahead(block_count);
        if needs_bytes {
            let Window { speculative_end, max_speculative_end, .. } = state.borrow().window;
            // A new wait restarts the stream's timeout, so the number of intervals is bounded.
            let batch = match speculative_end < max_speculative_end {
                true => timeout(SPECULATION_INTERVAL, stream.next_batch()).await.ok(),
                false => Some(stream.next_batch().await),
            };
            let Some(batch) = batch.transpose()? else {
                state.send_modify(State::extend_speculation);
                continue;
            };
            state.send_modify(|state| state.append_batch(batch));
            continue;
        }
        stream.start_fetching().await?;
        let close_if_idle = |state: &mut State| {
            let is_idle = state.read_end == read_end && state.pending_starts.is_empty();
            if is_idle {
                (state.is_open, state.has_paused) = (false, true);
                state.buffer.remove_pieces_before(u64::MAX);
            }
            is_idle
        };
        let idle_timeout = state.borrow().get_idle_timeout();
        if timeout(idle_timeout, changes.changed()).await.is_err()
            && state.send_if_modified(close_if_idle)
        {
            return Ok(());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn speculative_read_ahead_grows_up_to_its_limit_while_the_stream_waits() {
        let window = Window { max_speculative_end: 60_000_000, ..Window::default() };
        let mut state = State { window, ..State::default() };
        let ends = [(); 4].map(|()| {
            state.extend_speculation();
            state.get_window_end()
        });
        assert_eq!(ends, [25_000_000, 50_000_000, 60_000_000, 60_000_000]);
    }

    #[test]
    fn speculative_read_ahead_has_a_short_timeout_and_does_not_outlast_a_pause() {
        let mut state = State {
            window: Window { end: 5, speculative_end: 90, max_speculative_end: 90 },
            ..State::default()
        };
        assert_eq!(
            (state.get_window_end(), state.get_idle_timeout()),
            (90, IDLE_SPECULATION_TIMEOUT)
        );
        state.has_paused = true;
        assert_eq!((state.get_window_end(), state.get_idle_timeout()), (5, IDLE_STREAM_TIMEOUT));
    }

    #[test]
    fn swapped_reads_stay_in_their_run_and_strided_ones_leave_it() {
        let count_reads_in_run = |indexes: &mut dyn Iterator<Item = u64>| {
            let mut state = State { is_open: true, ..State::new(1 << 30) };
            let is_in_run = |index: &u64| {
                let range = index << 20..(index + 1) << 20;
                let is_in_run = state.is_overtaken(&range) || state.skip_to_read(&range).is_some();
                state.record_read(&range);
                is_in_run
            };
            indexes.take_while(is_in_run).count()
        };
        let order = [0, 2, 3, 5, 6, 7, 1, 4];
        assert_eq!(
            count_reads_in_run(&mut (0..800).map(|n| n / 8 * 8 + order[n as usize % 8])),
            800
        );
        assert_eq!(count_reads_in_run(&mut (0..800).step_by(2)), 5);
    }

    #[test]
    fn buffer_keeps_no_gap_that_a_waiting_read_has_skipped() {
        let range = 50 << 20..(50 << 20) + 4096;
        let mut state =
            State { read_end: range.end, pending_starts: vec![range.start], ..State::new(1 << 30) };
        for value in 0..52 {
            state.append_batch(vec![vec![value; 1 << 20].into()]);
            assert!(state.buffer.pieces.len() <= 5, "{:?} is buffered", state.buffer.range);
        }
        assert_eq!(state.buffer.get_pieces(&range).unwrap().concat(), [50; 4096]);
    }

    #[test]
    fn loaded_bytes_leave_the_buffer_and_the_lead_is_bounded() {
        let window = Window { end: 1 << 30, ..Window::default() };
        let mut state = State { window, ..State::new(1 << 30) };
        state.preload.is_reader_fast = true;
        let fill_buffer = |state: &mut State| {
            while state.needs_bytes() {
                state.append_batch(vec![vec![0; 1 << 20].into()]);
            }
            state.buffer.range.end >> 20
        };
        let ends = [0, 10, 20, 30, 40].map(|loaded_mib| {
            for start in (0..loaded_mib).map(|index| index << 20) {
                state.buffer.take_pieces(&(start..start + (1 << 20)));
            }
            fill_buffer(&mut state)
        });
        assert_eq!(ends, [16, 26, 36, 46, 48]);
    }

    #[test]
    fn sparse_run_serves_and_counts_only_its_holes() {
        let build_block = |index: u64| index << 22..(index << 22) + BLOCK_BYTES as u64;
        let ranges = SparseRanges::from_iter((1..200).map(build_block));
        let window = Window { end: 1 << 30, ..Window::default() };
        let mut state = State { ranges, is_sparse: true, window, ..State::default() };
        state.open_stream(0);
        state.append_batch(Vec::from_iter((1..4).map(|value| vec![value; BLOCK_BYTES].into())));
        assert_eq!(state.get_position(), 3 * BLOCK_BYTES as u64);
        assert_eq!(state.buffer.get_pieces(&build_block(2)).unwrap().concat(), [2; BLOCK_BYTES]);
        let Range { start, end } = build_block(2);
        for range in [start - 1..end, start..end + 1, end..end + 1, start..build_block(3).end] {
            assert_eq!((state.buffer.get_pieces(&range), state.skip_to_read(&range)), (None, None));
        }
        let starts = [2, 60, 70].map(|index| state.skip_to_read(&build_block(index)));
        assert_eq!(starts, [Some(0), Some(0), None]);
    }
}
