//! `put REMOTE -- COMMAND`: the standard output of a child process, which is complete only if that
//! process exits with code 0.

use std::ffi::OsString;
use std::fs::File;
use std::io::{self, PipeWriter};
use std::os::fd::OwnedFd;
use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;

use rustix::process::{Pid, Signal, getpgid, getpgrp, kill_process};
use signal_hook::consts::SIGINT;
use signal_hook::iterator::SignalsInfo;
use signal_hook::iterator::exfiltrator::WithRawSiginfo;
use tokio::process::{Child, Command};

use crate::exit::{CommandFailure, SIGNAL_EXIT_CODE_BASE};
use crate::signals::StopSignals;

/// The exit codes of a shell for a program that is missing, or cannot be executed.
const NOT_FOUND_EXIT_CODE: i32 = 127;
const NOT_EXECUTABLE_EXIT_CODE: i32 = 126;

/// Runs `argv`, which is not empty, and passes its standard output to `store`. That input ends only
/// after exit code 0; for any other status, `store` is dropped before it sees an end.
///
/// The child inherits the standard input and error. It gets SIGTERM if `store` fails, and any
/// signal that stops this process.
pub async fn store_command_output<T>(
    argv: &[OsString],
    store: impl AsyncFnOnce(File) -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    // Handlers run in the order of their installation, so this one has the origin first.
    let mut interrupts = SignalsInfo::<WithRawSiginfo>::new([SIGINT])?;
    let mut signals = StopSignals::install()?;
    let (reader, writer) = io::pipe()?;
    // While `writer` is open, the child cannot end the input by closing its standard output.
    let mut child = spawn_child(argv, writer.try_clone()?)?;
    let mut writer = Some(writer);
    let wait_for_success = async {
        check_exit_status(argv, child.wait().await?)?;
        writer = None;
        Ok(())
    };
    let input = File::from(OwnedFd::from(reader));
    let (error, signal) = tokio::select! {
        // Ctrl-C also reaches the child, which may then exit with code 0.
        biased;
        interrupted = signals.receive() => {
            let signal = Signal::from_named_raw(interrupted.signal_number);
            (interrupted.into(), signal.unwrap_or(Signal::TERM))
        }
        result = async { tokio::try_join!(wait_for_success, store(input)) } => match result {
            Ok(((), stored)) => return Ok(stored),
            Err(error) => (error, Signal::TERM),
        },
    };
    // A terminal signals the whole process group. Many programs skip their cleanup at a second SIGINT.
    let is_from_terminal = interrupts.pending().any(|info| info.si_code == libc::SI_KERNEL);
    // The ID is present until the child is reaped, so it cannot be that of another process.
    if let Some(process_id) = child.id().and_then(|id| Pid::from_raw(id.cast_signed()))
        && (is_from_terminal && getpgid(Some(process_id)) == Ok(getpgrp())
            || kill_process(process_id, signal).is_ok())
    {
        tokio::select! {
            _ = child.wait() => {}
            _ = signals.receive() => {}
        }
    }
    Err(error)
}

fn spawn_child(argv: &[OsString], output: PipeWriter) -> Result<Child, CommandFailure> {
    Command::new(&argv[0]).args(&argv[1..]).stdout(output).spawn().map_err(|error| {
        let exit_code = match error.kind() {
            io::ErrorKind::NotFound => NOT_FOUND_EXIT_CODE,
            _ => NOT_EXECUTABLE_EXIT_CODE,
        };
        CommandFailure { cause: format!("cannot run {}: {error}", argv[0].display()), exit_code }
    })
}

fn check_exit_status(argv: &[OsString], status: ExitStatus) -> Result<(), CommandFailure> {
    let program = argv[0].display();
    let (cause, exit_code) = match (status.code(), status.signal().unwrap_or_default()) {
        (Some(0), _) => return Ok(()),
        (Some(code), _) => (format!("{program} exited with code {code}"), code),
        (None, signal) => {
            (format!("signal {signal} has ended {program}"), SIGNAL_EXIT_CODE_BASE + signal)
        }
    };
    Err(CommandFailure { cause, exit_code })
}
