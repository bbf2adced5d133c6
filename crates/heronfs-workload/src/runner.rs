//! Runs the real `heronfs` commands, checks their output and times them.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, BufReader, Read};
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::thread;

use heronfs_local::LocalCluster;
use serde::Deserialize;

use crate::{DataFile, Listing, Operation, Outcome, SourceBytes, Stopwatch};

/// The size of the pipe to or from a command. The default of 64 KiB costs a third of the rate.
const PIPE_BYTES: usize = 1 << 20;
/// The size of each read from the pipe, which fits in the CPU's cache while it is checked.
const BUFFER_BYTES: usize = 256 << 10;
/// A first word that gives a larger generation belongs to other content.
const MAX_GENERATION: u64 = 1 << 44;
/// The read of a shorter file records no progress.
const MIN_PROGRESS_BYTES: u64 = 64 << 20;
/// An error message is cut to this length in the record.
const MAX_MESSAGE_CHARACTERS: usize = 160;

/// How to run `heronfs` as a client. Its other settings come from this process's environment.
#[derive(Clone, Debug)]
pub struct CommandRunner {
    /// The `heronfs` binary.
    pub program: PathBuf,
    /// Additional environment variables.
    pub environment: Vec<(OsString, OsString)>,
    /// The address of this host's peers. With it, reads record their sources.
    pub host_address: Option<IpAddr>,
    /// A mount of the cluster. With it, files are read and written there.
    pub mount_point: Option<PathBuf>,
}

/// The fields of `heronfs ls --json` that workloads use.
#[derive(Debug, Deserialize)]
pub struct ListedFile {
    /// The absolute path.
    pub path: String,
    /// The size in bytes.
    pub size: u64,
    /// The blob IDs.
    #[serde(default)]
    pub blobs: Vec<String>,
}

impl CommandRunner {
    /// Returns a runner for an administrator of `cluster`.
    pub fn for_cluster(cluster: &LocalCluster) -> Self {
        let command = cluster.build_client_command();
        let variables =
            command.get_envs().filter_map(|(name, value)| Some((name.into(), value?.into())));
        Self {
            program: command.get_program().into(),
            environment: variables.collect(),
            host_address: None,
            mount_point: None,
        }
    }

