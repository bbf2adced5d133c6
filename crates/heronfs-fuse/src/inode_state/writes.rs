//! The calls that change the content, and so the draft.
//!
//! A cached write is in the kernel's pages before its request is sent. Those are wrong if the daemon
//! refuses it, appends it at another offset, or has served one of them again since the copy.

use std::ops::Range;

use fuser::Errno;
use rustix::fs::OFlags;

use super::handles::{Usage, View};
use super::{ALL_PAGES, AppendCaller, Caller, Draft, DraftKind, Handle, InodeState, Output};
use crate::errno::Result;
use crate::processes::ThreadProgress;
use crate::ranges::intersect_ranges;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum WriteOrigin {
    /// A system call. `flags` are the present ones of its descriptor, and its `RWF_SYNC`.
    Call { flags: OFlags, caller: Caller },
    /// The modified pages of a shared mapping.
    Writeback,
}

/// A request to write, without its bytes.
#[derive(Clone)]
pub(crate) struct Write {
    pub handle_id: u64,
    pub range: Range<u64>,
    pub origin: WriteOrigin,
}

impl Write {
    pub(crate) fn get_caller(&self) -> Option<Caller> {
        if let WriteOrigin::Call { caller, .. } = self.origin { Some(caller) } else { None }
    }

    fn has_flag(&self, flag: OFlags) -> bool {
        matches!(self.origin, WriteOrigin::Call { flags, .. } if flags.intersects(flag))
    }

    pub(crate) fn is_append(&self) -> bool {
        self.has_flag(OFlags::APPEND)
    }

    /// Returns whether it is a system call that has passed through the page cache.
    pub(crate) fn is_cached(&self) -> bool {
        self.get_caller().is_some_and(|caller| caller.lock_owner.is_none())
    }

    /// `O_SYNC` includes the bit of `O_DSYNC`.
    pub(crate) fn must_commit(&self) -> bool {
        self.has_flag(OFlags::SYNC)
    }

    /// Returns the caller of an append whose system call can send more requests before a commit.
    pub(crate) fn get_append_caller(&self) -> Option<AppendCaller> {
        let caller = self.get_caller().filter(|_| self.is_append() && !self.must_commit())?;
        Some(AppendCaller { thread_id: caller.thread_id, handle_id: self.handle_id })
    }
}

impl InodeState {
    /// Follows the arrival of `write`. It stays synchronous only with `FOPEN_DIRECT_IO`. Through any other
    /// handle an `fsync` follows the whole call, also with `O_DIRECT`.
    pub(crate) fn start_write(&mut self, write: &mut Write) {
        if let WriteOrigin::Call { flags, .. } = &mut write.origin
            && !self.find_handle(write.handle_id).is_some_and(Handle::is_direct)
        {
            flags.remove(OFlags::SYNC);
        }
        match write.origin {
            WriteOrigin::Call { .. } => self.append_call.record_request(write.get_append_caller()),
            WriteOrigin::Writeback => self.kernel_cache.writeback_count += 1,
        }
    }

    /// Returns the ranges of the content that `write` changes, under the lock of the content.
    pub(crate) fn plan_write(&mut self, write: &Write) -> Result<Vec<Range<u64>>> {
        let Write { handle_id, range, origin } = write.clone();
        let result = if origin == WriteOrigin::Writeback || write.is_append() {
            self.check_handle(handle_id)
        } else {
            self.check_edit(handle_id)
        };
        let content_range = intersect_ranges(&range, &(0..self.get_length()));
        if result.is_err() && write.is_cached() && !content_range.is_empty() {
            self.kernel_cache.refused_ranges.insert(content_range);
        }
        result?;
        if origin == WriteOrigin::Writeback {
            return Ok(self.plan_writeback(range));
        }
        let length = self.get_length();
        let destination = if write.is_append() {
            length..length.saturating_add(range.end - range.start)
        } else {
            self.record_usage(handle_id, Usage::Positioned);
            Some(range).filter(|range| !self.is_blind_write(range)).ok_or(Errno::ESTALE)?
        };
        Ok(Vec::from([destination]))
    }

