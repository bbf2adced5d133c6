//! Assigns each chunk to one holder, which reads it from its disk while the link carries others.
//!
//! Blocks are requested only from memory, so the window and its delays never include a disk.

use std::ops::Range;
use std::time::Duration;

use heronfs_proto::read::{BufferState, LoadRequest, ReaderMessage};
use heronfs_proto::{BlobId, BootTime};

use super::Scheduler;
use super::blob::{Blob, Load};
use super::budget::MIN_ASSIGNED_BLOCKS;
use super::source::SourceId;
use super::stream::{Stream, StreamId};
use super::striping::STRIPE_BLOCKS;
use crate::block::{BlockId, to_saturated_micros};
use crate::block_set::{BlockSet, get_range_word};

/// A holder gets no further load of a blob while this many blocks of it wait for its disk.
const MAX_PENDING_BLOCKS: usize = 48;
/// The blocks of a load up to this length are requested without waiting for its reply.
const MAX_PIPELINED_BLOCKS: usize = 16;
/// This many blocks at the start of a long stream are divided among several holders, because the link
/// is idle until the first disk read ends.
const DIVIDED_START_BLOCKS: u64 = 64;
/// The weight, in the cost of a holder, of its time for the blocks that it already has to deliver.
const OWN_BACKLOG_WEIGHT: f64 = 0.4;
/// The weight of disk time in the cost of a holder, because a read also delays other readers.
pub(super) const DISK_TIME_WEIGHT: f64 = 2.0;
/// Another zone costs at most this fraction of the loaded blocks' link time, so that the link does
/// not idle while a holder of this zone reads its disk.
const ZONE_SLACK_FRACTION: f64 = 0.25;
/// A chunk needs no holder if this many readers have it. Each one's uplink also serves others, so
/// fewer often cannot fill the link.
pub(super) const MIN_SHARING_READERS: usize = 3;
/// A holder whose memory is full gets no load for this long.
const REFUSAL_DELAY: Duration = Duration::from_millis(200);

/// The blocks of a fetch that are next to get a load.
struct NextLoad {
    deadline: f64,
    fetch_index: usize,
    blocks: Range<u32>,
    is_admitted: bool,
}

enum LoadOutcome {
    Started,
    /// The blocks need no holder, or have none. Later ones may.
    Skipped,
    /// The blocks wait for a holder, and so do the later ones of their segment.
    Blocked,
}

impl Scheduler {
    /// Assigns the next chunks of a stream, the earliest deadline first. It admits those beyond the
    /// window only while the loads within it cannot fill the link.
    pub(super) fn assign_stream_loads(&mut self, now: BootTime, stream_id: StreamId) {
        let Some(stream) = self.streams.get(&stream_id) else { return };
        let (deadlines, horizon_end) = (self.get_deadlines(stream), self.get_horizon_end(stream));
        let (mut assigned_count, mut shared_count) = (self.count_assigned_blocks(now, stream), 0);
        let find_next_load = |this: &Self, fetch_index: usize, start: u32| {
            let fetch = &this.streams[&stream_id].fetches[fetch_index];
            let assigned = &this.blobs[&fetch.blob_id].assigned;
            let needed = fetch.find_unassigned_blocks(assigned, start, this.chunk_size);
            let is_admitted = needed.is_some();
            let is_near = |blocks: &Range<u32>| {
                fetch.is_started && fetch.get_position(blocks.start) < horizon_end
            };
            let blocks = needed.or_else(|| fetch.find_unadmitted_blocks().filter(is_near))?;
            let deadline = deadlines.get_deadline(fetch, this.get_segment(fetch), blocks.start);
            Some(NextLoad { deadline, fetch_index, blocks, is_admitted })
        };
        let mut queue =
            Vec::from_iter((0..stream.fetches.len()).filter_map(|it| find_next_load(self, it, 0)));
        while let Some(index) =
            (0..queue.len()).min_by(|&a, &b| queue[a].deadline.total_cmp(&queue[b].deadline))
        {
            let NextLoad { fetch_index, blocks, is_admitted, .. } = queue.swap_remove(index);
            let stream = &self.streams[&stream_id];
            let blob_id = stream.fetches[fetch_index].blob_id;
            let max_count = self.get_max_assigned_count(&self.blobs[&blob_id]);
            if assigned_count >= max_count {
                return;
            }
            let start = if is_admitted {
                let blocks = self.get_load_range(stream, fetch_index, blocks);
                match self.try_load(now, blob_id, blocks.clone()) {
                    LoadOutcome::Started => {
                        assigned_count += blocks.len() as u32;
                        blocks.end
                    }
                    LoadOutcome::Blocked => continue,
                    // A chunk that is skipped takes the smaller ones of its word with it. Otherwise
                    // each message would cost a choice for each of up to 1,024 chunks.
                    LoadOutcome::Skipped => {
                        let is_small = self.chunk_size.block_count() < u64::BITS;
                        let end = if is_small {
                            blocks.end.next_multiple_of(u64::BITS)
                        } else {
                            blocks.end
                        };
                        let needed = &self.streams[&stream_id].fetches[fetch_index].needed;
                        shared_count += needed.count_range(&(blocks.start..end));
                        end
                    }
                }
            } else if assigned_count + shared_count < max_count && self.can_read_deep(now, stream) {
                self.admit_blocks(stream_id, fetch_index, blocks.clone());
                blocks.start
            } else {
                continue;
            };
            queue.extend(find_next_load(self, fetch_index, start));
        }
    }

