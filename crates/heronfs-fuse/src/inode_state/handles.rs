//! Open file descriptions: what each may have seen, and what a file lock does to it.

use std::ops::Range;
use std::time::Duration;

use fuser::{Errno, FopenFlags};
use heronfs_client::{DirectoryReservation, Entry, File, LEASE_DURATION, LockMode, VersionId};
use heronfs_proto::BootTime;
use rustix::fs::OFlags;

use super::{Caller, DraftKind, InodeState, Link, Output, Readership};
use crate::errno::Result;
use crate::lock_table::Lock;
use crate::processes::{HandleFilter, Opener, ThreadProgress, WriterProcess};

/// SQLite locks only these bytes of a database.
const SQLITE_LOCK_BYTES: Range<u64> = 0x4000_0000..0x4000_0200;
/// A `read` of cached pages ends within this time.
const MAX_READ_DURATION: Duration = Duration::from_millis(500);

/// One open file description, which its duplicates and mappings share.
pub(crate) struct Handle {
    /// The thread that called `open`, or 0 outside the daemon's PID namespace.
    pub opener_id: u32,
    /// The process of that thread, or 0 if it is unknown.
    pub process_id: u32,
    /// That process, if it is known and the handle can write.
    pub writer: Option<WriterProcess>,
    /// Present if it permits a writable shared mapping, which can outlast the descriptors.
    pub mapping_opener: Option<Opener>,
    /// Those of the `open`, with `O_CREAT` only if it has created the file.
    flags: OFlags,
    pub(super) view: View,
    pub(super) usage: Usage,
    pub(super) lock_use: LockUse,
    /// The error of a commit that may have included its writes, or of the loss of its lock.
    pub(super) error: Option<Errno>,
    /// Changes through it are not saved, and no call has reported that.
    pub(super) has_unreported_error: bool,
    /// A system call has written through it.
    pub(super) has_written: bool,
    /// Its process has closed one descriptor before any write. A shell does that in a redirection, which
    /// it ends with `dup2`, and Linux discards the error of that flush.
    is_redirected: bool,
    /// The oldest version that its process can have seen, until its first lock request.
    observed_version: Option<ObservedVersion>,
    /// The version's file with a read-ahead of its own.
    pub(super) reader: Option<File>,
    /// The file of its last read: `reader`, or that of a handle whose run it has joined.
    pub(super) last_reader: Option<File>,
    /// The range and the time of its last read that has failed with `EIO`.
    pub(super) failed_read: Option<(Range<u64>, BootTime)>,
}

/// How the bytes that a handle may have returned relate to the content.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum View {
    Current,
    /// Only the present draft has some of them.
    Draft,
    /// A lock has moved the inode to other bytes. Its reads and edits fail until it gets a lock too.
    Outdated,
    /// They were moved or discarded, so its reads and edits fail.
    Stale,
}

/// The accesses of a handle that have sent a request. That of a cached page by a mapping or `sendfile` sends none.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Usage {
    None,
    /// A write at an offset, or a copy from it.
    Positioned,
    /// The load of a page without a `read`.
    Paged,
    /// One `read`, which has begun at this time.
    OneRead(BootTime),
    Reads,
}

/// The furthest that any lock request of a handle has come. A change under its lock resets this.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum LockUse {
    None,
    Requested,
    Granted,
}

/// A version that a process can have seen without a lock.
#[derive(Clone, Copy)]
pub(crate) struct ObservedVersion {
    version: VersionId,
    is_empty: bool,
}

impl From<&Entry> for ObservedVersion {
    fn from(entry: &Entry) -> Self {
        Self { version: entry.version, is_empty: entry.size == 0 }
    }
}

impl ObservedVersion {
    /// Returns whether `change`, from [`InodeState::get_remote_change`], has changed the content since.
    pub(crate) fn precedes(self, change: Self) -> bool {
        change.version > self.version && !(self.is_empty && change.is_empty)
    }
}

/// Returns whether an `open` with `flags` can write, or creates or truncates the file.
pub(crate) fn is_writing(flags: OFlags) -> bool {
    flags.intersects(OFlags::WRONLY | OFlags::RDWR | OFlags::TRUNC | OFlags::CREATE)
}

