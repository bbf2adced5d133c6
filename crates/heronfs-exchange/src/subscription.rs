//! What a sharing reader has told another about a window of its bitmap of one blob.

use std::ops::Range;
use std::time::Duration;

use heronfs_proto::BlobId;
use heronfs_proto::read::{ADVERTISED_WORD_COUNT, SourceMessage};

/// The shortest interval between `Have` messages sent without a block. Each costs both ends a wake-up
/// and a packet, whereas the one that is sent with every block is free.
pub(crate) const ADVERTISE_INTERVAL: Duration = Duration::from_millis(64);

/// A `Have` without a block needs this many added or removed blocks, so that its cost for each block does not
/// rise on a slow link.
const MIN_CHANGED_BLOCKS: u32 = 32;
/// Fewer suffice if they are this part of those advertised, so that the first blocks spread fast.
const MIN_GROWTH_DIVISOR: u32 = 4;
/// Any number suffices after this many intervals without a further block.
const MAX_UNCHANGED_INTERVALS: u32 = 2;
/// The words of a subscription.
pub type Bitmap = [u64; ADVERTISED_WORD_COUNT as usize];

/// Returns the indexes of the words of a subscription at the block `position`.
pub(crate) fn get_subscribed_words(position: u32) -> Range<u32> {
    position / u64::BITS..position / u64::BITS + ADVERTISED_WORD_COUNT
}

/// What a sharing reader has in the window of a subscription.
#[derive(Default)]
pub struct Bitmaps {
    /// The blocks in memory.
    pub available: Bitmap,
    /// The blocks that it would load from its disk.
    pub stored: Bitmap,
}

#[derive(Default)]
pub(crate) struct Subscription {
    first_word_index: u32,
    advertised: Bitmap,
    advertised_stored: Bitmap,
    is_answered: bool,
    /// The changes that are withheld, and the intervals since their number has changed.
    withheld_count: u32,
    unchanged_interval_count: u32,
}

impl Subscription {
    /// Starts the window at the word of the block `position`.
    pub fn move_window(&mut self, position: u32) {
        let shift = (position / u64::BITS).wrapping_sub(self.first_word_index);
        for bitmap in [&mut self.advertised, &mut self.advertised_stored] {
            let get_word = |index: usize| bitmap.get(shift.wrapping_add(index as u32) as usize);
            *bitmap = std::array::from_fn(|index| get_word(index).copied().unwrap_or(0));
        }
        self.first_word_index = position / u64::BITS;
        (self.withheld_count, self.unchanged_interval_count) = (0, 0);
    }

    /// Returns the messages that advertise the changes. `read_bitmaps` gets the index of the window's
    /// first word. `is_queue_empty` says that no block follows.
    pub fn take_messages(
        &mut self,
        blob_id: BlobId,
        is_queue_empty: bool,
        read_bitmaps: impl FnOnce(u32) -> Bitmaps,
    ) -> Vec<SourceMessage> {
        let Bitmaps { available, stored } = read_bitmaps(self.first_word_index);
        let words = replace_words(&mut self.advertised_stored, stored, self.first_word_index);
        let stored = (!words.is_empty()).then_some(SourceMessage::Stored { blob_id, words });
        // The reader waits for the first answer, even an empty one, before it asks another zone.
        let is_due = !std::mem::replace(&mut self.is_answered, true) || stored.is_some();
        let may_withhold = is_queue_empty && !is_due && self.advertised_stored == Bitmap::default();
        let words = self.take_changes(may_withhold, available);
        let have = (is_due || !words.is_empty()).then_some(SourceMessage::Have { blob_id, words });
        stored.into_iter().chain(have).collect()
    }

    /// Returns the words of `current` that differ from those last returned, with their indexes.
    fn take_changes(&mut self, may_withhold: bool, current: Bitmap) -> Vec<(u32, u64)> {
        let pairs = self.advertised.iter().zip(current);
        let changed_count: u32 = pairs.map(|(old, new)| (new ^ old).count_ones()).sum();
        let is_unchanged =
            std::mem::replace(&mut self.withheld_count, changed_count) == changed_count;
        self.unchanged_interval_count =
            if is_unchanged && changed_count > 0 { self.unchanged_interval_count + 1 } else { 0 };
        let advertised_count: u32 = self.advertised.iter().map(|word| word.count_ones()).sum();
        let is_due = changed_count >= MIN_CHANGED_BLOCKS.min(advertised_count / MIN_GROWTH_DIVISOR)
            || self.unchanged_interval_count >= MAX_UNCHANGED_INTERVALS;
        if may_withhold && !is_due {
            return Vec::new();
        }
        self.withheld_count = 0;
        replace_words(&mut self.advertised, current, self.first_word_index)
    }
}

/// Sets `bitmap` to `current`, and returns the changed words, numbered from `first_word_index`.
fn replace_words(bitmap: &mut Bitmap, current: Bitmap, first_word_index: u32) -> Vec<(u32, u64)> {
    let pairs = std::mem::replace(bitmap, current).into_iter().zip(current);
    (first_word_index..)
        .zip(pairs)
        .filter_map(|(index, (old, new))| (old != new).then_some((index, new)))
        .collect()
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
            !subscription.take_changes(is_queue_empty, bitmap).is_empty()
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
