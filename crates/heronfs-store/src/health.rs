//! Checks of the inventory and of the data directory against the file system.

use std::fs;
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use heronfs_proto::{ChunkId, Hash};
use rustix::fs::{Access, AtFlags, CWD, Mode, OFlags, StatxFlags, chmod, statx};

use crate::chunk_file::Trailer;
use crate::error::IoContext;
use crate::files::{ignore_read_only, open_private_file, remove_optional_file, sync_directory};
use crate::inspect::list_stored_chunks;
use crate::{ChunkFile, Store, StoreError, StoredChunk};

impl Store {
    /// Checks that the file of a chunk has the expected size and may be opened. It reads only the
    /// trailer of a file of another size, which a later format may have.
    pub fn check_chunk_file(&self, chunk_id: ChunkId) -> Result<(), StoreError> {
        let length = self.get_chunk_length(chunk_id).ok_or(StoreError::NotFound(chunk_id))?;
        let path = self.get_chunk_path(chunk_id, length);
        let metadata = match fs::metadata(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                return Err(StoreError::NotFound(chunk_id));
            }
            result => result.with_context("stat", &path)?,
        };
        if !metadata.is_file() {
            let cause = "its file is not a regular file".to_owned();
            return Err(StoreError::Corrupt { chunk_id, cause });
        }
        let record_bytes = Trailer::compute_record_bytes(chunk_id, self.chunk_size(), length);
        if metadata.len() == u64::from(length) + record_bytes as u64 {
            return rustix::fs::access(&path, Access::READ_OK).with_context("read", &path);
        }
        ChunkFile::open(path, chunk_id, length).map(drop)
    }

    /// Returns the hash of a chunk whose file and trailer are intact, with one lookup of its path. After
    /// `None`, [`Self::check_chunk_file`] and [`Self::open_chunk`] give the cause.
    pub fn find_intact_hash(&self, chunk_id: ChunkId) -> Option<Hash> {
        self.find_recent_hash(chunk_id).or_else(|| {
            let length = self.get_chunk_length(chunk_id)?;
            let path = self.get_chunk_path(chunk_id, length);
            // The path may name a FIFO.
            let flags = OFlags::RDONLY | OFlags::NONBLOCK | OFlags::CLOEXEC;
            let file = rustix::fs::open(&path, flags, Mode::empty()).ok()?.into();
            Some(ChunkFile::read_trailer(&file, &path, chunk_id, length).ok()?.chunk_hash())
        })
    }

    /// Checks that the data directory is still the one that was locked, and that the kernel permits
    /// reads of the chunk directory.
    pub fn check_directory(&self) -> Result<(), StoreError> {
        let (path, locked_directory) = self.data_directory();
        let get_identity = |metadata: fs::Metadata| (metadata.dev(), metadata.ino());
        let locked = locked_directory.metadata().map(get_identity).with_context("stat", path)?;
        if fs::metadata(path).map(get_identity).with_context("stat", path)? != locked {
            let cause = io::Error::other("the directory was unmounted or replaced");
            return Err(cause).with_context("use", path);
        }
        rustix::fs::access(self.chunk_directory(), Access::READ_OK | Access::EXEC_OK)
            .with_context("read", self.chunk_directory())
    }

    /// Checks that the kernel permits writes to the chunk directory. It writes nothing.
    pub fn check_write_access(&self) -> Result<(), StoreError> {
        rustix::fs::access(self.chunk_directory(), Access::WRITE_OK)
            .with_context("write to", self.chunk_directory())
    }

    /// Lists the chunk files for which `is_selected` holds, whether or not the inventory has them.
    pub fn list_chunk_files(
        &self,
        is_selected: impl Fn(ChunkId) -> bool,
    ) -> Result<Vec<StoredChunk>, StoreError> {
        self.check_directory()?;
        list_stored_chunks(self.chunk_directory(), is_selected)
    }

    /// Fsyncs a file of [`Self::list_chunk_files`], which the caller has verified, and adds it to
    /// the inventory.
    pub fn restore_chunk(&self, chunk: &StoredChunk) -> Result<(), StoreError> {
        let result = fs::File::open(&chunk.path).and_then(|file| file.sync_data());
        ignore_read_only(result.with_context("fsync", &chunk.path))?;
        ignore_read_only(sync_directory(self.chunk_directory()))?;
        self.publish_chunk(chunk.chunk_id, chunk.length)
    }

    /// Removes the file of `chunk`, which the inventory lacks, if that leaves the file of the same
    /// chunk in `keeper`. Links and union file systems show one file under two paths, and the latter
    /// under two inodes, so this makes the file read-only and checks that the other stays writable.
    pub fn remove_duplicate(&self, chunk: &StoredChunk, keeper: &Store) -> Result<(), StoreError> {
        let (chunk_id, path) = (chunk.chunk_id, &chunk.path);
        let length = keeper.get_chunk_length(chunk_id).ok_or(StoreError::NotFound(chunk_id))?;
        let kept_path = keeper.get_chunk_path(chunk_id, length);
        let is_writable = |path: &Path| {
            // A FUSE file system would otherwise answer from the kernel's cache.
            let status = statx(CWD, path, AtFlags::STATX_FORCE_SYNC, StatxFlags::MODE);
            status
                .map(|it| u32::from(it.stx_mode) & Mode::WUSR.bits() != 0)
                .with_context("stat", path)
        };
        chmod(path, Mode::RUSR).with_context("change the mode of", path)?;
        if is_writable(path)? || !is_writable(&kept_path)? {
            let cause = format!("it may be the same file as {}", kept_path.display());
            return Err(io::Error::other(cause)).with_context("remove", path);
        }
        self.remove_corrupt_file(chunk)
    }

    /// Creates, writes, fsyncs and removes a file in the chunk directory.
    pub fn probe_write(&self) -> Result<(), StoreError> {
        let path = self.allocate_partial_path();
        let mut file = open_private_file(&path, true)?;
        let result = file.write_all(&[0]).and_then(|()| file.sync_data());
        result.with_context("write", &path).and(remove_optional_file(&path))
    }
}
