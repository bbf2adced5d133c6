//! Temporary files for the chunks that an upload has read ahead, and for the bytes of an append.

use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use heronfs_transfer::PooledBuffer;
use rustix::fs::{Mode, OFlags, fstatfs};
use rustix::process::{Resource, getrlimit};

use super::chunk_buffer::ChunkBuffer;

/// A file is freed when its last chunk has been read, usually before the kernel has written it.
const FILE_BYTES: u64 = 64 << 20;
/// A write locks its file, so consecutive chunks go to this many files in turn.
pub(super) const MAX_CONCURRENT_SPOOL_WRITES: usize = 3;
/// All spools of a client take at most one in this many of the bytes that would otherwise be free,
/// and on tmpfs also of the memory of the host or the cgroup.
const FREE_SPACE_DIVISOR: u64 = 8;
/// The unit of the checksums of a [`SpooledContent`].
const CONTENT_BLOCK_BYTES: usize = 1 << 20;

/// Allocates space in files that have no name.
pub(super) struct Spool {
    /// In order of preference. One that fails is removed.
    directories: Vec<PathBuf>,
    /// The bytes of all [`SpooledChunk`]s of the client.
    total_bytes: Arc<AtomicU64>,
    has_failed_write: Arc<AtomicBool>,
    file: Weak<File>,
    file_bytes: u64,
    /// The files of the next chunks, and their allocated bytes.
    next_files: VecDeque<(Weak<File>, u64)>,
    /// [`FILE_BYTES`], or `RLIMIT_FSIZE`, beyond which a write would end the process with `SIGXFSZ`.
    max_file_bytes: u64,
}

/// Space for one chunk.
pub(super) struct SpooledChunk {
    file: Arc<File>,
    offset: u64,
    length: usize,
    /// Linux reports a failed writeback only to `fsync`, and afterwards returns whatever the disk has.
    checksum: u32,
    total_bytes: Arc<AtomicU64>,
    has_failed_write: Arc<AtomicBool>,
}

impl Spool {
    /// Uses `cache_directory`, `$TMPDIR` or `/var/tmp`. `/tmp` is often in memory.
    pub fn new(cache_directory: Option<PathBuf>, total_bytes: Arc<AtomicU64>) -> Self {
        let directories =
            [cache_directory, std::env::var_os("TMPDIR").map(Into::into), Some("/var/tmp".into())];
        let directories = directories.into_iter().flatten().collect();
        Self {
            directories,
            total_bytes,
            has_failed_write: Arc::default(),
            file: Weak::new(),
            file_bytes: 0,
            next_files: vec![Default::default(); MAX_CONCURRENT_SPOOL_WRITES - 1].into(),
            max_file_bytes: getrlimit(Resource::Fsize).current.unwrap_or(u64::MAX).min(FILE_BYTES),
        }
    }

    /// Returns `None` if the client's spools would exceed `limit_bytes` or their share of the disk.
    pub fn allocate_chunk(&mut self, length: usize, limit_bytes: u64) -> Option<SpooledChunk> {
        let total_bytes = self.total_bytes.load(Ordering::Relaxed) + length as u64;
        if total_bytes > limit_bytes || self.has_failed_write.load(Ordering::Relaxed) {
            return None;
        }
        let max_offset = self.max_file_bytes.checked_sub(length as u64)?;
        self.next_files.push_back((self.file.clone(), self.file_bytes));
        (self.file, self.file_bytes) = self.next_files.pop_front()?;
        let file = self.file.upgrade().filter(|_| self.file_bytes <= max_offset);
        let file = file.or_else(|| self.create_file())?;
        let status = fstatfs(&file).ok()?;
        let mut usable_bytes = status.f_bavail * status.f_bsize as u64 + total_bytes;
        if status.f_type == libc::TMPFS_MAGIC {
            usable_bytes = usable_bytes.min(heronfs_memory::get_memory_limit());
        }
        if total_bytes > usable_bytes / FREE_SPACE_DIVISOR {
            return None;
        }
        let (offset, total_bytes) = (self.file_bytes, self.total_bytes.clone());
        self.file_bytes += length as u64;
        total_bytes.fetch_add(length as u64, Ordering::Relaxed);
        let has_failed_write = self.has_failed_write.clone();
        Some(SpooledChunk { file, offset, length, checksum: 0, total_bytes, has_failed_write })
    }

