//! The periodic check for appends that a process can miss without sending a request.
//!
//! `copy_file_range`, `sendfile` and page faults stop at the kernel's length, and do not ask for a newer one.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use fuser::Errno;
use heronfs_client::Name;
use heronfs_proto::index::{MAX_PAGE_LENGTH, Query, Reply, VersionStatus};

use super::FileSystem;
use super::versions::AppendPolicy;
use crate::inode::{Inode, InodeState};

/// Two polls fit in the 10 s after which a change must be visible.
pub(super) const POLL_INTERVAL: Duration = Duration::from_secs(4);

/// Splits `inodes` into the arguments of queries, each of one volume.
pub(super) fn split_into_batches(inodes: Vec<Arc<Inode>>) -> Vec<(Name, Vec<Arc<Inode>>)> {
    let mut by_volume = HashMap::<Name, Vec<_>>::new();
    for inode in inodes {
        by_volume.entry(inode.volume.clone()).or_default().push(inode);
    }
    let batches = by_volume.values().flat_map(|inodes| inodes.chunks(MAX_PAGE_LENGTH));
    batches.map(|batch| (batch[0].volume.clone(), batch.to_vec())).collect()
}

fn may_miss_append(state: &InodeState) -> bool {
    state.can_be_looked_up()
        && !state.is_recently_validated()
        && !state.has_incompatible_successor()
        && (state.can_merge_creation() || !state.is_local())
}

impl FileSystem {
    /// Gives the files that are open for reading their current length, until the mount ends.
    pub(crate) async fn poll_open_files(file_system: Weak<Self>) {
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            let Some(file_system) = file_system.upgrade() else { return };
            let mut inodes = file_system.lock_inodes().list_read_inodes();
            // An `munmap` sends no writeback if its pages are clean.
            if inodes.iter().any(|inode| inode.lock_state().may_have_dirty_pages()) {
                file_system.check_detachment();
            }
            inodes.retain(|inode| may_miss_append(&inode.lock_state()));
            for (volume, batch) in split_into_batches(inodes) {
                tokio::spawn(file_system.clone().poll_versions(volume, batch));
            }
        }
    }

    async fn poll_versions(self: Arc<Self>, volume: Name, inodes: Vec<Arc<Inode>>) {
        let versions = inodes.iter().map(|inode| inode.lock_state().entry.version);
        let (client, query) = (
            self.client.with_timeout(POLL_INTERVAL),
            Query::GetVersionStatuses(versions.collect()),
        );
        // After an error, the next poll asks again.
        let Ok(Reply::VersionStatuses(statuses)) = client.query(&volume, query).await else {
            return;
        };
        for (inode, status) in inodes.into_iter().zip(statuses) {
            if status != VersionStatus::Current {
                tokio::spawn(self.clone().follow_append(inode));
            }
        }
    }

    async fn follow_append(self: Arc<Self>, inode: Arc<Inode>) {
        let (version, is_new) = {
            let mut state = inode.lock_state();
            let length = state.get_length();
            state.unobserved_offset.get_or_insert(length);
            (state.entry.version, state.creation.is_some())
        };
        let result = match is_new {
            true => self.refresh_creation(&inode, AppendPolicy::Wait).await,
            false => self.refresh_version(&inode, &inode.get_path()).await,
        };
        if result == Err(Errno::ESTALE) {
            inode.lock_state().version_with_incompatible_successor = Some(version);
        }
        self.send_kernel_update(&inode).await;
        self.raise_stale_length(&inode).await;
    }
}
