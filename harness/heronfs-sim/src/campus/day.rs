//! Laptops that come and go.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use heronfs_check::figures::Report;
use rand::seq::IteratorRandom;

use super::cluster::Campus;
use super::habits::rate_nights;
use super::options::{CampusOptions, DayOptions};
use super::probes::Probes;
use crate::{HostId, SimulationConfig};

/// A laptop is present, and then absent, for a time in this range.
const PHASE_DURATION: Range<Duration> = Duration::from_secs(120)..Duration::from_secs(480);
const HOUR: Duration = Duration::from_secs(3600);

/// The data was written before any uptime was known, so it starts on laptops too. If it was
/// known, each chunk would have 4 copies on the best tier, and nothing would ever be repaired.
pub fn run_day(options: &CampusOptions, day: &DayOptions, seed: u64) -> Report {
    let mut campus = Campus::start(options, SimulationConfig::new(seed), |_| Default::default());
    let laptop_count = (day.share * f64::from(options.peers)) as usize;
    let laptop_ids =
        (0..campus.count_peers()).map(HostId).sample(campus.simulation.random(), laptop_count);
    campus.start_jobs(options, &laptop_ids);
    let start_time = campus.simulation.now();
    let mut schedule = BTreeSet::new();
    campus.set_ratings(|host_id| rate_nights(|| laptop_ids.contains(&host_id)));
    for host_id in laptop_ids {
        schedule.insert((
            start_time + campus.simulation.draw_duration(Duration::ZERO..PHASE_DURATION.end),
            host_id,
        ));
    }
    let probes = Probes::start(&mut campus);
    let (mut report, mut previous_bytes) = (Report::default(), f64::INFINITY);
    for hour in 1..=day.hours {
        let (end_time, start_bytes) =
            (start_time + HOUR * hour as u32, campus.count_pulled_bytes());
        while let Some(&(time, host_id)) = schedule.first().filter(|(time, _)| *time < end_time) {
            schedule.pop_first();
            campus.advance_to(time);
            if campus.simulation.is_running(host_id) {
                campus.power_off(host_id);
            } else {
                campus.simulation.start_peer(host_id);
            }
            schedule.insert((time + campus.simulation.draw_duration(PHASE_DURATION), host_id));
        }
        campus.advance_to(end_time);
        let pulled_bytes = (campus.count_pulled_bytes() - start_bytes) as f64;
        report.check_figure(
            &format!("repair_gb_in_hour_{hour}"),
            pulled_bytes / 1e9,
            previous_bytes / 1e9,
        );
        previous_bytes = pulled_bytes;
    }
    probes.finish(&mut campus, &mut report);
    report.check_figure("unreadable_files", campus.census.unreadable_files.len() as f64, 0.0);
    report.timeline = campus.timeline;
    report
}