    /// Returns the number of needed blocks of `stream` that have a load at a responsive source.
    pub(super) fn count_assigned_blocks(&self, now: BootTime, stream: &Stream) -> u32 {
        let max_delay = self.window.get_overdue_age();
        let (mut blob_id, mut assigned, mut count) = (None, BlockSet::default(), 0);
        for fetch in stream.fetches.iter().filter(|fetch| !fetch.needed.is_empty()) {
            if blob_id.replace(fetch.blob_id) != Some(fetch.blob_id) {
                assigned = BlockSet::default();
                (self.blobs[&fetch.blob_id].loads.iter())
                    .filter(|load| self.sources[&load.source_id].is_responsive(now, max_delay))
                    .for_each(|load| assigned.set_range(load.blocks.clone(), true));
            }
            let words = fetch.needed.iter_words();
            count += words
                .map(|(index, word)| (word & assigned.get_word(index)).count_ones())
                .sum::<u32>();
        }
        count
    }

    /// Returns the number of a stream's blocks that may have loads, if the next is one of `blob`.
    fn get_max_assigned_count(&self, blob: &Blob) -> u32 {
        match self.is_striped(blob) {
            true => self.count_load_blocks(STRIPE_BLOCKS).max(self.window.block_count() as u32),
            false => self
                .count_load_blocks(self.chunk_size.block_count().max(MAX_PIPELINED_BLOCKS as u32))
                .max(MIN_ASSIGNED_BLOCKS),
        }
    }

    /// Returns the range to load for the unassigned `blocks` of a fetch.
    fn get_load_range(
        &self,
        stream: &Stream,
        fetch_index: usize,
        blocks: Range<u32>,
    ) -> Range<u32> {
        let fetch = &stream.fetches[fetch_index];
        let divide = |length: u32| blocks.end.min((blocks.start + 1).next_multiple_of(length));
        let end = if self.is_striped(&self.blobs[&fetch.blob_id]) {
            divide(STRIPE_BLOCKS)
        } else if stream.is_long && fetch.get_position(blocks.start) < DIVIDED_START_BLOCKS {
            divide(MAX_PIPELINED_BLOCKS as u32)
        } else if stream.is_sequential(self.chunk_size) {
            fetch.extend_to_piece_end(blocks.end)
        } else {
            blocks.end
        };
        blocks.start..end
    }

