//! One rule for a late block: it is fetched from another source if it is expected after its deadline,
//! and that source is expected to be much earlier even after the cost of fetching it twice.
//!
//! A repeated request costs link time, which is free while the window has room. A repeated load costs a
//! disk read, so under overload, when every disk has a queue, hardly any chunk is read twice.

use std::ops::Range;
use std::time::Duration;

use heronfs_proto::read::ReaderMessage;
use heronfs_proto::{BlobId, BootTime};

use super::Scheduler;
use super::blob::{Blob, Link, Load};
use super::loads::MAX_PIPELINED_BLOCKS;
use super::shared_blocks::MIN_SHARING_READERS;
use super::source::{PendingRequest, SourceId};
use crate::block::BlockId;
use crate::block_set::{BlockSet, iter_indexes};

/// Another source must be expected to save at least this much.
const MARGIN_SECONDS: f64 = 0.01;
/// A source that is late or silent is expected to stay so for this multiple of the time so far.
const OVERRUN_FACTOR: u32 = 3;
/// The first requests of a queue may already be in the source's socket, where they cannot be cancelled.
const UNMOVABLE_REQUEST_COUNT: usize = 4;
/// The time of a request at another source counts this many times.
const REPEATED_REQUEST_FACTOR: f64 = 1.5;

/// The rule. `find_alternative` returns another source, with its time and the cost of the duplicate.
fn choose_replacement(
    expected_seconds: f64,
    slack_seconds: f64,
    find_alternative: impl FnOnce() -> Option<(SourceId, f64)>,
) -> Option<SourceId> {
    if expected_seconds <= slack_seconds + MARGIN_SECONDS {
        return None;
    }
    let (source_id, seconds) = find_alternative()?;
    (seconds + MARGIN_SECONDS < expected_seconds).then_some(source_id)
}

impl Scheduler {
    /// Removes the overdue requests from the window, so that the link stays full with other blocks.
    pub(super) fn mark_overdue_requests(&mut self, now: BootTime) {
        let overdue_age = self.window.get_overdue_age();
        for source in self.sources.values_mut() {
            let requests = source.requests.iter_mut();
            for request in requests.take_while(|request| now - request.sent_at > overdue_age) {
                if !std::mem::replace(&mut request.is_overdue, true) {
                    self.window_request_count -= 1;
                }
            }
        }
    }

    /// Applies the rule to the overdue requests. Their blocks become unrequested, and so are the next at the
    /// other source. A direct request would need a free slot there, which a full link hardly ever leaves.
    pub(super) fn withdraw_late_requests(&mut self, now: BootTime) {
        let overdue_age = self.window.get_overdue_age();
        let is_overdue = |request: &&PendingRequest| now - request.sent_at > overdue_age;
        let overdue =
            self.sources.values().flat_map(|it| it.requests.iter().take_while(is_overdue));
        let is_replaced = |request: &&PendingRequest| {
            let expected_seconds = ((now - request.sent_at) * OVERRUN_FACTOR).as_secs_f64();
            let find_alternative = || self.find_punctual_source(now, request.block_id);
            let slack_seconds = self.get_slack_seconds(request.block_id);
            choose_replacement(expected_seconds, slack_seconds, find_alternative).is_some()
        };
        let replaced = overdue.filter(|request| !request.is_superseded).filter(is_replaced);
        for block_id in Vec::from_iter(replaced.map(|request| request.block_id)) {
            self.supersede_requests(block_id);
            let blob = self.blobs.get_mut(&block_id.blob_id).expect("it has another source");
            blob.requested.remove(block_id.index);
        }
    }

    /// Returns the source without an overdue request that would send a block soonest, and that time.
    fn find_punctual_source(&self, now: BootTime, block_id: BlockId) -> Option<(SourceId, f64)> {
        let (blob, index) = (self.blobs.get(&block_id.blob_id)?, block_id.index);
        let is_eligible = |&(source_id, link): &(SourceId, &Link)| {
            let source = &self.sources[&source_id];
            let is_own = |load: &Load| load.source_id == source_id && load.blocks.contains(&index);
            // The other chunks in a holder's memory are claimed, and get no request.
            let is_claimed =
                source.is_holder() && self.has_fast_reader(blob) && !blob.loads.iter().any(is_own);
            link.available.contains(index)
                && !(source.is_late() || is_claimed || now < source.busy_until)
        };
        let links = blob.iter_links(self.chunk_size, index).filter(is_eligible);
        let times = links.map(|(id, _)| (id, self.estimate_repeat_seconds(id)));
        times.min_by(|left, right| left.1.total_cmp(&right.1))
    }

