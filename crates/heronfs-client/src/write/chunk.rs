//! One chunk in memory, with its hashes and its share of the upload window.

use std::collections::BTreeMap;

use bytes::Bytes;
use heronfs_proto::hash_tree::{hash_block, hash_content, merge_hashes, merge_root};
use heronfs_proto::index::BlobKey;
use heronfs_proto::{BLOCK_BYTES, ChunkSize, Hash};
use heronfs_transfer::WindowPermit;

use super::chunk_buffer::ChunkBuffer;
use crate::encryption::encrypt_block;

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
    /// As the holders store it. Each retry sends these bytes.
    pub data: Bytes,
    /// At the stored position, like `chunk_hash`.
    pub block_hashes: Vec<Hash>,
    pub chunk_hash: Hash,
    /// The node of the chunk in the BLAKE3 tree of the content.
    content_hash: Hash,
    /// The BLAKE3 hash of the content, if this is its only chunk.
    root_hash: Option<Hash>,
    pub permits: ChunkPermits,
}

impl HashedChunk {
    /// Hashes the content in `buffer`, which has at least one byte, and with a `key` encrypts it in place.
    /// Each block passes all steps while the processor's cache has it.
    pub(super) fn new(
        chunk_size: ChunkSize,
        position: ChunkPosition,
        key: Option<&BlobKey>,
        mut buffer: ChunkBuffer,
        permits: ChunkPermits,
    ) -> Self {
        let ChunkPosition { content_index, stored_index } = position;
        let [content_start, stored_start] = [content_index, stored_index]
            .map(|index| u64::from(index) * u64::from(chunk_size.block_count()));
        let bytes = buffer.get_bytes_mut();
        let block_root =
            (content_index == 0 && bytes.len() <= BLOCK_BYTES).then(|| hash_content(bytes));
        let (mut content_hashes, mut block_hashes) = (Vec::new(), Vec::new());
        for (block, index) in bytes.chunks_mut(BLOCK_BYTES).zip(0..) {
            let content_hash = hash_block(content_start + index, block);
            content_hashes.push(content_hash);
            key.inspect(|key| encrypt_block(key, stored_start + index, block));
            let is_unchanged = key.is_none() && content_index == stored_index;
            block_hashes.push(if is_unchanged {
                content_hash
            } else {
                hash_block(stored_start + index, block)
            });
        }
        Self {
            position,
            data: buffer.into(),
            chunk_hash: merge_hashes(&block_hashes),
            block_hashes,
            content_hash: merge_hashes(&content_hashes),
            root_hash: block_root.or_else(|| merge_root(&content_hashes)),
            permits,
        }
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
        self.first_chunk_root = self.first_chunk_root.or(chunk.root_hash);
    }

    pub(super) fn finalize(&self) -> Hash {
        let root = merge_root(&Vec::from_iter(self.content_hashes.values().copied()));
        root.or(self.first_chunk_root).unwrap_or_else(|| hash_content(&[]))
    }
}
