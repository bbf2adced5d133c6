//! Which blocks the cache has, and which chunks it evicts. This does no I/O.

use std::collections::BTreeSet;
use std::ops::Range;

use heronfs_proto::{BLOCK_BYTES, BlobId, ChunkId, ChunkSize};
use quick_cache::{DefaultHashBuilder, Lifecycle, OptionsBuilder, Weighter};

use super::store::get_record_offset;
use crate::record::HEADER_BYTES;

/// The share of the capacity that a single pass cannot evict. The rest holds new chunks until they
/// are read again.
const HOT_FRACTION: f64 = 0.7;
/// A small chunk is charged the capacity divided by this, which bounds the memory of the entries.
const MAX_SMALL_CHUNK_COUNT: u64 = 16_384;
const MAX_SMALL_CHUNK_WEIGHT: u64 = 4 << 20;
/// The assumed allocation unit of the file system.
const ALLOCATION_UNIT_BYTES: u64 = 4096;
/// The blocks of a chunk of [`ChunkSize::MAX`].
const MAX_LEAF_COUNT: u32 = 256;

/// One bit for each block of a chunk.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct LeafSet([u64; (MAX_LEAF_COUNT / u64::BITS) as usize]);

impl LeafSet {
    pub fn contains(&self, leaf_index: u32) -> bool {
        self.0[(leaf_index / u64::BITS) as usize] >> (leaf_index % u64::BITS) & 1 == 1
    }

    fn insert(&mut self, leaf_index: u32) {
        self.0[(leaf_index / u64::BITS) as usize] |= 1 << (leaf_index % u64::BITS);
    }

    fn count_leaves(&self) -> u32 {
        self.0.iter().map(|word| word.count_ones()).sum()
    }
}

#[derive(Clone, Copy, Default)]
struct Entry {
    leaves: LeafSet,
    data_bytes: u32,
    /// The blocks that were read since the chunk last counted as reused.
    hit_count: u32,
}

#[derive(Clone, Copy)]
struct Policy {
    min_weight: u64,
}

impl Weighter<ChunkId, Entry> for Policy {
    fn weight(&self, _: &ChunkId, entry: &Entry) -> u64 {
        let file_bytes = entry.data_bytes + entry.leaves.count_leaves() * HEADER_BYTES as u32;
        u64::from(file_bytes).next_multiple_of(ALLOCATION_UNIT_BYTES).max(self.min_weight)
    }
}

/// Collects the evicted chunks. `set_capacity` offers no other way to learn them.
#[derive(Clone)]
struct EvictionLog(std::sync::mpsc::Sender<ChunkId>);

impl Lifecycle<ChunkId, Entry> for EvictionLog {
    type RequestState = ();

    fn on_evict(&self, _: &mut (), chunk_id: ChunkId, _: Entry) {
        let _ = self.0.send(chunk_id);
    }
}

pub(super) struct Inventory {
    entries: quick_cache::unsync::Cache<ChunkId, Entry, Policy, DefaultHashBuilder, EvictionLog>,
    evicted_ids: std::sync::mpsc::Receiver<ChunkId>,
}

impl Inventory {
    pub fn new(capacity_bytes: u64) -> Self {
        let mut options = OptionsBuilder::new();
        options.weight_capacity(capacity_bytes).hot_allocation(HOT_FRACTION);
        let options = options.build().expect("the capacity is set");
        let min_weight = (capacity_bytes / MAX_SMALL_CHUNK_COUNT).min(MAX_SMALL_CHUNK_WEIGHT);
        let (sender, evicted_ids) = std::sync::mpsc::channel();
        let entries = quick_cache::unsync::Cache::with_options(
            options,
            Policy { min_weight },
            Default::default(),
            EvictionLog(sender),
        );
        Self { entries, evicted_ids }
    }

    pub fn contains_chunk(&self, chunk_id: ChunkId) -> bool {
        self.entries.contains_key(&chunk_id)
    }

    pub fn get_leaves(&self, chunk_id: ChunkId) -> LeafSet {
        self.entries.peek(&chunk_id).map(|entry| entry.leaves).unwrap_or_default()
    }

    /// Returns the bitmap of the cached blocks of a blob from 64 times `word_index` on.
    pub fn get_word(&self, blob_id: BlobId, word_index: u32, chunk_size: ChunkSize) -> u64 {
        let block_count = chunk_size.block_count();
        let Some(first_index) = word_index.checked_mul(u64::BITS) else { return 0 };
        (0..u64::BITS).step_by(block_count as usize).fold(0, |word, bit| {
            let index = first_index + bit;
            let leaves = self.get_leaves(ChunkId { blob_id, index: index / block_count });
            word | leaves.0[(index % block_count / u64::BITS) as usize] << bit
        })
    }

    /// Returns the bytes of the chunk's file for each sequence of consecutive records, in order.
    pub fn list_runs(&self, chunk_id: ChunkId) -> Vec<Range<u64>> {
        let Some(Entry { leaves, data_bytes, .. }) = self.entries.peek(&chunk_id) else {
            return Vec::new();
        };
        let indexes: Vec<_> = (0..MAX_LEAF_COUNT).filter(|&index| leaves.contains(index)).collect();
        let mut ranges: Vec<_> = (indexes.chunk_by(|left, right| left + 1 == *right))
            .map(|run| get_record_offset(run[0])..get_record_offset(run[0] + run.len() as u32))
            .collect();
        // Only the last block of a blob is short.
        if let Some(last) = ranges.last_mut() {
            last.end -= u64::from(leaves.count_leaves() * BLOCK_BYTES as u32 - data_bytes);
        }
        ranges
    }

