//! `run`: the main job of `heronfs demo`, at any scale.

use std::path::PathBuf;

use bytesize::ByteSize;
use clap::Args;
use heronfs_local::{ClusterOptions, LocalCluster};
use heronfs_proto::{ChunkSize, ClusterParameters};
use heronfs_workload::{JobOptions, Recorder, run_shutdown_benchmark};
use tempfile::TempDir;

use crate::host::{DatasetArguments, ProgramArgument, open_record_file};
use crate::report::print_report;

/// A temporary cluster on this machine. Its directory is under `$TMPDIR`.
#[derive(Args)]
pub struct ClusterArguments {
    #[command(flatten)]
    program: ProgramArgument,
    /// Number of peers
    #[arg(long, value_name = "N", default_value_t = 20)]
    peers: usize,
    /// Number of zones; 0 for none
    #[arg(long, value_name = "N", default_value_t = 0)]
    zones: usize,
    /// Size of a chunk
    #[arg(long, value_name = "SIZE", default_value = "4MiB")]
    chunk_size: ByteSize,
    /// Number of copies written
    #[arg(long, value_name = "N", default_value_t = 6)]
    target_copies: u8,
}

impl ClusterArguments {
    fn get_parameters(&self) -> anyhow::Result<ClusterParameters> {
        let chunk_size = ChunkSize::try_from(self.chunk_size.as_u64())?;
        Ok(ClusterParameters { chunk_size, target_copies: self.target_copies })
    }

    /// Starts the cluster, calls `action`, and removes the cluster.
    pub fn run_with_cluster(
        &self,
        action: impl FnOnce(&LocalCluster) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let directory = TempDir::with_prefix("heronfs-bench-")?;
        eprintln!("starting {} peers in {}", self.peers, directory.path().display());
        let options =
            ClusterOptions::new(self.program.find_program()?, directory.path().into(), self.peers);
        let cluster = LocalCluster::start(ClusterOptions {
            parameters: self.get_parameters()?,
            zone_count: self.zones,
            ..options
        })?;
        action(&cluster)
    }
}

#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    #[command(flatten)]
    dataset: DatasetArguments,
    /// Number of concurrent readers
    #[arg(long, value_name = "N", default_value_t = 8)]
    readers: u64,
    /// Delay between the reads of one reader
    #[arg(long, value_name = "DURATION", default_value = "0s")]
    interval: humantime::Duration,
    /// Shortest length of each phase with readers
    #[arg(long, value_name = "DURATION", default_value = "20s")]
    phase_duration: humantime::Duration,
    /// Stop peers with SIGKILL, which resets their connections, instead of silently
    #[arg(long)]
    kill: bool,
    /// File to which the records are appended
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let options = JobOptions {
        dataset: arguments.dataset.build_dataset()?,
        parameters: arguments.cluster.get_parameters()?,
        reader_count: arguments.readers,
        read_interval: *arguments.interval,
        phase_duration: *arguments.phase_duration,
        is_silent: !arguments.kill,
    };
    let recorder = Recorder::new(0, arguments.output.as_deref().map(open_record_file).transpose()?);
    arguments.cluster.run_with_cluster(|cluster| {
        let report = run_shutdown_benchmark(cluster, &options, &recorder, &|| true, &|phase| {
            eprintln!("{phase}")
        })?;
        print_report(&report, arguments.json)
    })
}
