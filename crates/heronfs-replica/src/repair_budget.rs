//! How many repairs the local peer may claim, so that a slow one leaves them to faster ones.

use std::collections::VecDeque;
use std::time::Duration;

use heronfs_proto::BootTime;

/// The rate of pulls is measured over this time.
const RATE_WINDOW: Duration = Duration::from_secs(60);
/// The budget is what the peer pulls in this many windows.
const BUDGET_WINDOW_COUNT: u32 = 2;
/// More pulls in one window give a budget above every backlog.
const MAX_RECORDED_PULL_COUNT: usize = 128;

#[derive(Debug, Default)]
pub(crate) struct RepairBudget {
    /// The time since which repairs have been claimed, and no source has delayed a pull.
    measured_since: Option<BootTime>,
    /// The ends of the latest pulls.
    finish_times: VecDeque<BootTime>,
}

impl RepairBudget {
    /// Records whether the local peer has claimed any repair at `now`.
    pub fn record_backlog(&mut self, now: BootTime, has_backlog: bool) {
        self.measured_since = has_backlog.then(|| self.measured_since.unwrap_or(now));
    }

    /// Starts the measurement again, because another peer would be as slow at that source.
    pub fn record_source_delay(&mut self, now: BootTime) {
        self.measured_since = self.measured_since.map(|_| now);
    }

    pub fn record_pull(&mut self, now: BootTime) {
        if self.finish_times.len() == MAX_RECORDED_PULL_COUNT {
            self.finish_times.pop_front();
        }
        self.finish_times.push_back(now);
    }

    /// Returns the most repairs to claim, or `u32::MAX` if the rate is unknown or high.
    pub fn get_chunk_limit(&self, now: BootTime) -> u32 {
        let old_count = self.finish_times.partition_point(|&time| now - time >= RATE_WINDOW);
        let pull_count = self.finish_times.len() - old_count;
        let is_measured = self.measured_since.is_some_and(|time| now - time >= RATE_WINDOW);
        match is_measured && pull_count < MAX_RECORDED_PULL_COUNT {
            true => BUDGET_WINDOW_COUNT * pull_count.max(1) as u32,
            false => u32::MAX,
        }
    }
}
