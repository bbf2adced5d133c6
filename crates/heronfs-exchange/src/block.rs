//! A block with the proof that ties it to its chunk.

use std::net::SocketAddr;

use bytes::Bytes;
use heronfs_proto::read::BlockHeader;
use heronfs_proto::{BlobId, BootTime, ChunkId, ChunkSize, Hash};
use serde::{Deserialize, Serialize};

/// A block of a blob.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct BlockId {
    pub blob_id: BlobId,
    pub index: u32,
}

impl BlockId {
    pub fn get_chunk_id(self, chunk_size: ChunkSize) -> ChunkId {
        ChunkId { blob_id: self.blob_id, index: self.index / chunk_size.block_count() }
    }

    /// Returns the index of the block within its chunk.
    pub fn get_leaf_index(self, chunk_size: ChunkSize) -> u32 {
        self.index % chunk_size.block_count()
    }
}

/// Everything that a source sends for one block.
#[derive(Clone, Debug)]
pub struct Block {
    pub data: Bytes,
    pub leaf_count: u32,
    pub proof: Vec<Hash>,
}

/// Where a block came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Origin {
    /// This host had fetched it before.
    Cache,
    /// A holder of its chunk.
    Holder(SocketAddr),
    /// A sharing reader, or the cache of another host.
    Reader(SocketAddr),
}

/// A verified block of a stream.
#[derive(Clone, Debug)]
pub struct DeliveredBlock {
    pub block: Block,
    pub origin: Origin,
}

impl Block {
    pub fn into_frame(
        self,
        block_id: BlockId,
        requested_at: BootTime,
        now: BootTime,
        backlog: u32,
    ) -> (BlockHeader, Bytes) {
        let header = BlockHeader {
            blob_id: block_id.blob_id,
            block_index: block_id.index,
            length: self.data.len() as u32,
            leaf_count: self.leaf_count,
            proof: self.proof,
            sent_at_micros: to_wrapping_micros(now),
            requested_at_micros: to_wrapping_micros(requested_at),
            backlog,
        };
        (header, self.data)
    }
}

/// Returns the value of [`BlockHeader::sent_at_micros`] at `time`.
pub(crate) fn to_wrapping_micros(time: BootTime) -> u32 {
    (time - BootTime::ZERO).as_micros() as u32
}

/// Returns `duration` in microseconds, at most `u32::MAX`.
pub(crate) fn to_saturated_micros(duration: std::time::Duration) -> u32 {
    duration.as_micros().try_into().unwrap_or(u32::MAX)
}
