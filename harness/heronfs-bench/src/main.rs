//! `heronfs-bench`: the main job and microbenchmarks, on one machine or on many.

mod audit;
mod clients;
mod control_stall;
mod counters;
mod disk;
mod fault_commands;
mod host;
mod index_load;
mod local_job;
mod microbenchmarks;
mod report;
mod sample;
mod scale;
mod tcp;

use std::path::PathBuf;
use std::process::ExitCode;

use clap::Parser;

/// Benchmarks of heronfs that run its real binary, check every byte and record every operation.
///
/// `run`, `loopback`, `index`, `control-stall`, `faults` and `scale` start their own cluster. The
/// per-host subcommands use an existing one; each appends JSON lines to --output, and `report` merges those files.
#[derive(Parser)]
#[command(version)]
enum Command {
    /// Run the main job on a cluster on this machine
    Run(local_job::Arguments),
    /// Measure rate, CPU cost and latency on a cluster on this machine
    Loopback(microbenchmarks::Arguments),
    /// Measure a volume's index under load, on a cluster on this machine
    Index(index_load::Arguments),
    /// Measure the longest stall of a control thread while peers with many files fail and return
    ControlStall(control_stall::Arguments),
    /// Inject faults under load on this machine, save DIRECTORY/history.json and check it
    Faults(fault_commands::RunArguments),
    /// Check a history that `faults` saved
    CheckHistory { history_path: PathBuf },
    /// Run up to thousands of peers on this machine through a mass shutdown, growth or an idle period
    Scale(scale::Options),
    /// Store the files that `index-load` opens
    IndexPrepare(index_load::VolumeArguments),
    /// Per host: open files from many clients, and print the completions of each second as JSON
    IndexLoad(index_load::LoadArguments),
    /// Per host: store this host's share of the files, and record each acknowledgement durably
    #[command(visible_alias = "write-then-record")]
    Preload(clients::PreloadArguments),
    /// Per host: run closed-loop readers
    Read(clients::ReadArguments),
    /// Per host: replace and delete this host's share of the files
    Write(clients::WriteArguments),
    /// Per host: read this host's share of the files once
    Audit(audit::AuditArguments),
    /// Per host: read every file that earlier records name, and fail if one is lost or wrong
    Verify(audit::VerifyArguments),
    /// Per host: sample CPU, memory, traffic and the status of its peers
    Sample(sample::SampleArguments),
    /// Per host: record the chunks of its live peers
    Census(sample::CensusArguments),
    /// Per host: keep its peers' chunks out of the page cache
    Evict(disk::EvictArguments),
    /// Per host: read whole chunk files in random order, the roofline of its disk
    DiskRead(disk::DiskArguments),
    /// Per host: send zeros to `tcp-read`
    TcpServe(tcp::ServeArguments),
    /// Per host: time plain TCP transfers, the roofline of a read
    TcpRead(tcp::ReadArguments),
    /// Merge records into percentiles per phase, and check the promises
    Report(report::Arguments),
}

fn main() -> ExitCode {
    let result = match Command::parse() {
        Command::Run(arguments) => local_job::run(arguments),
        Command::Loopback(arguments) => microbenchmarks::run(arguments),
        Command::Index(arguments) => index_load::run_benchmark(arguments),
        Command::ControlStall(arguments) => control_stall::run_benchmark(arguments),
        Command::Faults(arguments) => fault_commands::run_faults(arguments),
        Command::CheckHistory { history_path } => {
            fault_commands::check_saved_history(&history_path)
        }
        Command::Scale(options) => scale::run_scenario(&options),
        Command::IndexPrepare(arguments) => index_load::prepare_volume(arguments),
        Command::IndexLoad(arguments) => index_load::generate_load(arguments),
        Command::Preload(arguments) => clients::preload_files(arguments),
        Command::Read(arguments) => clients::run_readers(arguments),
        Command::Write(arguments) => clients::run_writer(arguments),
        Command::Audit(arguments) => audit::audit_files(arguments),
        Command::Verify(arguments) => audit::verify_records(arguments),
        Command::Sample(arguments) => sample::record_samples(arguments),
        Command::Census(arguments) => sample::record_census(arguments),
        Command::Evict(arguments) => disk::evict_chunks(arguments),
        Command::DiskRead(arguments) => disk::measure_read_rate(arguments),
        Command::TcpServe(arguments) => tcp::serve_transfers(arguments),
        Command::TcpRead(arguments) => tcp::run_transfers(arguments),
        Command::Report(arguments) => report::run(arguments),
    };
    result.map_or_else(
        |error| {
            eprintln!("heronfs-bench: {error:#}");
            ExitCode::FAILURE
        },
        |()| ExitCode::SUCCESS,
    )
}
