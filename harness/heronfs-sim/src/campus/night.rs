//! The nightly shutdown and the morning return.

use std::time::Duration;

use heronfs_check::figures::Report;
use heronfs_peer::uptime::UptimeRating;
use heronfs_proto::ChunkSize;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::cluster::{Campus, draw_schedule};
use super::habits::{RATED_NIGHT_COUNT, rate_nights};
use super::options::{CampusOptions, Departures, NightOptions};
use super::probes::Probes;
use super::readers::START_SPREAD;
use super::risk::estimate_window_risk;
use crate::{HostId, SimulationConfig};

/// Counts must be in range this long after the last departure, and after the last return.
const SETTLE_TIMEOUT: Duration = Duration::from_secs(300);
/// Repair may move 1.6 TB for every 60 TB of files.
const MAX_REPAIR_SHARE: f64 = 1.6 / 60.0;
const MAX_PULLS_PER_MISSING_COPY: f64 = 1.05;

/// Returns the chance that a peer is off on an ordinary night.
fn get_absence_probability(night: &NightOptions, host_id: HostId) -> f64 {
    match night.departures {
        // The stride is coprime to the number of buildings and of disk sizes.
        Departures::Habit if host_id.0 % 101 < 20 => 0.8,
        Departures::Habit => 0.05,
        Departures::Random | Departures::Notice => night.share,
        Departures::Building => 0.0,
    }
}

/// Returns the rating that each peer has earned. Only the last week draws from `random`, whose later
/// values select the departures of a seed.
fn draw_ratings(
    night: &NightOptions,
    peer_count: usize,
    random: &mut ChaCha8Rng,
) -> Vec<UptimeRating> {
    let mut earlier_random = random.clone();
    earlier_random.set_stream(1);
    let draw_rating = |index| {
        let (probability, mut night_count) = (get_absence_probability(night, HostId(index)), 0);
        rate_nights(|| {
            night_count += 1;
            let is_last_week = night_count + 7 > RATED_NIGHT_COUNT;
            if is_last_week { &mut *random } else { &mut earlier_random }.random_bool(probability)
        })
    };
    (0..peer_count).map(draw_rating).collect()
}

fn select_departures(
    options: &CampusOptions,
    night: &NightOptions,
    random: &mut ChaCha8Rng,
) -> Vec<HostId> {
    let mut host_ids: Vec<_> = (0..options.peers as usize).map(HostId).collect();
    host_ids.retain(|&host_id| !options.is_managed(host_id));
    host_ids.shuffle(random);
    match night.departures {
        Departures::Random | Departures::Notice => {
            host_ids.truncate((night.share * f64::from(options.peers)) as usize)
        }
        Departures::Habit => {
            host_ids.retain(|&host_id| random.random_bool(get_absence_probability(night, host_id)))
        }
        Departures::Building => {
            let building = options.get_building(host_ids[0]);
            host_ids.retain(|&host_id| options.get_building(host_id) == building);
        }
    }
    host_ids
}

pub fn run_night(options: &CampusOptions, night: &NightOptions, seed: u64) -> Report {
    let mut random = ChaCha8Rng::seed_from_u64(!seed);
    let ratings = draw_ratings(night, options.peers as usize, &mut random);
    let mut host_ids = select_departures(options, night, &mut random);
    let mut campus =
        Campus::start(options, SimulationConfig::new(seed), |host_id| ratings[host_id.0]);
    let window = match night.departures {
        Departures::Building => Duration::ZERO,
        _ => Duration::from_secs(night.window_seconds),
    };
    let mut report = Report::default();
    let probes = Probes::start(&mut campus);
    let drawn_schedule = draw_schedule(&host_ids, window, &mut random);
    let schedule = night.schedule.as_ref().unwrap_or(&drawn_schedule);
    if night.schedule.is_some() {
        host_ids = schedule.iter().map(|&(_, host_id)| host_id).collect();
    }
    campus.start_jobs(options, &host_ids);
    campus.advance_to(campus.simulation.now() + START_SPREAD);
    let start_time = campus.simulation.now();
    let last_departure_time =
        campus.run_schedule(schedule, |campus, host_id| match night.departures {
            Departures::Notice => campus.simulation.terminate_peer(host_id),
            _ => campus.power_off(host_id),
        });
    if matches!(night.departures, Departures::Random | Departures::Habit) {
        report_risk(&campus, night, start_time, &mut report);
    }
    let settle_deadline = last_departure_time + SETTLE_TIMEOUT;
    // A peer that got a notice still runs for a time.
    let min_running_count = campus.count_peers() - host_ids.len();
    campus.advance_until(settle_deadline, |Campus { census, .. }| {
        census.count_running_peers() == min_running_count && census.count_below_minimum() == 0
    });
    let unrepaired_count = campus.census.count_below_minimum();
    campus.finish_measurement(options, &mut report);
    if night.no_morning {
        campus.simulation.data_plane.stop_chunk_readers();
    }
    campus.advance_to(settle_deadline);
    report_night(&campus, night, last_departure_time, &mut report);
    let unrepaired_count = unrepaired_count.max(campus.census.count_below_minimum());
    report.check_figure("chunks_below_three_after_5_min", unrepaired_count as f64, 0.0);
    if !night.no_morning {
        run_morning(&mut campus, &host_ids, window, &mut random, &mut report);
    }
    probes.finish(&mut campus, &mut report);
    if !night.no_morning && night.quiet_seconds > 0 {
        let change_count = campus.count_changes();
        let end_time = campus.simulation.now() + Duration::from_secs(night.quiet_seconds);
        restart_peer(&mut campus, host_ids[0]);
        campus.advance_to(end_time);
        report.check_figure(
            "later_pulls_and_drops",
            (campus.count_changes() - change_count) as f64,
            0.0,
        );
    }
    let max_unreadable_count = if night.departures == Departures::Random { 1.0 } else { 0.0 };
    report.check_figure(
        "unreadable_files",
        campus.census.unreadable_files.len() as f64,
        max_unreadable_count,
    );
    report.check_figure("lost_chunks", campus.count_lost_chunks() as f64, 0.0);
    report.timeline = campus.timeline;
    report
}

