//! Derives the limits of each stream from one figure: how many holders it takes to fill the link.
//!
//! Those holders need loaded chunks, which sets the number of loads. A segment with few holders takes
//! that many times its time on the link, which sets the memory for the blocks that arrive meanwhile,
//! and how far ahead the segments must be known.

use std::ops::Range;
use std::time::Duration;

use heronfs_proto::{BlobId, BootTime, CHUNKS_PER_SEGMENT};

use super::Scheduler;
use super::fetch::Fetch;
use super::stream::{Stream, StreamId};

/// A consumer permits at most this much read-ahead: 4 GiB.
pub const MAX_READ_AHEAD_BLOCKS: u64 = 65_536;
/// The *window* of a stream, whose blocks are all fetched: 64 MiB. That hides an index election or a
/// stalled block for 2.8 s at 200 Mbit/s, and leaves a swarm room to spread its requests.
pub const MAX_WINDOW_BLOCKS: u64 = 1024;
/// The windows of all streams share this much, so that the cache can hold all of them.
pub(super) const TOTAL_WINDOW_BLOCKS: u64 = 1536;
pub(super) const MIN_READ_AHEAD_BLOCKS: u64 = 16;
/// A stream has loads of this many blocks at least. Fewer leave too few connections where one cannot
/// fill the link, and more would be assigned with older knowledge of the holders' queues.
pub(super) const MIN_ASSIGNED_BLOCKS: u32 = 512;
/// A holder sends one load while its disk reads the next. The third is the reserve.
const LOADS_PER_HOLDER: f64 = 3.0;
/// The memory keeps the link full while a segment has only this many holders.
const MIN_SEGMENT_HOLDERS: f64 = 2.0;
/// A link that fewer holders fill needs no more than the windows.
pub(super) const MIN_DEEP_HOLDERS: f64 = 3.0;
/// Bounds the lookups and the connections of a stream.
pub(super) const MAX_HORIZON_SEGMENTS: usize = 32;
/// A stream whose sources could not fill its share of the link makes up for at most this much: 256 MiB.
const MAX_SHARE_LAG_BLOCKS: u64 = 4096;
/// The lead of a cache's disk over the holders. At 1.5, it has the time in which a holder reads a chunk.
const SUPPLY_LEAD_FACTOR: f64 = 1.5;
/// The consumer gets up to 1 MiB at a time, because each wake-up costs as much as a block.
const BATCH_BLOCKS: usize = 16;
/// Batches become shorter beyond this many long streams, because a stalled consumer keeps its own.
const MAX_FULL_BATCH_STREAMS: usize = 16;
/// Above the total, a stream whose consumer has been inactive for this long gives up its blocks.
const STALL_TIMEOUT: Duration = Duration::from_millis(100);
/// A stream has a part of the total until its consumer has been inactive for this long.
const SHARE_TIMEOUT: Duration = Duration::from_secs(1);

/// What the streams of a scheduler share.
#[derive(Debug)]
pub(super) struct Budget {
    /// The most blocks that all streams together may keep.
    pub memory_limit: u64,
    /// The long streams, and those of them with an active consumer.
    long_count: usize,
    active_count: u64,
    /// The sum of [`get_link_weight`] over the active ones.
    link_weight: f64,
    /// The blocks that a long stream would have requested by now with an equal share.
    pub share_position: f64,
    updated_at: BootTime,
}

/// Returns a stream's claim on the link. One that is shorter than a window cannot use a whole share.
fn get_link_weight(block_count: u64) -> f64 {
    (block_count as f64 / MAX_WINDOW_BLOCKS as f64).min(1.0)
}

impl Budget {
    pub fn new() -> Self {
        let (long_count, active_count, link_weight, updated_at) = Default::default();
        Self {
            memory_limit: MAX_READ_AHEAD_BLOCKS,
            long_count,
            active_count,
            link_weight,
            share_position: 0.0,
            updated_at,
        }
    }

    pub fn add_long_stream(&mut self, block_count: u64) {
        self.link_weight += get_link_weight(block_count);
        self.long_count += 1;
        self.active_count += 1;
    }

    pub fn remove_long_stream(&mut self, block_count: u64) {
        self.link_weight -= get_link_weight(block_count);
        self.active_count = self.active_count.saturating_sub(1);
    }

    /// Records that `block_count` blocks have been requested for `stream`.
    fn charge_stream(&mut self, stream: &mut Stream, block_count: u32) {
        if stream.is_long {
            self.share_position += f64::from(block_count) / self.active_count.max(1) as f64;
            let (position, max_lag) = (self.share_position as u64, MAX_SHARE_LAG_BLOCKS);
            stream.share_position = (stream.share_position + u64::from(block_count))
                .clamp(position.saturating_sub(max_lag), position + max_lag);
        }
    }

    pub fn get_batch_length(&self) -> usize {
        (BATCH_BLOCKS * MAX_FULL_BATCH_STREAMS / self.long_count.max(1)).clamp(1, BATCH_BLOCKS)
    }

