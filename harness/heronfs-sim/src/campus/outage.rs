//! Outages of a campus whose peers have power habits: nights, weekends, holidays and power cuts.

use std::time::Duration;

use heronfs_check::figures::Report;
use heronfs_proto::ChunkSize;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::cluster::{Campus, draw_schedule};
use super::habits::{Habit, PeerClass, Period, Population};
use super::options::{CampusOptions, Outage, OutageOptions, Schedule};
use super::risk::{estimate_lost_quorums, estimate_unavailable_files, estimate_window_risk};
use super::volumes::Volumes;
use crate::{HostId, SimulationConfig};

const FAILED_BUILDING_COUNT: usize = 4;
/// After a power cut, the peers that start by themselves do so within this time.
const AUTOMATIC_START_WINDOW: Duration = Duration::from_secs(300);
/// A recovery after a restart of all voters needs this many beyond a majority.
const RECOVERY_EXTRA_COUNT: usize = 2;
const RETURN_WINDOW: Duration = Duration::from_secs(600);
/// The counts have settled after this long in range, without a pull or a drop.
const QUIET_PERIOD: Duration = Duration::from_secs(60);
/// After a return has settled, no chunk may be pulled or dropped for this long.
const OSCILLATION_PERIOD: Duration = Duration::from_secs(300);
const MAX_SETTLE_SECONDS: f64 = 900.0;
/// The size of the campus for which the targets are stated.
const TARGET_FILE_COUNT: f64 = 24_000.0;
const TARGET_VOLUME_COUNT: f64 = 200.0;

impl Outage {
    fn get_default_window_seconds(self) -> u64 {
        match self {
            Self::Weeknight | Self::WeeknightAndBuildings => 0,
            Self::Weekend => 60,
            Self::Holiday | Self::RandomNight => 600,
            Self::PowerCut => 8 * 3600,
        }
    }

    /// Returns the limit of each figure that has one.
    fn list_targets(self, file_scale: f64, volume_scale: f64) -> Vec<(&'static str, f64)> {
        match self {
            Self::Weeknight => vec![("expected_unavailable_files", 0.01 * file_scale)],
            Self::Weekend => vec![
                ("unavailable_files", file_scale),
                ("unavailable_volumes", 0.0),
                ("repair_tb", 0.2 * file_scale),
            ],
            Self::Holiday => vec![
                ("unavailable_files", 20.0 * file_scale),
                ("settle_seconds", MAX_SETTLE_SECONDS),
            ],
            Self::WeeknightAndBuildings => vec![("expected_unavailable_files", file_scale)],
            Self::PowerCut => vec![
                ("unavailable_files_at_end", 5.0 * file_scale),
                ("unavailable_volumes_at_end", 5.0 * volume_scale),
            ],
            Self::RandomNight => {
                vec![("expected_unavailable_files", 0.2 * file_scale), ("idle_pull_tb", 0.0)]
            }
        }
    }

    /// Returns the probability that a peer is off at the end of the outage.
    pub(super) fn get_off_probability(self, class: PeerClass, building: Option<usize>) -> f64 {
        let is_in_failed_building =
            class != PeerClass::Seed && building.is_some_and(|it| it < FAILED_BUILDING_COUNT);
        match self {
            Self::WeeknightAndBuildings if is_in_failed_building => 1.0,
            Self::Weeknight | Self::WeeknightAndBuildings | Self::RandomNight => {
                class.get_off_probability(Period::Weeknight)
            }
            Self::Weekend => class.get_off_probability(Period::Weekend),
            Self::Holiday => class.get_off_probability(Period::Holiday),
            Self::PowerCut => (1.0 - class.get_automatic_start_probability()) / 2.0,
        }
    }
}

