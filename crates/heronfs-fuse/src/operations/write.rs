//! The calls that change the content of a file, and so its draft.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fuser::Errno;
use heronfs_client::Error;
use heronfs_proto::MAX_CHUNKS_PER_BLOB;

use super::{Descriptor, FileSystem};
use crate::draft_content::DraftContent;
use crate::errno::{Result, is_out_of_space, translate_error};
use crate::inode::{Inode, LockedInode};
use crate::inode_state::{CommitCause, InodeState, Write, WriteOrigin};
use crate::ranges::locate_range;
use crate::replies::Written;
use crate::watchdog::Task;

/// A truncation suspends writeback, so it waits only this long for the kernel to drop a page.
const RESIZE_UPDATE_TIMEOUT: Duration = Duration::from_secs(2);
/// An `O_PATH` descriptor can keep a closed file for any time.
const FORGET_TIMEOUT: Duration = Duration::from_secs(2);
const FORGET_POLL_INTERVAL: Duration = Duration::from_millis(1);

impl FileSystem {
    /// Returns the content of the inode's draft, which the caller starts if it has none.
    pub(super) fn prepare_content<'a>(
        &self,
        locked: &'a mut LockedInode<'_>,
    ) -> &'a mut DraftContent {
        let inode = locked.inode;
        locked.content.take_if(|_| inode.lock_state().draft().is_none());
        locked.content.get_or_insert_with(|| self.create_content(inode).into())
    }

    pub(crate) async fn write_file(
        self: &Arc<Self>,
        Descriptor { inode_number, handle_id }: Descriptor,
        offset: u64,
        data: &Bytes,
        origin: WriteOrigin,
    ) -> Result<Written> {
        let range = offset..offset.saturating_add(data.len() as u64);
        let (inode, mut write) =
            (self.get_inode(inode_number)?, Write { handle_id, range, origin });
        if data.is_empty() {
            return Ok(Written { inode, write });
        }
        inode.lock_state().start_write(&mut write);
        let _writeback_token = (origin == WriteOrigin::Writeback).then(|| self.commits.token());
        let result = self.write_draft(&inode, &write, data).await;
        match (result, origin) {
            (Ok(()), _) => {}
            (Err(errno), WriteOrigin::Writeback) => self.record_failed_writeback(&inode, errno),
            (Err(_), _) => _ = inode.lock_state().take_unreported_error(handle_id),
        }
        if origin == WriteOrigin::Writeback {
            inode.lock_state().finish_writeback(write.range.clone(), result);
            self.check_detachment();
        } else if write.is_cached() {
            self.finish_cached_write(&inode, &write.range, result.is_ok()).await?;
        } else {
            self.finish_direct_write(&inode, result.map_or(0, |()| write.range.end)).await;
        }
        result.map(|()| Written { inode, write })
    }

    /// Fails an append with `RWF_NOAPPEND`, as Linux does before 6.9. Its request lacks that flag, but has
    /// the caller's `offset` instead of the kernel's length.
    async fn check_append_offset(&self, inode: &Arc<Inode>, offset: u64) -> Result<()> {
        let build_task = |path| Task::CompareLength { path, length: offset };
        if !inode.lock_state().is_possible_end(offset)
            && !Box::pin(self.run_on_file(inode, None, build_task)).await
        {
            return Err(Errno::EOPNOTSUPP);
        }
        inode.lock_state().record_append_offset(offset);
        Ok(())
    }

    /// Follows a write of `range` whose caller was killed. The kernel has not raised its length for it.
    pub(crate) async fn report_interrupted_write(&self, inode: &Inode, range: Range<u64>) {
        inode.lock_state().record_missed_write(range);
        self.send_kernel_update(inode).await;
    }

    async fn write_draft(
        self: &Arc<Self>,
        inode: &Arc<Inode>,
        write: &Write,
        data: &Bytes,
    ) -> Result<()> {
        let caller = write.get_caller();
        if write.is_append() {
            self.check_append_offset(inode, write.range.start).await?;
        }
        // The pages of a refused writeback would not reach the recovery directory.
        if let Some(caller) = caller {
            self.record_write_under_locks(inode, caller.thread_id);
            self.validate_draft_locks(inode).await?;
        }
        if !write.is_append() {
            self.refresh_base(inode, write.range.end).await;
        }
        if write.must_commit() {
            Box::pin(self.wait_for_exited_processes_in_write(inode)).await?;
        }
        let select_bytes = |range: &Range<u64>| match write.is_append() {
            true => data.clone(),
            false => data.slice(locate_range(range, write.range.start)),
        };
        // The spool's stamp when no draft was left to commit. Another writer can take the free space
        // first, so only a failure with that stamp is final.
        let mut exhausted_stamp = None;
        let (mut locked, ranges, needs_space) = loop {
            let mut locked = inode.lock_content().await;
            if caller.is_some() {
                self.require_running()?;
            }
            let ranges = locked.lock_state().plan_write(write)?;
            let Some(last_range) = ranges.last() else { return Ok(()) };
            self.check_length(last_range.end)?;
            // No commit can make room before the end of that call.
            let ignores_limit = locked.lock_state().has_unfinished_append();
            let content = self.prepare_content(&mut locked);
            content.set_may_exceed_limit(ignores_limit);
            if content.get_spooled_bytes() == 0 {
                self.describe_provisionally(inode, content);
            }
            let write_ranges = || {
                ranges
                    .iter()
                    .try_for_each(|range| content.write_at(range.start, &select_bytes(range)))?;
                let is_exhausted = || content.has_overflow() || self.is_spool_exhausted();
                Ok((ignores_limit || write.get_append_caller().is_some()) && is_exhausted())
            };
            let result = self.session_threads.run_blocking_call(write_ranges).await;
            // A write that the disk refuses changes the stamp itself.
            let is_at_limit =
                result.as_ref().is_err_and(|it: &io::Error| it.raw_os_error().is_none());
            let stamp = Some(is_at_limit.then(|| self.spool_directory.get_charge_stamp()));
            match result {
                Ok(needs_space) => break (locked, ranges, needs_space),
                Err(cause)
                    if stamp != exhausted_stamp && !ignores_limit && is_out_of_space(&cause) =>
                {
                    drop(locked)
                }
                Err(cause) => {
                    let context = "cannot spool a write; see --spool-limit and --cache-dir";
                    return Err(self.fail_write(&mut locked, Error::from_io(context, cause)).await);
                }
            }
            let is_freed = self.free_spool_space(inode).await;
            exhausted_stamp = stamp.filter(|_| !is_freed);
        };
        let content = locked.content.as_mut().expect("the write was spooled");
        let new_writer = caller.filter(|&caller| inode.lock_state().is_new_writer(caller));
        let process_id = new_writer.and_then(|it| self.processes.find_process_id(it.thread_id));
        let (destination, spooled_bytes) = (ranges[0].clone(), content.get_spooled_bytes());
        let is_streamed =
            inode.lock_state().record_write(write, destination, process_id, spooled_bytes);
        if caller.is_some()
            && let Err(error) = self.check_quota(inode).await
        {
            return Err(self.fail_write(&mut locked, error).await);
        }
        for range in ranges.iter().filter(|_| is_streamed) {
            if let Err(error) = content.stream_write(range.start, &select_bytes(range)).await {
                return Err(self.fail_write(&mut locked, error).await);
            }
        }
        // Another call can have begun only if the caller was killed.
        if write.must_commit() && !locked.lock_state().has_unfinished_append() {
            return self.commit_draft(&mut locked, CommitCause::Requested).await;
        }
        drop(locked);
        if needs_space {
            Box::pin(self.commit_after_append_call(inode)).await;
        }
        Ok(())
    }

    /// A draft that lacks a write is never committed. That of an unlinked file stays usable.
    async fn fail_write(&self, locked: &mut LockedInode<'_>, error: Error) -> Errno {
        if locked.lock_state().is_unlinked() {
            return translate_error(error);
        }
        Box::pin(self.fail_draft(locked, error)).await
    }

    /// Commits the largest draft, and returns whether a write to `own_inode` may fit in the spool now.
    async fn free_spool_space(&self, own_inode: &Arc<Inode>) -> bool {
        let recovery = &self.spool_directory.recovery;
        if recovery.get_used_bytes() > recovery.measure_usage() {
            return true;
        }
        let get_spooled_bytes =
            |state: &InodeState| state.linked_draft().map_or(0, |draft| draft.spooled_bytes);
        let inodes = self.lock_inodes().list_inodes(|state| get_spooled_bytes(state) > 0);
        let largest = inodes.into_iter().max_by_key(|inode| get_spooled_bytes(&inode.lock_state()));
        let Some(inode) = largest else {
            self.wait_for_closed_unlinked_files().await;
            // The spool has the bytes of a write before its draft does, and after the end of its commit.
            let inodes = self.lock_inodes().list_changing_inodes();
            for inode in inodes {
                if get_spooled_bytes(&inode.lock_content().await.lock_state()) > 0 {
                    return true;
                }
            }
            return false;
        };
        // A write does not wait for its own call.
        let mut locked = match Arc::ptr_eq(&inode, own_inode) {
            true => inode.lock_content().await,
            false => self.lock_content_for_commit(&inode).await,
        };
        if Arc::ptr_eq(&inode, own_inode) && locked.lock_state().has_unfinished_append() {
            return true;
        }
        if get_spooled_bytes(&locked.lock_state()) > 0 {
            // The writers of that file report a failure.
            let _ = self.commit_draft_implicitly(&mut locked).await;
        }
        true
    }

    /// The kernel forgets an unlinked file, which frees its spool, only after its `close` has returned.
    async fn wait_for_closed_unlinked_files(&self) {
        self.session_threads.wait_for_earlier_requests().await;
        let is_closed = |it: &InodeState| {
            it.is_unlinked() && it.draft().is_some() && it.iter_handles().next().is_none()
        };
        let inodes = self.lock_inodes().list_inodes(is_closed);
        let inodes = Vec::from_iter(inodes.into_iter().map(|it| Arc::downgrade(&it)));
        let deadline = tokio::time::Instant::now() + FORGET_TIMEOUT;
        while inodes.iter().any(|it| it.strong_count() > 0)
            && tokio::time::Instant::now() < deadline
        {
            tokio::time::sleep(FORGET_POLL_INTERVAL).await;
        }
    }

    /// Changes the length to `compute_length` of the present one. Without a handle, as for
    /// `truncate` by path, no `close` will follow, so this commits. `thread_id` is 0 if unknown.
    pub(super) async fn resize_file(
        &self,
        inode: &Arc<Inode>,
        handle_id: Option<u64>,
        thread_id: u32,
        compute_length: impl FnOnce(u64) -> u64,
    ) -> Result<()> {
        let observed_length = inode.lock_state().get_observed_length();
        self.validate_draft_locks(inode).await?;
        // A change to the known length commits nothing, so that length must be current.
        let needs_refresh = {
            let state = inode.lock_state();
            let starts_draft = state.draft().is_none() && !state.is_unlinked();
            state.creation().is_none() && (handle_id.is_none() || starts_draft)
        };
        if needs_refresh {
            self.refresh_version(inode, &inode.get_path()).await?;
        }
        let mut locked = self.lock_reported_content(inode).await?;
        let present_length = locked.lock_state().get_length();
        let length = compute_length(present_length);
        let is_changed = locked.lock_state().plan_resize(handle_id, length, observed_length)?;
        self.check_length(length)?;
        if is_changed {
            let content = self.prepare_content(&mut locked);
            content.truncate(length)?;
            inode.lock_state().resize(length, content.get_spooled_bytes());
        }
        if handle_id.is_none() {
            self.commit_draft(&mut locked, CommitCause::Requested).await?;
        }
        if length < present_length {
            let progress = self.processes.measure_progress(thread_id);
            locked.lock_state().delay_padded_pages(progress);
        }
        Ok(())
    }

    /// Locks the content of `inode` at a time when the kernel knows its length.
    pub(super) async fn lock_reported_content<'a>(
        &self,
        inode: &'a Arc<Inode>,
    ) -> Result<LockedInode<'a>> {
        let mut deadline = None;
        loop {
            let locked = self.lock_content_for_commit(inode).await;
            if !locked.lock_state().has_unreported_bytes() {
                return Ok(locked);
            }
            drop(locked);
            let deadline = *deadline
                .get_or_insert_with(|| tokio::time::Instant::now() + RESIZE_UPDATE_TIMEOUT);
            let update = tokio::time::timeout_at(deadline, self.synchronize_kernel(inode));
            update.await.map_err(|_| Errno::ESTALE)?;
        }
    }

    /// Serves `fallocate`: extends the file to `min_length`, and reserves nothing.
    pub(crate) async fn extend_file(&self, descriptor: Descriptor, min_length: u64) -> Result<()> {
        let inode = self.get_inode(descriptor.inode_number)?;
        self.resize_file(&inode, Some(descriptor.handle_id), 0, |length| length.max(min_length))
            .await?;
        self.synchronize_kernel(&inode).await;
        inode.lock_state().record_kernel_length(min_length);
        Ok(())
    }

    /// Serves `copy_file_range` at the same `offset` of both files without a transfer, and returns
    /// the number of bytes. After `EOPNOTSUPP` the kernel copies them.
    pub(crate) async fn share_range(
        &self,
        source: Descriptor,
        destination: Descriptor,
        offset: u64,
        length: u64,
    ) -> Result<u64> {
        let source_inode = self.get_inode(source.inode_number)?;
        let file = self.validate_version(&source_inode).await?.ok_or(Errno::EOPNOTSUPP)?;
        self.validate_lock_for_read(&source_inode).await?;
        source_inode.lock_state().start_shared_copy(source.handle_id, file.entry().version)?;
        let (inode, handle_id) = (self.get_inode(destination.inode_number)?, destination.handle_id);
        self.validate_draft_locks(&inode).await?;
        let is_synchronous =
            inode.lock_state().find_handle(handle_id).is_some_and(|it| it.is_synchronous());
        if is_synchronous {
            Box::pin(self.wait_for_exited_processes_in_write(&inode)).await?;
        }
        let mut locked = self.lock_content_for_commit(&inode).await;
        locked.lock_state().check_edit(handle_id)?;
        let end = offset.saturating_add(length).min(file.entry().size);
        let is_extension = offset == locked.lock_state().get_length() && offset < end;
        let content = self.prepare_content(&mut locked);
        if !is_extension || !content.extend_base(&file, offset..end) {
            return Err(Errno::EOPNOTSUPP);
        }
        inode.lock_state().record_shared_copy(offset..end, content.get_spooled_bytes());
        if is_synchronous {
            self.commit_draft(&mut locked, CommitCause::Requested).await?;
        }
        drop(locked);
        self.synchronize_kernel(&inode).await;
        Ok(end - offset)
    }

    fn check_length(&self, length: u64) -> Result<()> {
        let max_length = self.client.parameters().chunk_size.get_chunk_offset(MAX_CHUNKS_PER_BLOB);
        if length > max_length { Err(Errno::EFBIG) } else { Ok(()) }
    }
}
