//! The trailer of a chunk file.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use heronfs_proto::codec::{DISK_FORMAT_VERSION, DecodeError, decode_record, encode_record};
use heronfs_proto::hash_tree::ChunkTree;
use heronfs_proto::{BLOCK_BYTES, ChunkId, ChunkSize, Hash};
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

    /// Returns the size of the record that this release writes for a chunk of `length` bytes.
    pub fn compute_record_bytes(chunk_id: ChunkId, chunk_size: ChunkSize, length: u32) -> usize {
        let chunk_hash = Hash([0; 32]);
        let block_hashes = vec![chunk_hash; (length as usize).div_ceil(BLOCK_BYTES)];
        encode_record(&Self { chunk_id, chunk_size, length, chunk_hash, block_hashes }).len()
    }

    /// Returns the tree of the block hashes if the trailer is self-consistent and belongs to this file.
    pub fn build_verified_tree(&self, chunk_id: ChunkId, length: u32) -> Option<ChunkTree> {
        let is_own = (self.chunk_id, self.length) == (chunk_id, length)
            && self.block_hashes.len() == (length as usize).div_ceil(BLOCK_BYTES);
        let tree = is_own.then(|| ChunkTree::new(self.block_hashes.clone()))?;
        (tree.chunk_hash() == self.chunk_hash).then_some(tree)
    }
}

pub(crate) fn open_chunk_file(path: &Path, chunk_id: ChunkId) -> Result<File, StoreError> {
    match File::open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            Err(StoreError::NotFound(chunk_id))
        }
        result => result.with_context("open", path),
    }
}

/// A chunk file whose trailer is verified.
#[derive(Debug)]
pub struct ChunkFile {
    pub(crate) trailer: Trailer,
    pub(crate) tree: ChunkTree,
}

impl ChunkFile {
    /// Opens the file at `path`, whose name gives `chunk_id` and a nonzero `length`.
    pub(crate) fn open(path: PathBuf, chunk_id: ChunkId, length: u32) -> Result<Self, StoreError> {
        Self::read_trailer(&open_chunk_file(&path, chunk_id)?, &path, chunk_id, length)
    }

    /// Like [`Self::open`], for the open `file` at `path`.
    pub(crate) fn read_trailer(
        file: &File,
        path: &Path,
        chunk_id: ChunkId,
        length: u32,
    ) -> Result<Self, StoreError> {
        let mut record = vec![0; Trailer::get_max_bytes(length)];
        let read_record =
            |record: &mut [u8]| file.read_at(record, length.into()).with_context("read", path);
        let mut record_bytes = read_record(&mut record)?;
        if record[0] > DISK_FORMAT_VERSION {
            // Only the checksum at its end tells a later format from a damaged first byte.
            record.resize(MAX_LATER_TRAILER_BYTES, 0);
            record_bytes = read_record(&mut record)?;
        }
        let cause = match decode_record::<Trailer>(&record[..record_bytes]) {
            Ok(trailer) => match trailer.build_verified_tree(chunk_id, length) {
                Some(tree) => return Ok(Self { trailer, tree }),
                None => "its trailer does not match its file name".to_owned(),
            },
            Err(cause @ DecodeError::UnsupportedFormat(_)) => {
                return Err(StoreError::UnsupportedFormat { path: path.to_owned(), cause });
            }
            Err(error) => format!("its trailer is invalid: {error}"),
        };
        Err(StoreError::Corrupt { chunk_id, cause })
    }

    /// Returns the hash of the chunk.
    pub fn chunk_hash(&self) -> Hash {
        self.trailer.chunk_hash
    }
}
