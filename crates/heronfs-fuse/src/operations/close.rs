//! When a draft is committed: at `close`, at `fsync`, at the release of a handle and at the end.

use std::sync::Arc;

use fuser::{Errno, LockOwner};
use heronfs_client::Error;

use super::commit::CommitCause;
use super::{Descriptor, FileSystem};
use crate::draft::Caller;
use crate::errno::Result;
use crate::inode::{Inode, InodeState};
use crate::lock_table::LockOwnerId;
use crate::processes::{Opener, get_session_id, is_exiting};

/// Returns whether a `close` of `handle_id` by `caller` must acknowledge writes.
fn has_writes_of(state: &InodeState, handle_id: u64, caller: Caller) -> bool {
    state.draft.as_ref().filter(|draft| draft.has_writes).is_some_and(|draft| {
        let opener = draft.openers.get(&handle_id);
        draft.has_anonymous_writes
            || state.writers.contains(caller)
            || opener.is_some_and(|opener| opener.thread_id == caller.thread_id)
    })
}

/// Returns the opener of `handle_id` if the draft consists only of its creation or truncation.
fn find_only_opener(state: &InodeState, handle_id: u64) -> Option<Opener> {
    let draft =
        state.draft.as_ref().filter(|draft| !draft.has_writes && draft.openers.len() == 1)?;
    draft.openers.get(&handle_id).copied()
}

/// Returns whether the draft has changes that no `close` of a remaining handle is certain to commit.
fn is_abandoned(state: &InodeState) -> bool {
    state.draft.as_ref().is_some_and(|draft| {
        !state.has_writers()
            || draft.has_anonymous_writes
            || (!draft.has_writes && draft.openers.is_empty())
    })
}

impl FileSystem {
    /// Serves each `close` of a descriptor, also of a duplicate. It ends the caller's POSIX locks.
    pub(crate) async fn flush_file(
        self: &Arc<Self>,
        Descriptor { inode_number, handle_id }: Descriptor,
        thread_id: u32,
        lock_owner: LockOwner,
    ) -> Result<()> {
        let inode = self.get_inode(inode_number)?;
        let caller = Caller { thread_id, lock_owner: Some(lock_owner) };
        let commit = self.commit_at_close(&inode, handle_id, caller);
        let release = self.release_record_locks(&inode, LockOwnerId::Record(lock_owner.0), commit);
        let result =
            self.write_back_during_flush(&inode, handle_id, caller.thread_id, release).await;
        self.record_flush(&inode, handle_id, thread_id);
        result?;
        if inode.lock_state().draft.is_some() {
            self.check_detachment();
        }
        let result = inode.lock_state().get_handle(handle_id).map(drop);
        // A commit by another process has lost the stores of this one, which ignores the result.
        if result.is_err()
            && inode.lock_state().kernel_cache.rename_error.is_some()
            && is_exiting(thread_id)
        {
            self.record_unreported_failure(&inode, get_session_id(thread_id));
        }
        result
    }

    async fn commit_at_close(
        &self,
        inode: &Arc<Inode>,
        handle_id: u64,
        caller: Caller,
    ) -> Result<()> {
        let (opener, is_new) = {
            let state = inode.lock_state();
            let opener = find_only_opener(&state, handle_id).filter(|_| !state.is_unlinked);
            (opener, state.creation.is_some())
        };
        // A redirection closes a duplicate before its job writes. In doubt, an empty file is
        // committed only if it replaces nothing.
        let may_have_duplicate = match opener {
            Some(opener) => {
                opener.find_duplicate(caller.thread_id, inode.number).await.unwrap_or(!is_new)
            }
            None => true,
        };
        let is_due = |state: &InodeState| {
            has_writes_of(state, handle_id, caller)
                || (!may_have_duplicate && find_only_opener(state, handle_id).is_some())
        };
        // The kernel names no process for a store, so even a child's `exec` commits those of a mapping.
        let is_requested = opener.is_some() || inode.lock_state().writers.contains(caller);
        let cause = if is_requested { CommitCause::Requested } else { CommitCause::Implicit };
        let result = self.commit_for_cause_if(inode, cause, is_due).await;
        inode.lock_state().implicit_commit_id.take_if(|_| is_requested);
        if result.is_err() && is_exiting(caller.thread_id) {
            self.record_unreported_failure(inode, get_session_id(caller.thread_id));
        }
        result
    }

