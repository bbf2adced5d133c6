//! Finds out whether the process that writes into a pipe was killed, which the pipe does not show.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io;
use std::iter::successors;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::ExitStatus;
use std::str::FromStr;

use rustix::io::ioctl_fionread;
use rustix::ioctl::{Opcode, Updater, ioctl, opcode};
use rustix::process::{Pid, PidfdFlags, Signal, getpid, pidfd_open};
use tokio::net::unix::pipe::Receiver;

/// Other signals are the usual way to end an endless producer, such as `tail -f`.
const CRASH_SIGNALS: [Signal; 7] = [
    Signal::KILL,
    Signal::SEGV,
    Signal::BUS,
    Signal::ABORT,
    Signal::ILL,
    Signal::FPE,
    Signal::XCPU,
];
/// Field numbers in `/proc/PID/stat`.
const PARENT_FIELD: usize = 4;
const EXIT_CODE_FIELD: usize = 52;

/// The descriptors with which each process can write into one pipe.
type Writers = BTreeMap<i32, BTreeSet<u32>>;

struct Producer {
    pidfd: OwnedFd,
    /// Whether the pipe is its standard output. Otherwise its exit code can be that of other work.
    is_stage: bool,
}

/// The visible processes that write into one pipe or FIFO, and the earlier stages of their pipelines,
/// without the processes that only inherit their descriptors.
pub struct PipeProducers {
    /// The target of the pipe's links in `/proc`.
    pipe: PathBuf,
    /// Whether the pipe was empty before the first search.
    was_empty: bool,
    producers: BTreeMap<i32, Producer>,
}

impl PipeProducers {
    /// Finds those that are running now. Returns `None` unless `input` is a pipe or a FIFO.
    pub fn from_input(input: &File) -> Option<Self> {
        input.metadata().ok().filter(|metadata| metadata.file_type().is_fifo())?;
        let pipe = fs::read_link(format!("/proc/self/fd/{}", input.as_raw_fd())).ok()?;
        let was_empty = ioctl_fionread(input) == Ok(0);
        let mut result = Self { pipe, was_empty, producers: BTreeMap::new() };
        result.search_processes();
        Some(result)
    }

    /// Searches again once `input` has data or has ended, because its writer can start after `put`.
    pub async fn wait_for_output(&mut self, input: &File) -> io::Result<()> {
        if self.was_empty && !self.producers.is_empty() {
            // The descriptor stays blocking, and nothing is read through it here.
            Receiver::from_file_unchecked(input.try_clone()?)?.readable().await?;
            self.search_processes();
        }
        Ok(())
    }

    fn search_processes(&mut self) {
        let (mut pipes, mut visited) = (vec![self.pipe.clone()], BTreeSet::new());
        let (mut anonymous_writers, mut found_ids) = (None, BTreeSet::new());
        while let Some(pipe) = pipes.pop() {
            if !visited.insert(pipe.clone()) {
                continue;
            }
            let writers = if is_anonymous_pipe(&pipe) {
                anonymous_writers.get_or_insert_with(|| list_writers(None)).remove(&pipe)
            } else {
                list_writers(Some(&pipe)).remove(&pipe)
            };
            let writers = writers.unwrap_or_default();
            let is_log = writers.values().any(|descriptors| descriptors.contains(&2));
            for (&id, descriptors) in &writers {
                // A producer stays one although it also writes into a pipe for its log.
                if found_ids.contains(&id) {
                    continue;
                }
                let is_stage = descriptors.contains(&1);
                let parent_id = read_stat_field(id, PARENT_FIELD);
                let parent = parent_id.and_then(|it| writers.get(&it));
                let is_inherited =
                    parent.is_some_and(|it| it.contains(&1) || it.is_superset(descriptors));
                // Output that includes the standard error is a log, which matters most after a crash.
                if is_inherited || descriptors.contains(&2) || is_log && !is_stage {
                    self.producers.remove(&id);
                    // A shell reports only the last stage of its own pipeline.
                    if is_stage && !is_log {
                        let shell_input = parent_id.and_then(find_input_pipe);
                        pipes.extend(
                            find_input_pipe(id).filter(|it| Some(it) != shell_input.as_ref()),
                        );
                    }
                } else if let Some(process_id) = Pid::from_raw(id)
                    && let Ok(pidfd) = pidfd_open(process_id, PidfdFlags::empty())
                {
                    found_ids.insert(id);
                    self.producers.insert(id, Producer { pidfd, is_stage });
                    pipes.extend(find_input_pipe(id));
                }
            }
        }
    }

