//! The file system operations, as async functions of inode numbers and handles.

mod append_calls;
mod attributes;
mod checkpoints;
mod close;
mod commit;
mod directory;
mod exited_processes;
mod failed_drafts;
mod hidden_drafts;
mod holes;
mod kernel_probe;
mod locks;
mod lookup;
mod mapping_pins;
mod moved_directories;
mod namespace;
mod open;
mod page_cache;
mod permissions;
mod polling;
mod preload;
mod protection;
mod queueing;
mod read;
mod unreported_failures;
mod versions;
mod volume;
mod write;
mod writeback;

use std::collections::{HashMap, HashSet};
use std::ffi::OsStr;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::SystemTime;

use fuser::Errno;
use heronfs_client::{Client, Name, RemotePath};
use heronfs_proto::BootTime;
use parking_lot::{Mutex, MutexGuard};
use tokio_util::task::TaskTracker;

use crate::Subdirectory;
use crate::credentials::{Credentials, EntryOwner};
use crate::errno::{Result, translate_error};
use crate::inode::{Inode, OuterMutex, OutputSink};
use crate::inode_table::{InodeTable, Location, ROOT_INODE};
use crate::interruption::ChangeTarget;
use crate::processes::ProcessTable;
use crate::queue::CommitQueue;
use crate::running_operations::RunningOperations;
use crate::session_threads::SessionThreads;
use crate::spool_directory::SpoolDirectory;
use crate::sync_errors::SyncErrors;
use crate::thread_lookups::ThreadLookups;
use crate::unmount_watch::UnmountWatch;
use crate::watchdog::Watchdog;

/// The state of one mount.
///
/// An operation can wait while it has the index lock of a file, and then the content of an inode. The
/// mutexes are held for one step, and nothing is locked under the state of an inode.
pub(crate) struct FileSystem {
    /// For the tasks that an operation starts.
    weak_self: Weak<Self>,
    client: Client,
    pub processes: ProcessTable,
    /// If not, the mount point is a directory of one volume.
    has_all_volumes: bool,
    spool_directory: Arc<SpoolDirectory>,
    queue: CommitQueue,
    queue_tasks: queueing::QueueTasks,
    checkpoints: checkpoints::Checkpoints,
    mapping_pins: mapping_pins::MappingPins,
    unawaited_commits: exited_processes::UnawaitedCommits,
    unreported_failures: unreported_failures::UnreportedFailures,
    pub watchdog: Watchdog,
    pub session_threads: SessionThreads,
    /// Set before the session starts.
    pub unmount_watch: OnceLock<UnmountWatch>,
    /// The changes that continue after their killed callers have received `EINTR`, by the time of that.
    pub interrupted_changes: RunningOperations<BootTime>,
    /// Those of them that have a target.
    pub interrupted_targets: RunningOperations<ChangeTarget>,
    /// By handle ID, until their replies.
    pub page_reads: RunningOperations<u64>,
    /// By inode number, while the watchdog can have a mapping.
    hole_queries: RunningOperations<u64>,
    locks: OuterMutex<locks::MountLocks>,
    sync_errors: Mutex<SyncErrors>,
    inodes: OuterMutex<InodeTable>,
    directories: Mutex<HashMap<u64, Arc<tokio::sync::Mutex<directory::OpenDirectory>>>>,
    directory_users: Mutex<moved_directories::DirectoryUsers>,
    writebacks: Mutex<writeback::Writebacks>,
    next_handle_id: AtomicU64,
    thread_lookups: Mutex<ThreadLookups>,
    /// An open has used the file of the last lookup, so a program probably reads small files in turn.
    expects_read: AtomicBool,
    /// The volumes that a lookup has found, so that the removal of a grant is reported as such.
    found_volumes: Mutex<HashSet<Name>>,
    /// The commits and the writebacks in progress. It is closed once the mount is stopping.
    commits: TaskTracker,
    /// The stop of the mount can have ended a job, whose exit must not commit its unfinished files.
    refuses_commits: AtomicBool,
    owner: EntryOwner,
    mounted_at: SystemTime,
}

/// An open file, as the kernel names it.
#[derive(Clone, Copy)]
pub(crate) struct Descriptor {
    pub inode_number: u64,
    pub handle_id: u64,
}

/// A name in a directory, as the thread `thread_id` passed it to the kernel.
pub(crate) struct RequestedName {
    pub parent: u64,
    pub name: Box<OsStr>,
    pub caller: Credentials,
    pub thread_id: u32,
}

