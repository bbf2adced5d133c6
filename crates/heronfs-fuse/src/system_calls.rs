//! The system call behind a request, which FUSE does not name.
//!
//! `/proc` shows it only if the daemon may trace the caller, which Yama can forbid.

use std::time::{Duration, Instant};

use procfs::process::{Process, Syscall};

use crate::processes::is_own_namespace;

/// A thread that has sent its request runs only until it starts to wait for the reply.
pub(crate) const BLOCK_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_micros(50);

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
    let deadline = Instant::now() + timeout;
    loop {
        match thread.syscall().ok()? {
            Syscall::Blocked { syscall_number, argument_registers, .. } => {
                return Some((syscall_number, argument_registers));
            }
            _ if Instant::now() < deadline => std::thread::sleep(POLL_INTERVAL),
            _ => return None,
        }
    }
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
