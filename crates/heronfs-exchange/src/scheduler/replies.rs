//! Applies what sources send: blocks, refusals and bitmaps.

use bytes::Bytes;
use heronfs_proto::read::{
    BlockHeader, MAX_QUEUED_BLOCKS, MissingCause, ReaderMessage, SourceMessage,
};
use heronfs_proto::{BlobId, BootTime, Hash};
use rand::RngExt;
use std::ops::Range;
use std::time::Duration;

use super::blob::Link;
use super::source::{PendingRequest, SourceId};
use super::{Output, REFILLS_PER_WINDOW, Scheduler};
use crate::block::{Block, BlockId, DeliveredBlock, Origin, to_wrapping_micros};

/// A holder that refused a request is not asked again for a random multiple of the window's target
/// delay in this range: 300 ms on average at 200 Mbit/s.
const BUSY_DELAY_FACTORS: Range<f64> = 15.0..45.0;

/// A block that is hashed but not yet compared with the index.
#[derive(Debug)]
pub struct ReceivedBlock {
    pub header: BlockHeader,
    pub header_received_at: BootTime,
    pub data: Bytes,
    pub block_hash: Hash,
    /// The hash that the block and its proof give for the chunk; `None` if the proof is malformed.
    pub chunk_hash: Option<Hash>,
}

impl Scheduler {
    /// Applies any message but a block or a denial.
    pub fn handle_message(&mut self, now: BootTime, source_id: SourceId, message: SourceMessage) {
        let Some(source) = self.sources.get_mut(&source_id) else { return };
        source.mark_heard(now);
        match message {
            SourceMessage::Missing { blob_id, block_index: index, cause } => {
                self.handle_missing_block(now, source_id, BlockId { blob_id, index }, cause);
            }
            SourceMessage::Readers { blob_id, readers } => {
                self.handle_readers(now, blob_id, readers, false);
                if let Some(blob) = self.blobs.get_mut(&blob_id) {
                    blob.referred_at.get_or_insert(now);
                }
            }
            SourceMessage::Have { blob_id, words } => {
                self.handle_bitmap(now, source_id, blob_id, &words);
            }
            SourceMessage::Stored { blob_id, words } => {
                self.handle_stored_bitmap(now, source_id, blob_id, &words);
            }
            SourceMessage::SlotGranted(blob_id) => self.handle_slot(source_id, blob_id),
            // A sharing reader can be any user's process, and could grow `Link::buffered` without bound.
            SourceMessage::Buffer { blob_id, blocks, state } if source.is_holder() => {
                self.handle_buffer(now, source_id, blob_id, blocks, state);
                self.schedule_blob_loads(now, blob_id);
            }
            SourceMessage::Status(status) => {
                let is_first = source.status.replace(status).is_none();
                if is_first {
                    self.schedule_all_loads(now);
                }
            }
            _ => {}
        }
    }

    pub fn handle_block(&mut self, now: BootTime, source_id: SourceId, received: ReceivedBlock) {
        let ReceivedBlock { header, header_received_at, data, chunk_hash, .. } = received;
        let BlockHeader { blob_id, leaf_count, proof, requested_at_micros, backlog, .. } = header;
        let block_id = BlockId { blob_id, index: header.block_index };
        let block = Block { data, leaf_count, proof };
        let sent_at_micros = header.sent_at_micros;
        let one_way_micros = to_wrapping_micros(header_received_at).wrapping_sub(sent_at_micros);
        let is_window_full = self.was_window_full;
        let Some(request) = self.complete_request(source_id, block_id) else { return };
        let source = self.sources.get_mut(&source_id).expect("the source had the request");
        source.mark_heard(now);
        let latency = now - request.sent_at;
        let queue_delay = source.record_block(now, latency, one_way_micros);
        // A holder that also sends to the blob's other readers is not slow: they pass those blocks on.
        let is_shared =
            backlog > 0 && self.blobs.get(&blob_id).is_some_and(|it| !it.reader_ids.is_empty());
        let send_seconds = source.send_rate.record_block(now, requested_at_micros, sent_at_micros);
        if let Some(seconds) = send_seconds.filter(|_| source.is_holder() && !is_shared) {
            self.window.holders.record_sample(seconds, self.window.is_link_full());
        }
        let backlog = self.window.get_block_time() * backlog.min(MAX_QUEUED_BLOCKS as u32);
        // On a fast link the delay is mostly this reader's, and one late block would idle its holder.
        let is_local_delay = source.is_holder() && self.window.is_fast();
        source.record_backlog(backlog, if is_local_delay { Duration::ZERO } else { queue_delay });
        let transit_time = source.get_transit_time(request.sent_at, requested_at_micros);
        self.window.record_block(
            now,
            latency,
            queue_delay,
            transit_time.min(latency),
            is_window_full,
        );
        self.link_counters.block_count += u64::from(!source.is_local);
        match source.is_local {
            true => self.window.floor.skip_interval(),
            false => self.window.floor.record_block(now, is_window_full),
        }

        let mut fetches = self.streams.values().flat_map(|stream| &stream.fetches);
        match fetches.find_map(|fetch| fetch.verify_block(block_id, block.data.len(), chunk_hash)) {
            Some(true) => self.accept_block(now, source_id, request, block),
            Some(false) => self.reject_block(source_id, block_id),
            None => self.link_counters.duplicate_count += 1,
        }
        self.pending.block_count += 1;
        if self.pending.block_count * REFILLS_PER_WINDOW >= self.window_request_count {
            self.schedule_requests(now);
        }
        self.pending.slots.insert((source_id, block_id.blob_id));
    }

