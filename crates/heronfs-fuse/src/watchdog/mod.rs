//! The process that invalidates the kernel's caches, as the daemon sees it.
//!
//! The kernel serves cached pages without a request, so a daemon that is paused could not end
//! their lease. An invalidation can also block on a request that only the daemon can answer.

mod invalidation;
mod jobs;
mod message;
mod packet_queue;
mod probes;
mod process;
mod thread_pool;

use std::collections::HashMap;
use std::ffi::OsString;
use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::time::Duration;

pub(crate) use message::{Message, Task};
use parking_lot::Mutex;
pub(crate) use probes::{decode_holes, encode_range};
pub use process::run_watchdog;
use rustix::ioctl::{Opcode, Setter, ioctl, opcode};
use rustix::net::{AddressFamily, SocketFlags, SocketType, socketpair};

use tokio::process::{Child, Command};
use tokio::sync::oneshot;
use tokio::time::sleep;

use self::message::{Reply, encode_packet, read_packet};
use self::packet_queue::PacketQueue;
use crate::processes::OwnThread;

const FUSE_DEV_IOC_CLONE: Opcode = opcode::read::<u32>(229, 0);
const GENERATION_VARIABLE: &str = "WATCHDOG_GENERATION";
const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A restart fails the running truncations, so a short `--timeout` does not make a brief stop cause one.
const MIN_STOP_TIMEOUT: Duration = Duration::from_secs(10);

/// The socket to the watchdog. Messages stay in it while the process is being restarted.
pub(crate) struct Watchdog {
    messages: PacketQueue,
    watchdog_end: OwnedFd,
    pending_tasks: Arc<Mutex<PendingTasks>>,
    process_id: Mutex<Option<u32>>,
}

#[derive(Default)]
struct PendingTasks {
    /// The number of restarts of the watchdog.
    generation: u64,
    /// The callers of [`Watchdog::run_task`], by token.
    senders: HashMap<u64, oneshot::Sender<Option<Vec<u8>>>>,
}

impl Watchdog {
    pub(crate) fn new() -> io::Result<Self> {
        let (daemon_end, watchdog_end) =
            socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?;
        let replies = File::from(daemon_end.try_clone()?);
        let messages = PacketQueue::new(daemon_end)?;
        let (pending_tasks, process_id) = Default::default();
        let watchdog = Self { messages, watchdog_end, pending_tasks, process_id };
        let pending_tasks = watchdog.pending_tasks.clone();
        std::thread::Builder::new().spawn(move || {
            while let Ok(Some(Reply { token, output })) = read_packet(&replies) {
                if let Some(sender) = pending_tasks.lock().senders.remove(&token) {
                    let _ = sender.send(output);
                }
            }
        })?;
        Ok(watchdog)
    }

    /// Starts the process of `command`, which is from [`Self::build_command`].
    pub(crate) fn spawn_process(&self, command: &mut Command) -> io::Result<Child> {
        // Its first request can precede the return of `spawn`.
        let mut process_id = self.process_id.lock();
        command.spawn().inspect(|child| *process_id = child.id())
    }

    /// Returns whether `process_id` is the watchdog's. The daemon also has other children: the jobs of a
    /// shell that has called `exec`, and as process 1 every orphan.
    pub(crate) fn has_process_id(&self, process_id: u32) -> bool {
        *self.process_id.lock() == Some(process_id)
    }

    /// After [`Self::flush_messages`], the watchdog acts on `message` even if the daemon is paused.
    pub(crate) fn send_message(&self, message: &Message) {
        self.messages.send_packet(encode_packet(message));
    }

    /// Precedes each reply, which may let a process reach pages whose deadline the socket had no room for.
    pub(crate) async fn flush_messages(&self) {
        if self.messages.has_backlog() {
            Box::pin(self.messages.wait_for_backlog()).await;
        }
    }

