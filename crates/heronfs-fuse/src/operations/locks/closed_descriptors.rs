//! Ends the POSIX locks of a process that has closed a read-only descriptor without a flush.
//!
//! With a flush for every reader, each `close`, `exec` and exit would block on a paused daemon. A grant
//! therefore records the holder's descriptors of the file, and `/proc` later shows that one is gone.

use std::sync::Arc;

use tokio::task::spawn_blocking;

use super::{FileReference, FileSystem, get_lock_target};
use crate::inode::Inode;
use crate::lock_table::{LockTarget, WHOLE_FILE};
use crate::open_inodes::DescriptorSnapshot;
use crate::processes::SEARCH_TIMEOUT;

/// Returns `None` if `read_proc` blocks, as it can while its process is in `execve`.
async fn run_with_timeout<T: Send + 'static>(
    read_proc: impl FnOnce() -> T + Send + 'static,
) -> Option<T> {
    tokio::time::timeout(SEARCH_TIMEOUT, spawn_blocking(read_proc)).await.ok()?.ok()
}

impl FileSystem {
    /// Precedes the grant of a POSIX lock on `inode` to `thread_id` of `process_id`.
    pub(super) async fn record_descriptors(
        &self,
        inode: &Arc<Inode>,
        process_id: u32,
        thread_id: u32,
    ) -> Option<Arc<DescriptorSnapshot>> {
        let number = inode.lock_state().has_read_only_handle().then_some(inode.number)?;
        let mount_point = self.mount_point.clone();
        let snapshot = move || DescriptorSnapshot::new(process_id, thread_id, &mount_point, number);
        run_with_timeout(snapshot).await.flatten().map(Arc::new)
    }

    /// Releases the POSIX locks on the file of `reference` whose holders have closed a descriptor of it.
    pub(super) async fn release_closed_locks(self: &Arc<Self>, reference: &FileReference) {
        let target = &reference.target;
        let snapshots = self.locks.lock().table.list_snapshots(target);
        for (key, snapshot) in snapshots {
            let checked = snapshot.clone();
            if run_with_timeout(move || checked.has_closed_descriptor()).await != Some(true) {
                continue;
            }
            let has_removed = {
                let table = &mut self.locks.lock().table;
                // A later grant has another snapshot.
                table.list_snapshots(target).iter().any(|(_, it)| Arc::ptr_eq(it, &snapshot))
                    && table.remove_locks(target, &WHOLE_FILE, |lock| lock.get_key() == key)
            };
            if has_removed {
                // The writers report a failed commit.
                let _ = Box::pin(self.finish_release(reference)).await;
            }
        }
    }

    /// Runs [`Self::release_closed_locks`] in a task, for those who already wait for `target`.
    pub(super) fn spawn_descriptor_check(self: &Arc<Self>, target: LockTarget) {
        let mut locks = self.locks.lock();
        if !locks.table.list_snapshots(&target).is_empty() {
            let reference = self.register_file(&mut locks, target);
            drop(locks);
            tokio::spawn(
                async move { reference.file_system.release_closed_locks(&reference).await },
            );
        }
    }

    /// Follows the release of a handle of `inode`.
    pub(super) fn check_descriptors(self: &Arc<Self>, inode: &Inode) {
        if !self.locks.lock().table.is_empty() {
            let target = get_lock_target(inode, &inode.lock_state());
            self.spawn_descriptor_check(target);
        }
    }
}
