//! The process that invalidates the kernel's caches, as the daemon sees it.
//!
//! The kernel serves cached pages without a request, so a daemon that is paused could not end
//! their lease. An invalidation can also block on a request that only the daemon can answer.

mod invalidation;
mod message;
mod process;

use std::ffi::OsString;
use std::fs::File;
use std::io::{self, PipeReader, PipeWriter, Write};
use std::os::fd::{AsRawFd, BorrowedFd};

pub(crate) use message::Message;
pub use process::run_watchdog;
use rustix::ioctl::{Opcode, Setter, ioctl, opcode};
use tokio::process::{Child, Command};

const FUSE_DEV_IOC_CLONE: Opcode = opcode::read::<u32>(229, 0);

/// The pipe to the watchdog. Messages stay in it while the process is being restarted.
pub(crate) struct Watchdog {
    reader: PipeReader,
    writer: PipeWriter,
}

impl Watchdog {
    pub(crate) fn new() -> io::Result<Self> {
        io::pipe().map(|(reader, writer)| Self { reader, writer })
    }

    /// Once this returns, the watchdog acts on `message` even if the daemon is paused.
    pub(crate) fn send_message(&self, message: &Message) {
        // A write of at most `PIPE_BUF` bytes is atomic.
        (&self.writer).write_all(&message.encode()).expect("this process keeps the pipe's reader");
    }

    /// Returns the command that runs this executable with `arguments` as the watchdog of the
    /// session whose `/dev/fuse` is `device`.
    pub(crate) fn build_command(
        &self,
        device: BorrowedFd<'_>,
        arguments: &[OsString],
    ) -> io::Result<Command> {
        let mut command = Command::new("/proc/self/exe");
        // In a process group of its own, it is not stopped by the terminal's Ctrl-Z.
        command.arg0("heronfs").args(arguments).process_group(0).current_dir("/").env_clear();
        command.stdin(self.reader.try_clone()?).stdout(clone_device(device)?);
        Ok(command)
    }
}

/// Unlike a duplicate, a clone lets the kernel end the requests that a killed daemon had read.
fn clone_device(device: BorrowedFd<'_>) -> io::Result<File> {
    let clone = File::options().read(true).write(true).open("/dev/fuse")?;
    let source = device.as_raw_fd().cast_unsigned();
    // SAFETY: on `/dev/fuse`, `FUSE_DEV_IOC_CLONE` reads one `u32` and writes nothing.
    #[expect(unsafe_code, reason = "neither fuser nor rustix exports this ioctl")]
    unsafe { ioctl(&clone, Setter::<FUSE_DEV_IOC_CLONE, u32>::new(source)) }?;
    Ok(clone)
}

/// Starts `command` again whenever `child` is killed, and then calls `on_restart`, because the
/// deadlines are lost. Returns only if the watchdog fails.
pub(crate) async fn supervise_watchdog(
    mut command: Command,
    mut child: Child,
    on_restart: impl Fn(),
) -> io::Result<()> {
    loop {
        let status = child.wait().await?;
        if status.code().is_some() {
            return Err(io::Error::other(format!("the watchdog process failed with {status}")));
        }
        tracing::warn!(%status, "restarting the watchdog process");
        child = command.spawn()?;
        on_restart();
    }
}
