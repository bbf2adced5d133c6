//! The blocks of one disk read, and the connections that have reserved them.

use std::fmt::Debug;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use heronfs_proto::hash_tree::ChunkTree;
use heronfs_proto::read::{BufferState, MissingCause};
use heronfs_proto::{BLOCK_BYTES, BootTime, ChunkId, Hash};

use crate::block::{Block, to_saturated_micros};

/// Identifies one disk read and its result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct BufferId {
    /// The chunk that it reads.
    pub chunk_id: ChunkId,
    pub(super) sequence: u64,
}

/// Blocks that stay in the page cache until they are sent, which saves a pass through memory.
pub trait CachedBlocks: Debug + Send + Sync {
    /// Returns the block at `leaf_index` of the chunk, unless that would wait for the disk.
    fn read_block(&self, leaf_index: u32) -> Option<Bytes>;
}

#[derive(Clone, Debug)]
enum Data {
    Owned(Bytes),
    Cached(Arc<dyn CachedBlocks>),
}

/// Consecutive blocks of one chunk, with the hashes that prove them.
#[derive(Clone, Debug)]
pub struct LoadedBlocks {
    data: Data,
    chunk_length: u32,
    tree: ChunkTree,
}

impl LoadedBlocks {
    /// `data` starts at the first block of the read. `block_hashes` are those of the whole chunk.
    pub fn new(data: Bytes, chunk_length: u32, block_hashes: Vec<Hash>) -> Self {
        Self { data: Data::Owned(data), chunk_length, tree: ChunkTree::new(block_hashes) }
    }

    /// Like [`Self::new`], for blocks that the page cache has.
    pub fn from_page_cache(
        blocks: impl CachedBlocks + 'static,
        chunk_length: u32,
        tree: ChunkTree,
    ) -> Self {
        Self { data: Data::Cached(Arc::new(blocks)), chunk_length, tree }
    }

    /// Returns the block at `offset_count` blocks from the start of the data.
    pub(super) fn get_block(
        &self,
        offset_count: u32,
        leaf_index: u32,
    ) -> Result<Block, MissingCause> {
        let leaf_count = self.chunk_length.div_ceil(BLOCK_BYTES as u32);
        let start = offset_count as usize * BLOCK_BYTES;
        let data = match &self.data {
            Data::Owned(data) if start < data.len() => {
                data.slice(start..data.len().min(start + BLOCK_BYTES))
            }
            Data::Cached(blocks) if leaf_index < leaf_count => {
                blocks.read_block(leaf_index).ok_or(MissingCause::NotLoaded)?
            }
            _ => return Err(MissingCause::Absent),
        };
        Ok(Block { data, leaf_count, proof: self.tree.build_proof(leaf_index) })
    }
}

#[derive(Debug)]
pub(super) enum Content {
    /// The driver is looking for the blocks in the page cache.
    Probing,
    /// The read is expected to finish at this time.
    Queued(BootTime),
    Loaded(LoadedBlocks),
}

#[derive(Debug)]
pub(super) struct BlockReservation {
    pub connection_id: u64,
    pub blocks: Range<u32>,
    pub unsent_count: u32,
    pub is_pull: bool,
}

#[derive(Debug)]
pub(super) struct Buffer {
    pub blocks: Range<u32>,
    pub content: Content,
    pub reservations: Vec<BlockReservation>,
    pub used_at: BootTime,
}

impl Buffer {
    pub fn is_reserved_by(&self, connection_id: u64) -> bool {
        self.reservations.iter().any(|reservation| reservation.connection_id == connection_id)
    }

    pub fn is_loaded(&self) -> bool {
        matches!(self.content, Content::Loaded(_))
    }

    pub fn get_state(&self, now: BootTime) -> Option<BufferState> {
        match self.content {
            Content::Probing => None,
            Content::Queued(ready_at) => {
                Some(BufferState::Queued { delay_micros: to_saturated_micros(ready_at - now) })
            }
            Content::Loaded(LoadedBlocks { chunk_length, ref tree, .. }) => {
                Some(BufferState::Loaded { chunk_hash: tree.chunk_hash(), chunk_length })
            }
        }
    }

    /// Returns the blocks that users still expect. Readers of one buffer also serve each other, so
    /// only the largest reservation counts.
    pub fn count_reserved_blocks(&self) -> u32 {
        let reads = self.reservations.iter().filter(|reservation| !reservation.is_pull);
        reads.map(|reservation| reservation.unsent_count).max().unwrap_or(0)
    }
}
