//! What an exclusive lock means for the other files of its volume: each change that the mount accepts
//! under it is committed before the next holder's grant, or never.

use std::collections::BTreeSet;
use std::sync::Arc;

use fuser::Errno;
use futures::future::join_all;
use heronfs_client::{Error, Name, NodeLock, VolumeFence};
use heronfs_proto::BootTime;
use heronfs_proto::index::IndexError;

use super::outage::is_outage;
use super::{FileSystem, MountLocks, get_lock_target};
use crate::errno::{Result, translate_error};
use crate::inode::{Inode, InodeState};
use crate::lock_table::{Lock, LockTarget};
use crate::processes::{is_unrelated_process, read_process_id};

/// Exists from an exclusive grant until the file has no exclusive lock, not even a lost one.
pub(super) struct Fence {
    node_lock: Arc<NodeLock>,
    volume_fence: VolumeFence,
    granted_at: BootTime,
    /// The processes that took a lock or opened its descriptor, which their descendants can inherit.
    holder_ids: BTreeSet<u32>,
    /// The inode of the first grant, for messages.
    inode_number: u64,
    is_loss_reported: bool,
}

/// Returns the threads that may have changed the draft or a mapped page. 0 is an unknown one.
fn list_possible_writers(state: &InodeState) -> Vec<u32> {
    let mut thread_ids = Vec::from_iter(state.writers.iter_process_ids());
    if state.draft.as_ref().is_none_or(|draft| !draft.has_writes || draft.has_anonymous_writes) {
        let handles = state.handles.values().filter(|handle| handle.is_writer);
        thread_ids.extend(handles.map(|handle| handle.opener_id));
    }
    thread_ids
}

/// Returns whether the changes of `inode` are those of processes outside `holder_ids`.
fn has_only_unrelated_writers(inode: &Inode, holder_ids: &BTreeSet<u32>) -> bool {
    let thread_ids = list_possible_writers(&inode.lock_state());
    !thread_ids.is_empty() && thread_ids.iter().all(|&id| is_unrelated_process(id, holder_ids))
}

/// A truncation that waits for a lock of its own belongs to that lock.
fn is_changed_since(state: &InodeState, start: BootTime) -> bool {
    state.draft.as_ref().is_some_and(|draft| {
        !state.is_unlinked && draft.changed_at >= start && !state.is_truncated_before_lock()
    })
}

impl MountLocks {
    pub(super) fn has_unused_fence(&self, target: &LockTarget) -> bool {
        self.fences.contains_key(target) && !self.table.has_exclusive_lock(target)
    }
}

impl FileSystem {
    /// Accompanies the grant of the exclusive `lock` through `inode`.
    pub(super) fn start_fence(&self, inode: &Inode, node_lock: &Arc<NodeLock>, lock: &Lock) {
        let (target, opener_id) = {
            let state = inode.lock_state();
            let opener_id = state.handles.get(&lock.handle_id).map(|handle| handle.opener_id);
            (get_lock_target(inode, &state), opener_id.filter(|&id| id != lock.process_id))
        };
        let opener_id = opener_id.and_then(read_process_id);
        let fences = &mut self.locks.lock().fences;
        let fence = fences.entry(target).or_insert_with(|| Fence {
            node_lock: node_lock.clone(),
            volume_fence: VolumeFence::new(node_lock.clone()),
            granted_at: BootTime::now(),
            holder_ids: BTreeSet::new(),
            inode_number: inode.number,
            is_loss_reported: false,
        });
        fence.holder_ids.extend(opener_id.into_iter().chain([lock.process_id]));
    }

    pub(super) fn has_lost_fence(&self, target: &LockTarget) -> bool {
        self.locks.lock().fences.get(target).is_some_and(|fence| fence.node_lock.is_lost())
    }

    /// Precedes a change of a draft in `volume`. Fails while a process keeps a lost exclusive lock
    /// there. An outage is no error, because the commit checks the locks.
    pub(in crate::operations) async fn validate_fences(&self, volume: &Name) -> Result<()> {
        let expired_locks = Vec::from_iter(
            (self.locks.lock().fences.values())
                .map(|fence| &fence.node_lock)
                .filter(|node_lock| node_lock.volume() == volume && !node_lock.is_live())
                .cloned(),
        );
        for node_lock in expired_locks {
            Box::pin(self.validate_fence(&node_lock)).await?;
        }
        Ok(())
    }

