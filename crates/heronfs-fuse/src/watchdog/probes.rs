//! System calls on the mount, for the updates of the kernel that no notification can make.
//!
//! The daemon cannot make them itself: if it were killed, its thread would wait for its own reply.

use std::fs::File;
use std::num::NonZero;
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Duration;

use heronfs_client::SparseRanges;
use heronfs_memory::list_absent_pages;
use rustix::fs::{
    Advice, AtFlags, CWD, Mode, OFlags, ResolveFlags, StatxFlags, fadvise, openat2, statx,
};
use rustix::io::Errno;

use super::message::{MAX_PACKET_BYTES, encode_packet};
use crate::inode_state::ALL_PAGES;

/// The kernel discards attributes that another reply has overtaken, and moves no directory while
/// any rename between directories runs. Both calls are therefore repeated.
const MAX_ATTEMPT_COUNT: usize = 50;
const RETRY_DELAY: Duration = Duration::from_millis(5);
/// Recent kernels load the first length with one request. Older ones truncate an advice to the second, the
/// read-ahead of a descriptor with `POSIX_FADV_SEQUENTIAL`. An advice for loaded pages sends no request.
const ADVICE_LENGTHS: [u64; 2] = [1 << 20, 256 << 10];
/// `mincore` takes about 0.1 ms for this much, which is all that the query of a random reader needs.
const RESIDENCY_PART_BYTES: u64 = 16 << 20;
/// An encoded range has at most 20 bytes.
const MAX_HOLE_COUNT: usize = MAX_PACKET_BYTES / 20 - 1;

/// Returns whether the kernel now has the current length of the file `path`.
pub(super) fn refresh_attributes(path: &Path) -> bool {
    let Ok(file) = File::open(path) else { return false };
    // A lookup of `path` would make the kernel discard the attributes.
    let get_length = |flags| {
        statx(&file, "", flags | AtFlags::EMPTY_PATH, StatxFlags::SIZE).map(|it| it.stx_size)
    };
    (0..MAX_ATTEMPT_COUNT).any(|_| {
        get_length(AtFlags::STATX_FORCE_SYNC)
            .is_ok_and(|it| get_length(AtFlags::STATX_DONT_SYNC) == Ok(it))
    })
}

/// Returns whether `path` could be opened. The writers of the file report a failed writeback.
pub(super) fn write_back_pages(path: &Path) -> bool {
    let Ok(file) = File::open(path) else { return false };
    // SAFETY: the call accesses no memory of this process.
    #[expect(unsafe_code, reason = "rustix lacks `sync_file_range`")]
    unsafe {
        libc::sync_file_range(
            file.as_raw_fd(),
            0,
            0,
            libc::SYNC_FILE_RANGE_WAIT_BEFORE
                | libc::SYNC_FILE_RANGE_WRITE
                | libc::SYNC_FILE_RANGE_WAIT_AFTER,
        )
    };
    true
}

/// Returns the reply to a read by [`load_pages`].
pub(crate) fn encode_range(range: Range<u64>) -> Vec<u8> {
    [range.start, range.end].map(u64::to_ne_bytes).concat()
}

/// Returns whether `path` could be opened.
pub(super) fn load_pages(path: &Path) -> bool {
    let Ok(file) = File::open(path) else { return false };
    let _ = fadvise(&file, 0, None, Advice::Sequential);
    let mut reply = [[0; 8]; 2];
    while file.read_exact_at(reply.as_flattened_mut(), 0).is_ok() {
        let [start, end] = reply.map(u64::from_ne_bytes);
        for advice_bytes in ADVICE_LENGTHS {
            for offset in (start..end).step_by(advice_bytes as usize) {
                let length = NonZero::new(advice_bytes.min(end - offset));
                let _ = fadvise(&file, offset, length, Advice::WillNeed);
            }
        }
    }
    true
}

/// Returns the output for [`decode_holes`]. The mapping is never accessed, so it sends no request.
pub(super) fn list_holes(
    path: &Path,
    range: Range<u64>,
    checked_range: &Range<u64>,
) -> Option<Vec<u8>> {
    let (file, mut holes) = (File::open(path).ok()?, SparseRanges::default());
    'parts: for start in range.clone().step_by(RESIDENCY_PART_BYTES as usize) {
        let part = start..range.end.min(start + RESIDENCY_PART_BYTES);
        for page in list_absent_pages(&file, part).ok()? {
            let is_checked = checked_range.contains(&page.start);
            holes.push_range(page);
            if is_checked || holes.as_slice().len() > MAX_HOLE_COUNT {
                break 'parts;
            }
        }
    }
    let holes = holes.as_slice();
    Some(encode_packet(&&holes[..holes.len().min(MAX_HOLE_COUNT)]))
}

pub(crate) fn decode_holes(output: &[u8]) -> Option<SparseRanges> {
    postcard::from_bytes::<Vec<Range<u64>>>(output).ok().map(SparseRanges::from_iter)
}

/// Returns whether the kernel has found the directory `path`, and so has moved it there.
pub(super) fn look_up_directory(path: &Path) -> bool {
    let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC;
    for _ in 0..MAX_ATTEMPT_COUNT {
        // Another client may have replaced a name with a link that leaves the mount.
        match openat2(CWD, path, flags, Mode::empty(), ResolveFlags::NO_SYMLINKS) {
            Err(Errno::STALE) => std::thread::sleep(RETRY_DELAY),
            result => return result.is_ok(),
        }
    }
    false
}

/// Returns whether `raise_length` gives the file `path` the length that it is called with.
pub(super) fn probe_length_change(path: &Path, raise_length: impl FnOnce(u64)) -> bool {
    let flags = OFlags::PATH | OFlags::CLOEXEC;
    let Ok(file) = rustix::fs::open(path, flags, Mode::empty()) else { return false };
    // It is the largest length that the mount sets.
    raise_length(ALL_PAGES.end);
    has_cached_length(file, ALL_PAGES.end)
}

/// Returns whether the kernel's own length of the file `path` is `length`.
pub(super) fn has_length(path: &Path, length: u64) -> bool {
    File::open(path).is_ok_and(|file| has_cached_length(file, length))
}

fn has_cached_length(file: impl AsFd, length: u64) -> bool {
    let flags = AtFlags::STATX_DONT_SYNC | AtFlags::EMPTY_PATH;
    statx(file, "", flags, StatxFlags::SIZE).is_ok_and(|attributes| attributes.stx_size == length)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn list_of_holes_ends_at_one_in_the_checked_range() {
        let file = tempfile::NamedTempFile::new().unwrap();
        file.as_file().set_len(64 << 20).unwrap();
        let get_end = |checked_range| {
            let output = list_holes(file.path(), 0..64 << 20, &checked_range).unwrap();
            decode_holes(&output).unwrap().as_slice().last().unwrap().end >> 20
        };
        assert_eq!([0..0, 20 << 20..30 << 20].map(get_end), [64, 20]);
    }
}
