//! Where the time and the bytes of a long stream went.
//!
//! Each tick is divided by what the link carried in it. The rest of the tick, in which the link was idle,
//! is charged to the stream's [`Bottleneck`] at its start.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use heronfs_proto::{BLOCK_BYTES, BlobId, BootTime, SegmentId};

use super::Scheduler;
use super::holder_rate::Average;
use super::source::{Source, SourceId};
use super::stream::{Stream, StreamId};

/// The target of the log line of each long read, at the level `debug`.
pub const READ_LOG_TARGET: &str = "read_profile";

/// Why the link is not full.
#[derive(Clone, Copy, Debug, Default)]
enum Bottleneck {
    #[default]
    Start,
    Consumer,
    Head,
    Disks,
    Uplinks,
}

/// The result of a long stream. The times from `start_seconds` to `uplink_seconds` add up to `seconds`.
#[derive(Clone, Debug, Default)]
pub struct ReadProfile {
    /// The blob of the first extent.
    pub blob_id: Option<BlobId>,
    /// From the first extent to the end.
    pub seconds: f64,
    /// The link was idle before the first block.
    pub start_seconds: f64,
    /// The link carried the blocks of this stream, at its peak rate.
    pub link_seconds: f64,
    /// It carried those of other streams, and duplicates.
    pub shared_seconds: f64,
    /// It was idle, and the consumer had blocks to take or permitted no more read-ahead.
    pub consumer_seconds: f64,
    /// It was idle, and a late block kept the stream's memory full.
    pub head_seconds: f64,
    /// It was idle, and no source had a further block in memory.
    pub disk_seconds: f64,
    /// It was idle, although the request window was full.
    pub uplink_seconds: f64,
    /// From the first extent until its holders were known.
    pub locate_seconds: f64,
    /// From the first extent to the first block from a source.
    pub first_block_seconds: f64,
    /// The least time in which the live holders could have delivered the fetched blocks.
    pub bound_seconds: f64,
    /// The blocks from holders.
    pub holder_block_count: u64,
    /// The blocks from other readers and from the caches of other hosts.
    pub reader_block_count: u64,
    /// The blocks from a source on this host, which crossed no link.
    pub local_block_count: u64,
    /// The blocks that arrived meanwhile and that no stream needed.
    pub duplicate_block_count: u64,
    /// The holders that have delivered a block.
    pub holder_count: usize,
    /// The readers that have.
    pub reader_count: usize,
    /// The most blocks that were admitted and not delivered.
    pub peak_block_count: u64,
}

/// The blocks that have crossed the link for all streams.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct LinkCounters {
    pub block_count: u64,
    pub duplicate_count: u64,
}

/// Builds a [`ReadProfile`].
#[derive(Debug, Default)]
pub(super) struct Profiler {
    profile: ReadProfile,
    started_at: BootTime,
    sampled_at: BootTime,
    bottleneck: Bottleneck,
    /// The values at `sampled_at`.
    link_counters: LinkCounters,
    /// The time with each bottleneck, and the blocks that crossed the link in it.
    totals: [(f64, u64); 5],
    /// The highest rate that the link has been known to have, in blocks per second.
    link_rate: f64,
    holder_ids: BTreeSet<SourceId>,
    reader_ids: BTreeSet<SourceId>,
    segments: BTreeMap<SegmentId, SegmentSupply>,
}

#[derive(Debug, Default)]
struct SegmentSupply {
    /// The blocks that the stream has needed of the segment.
    block_count: f64,
    /// The blocks per second of its responsive holders.
    rate: Average,
}

impl Profiler {
    /// Starts the clock, unless an earlier extent has.
    pub fn record_extent(&mut self, now: BootTime, blob_id: BlobId, link_counters: LinkCounters) {
        if self.profile.blob_id.is_none() {
            self.profile.blob_id = Some(blob_id);
            (self.started_at, self.sampled_at, self.link_counters) = (now, now, link_counters);
        }
    }

    pub fn record_holders(&mut self, now: BootTime) {
        if self.profile.locate_seconds == 0.0 {
            self.profile.locate_seconds = (now - self.started_at).as_secs_f64();
        }
    }

    pub fn record_block(&mut self, now: BootTime, source_id: SourceId, source: &Source) {
        let profile = &mut self.profile;
        if profile.first_block_seconds == 0.0 {
            profile.first_block_seconds = (now - self.started_at).as_secs_f64();
        }
        match (source.is_local, source.is_holder()) {
            (true, _) => profile.local_block_count += 1,
            (false, true) => profile.holder_block_count += 1,
            (false, false) => profile.reader_block_count += 1,
        }
        if source.is_holder() { &mut self.holder_ids } else { &mut self.reader_ids }
            .insert(source_id);
    }

    /// Records the time for a block of `segment_id`, which has `block_count` missing ones.
    pub fn record_segment(&mut self, segment_id: SegmentId, block_count: f64, block_seconds: f64) {
        if block_seconds > 0.0 {
            let segment = self.segments.entry(segment_id).or_default();
            segment.block_count = segment.block_count.max(block_count);
            segment.rate.add_samples(block_seconds.recip(), 1.0, f64::from(u32::MAX));
        }
    }

    fn add_interval(&mut self, now: BootTime, counters: LinkCounters) {
        let seconds = (now - std::mem::replace(&mut self.sampled_at, now)).as_secs_f64();
        let previous = std::mem::replace(&mut self.link_counters, counters);
        self.profile.duplicate_block_count += counters.duplicate_count - previous.duplicate_count;
        self.profile.seconds += seconds;
        let total = &mut self.totals[self.bottleneck as usize];
        *total = (total.0 + seconds, total.1 + counters.block_count - previous.block_count);
    }