impl Handle {
    pub(crate) fn new(
        flags: OFlags,
        opener_id: u32,
        process_id: u32,
        observed_version: Option<ObservedVersion>,
    ) -> Self {
        let (view, usage, lock_use) = (View::Current, Usage::None, LockUse::None);
        let (error, reader, failed_read) = (None, None, None);
        Self {
            opener_id,
            process_id,
            writer: None,
            mapping_opener: None,
            has_unreported_error: false,
            has_written: false,
            is_redirected: false,
            flags,
            view,
            usage,
            lock_use,
            error,
            observed_version,
            reader,
            last_reader: None,
            failed_read,
        }
    }

    pub(crate) fn has_unreported_error(&self) -> bool {
        self.has_unreported_error
    }

    pub(crate) fn is_readable(&self) -> bool {
        !self.flags.contains(OFlags::WRONLY)
    }

    pub(crate) fn is_writer(&self) -> bool {
        is_writing(self.flags)
    }

    /// Returns whether it permits a writable shared mapping.
    pub(crate) fn can_modify_pages(&self) -> bool {
        self.is_readable() && self.is_writer()
    }

    /// Returns whether it was opened with `O_SYNC` or `O_DSYNC`.
    pub(crate) fn is_synchronous(&self) -> bool {
        self.flags.intersects(OFlags::SYNC)
    }

    /// Returns whether it has `FOPEN_DIRECT_IO`. The page cache would split an append at a page boundary. A
    /// synchronous one needs it, because only there an `fsync` shows the end of the system call.
    pub(super) fn is_direct(&self) -> bool {
        self.flags.contains(OFlags::WRONLY | OFlags::APPEND) && !self.is_synchronous()
    }

    /// Returns the time of its only `read`, if it has requested no lock and has the flags of SQLite's `open`,
    /// which has `O_NOFOLLOW` since version 3.31.
    pub(super) fn find_only_read(&self) -> Option<BootTime> {
        let Usage::OneRead(time) = self.usage else { return None };
        let has_flags = self.flags & (OFlags::NOFOLLOW | OFlags::NONBLOCK) == OFlags::NOFOLLOW;
        (has_flags && self.lock_use == LockUse::None).then_some(time)
    }

    pub(super) fn refuses_reads(&self) -> bool {
        self.view >= View::Outdated || self.error.is_some()
    }

    /// An `fcntl` lock counts for all handles that its process has opened.
    fn is_covered(&self, handle_id: u64, lock: &Lock) -> bool {
        handle_id == lock.handle_id
            || (lock.holder.is_record()
                && lock.process_id != 0
                && lock.process_id == self.process_id)
    }
}

impl InodeState {
    /// Fails if the first commit of a new file has failed since the lookup of an `open` with `flags`.
    pub(crate) fn check_open(&self, flags: OFlags) -> Result<()> {
        let is_lost = self.creation.is_some() && self.draft.is_none();
        if is_lost && !flags.contains(OFlags::CREATE) { Err(Errno::ESTALE) } else { Ok(()) }
    }

    fn truncate_at_open(
        &mut self,
        handle_id: u64,
        flags: OFlags,
        (opener, progress): (Opener, ThreadProgress),
    ) {
        self.delay_padded_pages(progress);
        self.record_resize(0);
        if self.has_writers() {
            self.kernel_cache.truncated_at = Some(self.now);
        }
        let is_truncating = flags.contains(OFlags::TRUNC);
        let kind = if is_truncating { DraftKind::Replacement } else { DraftKind::Append };
        let draft = self.record_change(kind, 0);
        draft.spooled_bytes = 0;
        draft.openers.insert(handle_id, opener);
    }

    pub(crate) fn reserve_directory(&mut self, reservation: Option<DirectoryReservation>) {
        if let Some(draft) = &mut self.draft {
            draft.directory_reservation = reservation;
        }
    }

