//! Runs thousands of peers, simulated or as processes, through nights, mornings and days.

mod processes;
mod report;
mod simulated;

use std::process::ExitCode;

use clap::Parser;

/// A simulation of 4,000 peers is bound by cache and TLB misses, and mimalloc uses huge pages.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs heronfs at campus scale. Exits with 1 if a run breaks a promise or misses a target.
#[derive(Debug, Parser)]
enum Command {
    Simulate(simulated::Options),
    Run(processes::Options),
}

fn main() -> anyhow::Result<ExitCode> {
    let reports = match Command::parse() {
        Command::Simulate(options) => simulated::run_seeds(&options)?,
        Command::Run(options) => vec![processes::run_scenario(&options)?],
    };
    print!("{}", report::format_summary(&reports));
    let is_success = reports.iter().all(|report| report.violations.is_empty());
    Ok(if is_success { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
