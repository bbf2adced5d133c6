//! Fills a file on tmpfs from several threads.
//!
//! `write` allocates small pages under the lock of the inode, which takes most of its time. A page fault
//! needs no such lock, and `MADV_COLLAPSE` gives huge pages on a mount without `huge=`.
#![expect(unsafe_code, reason = "no safe wrappers of MAP_FIXED and MADV_COLLAPSE exist")]

use std::fs::File;
use std::io;
use std::ops::Range;

use bytes::Bytes;
use memmap2::{Advice, MmapOptions, MmapRaw, UncheckedAdvice};
use rustix::mm::{MapFlags, ProtFlags, mmap};

use crate::huge_page_buffer::HUGE_PAGE_BYTES;

/// The libc crate has it only for glibc.
const MADV_COLLAPSE: libc::c_int = 25;

/// A shared mapping of a whole file on tmpfs.
pub struct MappedFile {
    /// The file starts at `padding` in this, so that its addresses are aligned like its offsets.
    mapping: MmapRaw,
    padding: usize,
    length: usize,
}

impl MappedFile {
    /// Maps `file`, which must have no name, so that no other process can shorten it.
    pub fn new(file: &File) -> io::Result<Self> {
        let length = usize::try_from(file.metadata()?.len()).map_err(io::Error::other)?;
        let mapping = MmapOptions::new().len(length + HUGE_PAGE_BYTES).map_raw_read_only(file)?;
        let padding = mapping.as_ptr().align_offset(HUGE_PAGE_BYTES);
        let start = mapping.as_mut_ptr().wrapping_add(padding).cast();
        let (protection, flags) =
            (ProtFlags::READ | ProtFlags::WRITE, MapFlags::SHARED | MapFlags::FIXED);
        // SAFETY: this replaces a part of `mapping`, to which no reference exists.
        unsafe { mmap(start, length, protection, flags, file, 0)? };
        Ok(Self { mapping, padding, length })
    }

    /// Allocates the huge pages within `range`, which starts at one. It changes neither the content nor the
    /// modification time, so it may run beside writes of `range`. It fails if the kernel has none.
    pub fn allocate_huge_pages(&self, range: Range<usize>) -> io::Result<()> {
        let length = range.len() - range.len() % HUGE_PAGE_BYTES;
        let start = self.locate_range(range.start, length);
        // The kernel collapses only a range that has a page.
        for offset in (start..start + length).step_by(HUGE_PAGE_BYTES) {
            self.mapping.advise_range(Advice::PopulateRead, offset, 1)?;
        }
        // SAFETY: the range is within the mapping, and the advice changes no byte.
        let result = match unsafe {
            libc::madvise(self.mapping.as_mut_ptr().add(start).cast(), length, MADV_COLLAPSE)
        } {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        };
        self.unmap_pages(start, length).and(result)
    }

    /// Copies `blocks` to `offset`. Concurrent calls must not overlap. On a full file system this fails.
    pub fn write_blocks(&self, offset: usize, blocks: &[Bytes]) -> io::Result<()> {
        let length = blocks.iter().map(Bytes::len).sum();
        let start = self.locate_range(offset, length);
        self.mapping.advise_range(Advice::PopulateWrite, start, length)?;
        let mut position = start;
        for block in blocks {
            // SAFETY: the range is within the mapping, no reference to it exists, and tmpfs keeps
            // the pages that it has allocated.
            unsafe {
                self.mapping.as_mut_ptr().add(position).copy_from(block.as_ptr(), block.len())
            };
            position += block.len();
        }
        self.unmap_pages(start, length)
    }

    /// Returns the offset in `mapping` of the `length` bytes at `offset` of the file.
    fn locate_range(&self, offset: usize, length: usize) -> usize {
        assert!(offset + length <= self.length, "{length} bytes at {offset} exceed the mapping");
        self.padding + offset
    }

    /// Keeps the file out of the resident memory of this process.
    fn unmap_pages(&self, start: usize, length: usize) -> io::Result<()> {
        // SAFETY: for a shared mapping, this only removes the page table entries.
        unsafe { self.mapping.unchecked_advise_range(UncheckedAdvice::DontNeed, start, length) }
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::{FileExt, MetadataExt};
    use std::time::UNIX_EPOCH;

    use super::*;

    #[test]
    fn allocation_keeps_the_content_the_length_and_the_modification_time() {
        let (file, length) = (tempfile::tempfile_in("/dev/shm").unwrap(), (5 << 20) + 100);
        file.set_len(length).unwrap();
        file.write_all_at(b"data", 3 << 20).unwrap();
        file.set_modified(UNIX_EPOCH).unwrap();
        // The kernel may have no huge pages.
        let result = MappedFile::new(&file).unwrap().allocate_huge_pages(0..length as usize);

        let metadata = file.metadata().unwrap();
        assert_eq!((metadata.len(), metadata.modified().unwrap()), (length, UNIX_EPOCH));
        assert!(result.is_err() || metadata.blocks() * 512 == 4 << 20);
        let (mut actual, mut expected) = (vec![1; length as usize], vec![0; length as usize]);
        expected[3 << 20..][..4].copy_from_slice(b"data");
        file.read_exact_at(&mut actual, 0).unwrap();
        assert!(actual == expected);
    }
}
