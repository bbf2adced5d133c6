//! The pages that the kernel has of an open file: their lease and their updates.

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use fuser::Errno;
use futures::future::maybe_done;
use heronfs_client::{File, LEASE_DURATION};
use heronfs_proto::BootTime;

use super::FileSystem;
use crate::errno::Result;
use crate::inode::{Inode, InodeState};
use crate::kernel_cache::{ALL_PAGES, RaiseSignals};
use crate::watchdog::{Message, Task};

/// How often the lease is checked. A deadline is not extended by less than this.
pub(super) const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
/// Fewer pages than this are dropped when their lease ends, unless a mapping can modify them.
const MIN_RENEWED_BYTES: u64 = 1 << 20;

/// Returns the end of the lease on `file`, the result of [`FileSystem::validate_version`].
pub(super) fn get_lease_expiry(file: Option<&File>) -> BootTime {
    file.map_or_else(|| BootTime::now() + LEASE_DURATION, File::lease_expiry)
}

impl FileSystem {
    /// Returns once the kernel's pages and length show every earlier change of `inode`.
    ///
    /// This waits for page reads and writebacks, so the caller must hold nothing that they need.
    pub(super) async fn synchronize_kernel(&self, inode: &Inode) {
        let is_pending = {
            let mut state = inode.lock_state();
            state.unobserved_offset = None;
            state.kernel_cache.has_pending_update()
        };
        if is_pending {
            Box::pin(self.send_kernel_update(inode)).await;
        }
    }

    /// Precedes the reply to a lookup or a `getattr`. For a new modification time the kernel would drop
    /// every page, also one that an `O_DIRECT` read of another file system has pinned. It discards the reply after an invalidation of
    /// the attributes, and still returns them to the caller. A reply with a new length must be applied.
    pub(super) async fn prepare_attribute_reply(&self, inode: &Inode) {
        self.synchronize_kernel(inode).await;
        let must_keep_pages = {
            let mut state = inode.lock_state();
            let length = state.get_reported_length();
            std::mem::replace(&mut state.kernel_cache.replied_length, length) == length
                && state.may_have_dirty_pages()
                && state.get_excess_range().is_none()
                && !state.kernel_cache.truncation.is_some_and(|it| it.is_recent())
        };
        if must_keep_pages {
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
            update.page_readers.wait_for_progress(&signals.page_read).await;
            self.watchdog.run_task(Task::RaiseLength { inode_number: inode.number, length }).await;
        }
        let zeroed_range = inode.lock_state().kernel_cache.finish_raise();
        drop(raise_guard);
        invalidation.as_mut().await;
        let has_inode = invalidation.take_output() == Some(true);
        if let Some(range) = zeroed_range {
            self.drop_pages(inode, range).await;
        }
        inode.lock_state().kernel_cache.finish_update(&update, raised_length, has_inode);
    }

    /// Precedes the read of a page. If a mapping can modify it, the kernel first gets the length that
    /// an unfinished write would give it. The lock of the content excludes a truncation.
    pub(super) async fn confirm_kernel_length(&self, inode: &Arc<Inode>) -> Result<()> {
        let get_length = |state: &InodeState| {
            let is_needed = state.kernel_cache.has_unconfirmed_length && state.can_modify_pages();
            Some(state.get_reported_length()).filter(|&length| is_needed && length > 0)
        };
        if get_length(&inode.lock_state()).is_none() {
            return Ok(());
        }
        let locked = inode.lock_content().await;
        let Some(length) = get_length(&locked.lock_state()) else { return Ok(()) };
        let task = self.watchdog.run_task(Task::RaiseLength { inode_number: inode.number, length });
        tokio::time::timeout(self.client.timeout(), task).await.map_err(|_| Errno::EIO)?;
        locked.lock_state().kernel_cache.has_unconfirmed_length = false;
        Ok(())
    }

