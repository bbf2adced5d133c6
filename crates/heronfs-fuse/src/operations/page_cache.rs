//! The pages that the kernel has of an open file: their lease and their updates.

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;

use fuser::Errno;
use futures::StreamExt;
use futures::future::{join3, maybe_done};
use heronfs_client::{File, LEASE_DURATION};
use heronfs_proto::BootTime;
use tokio_util::sync::CancellationToken;

use super::FileSystem;
use crate::errno::Result;
use crate::inode::Inode;
use crate::inode_state::{ALL_PAGES, Output, PAGE_BYTES, RaiseSignals};
use crate::watchdog::{Message, Task};

/// The last page of a write is dropped again this often while writebacks can be what blocks that.
const MAX_ATTEMPT_COUNT: usize = 8;
/// A writeback of many files has this many tasks at a time, so that those of other requests find free threads.
pub(super) const MAX_WRITEBACK_COUNT: usize = 16;

/// Returns the end of the lease on `file`, the result of [`FileSystem::validate_version`].
pub(super) fn get_lease_expiry(file: Option<&File>) -> BootTime {
    file.map_or_else(|| BootTime::now() + LEASE_DURATION, File::lease_expiry)
}

impl FileSystem {
    /// Performs `output` of the inode `inode_number`, whose state is locked.
    pub(super) fn perform_output(self: Arc<Self>, inode_number: u64, output: Output) {
        let message = match output {
            Output::DropPages => Message::DropPages { inode_number },
            Output::SetDeadline(time, size) => {
                Message::SetDeadline { inode_number, deadline: time - BootTime::ZERO, size }
            }
            Output::CancelDeadline => Message::CancelDeadline { inode_number },
            Output::StartRenewals => {
                return drop(tokio::spawn(self.renew_page_lease(inode_number)));
            }
            Output::SendKernelUpdate => {
                return drop(tokio::spawn(async move {
                    if let Ok(inode) = self.get_inode(inode_number) {
                        self.send_kernel_update(&inode).await;
                    }
                }));
            }
        };
        self.watchdog.send_message(&message);
    }

    /// Like [`Self::write_back_pages`], for any number of `inodes`.
    pub(super) async fn write_back_files(&self, inodes: Vec<Arc<Inode>>) {
        let write_back = |inode| async move { self.write_back_pages(&inode).await };
        futures::stream::iter(inodes).for_each_concurrent(MAX_WRITEBACK_COUNT, write_back).await;
    }

    /// Returns once the kernel's pages and length show every earlier change of `inode`.
    ///
    /// This waits for page reads and writebacks, so the caller must hold nothing that they need.
    pub(super) async fn synchronize_kernel(&self, inode: &Inode) {
        if inode.lock_state().observe_changes() {
            Box::pin(self.send_kernel_update(inode)).await;
        }
    }

    /// Precedes the reply to a lookup or a `getattr`. After an invalidation of the attributes, the kernel
    /// discards that reply, and still returns it to the caller.
    pub(super) async fn prepare_attribute_reply(&self, inode: &Inode) {
        self.synchronize_kernel(inode).await;
        if inode.lock_state().must_discard_attributes() {
            self.drop_pages(inode, 0..0).await;
        }
    }

    pub(super) async fn send_kernel_update(&self, inode: &Inode) {
        let _update_guard = inode.kernel_update.lock().await;
        let signals = RaiseSignals::default();
        let raise_guard = signals.length_raised.clone().drop_guard();
        let (update, length) = {
            let mut state = inode.lock_state();
            (state.start_kernel_update(&signals), state.get_length())
        };
        let Some(update) = update else { return };
        let mut invalidation = pin!(maybe_done(self.drop_pages(inode, update.range.clone())));
        signals.page_read.run_until_cancelled(&mut invalidation).await;
        // The reply to an `open` or a lock has no length. After any other reply with a new one, the
        // kernel zeroes the rest of the last page, which can contain a later append by then.
        let raised_length = (length > update.safe_length).then_some(length);
        if raised_length.is_some() || (update.has_missed_length && length > 0) {
            self.processes
                .wait_for_page_readers(update.page_readers.iter(), &signals.page_read)
                .await;
            self.raise_kernel_length(inode, length).await;
        }
        let zeroed_range = inode.lock_state().finish_raise();
        drop(raise_guard);
        invalidation.as_mut().await;
        let has_inode = invalidation.take_output() == Some(true);
        if let Some(range) = zeroed_range {
            self.drop_pages(inode, range).await;
        }
        inode.lock_state().finish_kernel_update(&update, raised_length, has_inode);
    }

