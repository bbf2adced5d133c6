//! Reads, and the lease on the pages that they leave in the kernel.
//!
//! Before a `read` uses a cached page, the kernel asks for the attributes and names the handle. Mappings,
//! `sendfile` and `splice` ask only for missing pages.

use std::ops::Range;
use std::time::Duration;

use fuser::Errno;
use heronfs_client::{File, LEASE_DURATION, VersionId};
use heronfs_proto::BootTime;

use super::handles::{LockUse, Usage};
use super::{ALL_PAGES, DraftKind, Handle, InodeState, Link, Output, RaiseSignals, Readership};
use crate::errno::Result;

/// How often the lease is checked. A deadline is not extended by less than this.
pub(crate) const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
/// Fewer pages than this are dropped when their lease ends, unless a mapping can modify them.
const MIN_RENEWED_BYTES: u64 = 1 << 20;
/// The lease on pages that contain only written bytes, if the version has none. It is below the
/// margin of [`LEASE_DURATION`], because it also covers the pages that are read meanwhile.
const MIN_LEASE_DURATION: Duration = Duration::from_millis(500);
/// The kernel serves `read` from its page cache for this long without a request, which the lease's margin covers.
const ATTRIBUTE_TIMEOUT: Duration = Duration::from_millis(50);
/// After a failed read-ahead, the kernel asks for its first page again within this time.
const REPEAT_DELAY: Duration = Duration::from_secs(1);
const SQLITE_HEADER: &[u8] = b"SQLite format 3\0";

/// What the kernel may have of an inode in its page cache.
#[derive(Default)]
pub(super) struct PageLease {
    /// The total length of the pages that the kernel has read or written.
    pub served_bytes: u64,
    /// The time at which the watchdog drops the pages, while a readable handle exists.
    pub deadline: BootTime,
    is_renewing: bool,
}

/// Where the bytes of a page are.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum PageSource {
    /// No page may be served until a handle is closed or gets a lock.
    Withheld,
    Draft,
    Version(VersionId),
}

impl InodeState {
    /// Serves the `getattr` that precedes a `read` by `thread_id`, under a live lease. Returns how long
    /// the kernel may serve reads without another one.
    pub(crate) fn admit_read(&mut self, handle_id: u64, thread_id: u32) -> Result<Duration> {
        let (now, handle) = (self.now, self.get_reading_handle(handle_id)?);
        handle.usage = if handle.usage == Usage::None { Usage::OneRead(now) } else { Usage::Reads };
        self.kernel_cache.page_readers.insert(thread_id);
        // The first `read` of each descriptor must reach the daemon.
        let needs_request =
            |it: &Handle| it.is_writer() || it.refuses_reads() || it.usage < Usage::Paged;
        let is_stable = self.draft.is_none()
            && !self.handles.values().any(needs_request)
            && !self.kernel_cache.has_pending_update();
        Ok(if is_stable { ATTRIBUTE_TIMEOUT } else { Duration::ZERO })
    }

    /// Returns whether the kernel's request for the page at `offset` repeats one that has just failed.
    pub(crate) fn take_failed_read(&mut self, handle_id: u64, offset: u64) -> Result<bool> {
        let (now, handle) = (self.now, self.get_reading_handle(handle_id)?);
        let is_repeated = |(range, time): &mut (Range<u64>, BootTime)| {
            range.contains(&offset) && now - *time < REPEAT_DELAY
        };
        Ok(handle.failed_read.take_if(is_repeated).is_some())
    }

    pub(crate) fn record_failed_read(&mut self, handle_id: u64, range: Range<u64>) {
        self.handles.entry(handle_id).and_modify(|it| it.failed_read = Some((range, self.now)));
    }

    /// Follows the arrival of a request for the pages in `range`. Returns the signals that it must exchange first.
    pub(crate) fn start_page_read(
        &mut self,
        handle_id: u64,
        range: &Range<u64>,
        thread_id: u32,
    ) -> Result<Option<RaiseSignals>> {
        self.get_reading_handle(handle_id)?;
        self.record_usage(handle_id, Usage::Paged);
        Ok(self.kernel_cache.record_page_read(range, thread_id))
    }

    pub(crate) fn find_page_source(&mut self, handle_id: u64) -> Result<PageSource> {
        self.get_reading_handle(handle_id)?;
        Ok(match self.draft {
            _ if self.must_withhold_pages() || self.may_have_unfinished_read() => {
                PageSource::Withheld
            }
            Some(_) => PageSource::Draft,
            None => PageSource::Version(self.entry.version),
        })
    }

    /// Returns `file` with the read-ahead of `handle_id`. `None` discards that.
    pub(crate) fn select_reader(&mut self, handle_id: u64, file: Option<&File>) -> Option<File> {
        let reader = &mut self.handles.get_mut(&handle_id)?.reader;
        reader.take_if(|it| file.is_none_or(|file| it.entry().version != file.entry().version));
        let file = file?;
        Some(reader.get_or_insert_with(|| file.duplicate()).clone())
    }

    /// Precedes a read of the draft, under its lock. Returns the part of `range` that is within it.
    pub(crate) fn start_draft_read(&mut self, range: &Range<u64>) -> Range<u64> {
        let range = range.start..range.end.min(self.get_length()).max(range.start);
        let is_append = self.get_draft_kind() == Some(DraftKind::Append);
        if !range.is_empty() && (!is_append || range.end > self.entry.size) {
            self.expose_draft();
        }
        range
    }