    /// Precedes the reply to a write that makes the kernel's length at least `end`. If `O_TRUNC` has
    /// overtaken it, that length exceeds the content, so no padded page may be cached.
    pub(super) async fn drop_overtaken_pages(&self, inode: &Inode, end: u64) {
        if inode.lock_state().record_write_end(end) {
            self.drop_pages(inode, ALL_PAGES).await;
            if let Some(truncation) = &mut inode.lock_state().kernel_cache.truncation {
                truncation.record_overtaken_write();
            }
        }
    }

    /// Returns whether the kernel has `inode`.
    pub(super) async fn drop_pages(&self, inode: &Inode, range: Range<u64>) -> bool {
        self.watchdog.run_task(Task::DropPages { inode_number: inode.number, range }).await
    }

    /// Precedes the grant of a lock to `process_id`. Only a reply with attributes lowers the kernel's
    /// length, so the watchdog asks for them through that process's descriptor. If `/proc` does not
    /// show that, it opens the file itself.
    pub(super) async fn lower_kernel_length(&self, inode: &Arc<Inode>, process_id: u32) {
        if inode.lock_state().get_excess_range().is_some() {
            let task = Task::RefreshAttributes { inode_number: inode.number, process_id };
            let refresh = async {
                self.watchdog.run_task(task).await
                    || self
                        .run_on_file(inode, None, |path| Task::RefreshFileAttributes { path })
                        .await
            };
            let _ = tokio::time::timeout(self.client.timeout(), refresh).await;
            inode.lock_state().clear_excess_range();
        }
    }

    /// Precedes each reply that lets a process reach pages of `inode`, which are valid until `expiry`.
    pub(super) fn extend_page_lease(
        self: &Arc<Self>,
        inode: &Arc<Inode>,
        state: &mut InodeState,
        expiry: BootTime,
    ) {
        let can_modify_pages = state.can_modify_pages();
        let pages = &mut state.pages;
        if expiry > pages.deadline + RENEWAL_INTERVAL || pages.deadline <= BootTime::now() {
            pages.deadline = pages.deadline.max(expiry);
            let (inode_number, deadline) = (inode.number, pages.deadline - BootTime::ZERO);
            self.watchdog.send_message(&Message::SetDeadline { inode_number, deadline });
        }
        if !pages.is_renewing && (pages.served_bytes >= MIN_RENEWED_BYTES || can_modify_pages) {
            pages.is_renewing = true;
            tokio::spawn(self.clone().renew_page_lease(inode.clone()));
        }
    }

    /// Follows the release of the last readable handle. The pages stay for the next open.
    pub(super) fn end_page_lease(&self, inode: &Inode, state: &mut InodeState) {
        if std::mem::take(&mut state.pages.deadline) != BootTime::ZERO {
            self.watchdog.send_message(&Message::CancelDeadline { inode_number: inode.number });
        }
    }

    /// Sends every deadline again, to a watchdog that has been restarted.
    pub(crate) fn resend_page_deadlines(&self) {
        for inode in self.lock_inodes().list_inodes(|state| state.pages.deadline != BootTime::ZERO)
        {
            let (inode_number, deadline) =
                (inode.number, inode.lock_state().pages.deadline - BootTime::ZERO);
            self.watchdog.send_message(&Message::SetDeadline { inode_number, deadline });
        }
    }

    async fn renew_page_lease(self: Arc<Self>, inode: Arc<Inode>) {
        loop {
            tokio::time::sleep(RENEWAL_INTERVAL).await;
            let has_readers = inode.lock_state().has_readers();
            let validation =
                if has_readers { self.validate_version(&inode).await.ok() } else { None };
            let mut state = inode.lock_state();
            match validation.filter(|_| state.has_readers()) {
                Some(file) => {
                    self.extend_page_lease(&inode, &mut state, get_lease_expiry(file.as_ref()))
                }
                None => return state.pages.is_renewing = false,
            }
        }
    }
}
