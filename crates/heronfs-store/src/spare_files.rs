//! Empty partial files whose directory entries are durable, so that a small chunk needs one fsync.
//!
//! A chunk in such a **spare file** is durable once its data is. A power failure can undo the rename
//! that follows, so [`Store::open`] repeats the rename of each partial file that passes a re-hash.

use std::fs::{self, File, OpenOptions};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use heronfs_proto::ChunkId;
use heronfs_proto::codec::decode_record;

use crate::chunk_file::Trailer;
use crate::error::IoContext;
use crate::files::{ignore_read_only, open_private_file, remove_optional_file, sync_directory};
use crate::layout::format_chunk_name;
use crate::{Store, StoreError, StoredChunk};

/// A refill starts below this many spare files, so that it ends before a sequential writer has used them.
const MIN_SPARE_COUNT: usize = 8;
/// The files of one refill, which share an fsync of the directory.
const REFILL_COUNT: usize = 32;
/// The second fsync matters little to a longer chunk.
const MAX_CHUNK_BYTES: u32 = 1 << 20;

#[derive(Debug, Default)]
pub(crate) struct SpareFiles {
    paths: Vec<PathBuf>,
    /// A write has found or left fewer than [`MIN_SPARE_COUNT`].
    needs_refill: bool,
    is_refilling: bool,
}

/// Release 0.2.0 removes every partial file. It cannot be started again once a packed blob exists.
fn can_use_spare_file(chunk_id: ChunkId, length: u32) -> bool {
    chunk_id.blob_id.is_packed() && length <= MAX_CHUNK_BYTES
}

impl Store {
    /// Opens a spare file for a chunk of `length` bytes, if it may use one.
    pub(crate) fn take_spare_file(
        &self,
        chunk_id: ChunkId,
        length: u32,
    ) -> Option<(PathBuf, File)> {
        let mut spares = can_use_spare_file(chunk_id, length).then(|| self.lock_spare_files())?;
        let path = spares.paths.pop();
        spares.needs_refill = spares.paths.len() < MIN_SPARE_COUNT;
        drop(spares);
        // A file that this call created would have no durable entry.
        let file = OpenOptions::new().write(true).truncate(true).open(path.as_ref()?);
        path.zip(file.ok())
    }

    /// Returns whether [`Self::refill_spare_files`] has work, from memory.
    pub fn needs_spare_files(&self) -> bool {
        let spares = self.lock_spare_files();
        spares.needs_refill && !spares.is_refilling
    }

    /// Creates spare files if the writes of small chunks need them. Without any, those take two fsyncs.
    pub fn refill_spare_files(&self) -> Result<(), StoreError> {
        let mut spares = self.lock_spare_files();
        if !spares.needs_refill || std::mem::replace(&mut spares.is_refilling, true) {
            return Ok(());
        }
        drop(spares);
        let mut paths = Vec::from_iter((0..REFILL_COUNT).map(|_| self.allocate_partial_path()));
        let result = (paths.iter().try_for_each(|path| open_private_file(path, true).map(drop)))
            .and_then(|()| sync_directory(self.chunk_directory()));
        if result.is_err() {
            // The next start removes those that remain.
            paths.drain(..).for_each(|path| drop(remove_optional_file(&path)));
        }
        let mut spares = self.lock_spare_files();
        spares.paths.append(&mut paths);
        (spares.needs_refill, spares.is_refilling) = (false, false);
        result
    }
}

/// Renames the partial file at `path` if it is an intact chunk that a spare file can have, and returns
/// that. Any other is removed, unless it cannot be read. The caller must fsync the directory.
pub(crate) fn recover_partial_file(path: &Path) -> Result<Option<StoredChunk>, StoreError> {
    match rename_intact_chunk(path) {
        Ok(Some(chunk)) => return Ok(Some(chunk)),
        Ok(None) | Err(StoreError::Corrupt { .. }) => ignore_read_only(remove_optional_file(path))?,
        Err(error) => tracing::warn!(%error, "keeping a partial file until the next start"),
    }
    Ok(None)
}

fn rename_intact_chunk(path: &Path) -> Result<Option<StoredChunk>, StoreError> {
    let file = File::open(path).with_context("open", path)?;
    let trailer = find_trailer(&file).with_context("read", path)?;
    let Some(Trailer { chunk_id, length, .. }) =
        trailer.filter(|it| can_use_spare_file(it.chunk_id, it.length))
    else {
        return Ok(None);
    };
    let chunk_path = path.with_file_name(format_chunk_name(chunk_id, length));
    let chunk = StoredChunk { chunk_id, length, path: chunk_path };
    if chunk.verify().is_ok() {
        return Ok(None);
    }
    // The process may have been killed before its fsync.
    file.sync_data().with_context("fsync", path)?;
    StoredChunk { path: path.to_owned(), ..chunk }.verify()?;
    fs::rename(path, &chunk.path).with_context("rename", path)?;
    Ok(Some(chunk))
}

/// Returns the record at the end of `file` that states its own offset. The name has no length.
fn find_trailer(file: &File) -> std::io::Result<Option<Trailer>> {
    let file_bytes = file.metadata()?.len();
    let start = file_bytes.saturating_sub(Trailer::get_max_bytes(MAX_CHUNK_BYTES) as u64);
    let mut tail = vec![0; (file_bytes - start) as usize];
    file.read_exact_at(&mut tail, start)?;
    Ok((start.max(1)..file_bytes).find_map(|offset| {
        let trailer = decode_record::<Trailer>(&tail[(offset - start) as usize..]).ok()?;
        (u64::from(trailer.length) == offset).then_some(trailer)
    }))
}
