//! What an exclusive lock means for the other files of the mount: each change that the mount accepts
//! under it is committed before the next holder's grant, or never.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use fuser::Errno;
use futures::future::join_all;
use heronfs_client::{Error, ErrorKind, LockMode, Name, NodeLock, VolumeFence};
use heronfs_proto::BootTime;
use heronfs_proto::index::IndexError;

use super::holders::{AncestryCache, Holders, Relation};
use super::mappings::LastClose;
use super::{FileSystem, LockedFile, MountLocks, get_lock_target};
use crate::errno::{Result, translate_error};
use crate::inode::Inode;
use crate::inode_table::Location;
use crate::lock_table::{Lock, LockTarget};
use crate::queue::is_outage;

/// Exists from an exclusive grant until the file has no exclusive lock, not even a lost one.
pub(super) struct Fence {
    pub holders: Holders,
    volume_fence: VolumeFence,
    pub last_close: Option<LastClose>,
    /// Whether the lock was lost at the last report of a failure.
    reported_loss: Option<bool>,
}

/// Returns whether a draft is lost for a reason other than a conflict, which concerns only its file.
fn has_general_failure(results: &[Result<()>]) -> bool {
    results.iter().any(|result| matches!(*result, Err(Errno::EIO | Errno::EDQUOT | Errno::ENOSPC)))
}

/// What the commits of the other files of one lock share.
struct HolderCommits<'a> {
    holders: &'a Holders,
    ancestries: AncestryCache,
}

impl HolderCommits<'_> {
    /// A lost lock also fails the changes of unrelated processes.
    fn find_relation(&self, inode: &Inode, counts_pages: bool) -> Relation {
        match self.holders.node_lock.is_lost_for(&inode.volume) {
            true => Relation::Holder,
            false => self.holders.group.find_file_relation(&self.ancestries, inode, counts_pages),
        }
    }
}

impl MountLocks {
    pub(super) fn has_unused_fence(&self, target: &LockTarget) -> bool {
        self.fences.contains_key(target) && !self.table.has_exclusive_lock(target)
    }
}

impl FileSystem {
    /// Accompanies the grant of the exclusive `lock` through `inode`.
    pub(super) fn start_fence(
        &self,
        file: &LockedFile,
        inode: &Inode,
        node_lock: &Arc<NodeLock>,
        lock: &Lock,
    ) {
        let target = get_lock_target(inode);
        let opener_id = inode.lock_state().find_handle(lock.handle_id).map(|it| it.opener_id);
        let opener_id = opener_id
            .filter(|&id| id != lock.process_id)
            .and_then(|id| self.processes.find_process_id(id));
        let is_known = (self.locks.lock().fences.get(&target))
            .is_some_and(|fence| fence.holders.group.ids.process_ids.contains(&lock.process_id));
        let ancestor_ids =
            if is_known { None } else { self.processes.list_ancestry(lock.process_id) };
        let mut locks = self.locks.lock();
        let mut ids =
            locks.fences.get(&target).map(|it| it.holders.group.ids.clone()).unwrap_or_default();
        ids.process_ids.extend(opener_id.into_iter().chain([lock.process_id]));
        ids.ancestor_ids.extend(ancestor_ids.into_iter().flatten());
        let group = locks.holder_groups.get_group(ids);
        let fence = locks.fences.entry(target).or_insert_with(|| Fence {
            holders: Holders {
                node_lock: node_lock.clone(),
                granted_at: BootTime::now(),
                is_written_back: false,
                inode_number: inode.number,
                group: group.clone(),
            },
            volume_fence: VolumeFence::new(node_lock.clone()),
            last_close: None,
            reported_loss: None,
        });
        fence.last_close = None;
        *file.granted_at.lock() = Some(fence.holders.granted_at);
        let previous_group = std::mem::replace(&mut fence.holders.group, group.clone());
        if !Arc::ptr_eq(&previous_group, &group) {
            group.inherit_lock(&previous_group, fence.holders.inode_number);
        }
        group.inode_numbers.lock().insert(fence.holders.inode_number);
        drop(locks);
        self.record_open_files(&group);
    }

    pub(super) fn has_lost_fence(&self, target: &LockTarget) -> bool {
        self.locks.lock().fences.get(target).is_some_and(|fence| fence.holders.node_lock.is_lost())
    }

