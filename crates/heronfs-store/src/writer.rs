//! Writing one chunk durably.

use std::fs::{self, File};
use std::io::Write;
use std::mem;
use std::path::PathBuf;

use heronfs_proto::codec::encode_record;
use heronfs_proto::hash_tree::merge_hashes;
use heronfs_proto::{BLOCK_BYTES, ChunkId, Hash};

use crate::chunk_file::{Trailer, hash_leaf};
use crate::error::IoContext;
use crate::files::{open_private_file, remove_optional_file};
use crate::store::get_footprint;
use crate::{Store, StoreError};

/// Hashes and writes a chunk as its bytes arrive. Dropping it discards the chunk.
#[derive(Debug)]
pub struct ChunkWriter {
    store: Store,
    chunk_id: ChunkId,
    file: File,
    partial_path: PathBuf,
    is_renamed: bool,
    length: u32,
    reserved_bytes: u64,
    /// The hash of each block in `file`. A failed write adds none, so the commit then fails.
    block_hashes: Vec<Hash>,
    /// The bytes after the last whole block, which are not in `file` yet.
    tail: Vec<u8>,
}

impl ChunkWriter {
    pub(crate) fn create(
        store: Store,
        chunk_id: ChunkId,
        partial_path: PathBuf,
    ) -> Result<Self, StoreError> {
        Ok(Self {
            file: open_private_file(&partial_path, true)?,
            store,
            chunk_id,
            partial_path,
            is_renamed: false,
            length: 0,
            reserved_bytes: 0,
            block_hashes: Vec::new(),
            tail: Vec::new(),
        })
    }

    /// Returns the chunk being written.
    pub fn chunk_id(&self) -> ChunkId {
        self.chunk_id
    }

    /// Returns the number of bytes written so far.
    pub fn length(&self) -> u64 {
        self.length.into()
    }

    /// Appends `data`, of any length. Whole blocks are written without a copy.
    /// After an error the writer must be dropped.
    pub fn write(&mut self, mut data: &[u8]) -> Result<(), StoreError> {
        let length = self.length() + data.len() as u64;
        if length > self.store.chunk_size().bytes() {
            return Err(self.build_length_error(length));
        }
        self.length = length as u32;
        let footprint = get_footprint(self.length);
        self.store.reserve_space(footprint - self.reserved_bytes)?;
        self.reserved_bytes = footprint;

        if !self.tail.is_empty() {
            let (head, rest) = data.split_at(data.len().min(BLOCK_BYTES - self.tail.len()));
            self.tail.extend_from_slice(head);
            data = rest;
            if self.tail.len() == BLOCK_BYTES {
                let block = mem::take(&mut self.tail);
                self.write_blocks(&block)?;
            }
        }
        let (blocks, tail) = data.split_at(data.len() - data.len() % BLOCK_BYTES);
        self.write_blocks(blocks)?;
        self.tail.extend_from_slice(tail);
        Ok(())
    }

    /// Checks the data against `expected_hash`, fsyncs it, and fsyncs its directory entry.
    /// Only then is the chunk in the inventory.
    pub fn commit(mut self, expected_hash: Hash) -> Result<(), StoreError> {
        let (chunk_id, length) = (self.chunk_id, self.length);
        let mut tail = mem::take(&mut self.tail);
        self.hash_blocks(&tail);
        let block_hashes = mem::take(&mut self.block_hashes);
        if length == 0 || block_hashes.len() != (length as usize).div_ceil(BLOCK_BYTES) {
            return Err(self.build_length_error(length.into()));
        }
        let chunk_hash = merge_hashes(&block_hashes);
        if chunk_hash != expected_hash {
            let (expected_hash, actual_hash) = (expected_hash.into(), chunk_hash.into());
            return Err(StoreError::HashMismatch { chunk_id, expected_hash, actual_hash });
        }
        let chunk_size = self.store.chunk_size();
        let trailer = Trailer { chunk_id, chunk_size, length, chunk_hash, block_hashes };
        tail.extend(encode_record(&trailer));
        self.file.write_all(&tail).with_context("write", &self.partial_path)?;
        self.file.sync_data().with_context("fsync", &self.partial_path)?;
        fs::rename(&self.partial_path, self.store.get_chunk_path(chunk_id, length))
            .with_context("rename", &self.partial_path)?;
        self.is_renamed = true;
        self.store.publish_chunk(chunk_id, length)
    }

    fn write_blocks(&mut self, blocks: &[u8]) -> Result<(), StoreError> {
        self.file.write_all(blocks).with_context("write", &self.partial_path)?;
        self.hash_blocks(blocks);
        Ok(())
    }

    fn hash_blocks(&mut self, blocks: &[u8]) {
        for block in blocks.chunks(BLOCK_BYTES) {
            let leaf_index = self.block_hashes.len();
            let hash = hash_leaf(self.store.chunk_size(), self.chunk_id, leaf_index, block);
            self.block_hashes.push(hash);
        }
    }

    fn build_length_error(&self, length: u64) -> StoreError {
        let max_length = self.store.chunk_size().bytes();
        StoreError::InvalidLength { chunk_id: self.chunk_id, length, max_length }
    }
}

impl Drop for ChunkWriter {
    fn drop(&mut self) {
        self.store.release_space(self.reserved_bytes);
        if !self.is_renamed
            && let Err(error) = remove_optional_file(&self.partial_path)
        {
            tracing::warn!(%error, "a partial chunk remains until the next start");
        }
    }
}
