//! `heronfs demo`

use std::env;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context as _, ensure};
use clap::Args;
use heronfs_local::{ClusterOptions, LocalCluster, VOLUME};
use heronfs_proto::{ChunkSize, ClusterParameters};
use heronfs_workload::{Dataset, JobOptions, Recorder, Report, run_shutdown_benchmark};

use super::dev::parse_peer_count;
use crate::context::Context;
use crate::output::print_message;
use crate::signals::StopSignals;
use crate::units::TimeSpan;

const CHUNK_BYTES: u64 = 1 << 20;
const ZONE_COUNT: usize = 4;

#[derive(Args)]
pub struct Arguments {
    /// Number of peers
    #[arg(long, value_name = "N", default_value_t = 20, value_parser = parse_peer_count)]
    peers: usize,
    /// Length of each of the four phases with readers
    #[arg(long, value_name = "DURATION", default_value = "10s")]
    phase_duration: TimeSpan,
}

pub async fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let mut stop_signals = StopSignals::install()?;
    let is_stopped = Arc::new(AtomicBool::new(false));
    let mut job = tokio::task::spawn_blocking({
        let is_stopped = is_stopped.clone();
        move || run_job(&arguments, &is_stopped)
    });
    let report = tokio::select! {
        report = &mut job => report??,
        interrupted = stop_signals.receive() => {
            is_stopped.store(true, Ordering::Relaxed);
            // The job stops its peers and removes its directory. Its result is incomplete.
            let _ = job.await;
            return Err(interrupted.into());
        }
    };
    context.print_record(&report, format_args!("\n{report}"))?;
    ensure!(report.violations.is_empty() && report.failed_read_count == 0, "the demo failed");
    Ok(())
}

fn run_job(arguments: &Arguments, is_stopped: &AtomicBool) -> anyhow::Result<Report> {
    let directory = tempfile::TempDir::with_prefix("heronfs-demo-")?;
    let program = env::current_exe().context("cannot find the heronfs binary")?;
    let parameters =
        ClusterParameters { chunk_size: ChunkSize::try_from(CHUNK_BYTES)?, ..Default::default() };
    let options = ClusterOptions::new(program, directory.path().to_owned(), arguments.peers);
    print_message(format_args!(
        "starting {} peers in {}",
        arguments.peers,
        directory.path().display()
    ));
    let cluster =
        LocalCluster::start(ClusterOptions { parameters, zone_count: ZONE_COUNT, ..options })?;
    let options = JobOptions {
        dataset: Dataset {
            seed: rand::random(),
            directory: format!("/{VOLUME}/files"),
            file_count: 12,
            sizes: 2 * CHUNK_BYTES..=10 * CHUNK_BYTES,
        },
        parameters,
        reader_count: 4,
        read_interval: Duration::from_millis(100),
        phase_duration: arguments.phase_duration.0,
        is_silent: false,
    };
    let should_continue = || !is_stopped.load(Ordering::Relaxed);
    let announce = |description: &str| print_message(description);
    Ok(run_shutdown_benchmark(
        &cluster,
        &options,
        &Recorder::new(0, None),
        &should_continue,
        &announce,
    )?)
}
