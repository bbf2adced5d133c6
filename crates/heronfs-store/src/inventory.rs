//! The length of each stored chunk, in little memory: all but the last chunk of a blob are full.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};

use heronfs_proto::{ChunkBitmap, ChunkId, SegmentId};

#[derive(Debug)]
pub(crate) struct Inventory {
    full_length: u32,
    /// The chunks that have `full_length`, except in packs, whose IDs have another order. No bitmap is 0.
    full_chunks: BTreeMap<SegmentId, ChunkBitmap>,
    /// The lengths of the other chunks.
    other_lengths: BTreeMap<ChunkId, u32>,
    chunk_count: u64,
}

impl Inventory {
    pub fn new(full_length: u32) -> Self {
        let (full_chunks, other_lengths) = Default::default();
        Self { full_length, full_chunks, other_lengths, chunk_count: 0 }
    }

    pub fn count_chunks(&self) -> u64 {
        self.chunk_count
    }

    pub fn get_length(&self, chunk_id: ChunkId) -> Option<u32> {
        match self.full_chunks.get(&chunk_id.segment_id()) {
            Some(chunks) if chunks & chunk_id.bit() != 0 => Some(self.full_length),
            _ => self.other_lengths.get(&chunk_id).copied(),
        }
    }

    /// Returns the chunks of each segment.
    pub fn build_bitmaps(&self) -> BTreeMap<SegmentId, ChunkBitmap> {
        let mut bitmaps = self.full_chunks.clone();
        for chunk_id in self.other_lengths.keys() {
            *bitmaps.entry(chunk_id.segment_id()).or_default() |= chunk_id.bit();
        }
        bitmaps
    }

    /// Returns the first `max_count` chunks after `cursor`, in increasing order.
    pub fn list_chunks_after(&self, cursor: Option<ChunkId>, max_count: usize) -> Vec<ChunkId> {
        let first_segment = cursor.map_or(Unbounded, |chunk_id| Included(chunk_id.segment_id()));
        let full_ids = (self.full_chunks.range((first_segment, Unbounded)))
            .flat_map(|(segment_id, &chunks)| segment_id.list_chunks(chunks))
            .filter(|&chunk_id| Some(chunk_id) > cursor);
        let others = self.other_lengths.range((cursor.map_or(Unbounded, Excluded), Unbounded));
        let other_ids = others.map(|(&chunk_id, _)| chunk_id);
        let mut chunk_ids =
            Vec::from_iter(full_ids.take(max_count).chain(other_ids.take(max_count)));
        chunk_ids.sort();
        chunk_ids.truncate(max_count);
        chunk_ids
    }

    /// Returns the last chunk before `cursor`, or the last of all without one.
    pub fn find_chunk_before(&self, cursor: Option<ChunkId>) -> Option<ChunkId> {
        let last_segment = cursor.map_or(Unbounded, |chunk_id| Included(chunk_id.segment_id()));
        let is_before = |chunk_id: &ChunkId| cursor.is_none_or(|cursor| *chunk_id < cursor);
        let full_id = (self.full_chunks.range((Unbounded, last_segment)).rev()).find_map(
            |(segment_id, &chunks)| segment_id.list_chunks(chunks).filter(is_before).last(),
        );
        let mut others = self.other_lengths.range((Unbounded, cursor.map_or(Unbounded, Excluded)));
        full_id.max(others.next_back().map(|(&chunk_id, _)| chunk_id))
    }

    /// Adds or replaces a chunk, and returns its previous length.
    pub fn insert_chunk(&mut self, chunk_id: ChunkId, length: u32) -> Option<u32> {
        let previous_length = self.remove_chunk(chunk_id);
        if length == self.full_length && !chunk_id.blob_id.is_packed() {
            *self.full_chunks.entry(chunk_id.segment_id()).or_default() |= chunk_id.bit();
        } else {
            self.other_lengths.insert(chunk_id, length);
        }
        self.chunk_count += 1;
        previous_length
    }

    /// Removes a chunk, and returns its length if it was present.
    pub fn remove_chunk(&mut self, chunk_id: ChunkId) -> Option<u32> {
        let (length, segment_id) = (self.get_length(chunk_id)?, chunk_id.segment_id());
        self.chunk_count -= 1;
        self.other_lengths.remove(&chunk_id);
        if let Some(chunks) = self.full_chunks.get_mut(&segment_id) {
            *chunks &= !chunk_id.bit();
            if *chunks == 0 {
                self.full_chunks.remove(&segment_id);
            }
        }
        Some(length)
    }
}

#[cfg(test)]
mod tests {
    use heronfs_proto::{BlobId, VolumeId};
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn inventory_matches_a_map_of_lengths(
            operations in proptest::collection::vec((62..66u32, proptest::option::of(1..=3u32)), 0..40),
        ) {
            let blob_id = BlobId { volume_id: VolumeId(0), epoch: 0, sequence: 0 };
            let (mut inventory, mut expected) = (Inventory::new(3), BTreeMap::new());
            for (index, length) in operations {
                let chunk_id = ChunkId { blob_id, index };
                let (previous, expected_previous) = match length {
                    Some(it) => (inventory.insert_chunk(chunk_id, it), expected.insert(chunk_id, it)),
                    None => (inventory.remove_chunk(chunk_id), expected.remove(&chunk_id)),
                };
                prop_assert_eq!(previous, expected_previous);
                prop_assert_eq!(inventory.get_length(chunk_id), length);
                prop_assert_eq!(inventory.count_chunks(), expected.len() as u64);
                let bitmaps = inventory.build_bitmaps();
                prop_assert!(bitmaps.values().all(|&chunks| chunks != 0));
                let chunk_ids = bitmaps.into_iter().flat_map(|(id, chunks)| id.list_chunks(chunks));
                prop_assert!(chunk_ids.eq(expected.keys().copied()));
                let following_ids = expected.keys().copied().filter(|&id| id > chunk_id).take(2);
                prop_assert!(following_ids.eq(inventory.list_chunks_after(Some(chunk_id), 2)));
                let previous_id = expected.keys().copied().rfind(|&id| id < chunk_id);
                prop_assert_eq!(inventory.find_chunk_before(Some(chunk_id)), previous_id);
                prop_assert_eq!(inventory.find_chunk_before(None), expected.keys().copied().max());
            }
        }
    }
}
