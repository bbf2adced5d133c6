//! The index database in a directory: the state file, and its log and its reserve beside it.

use std::fs::{self, File, OpenOptions};
use std::io;
use std::num::NonZeroU64;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use heronfs_proto::consensus::AcceptedWrites;
use redb::{BackendError, StorageBackend};
use rustix::fs::{Advice, FallocateFlags, fadvise, fallocate};

use super::reserve::{Reserve, STEP_BYTES};
use super::{IndexFile, IndexStorage, is_out_of_space};
use crate::database::list_group_logs;

pub(super) fn open_private_file(path: &Path) -> io::Result<File> {
    OpenOptions::new().mode(0o600).read(true).write(true).create(true).truncate(false).open(path)
}

/// Opens `path` for writes, and creates it durably if it does not exist.
fn create_file(path: &Path) -> io::Result<File> {
    let file = open_private_file(path)?;
    sync_parent_directory(path)?;
    Ok(file)
}

pub(super) fn sync_parent_directory(path: &Path) -> io::Result<()> {
    let directory = path.parent().filter(|path| !path.as_os_str().is_empty());
    directory.map_or(Ok(()), |directory| File::open(directory)?.sync_all())
}

/// It is not `log`, because administrators delete those files.
pub(super) const LOG_EXTENSION: &str = "wal";

/// Implements [`IndexFile::run_blocking`].
type BlockingHook = fn(&mut dyn FnMut());

/// A database file. The caller holds the lock on the data directory.
#[derive(Clone, Debug)]
pub struct FileStorage {
    pub(super) path: PathBuf,
    run_blocking: BlockingHook,
}

impl FileStorage {
    /// Uses the file at `path`, which is created when the peer first joins a group.
    pub fn new(path: impl Into<PathBuf>) -> Self {
        Self { path: path.into(), run_blocking: |operation| operation() }
    }

    /// Makes [`IndexFile::run_blocking`] call `run_blocking`.
    pub fn with_blocking_hook(self, run_blocking: BlockingHook) -> Self {
        Self { run_blocking, ..self }
    }

    /// Returns where [`IndexStorage::discard`] keeps the state file and its log.
    pub(super) fn list_discarded_paths(&self) -> [PathBuf; 2] {
        ["corrupt", "corrupt-wal"].map(|extension| self.path.with_extension(extension))
    }

    /// Renames the discarded files to the first free `index.corrupt.N` and `index.corrupt-wal.N`.
    fn number_discarded_files(&self) -> io::Result<()> {
        let [state_path, log_path] = self.list_discarded_paths();
        let mut number = 1;
        while state_path.with_added_extension(number.to_string()).try_exists()? {
            number += 1;
        }
        for path in [log_path, state_path] {
            match fs::rename(&path, path.with_added_extension(number.to_string())) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                result => result?,
            }
        }
        Ok(())
    }

    fn wrap_file(&self, file: File) -> Box<dyn IndexFile> {
        let reserve = Arc::new(Reserve::new(self.path.with_extension("reserve")));
        let Self { path, run_blocking } = self.clone();
        Box::new(DatabaseFile { file, path, reserve, run_blocking })
    }
}

impl IndexStorage for FileStorage {
    fn exists(&self) -> bool {
        // After an error the file may exist, and `open` reports the cause.
        self.path.try_exists().unwrap_or(true)
    }

    fn open(&self) -> io::Result<Box<dyn IndexFile>> {
        Ok(self.wrap_file(create_file(&self.path)?))
    }

    fn open_read_only(&self) -> io::Result<Box<dyn IndexFile>> {
        Ok(self.wrap_file(File::open(&self.path)?))
    }

    /// Keeps the latest corrupt files beside the database, for diagnosis and [`Self::salvage`]. Those may
    /// be the only copy of an index, so a database that stores none does not replace them, and they get a
    /// number if it may lack one of their groups.
    fn discard(&self) -> io::Result<()> {
        let [state_path, log_path] = self.list_discarded_paths();
        if state_path.try_exists()? {
            let group_ids = list_group_logs(self).ok();
            if group_ids.as_ref().is_some_and(|ids| ids.is_empty()) {
                return fs::remove_file(&self.path);
            }
            let earlier_ids = list_group_logs(&Self::new(&state_path)).unwrap_or_default();
            if !earlier_ids.is_subset(&group_ids.unwrap_or_default()) {
                self.number_discarded_files()?;
            }
        }
        fs::rename(&self.path, state_path)?;
        // There may be no log, and one that remains belongs to no state file.
        let _ = fs::rename(self.path.with_extension(LOG_EXTENSION), log_path);
        Ok(())
    }
}

#[derive(Debug)]
struct DatabaseFile {
    file: File,
    path: PathBuf,
    reserve: Arc<Reserve>,
    run_blocking: BlockingHook,
}

impl IndexFile for DatabaseFile {
    fn open_log(&self, is_writable: bool) -> io::Result<Box<dyn IndexFile>> {
        let path = self.path.with_extension(LOG_EXTENSION);
        let file = if is_writable { create_file(&path)? } else { File::open(&path)? };
        let (reserve, run_blocking) = (self.reserve.clone(), self.run_blocking);
        Ok(Box::new(Self { file, path, reserve, run_blocking }))
    }

    fn check_path(&self) -> io::Result<()> {
        let (opened, named) = (self.file.metadata()?, self.path.metadata()?);
        if (opened.dev(), opened.ino()) != (named.dev(), named.ino()) {
            return Err(io::Error::other(format!("{:?} was replaced", self.path)));
        }
        Ok(())
    }

    fn evict_cached_bytes(&self, byte_range: Range<u64>) -> io::Result<()> {
        let length = NonZeroU64::new(byte_range.end - byte_range.start);
        Ok(fadvise(&self.file, byte_range.start, length, Advice::DontNeed)?)
    }

    fn prefetch_bytes(&self, byte_range: Range<u64>) {
        let length = NonZeroU64::new(byte_range.end - byte_range.start);
        // The read that follows reports any error.
        let _ = fadvise(&self.file, byte_range.start, length, Advice::WillNeed);
    }

    fn reserve_space(&self) -> io::Result<AcceptedWrites> {
        self.reserve.resize_for(&self.file)
    }

    fn count_spare_bytes(&self) -> io::Result<u64> {
        self.reserve.count_spare_bytes(&self.file)
    }

    fn run_blocking(&self, operation: &mut dyn FnMut()) {
        (self.run_blocking)(operation);
    }
}

impl StorageBackend for DatabaseFile {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.file.metadata()?.len())
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        Ok(self.file.read_exact_at(out, offset)?)
    }

    fn set_len(&self, length: u64) -> Result<(), BackendError> {
        Ok(self.file.set_len(length)?)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        let result = self.file.sync_data();
        if result.as_ref().is_err_and(is_out_of_space) {
            // The error stands, because the caller must repeat its writes.
            self.reserve.release_step()?;
        }
        result?;
        Ok(self.check_path()?)
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        loop {
            match self.file.write_all_at(data, offset) {
                Err(error) if is_out_of_space(&error) && self.reserve.release_step()? => {
                    // Best effort: claims part of the space before another program fills it.
                    let _ =
                        fallocate(&self.file, FallocateFlags::KEEP_SIZE, offset, STEP_BYTES / 2);
                }
                result => return Ok(result?),
            }
        }
    }
}
