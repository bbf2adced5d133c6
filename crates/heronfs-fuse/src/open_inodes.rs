//! The inodes that processes have open or work in, as far as `/proc` shows them.

use std::fs;
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, StatxFlags, statx};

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
