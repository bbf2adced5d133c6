//! One chunk in memory, with its hashes and its share of the upload window.

use std::collections::BTreeMap;

use bytes::Bytes;
use heronfs_proto::hash_tree::{hash_blocks, hash_content, merge_hashes, merge_root};
use heronfs_proto::{ChunkSize, Hash};
use heronfs_transfer::WindowPermit;

/// The two indexes of a chunk differ only in a striped blob.
#[derive(Clone, Copy)]
pub(super) struct ChunkPosition {
    pub content_index: u32,
    pub stored_index: u32,
}

pub(super) struct ChunkPermits {
    /// Held until the chunk is stored.
    pub _window: WindowPermit,
    /// Held until its transmission starts.
    pub queue: Option<WindowPermit>,
}

pub(super) struct HashedChunk {
    pub position: ChunkPosition,
    pub data: Bytes,
    /// At the stored position, like `chunk_hash`.
    pub block_hashes: Vec<Hash>,
    pub chunk_hash: Hash,
    /// The node of the chunk in the BLAKE3 tree of the content.
    content_hash: Hash,
    pub permits: ChunkPermits,
}

impl HashedChunk {
    /// Hashes `data`, which has at least one byte. A hash depends on its offset, so a chunk that is
    /// stored at another position than in the content is hashed twice.
    pub(super) fn new(
        chunk_size: ChunkSize,
        position: ChunkPosition,
        data: Bytes,
        permits: ChunkPermits,
    ) -> Self {
        let block_hashes = hash_blocks(chunk_size, position.stored_index, &data);
        let chunk_hash = merge_hashes(&block_hashes);
        let content_hash = match position.content_index {
            index if index == position.stored_index => chunk_hash,
            index => merge_hashes(&hash_blocks(chunk_size, index, &data)),
        };
        Self { position, data, block_hashes, chunk_hash, content_hash, permits }
    }
}

/// Computes the BLAKE3 hash of a blob's content from the hashes of its chunks, in any order.
#[derive(Default)]
pub(super) struct RootHasher {
    content_hashes: BTreeMap<u32, Hash>,
    /// The hash of the blob if its first chunk is its only one.
    first_chunk_root: Option<Hash>,
}

impl RootHasher {
    pub(super) fn add_chunk(&mut self, chunk: &HashedChunk) {
        self.content_hashes.insert(chunk.position.content_index, chunk.content_hash);
        self.first_chunk_root.get_or_insert_with(|| {
            merge_root(&chunk.block_hashes).unwrap_or_else(|| hash_content(&chunk.data))
        });
    }

    pub(super) fn finalize(&self) -> Hash {
        let root = merge_root(&Vec::from_iter(self.content_hashes.values().copied()));
        root.or(self.first_chunk_root).unwrap_or_else(|| hash_content(&[]))
    }
}