    /// Returns the parts of `range` that no later change has replaced or removed. A mapping that has
    /// lost its version cannot keep its stores, nor one whose stores a refused write may have replaced, so it fails.
    fn plan_writeback(&mut self, range: Range<u64>) -> Vec<Range<u64>> {
        if self.kernel_cache.refused_ranges.overlaps(&range) {
            self.expose_draft();
            self.invalidate_views(false);
        }
        for handle in self.handles.values_mut().filter(|handle| handle.can_modify_pages()) {
            if handle.view >= View::Outdated && self.kernel_cache.has_stale_bytes(&range) {
                handle.error.get_or_insert(Errno::ESTALE);
            }
        }
        let end = range.end.min(self.get_length()).max(range.start);
        self.kernel_cache.list_current_ranges(range.start..end)
    }

    /// Returns whether [`Self::record_write`] needs the process of `caller`.
    pub(crate) fn is_new_writer(&self, caller: Caller) -> bool {
        self.writers.is_new(caller)
    }

    /// Follows the spooling of `write`, whose first planned range is `destination`. Returns whether its
    /// bytes can be uploaded at once. An append to an existing file follows whichever version is current.
    pub(crate) fn record_write(
        &mut self,
        write: &Write,
        destination: Range<u64>,
        process_id: Option<u32>,
        spooled_bytes: u64,
    ) -> bool {
        let (caller, mut length) = (write.get_caller(), self.get_length());
        if let Some(caller) = caller {
            self.writers.insert(caller, process_id);
            self.handles.entry(write.handle_id).and_modify(|handle| handle.has_written = true);
            // The kernel keeps this length if the caller is killed.
            self.kernel_cache.former_lengths.insert(length);
            length = length.max(destination.end);
            match (write.is_cached(), destination == write.range) {
                (true, true) => self.record_written_pages(&write.range, caller.thread_id),
                (true, false) => {
                    self.record_wrong_pages(&write.range);
                    self.record_external_change(destination);
                }
                (false, true) => self.record_direct_write(destination),
                (false, false) => self.record_external_change(destination),
            }
            if write.is_cached()
                && self.kernel_cache.has_served_bytes(&write.range)
                && self.has_readers()
            {
                self.expose_draft();
                self.lease_written_pages();
            }
            write.get_append_caller().inspect(|&caller| self.append_call.record_bytes(caller));
        } else {
            self.expose_draft();
        }
        let kind = if write.is_append() { DraftKind::Append } else { DraftKind::Edit };
        let draft = self.record_change(kind, length);
        draft.spooled_bytes = spooled_bytes;
        draft.has_anonymous_writes |= caller.is_none();
        draft.awaits_close |= caller.is_some();
        draft.writing_handle_ids.extend(caller.map(|_| write.handle_id));
        !self.is_unlinked() && (self.is_local() || !write.is_append())
    }

    /// Follows the result of a cached write of `range`. Returns the pages to drop before its reply.
    pub(crate) fn find_wrong_pages(
        &mut self,
        range: &Range<u64>,
        is_applied: bool,
    ) -> Option<Range<u64>> {
        if !is_applied {
            self.record_wrong_pages(range);
        }
        self.kernel_cache.unobserved_offset = None;
        if self.record_write_end(if is_applied { range.end } else { 0 }) {
            return Some(ALL_PAGES);
        }
        // An outdated mapping would show the written pages beside the version that it has seen.
        let is_wrong = self.must_withhold_pages() || self.kernel_cache.has_stale_bytes(range);
        Some(range.clone()).filter(|_| is_wrong && self.kernel_cache.has_served_bytes(range))
    }

    /// Follows that drop. If `has_locked_page`, the write has kept its last page, which so has its bytes.
    /// Returns whether the kernel's length must be raised now. The kernel does that at the end of the system
    /// call, and until then the writeback of a mapping would zero the new bytes of the old last page.
    pub(crate) fn finish_cached_write(&mut self, has_locked_page: bool) -> bool {
        self.kernel_cache.take_extended_bytes(has_locked_page)
    }

    /// Precedes the reply to a cached write, which can await no update of the kernel.
    pub(crate) fn schedule_kernel_update(&mut self) {
        self.outputs
            .extend(self.kernel_cache.has_pending_update().then_some(Output::SendKernelUpdate));
    }

    /// Precedes the reply to the writeback of `range`. After an error, the kernel keeps the lost stores.
    pub(crate) fn finish_writeback(&mut self, range: Range<u64>, result: Result<()>) {
        self.kernel_cache.writeback_count -= 1;
        self.kernel_cache.answered_writeback_count += 1;
        if let Err(errno) = result {
            self.record_lost_stores(errno);
            self.record_external_change(range);
            self.expose_draft();
            self.invalidate_views(false);
        }
    }

