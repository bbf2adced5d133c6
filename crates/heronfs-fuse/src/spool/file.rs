//! The file of a spool. Another thread makes its last write while the writer prepares the next one.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;

/// On a fuller disk a write is not deferred, so that its caller gets the `ENOSPC`.
const MIN_FREE_BYTES: u64 = 1 << 30;

/// Its reads and writes take effect in the order of their calls.
pub(crate) struct SpoolFile {
    file: File,
    /// The offset and the bytes of the deferred write. They stay until it has succeeded.
    deferred: Mutex<Option<(u64, Bytes)>>,
}

impl From<File> for SpoolFile {
    fn from(file: File) -> Self {
        Self { file, deferred: Mutex::default() }
    }
}

impl SpoolFile {
    /// Like `write_all_at`, but it can return first. If the write then fails, each later one fails in its place.
    pub(super) fn defer_write(self: &Arc<Self>, data: Bytes, offset: u64) -> io::Result<()> {
        let status = rustix::fs::fstatvfs(self.flush_write()?);
        if !status.is_ok_and(|it| it.f_bavail.saturating_mul(it.f_frsize) >= MIN_FREE_BYTES) {
            return self.file.write_all_at(&data, offset);
        }
        *self.deferred.lock() = Some((offset, data));
        let file = self.clone();
        tokio::task::spawn_blocking(move || _ = file.flush_write());
        Ok(())
    }

    /// Returns the file once it has every write.
    pub(crate) fn flush_write(&self) -> io::Result<&File> {
        let mut deferred = self.deferred.lock();
        if let Some((offset, data)) = &*deferred {
            self.file.write_all_at(data, *offset)?;
        }
        *deferred = None;
        Ok(&self.file)
    }

    /// Returns the file, and gives up a write that still fails.
    pub(super) fn end_writes(&self) -> &File {
        let _ = self.flush_write();
        *self.deferred.lock() = None;
        &self.file
    }

    /// Succeeds on a full disk too.
    pub(super) fn truncate(&self, length: u64) -> io::Result<()> {
        let mut deferred = self.deferred.lock();
        self.file.set_len(length)?;
        deferred.take_if(|(offset, _)| *offset >= length);
        if let Some((offset, data)) = &mut *deferred {
            data.truncate((length - *offset) as usize);
        }
        Ok(())
    }
}

impl FileExt for SpoolFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        let deferred = self.deferred.lock().clone();
        let mut length = buffer.len();
        if let Some((start, data)) = deferred {
            match offset.checked_sub(start).map(|skipped| data.get(skipped as usize..)) {
                Some(Some(bytes @ [_, ..])) => return io::Read::read(&mut &*bytes, buffer),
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
        *file.deferred.lock() = Some((2, "cdef".into()));
        file.truncate(4).unwrap();
        file.write_all_at(b"?", 3).unwrap();
        assert_eq!(std::fs::read(&path).unwrap(), b"abc?");
    }
}