    /// Returns the number of streams that share the link and the memory.
    fn count_shares(&self) -> f64 {
        self.link_weight.max(1.0)
    }

    /// Returns the length of each stream's window.
    pub fn get_window_count(&self) -> u64 {
        (TOTAL_WINDOW_BLOCKS / self.active_count.max(1))
            .clamp(MIN_READ_AHEAD_BLOCKS, MAX_WINDOW_BLOCKS)
    }
}

impl Scheduler {
    /// Precedes the admission of blocks to a stream. One that needs none is new or has waited for its
    /// consumer, so it has nothing to make up for, and takes the `share_position` of the furthest stream.
    pub(super) fn resume_share(&mut self, stream_id: StreamId) {
        let stream = &self.streams[&stream_id];
        if stream.is_long && stream.needed_count == 0 {
            let positions = self.streams.values().map(|stream| stream.share_position);
            let position = positions.fold(self.budget.share_position as u64, u64::max);
            self.streams.entry(stream_id).and_modify(|stream| stream.share_position = position);
        }
    }

    /// Charges the `blocks` that the stream `requester_id` has requested to it, and to the other streams
    /// that need them, so that streams with the same read-ahead take one share of the link together.
    /// A stream that needs an earlier block than the requester is exempt, or that block's request would wait.
    pub(super) fn charge_streams(
        &mut self,
        requester_id: StreamId,
        blob_id: BlobId,
        blocks: Range<u32>,
    ) {
        let requester = self.streams.get_mut(&requester_id).expect("the caller found the stream");
        self.budget.charge_stream(requester, blocks.len() as u32);
        for stream_id in self.blobs[&blob_id].stream_ids.iter().filter(|&&id| id != requester_id) {
            let Some(stream) = self.streams.get(stream_id) else { continue };
            let counts = stream.iter_fetches(blob_id).map(|it| it.needed.count_range(&blocks));
            let Some(block_count @ 1..) = counts.max() else { continue };
            let find_first_index = |stream: &Stream| {
                stream.iter_fetches(blob_id).filter_map(Fetch::find_first_needed_index).min()
            };
            if find_first_index(stream) >= find_first_index(&self.streams[&requester_id]) {
                let stream = self.streams.get_mut(stream_id).expect("it was found above");
                self.budget.charge_stream(stream, block_count);
            }
        }
    }

    /// Returns the number of holders that fill one stream's share of the link.
    pub(super) fn count_stream_holders(&self) -> f64 {
        self.window.count_link_holders() / self.budget.count_shares()
    }

    fn count_segment_blocks(&self) -> f64 {
        f64::from(self.chunk_size.block_count() * CHUNKS_PER_SEGMENT)
    }

    /// Returns the time of one block at one stream's share of the link.
    pub(super) fn get_stream_block_seconds(&self) -> f64 {
        self.window.get_block_seconds() * self.budget.count_shares()
    }

    /// Returns the number of blocks that a stream needs in loads of `load_length` blocks.
    pub(super) fn count_load_blocks(&self, load_length: u32) -> u32 {
        (self.count_stream_holders() * LOADS_PER_HOLDER * f64::from(load_length)) as u32
    }

    /// Returns the number of blocks that all streams together may keep for their consumers.
    fn get_total_memory_count(&self) -> u64 {
        let segment_count =
            (self.window.count_link_holders() - MIN_DEEP_HOLDERS) / MIN_SEGMENT_HOLDERS;
        let deep_count = TOTAL_WINDOW_BLOCKS + (segment_count * self.count_segment_blocks()) as u64;
        deep_count.min(self.budget.memory_limit).max(TOTAL_WINDOW_BLOCKS)
    }

    /// Returns the number of blocks that `stream` may keep for its consumer.
    pub(super) fn get_memory_count(&self, stream: &Stream) -> u64 {
        let deep_count = self.get_total_memory_count() - TOTAL_WINDOW_BLOCKS;
        let count = self.budget.get_window_count()
            + (deep_count as f64 / self.budget.count_shares()) as u64;
        count.min(stream.read_ahead_count)
    }

    /// Returns how far beyond its consumed blocks a stream should know its extents.
    pub fn get_horizon(&self) -> u64 {
        if self.get_total_memory_count() == TOTAL_WINDOW_BLOCKS {
            return MAX_WINDOW_BLOCKS;
        }
        let segment_count = self.count_stream_holders().min(MAX_HORIZON_SEGMENTS as f64);
        ((segment_count * self.count_segment_blocks()) as u64)
            .clamp(MAX_WINDOW_BLOCKS, MAX_READ_AHEAD_BLOCKS)
    }

    /// Returns the position that is [`SUPPLY_LEAD_FACTOR`] times as far as a stream's window and its loads.
    pub fn get_supply_end(&self, stream_id: StreamId) -> u64 {
        let Some(stream) = self.find_stream(stream_id) else { return 0 };
        let add_lead =
            |position: u64, count: u64| position + (count as f64 * SUPPLY_LEAD_FACTOR) as u64;
        let load_count = self.count_load_blocks(self.chunk_size.block_count());
        add_lead(stream.consumed_count, self.budget.get_window_count())
            .max(add_lead(stream.count_arrived_blocks(), load_count.into()))
    }

