//! Counts the copies of chunks. The caller decides which disks and which copies count.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use heronfs_proto::{CHUNKS_PER_SEGMENT, ChunkBitmap, ChunkId, MAX_COPIES, MIN_COPIES, SegmentId};

/// Every chunk has one of these counts after churn has stopped.
pub const SETTLED_COPY_COUNTS: RangeInclusive<usize> = MIN_COPIES as usize..=MAX_COPIES as usize;

/// The number of chunks that have each copy count.
pub type CopyHistogram = BTreeMap<usize, u64>;

/// Returns the copy count of each chunk of a segment, from the bitmap of each of its holders.
pub fn count_segment_copies(
    bitmaps: impl IntoIterator<Item = ChunkBitmap>,
) -> [u8; CHUNKS_PER_SEGMENT as usize] {
    let mut counts = [0_u8; CHUNKS_PER_SEGMENT as usize];
    for bitmap in bitmaps {
        for (count, bit) in counts.iter_mut().zip(0..) {
            *count = count.saturating_add((bitmap >> bit & 1) as u8);
        }
    }
    counts
}

/// The chunks that each of a set of numbered peers stores.
#[derive(Clone, Debug, Default)]
pub struct CopyTable(BTreeMap<SegmentId, BTreeMap<usize, ChunkBitmap>>);

impl CopyTable {
    /// Records that the peer at `peer_index` stores `chunks` of `segment_id`.
    pub fn add_copies(&mut self, peer_index: usize, segment_id: SegmentId, chunks: ChunkBitmap) {
        *self.0.entry(segment_id).or_default().entry(peer_index).or_default() |= chunks;
    }

    /// Returns the chunks that have at least one copy.
    pub fn list_chunks(&self) -> impl Iterator<Item = ChunkId> {
        self.0.iter().flat_map(|(segment_id, bitmaps)| {
            segment_id.list_chunks(bitmaps.values().fold(0, |union, bitmap| union | bitmap))
        })
    }

    /// Returns the indexes of the peers that store `chunk_id`.
    pub fn list_holders(&self, chunk_id: ChunkId) -> BTreeSet<usize> {
        let bitmaps = self.0.get(&chunk_id.segment_id()).into_iter().flatten();
        bitmaps
            .filter(|(_, bitmap)| *bitmap & chunk_id.bit() != 0)
            .map(|(index, _)| *index)
            .collect()
    }

    /// Returns the number of peers that store `chunk_id`.
    pub fn count_copies(&self, chunk_id: ChunkId) -> usize {
        let bitmaps = self.0.get(&chunk_id.segment_id()).into_iter().flat_map(BTreeMap::values);
        count_segment_copies(bitmaps.copied())[chunk_id.bit().trailing_zeros() as usize].into()
    }

    /// Returns the histogram of `chunk_ids`, including those without a copy.
    pub fn build_histogram(&self, chunk_ids: impl IntoIterator<Item = ChunkId>) -> CopyHistogram {
        let mut histogram = CopyHistogram::new();
        for chunk_id in chunk_ids {
            *histogram.entry(self.count_copies(chunk_id)).or_default() += 1;
        }
        histogram
    }
}
