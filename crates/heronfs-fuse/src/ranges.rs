//! Arithmetic on ranges of file offsets.

use std::ops::Range;

/// Returns the common part of two ranges that overlap.
pub(crate) fn intersect_ranges(first: &Range<u64>, second: &Range<u64>) -> Range<u64> {
    first.start.max(second.start)..first.end.min(second.end)
}

/// Returns the indexes of `range` in a buffer that starts at the file offset `buffer_start`.
pub(crate) fn locate_range(range: &Range<u64>, buffer_start: u64) -> Range<usize> {
    (range.start - buffer_start) as usize..(range.end - buffer_start) as usize
}