    pub(super) fn list_holders(&self, is_selected: impl Fn(&NodeLock) -> bool) -> Vec<Holders> {
        let locks = self.locks.lock();
        let holders = locks.fences.values().map(|fence| &fence.holders);
        holders.filter(|holders| is_selected(&holders.node_lock)).cloned().collect()
    }

    /// Returns the locks that must outlast the commit of the draft of `inode`.
    pub(in crate::operations) fn list_draft_locks(&self, inode: &Inode) -> Vec<Arc<NodeLock>> {
        let mut all_holders = self.list_holders(|_| true);
        let (ancestries, mut relations) = (AncestryCache::new(self.processes), HashMap::new());
        all_holders.retain(|Holders { group, .. }| {
            let find_relation = || group.find_file_relation(&ancestries, inode, false);
            *relations.entry(Arc::as_ptr(group)).or_insert_with(find_relation) == Relation::Holder
        });
        let mut node_locks = Vec::from_iter(all_holders.into_iter().map(|it| it.node_lock));
        let own_lock = self.find_required_lock(inode);
        node_locks.extend(own_lock.filter(|own| node_locks.iter().all(|it| !Arc::ptr_eq(it, own))));
        node_locks
    }

    /// Fails while a process keeps a lost exclusive lock in any volume, because nothing tells which
    /// changes rely on it. An outage of `volume` is no error, because the commit checks the locks.
    async fn validate_fences(&self, volume: &Name) -> Result<()> {
        let needs_check =
            |it: &NodeLock| it.is_lost_for(volume) || (it.volume() == volume && !it.is_live());
        for holders in self.list_holders(needs_check) {
            Box::pin(self.validate_fence(&holders.node_lock)).await?;
        }
        Ok(())
    }

    /// Precedes an `open` for writing in `volume`. It also fails if a lock in another volume cannot be
    /// confirmed, because many programs ignore the error of their `close`.
    pub(in crate::operations) async fn validate_fences_for_new_writer(
        &self,
        volume: &Name,
    ) -> Result<()> {
        self.validate_fences(volume).await?;
        Box::pin(self.client.validate_foreign_locks(volume)).await.map_err(translate_error)
    }