    /// `default_seconds` is the link's time for a block if it has no known peak.
    fn build_profile(&self, default_seconds: f64) -> ReadProfile {
        let block_seconds = default_seconds.min(self.link_rate.recip());
        let get_idle_seconds = |(seconds, count)| seconds - count as f64 * block_seconds;
        let [start_seconds, consumer_seconds, head_seconds, disk_seconds, uplink_seconds] =
            self.totals.map(get_idle_seconds);
        let own_count = self.profile.holder_block_count + self.profile.reader_block_count;
        let link_count: u64 = self.totals.iter().map(|total| total.1).sum();
        ReadProfile {
            link_seconds: own_count as f64 * block_seconds,
            shared_seconds: link_count.saturating_sub(own_count) as f64 * block_seconds,
            start_seconds,
            consumer_seconds,
            head_seconds,
            disk_seconds,
            uplink_seconds,
            holder_count: self.holder_ids.len(),
            reader_count: self.reader_ids.len(),
            ..self.profile.clone()
        }
    }
}

impl Scheduler {
    fn find_bottleneck(&self, now: BootTime, stream: &Stream) -> Bottleneck {
        let is_consumer_busy = stream.is_batch_requested == Some(false)
            && stream.count_backlog() > 2 * self.budget.get_batch_length() as u64;
        let has_room = stream.count_undelivered_blocks()
            + 2 * u64::from(self.chunk_size.block_count())
            <= self.get_memory_count(stream);
        if stream.needed_count == 0 {
            Bottleneck::Consumer
        } else if stream.received_count == 0 {
            Bottleneck::Start
        } else if self.was_window_full {
            Bottleneck::Uplinks
        } else if is_consumer_busy && !self.can_read_deep(now, stream) {
            Bottleneck::Consumer
        } else if has_room {
            Bottleneck::Disks
        } else {
            Bottleneck::Head
        }
    }

    /// Adds the time since the previous sample to the profile of a long stream.
    pub(super) fn sample_profile(&mut self, now: BootTime, stream_id: StreamId) {
        let Some(stream) = self.streams.get(&stream_id).filter(|it| it.is_long) else { return };
        let bottleneck = self.find_bottleneck(now, stream);
        let stream = self.streams.get_mut(&stream_id).expect("the stream was found above");
        let block_count = stream.count_undelivered_blocks();
        let profiler = &mut stream.profiler;
        if profiler.profile.blob_id.is_some() {
            profiler.add_interval(now, self.link_counters);
            profiler.bottleneck = bottleneck;
            profiler.link_rate = profiler.link_rate.max(self.window.floor.get_peak_rate());
            profiler.profile.peak_block_count = profiler.profile.peak_block_count.max(block_count);
        }
    }

    /// Returns the profile of a long stream up to `now`.
    pub fn get_profile(&mut self, now: BootTime, stream_id: StreamId) -> Option<ReadProfile> {
        self.activate_stream(stream_id).filter(|stream| stream.is_long)?;
        self.sample_profile(now, stream_id);
        let stream = &self.streams[&stream_id];
        Some(ReadProfile {
            bound_seconds: self.estimate_bound_seconds(stream),
            ..stream.profiler.build_profile(self.window.get_block_seconds())
        })
    }

    /// Returns the time that the holders of `stream` need for its blocks: together, or in one segment.
    pub(super) fn estimate_bound_seconds(&self, stream: &Stream) -> f64 {
        let Profiler { holder_ids, segments, .. } = &stream.profiler;
        let get_seconds = |it: &SegmentSupply| Some(it.block_count / it.rate.get_mean(0.0)?);
        let segment_seconds = segments.values().filter_map(get_seconds).fold(0.0, f64::max);
        let seconds = stream.received_count as f64 * self.window.holders.get_block_seconds();
        segment_seconds.max(seconds / holder_ids.len().max(1) as f64)
    }
}

impl ReadProfile {
    /// Logs the profile in one line, with times in milliseconds.
    pub fn write_log(&self, cached_block_count: u64, cache_wait_time: Duration) {
        let to_millis = |seconds: f64| (seconds * 1e3).round() as i64;
        let to_bytes = |block_count: u64| block_count * BLOCK_BYTES as u64;
        tracing::debug!(
            target: READ_LOG_TARGET,
            blob_id = self.blob_id.map(tracing::field::display),
            total_ms = to_millis(self.seconds),
            start_ms = to_millis(self.start_seconds),
            link_ms = to_millis(self.link_seconds),
            shared_ms = to_millis(self.shared_seconds),
            consumer_ms = to_millis(self.consumer_seconds),
            head_ms = to_millis(self.head_seconds),
            disk_ms = to_millis(self.disk_seconds),
            uplink_ms = to_millis(self.uplink_seconds),
            locate_ms = to_millis(self.locate_seconds),
            first_block_ms = to_millis(self.first_block_seconds),
            bound_ms = to_millis(self.bound_seconds),
            cache_wait_ms = cache_wait_time.as_millis() as u64,
            holder_bytes = to_bytes(self.holder_block_count),
            reader_bytes = to_bytes(self.reader_block_count),
            local_bytes = to_bytes(self.local_block_count),
            cached_bytes = to_bytes(cached_block_count),
            duplicate_bytes = to_bytes(self.duplicate_block_count),
            peak_memory_bytes = to_bytes(self.peak_block_count),
            holder_count = self.holder_count,
            reader_count = self.reader_count,
            "a fetch has ended"
        );
    }
}