    /// Returns the signal that has killed one of them. Call it at the end of the input.
    pub fn find_crash_signal(&self) -> Option<i32> {
        self.producers.iter().find_map(|(id, Producer { pidfd, is_stage })| {
            // `/proc` has the status from before a process closes its files until it is reaped.
            let unreaped_status = read_stat_field(*id, EXIT_CODE_FIELD);
            let status = ExitStatus::from_raw(read_reaped_status(pidfd).or(unreaped_status)?);
            // A shell exits with 128 plus the signal of its last command.
            let exit_code = status.code().filter(|_| *is_stage);
            let signal = status.signal().or(exit_code.map(|code| code - 128))?;
            CRASH_SIGNALS.map(Signal::as_raw).contains(&signal).then_some(signal)
        })
    }
}

fn is_anonymous_pipe(target: &Path) -> bool {
    target.as_os_str().as_bytes().starts_with(b"pipe:[")
}

/// Returns the pipe or the FIFO that is the standard input of a producer.
fn find_input_pipe(process_id: i32) -> Option<PathBuf> {
    let link = format!("/proc/{process_id}/fd/0");
    fs::metadata(&link).ok().filter(|metadata| metadata.file_type().is_fifo())?;
    fs::read_link(link).ok()
}

/// Lists the entries of `directory` whose names are numbers.
fn list_numbered_entries<T: FromStr>(
    directory: &Path,
) -> impl Iterator<Item = (T, PathBuf)> + use<T> {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    entries.filter_map(|entry| Some((entry.file_name().to_str()?.parse().ok()?, entry.path())))
}

/// Lists the descriptors of `process` that the search for an anonymous pipe reads.
/// Reading all those of a busy host takes
/// seconds, so only the `ancestors` of `put` and their children count with more than their outputs.
fn list_descriptors(id: i32, process: &Path, ancestors: &[i32]) -> Vec<(u32, PathBuf)> {
    let parent_id = read_stat_field(id, PARENT_FIELD);
    if ancestors.iter().any(|&ancestor| ancestor == id || Some(ancestor) == parent_id) {
        return list_numbered_entries(&process.join("fd")).collect();
    }
    [1, 2].map(|descriptor| (descriptor, process.join(format!("fd/{descriptor}")))).into()
}

/// Returns the writers of `fifo`, which any process can open, or else of every anonymous pipe.
/// Unlike `stat`,
/// `readlink` and `lstat` do not wait for the file system of another process's file.
fn list_writers(fifo: Option<&Path>) -> BTreeMap<PathBuf, Writers> {
    // A subshell can be between `put` and its shell. Every orphan is a child of process 1.
    let find_parent = |id: &i32| read_stat_field(*id, PARENT_FIELD).filter(|&parent| parent > 1);
    let ancestors =
        Vec::from_iter(successors(find_parent(&getpid().as_raw_pid()), find_parent).take(2));
    let mut writers = BTreeMap::<_, Writers>::new();
    for (id, process) in list_numbered_entries(Path::new("/proc")) {
        let descriptors = match fifo {
            Some(_) => list_numbered_entries(&process.join("fd")).collect(),
            None => list_descriptors(id, &process, &ancestors),
        };
        for (descriptor, link) in descriptors {
            if let Ok(target) = fs::read_link(&link)
                && fifo.map_or_else(|| is_anonymous_pipe(&target), |fifo| target == fifo)
                // The link has the access mode of its descriptor.
                && fs::symlink_metadata(&link).is_ok_and(|link| link.mode() & 0o200 != 0)
            {
                writers.entry(target).or_default().entry(id).or_default().insert(descriptor);
            }
        }
    }
    writers
}

fn read_stat_field(process_id: i32, number: usize) -> Option<i32> {
    let text = fs::read(format!("/proc/{process_id}/stat")).ok()?;
    // The second field is the name in parentheses, which can contain anything.
    let fields = str::from_utf8(text.rsplit(|byte| *byte == b')').next()?).ok()?;
    fields.split_whitespace().nth(number - 3)?.parse().ok()
}

/// Returns `None` before the process is reaped, and before Linux 6.15.
#[expect(unsafe_code, reason = "rustix does not wrap PIDFD_GET_INFO")]
fn read_reaped_status(pidfd: &OwnedFd) -> Option<i32> {
    /// The first version of `struct pidfd_info`.
    #[derive(Default)]
    #[repr(C)]
    struct PidfdInfo {
        mask: u64,
        other_fields: [u32; 13],
        exit_code: i32,
    }
    const PIDFD_GET_INFO: Opcode = opcode::read_write::<PidfdInfo>(0xFF, 11);
    const PIDFD_INFO_EXIT: u64 = 1 << 3;
    let mut info = PidfdInfo { mask: PIDFD_INFO_EXIT, ..PidfdInfo::default() };
    // SAFETY: the opcode encodes the size of `info`, which consists of integers.
    unsafe { ioctl(pidfd, Updater::<PIDFD_GET_INFO, _>::new(&mut info)) }.ok()?;
    (info.mask & PIDFD_INFO_EXIT != 0).then_some(info.exit_code)
}
