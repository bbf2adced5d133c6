//! Refuses a lock that must not block, once, if its process may have seen an older version.
//!
//! HDF5 and gdbm call `open`, `fstat` and `flock(LOCK_NB)`, and then rely on that length. DuckDB reads its
//! header through an earlier descriptor. Another mount's commit and release can fall in between.

use std::collections::HashMap;
use std::time::Duration;

use heronfs_proto::BootTime;
use rustix::fs::OFlags;

use super::{FileSystem, get_lock_target};
use crate::inode::Inode;
use crate::inode_state::ObservedVersion;
use crate::lock_table::LockTarget;

/// A read-only `open` counts for this long, which exceeds any delay between two system calls.
const READ_LIFETIME: Duration = Duration::from_secs(300);
/// The older half of the read-only opens is removed when there are this many.
const MAX_READ_COUNT: usize = 1 << 16;

/// By file and process ID, the last read-only `open` that no lock request has followed.
#[derive(Default)]
pub(super) struct UnlockedReads {
    by_file: HashMap<LockTarget, HashMap<u32, (BootTime, ObservedVersion)>>,
    read_count: usize,
}

impl UnlockedReads {
    fn insert_read(&mut self, (target, process_id): (LockTarget, u32), observed: ObservedVersion) {
        if self.read_count >= MAX_READ_COUNT {
            let reads = self.by_file.values().flat_map(HashMap::values);
            let mut times = Vec::from_iter(reads.map(|(opened_at, _)| *opened_at));
            let median_time = *times.select_nth_unstable(MAX_READ_COUNT / 2).1;
            self.by_file.retain(|_, reads| {
                reads.retain(|_, (opened_at, _)| *opened_at > median_time);
                !reads.is_empty()
            });
            self.read_count = self.by_file.values().map(HashMap::len).sum();
        }
        let reads = self.by_file.entry(target).or_default();
        let replaced = reads.insert(process_id, (BootTime::now(), observed));
        self.read_count += usize::from(replaced.is_none());
    }

    fn take_read(&mut self, (target, process_id): &(LockTarget, u32)) -> Option<ObservedVersion> {
        let reads = self.by_file.get_mut(target)?;
        let (opened_at, observed) = reads.remove(process_id)?;
        self.read_count -= 1;
        if reads.is_empty() {
            self.by_file.remove(target);
        }
        (BootTime::now() - opened_at < READ_LIFETIME).then_some(observed)
    }
}

impl FileSystem {
    /// Accompanies an `open` of `inode` with `flags` by `process_id`. Returns the oldest version on which
    /// that process may base a change through the new handle.
    pub(in crate::operations) fn record_observed_version(
        &self,
        inode: &Inode,
        process_id: u32,
        flags: OFlags,
    ) -> Option<ObservedVersion> {
        let key = (get_lock_target(inode), process_id);
        let current = inode.lock_state().entry().into();
        let reads = &mut self.locks.lock().unlocked_reads;
        if !flags.intersects(OFlags::WRONLY | OFlags::RDWR) {
            reads.insert_read(key, current);
            return Some(current);
        }
        let earlier = reads.take_read(&key).filter(|_| !flags.contains(OFlags::TRUNC));
        // Appends follow any version.
        (!flags.contains(OFlags::WRONLY | OFlags::APPEND)).then(|| earlier.unwrap_or(current))
    }

    /// Follows a commit of `inode`. The kernel can evict that inode, and the next one of the file cannot tell
    /// that this mount has written its version.
    pub(in crate::operations) fn advance_unlocked_reads(&self, inode: &Inode) {
        let target = get_lock_target(inode);
        let (current, change) = {
            let state = inode.lock_state();
            (state.entry().into(), state.get_remote_change())
        };
        let mut locks = self.locks.lock();
        let reads =
            locks.unlocked_reads.by_file.get_mut(&target).into_iter().flat_map(HashMap::values_mut);
        reads.filter(|(_, observed)| !observed.precedes(change)).for_each(|read| read.1 = current);
    }

    /// Accompanies a lock request of `process_id`.
    pub(super) fn forget_unlocked_read(&self, inode: &Inode, process_id: u32) {
        let key = (get_lock_target(inode), process_id);
        self.locks.lock().unlocked_reads.take_read(&key);
    }

    /// Returns the current version of `inode`, or `None` after an error.
    pub(super) async fn fetch_current_version(&self, inode: &Inode) -> Option<ObservedVersion> {
        let entry = Box::pin(self.client.stat(&inode.get_path())).await.ok()?;
        Some((&entry).into())
    }
}
