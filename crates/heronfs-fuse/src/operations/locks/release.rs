//! Releasing a lock, and losing one.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use heronfs_client::{Error, LockMode, NodeLock};
use heronfs_proto::index::IndexError;

use super::{FileReference, FileSystem, get_lock_target};
use crate::errno::{Result, translate_error};
use crate::inode::Inode;
use crate::inode_state::ALL_PAGES;
use crate::lock_table::{Lock, LockOwnerId, WHOLE_FILE};
use crate::queue::is_outage;

/// A release that the index has not confirmed is repeated at this interval.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// After a `close`, a shared index lock is kept this long for a program that opens the file again.
/// It is well below the grace period for which another mount's request retries.
const SHARED_RELEASE_DELAY: Duration = Duration::from_millis(50);
/// A mount that ends waits this long for its releases. The locks that remain expire.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(2);

impl FileSystem {
    /// Serves `LOCK_UN` and `F_UNLCK`. The lock is released even if the commit fails.
    pub(crate) async fn unlock_range(
        self: &Arc<Self>,
        inode_number: u64,
        holder: LockOwnerId,
        range: Range<u64>,
    ) -> Result<()> {
        let inode = self.get_inode(inode_number)?;
        let is_selected = |lock: &Lock| lock.get_key() == (holder, inode.number);
        // A handle that was opened under a lock of its process has used that without a request, as the
        // second connection of SQLite does.
        for lock in self.list_locks(&inode).into_iter().filter(is_selected) {
            inode.lock_state().record_grant(&lock, true);
        }
        match self.remove_locks(&inode, range, is_selected) {
            Some(reference) => {
                let _ = self.wait_for_exited_processes(Some(&inode)).await;
                let result = Box::pin(self.finish_release(&reference)).await;
                self.drop_holders_pages(inode_number).await;
                result
            }
            None => Ok(()),
        }
    }

    /// Ends the POSIX locks that `holder` has now, around `commit`, that of a flush of `inode`. After
    /// `EINTR` another process can get the same `holder`, so this does not wait for `commit` first.
    pub(in crate::operations) async fn release_record_locks(
        self: &Arc<Self>,
        inode: &Inode,
        holder: LockOwnerId,
        commit: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let reference =
            self.remove_locks(inode, WHOLE_FILE, |lock| lock.get_key() == (holder, inode.number));
        if reference.is_some() || inode.lock_state().draft().is_some() {
            let _ = self.wait_for_exited_processes(Some(inode)).await;
        }
        let Some(reference) = reference else { return commit.await };
        let index_lock = reference.file.index_lock.lock().await;
        // The writers of the other files report a failure.
        let _ = self.finish_fence(&reference.target).await;
        let result = commit.await;
        drop(index_lock);
        let result = result.and(Box::pin(self.finish_release(&reference)).await);
        self.drop_holders_pages(inode.number).await;
        result
    }

    /// Ends the locks that were taken through `handle_id`: at once for this mount, and in a task for
    /// the others. No process waits for the release of a handle.
    pub(in crate::operations) fn release_handle_locks(
        self: &Arc<Self>,
        inode: &Inode,
        handle_id: u64,
    ) {
        let is_selected = |lock: &Lock| lock.handle_id == handle_id;
        let Some(reference) = self.remove_locks(inode, WHOLE_FILE, is_selected) else { return };
        self.record_release_at_close(inode, &reference.target, handle_id);
        let (file_system, inode_number) = (self.clone(), inode.number);
        tokio::spawn(async move { file_system.drop_holders_pages(inode_number).await });
        tokio::spawn(async move {
            let file = &reference.file;
            if reference.file_system.prepare_delayed_release(&reference).await {
                file.released.notify_waiters();
                let Ok(_delay_guard) = file.release_delay.try_lock() else { return };
                tokio::time::sleep(SHARED_RELEASE_DELAY).await;
            }
            // A failed commit is logged, and its writers report it.
            let _ = reference.file_system.finish_release(&reference).await;
        });
    }

    /// Returns whether the index lock is shared and unused. Its inodes are then committed and no
    /// longer require it, so that the release does not commit what is written without a lock meanwhile.
    async fn prepare_delayed_release(&self, reference: &FileReference) -> bool {
        let Some(node_lock) = &*reference.file.index_lock.lock().await else { return false };
        let is_used = self.locks.lock().table.get_required_mode(&reference.target).is_some();
        if is_used || node_lock.mode() != Some(LockMode::Shared) {
            return false;
        }
        let _ = self.commit_locked_file(reference, node_lock, false).await;
        true
    }

