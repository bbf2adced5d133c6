//! One peer process of a local cluster.

use std::fs::{self, File};
use std::net::{SocketAddr, TcpStream};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use heronfs_store::StoredChunk;
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};

use crate::LocalError;
use crate::error::{IoContext, ignore_not_found};

const START_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(5);
const MACHINE_CERTIFICATE_FILE_NAME: &str = "machine.pem";

/// A peer that can be killed, paused, wiped and restarted, from any thread. It keeps its address.
#[derive(Debug)]
pub struct LocalPeer {
    address: SocketAddr,
    directory: PathBuf,
    process: Mutex<Process>,
    has_chosen_credential: AtomicBool,
}

#[derive(Debug)]
struct Process {
    command: Command,
    /// Present until it is reaped, so its process ID is never one that was reused.
    child: Option<Child>,
    is_paused: bool,
}

impl LocalPeer {
    /// Adds the address and the data directory to `command`, without starting it.
    pub(crate) fn new(mut command: Command, address: SocketAddr, directory: PathBuf) -> Self {
        command.arg("--listen").arg(address.to_string());
        command.arg("--data-dir").arg(directory.join("data"));
        Self {
            address,
            directory,
            has_chosen_credential: false.into(),
            process: Mutex::new(Process { command, child: None, is_paused: false }),
        }
    }

    /// Returns the address on which the peer listens.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Returns the peer's data directory.
    pub fn data_directory(&self) -> PathBuf {
        self.directory.join("data")
    }

    /// Returns whether the peer starts with its own certificate instead of the fleet credential.
    pub fn is_enrolled(&self) -> bool {
        self.data_directory().join(MACHINE_CERTIFICATE_FILE_NAME).exists()
    }

    /// Sets the fleet credential of the later starts, whether or not the peer is enrolled.
    pub fn set_credential(&self, path: Option<&Path>) {
        self.has_chosen_credential.store(true, Ordering::Relaxed);
        let command = &mut self.process.lock().command;
        match path {
            Some(path) => command.env("HERONFS_CREDENTIAL", path),
            None => command.env_remove("HERONFS_CREDENTIAL"),
        };
    }

    /// Returns the file that receives the peer's standard error, across restarts.
    pub fn log_path(&self) -> PathBuf {
        self.directory.join("log")
    }

    /// Returns the process ID if the peer is running or paused. Reaps it if it has exited.
    pub fn get_process_id(&self) -> Option<u32> {
        let child = &mut self.process.lock().child;
        child.take_if(|child| !matches!(child.try_wait(), Ok(None)));
        child.as_ref().map(Child::id)
    }

    /// Returns whether the peer is running or paused.
    pub fn is_running(&self) -> bool {
        self.get_process_id().is_some()
    }

    /// Returns whether the peer is running and not paused.
    pub fn is_live(&self) -> bool {
        self.is_running() && !self.process.lock().is_paused
    }

    /// Adds `arguments` to the command line of the next starts.
    pub fn add_arguments(&self, arguments: impl IntoIterator<Item = impl AsRef<std::ffi::OsStr>>) {
        self.process.lock().command.args(arguments);
    }

    /// Starts the peer unless it is running, and waits until it listens.
    pub fn start(&self) -> Result<(), LocalError> {
        self.spawn()?;
        self.wait_until_listening()
    }

    /// Kills the peer if it is running, and starts it again.
    pub fn restart(&self) -> Result<(), LocalError> {
        self.kill();
        self.start()
    }

    /// Sends SIGKILL and waits for the exit.
    pub fn kill(&self) {
        self.send_signal(Signal::KILL);
        self.wait_for_exit();
    }

    /// Sends SIGTERM, which makes the peer leave gracefully, and does not wait.
    pub fn terminate(&self) {
        self.send_signal(Signal::TERM);
    }

    /// Waits for the exit. Returns `None` if the peer was not running.
    pub fn wait_for_exit(&self) -> Option<ExitStatus> {
        self.process.lock().child.take()?.wait().ok()
    }

    /// Sends SIGSTOP. The peer's connections stay open and silent, as after a power-off.
    pub fn pause(&self) {
        self.send_signal(Signal::STOP);
        self.process.lock().is_paused = true;
    }

    /// Sends SIGCONT.
    pub fn resume(&self) {
        self.send_signal(Signal::CONT);
        self.process.lock().is_paused = false;
    }

    /// Kills the peer and removes everything in its data directory except its identity and certificate.
    pub fn wipe(&self) -> Result<(), LocalError> {
        self.kill();
        let directory = self.data_directory();
        for entry in fs::read_dir(&directory).with_context("list", &directory)? {
            let path = entry.with_context("list", &directory)?.path();
            if !path.ends_with("identity") && !path.ends_with(MACHINE_CERTIFICATE_FILE_NAME) {
                let remove = if path.is_dir() { fs::remove_dir_all } else { fs::remove_file };
                ignore_not_found(remove(&path)).with_context("remove", &path)?;
            }
        }
        Ok(())
    }

    /// Lists the chunks on the peer's disk, whether or not it is running.
    pub fn list_chunks(&self) -> Result<Vec<StoredChunk>, LocalError> {
        Ok(heronfs_store::inspect(&self.data_directory())?)
    }

    pub(crate) fn spawn(&self) -> Result<(), LocalError> {
        if self.is_running() {
            return Ok(());
        }
        fs::create_dir_all(&self.directory).with_context("create", &self.directory)?;
        let log_path = self.log_path();
        let log = File::options().create(true).append(true).open(&log_path);
        let Process { command, child, is_paused } = &mut *self.process.lock();
        *is_paused = false;
        if self.is_enrolled() && !self.has_chosen_credential.load(Ordering::Relaxed) {
            command.env_remove("HERONFS_CREDENTIAL");
        }
        let result = command.stderr(log.with_context("open", &log_path)?).spawn();
        // This closes the log, so that a large cluster holds no descriptor per peer.
        command.stderr(Stdio::null());
        let child = child.insert(result.with_context("run", Path::new(command.get_program()))?);
        let pid_path = self.directory.join("pid");
        fs::write(&pid_path, format!("{}\n", child.id())).with_context("write", &pid_path)
    }

    pub(crate) fn wait_until_listening(&self) -> Result<(), LocalError> {
        let deadline = Instant::now() + START_TIMEOUT;
        while TcpStream::connect_timeout(&self.address, START_TIMEOUT).is_err() {
            if !self.is_running() || Instant::now() > deadline {
                let log = fs::read_to_string(self.log_path()).unwrap_or_default();
                return Err(LocalError::Process {
                    process: format!("the peer in {}", self.directory.display()),
                    cause: log.lines().last().unwrap_or("it does not listen").to_owned(),
                });
            }
            thread::sleep(POLL_INTERVAL);
        }
        Ok(())
    }

    pub(crate) fn send_signal(&self, signal: Signal) {
        if let Some(child) = &self.process.lock().child {
            // A signal to an unreaped child cannot fail.
            let _ = kill_process(Pid::from_child(child), signal);
        }
    }
}
