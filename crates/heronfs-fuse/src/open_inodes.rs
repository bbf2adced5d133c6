//! The inodes that processes have open or work in, as far as `/proc` shows them.

use std::fs;
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, StatxFlags, statx};

use crate::processes::is_own_namespace;

/// Returns the inode number of the target of `link`, without a request to its file system.
fn read_inode_number(link: &Path) -> Option<u64> {
    let flags = AtFlags::STATX_DONT_SYNC | AtFlags::NO_AUTOMOUNT;
    statx(CWD, link, flags, StatxFlags::INO).ok().map(|attributes| attributes.stx_ino)
}

fn iter_paths(directory: &str) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.path())
}

/// Returns the link and the inode number of each descriptor of `thread_id`.
pub(crate) fn iter_descriptors(thread_id: u32) -> impl Iterator<Item = (PathBuf, u64)> {
    let links = iter_paths(&format!("/proc/{thread_id}/fd"));
    links.filter_map(|link| read_inode_number(&link).map(|number| (link, number)))
}

/// Returns the inode number of the working directory of each process.
pub(crate) fn iter_working_directories() -> impl Iterator<Item = u64> {
    iter_paths("/proc").filter_map(|process| read_inode_number(&process.join("cwd")))
}

/// Returns whether [`iter_working_directories`] includes that of `thread_id`.
pub(crate) fn is_working_directory_visible(thread_id: u32) -> bool {
    is_own_namespace() && fs::read_link(format!("/proc/{thread_id}/cwd")).is_ok()
}
