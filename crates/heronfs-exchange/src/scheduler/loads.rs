//! Has each chunk loaded by one holder, which reads it from its disk while the link carries others.
//!
//! Blocks are requested only from memory, so the window and its delays never include a disk.

use std::ops::Range;
use std::time::Duration;

use heronfs_proto::read::{BufferState, LoadRequest, ReaderMessage};
use heronfs_proto::{BlobId, BootTime};

use super::Scheduler;
use super::blob::{Blob, Load};
use super::budget::MIN_ASSIGNED_BLOCKS;
use super::holder_choice::LoadOutcome;
use super::source::SourceId;
use super::stream::{Stream, StreamId};
use super::warm_blobs::WARM_LOAD_BLOCKS;
use crate::block::{BlockId, to_saturated_micros};
use crate::block_set::BlockSet;

/// The blocks of a load up to this length are requested without waiting for its reply.
pub(super) const MAX_PIPELINED_BLOCKS: usize = 16;
/// This many blocks at the start of a long stream are divided among several holders, because the link
/// is idle until the first disk read ends.
const DIVIDED_START_BLOCKS: u64 = 64;
/// A holder whose memory is full gets no load for this long.
const REFUSAL_DELAY: Duration = Duration::from_millis(200);

/// The blocks of a fetch that are next to get a load.
struct NextLoad {
    deadline: f64,
    fetch_index: usize,
    blocks: Range<u32>,
    is_admitted: bool,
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
                match self.try_load(
                    now,
                    blob_id,
                    blocks.clone(),
                    self.get_segment_time(stream, fetch_index, &blocks),
                ) {
                    LoadOutcome::Started => {
                        assigned_count += blocks.len() as u32;
                        blocks.end
                    }
                    LoadOutcome::Blocked => continue,
                    LoadOutcome::Postponed => blocks.end,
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
    fn count_assigned_blocks(&self, now: BootTime, stream: &Stream) -> u32 {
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
        match self.has_divided_loads(blob) {
            true => self.count_load_blocks(WARM_LOAD_BLOCKS).max(self.window.block_count() as u32),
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
        let end = if self.has_divided_loads(&self.blobs[&fetch.blob_id]) {
            divide(WARM_LOAD_BLOCKS)
        } else if stream.is_long && fetch.get_position(blocks.start) < DIVIDED_START_BLOCKS {
            divide(MAX_PIPELINED_BLOCKS as u32)
        } else if stream.is_sequential(self.chunk_size) {
            fetch.extend_to_piece_end(blocks.end)
        } else {
            blocks.end
        };
        blocks.start..end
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
        let is_divided = self.has_divided_loads(&self.blobs[&blob_id])
            && blocks.len() <= WARM_LOAD_BLOCKS as usize;
        let blob = self.blobs.get_mut(&blob_id).expect("the caller found the blob");
        let link = blob.links.get_mut(&id).expect("the caller found the link");
        let end = blocks.clone().find(|&index| !link.stored.contains(index));
        let blocks = blocks.start..end.unwrap_or(blocks.end);
        let is_loaded = link.available.count_range(&blocks) as usize == blocks.len();
        if !link.is_cache && (is_divided || blocks.len() <= MAX_PIPELINED_BLOCKS) {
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
        self.update_claim(now, (source_id, blob_id), &blocks, state);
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
    pub(super) fn record_loaded_block(
        &mut self,
        source_id: Option<SourceId>,
        block_id: BlockId,
    ) -> bool {
        let Some(blob) = self.blobs.get_mut(&block_id.blob_id) else { return false };
        blob.assigned.remove(block_id.index);
        for load in blob.loads.iter_mut().filter(|load| Some(load.source_id) == source_id) {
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
