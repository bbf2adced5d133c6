//! The inodes that processes have open or work in, as far as `/proc` shows them.

use std::fs;
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, StatxFlags, statx};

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
