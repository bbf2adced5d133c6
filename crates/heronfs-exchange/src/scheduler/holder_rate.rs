//! The rate at which one holder can send, which tells how many of them fill the link.
//!
//! A request waits at its holder only if the connection limits the rate, so those waits measure it. But
//! a full link slows every connection too, and more holders would then each seem slower still. The
//! typical rate therefore follows the best recent average, and falls only while the link has room.

use std::time::Duration;

use heronfs_proto::BootTime;

/// A request that waits at least this long at its source is a sample.
const MIN_WAIT_MICROS: u32 = 1000;
/// The averages for one holder, and for all, are over about this many blocks.
pub(super) const SOURCE_SAMPLE_COUNT: f64 = 32.0;
const TOTAL_SAMPLE_COUNT: f64 = 128.0;
/// An average counts from this fraction of its samples on.
const MIN_SAMPLE_FRACTION: f64 = 0.125;
/// A holder's own rate is forgotten after this long, so that a slow one is eventually retested.
const SOURCE_RATE_TIMEOUT: Duration = Duration::from_secs(10);
/// The typical time approaches a longer average within about this many samples.
const SLOWDOWN_SAMPLE_COUNT: f64 = 8192.0;

/// A moving average that is exact for its first samples.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Average {
    sum: f64,
    weight: f64,
}

impl Average {
    /// Adds `count` samples with the total `sum`. About the last `length` samples count.
    pub fn add_samples(&mut self, sum: f64, count: f64, length: f64) {
        self.decay(count, length);
        (self.sum, self.weight) = (self.sum + sum, self.weight + count);
    }

    fn decay(&mut self, count: f64, length: f64) {
        let factor = length / (length + count);
        (self.sum, self.weight) = (self.sum * factor, self.weight * factor);
    }

    /// Returns the average if it has more than `min_count` samples.
    pub fn get_mean(self, min_count: f64) -> Option<f64> {
        (self.weight > min_count).then(|| self.sum / self.weight)
    }
}

/// The departures of one source's blocks.
#[derive(Debug, Default)]
pub(super) struct SendRate {
    /// The source's clock at the latest departure, and this reader's at its arrival.
    sent_at_micros: u32,
    received_at: BootTime,
    block_seconds: Average,
}

impl SendRate {
    /// Returns the time that the source took for the block, if its request had to wait.
    pub fn record_block(
        &mut self,
        now: BootTime,
        requested_at_micros: u32,
        sent_at_micros: u32,
    ) -> Option<f64> {
        if now - std::mem::replace(&mut self.received_at, now) >= SOURCE_RATE_TIMEOUT {
            self.block_seconds = Average::default();
        }
        let previous_micros = std::mem::replace(&mut self.sent_at_micros, sent_at_micros);
        let wait_micros = (sent_at_micros.wrapping_sub(requested_at_micros) as i32).max(0) as u32;
        if wait_micros < MIN_WAIT_MICROS {
            self.block_seconds.decay(1.0, SOURCE_SAMPLE_COUNT);
            return None;
        }
        let micros = wait_micros.min(sent_at_micros.wrapping_sub(previous_micros));
        let seconds = f64::from(micros) / 1e6;
        self.block_seconds.add_samples(seconds, 1.0, SOURCE_SAMPLE_COUNT);
        Some(seconds)
    }
}

/// The typical holder.
#[derive(Debug, Default)]
pub(super) struct HolderRate {
    recent_seconds: Average,
    send_seconds: f64,
    /// The blocks per second that holders report for their disks.
    disk_rate: Average,
}

impl HolderRate {
    /// Records a result of [`SendRate::record_block`].
    pub fn record_sample(&mut self, seconds: f64, is_link_full: bool) {
        let is_settled = self.recent_seconds.get_mean(TOTAL_SAMPLE_COUNT / 2.0).is_some();
        self.recent_seconds.add_samples(seconds, 1.0, TOTAL_SAMPLE_COUNT);
        let Some(recent) = self.get_recent_seconds() else { return };
        let change = recent - self.send_seconds;
        self.send_seconds += match (is_settled, change < 0.0) {
            (false, _) => change,
            (true, true) => change / TOTAL_SAMPLE_COUNT,
            (true, false) => change / SLOWDOWN_SAMPLE_COUNT * f64::from(!is_link_full),
        };
    }

    fn get_recent_seconds(&self) -> Option<f64> {
        self.recent_seconds.get_mean(TOTAL_SAMPLE_COUNT * MIN_SAMPLE_FRACTION)
    }

    /// Returns the time of a typical holder for one block; 0 unless holders have limited the rate.
    pub fn get_block_seconds(&self) -> f64 {
        let disk_seconds = self.disk_rate.get_mean(0.0).map_or(0.0, f64::recip);
        self.send_seconds.max(disk_seconds)
    }

    /// Returns the part of [`Self::get_block_seconds`] that the holders' uplinks impose.
    pub fn get_send_seconds(&self) -> f64 {
        self.send_seconds
    }

    /// Records the time that a holder's disk needs for one block.
    pub fn record_disk_time(&mut self, seconds: f64) {
        if seconds > 0.0 {
            self.disk_rate.add_samples(seconds.recip(), 1.0, SOURCE_SAMPLE_COUNT);
        }
    }

    /// Returns the time of one source for a block, without the slowdown that all have had recently.
    /// It is `None` unless requests have waited there.
    pub fn get_source_seconds(&self, now: BootTime, rate: &SendRate) -> Option<f64> {
        let own_seconds = rate.block_seconds.get_mean(SOURCE_SAMPLE_COUNT * MIN_SAMPLE_FRACTION);
        let seconds = own_seconds.filter(|_| now - rate.received_at < SOURCE_RATE_TIMEOUT)?;
        let recent_seconds = self.get_recent_seconds().filter(|&it| it > self.send_seconds);
        Some(seconds * recent_seconds.map_or(1.0, |it| self.send_seconds / it))
    }
}
