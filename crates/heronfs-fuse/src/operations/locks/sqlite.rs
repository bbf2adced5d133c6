//! Keeps the connections to a SQLite database in WAL mode on one inode.
//!
//! They write the database under the locks of its `-shm` file, so no grant joins two inodes, and each
//! would miss the checkpoints through the other.

use std::sync::Arc;

use heronfs_client::Entry;
use heronfs_proto::BootTime;

use super::FileSystem;
use crate::inode::Inode;
use crate::inode_state::Following;
use crate::inode_table::Location;
use crate::lock_table::Lock;

/// The end of the range that a connection in WAL mode keeps locked until it is closed.
const SHARED_RANGE_END: u64 = 0x4000_0200;
const WAL_INDEX_SUFFIX: &str = "-shm";

fn is_connection_lock(lock: &Lock) -> bool {
    lock.holder.is_record() && lock.range.end == SHARED_RANGE_END
}

impl FileSystem {
    /// Follows a lookup that has found `entry`, a replacement of the version of `inode`. If that has only
    /// idle connections, moves it there, and returns whether the next connection can share it.
    pub(in crate::operations) async fn move_idle_connections(
        &self,
        inode: &Arc<Inode>,
        entry: &Entry,
        requested_at: BootTime,
    ) -> bool {
        if !inode.lock_state().has_only_idle_connections() {
            return false;
        }
        let mut locked = inode.lock_content().await;
        let locks = self.list_locks(inode);
        let is_moved = locks.is_empty()
            && self.change_inode(&mut locked, |state| {
                state.has_only_idle_connections()
                    && state.force_version(entry, requested_at, &locks) == Following::Done
            });
        drop(locked);
        self.synchronize_kernel(inode).await;
        is_moved && Box::pin(self.lower_kernel_length(inode)).await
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
}