    /// Adds `leaves`, which are new and have `data_bytes` in total.
    pub fn insert_leaves(&mut self, chunk_id: ChunkId, leaves: Range<u32>, data_bytes: u32) {
        let previous = self.entries.peek(&chunk_id).copied();
        let mut entry = previous.unwrap_or_default();
        leaves.for_each(|leaf_index| entry.leaves.insert(leaf_index));
        entry.data_bytes += data_bytes;
        match previous {
            // A soft replacement does not count as a use.
            Some(_) => drop(self.entries.replace(chunk_id, entry, true)),
            None => self.entries.insert(chunk_id, entry),
        }
    }

    /// Records a read of `block_count` cached blocks. A chunk counts as reused only when as many
    /// were read as it has, because the reads of a single pass overlap at their ends.
    pub fn record_hit(&mut self, chunk_id: ChunkId, block_count: u32) {
        let Some(mut entry) = self.entries.peek_mut(&chunk_id) else { return };
        entry.hit_count += block_count;
        if entry.hit_count >= entry.leaves.count_leaves() {
            entry.hit_count = 0;
            drop(entry);
            self.entries.get(&chunk_id);
        }
    }

    /// Returns the length of the blocks that the chunk had.
    pub fn remove_chunk(&mut self, chunk_id: ChunkId) -> u64 {
        self.entries.remove(&chunk_id).map_or(0, |(_, entry)| entry.data_bytes.into())
    }

    /// Returns each chunk with the length of its cached blocks.
    pub fn iter_chunks(&self) -> impl Iterator<Item = (ChunkId, u64)> {
        self.entries.iter().map(|(&chunk_id, entry)| (chunk_id, entry.data_bytes.into()))
    }

    /// Returns the part of the capacity that the chunks are charged.
    pub fn get_charged_bytes(&self) -> u64 {
        self.entries.weight()
    }

    pub fn get_capacity(&self) -> u64 {
        self.entries.capacity()
    }

    pub fn set_capacity(&mut self, capacity_bytes: u64) {
        // The library derives the hot fraction from the previous capacity, and loses it near 0.
        self.entries.set_capacity(capacity_bytes.max(ALLOCATION_UNIT_BYTES));
    }

    /// Returns the chunks that were evicted since the previous call.
    pub fn take_evicted_chunks(&mut self) -> BTreeSet<ChunkId> {
        // The library also reports the previous value of a replaced entry.
        self.evicted_ids.try_iter().filter(|&chunk_id| !self.contains_chunk(chunk_id)).collect()
    }
}

#[cfg(test)]
mod tests {
    use heronfs_proto::{BlobId, VolumeId};

    use super::*;
    use crate::record::RECORD_BYTES;

    const CHUNK_WEIGHT: u64 = 64 * RECORD_BYTES as u64;

    /// Reads `indexes` in four overlapping parts each, and returns the number of cached chunks.
    fn read_chunks(inventory: &mut Inventory, indexes: Range<u32>) -> usize {
        let blob_id = BlobId { volume_id: VolumeId(1), epoch: 0, sequence: 0 };
        let read_chunk = |&index: &u32| {
            let chunk_id = ChunkId { blob_id, index };
            let is_cached = inventory.get_leaves(chunk_id).count_leaves() == 64;
            for start in (0..64).step_by(16) {
                if !inventory.get_leaves(chunk_id).contains(start) {
                    inventory.insert_leaves(chunk_id, start..start + 16, 1 << 20);
                }
                inventory.record_hit(chunk_id, if is_cached { 16 } else { 1 });
            }
            is_cached
        };
        indexes.filter(read_chunk).count()
    }

    #[test]
    fn single_pass_does_not_evict_chunks_that_were_reused() {
        let mut inventory = Inventory::new(100 * CHUNK_WEIGHT);
        read_chunks(&mut inventory, 1000..2000);
        assert_eq!([0..20, 0..20].map(|pass| read_chunks(&mut inventory, pass)), [0, 20]);
        read_chunks(&mut inventory, 2000..3000);
        assert_eq!(read_chunks(&mut inventory, 0..20), 20);
    }

    #[test]
    fn bitmaps_and_runs_follow_the_chunk_size_and_a_short_last_block() {
        let blob_id = BlobId { volume_id: VolumeId(1), epoch: 0, sequence: 0 };
        let (mut inventory, chunk_id) = (Inventory::new(1 << 30), ChunkId { blob_id, index: 1 });
        inventory.insert_leaves(chunk_id, 0..2, 2 * BLOCK_BYTES as u32);
        inventory.insert_leaves(chunk_id, 3..4, 10);
        let get_word =
            |index, bytes: u64| inventory.get_word(blob_id, index, bytes.try_into().unwrap());
        assert_eq!(
            [get_word(0, 256 << 10), get_word(1, 4 << 20), get_word(4, 16 << 20)],
            [0xb0, 0xb, 0xb]
        );
        let [second, fourth] = [2, 3].map(get_record_offset);
        let runs = inventory.list_runs(chunk_id);
        assert_eq!(runs, [0..second, fourth..fourth + HEADER_BYTES as u64 + 10]);
    }

    #[test]
    fn lower_capacity_reports_each_evicted_chunk() {
        let mut inventory = Inventory::new(100 * CHUNK_WEIGHT);
        read_chunks(&mut inventory, 0..50);
        inventory.set_capacity(10 * CHUNK_WEIGHT);
        assert_eq!(
            (inventory.take_evicted_chunks().len(), inventory.iter_chunks().count()),
            (40, 10)
        );
        inventory.set_capacity(0);
        assert_eq!(inventory.take_evicted_chunks().len(), 10);
    }
}
