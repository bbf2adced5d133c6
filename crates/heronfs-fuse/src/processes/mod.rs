//! All that the mount learns from `/proc` about other processes.
//!
//! Any answer can be unknown: a request from outside the daemon's PID namespace has the thread ID 0, and
//! `/proc` can hide a process or belong to another namespace. No answer needs the right to trace.

mod descriptors;
mod threads;

use std::fs;
use std::path::{Path, PathBuf};

use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open};
use rustix::thread::CapabilitySet;
use serde::{Deserialize, Serialize};

pub(crate) use self::descriptors::{HandleFilter, Opener, has_ended};
pub(crate) use self::threads::{OwnThread, ThreadProgress};

/// A longer chain of ancestors is unknown.
const MAX_ANCESTOR_COUNT: usize = 1024;

/// A process that can write to a file, and whose session must learn if those writes are not saved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct WriterProcess {
    pub process_id: u32,
    pub session_id: u32,
}

/// The interface to `/proc`.
#[derive(Clone, Copy)]
pub(crate) struct ProcessTable {
    /// `None` unless it shows the daemon's PID namespace, whose IDs the requests contain.
    root: Option<&'static Path>,
}

fn read_text(path: impl AsRef<Path>) -> Option<String> {
    Some(String::from_utf8_lossy(&fs::read(path).ok()?).into_owned())
}

fn find_field<'a>(text: &'a str, name: &str) -> Option<&'a str> {
    Some(text.lines().find_map(|line| line.strip_prefix(name))?.trim())
}

fn parse_field(text: &str, name: &str, radix: u32) -> Option<u64> {
    u64::from_str_radix(find_field(text, name)?, radix).ok()
}

impl ProcessTable {
    /// For a scan of all processes, which needs no IDs from requests.
    pub(crate) fn for_any_namespace() -> Self {
        Self { root: Some(Path::new("/proc")) }
    }

    pub(crate) fn new() -> Self {
        let own_id = PathBuf::from(std::process::id().to_string());
        let is_own_namespace = fs::read_link("/proc/self").is_ok_and(|id| id == own_id);
        Self { root: is_own_namespace.then_some(Path::new("/proc")) }
    }

    /// Returns whether a thread whose ID is not 0, and that is not found, has ended or is hidden.
    pub(crate) fn is_available(self) -> bool {
        self.root.is_some()
    }

    fn build_path(self, thread_id: u32, name: &str) -> Option<PathBuf> {
        Some(self.root.filter(|_| thread_id != 0)?.join(format!("{thread_id}/{name}")))
    }

    fn read_file(self, thread_id: u32, name: &str) -> Option<String> {
        read_text(self.build_path(thread_id, name)?)
    }

    /// The `stat` file would wait for an `execve`, whose flush can wait for this daemon.
    fn read_status(self, thread_id: u32) -> Option<String> {
        self.read_file(thread_id, "status")
    }

    pub(crate) fn find_process_id(self, thread_id: u32) -> Option<u32> {
        // This succeeds only for the main thread of a process, and is much faster than `/proc`.
        if pidfd_open(Pid::from_raw(thread_id.try_into().ok()?)?, PidfdFlags::empty()).is_ok() {
            return Some(thread_id);
        }
        parse_field(&self.read_status(thread_id)?, "Tgid:", 10)?.try_into().ok()
    }

    /// The result is 0 for a session whose leader is outside the daemon's PID namespace.
    pub(crate) fn find_session_id(self, thread_id: u32) -> Option<u32> {
        let id = self.root.and(i32::try_from(thread_id).ok()).filter(|&id| id != 0)?;
        // Unlike that of rustix, this function accepts the result 0.
        let session_id = nix::unistd::getsid(Some(nix::unistd::Pid::from_raw(id))).ok()?;
        session_id.as_raw().try_into().ok()
    }

    /// Returns whether `thread_id` is known to have the command name `name`.
    pub(crate) fn has_command_name(self, thread_id: u32, name: &str) -> bool {
        self.read_status(thread_id).is_some_and(|status| find_field(&status, "Name:") == Some(name))
    }

    pub(crate) fn is_move_command(self, thread_id: u32) -> bool {
        self.read_file(thread_id, "comm").is_some_and(|name| name.trim_end() == "mv")
    }

    /// Returns the command line and the working directory of `thread_id`.
    pub(crate) fn read_invocation(self, thread_id: u32) -> Option<(Vec<u8>, PathBuf)> {
        let command_line = fs::read(self.build_path(thread_id, "cmdline")?).ok()?;
        let directory = fs::read_link(self.build_path(thread_id, "cwd")?);
        Some((command_line, directory.unwrap_or_else(|_| "/".into())))
    }

    pub(crate) fn describe_writer(self, process_id: u32) -> Option<WriterProcess> {
        Some(WriterProcess { process_id, session_id: self.find_session_id(process_id)? })
    }

