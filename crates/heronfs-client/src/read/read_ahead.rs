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
use super::stream_rate::STREAM_RATE;

/// The stream of a prefetch closes after this long, and with it the connections to its holders.
const PREFETCH_TIMEOUT: Duration = Duration::from_secs(3);

/// A read that is not predicted waits about this long for a disk.
const SEEK_TIME: Duration = Duration::from_millis(15);

/// A run from the start of a file that stops before this length, and before the end, has read a prefix.
const MAX_PREFIX_BYTES: u64 = 16 << 20;

/// This process has begun a scan, and none has passed its prefix since. `file` and `head` close each file
/// after a prefix, and a job that reads the headers of its inputs keeps them open.
static READS_PREFIXES: AtomicBool = AtomicBool::new(false);

/// Returns the number of bytes that a stream delivers in [`SEEK_TIME`].
fn estimate_seek_bytes(version: &PinnedVersion) -> u64 {
    // A process that reads through its host's cache has not measured the link.
    let link_rate = Some(version.client.exchange().get_link_rate()).filter(|&rate| rate > 0);
    (link_rate.unwrap_or_else(|| STREAM_RATE.lock().get_rate()) as f64 * SEEK_TIME.as_secs_f64())
        as u64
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
    /// The end of the reads that have continued from the start of the file.
    scanned_bytes: u64,
}

impl ReadAhead {
    /// Records that the reads from the start of a file of `size` have reached `end`.
    fn extend_scan(&mut self, end: u64, size: u64) {
        let new_bytes = self.scanned_bytes + 1..=end;
        self.scanned_bytes = self.scanned_bytes.max(end);
        if new_bytes.contains(&MIN_WHOLE_FILE_BYTES) {
            self.pattern.expects_whole_file = !READS_PREFIXES.swap(true, Ordering::Relaxed);
        }
        if new_bytes.contains(&size.clamp(MIN_WHOLE_FILE_BYTES, MAX_PREFIX_BYTES)) {
            READS_PREFIXES.store(false, Ordering::Relaxed);
            self.pattern.expects_whole_file = true;
        }
    }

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
            self.extend_scan(range.end, size);
        }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_one_file_is_read_far_ahead_until_a_scan_passes_its_prefix() {
        let mut files: [ReadAhead; 3] = Default::default();
        let mut expects_whole_file = |index: usize, end: u64| {
            files[index].extend_scan(end, 1 << 30);
            files[index].pattern.expects_whole_file
        };
        assert!(expects_whole_file(0, 1 << 20));
        assert!(!expects_whole_file(1, 1 << 20));
        assert!(expects_whole_file(1, MAX_PREFIX_BYTES));
        assert!(expects_whole_file(2, 1 << 20));
    }
}
