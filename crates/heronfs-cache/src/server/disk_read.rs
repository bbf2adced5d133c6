//! Makes cached blocks readable without blocking.

use std::fs::File;
use std::ops::{Deref, Range};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::MetadataExt;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use heronfs_exchange::MIN_DISK_SPEEDUP;
use heronfs_memory::{MappedPages, is_resident, load_pages};
use heronfs_proto::{BootTime, ChunkId};
use tokio::runtime::Handle;

use super::{DiskAccess, HostCache, Requester};

/// A disk that delays a reader for this long is not used for the following time.
pub(super) const DISK_TIMEOUT: Duration = Duration::from_millis(750);
const DISK_RETRY_DELAY: Duration = Duration::from_secs(3);
/// A run is assumed to stay in the page cache for this long after a check.
pub(super) const RESIDENCE_TIME: Duration = Duration::from_secs(1);

/// The link has shown its rate once the cache has fetched this much. Until then, it counts as 1 Gbit/s.
const MIN_MEASURED_BYTES: u64 = 4 << 20;
const DEFAULT_LINK_RATE: f64 = 125e6;

/// An open cache file, and the pages that are mapped from it.
pub(super) struct OpenFile {
    /// Present until the drop.
    file: Option<File>,
    pages: OnceLock<MappedPages>,
}

impl Deref for OpenFile {
    type Target = File;

    fn deref(&self) -> &File {
        self.file.as_ref().expect("only the drop takes the file")
    }
}

impl AsFd for OpenFile {
    fn as_fd(&self) -> BorrowedFd<'_> {
        File::as_fd(self)
    }
}

impl Drop for OpenFile {
    /// The last reference to an evicted file deletes it, which waits for its writeback and for the journal.
    fn drop(&mut self) {
        if self.metadata().is_ok_and(|metadata| metadata.nlink() == 0)
            && let Ok(runtime) = Handle::try_current()
        {
            let references = (self.file.take(), self.pages.take());
            runtime.spawn_blocking(move || drop(references));
        }
    }
}

/// Consecutive records in the file of a chunk.
#[derive(Clone)]
pub(super) struct StoredRun {
    pub chunk_id: ChunkId,
    pub file: Arc<OpenFile>,
    pub range: Range<u64>,
}

impl StoredRun {
    pub fn new(chunk_id: ChunkId, file: File, range: Range<u64>) -> Self {
        let file = Arc::new(OpenFile { file: Some(file), pages: OnceLock::new() });
        Self { chunk_id, file, range }
    }

    pub fn is_resident(&self) -> bool {
        is_resident(&self.file, std::slice::from_ref(&self.range))
    }

    pub fn is_retained(&self) -> bool {
        self.file.pages.get().is_some()
    }

    /// Keeps the run in the page cache while a clone of it exists. It blocks unless the run is
    /// resident, and returns false if the run is unreadable.
    pub fn retain_pages(&self) -> bool {
        load_pages(&self.file, self.range.clone()).map(|pages| self.file.pages.set(pages)).is_some()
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

#[cfg(test)]
mod tests {
    use std::os::fd::AsRawFd;

    use heronfs_proto::{BlobId, VolumeId};

    use super::*;

    #[test]
    fn evicted_file_is_closed_by_a_blocking_thread() {
        let runtime =
            tokio::runtime::Builder::new_current_thread().max_blocking_threads(1).build().unwrap();
        let (sender, receiver) = std::sync::mpsc::channel::<()>();
        runtime.spawn_blocking(move || receiver.recv());
        let file = tempfile::tempfile().unwrap();
        let path = format!("/proc/self/fd/{}", file.as_raw_fd());
        let target = std::fs::read_link(&path).ok();
        let blob_id = BlobId { volume_id: VolumeId(1), epoch: 0, sequence: 0 };
        runtime.block_on(async { drop(StoredRun::new(ChunkId { blob_id, index: 0 }, file, 0..0)) });
        assert_eq!(std::fs::read_link(&path).ok(), target, "the runtime's thread has closed it");
        drop(sender);
        runtime.block_on(runtime.spawn_blocking(|| ())).unwrap();
        assert_ne!(std::fs::read_link(&path).ok(), target);
    }
}
