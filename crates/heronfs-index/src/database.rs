//! The one redb database that all groups of a peer share.

use std::cell::OnceCell;
use std::io::ErrorKind;

use heronfs_namespace::StorageError;
use heronfs_proto::codec::DecodeError;
use redb::{
    Builder, CompactionMode, Durability, ReadTransaction, ReadableDatabase, WriteTransaction,
};

use crate::IndexStorage;
use crate::backend::ChecksummedBackend;

/// The limit of redb's page cache. Other pages come from the kernel's cache.
const CACHE_BYTES: usize = 1 << 20;

pub(crate) type StorageResult<T = ()> = Result<T, StorageError>;

/// Converts any of redb's error types.
pub(crate) fn convert_error(error: impl Into<redb::Error>) -> StorageError {
    StorageError::Database(error.into())
}

/// Returns whether `error` proves that the content is damaged, so that a retry cannot succeed.
pub(crate) fn is_corruption(error: &StorageError) -> bool {
    match error {
        StorageError::Database(redb::Error::Io(error)) => {
            matches!(error.kind(), ErrorKind::InvalidData | ErrorKind::UnexpectedEof)
        }
        StorageError::Database(error) => {
            matches!(error, redb::Error::Corrupted(_) | redb::Error::UpgradeRequired(_))
        }
        // Bytes with a valid checksum fail to decode on every voter alike, so none may discard them.
        StorageError::Decode(error) => matches!(error, DecodeError::ChecksumMismatch),
        StorageError::Inconsistent(_) => true,
    }
}

/// A database that is opened, or created, on first use.
pub(crate) struct Database {
    pub(crate) storage: Box<dyn IndexStorage>,
    handle: OnceCell<(redb::Database, ChecksummedBackend)>,
    /// Whether a group's state was deleted since the last compaction.
    pub(crate) is_compaction_due: bool,
}

impl Database {
    pub(crate) fn new(storage: Box<dyn IndexStorage>) -> Self {
        Self { storage, handle: OnceCell::new(), is_compaction_due: false }
    }

    fn get_handle(&self) -> StorageResult<&redb::Database> {
        if let Some((handle, _)) = self.handle.get() {
            return Ok(handle);
        }
        let mut builder = Builder::new();
        builder.set_cache_size(CACHE_BYTES).set_check_integrity_on_open(true);
        let backend = ChecksummedBackend::new(self.storage.open().map_err(convert_error)?);
        let handle = builder.create_with_backend(backend.clone()).map_err(convert_error)?;
        Ok(&self.handle.get_or_init(|| (handle, backend)).0)
    }

    /// Returns the file of the database if that is open.
    pub(crate) fn get_backend(&self) -> Option<&ChecksummedBackend> {
        self.handle.get().map(|(_, backend)| backend)
    }

    /// Closes the database. The next use opens it again and checks its integrity.
    pub(crate) fn close(&mut self) {
        self.handle.take();
    }

    /// Returns free pages to the file system. No transaction may be open.
    pub(crate) fn compact(&mut self) -> StorageResult {
        self.is_compaction_due = false;
        let Some((handle, _)) = self.handle.get_mut() else { return Ok(()) };
        handle.compact(CompactionMode::Balanced).map(drop).map_err(convert_error)
    }

    pub(crate) fn begin_read(&self) -> StorageResult<ReadTransaction> {
        self.get_handle()?.begin_read().map_err(convert_error)
    }

    /// Runs `update` in a transaction, and commits it unless `update` fails.
    pub(crate) fn write<T>(
        &self,
        durability: Durability,
        update: impl FnOnce(&WriteTransaction) -> StorageResult<T>,
    ) -> StorageResult<T> {
        let mut transaction = self.get_handle()?.begin_write().map_err(convert_error)?;
        transaction.set_durability(durability).map_err(convert_error)?;
        let value = update(&transaction)?;
        transaction.commit().map_err(convert_error)?;
        Ok(value)
    }
}

#[cfg(test)]
mod tests {
    use heronfs_proto::codec::{decode_record, encode_record};

    use super::*;

    #[test]
    fn only_a_record_with_a_wrong_checksum_is_corruption() {
        let mut record = encode_record(&1u8);
        assert!(!is_corruption(&decode_record::<(u8, u8)>(&record).unwrap_err().into()));
        record[1] ^= 1;
        assert!(is_corruption(&decode_record::<u8>(&record).unwrap_err().into()));
    }
}
