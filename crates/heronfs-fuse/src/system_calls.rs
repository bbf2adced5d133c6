//! The system call behind a request, which FUSE does not name.
//!
//! `/proc` shows it only if the daemon may trace the caller, which Yama can forbid.

use std::fs;
use std::time::{Duration, Instant};

use procfs::process::{Process, Syscall};

use crate::open_inodes::iter_descriptors;
use crate::processes::is_own_namespace;
use crate::truncation::read_run_time;

/// A thread that has sent its request runs only until it starts to wait for the reply.
pub(crate) const BLOCK_TIMEOUT: Duration = Duration::from_secs(10);
/// A thread that runs for longer has sent an asynchronous request. Its time is counted at each timer tick.
const MAX_RUN_TIME: Duration = Duration::from_millis(20);
const POLL_INTERVAL: Duration = Duration::from_micros(50);
/// A longer wait would be slower than the query that [`is_reading_attributes`] saves.
const ATTRIBUTE_BLOCK_TIMEOUT: Duration = Duration::from_micros(500);
/// What `ls -l` and `find` call for each entry.
const ATTRIBUTE_CALLS: &[i64] = &[
    libc::SYS_statx,
    libc::SYS_newfstatat,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_stat,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_lstat,
    libc::SYS_getxattr,
    libc::SYS_lgetxattr,
    libc::SYS_listxattr,
    libc::SYS_llistxattr,
];
const RENAME_CALLS: &[i64] = &[
    libc::SYS_renameat2,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_renameat,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_rename,
];

/// The owner of an `fcntl` lock.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum RecordOwner {
    /// That of a POSIX lock.
    Process,
    /// That of an OFD lock.
    OpenFile,
}

pub(crate) fn open_thread(thread_id: u32) -> Option<Process> {
    Process::new(thread_id.try_into().ok()?).ok().filter(|_| is_own_namespace())
}

/// Returns the number and the arguments of the call in which `thread` waits for a reply.
pub(crate) fn read_system_call(thread: &Process, timeout: Duration) -> Option<(i64, [u64; 6])> {
    let (deadline, mut first_run_time) = (Instant::now() + timeout, None);
    let mut has_continued = || {
        let run_time = read_run_time(thread.pid.cast_unsigned());
        run_time.is_some_and(|time| time > *first_run_time.get_or_insert(time) + MAX_RUN_TIME)
    };
    loop {
        match thread.syscall().ok()? {
            Syscall::Blocked { syscall_number, argument_registers, .. } => {
                return Some((syscall_number, argument_registers));
            }
            _ if Instant::now() < deadline && !has_continued() => std::thread::sleep(POLL_INTERVAL),
            _ => return None,
        }
    }
}

fn is_in_call(thread_id: u32, numbers: &[i64], timeout: Duration) -> Option<bool> {
    let call = open_thread(thread_id).and_then(|thread| read_system_call(&thread, timeout));
    call.map(|(number, _)| numbers.contains(&number))
}

/// Returns whether the lookup of `thread_id` is known to belong to a call that only reads attributes.
pub(crate) fn is_reading_attributes(thread_id: u32) -> bool {
    is_in_call(thread_id, ATTRIBUTE_CALLS, ATTRIBUTE_BLOCK_TIMEOUT) == Some(true)
}

/// Returns whether the lookup of `thread_id` belongs to a rename, or `None` if `/proc` cannot tell.
pub(crate) fn is_renaming(thread_id: u32) -> Option<bool> {
    is_in_call(thread_id, RENAME_CALLS, BLOCK_TIMEOUT)
}

/// Returns whether the process of `thread_id` is known to have no context of AIO or io_uring.
/// Yama does not hide the mappings and the descriptors that show those.
pub(crate) fn lacks_asynchronous_io(thread_id: u32) -> bool {
    let is_context = |name: &str| name.contains("[aio]") || name.contains("[io_uring]");
    let is_ring = |link| fs::read_link(link).is_ok_and(|it| is_context(&it.to_string_lossy()));
    let maps = fs::read(format!("/proc/{thread_id}/maps")).unwrap_or_default();
    // A kernel thread has no mappings.
    is_own_namespace()
        && !maps.is_empty()
        && !is_context(&String::from_utf8_lossy(&maps))
        && !iter_descriptors(thread_id).any(|(link, _)| is_ring(link))
}

/// Returns the owner of the `fcntl` lock that `thread_id` requests, or `None` if `/proc` cannot tell.
pub(crate) fn read_record_owner(thread_id: u32) -> Option<RecordOwner> {
    let (number, [_, command, ..]) = read_system_call(&open_thread(thread_id)?, BLOCK_TIMEOUT)?;
    match (number, command as i32) {
        (libc::SYS_fcntl, libc::F_SETLK | libc::F_SETLKW) => Some(RecordOwner::Process),
        (libc::SYS_fcntl, libc::F_OFD_SETLK | libc::F_OFD_SETLKW) => Some(RecordOwner::OpenFile),
        _ => None,
    }
}
