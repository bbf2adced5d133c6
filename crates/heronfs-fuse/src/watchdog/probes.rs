//! System calls on the mount, for the updates of the kernel that no notification can make.
//!
//! The daemon cannot make them itself: if it were killed, its thread would wait for its own reply.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Duration;

use rustix::fs::{AtFlags, CWD, Mode, OFlags, ResolveFlags, StatxFlags, openat2, statx};
use rustix::io::Errno;

use crate::open_inodes::iter_descriptors;
use crate::system_calls::{BLOCK_TIMEOUT, open_thread, read_system_call};

/// The kernel discards attributes that another reply has overtaken, and moves no directory while
/// any rename between directories runs. Both calls are therefore repeated.
const MAX_ATTEMPT_COUNT: usize = 50;
const RETRY_DELAY: Duration = Duration::from_millis(5);

/// Returns whether the kernel now has the current length of `inode_number`, which `process_id` has open.
pub(super) fn refresh_attributes(inode_number: u64, process_id: u32) -> bool {
    let descriptor = iter_descriptors(process_id).find(|(_, number)| *number == inode_number);
    descriptor.is_some_and(|(path, _)| refresh_length(&path))
}

/// Returns whether `path` could be opened, after its attributes were fetched.
pub(super) fn refresh_file_attributes(path: &Path) -> bool {
    let Ok(file) = File::open(path) else { return false };
    // A lookup of `path` would make the kernel discard the attributes.
    refresh_length(format!("/proc/self/fd/{}", file.as_raw_fd()).as_ref());
    true
}

fn refresh_length(link: &Path) -> bool {
    let get_length = |flags| statx(CWD, link, flags, StatxFlags::SIZE).map(|it| it.stx_size);
    for _ in 0..MAX_ATTEMPT_COUNT {
        match get_length(AtFlags::STATX_FORCE_SYNC) {
            Ok(length) if get_length(AtFlags::STATX_DONT_SYNC) == Ok(length) => return true,
            Ok(_) => {}
            Err(_) => break,
        }
    }
    false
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

/// Stores `data` at `address` of `thread_id`, which waits in `call`. Returns `None` if that has failed.
///
/// This write pins each page too, so it is repeated until the mapping has the bytes. Their page is then
/// dirty or written back.
pub(super) fn store_bytes(
    thread_id: u32,
    call: (i64, [u64; 6]),
    address: u64,
    data: &[u8],
) -> Option<()> {
    let memory =
        File::options().read(true).write(true).open(format!("/proc/{thread_id}/mem")).ok()?;
    // The descriptor stays with the address space that it has opened, also after an `execve`.
    read_system_call(&open_thread(thread_id)?, BLOCK_TIMEOUT).filter(|current| *current == call)?;
    let mut stored = vec![0; data.len()];
    for _ in 0..MAX_ATTEMPT_COUNT {
        memory.write_all_at(data, address).ok()?;
        memory.read_exact_at(&mut stored, address).ok()?;
        if stored == data {
            return Some(());
        }
    }
    None
}