    fn handle_missing_block(
        &mut self,
        now: BootTime,
        source_id: SourceId,
        block_id: BlockId,
        cause: MissingCause,
    ) {
        match self.complete_request(source_id, block_id).map(|_| cause) {
            Some(MissingCause::Absent) => self.withdraw_block(source_id, block_id),
            Some(MissingCause::NotLoaded) => self.forget_loaded_block(source_id, block_id),
            Some(MissingCause::Busy) => {
                self.window.record_refusal(now);
                let source = self.sources.get_mut(&source_id).expect("the source had the request");
                source.busy_until = now
                    + Duration::from_secs_f64(
                        self.window.get_target_seconds()
                            * self.rng.random_range(BUSY_DELAY_FACTORS),
                    );
            }
            Some(MissingCause::Cancelled) | None => {}
        }
        self.schedule_requests(now);
        self.pending.slots.insert((source_id, block_id.blob_id));
    }

    fn handle_bitmap(
        &mut self,
        now: BootTime,
        source_id: SourceId,
        blob_id: BlobId,
        words: &[(u32, u64)],
    ) {
        let Some(blob) = self.blobs.get_mut(&blob_id) else { return };
        if let Some(link) = blob.links.get_mut(&source_id)
            && !blob.subscribed_words.is_empty()
        {
            link.has_bitmap = true;
            link.available.set_words_within(words, &blob.subscribed_words);
            if !link.stored.is_empty() {
                self.complete_cache_loads(now, source_id, blob_id);
                self.schedule_blob_loads(now, blob_id);
            }
            self.schedule_refill(now);
        }
    }

    /// Records that a holder has granted a slot.
    fn handle_slot(&mut self, source_id: SourceId, blob_id: BlobId) {
        if let Some(link) = self.find_link(source_id, blob_id) {
            link.has_slot = true;
        }
    }

    /// Returns the slot at a holder, if it has no pending request for the blob.
    pub(super) fn release_slot(&mut self, source_id: SourceId, blob_id: BlobId) {
        let Some(source) = self.sources.get(&source_id) else { return };
        if source.requests.iter().all(|request| request.block_id.blob_id != blob_id)
            && let Some(link) = self.find_link(source_id, blob_id)
            && std::mem::take(&mut link.has_slot)
        {
            self.send_message(source_id, blob_id, ReaderMessage::Release(blob_id));
        }
    }

    fn find_link(&mut self, source_id: SourceId, blob_id: BlobId) -> Option<&mut Link> {
        self.blobs.get_mut(&blob_id)?.links.get_mut(&source_id)
    }

    fn complete_request(
        &mut self,
        source_id: SourceId,
        block_id: BlockId,
    ) -> Option<PendingRequest> {
        let request = self.sources.get_mut(&source_id)?.take_request(block_id)?;
        self.release_request(request);
        Some(request)
    }

    /// Frees the window slot of a request that has ended, and lets its block be requested again.
    pub(super) fn release_request(&mut self, request: PendingRequest) {
        self.window_request_count -= usize::from(!request.is_overdue);
        if let Some(blob) = self.blobs.get_mut(&request.block_id.blob_id)
            && !request.is_superseded
        {
            blob.requested.remove(request.block_id.index);
        }
    }

