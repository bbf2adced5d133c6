//! Scenarios that run peer processes on loopback.

mod capacity;
mod cluster;
mod growth;
mod idle;
mod mass_shutdown;
mod readers;

use std::path::PathBuf;
use std::time::{Duration, Instant};

use clap::{Parser, Subcommand};
use heronfs_check::figures::{Report, format_summary};

use cluster::Cluster;

/// Runs peer processes on loopback, with 64 KiB chunks. Run it under `unshare --net`, with `lo` up,
/// for the traffic figure to count only these peers.
#[derive(Clone, Debug, Parser)]
pub struct Options {
    /// The `heronfs` binary.
    #[arg(long, default_value = "target/release/heronfs")]
    program: PathBuf,
    /// The directory in which the cluster's temporary directory is created.
    #[arg(long, default_value = "/dev/shm")]
    directory: PathBuf,
    /// The number of peers.
    #[arg(long, default_value_t = 100)]
    peers: usize,
    /// The mean number of chunks that a peer stores.
    #[arg(long, default_value_t = 100)]
    chunks_per_peer: usize,
    /// The size of each file.
    #[arg(long, default_value_t = 68 << 10, value_parser = clap::value_parser!(u32).range(1..))]
    file_bytes: u32,
    /// The number of concurrent `heronfs cat` processes.
    #[arg(long, default_value_t = 4)]
    readers: usize,
    /// The duration of the measurement of idle peers.
    #[arg(long, default_value_t = 60)]
    idle_seconds: u64,
    #[command(subcommand)]
    scenario: Scenario,
}

#[derive(Clone, Debug, Subcommand)]
enum Scenario {
    /// Reports the cost of an idle peer, and the duration of its restart.
    Idle,
    /// The same, and then a fifth of the peers go silent and restart, under read load. One client
    /// writes during the shutdown.
    Night {
        /// The duration of the shutdown.
        #[arg(long, default_value_t = 600)]
        window_seconds: u64,
        /// How long the counts must stay unchanged after the restart.
        #[arg(long, default_value_t = 120)]
        quiet_seconds: u64,
    },
    /// Writes to 9 peers, adds the others under read load, and then kills the first 9.
    Growth,
    /// Fills a cluster with some large peers until a write is refused, and then kills two of them. It
    /// ignores `--chunks-per-peer` and `--file-bytes`.
    Capacity(capacity::Servers),
}

pub fn run_scenario(options: &Options) -> anyhow::Result<()> {
    let mut report = Report::default();
    let is_growth = matches!(options.scenario, Scenario::Growth);
    let peer_count = if is_growth { growth::INITIAL_PEER_COUNT } else { options.peers };
    let mut cluster = match options.scenario {
        Scenario::Capacity(servers) => servers.start_cluster(options, &mut report)?,
        _ => Cluster::start(options, peer_count, &mut report, |_| Ok(()))?,
    };
    let result = match options.scenario {
        Scenario::Idle => idle::measure_idle_peers(&cluster, options, &mut report),
        Scenario::Night { window_seconds, quiet_seconds } => {
            let [window, quiet_period] = [window_seconds, quiet_seconds].map(Duration::from_secs);
            idle::measure_idle_peers(&cluster, options, &mut report).and_then(|()| {
                mass_shutdown::run_shutdown_and_restart(
                    &cluster,
                    options,
                    window,
                    quiet_period,
                    &mut report,
                )
            })
        }
        Scenario::Growth => growth::run_growth(&mut cluster, options, &mut report),
        Scenario::Capacity(servers) => servers.run_capacity(&cluster, options, &mut report),
    };
    // The figures so far explain a failure, so they are reported with it.
    report.violations.extend(result.err().map(|error| format!("{error:#}")));
    eprintln!("{report}");
    print!("{}", format_summary(std::slice::from_ref(&report)));
    anyhow::ensure!(report.violations.is_empty(), "a figure exceeds its limit");
    Ok(())
}

/// Polls `condition` until it holds, and returns the seconds that this took.
fn wait_until(
    description: &str,
    timeout: Duration,
    mut condition: impl FnMut() -> anyhow::Result<bool>,
) -> anyhow::Result<f64> {
    let start_time = Instant::now();
    while !condition()? {
        anyhow::ensure!(
            start_time.elapsed() < timeout,
            "timeout after {timeout:?}, expected: {description}"
        );
        std::thread::sleep(
            (start_time.elapsed() / 10).clamp(Duration::from_millis(10), Duration::from_secs(2)),
        );
    }
    let seconds = start_time.elapsed().as_secs_f64();
    eprintln!("{description}: after {seconds:.1} s");
    Ok(seconds)
}
