//! What a sharing reader has told another about a window of its bitmap of one blob.

use std::time::Duration;

use heronfs_proto::read::ADVERTISED_WORD_COUNT;

/// The shortest interval between `Have` messages sent without a block. Each costs both ends a wake-up
/// and a packet, whereas the one that is sent with every block is free.
pub(crate) const ADVERTISE_INTERVAL: Duration = Duration::from_millis(64);

/// Except for the first, a `Have` without a block needs this many new blocks, or this many
/// intervals. Slow links would otherwise spend more on these messages than on their blocks.
const MIN_NEW_BLOCKS: u32 = 32;
const MAX_WITHHELD_INTERVALS: u32 = 3;
/// The words of a subscription.
pub type Bitmap = [u64; ADVERTISED_WORD_COUNT as usize];

#[derive(Default)]
pub(crate) struct Subscription {
    first_word_index: u32,
    advertised: Bitmap,
    /// The intervals for which new blocks have been withheld.
    interval_count: u32,
}

impl Subscription {
    /// Starts the window at the word of the block `position`.
    pub fn move_window(&mut self, position: u32) {
        let Self { first_word_index, advertised, .. } = std::mem::take(self);
        self.first_word_index = position / u64::BITS;
        for (word, word_index) in self.advertised.iter_mut().zip(self.first_word_index..) {
            let old_index = word_index.wrapping_sub(first_word_index) as usize;
            *word = advertised.get(old_index).copied().unwrap_or(0);
        }
    }

    /// Returns the words that differ from those last returned, with their indexes. `read_bitmap`
    /// gets the index of the window's first word. `is_queue_empty` says that no block follows.
    pub fn take_changes(
        &mut self,
        is_queue_empty: bool,
        read_bitmap: impl FnOnce(u32) -> Bitmap,
    ) -> Vec<(u32, u64)> {
        let current = read_bitmap(self.first_word_index);
        let pairs = self.advertised.iter().zip(current);
        let new_count: u32 = pairs.map(|(old, new)| (new & !old).count_ones()).sum();
        self.interval_count += u32::from(new_count > 0);
        let is_due = self.advertised == Bitmap::default()
            || new_count >= MIN_NEW_BLOCKS
            || self.interval_count >= MAX_WITHHELD_INTERVALS;
        if is_queue_empty && !is_due {
            return Vec::new();
        }
        self.interval_count = 0;
        let pairs = std::mem::replace(&mut self.advertised, current).into_iter().zip(current);
        (self.first_word_index..)
            .zip(pairs)
            .filter_map(|(index, (old, new))| (old != new).then_some((index, new)))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn few_new_blocks_wait_for_a_block_or_for_some_intervals() {
        let mut subscription = Subscription::default();
        let mut take_changes = |is_queue_empty, word| {
            let bitmap = std::array::from_fn(|index| if index == 0 { word } else { 0 });
            subscription.take_changes(is_queue_empty, |_| bitmap)
        };
        assert_eq!(take_changes(true, 0b1), [(0, 0b1)]);
        assert_eq!(take_changes(true, 0b11), []);
        assert_eq!(take_changes(false, 0b11), [(0, 0b11)]);
        for _ in 1..MAX_WITHHELD_INTERVALS {
            assert_eq!(take_changes(true, 0b111), []);
        }
        assert_eq!(take_changes(true, 0b111), [(0, 0b111)]);
        assert_eq!(take_changes(true, u64::MAX), [(0, u64::MAX)]);
    }
}
