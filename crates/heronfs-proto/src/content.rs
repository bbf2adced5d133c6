//! The comparison of copies by their chunk hashes.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{ChunkBitmap, ChunkId, Hash};

/// The hashes of some chunks of one segment.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SegmentHashes(BTreeMap<ChunkBitmap, Hash>);

/// Identifies the content of some chunks of one segment.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct SegmentDigest {
    /// The chunks.
    pub chunks: ChunkBitmap,
    /// The first 128 bits of the BLAKE3 hash of their hashes, in order.
    #[serde(with = "crate::codec::id_bytes")]
    pub value: u128,
}

impl SegmentHashes {
    /// Returns the chunks that have a hash.
    pub fn get_chunks(&self) -> ChunkBitmap {
        self.0.keys().sum()
    }

    /// Returns the hash of `chunk_id`, which is of this segment.
    pub fn get_hash(&self, chunk_id: ChunkId) -> Option<Hash> {
        self.0.get(&chunk_id.bit()).copied()
    }

    /// Adds the hashes of `other`, which is of the same segment.
    pub fn merge(&mut self, other: &Self) {
        self.0.extend(&other.0);
    }

    /// Removes the hashes of all chunks except `chunks`.
    pub fn retain_chunks(&mut self, chunks: ChunkBitmap) {
        self.0.retain(|bit, _| bit & chunks != 0);
    }

    /// Returns the digest of those of `chunks` that have a hash.
    pub fn compute_digest(&self, chunks: ChunkBitmap) -> SegmentDigest {
        let mut hasher = blake3::Hasher::new();
        for (_, hash) in self.0.iter().filter(|(bit, _)| *bit & chunks != 0) {
            hasher.update(&hash.0);
        }
        let bytes = *hasher.finalize().as_bytes().first_chunk().expect("a hash has 32 bytes");
        SegmentDigest { chunks: chunks & self.get_chunks(), value: u128::from_be_bytes(bytes) }
    }

    /// Returns whether `digest` is of the same content, or `None` if one of its chunks has no hash.
    pub fn compare_digest(&self, digest: SegmentDigest) -> Option<bool> {
        let own_digest = self.compute_digest(digest.chunks);
        (own_digest.chunks == digest.chunks).then_some(own_digest == digest)
    }

    /// Returns the chunks whose hash differs from that in `expected`, or is missing there.
    pub fn select_mismatches(&self, expected: &Self) -> ChunkBitmap {
        let mismatches = self.0.iter().filter(|(bit, hash)| expected.0.get(bit) != Some(hash));
        mismatches.map(|(bit, _)| bit).sum()
    }
}

impl Extend<(ChunkId, Hash)> for SegmentHashes {
    fn extend<T: IntoIterator<Item = (ChunkId, Hash)>>(&mut self, hashes: T) {
        self.0.extend(hashes.into_iter().map(|(chunk_id, hash)| (chunk_id.bit(), hash)));
    }
}

impl FromIterator<(ChunkId, Hash)> for SegmentHashes {
    fn from_iter<T: IntoIterator<Item = (ChunkId, Hash)>>(hashes: T) -> Self {
        let mut result = Self::default();
        result.extend(hashes);
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{BlobId, VolumeId};

    fn build_hashes(markers: &[(u32, u8)]) -> SegmentHashes {
        let blob_id = BlobId { volume_id: VolumeId(1), epoch: 0, sequence: 0 };
        let build = |&(index, marker)| (ChunkId { blob_id, index }, Hash([marker; 32]));
        markers.iter().map(build).collect()
    }

    #[test]
    fn digest_of_a_partial_copy_is_compared_with_the_same_chunks() {
        let expected = build_hashes(&[(0, 1), (1, 2), (63, 3)]);
        let compare = |markers| expected.compare_digest(build_hashes(markers).compute_digest(!0));
        assert_eq!(compare(&[(0, 1), (63, 3)]), Some(true));
        assert_eq!(compare(&[(0, 1), (63, 4)]), Some(false));
        assert_eq!(compare(&[(0, 2)]), Some(false));
        assert_eq!(compare(&[(0, 1), (2, 2)]), None);
    }

    #[test]
    fn chunk_beyond_the_expected_ones_is_a_mismatch() {
        let actual = build_hashes(&[(0, 1), (1, 9), (2, 3)]);
        assert_eq!(actual.select_mismatches(&build_hashes(&[(0, 1), (1, 2)])), 0b110);
    }
}