    fn create_file(&mut self) -> Option<Arc<File>> {
        let flags = OFlags::TMPFILE | OFlags::RDWR | OFlags::CLOEXEC;
        loop {
            let directory = self.directories.first()?;
            match rustix::fs::open(directory, flags, Mode::RUSR | Mode::WUSR) {
                Ok(descriptor) => {
                    let file = Arc::new(File::from(descriptor));
                    (self.file, self.file_bytes) = (Arc::downgrade(&file), 0);
                    return Some(file);
                }
                Err(error) => tracing::debug!(?directory, %error, "cannot create a temporary file"),
            }
            self.directories.remove(0);
        }
    }
}

impl SpooledChunk {
    /// Stores `data`, which has the allocated length. This blocks. A failure ends all allocations.
    pub fn write_data(&mut self, data: &[u8]) -> io::Result<()> {
        self.checksum = crc32fast::hash(data);
        self.file.write_all_at(data, self.offset).inspect_err(|error| {
            tracing::debug!(%error, "cannot write a temporary file");
            self.has_failed_write.store(true, Ordering::Relaxed);
        })
    }

    /// Reads the data into `buffer`. This blocks.
    pub fn read_data(self, mut buffer: PooledBuffer) -> io::Result<ChunkBuffer> {
        buffer.bytes.resize(self.length, 0);
        read_checked(&self.file, &mut buffer.bytes, self.offset, self.checksum)?;
        Ok(ChunkBuffer::Pooled(buffer))
    }
}

impl Drop for SpooledChunk {
    fn drop(&mut self) {
        self.total_bytes.fetch_sub(self.length as u64, Ordering::Relaxed);
    }
}

fn read_checked(file: &File, buffer: &mut [u8], offset: u64, checksum: u32) -> io::Result<()> {
    file.read_exact_at(buffer, offset)?;
    if crc32fast::hash(buffer) != checksum {
        return Err(io::Error::other("the disk has not kept its bytes"));
    }
    Ok(())
}

/// Bytes that are written once and can be read repeatedly, as [`crate::Client::append`] needs them.
/// A read returns the written bytes or fails. All but the last MiB are in `$TMPDIR`, `/tmp` or `/var/tmp`.
#[derive(Default)]
pub struct SpooledContent {
    file: Option<Arc<File>>,
    /// One for each block of `file`.
    checksums: Vec<u32>,
    /// The bytes after the last whole block.
    tail: Vec<u8>,
}

impl SpooledContent {
    /// Returns the number of bytes that were written.
    pub fn get_length(&self) -> u64 {
        (self.checksums.len() * CONTENT_BLOCK_BYTES + self.tail.len()) as u64
    }

    /// Adds `data` to the end. This blocks. After a failure, the content has only a part of `data`.
    pub fn append_data(&mut self, mut data: &[u8]) -> io::Result<()> {
        while !data.is_empty() {
            if self.tail.len() == CONTENT_BLOCK_BYTES {
                self.write_tail()?;
            }
            let length = data.len().min(CONTENT_BLOCK_BYTES - self.tail.len());
            self.tail.extend_from_slice(&data[..length]);
            data = &data[length..];
        }
        Ok(())
    }

    fn write_tail(&mut self) -> io::Result<()> {
        let create_file = || Spool::new(Some(std::env::temp_dir()), Arc::default()).create_file();
        self.file = self.file.take().or_else(create_file);
        let cause = || io::Error::other("cannot create a file in $TMPDIR, /tmp or /var/tmp");
        let offset = (self.checksums.len() * CONTENT_BLOCK_BYTES) as u64;
        self.file.as_ref().ok_or_else(cause)?.write_all_at(&self.tail, offset)?;
        self.checksums.push(crc32fast::hash(&self.tail));
        self.tail.clear();
        Ok(())
    }

