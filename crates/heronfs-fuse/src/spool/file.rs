//! The file of a spool. Another thread makes its last write while the writer prepares the next one.

use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use parking_lot::Mutex;
use rustix::io::Errno;

/// On a fuller disk a write is not deferred, so that its caller gets the `ENOSPC`.
const MIN_FREE_BYTES: u64 = 1 << 30;
/// The limit on the bytes for which a full disk has no room.
const MAX_OVERFLOW_BYTES: usize = 256 << 20;

/// Its reads and writes take effect in the order of their calls.
#[derive(Debug)]
pub(crate) struct SpoolFile {
    file: File,
    /// The offset and the bytes of each deferred write, oldest first. They stay until it has succeeded.
    deferred: Mutex<VecDeque<(u64, Bytes)>>,
    has_overflow: AtomicBool,
    /// Held during a sync, so that a concurrent one gets its error too.
    sync_lock: Mutex<()>,
    sync_error: OnceLock<Errno>,
}

impl From<File> for SpoolFile {
    fn from(file: File) -> Self {
        let (deferred, has_overflow, sync_lock, sync_error) = Default::default();
        Self { file, deferred, has_overflow, sync_lock, sync_error }
    }
}

impl SpoolFile {
    /// Like `write_all_at`, but it can return first. If the write then fails, each later one fails in its place.
    pub(super) fn defer_write(self: &Arc<Self>, data: Bytes, offset: u64) -> io::Result<()> {
        let status = rustix::fs::fstatvfs(self.flush_write()?);
        if !status.is_ok_and(|it| it.f_bavail.saturating_mul(it.f_frsize) >= MIN_FREE_BYTES) {
            return self.file.write_all_at(&data, offset);
        }
        self.deferred.lock().push_back((offset, data));
        let file = self.clone();
        tokio::task::spawn_blocking(move || _ = file.flush_write());
        Ok(())
    }

    /// Defers a write for which the disk has no room. Each later write fails until it has.
    pub(super) fn keep_in_memory(&self, data: Bytes, offset: u64) -> io::Result<()> {
        let mut deferred = self.deferred.lock();
        let deferred_bytes = deferred.iter().map(|(_, data)| data.len()).sum::<usize>();
        if deferred_bytes + data.len() > MAX_OVERFLOW_BYTES {
            return Err(Errno::NOSPC.into());
        }
        deferred.push_back((offset, data));
        self.has_overflow.store(true, Ordering::Relaxed);
        Ok(())
    }

    /// Returns whether [`Self::keep_in_memory`] has ever succeeded.
    pub(crate) fn has_overflow(&self) -> bool {
        self.has_overflow.load(Ordering::Relaxed)
    }

    /// Returns the file once it has every write.
    pub(crate) fn flush_write(&self) -> io::Result<&File> {
        let mut deferred = self.deferred.lock();
        while let Some((offset, data)) = deferred.front() {
            self.file.write_all_at(data, *offset)?;
            deferred.pop_front();
        }
        Ok(&self.file)
    }

    /// Makes the writes that the file has outlast a power cut. A failure is permanent, because Linux
    /// reports a failed writeback once, and does not repeat it.
    pub(crate) fn sync_data(&self) -> io::Result<()> {
        let _sync_guard = self.sync_lock.lock();
        if let Err(errno) = rustix::fs::fdatasync(&self.file) {
            self.sync_error.get_or_init(|| errno);
        }
        self.sync_error.get().map_or(Ok(()), |&errno| Err(errno.into()))
    }

    pub(crate) fn has_failed_sync(&self) -> bool {
        self.sync_error.get().is_some()
    }

    /// Returns the file, and gives up the writes that still fail.
    pub(super) fn end_writes(&self) -> &File {
        let _ = self.flush_write();
        self.deferred.lock().clear();
        &self.file
    }

    /// Succeeds on a full disk too.
    pub(super) fn truncate(&self, length: u64) -> io::Result<()> {
        let mut deferred = self.deferred.lock();
        self.file.set_len(length)?;
        deferred.retain(|(offset, _)| *offset < length);
        for (offset, data) in &mut *deferred {
            data.truncate((length - *offset) as usize);
        }
        Ok(())
    }
}

impl FileExt for SpoolFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        let mut length = buffer.len();
        for (start, data) in self.deferred.lock().iter().rev() {
            match offset.checked_sub(*start).map(|skipped| data.get(skipped as usize..)) {
                Some(Some(bytes @ [_, ..])) => {
                    return io::Read::read(&mut &*bytes, &mut buffer[..length]);
                }
                Some(_) => {}
                None => length = length.min((start - offset) as usize),
            }
        }
        self.file.read_at(&mut buffer[..length], offset)
    }

    fn write_at(&self, data: &[u8], offset: u64) -> io::Result<usize> {
        self.flush_write()?.write_at(data, offset)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn bytes_of_a_failed_write_stay_readable_and_fail_later_writes_until_they_are_truncated()
    {
        let path = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&path, b"ab").unwrap();
        let read_only_file = Arc::new(SpoolFile::from(File::open(&path).unwrap()));
        read_only_file.defer_write("cdef".into(), 2).unwrap();
        assert!(read_only_file.flush_write().is_err());
        assert!(read_only_file.defer_write("g".into(), 6).is_err());
        let mut buffer = [0; 4];
        read_only_file.read_exact_at(&mut buffer, 1).unwrap();
        assert_eq!(&buffer, b"bcde");

        let file = SpoolFile::from(path.reopen().unwrap());
        file.keep_in_memory("cdef".into(), 2).unwrap();
        file.truncate(4).unwrap();
        file.write_all_at(b"?", 3).unwrap();
        assert_eq!(std::fs::read(&path).unwrap(), b"abc?");
    }

    #[test]
    fn later_bytes_in_memory_replace_earlier_ones_up_to_the_limit() {
        let path = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&path, b"abc").unwrap();
        let file = SpoolFile::from(path.reopen().unwrap());
        for (data, offset) in [("1234", 2), ("X", 3), ("YZ", 5)] {
            file.keep_in_memory(data.into(), offset).unwrap();
        }
        let error = file.keep_in_memory(vec![0; MAX_OVERFLOW_BYTES].into(), 7).unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::StorageFull);
        let mut buffer = [0; 7];
        file.read_exact_at(&mut buffer, 0).unwrap();
        assert_eq!(&buffer, b"ab1X3YZ");
        file.flush_write().unwrap();
        assert_eq!(std::fs::read(&path).unwrap(), buffer);
    }
}
