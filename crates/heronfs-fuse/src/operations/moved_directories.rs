//! Moves the kernel's entry of a directory that another client has moved.
//!
//! The kernel resolves `..` and `getcwd` without a request, and moves an entry only when its new
//! name is looked up outside a `rename`. The watchdog therefore looks that name up.

use std::collections::{HashMap, HashSet};
use std::ffi::OsString;
use std::path::Path;
use std::sync::{Arc, Weak};

use tokio::task::spawn_blocking;

use super::FileSystem;
use super::polling::POLL_INTERVAL;
use crate::inode::Inode;
use crate::inode_table::{Location, ROOT_INODE};
use crate::processes::ProcessTable;
use crate::thread_lookups::Relocation;
use crate::watchdog::Task;

/// What tells the directories that a process can resolve `..` from. The kernel also keeps unused ones.
#[derive(Default)]
pub(super) struct DirectoryUsers {
    /// The threads that have looked up a directory since the last poll, or had one open then.
    /// An `O_PATH` descriptor causes no other request.
    thread_ids: HashSet<u32>,
    /// The inode number of each directory handle.
    pub handles: HashMap<u64, u64>,
    /// The directories that a process has entered which `/proc` does not show.
    pub hidden_numbers: HashSet<u64>,
    /// The directories that the kernel may have in another parent than the inode table, each with a
    /// unique mark. A successful lookup by the watchdog removes the mark that preceded it.
    unmoved_marks: HashMap<u64, u64>,
    /// For each directory whose last move was to a name at which the kernel has another inode, that name.
    replaced_locations: HashMap<u64, Location>,
    /// The processes of the last scan. Any other can have inherited a descriptor.
    scanned_process_ids: HashSet<u32>,
}

impl DirectoryUsers {
    /// Follows the lookup of a directory by `thread_id`, whose process can outlast it.
    pub(super) fn record_lookup(&mut self, processes: ProcessTable, thread_id: u32) {
        if self.thread_ids.insert(thread_id) {
            self.thread_ids.extend(processes.find_process_id(thread_id));
        }
    }
}