    /// Returns whether `task` has succeeded. The caller must hold nothing that its requests need.
    pub(crate) async fn run_task(&self, task: Task) -> bool {
        self.run_query(task).await.is_some()
    }

    /// Like [`Self::run_task`], but returns the output of a task that has succeeded.
    pub(crate) async fn run_query(&self, task: Task) -> Option<Vec<u8>> {
        loop {
            let (token, (sender, receiver)) = (rand::random(), oneshot::channel());
            let generation = {
                let mut tasks = self.pending_tasks.lock();
                tasks.senders.insert(token, sender);
                tasks.generation
            };
            self.send_message(&Message::RunTask { task: task.clone(), token, generation });
            match receiver.await {
                Ok(output) => return output,
                Err(_) if !task.is_repeatable() => return None,
                Err(_) => {}
            }
        }
    }

    /// Sends `task` without waiting for it. A restart of the watchdog can lose it.
    pub(crate) fn start_task(&self, task: Task) {
        let generation = self.pending_tasks.lock().generation;
        self.send_message(&Message::RunTask { task, token: rand::random(), generation });
    }

    /// Makes each [`Self::run_task`] address the next watchdog, whose generation this returns.
    fn begin_generation(&self) -> u64 {
        let mut tasks = self.pending_tasks.lock();
        tasks.senders.clear();
        tasks.generation += 1;
        tasks.generation
    }

    /// Returns the command that runs this executable with `arguments` as the watchdog of the
    /// session whose `/dev/fuse` is `device`.
    pub(crate) fn build_command(
        &self,
        device: BorrowedFd<'_>,
        arguments: &[OsString],
    ) -> io::Result<Command> {
        let mut command = Command::new("/proc/self/exe");
        command.arg0("heronfs").args(arguments).current_dir("/").env_clear();
        command.env(GENERATION_VARIABLE, "0");
        command.stdin(self.watchdog_end.try_clone()?).stdout(clone_device(device)?);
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

/// `wait` reports a process only once all its threads have ended. No signal ends one that waits for a
/// locked page, and the read of that page can be waiting for the next watchdog.
///
/// Also returns once the thread has been stopped for `stop_timeout`, which so bounds each wait for a task.
async fn wait_for_main_thread_exit(thread: Option<OwnThread>, stop_timeout: Duration) {
    // It does not count the time for which the daemon is stopped too.
    let mut stopped_time = Duration::ZERO;
    while stopped_time <= stop_timeout.max(MIN_STOP_TIMEOUT) {
        match thread.and_then(OwnThread::read_state) {
            Some('Z') => return,
            Some('T') => stopped_time += EXIT_POLL_INTERVAL,
            _ => stopped_time = Duration::ZERO,
        }
        sleep(EXIT_POLL_INTERVAL).await;
    }
}

/// Starts `command` again whenever `child` is killed or stays stopped, and then calls `on_restart`,
/// because the deadlines are lost. Returns only if the watchdog fails.
pub(crate) async fn supervise_watchdog(
    watchdog: &Watchdog,
    mut command: Command,
    mut child: Child,
    stop_timeout: Duration,
    on_restart: impl Fn(),
) -> io::Result<()> {
    loop {
        let main_thread = child.id().and_then(OwnThread::from_child);
        let status = tokio::select! {
            biased;
            status = child.wait() => Some(status?),
            () = wait_for_main_thread_exit(main_thread, stop_timeout) => None,
        };
        if let Some(status) = status.filter(|status| status.code().is_some()) {
            return Err(io::Error::other(format!("the watchdog process failed with {status}")));
        }
        tracing::warn!(?status, "restarting the watchdog process");
        let _ = child.start_kill();
        tokio::spawn(async move { child.wait().await });
        // The first watchdog leaves the daemon's process group by itself, after its probe.
        command.process_group(0);
        command.env(GENERATION_VARIABLE, watchdog.begin_generation().to_string());
        child = watchdog.spawn_process(&mut command)?;
        on_restart();
    }
}
