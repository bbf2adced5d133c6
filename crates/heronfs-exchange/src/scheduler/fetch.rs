//! The part of a stream that one segment has, and therefore one set of holders.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use heronfs_proto::{BLOCK_BYTES, BlobId, BootTime, ChunkSize, Hash, SegmentId};

use crate::block::{Block, BlockId, DeliveredBlock, Origin};
use crate::block_set::{BlockSet, get_range_word, iter_indexes};

/// Consecutive blocks within one chunk.
#[derive(Debug)]
pub(super) struct Piece {
    pub blocks: Range<u32>,
    /// The number of blocks of the stream that precede it.
    pub position: u64,
    pub chunk_hash: Hash,
    pub blob_length: u64,
}

/// Pieces of ascending chunks. They are consecutive in the stream unless its blob is striped.
///
/// A block is *admitted* once the read-ahead has memory for it. The admitted blocks are a prefix of
/// each fetch, so a stream can fetch several segments at once without the blocks between them.
#[derive(Debug)]
pub(super) struct Fetch {
    pub blob_id: BlobId,
    pub segment_id: SegmentId,
    /// When the latest piece was pushed.
    pub pushed_at: BootTime,
    /// Whether the segment's holders have been looked up and dialed for it.
    pub is_started: bool,
    /// The admitted blocks that have not arrived.
    pub needed: BlockSet,
    /// The undelivered blocks. Never empty.
    pieces: VecDeque<Piece>,
    /// From the first block that it has had to the last. Each arriving block is compared with every fetch.
    span: Range<u32>,
    /// The end of the admitted blocks.
    limit: u32,
    /// The undelivered blocks that have arrived.
    ready: BTreeMap<u32, DeliveredBlock>,
    ready_indexes: BlockSet,
}

impl Fetch {
    pub fn new(now: BootTime, blob_id: BlobId, segment_id: SegmentId, piece: Piece) -> Self {
        Self {
            blob_id,
            segment_id,
            pushed_at: now,
            is_started: false,
            needed: BlockSet::default(),
            span: piece.blocks.clone(),
            limit: piece.blocks.start,
            pieces: [piece].into(),
            ready: BTreeMap::new(),
            ready_indexes: BlockSet::default(),
        }
    }

    /// Returns whether the chunk of `piece` follows those of the fetch.
    pub fn can_append(&self, piece: &Piece, chunk_size: ChunkSize) -> bool {
        let end = self.get_last_piece().blocks.end;
        end.next_multiple_of(chunk_size.block_count()) <= piece.blocks.start
    }

    pub fn append_piece(&mut self, now: BootTime, piece: Piece) {
        self.span.end = piece.blocks.end;
        self.pieces.push_back(piece);
        self.pushed_at = now;
    }

    fn get_last_piece(&self) -> &Piece {
        self.pieces.back().expect("a fetch has a piece")
    }

    /// Returns the index of the first piece that ends after the block at `index`.
    fn find_piece_index(&self, index: u32) -> usize {
        self.pieces.partition_point(|piece| piece.blocks.end <= index)
    }

    fn find_piece(&self, block_id: BlockId) -> Option<&Piece> {
        if self.blob_id != block_id.blob_id || !self.span.contains(&block_id.index) {
            return None;
        }
        let piece = self.pieces.get(self.find_piece_index(block_id.index))?;
        piece.blocks.contains(&block_id.index).then_some(piece)
    }

    pub fn needs_block(&self, block_id: BlockId) -> bool {
        self.span.contains(&block_id.index)
            && self.blob_id == block_id.blob_id
            && self.needed.contains(block_id.index)
    }

    /// Returns the position in the stream of the next block to deliver.
    pub fn get_first_position(&self) -> u64 {
        self.pieces[0].position
    }

    /// Returns the position in the stream of the fetch's block at `index`.
    pub fn get_position(&self, index: u32) -> u64 {
        let piece = &self.pieces[self.find_piece_index(index)];
        piece.position + u64::from(index - piece.blocks.start)
    }

    /// Returns the position in the stream after the last block.
    pub fn get_end_position(&self) -> u64 {
        let piece = self.get_last_piece();
        piece.position + piece.blocks.len() as u64
    }

    /// Returns the number of pieces after that of the block at `index`.
    pub fn count_later_pieces(&self, index: u32) -> usize {
        self.pieces.len() - self.find_piece_index(index) - 1
    }

    pub fn find_first_needed_index(&self) -> Option<u32> {
        iter_indexes(self.needed.iter_words()).next()
    }

    /// Returns the first block that has not arrived, whether or not it is admitted.
    pub fn find_first_missing_index(&self) -> Option<u32> {
        self.find_first_needed_index().or_else(|| Some(self.find_unadmitted_blocks()?.start))
    }

