//! Verification of a chunk's blocks as they arrive.

use heronfs_proto::hash_tree::hash_block;
use heronfs_proto::transfer::ChunkDigest;
use heronfs_proto::{BLOCK_BYTES, ChunkId, ChunkSize, MAX_CHUNKS_PER_BLOB};

/// Checks the blocks of one chunk, in order, against its digest.
#[derive(Debug)]
pub struct BlockVerifier {
    digest: ChunkDigest,
    first_block_index: u64,
    verified_count: usize,
}

impl BlockVerifier {
    /// Returns `None` if `digest` cannot describe the chunk `chunk_id` at `chunk_size`.
    pub fn new(chunk_size: ChunkSize, chunk_id: ChunkId, digest: ChunkDigest) -> Option<Self> {
        let is_valid = (1..=chunk_size.bytes()).contains(&digest.length.into())
            && digest.block_hashes.len() == (digest.length as usize).div_ceil(BLOCK_BYTES)
            && chunk_id.index < MAX_CHUNKS_PER_BLOB;
        let first_block_index = u64::from(chunk_id.index) * u64::from(chunk_size.block_count());
        is_valid.then_some(Self { digest, first_block_index, verified_count: 0 })
    }

    /// Returns whether `block` is the next block of the chunk, and advances if it is.
    #[must_use]
    pub fn verify_next(&mut self, block: &[u8]) -> bool {
        let Some(expected_hash) = self.digest.block_hashes.get(self.verified_count) else {
            return false;
        };
        let remaining_bytes = self.digest.length as usize - self.verified_count * BLOCK_BYTES;
        let block_index = self.first_block_index + self.verified_count as u64;
        let is_valid = block.len() == remaining_bytes.min(BLOCK_BYTES)
            && hash_block(block_index, block) == *expected_hash;
        self.verified_count += usize::from(is_valid);
        is_valid
    }

    /// Returns the number of blocks that are not verified yet.
    pub fn count_remaining_blocks(&self) -> usize {
        self.digest.block_hashes.len() - self.verified_count
    }

    /// Returns the digest.
    pub fn digest(&self) -> &ChunkDigest {
        &self.digest
    }
}