    /// Returns the flags of the reply. `opener` is present if the `open` creates or truncates the file, and
    /// `has_record_locks` says whether that has an `fcntl` lock.
    pub(crate) fn open_handle(
        &mut self,
        handle_id: u64,
        mut handle: Handle,
        opener: Option<(Opener, ThreadProgress)>,
        has_record_locks: bool,
    ) -> FopenFlags {
        if let Some(opener) = opener {
            self.truncate_at_open(handle_id, handle.flags, opener);
        }
        let mut flags = FopenFlags::FOPEN_KEEP_CACHE;
        flags.set(FopenFlags::FOPEN_DIRECT_IO, handle.is_direct());
        // Only a flush tells which process closes a descriptor, and so loses its POSIX locks.
        flags.set(FopenFlags::FOPEN_NOFLUSH, !handle.is_writer() && !has_record_locks);
        let is_readable = handle.is_readable();
        if is_readable && self.has_draft_in_pages() {
            handle.view = View::Draft;
        }
        self.handles.insert(handle_id, handle);
        if is_readable {
            self.readership = self.readership.max(Readership::Any);
            if self.pages.served_bytes > 0 {
                self.extend_page_lease(self.validated_at + LEASE_DURATION);
            }
        }
        flags
    }

    /// Follows the last `close` and the last `munmap` of `handle_id`.
    pub(crate) fn release_handle(&mut self, handle_id: u64) -> Option<Handle> {
        let handle = self.handles.remove(&handle_id);
        if let Some(draft) = &mut self.draft {
            if let Some(handle) =
                handle.as_ref().filter(|it| draft.may_have_changes_of(handle_id, it))
            {
                draft.released_writers.get_or_insert_default().extend(handle.writer);
            }
            draft.openers.remove(&handle_id);
            draft.writing_handle_ids.remove(&handle_id);
        }
        if !self.has_writers() {
            self.writers = Default::default();
        }
        // The pages stay for the next open.
        if !self.has_readers() && std::mem::take(&mut self.pages.deadline) != BootTime::ZERO {
            self.outputs.push(Output::CancelDeadline);
        }
        self.file.take_if(|_| self.handles.is_empty());
        handle
    }

    /// Follows a `close` of `handle_id` by `caller`, of the process `process_id`. Returns whether the
    /// error that it returns, if any, counts as reported, and `None` if it is left to another `close`.
    pub(crate) fn record_close(
        &mut self,
        handle_id: u64,
        caller: Caller,
        process_id: Option<u32>,
    ) -> Option<bool> {
        let handle = self.handles.get_mut(&handle_id)?;
        let (is_opener, is_redirected) =
            (process_id == Some(handle.process_id), handle.is_redirected);
        handle.is_redirected |= is_opener && !handle.has_written;
        let is_writer = is_opener || self.writers.contains(caller, process_id);
        (is_redirected || is_writer).then_some(!is_redirected)
    }

    /// Precedes the failure of the draft. Returns the writers that have no handle left to report it, if any.
    pub(crate) fn record_unreported_error(&mut self) -> Option<Vec<WriterProcess>> {
        let draft = self.draft.as_ref()?;
        for (&handle_id, handle) in &mut self.handles {
            handle.has_unreported_error |= draft.may_have_changes_of(handle_id, handle);
        }
        draft.released_writers.as_ref().map(|writers| writers.iter().copied().collect())
    }

    /// Follows the loss of a writeback, which can have the stores of any mapping.
    pub(crate) fn record_unreported_stores(&mut self) {
        for handle in self.handles.values_mut().filter(|handle| handle.can_modify_pages()) {
            handle.has_unreported_error = true;
        }
    }

    /// Returns whether `handle_id` had an error that no call has reported. The caller reports it.
    pub(crate) fn take_unreported_error(&mut self, handle_id: u64) -> bool {
        let handle = self.handles.get_mut(&handle_id);
        handle.is_some_and(|handle| std::mem::take(&mut handle.has_unreported_error))
    }

    /// Returns whether a writer may be a shell, which sees no error when it ends its redirection.
    pub(crate) fn has_redirected_writer(&self) -> bool {
        self.handles.values().any(|handle| handle.is_writer() && handle.is_redirected)
    }

    /// Returns the known processes that can write to the inode or may have changed its draft.
    pub(crate) fn list_writer_processes(&self) -> Vec<WriterProcess> {
        let mut writers =
            self.draft.as_ref().and_then(|it| it.released_writers.clone()).unwrap_or_default();
        writers.extend(self.handles.values().filter_map(|handle| handle.writer));
        writers.into_iter().collect()
    }

