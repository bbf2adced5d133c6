//! The monotonic clock of leases and timeouts.

use std::cell::Cell;
use std::ops::{Add, AddAssign, Sub};
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

thread_local! {
    static VIRTUAL_TIME: Cell<Option<BootTime>> = const { Cell::new(None) };
}

/// A reading of `CLOCK_BOOTTIME`, which unlike `std::time::Instant` counts suspend.
///
/// It is not serializable, because readings of different hosts are unrelated.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct BootTime(u64);

impl BootTime {
    /// The time of boot. Simulations and tests add a duration to it.
    pub const ZERO: Self = Self(0);

    /// Reads the clock. Only drivers call this; state machines receive the time as an argument.
    pub fn now() -> Self {
        VIRTUAL_TIME.get().unwrap_or_else(|| {
            let time = clock_gettime(ClockId::Boottime);
            Self(time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64)
        })
    }

    /// Makes [`Self::now`] return `time` on this thread, for a simulation that runs drivers.
    pub fn set_virtual_time(time: Self) {
        VIRTUAL_TIME.set(Some(time));
    }
}

impl Add<Duration> for BootTime {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(u64::try_from(duration.as_nanos()).unwrap_or(u64::MAX)))
    }
}

impl AddAssign<Duration> for BootTime {
    fn add_assign(&mut self, duration: Duration) {
        *self = *self + duration;
    }
}

/// Saturates at zero.
impl Sub for BootTime {
    type Output = Duration;

    fn sub(self, earlier: Self) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(earlier.0))
    }
}

#[cfg(test)]
mod tests {
    use std::env;
    use std::process::Command;

    use super::*;

    /// A suspend of ten years, as a time namespace emulates it.
    const SUSPEND_SECONDS: u64 = 10 * 365 * 86_400;
    const CHILD_VARIABLE: &str = "HERONFS_TEST_IS_AFTER_SUSPEND";

    #[test]
    fn clock_counts_suspend() {
        if env::var_os(CHILD_VARIABLE).is_some() {
            return assert!((BootTime::now() - BootTime::ZERO).as_secs() >= SUSPEND_SECONDS);
        }
        let build_command = || {
            let mut command = Command::new("unshare");
            command.args(["--map-root-user", "--time", "--fork", "--boottime"]);
            command.arg(SUSPEND_SECONDS.to_string()).env(CHILD_VARIABLE, "1");
            command
        };
        if !build_command().arg("true").output().is_ok_and(|output| output.status.success()) {
            return eprintln!("skipped: this user cannot create a time namespace");
        }
        let arguments = [env::current_exe().unwrap(), "clock_counts_suspend".into()];
        let output = build_command().args(arguments).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stdout));
    }
}