    /// Precedes the read of a page. If a mapping can modify it, the kernel first gets the length that
    /// an unfinished write would give it. The lock of the content excludes a truncation.
    pub(super) async fn confirm_kernel_length(&self, inode: &Arc<Inode>) -> Result<()> {
        if inode.lock_state().get_unconfirmed_length().is_none() {
            return Ok(());
        }
        let locked = inode.lock_content().await;
        let Some(length) = locked.lock_state().get_unconfirmed_length() else { return Ok(()) };
        let raise = self.raise_kernel_length(inode, length);
        tokio::time::timeout(self.client.timeout(), raise).await.map_err(|_| Errno::EIO)?;
        locked.lock_state().confirm_length();
        Ok(())
    }

    /// Precedes the reply to a direct write that makes the kernel's length at least `end`. If `O_TRUNC` has
    /// overtaken it, that length exceeds the content, so no padded page may be cached.
    pub(super) async fn finish_direct_write(&self, inode: &Inode, end: u64) {
        self.synchronize_kernel(inode).await;
        if inode.lock_state().record_write_end(end) {
            self.drop_pages(inode, ALL_PAGES).await;
            self.answer_overtaken_write(inode);
        }
    }

    fn answer_overtaken_write(&self, inode: &Inode) {
        let Some(truncation) = inode.lock_state().kernel_cache().truncation else { return };
        let caller = self.processes.measure_progress(truncation.caller.thread_id);
        inode.lock_state().answer_overtaken_write(caller);
    }

    /// Precedes the reply to the cached write of `range`. The kernel can keep its last page locked until
    /// then, so this awaits no update.
    pub(super) async fn finish_cached_write(
        &self,
        inode: &Arc<Inode>,
        range: &Range<u64>,
        is_applied: bool,
    ) -> Result<()> {
        let (wrong_range, mut has_locked_page) =
            (inode.lock_state().find_wrong_pages(range, is_applied), false);
        if let Some(wrong_range) = wrong_range {
            let is_overtaken = wrong_range == ALL_PAGES;
            has_locked_page =
                !Box::pin(self.drop_pages_during_write(inode, wrong_range, range.end)).await;
            if is_overtaken {
                self.answer_overtaken_write(inode);
            }
        }
        let needs_raise = inode.lock_state().finish_cached_write(has_locked_page);
        let result =
            if needs_raise { Box::pin(self.confirm_kernel_length(inode)).await } else { Ok(()) };
        inode.lock_state().schedule_kernel_update();
        result
    }

    /// Drops the pages in `range` while a write that reaches `end` awaits its reply. Returns `false` if its
    /// last page is locked: by that write, or by a read that will get the written bytes.
    async fn drop_pages_during_write(&self, inode: &Inode, range: Range<u64>, end: u64) -> bool {
        let handle_ids = Vec::from_iter(inode.lock_state().iter_handles().map(|(id, _)| id));
        self.page_reads.wait_for_matching_operations(|id| handle_ids.contains(id)).await;
        let offset = (end - 1) / PAGE_BYTES * PAGE_BYTES;
        let drop_range =
            async |range: Range<u64>| range.is_empty() || self.drop_pages(inode, range).await;
        let count_writebacks = || inode.lock_state().kernel_cache().answered_writeback_count;
        let drop_last_page = async {
            for _ in 0..MAX_ATTEMPT_COUNT {
                let answered_count = count_writebacks();
                let task = Task::DropUnlockedPage { inode_number: inode.number, offset };
                if self.watchdog.run_task(task).await {
                    return true;
                }
                self.wait_for_writebacks(inode).await;
                if count_writebacks() == answered_count {
                    break;
                }
            }
            false
        };
        let later_pages = offset.saturating_add(PAGE_BYTES)..range.end;
        join3(drop_range(range.start..offset), drop_range(later_pages), drop_last_page).await.2
    }