    /// Starts a load of `blocks` at their cheapest holder, unless that is busy or readers have them.
    fn try_load(&mut self, now: BootTime, blob_id: BlobId, blocks: Range<u32>) -> LoadOutcome {
        let blob = &self.blobs[&blob_id];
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
        let is_shared = self.is_shared(blob, &blocks, MIN_SHARING_READERS);
        if self.can_load_now(blob, source_id, &blocks)
            && !self.has_backlog(now, blob, source_id)
            && (!is_shared || self.is_holder_idle(source_id))
        {
            self.start_load(now, source_id, blob_id, blocks);
            return LoadOutcome::Started;
        }
        if is_shared { LoadOutcome::Skipped } else { LoadOutcome::Blocked }
    }

    /// Returns whether a holder has blocks to send for longer than its disk needs for another load.
    fn has_backlog(&self, now: BootTime, blob: &Blob, source_id: SourceId) -> bool {
        let source = &self.sources[&source_id];
        let loads = blob.loads.iter().filter(|load| load.source_id == source_id);
        let block_count: u32 = loads.map(|load| blob.assigned.count_range(&load.blocks)).sum();
        let block_seconds = self.window.holders.get_source_seconds(now, &source.send_rate);
        let delay = source.get_disk_delay() + self.window.get_overdue_age();
        f64::from(block_count) * block_seconds > delay.as_secs_f64()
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
            || self.is_striped(blob)
            || (is_informed && pending_count < MAX_PENDING_BLOCKS)
    }

    fn is_holder_idle(&self, source_id: SourceId) -> bool {
        self.sources[&source_id].status.is_some_and(|status| {
            status.queue_micros == 0 && status.reserved_count < self.chunk_size.block_count()
        })
    }

    /// Returns the blocks of a word that `min_count` responsive readers of this zone have without a load.
    pub(super) fn get_shared_word(&self, blob: &Blob, word_index: u32, min_count: usize) -> u64 {
        // The word at index `n` has the blocks of more than `n` readers.
        let mut words = [0; MIN_SHARING_READERS];
        for (source_id, link) in blob.iter_reader_links() {
            let source = &self.sources[&source_id];
            if !source.has_fixed_bandwidth() && !source.is_late() {
                let mut carry =
                    link.available.get_word(word_index) & !link.stored.get_word(word_index);
                for word in &mut words {
                    (*word, carry) = (*word | carry, *word & carry);
                }
            }
        }
        words[min_count - 1]
    }

