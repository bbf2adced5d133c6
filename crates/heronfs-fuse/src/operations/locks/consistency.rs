//! What makes a lock a consistency point: a grant moves the open inodes of the node to its current
//! version, and a release commits their writes.

use std::sync::Arc;

use fuser::Errno;
use heronfs_client::{Condition, Entry, Error, ErrorKind, File, LockMode, NodeLock, OpenOptions};
use heronfs_proto::BootTime;
use heronfs_proto::index::IndexError;

use super::{FileSystem, get_lock_target};
use crate::draft::{Draft, DraftKind};
use crate::errno::{Result, translate_node_error};
use crate::inode::{Inode, InodeState, LockUse, LockedInode};
use crate::kernel_cache::ALL_PAGES;
use crate::lock_table::{Lock, WHOLE_FILE};
use crate::operations::commit::build_options;

/// Returns whether a release must commit the draft. It commits neither the truncation by a process
/// that has not had the lock, nor, under a shared lock, the writes of processes that take no locks.
fn has_locked_changes(state: &InodeState, mode: Option<LockMode>) -> bool {
    let has_locking_writer =
        state.handles.values().any(|it| it.is_writer && it.lock_use == LockUse::Granted);
    if mode < Some(LockMode::Exclusive) && state.has_writers() && !has_locking_writer {
        return false;
    }
    state.draft.as_ref().is_some_and(|draft| {
        let had_lock = |id| state.handles.get(id).is_none_or(|it| it.lock_use == LockUse::Granted);
        draft.has_writes || draft.openers.keys().all(had_lock)
    })
}

/// Ends a draft that only creates the file, which already has a node. If `is_changed`, another client
/// has written to it since the `open`, so a draft that only truncates it ends too.
fn discard_bare_draft(locked: &mut LockedInode<'_>, is_changed: bool) {
    let is_bare =
        |draft: &Draft| (is_changed || draft.kind == DraftKind::Append) && !draft.has_writes;
    let mut state = locked.lock_state();
    if state.draft.as_ref().is_some_and(is_bare) {
        state.discard_draft();
        *locked.content = None;
    }
}

impl FileSystem {
    /// Commits a new file, because other mounts can see only the locks of a node.
    pub(super) async fn create_node(&self, inode: &Arc<Inode>) -> Result<()> {
        let needs_node = |state: &InodeState| state.creation.is_some() && !state.is_unlinked;
        if !needs_node(&inode.lock_state()) {
            return Ok(());
        }
        let mut locked = self.lock_content_for_commit(inode).await;
        let options = {
            let state = locked.lock_state();
            if !needs_node(&state) {
                return Ok(());
            }
            let draft = state.draft.as_ref().ok_or(Errno::ESTALE)?;
            let content = locked.content.as_ref().expect("a draft has content");
            Some(build_options(&state, draft, content))
                .filter(|options| !draft.has_writes && options.condition == Condition::NoEntry)
        };
        let Some(options) = options else { return self.commit_draft_implicitly(&mut locked).await };
        // If another client has created the name, it may hold the lock, so its file is not changed.
        let (path, requested_at) = (inode.get_path(), BootTime::now());
        let (entry, is_created) = loop {
            let (result, is_created) = match self.client.put(&path, &[][..], options.clone()).await
            {
                Err(Error::Index(IndexError::AlreadyExists(_))) => {
                    (self.client.stat(&path).await, false)
                }
                result => (result, true),
            };
            if is_created || !matches!(result, Err(Error::Index(IndexError::NotFound(_)))) {
                break (result.map_err(translate_node_error)?, is_created);
            }
        };
        if !entry.is_file() {
            return Err(Errno::ESTALE);
        }
        locked.lock_state().record_remote_version(&entry);
        self.set_version(&mut locked, entry, requested_at);
        if is_created {
            (*locked.content, locked.lock_state().draft) = (None, None);
        }
        discard_bare_draft(&mut locked, true);
        Ok(())
    }

    /// Precedes a grant through `inode`. `is_raised` says that the index has just given the version.
    pub(super) async fn synchronize_inodes(
        &self,
        inode: &Arc<Inode>,
        node_lock: &NodeLock,
        is_raised: bool,
    ) -> Result<(), Error> {
        let inodes = self.lock_inodes().list_inodes_of_node(inode);
        let mut followers = Vec::new();
        for other in &inodes {
            if !Arc::ptr_eq(other, inode) {
                // The writers of that inode report a failure.
                let _ = self.commit_locked_writes(other, node_lock).await;
            }
            let state = other.lock_state();
            if !is_raised {
                node_lock.advance_version(state.entry.version);
            }
            if state.is_open() && !state.is_unlinked && !state.is_removed {
                followers.push((other.clone(), state.entry.version));
            }
        }
        if followers.iter().any(|&(_, version)| Some(version) != node_lock.version()) {
            let requested_at = BootTime::now();
            let file = match self.client.open(&inode.get_path(), OpenOptions::default()).await {
                Err(error) if error.kind() == ErrorKind::NotFound => None,
                result => Some(result?),
            };
            node_lock.set_version(file.as_ref().map(|file| file.entry().version));
            followers.retain(|&(_, version)| Some(version) != node_lock.version());
            for (follower, _) in followers {
                self.move_to_version(&follower, file.as_ref(), requested_at).await;
            }
        }
        for other in &inodes {
            self.synchronize_kernel(other).await;
            self.find_unmapped_readers(other).await;
        }
        Ok(())
    }

