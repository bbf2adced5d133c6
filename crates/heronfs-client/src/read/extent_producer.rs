//! Translates byte ranges of a file into extents, and gives them to the exchange ahead of need.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use heronfs_cache::CachedStream;
use heronfs_exchange::{Extent, Locator};
use heronfs_proto::index::BlobKey;
use heronfs_proto::{BLOCK_BYTES, ChunkId};

use super::file::PinnedVersion;
use crate::encryption::{create_cipher, decrypt_block};
use crate::{Client, Result};

const BLOCK_LENGTH: u64 = BLOCK_BYTES as u64;
/// A stream has at most this many unfinished extents, which bounds the lookups and connections
/// for a file of many small blobs or segments.
const MAX_PUSHED_EXTENTS: usize = 16;
/// The limit for a spliced file of few blobs, whose extents are short and share their holders.
const MAX_PUSHED_SLICES: usize = 64;
/// Extents of one whole chunk, as of a striped blob, have their own limit in such a file: 32 segments.
const MAX_PUSHED_CHUNKS: usize = 2048;

/// An extent that the exchange has and the consumer has not finished.
struct PushedExtent {
    /// The offset in the file of the next byte.
    position: u64,
    /// Its offset in the stored order of the blob.
    stored_offset: u64,
    blob_index: usize,
    key: Option<BlobKey>,
    remaining_bytes: u64,
    is_chunk: bool,
}

pub(super) struct ExtentProducer {
    pub version: Arc<PinnedVersion>,
    pub blocks: CachedStream,
    /// The ranges of the file that are not yet pushed. None is empty.
    unpushed: VecDeque<Range<u64>>,
    pushed: VecDeque<PushedExtent>,
    /// Those of `pushed` that are one whole chunk.
    pushed_chunk_count: usize,
    pushed_block_count: u64,
    consumed_block_count: u64,
    /// The end of the last range.
    end: u64,
}

impl ExtentProducer {
    pub fn new(version: Arc<PinnedVersion>, range: Range<u64>, is_prefetch: bool) -> Self {
        Self::from_ranges(version, [range], is_prefetch)
    }

    /// Produces the concatenation of `ranges`, each shortened to the end of the file.
    pub fn from_ranges(
        version: Arc<PinnedVersion>,
        ranges: impl IntoIterator<Item = Range<u64>>,
        is_prefetch: bool,
    ) -> Self {
        let shorten_range = |range: Range<u64>| range.start..range.end.min(version.entry.size);
        let mut unpushed = VecDeque::from_iter(ranges.into_iter().map(shorten_range));
        let end = unpushed.back().map_or(0, |range| range.end);
        unpushed.retain(|range| !range.is_empty());
        let block_count =
            unpushed.iter().map(|range| (range.end - range.start).div_ceil(BLOCK_LENGTH)).sum();
        let locator = create_locator(version.client.clone());
        let hedge_delay = version.client.router().get_peer_hedge_delay();
        version.client.exchange().set_hedge_delay(hedge_delay);
        let blocks = version.client.exchange().open_stream(block_count, is_prefetch, locator);
        let pushed = VecDeque::new();
        Self {
            version,
            blocks,
            unpushed,
            pushed,
            pushed_chunk_count: 0,
            pushed_block_count: 0,
            consumed_block_count: 0,
            end,
        }
    }

    /// Returns the offset in the file of the next byte to consume.
    pub fn position(&self) -> u64 {
        let pushed_position = self.pushed.front().map(|extent| extent.position);
        pushed_position.or(self.unpushed.front().map(|range| range.start)).unwrap_or(self.end)
    }

    pub fn is_finished(&self) -> bool {
        self.pushed.is_empty() && self.unpushed.is_empty()
    }

    /// Lets the exchange fetch `read_ahead_count` blocks beyond those consumed.
    pub async fn feed_extents(&mut self, read_ahead_count: u64) -> Result<()> {
        self.blocks.update_capability(&self.version.get_capability());
        let end = self.consumed_block_count + read_ahead_count.min(self.blocks.get_horizon());
        while !self.unpushed.is_empty() && self.can_push_extent() && self.pushed_block_count < end {
            self.push_next_extent().await?;
            // The hashes of later extents may need the index.
            if self.consumed_block_count == 0 && self.pushed.len().is_power_of_two() {
                self.blocks.advance(0, read_ahead_count);
            }
        }
        self.blocks.advance(self.consumed_block_count, read_ahead_count);
        Ok(())
    }

