//! Re-hashes the local copies of chunks that have fallen to the minimum count.
//!
//! A corrupt copy counts until it is read. Among 6 copies the scrub finds it soon enough, but among 3
//! it lets two failures lose the chunk.

use std::collections::VecDeque;
use std::time::Duration;

use heronfs_proto::{BootTime, ChunkBitmap, MIN_COPIES, SegmentId};
use heronfs_ring::View;

use crate::ReplicaControl;
use crate::backoff::Deadline;
use crate::chunk_reads::ReadPurpose;
use crate::drop::take_chunks;
use crate::table::SegmentIndex;

/// The re-hash starts this long after the fall, so that it follows a shutdown and its repairs.
const START_DELAY: Duration = Duration::from_secs(15 * 60);
/// The pause after a chunk, which limits the rate to 16 MiB/s, and that after one of a pack.
const CHUNK_PAUSE: Duration = Duration::from_millis(250);
const PACKED_CHUNK_PAUSE: Duration = Duration::from_millis(20);

/// What the local peer has seen of the counts of its chunks of one segment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum ErosionState {
    /// One has been at the minimum since the start, or since the last re-hash.
    #[default]
    AtMinimum,
    AboveMinimum,
    Queued,
}

#[derive(Debug, Default)]
pub(crate) struct Erosion {
    /// It is not set during a read.
    pub deadline: Deadline,
    /// The start time and the unchecked chunks of each queued segment.
    queue: VecDeque<(BootTime, SegmentId, ChunkBitmap)>,
}

impl ReplicaControl {
    /// Queues a segment if `eroded`, its local chunks with at most the minimum count, were none before.
    pub(crate) fn record_erosion(
        &mut self,
        now: BootTime,
        index: SegmentIndex,
        eroded: ChunkBitmap,
    ) {
        let segment = &mut self.table[index];
        segment.erosion = match segment.erosion {
            ErosionState::Queued => return,
            _ if segment.held == 0 => ErosionState::AtMinimum,
            _ if eroded == 0 => ErosionState::AboveMinimum,
            ErosionState::AtMinimum => return,
            ErosionState::AboveMinimum => {
                if self.erosion.queue.is_empty() {
                    self.erosion.deadline.schedule(now + START_DELAY);
                }
                self.erosion.queue.push_back((now + START_DELAY, segment.id, ChunkBitmap::MAX));
                ErosionState::Queued
            }
        };
    }

    /// Re-hashes the next chunk that is still at the minimum, or ends the first segment of the queue.
    pub(crate) fn verify_eroded_chunk(&mut self, now: BootTime, view: &View) {
        let Some(&(_, segment_id, unchecked)) = self.erosion.queue.front() else { return };
        let index = self.table.find(segment_id);
        let eroded = index.map_or(0, |index| {
            let segment = &self.table[index];
            segment.held & self.take_census(now, view, segment).select_below(MIN_COPIES + 1)
        });
        let bit = take_chunks(eroded & unchecked, 1);
        if bit != 0 {
            self.erosion.queue[0].2 &= !bit;
            return self.start_read(segment_id, 0, bit, ReadPurpose::Erosion);
        }
        self.erosion.queue.pop_front();
        if let Some(index) = index {
            self.table[index].erosion = ErosionState::AtMinimum;
            self.table.mark_dirty(index);
        }
        if let Some(&(start_time, ..)) = self.erosion.queue.front() {
            self.erosion.deadline.schedule(start_time.max(now + PACKED_CHUNK_PAUSE));
        }
    }

    /// Ends the re-hash of a chunk of `segment_id`. The reader has reported it if it is corrupt.
    pub(crate) fn finish_erosion_read(&mut self, now: BootTime, segment_id: SegmentId) {
        let pause = if segment_id.blob_id.is_packed() { PACKED_CHUNK_PAUSE } else { CHUNK_PAUSE };
        self.erosion.deadline.schedule(now + pause);
    }
}
