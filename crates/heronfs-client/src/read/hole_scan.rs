//! Recognizes a sequential reader that takes most bytes from its own cache, as the kernel does for the
//! mount after it has evicted scattered pages. Only the *holes* of that cache are read here, one at a time.
//!
//! A seek for each hole can take many times as long as the whole file takes on the link. So after a gap
//! the caller lists its holes. If the gap has none, the reader has probably passed it, and a run fetches
//! the later ones concurrently (`journal/mount-reads.md`).

use std::ops::Range;

use heronfs_exchange::MAX_READ_AHEAD_BLOCKS;
use heronfs_proto::BLOCK_BYTES;

use super::{File, SparseRanges};

/// The kernel requests the holes of one of its reads concurrently, so they can arrive in any order.
const MAX_OVERTAKEN_BYTES: u64 = 2 << 20;
/// A query covers at most this much of its gap, and the longest read-ahead.
const MAX_QUERIED_GAP_BYTES: u64 = 256 << 20;
const MAX_QUERIED_AHEAD_BYTES: u64 = MAX_READ_AHEAD_BLOCKS * BLOCK_BYTES as u64;
/// Each query that shows no scan doubles the number of gaps until the next one, up to this.
const MAX_BACKOFF_COUNT: u32 = 1024;

/// A request for the holes of the caller's cache, which [`File::finish_hole_query`] must answer.
#[derive(Debug, PartialEq, Eq)]
pub struct HoleQuery {
    /// The part of the file whose holes are needed.
    pub range: Range<u64>,
    /// A hole in this part of `range` shows that the reader is no scan, so later ones need not be listed.
    pub checked_range: Range<u64>,
    /// The bytes between two reads.
    gap: Range<u64>,
}

#[derive(Default)]
pub(super) struct HoleScan {
    /// The end of the latest read, or of one that has overtaken it.
    end: u64,
    is_query_running: bool,
    /// The gaps that get no query, and their number after the next query that shows no scan.
    skipped_count: u32,
    backoff_count: u32,
}

impl HoleScan {
    pub fn record_read(&mut self, range: &Range<u64>) {
        let is_overtaken = (range.start..=range.start + MAX_OVERTAKEN_BYTES).contains(&self.end);
        self.end = if is_overtaken { self.end.max(range.end) } else { range.end };
    }

    /// Precedes a read at `offset` that continues no run, in a file of `size`.
    pub fn start_query(&mut self, offset: u64, cached_bytes: u64, size: u64) -> Option<HoleQuery> {
        let gap = self.end..offset;
        let is_gap_cached = !gap.is_empty() && offset - gap.start <= cached_bytes;
        if !is_gap_cached || self.is_query_running || offset + MAX_OVERTAKEN_BYTES >= size {
            return None;
        }
        if self.skipped_count > 0 {
            self.skipped_count -= 1;
            return None;
        }
        self.is_query_running = true;
        let start = gap.start.max(offset.saturating_sub(MAX_QUERIED_GAP_BYTES));
        // The blocks at both ends of the gap can have pages of its two reads.
        let block_length = BLOCK_BYTES as u64;
        let margin = MAX_OVERTAKEN_BYTES.min((offset - gap.start) / 2).max(block_length);
        let checked_range = start.next_multiple_of(block_length)..offset.saturating_sub(margin);
        let range = start..size.min(offset + MAX_QUERIED_AHEAD_BYTES);
        Some(HoleQuery { range, checked_range, gap })
    }

    /// Returns the bytes that the reader has passed since the start of the gap, if it is sequential.
    pub fn finish_query(
        &mut self,
        HoleQuery { checked_range, gap, .. }: &HoleQuery,
        holes: Option<&SparseRanges>,
    ) -> Option<Range<u64>> {
        let is_scan = self.end > gap.end
            && holes.is_some_and(|it| it.count_bytes(checked_range.clone()) == 0);
        self.is_query_running = false;
        (self.skipped_count, self.backoff_count) = match is_scan {
            true => (0, 0),
            false => (self.backoff_count, (2 * self.backoff_count).clamp(1, MAX_BACKOFF_COUNT)),
        };
        is_scan.then_some(gap.start..self.end)
    }
}

impl File {
    /// Precedes [`Self::read_missing_pieces`] for `range`, before which the caller's cache may have
    /// `cached_bytes`. Returns a query if that read may belong to a scan of a partly cached file.
    pub fn start_hole_query(&self, range: &Range<u64>, cached_bytes: u64) -> Option<HoleQuery> {
        self.read_ahead.lock().start_hole_query(range, cached_bytes, self.entry().size)
    }

    /// Answers `query` with the `holes` in its range, unless they are unknown. They may be incomplete
    /// or outdated, because they only select what is fetched ahead.
    pub fn finish_hole_query(&self, query: HoleQuery, holes: Option<SparseRanges>) {
        self.read_ahead.lock().finish_hole_query(self.pinned_version(), &query, holes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    /// Reads one page at each of `offsets`, in MiB, of a file that has a hole at every multiple of 4 MiB.
    /// Returns the result of each query.
    fn replay_reads(offsets: impl IntoIterator<Item = u64>, is_cached: bool) -> Vec<bool> {
        let mut scan = HoleScan::default();
        let build_page = |offset| offset * MIB..offset * MIB + 4096;
        let read_page = |offset| {
            let range = build_page(offset);
            let query = scan.start_query(range.start, range.start * u64::from(is_cached), 1 << 30);
            scan.record_read(&range);
            let holes = (4..1024).step_by(4).map(build_page);
            let holes =
                holes.filter(|it| query.as_ref().is_some_and(|q| q.range.start <= it.start));
            let holes = SparseRanges::from_iter(holes);
            Some(scan.finish_query(&query?, Some(&holes)).is_some())
        };
        offsets.into_iter().filter_map(read_page).collect()
    }

    #[test]
    fn only_a_read_of_the_next_hole_is_a_scan() {
        assert_eq!(replay_reads([4], true), [true]);
        assert_eq!(replay_reads([400, 404], true), [false, true]);
        assert_eq!(replay_reads([400, 200, 208], true), [false, false]);
        assert_eq!(replay_reads([4, 8], false), [false; 0]);
    }

    #[test]
    fn random_reads_make_few_queries() {
        let offsets = (0..2000).map(|index| [40, 800][index % 2]);
        assert_eq!(replay_reads(offsets, true), [false; 11]);
    }
}
