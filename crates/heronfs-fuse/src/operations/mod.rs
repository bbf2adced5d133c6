//! The file system operations, as async functions of inode numbers and handles.

mod attributes;
mod commit;
mod directory;
mod file;
mod lookup;
mod namespace;

use std::collections::HashMap;
use std::ffi::OsStr;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::SystemTime;

pub(crate) use attributes::Capacity;
pub(crate) use file::Caller;
use fuser::{Errno, Notifier};
use heronfs_client::{Client, Name, RemotePath};
use heronfs_proto::BootTime;
use heronfs_proto::index::VolumeInfo;
use parking_lot::{Mutex, MutexGuard};
use tokio_util::task::TaskTracker;

use crate::errno::{Result, translate_error};
use crate::inodes::{InodeTable, ROOT_INODE};
use crate::listed_entries::ListedEntries;
use crate::preopened_files::PreopenedFiles;
use crate::spool::SpoolDirectory;

/// The state of one mount.
///
/// The asynchronous locks are taken in this order: a draft's content, `directory_rename_lock`,
/// the `path_lock`s of inodes by number.
pub(crate) struct FileSystem {
    client: Client,
    spool_directory: Arc<SpoolDirectory>,
    inodes: Mutex<InodeTable>,
    files: HandleTable<file::OpenFile>,
    directories: HandleTable<tokio::sync::Mutex<directory::OpenDirectory>>,
    listed_entries: Arc<Mutex<ListedEntries>>,
    preopened_files: Mutex<PreopenedFiles>,
    /// Only volumes that exist have an entry.
    volumes: Mutex<HashMap<Name, (BootTime, VolumeInfo)>>,
    /// The threads and paths whose lookups have just failed, and the times at which they did.
    failed_lookups: Mutex<HashMap<(u32, RemotePath), BootTime>>,
    /// A rename of a directory changes the paths of open files, so it excludes their commits.
    directory_rename_lock: tokio::sync::RwLock<()>,
    commits: TaskTracker,
    notifier: OnceLock<Notifier>,
    owner: (u32, u32),
    mounted_at: SystemTime,
}

impl FileSystem {
    pub(crate) fn new(client: Client, spool_directory: Arc<SpoolDirectory>) -> Self {
        Self {
            client,
            spool_directory,
            inodes: Mutex::default(),
            files: HandleTable::default(),
            directories: HandleTable::default(),
            listed_entries: Arc::default(),
            preopened_files: Mutex::default(),
            volumes: Mutex::default(),
            failed_lookups: Mutex::default(),
            directory_rename_lock: Default::default(),
            commits: TaskTracker::new(),
            notifier: OnceLock::new(),
            owner: (rustix::process::getuid().as_raw(), rustix::process::getgid().as_raw()),
            mounted_at: SystemTime::now(),
        }
    }

    pub(crate) fn set_notifier(&self, notifier: Notifier) {
        self.notifier.get_or_init(|| notifier);
    }

    /// Waits for the commits that are in progress.
    pub(crate) async fn wait_for_commits(&self) {
        self.commits.close();
        self.commits.wait().await;
    }

    fn lock_inodes(&self) -> MutexGuard<'_, InodeTable> {
        self.inodes.lock()
    }

    fn get_path(&self, inode_number: u64) -> Result<RemotePath> {
        Ok(self.lock_inodes().get_inode(inode_number)?.path.clone())
    }

    /// Returns the path of `name` in the directory `parent`.
    fn build_child_path(&self, parent: u64, name: &OsStr) -> Result<RemotePath> {
        let name = name.to_str().ok_or(Errno::EILSEQ)?;
        match parent {
            ROOT_INODE => name.parse().map(RemotePath::from_volume),
            _ => self.get_path(parent)?.join(name),
        }
        .map_err(translate_error)
    }

    /// Like [`Self::build_child_path`], for a change. Volumes are not changed through a mount.
    fn build_mutable_path(&self, parent: u64, name: &OsStr) -> Result<RemotePath> {
        if parent == ROOT_INODE { Err(Errno::EPERM) } else { self.build_child_path(parent, name) }
    }
}

/// Open handles. Their number is bounded by the kernel's limits on open files.
struct HandleTable<T> {
    handles: Mutex<HashMap<u64, Arc<T>>>,
    next_id: AtomicU64,
}

impl<T> Default for HandleTable<T> {
    fn default() -> Self {
        Self { handles: Mutex::default(), next_id: AtomicU64::new(1) }
    }
}

impl<T> HandleTable<T> {
    fn insert_handle(&self, handle: T) -> u64 {
        let handle_id = self.next_id.fetch_add(1, Ordering::Relaxed);
        self.handles.lock().insert(handle_id, Arc::new(handle));
        handle_id
    }

    fn get_handle(&self, handle_id: u64) -> Result<Arc<T>> {
        self.handles.lock().get(&handle_id).cloned().ok_or(Errno::EBADF)
    }

    fn remove_handle(&self, handle_id: u64) -> Result<Arc<T>> {
        self.handles.lock().remove(&handle_id).ok_or(Errno::EBADF)
    }

    fn list_handles(&self) -> Vec<Arc<T>> {
        self.handles.lock().values().cloned().collect()
    }
}
