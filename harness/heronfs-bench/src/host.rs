//! The arguments that the per-host subcommands share.

use std::fs::{File, OpenOptions};
use std::io::{self, Write};
use std::net::IpAddr;
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{env, thread};

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use clap::Args;
use heronfs_workload::{CommandRunner, Dataset, Recorder, Workload, get_unix_time};

/// Which host this is, when it starts and where it records.
#[derive(Args)]
pub struct HostArguments {
    /// Index of this host, which labels its records and selects its share of the files
    #[arg(long, env = "BENCH_HOST_INDEX", value_name = "I", default_value_t = 0)]
    host_index: u64,
    /// Number of hosts that share the files; this one takes those with index % N == I % N
    #[arg(long, env = "BENCH_HOST_COUNT", value_name = "N", default_value_t = 1)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..))]
    host_count: u64,
    /// File to which the records are appended [default: standard output]
    #[arg(long, env = "BENCH_OUTPUT", value_name = "FILE")]
    output: Option<PathBuf>,
    /// Wait until this Unix time
    #[arg(long, value_name = "SECONDS")]
    start_at: Option<f64>,
    /// Start no operation later than this after the start time [default: no limit]
    #[arg(long, value_name = "DURATION")]
    duration: Option<humantime::Duration>,
}

/// A per-host subcommand whose start time has come.
pub struct Session {
    /// Receives the events.
    pub recorder: Recorder,
    host_count: u64,
    deadline: Option<Instant>,
}

impl HostArguments {
    /// Opens the output and waits for the start time. A late start keeps the planned end.
    pub fn start_session(&self) -> anyhow::Result<Session> {
        let file = match &self.output {
            Some(path) => open_record_file(path)?,
            None => io::stdout().as_fd().try_clone_to_owned()?.into(),
        };
        let delay_seconds = self.start_at.map_or(0.0, |time| time - get_unix_time());
        thread::sleep(Duration::try_from_secs_f64(delay_seconds.max(0.0))?);
        let lateness = Duration::try_from_secs_f64((-delay_seconds).max(0.0))?;
        Ok(Session {
            recorder: Recorder::new(self.host_index, Some(file)),
            host_count: self.host_count,
            deadline: self
                .duration
                .map(|duration| Instant::now() + duration.saturating_sub(lateness)),
        })
    }
}

impl Session {
    /// Returns whether another operation may start.
    pub fn should_continue(&self) -> bool {
        self.deadline.is_none_or(|deadline| Instant::now() < deadline)
    }

    /// Returns the indexes of this host's share of `dataset`.
    pub fn list_own_files(&self, dataset: &Dataset) -> Vec<u64> {
        let first_index = self.recorder.host() % self.host_count;
        (first_index..dataset.file_count).step_by(self.host_count as usize).collect()
    }
}

/// Opens `path` for appending, and makes its directory entry durable.
pub fn open_record_file(path: &Path) -> anyhow::Result<File> {
    let open_file = || {
        let mut file = OpenOptions::new().create(true).append(true).open(path)?;
        if file.metadata()?.len() > 0 {
            // A power cut may have left a torn line, which must not absorb the next record.
            file.write_all(b"\n")?;
        }
        File::open(std::path::absolute(path)?.with_file_name("."))?.sync_all()?;
        io::Result::Ok(file)
    };
    open_file().with_context(|| format!("cannot open {}", path.display()))
}

/// The `heronfs` binary.
#[derive(Args)]
pub struct ProgramArgument {
    /// The heronfs binary [default: the one beside this program]
    #[arg(long, env = "BENCH_PROGRAM", value_name = "FILE")]
    program: Option<PathBuf>,
}

impl ProgramArgument {
    /// Returns the absolute path of the binary.
    pub fn find_program(&self) -> anyhow::Result<PathBuf> {
        let path = self.program.clone().unwrap_or(env::current_exe()?.with_file_name("heronfs"));
        path.canonicalize()
            .with_context(|| format!("cannot find {}; build it or pass --program", path.display()))
    }
}

