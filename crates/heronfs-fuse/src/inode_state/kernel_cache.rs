//! Where the kernel's pages and length of a file differ from the daemon's content.
//!
//! Every change of the content is recorded here before it is made. `synchronize_kernel` then removes
//! the difference. Until it has, replies report the old length, and writebacks skip the changed bytes.

use std::collections::VecDeque;
use std::ops::Range;

use fuser::Errno;
use heronfs_proto::BootTime;
use rangemap::{RangeInclusiveSet, RangeMap, RangeSet};
use tokio_util::sync::CancellationToken;

use super::truncation::MAX_TRUNCATION_DELAY;
use super::{DraftKind, Handle, InodeState, Truncation};
use crate::errno::Result;
use crate::ranges::intersect_ranges;

pub(crate) const PAGE_BYTES: u64 = 4096;
/// 256 TiB, which exceeds the size of any file.
pub(crate) const ALL_PAGES: Range<u64> = 0..1 << 48;
const MAX_RECENT_COUNT: usize = 64;

/// The last distinct values that were inserted, oldest first.
#[derive(Clone, Default)]
pub(crate) struct RecentSet<T>(VecDeque<T>);

impl<T: Copy + PartialEq> RecentSet<T> {
    pub(super) fn insert(&mut self, value: T) {
        self.0.retain(|&other| other != value);
        if self.0.len() == MAX_RECENT_COUNT {
            self.0.pop_front();
        }
        self.0.push_back(value);
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = T> {
        self.0.iter().copied()
    }
}

/// A superset of the inserted lengths. It is exact for up to [`MAX_RECENT_COUNT`] of them, and then
/// includes the lengths between them, because a missing one would fail an ordinary append.
#[derive(Default)]
pub(super) struct LengthSet(RangeInclusiveSet<u64>);

impl LengthSet {
    pub(super) fn insert(&mut self, length: u64) {
        self.0.insert(length..=length);
        if self.0.len() > MAX_RECENT_COUNT
            && let Some((first, last)) = self.0.first().zip(self.0.last())
        {
            self.0.insert(*first.start()..=*last.end());
        }
    }
}

#[derive(Default)]
pub(crate) struct KernelCache {
    /// The bytes that may be in a cached page, counted from the arrival of its read or write.
    served_ranges: RangeSet<u64>,
    /// Those that have changed since. Only a new read or write of a page clears them, because the kernel can still
    /// send a writeback of a page that it has dropped.
    stale_ranges: RangeSet<u64>,
    /// The bytes of the content that the write of a failed handle has replaced in their page, until that is read again.
    pub(super) refused_ranges: RangeSet<u64>,
    /// The pages that were read since the last write through the page cache, with the thread that asked
    /// for each. 0 stands for several threads or an unknown one.
    recent_reads: RangeMap<u64, u32>,
    /// What the present write through the page cache adds to the last page, if a mapping can modify that.
    extended_bytes: Option<Range<u64>>,
    /// The lengths other than the content's that the kernel can have. The offset of an append is the
    /// kernel's length, unless it has `RWF_NOAPPEND`.
    pub(super) former_lengths: LengthSet,
    /// The time of the last `O_TRUNC` beside a writer. The kernel can zero its length after later appends.
    pub(super) truncated_at: Option<BootTime>,
    /// A poll has followed the appends from here on, and no reply has shown them yet.
    pub(super) unobserved_offset: Option<u64>,
    /// The bytes that the running update adds to the kernel's length. Until then the writeback of a
    /// page zeroes them, so a read of that page waits, and they stay stale.
    unraised_range: Range<u64>,
    raise_signals: Option<RaiseSignals>,
    pending: Option<PendingUpdate>,
    /// A write has extended the content without an update. The kernel raises its length only at the end of
    /// that system call, and until then the writeback of a new page would zero the written bytes.
    has_unconfirmed_length: bool,
    /// The threads that have asked for a page since the last update that raised the length.
    pub(super) page_readers: RecentSet<u32>,
    /// The kernel's length can be this, although the content is shorter. No notification lowers it,
    /// and the kernel can discard any reply to a lookup or a `getattr`.
    max_length: u64,
    /// The last truncation during which a handle could read pages.
    pub truncation: Option<Truncation>,
    /// The number of writebacks that have arrived and are not answered.
    pub writeback_count: usize,
    pub answered_writeback_count: u64,
    /// An error that has lost a mapping's stores, and that its process may not see, until a rename reports it.
    pub rename_error: Option<Errno>,
    /// The last such error and its time. It concerns each exclusive lock that was granted earlier.
    unlock_error: Option<(Errno, BootTime)>,
    /// The length in the last reply that the kernel was left to apply, or that a write has given it.
    replied_length: u64,
}

/// The signals between an update and the reads of the page in which the kernel's length ends.
#[derive(Clone, Default)]
pub(crate) struct RaiseSignals {
    /// A read has arrived. So the old page is gone, and the new one is locked until the reply.
    pub page_read: CancellationToken,
    /// The kernel has the new length, so the read can be answered.
    pub length_raised: CancellationToken,
}

/// What the kernel must be told.
#[derive(Clone, Default)]
pub(crate) struct PendingUpdate {
    /// Contains the pages to drop. If it is empty, only the attributes are outdated.
    pub range: Range<u64>,
    /// Beyond this length, a cached page can have zeros instead of the content.
    pub safe_length: u64,
    /// The kernel's length can be below `safe_length`: it has missed the reply to a write, or an
    /// earlier attempt found no inode, which a reply in flight then creates.
    pub has_missed_length: bool,
    /// The threads that must not see the new length together with an old page.
    pub page_readers: RecentSet<u32>,
    change_count: u64,
}

impl PendingUpdate {
    fn add_range(&mut self, range: &Range<u64>) {
        self.range = match self.range.is_empty() {
            true => range.clone(),
            false => self.range.start.min(range.start)..self.range.end.max(range.end),
        };
    }
}

impl KernelCache {
    /// Precedes the read of the pages in `range` for `thread_id`. Returns the signals that it must exchange first.
    pub(super) fn record_page_read(
        &mut self,
        range: &Range<u64>,
        thread_id: u32,
    ) -> Option<RaiseSignals> {
        self.page_readers.insert(thread_id);
        let signals =
            self.raise_signals.clone().filter(|_| range.contains(&self.unraised_range.start));
        let range = range.start..range.end.next_multiple_of(PAGE_BYTES);
        if !range.is_empty() {
            let is_only_reader = !self.has_other_reader(&range, thread_id);
            self.recent_reads.insert(range.clone(), if is_only_reader { thread_id } else { 0 });
            self.stale_ranges.remove(range.clone());
            self.refused_ranges.remove(range.clone());
            self.served_ranges.insert(range);
        }
        if !self.unraised_range.is_empty() {
            self.stale_ranges.insert(self.unraised_range.clone());
        }
        signals
    }

