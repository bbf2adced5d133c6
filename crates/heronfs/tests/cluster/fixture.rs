//! A cluster of real peer processes for one test, and assertions on `heronfs` commands.

use std::collections::BTreeMap;
use std::fs;
use std::io::Write;
use std::ops::{Deref, DerefMut};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use heronfs_local::{ClusterOptions, LocalCluster};
use heronfs_proto::{ChunkId, ChunkSize};
use heronfs_workload::Content;
use procfs::process::Process;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

/// The binary under test.
pub const PROGRAM: &str = env!("CARGO_BIN_EXE_heronfs");
/// Two blocks, so that a file of a few MiB has many chunks and a segment has 8 MiB.
pub const CHUNK_BYTES: usize = 128 << 10;

const WAIT_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The end of each peer's log is printed when a test fails.
const PRINTED_LOG_LINES: usize = 6;

/// A [`LocalCluster`] in a temporary directory, with the volume `/data`.
pub struct TestCluster {
    cluster: LocalCluster,
    directory: TempDir,
}

impl TestCluster {
    /// Starts `peer_count` peers with chunks of [`CHUNK_BYTES`].
    pub fn start(peer_count: usize) -> Self {
        Self::start_with(peer_count, |_| {})
    }

    /// Starts a cluster after `configure` has changed its options.
    pub fn start_with(peer_count: usize, configure: impl FnOnce(&mut ClusterOptions)) -> Self {
        let cluster = Self::start_peers(peer_count, configure);
        cluster.bootstrap().unwrap();
        cluster
    }

    /// Like [`Self::start_with`], but founds no index.
    pub fn start_peers(peer_count: usize, configure: impl FnOnce(&mut ClusterOptions)) -> Self {
        let directory = TempDir::with_prefix("heronfs-test-").unwrap();
        let mut options =
            ClusterOptions::new(PROGRAM.into(), directory.path().join("cluster"), peer_count);
        options.parameters.chunk_size = ChunkSize::try_from(CHUNK_BYTES as u64).unwrap();
        configure(&mut options);
        Self { cluster: LocalCluster::start_peers(options).unwrap(), directory }
    }

    /// Returns a path in the test's temporary directory, which is each command's working directory.
    pub fn get_local_path(&self, name: impl AsRef<Path>) -> PathBuf {
        self.directory.path().join(name)
    }

    /// Returns an administrator's `heronfs` command with `arguments`.
    pub fn build_command(&self, arguments: &[&str]) -> Command {
        let mut command = self.build_client_command();
        command.args(arguments).current_dir(self.directory.path());
        command
    }

    /// Runs `heronfs` with `arguments`.
    pub fn run(&self, arguments: &[&str]) -> Finished {
        run_command(&mut self.build_command(arguments), &[])
    }

    /// Runs `heronfs` with `arguments`, and pipes `input` into it.
    pub fn run_with_input(&self, arguments: &[&str], input: &[u8]) -> Finished {
        run_command(&mut self.build_command(arguments), input)
    }

    /// Stores `content` at `path`, and returns the new entry.
    #[track_caller]
    pub fn put(&self, path: &str, content: &[u8]) -> Value {
        self.run_with_input(&["put", "--json", "-", path], content).expect_json()
    }

    /// Asserts that `path` reads back as `expected`.
    #[track_caller]
    pub fn assert_content(&self, path: &str, expected: &[u8]) {
        let actual = self.run(&["cat", path]).expect_success();
        assert!(
            actual == expected,
            "{path}: {} bytes differ from the {} expected",
            actual.len(),
            expected.len()
        );
    }

    /// Returns the paths of everything below `directory`.
    #[track_caller]
    pub fn list_paths(&self, directory: &str) -> Vec<String> {
        let entries = self.run(&["ls", "-R", "--json", directory]).expect_json_lines();
        entries.iter().map(|entry| entry["path"].as_str().unwrap().to_owned()).collect()
    }

    /// Returns `heronfs status --json` of the peer at `peer_index`.
    #[track_caller]
    pub fn get_status(&self, peer_index: usize) -> Value {
        let address = self.peers()[peer_index].address().to_string();
        self.run(&["status", "--json", "--peer", &address]).expect_json()
    }

    /// Returns the indexes of the live peers that have each chunk on disk.
    pub fn list_holders(&self) -> BTreeMap<ChunkId, Vec<usize>> {
        let table = self.scan_copies(|_| true).unwrap();
        table.list_chunks().map(|id| (id, Vec::from_iter(table.list_holders(id)))).collect()
    }

    /// Waits until the live peers have `chunk_count` chunks, each with a count in `copy_counts`.
    #[track_caller]
    pub fn wait_for_copies(
        &self,
        chunk_count: usize,
        copy_counts: std::ops::RangeInclusive<usize>,
    ) {
        wait_until(|| {
            let table = self.scan_copies(|_| true).unwrap();
            let histogram = table.build_histogram(table.list_chunks());
            let is_settled = table.list_chunks().count() == chunk_count
                && histogram.keys().all(|count| copy_counts.contains(count));
            is_settled.then_some(()).ok_or_else(|| {
                format!("expected {chunk_count} chunks with {copy_counts:?} copies, found {histogram:?} by copy count")
            })
        })
    }
}

