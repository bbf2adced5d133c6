//! Detects pages that change on the disk while the database is open.
//!
//! redb verifies its pages when it opens a database, but not when it later reads them. The
//! checksum of a value does not cover keys or branch pages, so one flipped bit could hide a row,
//! and a blob whose row is absent is dead. This layer remembers a checksum of each page from the
//! time that it was written or first read. That takes 8 bytes of memory for each 4 KiB.

use std::io;
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use redb::{BackendError, StorageBackend};

use super::IndexFile;

const PAGE_BYTES: usize = 4096;

/// Fails the read of a page that differs from what it was, with `InvalidData`. Clones refer to the
/// same file.
#[derive(Clone, Debug)]
pub(crate) struct ChecksummedBackend {
    file: Arc<dyn IndexFile>,
    checksums: Arc<Mutex<Checksums>>,
}

#[derive(Debug, Default)]
struct Checksums {
    /// By page number.
    pages: Vec<Option<u32>>,
    /// The length and the checksum of the header, which is smaller than a page.
    header: Option<(usize, u32)>,
}

impl ChecksummedBackend {
    pub(crate) fn new(file: Box<dyn IndexFile>) -> Self {
        Self { file: file.into(), checksums: Arc::default() }
    }

    /// Reads up to `byte_count` bytes at `offset` from the disk, and verifies them. Both values are
    /// whole pages. Returns the offset of the remainder of the file, if there is one.
    pub(crate) fn verify_bytes(&self, offset: u64, byte_count: u64) -> io::Result<Option<u64>> {
        let length = self.len()?;
        let end_offset = length.clamp(offset, offset + byte_count);
        if end_offset > offset {
            self.file.evict_cached_bytes(offset..end_offset);
            self.read(offset, &mut vec![0; (end_offset - offset) as usize])?;
        }
        Ok((end_offset < length).then_some(end_offset))
    }

    /// Returns the checksums, extended to cover the bytes before `end_offset`.
    fn lock_checksums(&self, end_offset: usize) -> MutexGuard<'_, Checksums> {
        let mut checksums = self.checksums.lock();
        let page_count = end_offset.div_ceil(PAGE_BYTES).max(checksums.pages.len());
        checksums.pages.resize(page_count, None);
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
        self.file.read(offset, out)?;
        let mut checksums = self.lock_checksums(offset as usize + out.len());
        if let Some((length, checksum)) = checksums.header.filter(|_| offset == 0)
            && out.get(..length).is_some_and(|header| crc32fast::hash(header) != checksum)
        {
            return Err(describe_change(0));
        }
        for (page_number, checksum) in hash_pages(offset as usize, out) {
            if *checksums.pages[page_number].get_or_insert(checksum) != checksum {
                return Err(describe_change(page_number));
            }
        }
        Ok(())
    }

    fn set_len(&self, length: u64) -> Result<(), BackendError> {
        self.lock_checksums(0).pages.truncate(length as usize / PAGE_BYTES);
        self.file.set_len(length)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        self.file.sync_data()
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        let (offset, end_offset) = (offset as usize, offset as usize + data.len());
        let mut checksums = self.lock_checksums(end_offset);
        checksums.pages[offset / PAGE_BYTES..end_offset.div_ceil(PAGE_BYTES)].fill(None);
        checksums.header.take_if(|_| offset < PAGE_BYTES);
        self.file.write(offset as u64, data)?;
        if offset == 0 && data.len() < PAGE_BYTES {
            checksums.header = Some((data.len(), crc32fast::hash(data)));
        }
        for (page_number, checksum) in hash_pages(offset, data) {
            checksums.pages[page_number] = Some(checksum);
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