    fn has_other_reader(&self, range: &Range<u64>, thread_id: u32) -> bool {
        self.recent_reads
            .overlapping(range)
            .any(|(_, &other_id)| other_id != thread_id || other_id == 0)
    }

    /// Ends a cached write. Returns whether it has extended a page that a mapping can modify.
    pub(super) fn take_extended_bytes(&mut self, has_locked_page: bool) -> bool {
        let Some(range) = self.extended_bytes.take() else { return false };
        if has_locked_page {
            self.stale_ranges.remove(range);
        }
        true
    }

    /// Returns how many of the bytes just before `offset` the kernel may have.
    pub(crate) fn count_served_bytes_before(&self, offset: u64) -> u64 {
        self.served_ranges.get(&offset.saturating_sub(1)).map_or(0, |range| offset - range.start)
    }

    pub(crate) fn has_served_pages(&self) -> bool {
        !self.served_ranges.is_empty()
    }

    pub(super) fn has_served_bytes(&self, range: &Range<u64>) -> bool {
        !range.is_empty() && self.served_ranges.overlaps(range)
    }

    pub(super) fn has_stale_bytes(&self, range: &Range<u64>) -> bool {
        !range.is_empty() && self.stale_ranges.overlaps(range)
    }

    /// Returns the parts of `range` that have not changed since their pages were read.
    pub(super) fn list_current_ranges(&self, range: Range<u64>) -> Vec<Range<u64>> {
        self.stale_ranges.gaps(&range).filter(|gap| !gap.is_empty()).collect()
    }