    pub(crate) fn find_handle(&self, handle_id: u64) -> Option<&Handle> {
        self.handles.get(&handle_id)
    }

    pub(crate) fn iter_handles(&self) -> impl Iterator<Item = (u64, &Handle)> {
        self.handles.iter().map(|(&handle_id, handle)| (handle_id, handle))
    }

    /// Fails with the error of a commit that `handle_id` must report.
    pub(crate) fn check_handle(&self, handle_id: u64) -> Result<()> {
        self.handles.get(&handle_id).ok_or(Errno::EBADF)?.error.map_or(Ok(()), Err)
    }

    /// Precedes a change through `handle_id` that depends on the version.
    pub(crate) fn check_edit(&self, handle_id: u64) -> Result<()> {
        self.check_handle(handle_id)?;
        if self.handles[&handle_id].refuses_reads() { Err(Errno::ESTALE) } else { Ok(()) }
    }

    /// Precedes a read through `handle_id`. SQLite would report `EIO` as a corrupt database.
    pub(super) fn get_reading_handle(&mut self, handle_id: u64) -> Result<&mut Handle> {
        let result = self.check_edit(handle_id);
        result.map_err(|errno| if errno == Errno::EIO { Errno::ESTALE } else { errno })?;
        self.handles.get_mut(&handle_id).ok_or(Errno::EBADF)
    }

    pub(super) fn record_usage(&mut self, handle_id: u64, usage: Usage) {
        self.handles.entry(handle_id).and_modify(|handle| handle.usage = handle.usage.max(usage));
    }

    pub(crate) fn build_handle_filter(&self, handle_id: u64) -> HandleFilter {
        let get_flags = |handle: &Handle| handle.flags & (OFlags::ACCMODE | OFlags::APPEND);
        let flags = self.handles.get(&handle_id).map(get_flags);
        let others =
            self.iter_handles().filter(|&(id, it)| id != handle_id && Some(get_flags(it)) == flags);
        let other_opener_ids = others.map(|(_, it)| it.process_id).collect();
        let compares_append_flag =
            self.handles.values().any(|it| Some(get_flags(it) ^ OFlags::APPEND) == flags);
        HandleFilter { flags, compares_append_flag, other_opener_ids }
    }

    pub(crate) fn has_readers(&self) -> bool {
        self.handles.values().any(Handle::is_readable)
    }

    pub(crate) fn has_had_reader(&self) -> bool {
        self.readership > Readership::None
    }

    pub(crate) fn has_writers(&self) -> bool {
        self.handles.values().any(|handle| handle.is_writer() && handle.error.is_none())
    }

    /// Follows a change by which a cached page has bytes of the draft. Every readable handle can reach it.
    pub(super) fn expose_draft(&mut self) {
        for handle in self.handles.values_mut().filter(|handle| handle.is_readable()) {
            handle.view = handle.view.max(View::Draft);
        }
    }

    /// Follows the loss of the draft's bytes at their offsets, or of every byte if `is_total`.
    pub(super) fn invalidate_views(&mut self, is_total: bool) {
        for handle in self.handles.values_mut().filter(|it| is_total || it.view == View::Draft) {
            handle.view = View::Stale;
        }
        self.outputs.push(Output::DropPages);
    }

    /// Precedes the move to other bytes. `locks` are those on the file.
    pub(super) fn mark_handles_outdated(&mut self, locks: &[Lock]) {
        let has_pages = self.pages.served_bytes > 0;
        for handle in self.handles.values_mut() {
            if handle.usage > Usage::None || (has_pages && handle.is_readable()) {
                handle.view = handle.view.max(View::Outdated);
            }
        }
        // A handle that has a lock will not ask for one before its next access.
        locks.iter().for_each(|lock| self.record_grant(lock, true));
    }

    /// If `handle` is a SQLite connection that has taken no lock yet, returns when it has read the header. It
    /// takes a lock, or calls `read` again, before any other access.
    pub(super) fn find_header_read(&self, handle: &Handle) -> Option<BootTime> {
        handle.find_only_read().filter(|_| self.readership == Readership::Sqlite)
    }

