//! Finds the sources of each blob, connects to them, and forgets those that are no longer used.

use std::collections::BTreeSet;
use std::time::Duration;

use heronfs_proto::control::{Holder, Target};
use heronfs_proto::read::{HEARTBEAT_INTERVAL, ReaderMessage};
use heronfs_proto::{BlobId, BootTime, CHUNKS_PER_SEGMENT, SegmentId};
use rand::seq::SliceRandom;

use super::blob::{Link, Load};
use super::budget::MAX_HORIZON_SEGMENTS;
use super::fetch::Fetch;
use super::source::{Source, SourceId};
use super::stream::StreamId;
use super::{Output, Scheduler};
use crate::block::BlockId;

/// A short read dials one holder, because a handshake costs more than its blocks. It dials one more
/// after this long, and after each further such interval while no holder's host has answered.
/// If the client's calls have been slower, their hedge delay replaces it.
const SHORT_READ_DELAY: Duration = Duration::from_millis(20);
/// A short read of this many blocks starts with two holders, and uses the one that answers first.
/// A single one could share its uplink with another reader.
const MIN_TWO_HOLDER_BLOCKS: u32 = 3;
/// A holder that answers is only busy. More holders, or a new lookup, are tried after this long.
const BUSY_HOLDER_DELAY: Duration = Duration::from_secs(2);
/// A segment without progress is looked up again after this, doubled for each further lookup.
const LOOKUP_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_LOOKUP_RETRY_DOUBLINGS: u32 = 4;
const RECONNECT_DELAY: Duration = Duration::from_millis(500);
/// Holders and connections are remembered for this long after their last use.
const UNUSED_STATE_TIMEOUT: Duration = Duration::from_secs(5);
/// Beyond this many blobs or sources, unused ones are forgotten at the next tick.
const MAX_UNUSED_BLOBS: usize = 512;
const MAX_UNUSED_SOURCES: usize = 256;

impl Scheduler {
    pub fn handle_holders(
        &mut self,
        now: BootTime,
        segment_id: SegmentId,
        mut holders: Vec<Holder>,
    ) {
        let Some(blob) = self.blobs.get_mut(&segment_id.blob_id) else { return };
        let Some(segment) = blob.segments.get_mut(&segment_id.index) else { return };
        if segment.holders.is_empty() {
            segment.located_at = now;
        }
        // A lookup can fail or be incomplete, so it never displaces a holder that is connected.
        for known in std::mem::take(&mut segment.holders) {
            let source = self.source_ids.get(&known.contact.into()).map(|id| &self.sources[id]);
            if source.is_some_and(|source| source.is_connected)
                && holders.iter().all(|holder| holder.contact != known.contact)
            {
                holders.push(known);
            }
        }
        holders.shuffle(&mut self.rng);
        holders.sort_by_key(|holder| (holder.zone != self.zone, holder.held.count_zeros()));

        (segment.is_locating, segment.progress_at, segment.looked_up_at) = (false, now, Some(now));
        segment.holders = holders.clone();
        for holder in &holders {
            if let Some(&source_id) = self.source_ids.get(&holder.contact.into()) {
                self.link_holder(now, source_id, segment_id, holder);
            }
        }
        let reads_segment = |(id, stream): (&StreamId, &super::Stream)| {
            stream.fetches.iter().any(|fetch| fetch.segment_id == segment_id).then_some(*id)
        };
        for stream_id in self.streams.iter().filter_map(reads_segment).collect::<Vec<_>>() {
            self.streams.get_mut(&stream_id).expect("found above").profiler.record_holders(now);
            self.maintain_links(now, stream_id, |fetch| fetch.segment_id == segment_id);
        }
        self.schedule_all_loads(now);
    }

    /// Records that the source's host has accepted the TCP connection.
    pub fn handle_reachable(&mut self, source_id: SourceId) {
        if let Some(source) = self.sources.get_mut(&source_id) {
            source.is_reachable = true;
        }
    }

    /// Records that part of a block has arrived from a source, which is therefore only slow.
    pub fn handle_partial_block(&mut self, now: BootTime, source_id: SourceId) {
        if let Some(source) = self.sources.get_mut(&source_id) {
            source.mark_heard(now);
        }
    }

    /// `is_local` says that the source is on this host while others are not.
    pub fn handle_connected(&mut self, now: BootTime, source_id: SourceId, is_local: bool) {
        if let Some(source) = self.sources.get_mut(&source_id) {
            source.mark_connected(now);
            source.is_local = is_local;
            source.update_limits(now, &self.window);
            self.schedule_all_loads(now);
        }
    }

    pub fn handle_disconnected(&mut self, now: BootTime, source_id: SourceId) {
        self.fail_source(now, source_id);
        self.schedule_all_loads(now);
    }

