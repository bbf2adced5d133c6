//! The inodes that processes have open or work in.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rustix::fs::{AtFlags, CWD, OFlags, StatxFlags, statx};
use rustix::io::Errno;
use rustix::process::{Pid, test_kill_process};
use tokio::task::spawn_blocking;

use super::{ProcessTable, parse_field, read_text};

/// `/proc` can block on a process that is in `execve` and waits for the very flush that searches.
const READ_TIMEOUT: Duration = Duration::from_millis(500);
/// A duplicate can move to a new child or number during a pass over the processes or the descriptors.
/// One that escapes this many passes is missed, which only commits a truncation early.
const MAX_PASS_COUNT: usize = 4;

/// The origin of a descriptor. Only its opener and younger processes can have inherited it.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Opener {
    pub thread_id: u32,
    /// The descriptor outlasts the thread that has opened it.
    process_id: u32,
    last_process_id: Option<u32>,
}

/// Tells the descriptors of one handle from those of the file's other handles.
#[derive(Default)]
pub(crate) struct HandleFilter {
    /// The access mode and `O_APPEND`, which `/proc` shows.
    pub flags: Option<OFlags>,
    /// Another handle differs only in `O_APPEND`. Otherwise that flag is ignored, because `fcntl`
    /// can change it, as `make` does for its output.
    pub compares_append_flag: bool,
    /// The processes that have opened other handles with these flags. A descriptor of one of them, or of
    /// a descendant, can belong to either handle.
    pub other_opener_ids: Vec<u32>,
}

/// Returns the inode number of the target of `link`, without a request to its file system.
fn read_inode_number(link: PathBuf) -> Option<u64> {
    let flags = AtFlags::STATX_DONT_SYNC | AtFlags::NO_AUTOMOUNT;
    statx(CWD, link, flags, StatxFlags::INO).ok().map(|attributes| attributes.stx_ino)
}

fn iter_paths(directory: Option<PathBuf>) -> impl Iterator<Item = PathBuf> {
    directory.into_iter().flat_map(fs::read_dir).flatten().flatten().map(|entry| entry.path())
}

fn iter_ids(directory: Option<PathBuf>) -> impl Iterator<Item = u32> {
    iter_paths(directory).filter_map(|path| path.file_name()?.to_str()?.parse().ok())
}

/// With `hidepid`, `/proc` lacks threads that exist.
pub(crate) fn has_ended(thread_id: u32) -> bool {
    let id = thread_id.try_into().ok().and_then(Pid::from_raw);
    id.is_some_and(|id| test_kill_process(id) == Err(Errno::SRCH))
}

impl ProcessTable {
    pub(crate) fn iter_process_ids(self) -> impl Iterator<Item = u32> {
        iter_ids(self.root.map(Path::to_owned))
    }

    /// Returns the inode number of each visible descriptor of `thread_id`.
    pub(crate) fn iter_open_inodes(self, thread_id: u32) -> impl Iterator<Item = u64> {
        iter_paths(self.build_path(thread_id, "fd")).filter_map(read_inode_number)
    }

    /// Returns the inode number of the working directory of `thread_id`.
    pub(crate) fn find_working_directory(self, thread_id: u32) -> Option<u64> {
        read_inode_number(self.build_path(thread_id, "cwd")?)
    }

    /// Describes an `open` by `thread_id` that has not returned yet. `process_id` is 0 if unknown.
    pub(crate) fn describe_opener(self, thread_id: u32, process_id: u32) -> Opener {
        Opener { thread_id, process_id, last_process_id: self.find_last_process_id() }
    }

    /// Returns the ID of the youngest process or thread.
    fn find_last_process_id(self) -> Option<u32> {
        read_text(self.root?.join("loadavg"))?.split_whitespace().nth(4)?.parse().ok()
    }

    /// Returns whether the process of `opener` or a younger one has a writable descriptor of `inode_number`.
    pub(crate) async fn has_descriptor(self, opener: Opener, inode_number: u64) -> Option<bool> {
        self.has_duplicate(opener, opener.process_id, inode_number, HandleFilter::default()).await
    }

    /// Returns whether a writable descriptor of `inode_number` remains after a `close` by `closer_id`.
    pub(crate) async fn has_duplicate(
        self,
        opener: Opener,
        closer_id: u32,
        inode_number: u64,
        filter: HandleFilter,
    ) -> Option<bool> {
        let read_count = Arc::<AtomicU64>::default();
        let search = DescriptorSearch {
            processes: self,
            inode_number,
            filter,
            read_count: read_count.clone(),
        };
        let mut task = spawn_blocking(move || search.search_processes(opener, closer_id));
        loop {
            let previous_count = read_count.load(Relaxed);
            match tokio::time::timeout(READ_TIMEOUT, &mut task).await {
                Ok(result) => return result.ok()?,
                Err(_) if read_count.load(Relaxed) == previous_count => return None,
                Err(_) => {}
            }
        }
    }
}

/// Returns whether `id` was allocated after `first` and up to `last`. IDs wrap around.
fn is_allocated_between(id: u32, first: u32, last: u32) -> bool {
    id != first && id.wrapping_sub(first) <= last.wrapping_sub(first)
}

