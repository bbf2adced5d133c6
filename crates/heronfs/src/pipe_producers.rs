//! Finds out whether the process that writes into a pipe was killed, which the pipe does not show.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::fd::OwnedFd;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;

use rustix::ioctl::{Opcode, Updater, ioctl, opcode};
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open};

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

/// The visible stages of the pipeline that ends in one pipe, without the processes that they start.
pub struct PipeProducers(Vec<(i32, OwnedFd)>);

impl PipeProducers {
    /// Finds those that are running now. There are none unless `input` is a pipe.
    pub fn from_input(input: &File) -> Self {
        let pipe = input.metadata().ok().filter(|metadata| metadata.file_type().is_fifo());
        let Some(pipe) = pipe else { return Self(Vec::new()) };
        let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
        let ids = entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
        let mut outputs = BTreeMap::from_iter(ids.filter_map(|id| Some((id, find_pipe(id, 1)?))));
        let (mut pipes, mut producers) = (vec![pipe.ino()], Vec::new());
        while let Some(pipe) = pipes.pop() {
            let writers = BTreeMap::from_iter(outputs.extract_if(.., |_, output| *output == pipe));
            for &id in writers.keys() {
                let is_child =
                    read_stat_field(id, PARENT_FIELD).is_some_and(|it| writers.contains_key(&it));
                // Output that includes the standard error is a log, which matters most after a crash.
                if !is_child && find_pipe(id, 2) != Some(pipe) {
                    let pidfd =
                        Pid::from_raw(id).and_then(|it| pidfd_open(it, PidfdFlags::empty()).ok());
                    producers.extend(pidfd.map(|pidfd| (id, pidfd)));
                    pipes.extend(find_pipe(id, 0));
                }
            }
        }
        Self(producers)
    }

    /// Returns the signal that has killed one of them. Call it at the end of the input.
    pub fn find_crash_signal(&self) -> Option<i32> {
        self.0.iter().find_map(|(id, pidfd)| {
            // `/proc` has the status from before a process closes its files until it is reaped.
            let unreaped_status = read_stat_field(*id, EXIT_CODE_FIELD);
            let status = ExitStatus::from_raw(read_reaped_status(pidfd).or(unreaped_status)?);
            // A shell exits with 128 plus the signal of its last command.
            let signal = status.signal().or(status.code().map(|code| code - 128))?;
            CRASH_SIGNALS.map(Signal::as_raw).contains(&signal).then_some(signal)
        })
    }
}

/// Returns the inode number of the pipe at `descriptor`. Unlike `stat`, `readlink` does not wait for
/// the file system of another process's file.
fn find_pipe(process_id: i32, descriptor: u8) -> Option<u64> {
    let link = fs::read_link(format!("/proc/{process_id}/fd/{descriptor}")).ok()?;
    link.to_str()?.strip_prefix("pipe:[")?.strip_suffix(']')?.parse().ok()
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
