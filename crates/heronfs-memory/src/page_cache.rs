//! Tests, fills, reads and writes back the page cache.
#![expect(unsafe_code, reason = "no safe wrappers of mincore and sync_file_range exist")]

use std::fs::File;
use std::io::{self, IoSliceMut};
use std::ops::Range;
use std::os::fd::AsRawFd;

use memmap2::{MmapOptions, MmapRaw};
use rustix::fs::{Advice, OFlags, fadvise, fcntl_getfl, fcntl_setfl};
use rustix::io::{Errno, ReadWriteFlags, pread, preadv2};

/// The kernel truncates a longer advice to the device's largest request, typically 1280 KiB.
const ADVICE_BYTES: u64 = 1 << 20;

/// Pages of a file that the kernel evicts later than unmapped ones, and never on an advice.
#[derive(Debug)]
pub struct MappedPages {
    _mapping: MmapRaw,
}

/// An update of the access time waits for the file system's journal, and `mmap` makes it with the
/// address space locked, which stops every thread. So this descriptor makes no further update.
fn map_file(options: &MmapOptions, file: &File) -> io::Result<MmapRaw> {
    // Only the file's owner may set the flag. The pages are right without it.
    let _ = fcntl_setfl(file, fcntl_getfl(file)? | OFlags::NOATIME);
    options.map_raw_read_only(file)
}

/// Reads `range` of `file` into the page cache, in few requests. Returns `None` if a part is unreadable.
pub fn load_pages(file: &File, range: Range<u64>) -> Option<MappedPages> {
    for offset in range.clone().step_by(ADVICE_BYTES as usize) {
        let length = ADVICE_BYTES.min(range.end - offset);
        let _ = fadvise(file, offset, length.try_into().ok(), Advice::WillNeed);
    }
    let mut options = MmapOptions::new();
    options.offset(range.start).len((range.end - range.start) as usize).populate();
    let pages = MappedPages { _mapping: map_file(&options, file).ok()? };
    // `MAP_POPULATE` ignores a page that it cannot read.
    is_resident(file, &[range]).then_some(pages)
}

/// Returns whether `ranges` of `file` can be read without the disk.
/// Unlike a read with `RWF_NOWAIT`, this starts no read-ahead.
pub fn is_resident(file: &File, ranges: &[Range<u64>]) -> bool {
    let length = ranges.iter().map(|range| range.end as usize).max().unwrap_or(0);
    let Ok(mapping) = map_file(MmapOptions::new().len(length), file) else { return false };
    ranges.iter().filter(|range| !range.is_empty()).all(|range| {
        let pages = read_residency(&mapping, range.start as usize..range.end as usize);
        pages.is_ok_and(|pages| pages.iter().all(|page| page & 1 == 1))
    })
}

/// Returns the pages in `range` of `file` that the page cache lacks, in order. It starts no read.
pub fn list_absent_pages(
    file: &File,
    range: Range<u64>,
) -> io::Result<impl Iterator<Item = Range<u64>> + use<>> {
    let page_bytes = rustix::param::page_size() as u64;
    let start = range.start / page_bytes * page_bytes;
    let length = (range.end - start) as usize;
    let mapping = map_file(MmapOptions::new().offset(start).len(length), file)?;
    let pages = read_residency(&mapping, 0..length)?.into_iter();
    let pages = pages.zip((start..).step_by(page_bytes as usize));
    Ok(pages.filter(|(page, _)| page & 1 == 0).map(move |(_, offset)| offset..offset + page_bytes))
}

/// Returns one byte for each page in `range` of `mapping`, whose lowest bit is set if it is resident.
fn read_residency(mapping: &MmapRaw, range: Range<usize>) -> io::Result<Vec<u8>> {
    assert!(range.end <= mapping.len(), "{range:?} exceeds the mapping");
    let page_bytes = rustix::param::page_size();
    let start = range.start / page_bytes * page_bytes;
    let (address, length) = (mapping.as_mut_ptr().wrapping_add(start), range.end - start);
    let mut pages = vec![0; length.div_ceil(page_bytes)];
    // SAFETY: `range` is within `mapping`, and `pages` has one byte for each of its pages.
    match unsafe { libc::mincore(address.cast(), length, pages.as_mut_ptr()) } {
        0 => Ok(pages),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Reads the resident prefix of the bytes at `offset`, and returns its length. It never waits for the disk.
pub fn read_resident_bytes(file: &File, buffer: &mut [u8], offset: u64) -> usize {
    match preadv2(file, &mut [IoSliceMut::new(buffer)], offset, ReadWriteFlags::NOWAIT) {
        // tmpfs has no such flag, and no disk.
        Err(Errno::OPNOTSUPP) => pread(file, buffer, offset).unwrap_or(0),
        result => result.unwrap_or(0),
    }
}

/// Writes the dirty pages of `file` and waits for them. Unlike `fdatasync`, this commits no journal.
pub fn write_back(file: &File) -> io::Result<()> {
    let flags = libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
    // SAFETY: the call takes no pointers, and `file` keeps the descriptor open.
    match unsafe { libc::sync_file_range(file.as_raw_fd(), 0, 0, flags) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Starts to write the dirty pages in `range` of `file`. A later `fsync` reports any error.
pub fn start_write_back(file: &File, range: Range<u64>) {
    let (offset, length) = (range.start.cast_signed(), (range.end - range.start).cast_signed());
    // SAFETY: the call takes no pointers, and `file` keeps the descriptor open.
    unsafe { libc::sync_file_range(file.as_raw_fd(), offset, length, libc::SYNC_FILE_RANGE_WRITE) };
}
