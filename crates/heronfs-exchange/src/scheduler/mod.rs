//! The sans-IO read scheduler: which block to request from which source, and when.

mod assignment;
mod blob;
mod budget;
mod cache_disks;
mod deadlines;
mod fetch;
mod holder_choice;
mod holder_rate;
mod late_blocks;
mod links;
mod liveness;
mod loads;
mod profile;
mod rate_floor;
mod read_ahead;
mod replies;
mod shared_blocks;
mod source;
mod stream;
mod swarm;
#[cfg(test)]
mod tests;
mod warm_blobs;
mod window;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use heronfs_proto::control::Target;
use heronfs_proto::read::{ReaderMessage, SharingReader};
use heronfs_proto::{BLOCK_BYTES, BlobId, BootTime, Capability, ChunkSize, SegmentId};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use self::blob::{Blob, Segment};
use self::budget::Budget;
pub use self::budget::{MAX_READ_AHEAD_BLOCKS, MAX_WINDOW_BLOCKS};
pub use self::cache_disks::MIN_DISK_SPEEDUP;
use self::fetch::Fetch;
use self::profile::LinkCounters;
pub use self::profile::{READ_LOG_TARGET, ReadProfile};
pub use self::replies::ReceivedBlock;
use self::source::Source;
pub use self::source::SourceId;
pub use self::stream::Extent;
use self::stream::Stream;
pub use self::stream::StreamId;
use self::window::Window;
use crate::block::{BlockId, DeliveredBlock};
use crate::cache::BlockCache;

/// A stream of this many blocks (4 MiB) joins the reader swarm and uses every holder at once.
const LONG_STREAM_BLOCKS: u64 = 64;
/// The timeouts of requests are multiples of the typical latency, so the timer ticks this often in
/// one, within these bounds.
const TICKS_PER_LATENCY: u32 = 8;
const MIN_BUSY_TICK: Duration = Duration::from_millis(10);
const MAX_BUSY_TICK: Duration = Duration::from_millis(50);
/// An assignment ranks every source, so a large window is refilled in this many steps.
const REFILLS_PER_WINDOW: usize = 16;
/// A stream's loads are assigned once in a holder's time for one block for each other stream, up to this many.
const MAX_LOAD_INTERVAL_BLOCKS: usize = 4;
const IDLE_TICK: Duration = Duration::from_secs(1);

/// An action for the driver.
#[derive(Debug)]
pub enum Output {
    /// Connect, and report the result with `handle_connected` or `handle_disconnected`.
    Connect(SourceId, Target),
    Send(SourceId, ReaderMessage),
    Disconnect(SourceId),
    /// Look up the holders, and report them with `handle_holders`. A higher `retry_count` asks for
    /// a more thorough lookup.
    Locate {
        stream_id: StreamId,
        segment_id: SegmentId,
        retry_count: u32,
    },
    /// The next verified blocks of a stream.
    Deliver(StreamId, Vec<DeliveredBlock>),
    /// The next block of a stream is late only because it queues behind blocks that have arrived.
    Progress(StreamId),
}

/// The decisions that the inputs since the last output call for. A batch of inputs has one of each.
#[derive(Debug, Default)]
struct PendingWork {
    /// The time of the latest such input.
    requested_at: Option<BootTime>,
    /// The blocks that have arrived since the latest assignment.
    block_count: usize,
    /// The streams that may start loads.
    stream_ids: BTreeSet<StreamId>,
    /// The slots at holders that may no longer be needed.
    slots: BTreeSet<(SourceId, BlobId)>,
}

#[derive(Debug)]
pub struct Scheduler {
    chunk_size: ChunkSize,
    zone: String,
    /// This reader, once it listens.
    local_reader: Option<SharingReader>,
    rng: ChaCha8Rng,
    cache: BlockCache,
    streams: BTreeMap<StreamId, Stream>,
    /// The streams that need no block now. They are apart, so that they cost a block nothing.
    idle_streams: BTreeMap<StreamId, Stream>,
    /// Their extents, as of the latest expiry of unused state.
    idle_fetch_count: usize,
    budget: Budget,
    blobs: BTreeMap<BlobId, Blob>,
    /// The blobs that may have loads.
    loading_blob_ids: BTreeSet<BlobId>,
    sources: BTreeMap<SourceId, Source>,
    source_ids: BTreeMap<Target, SourceId>,
    /// Bounds the connections that are kept only for later reads.
    idle_connection_limit: usize,
    /// The lower bound on the delays after which a short stream tries other holders.
    hedge_delay: Duration,
    /// The targets that failed, and when each may be tried again.
    retry_times: BTreeMap<Target, BootTime>,
    window: Window,
    /// The pending requests that are not overdue.
    window_request_count: usize,
    /// Whether the latest assignment found a request for all the room in the window.
    was_window_full: bool,
    last_served_stream_id: StreamId,
    /// The streams whose next block precedes all others, the longest wait first.
    stalled_ids: VecDeque<(StreamId, BlockId)>,
    stalls_checked_at: BootTime,
    /// The time of the latest verified block.
    verified_at: BootTime,
    link_counters: LinkCounters,
    pending: PendingWork,
    next_id: u64,
    ticked_at: BootTime,
    expired_at: BootTime,
    outputs: VecDeque<Output>,
}