    /// Accompanies the successful reply to `write`.
    pub(crate) fn record_write_reply(&mut self, write: &Write) {
        if write.origin != WriteOrigin::Writeback {
            if write.is_append() || write.range.end == self.get_length() {
                self.record_ordered_length(write.range.end);
            }
            self.record_kernel_length(write.range.end);
        }
    }

    /// Returns the length that a caller can know.
    pub(crate) fn get_observed_length(&self) -> u64 {
        self.get_reported_length().min(self.kernel_cache.unobserved_offset.unwrap_or(u64::MAX))
    }

    /// Returns whether a resize to `length` changes the draft. `observed_length` is from its arrival.
    pub(crate) fn plan_resize(
        &self,
        handle_id: Option<u64>,
        length: u64,
        observed_length: u64,
    ) -> Result<bool> {
        if let Some(handle_id) = handle_id {
            // The caller cannot know of these appends. After a failed direct write, it is the kernel.
            if (observed_length..self.get_length()).contains(&length) {
                return Err(Errno::ESTALE);
            }
            self.check_edit(handle_id)?;
        }
        Ok(length != self.get_length() || self.draft.is_some())
    }

    /// Follows the truncation of the spool to `length`.
    pub(crate) fn resize(&mut self, length: u64, spooled_bytes: u64) {
        self.record_resize(length);
        self.record_anonymous_edit(length, spooled_bytes);
        self.record_ordered_length(length);
    }

    /// Follows the extension of the content by `range` of another file.
    pub(crate) fn record_shared_copy(&mut self, range: Range<u64>, spooled_bytes: u64) {
        self.record_direct_write(range.clone());
        self.record_anonymous_edit(range.end, spooled_bytes);
    }

    fn record_anonymous_edit(&mut self, length: u64, spooled_bytes: u64) {
        let draft = self.record_change(DraftKind::Edit, length);
        (draft.has_anonymous_writes, draft.awaits_close) = (true, true);
        draft.spooled_bytes = spooled_bytes;
    }

    /// Records a change of `kind` that leaves `length` bytes, and starts a draft if necessary.
    pub(super) fn record_change(&mut self, kind: DraftKind, length: u64) -> &mut Draft {
        self.advance_change_time();
        let draft =
            self.draft.get_or_insert_with(|| Draft { started_at: self.now, ..Draft::default() });
        (draft.kind, draft.length) = (draft.kind.max(kind), length);
        if kind != DraftKind::Append {
            draft.has_positioned_writes = kind == DraftKind::Edit;
        }
        (draft.modified, draft.changed_at, draft.is_time_set) =
            (self.times.wall_time, self.now, false);
        draft
    }

    /// Follows an unmount that may have aborted writebacks.
    pub(crate) fn record_lost_writebacks(&mut self) {
        self.draft.iter_mut().for_each(|draft| draft.may_lack_stores = true);
    }

    /// Follows a check that has found room for `byte_count` spooled bytes in the volume's quota.
    pub(crate) fn admit_bytes(&mut self, byte_count: u64) {
        self.draft.iter_mut().for_each(|draft| draft.admitted_bytes = byte_count);
    }

    /// Precedes the reply to a truncation by the thread of `progress`, whose own handle others can share.
    pub(crate) fn delay_padded_pages(&mut self, progress: ThreadProgress) {
        if self.has_readers() {
            self.kernel_cache.truncation = Some(super::Truncation::new(self.now, progress));
        }
    }

    /// Returns the threads that may have changed the file. 0 is an unknown one.
    pub(crate) fn list_possible_writers(&self, has_anonymous_writes: bool) -> Vec<u32> {
        let mut thread_ids = Vec::from_iter(self.writers.iter_process_ids());
        if self.draft.as_ref().is_none_or(|it| !it.has_writes()) || has_anonymous_writes {
            let handles = self.handles.values().filter(|handle| handle.is_writer());
            thread_ids.extend(handles.map(|handle| handle.opener_id));
        }
        thread_ids
    }

    /// Returns whether `handle_id` can write, and the inode was written while it had a writer.
    pub(crate) fn has_writes_through(&self, handle_id: u64) -> bool {
        self.handles.get(&handle_id).is_some_and(|handle| handle.is_writer())
            && (self.draft.as_ref().is_some_and(Draft::has_writes)
                || self.writers.iter_process_ids().next().is_some())
    }
}
