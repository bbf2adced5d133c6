//! Fetches the predicted reads of a file into the cache.
//!
//! Tasks do that work, and hand the next bytes of a run to its reader. A sequential read then never
//! waits for the lock of the scheduler, which every arriving block takes.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use heronfs_exchange::MAX_WINDOW_BLOCKS;
use heronfs_proto::BLOCK_BYTES;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use super::access_pattern::{AccessPattern, MAX_PREDICTED_RECORDS, MAX_RUNS, Prediction};
use super::extent_producer::ExtentProducer;
use super::file::PinnedVersion;

/// A reader is handed this much of the read-ahead at most.
const MAX_PREFETCHED_BYTES: u64 = 2 << 20;
/// Those bytes do not count towards the cache's limit, so an idle reader keeps them only briefly.
const PREFETCHED_BYTES_LIFETIME: Duration = Duration::from_millis(100);
/// The stream of an idle reader closes after this long, and with it the connections to its holders.
const IDLE_STREAM_TIMEOUT: Duration = Duration::from_secs(3);

/// Consecutive bytes of the file.
#[derive(Default)]
struct PrefetchedBytes {
    offset: u64,
    pieces: Vec<Bytes>,
}

impl PrefetchedBytes {
    fn get_pieces(&self, range: &Range<u64>) -> Option<Vec<Bytes>> {
        let mut skipped_bytes = range.start.checked_sub(self.offset)? as usize;
        let mut missing_bytes = (range.end - range.start) as usize;
        let mut pieces = Vec::new();
        for piece in &self.pieces {
            let start = skipped_bytes.min(piece.len());
            let length = missing_bytes.min(piece.len() - start);
            pieces.extend((length > 0).then(|| piece.slice(start..start + length)));
            (skipped_bytes, missing_bytes) = (skipped_bytes - start, missing_bytes - length);
        }
        (missing_bytes == 0).then_some(pieces)
    }
}

/// The fetch of one range into the cache. Dropping it stops the fetch.
pub(super) struct Prefetch {
    /// The part of the range that is expected to be read next.
    window: watch::Sender<Range<u64>>,
    prefetched: Arc<Mutex<PrefetchedBytes>>,
    _task: AbortOnDropHandle<()>,
}

impl Prefetch {
    /// Fetches `window`, which may later move up to `end`.
    pub fn start(version: &Arc<PinnedVersion>, window: Range<u64>, end: u64) -> Self {
        let (window, receiver) = watch::channel(window);
        let prefetched = Arc::<Mutex<_>>::default();
        let task = tokio::spawn(follow_window(version.clone(), receiver, end, prefetched.clone()));
        Self { window, prefetched, _task: AbortOnDropHandle::new(task) }
    }
}

async fn follow_window(
    version: Arc<PinnedVersion>,
    mut windows: watch::Receiver<Range<u64>>,
    end: u64,
    prefetched: Arc<Mutex<PrefetchedBytes>>,
) {
    let (mut open_producer, last_offset) = (None, end);
    loop {
        let Range { start, end } = windows.borrow_and_update().clone();
        let producer = open_producer
            .get_or_insert_with(|| ExtentProducer::new(version.clone(), start..last_offset, true));
        if let Some(pieces) =
            version.get_cached_pieces(start..end.min(start + MAX_PREFETCHED_BYTES))
        {
            *prefetched.lock() = PrefetchedBytes { offset: start, pieces };
        }
        while producer.position() + BLOCK_BYTES as u64 <= start
            && producer.consume_block().is_some()
        {}
        let block_count = end.div_ceil(BLOCK_BYTES as u64) - start / BLOCK_BYTES as u64;
        if let Err(error) = producer.feed_extents(block_count.min(MAX_WINDOW_BLOCKS)).await {
            tracing::debug!(%error, "the read-ahead failed");
        }
        let mut change = timeout(PREFETCHED_BYTES_LIFETIME, windows.changed()).await;
        if change.is_err() {
            *prefetched.lock() = PrefetchedBytes::default();
            change = timeout(IDLE_STREAM_TIMEOUT, windows.changed()).await;
        }
        if change.is_err() {
            open_producer = None;
            change = Ok(windows.changed().await);
        }
        let Ok(Ok(())) = change else { return };
    }
}

#[derive(Default)]
pub(super) struct ReadAhead {
    pattern: AccessPattern,
    /// With the start of each run. The most recently used is first.
    runs: VecDeque<(u64, Prefetch)>,
    /// The newest is first.
    records: VecDeque<Prefetch>,
}

impl ReadAhead {
    /// Records a read of `range`, which is in the file and not empty. Returns its bytes if they
    /// have been handed over.
    pub fn record_read(
        &mut self,
        version: &Arc<PinnedVersion>,
        range: Range<u64>,
    ) -> Option<Vec<Bytes>> {
        let pieces = self.runs.iter().find_map(|(_, run)| run.prefetched.lock().get_pieces(&range));
        let size = version.entry.size;
        match self.pattern.record_read(range) {
            Some(Prediction::Run { run_start, range }) if range.start < size => {
                let index = self.runs.iter().position(|(start, prefetch)| {
                    *start == run_start && prefetch.window.borrow().start <= range.start
                });
                let prefetch = match index.and_then(|index| self.runs.remove(index)) {
                    Some((_, prefetch)) => {
                        prefetch.window.send_replace(range);
                        prefetch
                    }
                    None => Prefetch::start(version, range, size),
                };
                self.runs.push_front((run_start, prefetch));
                self.runs.truncate(MAX_RUNS);
            }
            Some(Prediction::Records(ranges)) => {
                for range in ranges.into_iter().filter(|range| range.start < size) {
                    self.records.push_front(Prefetch::start(version, range.clone(), range.end));
                }
                self.records.truncate(MAX_PREDICTED_RECORDS);
            }
            _ => {}
        }
        pieces
    }
}
