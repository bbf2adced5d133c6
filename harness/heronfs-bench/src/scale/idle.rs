//! The memory, CPU time and traffic of idle peers, and the duration of a restart.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use heronfs_check::figures::Report;
use heronfs_ring::MAX_NEIGHBOR_COUNT;
use procfs::process::{Process, Status};

use super::cluster::Cluster;
use super::{Options, wait_until};

/// The connections of the writer close, and its buffers are released, within this time.
const COOL_DOWN: Duration = Duration::from_secs(20);
const MAX_RSS_MIB: f64 = 20.0;
const MAX_CPU_PERCENT: f64 = 0.3;
const MAX_BYTES_PER_SECOND: f64 = 10_000.0;
const MAX_RESTART_SECONDS: f64 = 2.0;

/// Returns the CPU time of the current threads of `process`. Unlike `stat`, it counts nanoseconds.
pub fn measure_cpu_seconds(process: &Process) -> Result<f64> {
    let statistics =
        process.tasks()?.filter_map(|task| task.and_then(|task| task.schedstat()).ok());
    Ok(statistics.map(|statistic| statistic.sum_exec_runtime as f64 / 1e9).sum())
}

pub fn measure_loopback_bytes() -> Result<f64> {
    let devices = procfs::net::dev_status()?;
    Ok(devices.get("lo").context("the host has no interface named lo")?.sent_bytes as f64)
}

/// Reports the median, and the maximum, which must not exceed `limit`.
pub fn report_distribution(report: &mut Report, name: &str, mut values: Vec<f64>, limit: f64) {
    values.sort_by(f64::total_cmp);
    report.add_figure(&format!("{name}_median"), values[values.len() / 2]);
    report.check_figure(&format!("{name}_max"), values[values.len() - 1], limit);
}

pub fn measure_idle_peers(cluster: &Cluster, options: &Options, report: &mut Report) -> Result<()> {
    std::thread::sleep(COOL_DOWN);
    let peers = cluster.list_live_peers();
    // Each `Process` holds a descriptor, so only one is open at a time.
    let list_processes = || {
        let process_ids = peers.iter().filter_map(|peer| peer.get_process_id());
        process_ids.map(|process_id| Process::new(process_id as i32))
    };
    let measure_cpu =
        || list_processes().map(|it| measure_cpu_seconds(&it?)).collect::<Result<Vec<_>>>();
    let (start_time, start_cpu, start_bytes) =
        (Instant::now(), measure_cpu()?, measure_loopback_bytes()?);
    std::thread::sleep(Duration::from_secs(options.idle_seconds));
    let (seconds, end_cpu, end_bytes) =
        (start_time.elapsed().as_secs_f64(), measure_cpu()?, measure_loopback_bytes()?);
    let cpu_percents =
        end_cpu.iter().zip(start_cpu).map(|(end, start)| 100.0 * (end - start) / seconds);
    report_distribution(report, "cpu_percent", cpu_percents.collect(), MAX_CPU_PERCENT);
    // This includes the TLS, TCP and IP headers, the acknowledgements and the index groups.
    report.check_figure(
        "sent_bytes_per_peer_per_s",
        (end_bytes - start_bytes) / seconds / peers.len() as f64,
        MAX_BYTES_PER_SECOND,
    );
    let usages = list_processes().map(|it| it?.status()).collect::<Result<Vec<_>, _>>()?;
    let list_mib = |get_kib: fn(&Status) -> Option<u64>| {
        usages.iter().map(|usage| get_kib(usage).unwrap_or(0) as f64 / 1024.0).collect()
    };
    report_distribution(report, "rss_mib", list_mib(|usage| usage.vmrss), MAX_RSS_MIB);
    report_distribution(report, "private_mib", list_mib(|usage| usage.rssanon), MAX_RSS_MIB);
    let thread_counts = usages.iter().map(|usage| usage.threads as f64);
    report_distribution(report, "threads", thread_counts.collect(), f64::INFINITY);
    let statuses = cluster.get_statuses(&peers)?;
    report_distribution(
        report,
        "chunks",
        statuses.iter().map(|status| status.chunk_count as f64).collect(),
        f64::INFINITY,
    );
    let neighbor_counts = statuses.iter().map(|status| status.neighbors.len() as f64);
    report_distribution(report, "neighbors", neighbor_counts.collect(), MAX_NEIGHBOR_COUNT as f64);

    let (peer, previous) = peers
        .iter()
        .zip(&statuses)
        .max_by_key(|(_, status)| status.chunk_count)
        .context("no peer is live")?;
    let pull_count = cluster.count_pulls_and_drops()?.0 - previous.counters.pulled_chunk_count;
    peer.kill();
    std::thread::sleep(Duration::from_secs(20));
    let start_time = Instant::now();
    peer.start()?;
    wait_until(
        "the restarted peer has its chunks and its neighbors",
        Duration::from_secs(120),
        || {
            let status = cluster.get_statuses(&[peer])?.remove(0);
            Ok(status.chunk_count == previous.chunk_count
                && status.neighbors.len() >= previous.neighbors.len().min(40))
        },
    )?;
    report.check_figure("restart_seconds", start_time.elapsed().as_secs_f64(), MAX_RESTART_SECONDS);
    report.check_figure(
        "pulls_after_a_20_s_restart",
        (cluster.count_pulls_and_drops()?.0 - pull_count) as f64,
        0.0,
    );
    eprintln!("{report}");
    Ok(())
}
