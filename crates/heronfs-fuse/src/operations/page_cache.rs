//! The lease on the pages that the kernel has of an open file.

use std::sync::Arc;
use std::time::Duration;

use heronfs_client::{File, LEASE_DURATION};
use heronfs_proto::BootTime;

use super::FileSystem;
use crate::inode::{Inode, InodeState};
use crate::watchdog::Message;

/// How often the lease is checked. A deadline is not extended by less than this.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
/// Fewer pages than this are dropped when their lease ends, so idle descriptors cost no queries.
const MIN_RENEWED_BYTES: u64 = 1 << 20;

/// Returns the end of the lease on `file`, the result of [`FileSystem::validate_version`].
pub(super) fn get_lease_expiry(file: Option<&File>) -> BootTime {
    file.map_or_else(|| BootTime::now() + LEASE_DURATION, File::lease_expiry)
}

impl FileSystem {
    /// Precedes each reply that lets a process reach pages of `inode`, which are valid until `expiry`.
    pub(super) fn extend_page_lease(
        self: &Arc<Self>,
        inode: &Arc<Inode>,
        state: &mut InodeState,
        expiry: BootTime,
    ) {
        let pages = &mut state.pages;
        if expiry > pages.deadline + RENEWAL_INTERVAL || pages.deadline <= BootTime::now() {
            pages.deadline = pages.deadline.max(expiry);
            let (inode_number, deadline) = (inode.number, pages.deadline);
            self.watchdog.send_message(&Message::SetDeadline { inode_number, deadline });
        }
        if !pages.is_renewing && pages.served_bytes >= MIN_RENEWED_BYTES {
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
            let (inode_number, deadline) = (inode.number, inode.lock_state().pages.deadline);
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
