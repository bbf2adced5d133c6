//! What a sharing reader has told another about a window of its bitmap of one blob.

use std::time::Duration;

use heronfs_proto::read::ADVERTISED_WORD_COUNT;

/// The longest interval between `Have` messages. One that travels alone costs both ends a wake-up
/// and a packet, so they are also sent with every block.
pub(crate) const ADVERTISE_INTERVAL: Duration = Duration::from_millis(64);

/// The words of a subscription.
pub(crate) type Bitmap = [u64; ADVERTISED_WORD_COUNT as usize];

#[derive(Default)]
pub(crate) struct Subscription {
    first_word_index: u32,
    advertised: Bitmap,
}

impl Subscription {
    /// Starts the window at the word of the block `position`.
    pub fn move_window(&mut self, position: u32) {
        let Self { first_word_index, advertised } = std::mem::take(self);
        self.first_word_index = position / u64::BITS;
        for (word, word_index) in self.advertised.iter_mut().zip(self.first_word_index..) {
            let old_index = word_index.wrapping_sub(first_word_index) as usize;
            *word = advertised.get(old_index).copied().unwrap_or(0);
        }
    }

    /// Returns the words that differ from those last returned, with their indexes. `read_bitmap`
    /// gets the index of the window's first word.
    pub fn take_changes(&mut self, read_bitmap: impl FnOnce(u32) -> Bitmap) -> Vec<(u32, u64)> {
        let current = read_bitmap(self.first_word_index);
        let pairs = std::mem::replace(&mut self.advertised, current).into_iter().zip(current);
        (self.first_word_index..)
            .zip(pairs)
            .filter_map(|(index, (old, new))| (old != new).then_some((index, new)))
            .collect()
    }
}