    /// Returns the position before which `stream` may look up segments and fetch blocks.
    pub(super) fn get_horizon_end(&self, stream: &Stream) -> u64 {
        match self.get_memory_count(stream) > self.budget.get_window_count() {
            true => stream.consumed_count + self.get_horizon().min(stream.read_ahead_count),
            false => stream.window_end,
        }
    }

    /// Returns whether `stream` may admit a chunk beyond its window.
    pub(super) fn can_read_deep(&self, now: BootTime, stream: &Stream) -> bool {
        let block_count =
            stream.count_undelivered_blocks() + u64::from(self.chunk_size.block_count());
        let (window_count, seconds) =
            (self.budget.get_window_count(), self.get_stream_block_seconds());
        let load_count = self.count_load_blocks(self.chunk_size.block_count()).into();
        // The window has loads for so few holders, however many the link is estimated to need.
        let mut holders = self.sources.values().filter(|source| source.is_holder());
        block_count <= self.get_memory_count(stream)
            && holders.nth(MIN_DEEP_HOLDERS as usize).is_some()
            && stream.is_consumer_faster(now, seconds, window_count.max(load_count))
    }

    /// Counts the streams, and takes the blocks above the total from stalled consumers.
    pub(super) fn divide_budget(&mut self, now: BootTime) {
        if now - self.budget.updated_at < STALL_TIMEOUT {
            return;
        }
        let max_count = self.get_total_memory_count();
        let mut streams: Vec<_> =
            self.streams.values_mut().chain(self.idle_streams.values_mut()).collect();
        let long_streams = streams.iter().filter(|it| it.is_long && !it.fetches.is_empty());
        let is_active = |stream: &&&mut Stream| stream.get_idle_time(now) < SHARE_TIMEOUT;
        self.budget = Budget {
            long_count: long_streams.clone().count(),
            active_count: long_streams.clone().filter(is_active).count() as u64,
            link_weight: long_streams
                .filter(is_active)
                .map(|it| get_link_weight(it.block_count))
                .sum(),
            updated_at: now,
            ..self.budget
        };
        let mut total_count: u64 = streams.iter().map(|it| it.count_undelivered_blocks()).sum();
        streams.retain(|it| {
            it.count_undelivered_blocks() > 0 && it.get_idle_time(now) >= STALL_TIMEOUT
        });
        streams.sort_by_key(|stream| stream.get_idle_time(now));
        while total_count > max_count
            && let Some(stream) = streams.pop()
        {
            total_count -= stream.count_undelivered_blocks();
            stream.discard_read_ahead();
        }
        let free_count = max_count.saturating_sub(total_count.max(TOTAL_WINDOW_BLOCKS));
        self.cache.set_extra_capacity(free_count * u64::from(self.cache.has_subscriber(now)));
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use heronfs_proto::{BLOCK_BYTES, ChunkSize, VolumeId};

    use super::*;
    use crate::{Block, BlockId, BlockProvider};

    #[test]
    fn peer_on_a_fast_link_keeps_further_past_blocks_only_for_a_recent_subscriber() {
        let get_blob_id = |sequence| BlobId { volume_id: VolumeId(1), epoch: 0, sequence };
        let get_time = |seconds| BootTime::ZERO + Duration::from_secs(seconds);
        let mut scheduler = Scheduler::new(ChunkSize::DEFAULT, String::new(), 0);
        scheduler.set_cache_address(([127, 0, 0, 1], 1).into());
        scheduler.set_link_capacity(1_250_000_000);
        (0..1000).for_each(|_| scheduler.window.holders.record_sample(0.000_5, false));
        let data = Bytes::from(vec![0; BLOCK_BYTES]);
        let keeps_256_mib = |scheduler: &mut Scheduler, seconds| {
            scheduler.divide_budget(get_time(seconds));
            let block_ids = (0..4096).map(|index| BlockId { blob_id: get_blob_id(0), index });
            for block_id in block_ids.clone() {
                let block = Block { data: data.clone(), leaf_count: 1, proof: Vec::new() };
                scheduler.insert_block(get_time(seconds), block_id, block);
            }
            block_ids.into_iter().all(|block_id| scheduler.get_block(block_id).is_some())
        };
        assert!(!keeps_256_mib(&mut scheduler, 1));
        scheduler.read_bitmap(get_time(1), get_blob_id(1), &mut []);
        assert!(!keeps_256_mib(&mut scheduler, 2), "the subscriber reads another blob");
        scheduler.read_bitmap(get_time(2), get_blob_id(0), &mut []);
        assert_eq!([7, 8].map(|seconds| keeps_256_mib(&mut scheduler, seconds)), [true, false]);
    }
}
