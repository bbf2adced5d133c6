//! What a sharing reader has told another about a window of its bitmap of one blob.

use std::time::Duration;

use heronfs_proto::read::ADVERTISED_WORD_COUNT;

/// The shortest interval between `Have` messages sent without a block. Each costs both ends a wake-up
/// and a packet, whereas the one that is sent with every block is free.
pub(crate) const ADVERTISE_INTERVAL: Duration = Duration::from_millis(64);

/// A `Have` without a block needs this many new blocks, so that its cost for each block does not
/// rise on a slow link.
const MIN_NEW_BLOCKS: u32 = 32;
/// Fewer suffice if they are this part of those advertised, so that the first blocks spread fast.
const MIN_GROWTH_DIVISOR: u32 = 4;
/// Any number suffices after this many intervals without a further block.
const MAX_UNCHANGED_INTERVALS: u32 = 2;
/// The words of a subscription.
pub type Bitmap = [u64; ADVERTISED_WORD_COUNT as usize];

#[derive(Default)]
pub(crate) struct Subscription {
    first_word_index: u32,
    advertised: Bitmap,
    /// The new blocks that are withheld, and the intervals since their number has changed.
    withheld_count: u32,
    unchanged_interval_count: u32,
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
        let is_unchanged = std::mem::replace(&mut self.withheld_count, new_count) == new_count;
        self.unchanged_interval_count =
            if is_unchanged && new_count > 0 { self.unchanged_interval_count + 1 } else { 0 };
        let advertised_count: u32 = self.advertised.iter().map(|word| word.count_ones()).sum();
        let is_due = new_count >= MIN_NEW_BLOCKS.min(advertised_count / MIN_GROWTH_DIVISOR)
            || self.unchanged_interval_count >= MAX_UNCHANGED_INTERVALS;
        if is_queue_empty && !is_due {
            return Vec::new();
        }
        self.withheld_count = 0;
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
    use crate::block_set::get_range_word;

    /// Returns those of `block_counts`, one for each interval, at which a `Have` is sent.
    fn list_advertised_counts(is_queue_empty: bool, block_counts: &[u32]) -> Vec<u32> {
        let mut subscription = Subscription::default();
        let is_advertised = |&count: &u32| {
            let bitmap = std::array::from_fn(|index| get_range_word(&(0..count), index as u32));
            !subscription.take_changes(is_queue_empty, |_| bitmap).is_empty()
        };
        block_counts.iter().copied().filter(is_advertised).collect()
    }

    #[test]
    fn first_blocks_are_advertised_at_once_and_later_ones_in_groups() {
        let counts = list_advertised_counts(true, &Vec::from_iter(1..300));
        assert_eq!(counts[..10], [1, 2, 3, 4, 5, 6, 7, 8, 10, 12]);
        assert!(counts.ends_with(&[183, 215, 247, 279]), "{counts:?}");
    }

    #[test]
    fn few_new_blocks_wait_for_a_block_or_until_no_more_arrive() {
        assert_eq!(list_advertised_counts(false, &[200, 201, 201, 202]), [200, 201, 202]);
        assert_eq!(list_advertised_counts(true, &[200, 201, 201, 202, 202]), [200]);
        assert_eq!(list_advertised_counts(true, &[200, 201, 201, 201, 201]), [200, 201]);
    }
}
