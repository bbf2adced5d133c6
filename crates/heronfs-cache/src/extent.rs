//! Arithmetic on extents.

use std::ops::Range;

use heronfs_exchange::Extent;
use heronfs_proto::{BLOCK_BYTES, CHUNKS_PER_SEGMENT, ChunkId, ChunkSize, MAX_CHUNKS_PER_BLOB};

/// Returns whether the fields of an untrusted `extent` agree with each other.
pub(crate) fn is_valid_extent(extent: &Extent, chunk_size: ChunkSize) -> bool {
    let Extent { segment_id, blob_length, blocks, chunk_hashes, .. } = extent;
    let [first, last] =
        [blocks.start, blocks.end.saturating_sub(1)].map(|index| index / chunk_size.block_count());
    !blocks.is_empty()
        && chunk_size.count_chunks(*blob_length) <= MAX_CHUNKS_PER_BLOB
        && u64::from(blocks.end) <= blob_length.div_ceil(BLOCK_BYTES as u64)
        && [first, last].iter().all(|index| index / CHUNKS_PER_SEGMENT == segment_id.index)
        && chunk_hashes.len() == (first..=last).count()
}

/// Returns the part of `extent` that consists of `blocks`, which is not empty.
pub(crate) fn slice_extent(extent: &Extent, blocks: Range<u32>, chunk_size: ChunkSize) -> Extent {
    let hashes = get_hash_index(extent, blocks.start, chunk_size)
        ..=get_hash_index(extent, blocks.end - 1, chunk_size);
    let (chunk_hashes, capability) =
        (extent.chunk_hashes[hashes].to_vec(), extent.capability.clone());
    Extent { blocks, chunk_hashes, capability, ..*extent }
}

/// Returns the index in `extent.chunk_hashes` of the chunk that contains `block_index`.
pub(crate) fn get_hash_index(extent: &Extent, block_index: u32, chunk_size: ChunkSize) -> usize {
    let block_count = chunk_size.block_count();
    (block_index / block_count - extent.blocks.start / block_count) as usize
}

/// Returns the total length of `blocks` of the blob of `extent`.
pub(crate) fn count_data_bytes(extent: &Extent, blocks: &Range<u32>) -> usize {
    let get_offset = |index| (u64::from(index) * BLOCK_BYTES as u64).min(extent.blob_length);
    (get_offset(blocks.end) - get_offset(blocks.start)) as usize
}

/// Returns the chunk of an `extent` that is within one, and the indexes of its blocks there.
pub(crate) fn locate_leaves(extent: &Extent, chunk_size: ChunkSize) -> (ChunkId, Range<u32>) {
    let Range { start, end } = extent.blocks;
    let (index, first_leaf) = (start / chunk_size.block_count(), start % chunk_size.block_count());
    (ChunkId { blob_id: extent.segment_id.blob_id, index }, first_leaf..first_leaf + end - start)
}

#[cfg(test)]
mod tests {
    use heronfs_proto::{BlobId, Hash, SegmentId, VolumeId};

    use super::*;

    #[test]
    fn extent_is_invalid_if_any_field_contradicts_another() {
        let blob_id = BlobId { volume_id: VolumeId(1), epoch: 0, sequence: 0 };
        let is_valid = |segment_index, blob_length, blocks, hash_count| {
            let extent = Extent {
                segment_id: SegmentId { blob_id, index: segment_index },
                blob_length,
                blocks,
                chunk_hashes: vec![Hash([0; 32]); hash_count],
                capability: Default::default(),
            };
            is_valid_extent(&extent, ChunkSize::DEFAULT)
        };
        assert!(is_valid(0, 1 << 30, 63..65, 2));
        assert!(!is_valid(1, 1 << 30, 63..65, 2));
        assert!(!is_valid(0, 4 << 20, 63..65, 2));
        assert!(!is_valid(0, u64::MAX, 63..65, 2));
        assert!(!is_valid(0, 1 << 30, 63..65, 1));
        assert!(!is_valid(0, 1 << 30, 0..0, 1));
        assert!(!is_valid(0, 1 << 30, 4095..4097, 2));
    }
}