impl Deref for TestCluster {
    type Target = LocalCluster;

    fn deref(&self) -> &LocalCluster {
        &self.cluster
    }
}

impl DerefMut for TestCluster {
    fn deref_mut(&mut self) -> &mut LocalCluster {
        &mut self.cluster
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        if !thread::panicking() {
            return;
        }
        for (index, peer) in self.peers().iter().enumerate() {
            let log = fs::read_to_string(peer.log_path()).unwrap_or_default();
            let skipped_count = log.lines().count().saturating_sub(PRINTED_LOG_LINES);
            log.lines().skip(skipped_count).for_each(|line| eprintln!("peer {index}: {line}"));
        }
        self.directory.disable_cleanup(std::env::var_os("HERONFS_KEEP_FAILED").is_some());
    }
}

/// Returns `heronfs` with `arguments` and with no settings from the environment.
pub fn build_bare_command(arguments: &[&str]) -> Command {
    let mut command = Command::new(PROGRAM);
    command.args(arguments).env_clear().env("HERONFS_CONFIG", "/dev/null");
    command
}

/// Runs `command` with `input` on its standard input, and captures its output.
pub fn run_command(command: &mut Command, input: &[u8]) -> Finished {
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = command.spawn().unwrap();
    let mut stdin = child.stdin.take().unwrap();
    let output = thread::scope(|scope| {
        // A command that fails early does not read its input.
        scope.spawn(move || stdin.write_all(input).ok());
        child.wait_with_output().unwrap()
    });
    Finished { arguments: format!("{:?}", Vec::from_iter(command.get_args())), output }
}

/// A background process that does not outlive its test.
pub struct KillOnDrop(pub Child);

impl KillOnDrop {
    /// Sends `signal`, waits for the process to exit, and returns its exit code.
    pub fn stop_with(mut self, signal: Signal) -> Option<i32> {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
        self.0.wait().unwrap().code()
    }
}

impl Drop for KillOnDrop {
    fn drop(&mut self) {
        // It has usually exited already.
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// A command that has exited.
#[must_use]
pub struct Finished {
    arguments: String,
    /// Its exit status and output.
    pub output: Output,
}

impl Finished {
    /// Returns the exit code, or `None` after a signal.
    pub fn exit_code(&self) -> Option<i32> {
        self.output.status.code()
    }

    /// Asserts exit code 0, and returns standard output.
    #[track_caller]
    pub fn expect_success(self) -> Vec<u8> {
        assert_eq!(self.exit_code(), Some(0), "{}: {}", self.arguments, self.get_stderr());
        self.output.stdout
    }

    /// Asserts exit code 0, and parses each line of standard output.
    #[track_caller]
    pub fn expect_json_lines(self) -> Vec<Value> {
        let stdout = String::from_utf8(self.expect_success()).unwrap();
        stdout.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    /// Asserts exit code 0, and parses standard output.
    #[track_caller]
    pub fn expect_json(self) -> Value {
        serde_json::from_slice(&self.expect_success()).unwrap()
    }

    /// Asserts `exit_code`, and a standard error of one line that contains `cause`.
    #[track_caller]
    pub fn expect_failure(self, exit_code: i32, cause: &str) {
        let (arguments, stderr) = (&self.arguments, self.get_stderr());
        assert_eq!(self.exit_code(), Some(exit_code), "{arguments}: {stderr}");
        assert_eq!(stderr.lines().count(), 1, "{arguments}: {stderr}");
        assert!(stderr.contains(cause), "{arguments}: expected {cause:?} in {stderr:?}");
    }

    /// Returns standard error as text.
    pub fn get_stderr(&self) -> String {
        String::from_utf8_lossy(&self.output.stderr).into_owned()
    }
}

/// Returns the entry of a running process in `/proc`.
pub fn inspect_process(process_id: u32) -> Process {
    Process::new(process_id.cast_signed()).unwrap()
}

/// Returns `length` bytes that depend on `label`.
pub fn generate_content(label: &str, length: usize) -> Vec<u8> {
    Content::new(0, label, length as u64).to_vec()
}

/// Calls `attempt` until it succeeds. After two minutes, panics with its last error.
#[track_caller]
pub fn wait_until<T>(mut attempt: impl FnMut() -> Result<T, String>) -> T {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    loop {
        match attempt() {
            Ok(value) => return value,
            Err(cause) => assert!(Instant::now() < deadline, "timed out: {cause}"),
        }
        thread::sleep(POLL_INTERVAL);
    }
}

/// Calls `check`, which asserts an invariant, repeatedly for `duration`.
pub fn check_continuously(duration: Duration, mut check: impl FnMut()) {
    let deadline = Instant::now() + duration;
    wait_until(|| {
        check();
        (Instant::now() > deadline).then_some(()).ok_or_else(String::new)
    })
}