    /// Precedes the reply with the pages in `range`, whose bytes start with `first_piece`, end at `end` and
    /// are valid until `expiry`. Returns `false` if the read must be repeated.
    pub(crate) fn finish_page_read(
        &mut self,
        range: &Range<u64>,
        (first_piece, end): (&[u8], u64),
        expiry: BootTime,
    ) -> Result<bool> {
        if self.must_withhold_pages() || self.may_have_unfinished_read() {
            return Ok(false);
        }
        // The kernel fills the rest with zeros, and shows those that are within its own length.
        if end < range.end && self.get_excess_range().is_some_and(|excess| end < excess.end) {
            return Err(Errno::ESTALE);
        }
        if range.start == 0 && first_piece.starts_with(SQLITE_HEADER) {
            self.readership = Readership::Sqlite;
        }
        self.pages.served_bytes += range.end - range.start;
        self.extend_page_lease(expiry);
        Ok(true)
    }

    /// Returns whether the pages of `version` may be loaded before `handle_id` asks for them: the content
    /// is that version, and no handle can change it or has seen another.
    pub(crate) fn can_preload(&self, handle_id: u64, version: VersionId) -> bool {
        let is_plain = |it: &Handle| !it.is_writer() && !it.refuses_reads();
        self.entry.version == version
            && self.draft.is_none()
            && !self.kernel_cache.has_pending_update()
            && self.handles.contains_key(&handle_id)
            && self.handles.values().all(is_plain)
    }

    /// Precedes the reply to a loader with the bytes of `version` in `range`, which are valid until `expiry`.
    pub(crate) fn serve_preloaded_pages(
        &mut self,
        (handle_id, version): (u64, VersionId),
        range: &Range<u64>,
        thread_id: u32,
        expiry: BootTime,
    ) -> Result<()> {
        let is_served = self.can_preload(handle_id, version)
            && self.start_page_read(handle_id, range, thread_id)?.is_none()
            && self.finish_page_read(range, (&[], range.end), expiry)?;
        if is_served { Ok(()) } else { Err(Errno::EAGAIN) }
    }

    /// Precedes a copy from `handle_id` that shares the chunks of `version`.
    pub(crate) fn start_shared_copy(&mut self, handle_id: u64, version: VersionId) -> Result<()> {
        self.get_reading_handle(handle_id)?;
        self.record_usage(handle_id, Usage::Positioned);
        let is_content = self.draft.is_none() && self.entry.version == version;
        if is_content { Ok(()) } else { Err(Errno::EOPNOTSUPP) }
    }

    /// Precedes each reply that lets a process reach pages, which are valid until `expiry`.
    pub(super) fn extend_page_lease(&mut self, expiry: BootTime) {
        let needs_renewals =
            self.pages.served_bytes >= MIN_RENEWED_BYTES || self.can_modify_pages();
        let pages = &mut self.pages;
        if expiry > pages.deadline + RENEWAL_INTERVAL || pages.deadline <= self.now {
            pages.deadline = pages.deadline.max(expiry);
            self.outputs.push(Output::SetDeadline(pages.deadline));
        }
        if needs_renewals && !std::mem::replace(&mut pages.is_renewing, true) {
            self.outputs.push(Output::StartRenewals);
        }
    }

    /// Precedes the reply to a write whose bytes are in a cached page.
    pub(super) fn lease_written_pages(&mut self) {
        if self.pages.deadline <= self.now {
            let validated_at = if self.is_local() { self.now } else { self.validated_at };
            self.extend_page_lease(
                (validated_at + LEASE_DURATION).max(self.now + MIN_LEASE_DURATION),
            );
        }
    }

    /// Follows a check of the version, which is valid until `expiry`. Returns whether the renewals continue.
    pub(crate) fn renew_page_lease(&mut self, expiry: Option<BootTime>) -> bool {
        match expiry.filter(|_| self.has_readers()) {
            Some(expiry) => self.extend_page_lease(expiry),
            None => self.pages.is_renewing = false,
        }
        self.pages.is_renewing
    }

    /// Follows a restart of the watchdog.
    pub(crate) fn resend_deadline(&mut self) {
        let deadline = Some(self.pages.deadline).filter(|&deadline| deadline != BootTime::ZERO);
        self.outputs.extend(deadline.map(Output::SetDeadline));
    }

    /// Returns whether the version is replaced, and the kernel's length may be raised beyond any file, so
    /// that a read at its end reaches the daemon. A writer takes its offsets from that length, and a
    /// grant would have to lower it again.
    pub(crate) fn can_raise_stale_length(&self) -> bool {
        self.has_incompatible_successor()
            && (self.link == Link::Linked && self.draft.is_none() && self.has_readers())
            && self.handles.values().all(|it| !it.is_writer() && it.lock_use == LockUse::None)
    }

    /// Precedes that raise. Returns the threads that can still hold a page, unless it has become impossible.
    pub(crate) fn start_stale_length(&mut self) -> Option<Vec<u32>> {
        self.can_raise_stale_length().then(|| {
            self.record_excess_length(ALL_PAGES.end);
            self.kernel_cache.page_readers.iter().collect()
        })
    }

    pub(crate) fn has_stale_length(&self) -> bool {
        self.has_incompatible_successor()
            && self.get_excess_range().is_some_and(|range| range.end == ALL_PAGES.end)
    }
}
