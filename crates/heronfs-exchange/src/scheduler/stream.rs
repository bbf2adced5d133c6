//! The blocks that one consumer reads, in order, and the pace at which it takes them.

use std::ops::Range;
use std::time::Duration;

use heronfs_proto::{BlobId, BootTime, Capability, ChunkSize, Hash, SegmentId};
use serde::{Deserialize, Serialize};

use super::Scheduler;
use super::budget::MIN_READ_AHEAD_BLOCKS;
use super::fetch::{Fetch, Piece};
use super::liveness::AwaitedBlock;
use super::profile::Profiler;
use crate::block::{Block, BlockId, DeliveredBlock};
use crate::block_set::BlockSet;
use crate::cache::BlockCache;

const MAX_BATCH_DELAY: Duration = Duration::from_millis(50);
/// The consumer's time for a block is an average over about this many.
const CONSUMER_SAMPLE_COUNT: f64 = 1024.0;

/// Identifies a stream.
pub type StreamId = u64;

/// Consecutive blocks within one segment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Extent {
    /// The segment.
    pub segment_id: SegmentId,
    /// The length of the segment's blob.
    pub blob_length: u64,
    /// The blocks, numbered from the start of the blob. Not empty.
    pub blocks: Range<u32>,
    /// The index's hashes of the chunks that contain `blocks`.
    pub chunk_hashes: Vec<Hash>,
    /// Permits reading the blob.
    pub capability: Capability,
}

/// A *position* counts the blocks from the start of the stream.
#[derive(Debug, Default)]
pub(super) struct Stream {
    /// The unfinished fetches, in the order of their first blocks.
    pub fetches: Vec<Fetch>,
    /// Whether the read is long enough to gain from other readers.
    pub is_long: bool,
    /// The expected length. Unaligned extents have a few more blocks.
    pub block_count: u64,
    pushed_count: u64,
    delivered_count: u64,
    pub consumed_count: u64,
    /// Every block before this position is admitted as soon as it is pushed.
    pub window_end: u64,
    /// The read-ahead that the consumer permits.
    pub read_ahead_count: u64,
    /// When the consumer last took a block or asked for one.
    consumed_at: BootTime,
    /// The blocks that the consumer could have taken then, without waiting.
    backlog_count: u64,
    /// The recent time that the consumer has taken for such blocks, and their number.
    consumer_sample: (f64, f64),
    /// The value of `consumed_count` when the read-ahead was last discarded.
    discarded_at_count: Option<u64>,
    /// Whether the consumer waits for a batch. With `None`, it gets every batch at once.
    pub is_batch_requested: Option<bool>,
    admitted_count: u64,
    /// The admitted blocks that have not arrived.
    pub needed_count: u32,
    /// The blocks that have arrived from sources, in any order.
    pub received_count: u64,
    /// The time of the latest of them.
    pub received_at: BootTime,
    /// The budget's `share_position` at which the stream's requests would equal its share.
    pub share_position: u64,
    /// When its loads were last assigned.
    pub assigned_at: BootTime,
    pub awaited: Option<AwaitedBlock>,
    pub profiler: Profiler,
    /// The blocks that are next in order and wait for their batch to fill.
    batch: Vec<DeliveredBlock>,
    delivered_at: Option<BootTime>,
}

impl Stream {
    pub fn new(block_count: u64) -> Self {
        Self { is_long: Scheduler::is_long_stream(block_count), block_count, ..Self::default() }
    }

    /// Appends each chunk of `extent` to the latest fetch of its segment, or to a new one.
    pub fn push_extent(&mut self, now: BootTime, extent: Extent, chunk_size: ChunkSize) {
        let Extent { segment_id, blob_length, mut blocks, chunk_hashes, .. } = extent;
        let blob_id = segment_id.blob_id;
        for chunk_hash in chunk_hashes {
            let end = (blocks.start + 1).next_multiple_of(chunk_size.block_count()).min(blocks.end);
            let start = std::mem::replace(&mut blocks.start, end);
            let position = self.pushed_count;
            let piece = Piece { blocks: start..end, position, chunk_hash, blob_length };
            self.pushed_count += u64::from(end - start);
            let mut fetches = self.fetches.iter_mut();
            match fetches.rfind(|it| (it.blob_id, it.segment_id) == (blob_id, segment_id)) {
                Some(fetch) if fetch.can_append(&piece, chunk_size) => {
                    fetch.append_piece(now, piece)
                }
                _ => self.fetches.push(Fetch::new(now, blob_id, segment_id, piece)),
            }
            if blocks.is_empty() {
                break;
            }
        }
    }

