//! A sparse set of block indexes.

use std::ops::Range;

/// A bitmap that stores only its nonzero 64-bit words.
#[derive(Clone, Debug, Default)]
pub(crate) struct BlockSet {
    /// Sorted by word index. A set has a few dozen words, which a tree would scatter.
    words: Vec<(u32, u64)>,
}

impl BlockSet {
    pub fn is_empty(&self) -> bool {
        self.words.is_empty()
    }

    pub fn contains(&self, index: u32) -> bool {
        self.get_word(index / u64::BITS) >> (index % u64::BITS) & 1 == 1
    }

    pub fn get_word(&self, word_index: u32) -> u64 {
        self.find_word(word_index).map_or(0, |position| self.words[position].1)
    }

    pub fn set_word(&mut self, word_index: u32, word: u64) {
        match (self.find_word(word_index), word) {
            (Ok(position), 0) => drop(self.words.remove(position)),
            (Ok(position), _) => self.words[position].1 = word,
            (Err(_), 0) => {}
            (Err(position), _) => self.words.insert(position, (word_index, word)),
        }
    }

    /// Adds the members of `word`.
    pub fn add_word(&mut self, word_index: u32, word: u64) {
        if word != 0 {
            self.set_word(word_index, self.get_word(word_index) | word);
        }
    }

    /// Sets those of `words` whose index is in the sorted `word_indexes`.
    pub fn set_words_within(&mut self, words: &[(u32, u64)], word_indexes: &[u32]) {
        for &(word_index, word) in
            words.iter().filter(|(it, _)| word_indexes.binary_search(it).is_ok())
        {
            self.set_word(word_index, word);
        }
    }

    fn find_word(&self, word_index: u32) -> Result<usize, usize> {
        self.words.binary_search_by_key(&word_index, |&(index, _)| index)
    }

    /// Adds `indexes` to the set if `is_member`, and otherwise removes them.
    pub fn set_range(&mut self, indexes: Range<u32>, is_member: bool) {
        for word_index in indexes.start / u64::BITS..indexes.end.div_ceil(u64::BITS) {
            let (word, mask) = (self.get_word(word_index), get_range_word(&indexes, word_index));
            self.set_word(word_index, if is_member { word | mask } else { word & !mask });
        }
    }

    /// Returns how many of `indexes` are in the set.
    pub fn count_range(&self, indexes: &Range<u32>) -> u32 {
        (indexes.start / u64::BITS..indexes.end.div_ceil(u64::BITS))
            .map(|index| (self.get_word(index) & get_range_word(indexes, index)).count_ones())
            .sum()
    }

    /// Returns whether the set has each member of `other` that is in `indexes`.
    pub fn covers(&self, other: &Self, indexes: &Range<u32>) -> bool {
        (indexes.start / u64::BITS..indexes.end.div_ceil(u64::BITS)).all(|index| {
            other.get_word(index) & get_range_word(indexes, index) & !self.get_word(index) == 0
        })
    }

    /// Removes the members that `other` lacks.
    pub fn intersect(&mut self, other: &Self) {
        self.words.retain_mut(|(word_index, word)| {
            *word &= other.get_word(*word_index);
            *word != 0
        });
    }

    pub fn insert(&mut self, index: u32) {
        self.set_range(index..index.saturating_add(1), true);
    }

    pub fn remove(&mut self, index: u32) {
        self.set_range(index..index.saturating_add(1), false);
    }

    /// Removes the words whose index is not in the sorted `word_indexes`.
    pub fn retain_words(&mut self, word_indexes: &[u32]) {
        self.words.retain(|(word_index, _)| word_indexes.binary_search(word_index).is_ok());
    }

    /// Returns the nonzero words with their indexes, in increasing order.
    pub fn iter_words(&self) -> impl Iterator<Item = (u32, u64)> + Clone + '_ {
        self.words.iter().copied()
    }
}

/// Returns the word at `word_index` of the bitmap of `indexes`.
pub(crate) fn get_range_word(indexes: &Range<u32>, word_index: u32) -> u64 {
    let get_bits_from =
        |index: u32| u64::MAX.unbounded_shl(index.saturating_sub(word_index * u64::BITS));
    get_bits_from(indexes.start) & !get_bits_from(indexes.end)
}

/// Returns the indexes of the bits that are set in `words`, in order.
pub(crate) fn iter_indexes(words: impl Iterator<Item = (u32, u64)>) -> impl Iterator<Item = u32> {
    words.flat_map(|(word_index, mut word)| {
        std::iter::from_fn(move || {
            let bit = (word != 0).then(|| word.trailing_zeros())?;
            word &= word - 1;
            Some(word_index * u64::BITS + bit)
        })
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_cross_word_boundaries() {
        let mut set = BlockSet::default();
        set.set_range(60..200, true);
        set.set_range(63..199, false);
        assert_eq!(iter_indexes(set.iter_words()).collect::<Vec<_>>(), [60, 61, 62, 199]);
        set.set_range(0..256, false);
        assert!(set.is_empty());
    }
}