    /// Returns the streams that read a blob which is linked to the holder `source_id`.
    pub fn list_streams_of_holder(&self, source_id: SourceId) -> Vec<StreamId> {
        if !self.sources.get(&source_id).is_some_and(Source::is_holder) {
            return Vec::new();
        }
        let is_linked = |blob_id| self.blobs[&blob_id].links.contains_key(&source_id);
        (self.streams.iter())
            .filter(|(_, stream)| stream.fetches.iter().any(|fetch| is_linked(fetch.blob_id)))
            .map(|(&stream_id, _)| stream_id)
            .collect()
    }

    /// Looks up and dials the holders of the selected fetches within a stream's horizon, and informs
    /// their swarms.
    pub(super) fn maintain_links(
        &mut self,
        now: BootTime,
        stream_id: StreamId,
        is_selected: impl Fn(&Fetch) -> bool,
    ) {
        let stream = &self.streams[&stream_id];
        let (is_long, dial_delay) = (stream.is_long, SHORT_READ_DELAY.max(self.hedge_delay));
        let is_overloaded = dial_delay > SHORT_READ_DELAY;
        let initial_count =
            1 + usize::from(!is_overloaded && stream.needed_count >= MIN_TWO_HOLDER_BLOCKS);
        let horizon_end = self.get_horizon_end(stream);
        let fetches = stream.fetches.iter().enumerate().filter(|(_, fetch)| is_selected(fetch));
        let firsts = Vec::from_iter(fetches.filter_map(|(fetch_index, fetch)| {
            let is_near = |index: &u32| {
                fetch_index < MAX_HORIZON_SEGMENTS && fetch.get_position(*index) < horizon_end
            };
            let index = (fetch.find_first_needed_index())
                .or_else(|| fetch.find_first_missing_index().filter(is_near))?;
            Some((fetch_index, index))
        }));
        let awaited_id = firsts.first().and_then(|_| stream.find_first_needed_block());
        let mut blob_ids = BTreeSet::new();
        for (fetch_index, index) in firsts {
            let fetch = &self.streams[&stream_id].fetches[fetch_index];
            let Fetch { blob_id, segment_id, pushed_at, .. } = *fetch;
            let has_live_holder = self.has_live_holder(now, blob_id, index);
            let segment = self.get_segment(fetch);
            // The times are those of this read, so other reads of the segment cannot postpone them.
            let age = now - segment.located_at.max(pushed_at);
            let is_awaited = awaited_id == Some(BlockId { blob_id, index });
            let stall_time = match is_awaited || segment.holders.is_empty() {
                true => now - segment.progress_at.max(pushed_at),
                false => Duration::ZERO,
            };
            let is_limiting = is_long
                && !self.was_window_full
                && segment.block_seconds > self.get_stream_block_seconds()
                && segment.looked_up_at.is_some_and(|time| now - time > BUSY_HOLDER_DELAY);
            self.locate_segment(stream_id, segment_id, stall_time, has_live_holder);
            if is_limiting {
                // Repair may have added holders.
                self.start_lookup(stream_id, segment_id, 0);
            }
            let holder_count = match (is_long, has_live_holder && age >= dial_delay) {
                (true, _) => usize::MAX,
                (false, true) => {
                    2 + (1.0 + age.div_duration_f64(BUSY_HOLDER_DELAY)).log2() as usize
                }
                (false, false) => initial_count + age.div_duration_f64(dial_delay) as usize,
            };
            self.dial_holders(now, segment_id, index, holder_count);
            self.update_fetch(now, stream_id, fetch_index);
            blob_ids.extend(is_long.then_some(blob_id));
        }
        for blob_id in blob_ids {
            self.update_subscription(blob_id);
            self.join_swarm(now, blob_id);
        }
    }

    /// Records that a fetch has started, and the rate of its segment's holders.
    fn update_fetch(&mut self, now: BootTime, stream_id: StreamId, fetch_index: usize) {
        let fetch = &self.streams[&stream_id].fetches[fetch_index];
        let block_seconds = self.estimate_segment_block_seconds(now, fetch);
        let stream = self.streams.get_mut(&stream_id).expect("the caller found the stream");
        let fetch = &mut stream.fetches[fetch_index];
        fetch.is_started = true;
        let block_count = fetch.iter_missing_chunks(self.chunk_size).count() as f64
            * f64::from(self.chunk_size.block_count());
        if stream.is_long {
            stream.profiler.record_segment(fetch.segment_id, block_count, block_seconds);
        }
        let blob = self.blobs.get_mut(&fetch.blob_id).expect("a fetch keeps its blob");
        let segment = blob.segments.get_mut(&fetch.segment_id.index).expect("a fetch keeps it");
        segment.block_seconds = block_seconds;
    }

