//! Chooses the holder that reads a chunk from its disk, or that the chunk waits for one.

use std::ops::Range;
use std::time::Duration;

use heronfs_proto::read::HolderStatus;
use heronfs_proto::{BlobId, BootTime, CHUNKS_PER_SEGMENT};

use super::Scheduler;
use super::blob::{Blob, Link};
use super::budget::MAX_WINDOW_BLOCKS;
use super::shared_blocks::MIN_SHARING_READERS;
use super::source::SourceId;
use super::stream::Stream;

/// A holder gets no further load of a blob while this many blocks of it wait for its disk.
const MAX_PENDING_BLOCKS: usize = 48;
/// The weight, in the cost of a holder, of its time for the blocks that it already has to deliver.
const OWN_BACKLOG_WEIGHT: f64 = 0.4;
/// The weight of disk time in the cost of a holder, because a read also delays other readers.
const DISK_TIME_WEIGHT: f64 = 2.0;
/// Another zone costs at most this fraction of the loaded blocks' link time, so that the link does
/// not idle while a holder of this zone reads its disk.
const ZONE_SLACK_FRACTION: f64 = 0.25;
/// A holder that is busy all the time has this many chunks reserved: one that it sends, and one that it
/// reads. A fast reader reserves over one at each of its holders, although it needs only half of their time.
const BUSY_HOLDER_CHUNKS: u32 = 2;

pub(super) enum LoadOutcome {
    Started,
    /// The blocks need no holder, or have none. Later ones may.
    Skipped,
    /// The blocks wait for a holder, but an idle one has later blocks.
    Postponed,
    /// The blocks wait for a holder, and so do the later ones of their segment.
    Blocked,
}

impl Scheduler {
    /// Starts a load of `blocks` at their cheapest holder, unless that is busy or readers have them.
    /// With `extra_seconds`, another holder gets them instead if it finishes at most that much later.
    pub(super) fn try_load(
        &mut self,
        now: BootTime,
        blob_id: BlobId,
        blocks: Range<u32>,
        extra_seconds: Option<f64>,
    ) -> LoadOutcome {
        let blob = &self.blobs[&blob_id];
        let is_shared = self.is_shared(blob, &blocks, MIN_SHARING_READERS);
        let needs_no_holder = match is_shared {
            // The window has room only while those readers have all the requests that they can serve.
            true => {
                self.window.is_fast()
                    && (self.was_window_full || blob.requested.contains(blocks.start))
            }
            false => self.is_claimed(now, blob, &blocks),
        };
        if needs_no_holder {
            return LoadOutcome::Skipped;
        }
        let Some((mut source_id, _)) = self.choose_holder(now, blob, &blocks) else {
            let mut links = blob.iter_links(self.chunk_size, blocks.start);
            let is_connected = links.any(|(id, _)| self.sources[&id].is_connected);
            return if is_connected { LoadOutcome::Skipped } else { LoadOutcome::Blocked };
        };
        if self.sources[&source_id].is_other_zone {
            source_id = self.find_fast_zone_cache(now, blob, &blocks).unwrap_or(source_id);
        }
        if self.sources[&source_id].is_other_zone
            && self.get_zone_word(now, blob, blocks.start / u64::BITS) != 0
            && self.is_shared(blob, &blocks, 1)
        {
            return LoadOutcome::Skipped;
        }
        let is_ready =
            |id: SourceId| self.can_load_now(blob, id, &blocks) && !self.has_backlog(now, blob, id);
        let is_idle = |id: SourceId| {
            self.sources[&id].is_responsive(now, self.window.get_overdue_age()) && is_ready(id)
        };
        let find_cheapest = |is_eligible: &dyn Fn(SourceId) -> bool| {
            let costs = self.iter_holder_costs(now, blob, &blocks).filter(|it| is_eligible(it.0));
            costs.min_by(|left, right| left.1.total_cmp(&right.1)).map(|(id, _)| id)
        };
        let chosen_id = if is_shared && !self.window.is_fast() {
            Some(source_id).filter(|&id| is_ready(id) && self.is_holder_idle(id))
        } else if is_shared {
            find_cheapest(&|id| {
                is_ready(id) && (self.is_holder_idle(id) || self.has_spare_time(id))
            })
        } else if is_ready(source_id) {
            Some(source_id)
        } else if let Some(extra_seconds) = extra_seconds {
            let get_seconds = |id| self.estimate_finish_seconds(now, blob, id, &blocks);
            let max_seconds = get_seconds(source_id) + extra_seconds;
            find_cheapest(&|id| is_idle(id) && get_seconds(id) <= max_seconds)
        } else {
            return LoadOutcome::Blocked;
        };
        if let Some(source_id) = chosen_id {
            self.start_load(now, source_id, blob_id, blocks);
            return LoadOutcome::Started;
        } else if is_shared {
            return LoadOutcome::Skipped;
        }
        let segment_blocks = self.chunk_size.block_count() * CHUNKS_PER_SEGMENT;
        let later = blocks.end..blocks.end.next_multiple_of(segment_blocks);
        let has_later_blocks = |(id, link): (_, &Link)| {
            !link.stored.contains(blocks.start)
                && link.stored.count_range(&later) > 0
                && is_idle(id)
        };
        match blob.iter_links(self.chunk_size, blocks.start).any(has_later_blocks) {
            true => LoadOutcome::Postponed,
            false => LoadOutcome::Blocked,
        }
    }

