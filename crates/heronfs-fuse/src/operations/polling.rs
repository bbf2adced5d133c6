//! The periodic check for appends that a process can miss without sending a request.
//!
//! `copy_file_range`, `sendfile` and page faults stop at the kernel's length, and do not ask for a newer one.

use std::sync::{Arc, Weak};
use std::time::Duration;

use fuser::Errno;

use super::FileSystem;
use super::versions::AppendPolicy;
use crate::inode::Inode;

/// Two polls fit in the 10 s after which a change must be visible.
pub(super) const POLL_INTERVAL: Duration = Duration::from_secs(4);

impl FileSystem {
    /// Gives the files that are open for reading their current length, until the mount ends.
    pub(crate) async fn poll_open_files(file_system: Weak<Self>) {
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            let Some(file_system) = file_system.upgrade() else { return };
            let mut inodes = file_system.lock_inodes().list_read_inodes();
            // An `munmap` sends no writeback if its pages are clean.
            if inodes.iter().any(|inode| inode.lock_state().may_have_dirty_pages()) {
                file_system.check_detachment();
            }
            inodes.retain(|inode| inode.lock_state().may_miss_append());
            for inode in inodes {
                tokio::spawn(file_system.clone().follow_append(inode));
            }
        }
    }

    async fn follow_append(self: Arc<Self>, inode: Arc<Inode>) {
        let version = inode.lock_state().entry().version;
        let client = self.client.with_timeout(POLL_INTERVAL);
        // After an error, the next poll asks again.
        if client.lease_version(&inode.volume, version).await.ok().is_none_or(|it| it.is_current())
        {
            return;
        }
        // Boxed, because every open file has a task for the check above.
        Box::pin(self.follow_successor(&inode)).await;
    }

    async fn follow_successor(&self, inode: &Arc<Inode>) {
        let (version, is_new) = {
            let mut state = inode.lock_state();
            state.record_unobserved_successor();
            (state.entry().version, state.creation().is_some())
        };
        let result = match is_new {
            true => self.refresh_creation(inode, AppendPolicy::Wait).await,
            false => self.refresh_version(inode, &inode.get_path()).await,
        };
        if result == Err(Errno::ESTALE) {
            inode.lock_state().record_incompatible_successor(version);
        }
        self.send_kernel_update(inode).await;
        self.raise_stale_length(inode).await;
    }
}
