//! Loads the pages ahead of a fast reader on other cores (`journal/cpu-roofline.md`).
//!
//! The kernel allocates each page in the thread that asks for it, which takes three quarters of a reader's
//! time. So threads of the watchdog, the *loaders*, ask first, with `posix_fadvise` on a descriptor of their own.
//! Each gets its next range from a direct read of that descriptor. Their page reads count as those of the
//! reader's handle, and are refused unless the inode is only read. The reader then asks for the page itself.

use std::ops::Range;
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use fuser::Errno;
use futures::future::join_all;
use heronfs_client::{File, Preload, VersionId};

use super::FileSystem;
use super::page_cache::get_lease_expiry;
use super::versions::AppendPolicy;
use super::writeback::Purpose;
use crate::errno::Result;
use crate::inode::Inode;
use crate::watchdog::{Task, encode_range};

/// More of them only contend for the locks of the page cache.
const MAX_LOADER_COUNT: usize = 4;
/// The reader, the stream and the replies need cores too.
const MIN_CORE_COUNT: usize = 4;
const CORES_PER_LOADER: usize = 2;

static LOADER_COUNT: LazyLock<usize> = LazyLock::new(|| {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    match core_count {
        ..MIN_CORE_COUNT => 0,
        _ => (core_count / CORES_PER_LOADER).min(MAX_LOADER_COUNT),
    }
});

/// What the loaders of one reader share.
pub(crate) struct PagePreload {
    inode: Arc<Inode>,
    /// The reader's.
    pub handle_id: u64,
    version: VersionId,
    source: Preload,
}

impl PagePreload {
    /// Answers the direct read of a loader: with its next range, or without bytes if it is to end.
    pub(crate) async fn claim_range(&self) -> Vec<Bytes> {
        let range = self.source.claim_range().await;
        let range =
            range.filter(|_| self.inode.lock_state().can_preload(self.handle_id, self.version));
        Vec::from_iter(range.map(|range| encode_range(range).into()))
    }
}

impl FileSystem {
    /// Follows a read by `handle_id` through `reader`, its file.
    pub(super) fn start_preload(&self, inode: &Arc<Inode>, handle_id: u64, reader: &File) {
        let version = reader.entry().version;
        if *LOADER_COUNT == 0 || !inode.lock_state().can_preload(handle_id, version) {
            return;
        }
        let Some(source) = reader.start_preload() else { return };
        let preload = Arc::new(PagePreload { inode: inode.clone(), handle_id, version, source });
        let file_system = self.clone_reference();
        tokio::spawn(async move {
            let run_loader = |_| {
                let purpose = Purpose::Preload(preload.clone());
                file_system
                    .run_with_purpose(&preload.inode, purpose, |path| Task::LoadPages { path })
            };
            join_all((0..*LOADER_COUNT).map(run_loader)).await
        });
    }

    /// Returns the pages in `range` for the loader `thread_id`. This never waits for their bytes.
    pub(crate) async fn read_preloaded_pages(
        &self,
        PagePreload { inode, handle_id, version, source }: &PagePreload,
        range: Range<u64>,
        thread_id: u32,
    ) -> Result<Vec<Bytes>> {
        let pieces = source.take_pieces(&range).ok_or(Errno::EAGAIN)?;
        let file = self.validate_version_with(inode, AppendPolicy::Defer).await?;
        self.validate_lock_for_read(inode).await?;
        let expiry = get_lease_expiry(file.as_ref());
        inode.lock_state().serve_preloaded_pages(
            (*handle_id, *version),
            &range,
            thread_id,
            expiry,
        )?;
        Ok(pieces)
    }
}
