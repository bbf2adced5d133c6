//! The most recently verified blocks, for other readers and for repeated reads.
//!
//! Blobs are immutable, so an entry is never stale. Whether its blob may still be read is decided
//! by the lease of the file that names it.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use heronfs_proto::{BLOCK_BYTES, BlobId, BootTime};

use crate::block::{Block, BlockId};
use crate::block_set::BlockSet;

/// Leaves room for buffers and code below the client's limit of 256 MiB.
const CAPACITY_BYTES: usize = 144 << 20;
/// Blocks that nobody will read again give way to new ones at this size, because reusing their
/// buffers costs less than the page faults of fresh memory.
const REDUCED_CAPACITY_BYTES: usize = 16 << 20;
/// A subscriber counts for this long after its last bitmap, because the next often follows it.
const SUBSCRIBER_TIMEOUT: Duration = Duration::from_secs(6);
/// The proof and the map entries of a block.
const ENTRY_OVERHEAD_BYTES: usize = 512;

#[derive(Debug, Default)]
struct CachedBlob {
    blocks: BTreeMap<u32, Block>,
    indexes: BlockSet,
}

/// Evicts in order of insertion, which for a sequential read is the order of the blob.
#[derive(Debug, Default)]
pub(crate) struct BlockCache {
    blobs: BTreeMap<BlobId, CachedBlob>,
    insertion_order: VecDeque<BlockId>,
    used_bytes: usize,
    is_reduced: bool,
    extra_bytes: usize,
    shared_until: BootTime,
}

impl BlockCache {
    pub fn set_reduced(&mut self, is_reduced: bool) {
        self.is_reduced = is_reduced;
    }

    /// Records that another reader subscribes to `blob_id`. It counts only if blocks of that are here.
    pub fn record_subscriber(&mut self, now: BootTime, blob_id: BlobId) {
        if self.blobs.contains_key(&blob_id) {
            self.shared_until = now + SUBSCRIBER_TIMEOUT;
        }
    }

    /// Returns whether past blocks are worth more than the usual capacity.
    pub fn has_subscriber(&self, now: BootTime) -> bool {
        now < self.shared_until
    }

    /// Adds `block_count` blocks to the capacity, instead of the previous ones.
    pub fn set_extra_capacity(&mut self, block_count: u64) {
        self.extra_bytes = block_count as usize * BLOCK_BYTES;
        self.evict_excess_blocks();
    }

    pub fn clear(&mut self) {
        *self = Self { is_reduced: self.is_reduced, ..Self::default() };
    }

    pub fn remove_blobs(&mut self, is_removed: impl Fn(BlobId) -> bool) {
        self.insertion_order.retain(|block_id| !is_removed(block_id.blob_id));
        let removed = self.blobs.extract_if(.., |&blob_id, _| is_removed(blob_id));
        for block in removed.flat_map(|(_, blob)| blob.blocks.into_values()) {
            self.used_bytes -= block.data.len() + ENTRY_OVERHEAD_BYTES;
        }
    }

    pub fn get_block(&self, block_id: BlockId) -> Option<&Block> {
        self.blobs.get(&block_id.blob_id)?.blocks.get(&block_id.index)
    }

    pub fn contains_block(&self, block_id: BlockId) -> bool {
        self.get_indexes(block_id.blob_id).is_some_and(|it| it.contains(block_id.index))
    }

    pub fn iter_blocks(
        &self,
        blob_id: BlobId,
        indexes: Range<u32>,
    ) -> impl Iterator<Item = (u32, &Block)> {
        let blocks = self.blobs.get(&blob_id).map(|blob| blob.blocks.range(indexes));
        blocks.into_iter().flatten().map(|(&index, block)| (index, block))
    }

    pub fn get_indexes(&self, blob_id: BlobId) -> Option<&BlockSet> {
        self.blobs.get(&blob_id).map(|blob| &blob.indexes)
    }

    pub fn insert_block(&mut self, block_id: BlockId, block: Block) {
        let blob = self.blobs.entry(block_id.blob_id).or_default();
        if blob.indexes.contains(block_id.index) {
            return;
        }
        self.used_bytes += block.data.len() + ENTRY_OVERHEAD_BYTES;
        blob.indexes.insert(block_id.index);
        blob.blocks.insert(block_id.index, block);
        self.insertion_order.push_back(block_id);
        self.evict_excess_blocks();
    }

    fn evict_excess_blocks(&mut self) {
        let capacity = if self.is_reduced { REDUCED_CAPACITY_BYTES } else { CAPACITY_BYTES };
        while self.used_bytes > capacity + self.extra_bytes {
            self.evict_oldest_block();
        }
    }

    fn evict_oldest_block(&mut self) {
        let BlockId { blob_id, index } = self.insertion_order.pop_front().expect("bytes are used");
        let blob = self.blobs.get_mut(&blob_id).expect("a listed block is stored");
        let block = blob.blocks.remove(&index).expect("a listed block is stored");
        blob.indexes.remove(index);
        self.used_bytes -= block.data.len() + ENTRY_OVERHEAD_BYTES;
        if blob.blocks.is_empty() {
            self.blobs.remove(&blob_id);
        }
    }
}
