//! The periodic change of a chain's head.
//!
//! A slow head limits the whole chain and has nothing to be compared with. After a change it is
//! behind a faster holder, where it is detected. Parallel chains compare their heads with each other, so
//! only one that is slower than the others changes.
//!
//! The new head was the second holder. If it received from the old head and from the writer at once,
//! the queue in front of its link would fill. Every link of a chain is full, so that queue would never
//! drain, and it delays the acknowledgements of the next hop (`journal/upload-chain.md`). A change
//! therefore waits until the earlier chunks have passed the new head.

use std::time::Duration;

use heronfs_proto::{BootTime, CHUNKS_PER_SEGMENT};
use tokio::sync::{Mutex, RwLock, RwLockReadGuard};

use crate::uploader::MIN_CHUNKS_IN_TRANSMIT_WINDOW;

/// A change leaves the writer's link idle for the latency of two hops, so changes are rare.
const HEAD_INTERVAL: Duration = Duration::from_secs(3);
/// On a slow link, a head still gets enough chunks to fill the transmit window.
const MIN_CHUNKS_PER_HEAD: u32 = 2 * MIN_CHUNKS_IN_TRANSMIT_WINDOW as u32;

#[derive(Debug, Default)]
pub(crate) struct HeadRotation {
    /// Chunks pass this lock in order.
    schedule: Mutex<Schedule>,
    /// Has one reader for each chunk that has not reached its second holder.
    chunks_at_head: RwLock<()>,
}

#[derive(Debug, Default)]
struct Schedule {
    rotation: usize,
    next_change_at: BootTime,
    next_change_index: u32,
}

impl HeadRotation {
    /// Returns by how many positions the chain of the chunk at `chunk_index` is rotated, and a guard
    /// that the caller drops once the second holder has the chunk. The head stays unless `may_change`.
    pub(crate) async fn enter_chain(
        &self,
        now: BootTime,
        chunk_index: u32,
        may_change: bool,
    ) -> (usize, RwLockReadGuard<'_, ()>) {
        let mut schedule = self.schedule.lock().await;
        if may_change
            && !chunk_index.is_multiple_of(CHUNKS_PER_SEGMENT)
            && schedule.next_change_at <= now
            && schedule.next_change_index <= chunk_index
        {
            // The first two heads run side by side, so that a very slow one delays only one chunk.
            if schedule.rotation > 0 {
                drop(self.chunks_at_head.write().await);
            }
            *schedule = Schedule {
                rotation: schedule.rotation + 1,
                next_change_at: now + HEAD_INTERVAL,
                next_change_index: chunk_index + MIN_CHUNKS_PER_HEAD,
            };
        }
        (schedule.rotation, self.chunks_at_head.read().await)
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::FutureExt;

    use super::*;

    fn get_time(seconds: u64) -> BootTime {
        BootTime::ZERO + Duration::from_secs(seconds)
    }

    #[test]
    fn head_changes_after_the_first_chunk_and_then_with_time_and_chunk_count() {
        let head = HeadRotation::default();
        let chunks = [(0, 0), (1, 0), (40, 2), (41, 3), (42, 5), (43, 9), (47, 9)];
        let rotations = chunks.map(|(chunk_index, seconds)| {
            head.enter_chain(get_time(seconds), chunk_index, true).now_or_never().unwrap().0
        });
        assert_eq!(rotations, [0, 1, 1, 2, 2, 2, 3]);
    }

    #[test]
    fn only_the_first_change_overlaps_earlier_chunks() {
        let head = HeadRotation::default();
        let earlier_chunks = [0, 1].map(|chunk_index| {
            head.enter_chain(get_time(0), chunk_index, true).now_or_never().unwrap()
        });
        let mut change = pin!(head.enter_chain(get_time(3), 20, true));
        let mut follower = pin!(head.enter_chain(get_time(3), 21, true));
        assert!((&mut change).now_or_never().is_none());
        assert!((&mut follower).now_or_never().is_none());
        drop(earlier_chunks);
        let chunks = [change, follower].map(|chunk| chunk.now_or_never().unwrap());
        assert_eq!(chunks.map(|(rotation, _)| rotation), [2, 2]);
    }
}
