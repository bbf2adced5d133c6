//! `--background`: runs the command in a new session, and exits once that is ready.
//!
//! The daemon logs through `logger`, so that it holds neither the terminal nor a pipe of the caller.
//! Its standard output carries one line: an empty one when it is ready, or the cause of its failure.

use std::env;
use std::io::{self, BufRead, BufReader, Write};
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};

use anyhow::Context;

use crate::exit::{DaemonFailure, describe_error};

/// Starts this command line again with `--detached` in place of `--background`, and waits for its report.
pub fn start_daemon() -> anyhow::Result<()> {
    let mut arguments = Vec::from_iter(env::args_os().skip(1));
    let flag = arguments.iter_mut().find(|argument| *argument == "--background");
    *flag.expect("the option has no variable and no abbreviation") = "--detached".into();
    let (log_reader, log_writer) = io::pipe()?;
    // It ends with the daemon.
    Command::new("logger")
        .arg("--tag=heronfs")
        .process_group(0)
        .current_dir("/")
        .stdin(log_reader)
        .stdout(Stdio::null())
        .stderr(Stdio::null())
        .spawn()
        .context("cannot start `logger`, which takes the log of a background mount")?;
    let mut daemon = Command::new(env::current_exe()?)
        .args(arguments)
        .stdin(Stdio::null())
        .stdout(Stdio::piped())
        .stderr(log_writer)
        .spawn()?;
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

/// In the daemon, tells [`start_daemon`] that it is ready, or its `failure`.
pub fn report_start(failure: Option<&anyhow::Error>) {
    // After the first report, nobody reads the pipe.
    let _ = writeln!(io::stdout(), "{}", failure.map(describe_error).unwrap_or_default());
}
