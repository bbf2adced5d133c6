//! The number of blocks that a reader keeps requested from all its sources together.
//!
//! Too few leave the link idle. Too many overflow its queue, and the losses stall single
//! connections for a retransmission timeout. The window therefore follows the queueing delay of
//! the blocks, above a [`RateFloor`]. Requests that have not reached their source count extra: they
//! occupy no queue of blocks, and behind a full uplink they can be most of the window.

use std::time::Duration;

use heronfs_proto::BootTime;

use super::holder_rate::HolderRate;
use super::rate_floor::{FAST_FLOOR_SECONDS, MAX_FLOOR_BLOCKS, RateFloor};

const MIN_BLOCKS: f64 = 8.0;
const MAX_BLOCKS: f64 = 2048.0;
/// The window grows for each block that was queued for less than a target, and otherwise shrinks.
/// The target is the time for this many blocks, because every block in a queue delays its spread
/// through a swarm. Its lower bound is above the scheduling delays of a busy host.
const TARGET_QUEUE_BLOCKS: f64 = 4.0;
const TARGET_QUEUE_SECONDS: (f64, f64) = (0.004, 0.010);
/// The queue of a fast link is the round trip of every connection, and limits a holder to its congestion
/// window in that time. The target there is at most a holder's time for this many blocks, or the lower
/// bound, so that the holders of the earliest chunks reach their rates.
const FAST_TARGET_HOLDER_BLOCKS: f64 = 2.0;
const MIN_FAST_TARGET_SECONDS: f64 = 0.0015;
const STEP_BLOCKS: f64 = 0.2;
/// Below 200 Mbit/s the target has fewer than [`TARGET_QUEUE_BLOCKS`]. In a crowd the uplinks would
/// then idle between requests, so the window gains this many blocks for each that is missing.
const CROWD_BLOCKS_PER_MISSING_BLOCK: f64 = 1.75;
/// A reader is in a crowd for this long after a holder has refused it.
const CROWD_TIMEOUT: Duration = Duration::from_secs(10);
/// The window covers at most this many targets at the measured rate, for links whose queue is shorter
/// than the target. It covers at least one, so that other traffic cannot starve the reader.
const MAX_TARGET_COUNT: f64 = 8.0;
/// One request is for the blocks of at most this much link time, and this part of the window. Each
/// request costs both ends packets and wake-ups, but a long one is a burst that delays others.
const MAX_RUN_SECONDS: f64 = 0.008;
const MIN_RUNS_PER_WINDOW: usize = 8;
const MIN_RUNS_PER_HOLDER: f64 = 3.0;
const MAX_RUN_BLOCKS: usize = 16;
/// A *fast* link needs this many holders.
const FAST_LINK_HOLDERS: f64 = 6.0;
/// The number of requests in transit is an average over this time.
const TRANSIT_AVERAGE_SECONDS: f64 = 0.15;
/// The lowest transit time rises towards each higher sample by this fraction.
const MIN_TRANSIT_WEIGHT: f64 = 0.02;
const RATE_INTERVAL: Duration = Duration::from_millis(20);
const RATE_WEIGHT: f64 = 0.25;
const LATENCY_WEIGHT: f64 = 0.1;
/// A request is overdue at twice the typical latency plus this.
const OVERDUE_MARGIN: Duration = Duration::from_millis(10);
/// The link may have more room until its peak rate has grown by less than this factor in the time that
/// a holder needs for this many blocks, which includes the load of a chunk.
const PROBE_GROWTH: f64 = 1.1;
const PROBE_BLOCKS: f64 = 192.0;
const PROBE_GAIN: f64 = 2.0;
const INITIAL_LATENCY: Duration = Duration::from_millis(10);

/// Numbers of requested blocks.
#[derive(Clone, Copy, Debug)]
pub(super) struct RequestLimits {
    pub window_count: usize,
    /// The length of one request: a power of two, so that runs stay aligned.
    pub run_length: usize,
}

impl RequestLimits {
    /// Returns whether one more request fits beside `request_count` pending blocks.
    pub fn has_capacity(self, request_count: usize) -> bool {
        request_count + self.run_length <= self.window_count
    }
}