    /// Follows [`Self::synchronize_inodes`] for the grant of `lock` through `inode`. Another inode keeps
    /// its length while one of its handles must fail, because that would read the end of the file instead.
    pub(super) async fn lower_kernel_lengths(&self, inode: &Arc<Inode>, lock: &Lock) {
        self.lower_kernel_length(inode, lock.process_id).await;
        let version = inode.lock_state().entry.version;
        let mut others = self.lock_inodes().list_inodes_of_node(inode);
        others.retain(|other| {
            let mut state = other.lock_state();
            let outdated_count = state.handles.values().filter(|it| it.is_outdated).count();
            !Arc::ptr_eq(other, inode)
                && state.entry.version == version
                && !state.is_removed
                && state.handles.values().all(|it| !it.is_stale && it.commit_error.is_none())
                && state.iter_covered_handles(lock).filter(|it| it.is_outdated).count()
                    == outdated_count
        });
        for other in &others {
            self.lower_kernel_length(other, lock.process_id).await;
        }
    }

    /// Moves `inode` to `current`, which is `None` if the node was removed.
    async fn move_to_version(
        &self,
        inode: &Arc<Inode>,
        current: Option<&File>,
        requested_at: BootTime,
    ) {
        self.write_back_pages(inode).await;
        let mut locked = self.lock_content_for_commit(inode).await;
        if let Some(file) = current {
            let (is_changed, loses_truncation) = {
                let state = locked.lock_state();
                let is_changed = file.entry().version > state.entry.version
                    && !state.is_identical_to(file.entry());
                // The truncated bytes remain in a version that extends them.
                let keeps_bytes = is_changed && file.entry().extends(&state.entry);
                (is_changed, keeps_bytes && state.has_bare_truncation())
            };
            if loses_truncation {
                self.record_sync_error(inode, Errno::ESTALE);
            }
            discard_bare_draft(&mut locked, is_changed);
            // A detached inode follows no version by itself.
            let needs_move = |state: &mut InodeState| {
                !state.is_unlinked
                    && !state.is_removed
                    && !state.merge_known_version(file.entry(), requested_at)
            };
            while !self.follow_version(&mut locked, file.entry(), requested_at).await
                && needs_move(&mut locked.lock_state())
            {
                let draft_kind = locked.lock_state().get_draft_kind();
                if draft_kind.is_some_and(|kind| kind != DraftKind::Replacement) {
                    // These writes were made without a lock. Their writers report a conflict.
                    let _ = self.commit_draft_implicitly(&mut locked).await;
                } else {
                    self.replace_version(&mut locked, file.entry(), requested_at);
                }
            }
            locked.lock_state().cache_open_file(file.clone());
        } else {
            let mut state = locked.lock_state();
            if !state.is_unlinked {
                state.record_external_change(ALL_PAGES);
                (state.is_removed, state.file) = (true, None);
            }
        }
        drop(locked);
        self.synchronize_kernel(inode).await;
    }

    fn replace_version(&self, locked: &mut LockedInode<'_>, entry: &Entry, requested_at: BootTime) {
        self.mark_handles_outdated(locked.inode);
        locked.lock_state().last_remote_version = entry.version;
        self.set_version(locked, entry.clone(), requested_at);
        // A handle may have begun its first read meanwhile.
        self.mark_handles_outdated(locked.inode);
    }

    /// A handle that has a lock will not ask for one before its next access, so it counts as one that
    /// takes no locks.
    fn mark_handles_outdated(&self, inode: &Inode) {
        let mut state = inode.lock_state();
        state.mark_handles_outdated();
        let target = get_lock_target(inode, &state);
        for lock in self.locks.lock().table.iter_locks(&target, &WHOLE_FILE) {
            state.record_grant(&lock, true);
        }
    }

    /// Commits what was written to `inode` under `node_lock`. Also fails if a mapping has lost stores
    /// since an exclusive grant.
    pub(super) async fn commit_locked_writes(
        &self,
        inode: &Arc<Inode>,
        node_lock: &NodeLock,
    ) -> Result<()> {
        self.write_back_pages(inode).await;
        self.commit_if(inode, |state| has_locked_changes(state, node_lock.mode())).await?;
        let granted_at =
            self.find_locked_file(&node_lock.into()).and_then(|it| *it.granted_at.lock());
        match (node_lock.mode(), granted_at) {
            (Some(LockMode::Exclusive), Some(start)) => {
                inode.lock_state().check_unlock_error(start)
            }
            _ => Ok(()),
        }
    }

    /// Fails the drafts that the release of `node_lock` would commit.
    pub(super) async fn fail_locked_writes(&self, node_lock: &NodeLock, error: Error) {
        for inode in self.list_locked_inodes(node_lock) {
            let mut locked = inode.lock_content().await;
            let is_due = {
                let state = locked.lock_state();
                !state.is_unlinked && has_locked_changes(&state, node_lock.mode())
            };
            if is_due {
                self.fail_draft(&mut locked, error.clone()).await;
            }
        }
    }
}
