//! Predicts the next reads of a file from the previous ones: sequential runs and constant strides.

use std::collections::VecDeque;
use std::ops::Range;

/// The number of interleaved sequential runs that a file follows.
pub(super) const MAX_RUNS: usize = 4;
/// The read-ahead is at least this many times the bytes that the run has read.
pub(super) const GROWTH_FACTOR: u64 = 4;
/// The factor is the run's length in these units if that is more. A fast link needs the holders of many
/// chunks at once, and each round of growth costs the time of a disk read.
const GROWTH_UNIT_BYTES: u64 = 1 << 20;
/// The read-ahead is extended each time one in this many of its bytes has been read. Extending it
/// at each small read would fetch with as many small requests.
const REFILL_DIVISOR: u64 = 8;
/// Concurrent files share the cache, so the read-ahead in effect can be as short as twice this.
const MAX_REFILL_BYTES: u64 = 512 << 10;
/// A read continues a run if it is within this many of its own lengths of the run's end, because
/// the kernel reads the pages of a mapping concurrently.
const MAX_GAP_FACTOR: u64 = 4;
/// A longer gap costs more to fetch than to skip.
pub(super) const MAX_GAP_BYTES: u64 = 256 << 10;
/// A read of this size at the start of a file begins a run at once. Smaller ones may be of a header.
const MIN_STREAMING_READ_BYTES: u64 = 512 << 10;
/// One `read` in the middle of a file makes the kernel send up to this many requests of its length, if it
/// exceeds one request or follows a cached page. They do not show that the program will continue.
pub(super) const KERNEL_REQUEST_COUNT: u64 = 3;
/// Strides that differ by no more than this are equal: formats put metadata between their records.
const STRIDE_TOLERANCE_BYTES: u64 = 8 << 10;
/// The bounds on the records that are fetched ahead of a strided reader.
pub(super) const MAX_PREDICTED_RECORDS: usize = 16;
const MAX_PREDICTED_BYTES: u64 = 16 << 20;

/// What to fetch after a read.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Prediction {
    /// The run continues with this range.
    Run(Range<u64>),
    /// Records of a strided read that were not predicted before.
    Records(Vec<Range<u64>>),
}

#[derive(Default)]
struct Run {
    range: Range<u64>,
    read_count: u64,
    /// The length of the first reads, which can be the caller's own read-ahead.
    ignored_bytes: u64,
    /// The read-ahead is next extended when the run reaches this offset.
    refill_offset: u64,
}

/// The distance between the starts of consecutive runs, each of which is one record.
#[derive(Default)]
struct Stride {
    distance: i64,
    repeat_count: u64,
    /// The number of records after the current one that have been predicted.
    predicted_count: u64,
}

#[derive(Default)]
pub(super) struct AccessPattern {
    /// The most recently used run is last.
    runs: VecDeque<Run>,
    /// The length at which an earlier run ended. Read-ahead stops there until a run passes it.
    expected_run_bytes: u64,
    stride: Stride,
}

impl AccessPattern {
    /// Returns the index of the run that a read of `range` continues.
    pub fn find_run(&self, range: &Range<u64>) -> Option<usize> {
        let length = range.end.saturating_sub(range.start);
        let max_gap = length.saturating_mul(MAX_GAP_FACTOR).min(MAX_GAP_BYTES);
        self.runs.iter().position(|run| run.range.end.abs_diff(range.start) <= max_gap)
    }

    /// The first `ignored_count` reads of a run in the middle of the file start no read-ahead, unless
    /// an earlier run was longer.
    pub fn record_read(&mut self, range: Range<u64>, ignored_count: u64) -> Option<Prediction> {
        match self.find_run(&range).and_then(|index| self.runs.remove(index)) {
            Some(run) => self.continue_run(run, range.end, ignored_count),
            None if range.start == 0 && range.end >= MIN_STREAMING_READ_BYTES => {
                self.runs.drain(..self.runs.len().saturating_sub(MAX_RUNS - 1));
                self.continue_run(Run::default(), range.end, 0)
            }
            None => self.start_run(range),
        }
    }

    fn continue_run(&mut self, mut run: Run, end: u64, ignored_count: u64) -> Option<Prediction> {
        (run.range.end, run.read_count) = (run.range.end.max(end), run.read_count + 1);
        // Concurrent reads can arrive out of order, and then the earlier one joins two runs.
        while let Some(index) = self.runs.iter().position(|next| next.range.start == run.range.end)
            && let Some(next) = self.runs.remove(index)
        {
            run.range.end = next.range.end;
        }
        let Range { start, end } = run.range;
        if run.read_count <= ignored_count && start > MAX_GAP_BYTES {
            run.ignored_bytes = end - start;
        }
        let scale_length =
            |length: u64| length.saturating_mul(GROWTH_FACTOR.max(length / GROWTH_UNIT_BYTES));
        let ahead_bytes = match self.expected_run_bytes.checked_sub(end - start) {
            Some(remaining_bytes) => remaining_bytes.min(scale_length(end - start)),
            None => scale_length(end - start - self.expected_run_bytes.max(run.ignored_bytes)),
        };
        let is_due = ahead_bytes > 0 && end >= run.refill_offset;
        if is_due {
            run.refill_offset = end + (ahead_bytes / REFILL_DIVISOR).min(MAX_REFILL_BYTES);
        }
        self.runs.push_back(run);
        is_due.then(|| Prediction::Run(end..end.saturating_add(ahead_bytes)))
    }

