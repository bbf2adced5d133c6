//! Gives a chunk a second holder if the first would delay its stream, and the second is expected to
//! be much earlier even after its disk time. Under overload every disk has a queue, so hardly any
//! chunk is read twice.

use std::ops::Range;

use heronfs_proto::{BlobId, BootTime};

use super::Scheduler;
use super::blob::{Blob, Load};
use super::loads::{DISK_TIME_WEIGHT, MIN_SHARING_READERS};
use crate::block_set::{BlockSet, iter_indexes};

/// A second holder must be expected to save at least this much.
const HEDGE_MARGIN_SECONDS: f64 = 0.01;
/// A holder that is late or silent is expected to stay so for this multiple of the time so far.
const OVERRUN_FACTOR: u32 = 3;

impl Scheduler {
    /// Hedges each assigned block for the stream that needs it and has the most other work. A read
    /// that waits for its own read-ahead thus causes no second disk read while the link is full.
    pub(super) fn hedge_blob_loads(&mut self, now: BootTime, blob_id: BlobId) {
        let blob = &self.blobs[&blob_id];
        let mut streams: Vec<_> = (blob.stream_ids.iter())
            .filter_map(|&id| Some((self.streams.get(&id)?.count_needed_blocks(), id)))
            .collect();
        streams.sort_unstable();
        let mut unvisited = blob.assigned.clone();
        for (slack_count, stream_id) in streams.into_iter().rev() {
            let mut needed = BlockSet::default();
            let fetches = self.streams[&stream_id].iter_fetches(blob_id);
            for (index, word) in fetches.flat_map(|fetch| fetch.needed.iter_words()) {
                needed.set_word(index, needed.get_word(index) | word & unvisited.get_word(index));
                unvisited.set_word(index, unvisited.get_word(index) & !word);
            }
            self.hedge_loads(now, blob_id, needed, slack_count);
        }
    }

    /// Hedges the loads of the `needed` blocks, whose stream can fill the link with `slack_count` blocks.
    fn hedge_loads(
        &mut self,
        now: BootTime,
        blob_id: BlobId,
        mut needed: BlockSet,
        slack_count: u32,
    ) {
        for (index, word) in Vec::from_iter(needed.iter_words()) {
            let shared = self.get_shared_word(&self.blobs[&blob_id], index, MIN_SHARING_READERS);
            needed.set_word(index, word & !shared);
        }
        let block_seconds = self.window.get_block_seconds();
        let slack_seconds = f64::from(slack_count) * block_seconds;
        let (mut unvisited, is_draining) = (needed.clone(), self.is_link_draining());
        loop {
            let Some(first) = iter_indexes(unvisited.iter_words()).next() else { return };
            let blob = &self.blobs[&blob_id];
            let loads = blob.loads.iter().filter(|load| load.blocks.contains(&first));
            let blocks =
                first..loads.clone().map(|load| load.blocks.end).min().unwrap_or(first + 1);
            unvisited.set_range(blocks.clone(), false);
            let estimate_seconds = |load: &Load| {
                let block_count = needed.count_range(&blocks);
                let mut seconds = self.estimate_transfer_seconds(now, load.source_id, block_count);
                if is_draining {
                    seconds =
                        seconds.max(self.estimate_backlog_seconds(blob, load, &needed, &blocks));
                }
                seconds + self.estimate_delay_seconds(now, load)
            };
            let remaining_seconds = loads.map(estimate_seconds).fold(f64::INFINITY, f64::min);
            if remaining_seconds <= slack_seconds + HEDGE_MARGIN_SECONDS {
                continue;
            }
            let Some((source_id, cost)) = self.choose_holder(now, blob, &blocks) else { continue };
            // A disk that was idle has no estimate, or that of a burst.
            let min_seconds = f64::from(blob.is_cold) * blocks.len() as f64 * block_seconds;
            let waste =
                self.estimate_read_seconds(source_id, &blocks).max(min_seconds) * DISK_TIME_WEIGHT;
            if cost + waste + HEDGE_MARGIN_SECONDS < remaining_seconds {
                self.start_load(now, source_id, blob_id, blocks);
            }
        }
    }

    /// Returns the time until the holder of `load` starts or continues to send its blocks.
    fn estimate_delay_seconds(&self, now: BootTime, load: &Load) -> f64 {
        let delay = match load.is_loaded {
            true => self.sources[&load.source_id].get_silence(now) * OVERRUN_FACTOR,
            false => (load.ready_at - now).max((now - load.ready_at) * OVERRUN_FACTOR),
        };
        delay.as_secs_f64()
    }

    /// Returns the time that the holder of `load` needs at its recent rate for its `needed` blocks, up
    /// to the end of `blocks`.
    fn estimate_backlog_seconds(
        &self,
        blob: &Blob,
        load: &Load,
        needed: &BlockSet,
        blocks: &Range<u32>,
    ) -> f64 {
        let loads = (blob.loads.iter())
            .filter(|other| other.source_id == load.source_id && other.blocks.start < blocks.end);
        let block_count: u32 = loads.map(|other| needed.count_range(&other.blocks)).sum();
        f64::from(block_count) * self.sources[&load.source_id].block_seconds
    }
}
