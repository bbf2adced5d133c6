//! Fetches the predicted reads of a file: a sequential run as a stream, and records into the cache.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use heronfs_exchange::MAX_WINDOW_BLOCKS;
use heronfs_proto::BootTime;
use tokio_util::task::AbortOnDropHandle;

use super::access_pattern::{
    AccessPattern, KERNEL_REQUEST_COUNT, MAX_PREDICTED_RECORDS, MAX_RUNS, Prediction,
};
use super::extent_producer::ExtentProducer;
use super::file::PinnedVersion;
use super::hole_scan::{HoleRead, HoleScan};
use super::run_stream::{RunRead, RunStream, Window};
use super::scan::Scan;
use super::stream_rate::STREAM_RATE;

/// The stream of a prefetch closes after this long, and with it the connections to its holders.
const PREFETCH_TIMEOUT: Duration = Duration::from_secs(3);

/// Returns the number of bytes that a stream delivers while a read that is not predicted waits for a disk.
fn estimate_seek_bytes(version: &PinnedVersion) -> u64 {
    // A process that reads through its host's cache has not measured the link.
    let link_rate = Some(version.client.exchange().get_link_rate()).filter(|&rate| rate > 0);
    let stream_rate = STREAM_RATE.lock();
    (link_rate.unwrap_or(stream_rate.get_rate()) as f64 * stream_rate.get_seek_time().as_secs_f64())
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
    scan: Scan,
    holes: HoleScan,
}

impl ReadAhead {
    pub fn get_latest_run(&self) -> Option<Arc<RunStream>> {
        self.runs.front().cloned()
    }

    /// Records a read of `range`, which is in the file and not empty. Returns it if a stream serves it.
    /// A caller with a page cache may have skipped the `cached_bytes` before it.
    pub fn record_read(
        &mut self,
        version: &Arc<PinnedVersion>,
        range: Range<u64>,
        cached_bytes: Option<u64>,
    ) -> Option<RunRead> {
        let (size, mut window) = (version.entry.size, Window::default());
        if let Some(run) = self.runs.iter().find(|run| run.is_overtaken(&range)) {
            return Some(run.start_read(range, window));
        }
        let ignored_count = cached_bytes.map_or(0, |_| KERNEL_REQUEST_COUNT);
        let (cached_bytes, get_seek_bytes) =
            (cached_bytes.unwrap_or(0), || estimate_seek_bytes(version));
        let start =
            match self.holes.record_read(&range, cached_bytes, &self.pattern, get_seek_bytes) {
                HoleRead::Other => range.start,
                HoleRead::Next { start, ahead_bytes } => {
                    window.end = (range.end + ahead_bytes).min(size);
                    start
                }
                HoleRead::Overtaken => {
                    return Some(
                        self.runs
                            .iter()
                            .find(|run| run.is_near(range.start))?
                            .start_read(range, window),
                    );
                }
            };
        let start = self.runs.iter().find_map(|run| run.skip_to_read(&range)).unwrap_or(start);
        let scan_window = self.scan.record_read(start..range.end, size, BootTime::now());
        match self.pattern.record_read(start..range.end, ignored_count) {
            Some(Prediction::Run(predicted)) if predicted.start < size => {
                let end = window.end.max(scan_window.end).max(predicted.end.min(size));
                window = Window { end, ..scan_window }
            }
            Some(Prediction::Records(ranges)) => {
                for range in ranges.into_iter().filter(|range| range.start < size) {
                    self.records.push_front(Prefetch::start(version, range));
                }
                self.records.truncate(MAX_PREDICTED_RECORDS);
            }
            _ if range.start == 0 && scan_window.max_speculative_end > range.end => {
                window = Window { end: range.end, ..scan_window }
            }
            _ => {}
        }
        let index = self.runs.iter().position(|run| run.is_near(start));
        let run = match index.and_then(|index| self.runs.remove(index)) {
            Some(run) => run,
            None if window.end > 0 => RunStream::start(version),
            None => return None,
        };
        let read = run.start_read(range, window);
        self.runs.push_front(run);
        self.runs.truncate(MAX_RUNS);
        Some(read)
    }
}
