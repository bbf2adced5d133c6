//! Whether a process still has a file open, according to `/proc`.
//!
//! The kernel sends a flush for every `close`, also for that of a duplicate: a shell redirection,
//! or a child process that inherited the descriptor. A commit there would publish half a file.
//! The last close, the release, comes too late to report an error. So a flush commits unless a
//! process that uses the descriptor still has a duplicate of it.

use std::fs;
use std::time::Duration;

use rustix::fs::OFlags;

/// A process with more descriptors than this is searched only in part.
const MAX_DESCRIPTOR_COUNT: usize = 4096;
/// `/proc` can block on a process that is in `execve` and waits for this very flush.
const SEARCH_TIMEOUT: Duration = Duration::from_millis(500);

/// Returns whether any of `thread_ids` has a writable descriptor of the inode `inode_number`.
/// If `/proc` cannot tell, the result is false, and so the flush commits.
pub(crate) async fn is_open_for_writing(mut thread_ids: Vec<u32>, inode_number: u64) -> bool {
    thread_ids.dedup();
    let search = tokio::task::spawn_blocking(move || {
        thread_ids.into_iter().any(|thread_id| has_writable_descriptor(thread_id, inode_number))
    });
    matches!(tokio::time::timeout(SEARCH_TIMEOUT, search).await, Ok(Ok(true)))
}

/// This reads `fdinfo`, which unlike `fd` causes no request to the mount.
fn has_writable_descriptor(thread_id: u32, inode_number: u64) -> bool {
    let Ok(descriptors) = fs::read_dir(format!("/proc/{thread_id}/fdinfo")) else { return false };
    descriptors
        .take(MAX_DESCRIPTOR_COUNT)
        .filter_map(|descriptor| fs::read_to_string(descriptor.ok()?.path()).ok())
        .any(|description| parse_writable_inode(&description) == Some(inode_number))
}

fn parse_writable_inode(description: &str) -> Option<u64> {
    let find_field = |name| description.lines().find_map(|line| line.strip_prefix(name));
    let flags =
        OFlags::from_bits_retain(u32::from_str_radix(find_field("flags:")?.trim(), 8).ok()?);
    find_field("ino:")?
        .trim()
        .parse()
        .ok()
        .filter(|_| flags.intersects(OFlags::WRONLY | OFlags::RDWR))
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::MetadataExt;

    use super::*;

    #[test]
    fn only_writable_descriptors_of_the_inode_are_found() {
        let (writer, path) = tempfile::NamedTempFile::new().unwrap().into_parts();
        let inode_number = writer.metadata().unwrap().ino();
        let _reader = fs::File::open(&path).unwrap();
        let duplicate = writer.try_clone().unwrap();
        drop(writer);
        assert!(has_writable_descriptor(std::process::id(), inode_number));
        drop(duplicate);
        assert!(!has_writable_descriptor(std::process::id(), inode_number));
    }
}
