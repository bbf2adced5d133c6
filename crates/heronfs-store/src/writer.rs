//! Writing chunks durably.

use std::fs::{self, File};
use std::path::PathBuf;

use bytes::Bytes;
use heronfs_proto::codec::encode_record;
use heronfs_proto::hash_tree::{hash_blocks, merge_hashes};
use heronfs_proto::{BLOCK_BYTES, ChunkId, Hash};
use rustix::fs::{Advice, FallocateFlags, fadvise, fallocate};

use crate::chunk_file::Trailer;
use crate::direct_write::write_pieces;
use crate::error::IoContext;
use crate::files::{open_private_file, remove_optional_file, sync_directory};
use crate::store::get_footprint;
use crate::{Store, StoreError};

/// A chunk of at least this length is allocated first, which saves one of 5 write requests on ext4.
const MIN_PREALLOCATED_BYTES: usize = 1 << 20;

/// A chunk to write.
#[derive(Debug)]
pub struct VerifiedChunk<Piece = Bytes> {
    /// The chunk.
    pub chunk_id: ChunkId,
    /// Their concatenation is its content.
    pub pieces: Vec<Piece>,
    /// The caller has verified the content against them.
    pub block_hashes: Vec<Hash>,
}

impl<Piece: AsRef<[u8]>> VerifiedChunk<Piece> {
    /// Returns the length of the content.
    pub fn count_bytes(&self) -> usize {
        self.pieces.iter().map(|piece| piece.as_ref().len()).sum()
    }
}

/// The file and the reserved space of a chunk that is not committed. Dropping it frees both.
struct PartialChunk<'a> {
    store: &'a Store,
    chunk_id: ChunkId,
    length: u32,
    chunk_hash: Hash,
    path: PathBuf,
    /// The directory entry of `path` is durable.
    is_spare: bool,
    is_renamed: bool,
}

impl Store {
    /// Checks `data` against `expected_hash`, and stores it like [`Self::write_verified_chunk`].
    pub fn write_chunk(
        &self,
        chunk_id: ChunkId,
        data: &[u8],
        expected_hash: Hash,
    ) -> Result<(), StoreError> {
        let block_hashes = hash_blocks(self.chunk_size(), chunk_id.index, data);
        self.validate_length(chunk_id, data.len(), &block_hashes)?;
        let actual_hash = merge_hashes(&block_hashes);
        if actual_hash != expected_hash {
            let (expected_hash, actual_hash) = (expected_hash.into(), actual_hash.into());
            return Err(StoreError::HashMismatch { chunk_id, expected_hash, actual_hash });
        }
        self.write_verified_chunk(chunk_id, &[data], block_hashes)
    }

    /// Writes the concatenation of `pieces`, which the caller has verified against `block_hashes`.
    /// It replaces any stored copy, and is in the inventory only after the fsyncs of its data and
    /// its directory entry, or of that of a [spare file](Self::refill_spare_files).
    pub fn write_verified_chunk(
        &self,
        chunk_id: ChunkId,
        pieces: &[impl AsRef<[u8]>],
        block_hashes: Vec<Hash>,
    ) -> Result<(), StoreError> {
        let pieces = Vec::from_iter(pieces.iter().map(AsRef::as_ref));
        let chunk = VerifiedChunk { chunk_id, pieces, block_hashes };
        self.write_verified_chunks(vec![chunk], &mut Vec::new())
    }

    /// Like [`Self::write_verified_chunk`] for each of `chunks`, with one fsync of the directory. It adds
    /// the ID of each chunk that enters the inventory to `stored_ids`, even if it fails for another.
    pub fn write_verified_chunks(
        &self,
        chunks: Vec<VerifiedChunk<impl AsRef<[u8]>>>,
        stored_ids: &mut Vec<ChunkId>,
    ) -> Result<(), StoreError> {
        let is_alone = chunks.len() == 1;
        let partials = chunks.iter().map(|chunk| self.reserve_partial_chunk(chunk));
        let partials = partials.collect::<Result<Vec<_>, _>>()?;
        let files = (partials.into_iter().zip(chunks))
            .map(|(partial, chunk)| self.write_partial_chunk(partial, chunk, is_alone));
        let files = files.collect::<Result<Vec<_>, _>>();
        let result = files.and_then(|files| self.commit_partial_chunks(files, stored_ids));
        if matches!(result, Err(StoreError::Full { .. })) {
            self.learn_quota();
        }
        result
    }