    /// Returns the time that the holders of a fetch need for its chunks after `blocks` in the window,
    /// if the stream needs more of them than the cheapest. A fast link always does.
    pub(super) fn get_segment_time(
        &self,
        stream: &Stream,
        fetch_index: usize,
        blocks: &Range<u32>,
    ) -> Option<f64> {
        let fetch = &stream.fetches[fetch_index];
        let segment = self.get_segment(fetch);
        let block_count = (fetch.count_later_pieces(blocks.start) as u64
            * u64::from(self.chunk_size.block_count()))
        .min(MAX_WINDOW_BLOCKS);
        let is_late =
            || self.get_deadlines(stream).get_slack_seconds(fetch, segment, blocks.start) == 0.0;
        let is_limiting = segment.block_seconds > self.get_stream_block_seconds()
            && (!self.was_window_full || is_late());
        (is_limiting || self.window.is_fast()).then_some(block_count as f64 * segment.block_seconds)
    }

    /// Returns the time until a holder would have sent `blocks`, after its other loads of `blob`.
    fn estimate_finish_seconds(
        &self,
        now: BootTime,
        blob: &Blob,
        source_id: SourceId,
        blocks: &Range<u32>,
    ) -> f64 {
        let source = &self.sources[&source_id];
        self.estimate_backlog_seconds(now, blob, source_id)
            .max(source.get_disk_delay().as_secs_f64())
            + self.estimate_transfer_seconds(now, source_id, blocks.len() as u32)
    }

    /// Returns the time that a holder needs to send the blocks of its loads of `blob`.
    fn estimate_backlog_seconds(&self, now: BootTime, blob: &Blob, source_id: SourceId) -> f64 {
        let loads = blob.loads.iter().filter(|load| load.source_id == source_id);
        let block_count: u32 = loads.map(|load| blob.assigned.count_range(&load.blocks)).sum();
        f64::from(block_count) * self.sources[&source_id].estimate_send_seconds(now, &self.window)
    }

    /// Returns whether a holder has blocks to send for longer than its disk needs for another load.
    fn has_backlog(&self, now: BootTime, blob: &Blob, source_id: SourceId) -> bool {
        let delay = self.sources[&source_id].get_disk_delay() + self.window.get_overdue_age();
        self.estimate_backlog_seconds(now, blob, source_id) > delay.as_secs_f64()
    }

    /// A holder gets one disk read of a blob at a time. The next is assigned when that has ended,
    /// with newer knowledge, and under overload each reader gets an equal part of each disk.
    fn can_load_now(&self, blob: &Blob, source_id: SourceId, blocks: &Range<u32>) -> bool {
        let pending = blob.loads.iter().filter(|it| it.source_id == source_id && !it.is_loaded);
        let pending_count: usize = pending.map(|load| load.blocks.len()).sum();
        if blob.links[&source_id].is_cache {
            // It reads a whole chunk for each load.
            return pending_count == 0;
        }
        let is_informed = self.sources[&source_id].status.is_some()
            || blob.loads.is_empty()
            || blob.subscribed_words.is_empty();
        blob.links[&source_id].buffered.contains(blocks.start)
            || self.has_divided_loads(blob)
            || (is_informed && pending_count < MAX_PENDING_BLOCKS)
    }

    fn is_holder_idle(&self, source_id: SourceId) -> bool {
        self.sources[&source_id].status.is_some_and(|status| {
            status.queue_micros == 0 && status.reserved_count < self.chunk_size.block_count()
        })
    }

    fn has_spare_time(&self, source_id: SourceId) -> bool {
        let (source, chunk_blocks) = (&self.sources[&source_id], self.chunk_size.block_count());
        let is_short =
            |status: HolderStatus| status.reserved_count < BUSY_HOLDER_CHUNKS * chunk_blocks;
        source.is_holder() && source.status.is_some_and(is_short)
    }

