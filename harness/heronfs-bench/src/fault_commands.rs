//! `faults` and `check-history`.

use std::env;
use std::fs;
use std::os::unix::process::CommandExt;
use std::path::{self, Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use heronfs_bench::{RunOptions, record_history};
use heronfs_check::check_history;
use heronfs_check::history::History;
use heronfs_proto::enrollment::MachineTerms;
use humantime::parse_duration;

/// Set in the process that runs inside the private namespaces.
const ISOLATED_VARIABLE: &str = "HERONFS_BENCH_ISOLATED";

#[derive(clap::Args)]
pub struct RunArguments {
    /// A new directory for the cluster and the logs, which is kept
    directory: PathBuf,
    /// The heronfs binary [default: the one beside this program]
    #[arg(long)]
    program: Option<PathBuf>,
    /// Selects the faults and the requests
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The number of peers
    #[arg(long, default_value_t = 16)]
    peers: usize,
    /// How long to inject faults
    #[arg(long, default_value = "1m", value_parser = parse_duration)]
    duration: Duration,
    /// The number of command line clients
    #[arg(long, default_value_t = 4)]
    cli_clients: usize,
    /// The number of library clients, which use directory leases
    #[arg(long, default_value_t = 2)]
    library_clients: usize,
    /// The number of mounts; needs /dev/fuse
    #[arg(long, default_value_t = 0)]
    mount_clients: usize,
    /// The number of S3 endpoints; needs curl
    #[arg(long, default_value_t = 0)]
    s3_clients: usize,
    /// Also cut the network, in a private network namespace; needs root, unshare, ip and nft
    #[arg(long)]
    partitions: bool,
    /// Read through the cache of a peer, and also pause, kill and corrupt that
    #[arg(long)]
    cache: bool,
    /// Also create, read and delete snapshots, and protect directories, with a retention of 0
    #[arg(long)]
    snapshots: bool,
    /// Enroll all but the index peers, with certificates of this lifetime
    #[arg(long, value_parser = parse_duration)]
    certificate_lifetime: Option<Duration>,
    /// Keep the fleet credential on this many peers, and enroll the others as storage peers
    #[arg(long, value_parser = clap::value_parser!(u16).range(5..))]
    index_peers: Option<u16>,
}

pub fn run_faults(arguments: RunArguments) -> Result<()> {
    print_report(&record_and_save(arguments)?)
}

pub fn check_saved_history(path: &Path) -> Result<()> {
    print_report(&serde_json::from_slice(&fs::read(path)?)?)
}

fn print_report(history: &History) -> Result<()> {
    let report = check_history(history);
    print!("{report}");
    ensure!(report.violations.is_empty(), "a promise is violated");
    Ok(())
}

fn record_and_save(arguments: RunArguments) -> Result<History> {
    let own_path = env::current_exe()?;
    if arguments.partitions && env::var_os(ISOLATED_VARIABLE).is_none() {
        let mut command = Command::new("unshare");
        command.args(["--net", "--mount", "sh", "-c", r#"ip link set lo up && exec "$0" "$@""#]);
        command.arg(own_path).args(env::args_os().skip(1)).env(ISOLATED_VARIABLE, "1");
        return Err(command.exec()).context("cannot run unshare");
    }
    let program = arguments.program.unwrap_or_else(|| own_path.with_file_name("heronfs"));
    let options = RunOptions {
        seed: arguments.seed,
        peer_count: arguments.peers,
        duration: arguments.duration,
        cli_client_count: arguments.cli_clients,
        library_client_count: arguments.library_clients,
        mount_client_count: arguments.mount_clients,
        s3_client_count: arguments.s3_clients,
        has_partitions: arguments.partitions,
        has_cache: arguments.cache,
        has_snapshots: arguments.snapshots,
        certificate_lifetime: (arguments.certificate_lifetime)
            .or(arguments.index_peers.map(|_| MachineTerms::default().certificate_lifetime)),
        index_peer_count: arguments.index_peers.map_or(0, usize::from),
        ..RunOptions::new(path::absolute(program)?, path::absolute(arguments.directory)?)
    };
    let history = record_history(&options)?;
    fs::write(options.directory.join("history.json"), serde_json::to_vec(&history)?)?;
    Ok(history)
}
