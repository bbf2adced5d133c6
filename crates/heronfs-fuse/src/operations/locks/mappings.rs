//! Which stores into the mappings of other files were made under an exclusive lock.
//!
//! A store is dated by its writeback. The holder's mappings are therefore written back at both ends of
//! the lock. Otherwise each release would commit them, also for stores that no lock has covered.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use futures::future::join_all;
use heronfs_client::{LockMode, NodeLock};

use super::holders::{Holders, Relation};
use super::{FileSystem, get_lock_target};
use crate::inode::Inode;
use crate::lock_table::{Lock, LockTarget, WHOLE_FILE};
use crate::processes::read_ancestry;

/// The latest `close` of the only handle with exclusive locks on a file, unless a grant has followed.
pub(super) struct LastClose {
    handle_id: u64,
    is_written_back: Arc<AtomicBool>,
    /// The release of the handle has ended its locks, and no mapping can have delayed that.
    pub has_released: bool,
}

impl FileSystem {
    /// Returns the inodes that can have modified pages, apart from those of `target`.
    fn list_other_mappings(&self, target: &LockTarget) -> Vec<Arc<Inode>> {
        let mut inodes = self.lock_inodes().list_changing_inodes();
        inodes.retain(|inode| {
            let state = inode.lock_state();
            state.may_have_dirty_pages() && get_lock_target(inode, &state) != *target
        });
        inodes
    }

    async fn write_back_holders_pages(&self, holders: &Holders, mut inodes: Vec<Arc<Inode>>) {
        inodes.retain(|inode| holders.find_file_relation(inode) == Relation::Holder);
        join_all(inodes.iter().map(|inode| self.write_back_pages(inode))).await;
    }

    /// Precedes the grant of the exclusive `lock` through `inode`.
    pub(super) async fn write_back_before_grant(
        &self,
        inode: &Inode,
        node_lock: &Arc<NodeLock>,
        lock: &Lock,
    ) {
        let target = LockTarget::from(&**node_lock);
        let inodes = self.list_other_mappings(&target);
        if inodes.is_empty() || self.locks.lock().fences.contains_key(&target) {
            return;
        }
        let mut holders = Holders::new(node_lock.clone(), inode.number);
        holders.process_ids.insert(lock.process_id);
        holders.ancestor_ids.extend(read_ancestry(lock.process_id).into_iter().flatten());
        self.record_open_files(&holders);
        self.write_back_holders_pages(&holders, inodes).await;
    }

    /// Accompanies a `close` of `handle_id`. If that is its last one, the release that ends its locks
    /// arrives only after the program has continued.
    pub(in crate::operations) async fn write_back_at_close(&self, inode: &Inode, handle_id: u64) {
        if self.locks.lock().fences.is_empty() {
            return;
        }
        let (target, is_written_back) =
            (get_lock_target(inode, &inode.lock_state()), Arc::default());
        let holders = {
            let locks = &mut *self.locks.lock();
            let Some(fence) = locks.fences.get_mut(&target) else { return };
            fence.last_close.take_if(|close| close.handle_id == handle_id);
            let mut held = locks.table.iter_locks(&target, &WHOLE_FILE);
            if !locks.table.has_exclusive_lock(&target)
                || held.any(|it| it.mode == LockMode::Exclusive && it.handle_id != handle_id)
            {
                return;
            }
            let is_written_back = Arc::clone(&is_written_back);
            fence.last_close = Some(LastClose { handle_id, is_written_back, has_released: false });
            fence.holders.clone()
        };
        Box::pin(self.write_back_holders_pages(&holders, self.list_other_mappings(&target))).await;
        is_written_back.store(true, Ordering::Release);
    }

    /// Follows the end of the locks on `target` by the release of `handle_id`, a handle of `inode`.
    pub(super) fn record_release_at_close(
        &self,
        inode: &Inode,
        target: &LockTarget,
        handle_id: u64,
    ) {
        // A mapping keeps the locks of its descriptor after the last `close`.
        let may_be_mapped = inode.lock_state().kernel_cache.has_served_pages();
        if let Some(fence) = self.locks.lock().fences.get_mut(target)
            && let Some(close) = fence.last_close.as_mut().filter(|it| it.handle_id == handle_id)
        {
            close.has_released = !may_be_mapped && close.is_written_back.load(Ordering::Acquire);
        }
    }
}
