//! Keeps a file below a protected directory unprotected while this mount writes it.
//!
//! The index measures `--after` from the last change that it knows. A draft can stay uncommitted for
//! hours, its upload can take minutes, and the stores into a mapping send no request.

use std::collections::{HashMap, HashSet};
use std::future::ready;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::{StreamExt, stream};
use heronfs_proto::BootTime;

use super::FileSystem;
use super::polling::POLL_INTERVAL;
use crate::inode::Inode;
use crate::queue::is_outage;

const MAX_CONCURRENT_REPORTS: usize = 64;
/// The reports wait this long for the stores of mappings.
const WRITEBACK_TIMEOUT: Duration = Duration::from_secs(1);

impl FileSystem {
    /// Reports each draft that has changed since its last report or is being committed, until the mount ends.
    pub(crate) async fn postpone_protections(file_system: Weak<Self>) {
        let (mut reported_times, mut writebacks) = (HashMap::new(), tokio::spawn(ready(())));
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            let Some(file_system) = file_system.upgrade() else { return };
            // In a task, because a writeback must not be canceled.
            if writebacks.is_finished() {
                writebacks = tokio::spawn(file_system.clone().write_back_protected_files());
                let _ = tokio::time::timeout(WRITEBACK_TIMEOUT, &mut writebacks).await;
            }
            let inodes = file_system.lock_inodes().list_changing_inodes();
            reported_times = stream::iter(inodes)
                .map(|inode| file_system.report_draft_change(inode, &reported_times))
                .buffer_unordered(MAX_CONCURRENT_REPORTS)
                .filter_map(ready)
                .collect()
                .await;
        }
    }

    /// Brings the stores into the drafts of the saved files whose volumes have protections.
    async fn write_back_protected_files(self: Arc<Self>) {
        let mut inodes = self.lock_inodes().list_changing_inodes();
        inodes.retain(|inode| {
            let state = inode.lock_state();
            state.may_have_dirty_pages() && state.creation().is_none() && !state.is_unlinked()
        });
        for volume in HashSet::<_>::from_iter(inodes.iter().map(|inode| inode.volume.clone())) {
            let client = self.client.with_timeout(WRITEBACK_TIMEOUT);
            let info = client.lease_volume_info(&volume, |_| true).await;
            if !info.is_ok_and(|info| info.protection_count > 0) {
                inodes.retain(|inode| inode.volume != volume);
            }
        }
        self.write_back_files(inodes).await;
    }

    /// Returns the number of `inode` and the time of its draft's last change, if that needs no further report.
    async fn report_draft_change(
        &self,
        inode: Arc<Inode>,
        reported_times: &HashMap<u64, BootTime>,
    ) -> Option<(u64, BootTime)> {
        let (changed_at, is_committing) = {
            let state = inode.lock_state();
            let draft = state.linked_draft().filter(|_| state.creation().is_none())?;
            (draft.changed_at, draft.is_committing)
        };
        if is_committing || reported_times.get(&inode.number) != Some(&changed_at) {
            // The commit reports any other error.
            let result = self.client.postpone_protection(&inode.get_path()).await;
            if result.is_err_and(|error| is_outage(&error)) {
                return None;
            }
        }
        Some((inode.number, changed_at))
    }
}