    /// Returns `heronfs` with `arguments`, and with its output captured.
    pub fn build_command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(&self.program);
        command.args(arguments).envs(self.environment.iter().cloned());
        command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped());
        command
    }

    /// Runs `heronfs cat`, identifies the generation from the first bytes and checks every byte.
    pub fn read_file(&self, file: &DataFile) -> io::Result<Operation> {
        if let Some(mount_point) = &self.mount_point {
            return Ok(read_through_mount(mount_point, file));
        }
        let stopwatch = Stopwatch::start();
        let mut command = self.build_command(&["cat", &file.path]);
        if self.host_address.is_some() {
            command.args(["--stats", "--json"]);
        }
        let mut child = self.spawn(&mut command)?;
        let stdout = child.stdout.take().expect("standard output is piped");
        enlarge_pipe(&stdout);
        let (check, output) = run_with_child(child, || check_stream(stdout, file, &stopwatch))?;
        let operation = check?.finish(file, &stopwatch, classify_exit(&output));
        let stderr = String::from_utf8_lossy(&output.stderr);
        let sources =
            self.host_address.map(|address| SourceBytes::parse_statistics(&stderr, address));
        Ok(Operation { sources, ..operation })
    }

    /// Pipes the content of `file` into `heronfs put`. Returns the entry too if it was stored.
    pub fn write_file(&self, file: &DataFile) -> io::Result<(Operation, Option<ListedFile>)> {
        if let Some(mount_point) = &self.mount_point {
            return Ok(write_through_mount(mount_point, file));
        }
        let stopwatch = Stopwatch::start();
        let size = file.content.length.to_string();
        let mut command = self.build_command(&["put", "--json", "-", &file.path, "--size", &size]);
        let mut child = self.spawn(command.stdin(Stdio::piped()))?;
        let mut stdin = child.stdin.take().expect("standard input is piped");
        enlarge_pipe(&stdin);
        let mut source = BufReader::with_capacity(BUFFER_BYTES, file.content.open());
        let (copied, output) = run_with_child(child, move || io::copy(&mut source, &mut stdin))?;
        let outcome = match (classify_exit(&output), copied) {
            (Outcome::Ok, Err(error)) => Outcome::Wrong(format!("put ignored input: {error}")),
            (outcome, _) => outcome,
        };
        let stored_file =
            outcome.is_ok().then(|| serde_json::from_slice(&output.stdout)).transpose()?;
        Ok((stopwatch.finish(&file.path, file.content.length, outcome), stored_file))
    }

    /// Runs `heronfs rm`.
    pub fn delete_file(&self, path: &str) -> io::Result<Operation> {
        let stopwatch = Stopwatch::start();
        let output = self.spawn(&mut self.build_command(&["rm", path]))?.wait_with_output()?;
        Ok(stopwatch.finish(path, 0, classify_exit(&output)))
    }

    /// Runs `heronfs ls`, and returns its record and its entries.
    pub fn list_directory(&self, directory: &str) -> io::Result<(Listing, Vec<ListedFile>)> {
        let stopwatch = Stopwatch::start();
        let mut command = self.build_command(&["ls", "--json", directory]);
        let output = self.spawn(&mut command)?.wait_with_output()?;
        let operation = stopwatch.finish(directory, 0, classify_exit(&output));
        let lines = serde_json::Deserializer::from_slice(&output.stdout).into_iter();
        let files: Vec<ListedFile> = lines.collect::<Result<_, _>>()?;
        let names = files.iter().filter_map(|file| Some(file.path.rsplit_once('/')?.1.to_owned()));
        Ok((Listing { operation, names: names.collect() }, files))
    }

    fn spawn(&self, command: &mut Command) -> io::Result<Child> {
        command.spawn().map_err(|error| {
            io::Error::new(error.kind(), format!("cannot run {}: {error}", self.program.display()))
        })
    }
}

fn read_through_mount(mount_point: &Path, file: &DataFile) -> Operation {
    let stopwatch = Stopwatch::start();
    let path = mount_point.join(file.path.trim_start_matches('/'));
    let outcome = match File::open(path).and_then(|input| check_stream(input, file, &stopwatch)) {
        Ok(check) => return check.finish(file, &stopwatch, Outcome::Ok),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Outcome::NotFound,
        Err(error) => Outcome::Failed(error.to_string()),
    };
    stopwatch.finish(&file.path, file.content.length, outcome)
}

/// Writes `file` below `mount_point`. The return of `fsync` is its acknowledgement.
fn write_through_mount(mount_point: &Path, file: &DataFile) -> (Operation, Option<ListedFile>) {
    let (stopwatch, size) = (Stopwatch::start(), file.content.length);
    let path = mount_point.join(file.path.trim_start_matches('/'));
    let write_content = || {
        fs::create_dir_all(path.parent().unwrap_or(mount_point))?;
        let mut output = File::create(&path)?;
        io::copy(&mut BufReader::with_capacity(BUFFER_BYTES, file.content.open()), &mut output)?;
        output.sync_all()
    };
    let outcome = write_content().map_or(Outcome::Unknown, |()| Outcome::Ok);
    let stored_file =
        outcome.is_ok().then(|| ListedFile { path: file.path.clone(), size, blobs: Vec::new() });
    (stopwatch.finish(&file.path, size, outcome), stored_file)
}

/// Runs `transfer` while it collects the output of `child`, so that no full pipe blocks either.
fn run_with_child<T: Send>(
    child: Child,
    transfer: impl FnOnce() -> T + Send,
) -> io::Result<(T, Output)> {
    thread::scope(|scope| {
        let transfer = scope.spawn(transfer);
        let output = child.wait_with_output()?;
        Ok((transfer.join().expect("the transfer does not panic"), output))
    })
}

