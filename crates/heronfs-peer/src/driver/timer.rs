//! The timer of the loops that run on an idle peer.
//!
//! tokio's timer wheel wakes its thread twice for a delay above 64 ms, and an idle peer's CPU time
//! is mostly wake-ups. A `timerfd` wakes it once, and also counts suspend.

use std::io;
use std::os::fd::OwnedFd;
use std::time::Duration;

use heronfs_proto::BootTime;
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::runtime::Handle;

pub(super) struct Timer {
    descriptor: AsyncFd<OwnedFd>,
    /// The deadline of a cancelled sleep, to which the descriptor is still set.
    armed_deadline: Option<BootTime>,
}

impl Timer {
    /// Creates a timer that the threads of `runtime` wait for.
    #[expect(unsafe_code, reason = "tokio has no safe registration of a descriptor")]
    pub(super) fn new(runtime: &Handle) -> io::Result<Self> {
        let _context = runtime.enter();
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let descriptor = timerfd_create(TimerfdClockId::Boottime, flags)?;
        // SAFETY: an `OwnedFd` keeps one descriptor open until it is dropped with the `AsyncFd`.
        let descriptor =
            unsafe { AsyncFd::register_with_interest(descriptor, Interest::READABLE)? };
        Ok(Self { descriptor, armed_deadline: None })
    }

    /// Resolves at `deadline` or later. This is cancel safe.
    pub(super) async fn sleep_until(&mut self, deadline: BootTime) {
        if self.armed_deadline.replace(deadline) != Some(deadline) {
            // A value of zero would disarm the timer.
            let time = (deadline - BootTime::ZERO).max(Duration::from_nanos(1));
            let it_value = Timespec::try_from(time).expect("a `BootTime` fits in a `Timespec`");
            let setting = Itimerspec { it_interval: Timespec::default(), it_value };
            timerfd_settime(&self.descriptor, TimerfdTimerFlags::ABSTIME, &setting)
                .expect("the descriptor and the time are valid");
        }
        loop {
            match self.descriptor.readable().await {
                Ok(mut readiness) => readiness.clear_ready(),
                // The runtime is shutting down, and is about to cancel the caller.
                Err(_) => std::future::pending().await,
            }
            // The readiness may be that of an earlier deadline.
            if deadline <= BootTime::now() {
                self.armed_deadline = None;
                return;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn sleep_ends_at_a_past_deadline_and_outlasts_a_cancelled_one() {
        let mut timer = Timer::new(&Handle::current()).unwrap();
        timer.sleep_until(BootTime::ZERO).await;
        timer.sleep_until(BootTime::ZERO).await;

        let delay = Duration::from_millis(20);
        tokio::select! {
            biased;
            () = timer.sleep_until(BootTime::now() + delay) => {}
            () = std::future::ready(()) => {}
        }
        tokio::time::sleep(2 * delay).await;
        let deadline = BootTime::now() + delay;
        timer.sleep_until(deadline).await;
        assert!(deadline <= BootTime::now());
    }
}
