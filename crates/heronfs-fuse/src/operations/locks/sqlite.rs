//! Keeps the connections to a SQLite database in WAL mode on one inode.
//!
//! They write the database under the locks of its `-shm` file, so no grant joins two inodes, and each
//! would miss the checkpoints through the other.

use std::ops::Range;
use std::sync::Arc;

use rustix::fs::OFlags;

use super::{FileSystem, get_lock_target};
use crate::inode::Inode;
use crate::inode_table::Location;
use crate::lock_table::{Lock, WHOLE_FILE};

/// The end of the range that a connection in WAL mode keeps locked until it is closed.
const SHARED_RANGE_END: u64 = 0x4000_0200;
/// Each transaction locks this byte first.
const PENDING_BYTE: Range<u64> = 0x4000_0000..0x4000_0001;
const WAL_INDEX_SUFFIX: &str = "-shm";

fn is_connection_lock(lock: &Lock) -> bool {
    lock.holder.is_record() && lock.range.end == SHARED_RANGE_END
}

impl FileSystem {
    /// Follows the `open` of `handle_id`. Since version 3.31, SQLite passes `O_NOFOLLOW`.
    pub(in crate::operations) fn record_possible_connection(&self, handle_id: u64, flags: OFlags) {
        if flags.contains(OFlags::NOFOLLOW) {
            self.locks.lock().possible_connections.insert(handle_id, false);
        }
    }

    /// Precedes the grant of `lock` through `inode`, which shows whether that is a database.
    pub(super) fn confirm_connections(&self, inode: &Inode, lock: &Lock) {
        if is_connection_lock(lock) || (lock.holder.is_record() && lock.range == PENDING_BYTE) {
            let state = inode.lock_state();
            let connections = &mut self.locks.lock().possible_connections;
            for &handle_id in state.handles.keys() {
                connections.entry(handle_id).and_modify(|is_confirmed| *is_confirmed = true);
            }
        }
    }

    /// Returns whether `handle_id` is a connection, which has read the header at its `open`, and takes a
    /// lock before any other access.
    pub(super) fn is_connection(&self, handle_id: u64) -> bool {
        self.locks.lock().possible_connections.get(&handle_id) == Some(&true)
    }

    /// Returns whether `lock`, requested through `inode`, would let connections in WAL mode use two
    /// inodes of their database.
    pub(super) fn would_split_database(&self, inode: &Arc<Inode>, lock: &Lock) -> bool {
        let has_two_inodes = |locks: Vec<Lock>| {
            let connections = locks.into_iter().filter(is_connection_lock);
            let numbers = Vec::from_iter(connections.map(|it| it.inode_number));
            numbers.iter().any(|&number| number != numbers[0])
        };
        if !lock.holder.is_record() {
            return false;
        }
        let location = {
            let inodes = self.lock_inodes();
            let others = inodes.list_inodes_of_node(inode);
            others.iter().find_map(|other| inodes.get_location(other.number).ok())
        };
        let Some(location) = location else { return false };
        let list_sibling_locks = |name: String| {
            let sibling = self.lock_inodes().find_by_name(&Location { name, ..location });
            sibling.map_or(Vec::new(), |sibling| self.list_locks(&sibling))
        };
        if is_connection_lock(lock) {
            return has_two_inodes([self.list_locks(inode), vec![lock.clone()]].concat())
                && !list_sibling_locks(format!("{}{WAL_INDEX_SUFFIX}", location.name)).is_empty();
        }
        // Both connections have locked the database before either has locked this file.
        (location.name.strip_suffix(WAL_INDEX_SUFFIX))
            .is_some_and(|name| has_two_inodes(list_sibling_locks(name.to_owned())))
    }

    fn list_locks(&self, inode: &Inode) -> Vec<Lock> {
        let target = get_lock_target(inode, &inode.lock_state());
        self.locks.lock().table.iter_locks(&target, &WHOLE_FILE).collect()
    }
}