    /// Returns the indexes of the chunks from the first that has not arrived.
    pub fn iter_missing_chunks(&self, chunk_size: ChunkSize) -> impl Iterator<Item = u32> {
        let start = self.find_piece_index(self.find_first_missing_index().unwrap_or(u32::MAX));
        self.pieces.range(start..).map(move |piece| piece.blocks.start / chunk_size.block_count())
    }

    /// Returns the blocks of the first piece that are not yet admitted.
    pub fn find_unadmitted_blocks(&self) -> Option<Range<u32>> {
        let Piece { blocks, .. } = self.pieces.get(self.find_piece_index(self.limit))?;
        Some(blocks.start.max(self.limit)..blocks.end)
    }

    /// Returns a word of the bitmap of the needed blocks, and of the next that will be admitted.
    pub fn get_unreceived_word(&self, word_index: u32) -> u64 {
        let unadmitted = self.find_unadmitted_blocks().unwrap_or_default();
        self.needed.get_word(word_index) | get_range_word(&unadmitted, word_index)
    }

    /// Returns the span of the needed blocks that `assigned` lacks, in the first chunk from `start`
    /// that has any.
    pub fn find_unassigned_blocks(
        &self,
        assigned: &BlockSet,
        start: u32,
        chunk_size: ChunkSize,
    ) -> Option<Range<u32>> {
        let mut indexes = iter_indexes(self.needed.iter_words().map(|(index, word)| {
            (index, word & !assigned.get_word(index) & get_range_word(&(start..u32::MAX), index))
        }));
        let first = indexes.next()?;
        let chunk_end = (first + 1).next_multiple_of(chunk_size.block_count());
        Some(first..indexes.take_while(|&index| index < chunk_end).last().unwrap_or(first) + 1)
    }

    /// Returns the end of a range that ends at `end`, with the rest of its piece if that has yet to
    /// be admitted.
    pub fn extend_to_piece_end(&self, end: u32) -> u32 {
        if end == self.limit { self.pieces[self.find_piece_index(end - 1)].blocks.end } else { end }
    }

    /// Returns whether a block has the right length and its chunk's hash, or `None` if the fetch
    /// does not contain it.
    pub fn verify_block(
        &self,
        block_id: BlockId,
        length: usize,
        chunk_hash: Option<Hash>,
    ) -> Option<bool> {
        let piece = self.find_piece(block_id)?;
        let remaining_bytes = piece.blob_length - u64::from(block_id.index) * BLOCK_BYTES as u64;
        Some(
            length as u64 == remaining_bytes.min(BLOCK_BYTES as u64)
                && chunk_hash == Some(piece.chunk_hash),
        )
    }

    /// Admits `blocks`, a prefix of [`Self::find_unadmitted_blocks`], of which `known` are in memory.
    pub fn admit_blocks(&mut self, blocks: Range<u32>, known: Vec<(u32, Block)>) {
        self.limit = blocks.end;
        self.needed.set_range(blocks, true);
        for (index, block) in known {
            self.accept_block(index, DeliveredBlock { block, origin: Origin::Cache });
        }
    }

    /// Stores the needed block at `index`.
    pub fn accept_block(&mut self, index: u32, delivered: DeliveredBlock) {
        self.needed.remove(index);
        self.ready_indexes.insert(index);
        self.ready.insert(index, delivered);
    }

    pub fn iter_ready_blocks(&self, indexes: Range<u32>) -> impl Iterator<Item = (u32, &Block)> {
        self.ready.range(indexes).map(|(&index, delivered)| (index, &delivered.block))
    }

    pub fn get_ready_indexes(&self) -> &BlockSet {
        &self.ready_indexes
    }

    /// Returns the indexes of the words of the blocks that have not arrived, up to `piece_count`
    /// pieces beyond the admitted ones.
    pub fn iter_missing_words(&self, piece_count: usize) -> impl Iterator<Item = u32> {
        let pieces = self.pieces.range(self.find_piece_index(self.limit)..).take(piece_count);
        let later =
            pieces.flat_map(|it| it.blocks.start / u64::BITS..it.blocks.end.div_ceil(u64::BITS));
        self.needed.iter_words().map(|(index, _)| index).chain(later)
    }

    /// Forgets the admitted blocks.
    pub fn discard_blocks(&mut self) {
        self.limit = self.pieces[0].blocks.start;
        (self.needed, self.ready, self.ready_indexes) = Default::default();
    }

    /// Removes the next block if it has arrived. The caller drops a fetch that [`Self::is_finished`].
    pub fn pop_block(&mut self) -> Option<(BlockId, DeliveredBlock)> {
        let piece = &mut self.pieces[0];
        let index = piece.blocks.start;
        let delivered = self.ready.remove(&index)?;
        self.ready_indexes.remove(index);
        (piece.blocks.start, piece.position) = (index + 1, piece.position + 1);
        self.pieces.pop_front_if(|piece| piece.blocks.is_empty());
        Some((BlockId { blob_id: self.blob_id, index }, delivered))
    }

    pub fn is_finished(&self) -> bool {
        self.pieces.is_empty()
    }
}