    /// Precedes a change of the draft of `inode` by a system call. Fails if a lock that its commit
    /// needs is lost.
    pub(in crate::operations) async fn validate_draft_locks(
        &self,
        inode: &Arc<Inode>,
    ) -> Result<()> {
        self.validate_lock(inode).await?;
        self.validate_fences(&inode.volume).await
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

    /// Tells the operator which processes prevent changes, because `node_lock` has failed with `error`.
    pub(super) fn report_failed_fence(&self, node_lock: &NodeLock, error: &Error) {
        let is_lost = node_lock.is_lost();
        let (inode_number, process_ids) = match self.locks.lock().fences.get_mut(&node_lock.into())
        {
            // Its volume is known to be deleted, or its holder has released it meanwhile.
            _ if !is_lost && error.kind() == ErrorKind::NotFound => return,
            _ if !is_lost && matches!(error, Error::Index(IndexError::LockLost)) => return,
            Some(fence) if fence.reported_loss < Some(is_lost) => {
                fence.reported_loss = Some(is_lost);
                (fence.holders.inode_number, fence.holders.group.ids.process_ids.clone())
            }
            _ => return,
        };
        let path = self.lock_inodes().describe_path(inode_number);
        let message = match is_lost {
            true if node_lock.is_volume_deleted() => {
                "the volume of an exclusive lock was deleted; changes in a new volume of that name fail until its holder releases it"
            }
            true => {
                "an exclusive lock is lost; all changes through this mount fail until its holder releases it"
            }
            false => {
                "cannot renew an exclusive lock; all changes through this mount fail until it is renewed or released"
            }
        };
        tracing::error!(path, ?process_ids, %error, "{message}");
    }

    /// Waits for the changes whose callers have received `EINTR` before `end`.
    pub(super) async fn wait_for_killed_callers(&self, end: BootTime) {
        self.interrupted_changes.wait_for_matching_operations(|&time| time < end).await;
    }

    /// Follows the release of the last exclusive lock on `target`, and precedes the commit of that
    /// file and every later grant. The caller must have locked [`LockedFile::index_lock`].
    pub(super) async fn finish_fence(&self, target: &LockTarget) -> Result<()> {
        let holders = {
            let locks = self.locks.lock();
            match locks.fences.get(target).filter(|_| locks.has_unused_fence(target)) {
                Some(fence) => Holders {
                    is_written_back: fence.last_close.as_ref().is_some_and(|it| it.has_released),
                    ..fence.holders.clone()
                },
                None => return Ok(()),
            }
        };
        self.wait_for_killed_callers(BootTime::now()).await;
        let result = Box::pin(self.commit_other_files(&holders)).await;
        let fence = self.locks.lock().fences.remove(target).expect("the caller excludes removals");
        holders.group.inode_numbers.lock().remove(&holders.inode_number);
        fence.volume_fence.remove().await;
        result
    }

    /// Precedes the removal or the rename of the entry at `location`. That passes the exclusive locks at
    /// or below it on, because the next holder locks another file of that path.
    ///
    /// `started_at` is a time at which the caller was alive. If that is killed later, the request so waits
    /// neither for itself nor for one that waits for it.
    pub(in crate::operations) async fn commit_holders_files(
        &self,
        location: &Location,
        started_at: BootTime,
    ) -> Result<()> {
        let Some(inode) = self.lock_inodes().find_by_name(location) else { return Ok(()) };
        if self.list_holders_below(&inode).is_empty() {
            return Ok(());
        }
        Box::pin(self.wait_for_killed_callers(started_at)).await;
        // In an outage only this call fails, and not the drafts.
        Box::pin(self.client.probe_index_log(&inode.volume)).await.map_err(translate_error)?;
        for holders in &self.list_holders_below(&inode) {
            Box::pin(self.commit_other_files(holders)).await?;
        }
        Ok(())
    }

    /// Returns the holders of the exclusive locks on `inode` and on its descendants.
    fn list_holders_below(&self, inode: &Inode) -> Vec<Holders> {
        let target = get_lock_target(inode);
        let may_have_descendants = inode.is_directory();
        let mut all_holders = self.list_holders(|it| {
            *it.volume() == inode.volume && (may_have_descendants || LockTarget::from(it) == target)
        });
        all_holders.retain(|holders| {
            let inodes = self.list_locked_inodes(&holders.node_lock);
            LockTarget::from(&*holders.node_lock) == target
                || inodes.iter().any(|it| self.lock_inodes().is_below(it.number, inode.number))
        });
        all_holders
    }

    /// Commits what `holders` have written to other files.
    ///
    /// The locked file follows those whose drafts began earlier, and precedes the others. A database
    /// is so never saved without its journal, nor a journal emptied before its rollback is saved.
    async fn commit_other_files(&self, holders: &Holders) -> Result<()> {
        let Holders { node_lock, granted_at, .. } = holders;
        let validation = self.validate_fence(node_lock).await;
        let target = LockTarget::from(&**node_lock);
        // The others have nothing to commit, and no error to report.
        let list_changed_files = || {
            let mut inodes = self.lock_inodes().list_changing_inodes();
            inodes.retain(|inode| {
                let state = inode.lock_state();
                state.draft().is_some() || state.has_failed_mapping()
            });
            inodes.retain(|inode| get_lock_target(inode) != target);
            inodes
        };
        let get_start = |inode: &Arc<Inode>| Some(inode.lock_state().draft()?.started_at);
        let own_start = self.list_locked_inodes(node_lock).iter().filter_map(get_start).min();
        // A draft that the writeback starts has stores of any age.
        let mut later_numbers = HashSet::new();
        for inode in own_start.map(|_| list_changed_files()).unwrap_or_default() {
            let is_changed = inode.lock_state().is_changed_since(*granted_at);
            later_numbers
                .extend((is_changed && get_start(&inode) > own_start).then_some(inode.number));
        }
        let shared = HolderCommits { holders, ancestries: AncestryCache::new(self.processes) };
        if node_lock.is_lost() {
            let mut inodes = self.list_mappings();
            inodes.retain(|it| get_lock_target(it) != target);
            inodes.retain(|it| shared.find_relation(it, true) == Relation::Holder);
            self.write_back_files(inodes).await;
        } else if !holders.is_written_back {
            self.write_back_holders_pages(&holders.group, &target).await;
        }
        let inodes = list_changed_files();
        let (later, earlier): (Vec<_>, Vec<_>) =
            inodes.iter().partition(|inode| later_numbers.contains(&inode.number));
        let commits = earlier.iter().map(|inode| self.commit_other_file(inode, &shared, false));
        let mut results = join_all(commits).await;
        let mut own_result = validation;
        if has_general_failure(&results) {
            self.fail_locked_writes(node_lock, build_order_error()).await;
        } else if !later.is_empty() {
            for inode in self.list_locked_inodes(node_lock) {
                own_result = own_result.and(self.commit_locked_writes(&inode, node_lock).await);
            }
            results.push(own_result);
        }
        let must_fail = has_general_failure(&results);
        let commits = later.iter().map(|inode| self.commit_other_file(inode, &shared, must_fail));
        results.extend(join_all(commits).await);
        // SQLite would take the conflict of another file for the failure of a committed transaction.
        results
            .into_iter()
            .filter(|result| has_general_failure(&[*result]))
            .fold(own_result, Result::and)
    }

    /// Commits the holders' changes to `inode`, unless they `must_fail`. Also fails if their
    /// mapping has lost stores since the grant.
    async fn commit_other_file(
        &self,
        inode: &Arc<Inode>,
        shared: &HolderCommits<'_>,
        must_fail: bool,
    ) -> Result<()> {
        let holders = shared.holders;
        if shared.find_relation(inode, true) < Relation::Holder {
            return self.commit_other_draft(inode, shared, must_fail, false).await;
        }
        let is_holders_file = shared.find_relation(inode, false) == Relation::Holder;
        let result = self.commit_other_draft(inode, shared, must_fail, is_holders_file).await;
        match has_general_failure(&[result]) {
            true => result,
            false => inode.lock_state().check_unlock_error(holders.granted_at).and(result),
        }
    }

    /// The part of [`Self::commit_other_file`] that concerns the draft.
    async fn commit_other_draft(
        &self,
        inode: &Arc<Inode>,
        shared: &HolderCommits<'_>,
        must_fail: bool,
        is_holders_file: bool,
    ) -> Result<()> {
        let Holders { node_lock, granted_at, .. } = shared.holders;
        // A holder may have been killed in the `close` of what it wrote before the grant.
        let may_be_committing = is_holders_file && inode.lock_state().draft().is_some();
        if !may_be_committing && !inode.lock_state().is_changed_since(*granted_at) {
            return Ok(());
        }
        let mut locked = self.lock_content_for_commit(inode).await;
        if !locked.lock_state().is_changed_since(*granted_at) {
            return Ok(());
        }
        // A commit would publish the partial file of another job.
        let relation =
            if is_holders_file { Relation::Holder } else { shared.find_relation(inode, false) };
        if relation < Relation::Holder {
            if relation == Relation::Ancestor {
                locked.lock_state().record_outlasted_lock();
            }
            return Ok(());
        }
        let error = match (node_lock.is_lost_for(&inode.volume), must_fail) {
            (true, _) => IndexError::LockLost.into(),
            (false, true) => build_order_error(),
            (false, false) => return self.commit_draft_implicitly(&mut locked).await,
        };
        Err(self.fail_draft(&mut locked, error).await)
    }

    /// Precedes the removal of the saved file at `location`. If that is a SQLite journal, it must
    /// outlast the half-written database, whose rollback with `synchronous=OFF` is still a draft.
    pub(in crate::operations) async fn commit_database(&self, location: &Location) -> Result<()> {
        let Some(name) = location.name.strip_suffix("-journal") else { return Ok(()) };
        let database = Location { name: name.to_owned(), ..*location };
        for inode in self.list_inodes_at(&database) {
            let node_lock = self.find_required_lock(&inode);
            if let Some(node_lock) = node_lock.filter(|it| it.mode() == Some(LockMode::Exclusive)) {
                self.commit_locked_writes(&inode, &node_lock).await?;
            }
        }
        Ok(())
    }
}

fn build_order_error() -> Error {
    Error::Unavailable(
        "a file that was written earlier under the same lock is not saved".to_owned(),
    )
}
