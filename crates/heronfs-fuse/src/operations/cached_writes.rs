//! Writes through the page cache.
//!
//! The kernel copies the bytes into its pages before it sends the request, and can keep the last page
//! locked until the reply. Such a write therefore awaits no update of the kernel. Its pages are wrong if
//! the daemon refuses it, appends it at another offset, or has served one of them again since the copy.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join3;
use heronfs_client::LEASE_DURATION;
use heronfs_proto::BootTime;

use super::FileSystem;
use super::page_cache::get_lease_expiry;
use crate::errno::Result;
use crate::inode::{Inode, InodeState};
use crate::kernel_cache::{ALL_PAGES, PAGE_BYTES};
use crate::watchdog::Task;

/// The lease on pages that contain only written bytes, if the version has none. It is below the
/// margin of [`LEASE_DURATION`], because it also covers the pages that are read meanwhile.
const MIN_LEASE_DURATION: Duration = Duration::from_millis(500);
/// The last page is dropped again this often while writebacks can be what blocks that.
const MAX_ATTEMPT_COUNT: usize = 8;

impl FileSystem {
    /// Precedes the change of `range` by a write of `thread_id`, which the kernel has copied to `requested`.
    pub(super) fn record_cached_write(
        self: &Arc<Self>,
        inode: &Arc<Inode>,
        state: &mut InodeState,
        requested: &Range<u64>,
        range: Range<u64>,
        thread_id: u32,
    ) {
        if range == *requested {
            state.record_written_pages(requested, thread_id);
        } else {
            state.record_wrong_pages(requested);
            state.record_external_change(range);
        }
        if !state.kernel_cache.has_served_bytes(requested) || !state.has_readers() {
            return;
        }
        state.handles.values_mut().for_each(|it| it.has_read_draft |= it.is_readable);
        let now = BootTime::now();
        if state.pages.deadline <= now {
            let expiry = match state.is_local() {
                true => get_lease_expiry(None),
                false => (state.validated_at + LEASE_DURATION).max(now + MIN_LEASE_DURATION),
            };
            self.extend_page_lease(inode, state, expiry);
        }
    }

    /// Precedes the reply to the write of `range`, which the kernel has copied there.
    pub(super) async fn finish_cached_write(
        self: &Arc<Self>,
        inode: &Arc<Inode>,
        range: &Range<u64>,
        is_applied: bool,
    ) -> Result<()> {
        let (is_overtaken, must_drop_pages) = {
            let mut state = inode.lock_state();
            if !is_applied {
                state.record_wrong_pages(range);
            }
            state.unobserved_offset = None;
            let is_overtaken = state.record_write_end(if is_applied { range.end } else { 0 });
            // An outdated mapping would show the written pages beside the version that it has seen.
            let is_exposed =
                state.has_outdated_page_reader() && state.kernel_cache.has_served_bytes(range);
            (is_overtaken, is_exposed || state.kernel_cache.has_stale_pages(range))
        };
        if is_overtaken || must_drop_pages {
            let dropped = if is_overtaken { ALL_PAGES } else { range.clone() };
            if !Box::pin(self.drop_pages_during_write(inode, dropped, range.end)).await {
                inode.lock_state().kernel_cache.record_locked_page();
            }
        }
        let needs_raise = {
            let mut state = inode.lock_state();
            if let Some(truncation) =
                state.kernel_cache.truncation.as_mut().filter(|_| is_overtaken)
            {
                truncation.record_overtaken_write();
            }
            state.kernel_cache.extended_bytes.take().is_some()
        };
        // The kernel raises its length at the end of the system call. Until then, the writeback of a
        // mapping would zero the new bytes of the old last page.
        let result =
            if needs_raise { Box::pin(self.confirm_kernel_length(inode)).await } else { Ok(()) };
        if inode.lock_state().kernel_cache.has_pending_update() {
            let (file_system, inode) = (self.clone(), inode.clone());
            tokio::spawn(async move { file_system.send_kernel_update(&inode).await });
        }
        result
    }

    /// Drops the pages in `range` while a write that reaches `end` awaits its reply. Returns `false` if its
    /// last page is locked: by that write, or by a read that will get the written bytes.
    async fn drop_pages_during_write(&self, inode: &Inode, range: Range<u64>, end: u64) -> bool {
        let handle_ids = Vec::from_iter(inode.lock_state().handles.keys().copied());
        self.page_reads.wait_for_matching_operations(|id| handle_ids.contains(id)).await;
        let offset = (end - 1) / PAGE_BYTES * PAGE_BYTES;
        let drop_range =
            async |range: Range<u64>| range.is_empty() || self.drop_pages(inode, range).await;
        let drop_last_page = async {
            for _ in 0..MAX_ATTEMPT_COUNT {
                let answered_count = inode.lock_state().kernel_cache.answered_writeback_count;
                let task = Task::DropUnlockedPage { inode_number: inode.number, offset };
                if self.watchdog.run_task(task).await {
                    return true;
                }
                self.wait_for_writebacks(inode).await;
                if inode.lock_state().kernel_cache.answered_writeback_count == answered_count {
                    break;
                }
            }
            false
        };
        let later_pages = offset.saturating_add(PAGE_BYTES)..range.end;
        join3(drop_range(range.start..offset), drop_range(later_pages), drop_last_page).await.2
    }
}
