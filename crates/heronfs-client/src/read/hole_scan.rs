//! Recognizes a sequential reader that takes most bytes from its own cache, as the kernel does for the
//! mount after it has evicted scattered pages. Only the *holes* of that cache are read here, one at a time.
//!
//! A seek for each hole can take many times as long as the whole file takes on the link. Each hole therefore
//! earns the bytes that the link carries during its seek, and pays for the gap before it. While that
//! credit lasts, the holes are one run, and the credit is its read-ahead.

use std::ops::Range;

use super::access_pattern::AccessPattern;

/// A scan has had this many holes in ascending order.
const MIN_HOLE_COUNT: u32 = 4;
/// A hole earns this many seeks, because the read must beat the link although the estimate is noisy.
const SEEKS_PER_HOLE: u64 = 2;
/// The credit is at most that of this many holes, which bounds the bytes that a scan streams in vain.
const MAX_CREDIT_HOLES: u64 = 8;
/// The kernel requests the holes of one of its reads concurrently, so they can arrive in any order.
const MAX_OVERTAKEN_BYTES: u64 = 2 << 20;

/// What a read is to a [`HoleScan`].
#[derive(Debug, PartialEq, Eq)]
pub(super) enum HoleRead {
    /// It is no part of a scan, or continues the previous read.
    Other,
    /// It continues the scan from `start`, which permits a read-ahead of `ahead_bytes`.
    Next { start: u64, ahead_bytes: u64 },
    /// A later hole of the scan has arrived before it.
    Overtaken,
}

#[derive(Default)]
pub(super) struct HoleScan {
    /// The end of the furthest read, and the number of holes since the credit last ran out.
    end: u64,
    hole_count: u32,
    credit_bytes: u64,
}

impl HoleScan {
    /// Records a read of `range`, before which the caller may have `cached_bytes`. `pattern` has the
    /// earlier reads. `get_seek_bytes` returns the bytes that the link carries while one hole is fetched.
    pub fn record_read(
        &mut self,
        range: &Range<u64>,
        cached_bytes: u64,
        pattern: &AccessPattern,
        get_seek_bytes: impl FnOnce() -> u64,
    ) -> HoleRead {
        if (range.start..=range.start + MAX_OVERTAKEN_BYTES).contains(&self.end) {
            let is_overtaken = range.end <= self.end && self.hole_count >= MIN_HOLE_COUNT;
            self.end = self.end.max(range.end);
            return if is_overtaken { HoleRead::Overtaken } else { HoleRead::Other };
        }
        let start = std::mem::replace(&mut self.end, range.end);
        // The records of a strided read are predicted exactly.
        let is_cached = |&gap_bytes: &u64| gap_bytes <= cached_bytes && !pattern.is_strided();
        let gap_bytes = range.start.checked_sub(start).filter(is_cached);
        let credit_bytes = gap_bytes.and_then(|gap_bytes| {
            let hole_bytes = get_seek_bytes() * SEEKS_PER_HOLE;
            let credit_bytes = (self.credit_bytes + hole_bytes).checked_sub(gap_bytes)?;
            // Holes that the stream has fetched ahead say nothing of a seek, but shorten its estimate.
            Some(credit_bytes.min(self.credit_bytes.max(hole_bytes * MAX_CREDIT_HOLES)))
        });
        self.hole_count = credit_bytes.map_or(0, |_| self.hole_count.saturating_add(1));
        self.credit_bytes = credit_bytes.unwrap_or(0);
        match self.hole_count >= MIN_HOLE_COUNT {
            true => HoleRead::Next { start, ahead_bytes: self.credit_bytes },
            false => HoleRead::Other,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    /// Reads one page at each of `offsets`, in MiB, with seeks of 4 MiB.
    fn replay_holes(offsets: &[u64], is_cached: bool) -> Vec<HoleRead> {
        let (mut scan, mut pattern) = (HoleScan::default(), AccessPattern::default());
        let read_page = |offset: &u64| {
            let range = offset * MIB..offset * MIB + 4096;
            let cached_bytes = range.start * u64::from(is_cached);
            let read = scan.record_read(&range, cached_bytes, &pattern, || 4 * MIB);
            match read {
                HoleRead::Other => pattern.record_read(range, 0),
                HoleRead::Next { start, .. } => pattern.record_read(start..range.end, 0),
                HoleRead::Overtaken => None,
            };
            read
        };
        offsets.iter().map(read_page).collect()
    }

    fn count_streamed_holes(offsets: &[u64], is_cached: bool) -> usize {
        replay_holes(offsets, is_cached).iter().filter(|it| **it != HoleRead::Other).count()
    }

    #[test]
    fn only_irregular_ascending_holes_that_are_close_continue_a_scan() {
        assert_eq!(count_streamed_holes(&[1, 4, 5, 7, 20, 21], true), 3);
        assert_eq!(count_streamed_holes(&[1, 4, 5, 7, 20, 21], false), 0);
        assert_eq!(count_streamed_holes(&[1, 4, 5, 2, 3, 6], true), 0);
        assert_eq!(count_streamed_holes(&[2, 4, 6, 8, 10, 12], true), 0);
        assert_eq!(count_streamed_holes(&[9, 20, 26, 40, 47, 60], true), 0);
    }

    #[test]
    fn swapped_holes_and_one_long_gap_do_not_end_a_scan() {
        let reads = replay_holes(&[1, 3, 2, 5, 7, 9, 8, 11, 45, 46, 200, 201], true);
        assert_eq!(reads[6], HoleRead::Overtaken);
        let is_next = |read: &HoleRead| matches!(read, HoleRead::Next { .. });
        let indexes = Vec::from_iter((0..reads.len()).filter(|&index| is_next(&reads[index])));
        assert_eq!(indexes, [4, 5, 7, 8, 9]);
    }

    #[test]
    fn read_ahead_of_a_scan_is_bounded_by_the_cost_of_a_few_seeks() {
        let reads = replay_holes(&Vec::from_iter((1..100).filter(|&offset| offset != 3)), true);
        assert_eq!(reads[97], HoleRead::Next { start: 98 * MIB + 4096, ahead_bytes: 64 * MIB });
    }
}
