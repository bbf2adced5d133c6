//! The blocks that one consumer reads, in order, and those of them that have arrived early.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use heronfs_proto::{BLOCK_BYTES, BlobId, BootTime, Capability, ChunkSize, Hash, SegmentId};
use serde::{Deserialize, Serialize};

use super::Scheduler;
use super::blob::Blob;
use super::read_ahead::MIN_READ_AHEAD_BLOCKS;
use super::stalls::AwaitedBlock;
use crate::block::{BlockId, DeliveredBlock, Origin};
use crate::block_set::{BlockSet, get_range_word, iter_indexes};
use crate::cache::BlockCache;

/// The consumer gets up to 1 MiB at a time, because each wake-up costs as much as a block.
pub(super) const BATCH_BLOCKS: usize = 16;
const MAX_BATCH_DELAY: Duration = Duration::from_millis(50);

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

/// The progress of one extent.
#[derive(Debug)]
pub(super) struct Fetch {
    pub extent: Extent,
    /// When the extent was last pushed or extended.
    pub pushed_at: BootTime,
    /// The next block to deliver.
    pub cursor: u32,
    /// The end of the blocks that the read-ahead admits.
    limit: u32,
    /// The admitted blocks that have not arrived.
    pub needed: BlockSet,
    /// The blocks after `cursor` that have arrived.
    ready: BTreeMap<u32, DeliveredBlock>,
}

impl Fetch {
    pub fn contains_block(&self, block_id: BlockId) -> bool {
        self.extent.segment_id.blob_id == block_id.blob_id
            && self.extent.blocks.contains(&block_id.index)
    }

    /// Returns a word of the bitmap of the blocks that are needed now or once they are admitted.
    pub fn get_unreceived_word(&self, word_index: u32) -> u64 {
        self.needed.get_word(word_index)
            | get_range_word(&(self.limit..self.extent.blocks.end), word_index)
    }

    /// Returns the span of the needed blocks that `assigned` lacks, in the first chunk from `start`
    /// that has any.
    pub fn find_unassigned_blocks(
        &self,
        assigned: &BlockSet,
        start: u32,
        chunk_size: ChunkSize,
    ) -> Option<Range<u32>> {
        let mut indexes = iter_indexes(self.needed.iter_words().map(|(index, word)| {
            (index, word & !assigned.get_word(index) & get_range_word(&(start..u32::MAX), index))
        }));
        let first = indexes.next()?;
        let chunk_end = (first + 1).next_multiple_of(chunk_size.block_count());
        Some(first..indexes.take_while(|&index| index < chunk_end).last().unwrap_or(first) + 1)
    }

    /// Returns the end of a range that ends at `end`, with the rest of its chunk if that has yet to
    /// be admitted.
    pub fn extend_to_chunk_end(&self, end: u32, chunk_size: ChunkSize) -> u32 {
        let chunk_end = end.next_multiple_of(chunk_size.block_count()).min(self.extent.blocks.end);
        if end == self.limit { chunk_end } else { end }
    }

    /// Returns whether a block of the extent has the right length and its chunk's hash.
    pub fn verify_block(
        &self,
        chunk_size: ChunkSize,
        index: u32,
        length: usize,
        chunk_hash: Option<Hash>,
    ) -> bool {
        let Extent { blob_length, blocks, chunk_hashes, .. } = &self.extent;
        let remaining_bytes = blob_length - u64::from(index) * BLOCK_BYTES as u64;
        let block_count = chunk_size.block_count();
        let expected_hash =
            chunk_hashes[(index / block_count - blocks.start / block_count) as usize];
        length as u64 == remaining_bytes.min(BLOCK_BYTES as u64)
            && chunk_hash == Some(expected_hash)
    }
}

#[derive(Debug, Default)]
pub(super) struct Stream {
    /// The unfinished extents, in order.
    pub fetches: VecDeque<Fetch>,
    /// Whether the read is long enough to gain from other readers.
    pub is_long: bool,
    /// The expected length. Unaligned extents have a few more blocks.
    pub block_count: u64,
    /// How many blocks, from the start of the stream, may be fetched.
    allowed_count: u64,
    consumed_count: u64,
    /// The read-ahead that the consumer has asked for.
    read_ahead_count: u64,
    consumed_at: BootTime,
    /// The value of `consumed_count` when the read-ahead was last discarded.
    discarded_at_count: Option<u64>,
    /// Whether the consumer waits for a batch. With `None`, it gets every batch at once.
    pub is_batch_requested: Option<bool>,
    admitted_count: u64,
    /// The blocks that have arrived from sources, in any order.
    pub received_count: u64,
    /// The time of the latest of them.
    pub received_at: BootTime,
    pub awaited: Option<AwaitedBlock>,
    /// The blocks that are next in order and wait for their batch to fill.
    batch: Vec<DeliveredBlock>,
    delivered_at: Option<BootTime>,
}

