//! Gives each block a deadline, which orders the loads, divides the requests among the sources, and
//! decides whether a block is late.
//!
//! Time is counted in the blocks that have arrived for the stream, so it passes at the link's rate.
//! A block is due before the window would be full, or when the consumer needs it to end with
//! the link. It is due earlier if its segment's holders need the time for the blocks after it. A segment
//! with few holders is therefore fetched long before its turn, and one with enough of them is not.

use heronfs_proto::{BootTime, CHUNKS_PER_SEGMENT};

use super::Scheduler;
use super::blob::Segment;
use super::budget::MIN_DEEP_HOLDERS;
use super::fetch::Fetch;
use super::stream::Stream;
use crate::block_set::iter_indexes;

/// A block is due when this fraction of the stream's window has arrived after its position. The last
/// block of a segment that is short of time has this fraction of the stream's memory.
const MEMORY_FRACTION: f64 = 0.75;
/// Holders idle between loads, and one can fail, so a segment is given this multiple of their time.
/// A full fast link already makes them seem slower, so its blocks are late only without that reserve.
const SEGMENT_TIME_FACTOR: f64 = 1.5;
/// The bounds on the consumer's time for a block, relative to the link's. Only a fast link measures it,
/// because that has several segments in progress until the end.
const CONSUMER_RATIOS: (f64, f64) = (0.1, 0.9);
const DEFAULT_CONSUMER_RATIO: f64 = 0.4;
/// The cost of a source grows with this power of its spare time, and with the higher one on a fast link.
/// That has twice the holders that it needs, whose varying latencies would otherwise decide the order.
const COST_EXPONENT: i32 = 2;
const FAST_COST_EXPONENT: i32 = 3;
/// A source is expected to carry at most this share of the link.
const MAX_SOURCE_SHARE: f64 = 0.5;

/// The deadlines of one stream's blocks.
#[derive(Clone, Copy, Debug)]
pub(super) struct Deadlines {
    /// The current time.
    clock: f64,
    /// The duration of one unit of it.
    block_seconds: f64,
    block_count: f64,
    chunk_block_count: f64,
    /// The delay of a block's own deadline, and the longest that the memory allows.
    order_delay: f64,
    max_delay: f64,
    segment_time_factor: f64,
    is_fast: bool,
    /// The fraction of the link's time for the later blocks that the consumer does not need for them.
    spare_fraction: f64,
    /// A block is late at this delay, even if the memory would allow more.
    late_delay: f64,
    /// The time that a source needs for a block.
    source_block_time: f64,
    /// A source counts as having this many blocks at least, or the last few of a chunk would wait until
    /// their deadline, with all later ones in memory.
    min_block_count: f64,
}

impl Deadlines {
    fn get_position_deadline(&self, position: u64, max_delay: f64) -> f64 {
        let later_count = (self.block_count - position as f64).max(0.0);
        position as f64 + max_delay.min(later_count * self.spare_fraction)
    }

    /// Returns the deadline of the block at `index` of `fetch`, which is in `segment`.
    pub fn get_deadline(&self, fetch: &Fetch, segment: &Segment, index: u32) -> f64 {
        let own_deadline = self.get_position_deadline(fetch.get_position(index), self.order_delay);
        own_deadline.min(self.get_segment_deadline(fetch, segment, index))
    }

    /// Returns the time until the deadline of the block at `index` of `fetch`.
    pub fn get_lead(&self, fetch: &Fetch, segment: &Segment, index: u32) -> f64 {
        (self.get_deadline(fetch, segment, index) - self.clock).max(0.0)
    }

    /// Returns when the block at `index` is due for the later ones of `fetch` to be in time.
    fn get_segment_deadline(&self, fetch: &Fetch, segment: &Segment, index: u32) -> f64 {
        let later_count = fetch.count_later_pieces(index) as f64 * self.chunk_block_count;
        let later_time =
            later_count * segment.block_seconds * self.segment_time_factor / self.block_seconds;
        self.get_position_deadline(fetch.get_end_position(), self.max_delay.max(self.late_delay))
            - later_time
    }

    /// Returns the time until the block at `index` of `fetch` is late.
    pub fn get_slack_seconds(&self, fetch: &Fetch, segment: &Segment, index: u32) -> f64 {
        let segment_time_factor = if self.is_fast { 1.0 } else { self.segment_time_factor };
        let latest = Self { spare_fraction: 1.0, segment_time_factor, ..*self };
        let own_deadline = latest.get_position_deadline(fetch.get_position(index), self.late_delay);
        let deadline = own_deadline.min(latest.get_segment_deadline(fetch, segment, index));
        (deadline - self.clock).max(0.0) * self.block_seconds
    }

    /// Returns deadlines whose clock is at most `max_lead` before `first_deadline`, and not after it.
    /// They distinguish the urgent blocks even if all are early, or all are overdue.
    pub fn align_clock(self, pending_count: usize, first_deadline: f64, max_lead: f64) -> Self {
        let clock = self.clock + pending_count as f64;
        Self { clock: clock.max(first_deadline - max_lead).min(first_deadline), ..self }
    }