    pub(crate) fn has_pending_update(&self) -> bool {
        self.pending.is_some()
    }
}

impl InodeState {
    /// Returns the pending update, which the caller now sends.
    pub(crate) fn start_kernel_update(&mut self, signals: &RaiseSignals) -> Option<PendingUpdate> {
        let (length, can_modify_pages) = (self.get_length(), self.can_modify_pages());
        let cache = &mut self.kernel_cache;
        let pending = cache.pending.as_mut()?;
        (cache.unraised_range, cache.raise_signals) = (0..0, None);
        if pending.safe_length < length {
            cache.page_readers.0.drain(..).for_each(|id| pending.page_readers.insert(id));
        }
        if can_modify_pages && pending.safe_length < length {
            cache.unraised_range = pending.safe_length..length;
            cache.raise_signals = Some(signals.clone());
            pending.add_range(&cache.unraised_range);
        }
        Some(pending.clone())
    }

    /// Follows the raise of the kernel's length. Returns the range whose pages must be dropped again.
    pub(crate) fn finish_raise(&mut self) -> Option<Range<u64>> {
        let cache = &mut self.kernel_cache;
        cache.raise_signals = None;
        Some(std::mem::take(&mut cache.unraised_range)).filter(|it| cache.has_stale_bytes(it))
    }

    /// Follows the notifications for `update`, which have raised the kernel's length to `raised_length`.
    /// The update stays pending unless `has_inode`: a reply that creates the inode can be in flight.
    pub(crate) fn finish_kernel_update(
        &mut self,
        update: &PendingUpdate,
        raised_length: Option<u64>,
        has_inode: bool,
    ) {
        let pending = &mut self.kernel_cache.pending;
        pending.take_if(|pending| has_inode && pending.change_count == update.change_count);
        if let Some(pending) = pending {
            pending.has_missed_length |= !has_inode;
            pending.safe_length = raised_length.unwrap_or(pending.safe_length);
        }
    }

    /// Precedes a reply that shows every earlier change. Returns whether the kernel needs an update first.
    pub(crate) fn observe_changes(&mut self) -> bool {
        self.kernel_cache.unobserved_offset = None;
        self.kernel_cache.has_pending_update()
    }

    /// Precedes a reply with attributes. Returns whether the kernel should discard it: for a new modification
    /// time it would drop every page, also one that an `O_DIRECT` read of another file system has pinned. A reply
    /// with a new length must be applied.
    pub(crate) fn must_discard_attributes(&mut self) -> bool {
        let length = self.get_reported_length();
        std::mem::replace(&mut self.kernel_cache.replied_length, length) == length
            && self.may_have_dirty_pages()
            && self.get_excess_range().is_none()
            && !self.kernel_cache.truncation.is_some_and(|it| it.is_recent(self.now))
    }

    /// Returns the length that an unfinished write would give the kernel, if a mapping can modify a page.
    pub(crate) fn get_unconfirmed_length(&self) -> Option<u64> {
        let is_needed = self.kernel_cache.has_unconfirmed_length && self.can_modify_pages();
        Some(self.get_reported_length()).filter(|&length| is_needed && length > 0)
    }

    pub(crate) fn confirm_length(&mut self) {
        self.kernel_cache.has_unconfirmed_length = false;
    }

    /// Precedes the reply to a truncation to `length`.
    pub(crate) fn record_replied_length(&mut self, length: u64) {
        self.kernel_cache.replied_length = length;
    }

    /// Follows an `errno` by which the stores of a mapping may be lost.
    pub(super) fn record_lost_stores(&mut self, errno: Errno) {
        self.kernel_cache.rename_error.get_or_insert(errno);
        self.kernel_cache.unlock_error = Some((errno, self.now));
    }

    pub(crate) fn may_have_dirty_pages(&self) -> bool {
        self.kernel_cache.has_served_pages() && self.can_modify_pages()
    }

    /// Returns whether a handle permits a writable shared mapping.
    pub(super) fn can_modify_pages(&self) -> bool {
        self.handles.values().any(Handle::can_modify_pages)
    }

    /// Fails while the mapping whose stores were lost may exist, and once afterwards.
    pub(crate) fn take_rename_error(&mut self) -> Result<()> {
        let error = self.kernel_cache.rename_error;
        if !self.has_failed_mapping() {
            self.kernel_cache.rename_error = None;
        }
        error.map_or(Ok(()), Err)
    }

    /// Fails if a mapping that may still exist has lost stores at `start` or later. The error stays,
    /// because the call of another process can get here before the holder's unlock.
    pub(crate) fn check_unlock_error(&self, start: BootTime) -> Result<()> {
        match self.kernel_cache.unlock_error {
            Some((errno, time)) if time >= start && self.has_failed_mapping() => Err(errno),
            _ => Ok(()),
        }
    }

