//! Refuses a lock that must not block, once, if its process may have seen an older version.
//!
//! HDF5 and gdbm call `open`, `fstat` and `flock(LOCK_NB)`, and then rely on that length. DuckDB reads its
//! header through an earlier descriptor. Another mount's commit and release can fall in between.

use std::collections::HashMap;
use std::time::Duration;

use heronfs_client::{Entry, VersionId};
use heronfs_proto::BootTime;
use rustix::fs::OFlags;

use super::{FileSystem, get_lock_target};
use crate::inode::{Inode, InodeState};
use crate::lock_table::LockTarget;

/// A read-only `open` counts for this long, which exceeds any delay between two system calls.
const READ_LIFETIME: Duration = Duration::from_secs(300);
/// The older half of the read-only opens is removed when there are this many.
const MAX_READ_COUNT: usize = 1 << 16;

/// A version that a process can have seen without a lock.
#[derive(Clone, Copy)]
pub(crate) struct ObservedVersion {
    version: VersionId,
    is_empty: bool,
}

impl From<&Entry> for ObservedVersion {
    fn from(entry: &Entry) -> Self {
        Self { version: entry.version, is_empty: entry.size == 0 }
    }
}

impl ObservedVersion {
    /// Returns whether another client has changed the content between this version and that of `state`.
    pub(super) fn is_outdated(self, state: &InodeState) -> bool {
        state.last_remote_version > self.version && !(self.is_empty && state.entry.size == 0)
    }
}

/// By file and process ID, the last read-only `open` that no lock request has followed.
#[derive(Default)]
pub(super) struct UnlockedReads(HashMap<(LockTarget, u32), (BootTime, ObservedVersion)>);

impl UnlockedReads {
    fn insert_read(&mut self, key: (LockTarget, u32), observed: ObservedVersion) {
        if self.0.len() >= MAX_READ_COUNT {
            let mut times = Vec::from_iter(self.0.values().map(|(opened_at, _)| *opened_at));
            let median_time = *times.select_nth_unstable(MAX_READ_COUNT / 2).1;
            self.0.retain(|_, (opened_at, _)| *opened_at > median_time);
        }
        self.0.insert(key, (BootTime::now(), observed));
    }

    fn take_read(&mut self, key: &(LockTarget, u32)) -> Option<ObservedVersion> {
        let (opened_at, observed) = self.0.remove(key)?;
        (BootTime::now() - opened_at < READ_LIFETIME).then_some(observed)
    }
}

impl FileSystem {
    /// Accompanies an `open` of `inode` with `flags` by `process_id`. Returns the oldest version on which
    /// that process may base a change through the new handle.
    pub(in crate::operations) fn record_observed_version(
        &self,
        inode: &Inode,
        state: &InodeState,
        process_id: u32,
        flags: OFlags,
    ) -> Option<ObservedVersion> {
        let (key, current) = ((get_lock_target(inode, state), process_id), (&state.entry).into());
        let reads = &mut self.locks.lock().unlocked_reads;
        if !flags.intersects(OFlags::WRONLY | OFlags::RDWR) {
            reads.insert_read(key, current);
            return Some(current);
        }
        let earlier = reads.take_read(&key).filter(|_| !flags.contains(OFlags::TRUNC));
        // Appends follow any version.
        (!flags.contains(OFlags::WRONLY | OFlags::APPEND)).then(|| earlier.unwrap_or(current))
    }

    /// Accompanies a lock request of `process_id` through `handle_id`. Only the first one has a result.
    pub(super) fn take_observed_version(
        &self,
        inode: &Inode,
        handle_id: u64,
        process_id: u32,
    ) -> Option<ObservedVersion> {
        let mut state = inode.lock_state();
        let key = (get_lock_target(inode, &state), process_id);
        self.locks.lock().unlocked_reads.take_read(&key);
        state.handles.get_mut(&handle_id)?.observed_version.take()
    }

    /// Returns the current version of `inode`, or `None` after an error.
    pub(super) async fn fetch_current_version(&self, inode: &Inode) -> Option<ObservedVersion> {
        let entry = Box::pin(self.client.stat(&inode.get_path())).await.ok()?;
        Some((&entry).into())
    }
}
