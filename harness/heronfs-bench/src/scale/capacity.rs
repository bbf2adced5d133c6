//! How much of its capacity a cluster with large peers uses, and what those peers cost.

use std::fs;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use heronfs_check::figures::Report;
use heronfs_local::{LocalCluster, LocalPeer, VOLUME};
use heronfs_proto::MIN_COPIES;
use heronfs_proto::admin::PeerStatus;
use procfs::process::{FDTarget, Process};

use super::cluster::Cluster;
use super::idle::{measure_cpu_seconds, measure_loopback_bytes, report_distribution};
use super::{Options, wait_until};

/// Each file is one chunk, which takes `FILE_DISK_BYTES` on each holder. 64 files share a segment, so
/// a workstation has room for only 4 segments, which is harder to balance than a real disk.
const FILE_BYTES: u32 = 7000;
const FILE_DISK_BYTES: u64 = 8192;
const WORKSTATION_FILE_COUNT: u64 = 256;
const FILES_PER_ROUND: usize = 400;
const MAX_UNUSED_PERCENT: f64 = 25.0;
/// The number of positions is final after this long.
const POSITION_DELAY: Duration = Duration::from_secs(30);
const REPAIR_TIMEOUT: Duration = Duration::from_secs(900);

/// The last peers of the cluster, which are larger than the others.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Servers {
    /// The number of large peers.
    #[arg(long, default_value_t = 10)]
    servers: usize,
    /// Their capacity as a multiple of that of the others.
    #[arg(long, default_value_t = 50)]
    factor: u64,
}

impl Servers {
    pub fn start_cluster(self, options: &Options, report: &mut Report) -> Result<Cluster> {
        ensure!(
            (2..options.peers).contains(&self.servers),
            "--servers must be at least 2, and below --peers"
        );
        let set_capacities = |cluster: &LocalCluster| {
            let indexes = Vec::from_iter(0..options.peers);
            cluster.kill_peers(&indexes);
            for (index, peer) in cluster.peers().iter().enumerate() {
                let factor = if index + self.servers < options.peers { 1 } else { self.factor };
                let capacity_bytes = factor * WORKSTATION_FILE_COUNT * FILE_DISK_BYTES;
                peer.add_arguments([format!("--capacity={capacity_bytes}")]);
            }
            cluster.restart_peers(&indexes)?;
            std::thread::sleep(POSITION_DELAY);
            Ok(())
        };
        let options = Options { file_bytes: FILE_BYTES, chunks_per_peer: 12, ..options.clone() };
        Cluster::start(&options, options.peers, report, set_capacities)
    }

    pub fn run_capacity(
        self,
        cluster: &Cluster,
        options: &Options,
        report: &mut Report,
    ) -> Result<()> {
        let estimates = cluster.estimate_usable_bytes()?;
        let file_count = fill_cluster(cluster)?;
        report.add_figure("files_until_the_first_refusal", file_count as f64);
        for (name, bytes) in ["all_peers", "one_seed"].into_iter().zip(estimates) {
            let predicted_count = (bytes / FILE_DISK_BYTES) as f64;
            report.add_figure(&format!("files_predicted_from_{name}"), predicted_count);
        }
        let peers = cluster.list_live_peers();
        let statuses = cluster.get_statuses(&peers)?;
        let used_percent = compute_used_percent(&statuses);
        report.add_figure("used_percent", used_percent);
        report.check_figure("unused_percent", 100.0 - used_percent, MAX_UNUSED_PERCENT);
        let first_server = peers.len() - self.servers;
        let kinds = [("workstation", 0..first_server), ("server", first_server..peers.len())];
        for (kind, indexes) in kinds.clone() {
            report_statuses(report, kind, &statuses[indexes]);
        }
        let sample_cpu = || {
            peers
                .iter()
                .map(|it| measure_cpu_seconds(&open_process(it)?))
                .collect::<Result<Vec<_>>>()
        };
        // The connections of the writer close first.
        std::thread::sleep(Duration::from_secs(options.idle_seconds / 2));
        let (start_time, start_cpu, start_bytes) =
            (Instant::now(), sample_cpu()?, measure_loopback_bytes()?);
        std::thread::sleep(Duration::from_secs(options.idle_seconds));
        let (seconds, end_cpu) = (start_time.elapsed().as_secs_f64(), sample_cpu()?);
        let sent_bytes = measure_loopback_bytes()? - start_bytes;
        report.add_figure(
            "idle_sent_bytes_per_peer_per_s",
            sent_bytes / seconds / peers.len() as f64,
        );
        for (kind, indexes) in kinds {
            let percents =
                indexes.clone().map(|it| 100.0 * (end_cpu[it] - start_cpu[it]) / seconds);
            report_distribution(
                report,
                &format!("{kind}_idle_cpu_percent"),
                percents.collect(),
                f64::INFINITY,
            );
            report_processes(report, kind, &peers[indexes])?;
        }
        check_loss_of_two_servers(cluster, report)
    }
}