    /// Returns whether the kernel has `inode`.
    pub(super) async fn drop_pages(&self, inode: &Inode, range: Range<u64>) -> bool {
        self.watchdog.run_task(Task::DropPages { inode_number: inode.number, range }).await
    }

    async fn raise_kernel_length(&self, inode: &Inode, length: u64) {
        self.watchdog.run_task(Task::RaiseLength { inode_number: inode.number, length }).await;
    }

    /// Follows a move to a shorter version, and returns whether the kernel has its length. Only a reply
    /// with attributes lowers that, so the watchdog asks for them.
    pub(super) async fn lower_kernel_length(&self, inode: &Arc<Inode>) -> bool {
        if inode.lock_state().get_excess_range().is_none() {
            return true;
        }
        let refresh = self.run_on_file(inode, None, |path| Task::RefreshAttributes { path });
        let is_lowered = tokio::time::timeout(self.client.timeout(), refresh).await == Ok(true);
        if is_lowered {
            inode.lock_state().clear_excess_range();
        }
        is_lowered
    }

    /// Follows a poll of `inode`. If that has found a replacement, this waits for the end of the lease, and then raises
    /// the kernel's length beyond any file. `sendfile` and `splice` would report the old end without a request.
    pub(super) async fn raise_stale_length(&self, inode: &Arc<Inode>) {
        while inode.lock_state().can_raise_stale_length()
            && let Ok(file) = self.validate_version(inode).await
        {
            tokio::time::sleep(get_lease_expiry(file.as_ref()) - BootTime::now()).await;
        }
        // A grant that moves the inode meanwhile waits for this lock, and then lowers the length.
        let _update_guard = inode.kernel_update.lock().await;
        let Some(thread_ids) = inode.lock_state().start_stale_length() else { return };
        self.drop_pages(inode, ALL_PAGES).await;
        self.processes
            .wait_for_page_readers(thread_ids.into_iter(), &CancellationToken::new())
            .await;
        self.raise_kernel_length(inode, ALL_PAGES.end).await;
    }

    /// Sends every deadline again, to a watchdog that has been restarted.
    pub(crate) fn resend_page_deadlines(&self) {
        let inodes = self.lock_inodes().list_inodes(|state| state.has_readers());
        inodes.iter().for_each(|inode| inode.lock_state().resend_deadline());
    }

    async fn renew_page_lease(self: Arc<Self>, inode_number: u64) {
        // A reference would keep the spool of a file that is unlinked and closed.
        let Ok(weak_inode) = self.get_inode(inode_number).map(|it| Arc::downgrade(&it)) else {
            return;
        };
        let get_interval = |inode: Arc<Inode>| inode.lock_state().get_renewal_interval();
        while let Some(interval) = weak_inode.upgrade().map(get_interval) {
            tokio::time::sleep(interval).await;
            let Some(inode) = weak_inode.upgrade() else { return };
            let has_readers = inode.lock_state().has_readers();
            let file = if has_readers { Some(self.validate_version(&inode).await) } else { None };
            if let Some(Err(Errno::ESTALE)) = file {
                return inode.lock_state().end_page_lease();
            }
            let expiry = file.and_then(Result::ok).map(|it| get_lease_expiry(it.as_ref()));
            if !inode.lock_state().renew_page_lease(expiry) {
                return;
            }
        }
    }
}
