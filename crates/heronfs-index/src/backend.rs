//! The locations of the index database: a state file and its write-ahead log, or memory with injectable faults.

mod checksummed;
mod file;
mod log_file;
mod memory;
mod reserve;
mod salvage;
mod write_behind;

use std::io;
use std::ops::Range;

pub(crate) use checksummed::{ChecksummedBackend, ReadAhead, is_read_error};
pub use file::FileStorage;
use heronfs_proto::consensus::AcceptedWrites;
pub(crate) use log_file::{
    Frame, LOG_BYTES, LOG_PAGE_COUNT, LogContent, LogFile, LogMarker, count_frame_pages,
    read_frames,
};
pub use memory::MemoryStorage;
use redb::StorageBackend;
pub use salvage::SalvageError;
pub(crate) use write_behind::WriteBehindBackend;

const PAGE_BYTES: usize = 4096;

/// The location of one peer's index database.
pub trait IndexStorage: Send {
    /// Returns whether the database exists. If so, the service must run from the start of the peer.
    fn exists(&self) -> bool;
    /// Opens the database's file, and creates it if it does not exist.
    fn open(&self) -> io::Result<Box<dyn IndexFile>>;
    /// Opens the existing file for reads, which needs no writable file system.
    fn open_read_only(&self) -> io::Result<Box<dyn IndexFile>>;
    /// Removes a corrupt database, which is closed, and its log.
    fn discard(&self) -> io::Result<()>;
}

/// An open file of an index database. Its fsync includes [`Self::check_path`].
pub trait IndexFile: StorageBackend {
    /// Opens the write-ahead log beside this file. If `is_writable`, that is created if necessary.
    fn open_log(&self, is_writable: bool) -> io::Result<Box<dyn IndexFile>>;
    /// Fails if the file was deleted or replaced. An fsync would succeed, but no restart finds it.
    fn check_path(&self) -> io::Result<()>;
    /// Makes the next read of `byte_range` come from the disk, unless it awaits an fsync.
    fn evict_cached_bytes(&self, byte_range: Range<u64>) -> io::Result<()>;
    /// Starts to load `byte_range` into the kernel's cache. It is only a hint.
    fn prefetch_bytes(&self, byte_range: Range<u64>);
    /// Sets disk space aside for later writes, and returns those for which there is enough.
    fn reserve_space(&self) -> io::Result<AcceptedWrites>;
    /// Returns the bytes that can be written until [`Self::reserve_space`] refuses some writes.
    fn count_spare_bytes(&self) -> io::Result<u64>;
    /// Calls `operation` once. It waits for the disk or computes for long, so the service must not wait for this thread.
    fn run_blocking(&self, operation: &mut dyn FnMut());
}

pub(crate) fn is_out_of_space(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

/// Splits `length` bytes at `offset` into (page number, range in the page, range in the buffer).
fn split_into_pages(
    offset: u64,
    length: usize,
) -> impl Iterator<Item = (u64, Range<usize>, Range<usize>)> {
    let mut done = 0;
    std::iter::from_fn(move || {
        let position = offset + done as u64;
        let start = position as usize % PAGE_BYTES;
        let count = (PAGE_BYTES - start).min(length - done);
        done += count;
        (count > 0)
            .then(|| (position / PAGE_BYTES as u64, start..start + count, done - count..done))
    })
}
