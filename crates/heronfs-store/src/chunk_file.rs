//! Reading and verifying one chunk file.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use heronfs_proto::codec::{DISK_FORMAT_VERSION, DecodeError, decode_record};
use heronfs_proto::hash_tree::{hash_block, merge_hashes};
use heronfs_proto::{BLOCK_BYTES, ChunkId, ChunkSize, Hash};
use rustix::fs::{Advice, fadvise};
use serde::{Deserialize, Serialize};

use crate::StoreError;
use crate::error::IoContext;

/// The trailer of a later disk format must not be longer than this.
const MAX_LATER_TRAILER_BYTES: usize = 1 << 20;

/// The record that follows the data, so that blocks are page-aligned and written in one pass.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Trailer {
    pub chunk_id: ChunkId,
    pub chunk_size: ChunkSize,
    pub length: u32,
    pub chunk_hash: Hash,
    pub block_hashes: Vec<Hash>,
}

impl Trailer {
    /// Returns an upper bound on the encoded size of the trailer for `length` bytes of data.
    pub fn get_max_bytes(length: u32) -> usize {
        128 + size_of::<Hash>() * (length as usize).div_ceil(BLOCK_BYTES)
    }

    /// Checks that the trailer is self-consistent and belongs to this file.
    fn matches_chunk(&self, chunk_id: ChunkId, length: u32) -> bool {
        (self.chunk_id, self.length) == (chunk_id, length)
            && self.block_hashes.len() == (length as usize).div_ceil(BLOCK_BYTES)
            && merge_hashes(&self.block_hashes) == self.chunk_hash
    }
}

/// Hashes the block at `leaf_index` of the chunk `chunk_id`.
fn hash_leaf(chunk_size: ChunkSize, chunk_id: ChunkId, leaf_index: usize, block: &[u8]) -> Hash {
    let first_block_index = u64::from(chunk_id.index) * u64::from(chunk_size.block_count());
    hash_block(first_block_index + leaf_index as u64, block)
}

/// An open chunk whose trailer is verified. It stays readable after the chunk is deleted.
#[derive(Debug)]
pub struct ChunkFile {
    file: File,
    path: PathBuf,
    trailer: Trailer,
}

impl ChunkFile {
    /// Opens the file at `path`, whose name gives `chunk_id` and a nonzero `length`.
    pub(crate) fn open(path: PathBuf, chunk_id: ChunkId, length: u32) -> Result<Self, StoreError> {
        let file = match File::open(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                return Err(StoreError::NotFound(chunk_id));
            }
            result => result.with_context("open", &path)?,
        };
        let mut record = vec![0; Trailer::get_max_bytes(length)];
        let read_record =
            |record: &mut [u8]| file.read_at(record, length.into()).with_context("read", &path);
        let mut record_bytes = read_record(&mut record)?;
        if record[0] > DISK_FORMAT_VERSION {
            // Only the checksum at its end tells a later format from a damaged first byte.
            record.resize(MAX_LATER_TRAILER_BYTES, 0);
            record_bytes = read_record(&mut record)?;
        }
        let cause = match decode_record::<Trailer>(&record[..record_bytes]) {
            Ok(trailer) if trailer.matches_chunk(chunk_id, length) => {
                return Ok(Self { file, path, trailer });
            }
            Err(cause @ DecodeError::UnsupportedFormat(_)) => {
                return Err(StoreError::UnsupportedFormat { path, cause });
            }
            Ok(_) => "its trailer does not match its file name".to_owned(),
            Err(error) => format!("its trailer is invalid: {error}"),
        };
        Err(StoreError::Corrupt { chunk_id, cause })
    }

    /// Returns the length of the data.
    pub fn length(&self) -> u64 {
        self.trailer.length.into()
    }

    /// Returns the hash of the chunk.
    pub fn chunk_hash(&self) -> Hash {
        self.trailer.chunk_hash
    }

    /// Returns the hash of each block. They merge to [`Self::chunk_hash`].
    pub fn block_hashes(&self) -> &[Hash] {
        &self.trailer.block_hashes
    }

    /// Returns the open file, in which the data starts at offset 0.
    pub fn into_file(self) -> File {
        self.file
    }

    /// Fills `buffer` from `offset` of the data, without verifying it. The range must lie within
    /// [`Self::length`].
    pub fn read_at(&self, buffer: &mut [u8], offset: u64) -> Result<(), StoreError> {
        if offset.saturating_add(buffer.len() as u64) > self.length() {
            let message = format!("{} bytes at offset {offset} exceed the chunk", buffer.len());
            let error = io::Error::new(io::ErrorKind::InvalidInput, message);
            return Err(error).with_context("read", &self.path);
        }
        match self.file.read_exact_at(buffer, offset) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => {
                Err(self.build_corruption_error("its file is truncated".to_owned()))
            }
            result => result.with_context("read", &self.path),
        }
    }

    /// Re-hashes every block as the disk has it, and leaves none in the page cache.
    pub fn verify(&self) -> Result<(), StoreError> {
        let Trailer { chunk_id, chunk_size, length, ref block_hashes, .. } = self.trailer;
        self.evict_cached_pages();
        let mut buffer = vec![0; BLOCK_BYTES.min(length as usize)];
        for (leaf_index, expected_hash) in block_hashes.iter().enumerate() {
            let offset = leaf_index * BLOCK_BYTES;
            let block = &mut buffer[..BLOCK_BYTES.min(length as usize - offset)];
            self.read_at(block, offset as u64)?;
            if hash_leaf(chunk_size, chunk_id, leaf_index, block) != *expected_hash {
                let cause = format!("block {leaf_index} does not match its hash");
                return Err(self.build_corruption_error(cause));
            }
        }
        self.evict_cached_pages();
        Ok(())
    }

    fn evict_cached_pages(&self) {
        // The advice is optional: a file system that rejects it still returns the right bytes.
        let _ = fadvise(&self.file, 0, None, Advice::DontNeed);
    }

    fn build_corruption_error(&self, cause: String) -> StoreError {
        StoreError::Corrupt { chunk_id: self.trailer.chunk_id, cause }
    }
}
