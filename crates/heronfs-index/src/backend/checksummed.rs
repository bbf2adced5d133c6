//! Detects pages that change on the disk while the database is open.
//!
//! redb verifies its pages when it opens a database, but not when it later reads them. The
//! checksum of a value does not cover keys or branch pages, so one flipped bit could hide a row,
//! and a blob whose row is absent is dead. This layer remembers a checksum of each page from the
//! time that it was written or first read. That takes 8 bytes of memory for each 4 KiB.

use std::collections::BTreeSet;
use std::io;
use std::sync::{Arc, Weak};

use heronfs_proto::consensus::AcceptedWrites;
use parking_lot::{Mutex, MutexGuard};
use redb::{BackendError, StorageBackend};

use super::{IndexFile, PAGE_BYTES};

/// The size of the reads that load the file into the kernel's cache.
const PREFETCH_BYTES: usize = 256 << 10;

/// A spinning disk transfers this many bytes in about the time of a seek.
const EXTENT_BYTES: u64 = 1 << 20;

/// While one exists, the first read from each extent of the file loads the whole extent into the
/// kernel's cache. A scan of a B-tree then costs one seek for each extent instead of one for each
/// page, if that cache can hold the file, and otherwise one more pass over the file.
#[derive(Debug, Default)]
pub(crate) struct ReadAhead {
    loaded_extents: Mutex<BTreeSet<u64>>,
}

/// A failure of a read, which btrfs and ZFS report for a wrong checksum, and a disk for a bad sector.
#[derive(Debug, thiserror::Error)]
#[error("cannot read the index file: {0}")]
struct ReadError(io::Error);

pub(crate) fn is_read_error(error: &io::Error) -> bool {
    error.get_ref().is_some_and(|cause| cause.is::<ReadError>())
}

/// Fails the read of a page that differs from what it was, with `InvalidData`. Clones refer to the
/// same file.
#[derive(Clone, Debug)]
pub(crate) struct ChecksummedBackend {
    file: Arc<dyn IndexFile>,
    /// By page number.
    checksums: Arc<Mutex<Vec<Option<u32>>>>,
    read_ahead: Arc<Mutex<Weak<ReadAhead>>>,
}

impl ChecksummedBackend {
    pub(crate) fn new(file: Box<dyn IndexFile>) -> Self {
        Self { file: file.into(), checksums: Arc::default(), read_ahead: Arc::default() }
    }

    pub(crate) fn start_read_ahead(&self) -> Arc<ReadAhead> {
        let mut current = self.read_ahead.lock();
        let read_ahead = current.upgrade().unwrap_or_default();
        *current = Arc::downgrade(&read_ahead);
        read_ahead
    }

    fn read_file(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        let (read_ahead, extent) = (self.read_ahead.lock().upgrade(), offset / EXTENT_BYTES);
        if read_ahead.is_some_and(|it| it.loaded_extents.lock().insert(extent)) {
            self.file.prefetch_bytes(extent * EXTENT_BYTES..(extent + 1) * EXTENT_BYTES);
        }
        self.file.read(offset, out)
    }

    /// Makes the kernel's cache equal to the disk. A killed process leaves pages that are not yet
    /// written, and a failed fsync leaves pages that never will be.
    pub(crate) fn reload_cache(&self) -> io::Result<()> {
        let length = self.len()?;
        if length > 0 {
            self.file.sync_data()?;
            self.file.evict_cached_bytes(0..length)?;
        }
        // redb's integrity check reads in tree order, which would cost a seek for each page.
        for offset in (0..length).step_by(PREFETCH_BYTES) {
            // An unreadable page matters only if that check reads it.
            let _ = self
                .file
                .read(offset, &mut vec![0; PREFETCH_BYTES.min((length - offset) as usize)]);
        }
        Ok(())
    }

    /// See [`IndexFile::run_blocking`].
    pub(crate) fn run_blocking<T>(&self, operation: impl FnOnce() -> T) -> T {
        let (mut operation, mut value) = (Some(operation), None);
        self.file.run_blocking(&mut || value = operation.take().map(|operation| operation()));
        value.expect("`IndexFile::run_blocking` calls `operation` once")
    }

    /// See [`IndexFile::open_log`].
    pub(crate) fn open_log(&self, is_writable: bool) -> io::Result<Self> {
        self.file.open_log(is_writable).map(Self::new)
    }

    /// Fails if the file was deleted or replaced, or is shorter than `min_length`.
    pub(crate) fn check_presence(&self, min_length: u64) -> io::Result<()> {
        if self.len()? < min_length {
            return Err(io::Error::new(io::ErrorKind::UnexpectedEof, "the file was truncated"));
        }
        self.file.check_path()
    }

    /// Returns the results of [`IndexFile::reserve_space`] and [`IndexFile::count_spare_bytes`].
    pub(crate) fn reserve_space(&self) -> io::Result<(AcceptedWrites, u64)> {
        Ok((self.file.reserve_space()?, self.file.count_spare_bytes()?))
    }

