//! A block with its proof, in the form that both cache files and the local socket use. The server
//! can therefore pass a hit on without parsing it.

use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use heronfs_exchange::{Block, Extent};
use heronfs_proto::hash_tree::{evaluate_proof, hash_block};
use heronfs_proto::{BLOCK_BYTES, ChunkSize, Hash};

use crate::extent::{count_data_bytes, get_hash_index};

/// Three counts and up to 8 hashes, padded so that the data starts at a cache line.
pub(crate) const HEADER_BYTES: usize = 320;
/// The length of every record except the last of a blob.
pub(crate) const RECORD_BYTES: usize = HEADER_BYTES + BLOCK_BYTES;

pub(crate) type Header = [u8; HEADER_BYTES];

pub(crate) fn encode_header(block: &Block) -> Header {
    let mut header = [0; HEADER_BYTES];
    let mut output = &mut header[..];
    output.put_u32_le(block.data.len() as u32);
    output.put_u32_le(block.leaf_count);
    output.put_u8(block.proof.len() as u8);
    for (slot, hash) in output.chunks_exact_mut(size_of::<Hash>()).zip(&block.proof) {
        slot.copy_from_slice(&hash.0);
    }
    header
}

/// Returns the length of the data that `header` states, and its block without that data.
pub(crate) fn decode_header(header: &Header) -> Option<(usize, Block)> {
    let mut header = &header[..];
    let (length, leaf_count) = (header.get_u32_le() as usize, header.get_u32_le());
    let proof_length = usize::from(header.get_u8());
    let proof = header.as_chunks().0.get(..proof_length)?.iter().copied().map(Hash).collect();
    let block = Block { data: Bytes::new(), leaf_count, proof };
    (1..=BLOCK_BYTES).contains(&length).then_some((length, block))
}

/// Returns the block of the first record of `input`, or `None` if it is malformed.
pub(crate) fn decode_record(input: &Bytes) -> Option<Block> {
    let (length, block) = decode_header(input.first_chunk()?)?;
    Some(Block { data: input.slice_ref(input[HEADER_BYTES..].get(..length)?), ..block })
}

/// Returns whether `block` has the length and the hash of the one at `index` of `extent`.
pub(crate) fn verify_block(
    block: &Block,
    extent: &Extent,
    index: u32,
    chunk_size: ChunkSize,
) -> bool {
    verify_data(&block.data, block, extent, index, chunk_size)
}

/// Like [`verify_block`], with `data` instead of that of `block`.
pub(crate) fn verify_data(
    data: &[u8],
    block: &Block,
    extent: &Extent,
    index: u32,
    chunk_size: ChunkSize,
) -> bool {
    let (block_hash, leaf_index) =
        (hash_block(index.into(), data), index % chunk_size.block_count());
    data.len() == count_data_bytes(extent, &(index..index + 1))
        && evaluate_proof(block_hash, leaf_index, block.leaf_count, &block.proof)
            == Some(extent.chunk_hashes[get_hash_index(extent, index, chunk_size)])
}

/// Returns the total length of the records of `blocks` of the blob of `extent`.
pub(crate) fn count_record_bytes(extent: &Extent, blocks: &Range<u32>) -> usize {
    count_data_bytes(extent, blocks) + blocks.len() * HEADER_BYTES
}
