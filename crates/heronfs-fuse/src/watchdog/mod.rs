//! The process that invalidates the kernel's caches, as the daemon sees it.
//!
//! The kernel serves cached pages without a request, so a daemon that is paused could not end
//! their lease. An invalidation can also block on a request that only the daemon can answer.

mod invalidation;
mod message;
mod process;

use std::collections::HashMap;
use std::ffi::OsString;
use std::fs::File;
use std::io::{self, Read, Write};
use std::ops::Range;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::sync::Arc;

pub(crate) use message::Message;
use parking_lot::Mutex;
pub use process::run_watchdog;
use rustix::ioctl::{Opcode, Setter, ioctl, opcode};
use tokio::process::{Child, Command};
use tokio::sync::oneshot;

const FUSE_DEV_IOC_CLONE: Opcode = opcode::read::<u32>(229, 0);

/// The socket to the watchdog. Messages stay in it while the process is being restarted.
pub(crate) struct Watchdog {
    daemon_end: UnixStream,
    watchdog_end: UnixStream,
    /// The callers of [`Self::send_request`], by token.
    pending_drops: Arc<Mutex<HashMap<u64, oneshot::Sender<bool>>>>,
}

impl Watchdog {
    pub(crate) fn new() -> io::Result<Self> {
        let (daemon_end, watchdog_end) = UnixStream::pair()?;
        let mut replies = daemon_end.try_clone()?;
        let watchdog = Self { daemon_end, watchdog_end, pending_drops: Arc::default() };
        let pending_drops = watchdog.pending_drops.clone();
        std::thread::Builder::new().spawn(move || {
            let mut reply = [0; 9];
            while replies.read_exact(&mut reply).is_ok() {
                let [token @ .., is_accepted] = reply;
                if let Some(sender) = pending_drops.lock().remove(&u64::from_ne_bytes(token)) {
                    let _ = sender.send(is_accepted != 0);
                }
            }
        })?;
        Ok(watchdog)
    }

    /// Once this returns, the watchdog acts on `message` even if the daemon is paused.
    pub(crate) fn send_message(&self, message: &Message) {
        // Linux does not split so short a write, so those of several threads do not interleave.
        (&self.daemon_end).write_all(&message.encode()).expect("this process keeps both ends");
    }

    /// Drops the attributes of `inode_number` and its pages in `range`, and returns whether the kernel
    /// has that inode. The kernel first writes modified pages back, so the caller must not have locked
    /// the inode's content.
    pub(crate) async fn drop_pages(&self, inode_number: u64, range: Range<u64>) -> bool {
        self.send_request(|token| Message::DropPagesAndReply {
            inode_number,
            range: range.clone(),
            token,
        })
        .await
    }

    /// Returns once the kernel's length of `inode_number` is at least `length`, which is not 0. This
    /// waits for a read or a writeback of the last page.
    pub(crate) async fn raise_length(&self, inode_number: u64, length: u64) {
        self.send_request(|token| Message::RaiseLengthAndReply { inode_number, length, token })
            .await;
    }

    /// Sends the message that `build_message` makes of a token, and returns whether the kernel has accepted it.
    async fn send_request(&self, build_message: impl Fn(u64) -> Message) -> bool {
        loop {
            let (token, (sender, receiver)) = (rand::random(), oneshot::channel());
            self.pending_drops.lock().insert(token, sender);
            self.send_message(&build_message(token));
            if let Ok(is_accepted) = receiver.await {
                return is_accepted;
            }
        }
    }

    /// Makes each [`Self::send_request`] send its message again, to a watchdog that was restarted.
    pub(crate) fn repeat_pending_drops(&self) {
        self.pending_drops.lock().clear();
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
        command.stdin(OwnedFd::from(self.watchdog_end.try_clone()?)).stdout(clone_device(device)?);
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
