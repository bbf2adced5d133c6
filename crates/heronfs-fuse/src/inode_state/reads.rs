//! Reads, and the lease on the pages that they leave in the kernel.
//!
//! Before a `read` uses a cached page, the kernel asks for the attributes and names the handle. Mappings,
//! `sendfile` and `splice` ask only for missing pages.

use std::ops::Range;
use std::time::Duration;

use fuser::Errno;
use heronfs_client::{File, LEASE_DURATION, VersionId};
use heronfs_proto::BootTime;
use serde::{Deserialize, Serialize};

use super::handles::{LockUse, Usage};
use super::{ALL_PAGES, DraftKind, Handle, InodeState, Link, Output, RaiseSignals, Readership};
use crate::errno::Result;

/// How often the lease is checked. A deadline is not extended by less than this.
pub(super) const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
/// The kernel needs a significant part of the lease's margin to drop this many mapped bytes.
pub(crate) const LARGE_CACHE_BYTES: u64 = 128 << 20;
/// The lease on a large cache is checked this often, so that its renewal precedes its early deadline.
const LARGE_RENEWAL_INTERVAL: Duration = Duration::from_millis(250);
/// The time in which one core removes 1 GiB from one mapping, with a margin.
const UNMAP_TIME_PER_GIB: Duration = Duration::from_millis(40);
/// Forked processes share a handle, so at least this many mappings are assumed.
const MIN_MAPPING_COUNT: u32 = 20;
/// A renewal starts 5 s before the end of a lease, and should end before the early deadline.
const MAX_DROP_TIME: Duration = Duration::from_secs(3);
/// Fewer pages than this are dropped when their lease ends, unless a mapping can modify them.
const MIN_RENEWED_BYTES: u64 = 1 << 20;
/// The lease on pages that contain only written bytes, if the version has none. It is below the
/// margin of [`LEASE_DURATION`], because it also covers the pages that are read meanwhile.
const MIN_LEASE_DURATION: Duration = Duration::from_millis(500);
/// The kernel serves `read` from its page cache for this long without a request, which the lease's margin covers.
const ATTRIBUTE_TIMEOUT: Duration = Duration::from_millis(50);
/// After a failed read-ahead, the kernel asks for its first page again within this time.
const REPEAT_DELAY: Duration = Duration::from_secs(1);
/// A read can join the runs of this many handles.
const MAX_RECENT_READER_COUNT: usize = 16;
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

/// What determines the time that the kernel needs to drop the pages of an inode.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CacheSize {
    /// The length of the file, or 0 unless it can have [`LARGE_CACHE_BYTES`] in pages.
    pub length: u64,
    drop_time: Duration,
}

impl CacheSize {
    /// Returns when the drop must start, so that it ends at `deadline`.
    pub(crate) fn compute_early_deadline(self, deadline: BootTime) -> BootTime {
        BootTime::ZERO + (deadline - BootTime::ZERO).saturating_sub(self.drop_time)
    }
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
        // The first `read` of each descriptor must reach the daemon, as must that which ends an idle connection.
        let needs_request = |it: &Handle| {
            it.is_writer()
                || it.refuses_reads()
                || it.usage < Usage::Paged
                || it.find_only_read().is_some()
        };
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

    /// Returns `file` with the read-ahead for a read of `range` by `handle_id`. Handles that scan together
    /// take turns to miss their shared pages, so a read that continues the run of another handle joins it.
    pub(crate) fn select_reader(
        &mut self,
        handle_id: u64,
        file: &File,
        range: &Range<u64>,
    ) -> Option<File> {
        let has_version = |reader: &File| reader.entry().version == file.entry().version;
        let recent_handles = self.recent_reader_ids.iter().filter_map(|id| self.handles.get(id));
        let continued = (recent_handles.filter_map(|handle| handle.last_reader.as_ref()))
            .find(|reader| has_version(reader) && reader.continues_run(range))
            .cloned();
        let handle = self.handles.get_mut(&handle_id)?;
        handle.reader.take_if(|reader| !has_version(reader));
        let reader = continued
            .unwrap_or_else(|| handle.reader.get_or_insert_with(|| file.duplicate()).clone());
        handle.last_reader = Some(reader.clone());
        self.recent_reader_ids.retain(|&id| id != handle_id);
        self.recent_reader_ids.truncate(MAX_RECENT_READER_COUNT - 1);
        self.recent_reader_ids.insert(0, handle_id);
        Some(reader)
    }

