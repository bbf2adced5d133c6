//! `audit` and `verify`.

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::ensure;
use clap::Args;
use heronfs_workload::{Event, Report, ReportOptions, run_in_parallel};

use crate::host::WorkloadArguments;
use crate::report::load_records;

#[derive(Args)]
pub struct AuditArguments {
    #[command(flatten)]
    workload: WorkloadArguments,
    /// Number of concurrent reads
    #[arg(long, value_name = "N", default_value_t = 1)]
    concurrency: usize,
}

pub fn audit_files(AuditArguments { workload, concurrency }: AuditArguments) -> anyhow::Result<()> {
    workload.run_workload(|session, workload| {
        let file_indexes = session.list_own_files(workload.dataset);
        run_in_parallel(&file_indexes, concurrency, |index| {
            workload.read_file(*index, Event::Audit).map(drop)
        })?;
        if file_indexes.contains(&0) {
            workload.list_directory()?;
        }
        Ok(())
    })
}

#[derive(Args)]
pub struct VerifyArguments {
    #[command(flatten)]
    audit: AuditArguments,
    /// The records of `preload` or `write` with the same dataset options: files or directories
    #[arg(required = true, value_name = "RECORDS")]
    records: Vec<PathBuf>,
}

pub fn verify_records(VerifyArguments { audit, records }: VerifyArguments) -> anyhow::Result<()> {
    let mut records = load_records(&records)?;
    records.retain(|record| matches!(record.event, Event::Write(_) | Event::Delete(_)));
    audit.workload.run_workload(|_, workload| {
        let (mut file_indexes, mut acknowledged_count) = (BTreeSet::new(), 0);
        for record in &records {
            if let Event::Write(write) = &record.event
                && let Some(index) = workload.dataset.find_file_index(&write.path)
            {
                file_indexes.insert(index);
                acknowledged_count += usize::from(write.outcome.is_ok());
            }
        }
        ensure!(
            acknowledged_count > 0,
            "the records have no acknowledged write in {}",
            workload.dataset.directory
        );
        let file_indexes = Vec::from_iter(file_indexes);
        run_in_parallel(&file_indexes, audit.concurrency, |index| {
            workload.read_file(*index, Event::Audit).map(drop)
        })?;
        records.extend(workload.recorder.list_records());
        let report = Report::build(&records, &ReportOptions::default());
        eprintln!(
            "{} files with {acknowledged_count} acknowledged writes checked\n{report}",
            file_indexes.len()
        );
        ensure!(report.violations.is_empty(), "a promise is violated");
        Ok(())
    })
}
