//! The bytes and the hashes of simulated chunks. Only the first byte of a block has a meaning: it
//! identifies the block, or marks it as corrupt.

use std::ops::Range;
use std::sync::LazyLock;

use bytes::Bytes;
use heronfs_exchange::{BlockId, Extent, LoadedBlocks, ReceivedBlock};
use heronfs_proto::read::BlockHeader;
use heronfs_proto::{
    BLOCK_BYTES, BlobId, BootTime, Capability, ChunkBitmap, ChunkId, ChunkSize, Hash, SegmentId,
};

pub(crate) const CHUNK_BLOCKS: u32 = 64;
/// The number of distinct intact blocks, which is also the first byte of a corrupt one.
const CONTENT_PERIOD: u32 = 251;

/// Intact blocks start at the multiples of [`BLOCK_BYTES`], and corrupt ones a byte later.
static CONTENT: LazyLock<&[u8]> = LazyLock::new(|| {
    let mut content = vec![0; (CONTENT_PERIOD + CHUNK_BLOCKS) as usize * BLOCK_BYTES];
    for (block, index) in content.chunks_mut(BLOCK_BYTES).zip(0..) {
        (block[0], block[1]) = ((index % CONTENT_PERIOD) as u8, CONTENT_PERIOD as u8);
    }
    content.leak()
});

/// Returns a hash that no other chunk has.
pub(crate) fn derive_hash(chunk_id: ChunkId) -> Hash {
    let BlobId { volume_id, epoch, sequence } = chunk_id.blob_id;
    let words = [volume_id.0 as u64, epoch, sequence, chunk_id.index.into()].map(u64::to_le_bytes);
    Hash(words.as_flattened().try_into().expect("4 words have 32 bytes"))
}

/// Returns the chunks of `segment_id` whose blobs satisfy `predicate`.
pub(crate) fn select_chunks(
    segment_id: SegmentId,
    predicate: impl Fn(BlobId) -> bool,
) -> ChunkBitmap {
    let parts = segment_id.list_parts(ChunkBitmap::MAX).filter(|part| predicate(part.blob_id));
    parts.map(|part| part.locate_part().1).sum()
}

/// Returns the indexes in its blob of the blocks of `chunk_id`.
pub(crate) fn get_chunk_blocks(chunk_id: ChunkId) -> Range<u32> {
    chunk_id.index * CHUNK_BLOCKS..(chunk_id.index + 1) * CHUNK_BLOCKS
}

/// Returns the extent of `blocks`, which are within one segment of a blob of `block_count` blocks.
pub(crate) fn build_extent(blob_id: BlobId, block_count: u32, blocks: Range<u32>) -> Extent {
    let indexes = blocks.start / CHUNK_BLOCKS..blocks.end.div_ceil(CHUNK_BLOCKS);
    Extent {
        segment_id: ChunkId { blob_id, index: indexes.start }.get_part_id(),
        blob_length: u64::from(block_count) * BLOCK_BYTES as u64,
        blocks,
        chunk_hashes: indexes.map(|index| derive_hash(ChunkId { blob_id, index })).collect(),
        capability: Capability::default(),
    }
}

/// Returns what a holder reads for the blocks of `chunk_id` at `leaves`.
pub(crate) fn build_loaded_blocks(
    chunk_id: ChunkId,
    leaves: Range<u32>,
    is_intact: bool,
) -> LoadedBlocks {
    let marker = (get_chunk_blocks(chunk_id).start + leaves.start) % CONTENT_PERIOD;
    let offset = marker as usize * BLOCK_BYTES + usize::from(!is_intact);
    let data = Bytes::from_static(&CONTENT[offset..][..leaves.len() * BLOCK_BYTES]);
    LoadedBlocks::new(data, ChunkSize::DEFAULT.bytes() as u32, vec![derive_hash(chunk_id)])
}

/// Stands for the evaluation of a block's proof: a corrupt block gives another chunk hash.
pub(crate) fn hash_received_block(
    header: BlockHeader,
    header_received_at: BootTime,
    data: Bytes,
) -> ReceivedBlock {
    let block_id = BlockId { blob_id: header.blob_id, index: header.block_index };
    let mut hash = derive_hash(block_id.get_chunk_id(ChunkSize::DEFAULT));
    hash.0[31] ^= u8::from(u32::from(data[0]) == CONTENT_PERIOD);
    ReceivedBlock { header, header_received_at, data, block_hash: hash, chunk_hash: Some(hash) }
}

/// Panics unless `data` is the intact block at `expected_index`.
pub(crate) fn check_delivered_block(data: &[u8], expected_index: Option<u32>) {
    let marker = expected_index.map(|index| index % CONTENT_PERIOD);
    assert_eq!(Some(data[0].into()), marker, "a corrupt or wrong block is delivered");
}