impl Scheduler {
    pub fn new(chunk_size: ChunkSize, zone: String, seed: u64) -> Self {
        Self {
            chunk_size,
            zone,
            local_reader: None,
            rng: ChaCha8Rng::seed_from_u64(seed),
            cache: BlockCache::default(),
            streams: BTreeMap::new(),
            idle_streams: BTreeMap::new(),
            idle_fetch_count: 0,
            budget: Budget::new(),
            blobs: BTreeMap::new(),
            loading_blob_ids: BTreeSet::new(),
            sources: BTreeMap::new(),
            source_ids: BTreeMap::new(),
            idle_connection_limit: usize::MAX,
            hedge_delay: Duration::ZERO,
            retry_times: BTreeMap::new(),
            window: Window::new(),
            window_request_count: 0,
            was_window_full: false,
            last_served_stream_id: 0,
            stalled_ids: VecDeque::new(),
            stalls_checked_at: BootTime::ZERO,
            verified_at: BootTime::ZERO,
            link_counters: LinkCounters::default(),
            pending: PendingWork::default(),
            next_id: 0,
            ticked_at: BootTime::ZERO,
            expired_at: BootTime::ZERO,
            outputs: VecDeque::new(),
        }
    }

    pub(crate) fn cache_mut(&mut self) -> &mut BlockCache {
        &mut self.cache
    }

    /// Keeps fewer blocks until another reader of the same blob appears.
    pub fn reduce_cache(&mut self) {
        self.cache.set_reduced(true);
    }

    pub(crate) fn with_idle_connection_limit(self, idle_connection_limit: usize) -> Self {
        Self { idle_connection_limit, ..self }
    }

    /// Sets the time after which a call to the cluster's peers is late, judging by recent ones.
    pub fn set_hedge_delay(&mut self, delay: Duration) {
        self.hedge_delay = delay;
    }

    pub fn set_share_address(&mut self, address: std::net::SocketAddr) {
        self.local_reader =
            Some(SharingReader { address, zone: self.zone.clone(), is_cache: false });
    }

    pub fn set_cache_address(&mut self, address: std::net::SocketAddr) {
        self.local_reader =
            Some(SharingReader { address, zone: self.zone.clone(), is_cache: true });
    }

    /// Sets the highest rate that the link has carried, in bytes per second.
    pub fn set_link_capacity(&mut self, capacity: u64) {
        self.window.floor.set_link_capacity(capacity);
    }

    /// Returns the rate that the link has carried, in bytes per second; 0 if unknown.
    pub fn get_link_rate(&self) -> u64 {
        (self.window.floor.get_target_rate() * BLOCK_BYTES as f64) as u64
    }

    /// Sets the most bytes that all streams together keep for their consumers on a fast link.
    pub fn set_memory_limit(&mut self, byte_count: u64) {
        self.budget.memory_limit = byte_count / BLOCK_BYTES as u64;
    }

    /// Returns the number of sources that have a pending request.
    pub fn count_busy_sources(&self) -> usize {
        self.sources.values().filter(|source| !source.requests.is_empty()).count()
    }

    /// Returns the number of blocks that have arrived for a stream, in any order.
    pub fn count_received_blocks(&self, stream_id: StreamId) -> u64 {
        self.find_stream(stream_id).map_or(0, |stream| stream.received_count)
    }

    pub fn is_long_stream(block_count: u64) -> bool {
        block_count >= LONG_STREAM_BLOCKS
    }

    /// Creates a stream that will have about `block_count` blocks.
    pub fn open_stream(&mut self, block_count: u64) -> StreamId {
        let stream_id = self.allocate_id();
        if Self::is_long_stream(block_count) {
            self.budget.add_long_stream(block_count);
        }
        self.idle_streams.insert(stream_id, Stream::new(block_count));
        stream_id
    }

    /// Requests that are pending for the stream still complete.
    pub fn close_stream(&mut self, stream_id: StreamId) {
        let stream =
            self.streams.remove(&stream_id).or_else(|| self.idle_streams.remove(&stream_id));
        if let Some(stream) = stream.filter(|stream| stream.is_long) {
            self.budget.remove_long_stream(stream.block_count);
        }
    }