    /// Moves the window to `window_count` blocks beyond `consumed_count`, or to `read_ahead_count`.
    pub fn record_consumption(
        &mut self,
        now: BootTime,
        consumed_count: u64,
        read_ahead_count: u64,
        window_count: u64,
    ) {
        let taken_count = consumed_count.saturating_sub(self.consumed_count);
        if (1..=self.backlog_count).contains(&taken_count) {
            let decay = (-(taken_count as f64) / CONSUMER_SAMPLE_COUNT).exp();
            let (seconds, count) = &mut self.consumer_sample;
            *seconds = *seconds * decay + (now - self.consumed_at).as_secs_f64();
            *count = *count * decay + taken_count as f64;
        }
        (self.consumed_at, self.consumed_count) = (now, consumed_count);
        self.backlog_count = self.count_backlog();
        // A discarded read-ahead grows with the consumed blocks, so no more than those are wasted.
        let regrown_count = (self.discarded_at_count)
            .map_or(u64::MAX, |count| MIN_READ_AHEAD_BLOCKS + consumed_count.saturating_sub(count));
        self.read_ahead_count = read_ahead_count.min(regrown_count);
        self.window_end =
            self.window_end.max(consumed_count + self.read_ahead_count.min(window_count));
    }

    /// Returns the number of blocks that the consumer can take without waiting.
    pub fn count_backlog(&self) -> u64 {
        let get_position = |it: &Fetch| Some(it.get_position(it.find_first_missing_index()?));
        let end = self.fetches.iter().filter_map(get_position).min().unwrap_or(self.pushed_count);
        end.saturating_sub(self.consumed_count)
    }

    /// Returns the consumer's time for a block that has already arrived, once it has taken one.
    pub fn get_consume_seconds(&self) -> Option<f64> {
        let (seconds, count) = self.consumer_sample;
        (count > 0.0).then(|| seconds / count)
    }

    /// Returns whether the consumer takes its backlog sooner than the link, at `block_seconds`, would
    /// fetch as many blocks, or `min_count`. Otherwise the consumer sets the pace.
    pub fn is_consumer_faster(&self, now: BootTime, block_seconds: f64, min_count: u64) -> bool {
        let backlog_count = self.count_backlog();
        let seconds = backlog_count as f64 * self.get_consume_seconds().unwrap_or(block_seconds)
            + (now - self.consumed_at).as_secs_f64();
        backlog_count == 0 || seconds < backlog_count.max(min_count) as f64 * block_seconds
    }

    /// Returns whether the consumer is expected to read each chunk to its end.
    pub fn is_sequential(&self, chunk_size: ChunkSize) -> bool {
        self.read_ahead_count >= chunk_size.block_count().into()
    }

    /// Returns whether no block is in transit or waits for the timer of its batch.
    pub fn is_idle(&self) -> bool {
        self.batch.is_empty() && self.needed_count == 0
    }

    /// Returns for how long the consumer has neither taken blocks nor had to wait for one.
    pub fn get_idle_time(&self, now: BootTime) -> Duration {
        match self.is_batch_requested.unwrap_or_else(|| !self.is_idle()) {
            true => Duration::ZERO,
            false => now - self.consumed_at.max(self.delivered_at.unwrap_or_default()),
        }
    }

    pub fn iter_fetches(&self, blob_id: BlobId) -> impl Iterator<Item = &Fetch> {
        self.fetches.iter().filter(move |fetch| fetch.blob_id == blob_id)
    }

    /// Returns the fetch of the earliest needed block, and that block's index.
    fn find_first_needed_fetch(&self) -> Option<(&Fetch, u32)> {
        let firsts = self.fetches.iter().filter_map(|it| Some((it, it.find_first_needed_index()?)));
        firsts.min_by_key(|&(fetch, index)| fetch.get_position(index))
    }

    pub fn find_first_needed_block(&self) -> Option<BlockId> {
        self.find_first_needed_fetch().map(|(it, index)| BlockId { blob_id: it.blob_id, index })
    }

    /// Returns the span of the needed blocks in the first chunk that has any; empty without one.
    pub fn find_first_needed_range(&self, chunk_size: ChunkSize) -> Range<u32> {
        let fetch = self.find_first_needed_fetch().map(|(fetch, _)| fetch);
        (fetch.and_then(|it| it.find_unassigned_blocks(&BlockSet::default(), 0, chunk_size)))
            .unwrap_or_default()
    }