impl FileSystem {
    pub(crate) fn new(
        client: Client,
        subdirectory: Option<Subdirectory>,
        spool_directory: Arc<SpoolDirectory>,
        watchdog: Watchdog,
    ) -> Arc<Self> {
        let file_system = Arc::new_cyclic(|weak_self| Self {
            weak_self: weak_self.clone(),
            queue: CommitQueue::new(client.clone(), spool_directory.clone()),
            queue_tasks: Default::default(),
            checkpoints: Default::default(),
            mapping_pins: Default::default(),
            unawaited_commits: Default::default(),
            unreported_failures: Default::default(),
            client,
            has_all_volumes: subdirectory.is_none(),
            spool_directory,
            watchdog,
            session_threads: SessionThreads::default(),
            unmount_watch: OnceLock::new(),
            interrupted_changes: RunningOperations::default(),
            interrupted_targets: RunningOperations::default(),
            page_reads: RunningOperations::default(),
            hole_queries: RunningOperations::default(),
            locks: OuterMutex::default(),
            sync_errors: Mutex::default(),
            processes: ProcessTable::new(),
            inodes: OuterMutex::new(InodeTable::new(Self::build_output_sink(weak_self.clone()))),
            directories: Mutex::default(),
            directory_users: Mutex::default(),
            writebacks: Mutex::default(),
            next_handle_id: AtomicU64::new(1),
            thread_lookups: Mutex::default(),
            expects_read: AtomicBool::new(false),
            found_volumes: Mutex::default(),
            commits: TaskTracker::new(),
            refuses_commits: false.into(),
            owner: EntryOwner {
                user_id: rustix::process::getuid().as_raw(),
                group_id: rustix::process::getgid().as_raw(),
            },
            mounted_at: SystemTime::now(),
        });
        if let Some(Subdirectory { path, entry, requested_at }) = subdirectory {
            file_system.lock_inodes().insert_root(&path, entry, requested_at);
        }
        file_system
    }

    /// Returns whether the entries of the directory `inode_number` are the volumes.
    fn is_volume_list(&self, inode_number: u64) -> bool {
        inode_number == ROOT_INODE && self.has_all_volumes
    }

    fn build_output_sink(weak_self: Weak<Self>) -> OutputSink {
        Arc::new(move |number, output| {
            if let Some(file_system) = weak_self.upgrade() {
                file_system.perform_output(number, output);
            }
        })
    }

    fn clone_reference(&self) -> Arc<Self> {
        self.weak_self.upgrade().expect("the caller has a reference")
    }

    /// Returns a path that leads to this mount now, unless it is detached or covered.
    fn find_mount_point(&self) -> Option<PathBuf> {
        self.unmount_watch.get()?.find_mount_point()
    }

    fn lock_inodes(&self) -> MutexGuard<'_, InodeTable> {
        self.inodes.lock()
    }

    fn get_inode(&self, inode_number: u64) -> Result<Arc<Inode>> {
        self.lock_inodes().get_inode(inode_number)
    }

    fn allocate_handle_id(&self) -> u64 {
        self.next_handle_id.fetch_add(1, Ordering::Relaxed)
    }

    /// Returns the path of `location`, relative to the node of its parent.
    fn build_path(&self, Location { parent, name }: &Location) -> Result<RemotePath> {
        match *parent {
            parent if self.is_volume_list(parent) => name.parse().map(RemotePath::from_volume),
            parent => self.get_inode(parent)?.get_path().join(name),
        }
        .map_err(translate_error)
    }

    /// Returns the name of `inode` in the node of its parent.
    fn find_name_path(&self, inode: &Inode) -> Option<RemotePath> {
        let location = self.lock_inodes().get_location(inode.number).ok()?;
        self.build_path(&location).ok()
    }

    /// Returns the paths by which [`SyncErrors`] knows the file of `inode`.
    fn list_paths(&self, inode: &Inode) -> Vec<RemotePath> {
        let mut paths = vec![inode.get_path()];
        paths.extend(self.find_name_path(inode));
        paths.dedup();
        paths
    }

    fn resolve_name(&self, requested: &RequestedName) -> Result<(Location, RemotePath)> {
        let name = requested.name.to_str().ok_or(Errno::EILSEQ)?.to_owned();
        let location = Location { parent: requested.parent, name };
        self.build_path(&location).map(|path| (location, path))
    }

    /// Like [`Self::resolve_name`], for a change. Volumes are not changed through a mount.
    fn resolve_mutable_name(&self, requested: &RequestedName) -> Result<(Location, RemotePath)> {
        self.finish_lookups(requested.thread_id);
        if self.is_volume_list(requested.parent) {
            return Err(Errno::EPERM);
        }
        self.resolve_name(requested)
    }
}