    /// Returns `range`, which must be within the content. This blocks.
    pub fn read_range(&self, range: Range<u64>) -> io::Result<Bytes> {
        let (start, end) = (range.start as usize, range.end as usize);
        let mut bytes = Vec::new();
        for index in start / CONTENT_BLOCK_BYTES..end.div_ceil(CONTENT_BLOCK_BYTES) {
            let Some((file, checksum)) = self.file.as_ref().zip(self.checksums.get(index)) else {
                bytes.extend_from_slice(&self.tail);
                break;
            };
            let (position, offset) = (bytes.len(), (index * CONTENT_BLOCK_BYTES) as u64);
            bytes.resize(position + CONTENT_BLOCK_BYTES, 0);
            read_checked(file, &mut bytes[position..], offset, *checksum)?;
        }
        Ok(Bytes::from(bytes).slice(start % CONTENT_BLOCK_BYTES..).slice(..end - start))
    }
}

#[cfg(test)]
mod tests {
    use heronfs_transfer::BufferPool;

    use super::*;

    fn create_spool() -> Spool {
        Spool::new(Some("/nonexistent".into()), Arc::default())
    }

    #[test]
    fn chunk_is_returned_only_if_its_file_has_kept_it() {
        let (mut spool, pool) = (create_spool(), BufferPool::default());
        let [first, second] = [b"first", b"other"].map(|data| {
            let mut chunk = spool.allocate_chunk(5, 10).unwrap();
            chunk.write_data(data).unwrap();
            chunk
        });
        first.file.write_all_at(b"?", 0).unwrap();
        assert!(first.read_data(pool.take_buffer()).is_err());
        assert_eq!(second.read_data(pool.take_buffer()).unwrap().as_ref(), &b"other"[..]);
    }

    #[test]
    fn concurrent_writes_have_different_files_and_later_ones_continue_them() {
        let mut spool = create_spool();
        let chunks = [(); 4].map(|()| spool.allocate_chunk(5, 100).unwrap());
        assert_eq!(chunks.each_ref().map(|chunk| chunk.offset), [0, 0, 0, 5]);
        assert!(Arc::ptr_eq(&chunks[0].file, &chunks[3].file));
    }

    #[test]
    fn content_returns_each_range_or_fails_if_its_file_has_changed() {
        let data = Vec::from_iter((0..5 << 19).map(|index| (index % 251) as u8));
        let mut content = SpooledContent::default();
        data.chunks(700_000).for_each(|piece| content.append_data(piece).unwrap());
        assert_eq!(content.get_length(), data.len() as u64);
        for range in [0..0, 0..data.len(), 5..1 << 20, 1 << 20..(2 << 20) + 1, 2_200_000..2_300_000]
        {
            let actual = content.read_range(range.start as u64..range.end as u64).unwrap();
            assert!(actual == data[range]);
        }
        content.file.as_ref().unwrap().write_all_at(&[255], 1 << 20).unwrap();
        assert!(content.read_range(0..1 << 20).is_ok());
        assert!(content.read_range(0..(1 << 20) + 1).is_err());
    }

    #[test]
    fn space_is_bounded_by_the_limit_and_by_the_free_space() {
        let mut spool = create_spool();
        let chunk = spool.allocate_chunk(6, 10).unwrap();
        assert!(spool.allocate_chunk(5, 10).is_none());
        let status = fstatfs(&chunk.file).unwrap();
        drop(chunk);
        assert!(spool.file.upgrade().is_none() && spool.allocate_chunk(10, 10).is_some());
        let half_free_bytes = (status.f_bavail * status.f_bsize as u64 / 2) as usize;
        assert!(spool.allocate_chunk(half_free_bytes, u64::MAX).is_none());
    }
}
