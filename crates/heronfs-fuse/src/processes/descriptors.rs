//! The inodes that processes have open or work in.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::fs::{AtFlags, CWD, OFlags, StatxFlags, statx};

use super::{MAX_SEARCH_STEPS, ProcessTable, parse_field, read_text};

/// `/proc` can block on a process that is in `execve` and waits for the very flush that searches.
const SEARCH_TIMEOUT: Duration = Duration::from_millis(500);

/// The origin of a descriptor. Only its opener and younger processes can have inherited it.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Opener {
    pub thread_id: u32,
    last_process_id: Option<u32>,
}

/// Returns the inode number of the target of `link`, without a request to its file system.
fn read_inode_number(link: PathBuf) -> Option<u64> {
    let flags = AtFlags::STATX_DONT_SYNC | AtFlags::NO_AUTOMOUNT;
    statx(CWD, link, flags, StatxFlags::INO).ok().map(|attributes| attributes.stx_ino)
}

fn iter_paths(directory: Option<PathBuf>) -> impl Iterator<Item = PathBuf> {
    directory.into_iter().flat_map(fs::read_dir).flatten().flatten().map(|entry| entry.path())
}

impl ProcessTable {
    pub(crate) fn iter_process_ids(self) -> impl Iterator<Item = u32> {
        let paths = iter_paths(self.root.map(Path::to_owned));
        paths.filter_map(|path| path.file_name()?.to_str()?.parse().ok())
    }

    /// Returns the inode number of each visible descriptor of `thread_id`.
    pub(crate) fn iter_open_inodes(self, thread_id: u32) -> impl Iterator<Item = u64> {
        iter_paths(self.build_path(thread_id, "fd")).filter_map(read_inode_number)
    }

    /// Returns the inode number of the working directory of `thread_id`.
    pub(crate) fn find_working_directory(self, thread_id: u32) -> Option<u64> {
        read_inode_number(self.build_path(thread_id, "cwd")?)
    }

    /// Describes an `open` by `thread_id` that has not returned yet.
    pub(crate) fn describe_opener(self, thread_id: u32) -> Opener {
        Opener { thread_id, last_process_id: self.find_last_process_id() }
    }

    /// Returns the ID of the youngest process or thread.
    fn find_last_process_id(self) -> Option<u32> {
        read_text(self.root?.join("loadavg"))?.split_whitespace().nth(4)?.parse().ok()
    }

    /// Returns whether a writable descriptor of `inode_number` remains after a `close` by `closer_id`.
    pub(crate) async fn has_duplicate(
        self,
        opener: Opener,
        closer_id: u32,
        inode_number: u64,
    ) -> Option<bool> {
        let remaining_steps = MAX_SEARCH_STEPS;
        let mut search = DescriptorSearch { processes: self, inode_number, remaining_steps };
        let task = tokio::task::spawn_blocking(move || search.search_processes(opener, closer_id));
        tokio::time::timeout(SEARCH_TIMEOUT, task).await.ok()?.ok()?
    }
}

struct DescriptorSearch {
    processes: ProcessTable,
    inode_number: u64,
    remaining_steps: usize,
}

impl DescriptorSearch {
    fn search_processes(&mut self, opener: Opener, closer_id: u32) -> Option<bool> {
        if self.search_process(closer_id)?
            || (opener.thread_id != closer_id && self.search_process(opener.thread_id)?)
        {
            return Some(true);
        }
        // If the IDs have wrapped around, this ends at `MAX_SEARCH_STEPS`.
        let mut process_id = opener.last_process_id?;
        while process_id != self.processes.find_last_process_id()? {
            process_id += 1;
            let own_thread = self.processes.root?.join(format!("self/task/{process_id}"));
            if !own_thread.exists() && self.search_process(process_id)? {
                return Some(true);
            }
        }
        Some(false)
    }

    /// This reads `fdinfo`, which unlike `fd` causes no request to the mount.
    fn search_process(&mut self, process_id: u32) -> Option<bool> {
        'listing: loop {
            self.remaining_steps = self.remaining_steps.checked_sub(1)?;
            let descriptors = match fs::read_dir(self.processes.build_path(process_id, "fdinfo")?) {
                Ok(descriptors) => descriptors,
                Err(error) => return (error.kind() == ErrorKind::NotFound).then_some(false),
            };
            for descriptor in descriptors {
                self.remaining_steps = self.remaining_steps.checked_sub(1)?;
                let description = match descriptor.and_then(|item| fs::read(item.path())) {
                    // The process may have moved it to a number that the listing has passed.
                    Err(error) if error.kind() == ErrorKind::NotFound => continue 'listing,
                    result => result.ok()?,
                };
                let description = String::from_utf8_lossy(&description);
                let flags =
                    OFlags::from_bits_retain(parse_field(&description, "flags:", 8)? as u32);
                if parse_field(&description, "ino:", 10)? == self.inode_number
                    && flags.intersects(OFlags::WRONLY | OFlags::RDWR)
                {
                    return Some(true);
                }
            }
            return Some(false);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::MetadataExt;

    use super::*;

    #[test]
    fn only_writable_descriptors_of_the_inode_are_found() {
        let (writer, path) = tempfile::NamedTempFile::new().unwrap().into_parts();
        let (processes, inode_number) = (ProcessTable::new(), writer.metadata().unwrap().ino());
        let search_own_process = |remaining_steps| {
            DescriptorSearch { processes, inode_number, remaining_steps }
                .search_process(std::process::id())
        };
        let _reader = fs::File::open(&path).unwrap();
        let duplicate = writer.try_clone().unwrap();
        drop(writer);
        assert_eq!(search_own_process(usize::MAX), Some(true));
        drop(duplicate);
        assert_eq!(search_own_process(usize::MAX), Some(false));
        assert_eq!(search_own_process(2), None);
    }
}
