//! Slows replica control on a host that lacks CPU time, so that probes and Raft get the rest.
//!
//! Late gossip would otherwise draw more claimants, whose pulls and gossip make it later still.

use std::time::Duration;

use heronfs_proto::BootTime;

/// Timers that are less late than this on average have no effect. A busy workstation stays below it.
const TOLERATED_LATENESS: Duration = Duration::from_millis(30);
/// A longer lateness is a pause, and counts as this. One pause alone then has no effect.
const MAX_LATENESS: Duration = Duration::from_millis(250);
const LATENESS_WEIGHT: f64 = 0.1;
/// The delay is this multiple of the excess lateness. An election fails at about 100 ms.
const DELAY_FACTOR: u32 = 150;
const MAX_DELAY: Duration = Duration::from_secs(8);
/// The delay falls no faster than by half in this time, or all peers would resume together.
const DELAY_HALF_LIFE: Duration = Duration::from_secs(15);
/// A delay below this has ended.
const MIN_DELAY: Duration = Duration::from_millis(50);
/// The starts in one turn double at this interval while turns follow each other. A lag that outlasts
/// the throttle has another cause, and must not postpone the repair.
const BURST_DOUBLING_INTERVAL: Duration = Duration::from_secs(20);
const MAX_BURST_DOUBLINGS: u32 = 8;
/// They begin at one again after this long without a turn.
const BURST_RESET_DELAY: Duration = Duration::from_secs(60);

/// The average time by which the timers of replica control are late.
#[derive(Debug, Default)]
pub(crate) struct HostLag {
    lateness: Duration,
    /// The delay at `updated_at`.
    delay: Duration,
    updated_at: BootTime,
    /// The first and the latest of the consecutive turns that had a delay.
    turn_times: Option<(BootTime, BootTime)>,
}

impl HostLag {
    /// Records that a timer for `deadline` runs at `now`.
    pub fn record_timer(&mut self, now: BootTime, deadline: BootTime) {
        let sample = (now - deadline).min(MAX_LATENESS);
        self.lateness =
            self.lateness.mul_f64(1.0 - LATENESS_WEIGHT) + sample.mul_f64(LATENESS_WEIGHT);
        let excess = self.lateness.min(sample).saturating_sub(TOLERATED_LATENESS);
        (self.delay, self.updated_at) =
            ((excess * DELAY_FACTOR).min(MAX_DELAY).max(self.get_delay(now)), now);
    }

    /// Records a turn to start pulls or drops, and returns the number of segments that may start in it.
    pub fn begin_turn(&mut self, now: BootTime) -> u32 {
        let recent = self.turn_times.filter(|(_, latest)| now - *latest < BURST_RESET_DELAY);
        self.turn_times = (!self.get_delay(now).is_zero())
            .then_some((recent.map_or(now, |(first, _)| first), now));
        self.get_burst_size()
    }

    /// Returns the number of segments that could start in the latest turn.
    pub fn get_burst_size(&self) -> u32 {
        let duration = self.turn_times.map_or(Duration::ZERO, |(first, latest)| latest - first);
        1 << (duration.div_duration_f64(BURST_DOUBLING_INTERVAL) as u32).min(MAX_BURST_DOUBLINGS)
    }

    /// Returns the least interval between two turns to start pulls or drops, and between two batches
    /// of gossip that alter no count. It is zero on a healthy host.
    pub fn get_delay(&self, now: BootTime) -> Duration {
        let half_lives = (now - self.updated_at).div_duration_f64(DELAY_HALF_LIFE);
        Some(self.delay.mul_f64((-half_lives).exp2()))
            .filter(|&it| it >= MIN_DELAY)
            .unwrap_or_default()
    }
}
