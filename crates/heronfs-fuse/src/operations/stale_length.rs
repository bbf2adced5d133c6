//! Makes a read at the end of a replaced version reach the daemon, which fails it.
//!
//! For `sendfile`, `splice`, `copy_file_range` and asynchronous reads, the kernel reports the end of the file
//! at its own length, without a request. That length is therefore raised beyond the size of any file.

use std::sync::Arc;

use heronfs_proto::BootTime;
use tokio_util::sync::CancellationToken;

use super::FileSystem;
use super::page_cache::get_lease_expiry;
use crate::inode::{Handle, Inode, InodeState, LockUse};
use crate::kernel_cache::ALL_PAGES;
use crate::watchdog::Task;

const STALE_LENGTH: u64 = ALL_PAGES.end;

/// A writer takes its offsets from the kernel's length, and a grant would have to lower that again.
fn can_raise_length(state: &InodeState) -> bool {
    let is_plain_reader = |handle: &Handle| !handle.is_writer && handle.lock_use == LockUse::None;
    state.has_incompatible_successor()
        && state.can_be_looked_up()
        && state.draft.is_none()
        && state.has_readers()
        && state.handles.values().all(is_plain_reader)
}

impl FileSystem {
    /// Follows a poll of `inode`. If that has found a replacement, this waits for the end of the lease.
    pub(super) async fn raise_stale_length(&self, inode: &Arc<Inode>) {
        loop {
            if !can_raise_length(&inode.lock_state()) {
                return;
            }
            let validation = self.validate_version(inode).await;
            let Ok(expiry) = validation.map(|file| get_lease_expiry(file.as_ref())) else { break };
            tokio::time::sleep(expiry - BootTime::now()).await;
        }
        // A grant that moves the inode meanwhile waits for this lock, and then lowers the length.
        let _update_guard = inode.kernel_update.lock().await;
        let page_readers = {
            let mut state = inode.lock_state();
            if !can_raise_length(&state) {
                return;
            }
            state.record_excess_length(STALE_LENGTH);
            state.kernel_cache.page_readers.clone()
        };
        self.drop_pages(inode, ALL_PAGES).await;
        page_readers.wait_for_progress(&CancellationToken::new()).await;
        let task = Task::RaiseLength { inode_number: inode.number, length: STALE_LENGTH };
        self.watchdog.run_task(task).await;
    }

    /// Precedes the reply to a `getattr` without a lease. After an invalidation of the attributes,
    /// the kernel returns the reply's length to the caller, and keeps its own.
    pub(super) async fn keep_stale_length(&self, inode: &Inode) {
        let is_raised = {
            let state = inode.lock_state();
            state.has_incompatible_successor()
                && state.get_excess_range().is_some_and(|range| range.end == STALE_LENGTH)
        };
        if is_raised {
            self.drop_pages(inode, 0..0).await;
        }
    }
}
