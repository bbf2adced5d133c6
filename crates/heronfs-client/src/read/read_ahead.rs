//! Fetches the predicted reads of a file: a sequential run as a stream, and records into the cache.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use heronfs_exchange::MAX_WINDOW_BLOCKS;
use tokio_util::task::AbortOnDropHandle;

use super::access_pattern::{
    AccessPattern, MAX_GAP_BYTES, MAX_PREDICTED_RECORDS, MAX_RUNS, MIN_WHOLE_FILE_BYTES, Prediction,
};
use super::extent_producer::ExtentProducer;
use super::file::PinnedVersion;
use super::run_stream::{RunRead, RunStream};

/// The stream of a prefetch closes after this long, and with it the connections to its holders.
const PREFETCH_TIMEOUT: Duration = Duration::from_secs(3);

/// A read that is not predicted waits about this long for a disk.
const SEEK_TIME: Duration = Duration::from_millis(15);
/// 10 Gbit/s, for a process that reads through its host's cache and so has measured no rate.
const DEFAULT_LINK_RATE: u64 = 1_250_000_000;

/// A run from the start of a file that stops before this length, and before the end, has read a prefix.
const MAX_PREFIX_BYTES: u64 = 16 << 20;

/// The last file that this process has begun to scan was closed after a prefix, as `file` and `head` do.
static READS_PREFIXES: AtomicBool = AtomicBool::new(false);

/// Returns the number of bytes that a stream delivers in [`SEEK_TIME`].
fn estimate_seek_bytes(version: &PinnedVersion) -> u64 {
    let link_rate = Some(version.client.exchange().get_link_rate()).filter(|&rate| rate > 0);
    (link_rate.unwrap_or(DEFAULT_LINK_RATE) as f64 * SEEK_TIME.as_secs_f64()) as u64
}

/// The fetch of one range into the cache. Dropping it stops the fetch.
pub(super) struct Prefetch {
    _task: AbortOnDropHandle<()>,
}

impl Prefetch {
    pub fn start(version: &Arc<PinnedVersion>, range: Range<u64>) -> Self {
        let version = version.clone();
        let task = tokio::spawn(async move {
            let mut producer = ExtentProducer::new(version, range, true);
            if let Err(error) = producer.feed_extents(MAX_WINDOW_BLOCKS).await {
                tracing::debug!(%error, "the prefetch failed");
            }
            tokio::time::sleep(PREFETCH_TIMEOUT).await;
        });
        Self { _task: AbortOnDropHandle::new(task) }
    }
}

#[derive(Default)]
pub(super) struct ReadAhead {
    pattern: AccessPattern,
    /// The most recently used is first.
    runs: VecDeque<Arc<RunStream>>,
    /// The newest is first.
    records: VecDeque<Prefetch>,
    /// The end of the reads that have continued from the start of the file, and its size.
    scanned_bytes: u64,
    size: u64,
}

impl Drop for ReadAhead {
    fn drop(&mut self) {
        if self.scanned_bytes >= MIN_WHOLE_FILE_BYTES {
            let is_prefix = self.scanned_bytes < self.size.min(MAX_PREFIX_BYTES);
            READS_PREFIXES.store(is_prefix, Ordering::Relaxed);
        }
    }
}

impl ReadAhead {
    /// Records a read of `range`, which is in the file and not empty. Returns it if a stream serves it.
    /// The caller may have skipped the `cached_bytes` before it.
    pub fn record_read(
        &mut self,
        version: &Arc<PinnedVersion>,
        range: Range<u64>,
        cached_bytes: u64,
    ) -> Option<RunRead> {
        let (size, mut window_end) = (version.entry.size, 0);
        let start =
            self.pattern.find_scan_start(&range, cached_bytes, || estimate_seek_bytes(version));
        if start <= self.scanned_bytes + MAX_GAP_BYTES {
            (self.scanned_bytes, self.size) = (self.scanned_bytes.max(range.end), size);
        }
        self.pattern.expects_whole_file = !READS_PREFIXES.load(Ordering::Relaxed);
        match self.pattern.record_read(start..range.end) {
            Some(Prediction::Run(window)) if window.start < size => {
                window_end = window.end.min(size)
            }
            Some(Prediction::Records(ranges)) => {
                for range in ranges.into_iter().filter(|range| range.start < size) {
                    self.records.push_front(Prefetch::start(version, range));
                }
                self.records.truncate(MAX_PREDICTED_RECORDS);
            }
            _ => {}
        }
        let index = self.runs.iter().position(|run| run.is_near(start));
        let run = match index.and_then(|index| self.runs.remove(index)) {
            Some(run) => run,
            None if window_end > 0 => RunStream::start(version),
            None => return None,
        };
        let read = run.start_read(range, window_end);
        self.runs.push_front(run);
        self.runs.truncate(MAX_RUNS);
        Some(read)
    }
}