pub fn run_outage(options: &CampusOptions, outage: &OutageOptions, seed: u64) -> Report {
    let options = &options.with_default_buildings();
    let (mut config, mut random) = (SimulationConfig::new(seed), ChaCha8Rng::seed_from_u64(!seed));
    let absence_timeout = outage.absence_timeout_seconds.map(Duration::from_secs);
    config.absence_timeout = absence_timeout;
    let habits = draw_habits(options, outage, config.seed_peer_count, &mut random);
    let population = Population::new(&outage.habits, habits, &mut ChaCha8Rng::seed_from_u64(seed));
    let habits = &population.habits;
    let mut campus = Campus::start(options, config, |id| population.get_initial_rating(id.0));
    let volumes = Volumes::start(&mut campus, outage.volumes);
    campus.set_ratings(|host_id| population.get_rating(host_id.0));
    let mut report = Report::default();
    campus.advance_to(campus.simulation.now() + Duration::from_secs(outage.idle_seconds));
    report.add_figure("idle_pull_tb", campus.count_pulled_bytes() as f64 / 1e12);

    let get_off_probability = |host_id: HostId| {
        outage.kind.get_off_probability(habits[host_id.0].class, options.get_building(host_id))
    };
    let instant_file_count = estimate_unavailable_files(&campus, get_off_probability);
    report.add_figure("expected_unavailable_files_if_instant", instant_file_count);
    let group_count = estimate_lost_quorums(&campus, &volumes.keys, 0, get_off_probability);
    report.add_figure("expected_lost_majorities_if_instant", group_count);
    if outage.kind == Outage::PowerCut {
        let group_count = estimate_lost_quorums(
            &campus,
            &volumes.keys,
            RECOVERY_EXTRA_COUNT,
            get_off_probability,
        );
        report.add_figure("expected_unavailable_volumes_at_end", group_count);
    }

    let (start_time, start_bytes) = (campus.simulation.now(), campus.count_pulled_bytes());
    let start_move_count = campus.census.moved_chunk_count;
    let window_seconds = outage.window_seconds.unwrap_or(outage.kind.get_default_window_seconds());
    let window = Duration::from_secs(window_seconds);
    if outage.kind == Outage::PowerCut {
        run_power_cut(&mut campus, habits, window, &mut random);
    } else {
        let mut host_ids = campus.simulation.list_peers();
        host_ids.retain(|&host_id| random.random_bool(get_off_probability(host_id)));
        campus.start_jobs(options, &host_ids);
        campus.run_schedule(&draw_schedule(&host_ids, window, &mut random), Campus::power_off);
    }
    let expected_file_count = if window.is_zero() || outage.kind == Outage::PowerCut {
        instant_file_count
    } else {
        estimate_window_risk(&campus, start_time, window, get_off_probability).file_count
    };
    report.add_figure("expected_unavailable_files", expected_file_count);

    let end_time = campus.simulation.now();
    campus.advance_to(end_time + absence_timeout.unwrap_or_default() * 4 / 3);
    let settle_timeout = Duration::from_secs(outage.max_settle_seconds);
    wait_until_settled(&mut campus, settle_timeout, |it| it.last_shortage_time);
    let (volume_count, final_volume_count) = volumes.finish(&mut campus);
    let census = &campus.census;
    let absent_count = campus.count_peers() - census.count_running_peers();
    report.add_figure("absent_share", absent_count as f64 / campus.count_peers() as f64);
    report.add_figure("unavailable_files", census.unreadable_files.len() as f64);
    let final_file_count = census.count_unavailable_files(&campus.dataset);
    report.add_figure("unavailable_files_at_end", final_file_count as f64);
    report.add_figure("unavailable_volumes", volume_count as f64);
    report.add_figure("unavailable_volumes_at_end", final_volume_count as f64);
    report.add_figure("repair_tb", (campus.count_pulled_bytes() - start_bytes) as f64 / 1e12);
    report.add_figure("move_tb", convert_to_terabytes(census.moved_chunk_count - start_move_count));
    let settle_time = campus.last_shortage_time.saturating_sub(end_time);
    report.add_figure("settle_seconds", settle_time.as_secs_f64().ceil());
    report.check_figure("chunks_below_three_at_end", census.count_below_minimum() as f64, 0.0);

    if outage.with_return {
        run_return(&mut campus, settle_timeout, &mut random, &mut report);
    }
    report.add_figure("repeated_pulls", campus.census.repeated_pull_count as f64);
    report.check_figure("lost_chunks", campus.count_lost_chunks().into(), 0.0);
    report.add_figure("virtual_seconds", campus.simulation.now().as_secs() as f64);
    let file_scale = f64::from(options.files) / TARGET_FILE_COUNT;
    let volume_scale = outage.volumes as f64 / TARGET_VOLUME_COUNT;
    for (name, limit) in outage.kind.list_targets(file_scale, volume_scale) {
        report.check_limit(name, limit);
    }
    report.timeline = campus.timeline;
    report
}

