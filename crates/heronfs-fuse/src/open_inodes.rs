//! The inodes that processes have open or work in, as far as `/proc` shows them.

use std::ffi::OsString;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
use rustix::io::Errno;
use rustix::process::{Pid, test_kill_process};

use crate::processes::is_own_namespace;

/// Returns the inode number of the target of `link`, without a request to its file system.
fn read_inode_number(link: &Path) -> rustix::io::Result<u64> {
    let flags = AtFlags::STATX_DONT_SYNC | AtFlags::NO_AUTOMOUNT;
    statx(CWD, link, flags, StatxFlags::INO).map(|attributes| attributes.stx_ino)
}

fn iter_paths(directory: &str) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.path())
}

/// Returns the link and the inode number of each descriptor of `thread_id`.
pub(crate) fn iter_descriptors(thread_id: u32) -> impl Iterator<Item = (PathBuf, u64)> {
    let links = iter_paths(&format!("/proc/{thread_id}/fd"));
    links.filter_map(|link| read_inode_number(&link).ok().map(|number| (link, number)))
}

pub(crate) fn iter_process_ids() -> impl Iterator<Item = u32> {
    iter_paths("/proc").filter_map(|path| path.file_name()?.to_str()?.parse().ok())
}

/// Returns the inode number of the working directory of `process_id`.
pub(crate) fn read_working_directory(process_id: u32) -> Option<u64> {
    read_inode_number(Path::new(&format!("/proc/{process_id}/cwd"))).ok()
}

/// Returns whether [`read_working_directory`] shows that of `thread_id`.
pub(crate) fn is_working_directory_visible(thread_id: u32) -> bool {
    is_own_namespace() && fs::read_link(format!("/proc/{thread_id}/cwd")).is_ok()
}

fn read_device(path: &Path) -> Option<(u32, u32)> {
    let attributes = statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::empty()).ok()?;
    Some((attributes.stx_dev_major, attributes.stx_dev_minor))
}

/// The mode of a descriptor's link is its access. One with `O_PATH` has none, and its `close` ends no lock.
fn is_read_only(link: &Path) -> bool {
    link.symlink_metadata().is_ok_and(|metadata| metadata.mode() & 0o600 == 0o400)
}

/// The read-only descriptors that a thread had of one file.
pub(crate) struct DescriptorSnapshot {
    process_id: Pid,
    thread_id: u32,
    /// The name of each in `/proc`, and its inode number.
    descriptors: Vec<(OsString, u64)>,
}

impl DescriptorSnapshot {
    /// Returns `None` if `thread_id` of `process_id` has no read-only descriptor of `inode_number` in
    /// the mount at `mount_point`. Other mounts of the cluster have the same inode numbers.
    pub(crate) fn new(
        process_id: u32,
        thread_id: u32,
        mount_point: &Path,
        inode_number: u64,
    ) -> Option<Self> {
        let device = read_device(mount_point)?;
        let process_id = Pid::from_raw(process_id.try_into().ok()?)?;
        let descriptors = iter_descriptors(thread_id).filter(|(link, number)| {
            *number == inode_number && read_device(link) == Some(device) && is_read_only(link)
        });
        let descriptors = Vec::from_iter(
            descriptors.filter_map(|(link, number)| Some((link.file_name()?.to_owned(), number))),
        );
        (!descriptors.is_empty()).then_some(Self { process_id, thread_id, descriptors })
    }

    /// Returns whether one of them is certainly closed.
    pub(crate) fn has_closed_descriptor(&self) -> bool {
        let check_thread = |thread_id: u32| {
            let directory = format!("/proc/{}/task/{thread_id}/fd", self.process_id);
            let is_missing = |(name, number): &(OsString, u64)| match read_inode_number(
                &Path::new(&directory).join(name),
            ) {
                Ok(current_number) => current_number != *number,
                Err(errno) => errno == Errno::NOENT,
            };
            let has_missing = self.descriptors.iter().any(is_missing);
            // A thread that has ended shows no descriptors, although its process keeps them.
            (!has_missing || iter_paths(&directory).next().is_some()).then_some(has_missing)
        };
        check_thread(self.thread_id)
            .or_else(|| check_thread(self.process_id.as_raw_pid().cast_unsigned()))
            .unwrap_or_else(|| test_kill_process(self.process_id) == Err(Errno::SRCH))
    }
}
