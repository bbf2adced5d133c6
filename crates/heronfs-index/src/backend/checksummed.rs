//! Detects pages that change on the disk while the database is open.
//!
//! redb verifies its pages when it opens a database, but not when it later reads them. The
//! checksum of a value does not cover keys or branch pages, so one flipped bit could hide a row,
//! and a blob whose row is absent is dead. This layer remembers a checksum of each page from the
//! time that it was written or first read. That takes 8 bytes of memory for each 4 KiB.

use std::io;

use parking_lot::{Mutex, MutexGuard};
use redb::{BackendError, StorageBackend};

const PAGE_BYTES: usize = 4096;

/// Fails the read of a page that differs from what it was, with `InvalidData`.
#[derive(Debug)]
pub(super) struct ChecksummedBackend<B> {
    backend: B,
    /// By page number. The header is smaller than a page, and has checksums of its own.
    checksums: Mutex<Vec<Option<u32>>>,
}

impl<B> ChecksummedBackend<B> {
    pub(super) fn new(backend: B) -> Self {
        Self { backend, checksums: Mutex::default() }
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

impl<B: StorageBackend> StorageBackend for ChecksummedBackend<B> {
    fn len(&self) -> Result<u64, BackendError> {
        self.backend.len()
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        self.backend.read(offset, out)?;
        let mut checksums = self.lock_checksums(offset as usize + out.len());
        for (page_number, checksum) in hash_pages(offset as usize, out) {
            if *checksums[page_number].get_or_insert(checksum) != checksum {
                let message = format!("page {page_number} has changed on the disk");
                return Err(io::Error::new(io::ErrorKind::InvalidData, message).into());
            }
        }
        Ok(())
    }

    fn set_len(&self, length: u64) -> Result<(), BackendError> {
        self.lock_checksums(0).truncate(length as usize / PAGE_BYTES);
        self.backend.set_len(length)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        self.backend.sync_data()
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        let end_offset = offset as usize + data.len();
        let mut checksums = self.lock_checksums(end_offset);
        checksums[offset as usize / PAGE_BYTES..end_offset.div_ceil(PAGE_BYTES)].fill(None);
        self.backend.write(offset, data)?;
        for (page_number, checksum) in hash_pages(offset as usize, data) {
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
        storage.open(Builder::new().set_cache_size(0).set_check_integrity_on_open(true)).unwrap()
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
