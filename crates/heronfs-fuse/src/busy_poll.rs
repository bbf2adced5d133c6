//! Keeps a session thread awake between the requests of a program that sends them back to back.
//!
//! A request that is answered from memory takes less time than waking the thread that serves it.
//! See journal/mount-performance.md.

use std::os::fd::OwnedFd;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

/// A thread polls for at most this long, and only if the last request followed a reply as closely.
const POLL_DURATION: Duration = Duration::from_micros(250);

#[derive(Default)]
pub(crate) struct BusyPoller {
    /// The session's `/dev/fuse`. Nothing is polled until it is set.
    pub device: OnceLock<OwnedFd>,
    last_reply_at: Mutex<Option<Instant>>,
    is_polling: AtomicBool,
}

impl BusyPoller {
    /// Follows the reply to a request that arrived at `received_at`. Returns when the next request
    /// is readable or the time is up, or at once if another thread polls.
    pub(crate) fn poll_next_request(&self, received_at: Instant) {
        let replied_at = Instant::now();
        let previous_reply_at = self.last_reply_at.lock().replace(replied_at);
        let Some(device) = self.device.get() else { return };
        let is_back_to_back =
            previous_reply_at.is_some_and(|time| received_at - time < POLL_DURATION);
        if !is_back_to_back || self.is_polling.swap(true, Ordering::Relaxed) {
            return;
        }
        let descriptors = &mut [PollFd::new(device, PollFlags::IN)];
        while poll(descriptors, Some(&Timespec::default())) == Ok(0)
            && replied_at.elapsed() < POLL_DURATION
        {
            std::thread::yield_now();
        }
        self.is_polling.store(false, Ordering::Relaxed);
    }
}
