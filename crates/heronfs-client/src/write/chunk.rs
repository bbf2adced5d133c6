//! One chunk in memory, with its hashes and its share of the upload window.

use bytes::Bytes;
use heronfs_proto::hash_tree::{hash_blocks, hash_content, merge_hashes, merge_root};
use heronfs_proto::{ChunkSize, Hash};
use tokio::sync::OwnedSemaphorePermit;

pub(super) struct HashedChunk {
    pub data: Bytes,
    pub block_hashes: Vec<Hash>,
    pub chunk_hash: Hash,
    _window_permit: OwnedSemaphorePermit,
}

impl HashedChunk {
    /// Hashes `data`, the chunk at `chunk_index`, which has at least one byte.
    pub(super) fn new(
        chunk_size: ChunkSize,
        chunk_index: u32,
        data: Bytes,
        window_permit: OwnedSemaphorePermit,
    ) -> Self {
        let block_hashes = hash_blocks(chunk_size, chunk_index, &data);
        let chunk_hash = merge_hashes(&block_hashes);
        Self { data, block_hashes, chunk_hash, _window_permit: window_permit }
    }
}

/// Computes the BLAKE3 hash of a blob from the hashes of its chunks.
#[derive(Default)]
pub(super) struct RootHasher {
    chunk_hashes: Vec<Hash>,
    /// The hash of the blob if its first chunk is its only one.
    first_chunk_root: Option<Hash>,
}

impl RootHasher {
    pub(super) fn add_chunk(&mut self, chunk: &HashedChunk) {
        self.chunk_hashes.push(chunk.chunk_hash);
        self.first_chunk_root.get_or_insert_with(|| {
            merge_root(&chunk.block_hashes).unwrap_or_else(|| hash_content(&chunk.data))
        });
    }

    pub(super) fn finalize(&self) -> Hash {
        let root = merge_root(&self.chunk_hashes).or(self.first_chunk_root);
        root.unwrap_or_else(|| hash_content(&[]))
    }
}