    /// Returns whether one of `signals` is known to be pending for `thread_id`, and neither blocked nor handled.
    pub(crate) fn has_pending_signal(self, thread_id: u32, signals: &[Signal]) -> bool {
        let status = self.read_status(thread_id).unwrap_or_default();
        let parse_mask = |name| parse_field(&status, name, 16).unwrap_or(0);
        let survived = parse_mask("SigBlk:") | parse_mask("SigCgt:");
        let pending = (parse_mask("SigPnd:") | parse_mask("ShdPnd:")) & !survived;
        signals.iter().any(|signal| pending >> (signal.as_raw() - 1) & 1 == 1)
    }

    /// Returns whether `thread_id` is closing its descriptors in its exit, and so sees no error. It has
    /// no memory by then.
    pub(crate) fn is_exiting(self, thread_id: u32) -> Option<bool> {
        Some(find_field(&self.read_status(thread_id)?, "VmSize:").is_none())
    }

    /// Returns the process of `thread_id` and then its ancestors. A process that is ending may have
    /// lost its parent already, so that gives `None` too.
    pub(crate) fn list_ancestry(self, thread_id: u32) -> Option<Vec<u32>> {
        let mut status = self.read_status(thread_id)?;
        let is_live = find_field(&status, "VmSize:").is_some()
            && !self.has_pending_signal(thread_id, &[Signal::KILL]);
        let mut process_ids = Vec::new();
        while is_live && process_ids.len() < MAX_ANCESTOR_COUNT {
            process_ids.push(parse_field(&status, "Tgid:", 10)? as u32);
            match parse_field(&status, "PPid:", 10)? {
                0 => return Some(process_ids),
                parent_id => status = self.read_status(parent_id as u32)?,
            }
        }
        None
    }

    pub(crate) fn has_supplementary_group(self, thread_id: u32, group_id: u32) -> Option<bool> {
        let status = self.read_status(thread_id)?;
        Some(
            find_field(&status, "Groups:")?.split_whitespace().any(|it| it.parse() == Ok(group_id)),
        )
    }

    /// Returns whether `thread_id` has one of `capabilities` for the files of a user and a group, both of
    /// which its user namespace must map. That is unknown if its request has another user than the thread,
    /// because `access` substitutes the real user and the capabilities of that.
    pub(crate) fn has_any_capability(
        self,
        (thread_id, request_user_id): (u32, Option<u32>),
        capabilities: CapabilitySet,
        (user_id, group_id): (u32, u32),
    ) -> Option<bool> {
        let maps_id = |map_name, id: u32| {
            let Some(map) = self.read_file(thread_id, map_name) else { return false };
            // For another namespace, the second column has the IDs of the reader's namespace.
            self.read_file(std::process::id(), map_name).is_some_and(|own_map| own_map == map)
                || map.lines().any(|line| {
                    let fields = line.split_whitespace().filter_map(|it| it.parse::<u64>().ok());
                    matches!(Vec::from_iter(fields)[..], [_, first, count]
                        if (first..first + count).contains(&id.into()))
                })
        };
        let status = self.read_status(thread_id)?;
        let file_system_user_id =
            find_field(&status, "Uid:")?.split_whitespace().nth(3)?.parse().ok()?;
        if request_user_id.is_some_and(|id: u32| id != file_system_user_id) {
            return None;
        }
        let effective = parse_field(&status, "CapEff:", 16)?;
        let is_effective = effective & capabilities.bits() != 0;
        Some(is_effective && maps_id("uid_map", user_id) && maps_id("gid_map", group_id))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_thread_has_the_id_of_its_process() {
        let find_own_id =
            || ProcessTable::new().find_process_id(rustix::thread::gettid().as_raw_pid() as u32);
        assert_eq!(std::thread::spawn(find_own_id).join().unwrap(), Some(std::process::id()));
        assert_eq!(ProcessTable::new().find_process_id(0), None);
    }

    #[tokio::test]
    async fn hidden_threads_have_only_unknown_answers() {
        let (own_id, visible) = (std::process::id(), ProcessTable::new());
        assert_eq!(visible.list_ancestry(own_id).map(|ids| ids[0]), Some(own_id));
        for (table, id) in [(ProcessTable { root: None }, own_id), (visible, 0)] {
            assert_eq!((table.list_ancestry(id), table.find_session_id(id)), (None, None));
            assert_eq!(table.has_supplementary_group(id, 0), None);
            assert_eq!(table.has_any_capability((id, None), CapabilitySet::all(), (0, 0)), None);
            assert_eq!(table.find_working_directory(id), None);
            assert_eq!(table.has_descriptor(table.describe_opener(id, id), 1).await, None);
            assert!(table.is_exiting(id).is_none() && table.iter_open_inodes(id).next().is_none());
            assert!(!table.is_waiting_for_processor(table.measure_progress(id)));
        }
    }
}