impl Stream {
    pub fn new(block_count: u64) -> Self {
        Self { is_long: Scheduler::is_long_stream(block_count), block_count, ..Self::default() }
    }

    /// An extent that continues the last one, at a chunk boundary in its segment, is merged into it.
    pub fn push_extent(&mut self, now: BootTime, extent: Extent, chunk_size: ChunkSize) {
        let start = extent.blocks.start;
        if let Some(Fetch { extent: last, pushed_at, .. }) = self.fetches.back_mut()
            && (last.segment_id, last.blob_length) == (extent.segment_id, extent.blob_length)
            && last.blocks.end == start
            && start.is_multiple_of(chunk_size.block_count())
        {
            (last.blocks.end, *pushed_at) = (extent.blocks.end, now);
            return last.chunk_hashes.extend(extent.chunk_hashes);
        }
        let (needed, ready) = Default::default();
        self.fetches.push_back(Fetch {
            extent,
            pushed_at: now,
            cursor: start,
            limit: start,
            needed,
            ready,
        });
    }

    /// Lets the stream fetch up to `read_ahead_count` blocks ahead, and at most `share`.
    pub fn record_consumption(
        &mut self,
        now: BootTime,
        consumed_count: u64,
        read_ahead_count: u64,
        share: u64,
    ) {
        (self.consumed_at, self.consumed_count) = (now, consumed_count);
        self.read_ahead_count = read_ahead_count;
        // A discarded read-ahead grows with the consumed blocks, so no more than those are wasted.
        let regrown_count = (self.discarded_at_count)
            .map_or(share, |count| MIN_READ_AHEAD_BLOCKS + consumed_count.saturating_sub(count));
        let allowed_count = consumed_count + read_ahead_count.min(share).min(regrown_count);
        self.allowed_count = self.allowed_count.max(allowed_count);
    }

    /// Returns whether the consumer is expected to read each chunk to its end.
    pub fn is_sequential(&self, chunk_size: ChunkSize) -> bool {
        self.read_ahead_count >= chunk_size.block_count().into()
    }

    /// Returns whether no block is in transit or waits for the timer of its batch.
    pub fn is_idle(&self) -> bool {
        self.batch.is_empty() && self.fetches.iter().all(|fetch| fetch.needed.is_empty())
    }

    /// Returns for how long the consumer has neither taken blocks nor had to wait for one.
    pub fn get_idle_time(&self, now: BootTime) -> Duration {
        match self.is_batch_requested.unwrap_or_else(|| !self.is_idle()) {
            true => Duration::ZERO,
            false => now - self.consumed_at.max(self.delivered_at.unwrap_or_default()),
        }
    }

    pub fn iter_fetches(&self, blob_id: BlobId) -> impl Iterator<Item = &Fetch> {
        self.fetches.iter().filter(move |fetch| fetch.extent.segment_id.blob_id == blob_id)
    }

    pub fn find_first_needed_block(&self) -> Option<BlockId> {
        self.fetches.iter().find_map(|fetch| {
            let index = iter_indexes(fetch.needed.iter_words()).next()?;
            Some(BlockId { blob_id: fetch.extent.segment_id.blob_id, index })
        })
    }

    /// Returns the span of the needed blocks in the first chunk that has any; empty without one.
    pub fn find_first_needed_range(&self, chunk_size: ChunkSize) -> Range<u32> {
        let find_blocks =
            |it: &Fetch| it.find_unassigned_blocks(&BlockSet::default(), 0, chunk_size);
        self.fetches.iter().find_map(find_blocks).unwrap_or_default()
    }

    /// Returns the number of admitted blocks that have not arrived.
    pub fn count_needed_blocks(&self) -> u32 {
        let words = self.fetches.iter().flat_map(|fetch| fetch.needed.iter_words());
        words.map(|(_, word)| word.count_ones()).sum()
    }

    /// Returns the number of all blocks that have not arrived.
    pub fn count_remaining_blocks(&self) -> u64 {
        self.block_count.saturating_sub(self.admitted_count) + u64::from(self.count_needed_blocks())
    }

    /// Returns the number of admitted blocks that have arrived, or were cached.
    pub fn count_arrived_blocks(&self) -> u64 {
        self.admitted_count - u64::from(self.count_needed_blocks())
    }

    /// Returns how many blocks beyond the consumed ones may be fetched.
    pub fn get_allowed_read_ahead(&self) -> u64 {
        self.allowed_count.saturating_sub(self.consumed_count)
    }

