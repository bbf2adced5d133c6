//! Fetches the predicted reads of a file: a sequential run as a stream, and records into the cache.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use heronfs_exchange::{MAX_WINDOW_BLOCKS, READ_LOG_TARGET};
use heronfs_proto::BootTime;
use tokio_util::task::AbortOnDropHandle;

use super::access_pattern::{
    AccessPattern, GROWTH_FACTOR, KERNEL_REQUEST_COUNT, MAX_PREDICTED_RECORDS, MAX_RUNS, Prediction,
};
use super::extent_producer::ExtentProducer;
use super::file::PinnedVersion;
use super::hole_scan::{HoleQuery, HoleScan};
use super::run_stream::{RunRead, RunStream, Window};
use super::scan::Scan;
use super::sparse_ranges::SparseRanges;

/// The stream of a prefetch closes after this long, and with it the connections to its holders.
const PREFETCH_TIMEOUT: Duration = Duration::from_secs(3);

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

    pub fn continues_run(&self, range: &Range<u64>) -> bool {
        self.runs.iter().any(|run| run.expects_read(range))
            || self.pattern.find_run(range).is_some()
    }

    /// Records a read of `range`, which is in the file and not empty. Returns it if a stream serves it.
    pub fn record_read(
        &mut self,
        version: &Arc<PinnedVersion>,
        range: Range<u64>,
        has_page_cache: bool,
    ) -> Option<RunRead> {
        if let Some(run) = self.runs.iter().find(|run| run.is_overtaken(&range)) {
            return Some(run.start_read(range, Window::default()));
        }
        self.holes.record_read(&range);
        let skipping_run = (self.runs.iter().enumerate())
            .find_map(|(index, run)| Some((index, run.skip_to_read(&range)?)));
        let start = skipping_run.map_or(range.start, |(_, start)| start);
        let ignored_count = if has_page_cache { KERNEL_REQUEST_COUNT } else { 0 };
        let window = self.predict_window(version, start..range.end, ignored_count);
        let index = (skipping_run.map(|(index, _)| index))
            .or_else(|| self.runs.iter().position(|run| run.is_near(&range)));
        let run = match index.and_then(|index| self.runs.remove(index)) {
            Some(run) => run,
            None if window.end > 0 => RunStream::start(version),
            None => return None,
        };
        let read = run.start_read(range, window);
        self.add_run(run);
        Some(read)
    }

    pub fn start_hole_query(
        &mut self,
        range: &Range<u64>,
        cached_bytes: u64,
        size: u64,
    ) -> Option<HoleQuery> {
        if self.continues_run(range) {
            return None;
        }
        self.holes.start_query(range.start, cached_bytes, size)
    }

    /// If `holes` show a scan, replaces its run by one that fetches only them.
    pub fn finish_hole_query(
        &mut self,
        version: &Arc<PinnedVersion>,
        query: &HoleQuery,
        holes: Option<SparseRanges>,
    ) {
        let passed = self.holes.finish_query(query, holes.as_ref());
        let Some((passed, mut holes)) = passed.zip(holes) else { return };
        let size = version.entry.size;
        // A hole that reaches the end of the query probably continues.
        if holes.get_end() >= query.range.end {
            holes.push_range(query.range.end..size);
        }
        let holes = holes.select_ranges(passed.end..size);
        let mut window = self.predict_window(version, passed.clone(), 0);
        let min_end = passed.end.saturating_add(GROWTH_FACTOR * (passed.end - passed.start));
        window.end = window.end.max(min_end.min(size));
        self.runs.retain(|run| !(passed.start..=passed.end).contains(&run.get_read_end()));
        let (count, bytes) = (holes.as_slice().len(), holes.count_bytes(0..size));
        tracing::debug!(target: READ_LOG_TARGET, path = %version.path, count, bytes, "a scan fetches its holes");
        if count > 0 {
            self.add_run(RunStream::start_sparse(version, holes, passed.end, window));
        }
    }

    /// Records that the reader has passed `range`, and starts to fetch any predicted records. Returns the
    /// read-ahead of its run.
    fn predict_window(
        &mut self,
        version: &Arc<PinnedVersion>,
        range: Range<u64>,
        ignored_count: u64,
    ) -> Window {
        let size = version.entry.size;
        let scan_window = self.scan.record_read(range.clone(), size, BootTime::now());
        match self.pattern.record_read(range.clone(), ignored_count) {
            Some(Prediction::Run(predicted)) if predicted.start < size => {
                Window { end: scan_window.end.max(predicted.end.min(size)), ..scan_window }
            }
            Some(Prediction::Records(ranges)) => {
                for range in ranges.into_iter().filter(|range| range.start < size) {
                    self.records.push_front(Prefetch::start(version, range));
                }
                self.records.truncate(MAX_PREDICTED_RECORDS);
                Window::default()
            }
            _ if scan_window.end > range.end => scan_window,
            _ if range.start == 0 && scan_window.max_speculative_end > range.end => {
                Window { end: range.end, ..scan_window }
            }
            _ => Window::default(),
        }
    }

    fn add_run(&mut self, run: Arc<RunStream>) {
        self.runs.push_front(run);
        self.runs.truncate(MAX_RUNS);
    }
}
