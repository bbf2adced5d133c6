//! Makes cached blocks readable without blocking, or decides that the network is the better source.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::Duration;

use heronfs_memory::is_resident;
use heronfs_proto::{BootTime, ChunkId};
use rustix::fs::Advice;
use tokio::sync::oneshot;

use super::{DiskAccess, HostCache};
use crate::record::RECORD_BYTES;

/// A cached chunk that takes longer than this counts as a miss, as do all for the following time.
const DISK_TIMEOUT: Duration = Duration::from_millis(750);
const DISK_RETRY_DELAY: Duration = Duration::from_secs(3);
/// A run is assumed to stay in the page cache for this long after it was opened.
const RESIDENCE_TIME: Duration = Duration::from_secs(1);

/// Consecutive records in the file of a chunk.
#[derive(Clone)]
pub(super) struct StoredRun {
    pub chunk_id: ChunkId,
    pub file: Arc<File>,
    pub range: Range<u64>,
    opened_at: BootTime,
}

impl StoredRun {
    /// Returns whether the run was opened so recently that it needs no check of the page cache.
    pub fn is_recent(&self, now: BootTime) -> bool {
        now - self.opened_at < RESIDENCE_TIME
    }

    pub fn is_resident(&self) -> bool {
        is_resident(&self.file, std::slice::from_ref(&self.range))
    }
}

impl HostCache {
    /// Opens `range` of a chunk's file and loads it into the page cache. Returns `None` if that
    /// fails or is slow, or if it needs a busy disk and `is_warming` is false.
    pub(super) async fn open_run(
        &self,
        chunk_id: ChunkId,
        range: Range<u64>,
        is_warming: bool,
    ) -> Option<StoredRun> {
        if BootTime::now() < *self.disk_retry_at.lock() {
            return None;
        }
        let open_and_load = async {
            let file = match self.store.open_cached_chunk(chunk_id, range.end) {
                Some(file) => file,
                None => {
                    self.access_store(move |store| store.open_chunk(chunk_id, range.end)).await?
                }
            };
            let run =
                StoredRun { chunk_id, file: Arc::new(file), range, opened_at: BootTime::ZERO };
            let may_load = || is_warming || !self.host.is_disk_busy();
            (run.is_resident() || (may_load() && self.load_run(&run).await))
                .then(|| StoredRun { opened_at: BootTime::now(), ..run })
        };
        let result = tokio::time::timeout(DISK_TIMEOUT, open_and_load).await;
        if result.is_err() {
            *self.disk_retry_at.lock() = BootTime::now() + DISK_RETRY_DELAY;
        }
        result.ok()?
    }

    /// Reads `run` into the page cache. If that fails, it removes the chunk and returns false.
    pub(super) async fn load_run(&self, run: &StoredRun) -> bool {
        let (StoredRun { chunk_id, file, range, .. }, store) = (run.clone(), self.store.clone());
        let (length, (sender, receiver)) = (range.end - range.start, oneshot::channel());
        let load = move || {
            // This issues the whole range as one sequential request, and the reads wait for it.
            let _ =
                rustix::fs::fadvise(&*file, range.start, length.try_into().ok(), Advice::WillNeed);
            let mut buffer = vec![0; RECORD_BYTES];
            let result = range.clone().step_by(RECORD_BYTES).try_for_each(|offset| {
                let length = RECORD_BYTES.min((range.end - offset) as usize);
                file.read_exact_at(&mut buffer[..length], offset)
            });
            if let Err(error) = &result {
                tracing::warn!(%chunk_id, %error, "removing an unreadable chunk from the cache");
                store.remove_chunk(chunk_id);
            }
            let _ = sender.send(result.is_ok());
        };
        self.host.run_disk_job(DiskAccess::Read(length), Box::new(load)).await;
        receiver.await == Ok(true)
    }
}