    /// Returns whether each of `blocks` is in [`Self::get_shared_word`].
    fn is_shared(&self, blob: &Blob, blocks: &Range<u32>, min_count: usize) -> bool {
        (blocks.start / u64::BITS..blocks.end.div_ceil(u64::BITS)).all(|index| {
            get_range_word(blocks, index) & !self.get_shared_word(blob, index, min_count) == 0
        })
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
        let block_seconds =
            self.window.get_block_seconds().max(self.window.holders.get_send_seconds());
        let max_zone_seconds = match self.zone.is_empty() {
            true => 0.0,
            false => self.estimate_slack_seconds(blob, blocks) * ZONE_SLACK_FRACTION,
        };
        let candidates =
            blob.iter_links(self.chunk_size, blocks.start).filter_map(|(source_id, link)| {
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
                    (queue_seconds + self.estimate_read_seconds(source_id, blocks))
                        * DISK_TIME_WEIGHT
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
                            * (1.0 + self.count_queued_stripes(blob, source_id))
                        + f64::from(own_count) * source.block_seconds * OWN_BACKLOG_WEIGHT
                        + (self.get_zone_cost(source) * 2.0).min(max_zone_seconds)
                };
                Some((source_id, disk_seconds + network_seconds + silence.as_secs_f64()))
            });
        candidates.min_by(|left, right| left.1.total_cmp(&right.1))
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
        let send_seconds =
            self.window.holders.get_source_seconds(now, &self.sources[&id].send_rate);
        let block_seconds = send_seconds.max(self.window.get_block_seconds());
        (latency_seconds * round_count).max(f64::from(block_count) * block_seconds)
    }

    /// Returns the time for which the loaded blocks of responsive holders fill the link.
    fn estimate_slack_seconds(&self, blob: &Blob, excluded: &Range<u32>) -> f64 {
        let loads = blob.loads.iter().filter(|load| {
            load.is_loaded
                && !self.sources[&load.source_id].is_late()
                && !load.blocks.contains(&excluded.start)
        });
        let block_count: u32 = loads.map(|load| blob.assigned.count_range(&load.blocks)).sum();
        f64::from(block_count) * self.window.get_block_seconds()
    }

    pub(super) fn start_load(
        &mut self,
        now: BootTime,
        id: SourceId,
        blob_id: BlobId,
        blocks: Range<u32>,
    ) {
        let slack = self.estimate_slack_seconds(&self.blobs[&blob_id], &blocks);
        let slack_micros = to_saturated_micros(Duration::from_secs_f64(slack));
        let is_stripe =
            self.is_striped(&self.blobs[&blob_id]) && blocks.len() <= STRIPE_BLOCKS as usize;
        let blob = self.blobs.get_mut(&blob_id).expect("the caller found the blob");
        let link = blob.links.get_mut(&id).expect("the caller found the link");
        let end = blocks.clone().find(|&index| !link.stored.contains(index));
        let blocks = blocks.start..end.unwrap_or(blocks.end);
        let is_loaded = link.available.count_range(&blocks) as usize == blocks.len();
        if !link.is_cache && (is_stripe || blocks.len() <= MAX_PIPELINED_BLOCKS) {
            link.available.set_range(blocks.clone(), true);
        }
        let (unreceived_count, mut ready_at) = (blocks.len() as u32, now);
        let source = self.sources.get_mut(&id).expect("a link has a source");
        if source.is_holder() {
            source.asked_at.get_or_insert(now);
        }
        if let Some(status) = &mut source.status {
            status.reserved_count = status.reserved_count.saturating_add(unreceived_count);
            ready_at += self.window.typical_latency() / 2;
        }
        // A holder announces its delay, and a cache does not.
        if link.is_cache {
            ready_at += self.sources[&id].get_disk_delay();
        }
        blob.assigned.set_range(blocks.clone(), true);
        blob.loads.push(Load {
            source_id: id,
            blocks: blocks.clone(),
            is_loaded,
            ready_at,
            unreceived_count,
        });
        self.loading_blob_ids.insert(blob_id);
        let request = LoadRequest { blob_id, blocks, slack_micros, class: None };
        self.send_message(id, blob_id, ReaderMessage::Load(request));
    }

    /// Ends the loads that are stranded or that no stream needs, and gives a second holder to those that are late.
    pub(super) fn maintain_loads(&mut self, now: BootTime) {
        for blob_id in Vec::from_iter(self.loading_blob_ids.iter().copied()) {
            let Some(blob) = self.blobs.get(&blob_id).filter(|it| !it.loads.is_empty()) else {
                self.loading_blob_ids.remove(&blob_id);
                continue;
            };
            let (mut assigned, mut needed) = (BlockSet::default(), BlockSet::default());
            for fetch in self.iter_blob_fetches(blob_id) {
                for (index, word) in blob.assigned.iter_words() {
                    assigned.add_word(index, word & fetch.get_unreceived_word(index));
                    needed.add_word(index, word & fetch.needed.get_word(index));
                }
            }
            self.blobs.get_mut(&blob_id).expect("the blob was found above").assigned = assigned;
            let stranded = self.list_stranded_loads(now, &self.blobs[&blob_id]);
            self.end_loads(blob_id, |blob, load| {
                blob.assigned.count_range(&load.blocks) == 0 || stranded.contains(load)
            });
            needed.intersect(&self.blobs[&blob_id].assigned);
            self.repeat_late_loads(now, blob_id, needed);
        }
    }

    /// Applies [`heronfs_proto::read::SourceMessage::Buffer`].
    pub(super) fn handle_buffer(
        &mut self,
        now: BootTime,
        source_id: SourceId,
        blob_id: BlobId,
        blocks: Range<u32>,
        state: BufferState,
    ) {
        let Some(blob) = self.blobs.get_mut(&blob_id) else { return };
        let Some(link) = blob.links.get_mut(&source_id) else { return };
        if blocks.len() > self.chunk_size.block_count() as usize {
            return;
        }
        let is_own = |load: &Load| load.source_id == source_id && load.is_within(&blocks);
        let is_buffered = matches!(state, BufferState::Queued { .. } | BufferState::Loaded { .. });
        link.buffered.set_range(blocks.clone(), is_buffered);
        link.available.set_range(blocks.clone(), matches!(state, BufferState::Loaded { .. }));
        match state {
            BufferState::Queued { delay_micros } => {
                blob.is_cold = true;
                for load in blob.loads.iter_mut().filter(|load| is_own(load) && !load.is_loaded) {
                    load.ready_at = now + Duration::from_micros(delay_micros.into());
                }
            }
            BufferState::Loaded { .. } => {
                blob.has_loaded_buffer = true;
                if blob.is_cold
                    && let Some(status) = self.sources[&source_id].status
                {
                    let chunk_seconds = f64::from(status.chunk_micros) / 1e6;
                    self.window
                        .holders
                        .record_disk_time(chunk_seconds / f64::from(self.chunk_size.block_count()));
                }
                self.complete_loads(now, source_id, blob_id, &blocks);
            }
            BufferState::Evicted => {}
            BufferState::Refused | BufferState::Absent => {
                if state == BufferState::Absent {
                    link.stored.set_range(blocks.clone(), false);
                    self.record_block_failure(blob_id, &blocks);
                } else if let Some(source) = self.sources.get_mut(&source_id) {
                    source.refuses_loads_until = now + REFUSAL_DELAY;
                }
                self.end_loads(blob_id, |_, load| is_own(load));
            }
        }
        self.blobs.get_mut(&blob_id).expect("found above").reconcile_available_blocks(source_id);
    }

    /// Records that a source has loaded `blocks`, and withdraws their reads at other sources.
    pub(super) fn complete_loads(
        &mut self,
        now: BootTime,
        id: SourceId,
        blob_id: BlobId,
        blocks: &Range<u32>,
    ) {
        let blob = self.blobs.get_mut(&blob_id).expect("the caller found the blob");
        let own_loads =
            blob.loads.iter_mut().filter(|it| it.source_id == id && it.is_within(blocks));
        if own_loads.map(|load| load.is_loaded = true).count() > 0 {
            self.suspend_late_caches(now, blob_id, blocks);
            self.end_loads(blob_id, |_, load| !load.is_loaded && load.is_within(blocks));
        }
    }

    /// Records a verified block, and returns whether that ended a load.
    pub(super) fn record_loaded_block(&mut self, source_id: SourceId, block_id: BlockId) -> bool {
        let blob = self.blobs.get_mut(&block_id.blob_id).expect("a fetch keeps its blob");
        blob.assigned.remove(block_id.index);
        for load in blob.loads.iter_mut().filter(|load| load.source_id == source_id) {
            let received_count = u32::from(load.blocks.contains(&block_id.index));
            load.unreceived_count = load.unreceived_count.saturating_sub(received_count);
        }
        self.end_loads(block_id.blob_id, |blob, load| {
            load.blocks.contains(&block_id.index) && blob.assigned.count_range(&load.blocks) == 0
        })
    }

    /// Removes the matching loads, so that their blocks can be assigned again. Returns whether
    /// there were any.
    pub(super) fn end_loads(
        &mut self,
        blob_id: BlobId,
        is_ended: impl Fn(&Blob, &Load) -> bool,
    ) -> bool {
        let Some(blob) = self.blobs.get_mut(&blob_id) else { return false };
        if !blob.loads.iter().any(|load| is_ended(blob, load)) {
            return false;
        }
        let ended: Vec<_>;
        (ended, blob.loads) =
            std::mem::take(&mut blob.loads).into_iter().partition(|load| is_ended(blob, load));
        let mut covered = BlockSet::default();
        blob.loads.iter().for_each(|load| covered.set_range(load.blocks.clone(), true));
        blob.assigned.intersect(&covered);
        for Load { source_id, blocks, unreceived_count, .. } in ended {
            if unreceived_count > 0 {
                self.send_message(source_id, blob_id, ReaderMessage::Unload { blob_id, blocks });
            }
        }
        true
    }
}