/// How to reach an existing cluster. Every `HERONFS_` variable is passed on too.
#[derive(Args)]
pub struct ClientArguments {
    #[command(flatten)]
    program: ProgramArgument,
    /// Credential file [default: $HERONFS_CREDENTIAL]
    #[arg(long, value_name = "FILE")]
    credential: Option<PathBuf>,
    /// Address of any peer; repeatable or comma-separated [default: $HERONFS_SEEDS]
    #[arg(long = "seed", value_name = "HOST:PORT")]
    seeds: Vec<String>,
    /// Address of this host's peers; with it, each read records its bytes by source
    #[arg(long, env = "BENCH_HOST_ADDRESS", value_name = "IP")]
    host_address: Option<IpAddr>,
    /// Read, write and fsync files through this mount of the cluster, instead of with `cat` and `put`
    #[arg(long, value_name = "DIR")]
    mount_point: Option<PathBuf>,
}

impl ClientArguments {
    /// Returns the runner of client commands.
    pub fn build_runner(&self) -> anyhow::Result<CommandRunner> {
        let credential =
            self.credential.iter().map(|path| ("HERONFS_CREDENTIAL".into(), path.into()));
        let seeds =
            (!self.seeds.is_empty()).then(|| ("HERONFS_SEEDS".into(), self.seeds.join(",").into()));
        Ok(CommandRunner {
            program: self.program.find_program()?,
            environment: credential.chain(seeds).collect(),
            host_address: self.host_address,
            mount_point: self.mount_point.clone(),
        })
    }
}

/// The files. Every host must pass the same values.
#[derive(Args)]
pub struct DatasetArguments {
    /// Determines every file size and byte
    #[arg(long, env = "BENCH_CONTENT_SEED", value_name = "N", default_value_t = 1)]
    content_seed: u64,
    /// Remote directory of the files, which are named 0, 1, 2 and so on
    #[arg(long, env = "BENCH_DIRECTORY", value_name = "REMOTE", default_value = "/data/files")]
    directory: String,
    /// Number of files
    #[arg(long, env = "BENCH_FILES", value_name = "N", default_value_t = 16)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..))]
    files: u64,
    /// Size of the smallest file
    #[arg(long, env = "BENCH_MIN_SIZE", value_name = "SIZE", default_value = "16MiB")]
    min_size: ByteSize,
    /// Size of the largest file [default: --min-size]
    #[arg(long, env = "BENCH_MAX_SIZE", value_name = "SIZE")]
    max_size: Option<ByteSize>,
}

impl DatasetArguments {
    /// Returns the dataset.
    pub fn build_dataset(&self) -> anyhow::Result<Dataset> {
        let (min_size, max_size) = (self.min_size, self.max_size.unwrap_or(self.min_size));
        ensure!(min_size <= max_size, "--min-size {min_size} exceeds --max-size {max_size}");
        Ok(Dataset {
            seed: self.content_seed,
            directory: self.directory.clone(),
            file_count: self.files,
            sizes: min_size.as_u64()..=max_size.as_u64(),
        })
    }
}

/// The arguments of each subcommand that reads or writes files.
#[derive(Args)]
pub struct WorkloadArguments {
    #[command(flatten)]
    host: HostArguments,
    #[command(flatten)]
    client: ClientArguments,
    #[command(flatten)]
    dataset: DatasetArguments,
}

impl WorkloadArguments {
    /// Waits for the start time, and calls `action`.
    pub fn run_workload(
        &self,
        action: impl FnOnce(&Session, Workload<'_>) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let (runner, dataset) = (&self.client.build_runner()?, &self.dataset.build_dataset()?);
        let session = self.host.start_session()?;
        action(&session, Workload { runner, dataset, recorder: &session.recorder })
    }
}
