//! Keeps a file below a protected directory unprotected while this mount writes it.
//!
//! The index measures `--after` from the last change that it knows, and a draft can stay uncommitted
//! for hours.

use std::collections::HashMap;
use std::future::ready;
use std::sync::{Arc, Weak};

use futures::{StreamExt, stream};
use heronfs_client::ErrorKind;
use heronfs_proto::BootTime;

use super::FileSystem;
use super::polling::POLL_INTERVAL;
use crate::inode::Inode;

const MAX_CONCURRENT_REPORTS: usize = 64;

impl FileSystem {
    /// Reports each draft that has changed since its last report, until the mount ends.
    pub(crate) async fn postpone_protections(file_system: Weak<Self>) {
        let mut reported_times = HashMap::new();
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            let Some(file_system) = file_system.upgrade() else { return };
            let inodes = file_system.lock_inodes().list_changing_inodes();
            reported_times = stream::iter(inodes)
                .map(|inode| file_system.report_draft_change(inode, &reported_times))
                .buffer_unordered(MAX_CONCURRENT_REPORTS)
                .filter_map(ready)
                .collect()
                .await;
        }
    }

    /// Returns the number of `inode` and the time of its draft's last change, if that needs no further report.
    async fn report_draft_change(
        &self,
        inode: Arc<Inode>,
        reported_times: &HashMap<u64, BootTime>,
    ) -> Option<(u64, BootTime)> {
        let changed_at = {
            let state = inode.lock_state();
            state.linked_draft().filter(|_| state.creation().is_none())?.changed_at
        };
        if reported_times.get(&inode.number) != Some(&changed_at) {
            let result = self.client.postpone_protection(&inode.get_path()).await;
            // The commit reports any other error.
            if result.is_err_and(|error| {
                matches!(error.kind(), ErrorKind::Unavailable | ErrorKind::OutcomeUnknown)
            }) {
                return None;
            }
        }
        Some((inode.number, changed_at))
    }
}
