//! Direct reads into a shared mapping of a file on this mount.
//!
//! The kernel pins the destination before it sends the request. It detaches pinned pages from their file
//! at any `mmap` of a descriptor with direct I/O, change of the length, write to the page or
//! invalidation, and the reply then reaches no file. So the daemon stores those bytes in the draft itself.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fuser::Errno;
use heronfs_proto::BootTime;
use tokio::task::spawn_blocking;

use super::FileSystem;
use crate::draft::WriteOrigin;
use crate::errno::Result;
use crate::inode::Inode;
use crate::read_destination::{
    MappedPiece, can_trace_thread, find_mapped_pieces, may_have_writable_mapping,
};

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
    pub(crate) async fn save_mapped_read(&self, read: DirectRead, data: &[Bytes]) -> Result<()> {
        let inodes = self.list_mapped_inodes();
        match inodes.is_empty() || data.iter().all(Bytes::is_empty) {
            true => Ok(()),
            false => Box::pin(self.write_mapped_pieces(read, data, inodes)).await,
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
        mut inodes: Vec<Arc<Inode>>,
    ) -> Result<()> {
        // If the caller is killed from here on, its bytes must precede the release of its locks.
        let change_guard = self.interrupted_changes.register_operation(());
        let range = read.offset..read.offset + data.iter().map(|it| it.len() as u64).sum::<u64>();
        let search = move || find_mapped_pieces(read.thread_id, read.inode_number, range);
        let Ok(Some(pieces)) = spawn_blocking(search).await else {
            return check_page_leases(read, inodes).await;
        };
        inodes.retain(|inode| pieces.iter().any(|it| it.inode_number == inode.number));
        if inodes.is_empty() {
            return Ok(());
        }
        let (data, mut result) = (data.concat(), Ok(()));
        for MappedPiece { inode_number, offset, indexes } in pieces {
            if let Some(inode) = inodes.iter().find(|inode| inode.number == inode_number)
                && result.is_ok()
            {
                result = self.write_mapped_piece(inode, offset, &data[indexes]).await;
            }
        }
        drop(change_guard);
        for inode in &inodes {
            self.send_kernel_update(inode).await;
        }
        result
    }

    /// As for a writeback, any handle that permits the mapping serves.
    async fn write_mapped_piece(&self, inode: &Arc<Inode>, offset: u64, data: &[u8]) -> Result<()> {
        let handle_id = {
            let state = inode.lock_state();
            let handles = state.handles.iter().filter(|(_, it)| it.is_readable && it.is_writer);
            handles.min_by_key(|(_, handle)| handle.commit_error.is_some()).map(|(&id, _)| id)
        };
        let Some(handle_id) = handle_id else { return Ok(()) };
        self.write_draft(inode, handle_id, offset, data, WriteOrigin::MappedRead).await
    }
}

/// Fails a `read` whose destination is unknown if the watchdog may have dropped it, as a page of `inodes`.
/// SQLite would report `EIO` as a corrupt database.
async fn check_page_leases(read: DirectRead, mut inodes: Vec<Arc<Inode>>) -> Result<()> {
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
    if spawn_blocking(search).await.unwrap_or(true) {
        tracing::warn!(
            thread_id,
            "returning ESTALE: a read has outlasted the lease on a writable mapping"
        );
        return Err(Errno::ESTALE);
    }
    Ok(())
}
