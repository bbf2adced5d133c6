//! The blocks that one consumer reads, in order, and those of them that have arrived early.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use heronfs_proto::{BLOCK_BYTES, BootTime, Capability, ChunkSize, Hash, SegmentId};
use serde::{Deserialize, Serialize};

use crate::block::{BlockId, DeliveredBlock, Origin};
use crate::block_set::BlockSet;
use crate::cache::BlockCache;

/// The consumer gets up to 1 MiB at a time, because each wake-up costs as much as a block.
const BATCH_BLOCKS: usize = 16;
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
    /// How many blocks, from the start of the stream, may be fetched.
    pub allowed_count: u64,
    admitted_count: u64,
    /// The blocks that are next in order and wait for their batch to fill.
    batch: Vec<DeliveredBlock>,
    delivered_at: Option<BootTime>,
}

impl Stream {
    pub fn new(is_long: bool) -> Self {
        Self { is_long, ..Self::default() }
    }

    /// An extent that continues the last one, at a chunk boundary in its segment, is merged into it.
    pub fn push_extent(&mut self, extent: Extent, chunk_size: ChunkSize) {
        let start = extent.blocks.start;
        if let Some(Fetch { extent: last, .. }) = self.fetches.back_mut()
            && (last.segment_id, last.blob_length) == (extent.segment_id, extent.blob_length)
            && last.blocks.end == start
            && start.is_multiple_of(chunk_size.block_count())
        {
            last.blocks.end = extent.blocks.end;
            return last.chunk_hashes.extend(extent.chunk_hashes);
        }
        let (needed, ready) = Default::default();
        self.fetches.push_back(Fetch { extent, cursor: start, limit: start, needed, ready });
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
    pub fn accept_block(&mut self, block_id: BlockId, delivered: &DeliveredBlock) {
        for fetch in &mut self.fetches {
            if fetch.contains_block(block_id) && fetch.needed.contains(block_id.index) {
                fetch.needed.remove(block_id.index);
                fetch.ready.insert(block_id.index, delivered.clone());
            }
        }
    }

    /// Returns the next blocks in order, once they are worth waking the consumer for: a full batch,
    /// the first or the last blocks, or those that have waited long enough.
    pub fn poll_batch(&mut self, now: BootTime) -> Option<Vec<DeliveredBlock>> {
        while self.batch.len() < BATCH_BLOCKS
            && let Some(data) = self.pop_block()
        {
            self.batch.push(data);
        }
        let is_due = self.batch.len() == BATCH_BLOCKS
            || self.delivered_at.is_none_or(|time| now - time >= MAX_BATCH_DELAY)
            || self.fetches.iter().all(|fetch| fetch.needed.is_empty());
        (is_due && !self.batch.is_empty()).then(|| {
            self.delivered_at = Some(now);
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