    /// Appends `extent` to a stream.
    pub fn push_extent(&mut self, now: BootTime, stream_id: StreamId, extent: Extent) {
        if self.activate_stream(stream_id).is_none() {
            return;
        }
        let segment_id = extent.segment_id;
        let blob = self.blobs.entry(segment_id.blob_id).or_insert_with_key(|&id| Blob::new(id));
        if blob.stream_ids.insert(stream_id) {
            // Random reads close thousands of streams between two expiries of unused state.
            let is_open =
                |id: &_| self.streams.contains_key(id) || self.idle_streams.contains_key(id);
            blob.stream_ids.retain(is_open);
        }
        let stream = self.streams.get_mut(&stream_id).expect("the stream is active");
        blob.block_count = extent.blob_length.div_ceil(BLOCK_BYTES as u64) as u32;
        let segment = blob.segments.entry(segment_id.index).or_insert_with(|| Segment::new(now));
        segment.used_at = now;
        let capability = extent.capability.clone();
        stream.profiler.record_extent(now, segment_id.blob_id, self.link_counters);
        stream.push_extent(now, extent, self.chunk_size);
        self.update_capability(segment_id.blob_id, capability);
        self.refresh_stream(now, stream_id);
    }

    /// Lets a stream fetch up to `read_ahead_count` blocks beyond its first `consumed_count`.
    pub fn advance_stream(
        &mut self,
        now: BootTime,
        stream_id: StreamId,
        consumed_count: u64,
        read_ahead_count: u64,
    ) {
        self.divide_budget(now);
        let window_count = self.budget.get_window_count();
        let Some(stream) = self.activate_stream(stream_id) else { return };
        stream.record_consumption(now, consumed_count, read_ahead_count, window_count);
        self.refresh_stream(now, stream_id);
    }

    /// Asks for one [`Output::Deliver`]. After the first call, the stream gets none without asking,
    /// so the blocks of a stalled consumer stay where they can be discarded.
    pub fn request_batch(&mut self, now: BootTime, stream_id: StreamId) {
        let Some(stream) = self.activate_stream(stream_id) else { return };
        stream.request_batch();
        if stream.count_undelivered_blocks() == 0 && !stream.fetches.is_empty() {
            self.refresh_stream(now, stream_id);
        } else {
            self.deliver_blocks(now, stream_id);
        }
    }

    /// Replaces the capability of a blob that is being read.
    pub fn update_capability(&mut self, blob_id: BlobId, capability: Capability) {
        if let Some(blob) = self.blobs.get_mut(&blob_id)
            && blob.capability != capability
        {
            blob.capability = capability;
            blob.links.values_mut().for_each(|link| link.is_open = false);
        }
    }

    pub fn handle_timeout(&mut self, now: BootTime) {
        if (now - BootTime::ZERO).as_millis() / 250
            != (self.ticked_at - BootTime::ZERO).as_millis() / 250
        {
            self.trace_state(now);
        }
        self.ticked_at = now;
        self.sources.values_mut().for_each(|source| source.update_limits(now, &self.window));
        self.mark_overdue_requests(now);
        self.drop_silent_sources(now);
        for stream_id in self.streams.keys().copied().collect::<Vec<_>>() {
            self.deliver_blocks(now, stream_id);
            self.maintain_links(now, stream_id, |_| true);
            self.sample_profile(now, stream_id);
        }
        self.divide_budget(now);
        self.idle_streams.extend(self.streams.extract_if(.., |_, stream| stream.is_idle()));
        if now - self.expired_at >= IDLE_TICK || self.has_excess_state() {
            self.expired_at = now;
            self.expire_unused_state(now);
        }
        self.maintain_loads(now);
        self.check_stalls(now);
        self.withdraw_late_requests(now);
        self.schedule_all_loads(now);
    }

    pub fn poll_timeout(&self) -> Option<BootTime> {
        if self.window_request_count > 0 || !self.streams.is_empty() {
            let tick = self.window.typical_latency() / TICKS_PER_LATENCY;
            Some(self.ticked_at + tick.clamp(MIN_BUSY_TICK, MAX_BUSY_TICK))
        } else {
            (!self.blobs.is_empty() || !self.sources.is_empty()).then(|| self.ticked_at + IDLE_TICK)
        }
    }

    /// Returns the next action. Call it until `None` after every input.
    pub fn poll_output(&mut self) -> Option<Output> {
        if let Some(now) = self.pending.requested_at.take() {
            self.assign_pending_loads(now);
            self.pending.block_count = 0;
            self.assign_requests(now);
            self.was_window_full =
                !self.window.get_request_limits().has_capacity(self.window_request_count);
            while let Some((source_id, blob_id)) = self.pending.slots.pop_first() {
                self.release_slot(source_id, blob_id);
            }
        }
        self.outputs.pop_front()
    }

