//! A lower bound of the window, which rises while blocks arrive more slowly than the link has
//! shown that it can carry them.
//!
//! Queueing delay cannot tell a full downlink from sources whose uplinks are all busy. A reader in
//! the second situation, typically the foremost of a crowd, needs a larger share of those uplinks,
//! and gets it with more requests. Readers whose links are full keep small windows and yield.
//!
//! A peer knows the link's rate before its scheduler has seen it.

use heronfs_proto::{BLOCK_BYTES, BootTime};

/// The rate is an average over this many blocks, or this much of the link's time if that is more.
const RATE_SAMPLE_COUNT: f64 = 128.0;
const RATE_SAMPLE_SECONDS: f64 = 0.07;
/// An average over fewer blocks or less time than this is no peak, because it can be one burst.
const MIN_PEAK_SAMPLE_COUNT: f64 = 48.0;
const MIN_PEAK_SECONDS: f64 = 0.04;
/// After a stall, up to a window of blocks arrives at once and would count as a peak. The average
/// therefore includes this many more blocks for each block of the floor.
const SAMPLES_PER_FLOOR_BLOCK: f64 = 5.0;
/// The floor rises by the blocks that this fraction of the peak rate would have delivered, and
/// falls by those that arrive. The rest allows for the noise in the peak.
const PEAK_FRACTION: f64 = 0.99;
/// The fraction is lower by this much at [`MAX_FLOOR_BLOCKS`], and in proportion below it. Where the
/// uplinks of a crowd do not suffice, that spreads the shortage over more of its readers.
const MAX_TARGET_RATE_REDUCTION: f64 = 0.1;
/// At the highest floor, the peak approaches the rate within about this many blocks, because the
/// link has become slower or is shared. A lower floor slows that in proportion.
const PEAK_DECAY_BLOCKS: f64 = 4000.0;
const PEAK_DECAY_SECONDS: f64 = 2.0;
/// Blocks can reach this share of the capacity that the local peer has measured. Headers and proofs
/// are up to 6% of it, and a burst overstates it by up to 10%.
const PAYLOAD_SHARE: f64 = 0.87;
const MIN_FLOOR_BLOCKS: f64 = 4.0;
/// The highest floor is this many blocks, or this much of the link's time if that is more.
pub(super) const MAX_FLOOR_BLOCKS: f64 = 96.0;
pub(super) const FAST_FLOOR_SECONDS: f64 = 0.02;
/// Bounds the queue of a slow link with a large buffer, which lease renewals must pass too.
const MAX_FLOOR_SECONDS: f64 = 0.5;

#[derive(Debug, Default)]
pub(super) struct RateFloor {
    block_count: f64,
    /// The average interval between blocks, and its minimum.
    block_seconds: f64,
    peak_block_seconds: Option<f64>,
    sample_count: f64,
    capacity: u64,
    /// The capacity in blocks per second. It decays like the peak.
    capacity_rate: f64,
    /// The arrival of the previous block, if the link has been in demand since then.
    previous_block_at: Option<BootTime>,
}

impl RateFloor {
    pub fn block_count(&self) -> f64 {
        self.block_count
    }

    /// Returns the blocks per second that the link can carry for this reader; 0 if unknown.
    pub fn get_target_rate(&self) -> f64 {
        self.peak_block_seconds.map_or(0.0, f64::recip).max(self.capacity_rate)
    }

    /// Returns the peak that this reader has had, or else the capacity. The path from the holders can
    /// be much slower than the link.
    pub fn get_peak_rate(&self) -> f64 {
        self.peak_block_seconds.map_or(self.capacity_rate, f64::recip)
    }

    /// Only a higher capacity takes effect, so that an overstated one can decay.
    pub fn set_link_capacity(&mut self, capacity: u64) {
        if capacity > std::mem::replace(&mut self.capacity, capacity) {
            self.capacity_rate = capacity as f64 * PAYLOAD_SHARE / BLOCK_BYTES as f64;
        }
    }

    /// Ignores the time until the next block.
    pub fn skip_interval(&mut self) {
        self.previous_block_at = None;
    }

