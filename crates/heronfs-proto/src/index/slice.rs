//! The layout of a file: which bytes of which blobs it consists of, and where those are stored.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::OnceLock;

use serde::{Deserialize, Serialize};

use super::{BlobExtent, Entry, EntryKind};
use crate::{CHUNKS_PER_SEGMENT, ChunkSize};

/// Consecutive bytes of one blob.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlobSlice {
    /// The index of the blob in [`Entry::blobs`].
    pub blob_index: usize,
    /// The offset of the first byte in the blob's content, or in its stored order if the slice is
    /// from [`Layout::iter_stored_slices`].
    pub offset: u64,
    /// The length in bytes; never 0.
    pub length: u64,
}

/// The slices whose concatenation is a file, each with its offset in the file.
#[derive(Clone, Debug)]
pub struct Layout {
    slices: Vec<(u64, BlobSlice)>,
    /// By blob index, each with the stored index of every chunk once one is needed.
    striped_blobs: BTreeMap<usize, (BlobExtent, OnceLock<Vec<u32>>)>,
}

impl Layout {
    /// Returns the layout of the file `entry`.
    pub fn from_entry(entry: &Entry) -> Self {
        let slices = match &entry.kind {
            EntryKind::SplicedFile { slices } => slices.clone(),
            _ => (entry.blobs.iter().enumerate())
                .map(|(blob_index, blob)| BlobSlice { blob_index, offset: 0, length: blob.length })
                .collect(),
        };
        Self::from_slices(slices, &entry.blobs)
    }

    /// Returns the layout of the concatenation of `slices` of `blobs`. A missing blob is unstriped.
    pub fn from_slices(slices: Vec<BlobSlice>, blobs: &[BlobExtent]) -> Self {
        let add_offset = |offset: &mut u64, slice: BlobSlice| {
            Some((std::mem::replace(offset, *offset + slice.length), slice))
        };
        let striped_blobs = (blobs.iter().enumerate())
            .filter(|(_, blob)| blob.striping.is_striped())
            .map(|(blob_index, blob)| (blob_index, (blob.clone(), OnceLock::new())))
            .collect();
        Self { slices: slices.into_iter().scan(0, add_offset).collect(), striped_blobs }
    }

    /// Returns the slices that make up `range` of the file, shortened to it, with their offsets.
    /// Use [`Self::iter_stored_slices`] to find their chunks or blocks.
    pub fn iter_slices(&self, range: Range<u64>) -> impl Iterator<Item = (u64, BlobSlice)> {
        let first =
            self.slices.partition_point(|(offset, slice)| offset + slice.length <= range.start);
        self.slices[first..].iter().map_while(move |&(file_offset, slice)| {
            let start = range.start.max(file_offset);
            let end = range.end.min(file_offset + slice.length);
            let offset = slice.offset + (start - file_offset);
            (start < end).then(|| (start, BlobSlice { offset, length: end - start, ..slice }))
        })
    }

    /// Like [`Self::iter_slices`], but each slice is within one segment and has its offset in the
    /// stored order of its blob. This is the only mapping from a file's bytes to chunks and segments.
    pub fn iter_stored_slices(
        &self,
        chunk_size: ChunkSize,
        mut range: Range<u64>,
    ) -> impl Iterator<Item = (u64, BlobSlice)> {
        std::iter::from_fn(move || {
            let (file_offset, slice) = self.iter_slices(range.clone()).next()?;
            let stored = self.find_stored_prefix(chunk_size, slice);
            range.start = file_offset + stored.length;
            Some((file_offset, stored))
        })
    }

    /// Returns the longest prefix of `slice` that one segment stores consecutively.
    fn find_stored_prefix(&self, chunk_size: ChunkSize, slice: BlobSlice) -> BlobSlice {
        let stored_indexes = self.striped_blobs.get(&slice.blob_index).map(|(blob, indexes)| {
            indexes.get_or_init(|| {
                blob.striping.list_stored_indexes(chunk_size.count_chunks(blob.length))
            })
        });
        let get_stored_index = |index: u32| stored_indexes.map_or(index, |it| it[index as usize]);
        let content_indexes = (slice.offset / chunk_size.bytes()) as u32
            ..chunk_size.count_chunks(slice.offset + slice.length);
        let first_index = get_stored_index(content_indexes.start);
        let segment_end = (first_index + 1).next_multiple_of(CHUNKS_PER_SEGMENT);
        let chunk_count = (content_indexes.map(get_stored_index).zip(first_index..segment_end))
            .take_while(|(index, expected_index)| index == expected_index)
            .count();
        let skipped_bytes = slice.offset % chunk_size.bytes();
        BlobSlice {
            offset: chunk_size.get_chunk_offset(first_index) + skipped_bytes,
            length: slice.length.min(chunk_count as u64 * chunk_size.bytes() - skipped_bytes),
            ..slice
        }
    }
}

impl BlobSlice {
    /// Returns the offsets of its bytes.
    pub fn get_byte_range(&self) -> Range<u64> {
        self.offset..self.offset + self.length
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::index::Striping;
    use crate::{BlobId, VolumeId};

    const CHUNK_BYTES: u64 = 64 << 10;

    fn list_stored_ranges(striping: Striping, range: Range<u64>) -> Vec<Range<u64>> {
        let blob_id = BlobId { volume_id: VolumeId(1), epoch: 0, sequence: 0 };
        let length = 66 * CHUNK_BYTES + 5;
        let slices = vec![BlobSlice { blob_index: 0, offset: 0, length }];
        let layout = Layout::from_slices(
            slices,
            &[BlobExtent { striping, ..BlobExtent::new(blob_id, length) }],
        );
        let slices = layout.iter_stored_slices(ChunkSize::MIN, range);
        slices.map(|(_, slice)| slice.get_byte_range()).collect()
    }

    #[test]
    fn stored_slices_end_with_their_segment() {
        let expected = [7..64 * CHUNK_BYTES, 64 * CHUNK_BYTES..66 * CHUNK_BYTES + 5];
        assert_eq!(list_stored_ranges(Striping::default(), 7..u64::MAX), expected);
    }

    #[test]
    fn stored_slices_of_a_striped_blob_alternate_between_its_segments() {
        let mut expected = [1..2, 65..66, 2..64, 66..66]
            .map(|chunks| chunks.start * CHUNK_BYTES..chunks.end * CHUNK_BYTES);
        (expected[0].start, expected[3].end) = (expected[0].start + 7, expected[3].end + 5);
        let range = 2 * CHUNK_BYTES + 7..u64::MAX;
        assert_eq!(list_stored_ranges(Striping::from_chunk_count(67), range), expected);
    }
}
