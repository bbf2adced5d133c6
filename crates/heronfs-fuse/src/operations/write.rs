//! The calls that change the content of a file, and so its draft.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use fuser::Errno;
use heronfs_client::Error;
use heronfs_proto::MAX_CHUNKS_PER_BLOB;
use rustix::fs::OFlags;

use super::{Descriptor, FileSystem};
use crate::appends::AppendCaller;
use crate::draft::{DraftKind, WriteOrigin};
use crate::draft_content::DraftContent;
use crate::errno::{Result, is_out_of_space, translate_error};
use crate::inode::{Inode, InodeState, LockedInode};
use crate::open_inodes::may_have_direct_descriptor;
use crate::ranges::locate_range;
use crate::replies::Written;
use crate::watchdog::Task;

/// A truncation suspends writeback, so it waits only this long for the kernel to drop a page.
const RESIZE_UPDATE_TIMEOUT: Duration = Duration::from_secs(2);

impl FileSystem {
    /// Returns the content of the inode's draft, which the caller starts if `state` has none.
    pub(super) fn prepare_content<'a>(
        &self,
        locked: &'a mut LockedInode<'_>,
        state: &InodeState,
    ) -> &'a mut DraftContent {
        let inode = locked.inode;
        locked.content.take_if(|_| state.draft.is_none());
        locked.content.get_or_insert_with(|| self.create_content(inode, state.entry.clone()).into())
    }

    pub(crate) async fn write_file(
        self: &Arc<Self>,
        Descriptor { inode_number, handle_id }: Descriptor,
        offset: u64,
        data: &[u8],
        origin: WriteOrigin,
    ) -> Result<Written> {
        let (inode, range) =
            (self.get_inode(inode_number)?, offset..offset.saturating_add(data.len() as u64));
        let write = self.write_draft(&inode, handle_id, offset, data, origin);
        match origin {
            _ if data.is_empty() => {}
            WriteOrigin::Writeback => {
                inode.lock_state().kernel_cache.writeback_count += 1;
                let result = write.await;
                inode.lock_state().kernel_cache.finish_writeback(result.err());
                self.check_detachment();
                result?;
            }
            WriteOrigin::Call { caller, .. } => {
                let result = write.await;
                if caller.lock_owner.is_none() {
                    self.finish_cached_write(&inode, &range, result.is_ok()).await?;
                } else {
                    self.synchronize_kernel(&inode).await;
                    self.drop_overtaken_pages(&inode, result.map_or(0, |()| range.end)).await;
                }
                result?;
            }
        }
        Ok(Written { inode: inode.clone(), range, origin })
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
        handle_id: u64,
        offset: u64,
        data: &[u8],
        origin: WriteOrigin,
    ) -> Result<()> {
        let (flags, caller) = match origin {
            WriteOrigin::Call { flags, caller } => (flags, Some(caller)),
            WriteOrigin::Writeback => (OFlags::empty(), None),
        };
        let (is_call, is_append) = (caller.is_some(), flags.contains(OFlags::APPEND));
        let cached_caller = caller.filter(|caller| caller.lock_owner.is_none());
        let requested = offset..offset.saturating_add(data.len() as u64);
        // Only a synchronous write through the page cache is followed by an `fsync`. `O_SYNC` includes
        // the bit of `O_DSYNC`.
        let must_commit = flags.intersects(OFlags::SYNC) && cached_caller.is_none();
        let append_caller = (caller.filter(|_| is_append && !must_commit))
            .map(|caller| AppendCaller { thread_id: caller.thread_id, handle_id });
        if is_call {
            inode.lock_state().append_call.record_request(append_caller);
        }
        if is_append {
            self.check_append_offset(inode, offset).await?;
        }
        // The pages of a refused writeback would not reach the recovery directory.
        if let Some(caller) = caller {
            self.record_write_under_locks(inode, caller.thread_id);
            self.validate_draft_locks(inode).await?;
        }
        if !is_append {
            self.refresh_base(inode, requested.end).await;
        }
        if must_commit {
            Box::pin(self.wait_for_exited_processes_in_write(inode)).await;
        }
        let mut can_free_spool = true;
        let (mut locked, pieces, needs_space) = loop {
            let mut locked = inode.lock_content().await;
            // No commit can make room before the end of that call.
            let ignores_limit = locked.lock_state().has_unfinished_append();
            let (content, pieces) = {
                let mut state = locked.lock_state();
                match caller.filter(|_| !is_append) {
                    Some(_) => state.get_editing_handle(handle_id)?.has_accessed = true,
                    None => _ = state.get_handle(handle_id)?,
                }
                let pieces = match origin {
                    WriteOrigin::Writeback => select_current_pieces(&mut state, &requested, data),
                    _ if is_append => vec![(state.get_length(), data)],
                    _ if state.is_blind_write(&requested) => return Err(Errno::ESTALE),
                    _ => vec![(offset, data)],
                };
                let Some(&(last_offset, last_data)) = pieces.last() else { return Ok(()) };
                self.check_length(last_offset.saturating_add(last_data.len() as u64))?;
                (self.prepare_content(&mut locked, &state), pieces)
            };
            content.set_may_exceed_limit(ignores_limit);
            let write_pieces = || {
                pieces.iter().try_for_each(|&(offset, data)| content.write_at(offset, data))?;
                Ok(append_caller.is_some() && self.is_spool_exhausted())
            };
            match self.session_threads.run_blocking_call(write_pieces).await {
                Ok(needs_space) => break (locked, pieces, needs_space),
                Err(cause) if can_free_spool && is_out_of_space(&cause) => drop(locked),
                Err(cause) => {
                    let context = "cannot spool a write; see --spool-limit and --cache-dir";
                    return Err(self.fail_write(&mut locked, Error::from_io(context, cause)).await);
                }
            }
            can_free_spool = self.free_spool_space(inode, ignores_limit).await;
        };
        let content = locked.content.as_mut().expect("the write was spooled");
        let is_streamed = {
            let mut state = inode.lock_state();
            caller.inspect(|&caller| state.writers.insert(caller));
            let mut length = state.get_length();
            if is_call {
                let range = pieces[0].0..pieces[0].0 + data.len() as u64;
                // The kernel keeps this length if the caller is killed.
                state.kernel_cache.former_lengths.insert_length(length);
                length = length.max(range.end);
                match cached_caller {
                    Some(caller) => self.record_cached_write(
                        inode,
                        &mut state,
                        &requested,
                        range,
                        caller.thread_id,
                    ),
                    None if range == requested => state.record_direct_write(range),
                    None => state.record_external_change(range),
                }
                append_caller.inspect(|&caller| state.append_call.record_bytes(caller));
            }
            let kind = if is_append { DraftKind::Append } else { DraftKind::Edit };
            let draft = state.record_change(kind, length);
            (draft.has_writes, draft.spooled_bytes) = (true, content.get_spooled_bytes());
            draft.has_anonymous_writes |= caller.is_none();
            draft.awaits_close |= is_call;
            // An append to an existing file uploads its bytes behind whichever version is current.
            !state.is_unlinked && (state.is_local() || !is_append)
        };
        if is_call && let Err(error) = self.check_quota(inode).await {
            return Err(self.fail_write(&mut locked, error).await);
        }
        for (offset, data) in pieces.into_iter().filter(|_| is_streamed) {
            if let Err(error) = content.stream_write(offset, data).await {
                return Err(self.fail_write(&mut locked, error).await);
            }
        }
        // Another call can have begun only if the caller was killed.
        if must_commit && !locked.lock_state().has_unfinished_append() {
            return self.commit_draft(&mut locked).await;
        }
        drop(locked);
        if needs_space {
            Box::pin(self.commit_after_append_call(inode)).await;
        }
        Ok(())
    }

    /// A draft that lacks a write is never committed. That of an unlinked file stays usable.
    async fn fail_write(&self, locked: &mut LockedInode<'_>, error: Error) -> Errno {
        if locked.lock_state().is_unlinked {
            return translate_error(error);
        }
        Box::pin(self.fail_draft(locked, error)).await
    }

    /// Commits the largest draft, and returns whether a write to `own_inode` may fit in the spool now.
    async fn free_spool_space(&self, own_inode: &Arc<Inode>, has_ignored_limit: bool) -> bool {
        let recovery = &self.spool_directory.recovery;
        if recovery.get_used_bytes() > recovery.measure_usage() {
            return true;
        }
        let get_spooled_bytes =
            |state: &InodeState| state.draft.as_ref().map_or(0, |draft| draft.spooled_bytes);
        let inodes = self
            .lock_inodes()
            .list_inodes(|state| !state.is_unlinked && get_spooled_bytes(state) > 0);
        let largest = inodes.into_iter().max_by_key(|inode| get_spooled_bytes(&inode.lock_state()));
        let Some(inode) = largest else { return false };
        // A write waits neither for its own call, nor for one that may be waiting for it.
        let mut locked = match Arc::ptr_eq(&inode, own_inode) || has_ignored_limit {
            true => inode.lock_content().await,
            false => self.lock_content_for_commit(&inode).await,
        };
        if has_ignored_limit {
            // The disk is full, and nothing else can free it.
            locked.lock_state().append_call.allow_split();
        } else if Arc::ptr_eq(&inode, own_inode) && locked.lock_state().has_unfinished_append() {
            return true;
        }
        if get_spooled_bytes(&locked.lock_state()) > 0 {
            // The writers of that file report a failure.
            let _ = self.commit_draft_implicitly(&mut locked).await;
        }
        true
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
        let observed_length = {
            let state = inode.lock_state();
            state.get_reported_length().min(state.unobserved_offset.unwrap_or(u64::MAX))
        };
        self.validate_draft_locks(inode).await?;
        // A change to the known length commits nothing, so that length must be current.
        let needs_refresh = {
            let state = inode.lock_state();
            let starts_draft = state.draft.is_none() && !state.is_unlinked;
            state.creation.is_none() && (handle_id.is_none() || starts_draft)
        };
        if needs_refresh {
            self.refresh_version(inode, &inode.get_path()).await?;
        }
        let mut locked = self.lock_reported_content(inode).await?;
        let present_length = locked.lock_state().get_length();
        let length = compute_length(present_length);
        // After a failed direct write, the kernel truncates the file to the length that it knows.
        if let Some(handle_id) = handle_id
            && (observed_length..present_length).contains(&length)
            && may_write_directly(inode, handle_id, thread_id).await
        {
            return Err(Errno::ESTALE);
        }
        let is_shortened = {
            let mut state = locked.lock_state();
            handle_id.map(|handle_id| state.get_editing_handle(handle_id)).transpose()?;
            self.check_length(length)?;
            let is_shortened = length < state.get_length();
            if length != state.get_length() || state.draft.is_some() {
                let content = self.prepare_content(&mut locked, &state);
                content.truncate(length)?;
                state.record_resize(length);
                record_anonymous_edit(&mut state, content, length);
                state.record_ordered_length(length);
            }
            is_shortened
        };
        if handle_id.is_none() {
            self.commit_draft(&mut locked).await?;
        }
        if is_shortened {
            locked.lock_state().delay_padded_pages(thread_id);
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
        {
            let mut state = source_inode.lock_state();
            state.get_reading_handle(source.handle_id)?.has_accessed = true;
            if state.draft.is_some() || state.entry.version != file.entry().version {
                return Err(Errno::EOPNOTSUPP);
            }
        }
        let inode = self.get_inode(destination.inode_number)?;
        self.validate_draft_locks(&inode).await?;
        if inode.lock_state().get_handle(destination.handle_id)?.is_synchronous {
            Box::pin(self.wait_for_exited_processes_in_write(&inode)).await;
        }
        let mut locked = self.lock_content_for_commit(&inode).await;
        let end = offset.saturating_add(length).min(file.entry().size);
        let is_synchronous = {
            let mut state = locked.lock_state();
            let is_synchronous = state.get_editing_handle(destination.handle_id)?.is_synchronous;
            let content = self.prepare_content(&mut locked, &state);
            if offset != state.get_length()
                || offset >= end
                || !content.extend_base(&file, offset..end)
            {
                return Err(Errno::EOPNOTSUPP);
            }
            state.record_direct_write(offset..end);
            record_anonymous_edit(&mut state, content, end);
            is_synchronous
        };
        if is_synchronous {
            self.commit_draft(&mut locked).await?;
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

/// Returns whether a write by `thread_id` through `handle_id` can bypass the page cache. It can fail in
/// the kernel, without a request, and `fcntl` can set `O_DIRECT` at any time.
async fn may_write_directly(inode: &Inode, handle_id: u64, thread_id: u32) -> bool {
    inode.lock_state().handles.get(&handle_id).is_none_or(|handle| handle.is_direct)
        || may_have_direct_descriptor(thread_id, inode.number).await
}

/// Returns the parts of `data`, a writeback of `range`, that no later change has replaced or removed,
/// with their offsets. A mapping that has lost its version cannot keep its stores, so it fails.
fn select_current_pieces<'a>(
    state: &mut InodeState,
    range: &Range<u64>,
    data: &'a [u8],
) -> Vec<(u64, &'a [u8])> {
    if state.kernel_cache.has_stale_bytes(range) {
        let mappable = state.handles.values_mut().filter(|it| it.is_readable && it.is_writer);
        for handle in mappable.filter(|handle| handle.is_stale || handle.is_outdated) {
            handle.commit_error.get_or_insert(Errno::ESTALE);
        }
    }
    let end = range.end.min(state.get_length()).max(range.start);
    let current_ranges = state.kernel_cache.list_current_ranges(range.start..end).into_iter();
    current_ranges.map(|it| (it.start, &data[locate_range(&it, range.start)])).collect()
}

fn record_anonymous_edit(state: &mut InodeState, content: &DraftContent, length: u64) {
    let draft = state.record_change(DraftKind::Edit, length);
    (draft.has_writes, draft.has_anonymous_writes, draft.awaits_close) = (true, true, true);
    draft.spooled_bytes = content.get_spooled_bytes();
}
