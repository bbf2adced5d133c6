//! Ends the peers when their parent ends, even by SIGKILL.

use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use crate::LocalError;
use crate::error::IoContext;

const SHELL: &str = "/bin/sh";

/// A process group whose leader kills the group when the pipe from this process closes.
#[derive(Debug)]
pub(crate) struct ProcessGroup {
    leader: Child,
}

impl ProcessGroup {
    pub fn create() -> Result<Self, LocalError> {
        let mut command = Command::new(SHELL);
        // The kernel sends SIGHUP to an orphaned group that has a paused member.
        command.args(["-c", "trap '' HUP; read -r line; kill -KILL 0"]).process_group(0);
        command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
        Ok(Self { leader: command.spawn().with_context("run", Path::new(SHELL))? })
    }

    pub fn id(&self) -> i32 {
        self.leader.id() as i32
    }
}

impl Drop for ProcessGroup {
    fn drop(&mut self) {
        // `wait` closes the pipe first.
        let _ = self.leader.wait();
    }
}