    /// Assigns the loads of the pending streams. That rates the holders of each chunk that has none, so
    /// while several streams fill a fast link, a long one stays pending until its interval has passed.
    fn assign_pending_loads(&mut self, now: BootTime) {
        let is_deferrable = self.was_window_full && self.window.is_fast();
        let block_count = self.streams.len().saturating_sub(1).min(MAX_LOAD_INTERVAL_BLOCKS);
        let seconds = self.window.holders.get_block_seconds() * block_count as f64;
        for stream_id in std::mem::take(&mut self.pending.stream_ids) {
            let Some(stream) = self.streams.get_mut(&stream_id) else { continue };
            if is_deferrable && stream.is_long && (now - stream.assigned_at).as_secs_f64() < seconds
            {
                self.pending.stream_ids.insert(stream_id);
            } else {
                stream.assigned_at = now;
                self.assign_stream_loads(now, stream_id);
            }
        }
    }

    fn trace_state(&self, now: BootTime) {
        let describe_fetch = |fetch: &Fetch| {
            let (blob, index) = (&self.blobs[&fetch.blob_id], fetch.find_first_missing_index()?);
            let links = blob.iter_links(self.chunk_size, index).map(|(source_id, _)| {
                let load_count = blob.loads.iter().filter(|it| it.source_id == source_id).count();
                format!("{}/{load_count}", self.sources[&source_id].describe_state(now))
            });
            Some(format!("{index}: {}", Vec::from_iter(links).join(" ")))
        };
        let fetches = self.streams.values().flat_map(|stream| &stream.fetches);
        tracing::trace!(
            window = ?self.window,
            requests = self.window_request_count,
            fetches = Vec::from_iter(fetches.filter_map(describe_fetch)).join("; "),
        );
    }

    fn is_cache(&self) -> bool {
        self.local_reader.as_ref().is_some_and(|reader| reader.is_cache)
    }

    fn allocate_id(&mut self) -> u64 {
        self.next_id += 1;
        self.next_id
    }

    fn find_stream(&self, stream_id: StreamId) -> Option<&Stream> {
        self.streams.get(&stream_id).or_else(|| self.idle_streams.get(&stream_id))
    }

    fn get_segment(&self, fetch: &Fetch) -> &Segment {
        &self.blobs[&fetch.blob_id].segments[&fetch.segment_id.index]
    }

    fn activate_stream(&mut self, stream_id: StreamId) -> Option<&mut Stream> {
        self.streams.extend(self.idle_streams.remove_entry(&stream_id));
        self.streams.get_mut(&stream_id)
    }

    fn refresh_stream(&mut self, now: BootTime, stream_id: StreamId) {
        let has_admitted = self.admit_window(stream_id);
        self.deliver_blocks(now, stream_id);
        self.maintain_links(now, stream_id, |fetch| !fetch.is_started);
        if has_admitted {
            self.pending.stream_ids.insert(stream_id);
            self.schedule_requests(now);
        }
    }

    fn schedule_requests(&mut self, now: BootTime) {
        self.pending.requested_at = Some(now);
    }

    /// Like [`Self::schedule_requests`], but a fast link with many requests waits for its next refill.
    fn schedule_refill(&mut self, now: BootTime) {
        if self.window_request_count < 2 * REFILLS_PER_WINDOW || !self.window.is_fast() {
            self.schedule_requests(now);
        }
    }

    fn schedule_blob_loads(&mut self, now: BootTime, blob_id: BlobId) {
        let stream_ids = self.blobs.get(&blob_id).into_iter().flat_map(|blob| &blob.stream_ids);
        self.pending.stream_ids.extend(stream_ids);
        self.schedule_refill(now);
    }

    fn schedule_all_loads(&mut self, now: BootTime) {
        self.pending.stream_ids.extend(self.streams.keys());
        self.schedule_requests(now);
    }

    fn deliver_blocks(&mut self, now: BootTime, stream_id: StreamId) {
        let stream = self.streams.get_mut(&stream_id).expect("the caller found the stream");
        while let Some(batch) =
            stream.poll_batch(now, self.budget.get_batch_length(), &mut self.cache)
        {
            self.outputs.push_back(Output::Deliver(stream_id, batch));
        }
    }

    /// Sends `message` about `blob_id` over an existing link, after an `Open` if one is due.
    fn send_message(&mut self, source_id: SourceId, blob_id: BlobId, message: ReaderMessage) {
        let Some(blob) = self.blobs.get_mut(&blob_id) else { return };
        let Some(link) = blob.links.get_mut(&source_id) else { return };
        if !std::mem::replace(&mut link.is_open, true) {
            let open = ReaderMessage::Open { blob_id, capability: blob.capability.clone() };
            self.outputs.push_back(Output::Send(source_id, open));
        }
        self.outputs.push_back(Output::Send(source_id, message));
    }
}
