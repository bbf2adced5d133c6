//! The memory that streams share for blocks that their consumers have not yet taken.

use std::time::Duration;

use heronfs_proto::BootTime;

use super::Scheduler;
use super::stream::{BATCH_BLOCKS, Stream, StreamId};

/// A stream fetches at most this far ahead of its consumer: 64 MiB. That hides an index election
/// or a stalled block for 2.8 s at 200 Mbit/s, and leaves a swarm room to spread its requests.
pub const MAX_READ_AHEAD_BLOCKS: u64 = 1024;
/// Streams share this much read-ahead, so that the cache can hold all of it.
pub(super) const TOTAL_READ_AHEAD_BLOCKS: u64 = 1536;
pub(super) const MIN_READ_AHEAD_BLOCKS: u64 = 16;
/// Batches become shorter beyond this many long streams, because a stalled consumer keeps its own.
const MAX_FULL_BATCH_STREAMS: usize = 16;
/// Above the total, a stream whose consumer has been inactive for this long gives up its blocks.
const STALL_TIMEOUT: Duration = Duration::from_millis(100);
/// A stream has a part of the total until its consumer has been inactive for this long.
const SHARE_TIMEOUT: Duration = Duration::from_secs(1);

/// The division of the read-ahead among the current streams.
#[derive(Debug, Default)]
pub(super) struct ReadAheadShares {
    /// The long streams, and those of them with an active consumer.
    long_count: usize,
    active_count: u64,
    updated_at: BootTime,
}

impl ReadAheadShares {
    pub fn add_long_stream(&mut self) {
        self.long_count += 1;
        self.active_count += 1;
    }

    pub fn get_batch_length(&self) -> usize {
        (BATCH_BLOCKS * MAX_FULL_BATCH_STREAMS / self.long_count.max(1)).clamp(1, BATCH_BLOCKS)
    }
}

impl Scheduler {
    /// Lets a stream fetch up to `read_ahead_count` blocks beyond its first `consumed_count`.
    pub fn advance_stream(
        &mut self,
        now: BootTime,
        stream_id: StreamId,
        consumed_count: u64,
        read_ahead_count: u64,
    ) {
        self.divide_read_ahead(now);
        let share = (TOTAL_READ_AHEAD_BLOCKS / self.shares.active_count.max(1))
            .clamp(MIN_READ_AHEAD_BLOCKS, MAX_READ_AHEAD_BLOCKS);
        let Some(stream) = self.activate_stream(stream_id) else { return };
        stream.record_consumption(now, consumed_count, read_ahead_count, share);
        self.refresh_stream(now, stream_id);
    }

    /// Counts the streams, and takes the read-ahead above the total from stalled consumers.
    pub(super) fn divide_read_ahead(&mut self, now: BootTime) {
        if now - self.shares.updated_at < STALL_TIMEOUT {
            return;
        }
        let mut streams: Vec<_> =
            self.streams.values_mut().chain(self.idle_streams.values_mut()).collect();
        let long_streams = streams.iter().filter(|it| it.is_long && !it.fetches.is_empty());
        let is_active = |stream: &&&mut Stream| stream.get_idle_time(now) < SHARE_TIMEOUT;
        self.shares = ReadAheadShares {
            long_count: long_streams.clone().count(),
            active_count: long_streams.filter(is_active).count() as u64,
            updated_at: now,
        };
        let mut total_count: u64 = streams.iter().map(|it| it.count_undelivered_blocks()).sum();
        streams.retain(|it| {
            it.count_undelivered_blocks() > 0 && it.get_idle_time(now) >= STALL_TIMEOUT
        });
        streams.sort_by_key(|stream| stream.get_idle_time(now));
        while total_count > TOTAL_READ_AHEAD_BLOCKS
            && let Some(stream) = streams.pop()
        {
            total_count -= stream.count_undelivered_blocks();
            stream.discard_read_ahead();
        }
    }
}
