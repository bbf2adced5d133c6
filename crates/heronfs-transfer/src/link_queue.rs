//! The order in which the chains of one upload get the writer's link.
//!
//! A chain cannot exceed the rate of one holder, so one that ends late leaves most of a fast link idle.
//! The chain with the most chunks left therefore goes first.

use std::collections::BTreeSet;
use std::sync::Arc;

use heronfs_proto::CHUNKS_PER_SEGMENT;
use tokio::sync::watch;

use crate::window::{Window, WindowPermit};

/// The index of a chunk in its segment, and in its blob. The lowest goes first.
type Rank = (u32, u32);

/// The chunks of one upload that wait for the link. Only the first competes with other uploads.
#[derive(Clone, Debug, Default)]
pub struct LinkQueue(watch::Sender<BTreeSet<Rank>>);

/// Removes its rank when it is dropped.
struct QueueEntry<'a>(&'a LinkQueue, Rank);

impl Drop for QueueEntry<'_> {
    fn drop(&mut self) {
        self.0.0.send_modify(|ranks| _ = ranks.remove(&self.1));
    }
}

impl LinkQueue {
    /// Waits for `byte_count` bytes of `window`, for the chunk at `chunk_index`.
    pub(crate) async fn acquire_bytes(
        &self,
        window: &Arc<Window>,
        chunk_index: u32,
        byte_count: usize,
    ) -> WindowPermit {
        let entry = QueueEntry(self, (chunk_index % CHUNKS_PER_SEGMENT, chunk_index));
        self.0.send_modify(|ranks| _ = ranks.insert(entry.1));
        let is_first = |ranks: &BTreeSet<Rank>| ranks.first().is_none_or(|&it| it >= entry.1);
        let mut changes = self.0.subscribe();
        loop {
            let _ = changes.wait_for(is_first).await;
            tokio::select! {
                biased;
                permit = window.acquire_bytes(byte_count) => return permit,
                _ = changes.wait_for(|ranks| !is_first(ranks)) => {}
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::stream::FuturesUnordered;
    use futures::{FutureExt, StreamExt};

    use super::*;

    #[test]
    fn chain_that_lags_overtakes_earlier_chunks_and_a_cancelled_chunk_blocks_none() {
        let (queue, window) = (LinkQueue::default(), Window::new(1));
        let first_permit = window.acquire_bytes(1).now_or_never();
        let acquire_byte = |index| queue.acquire_bytes(&window, index, 1).map(move |_| index);
        let mut chunks = FuturesUnordered::new();
        for index in [20, 21, 64 + 9, 128 + 20, 64 + 10] {
            chunks.push(acquire_byte(index));
            assert_eq!(chunks.next().now_or_never(), None);
        }
        assert_eq!(acquire_byte(0).now_or_never(), None);
        drop(first_permit);
        let order: Vec<_> = futures::executor::block_on(chunks.collect());
        assert_eq!(order, [64 + 9, 64 + 10, 20, 128 + 20, 21]);
    }
}
