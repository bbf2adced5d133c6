//! One BLAKE3 tree over the blocks and chunks of a blob.
//!
//! The hash of a block or a chunk is the non-root chaining value of its subtree, so it depends on
//! its offset in the blob. The index stores chunk hashes; a block is verified against its chunk's
//! hash with a proof of sibling hashes.

use std::fmt;

use blake3::hazmat::{HasherExt, Mode, merge_subtrees_non_root, merge_subtrees_root};
use serde::{Deserialize, Serialize};

use crate::{BLOCK_BYTES, ChunkSize};

/// A node of the tree, or the BLAKE3 hash of a whole blob.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Hash(#[serde(with = "crate::codec::hash_bytes")] pub [u8; 32]);

impl fmt::Display for Hash {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&blake3::Hash::from(self.0).to_hex())
    }
}

impl fmt::Debug for Hash {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

/// Hashes the block at `block_index` of its blob. `data` has 1 to [`BLOCK_BYTES`] bytes.
pub fn hash_block(block_index: u64, data: &[u8]) -> Hash {
    let mut hasher = blake3::Hasher::new();
    hasher.set_input_offset(block_index * BLOCK_BYTES as u64).update(data);
    Hash(hasher.finalize_non_root())
}

/// Hashes each block of `data`, the content of the chunk at `chunk_index`.
pub fn hash_blocks(chunk_size: ChunkSize, chunk_index: u32, data: &[u8]) -> Vec<Hash> {
    let first_block_index = u64::from(chunk_index) * u64::from(chunk_size.block_count());
    data.chunks(BLOCK_BYTES)
        .zip(first_block_index..)
        .map(|(block, block_index)| hash_block(block_index, block))
        .collect()
}

fn merge_pair(left: Hash, right: Hash) -> Hash {
    Hash(merge_subtrees_non_root(&left.0, &right.0, Mode::Hash))
}

/// Splits two or more leaves as BLAKE3 does: the left part is the largest possible power of two.
fn split_leaves(hashes: &[Hash]) -> (&[Hash], &[Hash]) {
    hashes.split_at(hashes.len().next_power_of_two() / 2)
}

/// Merges the hashes of a chunk's blocks into the chunk's hash. Panics if `hashes` is empty.
pub fn merge_hashes(hashes: &[Hash]) -> Hash {
    if hashes.len() <= 1 {
        return hashes[0];
    }
    let (left, right) = split_leaves(hashes);
    merge_pair(merge_hashes(left), merge_hashes(right))
}

/// Returns the BLAKE3 hash of a blob from the hashes of all its chunks, or of all its blocks.
///
/// The root node is finalized differently, so with fewer than two hashes the result is `None`:
/// hash such a blob with [`hash_content`].
pub fn merge_root(hashes: &[Hash]) -> Option<Hash> {
    let (left, right) = (hashes.len() > 1).then(|| split_leaves(hashes))?;
    Some(Hash(
        merge_subtrees_root(&merge_hashes(left).0, &merge_hashes(right).0, Mode::Hash).into(),
    ))
}

/// Returns the plain BLAKE3 hash of `content`.
pub fn hash_content(content: &[u8]) -> Hash {
    Hash(blake3::hash(content).into())
}

/// Every level of the tree of one chunk, from its block hashes up to its own hash.
#[derive(Clone, Debug)]
pub struct ChunkTree {
    levels: Vec<Vec<Hash>>,
}

impl ChunkTree {
    /// Builds the tree from at least one block hash.
    pub fn new(block_hashes: Vec<Hash>) -> Self {
        let mut levels = vec![block_hashes];
        while let Some(level) = levels.last().filter(|level| level.len() > 1) {
            levels.push(level.chunks(2).map(merge_hashes).collect());
        }
        Self { levels }
    }

    /// Returns the hash of the chunk.
    pub fn chunk_hash(&self) -> Hash {
        self.levels[self.levels.len() - 1][0]
    }

    /// Returns the sibling hashes of the block at `leaf_index` of the chunk, lowest first.
    pub fn build_proof(&self, leaf_index: u32) -> Vec<Hash> {
        let levels = self.levels.iter().enumerate();
        levels
            .filter_map(|(height, level)| level.get((leaf_index as usize >> height) ^ 1).copied())
            .collect()
    }
}

/// Returns the chunk hash that `proof` gives for `block_hash`, the hash of the block at
/// `leaf_index` in a chunk of `leaf_count` blocks, or `None` if `proof` has the wrong length.
pub fn evaluate_proof(
    block_hash: Hash,
    mut leaf_index: u32,
    mut leaf_count: u32,
    proof: &[Hash],
) -> Option<Hash> {
    let mut siblings = proof.iter().copied();
    let mut hash = block_hash;
    while leaf_count > 1 {
        if leaf_index % 2 == 1 {
            hash = merge_pair(siblings.next()?, hash);
        } else if leaf_index + 1 < leaf_count {
            hash = merge_pair(hash, siblings.next()?);
        }
        leaf_index /= 2;
        leaf_count = leaf_count.div_ceil(2);
    }
    siblings.next().is_none().then_some(hash)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn generate_content(length: usize) -> Vec<u8> {
        let mut content = vec![0; length];
        blake3::Hasher::new().finalize_xof().fill(&mut content);
        content
    }

    proptest! {
        #[test]
        fn root_of_chunk_hashes_equals_plain_blake3(length in 4 * BLOCK_BYTES + 1..23 * BLOCK_BYTES) {
            let chunk_size = ChunkSize::try_from(4 * BLOCK_BYTES as u64).unwrap();
            let content = generate_content(length);
            let chunks = content.chunks(4 * BLOCK_BYTES).zip(0..);
            let chunk_hashes: Vec<_> = chunks
                .map(|(chunk, index)| merge_hashes(&hash_blocks(chunk_size, index, chunk)))
                .collect();
            prop_assert_eq!(merge_root(&chunk_hashes), Some(hash_content(&content)));
        }

        #[test]
        fn proof_accepts_only_its_own_block(leaf_count in 1..70u32, selector: u32) {
            let hashes: Vec<_> = (0..leaf_count).map(|index| hash_block(index.into(), b"a")).collect();
            let tree = ChunkTree::new(hashes.clone());
            prop_assert_eq!(tree.chunk_hash(), merge_hashes(&hashes));
            let index = selector % leaf_count;
            let proof = tree.build_proof(index);
            let evaluate = |data| evaluate_proof(hash_block(index.into(), data), index, leaf_count, &proof);
            prop_assert_eq!(evaluate(b"a"), Some(tree.chunk_hash()));
            prop_assert_ne!(evaluate(b"b"), Some(tree.chunk_hash()));
        }
    }
}
