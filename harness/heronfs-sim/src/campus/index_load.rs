//! The queries that holders send to the indexes, and a deletion of every file.

use std::time::Duration;

use heronfs_check::figures::Report;

use super::cluster::Campus;
use super::options::CampusOptions;
use super::probes::VOLUME_NAMES;
use crate::{Counters, HostId, SimulationConfig};

/// The peak rate is the highest mean over this long.
const WINDOW: Duration = Duration::from_secs(10);
/// The limit of one volume for each kind of query.
const MAX_QUERIES_PER_SECOND: f64 = 50.0;

/// The totals of the status queries and of the hash queries, at the end of each window.
#[derive(Default)]
pub struct IndexLoad {
    totals: Vec<[u64; 2]>,
    next_time: Duration,
}

impl IndexLoad {
    pub fn record_counters(&mut self, now: Duration, counters: Counters) {
        if self.next_time <= now {
            self.totals.push([counters.status_query_count, counters.hash_query_count]);
            self.next_time = now + WINDOW;
        }
    }

    /// Reports the queries since the first record, as the mean of the volumes.
    pub fn report_rates(&self, report: &mut Report) {
        let names = [
            ["status_queries_per_volume", "peak_status_queries_per_volume_per_s"],
            ["hash_queries_per_volume", "peak_hash_queries_per_volume_per_s"],
        ];
        for (kind, [total_name, peak_name]) in names.into_iter().enumerate() {
            let counts = (self.totals.windows(2))
                .map(|pair| (pair[1][kind] - pair[0][kind]) as f64 / VOLUME_NAMES.len() as f64);
            report.add_figure(total_name, counts.clone().fold(0.0, |sum, count| sum + count));
            let peak_rate = counts.fold(0.0, f64::max) / WINDOW.as_secs_f64();
            report.check_figure(peak_name, peak_rate, MAX_QUERIES_PER_SECOND);
        }
    }
}

/// Makes every blob dead at once, and runs for `duration` or until every chunk is reclaimed.
pub fn run_deletion(options: &CampusOptions, duration: Duration, seed: u64) -> Report {
    let mut campus = Campus::start(options, SimulationConfig::new(seed), |_| Default::default());
    let count_chunks = |campus: &Campus| -> u64 {
        (0..campus.count_peers()).map(|it| campus.simulation.count_stored_chunks(HostId(it))).sum()
    };
    let (start_time, initial_count) = (campus.simulation.now(), count_chunks(&campus));
    campus.simulation.is_dataset_deleted = true;
    campus.advance_until(start_time + duration, |campus| count_chunks(campus) == 0);
    let mut report = Report::default();
    report.add_figure("seconds", (campus.simulation.now() - start_time).as_secs_f64());
    campus.advance_to(campus.simulation.now() + WINDOW);
    report.add_figure("reclaimed_share", 1.0 - count_chunks(&campus) as f64 / initial_count as f64);
    report.check_figure("pulls_and_drops", campus.count_changes() as f64, 0.0);
    campus.index_load.report_rates(&mut report);
    report
}