#[derive(Debug)]
pub(super) struct Window {
    pub floor: RateFloor,
    block_count: f64,
    blocks_per_second: f64,
    interval_start: BootTime,
    interval_block_count: u32,
    latency: Duration,
    /// The average number of requests that are on their way to a source.
    transit_count: f64,
    /// The lowest of the recent transit times. Unlike their average, it has no queue of any source.
    min_transit_seconds: Option<f64>,
    previous_block_at: BootTime,
    crowd_expires_at: BootTime,
    pub holders: HolderRate,
    /// The peak rate when it last grew by [`PROBE_GROWTH`], and the holders' blocks of time since then.
    probed_rate: f64,
    probed_seconds: f64,
}

impl Window {
    pub fn new() -> Self {
        Self {
            floor: RateFloor::default(),
            block_count: MIN_BLOCKS,
            blocks_per_second: 0.0,
            interval_start: BootTime::ZERO,
            interval_block_count: 0,
            latency: INITIAL_LATENCY,
            transit_count: 0.0,
            min_transit_seconds: None,
            previous_block_at: BootTime::ZERO,
            crowd_expires_at: BootTime::ZERO,
            holders: HolderRate::default(),
            probed_rate: 0.0,
            probed_seconds: 0.0,
        }
    }

    /// Returns the greater of the delay-based window and the floor, plus the requests in transit.
    pub fn block_count(&self) -> usize {
        // The count in transit follows the rate, so alone it would take many round trips to grow.
        let target_count = self.floor.get_target_rate() * self.min_transit_seconds.unwrap_or(0.0);
        let count =
            self.block_count.max(self.floor.block_count()) + self.transit_count.max(target_count);
        (count.clamp(MIN_BLOCKS, MAX_BLOCKS) + self.count_crowd_blocks()) as usize
    }

    fn count_crowd_blocks(&self) -> f64 {
        let rate = self.blocks_per_second.max(self.floor.get_target_rate());
        if self.previous_block_at >= self.crowd_expires_at || rate == 0.0 {
            return 0.0;
        }
        let (_, max_seconds) = TARGET_QUEUE_SECONDS;
        (TARGET_QUEUE_BLOCKS - rate * max_seconds).max(0.0) * CROWD_BLOCKS_PER_MISSING_BLOCK
    }

    /// Records that a holder has refused a request, because it serves many readers of the blob.
    pub fn record_refusal(&mut self, now: BootTime) {
        self.crowd_expires_at = now + CROWD_TIMEOUT;
    }

    pub fn get_request_limits(&self) -> RequestLimits {
        let (window_count, holder_count) = (self.block_count(), self.count_link_holders().max(1.0));
        let run_count = MIN_RUNS_PER_WINDOW.max((holder_count * MIN_RUNS_PER_HOLDER) as usize);
        let run_length =
            (window_count / run_count).min((self.blocks_per_second * MAX_RUN_SECONDS) as usize);
        RequestLimits { window_count, run_length: 1 << run_length.clamp(1, MAX_RUN_BLOCKS).ilog2() }
    }

    /// Returns the usual time from a request to its block.
    pub fn typical_latency(&self) -> Duration {
        self.latency
    }

    /// Returns the age from which a request is slower than usual.
    pub fn get_late_age(&self) -> Duration {
        self.latency * 3 / 2
    }

    /// Returns the age at which a request leaves the window.
    pub fn get_overdue_age(&self) -> Duration {
        self.latency * 2 + OVERDUE_MARGIN
    }

    /// Returns whether blocks arrive at about the highest rate that they have had.
    pub fn is_link_full(&self) -> bool {
        self.blocks_per_second * PROBE_GROWTH >= self.floor.get_peak_rate() && !self.is_probing()
    }

    fn is_probing(&self) -> bool {
        self.probed_seconds < PROBE_BLOCKS * self.holders.get_block_seconds()
    }