    /// Returns whether a new page could reach a handle that has seen other bytes. Its `read` asks the
    /// daemon first, and fails, but it can start a mapping, `sendfile` or `splice` without a request.
    pub(super) fn must_withhold_pages(&self) -> bool {
        let mut readers = self.handles.values().filter(|handle| handle.is_readable());
        readers.any(|handle| match handle.view {
            View::Outdated => {
                handle.lock_use == LockUse::None && self.find_header_read(handle).is_none()
            }
            view => view == View::Stale,
        })
    }

    /// Returns whether the only `read` of an outdated handle is so recent that it may still be copying
    /// pages, if it is not SQLite's.
    pub(super) fn may_have_unfinished_read(&self) -> bool {
        let outdated = self.handles.values().filter(|handle| handle.view == View::Outdated);
        outdated
            .filter_map(|it| self.find_header_read(it))
            .any(|time| self.now - time < MAX_READ_DURATION)
    }

    /// Returns whether a lookup may return this inode for its version. The kernel writes all mappings back
    /// through one handle, which must not be a failed one.
    pub(crate) fn accepts_new_readers(&self) -> bool {
        !self.must_withhold_pages()
            && !self.has_failed_mapping()
            && self.get_excess_range().is_none()
    }

    /// Returns whether a grant may make this inode the result of lookups.
    pub(crate) fn can_be_preferred(&self) -> bool {
        self.link == Link::Linked && !self.must_withhold_pages()
    }

    /// Returns the last change of the content by another client.
    pub(crate) fn get_remote_change(&self) -> ObservedVersion {
        ObservedVersion { version: self.last_remote_version, is_empty: self.entry.size == 0 }
    }

    /// Follows the arrival of a request for `lock`. For the first one of its handle, returns the
    /// oldest version that its process can have seen.
    pub(crate) fn record_lock_request(&mut self, lock: &Lock) -> Result<Option<ObservedVersion>> {
        let Range { start, end } = SQLITE_LOCK_BYTES;
        if lock.holder.is_record() && start <= lock.range.start && lock.range.end <= end {
            self.readership = Readership::Sqlite;
        }
        self.check_handle(lock.handle_id)?;
        let handle = self.handles.get_mut(&lock.handle_id).ok_or(Errno::EBADF)?;
        handle.lock_use = handle.lock_use.max(LockUse::Requested);
        Ok(handle.observed_version.take())
    }

    /// Lets the handles that `lock` covers continue in the known version, unless `had_lock`: a holder
    /// that has had a lock all along expects no change.
    pub(crate) fn record_grant(&mut self, lock: &Lock, had_lock: bool) {
        for (_, handle) in self.handles.iter_mut().filter(|(id, it)| it.is_covered(**id, lock)) {
            handle.lock_use = LockUse::Granted;
            match handle.view {
                View::Outdated if had_lock => {
                    (handle.lock_use, handle.usage) = (LockUse::None, Usage::Reads);
                }
                View::Outdated if self.draft.is_some() && handle.is_readable() => {
                    handle.view = View::Draft;
                }
                View::Outdated => handle.view = View::Current,
                _ => {}
            }
        }
    }

    /// Returns whether every handle can read once `lock` is granted.
    pub(crate) fn is_readable_after_grant(&self, lock: &Lock) -> bool {
        self.link != Link::Removed
            && self.iter_handles().all(|(handle_id, handle)| match handle.view {
                _ if handle.error.is_some() => false,
                View::Outdated => handle.is_covered(handle_id, lock),
                view => view != View::Stale,
            })
    }

    /// Follows the loss of the index lock of `mode`. Fails the handles that `locks` cover, and after an
    /// exclusive lock every writer.
    pub(crate) fn fail_holders(&mut self, mode: Option<LockMode>, locks: &[Lock]) {
        for (&handle_id, handle) in &mut self.handles {
            if (mode == Some(LockMode::Exclusive) && handle.is_writer())
                || locks.iter().any(|lock| handle.is_covered(handle_id, lock))
            {
                handle.error.get_or_insert(Errno::EIO);
            }
        }
        self.outputs.push(Output::DropPages);
    }
}
