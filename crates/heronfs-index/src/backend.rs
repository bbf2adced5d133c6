//! The locations of the index database: a file, or memory with injectable faults.

mod checksummed;
mod file;
mod memory;

use std::io;
use std::ops::Range;

pub(crate) use checksummed::ChecksummedBackend;
pub use file::FileStorage;
pub use memory::MemoryStorage;
use redb::StorageBackend;

/// The location of one peer's index database.
pub trait IndexStorage: Send {
    /// Returns whether the database exists. If so, the service must run from the start of the peer.
    fn exists(&self) -> bool;
    /// Opens the database's file, and creates it if it does not exist.
    fn open(&self) -> io::Result<Box<dyn IndexFile>>;
    /// Removes a corrupt database, which is closed.
    fn discard(&self) -> io::Result<()>;
}

/// The open file of an index database.
pub trait IndexFile: StorageBackend {
    /// Makes the next read of `byte_range` come from the disk, if the file has a cache.
    fn evict_cached_bytes(&self, _byte_range: Range<u64>) {}
}