    fn start_run(&mut self, range: Range<u64>) -> Option<Prediction> {
        let (start, previous) = (range.start, self.runs.back().map(|run| run.range.clone()));
        self.runs.push_back(Run { range, read_count: 1, ..Run::default() });
        if self.runs.len() > MAX_RUNS
            && let Some(ended) = self.runs.pop_front().filter(|run| run.read_count > 1)
        {
            self.expected_run_bytes = ended.range.end - ended.range.start;
        }
        self.predict_records(previous?, start)
    }

    fn predict_records(&mut self, previous: Range<u64>, start: u64) -> Option<Prediction> {
        let (distance, stride) = (start.checked_signed_diff(previous.start)?, &mut self.stride);
        if distance.abs_diff(stride.distance) > STRIDE_TOLERANCE_BYTES {
            *stride = Stride { distance, ..Stride::default() };
            return None;
        }
        let length = previous.end - previous.start;
        self.expected_run_bytes = length;
        stride.repeat_count += 1;
        let max_count = (MAX_PREDICTED_BYTES / length).min(MAX_PREDICTED_RECORDS as u64 - 1);
        let count = (2 * stride.repeat_count).min(max_count);
        let first = std::mem::replace(&mut stride.predicted_count, count).max(1);
        let starts = (first..=count).map_while(|n| start.checked_add_signed(distance * n as i64));
        Some(Prediction::Records(starts.map(|start| start..start + length).collect()))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    const PAGE_BYTES: u64 = 4096;
    const MIB: u64 = 1 << 20;

    /// Reads `length` bytes at each offset. Returns the number of reads that were not predicted,
    /// and the predicted bytes that were never read.
    fn replay_reads(offsets: impl IntoIterator<Item = u64>, length: u64) -> (usize, u64) {
        let list_pages = |range: Range<u64>| range.start / PAGE_BYTES..range.end / PAGE_BYTES;
        let (mut pattern, mut unread_pages) = (AccessPattern::default(), BTreeSet::new());
        let mut miss_count = 0;
        for range in offsets.into_iter().map(|offset| offset..offset + length) {
            let missing = list_pages(range.clone()).filter(|page| !unread_pages.remove(page));
            miss_count += missing.count().min(1);
            let ranges = match pattern.record_read(range, 0) {
                Some(Prediction::Run(range)) => vec![range],
                Some(Prediction::Records(ranges)) => ranges,
                None => Vec::new(),
            };
            unread_pages.extend(ranges.into_iter().flat_map(list_pages));
        }
        (miss_count, unread_pages.len() as u64 * PAGE_BYTES)
    }

    #[test]
    fn interleaved_sequential_runs_miss_twice_each() {
        let offsets =
            (0..300).map(|index| [0, 1000, 3000][index % 3] * MIB + index as u64 / 3 * PAGE_BYTES);
        assert_eq!(replay_reads(offsets, PAGE_BYTES).0, 6);
    }

    #[test]
    fn swapped_reads_continue_their_run() {
        let mut pattern = AccessPattern::default();
        let [.., prediction] =
            [0, 1, 3, 2, 4].map(|index| pattern.record_read(index * MIB..(index + 1) * MIB, 0));
        assert_eq!(prediction, Some(Prediction::Run(5 * MIB..30 * MIB)));
    }

    #[test]
    fn kernel_requests_for_one_read_start_a_read_ahead_only_at_the_start_of_the_file() {
        let list_ahead_mib = |start: u64| {
            let mut pattern = AccessPattern::default();
            [0, 1, 2, 3, 4].map(|index| {
                let range = (start + index) * MIB..(start + index + 1) * MIB;
                match pattern.record_read(range, KERNEL_REQUEST_COUNT) {
                    Some(Prediction::Run(range)) => (range.end - range.start) / MIB,
                    _ => 0,
                }
            })
        };
        assert_eq!(list_ahead_mib(50), [0, 0, 0, 4, 8]);
        assert_eq!(list_ahead_mib(0), [4, 8, 12, 16, 25]);
    }

    #[test]
    fn only_a_large_first_read_starts_the_read_ahead() {
        assert_eq!(replay_reads([0], MIB / 4), (1, 0));
        assert_eq!(replay_reads([0], MIB), (1, GROWTH_FACTOR * MIB));
    }

    #[test]
    fn constant_stride_is_followed_in_both_directions() {
        let offsets = Vec::from_iter((0..200).map(|index| index * 2 * MIB));
        assert_eq!(replay_reads(offsets.clone(), PAGE_BYTES), (3, 15 * PAGE_BYTES));
        assert_eq!(replay_reads(offsets.into_iter().rev(), PAGE_BYTES), (3, 0));
    }

    #[test]
    fn scattered_frames_waste_read_ahead_only_until_their_length_is_known() {
        let frame_offsets = (0..100u64).map(|frame| frame * frame * 20 * MIB);
        let offsets = frame_offsets.flat_map(|start| (0..16).map(move |n| start + n * MIB / 8));
        let (miss_count, unread_bytes) = replay_reads(offsets, MIB / 8);
        assert_eq!(miss_count, 200);
        assert!(unread_bytes <= MAX_RUNS as u64 * GROWTH_FACTOR * 2 * MIB, "{unread_bytes} bytes");
    }

    #[test]
    fn random_reads_predict_nothing() {
        assert_eq!(replay_reads((1..300).map(|n| n * n * MIB), PAGE_BYTES), (299, 0));
    }
}