    /// Returns the cost factor, at least 1, of a source that has the unrequested blocks in `words` of
    /// `fetch`. It is 1 if the source needs all the time until their deadlines.
    pub fn get_cost_factor(
        &self,
        fetch: &Fetch,
        segment: &Segment,
        words: impl Iterator<Item = (u32, u64)>,
    ) -> f64 {
        let (mut block_count, mut utilization) = (0, 0.0f64);
        for (word_index, word) in words.filter(|&(_, word)| word != 0) {
            block_count += word.count_ones();
            let deadline = self.get_deadline(fetch, segment, word_index * u64::BITS + word.ilog2());
            let time = f64::from(block_count).max(self.min_block_count) * self.source_block_time;
            utilization = utilization.max(time / (deadline - self.clock).max(1.0));
        }
        utilization.recip().max(1.0).powi(if self.is_fast {
            FAST_COST_EXPONENT
        } else {
            COST_EXPONENT
        })
    }
}

impl Scheduler {
    pub(super) fn get_deadlines(&self, stream: &Stream) -> Deadlines {
        let block_seconds = self.get_stream_block_seconds();
        let (min_ratio, max_ratio) = CONSUMER_RATIOS;
        let consumer_ratio = (stream.get_consume_seconds().filter(|_| self.window.is_fast()))
            .map_or(DEFAULT_CONSUMER_RATIO, |it| it / block_seconds);
        let memory_count = self.get_memory_count(stream) as f64;
        let window_count = self.budget.get_window_count() as f64;
        let chunk_block_count = self.chunk_size.block_count();
        let load_count = f64::from(self.count_load_blocks(chunk_block_count));
        let holder_block_time = self.window.holders.get_block_seconds() / block_seconds;
        Deadlines {
            clock: stream.count_arrived_blocks() as f64,
            block_seconds,
            block_count: stream.block_count as f64,
            chunk_block_count: chunk_block_count.into(),
            order_delay: memory_count.min(window_count) * MEMORY_FRACTION,
            max_delay: memory_count * MEMORY_FRACTION,
            segment_time_factor: SEGMENT_TIME_FACTOR,
            is_fast: self.window.is_fast(),
            spare_fraction: 1.0 - consumer_ratio.clamp(min_ratio, max_ratio),
            late_delay: memory_count.min(window_count + load_count),
            min_block_count: f64::from(chunk_block_count)
                * (1.0 - MIN_DEEP_HOLDERS / holder_block_time).max(0.0),
            source_block_time: holder_block_time.max(MAX_SOURCE_SHARE.recip()),
        }
    }

    /// Returns the deadlines by which the sources of `stream` compete for a request.
    pub(super) fn get_request_deadlines(&self, stream: &Stream) -> Deadlines {
        let deadlines = self.get_deadlines(stream);
        let get_first_deadline = |fetch: &Fetch| {
            let index = fetch.find_first_needed_index()?;
            Some(deadlines.get_deadline(fetch, self.get_segment(fetch), index))
        };
        let first_deadline =
            stream.fetches.iter().filter_map(get_first_deadline).fold(f64::INFINITY, f64::min);
        let max_lead = self.budget.get_window_count() as f64 * MEMORY_FRACTION;
        deadlines.align_clock(self.window_request_count, first_deadline, max_lead)
    }

    /// Returns the average time for a missing block of `fetch` if all its responsive holders send.
    pub(super) fn estimate_segment_block_seconds(&self, now: BootTime, fetch: &Fetch) -> f64 {
        let typical_seconds = self.window.holders.get_block_seconds();
        let segment = self.get_segment(fetch);
        if typical_seconds == 0.0 || segment.holders.is_empty() {
            return 0.0;
        }
        let max_delay = self.window.get_overdue_age();
        let mut rates = [0.0; CHUNKS_PER_SEGMENT as usize];
        for holder in &segment.holders {
            let source = self.source_ids.get(&holder.contact.into()).map(|id| &self.sources[id]);
            let Some(source) = source.filter(|it| it.is_responsive(now, max_delay)) else {
                continue;
            };
            // Half of the disk's queue, beyond one chunk, is assumed to be the lasting work of others.
            let chunk_seconds = (source.get_disk_delay().as_secs_f64() / 2.0)
                .max(f64::from(source.status.unwrap_or_default().chunk_micros) / 1e6);
            let seconds = (source.estimate_send_seconds(now, &self.window).max(typical_seconds))
                .max(chunk_seconds / f64::from(self.chunk_size.block_count()));
            iter_indexes([(0, holder.held)].into_iter())
                .for_each(|bit| rates[bit as usize] += seconds.recip());
        }
        let (count, seconds) = fetch.iter_missing_chunks(self.chunk_size).fold(
            (0.0f64, 0.0),
            |(count, seconds), index| {
                let rate: f64 = rates[(index % CHUNKS_PER_SEGMENT) as usize];
                (count + 1.0, seconds + if rate > 0.0 { rate.recip() } else { typical_seconds })
            },
        );
        seconds / count.max(1.0)
    }
}
