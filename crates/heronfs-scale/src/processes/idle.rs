//! The memory, CPU time and traffic of idle peers, and the duration of a restart.

use std::fs;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use heronfs_ring::MAX_NEIGHBOR_COUNT;

use super::cluster::Cluster;
use super::{Options, wait_until};
use crate::report::Report;

/// The connections of the writer close, and its buffers are released, within this time.
const COOL_DOWN: Duration = Duration::from_secs(20);
const MAX_RSS_MIB: f64 = 20.0;
const MAX_CPU_PERCENT: f64 = 0.3;
const MAX_BYTES_PER_SECOND: f64 = 10_000.0;
const MAX_RESTART_SECONDS: f64 = 2.0;

/// Returns the first number after `label` in the file at `path`.
fn read_number(path: &str, label: &str) -> Result<f64> {
    let text = fs::read_to_string(path).with_context(|| format!("cannot read {path}"))?;
    let number =
        text.split_once(label).and_then(|(_, rest)| rest.split_whitespace().next()?.parse().ok());
    number.with_context(|| format!("{path} has no number after {label:?}"))
}

/// Returns the CPU time of the current threads of a process.
fn measure_cpu_seconds(process_id: u32) -> Result<f64> {
    let threads = fs::read_dir(format!("/proc/{process_id}/task"))?.flatten();
    let nanoseconds = threads.filter_map(|thread| {
        read_number(&format!("{}/schedstat", thread.path().display()), "").ok()
    });
    Ok(nanoseconds.sum::<f64>() / 1e9)
}

/// Reports the median, and the maximum, which must not exceed `limit`.
fn report_distribution(report: &mut Report, name: &str, mut values: Vec<f64>, limit: f64) {
    values.sort_by(f64::total_cmp);
    report.add_figure(&format!("{name}_median"), values[values.len() / 2]);
    report.check_figure(&format!("{name}_max"), values[values.len() - 1], limit);
}

pub fn measure_idle_peers(cluster: &Cluster, options: &Options, report: &mut Report) -> Result<()> {
    std::thread::sleep(COOL_DOWN);
    let peers = cluster.list_live_peers();
    let process_ids: Vec<_> = peers.iter().filter_map(|peer| peer.get_process_id()).collect();
    let measure_cpu = || {
        process_ids
            .iter()
            .map(|&process_id| measure_cpu_seconds(process_id))
            .collect::<Result<Vec<_>>>()
    };
    let measure_traffic = || read_number("/proc/net/dev", " lo:");
    let (start_time, start_cpu, start_bytes) = (Instant::now(), measure_cpu()?, measure_traffic()?);
    std::thread::sleep(Duration::from_secs(options.idle_seconds));
    let (seconds, end_cpu, end_bytes) =
        (start_time.elapsed().as_secs_f64(), measure_cpu()?, measure_traffic()?);
    let cpu_percents =
        end_cpu.iter().zip(start_cpu).map(|(end, start)| 100.0 * (end - start) / seconds);
    report_distribution(report, "cpu_percent", cpu_percents.collect(), MAX_CPU_PERCENT);
    // This includes the TLS, TCP and IP headers, the acknowledgements and the index groups.
    report.check_figure(
        "sent_bytes_per_peer_per_s",
        (end_bytes - start_bytes) / seconds / peers.len() as f64,
        MAX_BYTES_PER_SECOND,
    );
    for (name, label, unit, limit) in [
        ("rss_mib", "VmRSS:", 1024.0, MAX_RSS_MIB),
        ("private_mib", "RssAnon:", 1024.0, MAX_RSS_MIB),
        ("threads", "Threads:", 1.0, f64::INFINITY),
    ] {
        let values = process_ids.iter().map(|process_id| {
            Ok(read_number(&format!("/proc/{process_id}/status"), label)? / unit)
        });
        report_distribution(report, name, values.collect::<Result<_>>()?, limit);
    }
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