    /// Continues a stalled read in the replacement of its next blob, if that is known. Returns whether
    /// the blob is plaintext and has none so far.
    pub fn follow_replacement(&mut self) -> bool {
        let Some(extent) = self.pushed.front().filter(|it| it.key.is_none()) else { return false };
        if !matches!(self.version.locate_blob(extent.blob_index), Ok((_, Some(_)))) {
            return true;
        }
        let ranges = self.pushed.iter().map(|it| it.position..it.position + it.remaining_bytes);
        let ranges = Vec::from_iter(ranges.chain(self.unpushed.drain(..)));
        *self = Self::from_ranges(self.version.clone(), ranges, false);
        false
    }

    fn can_push_extent(&self) -> bool {
        match self.version.entry.blobs.len() <= MAX_PUSHED_EXTENTS {
            true => {
                self.pushed_chunk_count < MAX_PUSHED_CHUNKS
                    && self.pushed.len() - self.pushed_chunk_count < MAX_PUSHED_SLICES
            }
            false => self.pushed.len() < MAX_PUSHED_EXTENTS,
        }
    }

    /// Consumes the next block, which is `block`, and returns the plaintext of its part in the range.
    pub fn deliver_block(&mut self, block: &Bytes, is_decrypted: bool) -> Bytes {
        let extent = self.pushed.front().expect("the block was pushed");
        let (key, block_index) = (extent.key.clone(), extent.stored_offset / BLOCK_LENGTH);
        let range = self.consume_block().expect("the block was pushed");
        decrypt_block(key.as_ref().filter(|_| !is_decrypted), block_index, block, range)
    }

    /// Consumes the next block and returns the part of it that is in the range, or `None` if no
    /// block is pushed.
    pub fn consume_block(&mut self) -> Option<Range<usize>> {
        let extent = self.pushed.front_mut()?;
        let start = extent.stored_offset % BLOCK_LENGTH;
        let length = extent.remaining_bytes.min(BLOCK_LENGTH - start);
        extent.stored_offset += length;
        extent.remaining_bytes -= length;
        extent.position += length;
        if extent.remaining_bytes == 0 {
            self.pushed_chunk_count -= usize::from(extent.is_chunk);
            self.pushed.pop_front();
        }
        self.consumed_block_count += 1;
        Some(start as usize..(start + length) as usize)
    }

    async fn push_next_extent(&mut self) -> Result<()> {
        let PinnedVersion { client, entry, layout, .. } = &*self.version;
        let chunk_size = client.parameters().chunk_size;
        let slice = layout.iter_stored_slices(chunk_size, self.unpushed[0].clone()).next();
        let (_, slice) = slice.expect("the range is in the file");
        let (blob_index, blob_length) = (slice.blob_index, entry.blobs[slice.blob_index].length);
        let (blob_id, key) = self.version.locate_blob(blob_index)?;

        let Range { start, end } = slice.get_byte_range();
        let chunks = (start / chunk_size.bytes()) as u32..chunk_size.count_chunks(end);
        let blocks = (start / BLOCK_LENGTH) as u32..end.div_ceil(BLOCK_LENGTH) as u32;
        let segment_id = ChunkId { blob_id, index: chunks.start }.get_part_id();
        let chunk_hashes = match self.version.get_chunk_hashes(blob_id, chunks).await {
            Err(_) if key.is_none() && self.version.find_replacement(blob_index).await => {
                return Ok(());
            }
            result => result?,
        };

        if let Some(key) = &key {
            self.blocks.set_cipher(blob_id, create_cipher(key.clone()));
        }
        let position = self.unpushed[0].start;
        self.unpushed[0].start += end - start;
        self.unpushed.pop_front_if(|range| range.is_empty());
        self.pushed_block_count += blocks.len() as u64;
        let is_chunk = end - start == chunk_size.bytes();
        self.pushed_chunk_count += usize::from(is_chunk);
        self.pushed.push_back(PushedExtent {
            is_chunk,
            position,
            stored_offset: start,
            blob_index,
            key,
            remaining_bytes: end - start,
        });
        self.blocks.push_extent(Extent {
            segment_id,
            blob_length,
            blocks,
            chunk_hashes,
            capability: self.version.get_capability(),
        });
        Ok(())
    }
}

pub(super) fn create_locator(client: Client) -> Locator {
    Arc::new(move |segment_id, retry_count| {
        let client = client.clone();
        async move {
            let holders = client.look_up_part_holders(segment_id, retry_count).await;
            tracing::debug!(?segment_id, retry_count, is_found = holders.is_ok(), "located");
            holders.unwrap_or_default()
        }
        .boxed()
    })
}
