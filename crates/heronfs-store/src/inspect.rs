//! Read-only access to a data directory that a peer may have open.

use std::fs;
use std::path::{Path, PathBuf};

use heronfs_proto::ChunkId;
use heronfs_proto::codec::decode_record;

use crate::error::IoContext;
use crate::files::read_optional_file;
use crate::layout::{
    CHUNK_DIRECTORY, FORMAT_FILE, check_format, format_chunk_name, scan_chunk_directory,
};
use crate::{BlockRead, ChunkFile, StoreError};

/// A complete chunk file in a data directory.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredChunk {
    /// The chunk.
    pub chunk_id: ChunkId,
    /// The length of its data, which starts at offset 0 of the file.
    pub length: u32,
    /// The file.
    pub path: PathBuf,
}

impl StoredChunk {
    /// Re-hashes the chunk. Returns [`StoreError::NotFound`] if it was deleted meanwhile.
    pub fn verify(&self) -> Result<(), StoreError> {
        BlockRead::open(self.path.clone(), self.chunk_id, self.length, 0..u32::MAX)?.verify_chunk()
    }
}

/// Lists the chunks in `data_directory` in increasing order. Takes no lock and writes nothing.
pub fn inspect(data_directory: &Path) -> Result<Vec<StoredChunk>, StoreError> {
    fs::read_dir(data_directory).with_context("list", data_directory)?;
    check_format(data_directory)?;
    let chunk_directory = data_directory.join(CHUNK_DIRECTORY);
    if !chunk_directory.try_exists().with_context("list", &chunk_directory)? {
        return Ok(Vec::new());
    }
    list_stored_chunks(&chunk_directory, |_| true)
}

pub(crate) fn list_stored_chunks(
    chunk_directory: &Path,
    is_selected: impl Fn(ChunkId) -> bool,
) -> Result<Vec<StoredChunk>, StoreError> {
    let mut chunks = scan_chunk_directory(chunk_directory, is_selected)?.chunks;
    chunks.dedup_by_key(|(chunk_id, _)| *chunk_id);
    let describe_chunk = |(chunk_id, length)| {
        let path = chunk_directory.join(format_chunk_name(chunk_id, length));
        StoredChunk { chunk_id, length, path }
    };
    Ok(chunks.into_iter().map(describe_chunk).collect())
}

/// Fails if a later release wrote any chunk. It reads every trailer, unless the format file is
/// intact and so already gives the answer.
pub(crate) fn check_chunk_formats(data_directory: &Path) -> Result<(), StoreError> {
    if decode_record::<()>(&read_optional_file(&data_directory.join(FORMAT_FILE))?).is_ok() {
        return Ok(());
    }
    inspect(data_directory)?.into_iter().try_for_each(|chunk| {
        match ChunkFile::open(chunk.path, chunk.chunk_id, chunk.length) {
            Err(error @ StoreError::UnsupportedFormat { .. }) => Err(error),
            _ => Ok(()),
        }
    })
}
