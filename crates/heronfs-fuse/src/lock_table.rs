//! The file locks of this mount's processes, with the rules of a local file system.

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;

use heronfs_client::{LockMode, Name, NodeId, NodeLock};
use indexmap::IndexMap;
use rangemap::RangeMap;

#[cfg(test)]
mod tests;

/// Every offset that a lock can cover.
pub(crate) const WHOLE_FILE: Range<u64> = 0..1 << 63;

/// A locked file.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum LockTarget {
    /// All inodes of a node share its locks.
    Node(Name, NodeId),
    /// The number of an inode that was unlinked before its first commit.
    Inode(u64),
}

impl From<&NodeLock> for LockTarget {
    fn from(node_lock: &NodeLock) -> Self {
        Self::Node(node_lock.volume().clone(), node_lock.node_id())
    }
}

/// The kernel's lock owner. Owners of different variants never conflict.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum LockOwnerId {
    /// The open file description of an `flock`.
    Flock(u64),
    /// The descriptor table of a POSIX lock, or the open file description of an OFD lock.
    Record(u64),
}

impl LockOwnerId {
    pub(crate) fn is_record(self) -> bool {
        matches!(self, Self::Record(_))
    }
}

/// A lock that is held or requested.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Lock {
    pub holder: LockOwnerId,
    pub range: Range<u64>,
    /// `Shared` or `Exclusive`.
    pub mode: LockMode,
    /// The inode and the handle of the request.
    pub inode_number: u64,
    pub handle_id: u64,
    pub process_id: u32,
}

/// A holder, and the inode through which it locks.
///
/// A file that another client has replaced can be open as two inodes. SQLite keeps the connections of a
/// process apart by `st_ino`, so locks through different inodes must conflict, and end separately.
pub(crate) type LockOwnerKey = (LockOwnerId, u64);

impl Lock {
    pub(crate) fn get_key(&self) -> LockOwnerKey {
        (self.holder, self.inode_number)
    }
}

/// A request that has met a conflict and will try again.
pub(crate) struct Waiter {
    pub target: LockTarget,
    pub lock: Lock,
    /// It waits for an `fcntl` lock without a timeout.
    pub can_deadlock: bool,
    /// It waits for other mounts to release their shared locks, while this mount keeps its own.
    pub is_upgrading: bool,
}

#[derive(Default)]
struct HeldRanges {
    /// The mode and the handle ID of each range.
    ranges: RangeMap<u64, (LockMode, u64)>,
    process_id: u32,
    /// The index lock has expired, so they exclude only the processes of this mount.
    is_lost: bool,
}

#[derive(Default)]
pub(crate) struct LockTable {
    /// The holders of each file, oldest first. No map is empty.
    files: HashMap<LockTarget, IndexMap<LockOwnerKey, HeldRanges>>,
    /// By a unique number.
    pub waiters: HashMap<u64, Waiter>,
}

impl LockTable {
    pub(crate) fn is_empty(&self) -> bool {
        self.files.is_empty()
    }

    pub(crate) fn has_lock(&self, target: &LockTarget, key: LockOwnerKey) -> bool {
        self.files.get(target).is_some_and(|holders| holders.contains_key(&key))
    }

    /// Returns whether `process_id` has an `fcntl` lock on any file.
    pub(crate) fn has_record_lock_of(&self, process_id: u32) -> bool {
        let mut holders = self.files.values().flatten();
        holders.any(|(key, held)| key.0.is_record() && held.process_id == process_id)
    }

    /// Lost locks count too.
    pub(crate) fn has_exclusive_lock(&self, target: &LockTarget) -> bool {
        self.iter_locks(target, &WHOLE_FILE).any(|lock| lock.mode == LockMode::Exclusive)
    }

