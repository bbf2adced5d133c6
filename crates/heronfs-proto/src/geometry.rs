//! The sizes of blocks, chunks and segments, and the copy counts of a cluster.

use serde::{Deserialize, Serialize};

/// The unit of verification and of block exchange.
pub const BLOCK_BYTES: usize = 64 << 10;
/// The number of bits in a [`crate::ChunkBitmap`].
pub const CHUNKS_PER_SEGMENT: u32 = 64;
/// The largest blob has this many chunks: 1 TiB at the default chunk size.
pub const MAX_CHUNKS_PER_BLOB: u32 = 1 << 18;
/// A write is acknowledged at this many copies, and repair starts below it.
pub const MIN_COPIES: u8 = 3;
/// Copies above this count are dropped.
pub const MAX_COPIES: u8 = 6;

/// A power of two from 64 KiB to 16 MiB, fixed for each cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "u64", into = "u64")]
pub struct ChunkSize(u32);

/// The value is not a valid [`ChunkSize`].
#[derive(Debug, thiserror::Error)]
#[error("chunk size is {0} bytes, expected a power of two from 64 KiB to 16 MiB")]
pub struct InvalidChunkSize(u64);

impl ChunkSize {
    /// 4 MiB.
    pub const DEFAULT: Self = Self(4 << 20);
    /// One block.
    pub const MIN: Self = Self(BLOCK_BYTES as u32);
    /// 16 MiB.
    pub const MAX: Self = Self(16 << 20);

    /// Returns the length of a full chunk.
    pub fn bytes(self) -> u64 {
        u64::from(self.0)
    }

    /// Returns the number of blocks in a full chunk.
    pub fn block_count(self) -> u32 {
        self.0 / BLOCK_BYTES as u32
    }

    /// Returns the number of chunks in a blob of `blob_bytes`. An empty blob has none.
    pub fn count_chunks(self, blob_bytes: u64) -> u32 {
        u32::try_from(blob_bytes.div_ceil(self.bytes())).unwrap_or(u32::MAX)
    }

    /// Returns the offset in its blob of the chunk at `chunk_index`.
    pub fn get_chunk_offset(self, chunk_index: u32) -> u64 {
        u64::from(chunk_index) * self.bytes()
    }
}

impl TryFrom<u64> for ChunkSize {
    type Error = InvalidChunkSize;

    fn try_from(bytes: u64) -> Result<Self, Self::Error> {
        let is_valid =
            bytes.is_power_of_two() && (Self::MIN.bytes()..=Self::MAX.bytes()).contains(&bytes);
        if is_valid { Ok(Self(bytes as u32)) } else { Err(InvalidChunkSize(bytes)) }
    }
}

impl From<ChunkSize> for u64 {
    fn from(chunk_size: ChunkSize) -> Self {
        chunk_size.bytes()
    }
}

/// The parameters that `init` fixes. Every credential of the cluster carries them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterParameters {
    /// The length of every chunk except the last of a blob.
    pub chunk_size: ChunkSize,
    /// The number of copies written, from [`MIN_COPIES`] to [`MAX_COPIES`].
    pub target_copies: u8,
}

impl Default for ClusterParameters {
    fn default() -> Self {
        Self { chunk_size: ChunkSize::DEFAULT, target_copies: MAX_COPIES }
    }
}
