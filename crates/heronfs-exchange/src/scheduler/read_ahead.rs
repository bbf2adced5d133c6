//! Admits blocks to the read-ahead of a stream, and finds those that are already in memory.

use std::collections::BTreeMap;
use std::ops::Range;

use heronfs_proto::BlobId;

use super::Scheduler;
use super::fetch::Fetch;
use super::stream::StreamId;
use crate::block::{Block, BlockId};
use crate::block_set::BlockSet;
use crate::subscription::BitmapWord;

impl Scheduler {
    /// Admits the blocks in the window of a stream. Returns whether there were any.
    pub(super) fn admit_window(&mut self, stream_id: StreamId) -> bool {
        let stream = &self.streams[&stream_id];
        let (window_end, mut has_admitted) = (stream.window_end, false);
        for fetch_index in 0..stream.fetches.len() {
            while let fetch = &self.streams[&stream_id].fetches[fetch_index]
                && let Some(Range { start, end }) = fetch.find_unadmitted_blocks()
                && let count @ 1.. = window_end.saturating_sub(fetch.get_position(start))
            {
                let count = count.min(u64::from(end - start)) as u32;
                self.admit_blocks(stream_id, fetch_index, start..start + count);
                has_admitted = true;
            }
        }
        has_admitted
    }

    /// Admits the next `blocks` of a fetch.
    pub(super) fn admit_blocks(
        &mut self,
        stream_id: StreamId,
        fetch_index: usize,
        blocks: Range<u32>,
    ) {
        self.resume_share(stream_id);
        let blob_id = self.streams[&stream_id].fetches[fetch_index].blob_id;
        let known = self.find_blocks(blob_id, blocks.clone()).into_iter();
        let known = known.map(|(index, block)| (index, block.clone())).collect();
        let stream = self.streams.get_mut(&stream_id).expect("the caller found the stream");
        stream.admit_blocks(fetch_index, blocks, known);
    }

    /// Returns the fetches of `blob_id` in all streams.
    pub(super) fn iter_blob_fetches(&self, blob_id: BlobId) -> impl Iterator<Item = &Fetch> {
        let stream_ids = self.blobs.get(&blob_id).into_iter().flat_map(|blob| &blob.stream_ids);
        stream_ids
            .filter_map(|&id| self.find_stream(id))
            .flat_map(move |it| it.iter_fetches(blob_id))
    }

    /// Returns those of `indexes` that are in the cache or in a read-ahead.
    fn find_blocks(&self, blob_id: BlobId, indexes: Range<u32>) -> BTreeMap<u32, &Block> {
        let fetches = self.iter_blob_fetches(blob_id);
        let ready = fetches.flat_map(|fetch| fetch.iter_ready_blocks(indexes.clone()));
        ready.chain(self.cache.iter_blocks(blob_id, indexes.clone())).collect()
    }

    /// Returns a verified block from the cache or from a read-ahead.
    pub(crate) fn get_block(&self, block_id: BlockId) -> Option<&Block> {
        let BlockId { blob_id, index } = block_id;
        self.cache.get_block(block_id).or_else(|| {
            let mut fetches = self.iter_blob_fetches(blob_id);
            let indexes = index..index.checked_add(1)?;
            fetches.find_map(|it| it.iter_ready_blocks(indexes.clone()).next()).map(|(_, it)| it)
        })
    }

    /// Adds the blocks that [`Self::get_block`] has to `words`, which are sorted.
    pub(crate) fn add_available_blocks(&self, blob_id: BlobId, words: &mut [BitmapWord]) {
        let sets = self.iter_blob_fetches(blob_id).map(Fetch::get_ready_indexes);
        for (index, bits) in
            sets.chain(self.cache.get_indexes(blob_id)).flat_map(BlockSet::iter_words)
        {
            if let Ok(offset) = words.binary_search_by_key(&index, |word| word.index) {
                words[offset].available |= bits;
            }
        }
    }
}