    fn commit_partial_chunks(
        &self,
        mut files: Vec<(PartialChunk<'_>, File)>,
        stored_ids: &mut Vec<ChunkId>,
    ) -> Result<(), StoreError> {
        for (_, file) in files.iter().skip(1) {
            // This starts the writeback, so the journal commit of the first fsync covers all files.
            let _ = fadvise(file, 0, None, Advice::DontNeed);
        }
        for (partial, file) in &files {
            file.sync_data().with_context("fsync", &partial.path)?;
        }
        for (partial, file) in &mut files {
            fs::rename(&partial.path, self.get_chunk_path(partial.chunk_id, partial.length))
                .with_context("rename", &partial.path)?;
            partial.is_renamed = true;
            if let Ok(metadata) = file.metadata() {
                let mut hashes = self.lock_recent_hashes();
                hashes.insert_hash(partial.chunk_id, partial.chunk_hash, &metadata);
            }
        }
        if files.iter().any(|(partial, _)| !partial.is_spare) {
            sync_directory(self.chunk_directory())?;
        }
        for (partial, _) in files {
            self.publish_chunk(partial.chunk_id, partial.length)?;
            stored_ids.push(partial.chunk_id);
        }
        Ok(())
    }

    /// Checks the length of `chunk`, and reserves its space. It creates no file.
    fn reserve_partial_chunk(
        &self,
        chunk: &VerifiedChunk<impl AsRef<[u8]>>,
    ) -> Result<PartialChunk<'_>, StoreError> {
        let length =
            self.validate_length(chunk.chunk_id, chunk.count_bytes(), &chunk.block_hashes)?;
        self.reserve_space(get_footprint(length))?;
        Ok(PartialChunk {
            store: self,
            chunk_id: chunk.chunk_id,
            length,
            chunk_hash: merge_hashes(&chunk.block_hashes),
            path: self.allocate_partial_path(),
            is_spare: false,
            is_renamed: false,
        })
    }

    /// Writes `chunk` and its trailer to a partial file, without an fsync. A chunk that `is_alone` shares
    /// no fsync of the directory, so it may take a spare file.
    fn write_partial_chunk<'a>(
        &self,
        mut partial: PartialChunk<'a>,
        chunk: VerifiedChunk<impl AsRef<[u8]>>,
        is_alone: bool,
    ) -> Result<(PartialChunk<'a>, File), StoreError> {
        let byte_count = chunk.count_bytes();
        let VerifiedChunk { chunk_id, pieces, block_hashes } = chunk;
        let (chunk_size, length, chunk_hash) =
            (self.chunk_size(), partial.length, partial.chunk_hash);
        let trailer =
            encode_record(&Trailer { chunk_id, chunk_size, length, chunk_hash, block_hashes });
        let pieces = Vec::from_iter(pieces.iter().map(AsRef::as_ref).chain([&trailer[..]]));

        let file = match is_alone.then(|| self.take_spare_file(chunk_id, length)).flatten() {
            Some((path, file)) => {
                (partial.path, partial.is_spare) = (path, true);
                file
            }
            None => open_private_file(&partial.path, true)?,
        };
        if byte_count >= MIN_PREALLOCATED_BYTES {
            // This saves one of 5 disk requests on ext4. The write reports a lack of space.
            let _ =
                fallocate(&file, FallocateFlags::empty(), 0, (byte_count + trailer.len()) as u64);
        }
        write_pieces(&file, &pieces).with_context("write", &partial.path)?;
        Ok((partial, file))
    }

    /// Returns `length` if a chunk can have it, and `block_hashes` has one hash for each block.
    fn validate_length(
        &self,
        chunk_id: ChunkId,
        length: usize,
        block_hashes: &[Hash],
    ) -> Result<u32, StoreError> {
        let max_length = self.chunk_size().bytes();
        let is_valid = (1..=max_length).contains(&(length as u64))
            && block_hashes.len() == length.div_ceil(BLOCK_BYTES);
        let error = StoreError::InvalidLength { chunk_id, length: length as u64, max_length };
        if is_valid { Ok(length as u32) } else { Err(error) }
    }
}

impl Drop for PartialChunk<'_> {
    fn drop(&mut self) {
        self.store.release_space(get_footprint(self.length));
        if !self.is_renamed
            && let Err(error) = remove_optional_file(&self.path)
        {
            tracing::warn!(%error, "a partial chunk remains until the next start");
        }
    }
}