impl FileSystem {
    /// Moves the directories that are in use to their current paths, until the mount ends.
    pub(crate) async fn poll_directories(file_system: Weak<Self>) {
        let mut has_used_directories = false;
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            let Some(file_system) = file_system.upgrade() else { return };
            let thread_ids = std::mem::take(&mut file_system.directory_users.lock().thread_ids);
            if has_used_directories || !thread_ids.is_empty() {
                let scanner = file_system.clone();
                let scan = spawn_blocking(move || scanner.list_used_directories(thread_ids));
                let directories = scan.await.unwrap_or_default();
                has_used_directories = !directories.is_empty();
                for directory in directories {
                    tokio::spawn(file_system.clone().poll_path(directory));
                }
            }
        }
    }

    fn list_used_directories(&self, mut thread_ids: HashSet<u32>) -> Vec<Arc<Inode>> {
        // No client can move a volume, and the mount point stays where it is.
        let find_directory = |number| {
            self.get_inode(number)
                .ok()
                .filter(|it| it.is_directory() && number != ROOT_INODE && !self.is_volume(number))
        };
        let processes = ProcessTable::for_any_namespace();
        let process_ids = HashSet::from_iter(processes.iter_process_ids());
        let mut numbers = HashSet::<u64>::from_iter(
            process_ids.iter().filter_map(|&id| processes.find_working_directory(id)),
        );
        thread_ids.extend(process_ids.difference(&self.directory_users.lock().scanned_process_ids));
        thread_ids.retain(|&thread_id| {
            let open_numbers = processes.iter_open_inodes(thread_id);
            let directories = Vec::from_iter(open_numbers.filter_map(find_directory));
            numbers.extend(directories.iter().map(|directory| directory.number));
            !directories.is_empty()
        });
        let mut users = self.directory_users.lock();
        users.thread_ids.extend(thread_ids);
        users.scanned_process_ids = process_ids;
        users.unmoved_marks.retain(|&number, _| find_directory(number).is_some());
        users.replaced_locations.retain(|&number, _| find_directory(number).is_some());
        users.hidden_numbers.retain(|&number| find_directory(number).is_some());
        numbers.extend(
            users.handles.values().chain(&users.hidden_numbers).chain(users.unmoved_marks.keys()),
        );
        numbers.into_iter().filter_map(find_directory).collect()
    }

    async fn poll_path(self: Arc<Self>, directory: Arc<Inode>) {
        let Some(path) = self.find_mounted_path(&directory).await else { return };
        let is_known = self.lock_inodes().has_linked_path(directory.number, &path);
        if !is_known || self.find_unmoved_mark(directory.number).is_some() {
            self.look_up_in_kernel(directory.number, path).await;
        }
    }

    /// Returns the current path of `directory` in the form of `describe_path`, unless it has left the
    /// mounted directory. After an error, the next poll asks again.
    async fn find_mounted_path(&self, directory: &Inode) -> Option<String> {
        let client = self.client.with_timeout(POLL_INTERVAL);
        let find_path = async |inode: &Inode| {
            let node_id = inode.lock_state().entry().node_id();
            client.lease_node_path(&inode.volume, node_id).await.ok()?
        };
        let Ok(root) = self.get_inode(ROOT_INODE) else {
            return Some(format!("/{}/{}", directory.volume, find_path(directory).await?.as_str()));
        };
        let (path, root_path) = tokio::join!(find_path(directory), find_path(&root));
        let prefix = self.lock_inodes().describe_path(ROOT_INODE);
        Some(format!("{prefix}/{}", path?.strip_prefix(&root_path?)?))
    }

    /// Returns whether the kernel now has the directory `number` at `path`, which is in the form of `describe_path`.
    async fn look_up_in_kernel(&self, number: u64, path: String) -> bool {
        let mark = self.find_unmoved_mark(number);
        let prefix = self.lock_inodes().describe_path(ROOT_INODE);
        let path = path.strip_prefix(&prefix).unwrap_or(&path);
        let build_task = |mount_point: &Path| Task::LookUpDirectory {
            path: OsString::from_iter([mount_point.as_os_str(), path.as_ref()]),
        };
        // Outdated locations can form a cycle.
        let is_found =
            path.len() < libc::PATH_MAX as usize && self.run_at_mount_point(build_task).await;
        if !is_found {
            // The next poll tries again.
            self.lock_inodes().remove_name(number);
        }
        let marks = &mut self.directory_users.lock().unmoved_marks;
        if is_found && marks.get(&number) == mark.as_ref() {
            marks.remove(&number);
        }
        is_found
    }

    /// Follows a move of the directory `number`. `location` is its new name, if the kernel has another inode there.
    pub(super) fn record_replaced_location(&self, number: u64, location: Option<&Location>) {
        let locations = &mut self.directory_users.lock().replaced_locations;
        match location {
            Some(location) => locations.insert(number, location.clone()),
            None => locations.remove(&number),
        };
    }

    pub(super) fn mark_unmoved(&self, number: u64) {
        self.directory_users.lock().unmoved_marks.insert(number, self.allocate_handle_id());
    }

    pub(super) fn find_unmoved_mark(&self, number: u64) -> Option<u64> {
        self.directory_users.lock().unmoved_marks.get(&number).copied()
    }

    /// Precedes the reply that shows the directory `inode_number` at `location`, in another parent. If any rename
    /// holds the kernel's lock, that system call restarts once with `ESTALE`.
    pub(super) fn start_relocation(
        self: &Arc<Self>,
        inode_number: u64,
        location: &Location,
    ) -> Relocation {
        self.mark_unmoved(inode_number);
        let may_follow_revalidation =
            self.directory_users.lock().replaced_locations.get(&inode_number) == Some(location);
        let (file_system, path) = (self.clone(), self.lock_inodes().describe_path(inode_number));
        let task =
            tokio::spawn(async move { file_system.look_up_in_kernel(inode_number, path).await });
        Relocation { inode_number, may_follow_revalidation, task }
    }
}
