//! Scenarios of thousands of peers with full-size data: nights, mornings, days and larger outages.

mod census;
mod cluster;
mod dataset;
mod day;
mod habits;
mod idle;
mod index_load;
mod night;
mod options;
mod outage;
mod probes;
mod readers;
mod risk;
mod volumes;
mod weeks;

use std::fs::File;
use std::io::Write;
use std::time::{Duration, Instant};

use anyhow::Context;
use heronfs_check::figures::Report;
use rayon::prelude::*;

pub(crate) use dataset::PRELOADED_EPOCH;
pub use options::Options;
use options::Scenario;

fn run_scenario(options: &Options, seed: u64) -> Report {
    match &options.scenario {
        Scenario::Night(night) => night::run_night(&options.campus, night, seed),
        Scenario::Outage(outage) => outage::run_outage(&options.campus, outage, seed),
        Scenario::Weeks(weeks) => weeks::run_weeks(&options.campus, weeks, seed),
        Scenario::Day(day) => day::run_day(&options.campus, day, seed),
        Scenario::Deletion { minutes } => {
            index_load::run_deletion(&options.campus, Duration::from_mins(*minutes), seed)
        }
        Scenario::Idle => idle::run_idle(&options.campus, seed),
    }
}

/// Runs the scenario for each seed.
pub fn run_seeds(options: &Options) -> anyhow::Result<Vec<Report>> {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(options.threads).build()?;
    let seeds = options.first_seed..options.first_seed + options.seeds;
    let create_file =
        |path| File::create(path).with_context(|| format!("cannot create --json {path:?}"));
    let json_file = options.json.as_ref().map(create_file).transpose()?;
    let run_seed = |seed| {
        let start_time = Instant::now();
        let report = run_scenario(options, seed);
        eprintln!("seed {seed}: {report}");
        if let Some(mut file) = json_file.as_ref() {
            let line = serde_json::json!({
                "seed": seed,
                "run_seconds": start_time.elapsed().as_secs(),
                "figures": serde_json::Map::from_iter(
                    report.list_figures().map(|(name, value)| (name.to_owned(), value.into()))
                ),
                "violations": report.violations,
            });
            file.write_all(format!("{line}\n").as_bytes())?;
        }
        Ok(report)
    };
    let reports: Vec<_> =
        pool.install(|| seeds.par_bridge().map(run_seed).collect::<anyhow::Result<_>>())?;
    if let Some((path, report)) = options.timeline.as_ref().zip(reports.first()) {
        std::fs::write(path, report.format_timeline())?;
    }
    Ok(reports)
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;

    fn run_command(arguments: &str) -> Report {
        let common = "campus --peers 60 --files 30 --readers 4";
        run_scenario(&Options::parse_from(common.split(' ').chain(arguments.split(' '))), 1)
    }

    #[test]
    fn counts_settle_after_a_night_in_buildings_with_uneven_disks() {
        let report = run_command(
            "--buildings 8 --uneven-disks night --share 0.25 --window-seconds 120 --quiet-seconds 30",
        );
        assert!(report.violations.is_empty(), "{report}");
        assert!(report.get_figure("repair_tb") > 0.0, "{report}");
    }

    #[test]
    fn counts_settle_after_a_night_in_buildings() {
        let report =
            run_command("--buildings 8 night --share 0.3 --window-seconds 120 --quiet-seconds 30");
        for name in [
            "chunks_below_three_after_5_min",
            "chunks_out_of_range_after_5_min",
            "later_pulls_and_drops",
            "lost_chunks",
        ] {
            assert_eq!(report.get_figure(name), 0.0, "{report}");
        }
        assert!(report.get_figure("repair_tb") > 0.0, "{report}");
    }

    #[test]
    fn half_of_the_hosts_read_at_link_rate_while_repair_shares_their_disks() {
        let arguments = "campus --peers 30 --files 180 --readers 15 --measured-readers 1 \
                         night --window-seconds 30 --no-morning";
        let report = run_scenario(&Options::parse_from(arguments.split(' ')), 1);
        assert!(report.get_figure("p99_slowdown") <= 1.15, "{report}");
        assert!(report.get_figure("read_gb_per_s") > 15.0 * 0.115, "{report}");
        assert!(report.get_figure("repair_tb") > 0.0, "{report}");
        assert_eq!(report.get_figure("chunks_below_three_after_5_min"), 0.0, "{report}");
    }

    #[test]
    fn instant_holiday_without_tiers_makes_files_and_volumes_unavailable_until_the_return() {
        let report = run_command(
            "outage holiday --new-peers --hints never --window-seconds 0 --volumes 12 \
             --idle-seconds 5 --with-return",
        );
        for name in ["unavailable_files", "unavailable_volumes", "repair_tb", "return_drop_tb"] {
            assert!(report.get_figure(name) > 0.0, "{name}: {report}");
        }
        let file_count = report.get_figure("unavailable_files");
        assert_eq!(report.get_figure("unavailable_files_at_end"), file_count, "{report}");
        for name in ["chunks_out_of_range_at_end", "later_pulls_and_drops", "lost_chunks"] {
            assert_eq!(report.get_figure(name), 0.0, "{name}: {report}");
        }
    }

    #[test]
    fn long_weekend_after_the_moves_of_an_upgrade_costs_no_file_and_no_refill() {
        let arguments = "campus --peers 50 --files 6 --readers 2 outage weekend --day-one \
                         --hints late --volumes 4 --idle-seconds 1200 --absence-timeout-seconds 90 \
                         --with-return";
        let report = run_scenario(&Options::parse_from(arguments.split(' ')), 1);
        assert!(report.violations.is_empty(), "{report}");
        assert!(report.get_figure("idle_pull_tb") > 0.01, "{report}");
        assert!(report.get_figure("expected_unavailable_files_if_instant") < 0.001, "{report}");
    }

    #[test]
    fn weeks_move_copies_only_where_peers_have_habits() {
        let report = run_command("weeks --day-one --hints never");
        assert!(report.get_figure("first_pass_tb") > 0.0, "{report}");
        assert!(report.get_figure("instant_weekend_files") < 0.01, "{report}");
        let report = run_command("weeks --new-peers --without-habits");
        assert_eq!(report.get_figure("mean_weekly_move_tb"), 0.0, "{report}");
    }

    #[test]
    fn deletion_of_every_file_causes_no_repair_and_few_queries() {
        let report = run_command("deletion");
        assert!(report.violations.is_empty(), "{report}");
        assert_eq!(report.get_figure("reclaimed_share"), 1.0, "{report}");
    }

    #[test]
    fn power_cut_fails_every_volume_and_loses_no_chunk() {
        let report =
            run_command("outage power-cut --window-seconds 600 --volumes 6 --idle-seconds 5");
        assert_eq!(report.get_figure("unavailable_files"), 30.0, "{report}");
        assert_eq!(report.get_figure("unavailable_volumes"), 6.0, "{report}");
        assert!(report.get_figure("unavailable_files_at_end") < 15.0, "{report}");
        assert!(report.get_figure("unavailable_volumes_at_end") < 6.0, "{report}");
        assert_eq!(report.get_figure("lost_chunks"), 0.0, "{report}");
    }

    #[test]
    fn notice_keeps_every_file_readable_when_half_of_the_peers_leave_at_once() {
        let report =
            run_command("night --departures notice --share 0.5 --window-seconds 1 --no-morning");
        assert_eq!(report.get_figure("unreadable_files"), 0.0, "{report}");
    }
}