    /// Returns whether a holder that stores the block at `index` seems to be running.
    fn has_live_holder(&self, now: BootTime, blob_id: BlobId, index: u32) -> bool {
        let blob = &self.blobs[&blob_id];
        let links = blob.iter_links(self.chunk_size, index);
        links.filter(|(_, link)| link.stored.contains(index)).any(|(source_id, _)| {
            let source = &self.sources[&source_id];
            let mut loads = blob.loads.iter().filter(|load| load.source_id == source_id);
            let is_unanswered = |load: &Load| {
                !load.is_loaded && now - load.ready_at.max(source.heard_at) > 2 * HEARTBEAT_INTERVAL
            };
            source.is_reachable && !source.is_late() && !loads.any(is_unanswered)
        })
    }

    /// Starts the first lookup of a segment, or another once it has blocked the stream for long.
    fn locate_segment(
        &mut self,
        stream_id: StreamId,
        id: SegmentId,
        stall_time: Duration,
        has_live_holder: bool,
    ) {
        let min_delay = self.hedge_delay * 2 * u32::from(!self.streams[&stream_id].is_long);
        let segment = &self.blobs[&id.blob_id].segments[&id.index];
        let is_retry = segment.lookup_count > 0 || !segment.holders.is_empty();
        let doublings = segment.lookup_count.saturating_sub(1).min(MAX_LOOKUP_RETRY_DOUBLINGS);
        let retry_delay = LOOKUP_RETRY_DELAY * (1 << doublings) + self.window.typical_latency() * 2;
        let retry_delay = retry_delay.max(min_delay)
            + BUSY_HOLDER_DELAY * (u32::from(has_live_holder) << doublings);
        if !is_retry || stall_time > retry_delay {
            self.start_lookup(stream_id, id, segment.lookup_count.max(is_retry.into()));
        }
    }

    /// Starts a lookup of the segment `id`, unless one is running.
    pub(super) fn start_lookup(&mut self, stream_id: StreamId, id: SegmentId, retry_count: u32) {
        let blob = self.blobs.get_mut(&id.blob_id).expect("a fetch keeps its blob");
        let segment = blob.segments.get_mut(&id.index).expect("a fetch keeps its segment");
        if !std::mem::replace(&mut segment.is_locating, true) {
            segment.lookup_count += 1;
            self.outputs.push_back(Output::Locate { stream_id, segment_id: id, retry_count });
        }
    }

    /// Links holders until `holder_count` of them store the block at `block_index`.
    fn dial_holders(
        &mut self,
        now: BootTime,
        segment_id: SegmentId,
        block_index: u32,
        holder_count: usize,
    ) {
        let blob = &self.blobs[&segment_id.blob_id];
        let segment = &blob.segments[&segment_id.index];
        let get_source_id = |holder: &Holder| self.source_ids.get(&holder.contact.into());
        let is_linked = |id| segment.holder_ids.contains(id) && blob.links.contains_key(id);
        let unlinked =
            segment.holders.iter().filter(|it| !get_source_id(it).is_some_and(is_linked));
        for holder in Vec::from_iter(unlinked.cloned()) {
            let links = self.blobs[&segment_id.blob_id].iter_links(self.chunk_size, block_index);
            if links.filter(|(_, link)| link.stored.contains(block_index)).count() < holder_count
                && let Some(source_id) =
                    self.find_or_dial_source(now, holder.contact.into(), &holder.zone)
            {
                self.link_holder(now, source_id, segment_id, &holder);
            }
        }
    }

    fn link_holder(
        &mut self,
        now: BootTime,
        source_id: SourceId,
        segment_id: SegmentId,
        holder: &Holder,
    ) {
        let blob = self.blobs.get_mut(&segment_id.blob_id).expect("the caller found the blob");
        let segment = blob.segments.get_mut(&segment_id.index).expect("the caller found it");
        segment.holder_ids.retain(|id| *id != source_id && self.sources.contains_key(id));
        segment.holder_ids.push(source_id);
        let link = blob.links.entry(source_id).or_insert_with(|| Link::new(now));
        let chunk_blocks = self.chunk_size.block_count();
        for bit in 0..CHUNKS_PER_SEGMENT {
            let start = (segment_id.index * CHUNKS_PER_SEGMENT + bit) * chunk_blocks;
            let blocks = start..(start + chunk_blocks).min(blob.block_count);
            link.stored.set_range(blocks, holder.held >> bit & 1 == 1);
        }
    }

    pub(super) fn is_other_zone(&self, zone: &str) -> bool {
        !self.zone.is_empty() && zone != self.zone
    }

