//! A holder's count of the chains that run through it. It is sans-IO.

use std::collections::BTreeMap;
use std::time::Duration;

use heronfs_proto::transfer::WriterId;
use heronfs_proto::{BootTime, CHUNKS_PER_SEGMENT, ChunkId, SegmentId};

/// A chain pauses while another chain of its file is slower. So it counts after a chunk for this many
/// times the duration of that chunk, within [`MAX_PAUSE`].
const PAUSE_FACTOR: u32 = 3;
const MAX_PAUSE: Duration = Duration::from_secs(10);

/// It has an entry for each segment with a chunk in progress or within [`MAX_PAUSE`].
#[derive(Debug, Default)]
pub(crate) struct ChainCounter(BTreeMap<SegmentId, ChainActivity>);

#[derive(Debug, Default)]
struct ChainActivity {
    writer_id: WriterId,
    running_count: usize,
    active_until: BootTime,
}

impl ChainCounter {
    /// Records the start of an upload of `chunk_id`. [`Self::end_chunk`] must follow.
    pub(crate) fn begin_chunk(&mut self, now: BootTime, writer_id: WriterId, chunk_id: ChunkId) {
        self.remove_inactive(now);
        let activity = self.0.entry(chunk_id.segment_id()).or_default();
        activity.writer_id = writer_id;
        activity.running_count += 1;
    }

    /// Records the end of the upload of `chunk_id` that began at `start`.
    pub(crate) fn end_chunk(&mut self, now: BootTime, start: BootTime, chunk_id: ChunkId) {
        let Some(activity) = self.0.get_mut(&chunk_id.segment_id()) else { return };
        let is_last = (chunk_id.index + 1).is_multiple_of(CHUNKS_PER_SEGMENT);
        let pause = if is_last { Duration::ZERO } else { PAUSE_FACTOR * (now - start) };
        activity.running_count -= 1;
        activity.active_until = now + pause.min(MAX_PAUSE);
    }

    /// Counts the chains of all writers except `writer_id`.
    pub(crate) fn count_other_chains(&mut self, now: BootTime, writer_id: WriterId) -> usize {
        self.remove_inactive(now);
        self.0.values().filter(|activity| activity.writer_id != writer_id).count()
    }

    fn remove_inactive(&mut self, now: BootTime) {
        self.0.retain(|_, activity| activity.running_count > 0 || now < activity.active_until);
    }
}

#[cfg(test)]
mod tests {
    use heronfs_proto::{BlobId, VolumeId};

    use super::*;

    #[test]
    fn chain_counts_for_other_writers_until_a_long_pause_or_its_last_chunk() {
        let get_time = |seconds| BootTime::ZERO + Duration::from_secs(seconds);
        let blob_id = BlobId { volume_id: VolumeId(1), epoch: 0, sequence: 1 };
        let (mut counter, chunk_ids) =
            (ChainCounter::default(), [0, 1, 127].map(|index| ChunkId { blob_id, index }));
        chunk_ids.iter().for_each(|&id| counter.begin_chunk(get_time(0), WriterId(1), id));
        assert_eq!([1, 2].map(|id| counter.count_other_chains(get_time(1), WriterId(id))), [0, 2]);
        chunk_ids.iter().for_each(|&id| counter.end_chunk(get_time(2), get_time(0), id));
        let counts = [2, 7, 8].map(|it| counter.count_other_chains(get_time(it), WriterId(2)));
        assert_eq!(counts, [1, 1, 0]);
    }
}
