//! `report`.

use std::fs;
use std::io::{self, Write};
use std::path::PathBuf;

use anyhow::{Context, bail, ensure};
use clap::Args;
use heronfs_workload::{Phase, Record, Report, ReportOptions};
use walkdir::WalkDir;

#[derive(Args)]
pub struct Arguments {
    /// Record files, or directories that are searched for *.jsonl
    #[arg(required = true, value_name = "RECORDS")]
    records: Vec<PathBuf>,
    /// A phase, in seconds after --origin; repeatable [default: one phase with everything]
    #[arg(long = "phase", value_name = "NAME=START..END", value_parser = parse_phase)]
    phases: Vec<Phase>,
    /// The Unix time from which phases are measured
    #[arg(long, value_name = "SECONDS", default_value_t = 0.0)]
    origin: f64,
    /// Slowdown is a transfer's time divided by its size at this rate
    #[arg(long, value_name = "MBIT_PER_SECOND")]
    link_rate: Option<f64>,
    /// Every chunk must have 3 to 6 copies in this census; repeatable
    #[arg(long = "settled", value_name = "LABEL")]
    settled_labels: Vec<String>,
    /// Largest difference between the clocks of two hosts
    #[arg(long, value_name = "DURATION", default_value = "500ms")]
    clock_skew: humantime::Duration,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

fn parse_phase(text: &str) -> Result<Phase, String> {
    let parse_fields = || {
        let (name, times) = text.split_once('=')?;
        let (start, end) = times.split_once("..")?;
        Some(Phase { name: name.to_owned(), start: start.parse().ok()?, end: end.parse().ok()? })
    };
    parse_fields()
        .filter(|phase| phase.start < phase.end)
        .ok_or("expected a value like quiet=0..120".into())
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { mut phases, origin, settled_labels, .. } = arguments;
    for phase in &mut phases {
        (phase.start, phase.end) = (phase.start + origin, phase.end + origin);
    }
    if phases.is_empty() {
        phases.push(Phase { name: "all".to_owned(), start: 0.0, end: f64::INFINITY });
    }
    let options = ReportOptions {
        phases,
        link_bytes_per_second: arguments.link_rate.map(|rate| rate * 1e6 / 8.0),
        clock_skew_seconds: arguments.clock_skew.as_secs_f64(),
        settled_labels,
    };
    let records = load_records(&arguments.records)?;
    ensure!(!records.is_empty(), "there are no records");
    print_report(&Report::build(&records, &options), arguments.json)
}

/// Prints `report`, and fails if a promise is violated or a read failed.
pub fn print_report(report: &Report, is_json: bool) -> anyhow::Result<()> {
    let text = if is_json { serde_json::to_string(report)? } else { report.to_string() };
    writeln!(io::stdout(), "{text}")?;
    ensure!(report.violations.is_empty(), "a promise is violated");
    ensure!(report.failed_read_count == 0, "a read failed");
    Ok(())
}

/// Reads the files at `paths`, and the `*.jsonl` files in the directories among them.
pub fn load_records(paths: &[PathBuf]) -> anyhow::Result<Vec<Record>> {
    let mut records = Vec::new();
    for entry in paths.iter().flat_map(|path| WalkDir::new(path).sort_by_file_name()) {
        let entry = entry?;
        let path = entry.path();
        if path.is_dir() || (entry.depth() > 0 && path.extension() != Some("jsonl".as_ref())) {
            continue;
        }
        let text =
            fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        // A power cut can leave zeros, or the start of a line.
        let lines = text.lines().map(|line| line.trim_matches('\0')).zip(1..);
        for (line, number) in lines.filter(|(line, _)| !line.is_empty()) {
            match serde_json::from_str(line) {
                Ok(record) => records.push(record),
                Err(error) if error.is_eof() => {
                    eprintln!("{}, line {number}: skipped a truncated record", path.display());
                }
                Err(error) => bail!("{}, line {number}: {error}", path.display()),
            }
        }
    }
    Ok(records)
}
