//! Refuses a lock that must not block if the file's length has changed since its caller could read it.
//!
//! HDF5 calls `open`, `fstat` and `flock(LOCK_NB)`, and overwrites a file that it has seen empty. On a
//! local disk that takes microseconds. Here another mount's commit and release can fall in between.

use std::time::Duration;

use heronfs_proto::BootTime;

use super::FileSystem;
use crate::inode::{Inode, InodeState, LockUse};

/// A request that follows the `open` within this time cannot have waited for another mount's commit.
const MAX_OPEN_DELAY: Duration = Duration::from_millis(2);

impl InodeState {
    fn has_uncommitted_writes(&self) -> bool {
        self.draft.as_ref().is_some_and(|draft| draft.has_writes)
    }

    /// Precedes the reply to the `open` of `handle_id`.
    pub(in crate::operations) fn record_opened_length(&mut self, handle_id: u64) {
        let opened =
            (!self.has_uncommitted_writes()).then(|| (BootTime::now(), self.get_reported_length()));
        self.handles.entry(handle_id).and_modify(|handle| handle.opened_length = opened);
    }

    /// Precedes a lock request of `handle_id`. Returns the length at its `open`, if the request is its
    /// first and follows at once, and this mount has not changed the length.
    pub(super) fn find_opened_length(&self, handle_id: u64) -> Option<u64> {
        let handle = self.handles.get(&handle_id).filter(|it| it.lock_use == LockUse::None)?;
        let (opened_at, length) = handle.opened_length?;
        let is_changed_locally = self.has_writes_through(handle_id)
            || (self.draft.is_some() && self.get_length() != length);
        (!is_changed_locally && BootTime::now() - opened_at < MAX_OPEN_DELAY).then_some(length)
    }

    /// Follows the move to the current version. Returns whether another client has changed `length`.
    pub(super) fn has_other_length(&self, length: u64) -> bool {
        ![self.entry.size, self.get_length()].contains(&length) && !self.has_uncommitted_writes()
    }
}

impl FileSystem {
    /// Returns the length of the current version of `inode`, or `None` after an error.
    pub(super) async fn fetch_length(&self, inode: &Inode) -> Option<u64> {
        Box::pin(self.client.stat(&inode.get_path())).await.ok().map(|entry| entry.size)
    }
}
