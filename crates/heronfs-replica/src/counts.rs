//! The per-chunk sum of bitmaps.

use heronfs_proto::ChunkBitmap;

/// Counts saturate at this value.
pub(crate) const MAX_COUNT: u8 = 8;

/// The copy count of each chunk of a segment. Element `i` has the chunks with more than `i` copies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct CopyCounts([ChunkBitmap; MAX_COUNT as usize]);

impl CopyCounts {
    /// Adds one copy of each of `chunks`.
    pub fn add(&mut self, chunks: ChunkBitmap) {
        for index in (1..self.0.len()).rev() {
            self.0[index] |= self.0[index - 1] & chunks;
        }
        self.0[0] |= chunks;
    }

    /// Returns the chunks with at least `count` copies; none if `count` exceeds [`MAX_COUNT`].
    pub fn select_at_least(&self, count: u8) -> ChunkBitmap {
        match count.checked_sub(1) {
            None => ChunkBitmap::MAX,
            Some(index) => self.0.get(usize::from(index)).copied().unwrap_or(0),
        }
    }

    /// Returns the chunks with fewer than `count` copies.
    pub fn select_below(&self, count: u8) -> ChunkBitmap {
        !self.select_at_least(count)
    }
}

impl FromIterator<ChunkBitmap> for CopyCounts {
    fn from_iter<I: IntoIterator<Item = ChunkBitmap>>(bitmaps: I) -> Self {
        let mut counts = Self::default();
        bitmaps.into_iter().for_each(|chunks| counts.add(chunks));
        counts
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn thresholds_match_a_plain_count(
            bitmaps in proptest::collection::vec(any::<u64>(), 0..20),
            threshold in 0..=MAX_COUNT,
            bit in 0..64u32,
        ) {
            let counts: CopyCounts = bitmaps.iter().copied().collect();
            let copy_count = bitmaps.iter().filter(|bitmap| *bitmap >> bit & 1 == 1).count();
            let is_selected = counts.select_at_least(threshold) >> bit & 1 == 1;
            prop_assert_eq!(is_selected, copy_count >= threshold.into());
        }
    }
}
