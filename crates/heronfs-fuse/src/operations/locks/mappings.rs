//! Which stores into the mappings of other files were made under an exclusive lock.
//!
//! A store is dated by its writeback. The holder's mappings are therefore written back at both ends of
//! the lock. Otherwise each release would commit them, also for stores that no lock has covered.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::join;
use heronfs_client::{LockMode, NodeLock};
use heronfs_proto::BootTime;

use super::holders::{AncestryCache, HolderGroup, HolderIds, Relation};
use super::{FileSystem, get_lock_target};
use crate::errno::Result;
use crate::inode::Inode;
use crate::lock_table::{Lock, LockTarget, WHOLE_FILE};

/// A later release is not taken for that of the last `close`: a descriptor in a socket, or an unused
/// mapping, can keep a lock without another flush.
const MAX_RELEASE_DELAY: Duration = Duration::from_millis(100);

/// The latest `close` of the only handle with exclusive locks on a file, unless a grant has followed.
pub(super) struct LastClose {
    handle_id: u64,
    /// Set after its writeback, just before its reply.
    ended_at: Arc<OnceLock<BootTime>>,
    /// The release of the handle has ended its locks, and no mapping can have delayed that.
    pub has_released: bool,
}

/// A writeback of the mappings of a [`HolderGroup`]. It serves every request that has preceded its start.
#[derive(Default)]
pub(super) struct GroupWriteback {
    started_at: Option<BootTime>,
    /// The inodes of the lock that it was made for.
    omitted_numbers: Vec<u64>,
}

impl FileSystem {
    /// Returns the inodes that can have modified pages.
    pub(super) fn list_mappings(&self) -> Vec<Arc<Inode>> {
        let mut inodes = self.lock_inodes().list_changing_inodes();
        inodes.retain(|it| it.lock_state().may_have_dirty_pages());
        inodes
    }

    /// Writes back the mappings of `group`, apart from those of `target`. The exit of a process releases
    /// all its locks at once, so concurrent calls share the work.
    pub(super) async fn write_back_holders_pages(&self, group: &HolderGroup, target: &LockTarget) {
        let requested_at = BootTime::now();
        let mut last_writeback = group.last_writeback.lock().await;
        let (started_at, is_shared) =
            (Some(BootTime::now()), last_writeback.started_at > Some(requested_at));
        let inodes = match is_shared {
            true => {
                let numbers = last_writeback.omitted_numbers.iter();
                numbers.filter_map(|&number| self.get_inode(number).ok()).collect()
            }
            false => self.list_mappings(),
        };
        let (omitted, mut inodes): (Vec<_>, Vec<_>) =
            inodes.into_iter().partition(|it| get_lock_target(it) == *target);
        let ancestries = AncestryCache::new(self.processes);
        inodes.retain(|it| group.find_file_relation(&ancestries, it, true) == Relation::Holder);
        self.write_back_files(inodes).await;
        if !is_shared {
            let omitted_numbers = omitted.iter().map(|inode| inode.number).collect();
            *last_writeback = GroupWriteback { started_at, omitted_numbers };
        }
    }

    /// Precedes the grant of the exclusive `lock`.
    pub(super) async fn write_back_before_grant(&self, node_lock: &Arc<NodeLock>, lock: &Lock) {
        let target = LockTarget::from(&**node_lock);
        let has_fence = self.locks.lock().fences.contains_key(&target);
        if has_fence || self.list_mappings().iter().all(|it| get_lock_target(it) == target) {
            return;
        }
        let ancestor_ids = self.processes.list_ancestry(lock.process_id).into_iter().flatten();
        let ids = HolderIds {
            process_ids: [lock.process_id].into(),
            ancestor_ids: ancestor_ids.collect(),
        };
        let group = self.locks.lock().holder_groups.get_group(ids);
        self.record_open_files(&group);
        self.write_back_holders_pages(&group, &target).await;
    }

    /// Runs `flush`, a `close` of `handle_id` by `thread_id`. If that is its last one, the release that
    /// ends its locks arrives only after the program has continued.
    pub(in crate::operations) async fn write_back_during_flush(
        &self,
        inode: &Inode,
        handle_id: u64,
        thread_id: u32,
        flush: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        // Both must start before the caller can get `EINTR`.
        let (result, ended_at) =
            join(flush, self.write_back_at_close(inode, handle_id, thread_id)).await;
        if let Some(ended_at) = ended_at {
            ended_at.get_or_init(BootTime::now);
        }
        result
    }

    /// Returns [`LastClose::ended_at`] if the mappings were written back.
    async fn write_back_at_close(
        &self,
        inode: &Inode,
        handle_id: u64,
        thread_id: u32,
    ) -> Option<Arc<OnceLock<BootTime>>> {
        if self.locks.lock().fences.is_empty() {
            return None;
        }
        let (target, ended_at) = (get_lock_target(inode), Arc::default());
        let group = {
            let locks = &mut *self.locks.lock();
            let fence = locks.fences.get_mut(&target)?;
            fence.last_close.take_if(|close| close.handle_id == handle_id);
            let mut held = locks.table.iter_locks(&target, &WHOLE_FILE);
            if !locks.table.has_exclusive_lock(&target)
                || held.any(|it| it.mode == LockMode::Exclusive && it.handle_id != handle_id)
            {
                return None;
            }
            let ended_at = Arc::clone(&ended_at);
            fence.last_close = Some(LastClose { handle_id, ended_at, has_released: false });
            fence.holders.group.clone()
        };
        // Each child closes the descriptor that it has inherited, and that is rarely the last one.
        if !group.ids.process_ids.contains(&self.processes.find_process_id(thread_id).unwrap_or(0))
        {
            return None;
        }
        // It makes no later store, and the releases of its locks can share one writeback.
        if thread_id != 0
            && self.processes.is_available()
            && self.processes.is_exiting(thread_id) != Some(false)
        {
            return None;
        }
        Box::pin(self.write_back_holders_pages(&group, &target)).await;
        Some(ended_at)
    }

    /// Follows the end of the locks on `target` by the release of `handle_id`, a handle of `inode`.
    pub(super) fn record_release_at_close(
        &self,
        inode: &Inode,
        target: &LockTarget,
        handle_id: u64,
    ) {
        // A mapping keeps the locks of its descriptor after the last `close`.
        let may_be_mapped = inode.lock_state().kernel_cache().has_served_pages();
        if let Some(fence) = self.locks.lock().fences.get_mut(target)
            && let Some(close) = fence.last_close.as_mut().filter(|it| it.handle_id == handle_id)
        {
            let is_recent = |&time: &BootTime| BootTime::now() - time < MAX_RELEASE_DELAY;
            close.has_released = !may_be_mapped && close.ended_at.get().is_some_and(is_recent);
        }
    }
}