struct DescriptorSearch {
    processes: ProcessTable,
    inode_number: u64,
    filter: HandleFilter,
    read_count: Arc<AtomicU64>,
}

impl DescriptorSearch {
    fn search_processes(&self, opener: Opener, closer_id: u32) -> Option<bool> {
        let mut is_ambiguous = false;
        let mut search_process = |id| {
            let is_found = self.search_process(id)?;
            let may_be_other = is_found && self.may_have_other_handle(id);
            is_ambiguous |= may_be_other;
            Some(is_found && !may_be_other)
        };
        if search_process(closer_id)?
            || (opener.thread_id != closer_id && search_process(opener.process_id)?)
        {
            return Some(true);
        }
        let mut first_id = opener.last_process_id?;
        for _ in 0..MAX_PASS_COUNT {
            let last_id = self.processes.find_last_process_id()?;
            if last_id == first_id {
                break;
            }
            let ids = self.processes.iter_process_ids();
            for id in ids.filter(|&id| is_allocated_between(id, first_id, last_id)) {
                match search_process(id) {
                    Some(false) => {}
                    // Other users start processes too, whose descriptors are hidden.
                    None if !self.is_descendant(id, [opener.process_id, closer_id]) => {}
                    result => return result,
                }
            }
            first_id = last_id;
        }
        (!is_ambiguous).then_some(false)
    }

    fn may_have_other_handle(&self, thread_id: u32) -> bool {
        let opener_ids = &self.filter.other_opener_ids;
        !opener_ids.is_empty()
            && (self.processes.list_ancestry(thread_id))
                .is_none_or(|ids| ids.iter().any(|id| opener_ids.contains(id)))
    }

    /// Returns whether `process_id` is known to descend from the process of one of `thread_ids`.
    fn is_descendant(&self, process_id: u32, thread_ids: [u32; 2]) -> bool {
        let ancestor_ids = thread_ids.map(|id| self.processes.find_process_id(id));
        let ancestry = self.processes.list_ancestry(process_id).unwrap_or_default();
        ancestry.into_iter().any(|id| ancestor_ids.contains(&Some(id)))
    }

    fn search_process(&self, process_id: u32) -> Option<bool> {
        let path = self.processes.build_path(process_id, "fdinfo");
        // A main thread that has ended shows no descriptors, although the other threads have them.
        if iter_paths(path).next().is_none() {
            let mut thread_ids = iter_ids(self.processes.build_path(process_id, "task"));
            if thread_ids.any(|id| self.search_thread(id) == Some(true)) {
                return Some(true);
            }
        }
        self.search_thread(process_id)
    }

    /// This reads `fdinfo`, which unlike `fd` causes no request to the mount.
    fn search_thread(&self, thread_id: u32) -> Option<bool> {
        for _ in 0..MAX_PASS_COUNT {
            self.read_count.fetch_add(1, Relaxed);
            let descriptors = match fs::read_dir(self.processes.build_path(thread_id, "fdinfo")?) {
                Ok(descriptors) => descriptors,
                Err(_) => return has_ended(thread_id).then_some(false),
            };
            let mut is_complete = true;
            for descriptor in descriptors {
                self.read_count.fetch_add(1, Relaxed);
                match descriptor.and_then(|item| fs::read(item.path())) {
                    // The process may have moved it to a number that the listing has passed.
                    Err(error) if error.kind() == ErrorKind::NotFound => is_complete = false,
                    result => {
                        if self.is_duplicate(&String::from_utf8_lossy(&result.ok()?))? {
                            return Some(true);
                        }
                    }
                }
            }
            if is_complete {
                break;
            }
        }
        Some(false)
    }

    /// `description` is the content of a file in `fdinfo`.
    fn is_duplicate(&self, description: &str) -> Option<bool> {
        let flags = OFlags::from_bits_retain(parse_field(description, "flags:", 8)? as u32);
        let mut mask = OFlags::ACCMODE;
        mask.set(OFlags::APPEND, self.filter.compares_append_flag);
        let is_writable = flags.intersects(OFlags::WRONLY | OFlags::RDWR)
            && self.filter.flags.is_none_or(|it| it & mask == flags & mask);
        Some(parse_field(description, "ino:", 10)? == self.inode_number && is_writable)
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
        let search = DescriptorSearch {
            processes,
            inode_number,
            filter: HandleFilter::default(),
            read_count: Arc::default(),
        };
        let _reader = fs::File::open(&path).unwrap();
        let duplicate = writer.try_clone().unwrap();
        drop(writer);
        assert_eq!(search.search_process(std::process::id()), Some(true));
        drop(duplicate);
        assert_eq!(search.search_process(std::process::id()), Some(false));
    }

    #[test]
    fn younger_ids_wrap_around() {
        let list_ids = |first, last| {
            Vec::from_iter((1..7).filter(|&id| is_allocated_between(id, first, last)))
        };
        assert_eq!(
            [list_ids(2, 4), list_ids(5, 2), list_ids(3, 3)],
            [&[3, 4][..], &[1, 2, 6], &[]]
        );
    }
}