    pub(crate) fn has_failed_mapping(&self) -> bool {
        self.handles.values().any(|it| it.can_modify_pages() && it.error.is_some())
    }

    /// Returns the bytes that the kernel may still count to the file, and would take for zeros.
    pub(crate) fn get_excess_range(&self) -> Option<Range<u64>> {
        Some(self.get_length()..self.kernel_cache.max_length).filter(|range| !range.is_empty())
    }

    /// Precedes a change after which the kernel's length can be `length`, although the content is shorter.
    pub(super) fn record_excess_length(&mut self, length: u64) {
        self.kernel_cache.max_length = self.kernel_cache.max_length.max(length);
    }

    /// Follows a request that gives the kernel the length in any case.
    pub(crate) fn clear_excess_range(&mut self) {
        self.kernel_cache.max_length = 0;
    }

    /// Returns the length that a reply may contain.
    pub(crate) fn get_reported_length(&self) -> u64 {
        let pending = self.kernel_cache.pending.as_ref();
        self.get_length().min(pending.map_or(u64::MAX, |pending| pending.safe_length))
    }

    /// Returns whether the content has grown beyond what the kernel may be told.
    pub(crate) fn has_unreported_bytes(&self) -> bool {
        self.get_reported_length() < self.get_length()
    }

    /// Precedes a change of `range`, or of the attributes, that no request of the kernel has caused.
    pub(super) fn record_external_change(&mut self, range: Range<u64>) {
        let (safe_length, has_readers) = (self.get_length(), self.has_readers());
        if range.start < safe_length {
            self.record_excess_length(safe_length);
        }
        self.kernel_cache.former_lengths.insert(safe_length);
        let KernelCache { served_ranges, stale_ranges, pending, .. } = &mut self.kernel_cache;
        let pending =
            pending.get_or_insert(PendingUpdate { safe_length, ..PendingUpdate::default() });
        // A reply can have lowered the kernel's length since an earlier change has shortened the content.
        pending.safe_length = pending.safe_length.min(safe_length);
        pending.change_count += 1;
        // No page is in use, and the next open waits for the update. Later writes then need none.
        if !has_readers && !served_ranges.is_empty() && !range.is_empty() {
            (*served_ranges, *stale_ranges) = Default::default();
            pending.range = ALL_PAGES;
        }
        for served in served_ranges.overlapping(&range).filter(|_| !range.is_empty()) {
            let stale = intersect_ranges(served, &range);
            pending.add_range(&stale);
            stale_ranges.insert(stale);
        }
    }

    /// Precedes a write of `range` that bypasses the page cache.
    pub(super) fn record_direct_write(&mut self, range: Range<u64>) {
        let cache = &self.kernel_cache;
        let is_extension = range.end > self.get_length();
        if cache.served_ranges.overlaps(&range)
            || (is_extension
                && (cache.has_served_pages() || cache.pending.is_some() || self.has_readers()))
        {
            self.record_external_change(range);
        } else {
            self.kernel_cache.has_unconfirmed_length |= is_extension;
        }
    }

    /// Follows the kernel's copy of a write to `range`, which makes the whole pages in it valid.
    fn record_copied_pages(&mut self, range: &Range<u64>) {
        let pages = range.start.next_multiple_of(PAGE_BYTES)..range.end / PAGE_BYTES * PAGE_BYTES;
        if !pages.is_empty() {
            self.pages.served_bytes += pages.end - pages.start;
            self.kernel_cache.served_ranges.insert(pages);
        }
    }

    /// Precedes a write of `range` by `thread_id` that the kernel has copied into its pages. Another
    /// thread can have read one of them again since then, after an invalidation.
    pub(super) fn record_written_pages(&mut self, range: &Range<u64>, thread_id: u32) {
        let (length, can_modify_pages) = (self.get_length(), self.can_modify_pages());
        let cache = &mut self.kernel_cache;
        cache.extended_bytes =
            Some(intersect_ranges(range, &(length..length.next_multiple_of(PAGE_BYTES))))
                .filter(|it| can_modify_pages && cache.has_served_bytes(it));
        cache.has_unconfirmed_length |= range.end > length;
        match cache.has_other_reader(range, thread_id) {
            true => cache.stale_ranges.insert(range.clone()),
            false => cache.stale_ranges.remove(range.clone()),
        }
        cache.recent_reads.clear();
        if let Some(pending) = cache.pending.as_mut().filter(|it| it.safe_length >= length) {
            pending.safe_length = pending.safe_length.max(range.end);
        }
        self.record_copied_pages(range);
    }

