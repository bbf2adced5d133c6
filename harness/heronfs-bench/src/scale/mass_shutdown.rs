//! A fifth of the peers go silent at random times, and later restart.

use std::time::{Duration, Instant};

use anyhow::Result;
use heronfs_check::SETTLED_COPY_COUNTS;
use heronfs_check::figures::Report;
use heronfs_proto::MIN_COPIES;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::cluster::Cluster;
use super::{Options, wait_until};

const SETTLE_TIMEOUT: Duration = Duration::from_secs(300);
const MAX_PULLS_PER_MISSING_COPY: f64 = 1.05;
/// Every live peer has detected the last departure after this time.
const DETECTION_TIME: Duration = Duration::from_secs(10);

pub fn run_shutdown_and_restart(
    cluster: &Cluster,
    options: &Options,
    window: Duration,
    quiet_period: Duration,
    report: &mut Report,
) -> Result<()> {
    let mut indexes = Vec::from_iter(0..options.peers);
    indexes.shuffle(&mut ChaCha8Rng::seed_from_u64(1));
    indexes.truncate(options.peers / 5);
    let (files, template) = (cluster.files, cluster.local.build_client_command());
    files.run_with_readers(&template, options.readers, report, |report| {
        files.run_with_writer(&template, report, |report| {
            run_shutdown(cluster, &indexes, window, report)
        })?;
        run_restart(cluster, &indexes, quiet_period, report)
    })
}

/// Pauses the peers, which leaves their connections open and silent as a power cut does.
fn run_shutdown(
    cluster: &Cluster,
    indexes: &[usize],
    window: Duration,
    report: &mut Report,
) -> Result<()> {
    let staying_peers = cluster.local.peers().iter().enumerate();
    let staying_peers = staying_peers.filter(|(index, _)| !indexes.contains(index));
    let statuses = cluster.get_statuses(&Vec::from_iter(staying_peers.map(|(_, peer)| peer)))?;
    let earlier_drop_count: u64 =
        statuses.iter().map(|status| status.counters.dropped_chunk_count).sum();
    report.add_figure("drops_before_the_shutdown", earlier_drop_count as f64);
    let (start_time, copy_counts) = (Instant::now(), cluster.count_copies()?);
    let mut remaining_counts = copy_counts.clone();
    let mut missing_count = 0;
    let mut random = ChaCha8Rng::seed_from_u64(2);
    let mut times = Vec::from_iter(indexes.iter().map(|_| window.mul_f64(random.random())));
    times.sort();
    for (time, &index) in times.into_iter().zip(indexes) {
        std::thread::sleep(time.saturating_sub(start_time.elapsed()));
        let peer = &cluster.local.peers()[index];
        peer.pause();
        // Each copy that leaves while at most 3 remain is missing, whether it is original or a repair.
        for chunk_id in cluster.list_chunks(peer)? {
            let count = remaining_counts.entry(chunk_id).or_default();
            missing_count += u64::from(*count <= MIN_COPIES.into());
            *count = count.saturating_sub(1).max(MIN_COPIES.into());
        }
    }
    let is_repaired =
        || Ok(cluster.build_histogram()?.range(1..usize::from(MIN_COPIES)).next().is_none());
    report.add_figure(
        "seconds_to_three_copies",
        wait_until("every chunk with a live copy has 3", SETTLE_TIMEOUT, is_repaired)?,
    );
    std::thread::sleep(DETECTION_TIME);
    let unavailable_count = cluster.build_histogram()?.remove(&0).unwrap_or(0);
    report.check_figure("chunks_without_a_live_copy", unavailable_count as f64, 0.0);
    let mut stored_count = 0;
    for peer in cluster.local.peers() {
        stored_count += cluster.list_chunks(peer)?.count();
    }
    let pull_count = (stored_count - copy_counts.values().sum::<usize>()) as u64
        + (cluster.count_pulls_and_drops()?.1 - earlier_drop_count);
    report.add_figure("missing_copies", missing_count as f64);
    report.check_figure(
        "pulls_per_missing_copy",
        pull_count as f64 / missing_count.max(1) as f64,
        MAX_PULLS_PER_MISSING_COPY,
    );
    eprintln!("{report}");
    Ok(())
}

fn run_restart(
    cluster: &Cluster,
    indexes: &[usize],
    quiet_period: Duration,
    report: &mut Report,
) -> Result<()> {
    cluster.local.kill_peers(indexes);
    cluster.local.restart_peers(indexes)?;
    let start_time = Instant::now();
    let is_in_range =
        || Ok(cluster.build_histogram()?.keys().all(|count| SETTLED_COPY_COUNTS.contains(count)));
    report.add_figure(
        "seconds_to_range",
        wait_until("every count is 3 to 6", SETTLE_TIMEOUT, is_in_range)?,
    );
    let (mut totals, mut change_time) = (cluster.count_pulls_and_drops()?, Instant::now());
    wait_until("no chunk is pulled or dropped", SETTLE_TIMEOUT + quiet_period, || {
        std::thread::sleep(quiet_period / 4);
        let previous = std::mem::replace(&mut totals, cluster.count_pulls_and_drops()?);
        change_time = if previous == totals { change_time } else { Instant::now() };
        Ok(change_time.elapsed() >= quiet_period)
    })?;
    report.add_figure("seconds_to_last_change", (change_time - start_time).as_secs_f64());
    anyhow::ensure!(
        is_in_range()?,
        "chunks by copy count are {:?}, expected 3 to 6",
        cluster.build_histogram()?
    );
    Ok(())
}