    fn estimate_repeat_seconds(&self, source_id: SourceId) -> f64 {
        self.sources[&source_id].estimate_queue_seconds(1) * REPEATED_REQUEST_FACTOR
    }

    /// Applies the rule to the oldest and to the last requests of each source, while the window has
    /// room. No block has slack then.
    pub(super) fn repeat_late_requests(&mut self, now: BootTime) {
        let min_age = self.window.get_late_age() + Duration::from_secs_f64(MARGIN_SECONDS);
        let mut candidates = Vec::new();
        for source in self.sources.values().filter(|source| !source.requests.is_empty()) {
            let live = source.requests.iter().enumerate().filter(|(_, it)| !it.is_superseded);
            let old = live.clone().take_while(|(_, request)| now - request.sent_at > min_age);
            let get_overrun = |sent_at: BootTime| ((now - sent_at) * OVERRUN_FACTOR).as_secs_f64();
            candidates.extend(old.map(|(_, it)| (get_overrun(it.sent_at), it.block_id)));
            if let Some((UNMOVABLE_REQUEST_COUNT.., last)) = live.clone().next_back()
                && now - last.sent_at <= min_age
            {
                candidates.push((source.estimate_queue_seconds(0), last.block_id));
            }
        }
        candidates.sort_by(|left, right| right.0.total_cmp(&left.0));
        let request_limit = self.window.block_count();
        for (expected_seconds, block_id) in candidates {
            if self.window_request_count >= request_limit {
                return;
            }
            let replacement = choose_replacement(expected_seconds, 0.0, || {
                let source_id = self.choose_alternative(now, block_id)?;
                Some((source_id, self.estimate_repeat_seconds(source_id)))
            });
            if let Some(source_id) = replacement {
                let BlockId { blob_id, index } = block_id;
                self.supersede_requests(block_id);
                self.request_blocks(now, source_id, blob_id, index..index + 1);
            }
        }
    }

    /// Returns the time until a block is late for every stream that needs it. A read that waits for
    /// its own read-ahead thus causes no second disk read while the link is full.
    fn get_slack_seconds(&self, block_id: BlockId) -> f64 {
        let stream_ids =
            self.blobs.get(&block_id.blob_id).into_iter().flat_map(|it| &it.stream_ids);
        let slacks = stream_ids.filter_map(|id| self.streams.get(id)).filter_map(|stream| {
            let fetch = stream.fetches.iter().find(|fetch| fetch.needs_block(block_id))?;
            Some(self.get_deadlines(stream).get_slack_seconds(
                fetch,
                self.get_segment(fetch),
                block_id.index,
            ))
        });
        slacks.reduce(f64::max).unwrap_or(f64::INFINITY)
    }

    /// Returns the cheapest source that has a block in memory, and no request for it.
    pub(super) fn choose_alternative(&self, now: BootTime, block_id: BlockId) -> Option<SourceId> {
        let blob = self.blobs.get(&block_id.blob_id)?;
        let zone_word = self.get_zone_word(now, blob, block_id.index / u64::BITS);
        let is_in_zone = zone_word >> (block_id.index % u64::BITS) & 1 == 1;
        let links = blob.iter_links(self.chunk_size, block_id.index);
        let candidates = links.filter(|(_, link)| link.available.contains(block_id.index));
        let costs = candidates.filter_map(|(source_id, _)| {
            let source = &self.sources[&source_id];
            let is_eligible = !(is_in_zone && source.is_other_zone)
                && source.requests.iter().all(|other| other.block_id != block_id);
            Some((
                source_id,
                self.get_request_cost(now, source, self.get_zone_cost(source))
                    .filter(|_| is_eligible)?,
            ))
        });
        costs.min_by(|left, right| left.1.total_cmp(&right.1)).map(|(source_id, _)| source_id)
    }

