//! Child processes of clients.

use std::io::Write;
use std::process::{Child, Command, Output, Stdio};
use std::thread;

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};

/// A mount or an S3 endpoint. Dropping it ends the process.
#[derive(Debug)]
pub(crate) struct Daemon(pub Child);

impl Daemon {
    pub fn send_signal(&self, signal: Signal) {
        // The child is reaped only by `drop`, so the signal cannot fail.
        let _ = kill_process(Pid::from_child(&self.0), signal);
    }
}

impl Drop for Daemon {
    fn drop(&mut self) {
        self.send_signal(Signal::CONT);
        self.send_signal(Signal::TERM);
        let _ = self.0.wait();
    }
}

/// Runs `command` with `input` on its standard input, and captures its output.
pub(super) fn run_with_input(command: &mut Command, input: &[u8]) -> Result<Output> {
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = command.spawn().with_context(|| format!("cannot run {command:?}"))?;
    let mut stdin = child.stdin.take().expect("standard input is piped");
    thread::scope(|scope| {
        // A command that fails closes the pipe, and its exit code reports the failure.
        scope.spawn(move || stdin.write_all(input));
        Ok(child.wait_with_output()?)
    })
}