    pub(super) fn find_or_dial_source(
        &mut self,
        now: BootTime,
        target: Target,
        zone: &str,
    ) -> Option<SourceId> {
        if let Some(&source_id) = self.source_ids.get(&target) {
            return Some(source_id);
        }
        if self.retry_times.get(&target).is_some_and(|&retry_at| now < retry_at) {
            return None;
        }
        let source_id = self.allocate_id();
        self.sources.insert(source_id, Source::new(now, target, self.is_other_zone(zone)));
        self.source_ids.insert(target, source_id);
        self.outputs.push_back(Output::Connect(source_id, target));
        Some(source_id)
    }

    pub(super) fn remove_link(&mut self, blob_id: BlobId, source_id: SourceId) {
        if self.blobs.get_mut(&blob_id).is_some_and(|blob| blob.remove_link(source_id)) {
            self.outputs.push_back(Output::Send(source_id, ReaderMessage::Close(blob_id)));
            self.end_loads(blob_id, |_, load| load.source_id == source_id);
        }
    }

    pub(super) fn fail_source(&mut self, now: BootTime, source_id: SourceId) {
        if let Some(target) = self.remove_source(source_id) {
            self.retry_times.insert(target, now + RECONNECT_DELAY);
        }
    }

    fn remove_source(&mut self, source_id: SourceId) -> Option<Target> {
        let source = self.sources.remove(&source_id)?;
        self.source_ids.remove(&source.target);
        for blob in self.blobs.values_mut() {
            blob.remove_link(source_id);
        }
        for blob_id in self.loading_blob_ids.clone() {
            self.end_loads(blob_id, |_, load| load.source_id == source_id);
        }
        source.requests.into_iter().for_each(|request| self.release_request(request));
        self.outputs.push_back(Output::Disconnect(source_id));
        Some(source.target)
    }

    pub(super) fn has_excess_state(&self) -> bool {
        let fetch_count: usize = self.streams.values().map(|stream| stream.fetches.len()).sum();
        // Unused blobs, which keep 6 holders each, and unused sources get half of the limit each.
        let max_unused_count = MAX_UNUSED_BLOBS.min(self.idle_connection_limit / 2 / 6);
        self.blobs.len() > fetch_count + self.idle_fetch_count + max_unused_count
    }

    pub(super) fn expire_unused_state(&mut self, now: BootTime) {
        let get_timeout = |is_excess| if is_excess { Duration::ZERO } else { UNUSED_STATE_TIMEOUT };
        self.idle_fetch_count = self.idle_streams.values().map(|it| it.fetches.len()).sum();
        let segment_timeout = get_timeout(self.has_excess_state());
        let streams = self.streams.values().chain(self.idle_streams.values());
        for fetch in streams.flat_map(|stream| &stream.fetches) {
            let (blob_id, index) = (fetch.blob_id, fetch.segment_id.index);
            let blob = self.blobs.get_mut(&blob_id).expect("a fetch keeps its blob");
            blob.segments.get_mut(&index).expect("a fetch keeps its segment").used_at = now;
        }
        let mut unused_links = Vec::new();
        let mut linked_ids = BTreeSet::new();
        for (&blob_id, blob) in &mut self.blobs {
            blob.segments.retain(|_, segment| now - segment.used_at <= segment_timeout);
            (blob.stream_ids)
                .retain(|id| self.streams.contains_key(id) || self.idle_streams.contains_key(id));
            for &source_id in blob.links.keys() {
                let target = self.sources[&source_id].target;
                let mut holders = blob.segments.values().flat_map(|segment| &segment.holders);
                let is_used = match target.peer_id {
                    Some(_) => holders.any(|holder| target == holder.contact.into()),
                    None => !blob.segments.is_empty(),
                };
                if is_used {
                    linked_ids.insert(source_id);
                } else {
                    unused_links.push((blob_id, source_id));
                }
            }
        }
        for (blob_id, source_id) in unused_links {
            self.remove_link(blob_id, source_id);
        }
        self.blobs.retain(|_, blob| !blob.segments.is_empty());
        if self.blobs.is_empty() && !self.is_cache() {
            self.cache.set_extra_capacity(0);
        }

        let max_unused_count = MAX_UNUSED_SOURCES.min(self.idle_connection_limit / 2);
        let source_timeout = get_timeout(self.sources.len() > linked_ids.len() + max_unused_count);
        let unused_ids: Vec<_> = (self.sources.iter())
            .filter(|(id, source)| {
                !linked_ids.contains(id) && now - source.active_at > source_timeout
            })
            .map(|(&source_id, _)| source_id)
            .collect();
        for source_id in unused_ids {
            self.remove_source(source_id);
        }
        self.retry_times.retain(|_, retry_at| now < *retry_at);
    }
}