    /// Reads up to `byte_count` bytes at `offset` from the disk, and verifies them. Both values are
    /// whole pages. Returns the offset of the remainder of the file, if there is one.
    pub(crate) fn verify_bytes(&self, offset: u64, byte_count: u64) -> io::Result<Option<u64>> {
        let length = self.len()?;
        let end_offset = length.clamp(offset, offset + byte_count);
        if end_offset > offset {
            self.file.evict_cached_bytes(offset..end_offset)?;
            self.read(offset, &mut vec![0; (end_offset - offset) as usize])?;
        }
        Ok((end_offset < length).then_some(end_offset))
    }

    /// Returns the checksums, extended to cover the bytes before `end_offset`.
    fn lock_checksums(&self, end_offset: usize) -> MutexGuard<'_, Vec<Option<u32>>> {
        let mut checksums = self.checksums.lock();
        let page_count = end_offset.div_ceil(PAGE_BYTES).max(checksums.len());
        checksums.resize(page_count, None);
        checksums
    }
}

/// Returns the number and the checksum of each whole page in `data`, which is at `offset`.
fn hash_pages(offset: usize, data: &[u8]) -> impl Iterator<Item = (usize, u32)> {
    let first_page_number = offset.div_ceil(PAGE_BYTES);
    let pages = data.get(first_page_number * PAGE_BYTES - offset..).unwrap_or_default();
    (first_page_number..).zip(pages.chunks_exact(PAGE_BYTES).map(crc32fast::hash))
}

fn describe_change(page_number: usize) -> BackendError {
    let message = format!("page {page_number} has changed on the disk");
    io::Error::new(io::ErrorKind::InvalidData, message).into()
}

impl StorageBackend for ChecksummedBackend {
    fn len(&self) -> Result<u64, BackendError> {
        self.file.len()
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        let result = self.run_blocking(|| self.read_file(offset, out)).map_err(io::Error::from);
        result.map_err(|error| io::Error::new(error.kind(), ReadError(error)))?;
        let mut checksums = self.lock_checksums(offset as usize + out.len());
        for (page_number, checksum) in hash_pages(offset as usize, out) {
            if *checksums[page_number].get_or_insert(checksum) != checksum {
                return Err(describe_change(page_number));
            }
        }
        Ok(())
    }

    fn set_len(&self, length: u64) -> Result<(), BackendError> {
        self.lock_checksums(0).truncate(length as usize / PAGE_BYTES);
        self.file.set_len(length)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        self.file.sync_data()
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        let (offset, end_offset) = (offset as usize, offset as usize + data.len());
        let page_numbers = offset / PAGE_BYTES..end_offset.div_ceil(PAGE_BYTES);
        self.lock_checksums(end_offset)[page_numbers].fill(None);
        // The write can block, and reads on another thread need the lock.
        self.file.write(offset as u64, data)?;
        let mut checksums = self.lock_checksums(end_offset);
        for (page_number, checksum) in hash_pages(offset, data) {
            checksums[page_number] = Some(checksum);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use redb::{Builder, Database, ReadableDatabase, ReadableTable, TableDefinition};

    use crate::database::{convert_error, is_corruption};
    use crate::{IndexStorage, MemoryStorage};

    const TABLE: TableDefinition<u64, u64> = TableDefinition::new("rows");
    const ROW_COUNT: u64 = 2000;

    fn open_without_cache(storage: &MemoryStorage) -> Database {
        let backend = super::ChecksummedBackend::new(storage.open().unwrap());
        Builder::new()
            .set_cache_size(0)
            .set_check_integrity_on_open(true)
            .create_with_backend(backend)
            .unwrap()
    }

    fn count_correct_rows(database: &Database) -> Result<u64, redb::Error> {
        let table = database.begin_read()?.open_table(TABLE)?;
        (0..ROW_COUNT)
            .map(|key| Ok(u64::from(table.get(key)?.is_some_and(|row| row.value() == key))))
            .sum()
    }

    #[test]
    fn flipped_bit_in_an_open_database_hides_no_row() {
        let original = MemoryStorage::default();
        let transaction = open_without_cache(&original).begin_write().unwrap();
        for key in 0..ROW_COUNT {
            transaction.open_table(TABLE).unwrap().insert(key, key).unwrap();
        }
        transaction.commit().unwrap();
        let mut detected_count = 0;
        for trial in 1..=40u64 {
            let storage = original.copy_synced();
            let database = open_without_cache(&storage);
            storage.flip_bit(trial.wrapping_mul(0x9e37_79b9_7f4a_7c15));
            match count_correct_rows(&database) {
                Ok(row_count) => assert_eq!(row_count, ROW_COUNT, "trial {trial}"),
                Err(error) => {
                    assert!(is_corruption(&convert_error(error)), "trial {trial}");
                    detected_count += 1;
                }
            }
        }
        assert!(detected_count > 0);
    }
}