fn draw_habits(
    options: &CampusOptions,
    outage: &OutageOptions,
    seed_peer_count: usize,
    random: &mut ChaCha8Rng,
) -> Vec<Habit> {
    let draw_habit = |index| {
        let class = match outage.kind {
            _ if index < seed_peer_count || options.is_managed(HostId(index)) => PeerClass::Seed,
            Outage::RandomNight => PeerClass::Random,
            _ => PeerClass::draw(outage.habits.always_on_share, random),
        };
        let habit = Habit::draw(class, outage.habits.always_on_share, random);
        if outage.habits.new_peers { Habit::new(habit.class) } else { habit }
    };
    (0..options.peers as usize).map(draw_habit).collect()
}

/// Powers every peer off, and runs until half of `window`, in which those without an automatic
/// start return, has passed.
fn run_power_cut(campus: &mut Campus, habits: &[Habit], window: Duration, random: &mut ChaCha8Rng) {
    let host_ids = campus.simulation.list_peers();
    campus.run_schedule(&draw_schedule(&host_ids, Duration::ZERO, random), Campus::power_off);
    let (automatic_ids, manual_ids): (Vec<_>, Vec<_>) = host_ids.into_iter().partition(|host_id| {
        random.random_bool(habits[host_id.0].class.get_automatic_start_probability())
    });
    let mut starts = draw_schedule(&manual_ids, window, random).into_vec();
    starts.retain(|&(offset, _)| offset < window / 2);
    starts.extend(draw_schedule(&automatic_ids, AUTOMATIC_START_WINDOW, random));
    starts.sort();
    campus.run_schedule(&Schedule::from(starts), start_peer);
}

fn start_peer(campus: &mut Campus, host_id: HostId) {
    campus.simulation.start_peer(host_id);
}

/// Starts the absent peers, and reports how the counts return to their range.
fn run_return(
    campus: &mut Campus,
    settle_timeout: Duration,
    random: &mut ChaCha8Rng,
    report: &mut Report,
) {
    let start_counters = campus.simulation.counters();
    let mut host_ids = campus.simulation.list_peers();
    host_ids.retain(|&host_id| !campus.simulation.is_running(host_id));
    let end_time =
        campus.run_schedule(&draw_schedule(&host_ids, RETURN_WINDOW, random), start_peer);
    let last_time = wait_until_settled(campus, settle_timeout, |it| it.last_out_of_range_time);
    let settle_seconds = last_time.saturating_sub(end_time).as_secs_f64().ceil();
    report.check_figure("return_settle_seconds", settle_seconds, MAX_SETTLE_SECONDS);
    let range_time = campus.last_out_of_range_time.saturating_sub(end_time);
    report.add_figure("return_range_seconds", range_time.as_secs_f64().ceil());
    let counters = campus.simulation.counters();
    let pull_count = counters.pulled_chunk_count - start_counters.pulled_chunk_count;
    report.add_figure("return_pull_tb", convert_to_terabytes(pull_count));
    let drop_count = counters.dropped_chunk_count - start_counters.dropped_chunk_count;
    report.add_figure("return_drop_tb", convert_to_terabytes(drop_count));
    let change_count = campus.count_changes();
    campus.advance_to(campus.simulation.now() + OSCILLATION_PERIOD);
    let later_count = campus.count_changes() - change_count;
    report.check_figure("later_pulls_and_drops", later_count as f64, 0.0);
    let outlier_count = campus.census.count_out_of_range();
    report.check_figure("chunks_out_of_range_at_end", outlier_count as f64, 0.0);
}

/// Advances until [`QUIET_PERIOD`] after the last pull, drop and `get_last_deviation_time`, or for
/// `timeout`. Returns the last of those times.
fn wait_until_settled(
    campus: &mut Campus,
    timeout: Duration,
    get_last_deviation_time: fn(&Campus) -> Duration,
) -> Duration {
    let start_time = campus.simulation.now();
    let get_last_time =
        |it: &Campus| get_last_deviation_time(it).max(it.last_change_time).max(start_time);
    campus.advance_until(start_time + timeout, |it| {
        it.simulation.now() >= get_last_time(it) + QUIET_PERIOD
    });
    get_last_time(campus)
}

fn convert_to_terabytes(chunk_count: u64) -> f64 {
    (chunk_count * ChunkSize::DEFAULT.bytes()) as f64 / 1e12
}