/// Reports the expected outages of the shutdown that began at `start_time`.
fn report_risk(campus: &Campus, night: &NightOptions, start_time: Duration, report: &mut Report) {
    let window = Duration::from_secs(night.window_seconds);
    let risk =
        estimate_window_risk(campus, start_time, window, |id| get_absence_probability(night, id));
    report.add_figure("expected_unreadable_files_per_1000_nights", 1000.0 * risk.file_count);
    let outage_count = 1000.0 * risk.multiple_file_count;
    report.add_figure("expected_outages_of_two_files_per_1000_nights", outage_count);
}

fn report_night(
    campus: &Campus,
    night: &NightOptions,
    last_departure_time: Duration,
    report: &mut Report,
) {
    let dataset_tb = (campus.dataset.count_chunks() * ChunkSize::DEFAULT.bytes()) as f64 / 1e12;
    let scale = (night.share / 0.2).powi(4).max(1.0);
    let traffic = campus.simulation.data_plane.traffic;
    report.check_figure(
        "repair_tb",
        traffic.started_pull_bytes as f64 / 1e12,
        dataset_tb * MAX_REPAIR_SHARE * scale,
    );
    report.add_figure("moved_tb", traffic.pull_bytes / 1e12);
    report.add_figure("uplink_tb", traffic.cross_zone_pull_bytes / 1e12);
    let get_rate = |pair: &[heronfs_check::figures::Sample]| {
        (pair[1].pulled_bytes - pair[0].pulled_bytes) / (pair[1].seconds - pair[0].seconds)
    };
    report.add_figure(
        "peak_repair_gb_per_s",
        campus.timeline.windows(2).map(get_rate).max().unwrap_or(0) as f64 / 1e9,
    );
    // With a notice, a copy is replaced before it goes missing.
    if night.departures != Departures::Notice {
        let pull_count = campus.simulation.counters().pulled_preloaded_chunk_count;
        let ratio = pull_count as f64 / campus.census.missing_copy_count.max(1) as f64;
        report.check_figure("pulls_per_missing_copy", ratio, MAX_PULLS_PER_MISSING_COPY);
    }
    report.add_figure("chunk_hours_at_one_copy", campus.chunk_seconds[1] as f64 / 3600.0);
    report.add_figure("chunk_hours_at_two_copies", campus.chunk_seconds[2] as f64 / 3600.0);
    let repair_time = campus.last_shortage_time.saturating_sub(last_departure_time);
    report.add_figure("seconds_to_three_copies", repair_time.as_secs_f64().ceil());
    campus.index_load.report_rates(report);
}

fn run_morning(
    campus: &mut Campus,
    host_ids: &[HostId],
    window: Duration,
    random: &mut ChaCha8Rng,
    report: &mut Report,
) {
    let night_bytes = campus.count_pulled_bytes();
    let schedule = draw_schedule(host_ids, window, random);
    let last_return_time =
        campus.run_schedule(&schedule, |campus, host_id| campus.simulation.start_peer(host_id));
    campus.advance_to(last_return_time + SETTLE_TIMEOUT);
    let get_seconds = |time: Duration| time.saturating_sub(last_return_time).as_secs_f64().ceil();
    report.add_figure("morning_pull_tb", (campus.count_pulled_bytes() - night_bytes) as f64 / 1e12);
    report.add_figure("seconds_to_range", get_seconds(campus.last_out_of_range_time));
    report.add_figure("seconds_to_last_change", get_seconds(campus.last_change_time));
    report.check_figure(
        "chunks_out_of_range_after_5_min",
        campus.census.count_out_of_range() as f64,
        0.0,
    );
}

/// Powers one peer off for 20 s, which must copy nothing.
fn restart_peer(campus: &mut Campus, host_id: HostId) {
    campus.power_off(host_id);
    campus.advance_to(campus.simulation.now() + Duration::from_secs(20));
    campus.simulation.start_peer(host_id);
}