    /// Returns the peak rate, or the current one if that is higher. A source on this host can exceed the
    /// link's rate, so that counts only up to [`PROBE_GAIN`] times the peak.
    fn get_recent_rate(&self) -> f64 {
        match self.floor.get_peak_rate() {
            0.0 => self.blocks_per_second,
            peak_rate => self.blocks_per_second.clamp(peak_rate, peak_rate * PROBE_GAIN),
        }
    }

    /// Returns the blocks per second that the link is expected to carry.
    fn estimate_link_rate(&self) -> f64 {
        let gain = if self.is_probing() { PROBE_GAIN } else { 1.0 };
        let rate = self.get_recent_rate();
        rate.max(rate.min(self.blocks_per_second) * gain)
    }

    /// Returns the number of typical holders that fill the link.
    pub fn count_link_holders(&self) -> f64 {
        self.estimate_link_rate() * self.holders.get_block_seconds()
    }

    /// Returns whether the link needs about all the holders of a segment, or more.
    pub fn is_fast(&self) -> bool {
        self.floor.get_peak_rate() * self.holders.get_block_seconds() >= FAST_LINK_HOLDERS
    }

    /// Returns the longest time for which one source may have requests: that of the highest floor.
    pub fn get_max_queue_seconds(&self) -> f64 {
        self.min_transit_seconds.unwrap_or(0.0)
            + FAST_FLOOR_SECONDS.max(MAX_FLOOR_BLOCKS * self.get_block_seconds())
    }

    /// Returns the usual interval between two blocks.
    pub fn get_block_time(&self) -> Duration {
        self.latency / self.block_count() as u32
    }

    /// Returns the time that the link needs for one block.
    pub fn get_block_seconds(&self) -> f64 {
        let rate = self.get_recent_rate();
        if rate > 0.0 { rate.recip() } else { INITIAL_LATENCY.as_secs_f64() / MIN_BLOCKS }
    }

    /// Returns the queueing delay at which the window settles, unless the link is fast.
    pub fn get_target_seconds(&self) -> f64 {
        let (min_seconds, max_seconds) = TARGET_QUEUE_SECONDS;
        (TARGET_QUEUE_BLOCKS / self.blocks_per_second).clamp(min_seconds, max_seconds)
    }

    /// Excludes the time without requests before `now` from the rate.
    pub fn resume(&mut self, now: BootTime) {
        (self.interval_start, self.interval_block_count) = (now, 0);
        self.floor.skip_interval();
    }

