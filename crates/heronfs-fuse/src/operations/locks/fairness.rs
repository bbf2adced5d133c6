//! Keeps a mount that locks a file again at once from starving the waiters of other mounts.
//!
//! A waiter polls, so it rarely sees the short time for which such a file is free. After a while it
//! takes a shared index lock on the file's **wait marker**, a node ID that no file has. A blocking
//! request that finds another mount's lock there lets that mount poll first.

use std::sync::Arc;
use std::time::Duration;

use heronfs_client::{LockMode, NodeId};

use super::{FileReference, FileSystem};
use crate::lock_table::LockTarget;

/// A request takes the marker after it has polled for this long.
pub(super) const MARKER_DELAY: Duration = Duration::from_secs(2);
/// The index allocates node IDs in ascending order, and never reaches this bit.
const MARKER_BIT: u64 = 1 << 63;

impl FileSystem {
    /// Returns the wait marker of `target`. If it is locked, pass it to [`Self::finish_release`].
    pub(super) fn register_marker(self: &Arc<Self>, target: &LockTarget) -> Option<FileReference> {
        let LockTarget::Node(volume, node_id) = target else { return None };
        let marker = LockTarget::Node(volume.clone(), NodeId(node_id.0 | MARKER_BIT));
        Some(self.register_file(&mut self.locks.lock(), marker))
    }

    /// Locks `marker` unless this mount has done so. A failure only delays the waiter.
    pub(super) async fn lock_marker(&self, marker: &FileReference) {
        if let Some(node_lock) = &*marker.file.index_lock.lock().await
            && node_lock.mode().is_none()
        {
            let _ = node_lock.set_mode(Some(LockMode::Shared)).await;
        }
    }

    /// Returns whether a process on another mount has waited long for a lock on `target`.
    pub(super) async fn has_remote_waiter(self: &Arc<Self>, target: &LockTarget) -> bool {
        let Some(marker) = self.register_marker(target) else { return false };
        matches!(self.find_remote_conflict(&marker, LockMode::Exclusive).await, Ok(Some(_)))
    }
}
