//! Guards the block that each stream waits for, whatever the other rules have done with it.
//!
//! That block always gets a request, a load or a lookup, and the stream that has waited longest gets
//! the next request. A stream that only queues behind other blocks makes progress, so its consumer
//! times out only if no source of that block does.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use heronfs_proto::{BlobId, BootTime};

use super::blob::{Blob, Link, Load};
use super::stream::{Stream, StreamId};
use super::{Output, Scheduler};
use crate::block::BlockId;

const STALL_CHECK_INTERVAL: Duration = Duration::from_millis(200);
/// After this long without a request, the awaited block precedes all others.
pub(super) const STALL_TIMEOUT: Duration = Duration::from_secs(1);
/// A load is overdue this long after the time that its source has announced.
const LOAD_TIMEOUT: Duration = Duration::from_secs(5);
/// The segment of an awaited block without a source is looked up at least this often, even while its
/// other blocks arrive.
const LOOKUP_INTERVAL: Duration = Duration::from_secs(2);
const SILENCE_TIMEOUT: Duration = Duration::from_secs(5);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(4);
/// A new connection to a host that is merely busy would only add to its handshakes.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(20);

/// The first block of a stream that is admitted and has not arrived.
#[derive(Clone, Copy, Debug)]
pub(super) struct AwaitedBlock {
    id: BlockId,
    since: BootTime,
    /// A source that advertised it has failed to deliver it, so advertisements prove nothing.
    has_failed: bool,
}

impl Load {
    fn is_overdue(&self, now: BootTime) -> bool {
        !self.is_loaded && now - self.ready_at > LOAD_TIMEOUT
    }
}

impl Scheduler {
    /// Returns the loads that keep their blocks from other sources although they will not deliver them.
    /// A cache can evict a loaded chunk, and advertises only the subscribed blocks. It also ignores
    /// a load without a reply, whereas a holder answers each one.
    pub(super) fn list_stranded_loads(&self, now: BootTime, blob: &Blob) -> Vec<Load> {
        let is_stranded = |load: &&Load| match load.is_loaded {
            true => !blob.links[&load.source_id].available.covers(&blob.assigned, &load.blocks),
            false => !self.sources[&load.source_id].is_holder() && load.is_overdue(now),
        };
        blob.loads.iter().filter(is_stranded).cloned().collect()
    }

    /// Returns whether a stream is stalled, and a lookup has found no source that it can reach.
    pub fn is_unreachable(&self, stream_id: StreamId) -> bool {
        let Some(stream) = self.streams.get(&stream_id) else { return false };
        stream.awaited.is_some_and(|AwaitedBlock { id, since, .. }| {
            if stream.find_first_needed_block() != Some(id)
                || self.ticked_at - since < STALL_TIMEOUT
            {
                return false;
            }
            let blob = &self.blobs[&id.blob_id];
            let segment = &blob.segments[&id.get_chunk_id(self.chunk_size).get_part_id().index];
            let is_reachable = |(source_id, link): (_, &Link)| {
                self.sources[source_id].is_reachable
                    && (link.stored.contains(id.index) || link.available.contains(id.index))
            };
            segment.looked_up_at.is_some() && !blob.links.iter().any(is_reachable)
        })
    }

    /// Records that a source which advertised `blocks` has no valid copy of them.
    pub(super) fn record_block_failure(&mut self, blob_id: BlobId, blocks: &Range<u32>) {
        for awaited in self.streams.values_mut().filter_map(|stream| stream.awaited.as_mut()) {
            awaited.has_failed |=
                awaited.id.blob_id == blob_id && blocks.contains(&awaited.id.index);
        }
    }

    pub(super) fn check_stalls(&mut self, now: BootTime) {
        if now - self.stalls_checked_at < STALL_CHECK_INTERVAL {
            return;
        }
        let checked_at = std::mem::replace(&mut self.stalls_checked_at, now);
        let mut stalls = Vec::new();
        for (&stream_id, stream) in &mut self.streams {
            let block_id = stream.find_first_needed_block();
            match stream.awaited.filter(|awaited| Some(awaited.id) == block_id) {
                Some(awaited) => stalls.push((stream_id, awaited)),
                None => {
                    stream.awaited =
                        block_id.map(|id| AwaitedBlock { id, since: now, has_failed: false });
                }
            }
        }
        stalls.sort_by_key(|(_, awaited)| awaited.since);
        self.stalled_ids.clear();
        for (stream_id, awaited) in stalls {
            let stream = &self.streams[&stream_id];
            if stream.is_batch_requested != Some(false)
                && self.has_progressed(now, checked_at, stream, awaited)
            {
                self.outputs.push_back(Output::Progress(stream_id));
            }
            if now - awaited.since >= STALL_TIMEOUT {
                self.provide_source(now, stream_id, awaited);
                self.stalled_ids.push_back((stream_id, awaited.id));
            }
        }
    }