    /// Records a block that arrived `latency` after its request, of which `queue_delay` was spent
    /// in queues between the sockets. `transit_time` is the one-way delay of the request plus that
    /// of the block without those queues.
    pub fn record_block(
        &mut self,
        now: BootTime,
        latency: Duration,
        queue_delay: Duration,
        transit_time: Duration,
        is_full: bool,
    ) {
        // By Little's law, the average count is the transit time that accrues in each second.
        let interval = now - std::mem::replace(&mut self.previous_block_at, now);
        self.transit_count *= (-interval.as_secs_f64() / TRANSIT_AVERAGE_SECONDS).exp();
        let transit_seconds = transit_time.as_secs_f64();
        self.transit_count += transit_seconds / TRANSIT_AVERAGE_SECONDS;
        let min_seconds = self.min_transit_seconds.get_or_insert(transit_seconds);
        *min_seconds += (transit_seconds - *min_seconds) * MIN_TRANSIT_WEIGHT;
        *min_seconds = min_seconds.min(transit_seconds);

        // One stalled block must not delay the hedging of the next.
        let sample = latency.min(self.latency * 4);
        self.latency = self.latency.mul_f64(1.0 - LATENCY_WEIGHT) + sample.mul_f64(LATENCY_WEIGHT);

        self.interval_block_count += 1;
        let elapsed = now - self.interval_start;
        if elapsed >= RATE_INTERVAL {
            let rate = f64::from(self.interval_block_count) / elapsed.as_secs_f64();
            let is_starting = self.is_probing() && rate > self.blocks_per_second;
            let weight =
                if self.blocks_per_second == 0.0 || is_starting { 1.0 } else { RATE_WEIGHT };
            self.blocks_per_second += (rate - self.blocks_per_second) * weight;
            (self.interval_start, self.interval_block_count) = (now, 0);
            self.probed_seconds += elapsed.as_secs_f64();
            if self.blocks_per_second > self.probed_rate * PROBE_GROWTH {
                (self.probed_rate, self.probed_seconds) = (self.blocks_per_second, 0.0);
            }
        }

        let mut target_seconds = self.get_target_seconds();
        let max_count = self.blocks_per_second * target_seconds * MAX_TARGET_COUNT;
        if self.count_link_holders() >= FAST_LINK_HOLDERS {
            let holder_seconds = self.holders.get_block_seconds() * FAST_TARGET_HOLDER_BLOCKS;
            target_seconds = holder_seconds.clamp(MIN_FAST_TARGET_SECONDS, target_seconds);
        }
        let step = STEP_BLOCKS.copysign(target_seconds - queue_delay.as_secs_f64());
        if step < 0.0 || is_full {
            self.block_count += step;
        }
        if self.blocks_per_second > 0.0 {
            let min_count = self.blocks_per_second * target_seconds;
            self.block_count = self.block_count.clamp(min_count, max_count);
        }
        self.block_count = self.block_count.clamp(TARGET_QUEUE_BLOCKS, MAX_BLOCKS);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn window_covers_the_requests_in_transit_while_blocks_are_queued() {
        let (mut window, mut now) = (Window::new(), BootTime::ZERO);
        let mut run_phase = |transit_millis| {
            let [queue_delay, transit_time] = [20, transit_millis].map(Duration::from_millis);
            for _ in 0..1000 {
                now += Duration::from_micros(2500);
                window.record_block(
                    now,
                    queue_delay + transit_time,
                    queue_delay,
                    transit_time,
                    true,
                );
            }
            window.block_count()
        };
        // At 400 blocks a second, 200 ms are 80 requests, and the target queue is 4 blocks.
        assert_eq!([0, 200, 0].map(&mut run_phase), [8, 84, 8]);
    }

    #[test]
    fn link_that_needs_many_holders_keeps_a_shorter_queue() {
        // The link carries 20 blocks in a millisecond, and queues all others of the window.
        let get_queue_millis = |holder_seconds| {
            let (mut window, mut now) = (Window::new(), BootTime::ZERO);
            let block_time = Duration::from_micros(50);
            window.holders.record_disk_time(holder_seconds);
            for _ in 0..20_000 {
                now += block_time;
                let queue_delay = block_time * window.block_count() as u32;
                window.record_block(now, queue_delay, queue_delay, Duration::ZERO, true);
            }
            (window.block_count() as f64 / 20.0).round()
        };
        assert_eq!([0.000_1, 0.001].map(get_queue_millis), [4.0, 2.0]);
    }

    #[test]
    fn refusal_widens_the_window_of_a_slow_link_for_a_while() {
        let list_windows = |block_micros| {
            let (mut window, mut now) = (Window::new(), BootTime::ZERO);
            window.record_refusal(now);
            [CROWD_TIMEOUT / 2, CROWD_TIMEOUT].map(|duration| {
                let (end, queue_delay) = (now + duration, Duration::from_millis(20));
                while now < end {
                    now += Duration::from_micros(block_micros);
                    window.record_block(now, queue_delay, queue_delay, Duration::ZERO, true);
                }
                window.block_count()
            })
        };
        // The block times of 20 and 200 Mbit/s.
        assert_eq!([27_440, 2744].map(list_windows), [[14, 8], [8, 8]]);
    }

    #[test]
    fn first_block_opens_the_window_for_the_round_trip_of_a_known_link() {
        let mut window = Window::new();
        window.floor.set_link_capacity(125_000_000);
        let round_trip = Duration::from_millis(100);
        window.record_block(
            BootTime::ZERO + round_trip,
            round_trip,
            Duration::ZERO,
            round_trip,
            true,
        );
        // 100 ms of 1 Gbit/s are 190 blocks.
        assert!((160..190).contains(&window.block_count()), "{window:?}");
    }
}
