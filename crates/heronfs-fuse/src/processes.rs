//! What `/proc` tells about the callers: their processes, pending signals and descriptors.
//!
//! Every `close` by a process that wrote also commits where `/proc` is unavailable.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;
use std::time::Duration;

use rustix::fs::OFlags;
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open};

/// A search reads at most this many directories and files.
const MAX_SEARCH_STEPS: usize = 1024;
/// `/proc` can block on a process that is in `execve` and waits for the very flush that searches.
pub(crate) const SEARCH_TIMEOUT: Duration = Duration::from_millis(500);

/// Returns whether one of `signals` is pending for `thread_id`, and is neither blocked nor handled.
pub(crate) fn has_pending_signal(thread_id: u32, signals: &[Signal]) -> bool {
    let status = read_status(thread_id);
    let parse_mask = |name| parse_field(&status, name, 16).unwrap_or(0);
    let survived = parse_mask("SigBlk:") | parse_mask("SigCgt:");
    let pending = (parse_mask("SigPnd:") | parse_mask("ShdPnd:")) & !survived;
    signals.iter().any(|signal| pending >> (signal.as_raw() - 1) & 1 == 1)
}

/// Returns whether the daemon's own thread `thread_id` is running, or waits only for a core or a page.
pub(crate) fn is_runnable(thread_id: u32) -> bool {
    matches!(read_thread_state(thread_id), Some('R' | 'D'))
}

/// Returns the state of `thread_id`, as `ps` shows it. Its `stat` file would wait for an `execve`, whose
/// flush can wait for this daemon.
pub(crate) fn read_thread_state(thread_id: u32) -> Option<char> {
    read_status(thread_id)
        .lines()
        .find_map(|line| line.strip_prefix("State:"))?
        .trim()
        .chars()
        .next()
}

/// Returns the ID of the process of `thread_id`, or `None` if `/proc` cannot tell.
pub(crate) fn read_process_id(thread_id: u32) -> Option<u32> {
    // This succeeds only for the main thread of a process, and is much faster than `/proc`.
    if pidfd_open(Pid::from_raw(thread_id.try_into().ok()?)?, PidfdFlags::empty()).is_ok() {
        return Some(thread_id);
    }
    let process_id = parse_field(&read_status(thread_id), "Tgid:", 10)?;
    is_own_namespace().then_some(process_id as u32)
}

/// Returns whether `thread_id` is closing its descriptors in its exit, and so sees no error. It has no memory by then.
pub(crate) fn is_exiting(thread_id: u32) -> bool {
    let status = read_status(thread_id);
    !status.is_empty() && !status.contains("\nVmSize:") && is_own_namespace()
}

/// Returns the session of `thread_id`, or `None` if `/proc` cannot tell.
pub(crate) fn get_session_id(thread_id: u32) -> Option<u32> {
    let status = read_status(thread_id);
    let field = status.lines().find_map(|line| line.strip_prefix("NSsid:"))?;
    field.split_whitespace().next()?.parse().ok().filter(|_| is_own_namespace())
}

/// Returns the process of `thread_id` and then its ancestors, or `None` if `/proc` cannot tell. A
/// process that is ending may have lost its parent already, so that gives `None` too.
pub(crate) fn read_ancestry(thread_id: u32) -> Option<Vec<u32>> {
    let mut status = read_status(thread_id);
    let is_live = status.contains("\nVmSize:") && !has_pending_signal(thread_id, &[Signal::KILL]);
    let mut process_ids = Vec::new();
    while is_live && process_ids.len() < MAX_SEARCH_STEPS {
        process_ids.push(parse_field(&status, "Tgid:", 10)? as u32);
        match parse_field(&status, "PPid:", 10)? {
            0 => return is_own_namespace().then_some(process_ids),
            parent_id => status = read_status(parent_id as u32),
        }
    }
    None
}

/// Returns whether `/proc` shows the daemon's PID namespace, whose IDs the requests contain.
pub(crate) fn is_own_namespace() -> bool {
    fs::read_link("/proc/self").is_ok_and(|path| path == Path::new(&std::process::id().to_string()))
}

