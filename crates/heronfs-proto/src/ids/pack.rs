//! Packs: segments whose chunks belong to different small blobs.
//!
//! A segment costs each swarm member memory and gossip, and a writer a lookup and new connections. The
//! index therefore allocates the blobs of small files in aligned groups of [`CHUNKS_PER_SEGMENT`], and
//! marks their IDs. The index commits only one chunk of each, which is in segment 0 of the group's first
//! blob. Any chunk `k` that a writer stores beyond that is in segment `k`, until it is reclaimed.
//! Everything else about such a blob is ordinary: its chunk file, hashes, capabilities and death.

use crate::{BlobId, CHUNKS_PER_SEGMENT, ChunkBitmap, ChunkId, SegmentId};

impl BlobId {
    /// The number of blobs in a pack.
    pub const COUNT_PER_PACK: u64 = CHUNKS_PER_SEGMENT as u64;
    /// This bit of `sequence` marks a packed blob. No index counts that far.
    pub const PACK_MARK: u64 = 1 << 63;

    /// Returns whether the blob shares its segment with others. From feature level 3.
    pub fn is_packed(self) -> bool {
        self.sequence & Self::PACK_MARK != 0
    }

    /// Returns the ID without the mark of a packed blob, which is how the index has counted it.
    pub fn remove_pack_mark(self) -> Self {
        Self { sequence: self.sequence & !Self::PACK_MARK, ..self }
    }

    /// Returns the index of a packed blob in its pack.
    pub(super) fn get_pack_index(self) -> u32 {
        (self.sequence % Self::COUNT_PER_PACK) as u32
    }

    /// Returns the blob at `index` of the pack of this blob.
    pub(super) fn get_pack_member(self, index: u32) -> Self {
        Self {
            sequence: self.sequence - u64::from(self.get_pack_index()) + u64::from(index),
            ..self
        }
    }
}

impl ChunkId {
    /// Returns the [part](SegmentId::list_parts) that contains the chunk, in which its bit is its index
    /// modulo [`CHUNKS_PER_SEGMENT`]. A read works on parts, so it needs to know nothing of packs.
    pub fn get_part_id(self) -> SegmentId {
        SegmentId { blob_id: self.blob_id, index: self.index / CHUNKS_PER_SEGMENT }
    }
}

impl SegmentId {
    /// Returns one *part* for each blob that has chunks among `chunks`: the ID under which the index
    /// and a read know that blob's share of the segment. An ordinary segment is its own only part.
    pub fn list_parts(self, chunks: ChunkBitmap) -> impl Iterator<Item = Self> {
        let chunks = if self.blob_id.is_packed() { chunks } else { 1 };
        self.list_chunks(chunks).map(move |chunk_id| Self { blob_id: chunk_id.blob_id, ..self })
    }

    /// Returns the segment of which this is a [part](Self::list_parts), and the bits of the part.
    pub fn locate_part(self) -> (Self, ChunkBitmap) {
        if !self.blob_id.is_packed() {
            return (self, ChunkBitmap::MAX);
        }
        let chunk_id = ChunkId { blob_id: self.blob_id, index: self.index };
        (chunk_id.segment_id(), chunk_id.bit())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::VolumeId;

    proptest! {
        #[test]
        fn chunk_is_found_from_its_segment_and_from_its_part(
            is_packed: bool,
            number in 0..200u64,
            index in 0..200u32,
        ) {
            let sequence = number | if is_packed { BlobId::PACK_MARK } else { 0 };
            let chunk_id = ChunkId { blob_id: BlobId { volume_id: VolumeId(1), epoch: 0, sequence }, index };
            let segment_id = chunk_id.segment_id();
            prop_assert!(segment_id.list_chunks(chunk_id.bit()).eq([chunk_id]));
            prop_assert!(segment_id.list_chunks(ChunkBitmap::MAX).all(|it| it.segment_id() == segment_id));
            let parts = Vec::from_iter(segment_id.list_parts(chunk_id.bit()));
            prop_assert_eq!(parts.len(), 1);
            prop_assert_eq!(parts[0].blob_id, chunk_id.blob_id);
            prop_assert!(is_packed && index > 0 || parts[0] == chunk_id.get_part_id());
            let expected_chunks = if is_packed { chunk_id.bit() } else { ChunkBitmap::MAX };
            prop_assert_eq!(parts[0].locate_part(), (segment_id, expected_chunks));
        }
    }
}