    fn iter_holders<'a>(
        &'a self,
        target: &LockTarget,
    ) -> impl Iterator<Item = (&'a LockOwnerKey, &'a HeldRanges)> + use<'a> {
        self.files.get(target).into_iter().flatten()
    }

    /// Returns the locks on `target` that overlap `range`.
    pub(crate) fn iter_locks(
        &self,
        target: &LockTarget,
        range: &Range<u64>,
    ) -> impl Iterator<Item = Lock> {
        self.iter_holders(target).flat_map(move |(&(holder, inode_number), held)| {
            held.ranges.overlapping(range).map(move |(range, &(mode, handle_id))| Lock {
                holder,
                range: range.clone(),
                mode,
                inode_number,
                handle_id,
                process_id: held.process_id,
            })
        })
    }

    /// Returns the overlapping conflicts first. Each inode has a draft of its own, so exclusive locks
    /// through different inodes conflict in any range.
    fn iter_conflicts(&self, target: &LockTarget, lock: &Lock) -> impl Iterator<Item = Lock> {
        let overlapping = self
            .iter_locks(target, &lock.range)
            .filter(|other| other.get_key() != lock.get_key() && other.mode.excludes(lock.mode));
        let other_writers = self.iter_locks(target, &WHOLE_FILE).filter(|other| {
            other.inode_number != lock.inode_number
                && (other.mode, lock.mode) == (LockMode::Exclusive, LockMode::Exclusive)
        });
        let conflicts = overlapping.chain(other_writers);
        conflicts.filter(|other| other.holder.is_record() == lock.holder.is_record())
    }

    pub(crate) fn find_conflict(&self, target: &LockTarget, lock: &Lock) -> Option<Lock> {
        self.iter_conflicts(target, lock).next()
    }

    /// Returns whether a wait for `lock` would close a cycle. Linux detects none for `flock`.
    pub(crate) fn would_deadlock(&self, target: &LockTarget, lock: &Lock) -> bool {
        let (mut visited, mut pending) = (BTreeSet::new(), vec![(target, lock)]);
        while let Some((target, request)) = pending.pop().filter(|_| lock.holder.is_record()) {
            for Lock { holder, .. } in self.iter_conflicts(target, request) {
                if visited.insert(holder) {
                    let waiters = (self.waiters.values())
                        .filter(|waiter| waiter.can_deadlock && waiter.lock.holder == holder);
                    pending.extend(waiters.map(|waiter| (&waiter.target, &waiter.lock)));
                }
            }
        }
        visited.contains(&lock.holder)
    }

    /// Returns the files that stay locked while `holder` waits for `target`, and whether that excludes
    /// readers. They are its own, and those of the holders that wait for it.
    pub(crate) fn list_blocked_files(
        &self,
        target: &LockTarget,
        holder: LockOwnerId,
    ) -> Vec<(LockTarget, bool)> {
        let (mut blocked, mut pending) = (BTreeSet::from([holder]), vec![holder]);
        while let Some(holder) = pending.pop() {
            for Waiter { target, lock, .. } in self.waiters.values().filter(|it| it.can_deadlock) {
                if self.iter_conflicts(target, lock).any(|conflict| conflict.holder == holder)
                    && blocked.insert(lock.holder)
                {
                    pending.push(lock.holder);
                }
            }
        }
        let files = self.files.iter().filter_map(|(file, holders)| {
            let held = holders.iter().filter(|(it, held)| blocked.contains(&it.0) && !held.is_lost);
            let mode = held.flat_map(|(_, held)| held.ranges.iter().map(|(_, it)| it.0)).max()?;
            // An upgrade excludes new readers.
            let is_upgrading = file == target && holders.keys().any(|key| key.0 == holder);
            Some((file.clone(), mode == LockMode::Exclusive || is_upgrading))
        });
        files.collect()
    }

    /// Grants `lock`, which has no conflict. It replaces what its holder had in that range.
    pub(crate) fn insert_lock(&mut self, target: &LockTarget, lock: &Lock) {
        let held = self.files.entry(target.clone()).or_default().entry(lock.get_key()).or_default();
        (held.process_id, held.is_lost) = (lock.process_id, false);
        held.ranges.insert(lock.range.clone(), (lock.mode, lock.handle_id));
    }

    /// Removes `range` from the locks that satisfy `is_selected`, and returns whether there were any.
    pub(crate) fn remove_locks(
        &mut self,
        target: &LockTarget,
        range: &Range<u64>,
        is_selected: impl Fn(&Lock) -> bool,
    ) -> bool {
        let locks = Vec::from_iter(self.iter_locks(target, range).filter(is_selected));
        let Some(holders) = self.files.get_mut(target) else { return false };
        for lock in &locks {
            let overlap = lock.range.start.max(range.start)..lock.range.end.min(range.end);
            holders[&lock.get_key()].ranges.remove(overlap);
        }
        holders.retain(|_, held| !held.ranges.is_empty());
        if holders.is_empty() {
            self.files.remove(target);
        }
        !locks.is_empty()
    }

    /// Records that the index lock of `target` has expired.
    pub(crate) fn mark_lost(&mut self, target: &LockTarget) {
        for (_, held) in self.files.get_mut(target).into_iter().flatten() {
            held.is_lost = true;
        }
    }

    /// Returns the mode of the index lock that the mount must keep on `target`.
    pub(crate) fn get_required_mode(&self, target: &LockTarget) -> Option<LockMode> {
        let holders = self.iter_holders(target).filter(|(_, held)| !held.is_lost);
        let modes = holders.flat_map(|(_, held)| held.ranges.iter().map(|(_, &(mode, _))| mode));
        let is_upgrading = |waiter: &Waiter| waiter.is_upgrading && waiter.target == *target;
        match modes.max() {
            Some(LockMode::Shared) if self.waiters.values().any(is_upgrading) => {
                Some(LockMode::Upgrading)
            }
            mode => mode,
        }
    }
}