    /// Records a block that crossed the link. Unless `is_window_full`, more requests cannot help.
    pub fn record_block(&mut self, now: BootTime, is_window_full: bool) {
        let Some(previous_block_at) = self.previous_block_at.replace(now) else { return };
        let seconds = (now - previous_block_at).as_secs_f64();
        let rate = self.block_seconds.recip().min(1e6);
        let max_sample_count = RATE_SAMPLE_COUNT.max(rate * RATE_SAMPLE_SECONDS)
            + self.block_count * SAMPLES_PER_FLOOR_BLOCK;
        let max_floor_count = MAX_FLOOR_BLOCKS.max(rate * FAST_FLOOR_SECONDS);
        let decay_count = PEAK_DECAY_BLOCKS.max(rate * PEAK_DECAY_SECONDS);
        self.sample_count = (self.sample_count + 1.0).min(max_sample_count);
        self.block_seconds += (seconds - self.block_seconds) / self.sample_count;
        if self.sample_count < MIN_PEAK_SAMPLE_COUNT
            || (self.peak_block_seconds.is_none()
                && self.sample_count * self.block_seconds < MIN_PEAK_SECONDS)
            || self.block_seconds == 0.0
        {
            return;
        }

        let max_count = max_floor_count.min(MAX_FLOOR_SECONDS / self.block_seconds);
        let peak_seconds = self.peak_block_seconds.get_or_insert(self.block_seconds);
        let floor_fraction = (self.block_count / max_count).min(1.0);
        *peak_seconds += (self.block_seconds - *peak_seconds) * floor_fraction / decay_count;
        *peak_seconds = peak_seconds.min(self.block_seconds);
        let peak_rate = peak_seconds.recip();
        self.capacity_rate +=
            (self.block_seconds.recip() - self.capacity_rate) * floor_fraction / decay_count;

        let fraction =
            PEAK_FRACTION - self.block_count / max_floor_count * MAX_TARGET_RATE_REDUCTION;
        let deficit = seconds * peak_rate.max(self.capacity_rate) * fraction - 1.0;
        if is_window_full || deficit < 0.0 {
            self.block_count = (self.block_count + deficit).max(MIN_FLOOR_BLOCKS).min(max_count);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// Returns the floor after 300 blocks at 200 a second, on a link that carries `capacity_rate`.
    fn run_with_capacity(capacity_rate: u64) -> f64 {
        let (mut floor, mut now) = (RateFloor::default(), BootTime::ZERO);
        let capacity = capacity_rate * BLOCK_BYTES as u64;
        floor.set_link_capacity(capacity);
        for _ in 0..300 {
            now += Duration::from_millis(5);
            floor.record_block(now, true);
        }
        floor.block_count()
    }

    #[test]
    fn floor_rises_below_a_capacity_that_the_reader_has_never_seen() {
        assert!(run_with_capacity(400) > 90.0);
    }

    #[test]
    fn understated_capacity_does_not_raise_the_floor() {
        assert_eq!(run_with_capacity(20), MIN_FLOOR_BLOCKS);
    }

    /// Returns the floor after each of `phases`: a number of blocks and their interval in µs.
    fn run_phases(phases: &[(u32, u64)], is_window_full: bool) -> Vec<f64> {
        let (mut floor, mut now) = (RateFloor::default(), BootTime::ZERO);
        let run_phase = |&(block_count, micros): &(u32, u64)| {
            for _ in 0..block_count {
                now += Duration::from_micros(micros);
                floor.record_block(now, is_window_full);
            }
            floor.block_count()
        };
        phases.iter().map(run_phase).collect()
    }

    #[test]
    fn floor_rises_below_the_peak_rate_and_falls_at_it() {
        let floors = run_phases(&[(500, 2700), (200, 3300), (3000, 2700)], true);
        assert_eq!([floors[0], floors[2]], [MIN_FLOOR_BLOCKS; 2]);
        assert!(floors[1] > 30.0, "{floors:?}");
    }

    #[test]
    fn slow_consumer_does_not_raise_the_floor() {
        assert_eq!(run_phases(&[(500, 2700), (500, 9000)], false), [MIN_FLOOR_BLOCKS; 2]);
    }

    #[test]
    fn slower_link_gets_a_bounded_queue_and_then_a_new_peak() {
        let floors = run_phases(&[(500, 500), (1000, 25_000), (30_000, 25_000)], true);
        assert!(floors[1] < 21.0 && floors[2] == MIN_FLOOR_BLOCKS, "{floors:?}");
    }
}
