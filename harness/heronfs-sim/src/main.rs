//! Runs seeds of the simulator on several threads.

use std::cell::Cell;
use std::panic::catch_unwind;
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use clap::{Parser, Subcommand};
use heronfs_check::figures::format_summary;
use heronfs_sim::{
    RunReport, campus, run_lease_seed, run_lost_log_seed, run_reservation_seed, run_seed,
    run_seed_with_bad_holders, run_seed_with_byzantine_peer, run_seed_with_large_peers,
    run_seed_with_packs, run_seed_with_roles, run_seed_with_stripes,
};
use parking_lot::Mutex;
use tracing_subscriber::EnvFilter;

/// A simulation of 4,000 peers is bound by cache and TLB misses, and mimalloc uses huge pages.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs random clusters under random faults, and checks every invariant.
#[derive(Parser)]
#[command(args_conflicts_with_subcommands = true)]
struct Arguments {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The number of consecutive seeds.
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// The number of seeds that run at once.
    #[arg(long, default_value_t = 1)]
    threads: usize,
    /// Restore the voters from disk images, or force a recovery in a partition, instead of injecting
    /// the faults that the cluster tolerates.
    #[arg(long)]
    lost_log: bool,
    /// Write mostly small files, which share segments
    #[arg(long, conflicts_with = "lost_log")]
    packs: bool,
    /// Add storage peers, which cannot vote.
    #[arg(long, conflicts_with_all = ["lost_log", "packs"])]
    roles: bool,
    /// Also write files of several segments, which are striped.
    #[arg(long, conflicts_with_all = ["lost_log", "packs", "roles", "large_peers"])]
    stripes: bool,
    /// Give some of 22 to 90 peers several ring positions, and change their number.
    #[arg(long, conflicts_with_all = ["lost_log", "packs", "roles"])]
    large_peers: bool,
    /// Add storage peers, of which one forges its statements, and damage only one other disk.
    #[arg(long, conflicts_with_all = ["lost_log", "packs", "roles", "stripes", "large_peers"])]
    byzantine: bool,
    /// Run holders of directory leases, and compare their answers with linearizable reads.
    #[arg(long, conflicts_with_all = ["lost_log", "packs", "roles", "stripes", "large_peers", "byzantine"])]
    leases: bool,
    /// Run holders that race to create the same names exclusively, with reservations of one or all names.
    #[arg(long, conflicts_with_all = ["lost_log", "packs", "roles", "stripes", "large_peers", "byzantine", "leases"])]
    reservations: bool,
    /// End with a repair beside peers that keep a hung disk, a quota, or a slow or lossy link.
    #[arg(long, conflicts_with_all = ["lost_log", "packs", "roles", "stripes", "large_peers", "byzantine", "leases", "reservations"])]
    bad_holders: bool,
    /// Stop after this many violations.
    #[arg(long, default_value_t = 20)]
    max_violations: usize,
    /// Log to stderr with this filter: `info` shows the faults, `trace` every event, and
    /// `heronfs_sim::campus=info` the progress of a campus.
    #[arg(long, global = true)]
    log: Option<String>,
    #[command(subcommand)]
    command: Option<Command>,
}

#[derive(Subcommand)]
enum Command {
    Campus(campus::Options),
}

thread_local! {
    static CURRENT_SEED: Cell<u64> = const { Cell::new(0) };
}

