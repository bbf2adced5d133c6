//! The inodes that processes have open or work in, as far as `/proc` shows them.

use std::fs;
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, OFlags, StatxFlags, statx};

use crate::processes::{SEARCH_TIMEOUT, is_own_namespace, parse_field};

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

/// Runs `search`, which can block while its process is in `execve` or `munmap`. Returns `true` if `/proc`
/// cannot tell.
async fn run_search(search: impl FnOnce() -> Option<bool> + Send + 'static) -> bool {
    let task = tokio::task::spawn_blocking(|| search().filter(|_| is_own_namespace()));
    !matches!(tokio::time::timeout(SEARCH_TIMEOUT, task).await, Ok(Ok(Some(false))))
}

/// Returns `false` if `process_id` is known to have no mapping of `inode_number`.
pub(crate) async fn may_have_mapping(process_id: u32, inode_number: u64) -> bool {
    run_search(move || {
        // The list of a process that has ended is empty, and its children can have its mappings.
        let maps = fs::read(format!("/proc/{process_id}/maps")).ok().filter(|it| !it.is_empty())?;
        let has_inode = |line: &str| {
            line.split(' ').nth(4).and_then(|it| it.parse().ok()) == Some(inode_number)
        };
        Some(String::from_utf8_lossy(&maps).lines().any(has_inode))
    })
    .await
}

/// Returns `false` if `thread_id` is known to have descriptors of `inode_number`, and none with `O_DIRECT`.
pub(crate) async fn may_have_direct_descriptor(thread_id: u32, inode_number: u64) -> bool {
    run_search(move || {
        let descriptions =
            iter_paths(&format!("/proc/{thread_id}/fdinfo")).flat_map(fs::read_to_string);
        let own = descriptions.filter(|it| parse_field(it, "ino:", 10) == Some(inode_number));
        let flags =
            own.filter_map(|it| parse_field(&it, "flags:", 8)).reduce(|all, flags| all | flags)?;
        Some(OFlags::from_bits_retain(flags as u32).contains(OFlags::DIRECT))
    })
    .await
}