    /// Follows a read by `handle_id` whose reader, which can be that of another handle, was stale.
    pub(crate) fn discard_readers(&mut self, handle_id: u64) {
        self.recent_reader_ids.clear();
        self.handles.entry(handle_id).and_modify(|it| (it.reader, it.last_reader) = (None, None));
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
        let deadline = self.pages.deadline;
        if expiry > deadline + RENEWAL_INTERVAL || deadline <= self.now {
            self.pages.deadline = deadline.max(expiry);
            self.resend_deadline();
        }
        if needs_renewals && !std::mem::replace(&mut self.pages.is_renewing, true) {
            self.outputs.push(Output::StartRenewals);
        }
    }

    fn estimate_cache_size(&self) -> CacheSize {
        let length = self.get_length();
        let byte_count = self.pages.served_bytes.min(length);
        if byte_count < LARGE_CACHE_BYTES {
            return CacheSize { length: 0, drop_time: Duration::ZERO };
        }
        let mapping_count = MIN_MAPPING_COUNT.max(self.handles.len() as u32);
        let drop_time = UNMAP_TIME_PER_GIB.mul_f64(byte_count as f64 / f64::from(1 << 30));
        CacheSize { length, drop_time: drop_time.saturating_mul(mapping_count).min(MAX_DROP_TIME) }
    }

    pub(crate) fn get_renewal_interval(&self) -> Duration {
        if self.estimate_cache_size().length > 0 {
            LARGE_RENEWAL_INTERVAL
        } else {
            RENEWAL_INTERVAL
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

    /// Follows a check that has found a version which the inode cannot follow.
    pub(crate) fn end_page_lease(&mut self) {
        self.pages.is_renewing = false;
        self.outputs.extend(self.has_readers().then_some(Output::DropPages));
    }

    /// Follows a change of the deadline, or a restart of the watchdog.
    pub(crate) fn resend_deadline(&mut self) {
        let deadline = Some(self.pages.deadline).filter(|&deadline| deadline != BootTime::ZERO);
        let size = self.estimate_cache_size();
        self.outputs.extend(deadline.map(|deadline| Output::SetDeadline(deadline, size)));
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

#[cfg(test)]
mod tests {
    use heronfs_client::Entry;
    use heronfs_proto::index::UnixTime;

    use super::*;
    use crate::inode_state::build_placeholder;

    /// Returns how long before the end of its lease the drop of a cached file of `size` bytes starts.
    fn compute_drop_time(size: u64) -> Duration {
        let (now, entry) = (BootTime::ZERO, build_placeholder(0o644, UnixTime::now()));
        let mut state = InodeState::new(now, Entry { size, ..entry }, now, None);
        assert_eq!(state.finish_page_read(&(0..size), (&[], size), now + LEASE_DURATION), Ok(true));
        let Some(Output::SetDeadline(deadline, size)) = state.drain_outputs().next() else {
            panic!("the pages have no deadline");
        };
        deadline - size.compute_early_deadline(deadline)
    }

    #[test]
    fn only_a_large_cache_is_dropped_before_its_deadline_and_not_before_its_renewal() {
        assert_eq!(compute_drop_time(16 << 20), Duration::ZERO);
        assert!(compute_drop_time(4 << 30) >= Duration::from_secs(3));
        assert!(compute_drop_time(1 << 40) < Duration::from_secs(4));
    }
}