    /// Serves `fsync`, which commits the writes through every descriptor of the file.
    pub(crate) async fn sync_file(&self, descriptor: Descriptor) -> Result<()> {
        let inode = self.get_inode(descriptor.inode_number)?;
        self.wait_for_exited_processes(Some(&inode)).await;
        let get_handle_error = || inode.lock_state().get_handle(descriptor.handle_id).map(drop);
        let mut result = get_handle_error();
        let has_own_writes = inode.lock_state().has_writes_through(descriptor.handle_id);
        let inodes = self.lock_inodes().list_inodes_of_node(&inode);
        for other in inodes.iter().filter(|_| get_handle_error().is_ok()) {
            if Arc::ptr_eq(other, &inode) {
                result = self.commit_draft(&mut self.lock_content_for_commit(other).await).await;
            } else {
                // The kernel has written back only the pages of `inode`. A failure is recorded.
                self.write_back_pages(other).await;
                let _ = self.commit_draft(&mut self.lock_content_for_commit(other).await).await;
            }
        }
        self.wait_for_earlier_file(&inode).await;
        if result.is_ok() {
            result = self.wait_for_queued_node(&inode).await;
        }
        let (result, earlier_error) =
            (result.and(get_handle_error()), self.take_sync_error(&inode));
        if earlier_error.is_some() && !has_own_writes {
            self.remove_reported_failure(&inode);
        }
        // Only `EIO` permits that the caller's own writes are saved.
        match earlier_error.filter(|_| result.is_ok()) {
            None => result,
            Some(errno) if !has_own_writes => Err(errno),
            // That conflict was with a version which these writes follow.
            Some(errno @ (Errno::ESTALE | Errno::EEXIST)) => {
                self.record_sync_error(&inode, errno);
                Ok(())
            }
            Some(_) => Err(Errno::EIO),
        }
    }

    /// Waits for the running commit of a file that had the name of `inode`, because `fsync` reports
    /// its failure too.
    async fn wait_for_earlier_file(&self, inode: &Inode) {
        let others = {
            let mut inodes = self.lock_inodes();
            let (mut others, location) =
                (inodes.list_changing_inodes(), inodes.get_location(inode.number));
            others.retain(|it| {
                it.number != inode.number && inodes.get_location(it.number) == location
            });
            others
        };
        for other in others {
            drop(other.lock_content().await);
        }
    }

    /// Follows the last `close` and the last `munmap` of a handle, which do not wait for it.
    pub(crate) async fn release_file(
        self: &Arc<Self>,
        Descriptor { inode_number, handle_id }: Descriptor,
    ) -> Result<()> {
        let (inode, _commit_token) = (self.get_inode(inode_number)?, self.commits.token());
        self.release_handle_locks(&inode, handle_id);
        let handle = {
            let mut state = inode.lock_state();
            let handle = state.handles.remove(&handle_id);
            if let Some(draft) = &mut state.draft {
                draft.openers.remove(&handle_id);
            }
            if !state.has_writers() {
                state.writers = Default::default();
            }
            if !state.has_readers() {
                self.end_page_lease(&inode, &mut state);
            }
            if state.handles.is_empty() {
                (state.file, state.is_held) = (None, false);
            }
            handle
        };
        if let Some(handle) = handle.filter(|handle| handle.is_writer) {
            let session_id = self.get_closer_session_id(handle_id);
            let _registration = self.register_release(&inode, handle_id);
            // Only a readable handle has mappings. The stores of another are reported by its `close`.
            let has_stores = (handle.is_readable || !self.has_unclosed_mappable_handle(&inode))
                && inode.lock_state().draft.as_ref().is_some_and(|it| it.has_anonymous_writes);
            let result = self.commit_if(&inode, is_abandoned).await;
            inode.lock_state().implicit_commit_id = None;
            if result.is_err() && has_stores {
                self.record_unreported_failure(&inode, session_id);
            }
            result?;
        }
        Ok(())
    }

    /// Commits if `is_due`, also after any commit in progress.
    pub(super) async fn commit_if(
        &self,
        inode: &Arc<Inode>,
        is_due: impl Fn(&InodeState) -> bool,
    ) -> Result<()> {
        self.commit_for_cause_if(inode, CommitCause::Requested, is_due).await
    }

    pub(super) async fn commit_for_cause_if(
        &self,
        inode: &Arc<Inode>,
        cause: CommitCause,
        is_due: impl Fn(&InodeState) -> bool,
    ) -> Result<()> {
        if !is_due(&inode.lock_state()) {
            return Ok(());
        }
        let mut locked = self.lock_content_for_commit(inode).await;
        if !is_due(&locked.lock_state()) {
            return Ok(());
        }
        self.commit_draft_for(&mut locked, cause).await
    }

    /// Precedes a reply after which only a release may be left to commit a draft.
    pub(super) fn check_detachment(&self) {
        if let Some(unmount_watch) = self.unmount_watch.get() {
            unmount_watch.check_detachment();
        }
    }

    /// Ends the mount. If `are_files_closed`, the kernel has dropped the releases that would have
    /// committed the drafts that await no `close`. The others may be incomplete, and are kept for recovery.
    pub(crate) async fn finish_drafts(&self, are_files_closed: bool) {
        self.commits.close();
        self.commits.wait().await;
        let has_draft = |state: &InodeState| state.draft.is_some() && !state.is_unlinked;
        let inodes = self.lock_inodes().list_inodes(has_draft);
        for inode in inodes {
            let mut locked = inode.lock_content().await;
            let awaits_close = locked.lock_state().draft.as_ref().is_some_and(|it| it.awaits_close);
            if are_files_closed && !awaits_close {
                locked.lock_state().append_call.finish();
                let _ = self.commit_draft(&mut locked).await;
            } else if has_draft(&locked.lock_state()) {
                let error = Error::Unavailable("the mount was stopped".to_owned());
                self.fail_draft(&mut locked, error).await;
            }
        }
        self.stop_queue().await;
        self.release_all_locks().await;
    }
}
