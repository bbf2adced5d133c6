//! Finds the blocks that need no holder, because other readers have them or are fetching them.
//!
//! A segment's few holders can send each block only about once to a crowd of fast readers. So one reader
//! *claims* a chunk with its load, which the holder announces, and the others take the chunk from it.

use std::ops::Range;
use std::time::Duration;

use heronfs_proto::read::BufferState;
use heronfs_proto::{BlobId, BootTime};

use super::Scheduler;
use super::blob::Blob;
use super::liveness::STALL_TIMEOUT;
use super::source::SourceId;
use crate::block_set::get_range_word;

/// A chunk needs no holder if its readers have the rate of this many. Each one's uplink also serves others,
/// so fewer often cannot fill the link. A *fast reader* has that rate alone.
pub(super) const MIN_SHARING_READERS: usize = 3;

impl Scheduler {
    /// Returns the blocks of a word that `min_count` responsive readers of this zone have without a
    /// load, or a fast one in any zone.
    pub(super) fn get_shared_word(&self, blob: &Blob, word_index: u32, min_count: usize) -> u64 {
        // The word at index `n` has the blocks of more than `n` readers.
        let mut words = [0; MIN_SHARING_READERS];
        for (source_id, link) in blob.iter_reader_links() {
            let source = &self.sources[&source_id];
            if (source.is_fast_reader || !source.is_other_zone) && !source.is_late() {
                let mut carry =
                    link.available.get_word(word_index) & !link.stored.get_word(word_index);
                for word in &mut words {
                    (*word, carry) =
                        (*word | carry, if source.is_fast_reader { carry } else { *word & carry });
                }
            }
        }
        words[min_count - 1]
    }

    /// Returns whether each of `blocks` is in [`Self::get_shared_word`].
    pub(super) fn is_shared(&self, blob: &Blob, blocks: &Range<u32>, min_count: usize) -> bool {
        (blocks.start / u64::BITS..blocks.end.div_ceil(u64::BITS)).all(|index| {
            get_range_word(blocks, index) & !self.get_shared_word(blob, index, min_count) == 0
        })
    }

    pub(super) fn has_fast_reader(&self, blob: &Blob) -> bool {
        blob.reader_ids.iter().any(|id| self.sources[id].is_fast_reader)
    }

    /// Returns whether another reader is fetching the chunk of `blocks`, and is expected to share it.
    pub(super) fn is_claimed(&self, now: BootTime, blob: &Blob, blocks: &Range<u32>) -> bool {
        let chunk_index = blocks.start / self.chunk_size.block_count();
        let is_live = |&(source_id, expires_at): &(SourceId, BootTime)| {
            let status = self.sources.get(&source_id).and_then(|source| source.status);
            now < expires_at && status.is_some_and(|status| status.reserved_count > 0)
        };
        blob.claims.get(&chunk_index).is_some_and(is_live) && self.has_fast_reader(blob)
    }

    /// Records the `state` of a holder's buffer of `blocks`. Unless this reader has a load of them, it
    /// is a claim, which lasts until the holder should have sent all its reserved blocks.
    pub(super) fn update_claim(
        &mut self,
        now: BootTime,
        (source_id, blob_id): (SourceId, BlobId),
        blocks: &Range<u32>,
        state: BufferState,
    ) {
        let blob = self.blobs.get_mut(&blob_id).expect("the caller found the blob");
        let chunk_blocks = self.chunk_size.block_count();
        let chunk_index = blocks.start / chunk_blocks;
        let delay = match state {
            BufferState::Queued { delay_micros } => Duration::from_micros(delay_micros.into()),
            BufferState::Loaded { .. } => Duration::ZERO,
            _ => {
                blob.claims.remove(&chunk_index);
                return;
            }
        };
        if blocks.len() == chunk_blocks as usize
            && !blob.reader_ids.is_empty()
            && blob.links[&source_id].stored.contains(blocks.start)
            && blob.loads.iter().all(|it| it.source_id != source_id || !it.is_within(blocks))
        {
            let status = self.sources[&source_id].status.unwrap_or_default();
            let send_seconds = f64::from(status.reserved_count.max(chunk_blocks))
                * self.window.holders.get_send_seconds();
            let duration =
                delay + Duration::from_secs_f64(send_seconds) + self.window.get_overdue_age() * 2;
            blob.claims.retain(|_, (_, expires_at)| now < *expires_at);
            blob.claims.insert(chunk_index, (source_id, now + duration.min(STALL_TIMEOUT)));
        }
    }
}
