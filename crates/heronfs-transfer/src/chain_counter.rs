//! A holder's count of the chains that run through it. It is sans-IO.

use std::collections::BTreeMap;
use std::time::Duration;

use heronfs_proto::transfer::{ChainReservation, WriterId};
use heronfs_proto::{BootTime, CHUNKS_PER_SEGMENT, ChunkId, SegmentId};

/// A chain pauses while another chain of its file is slower. So it counts after a chunk for this many
/// times the duration of that chunk, within [`MAX_PAUSE`].
const PAUSE_FACTOR: u32 = 3;
const MAX_PAUSE: Duration = Duration::from_secs(10);
/// A reservation ends after this long without a chunk, because its writer may have exited.
const RESERVATION_LIFETIME: Duration = Duration::from_secs(5);
/// With this many entries, further reservations are ignored. A reply cannot state a larger count.
const MAX_RESERVED_COUNT: usize = u8::MAX as usize;

/// It has an entry for each segment with a reservation, or with a chunk in progress or within [`MAX_PAUSE`].
#[derive(Debug, Default)]
pub(crate) struct ChainCounter(BTreeMap<SegmentId, ChainActivity>);

#[derive(Debug, Default)]
struct ChainActivity {
    writer_id: WriterId,
    running_count: usize,
    active_until: BootTime,
}

impl ChainCounter {
    /// Applies `reservation`, unless its segment has a chunk in progress.
    pub(crate) fn update_reservation(&mut self, now: BootTime, reservation: ChainReservation) {
        let ChainReservation { writer_id, segment_id, is_reserved } = reservation;
        self.remove_inactive(now);
        self.0.retain(|id, activity| *id != segment_id || activity.running_count > 0);
        if is_reserved && self.0.len() < MAX_RESERVED_COUNT {
            let active_until = now + RESERVATION_LIFETIME;
            let activity = ChainActivity { writer_id, running_count: 0, active_until };
            self.0.entry(segment_id).or_insert(activity);
        }
    }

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

    #[test]
    fn reservation_counts_once_until_its_release_or_expiry_and_never_ends_a_running_chain() {
        let (mut counter, now, writer_id) = (ChainCounter::default(), BootTime::ZERO, WriterId(1));
        let blob_id = BlobId { volume_id: VolumeId(1), epoch: 0, sequence: 1 };
        counter.begin_chunk(now, writer_id, ChunkId { blob_id, index: 0 });
        let mut update_and_count = |index, is_reserved| {
            let segment_id = SegmentId { blob_id, index };
            counter
                .update_reservation(now, ChainReservation { writer_id, segment_id, is_reserved });
            counter.count_other_chains(now, WriterId(2))
        };
        let updates = [(0, true), (1, true), (1, true), (2, true), (1, false), (0, false)];
        let counts = updates.map(|(index, is_reserved)| update_and_count(index, is_reserved));
        assert_eq!(counts, [1, 2, 2, 3, 2, 2]);
        assert_eq!((3..1000).map(|it| update_and_count(it, true)).max(), Some(MAX_RESERVED_COUNT));
        assert_eq!(counter.count_other_chains(now + RESERVATION_LIFETIME, WriterId(2)), 1);
    }
}