    /// Returns the position in the stream of the admitted block at `index` of an extent.
    pub fn get_block_position(&self, fetch_index: usize, index: u32) -> u64 {
        let later =
            self.fetches.range(fetch_index + 1..).map(|it| it.limit - it.extent.blocks.start);
        self.admitted_count
            - u64::from(later.sum::<u32>() + self.fetches[fetch_index].limit - index)
    }

    pub fn count_undelivered_blocks(&self) -> u64 {
        self.fetches.iter().map(|fetch| u64::from(fetch.limit - fetch.cursor)).sum()
    }

    pub fn count_assigned_blocks(&self, blobs: &BTreeMap<BlobId, Blob>) -> u32 {
        let count_in_fetch = |fetch: &Fetch| {
            let words = blobs[&fetch.extent.segment_id.blob_id].assigned.iter_words();
            words
                .map(|(index, word)| (word & fetch.needed.get_word(index)).count_ones())
                .sum::<u32>()
        };
        self.fetches.iter().map(count_in_fetch).sum()
    }

    /// Forgets the admitted blocks that are not delivered. They are fetched again when needed.
    pub fn discard_read_ahead(&mut self) {
        self.admitted_count -= self.count_undelivered_blocks();
        self.allowed_count = self.admitted_count;
        self.discarded_at_count = Some(self.consumed_count);
        for fetch in &mut self.fetches {
            fetch.limit = fetch.cursor;
            (fetch.needed, fetch.ready) = Default::default();
        }
    }

    /// Records that the consumer waits, which it must not do for blocks that were discarded.
    pub fn request_batch(&mut self) {
        self.is_batch_requested = Some(true);
        let delivered_count = self.admitted_count - self.count_undelivered_blocks();
        let requested_count = self.consumed_count + self.read_ahead_count;
        let min_count = requested_count.min(delivered_count + MIN_READ_AHEAD_BLOCKS);
        self.allowed_count = self.allowed_count.max(min_count);
    }

    /// Admits blocks up to `allowed_count`, and takes those that `cache` has from there.
    pub fn admit_blocks(&mut self, cache: &BlockCache) {
        for fetch in &mut self.fetches {
            let allowance = self.allowed_count.saturating_sub(self.admitted_count);
            let count = u64::from(fetch.extent.blocks.end - fetch.limit).min(allowance) as u32;
            let blob_id = fetch.extent.segment_id.blob_id;
            let admitted = fetch.limit..fetch.limit + count;
            fetch.needed.set_range(admitted.clone(), true);
            for index in admitted {
                if let Some(block) = cache.get_block(BlockId { blob_id, index }) {
                    fetch.needed.remove(index);
                    let delivered = DeliveredBlock { block: block.clone(), origin: Origin::Cache };
                    fetch.ready.insert(index, delivered);
                }
            }
            fetch.limit += count;
            self.admitted_count += u64::from(count);
        }
    }

    /// Stores a verified block wherever it is needed.
    pub fn accept_block(&mut self, now: BootTime, block_id: BlockId, delivered: &DeliveredBlock) {
        for fetch in &mut self.fetches {
            if fetch.contains_block(block_id) && fetch.needed.contains(block_id.index) {
                fetch.needed.remove(block_id.index);
                fetch.ready.insert(block_id.index, delivered.clone());
                (self.received_count, self.received_at) = (self.received_count + 1, now);
            }
        }
    }

    /// Returns the next blocks in order, once they are worth waking the consumer for: a full batch,
    /// the first or the last blocks, or those that have waited long enough.
    pub fn poll_batch(&mut self, now: BootTime, length: usize) -> Option<Vec<DeliveredBlock>> {
        if self.is_batch_requested == Some(false) {
            return None;
        }
        while self.batch.len() < length
            && let Some(data) = self.pop_block()
        {
            self.batch.push(data);
        }
        let is_due = self.batch.len() >= length
            || self.delivered_at.is_none_or(|time| now - time >= MAX_BATCH_DELAY)
            || self.fetches.iter().all(|fetch| fetch.needed.is_empty());
        (is_due && !self.batch.is_empty()).then(|| {
            self.delivered_at = Some(now);
            self.is_batch_requested = self.is_batch_requested.and(Some(false));
            std::mem::take(&mut self.batch)
        })
    }

    fn pop_block(&mut self) -> Option<DeliveredBlock> {
        let fetch = self.fetches.front_mut()?;
        let data = fetch.ready.remove(&fetch.cursor)?;
        fetch.cursor += 1;
        if fetch.cursor == fetch.extent.blocks.end {
            self.fetches.pop_front();
        }
        Some(data)
    }
}
