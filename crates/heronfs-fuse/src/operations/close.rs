//! When a draft is committed: at `close`, at `fsync`, at the release of a handle and at the end.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use fuser::{Errno, LockOwner};
use heronfs_client::Error;

use super::{Descriptor, FileSystem};
use crate::errno::{Result, translate_error};
use crate::inode::Inode;
use crate::inode_state::{Caller, CommitCause, CommitTrigger, Handle};
use crate::lock_table::LockOwnerId;
use crate::processes::Opener;

pub(super) fn build_stop_error() -> Error {
    Error::Unavailable("the mount was stopped".to_owned())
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
        let process_id = self.processes.find_process_id(thread_id);
        let commit = self.commit_at_close(&inode, handle_id, caller, process_id);
        let release = self.release_record_locks(&inode, LockOwnerId::Record(lock_owner.0), commit);
        let result =
            self.write_back_during_flush(&inode, handle_id, caller.thread_id, release).await;
        self.record_flush(&inode, handle_id);
        self.update_pin_at_close(handle_id, thread_id);
        self.assign_close_error(&inode, handle_id, caller, process_id);
        result?;
        if inode.lock_state().draft().is_some() {
            self.check_detachment();
        }
        inode.lock_state().check_handle(handle_id)
    }

    /// Precedes the reply to a `close`. If its caller cannot see the handle's error, its next change gets one.
    fn assign_close_error(
        &self,
        inode: &Inode,
        handle_id: u64,
        caller: Caller,
        process_id: Option<u32>,
    ) {
        let mut state = inode.lock_state();
        let is_reported = state.record_close(handle_id, caller, process_id);
        let Some(handle) = state.find_handle(handle_id).filter(|it| it.has_unreported_error())
        else {
            return;
        };
        let mut writers = Vec::from_iter(handle.writer);
        drop(state);
        let is_ignored = is_reported == Some(false)
            || self.processes.is_exiting(caller.thread_id) != Some(false);
        if is_ignored {
            writers.extend(process_id.and_then(|id| self.processes.describe_writer(id)));
            self.record_unreported_failure(inode, &writers);
        }
        if is_ignored || is_reported.is_some() {
            inode.lock_state().take_unreported_error(handle_id);
        }
    }

    async fn commit_at_close(
        &self,
        inode: &Arc<Inode>,
        handle_id: u64,
        caller: Caller,
        process_id: Option<u32>,
    ) -> Result<()> {
        // A redirection closes a duplicate before its job writes, which must not publish an empty file.
        // But the last `close` is an acknowledgement, so in doubt that file is committed.
        let opener = inode.lock_state().find_bare_opener(handle_id);
        let has_duplicate = match opener {
            Some(opener) => Box::pin(self.search_duplicate(inode, handle_id, opener, caller)).await,
            None => Some(true),
        };
        if has_duplicate.is_none() {
            self.commit_on(inode, CommitTrigger::PossiblyLastClose { handle_id }).await?;
        }
        let may_have_duplicate = has_duplicate != Some(false);
        let trigger = CommitTrigger::Close { handle_id, caller, process_id, may_have_duplicate };
        let cause = inode.lock_state().get_commit_cause(trigger);
        let result = self.commit_on(inode, trigger).await;
        if cause == CommitCause::Requested {
            inode.lock_state().retain_version();
        }
        result
    }

    /// Returns whether a descriptor of `handle_id` remains after the `close` by `caller`, if that is certain.
    async fn search_duplicate(
        &self,
        inode: &Inode,
        handle_id: u64,
        opener: Opener,
        caller: Caller,
    ) -> Option<bool> {
        if !inode.lock_state().build_handle_filter(handle_id).other_opener_ids.is_empty() {
            // The other handle may only await its release.
            self.session_threads.wait_for_earlier_requests().await;
        }
        let filter = inode.lock_state().build_handle_filter(handle_id);
        self.processes.has_duplicate(opener, caller.thread_id, inode.number, filter).await
    }

    /// Serves `fsync`, which commits the writes through every descriptor of the file.
    pub(crate) async fn sync_file(&self, descriptor: Descriptor) -> Result<()> {
        let inode = self.get_inode(descriptor.inode_number)?;
        self.wait_for_exited_processes(Some(&inode)).await?;
        let get_handle_error = || inode.lock_state().check_handle(descriptor.handle_id);
        let mut result = get_handle_error();
        let has_own_writes = inode.lock_state().has_writes_through(descriptor.handle_id);
        let inodes = self.lock_inodes().list_inodes_of_node(&inode);
        for other in inodes.iter().filter(|_| get_handle_error().is_ok()) {
            let is_own = Arc::ptr_eq(other, &inode);
            // The kernel has written back only the pages of `inode`.
            if !is_own {
                self.write_back_pages(other).await;
            }
            let mut locked = self.lock_content_for_commit(other).await;
            let commit_result = self.commit_draft(&mut locked, CommitCause::Requested).await;
            // The failure of another inode is recorded.
            if is_own {
                result = commit_result;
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
        let _registration = self.register_release(&inode, handle_id);
        let handle = inode.lock_state().release_handle(handle_id);
        if handle.as_ref().is_some_and(Handle::can_modify_pages) {
            self.unpin_mount(handle_id);
        }
        if let Some(handle) = handle.filter(|handle| handle.is_writer()) {
            if handle.has_unreported_error() {
                self.record_unreported_failure(&inode, handle.writer.as_slice());
            }
            self.remove_flushed_handle(handle_id);
            let result = self.commit_on(&inode, CommitTrigger::Release).await;
            inode.lock_state().retain_version();
            result?;
        }
        Ok(())
    }

    /// Precedes a reply after which only a release may be left to commit a draft.
    pub(super) fn check_detachment(&self) {
        if let Some(unmount_watch) = self.unmount_watch.get() {
            unmount_watch.check_detachment();
        }
    }

    /// Fails once the mount is stopping, because a later write would reach no recovery file.
    pub(super) fn require_running(&self) -> Result<()> {
        if !self.commits.is_closed() {
            return Ok(());
        }
        self.refuses_commits.store(true, Ordering::SeqCst);
        Err(translate_error(build_stop_error()))
    }

    /// Precedes the unmount by the daemon, whose session serves the open files until its exit.
    pub(crate) async fn refuse_changes(&self) {
        self.commits.close();
        self.write_back_all_pages().await;
        // The releases of the jobs that have exited start their commits first.
        self.session_threads.wait_for_earlier_requests().await;
        self.refuses_commits.store(true, Ordering::SeqCst);
    }

    /// Ends the mount. If `are_files_closed`, the kernel has dropped the releases that would have
    /// committed the drafts that await no `close`. The others may be incomplete, and are kept for recovery.
    pub(crate) async fn finish_drafts(&self, are_files_closed: bool) {
        self.commits.close();
        self.commits.wait().await;
        // A write that has the content of an inode can still be starting its draft.
        let inodes = self.lock_inodes().list_changing_inodes();
        for inode in inodes {
            let mut locked = inode.lock_content().await;
            let awaits_close = locked.lock_state().linked_draft().map(|draft| draft.awaits_close);
            if self.may_have_lost_stores(&inode) {
                locked.lock_state().record_lost_writebacks();
                let reason = "the mount has ended before the last writeback of a mapping";
                self.fail_draft(&mut locked, Error::Unavailable(reason.to_owned())).await;
            } else if are_files_closed && awaits_close == Some(false) {
                locked.lock_state().finish_append_call_if(|_| true);
                let _ = self.commit_draft(&mut locked, CommitCause::Requested).await;
            } else if awaits_close.is_some() {
                self.fail_draft(&mut locked, build_stop_error()).await;
            }
        }
        self.stop_queue().await;
        self.release_all_locks().await;
    }
}
