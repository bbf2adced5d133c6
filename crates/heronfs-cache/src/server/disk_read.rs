//! Makes cached blocks readable without blocking.

use std::fs::File;
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use heronfs_exchange::MIN_DISK_SPEEDUP;
use heronfs_memory::{MappedPages, is_resident, load_pages};
use heronfs_proto::{BootTime, ChunkId};

use super::{DiskAccess, HostCache, Requester};

/// A disk that delays a reader for this long is not used for the following time.
pub(super) const DISK_TIMEOUT: Duration = Duration::from_millis(750);
const DISK_RETRY_DELAY: Duration = Duration::from_secs(3);
/// A run is assumed to stay in the page cache for this long after a check.
pub(super) const RESIDENCE_TIME: Duration = Duration::from_secs(1);

/// The link has shown its rate once the cache has fetched this much. Until then, it counts as 1 Gbit/s.
const MIN_MEASURED_BYTES: u64 = 4 << 20;
const DEFAULT_LINK_RATE: f64 = 125e6;

/// Consecutive records in the file of a chunk.
#[derive(Clone)]
pub(super) struct StoredRun {
    pub chunk_id: ChunkId,
    pub file: Arc<File>,
    pub range: Range<u64>,
    pages: Arc<OnceLock<MappedPages>>,
}

impl StoredRun {
    pub fn new(chunk_id: ChunkId, file: File, range: Range<u64>) -> Self {
        Self { chunk_id, file: Arc::new(file), range, pages: Arc::default() }
    }

    pub fn is_resident(&self) -> bool {
        is_resident(&self.file, std::slice::from_ref(&self.range))
    }

    pub fn is_retained(&self) -> bool {
        self.pages.get().is_some()
    }

    /// Keeps the run in the page cache while a clone of it exists. It blocks unless the run is
    /// resident, and returns false if the run is unreadable.
    pub fn retain_pages(&self) -> bool {
        load_pages(&self.file, self.range.clone()).map(|pages| self.pages.set(pages)).is_some()
    }
}

impl HostCache {
    /// Returns whether the disk has timed out recently.
    pub(super) fn is_disk_stalled(&self) -> bool {
        BootTime::now() < *self.disk_retry_at.lock()
    }

    pub(super) fn record_disk_timeout(&self) {
        *self.disk_retry_at.lock() = BootTime::now() + DISK_RETRY_DELAY;
    }

    pub(super) fn get_chunk_read_time(&self) -> Option<Duration> {
        *self.chunk_read_time.lock()
    }

    /// The estimate stays near the last read, because a disk that counts as slow gets few.
    pub(super) fn record_chunk_read_time(&self, read_time: Duration) {
        let mut estimate = self.chunk_read_time.lock();
        let average = (estimate.unwrap_or(read_time) + read_time) / 2;
        *estimate = Some(average.clamp(read_time * 3 / 4, read_time * 2));
    }

    /// Returns whether the disk has recently had [`MIN_DISK_SPEEDUP`] times the link's rate.
    pub(super) fn is_disk_fast(&self) -> bool {
        let link_seconds = self.get_chunk_size().bytes() as f64 / self.estimate_link_rate();
        self.get_chunk_read_time()
            .is_some_and(|time| time.as_secs_f64() * MIN_DISK_SPEEDUP <= link_seconds)
    }

    /// Returns the bytes per second that the network can deliver.
    fn estimate_link_rate(&self) -> f64 {
        // Only a peer measures the whole link.
        let capacity = Some(self.host.get_link_capacity()).filter(|&capacity| capacity > 0);
        let rate = capacity.unwrap_or_else(|| self.exchange.get_link_rate()) as f64;
        let is_measured = rate > 0.0 && self.counters.lock().miss_bytes >= MIN_MEASURED_BYTES;
        if is_measured { rate } else { rate.max(DEFAULT_LINK_RATE) }
    }

    /// Opens `range` of a chunk's file. Returns `None` if that fails or is slow.
    pub(super) async fn open_run(&self, chunk_id: ChunkId, range: Range<u64>) -> Option<StoredRun> {
        let file = match self.store.open_cached_chunk(chunk_id, range.end) {
            Some(file) => file,
            None if self.is_disk_stalled() => return None,
            None => {
                let open = self.access_store(move |store| store.open_chunk(chunk_id, range.end));
                let result = tokio::time::timeout(DISK_TIMEOUT, open).await;
                result.inspect_err(|_| self.record_disk_timeout()).ok()??
            }
        };
        Some(StoredRun::new(chunk_id, file, range))
    }

    /// Reads `run` into the page cache. If that fails, it removes the chunk and returns false.
    pub(super) async fn load_run(&self, run: &StoredRun, requester: Requester) -> bool {
        let (run, store) = (run.clone(), self.store.clone());
        let (sender, receiver) = tokio::sync::oneshot::channel();
        let access = DiskAccess::Read(run.range.end - run.range.start, requester);
        let load = move || {
            let is_loaded = run.retain_pages();
            if !is_loaded {
                tracing::warn!(chunk_id = %run.chunk_id, "removing an unreadable chunk from the cache");
                store.remove_chunk(run.chunk_id);
            }
            let _ = sender.send(is_loaded);
        };
        self.host.run_disk_job(access, Box::new(load)).await;
        receiver.await == Ok(true)
    }
}