    /// Returns the holder that can deliver `blocks` at the lowest cost in seconds, among those that
    /// have no load of them.
    ///
    /// The cost is the holder's disk time and silence. Unless it is on this host, its reserved blocks,
    /// the transfer, its backlog for this reader and its zone add to that.
    pub(super) fn choose_holder(
        &self,
        now: BootTime,
        blob: &Blob,
        blocks: &Range<u32>,
    ) -> Option<(SourceId, f64)> {
        #[cfg(test)]
        super::tests::stalls::CHOICE_COUNT.with(|count| count.update(|count| count + 1));
        self.iter_holder_costs(now, blob, blocks).min_by(|left, right| left.1.total_cmp(&right.1))
    }

    fn iter_holder_costs(
        &self,
        now: BootTime,
        blob: &Blob,
        blocks: &Range<u32>,
    ) -> impl Iterator<Item = (SourceId, f64)> {
        let block_seconds =
            self.window.get_block_seconds().max(self.window.holders.get_send_seconds());
        let max_zone_seconds = match self.zone.is_empty() {
            true => 0.0,
            false => self.estimate_slack_seconds(blob, blocks) * ZONE_SLACK_FRACTION,
        };
        blob.iter_links(self.chunk_size, blocks.start).filter_map(move |(source_id, link)| {
            let source = &self.sources[&source_id];
            let loads = blob.loads.iter().filter(|load| load.source_id == source_id);
            if !source.is_connected
                || now < source.refuses_loads_until
                || !link.stored.contains(blocks.start)
                || loads.clone().any(|load| load.blocks.contains(&blocks.start))
                // One cache's disk may be slower than the link, so its cost never makes a chunk wait.
                || (!source.is_holder() && !self.can_load_now(blob, source_id, blocks))
            {
                return None;
            }
            let status = source.status.unwrap_or_default();
            let queue_seconds = f64::from(status.queue_micros) / 1e6;
            let disk_seconds = if link.available.contains(blocks.start) {
                0.0
            } else if link.buffered.contains(blocks.start) {
                queue_seconds / 2.0
            } else {
                // A cache's fast link would otherwise make its disk, which its own host needs, the cheapest.
                let exponent = 1 + i32::from(link.is_cache && self.window.is_fast());
                (queue_seconds + self.estimate_read_seconds(source_id, blocks))
                    * DISK_TIME_WEIGHT.powi(exponent)
            };
            let own_count: u32 =
                loads.clone().map(|it| blob.assigned.count_range(&it.blocks)).sum();
            let lateness = loads.filter(|load| !load.is_loaded).map(|load| now - load.ready_at);
            let silence = lateness.fold(source.get_silence(now), Duration::max);
            let network_seconds = if source.is_local {
                0.0
            } else {
                f64::from(status.reserved_count) * block_seconds / 2.0
                    + self.estimate_transfer_seconds(now, source_id, blocks.len() as u32) / 2.0
                        * (1.0 + self.count_queued_warm_loads(blob, source_id))
                    + f64::from(own_count) * source.block_seconds * OWN_BACKLOG_WEIGHT
                    + (self.get_zone_cost(source) * 2.0).min(max_zone_seconds)
            };
            Some((source_id, disk_seconds + network_seconds + silence.as_secs_f64()))
        })
    }

    /// Returns the time of a holder's disk for `blocks`. A seek takes a quarter of a chunk's time.
    pub(super) fn estimate_read_seconds(&self, source_id: SourceId, blocks: &Range<u32>) -> f64 {
        let chunk_micros = self.sources[&source_id].status.unwrap_or_default().chunk_micros;
        let chunk_fraction = blocks.len() as f64 / f64::from(self.chunk_size.block_count());
        f64::from(chunk_micros) / 1e6 * chunk_fraction.max(0.25)
    }

    /// Returns the time that a source needs for `block_count` blocks if it gets the whole window.
    pub(super) fn estimate_transfer_seconds(
        &self,
        now: BootTime,
        id: SourceId,
        block_count: u32,
    ) -> f64 {
        let latency_seconds = self.sources[&id].estimate_latency_seconds(now);
        let round_count = (f64::from(block_count) / self.window.block_count() as f64).max(1.0);
        let send_seconds = self.sources[&id].estimate_send_seconds(now, &self.window);
        let block_seconds = send_seconds.max(self.window.get_block_seconds());
        (latency_seconds * round_count).max(f64::from(block_count) * block_seconds)
    }

    /// Returns the time for which the loaded blocks of responsive holders fill the link.
    pub(super) fn estimate_slack_seconds(&self, blob: &Blob, excluded: &Range<u32>) -> f64 {
        let loads = blob.loads.iter().filter(|load| {
            load.is_loaded
                && !self.sources[&load.source_id].is_late()
                && !load.blocks.contains(&excluded.start)
        });
        let block_count: u32 = loads.map(|load| blob.assigned.count_range(&load.blocks)).sum();
        f64::from(block_count) * self.window.get_block_seconds()
    }
}
