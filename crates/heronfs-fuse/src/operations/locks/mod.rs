//! `flock` and `fcntl` locks.
//!
//! The [`LockTable`] arbitrates between the processes of this mount. For each locked file, the mount
//! holds one **index lock** with the strongest mode in that table, which excludes other mounts.

mod acquire;
mod consistency;
mod deadlocks;
mod expiry;
mod fairness;
mod fence;
mod holders;
mod mappings;
mod observed_versions;
mod outage;
mod release;
mod sqlite;

use std::collections::HashMap;
use std::sync::Arc;

use heronfs_client::NodeLock;
use heronfs_proto::BootTime;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::{Descriptor, FileSystem};
use crate::inode::Inode;
use crate::lock_table::{Lock, LockTable, LockTarget, WHOLE_FILE};

#[derive(Default)]
pub(super) struct MountLocks {
    table: LockTable,
    /// The files that have a lock or a [`FileReference`], each with its number of references.
    files: HashMap<LockTarget, (Arc<LockedFile>, usize)>,
    fences: HashMap<LockTarget, fence::Fence>,
    holder_groups: holders::HolderGroups,
    write_outages: outage::WriteOutages,
    unlocked_reads: observed_versions::UnlockedReads,
}

#[derive(Default)]
struct LockedFile {
    /// Held for each grant and each change of mode. A [`LockTarget::Inode`] has no index lock.
    index_lock: tokio::sync::Mutex<Option<Arc<NodeLock>>>,
    /// The index lock, from its grant until its release or loss. Each commit of the node requires it.
    required_lock: Mutex<Option<Arc<NodeLock>>>,
    /// The first exclusive grant of the last fence, until the commit of the node at its release.
    granted_at: Mutex<Option<BootTime>>,
    /// Notified after a lock in the table was removed or weakened.
    released: Notify,
    /// Held by the one task that delays a release.
    release_delay: tokio::sync::Mutex<()>,
}

/// Keeps a [`LockedFile`] registered during a request.
struct FileReference {
    file_system: Arc<FileSystem>,
    target: LockTarget,
    file: Arc<LockedFile>,
}

impl Drop for FileReference {
    fn drop(&mut self) {
        let MountLocks { table, files, .. } = &mut *self.file_system.locks.lock();
        let (_, reference_count) = files.get_mut(&self.target).expect("the file is registered");
        *reference_count -= 1;
        if *reference_count == 0 && table.iter_locks(&self.target, &WHOLE_FILE).next().is_none() {
            files.remove(&self.target);
        }
    }
}

fn get_lock_target(inode: &Inode) -> LockTarget {
    let state = inode.lock_state();
    match state.creation() {
        Some(_) => LockTarget::Inode(inode.number),
        None => LockTarget::Node(inode.volume.clone(), state.entry().node_id()),
    }
}

impl FileSystem {
    fn register_file(
        self: &Arc<Self>,
        locks: &mut MountLocks,
        target: LockTarget,
    ) -> FileReference {
        let (file, reference_count) = locks.files.entry(target.clone()).or_insert_with(|| {
            let index_lock = match &target {
                LockTarget::Node(volume, node_id) => {
                    let node_lock = NodeLock::new(self.client.clone(), volume.clone(), *node_id);
                    Some(Arc::new(node_lock))
                }
                LockTarget::Inode(_) => None,
            };
            (Arc::new(LockedFile { index_lock: index_lock.into(), ..Default::default() }), 0)
        });
        *reference_count += 1;
        FileReference { file_system: self.clone(), target, file: file.clone() }
    }

    fn list_locked_files(&self) -> Vec<Arc<LockedFile>> {
        self.locks.lock().files.values().map(|(file, _)| file.clone()).collect()
    }

    fn find_locked_file(&self, target: &LockTarget) -> Option<Arc<LockedFile>> {
        self.locks.lock().files.get(target).map(|(file, _)| file.clone())
    }

    /// Returns the index lock on the node of `inode`.
    pub(super) fn find_required_lock(&self, inode: &Inode) -> Option<Arc<NodeLock>> {
        if self.locks.lock().files.is_empty() {
            return None;
        }
        self.find_locked_file(&get_lock_target(inode))?.required_lock.lock().clone()
    }

    /// Returns the locks of this mount's processes on the file of `inode`.
    fn list_locks(&self, inode: &Inode) -> Vec<Lock> {
        if self.locks.lock().table.is_empty() {
            return Vec::new();
        }
        let target = get_lock_target(inode);
        self.locks.lock().table.iter_locks(&target, &WHOLE_FILE).collect()
    }

    fn list_locked_inodes(&self, node_lock: &NodeLock) -> Vec<Arc<Inode>> {
        self.lock_inodes().list_open_inodes(node_lock.volume(), node_lock.node_id())
    }

    /// Returns whether a read through `descriptor` is under an `fcntl` lock, also one on another file.
    pub(super) fn is_locked_read(&self, descriptor: Descriptor) -> bool {
        let Ok(inode) = self.get_inode(descriptor.inode_number) else { return false };
        let process_id =
            inode.lock_state().find_handle(descriptor.handle_id).map(|it| it.process_id);
        self.has_record_locks(&inode)
            || process_id.is_some_and(|id| self.locks.lock().table.has_record_lock_of(id))
    }

    /// Returns whether a process has an `fcntl` lock on `inode`.
    pub(super) fn has_record_locks(&self, inode: &Inode) -> bool {
        self.list_locks(inode).iter().any(|lock| lock.holder.is_record())
    }
}