    /// Returns the number of admitted blocks that have arrived, or were cached.
    pub fn count_arrived_blocks(&self) -> u64 {
        self.admitted_count - u64::from(self.needed_count)
    }

    /// Returns the number of admitted blocks that are not delivered: the stream's use of memory.
    pub fn count_undelivered_blocks(&self) -> u64 {
        self.admitted_count - self.delivered_count
    }

    /// Forgets the admitted blocks that are not delivered. They are fetched again when needed.
    pub fn discard_read_ahead(&mut self) {
        (self.admitted_count, self.window_end) = (self.delivered_count, self.delivered_count);
        self.needed_count = 0;
        self.read_ahead_count = self.read_ahead_count.min(MIN_READ_AHEAD_BLOCKS);
        self.discarded_at_count = Some(self.consumed_count);
        self.fetches.iter_mut().for_each(Fetch::discard_blocks);
    }

    /// Records that the consumer waits, which it must not do for blocks that were discarded, or that its
    /// read-ahead permits and the window has excluded.
    pub fn request_batch(&mut self) {
        self.is_batch_requested = Some(true);
        if self.read_ahead_count > 0 {
            let count = self.read_ahead_count.min(MIN_READ_AHEAD_BLOCKS);
            let start =
                self.discarded_at_count.map_or(self.consumed_count, |_| self.delivered_count);
            let end = (self.delivered_count + count).min(start + self.read_ahead_count);
            self.window_end = self.window_end.max(end);
        }
    }

    /// Admits `blocks` of the fetch at `fetch_index`, of which `known` are in memory.
    pub fn admit_blocks(
        &mut self,
        fetch_index: usize,
        blocks: Range<u32>,
        known: Vec<(u32, Block)>,
    ) {
        self.admitted_count += blocks.len() as u64;
        self.needed_count += (blocks.len() - known.len()) as u32;
        self.fetches[fetch_index].admit_blocks(blocks, known);
    }

    /// Stores a verified block wherever it is needed. Returns whether it is beyond the window, or
    /// `None` if it is not needed.
    pub fn accept_block(
        &mut self,
        now: BootTime,
        block_id: BlockId,
        delivered: &DeliveredBlock,
    ) -> Option<bool> {
        let mut is_deep = None;
        for fetch in self.fetches.iter_mut().filter(|fetch| fetch.needs_block(block_id)) {
            is_deep = Some(fetch.get_position(block_id.index) >= self.window_end);
            fetch.accept_block(block_id.index, delivered.clone());
            self.needed_count -= 1;
            (self.received_count, self.received_at) = (self.received_count + 1, now);
        }
        is_deep
    }

    /// Returns the next blocks in order, once they are worth waking the consumer for: a full batch,
    /// the first or the last blocks, or those that have waited long enough. They enter `cache`.
    pub fn poll_batch(
        &mut self,
        now: BootTime,
        length: usize,
        cache: &mut BlockCache,
    ) -> Option<Vec<DeliveredBlock>> {
        if self.is_batch_requested == Some(false) {
            return None;
        }
        while self.batch.len() < length
            && let Some(delivered) = self.pop_block(cache)
        {
            self.batch.push(delivered);
        }
        let is_due = self.batch.len() >= length
            || self.delivered_at.is_none_or(|time| now - time >= MAX_BATCH_DELAY)
            || self.needed_count == 0;
        (is_due && !self.batch.is_empty()).then(|| {
            self.delivered_at = Some(now);
            self.is_batch_requested = self.is_batch_requested.and(Some(false));
            std::mem::take(&mut self.batch)
        })
    }

    fn pop_block(&mut self, cache: &mut BlockCache) -> Option<DeliveredBlock> {
        let is_next = |fetch: &Fetch| fetch.get_first_position() == self.delivered_count;
        let fetch_index = self.fetches.iter().position(is_next)?;
        let (block_id, delivered) = self.fetches[fetch_index].pop_block()?;
        if self.fetches[fetch_index].is_finished() {
            self.fetches.remove(fetch_index);
        }
        self.delivered_count += 1;
        if !cache.contains_block(block_id) {
            cache.insert_block(block_id, delivered.block.clone());
        }
        Some(delivered)
    }
}
