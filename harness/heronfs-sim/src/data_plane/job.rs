//! The consumer of one stream of a reader.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use heronfs_exchange::{DeliveredBlock, MAX_READ_AHEAD_BLOCKS, ReadProfile, StreamId};
use heronfs_proto::{BootTime, CHUNKS_PER_SEGMENT};

use super::DataPlane;
use crate::content::{CHUNK_BLOCKS, build_extent, check_delivered_block};

const SEGMENT_BLOCKS: u32 = CHUNKS_PER_SEGMENT * CHUNK_BLOCKS;

/// The parameters of [`DataPlane::start_job`].
#[derive(Clone, Debug)]
pub struct ReadRequest {
    /// The reader's host.
    pub host: usize,
    /// An index of [`DataPlane::files`].
    pub file_index: usize,
    /// The blocks of the file, shortened to its end.
    pub blocks: Range<u32>,
    /// Consecutive chunks come from this many segments in turn.
    pub stripe_width: u32,
    /// The consumer stops after this many blocks.
    pub max_block_count: u64,
    /// The consumer's time for one block.
    pub consume_time: Duration,
    /// The consumer pauses for this long after its first batch.
    pub pause_time: Duration,
    /// Whether the job uses the scheduler of its host's peer, instead of a new process.
    pub uses_peer: bool,
}

impl ReadRequest {
    /// Returns the read of a whole file by a new process that consumes 1 GB/s.
    pub fn new(host: usize, file_index: usize) -> Self {
        Self {
            host,
            file_index,
            blocks: 0..u32::MAX,
            stripe_width: 1,
            max_block_count: u64::MAX,
            consume_time: Duration::from_micros(65),
            pause_time: Duration::ZERO,
            uses_peer: false,
        }
    }

    /// Returns the blocks of each extent, in the order of reading.
    fn list_extents(&self, block_count: u32) -> VecDeque<Range<u32>> {
        let blocks = self.blocks.start..self.blocks.end.min(block_count);
        let length = if self.stripe_width == 1 { SEGMENT_BLOCKS } else { CHUNK_BLOCKS };
        let mut extents =
            Vec::from_iter((blocks.start / length..blocks.end.div_ceil(length)).map(|index| {
                blocks.start.max(index * length)..blocks.end.min((index + 1) * length)
            }));
        let group_length = SEGMENT_BLOCKS * self.stripe_width;
        extents.sort_by_key(|it| (it.start / group_length, it.start % SEGMENT_BLOCKS));
        extents.into()
    }
}

/// The result of a job.
pub struct FinishedRead {
    /// The reader's host.
    pub host: usize,
    /// An index of [`DataPlane::files`].
    pub file_index: usize,
    /// The duration, divided by the time of the blocks on the host's idle link.
    pub slowdown: f64,
    /// The most blocks that had arrived and were not consumed.
    pub peak_block_count: u64,
    /// Where the time went.
    pub profile: ReadProfile,
}

pub(super) struct Job {
    request: ReadRequest,
    started_at: BootTime,
    /// The blocks that the consumer has yet to get.
    expected_extents: VecDeque<Range<u32>>,
    consumed_count: u64,
    peak_block_count: u64,
}

impl DataPlane {
    /// Starts to read `files[file_index]` on `host` after `delay`, as a new process.
    pub fn start_read(&mut self, host: usize, file_index: usize, delay: Duration) {
        self.start_job(ReadRequest::new(host, file_index), delay);
    }

    /// Starts `request` after `delay`.
    pub fn start_job(&mut self, request: ReadRequest, delay: Duration) {
        self.schedule(self.now + delay, move |plane| {
            let ReadRequest { host, uses_peer, .. } = request;
            let peer_reader = plane.hosts[host].peer_reader.filter(|_| uses_peer);
            let id = peer_reader.unwrap_or_else(|| plane.start_reader(host, uses_peer));
            if uses_peer {
                plane.hosts[host].peer_reader = Some(id);
            }
            let (blob_id, block_count) = plane.files[request.file_index];
            let extents = request.list_extents(block_count);
            let reader = plane.readers[id].as_mut().expect("the reader runs");
            let stream_id =
                reader.scheduler.open_stream(extents.iter().map(|it| it.len() as u64).sum());
            let job = Job {
                request,
                started_at: plane.now,
                expected_extents: extents.clone(),
                consumed_count: 0,
                peak_block_count: 0,
            };
            reader.jobs.insert(stream_id, job);
            plane.update_reader(id, |scheduler, now| {
                scheduler.request_batch(now, stream_id);
                for blocks in extents {
                    scheduler.push_extent(
                        now,
                        stream_id,
                        build_extent(blob_id, block_count, blocks),
                    );
                }
                scheduler.advance_stream(now, stream_id, 0, MAX_READ_AHEAD_BLOCKS);
            });
        });
    }

    /// Checks the blocks of `batch`, and requests the next one when the consumer has taken them.
    pub(super) fn consume_batch(
        &mut self,
        id: usize,
        stream_id: StreamId,
        batch: &[DeliveredBlock],
    ) {
        let reader = self.readers[id].as_mut().expect("the reader gave the output");
        let job = reader.jobs.get_mut(&stream_id).expect("a closed stream has no output");
        let received_count = reader.scheduler.count_received_blocks(stream_id);
        job.peak_block_count =
            job.peak_block_count.max(received_count.saturating_sub(job.consumed_count));
        for delivered in batch {
            let expected_index = job.expected_extents.front_mut().and_then(Iterator::next);
            check_delivered_block(&delivered.block.data, expected_index);
            job.expected_extents.pop_front_if(|blocks| Range::is_empty(blocks));
        }
        job.consumed_count += batch.len() as u64;
        self.traffic.delivered_block_count += batch.len() as u64;
        let pause_time = std::mem::take(&mut job.request.pause_time);
        let consumed_at = self.now + pause_time + job.request.consume_time * batch.len() as u32;
        self.schedule(consumed_at, move |plane| plane.request_batch(id, stream_id));
    }

    /// Asks for the next blocks of a job, or ends it.
    fn request_batch(&mut self, id: usize, stream_id: StreamId) {
        let reader = self.readers[id].as_mut().expect("the reader outlives its jobs");
        let job = &reader.jobs[&stream_id];
        let (consumed_count, host) = (job.consumed_count, reader.host);
        if !job.expected_extents.is_empty() && consumed_count < job.request.max_block_count {
            return self.update_reader(id, |scheduler, now| {
                scheduler.advance_stream(now, stream_id, consumed_count, MAX_READ_AHEAD_BLOCKS);
                scheduler.request_batch(now, stream_id);
            });
        }
        let job = reader.jobs.remove(&stream_id).expect("the job was found above");
        let profile = reader.scheduler.get_profile(self.now, stream_id).unwrap_or_default();
        reader.scheduler.close_stream(stream_id);
        let link_time =
            self.profile.block_time * consumed_count as u32 / self.hosts[host].link_factor;
        let slowdown = (self.now - job.started_at).div_duration_f64(link_time);
        let (file_index, peak_block_count) = (job.request.file_index, job.peak_block_count);
        self.finished_reads.push_back(FinishedRead {
            host,
            file_index,
            slowdown,
            peak_block_count,
            profile,
        });
        if !job.request.uses_peer {
            self.stop_reader(id);
        }
    }
}
