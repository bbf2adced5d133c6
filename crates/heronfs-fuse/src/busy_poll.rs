//! Keeps one session thread awake between the requests of a program that sends them back to back.
//!
//! A request that is answered from memory takes less time than waking the thread that serves it.
//! The kernel wakes any thread that waits in the device, even while another polls, so the second
//! thread meanwhile waits here. See journal/mount-performance.md.

use std::os::fd::OwnedFd;
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
use rustix::event::{PollFd, PollFlags, Timespec, poll};

/// A thread polls for at most this long, and only if the last request followed a reply as closely.
const POLL_DURATION: Duration = Duration::from_micros(250);
/// A thread is parked after this many back-to-back requests that did not overlap.
const MIN_SERIAL_COUNT: u32 = 16;
/// It returns after this long, in case a request blocks the other thread.
const PARK_TIMEOUT: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(crate) struct BusyPoller {
    /// The session's `/dev/fuse`. Nothing is polled until it is set.
    pub device: OnceLock<OwnedFd>,
    state: Mutex<PollerState>,
    backlog: Condvar,
}

#[derive(Default)]
struct PollerState {
    last_reply_at: Option<Instant>,
    /// The operations that are running on session threads.
    running_count: usize,
    /// The consecutive requests that each arrived just after the previous reply.
    serial_count: u32,
    is_polling: bool,
    has_parked_thread: bool,
}

fn is_readable(device: &OwnedFd) -> bool {
    poll(&mut [PollFd::new(device, PollFlags::IN)], Some(&Timespec::default())) != Ok(0)
}

impl BusyPoller {
    /// Runs `operation`, the first step of a request. Also returns whether that request has
    /// closely followed a reply.
    pub(crate) fn run_operation<T>(&self, operation: impl FnOnce() -> T) -> (T, bool) {
        let mut state = self.state.lock();
        let is_back_to_back =
            state.last_reply_at.is_some_and(|time| time.elapsed() < POLL_DURATION);
        let is_serial = is_back_to_back && state.running_count == 0;
        state.serial_count = if is_serial { state.serial_count.saturating_add(1) } else { 0 };
        state.running_count += 1;
        let output = MutexGuard::unlocked(&mut state, operation);
        state.running_count -= 1;
        (output, is_back_to_back)
    }

    /// Follows a reply from a session thread. Returns when that thread should read a request.
    pub(crate) fn wait_for_request(&self, is_back_to_back: bool) {
        let replied_at = Instant::now();
        let has_backlog = is_back_to_back && self.device.get().is_some_and(is_readable);
        let mut state = self.state.lock();
        state.last_reply_at = Some(replied_at);
        let Some(device) = self.device.get().filter(|_| is_back_to_back && !has_backlog) else {
            state.serial_count = 0;
            self.backlog.notify_one();
            return;
        };
        if state.serial_count >= MIN_SERIAL_COUNT && !state.has_parked_thread {
            state.has_parked_thread = true;
            self.backlog.wait_for(&mut state, PARK_TIMEOUT);
            state.has_parked_thread = false;
        } else if !state.is_polling {
            state.is_polling = true;
            MutexGuard::unlocked(&mut state, || {
                while !is_readable(device) && replied_at.elapsed() < POLL_DURATION {
                    std::thread::yield_now();
                }
            });
            state.is_polling = false;
        }
    }
}
