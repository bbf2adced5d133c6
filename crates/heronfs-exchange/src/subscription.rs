//! What a sharing reader has told another about some words of its bitmap of one blob.

use std::collections::BTreeSet;
use std::time::Duration;

use heronfs_proto::BlobId;
use heronfs_proto::read::{ADVERTISED_WORD_COUNT, MAX_FURTHER_WORDS, SourceMessage};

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

/// Returns the sorted indexes of the words of a subscription.
pub(crate) fn list_subscribed_words(position: u32, further_indexes: &[u32]) -> Vec<u32> {
    let first_indexes = position / u64::BITS..position / u64::BITS + ADVERTISED_WORD_COUNT;
    let indexes = first_indexes.chain(further_indexes.iter().copied().take(MAX_FURTHER_WORDS));
    Vec::from_iter(BTreeSet::from_iter(indexes.filter(|&index| index <= u32::MAX / u64::BITS)))
}

/// What a sharing reader has of 64 blocks.
#[derive(Clone, Copy, Debug, Default)]
pub struct BitmapWord {
    /// The index of the first block, divided by 64.
    pub index: u32,
    /// The blocks in memory.
    pub available: u64,
    /// The blocks that it would load from its disk.
    pub stored: u64,
}

#[derive(Default)]
pub(crate) struct Subscription {
    /// Sorted by index.
    advertised: Vec<BitmapWord>,
    is_answered: bool,
    /// The changes that are withheld, and the intervals since their number has changed.
    withheld_count: u32,
    unchanged_interval_count: u32,
}

impl Subscription {
    /// Applies [`heronfs_proto::read::ReaderMessage::Subscribe`].
    pub fn select_words(&mut self, position: u32, further_indexes: &[u32]) {
        let find_word = |index| match self.advertised.binary_search_by_key(&index, |it| it.index) {
            Ok(offset) => self.advertised[offset],
            Err(_) => BitmapWord { index, ..BitmapWord::default() },
        };
        self.advertised =
            list_subscribed_words(position, further_indexes).into_iter().map(find_word).collect();
        (self.withheld_count, self.unchanged_interval_count) = (0, 0);
    }

    /// Returns the messages that advertise the changes. `read_bitmap` fills empty words.
    /// `is_queue_empty` says that no block follows.
    pub fn take_messages(
        &mut self,
        blob_id: BlobId,
        is_queue_empty: bool,
        read_bitmap: impl FnOnce(&mut [BitmapWord]),
    ) -> Vec<SourceMessage> {
        let clear_word =
            |word: &BitmapWord| BitmapWord { index: word.index, ..BitmapWord::default() };
        let mut current = Vec::from_iter(self.advertised.iter().map(clear_word));
        read_bitmap(&mut current);
        let words = self.replace_words(&current, |word| &mut word.stored);
        let stored = (!words.is_empty()).then_some(SourceMessage::Stored { blob_id, words });
        // The reader waits for the first answer, even an empty one, before it asks another zone.
        let is_due = !std::mem::replace(&mut self.is_answered, true) || stored.is_some();
        let may_withhold = is_queue_empty && !is_due && current.iter().all(|word| word.stored == 0);
        let words = self.take_changes(may_withhold, &current);
        let have = (is_due || !words.is_empty()).then_some(SourceMessage::Have { blob_id, words });
        stored.into_iter().chain(have).collect()
    }

    /// Returns the available blocks of `current` where they differ from those last returned.
    fn take_changes(&mut self, may_withhold: bool, current: &[BitmapWord]) -> Vec<(u32, u64)> {
        let pairs = self.advertised.iter().zip(current);
        let changed_count: u32 =
            pairs.map(|(old, new)| (new.available ^ old.available).count_ones()).sum();
        let is_unchanged =
            std::mem::replace(&mut self.withheld_count, changed_count) == changed_count;
        self.unchanged_interval_count =
            if is_unchanged && changed_count > 0 { self.unchanged_interval_count + 1 } else { 0 };
        let advertised_count: u32 =
            self.advertised.iter().map(|it| it.available.count_ones()).sum();
        let is_due = changed_count >= MIN_CHANGED_BLOCKS.min(advertised_count / MIN_GROWTH_DIVISOR)
            || self.unchanged_interval_count >= MAX_UNCHANGED_INTERVALS;
        if may_withhold && !is_due {
            return Vec::new();
        }
        self.withheld_count = 0;
        self.replace_words(current, |word| &mut word.available)
    }

    /// Copies one field of `current` to the advertised words, and returns those that it changes.
    fn replace_words(
        &mut self,
        current: &[BitmapWord],
        get_field: fn(&mut BitmapWord) -> &mut u64,
    ) -> Vec<(u32, u64)> {
        let replace_word = |(old, mut new): (&mut BitmapWord, BitmapWord)| {
            let bits = *get_field(&mut new);
            (std::mem::replace(get_field(old), bits) != bits).then_some((new.index, bits))
        };
        self.advertised.iter_mut().zip(current.iter().copied()).filter_map(replace_word).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::block_set::get_range_word;

    /// Returns those of `block_counts`, one for each interval, at which a `Have` is sent.
    fn list_advertised_counts(is_queue_empty: bool, block_counts: &[u32]) -> Vec<u32> {
        let mut subscription = Subscription::default();
        subscription.select_words(0, &[]);
        let is_advertised = |&count: &u32| {
            let get_word = |index| BitmapWord {
                index,
                available: get_range_word(&(0..count), index),
                stored: 0,
            };
            let bitmap = Vec::from_iter((0..ADVERTISED_WORD_COUNT).map(get_word));
            !subscription.take_changes(is_queue_empty, &bitmap).is_empty()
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
    fn subscription_has_a_bounded_number_of_valid_words() {
        let further_indexes = Vec::from_iter((100..1000).rev());
        assert_eq!(list_subscribed_words(0, &further_indexes).len(), 20 + MAX_FURTHER_WORDS);
        assert_eq!(list_subscribed_words(u32::MAX, &[7, u32::MAX, 7]), [7, u32::MAX / 64]);
    }

    #[test]
    fn few_new_blocks_wait_for_a_block_or_until_no_more_arrive() {
        assert_eq!(list_advertised_counts(false, &[200, 201, 201, 202]), [200, 201, 202]);
        assert_eq!(list_advertised_counts(true, &[200, 201, 201, 202, 202]), [200]);
        assert_eq!(list_advertised_counts(true, &[200, 201, 201, 201, 201]), [200, 201]);
    }
}