    pub(super) async fn validate_fence(&self, node_lock: &Arc<NodeLock>) -> Result<()> {
        if node_lock.is_live() {
            return Ok(());
        }
        let result = self.run_unless_outage(node_lock.volume(), node_lock.validate()).await;
        if node_lock.is_lost() {
            self.fail_holders(node_lock).await;
            return Err(translate_error(IndexError::LockLost));
        }
        match result {
            // Its holder has released it meanwhile.
            Ok(_) | Err(Error::Index(IndexError::LockLost)) => Ok(()),
            Err(error) if is_outage(&error) => Ok(()),
            Err(error) => Err(translate_error(error)),
        }
    }

    /// Tells the operator which processes keep the mount from changing the volume of `target`.
    pub(super) fn report_lost_fence(&self, target: &LockTarget) {
        let (inode_number, process_ids) = match self.locks.lock().fences.get_mut(target) {
            Some(fence) if !fence.is_loss_reported => {
                fence.is_loss_reported = true;
                (fence.inode_number, fence.holder_ids.clone())
            }
            _ => return,
        };
        let path = self.lock_inodes().describe_path(inode_number);
        tracing::error!(
            path,
            ?process_ids,
            "an exclusive lock is lost; changes in its volume fail until its holder releases it"
        );
    }

    /// Follows the release of the last exclusive lock on `target`, and precedes the commit of that
    /// file and every later grant. The caller must have locked [`super::LockedFile::index_lock`].
    pub(super) async fn finish_fence(&self, target: &LockTarget) -> Result<()> {
        let (node_lock, granted_at, holder_ids) = {
            let locks = self.locks.lock();
            match locks.fences.get(target).filter(|_| locks.has_unused_fence(target)) {
                Some(it) => (it.node_lock.clone(), it.granted_at, it.holder_ids.clone()),
                None => return Ok(()),
            }
        };
        self.interrupted_changes.wait_for_changes().await;
        let result = Box::pin(self.commit_other_files(&node_lock, granted_at, &holder_ids)).await;
        let fence = self.locks.lock().fences.remove(target).expect("the caller excludes removals");
        fence.volume_fence.remove().await;
        result
    }

    /// Commits what the holders of `node_lock` have written to other files since `granted_at`. If
    /// the lock is lost, every draft in its volume that has changed since then fails.
    async fn commit_other_files(
        &self,
        node_lock: &Arc<NodeLock>,
        granted_at: BootTime,
        holder_ids: &BTreeSet<u32>,
    ) -> Result<()> {
        let target = LockTarget::from(&**node_lock);
        let validation = self.validate_fence(node_lock).await;
        let mut inodes = self.lock_inodes().list_changing_inodes();
        inodes.retain(|inode| get_lock_target(inode, &inode.lock_state()) != target);
        let commits = inodes.iter().map(async |inode| {
            let is_lost = || node_lock.is_lost() && inode.volume == *node_lock.volume();
            if is_lost() || !has_only_unrelated_writers(inode, holder_ids) {
                self.write_back_pages(inode).await;
            }
            if !is_changed_since(&inode.lock_state(), granted_at) {
                return Ok(());
            }
            let mut locked = inode.lock_content().await;
            if !is_changed_since(&locked.lock_state(), granted_at) {
                return Ok(());
            }
            let is_unrelated = has_only_unrelated_writers(inode, holder_ids);
            if is_lost() || (node_lock.is_lost() && !is_unrelated) {
                return Err(self.fail_draft(&mut locked, IndexError::LockLost.into()).await);
            }
            if !is_unrelated {
                return self.commit_draft(&mut locked).await;
            }
            // A commit would publish a partial file, and its writer may yet serve the holder.
            if let Some(draft) = &mut locked.lock_state().draft {
                draft.has_outlasted_lock |= inode.volume == *node_lock.volume();
            }
            Ok(())
        });
        let results = join_all(commits).await;
        // A database must not be committed without its journal. A conflict concerns only its file.
        if results.iter().any(|result| matches!(*result, Err(Errno::EIO | Errno::EDQUOT))) {
            self.fail_locked_writes(node_lock).await;
        }
        results.into_iter().fold(validation, Result::and)
    }
}
