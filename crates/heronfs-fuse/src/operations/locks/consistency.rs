//! What makes a lock a consistency point: a grant moves the open inodes of the node to its current
//! version, and a release commits their writes.

use std::sync::Arc;

use fuser::Errno;
use heronfs_client::{Condition, Error, ErrorKind, File, LockMode, NodeLock, OpenOptions};
use heronfs_proto::BootTime;
use heronfs_proto::index::IndexError;

use super::FileSystem;
use crate::errno::{Result, translate_node_error};
use crate::inode::Inode;
use crate::inode_state::{CommitTrigger, InodeState, Link};
use crate::lock_table::Lock;
use crate::operations::commit::build_options;

impl FileSystem {
    /// Commits a new file, because other mounts can see only the locks of a node.
    pub(super) async fn create_node(&self, inode: &Arc<Inode>) -> Result<()> {
        let needs_node = |state: &InodeState| state.creation().is_some() && !state.is_unlinked();
        if !needs_node(&inode.lock_state()) {
            return Ok(());
        }
        let mut locked = self.lock_content_for_commit(inode).await;
        let options = {
            let state = locked.lock_state();
            if !needs_node(&state) {
                return Ok(());
            }
            let draft = state.draft().ok_or(Errno::ESTALE)?;
            let content = locked.content.as_ref().expect("a draft has content");
            Some(build_options(&state, draft, content))
                .filter(|options| !draft.has_writes() && options.condition == Condition::NoEntry)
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
        self.change_inode(&mut locked, |state| {
            state.finish_creation(entry, requested_at, is_created)
        });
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
            let (version, is_follower) = {
                let state = other.lock_state();
                (state.entry().version, state.is_open() && state.link() < Link::Removed)
            };
            if !is_raised {
                node_lock.advance_version(version);
            }
            followers.extend(is_follower.then(|| (other.clone(), version)));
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
        }
        Ok(())
    }

    /// Follows [`Self::synchronize_inodes`] for the grant of `lock` through `inode`. Another inode keeps
    /// its length while one of its handles must fail, because that would read the end of the file instead.
    pub(super) async fn lower_kernel_lengths(&self, inode: &Arc<Inode>, lock: &Lock) -> Result<()> {
        let version = inode.lock_state().entry().version;
        let mut inodes = self.lock_inodes().list_inodes_of_node(inode);
        inodes.retain(|other| {
            let state = other.lock_state();
            Arc::ptr_eq(other, inode)
                || (state.entry().version == version && state.is_readable_after_grant(lock))
        });
        for other in &inodes {
            if !self.lower_kernel_length(other).await {
                return Err(Errno::ENOLCK);
            }
        }
        Ok(())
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
            if self.change_inode(&mut locked, |state| state.prepare_grant(file.entry())) {
                self.record_sync_error(inode, Errno::ESTALE);
            }
            let locks = self.list_locks(inode);
            let attempt =
                |it: &mut InodeState| it.force_version(file.entry(), requested_at, &locks);
            self.attempt_following(&mut locked, attempt).await;
            locked.lock_state().cache_open_file(file.clone());
        } else {
            locked.lock_state().record_removal();
        }
        drop(locked);
        self.synchronize_kernel(inode).await;
    }

    /// Commits what was written to `inode` under `node_lock`. Also fails if a mapping has lost stores
    /// since an exclusive grant.
    pub(super) async fn commit_locked_writes(
        &self,
        inode: &Arc<Inode>,
        node_lock: &NodeLock,
    ) -> Result<()> {
        self.write_back_pages(inode).await;
        self.commit_on(inode, CommitTrigger::Unlock(node_lock.mode())).await?;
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
            let trigger = CommitTrigger::Unlock(node_lock.mode());
            if locked.lock_state().is_commit_due(trigger) {
                self.fail_draft(&mut locked, error.clone()).await;
            }
        }
    }
}
