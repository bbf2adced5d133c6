//! `--background`: runs the command as a daemon, and exits once that is ready.
//!
//! The daemon logs through `logger`, so that it holds neither the terminal nor a pipe of the caller.
//! Its standard output carries one line: an empty one when it is ready, or the cause of its failure.
//!
//! Until then it stays in the caller's process group. Ctrl-C so ends its start, and an automounter,
//! which exempts only that group, lets it reach the mount point.

use std::env;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};

use anyhow::Context;
use rustix::process::{Signal, getpid, kill_process, setsid};

use crate::exit::{DaemonFailure, describe_error};

/// Starts this command line again with `--detached` in place of `--background`, and waits for its report.
pub fn start_daemon() -> anyhow::Result<()> {
    let mut arguments = Vec::from_iter(env::args_os().skip(1));
    let flag = arguments.iter_mut().find(|argument| *argument == "--background");
    *flag.expect("the option has no variable and no abbreviation") = "--detached".into();
    let (log_reader, log_writer) = io::pipe()?;
    let mut daemon = Command::new(env::current_exe()?)
        .args(arguments)
        .stdin(Stdio::null())
        .stdout(Stdio::piped())
        .stderr(log_writer)
        .spawn()?;
    if let Err(error) = start_logger(log_reader) {
        daemon.kill()?;
        return Err(error);
    }
    let mut report = String::new();
    BufReader::new(daemon.stdout.take().expect("it is piped")).read_line(&mut report)?;
    if report == "\n" {
        return Ok(());
    }
    let status = daemon.wait()?;
    let cause = match report.trim_end() {
        "" => format!("the daemon ended before it was ready ({status})"),
        cause => cause.to_owned(),
    };
    Err(DaemonFailure { cause, exit_code: status.code().filter(|&code| code != 0).unwrap_or(1) }
        .into())
}

/// It ends with the daemon.
fn start_logger(log_reader: io::PipeReader) -> anyhow::Result<()> {
    release_inherited_resources()?;
    Command::new("logger")
        .arg("--tag=heronfs")
        .process_group(0)
        .stdin(log_reader)
        .stdout(Stdio::null())
        .stderr(Stdio::null())
        .spawn()
        .map(drop)
        .context("cannot start `logger`, which takes the log of a background mount")
}

/// Gives up the caller's working directory and descriptors, and so its locks. The daemon first reads its
/// settings, which can name either.
pub fn release_inherited_resources() -> io::Result<()> {
    let null = File::open("/dev/null")?;
    for entry in fs::read_dir("/proc/self/fd")? {
        let descriptor = entry?.file_name().to_str().and_then(|name| name.parse::<RawFd>().ok());
        let Some(descriptor) = descriptor.filter(|&it| it > libc::STDERR_FILENO) else { continue };
        // SAFETY: this program opens every descriptor with `O_CLOEXEC`, so nothing in it owns one without
        // that flag. The number stays in use, because a path such as `/dev/fd/63` can be read again.
        #[expect(unsafe_code, reason = "an inherited descriptor has no owner")]
        let has_failed = unsafe {
            libc::fcntl(descriptor, libc::F_GETFD) == 0
                && libc::dup3(null.as_raw_fd(), descriptor, libc::O_CLOEXEC) == -1
        };
        if has_failed {
            return Err(io::Error::last_os_error());
        }
    }
    env::set_current_dir("/")
}

/// In the daemon, tells [`start_daemon`] that it is ready. If that was interrupted, the daemon stops.
pub fn report_readiness() {
    // It fails only for the leader of a process group, which has left that of its caller.
    let _ = setsid();
    if writeln!(io::stdout()).is_err() {
        let _ = kill_process(getpid(), Signal::TERM);
    }
}

/// In the daemon, tells [`start_daemon`] its `failure`.
pub fn report_failure(failure: &anyhow::Error) {
    // After the first report, nobody reads the pipe.
    let _ = writeln!(io::stdout(), "{}", describe_error(failure));
}
