//! A temporary file whose reads are checked against checksums in memory. Linux reports a failed
//! writeback only to `fsync`, and afterwards returns whatever the disk has.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::{Mutex, MutexGuard};

use redb::{BackendError, StorageBackend};

const PAGE_BYTES: usize = 4096;

#[derive(Debug, Default)]
struct Content {
    length: u64,
    /// The CRC-32 of each page. One that was never written has none, and reads as zeros.
    checksums: Vec<Option<u32>>,
}

#[derive(Debug)]
pub struct CheckedFile {
    file: File,
    content: Mutex<Content>,
}

/// Returns the index of each page of the `length` bytes at `offset`, with their range in the page and
/// their range in those bytes.
fn split_into_pages(
    offset: u64,
    length: usize,
) -> impl Iterator<Item = (usize, Range<usize>, Range<usize>)> {
    let (start, end) = (offset as usize, offset as usize + length);
    (start / PAGE_BYTES..end.div_ceil(PAGE_BYTES)).map(move |index| {
        let page_start = index * PAGE_BYTES;
        let (first, last) = (start.max(page_start), end.min(page_start + PAGE_BYTES));
        (index, first - page_start..last - page_start, first - start..last - start)
    })
}

impl CheckedFile {
    pub fn new(file: File) -> Self {
        Self { file, content: Mutex::default() }
    }

    fn lock_content(&self) -> MutexGuard<'_, Content> {
        self.content.lock().expect("no access panics")
    }

    fn read_page(&self, content: &Content, index: usize) -> io::Result<[u8; PAGE_BYTES]> {
        let mut page = [0; PAGE_BYTES];
        if let Some(&Some(checksum)) = content.checksums.get(index) {
            self.file.read_exact_at(&mut page, (index * PAGE_BYTES) as u64)?;
            if crc32fast::hash(&page) != checksum {
                return Err(io::Error::other("the disk has not kept its bytes"));
            }
        }
        Ok(page)
    }
}

impl StorageBackend for CheckedFile {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.lock_content().length)
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        let content = self.lock_content();
        for (index, in_page, in_buffer) in split_into_pages(offset, out.len()) {
            out[in_buffer].copy_from_slice(&self.read_page(&content, index)?[in_page]);
        }
        Ok(())
    }

    fn set_len(&self, length: u64) -> Result<(), BackendError> {
        let mut content = self.lock_content();
        content.length = length;
        content.checksums.truncate((length as usize).div_ceil(PAGE_BYTES));
        Ok(())
    }

    /// The file does not outlast the process.
    fn sync_data(&self) -> Result<(), BackendError> {
        Ok(())
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        let mut content = self.lock_content();
        for (index, in_page, in_buffer) in split_into_pages(offset, data.len()) {
            let mut page = match in_page.len() {
                PAGE_BYTES => [0; PAGE_BYTES],
                _ => self.read_page(&content, index)?,
            };
            page[in_page].copy_from_slice(&data[in_buffer]);
            self.file.write_all_at(&page, (index * PAGE_BYTES) as u64)?;
            let page_count = content.checksums.len().max(index + 1);
            content.checksums.resize(page_count, None);
            content.checksums[index] = Some(crc32fast::hash(&page));
        }
        content.length = content.length.max(offset + data.len() as u64);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn page_that_keeps_an_older_state_is_an_error() {
        let file = CheckedFile::new(tempfile::tempfile().unwrap());
        file.write(4000, &[1; 5000]).unwrap();
        file.write(4090, &[2; 10]).unwrap();
        let mut actual = [9; 10_000];
        file.read(0, &mut actual).unwrap();
        assert!(
            actual[..] == [&[0; 4000][..], &[1; 90], &[2; 10], &[1; 4900], &[0; 1000]].concat()
        );

        file.file.write_all_at(&[1; 4], 4096).unwrap();
        assert!(file.read(0, &mut [0; 4096]).is_ok());
        assert!(file.read(8000, &mut [0]).is_err() && file.write(8000, &[3]).is_err());
    }
}