    /// Cancels every live request for a block.
    pub(super) fn supersede_requests(&mut self, block_id: BlockId) {
        let mut source_ids = Vec::new();
        for (&source_id, source) in &mut self.sources {
            for request in source.requests.iter_mut().filter(|request| request.block_id == block_id)
            {
                if !std::mem::replace(&mut request.is_superseded, true) {
                    source_ids.push(source_id);
                }
            }
        }
        let BlockId { blob_id, index: block_index } = block_id;
        for source_id in source_ids {
            self.send_message(source_id, blob_id, ReaderMessage::Cancel { blob_id, block_index });
        }
    }

    /// Applies the rule to the loads of the `needed` blocks, unless enough readers have them.
    pub(super) fn repeat_late_loads(
        &mut self,
        now: BootTime,
        blob_id: BlobId,
        mut needed: BlockSet,
    ) {
        for (index, word) in Vec::from_iter(needed.iter_words()) {
            let shared = self.get_shared_word(&self.blobs[&blob_id], index, MIN_SHARING_READERS);
            needed.set_word(index, word & !shared);
        }
        let mut unvisited = needed.clone();
        loop {
            let Some(index) = iter_indexes(unvisited.iter_words()).next() else { return };
            let blob = &self.blobs[&blob_id];
            let loads = blob.loads.iter().filter(|load| load.blocks.contains(&index));
            let bounds = blob.loads.iter().flat_map(|load| [load.blocks.start, load.blocks.end]);
            let mut blocks =
                index..bounds.filter(|&bound| bound > index).min().unwrap_or(index + 1);
            unvisited.set_range(blocks.clone(), false);
            blocks.end = blocks.clone().rfind(|&it| needed.contains(it)).unwrap_or(index) + 1;
            let is_sending = |load: &Load| {
                load.is_loaded
                    && self.sources[&load.source_id]
                        .is_responsive(now, self.window.get_overdue_age())
            };
            let is_only_slow = loads.clone().any(is_sending);
            let expected_seconds = loads
                .map(|load| self.estimate_load_seconds(now, blob, load, &needed, &blocks))
                .fold(f64::INFINITY, f64::min);
            let slack_seconds = self.get_slack_seconds(BlockId { blob_id, index });
            // A holder that is only slow keeps the first half, which shortens the second disk read.
            if is_only_slow && blocks.len() >= MAX_PIPELINED_BLOCKS {
                blocks.start += blocks.len() as u32 / 2;
            }
            let replacement = choose_replacement(expected_seconds, slack_seconds, || {
                let (source_id, seconds) = self.choose_holder(now, blob, &blocks)?;
                // A disk that was idle has no estimate, or that of a burst.
                let block_seconds = self.window.get_block_seconds();
                let min_seconds = f64::from(blob.is_cold) * blocks.len() as f64 * block_seconds;
                let disk_seconds = self.estimate_read_seconds(source_id, &blocks).max(min_seconds);
                Some((source_id, seconds + disk_seconds))
            });
            if let Some(source_id) = replacement {
                self.start_load(now, source_id, blob_id, blocks);
            }
        }
    }

    /// Returns the time until the holder of `load` has delivered the `needed` ones of `blocks`.
    fn estimate_load_seconds(
        &self,
        now: BootTime,
        blob: &Blob,
        load: &Load,
        needed: &BlockSet,
        blocks: &Range<u32>,
    ) -> f64 {
        let source = &self.sources[&load.source_id];
        let delay = match load.is_loaded {
            true => source.get_silence(now) * OVERRUN_FACTOR,
            false => (load.ready_at - now).max((now - load.ready_at) * OVERRUN_FACTOR),
        };
        let own_seconds =
            self.estimate_transfer_seconds(now, load.source_id, needed.count_range(blocks));
        let earlier = (blob.loads.iter().take_while(|other| *other != load))
            .filter(|other| other.source_id == load.source_id);
        let earlier_count: u32 = earlier.map(|other| needed.count_range(&other.blocks)).sum();
        let earlier_seconds =
            f64::from(earlier_count) * source.estimate_send_seconds(now, &self.window);
        delay.as_secs_f64().max(earlier_seconds) + own_seconds
    }
}
