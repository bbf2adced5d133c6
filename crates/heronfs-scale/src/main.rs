//! Runs thousands of peers, simulated or as processes, through nights, mornings and days.

mod processes;

use std::process::ExitCode;

use clap::Parser;
use heronfs_sim::report;

/// Runs heronfs at campus scale. Exits with 1 if a run breaks a promise or misses a target.
#[derive(Debug, Parser)]
enum Command {
    Run(processes::Options),
}

fn main() -> anyhow::Result<ExitCode> {
    let reports = match Command::parse() {
        Command::Run(options) => vec![processes::run_scenario(&options)?],
    };
    print!("{}", report::format_summary(&reports));
    let is_success = reports.iter().all(|report| report.violations.is_empty());
    Ok(if is_success { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