/// Returns an empty string if the status of `thread_id` is unreadable.
pub(crate) fn read_status(thread_id: u32) -> String {
    let status = fs::read(format!("/proc/{thread_id}/status")).unwrap_or_default();
    String::from_utf8_lossy(&status).into_owned()
}

pub(crate) fn parse_field(text: &str, name: &str, radix: u32) -> Option<u64> {
    u64::from_str_radix(text.lines().find_map(|line| line.strip_prefix(name))?.trim(), radix).ok()
}

/// Returns the ID of the youngest process or thread.
fn read_last_process_id() -> Option<u32> {
    fs::read_to_string("/proc/loadavg").ok()?.split_whitespace().nth(4)?.parse().ok()
}

/// The origin of a descriptor. Only its opener and younger processes can have inherited it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Opener {
    pub thread_id: u32,
    last_process_id: Option<u32>,
}

impl Opener {
    /// Describes an `open` by `thread_id` that has not returned yet.
    pub(crate) fn new(thread_id: u32) -> Self {
        Self { thread_id, last_process_id: read_last_process_id() }
    }

    /// Returns whether a writable descriptor of `inode_number` remains after a `close` by
    /// `closer_id`, or `None` if `/proc` cannot tell.
    pub(crate) async fn find_duplicate(self, closer_id: u32, inode_number: u64) -> Option<bool> {
        let mut search = DescriptorSearch { inode_number, remaining_steps: MAX_SEARCH_STEPS };
        let task = tokio::task::spawn_blocking(move || search.search_processes(self, closer_id));
        tokio::time::timeout(SEARCH_TIMEOUT, task).await.ok()?.ok()?
    }
}

struct DescriptorSearch {
    inode_number: u64,
    remaining_steps: usize,
}

impl DescriptorSearch {
    fn search_processes(&mut self, opener: Opener, closer_id: u32) -> Option<bool> {
        // The kernel reports the ID 0 for threads outside the daemon's PID namespace.
        if !is_own_namespace() || opener.thread_id == 0 || closer_id == 0 {
            return None;
        }
        if self.search_process(closer_id)?
            || (opener.thread_id != closer_id && self.search_process(opener.thread_id)?)
        {
            return Some(true);
        }
        // If the IDs have wrapped around, this ends at `MAX_SEARCH_STEPS`.
        let mut process_id = opener.last_process_id?;
        while process_id != read_last_process_id()? {
            process_id += 1;
            let is_own_thread = Path::new(&format!("/proc/self/task/{process_id}")).exists();
            if !is_own_thread && self.search_process(process_id)? {
                return Some(true);
            }
        }
        Some(false)
    }

    /// This reads `fdinfo`, which unlike `fd` causes no request to the mount.
    fn search_process(&mut self, process_id: u32) -> Option<bool> {
        'listing: loop {
            self.remaining_steps = self.remaining_steps.checked_sub(1)?;
            let descriptors = match fs::read_dir(format!("/proc/{process_id}/fdinfo")) {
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
    fn every_thread_has_the_id_of_its_process() {
        let read_own_id = || {
            let link = fs::read_link("/proc/thread-self").unwrap();
            read_process_id(link.file_name().unwrap().to_str().unwrap().parse().unwrap())
        };
        let expected_id = Some(std::process::id());
        assert_eq!(std::thread::spawn(read_own_id).join().unwrap(), expected_id);
        assert_eq!(read_process_id(std::process::id()), expected_id);
        assert_eq!(read_process_id(0), None);
    }

    #[test]
    fn only_writable_descriptors_of_the_inode_are_found() {
        let (writer, path) = tempfile::NamedTempFile::new().unwrap().into_parts();
        let inode_number = writer.metadata().unwrap().ino();
        let search_own_process = |remaining_steps| {
            DescriptorSearch { inode_number, remaining_steps }.search_process(std::process::id())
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
