//! Direct reads into a shared mapping of a file on this mount.
//!
//! The kernel pins the destination before it sends the request. It detaches pinned pages from their file
//! at any `mmap` of a descriptor with direct I/O, change of the length, write to the page or
//! invalidation, and the reply then reaches no file. So the watchdog first stores those bytes in the
//! mapping, and checks them. The reply then only repeats them, wherever it lands.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fuser::Errno;
use heronfs_proto::BootTime;
use tokio::task::spawn_blocking;

use super::FileSystem;
use crate::errno::Result;
use crate::inode::Inode;
use crate::interruption::Interruption;
use crate::memory_searches::MemorySearches;
use crate::processes::read_process_id;
use crate::read_destination::{
    MappedPiece, can_trace_thread, find_mapped_pieces, may_have_writable_mapping,
};
use crate::watchdog::{MAX_STORE_BYTES, Task};

/// The pages are pinned before the request arrives and until the reply does, and the watchdog can be late.
const INVALIDATION_MARGIN: Duration = Duration::from_millis(500);

/// A request that is not for the page cache.
#[derive(Clone, Copy)]
pub(crate) struct DirectRead {
    pub inode_number: u64,
    pub offset: u64,
    pub thread_id: u32,
    pub started_at: BootTime,
}

impl FileSystem {
    /// Precedes the reply to `read`, which consists of `data`.
    pub(crate) async fn save_mapped_read(
        &self,
        read: DirectRead,
        data: &[Bytes],
        interruption: &Interruption,
    ) -> Result<()> {
        let inodes = self.list_mapped_inodes();
        match inodes.is_empty() || data.iter().all(Bytes::is_empty) {
            true => Ok(()),
            false => Box::pin(self.write_mapped_pieces(read, data, inodes, interruption)).await,
        }
    }

    /// Returns whether a reader that `thread_id` opens should use the page cache, which pins nothing,
    /// because its destination may be a mapping that the daemon cannot find.
    pub(super) async fn must_avoid_direct_reads(&self, thread_id: u32) -> bool {
        let inodes = self.lock_inodes().list_changing_inodes();
        inodes.iter().any(|inode| inode.lock_state().can_modify_pages())
            && !spawn_blocking(move || can_trace_thread(thread_id)).await.unwrap_or(false)
    }

    /// Returns the inodes whose pages a writable shared mapping may have.
    fn list_mapped_inodes(&self) -> Vec<Arc<Inode>> {
        let numbers = self.mapped_inode_numbers.lock().clone();
        let inodes = numbers.into_iter().filter_map(|number| self.get_inode(number).ok());
        inodes.filter(|inode| inode.lock_state().may_have_dirty_pages()).collect()
    }

    async fn write_mapped_pieces(
        &self,
        read: DirectRead,
        data: &[Bytes],
        inodes: Vec<Arc<Inode>>,
        interruption: &Interruption,
    ) -> Result<()> {
        let range = read.offset..read.offset + data.iter().map(|it| it.len() as u64).sum::<u64>();
        let (searches, process_id) =
            (&self.memory_searches, read_process_id(read.thread_id).unwrap_or(0));
        let search = move || find_mapped_pieces(read.thread_id, read.inode_number, range);
        let Some(pieces) = searches.run_search(process_id, search).await.flatten() else {
            return check_page_leases(searches, process_id, read, inodes).await;
        };
        if pieces.is_empty() {
            return Ok(());
        }
        // A store that outlasted its caller would overwrite later ones.
        interruption.disable()?;
        let data = data.concat();
        for MappedPiece { call, address, indexes } in pieces {
            let addresses = (address..).step_by(MAX_STORE_BYTES);
            for (address, part) in addresses.zip(data[indexes].chunks(MAX_STORE_BYTES)) {
                let (thread_id, data) = (read.thread_id, part.to_vec());
                // As on a local disk, if the destination has been truncated or cannot be loaded.
                if !self
                    .watchdog
                    .run_task(Task::StoreBytes { thread_id, call, address, data })
                    .await
                {
                    return Err(Errno::EFAULT);
                }
            }
        }
        Ok(())
    }
}

/// Fails a `read` whose destination is unknown if the watchdog may have dropped it, as a page of `inodes`.
/// SQLite would report `EIO` as a corrupt database.
async fn check_page_leases(
    searches: &MemorySearches,
    process_id: u32,
    read: DirectRead,
    mut inodes: Vec<Arc<Inode>>,
) -> Result<()> {
    let thread_id = read.thread_id;
    let (started_at, ended_at) = (read.started_at, BootTime::now() + INVALIDATION_MARGIN);
    inodes.retain(|inode| {
        let state = inode.lock_state();
        let ends = [state.pages.deadline, state.kernel_cache.expired_at];
        ends.iter().any(|&end| started_at <= end + INVALIDATION_MARGIN && end <= ended_at)
    });
    if inodes.is_empty() {
        return Ok(());
    }
    let search = move || inodes.iter().any(|it| may_have_writable_mapping(thread_id, it.number));
    if searches.run_search(process_id, search).await.unwrap_or(true) {
        tracing::warn!(
            thread_id,
            "returning ESTALE: a read has outlasted the lease on a writable mapping"
        );
        return Err(Errno::ESTALE);
    }
    Ok(())
}
