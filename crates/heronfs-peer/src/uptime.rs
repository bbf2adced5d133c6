//! Sans-IO measurement of a peer's overnight uptime.
//!
//! The result is the uptime in the worst hour of the day over the last week. That needs no time
//! zone, and also rates a laptop low that is absent by day.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

const HOUR_SECONDS: u64 = 3600;
const HOURS_PER_DAY: usize = 24;
const HISTORY_HOURS: usize = 7 * HOURS_PER_DAY;

/// The seconds that a peer ran in each recent hour. Times are seconds since the Unix epoch. A
/// wrong clock can only make the result wrong, which affects rank and never safety.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UptimeHistory {
    /// The start of the observation. It is within the first hour of `up_seconds`.
    start_time: u64,
    /// The end of the observation. It is within the last hour of `up_seconds`.
    end_time: u64,
    up_seconds: VecDeque<u16>,
}

impl UptimeHistory {
    /// Starts a history at `time`.
    pub fn new(time: u64) -> Self {
        Self { start_time: time, end_time: time, up_seconds: [0].into() }
    }

    /// Records that the peer ran for the `running_seconds` before `time`, and not otherwise since
    /// the last call.
    pub fn record_uptime(&mut self, time: u64, running_seconds: u64) {
        if time + HOUR_SECONDS * (HOURS_PER_DAY as u64) < self.end_time {
            *self = Self::new(time);
        }
        if time <= self.end_time {
            return;
        }
        let last_hour = time / HOUR_SECONDS;
        let new_hour_count = (last_hour - self.end_time / HOUR_SECONDS).min(HISTORY_HOURS as u64);
        self.up_seconds.extend(std::iter::repeat_n(0, new_hour_count as usize));
        self.up_seconds.drain(..self.up_seconds.len().saturating_sub(HISTORY_HOURS));
        let first_hour = (last_hour + 1).saturating_sub(self.up_seconds.len() as u64);
        self.start_time = self.start_time.max(first_hour * HOUR_SECONDS);
        let up_since = time.saturating_sub(running_seconds).max(self.end_time);
        for (seconds, hour) in self.up_seconds.iter_mut().zip(first_hour..) {
            *seconds = seconds.saturating_add(count_overlap(hour, up_since, time) as u16);
        }
        self.end_time = time;
    }

    /// Returns the uptime of the worst hour of the day, in percent. A peer that has not observed a
    /// whole day gets at most 50, because its night may still come.
    pub fn get_min_hourly_uptime_percent(&self) -> u8 {
        let mut totals = [(0, 0); HOURS_PER_DAY];
        for (seconds, hour) in self.up_seconds.iter().zip(self.start_time / HOUR_SECONDS..) {
            let (up_total, observed_total) = &mut totals[hour as usize % HOURS_PER_DAY];
            *up_total += u64::from(*seconds);
            *observed_total += count_overlap(hour, self.start_time, self.end_time);
        }
        let percentages =
            totals.iter().filter_map(|(up, observed)| (100 * up).checked_div(*observed));
        let worst = percentages.min().unwrap_or(100).min(100) as u8;
        let has_whole_day = self.end_time - self.start_time >= HOURS_PER_DAY as u64 * HOUR_SECONDS;
        if has_whole_day { worst } else { worst / 2 }
    }
}

/// Returns the seconds of the hour with index `hour` that lie between `start` and `end`.
fn count_overlap(hour: u64, start: u64, end: u64) -> u64 {
    end.min((hour + 1) * HOUR_SECONDS).saturating_sub(start.max(hour * HOUR_SECONDS))
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: u64 = 1_800_001_234;
    const DAY: u64 = 24 * HOUR_SECONDS;

    fn measure_min_hourly_uptime_percent(duration: u64, is_up: impl Fn(u64) -> bool) -> u8 {
        let mut history = UptimeHistory::new(START);
        for offset in (60..=duration).step_by(60).filter(|offset| is_up(*offset)) {
            history.record_uptime(START + offset, 60);
        }
        history.get_min_hourly_uptime_percent()
    }

    #[test]
    fn peer_that_stays_on_is_stable_after_one_day() {
        assert_eq!(measure_min_hourly_uptime_percent(DAY / 2, |_| true), 50);
        assert_eq!(measure_min_hourly_uptime_percent(DAY, |_| true), 100);
        assert_eq!(measure_min_hourly_uptime_percent(30 * DAY, |_| true), 100);
    }

    #[test]
    fn peer_that_is_off_each_night_has_no_stability() {
        assert_eq!(
            measure_min_hourly_uptime_percent(9 * DAY, |offset| offset % DAY < 20 * HOUR_SECONDS),
            0
        );
    }

    #[test]
    fn one_night_off_costs_a_seventh_and_is_forgotten_after_a_week() {
        let is_up = |offset| !(5 * DAY..5 * DAY + 8 * HOUR_SECONDS).contains(&offset);
        assert!((83..=86).contains(&measure_min_hourly_uptime_percent(9 * DAY, is_up)));
        assert_eq!(measure_min_hourly_uptime_percent(13 * DAY, is_up), 100);
    }

    #[test]
    fn clock_steps_keep_the_history_bounded() {
        let mut history = UptimeHistory::new(START);
        history.record_uptime(START + 10_000 * DAY, 60);
        assert_eq!(
            (history.up_seconds.len(), history.get_min_hourly_uptime_percent()),
            (HISTORY_HOURS, 0)
        );
        history.record_uptime(5, 60);
        assert_eq!(history, UptimeHistory::new(5));
    }
}
