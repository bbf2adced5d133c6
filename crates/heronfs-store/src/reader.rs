//! Reads blocks of a chunk with as few disk requests as possible.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use bytes::Bytes;
use heronfs_memory::{BlockBuffer, BufferPool, HugePageBuffer, is_resident, read_resident_bytes};
use heronfs_proto::codec::decode_record;
use heronfs_proto::hash_tree::{ChunkTree, hash_blocks};
use heronfs_proto::{BLOCK_BYTES, ChunkId, Hash};
use rustix::fs::{Advice, CWD, Mode, OFlags, ResolveFlags, fadvise, fcntl_setfl, openat2};

use crate::chunk_file::{Trailer, open_chunk_file};
use crate::error::IoContext;
use crate::{ChunkFile, Store, StoreError};

/// A read of this length bypasses the page cache, whose read-ahead would split it into more
/// requests, and whose memory is the owner's.
const MIN_DIRECT_BYTES: usize = 1 << 20;
/// The trailer is read together with the blocks if at most this many bytes are between them.
const MAX_GAP_BYTES: usize = 256 << 10;
/// A multiple of the logical block size of every disk.
pub(crate) const DIRECT_ALIGNMENT: usize = 4096;

static READ_BUFFERS: BufferPool<HugePageBuffer, { 16 << 20 }> = BufferPool::new();

/// An open chunk file, and the blocks to read from it.
#[derive(Debug)]
pub struct BlockRead {
    file: File,
    path: PathBuf,
    chunk_id: ChunkId,
    chunk_length: u32,
    /// The offsets of the blocks.
    data: Range<usize>,
    /// The end of the read, which is past `data` if it includes the trailer.
    end: usize,
}

impl Store {
    /// Like [`Self::prepare_read`], but returns `None` unless neither this call nor a read of the
    /// blocks and the trailer waits for the disk.
    pub fn prepare_cached_read(&self, chunk_id: ChunkId, leaves: Range<u32>) -> Option<BlockRead> {
        let length = self.get_chunk_length(chunk_id)?;
        let (path, flags) =
            (self.get_chunk_path(chunk_id, length), OFlags::RDONLY | OFlags::CLOEXEC);
        let file = openat2(CWD, &path, flags, Mode::empty(), ResolveFlags::CACHED).ok()?;
        Some(BlockRead::new(file.into(), path, chunk_id, length, leaves))
            .filter(BlockRead::is_cached)
    }

    /// Opens a durable chunk for the blocks at `leaves`, which may extend past its end.
    pub fn prepare_read(
        &self,
        chunk_id: ChunkId,
        leaves: Range<u32>,
    ) -> Result<BlockRead, StoreError> {
        let length = self.get_chunk_length(chunk_id).ok_or(StoreError::NotFound(chunk_id))?;
        BlockRead::open(self.get_chunk_path(chunk_id, length), chunk_id, length, leaves)
    }
}

impl BlockRead {
    pub(crate) fn open(
        path: PathBuf,
        chunk_id: ChunkId,
        chunk_length: u32,
        leaves: Range<u32>,
    ) -> Result<Self, StoreError> {
        Ok(Self::new(open_chunk_file(&path, chunk_id)?, path, chunk_id, chunk_length, leaves))
    }

    fn new(
        file: File,
        path: PathBuf,
        chunk_id: ChunkId,
        chunk_length: u32,
        leaves: Range<u32>,
    ) -> Self {
        let length = chunk_length as usize;
        let get_offset = |leaf_index: u32| length.min(leaf_index as usize * BLOCK_BYTES);
        let data = get_offset(leaves.start)..get_offset(leaves.end);
        let has_trailer = length - data.end <= MAX_GAP_BYTES;
        let end =
            if has_trailer { length + Trailer::get_max_bytes(chunk_length) } else { data.end };
        Self { file, path, chunk_id, chunk_length, data, end }
    }

    /// Returns the length of the whole chunk.
    pub fn get_chunk_length(&self) -> u32 {
        self.chunk_length
    }

    /// Returns the total length of the blocks.
    pub fn byte_count(&self) -> u64 {
        self.data.len() as u64
    }

    /// Returns whether the page cache has the blocks and the trailer. It starts no I/O.
    pub fn is_cached(&self) -> bool {
        let (Ok(metadata), chunk_length) = (self.file.metadata(), self.chunk_length.into()) else {
            return false;
        };
        let (data, trailer) =
            (self.data.start as u64..self.data.end as u64, chunk_length..metadata.len());
        !trailer.is_empty() && is_resident(&self.file, &[data, trailer])
    }

