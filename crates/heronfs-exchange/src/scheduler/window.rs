//! The number of blocks that a reader keeps requested from all its sources together.
//!
//! Too few leave the link idle. Too many overflow its queue, and the losses stall single
//! connections for a retransmission timeout. The window therefore follows the queueing delay of
//! the blocks, above a [`RateFloor`].

use std::time::Duration;

use heronfs_proto::BootTime;

use super::rate_floor::RateFloor;

const MIN_BLOCKS: f64 = 8.0;
const MAX_BLOCKS: f64 = 384.0;
/// The window grows for each block that was queued for less than a target, and otherwise shrinks.
/// The target is the time for this many blocks, because every block in a queue delays its spread
/// through a swarm. Its lower bound is above the scheduling delays of a busy host.
const TARGET_QUEUE_BLOCKS: f64 = 4.0;
const TARGET_QUEUE_SECONDS: (f64, f64) = (0.004, 0.010);
const STEP_BLOCKS: f64 = 0.2;
/// The window covers at least this many targets at the measured rate, so that other traffic that
/// fills the queue cannot starve the reader.
const MIN_TARGET_COUNT: f64 = 2.0;
/// The window covers at most this many targets, for links whose queue is shorter than the target.
const MAX_TARGET_COUNT: f64 = 8.0;
const REQUESTS_PER_WINDOW: usize = 24;
const RATE_INTERVAL: Duration = Duration::from_millis(20);
const RATE_WEIGHT: f64 = 0.25;
const LATENCY_WEIGHT: f64 = 0.1;
const INITIAL_LATENCY: Duration = Duration::from_millis(10);

#[derive(Debug)]
pub(super) struct Window {
    pub floor: RateFloor,
    block_count: f64,
    blocks_per_second: f64,
    interval_start: BootTime,
    interval_block_count: u32,
    latency: Duration,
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
        }
    }

    pub fn block_count(&self) -> usize {
        self.block_count.max(self.floor.block_count()) as usize
    }

    /// Returns the number of blocks in one request, which batches the requests of a fast link.
    pub fn get_run_length(&self) -> usize {
        (self.block_count as usize / REQUESTS_PER_WINDOW).max(1)
    }

    /// Returns whether one more request fits beside `request_count` pending blocks.
    pub fn has_room(&self, request_count: usize) -> bool {
        request_count + self.get_run_length() <= self.block_count()
    }

    /// Returns the usual time from a request to its block.
    pub fn typical_latency(&self) -> Duration {
        self.latency
    }

    /// Returns the usual interval between two blocks.
    pub fn get_block_time(&self) -> Duration {
        self.latency / self.block_count() as u32
    }

    /// Returns the queueing delay at which the window settles.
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
    /// in queues between the sockets. `round_trip` is the source's delay on idle links.
    pub fn record_block(
        &mut self,
        now: BootTime,
        latency: Duration,
        queue_delay: Duration,
        round_trip: Duration,
    ) {
        // One stalled block must not delay the hedging of the next.
        let sample = latency.min(self.latency * 4);
        self.latency = self.latency.mul_f64(1.0 - LATENCY_WEIGHT) + sample.mul_f64(LATENCY_WEIGHT);

        self.interval_block_count += 1;
        let elapsed = now - self.interval_start;
        if elapsed >= RATE_INTERVAL {
            let rate = f64::from(self.interval_block_count) / elapsed.as_secs_f64();
            let weight = if self.blocks_per_second == 0.0 { 1.0 } else { RATE_WEIGHT };
            self.blocks_per_second += (rate - self.blocks_per_second) * weight;
            (self.interval_start, self.interval_block_count) = (now, 0);
        }

        let target_seconds = self.get_target_seconds();
        self.block_count += STEP_BLOCKS.copysign(target_seconds - queue_delay.as_secs_f64());
        let count_blocks = |seconds| self.blocks_per_second * (seconds + round_trip.as_secs_f64());
        if self.blocks_per_second > 0.0 {
            let (min, max) = (
                self.blocks_per_second * MIN_TARGET_COUNT * target_seconds,
                count_blocks(MAX_TARGET_COUNT * target_seconds),
            );
            self.block_count = self.block_count.clamp(min, max);
        }
        self.block_count = self.block_count.clamp(MIN_BLOCKS, MAX_BLOCKS);
    }
}