    /// Returns whether a verified block has arrived since `checked_at` that `awaited` had to wait for.
    fn has_progressed(
        &self,
        now: BootTime,
        checked_at: BootTime,
        stream: &Stream,
        awaited: AwaitedBlock,
    ) -> bool {
        let (blob, index) = (&self.blobs[&awaited.id.blob_id], awaited.id.index);
        let has_own_block = stream.received_at >= checked_at;
        let mut links = blob.links.iter().filter(|(id, _)| self.sources[id].is_connected);
        links.any(|(&source_id, link)| {
            let mut pending = (blob.loads.iter())
                .filter(|it| it.source_id == source_id && !it.is_loaded)
                .filter(|it| it.blocks.contains(&index));
            let is_in_memory = link.available.contains(index) && pending.clone().next().is_none();
            let is_stored = link.stored.contains(index) && !pending.any(|it| it.is_overdue(now));
            // Other streams never end, so their blocks count only if this one is in the same queue.
            let is_queued = (is_in_memory && self.verified_at >= checked_at)
                || (is_stored && self.sources[&source_id].verified_at >= checked_at);
            (has_own_block && (is_in_memory || is_stored)) || (is_queued && !awaited.has_failed)
        })
    }

    /// Starts a load of a stalled block that has neither a request nor a load, or else a lookup.
    fn provide_source(&mut self, now: BootTime, stream_id: StreamId, awaited: AwaitedBlock) {
        let block_id @ BlockId { blob_id, index } = awaited.id;
        let blob = &self.blobs[&blob_id];
        let mut loads = blob.loads.iter().filter(|load| load.blocks.contains(&index));
        if blob.requested.contains(index)
            || loads.any(|load| !load.is_overdue(now))
            || self.choose_alternative(now, block_id).is_some()
        {
            return;
        }
        let blocks = self.streams[&stream_id].find_first_needed_range(self.chunk_size);
        if let Some((source_id, _)) = self.choose_holder(now, blob, &blocks) {
            return self.start_load(now, source_id, blob_id, blocks);
        }
        let segment_id = block_id.get_chunk_id(self.chunk_size).get_part_id();
        let is_refused = |(id, link): (_, &Link)| {
            link.stored.contains(index) && now < self.sources[id].refuses_loads_until
        };
        if blob.segments[&segment_id.index]
            .looked_up_at
            .is_none_or(|time| now - time >= LOOKUP_INTERVAL)
            && !blob.links.iter().any(is_refused)
        {
            // The segment's own count starts again with each of its other blocks.
            let retry_count = (now - awaited.since).div_duration_f64(STALL_TIMEOUT) as u32;
            self.start_lookup(stream_id, segment_id, retry_count);
        }
    }

    /// Requests the stalled blocks while the window has room, the longest wait first.
    pub(super) fn request_stalled_blocks(&mut self, now: BootTime) {
        while self.window.get_request_limits().has_capacity(self.window_request_count)
            && let Some((stream_id, block_id)) = self.stalled_ids.pop_front()
        {
            let BlockId { blob_id, index } = block_id;
            if self.streams.get(&stream_id).and_then(Stream::find_first_needed_block)
                == Some(block_id)
                && !self.blobs[&blob_id].requested.contains(index)
                && let Some(source_id) = self.choose_alternative(now, block_id)
            {
                self.request_blocks(now, source_id, blob_id, index..index + 1);
            }
        }
    }

    pub(super) fn drop_silent_sources(&mut self, now: BootTime) {
        let silence_timeout = SILENCE_TIMEOUT + self.window.typical_latency() * 4;
        let loads = self.loading_blob_ids.iter().filter_map(|id| self.blobs.get(id));
        let unanswered_ids: BTreeSet<_> = (loads.flat_map(|blob| &blob.loads))
            .filter(|load| !load.is_loaded && now - load.ready_at > silence_timeout)
            .map(|load| load.source_id)
            .collect();
        let silent_ids: Vec<_> = (self.sources.iter())
            .filter(|(id, source)| match (source.is_connected, source.is_reachable) {
                (true, _) => {
                    now - source.heard_at > silence_timeout
                        && (source.get_silence(now) > silence_timeout
                            || unanswered_ids.contains(id))
                }
                (false, true) => now - source.active_at > HANDSHAKE_TIMEOUT,
                (false, false) => now - source.active_at > CONNECT_TIMEOUT,
            })
            .map(|(&source_id, _)| source_id)
            .collect();
        for source_id in silent_ids {
            self.fail_source(now, source_id);
        }
    }
}