    /// Returns the blocks, unverified, and the hashes of all blocks of the chunk.
    pub fn read_blocks(&self) -> Result<(Bytes, Vec<Hash>), StoreError> {
        let (data, trailer) = self.read_with_trailer(false)?;
        Ok((data, trailer.block_hashes))
    }

    /// Returns the tree of the hashes of all blocks of the chunk.
    pub fn read_chunk_tree(&self) -> Result<ChunkTree, StoreError> {
        Ok(self.read_trailer()?.tree)
    }

    /// Returns the block at `leaf_index` of the chunk if the page cache still has it.
    pub fn read_cached_block(&self, leaf_index: u32) -> Option<Bytes> {
        let offset = u64::from(leaf_index) * BLOCK_BYTES as u64;
        let length = BLOCK_BYTES.min(u64::from(self.chunk_length).checked_sub(offset)? as usize);
        let mut buffer = BlockBuffer::allocate().ok()?;
        let read_bytes = read_resident_bytes(&self.file, &mut buffer.as_mut()[..length], offset);
        (read_bytes == length).then(|| buffer.freeze().slice(..length))
    }

    fn read_trailer(&self) -> Result<ChunkFile, StoreError> {
        ChunkFile::read_trailer(&self.file, &self.path, self.chunk_id, self.chunk_length)
    }

    /// Re-hashes a whole chunk as the disk has it, whatever the page cache has.
    pub(crate) fn verify_chunk(&self) -> Result<(), StoreError> {
        let (data, trailer) = self.read_with_trailer(true)?;
        let hashes = hash_blocks(trailer.chunk_size, self.chunk_id.index, &data);
        match hashes.iter().zip(&trailer.block_hashes).position(|(left, right)| left != right) {
            Some(index) => Err(self.build_error(format!("block {index} does not match its hash"))),
            None => Ok(()),
        }
    }

    fn read_with_trailer(&self, needs_disk: bool) -> Result<(Bytes, Trailer), StoreError> {
        let bytes = self.read_span(needs_disk).with_context("read", &self.path)?;
        let record = bytes.get(self.chunk_length as usize - self.data.start..).unwrap_or_default();
        let trailer = match decode_record::<Trailer>(record) {
            Ok(trailer)
                if trailer.build_verified_tree(self.chunk_id, self.chunk_length).is_some() =>
            {
                trailer
            }
            // The span does not include the trailer, or this names what is wrong with it.
            _ => self.read_trailer()?.trailer,
        };
        if bytes.len() < self.data.len() {
            return Err(self.build_error("its file is truncated".to_owned()));
        }
        Ok((bytes.slice(..self.data.len()), trailer))
    }

    fn read_span(&self, needs_disk: bool) -> io::Result<Bytes> {
        let length = (self.end - self.data.start).next_multiple_of(DIRECT_ALIGNMENT);
        let is_long = length >= MIN_DIRECT_BYTES;
        // A file system that refuses the flag or the advice still returns the right bytes.
        let is_direct = is_long && fcntl_setfl(&self.file, OFlags::DIRECT).is_ok();
        if needs_disk && !is_direct {
            let _ = fadvise(&self.file, 0, None, Advice::DontNeed);
        }
        if !is_long {
            let _ = fadvise(&self.file, 0, None, Advice::Random);
            let mut buffer = vec![0; length];
            let read_bytes = self.fill_buffer(&mut buffer)?;
            return Ok(Bytes::from(buffer).slice(..read_bytes));
        }
        let mut buffer = READ_BUFFERS.take_buffer();
        buffer.bytes.ensure_length(self.chunk_length.next_power_of_two() as usize + BLOCK_BYTES)?;
        let result = self.fill_buffer(&mut buffer.bytes.as_mut()[..length]);
        // Other reads of the file are not aligned.
        fcntl_setfl(&self.file, OFlags::empty())?;
        Ok(Bytes::from(buffer).slice(..result?))
    }

    /// Returns the number of bytes read, which is less than the blocks have only at the file's end.
    fn fill_buffer(&self, buffer: &mut [u8]) -> io::Result<usize> {
        let mut read_bytes = 0;
        // Only the file's end is unaligned, and a direct read from there can fail with `EINVAL`.
        while read_bytes < self.data.len() && read_bytes.is_multiple_of(DIRECT_ALIGNMENT) {
            let offset = (self.data.start + read_bytes) as u64;
            match self.file.read_at(&mut buffer[read_bytes..], offset)? {
                0 => break,
                byte_count => read_bytes += byte_count,
            }
        }
        Ok(read_bytes)
    }

    fn build_error(&self, cause: String) -> StoreError {
        StoreError::Corrupt { chunk_id: self.chunk_id, cause }
    }
}
