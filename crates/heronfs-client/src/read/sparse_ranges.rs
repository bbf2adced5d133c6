//! The parts of a file that a run fetches.

use std::ops::Range;

use heronfs_proto::BLOCK_BYTES;

/// A disk reads a gap of this length in the time of a seek.
const MAX_MERGED_GAP_BYTES: u64 = 1 << 20;

/// Ascending ranges of whole blocks, each of which is worth a seek.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SparseRanges(Vec<Range<u64>>);

impl SparseRanges {
    /// Adds the blocks of `range`, and the gap before it unless that is long.
    pub fn push_range(&mut self, range: Range<u64>) {
        const BLOCK_LENGTH: u64 = BLOCK_BYTES as u64;
        let end = range.end.checked_next_multiple_of(BLOCK_LENGTH).unwrap_or(u64::MAX);
        match self.0.last_mut() {
            _ if range.is_empty() => {}
            Some(last) if range.start.saturating_sub(last.end) <= MAX_MERGED_GAP_BYTES => {
                last.end = last.end.max(end)
            }
            _ => self.0.push(range.start / BLOCK_LENGTH * BLOCK_LENGTH..end),
        }
    }

    /// Returns the ranges in ascending order.
    pub fn as_slice(&self) -> &[Range<u64>] {
        &self.0
    }

    /// Returns the parts that are within `bounds`.
    pub(super) fn select_ranges(&self, bounds: Range<u64>) -> Self {
        Self(self.iter_parts(bounds).collect())
    }

    pub(super) fn get_end(&self) -> u64 {
        self.0.last().map_or(0, |range| range.end)
    }

    pub(super) fn contains_range(&self, range: &Range<u64>) -> bool {
        self.iter_parts(range.clone()).next().as_ref() == Some(range)
    }

    /// Returns the first offset from `offset` on that is in a range.
    pub(super) fn find_next_offset(&self, offset: u64) -> Option<u64> {
        self.iter_parts(offset..u64::MAX).next().map(|range| range.start)
    }

    pub(super) fn count_bytes(&self, bounds: Range<u64>) -> u64 {
        self.iter_parts(bounds).map(|range| range.end - range.start).sum()
    }

    pub(super) fn iter_parts(&self, bounds: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        let first_index = self.0.partition_point(|range| range.end <= bounds.start);
        (self.0[first_index..].iter())
            .map(move |range| range.start.max(bounds.start)..range.end.min(bounds.end))
            .take_while(|part| !part.is_empty())
    }
}

impl FromIterator<Range<u64>> for SparseRanges {
    fn from_iter<I: IntoIterator<Item = Range<u64>>>(ranges: I) -> Self {
        let mut result = Self::default();
        ranges.into_iter().for_each(|range| result.push_range(range));
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KIB: u64 = 1 << 10;

    #[test]
    fn ranges_cover_whole_blocks_and_short_gaps() {
        let to_bytes = |range: Range<u64>| range.start * KIB..range.end * KIB;
        let ranges = SparseRanges::from_iter([68..72, 1000..1004, 4100..4104].map(to_bytes));
        assert_eq!(ranges.as_slice(), [64..1024, 4096..4160].map(to_bytes));
        let is_contained = |range| ranges.contains_range(&to_bytes(range));
        let results = [64..1024, 60..70, 1020..1028, 1020..4100, 4156..4160].map(is_contained);
        assert_eq!(results, [true, false, false, false, true]);
        assert_eq!(ranges.count_bytes(to_bytes(1000..4100)), 28 * KIB);
        let offsets = [100, 1024, 4160].map(|offset| ranges.find_next_offset(offset * KIB));
        assert_eq!(offsets, [Some(100 * KIB), Some(4096 * KIB), None]);
    }
}
