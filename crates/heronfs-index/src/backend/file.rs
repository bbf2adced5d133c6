//! The index database in a file.

use std::fs::{self, File, OpenOptions};
use std::io;
use std::num::NonZeroU64;
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};

use redb::{BackendError, StorageBackend};
use rustix::fs::{Advice, FallocateFlags, fadvise, fallocate};

use super::{IndexFile, IndexStorage};

/// The space that stays allocated past the last written byte, so that the index continues to accept
/// writes, deletes among them, when other data has filled the disk.
const RESERVED_BYTES: u64 = 8 << 20;

/// A database file. The caller holds the lock on the data directory.
#[derive(Clone, Debug)]
pub struct FileStorage {
    path: PathBuf,
}

impl FileStorage {
    /// Uses the file at `path`, which is created when the peer first joins a group.
    pub fn new(path: impl Into<PathBuf>) -> Self {
        Self { path: path.into() }
    }
}

impl IndexStorage for FileStorage {
    fn exists(&self) -> bool {
        // After an error the file may exist, and `open` reports the cause.
        self.path.try_exists().unwrap_or(true)
    }

    fn open(&self) -> io::Result<Box<dyn IndexFile>> {
        let mut options = OpenOptions::new();
        options.mode(0o600);
        let file = options.read(true).write(true).create(true).truncate(false).open(&self.path)?;
        if let Some(directory) = self.path.parent().filter(|path| !path.as_os_str().is_empty()) {
            File::open(directory)?.sync_all()?;
        }
        Ok(Box::new(PreallocatedFile { file, reserved_end: AtomicU64::new(0) }))
    }

    /// Keeps the latest corrupt file beside the database, for diagnosis.
    fn discard(&self) -> io::Result<()> {
        fs::rename(&self.path, self.path.with_extension("corrupt"))
    }
}

#[derive(Debug)]
struct PreallocatedFile {
    file: File,
    /// The end of the range that `fallocate` was last asked for.
    reserved_end: AtomicU64,
}

impl IndexFile for PreallocatedFile {
    fn evict_cached_bytes(&self, byte_range: Range<u64>) {
        let length = NonZeroU64::new(byte_range.end - byte_range.start);
        // The advice is optional: a file system that rejects it still returns the right bytes.
        let _ = fadvise(&self.file, byte_range.start, length, Advice::DontNeed);
    }
}

impl StorageBackend for PreallocatedFile {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.file.metadata()?.len())
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        Ok(self.file.read_exact_at(out, offset)?)
    }

    fn set_len(&self, length: u64) -> Result<(), BackendError> {
        if length < self.len()? {
            // Truncation releases the reserve.
            self.reserved_end.store(0, Ordering::Relaxed);
        }
        Ok(self.file.set_len(length)?)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        Ok(self.file.sync_data()?)
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        if offset + RESERVED_BYTES > self.reserved_end.load(Ordering::Relaxed) {
            // Best effort: the disk may be full, or the file system may not support it.
            let length = RESERVED_BYTES + RESERVED_BYTES / 4;
            let _ = fallocate(&self.file, FallocateFlags::KEEP_SIZE, offset, length);
            self.reserved_end.store(offset + length, Ordering::Relaxed);
        }
        Ok(self.file.write_all_at(data, offset)?)
    }
}