fn enlarge_pipe(pipe: &impl std::os::fd::AsFd) {
    // At the user's limit on pipe memory this fails, and the default size still works.
    let _ = rustix::pipe::fcntl_setpipe_size(pipe, PIPE_BYTES);
}

fn classify_exit(output: &Output) -> Outcome {
    let stderr = String::from_utf8_lossy(&output.stderr);
    let message =
        stderr.lines().last().unwrap_or("").chars().take(MAX_MESSAGE_CHARACTERS).collect();
    match output.status.code() {
        Some(0) => Outcome::Ok,
        Some(3) => Outcome::NotFound,
        Some(4) => Outcome::Unavailable(message),
        Some(5) => Outcome::Unknown,
        _ => Outcome::Failed(format!("{}: {message}", output.status)),
    }
}

#[derive(Debug, Default)]
struct StreamCheck {
    byte_count: u64,
    first_byte: Option<f64>,
    generation: Option<u64>,
    mismatch_offset: Option<u64>,
    progress: Vec<f64>,
}

impl StreamCheck {
    /// Describes the read of `file`, whose program or system calls reported `outcome`.
    fn finish(self, file: &DataFile, stopwatch: &Stopwatch, outcome: Outcome) -> Operation {
        let Self { byte_count, first_byte, generation, mismatch_offset, progress } = self;
        let length = file.content.length;
        let outcome = match (mismatch_offset, outcome) {
            (Some(offset), _) => Outcome::Wrong(format!("wrong bytes after offset {offset}")),
            (None, Outcome::Ok) if byte_count != length => {
                Outcome::Wrong(format!("{byte_count} of {length} bytes without an error"))
            }
            (None, outcome) => outcome,
        };
        let operation = stopwatch.finish(&file.path, length, outcome);
        Operation { generation, first_byte, progress, ..operation }
    }
}

fn check_stream(
    mut stream: impl Read,
    file: &DataFile,
    stopwatch: &Stopwatch,
) -> io::Result<StreamCheck> {
    let mut check = StreamCheck::default();
    let mut first_word = Vec::new();
    (&mut stream).take(crate::Content::MIN_IDENTIFIABLE_BYTES).read_to_end(&mut first_word)?;
    check.byte_count = first_word.len() as u64;
    let Ok(first_word) = first_word.try_into() else { return Ok(check) };
    check.first_byte = Some(stopwatch.get_elapsed_seconds());
    let content = file.content.identify_generation(first_word);
    check.generation = Some(content.generation);
    if content.generation > MAX_GENERATION {
        check.mismatch_offset = Some(0);
    }
    let mut buffer = vec![0; BUFFER_BYTES];
    loop {
        let length = match stream.read(&mut buffer) {
            Ok(0) => return Ok(check),
            Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
            result => result?,
        };
        if !content.matches(check.byte_count, &buffer[..length]) {
            check.mismatch_offset.get_or_insert(check.byte_count);
        }
        check.byte_count += length as u64;
        let tenth_count = (10 * check.byte_count / content.length).min(10) as usize;
        if content.length >= MIN_PROGRESS_BYTES && tenth_count > check.progress.len() {
            check.progress.resize(tenth_count, stopwatch.get_elapsed_seconds());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Content;

    #[test]
    fn stream_check_identifies_the_generation_and_finds_mixed_or_foreign_bytes() {
        let file = DataFile { path: "/data/a".into(), content: Content::new(1, "/data/a", 64) };
        let check = |bytes: &[u8]| check_stream(bytes, &file, &Stopwatch::start()).unwrap();
        let (old, new) = (file.content.to_vec(), file.content.with_generation(3).to_vec());
        let whole = check(&new);
        assert_eq!(
            (whole.generation, whole.byte_count, whole.mismatch_offset),
            (Some(3), 64, None)
        );
        assert!(check(&[&new[..32], &old[32..]].concat()).mismatch_offset.is_some());
        assert!(check(&Content::new(1, "/data/b", 64).to_vec()).mismatch_offset.is_some());
    }
}