    fn accept_block(
        &mut self,
        now: BootTime,
        source_id: SourceId,
        request: PendingRequest,
        block: Block,
    ) {
        let block_id = request.block_id;
        if request.is_superseded {
            self.supersede_requests(block_id);
        }
        let blob = self.blobs.get_mut(&block_id.blob_id).expect("a fetch keeps its blob");
        blob.requested.remove(block_id.index);
        if let Some(link) = blob.links.get_mut(&source_id) {
            link.useful_at = now;
        }
        let segment_index = block_id.get_chunk_id(self.chunk_size).get_part_id().index;
        if let Some(segment) = blob.segments.get_mut(&segment_index) {
            (segment.progress_at, segment.lookup_count) = (now, 0);
        }
        let source = self.sources.get_mut(&source_id).expect("the source had the request");
        (source.verified_at, self.verified_at) = (now, now);
        let create_origin = if source.is_holder() { Origin::Holder } else { Origin::Reader };
        let delivered = DeliveredBlock { block, origin: create_origin(source.target.address) };
        let is_needed = self.distribute_block(now, block_id, delivered, Some(source_id));
        self.link_counters.duplicate_count += u64::from(!is_needed);
    }

    /// Adds a verified block that this host had.
    pub fn insert_block(&mut self, now: BootTime, block_id: BlockId, block: Block) {
        if self.blobs.get(&block_id.blob_id).is_some_and(|it| it.requested.contains(block_id.index))
        {
            self.supersede_requests(block_id);
            let blob = self.blobs.get_mut(&block_id.blob_id).expect("the blob was found above");
            blob.requested.remove(block_id.index);
        }
        self.distribute_block(now, block_id, DeliveredBlock { block, origin: Origin::Cache }, None);
    }

    /// Gives a block to the streams and to the cache. Returns whether a stream has needed it.
    fn distribute_block(
        &mut self,
        now: BootTime,
        block_id: BlockId,
        delivered: DeliveredBlock,
        source_id: Option<SourceId>,
    ) -> bool {
        let (mut is_deep, mut is_needed) = (false, false);
        for (&stream_id, stream) in &mut self.streams {
            let Some(is_beyond_window) = stream.accept_block(now, block_id, &delivered) else {
                continue;
            };
            is_deep |= is_beyond_window;
            is_needed = true;
            if let Some(source_id) = source_id.filter(|_| stream.is_long) {
                stream.profiler.record_block(now, source_id, &self.sources[&source_id]);
            }
            let length = self.budget.get_batch_length();
            while let Some(batch) = stream.poll_batch(now, length, &mut self.cache) {
                self.outputs.push_back(Output::Deliver(stream_id, batch));
            }
        }
        // A deep block enters the cache on its delivery, so that it evicts none that is read sooner.
        if !is_deep {
            self.cache.insert_block(block_id, delivered.block);
        }
        if self.record_loaded_block(source_id, block_id) {
            self.schedule_blob_loads(now, block_id.blob_id);
        }
        is_needed
    }

    fn reject_block(&mut self, source_id: SourceId, block_id: BlockId) {
        let BlockId { blob_id, index: block_index } = block_id;
        let address = self.sources[&source_id].target.address;
        tracing::warn!(%address, %blob_id, block_index, "block failed verification; using another source");
        self.send_message(
            source_id,
            blob_id,
            ReaderMessage::ReportCorrupt { blob_id, block_index },
        );
        self.withdraw_block(source_id, block_id);
    }

    /// Stops asking a source for a block until a lookup or a bitmap says that it has it.
    fn withdraw_block(&mut self, source_id: SourceId, block_id: BlockId) {
        if let Some(link) = self.find_link(source_id, block_id.blob_id) {
            link.available.remove(block_id.index);
            link.stored.remove(block_id.index);
        }
        self.record_block_failure(block_id.blob_id, &(block_id.index..block_id.index + 1));
        self.end_loads(block_id.blob_id, |_, load| {
            load.source_id == source_id && load.blocks.contains(&block_id.index)
        });
    }

    /// A load that is still pending stays: its blocks were requested ahead of the disk.
    fn forget_loaded_block(&mut self, source_id: SourceId, block_id: BlockId) {
        if let Some(link) = self.find_link(source_id, block_id.blob_id) {
            link.available.remove(block_id.index);
        }
        self.end_loads(block_id.blob_id, |_, load| {
            load.source_id == source_id && load.is_loaded && load.blocks.contains(&block_id.index)
        });
    }
}