    /// Follows the kernel's copy of a write to `range`, where the content does not get it.
    pub(super) fn record_wrong_pages(&mut self, range: &Range<u64>) {
        self.record_copied_pages(range);
        if self.kernel_cache.has_served_bytes(range) {
            self.record_external_change(range.clone());
        }
    }

    /// Returns whether a cached page can have bytes that only the draft has.
    pub(super) fn has_draft_in_pages(&self) -> bool {
        let Some(draft) = &self.draft else { return false };
        let start = if draft.kind == DraftKind::Append { self.entry.size } else { 0 };
        let ranges = self.kernel_cache.list_current_ranges(start..draft.length.max(start));
        ranges.iter().any(|range| self.kernel_cache.has_served_bytes(range))
    }

    /// Returns whether the kernel can have taken `offset` for the end of the file.
    pub(crate) fn is_possible_end(&self, offset: u64) -> bool {
        let cache = &self.kernel_cache;
        offset == self.get_length()
            || cache.former_lengths.0.contains(&offset)
            || (offset == 0
                && cache.truncated_at.is_some_and(|it| self.now - it < MAX_TRUNCATION_DELAY))
    }

    /// Precedes a reply that gives the kernel `length`, during which no append can start.
    pub(super) fn record_ordered_length(&mut self, length: u64) {
        match length == self.get_reported_length() && !self.has_unreported_bytes() {
            true => self.kernel_cache.former_lengths.0.clear(),
            false => self.kernel_cache.former_lengths.insert(length),
        }
    }

    /// Precedes a request after which the kernel sets its length to `length`.
    pub(super) fn record_resize(&mut self, length: u64) {
        for length in [self.get_length(), length] {
            self.kernel_cache.former_lengths.insert(length);
        }
        if length < self.get_length() {
            self.record_direct_write(length..self.get_length());
        }
        if length == 0 {
            (self.kernel_cache.rename_error, self.kernel_cache.unlock_error) = (None, None);
        }
        self.clear_excess_range();
        self.kernel_cache.unobserved_offset = None;
        if let Some(pending) = &mut self.kernel_cache.pending {
            pending.safe_length = length;
        }
    }

    /// Precedes a reply without attributes that makes the kernel's length at least `length`.
    pub(crate) fn record_kernel_length(&mut self, length: u64) {
        if length > 0 && length == self.get_reported_length() {
            self.kernel_cache.replied_length = length;
        }
    }

    /// Follows a write of `range` that the kernel takes for failed. The next update raises its length.
    pub(crate) fn record_missed_write(&mut self, range: Range<u64>) {
        self.record_external_change(range);
        self.kernel_cache.pending.iter_mut().for_each(|pending| pending.has_missed_length = true);
    }

    /// Returns whether a write of `range` would replace appended bytes that its caller cannot know. With
    /// `RWF_APPEND`, or after `SEEK_END`, it has chosen an end that is no longer the end.
    pub(super) fn is_blind_write(&self, range: &Range<u64>) -> bool {
        let is_unobserved =
            |offset: u64| range.start.max(offset) < range.end.min(self.get_length());
        (self.has_unreported_bytes() && range.start == self.get_reported_length())
            || self.kernel_cache.unobserved_offset.is_some_and(is_unobserved)
    }
}

#[cfg(test)]
mod tests {
    use heronfs_proto::index::UnixTime;

    use super::*;
    use crate::inode_state::build_placeholder;

    #[test]
    fn every_length_stays_a_possible_end_until_the_kernel_has_the_last_one() {
        let (now, entry) = (BootTime::ZERO, build_placeholder(0o644, UnixTime::now()));
        let mut state = InodeState::new(now, entry, now, None);
        let lengths = Vec::from_iter((1..=1000).map(|index| index * 3000));
        for (index, &length) in lengths.iter().enumerate() {
            state.record_external_change(state.get_length()..length);
            state.record_change(DraftKind::Append, length);
            assert!(lengths[..=index].iter().all(|&it| state.is_possible_end(it)), "at {length}");
            assert!(!state.is_possible_end(length + 1));
            assert!(index > 10 || !state.is_possible_end(1));
        }
        let (length, update) =
            (state.get_length(), state.start_kernel_update(&RaiseSignals::default()).unwrap());
        state.finish_kernel_update(&update, Some(length), true);
        state.record_ordered_length(length);
        assert!(!state.is_possible_end(lengths[0]));
    }
}
