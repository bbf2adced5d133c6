//! File content that is generated and checked at memory speed, without a stored copy.

use std::io::{self, Read};

use heronfs_proto::hash_tree::hash_content;

const WORD_BYTES: usize = size_of::<u64>();
/// An odd multiplier, so that every word of a file is distinct.
const WORD_MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;

/// Derives a number from `seed` and `label`.
pub fn derive_number(seed: u64, label: &str) -> u64 {
    let hash = hash_content(&[&seed.to_le_bytes(), label.as_bytes()].concat());
    u64::from_le_bytes(*hash.0.first_chunk().expect("a hash has 32 bytes"))
}

/// The bytes of one generation of one file.
///
/// Each 8-byte word depends on the seed, the path, the generation and its offset, so a misplaced,
/// stale or foreign word never matches. The first word identifies the generation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Content {
    path_key: u64,
    /// The number of the write that stores this content. The first write of a path is 0.
    pub generation: u64,
    /// The length in bytes.
    pub length: u64,
}

impl Content {
    /// The shortest content whose generation can be identified.
    pub const MIN_IDENTIFIABLE_BYTES: u64 = WORD_BYTES as u64;

    /// Returns generation 0 of the content of `path`.
    pub fn new(seed: u64, path: &str, length: u64) -> Self {
        Self { path_key: derive_number(seed, path), generation: 0, length }
    }

    /// Returns the content that the write numbered `generation` stores.
    pub fn with_generation(self, generation: u64) -> Self {
        Self { generation, ..self }
    }

    /// Returns the generation that starts with `first_word`.
    pub fn identify_generation(self, first_word: [u8; WORD_BYTES]) -> Self {
        self.with_generation(u64::from_le_bytes(first_word).wrapping_sub(self.path_key))
    }

    fn get_word(self, word_index: u64) -> u64 {
        self.path_key.wrapping_add(self.generation) ^ word_index.wrapping_mul(WORD_MULTIPLIER)
    }

    fn get_byte(self, offset: u64) -> u8 {
        self.get_word(offset / WORD_BYTES as u64).to_le_bytes()[offset as usize % WORD_BYTES]
    }

    /// Fills `buffer` with the bytes from `offset`.
    pub fn fill(self, offset: u64, buffer: &mut [u8]) {
        let end = offset + buffer.len() as u64;
        let (head, rest) = buffer.split_at_mut(count_head_bytes(offset, buffer.len()));
        let (words, tail) = rest.as_chunks_mut();
        for (word, word_index) in words.iter_mut().zip(offset.div_ceil(WORD_BYTES as u64)..) {
            *word = self.get_word(word_index).to_le_bytes();
        }
        let tail_offsets = end - tail.len() as u64..;
        for (byte, offset) in head.iter_mut().zip(offset..).chain(tail.iter_mut().zip(tail_offsets))
        {
            *byte = self.get_byte(offset);
        }
    }

    /// Returns whether `bytes` are the bytes from `offset`, and end within the content.
    pub fn matches(self, offset: u64, bytes: &[u8]) -> bool {
        let end = offset + bytes.len() as u64;
        let (head, rest) = bytes.split_at(count_head_bytes(offset, bytes.len()));
        let (words, tail) = rest.as_chunks();
        let mut difference = 0;
        for (word, word_index) in words.iter().zip(offset.div_ceil(WORD_BYTES as u64)..) {
            difference |= u64::from_le_bytes(*word) ^ self.get_word(word_index);
        }
        let mut edges = head.iter().zip(offset..).chain(tail.iter().zip(end - tail.len() as u64..));
        end <= self.length
            && difference == 0
            && edges.all(|(byte, offset)| *byte == self.get_byte(offset))
    }

    /// Returns a stream of the whole content.
    pub fn open(self) -> impl Read + Send {
        ContentReader { content: self, offset: 0 }
    }

    /// Returns the whole content.
    pub fn to_vec(self) -> Vec<u8> {
        let mut bytes = vec![0; self.length as usize];
        self.fill(0, &mut bytes);
        bytes
    }
}

/// Returns how many of `length` bytes from `offset` precede the first word boundary.
fn count_head_bytes(offset: u64, length: usize) -> usize {
    length.min((offset.next_multiple_of(WORD_BYTES as u64) - offset) as usize)
}

struct ContentReader {
    content: Content,
    offset: u64,
}

impl Read for ContentReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = (self.content.length - self.offset).min(buffer.len() as u64);
        self.content.fill(self.offset, &mut buffer[..length as usize]);
        self.offset += length;
        Ok(length as usize)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_range_matches_and_every_flipped_byte_does_not() {
        let content = Content::new(1, "/data/a", 40);
        let bytes = content.to_vec();
        for start in 0..40 {
            for end in start..=40 {
                let mut range = vec![0; end - start];
                content.fill(start as u64, &mut range);
                assert_eq!(range, bytes[start..end]);
                assert!(content.matches(start as u64, &range));
                for index in 0..range.len() {
                    range[index] ^= 1;
                    assert!(!content.matches(start as u64, &range));
                    range[index] ^= 1;
                }
            }
        }
    }

    #[test]
    fn other_offsets_paths_generations_and_lengths_do_not_match() {
        let content = Content::new(1, "/data/a", 64);
        let later = content.with_generation(5).to_vec();
        assert!(!content.matches(8, &content.to_vec()[..8]));
        assert!(!content.matches(0, &Content::new(1, "/data/b", 64).to_vec()));
        assert!(!content.matches(0, &Content::new(1, "/data/a", 65).to_vec()));
        assert!(!content.matches(32, &later[32..]));
        assert_eq!(content.identify_generation(*later.first_chunk().unwrap()).generation, 5);
    }
}