fn main() -> anyhow::Result<ExitCode> {
    let arguments = Arguments::parse();
    if let Some(filter) = &arguments.log {
        let subscriber = tracing_subscriber::fmt().with_env_filter(EnvFilter::new(filter));
        subscriber.without_time().with_ansi(false).with_writer(std::io::stderr).init();
    }
    let Some(Command::Campus(options)) = &arguments.command else {
        return Ok(run_random_seeds(&arguments));
    };
    let reports = campus::run_seeds(options)?;
    print!("{}", format_summary(&reports));
    let is_success = reports.iter().all(|report| report.violations.is_empty());
    Ok(if is_success { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn run_random_seeds(arguments: &Arguments) -> ExitCode {
    // The index catches the panics of a corrupt database, so only those that end a run count.
    std::panic::set_hook(Box::new(|panic| tracing::warn!(seed = CURRENT_SEED.get(), %panic)));
    let (next_seed, end_seed) = (AtomicU64::new(arguments.seed), arguments.seed + arguments.count);
    let (reports, failed_seeds) = (Mutex::new(Vec::new()), Mutex::new(Vec::new()));
    let run_seed = match (arguments.lost_log, arguments.packs) {
        (true, _) => run_lost_log_seed,
        (_, true) => run_seed_with_packs,
        _ if arguments.byzantine => run_seed_with_byzantine_peer,
        _ if arguments.bad_holders => run_seed_with_bad_holders,
        _ if arguments.leases => run_lease_seed,
        _ if arguments.reservations => run_reservation_seed,
        _ if arguments.roles => run_seed_with_roles,
        _ if arguments.large_peers => run_seed_with_large_peers,
        _ if arguments.stripes => run_seed_with_stripes,
        _ => run_seed,
    };
    let run_seeds = || {
        while let seed = next_seed.fetch_add(1, Ordering::Relaxed)
            && seed < end_seed
            && failed_seeds.lock().len() < arguments.max_violations
        {
            CURRENT_SEED.set(seed);
            match catch_unwind(|| run_seed(seed)) {
                Ok(report) => reports.lock().push((seed, report)),
                Err(panic) => {
                    let message = panic.downcast_ref::<String>().map(String::as_str);
                    let message = message.or(panic.downcast_ref::<&str>().copied());
                    println!("seed {seed}: {}", message.unwrap_or("panic"));
                    failed_seeds.lock().push(seed);
                }
            }
        }
    };
    std::thread::scope(|scope| (0..arguments.threads).for_each(|_| drop(scope.spawn(run_seeds))));
    let failed_seeds = failed_seeds.into_inner();
    print_summary(&reports.into_inner(), failed_seeds.len());
    match failed_seeds.iter().min() {
        None => ExitCode::SUCCESS,
        Some(seed) => {
            println!("replay one with: heronfs-sim --seed {seed} --log info");
            ExitCode::FAILURE
        }
    }
}

fn print_summary(reports: &[(u64, RunReport)], violation_count: usize) {
    let sum = |get_value: fn(&RunReport) -> u64| {
        reports.iter().map(|(_, report)| get_value(report)).sum::<u64>()
    };
    println!("{} seeds passed, {violation_count} failed", reports.len());
    println!(
        "{} s of virtual time, {} events, {} faults",
        sum(|report| report.duration.as_secs()),
        sum(|report| report.counters.event_count),
        sum(|report| report.fault_count as u64),
    );
    println!(
        "{} operations answered, {} failed; {} chunks shared, {} pulled, {} dropped, {} reclaimed",
        sum(|report| report.answered_operation_count as u64),
        sum(|report| report.failed_operation_count as u64),
        sum(|report| report.counters.shared_chunk_count),
        sum(|report| report.counters.pulled_chunk_count),
        sum(|report| report.counters.dropped_chunk_count),
        sum(|report| report.counters.reclaimed_chunk_count),
    );
    print_distribution("first write after the faults", reports, |report| {
        report.index_recovery_time
    });
    print_distribution("copies back in range", reports, |report| report.repair_time);
    println!(
        "trace hash {:016x}",
        reports.iter().fold(0, |hash, (_, report)| hash ^ report.trace_hash)
    );
}

fn print_distribution(
    label: &str,
    reports: &[(u64, RunReport)],
    get_value: fn(&RunReport) -> Duration,
) {
    let mut values: Vec<_> =
        reports.iter().map(|(seed, report)| (get_value(report), seed)).collect();
    values.sort_unstable();
    if let Some((maximum, seed)) = values.last() {
        let [median, tail] = [50, 99].map(|percent| values[values.len() * percent / 100].0);
        println!(
            "{label}: median {median:.1?}, 99th percentile {tail:.1?}, maximum {maximum:.1?} (seed {seed})"
        );
    }
}