    /// Commits what was written to the node. Unless `keeps_lock`, later commits need no lock.
    async fn commit_locked_file(
        &self,
        reference: &FileReference,
        node_lock: &NodeLock,
        keeps_lock: bool,
    ) -> Result<()> {
        if reference.file.required_lock.lock().is_none() {
            return Ok(());
        }
        let mut result = Ok(());
        for inode in self.list_locked_inodes(node_lock) {
            result = result.and(self.commit_locked_writes(&inode, node_lock).await);
        }
        *reference.file.granted_at.lock() = None;
        if !keeps_lock {
            *reference.file.required_lock.lock() = None;
            // A commit that has started meanwhile still requires the lock.
            for inode in self.list_locked_inodes(node_lock) {
                drop(inode.lock_content().await);
            }
        }
        result
    }

    /// Removes `range` from the locks on `inode` that satisfy `is_selected`. If there were any, the
    /// caller must pass the result to [`Self::finish_release`].
    fn remove_locks(
        self: &Arc<Self>,
        inode: &Inode,
        range: Range<u64>,
        is_selected: impl Fn(&Lock) -> bool,
    ) -> Option<FileReference> {
        if self.locks.lock().table.is_empty() {
            return None;
        }
        let target = get_lock_target(inode);
        let mut locks = self.locks.lock();
        let has_removed = locks.table.remove_locks(&target, &range, is_selected);
        has_removed.then(|| self.register_file(&mut locks, target))
    }

    /// Follows a release. A former holder that has seen other bytes could map the pages of this one.
    async fn drop_holders_pages(&self, inode_number: u64) {
        let Ok(inode) = self.get_inode(inode_number) else { return };
        let has_outdated_reader = inode.lock_state().has_outdated_reader();
        if has_outdated_reader && self.list_locks(&inode).is_empty() {
            self.drop_pages(&inode, ALL_PAGES).await;
        }
    }

    /// Follows a change of the lock table. An outage of the index is no error.
    pub(super) async fn finish_release(self: &Arc<Self>, reference: &FileReference) -> Result<()> {
        let (result, needs_retry) = self.lower_index_lock(reference).await;
        if needs_retry {
            let reference = self.register_file(&mut self.locks.lock(), reference.target.clone());
            tokio::spawn(async move {
                loop {
                    tokio::time::sleep(RETRY_INTERVAL).await;
                    if let (_, false) = reference.file_system.lower_index_lock(&reference).await {
                        break;
                    }
                }
            });
        }

        // Not earlier, so that local waiters compete with those of other mounts.
        reference.file.released.notify_waiters();
        result
    }

    /// Commits the writes and lowers the index lock, if the table permits that. Also returns
    /// whether the call must be repeated.
    async fn lower_index_lock(&self, reference: &FileReference) -> (Result<()>, bool) {
        let mut index_lock = reference.file.index_lock.lock().await;
        let (result, mode) = loop {
            let result = self.finish_fence(&reference.target).await;
            let locks = self.locks.lock();
            // Otherwise the last exclusive holder has left since that call.
            if !locks.has_unused_fence(&reference.target) {
                break (result, locks.table.get_required_mode(&reference.target));
            }
        };
        let Some(node_lock) = index_lock.as_mut().filter(|it| it.may_exceed(mode)) else {
            return (result, false);
        };
        let mode = mode.min(node_lock.mode());
        let result =
            result.and(self.commit_locked_file(reference, node_lock, mode.is_some()).await);
        if !self.list_commits_under(node_lock).is_empty() {
            return (result, true);
        }
        match self.run_unless_outage(node_lock.volume(), node_lock.set_mode(mode)).await {
            Ok(()) => (result, false),
            Err(error @ Error::Index(IndexError::LockLost)) => {
                self.discard_lost_lock(node_lock).await;
                (Err(translate_error(error)), false)
            }
            Err(error) if is_outage(&error) => (result, true),
            Err(error) => {
                tracing::warn!(%error, "cannot release a file lock");
                (result, false)
            }
        }
    }

    /// Ends the mount's locks, after its drafts were committed or kept for recovery.
    pub(in crate::operations) async fn release_all_locks(&self) {
        let files = self.list_locked_files();
        let releases = files.iter().map(async |file| {
            if let Some(node_lock) = &*file.index_lock.lock().await
                && node_lock.may_exceed(None)
            {
                let _ = node_lock.set_mode(None).await;
            }
        });
        let _ = tokio::time::timeout(SHUTDOWN_TIMEOUT, futures::future::join_all(releases)).await;
    }
}
