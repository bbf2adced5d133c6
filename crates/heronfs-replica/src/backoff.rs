//! Exponential backoff with jitter, and deadlines that keep the earliest request.

use std::time::Duration;

use heronfs_proto::BootTime;
use rand::{Rng, RngExt};

const MIN_DELAY: Duration = Duration::from_millis(500);
const MAX_DOUBLING_COUNT: u8 = 6;
/// Failures are forgotten this long after the last delay has ended.
const FAILURE_MEMORY: Duration = Duration::from_secs(60);

/// Delays the retry of a failed operation by 0.5 to 1 s, doubling up to 32 to 64 s.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Backoff {
    pub failure_count: u8,
    pub retry_time: BootTime,
}

impl Backoff {
    pub fn record_failure(&mut self, now: BootTime, rng: &mut impl Rng) {
        let delay = MIN_DELAY * (1 << self.failure_count.min(MAX_DOUBLING_COUNT));
        self.retry_time = now + delay.mul_f64(rng.random_range(1.0..2.0));
        self.failure_count = self.failure_count.saturating_add(1);
    }

    /// Forgets old failures, and adds the time of the next change to `deadline`.
    pub fn expire_failures(&mut self, now: BootTime, deadline: &mut Deadline) {
        if self.failure_count > 0
            && !deadline.wait_until(now, self.retry_time)
            && !deadline.wait_until(now, self.retry_time + FAILURE_MEMORY)
        {
            *self = Self::default();
        }
    }
}

/// The earliest of the times that were scheduled.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Deadline(pub Option<BootTime>);

impl Deadline {
    pub fn schedule(&mut self, time: BootTime) {
        self.0 = Some(self.0.map_or(time, |earlier| earlier.min(time)));
    }

    /// Schedules `time` and returns `true` if it is after `now`.
    pub fn wait_until(&mut self, now: BootTime, time: BootTime) -> bool {
        if now < time {
            self.schedule(time);
        }
        now < time
    }

    /// Clears the deadline and returns `true` if it is at or before `now`.
    pub fn take_if_due(&mut self, now: BootTime) -> bool {
        self.0.take_if(|time| *time <= now).is_some()
    }
}