/// Writes files until the cluster refuses one, and returns their number.
fn fill_cluster(cluster: &Cluster) -> Result<usize> {
    let source = cluster.local.directory().join("filler");
    fs::create_dir(&source)?;
    for index in 0..FILES_PER_ROUND {
        fs::write(source.join(index.to_string()), [index as u8; FILE_BYTES as usize])?;
    }
    for round_index in 0.. {
        let mut command = cluster.local.build_client_command();
        command.args(["put", "-r", "--timeout=60s"]).arg(&source);
        let output = command.arg(format!("/{VOLUME}/filler/{round_index}")).output()?;
        if !output.status.success() {
            let error = String::from_utf8_lossy(&output.stderr);
            eprintln!("{}", error.lines().next().unwrap_or_default());
            ensure!(error.contains("is full"), "a write failed for another reason: {error}");
            return Ok(round_index * FILES_PER_ROUND);
        }
    }
    unreachable!("the capacity is finite")
}

fn compute_used_percent(statuses: &[PeerStatus]) -> f64 {
    let summaries = statuses.iter().map(|status| &status.summary);
    let used_bytes: u64 = summaries.clone().map(|summary| summary.used_bytes).sum();
    100.0 * used_bytes as f64 / summaries.map(|summary| summary.capacity_bytes).sum::<u64>() as f64
}

fn report_statuses(report: &mut Report, kind: &str, statuses: &[PeerStatus]) {
    report.add_figure(&format!("{kind}_used_percent"), compute_used_percent(statuses));
    let mut report_counts = |name, count: fn(&PeerStatus) -> usize| {
        let counts = statuses.iter().map(|status| count(status) as f64).collect();
        report_distribution(report, &format!("{kind}_{name}"), counts, f64::INFINITY);
    };
    report_counts("positions", |status| status.summary.get_positions().count());
    report_counts("neighbors", |status| status.neighbors.len());
    report_counts("chunks", |status| status.chunk_count as usize);
}

fn open_process(peer: &LocalPeer) -> Result<Process> {
    Ok(Process::new(peer.get_process_id().context("a peer has exited")? as i32)?)
}

fn report_processes(report: &mut Report, kind: &str, peers: &[&LocalPeer]) -> Result<()> {
    let (mut private_mib, mut socket_counts) = (Vec::new(), Vec::new());
    for peer in peers {
        let process = open_process(peer)?;
        private_mib.push(process.status()?.rssanon.unwrap_or(0) as f64 / 1024.0);
        let sockets = process.fd()?.flatten().filter(|it| matches!(it.target, FDTarget::Socket(_)));
        socket_counts.push(sockets.count() as f64);
    }
    report_distribution(report, &format!("{kind}_private_mib"), private_mib, f64::INFINITY);
    report_distribution(report, &format!("{kind}_sockets"), socket_counts, f64::INFINITY);
    Ok(())
}

/// Any two peers can fail if every chunk of a file is on three. The last two are then killed.
fn check_loss_of_two_servers(cluster: &Cluster, report: &mut Report) -> Result<()> {
    let run_fsck = || {
        Ok::<_, std::io::Error>(cluster.local.build_client_command().arg("fsck").output()?.status)
    };
    ensure!(run_fsck()?.success(), "fsck finds a chunk with fewer than {MIN_COPIES} copies");
    let (peer_count, files) = (cluster.local.peers().len(), cluster.files);
    let survivors = Vec::from_iter(&cluster.local.peers()[..peer_count - 2]);
    let count_pulls = || -> Result<u64> {
        Ok(cluster.get_statuses(&survivors)?.iter().map(|it| it.counters.pulled_chunk_count).sum())
    };
    let (chunk_count, pull_count) = (cluster.local.count_copies()?.len(), count_pulls()?);
    cluster.local.kill_peers(&[peer_count - 2, peer_count - 1]);
    let copies = cluster.local.count_copies()?;
    report.check_figure("chunks_lost_with_two_servers", (chunk_count - copies.len()) as f64, 0.0);
    let repair_seconds =
        wait_until("fsck finds every file healthy", REPAIR_TIMEOUT, || Ok(run_fsck()?.success()))?;
    report.add_figure("seconds_until_fsck_passes_again", repair_seconds);
    report.add_figure("pulls_after_the_loss", (count_pulls()? - pull_count) as f64);
    let template = cluster.local.build_client_command();
    let failure_count = files.count_unreadable(&template, 0..files.file_count);
    report.check_figure("unreadable_files_without_two_servers", failure_count as f64, 0.0);
    Ok(())
}
