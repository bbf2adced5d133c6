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
