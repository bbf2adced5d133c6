//! Merges the records of all hosts into percentiles per phase and a list of violations.

use std::collections::BTreeMap;
use std::fmt;

use heronfs_check::{CopyHistogram, SETTLED_COPY_COUNTS};
use heronfs_proto::{MAX_COPIES, MIN_COPIES};
use serde::Serialize;

use crate::copy_counts::count_copies;
use crate::history::MergedRecords;
use crate::{Event, Operation, Outcome, Percentiles, Record, SourceBytes};

/// The text report prints this many violations and failures of each phase; JSON has all.
const MAX_PRINTED_MESSAGES: usize = 20;
/// A read with less than this fraction from its own host is also summarized as a "remote read".
const MAX_OWN_HOST_FRACTION: f64 = 0.1;

/// A named period. An operation belongs to every phase that it overlaps.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Phase {
    /// The name. A census with the same label is printed with it.
    pub name: String,
    /// The Unix time of its start.
    pub start: f64,
    /// The Unix time of its end.
    pub end: f64,
}

/// The settings of a [`Report`].
#[derive(Clone, Debug, Default)]
pub struct ReportOptions {
    /// The phases to summarize.
    pub phases: Vec<Phase>,
    /// The rate against which slowdown is measured. Without it there is no slowdown.
    pub link_bytes_per_second: Option<f64>,
    /// The largest difference between the clocks of two hosts.
    pub clock_skew_seconds: f64,
    /// The labels of the censuses in which every chunk must have 3 to 6 copies.
    pub settled_labels: Vec<String>,
}

/// The operations of one kind in one phase. A failed one counts as infinitely slow.
#[derive(Debug, Serialize)]
struct Summary {
    count: usize,
    failed_count: usize,
    bytes: u64,
    seconds: Percentiles,
    slowdown: Option<Percentiles>,
    first_byte_seconds: Option<Percentiles>,
    source_bytes: Option<SourceBytes>,
    /// The number of failures with each outcome.
    failures: BTreeMap<String, usize>,
}

#[derive(Debug, Serialize)]
struct PhaseReport {
    #[serde(flatten)]
    phase: Phase,
    operations: BTreeMap<&'static str, Summary>,
    samples: BTreeMap<String, Percentiles>,
}

#[derive(Debug, Serialize)]
struct Census {
    label: String,
    peer_count: usize,
    chunks_by_copy_count: CopyHistogram,
}

/// The result of a run. It displays as text and serializes as JSON.
#[derive(Debug, Serialize)]
pub struct Report {
    phases: Vec<PhaseReport>,
    censuses: Vec<Census>,
    /// Reads of a path with no recorded write. Their bytes are checked, but not their freshness.
    reads_without_history: usize,
    /// The number of reads in the whole record that failed, for whatever reason.
    pub failed_read_count: usize,
    /// Each violated promise.
    pub violations: Vec<String>,
}

impl Report {
    /// Builds the report. Each host's `records` must be in the order in which it wrote them.
    pub fn build(records: &[Record], options: &ReportOptions) -> Self {
        let merged = MergedRecords::new(records);
        let mut violations_by_record = merged.describe_violations(options.clock_skew_seconds);
        let mut violations = Vec::new();
        let mut operations = Vec::new();
        for (index, record) in records.iter().enumerate() {
            let record_violations = violations_by_record.remove(&index).unwrap_or_default();
            let (kind, operation) = match &record.event {
                Event::Read(operation) => ("read", Some(operation)),
                Event::Audit(operation) => ("audit", Some(operation)),
                Event::Transfer(operation) => ("tcp", Some(operation)),
                _ => ("", None),
            };
            // A deleted file that is correctly not found is neither a transfer nor a failure.
            let is_expected_absence = |operation: &&Operation| {
                operation.outcome == Outcome::NotFound
                    && merged.has_history(&operation.path)
                    && record_violations.is_empty()
            };
            operations.extend(
                operation.filter(|read| !is_expected_absence(read)).map(|read| (kind, read)),
            );
            violations.extend(record_violations);
        }
        let reads = || operations.iter().filter(|(kind, _)| *kind != "tcp").map(|(_, read)| read);
        let failed_read_count = reads().filter(|read| !read.outcome.is_ok()).count();
        let reads_without_history = reads().filter(|read| !merged.has_history(&read.path)).count();
        let mutations =
            merged.list_mutations().filter(|(_, operation)| operation.outcome != Outcome::NotFound);
        operations.extend(
            mutations.map(|(is_delete, operation)| {
                (if is_delete { "delete" } else { "write" }, operation)
            }),
        );

        let censuses: Vec<_> = count_copies(records)
            .into_iter()
            .map(|(label, peer_count, chunks_by_copy_count)| Census {
                label,
                peer_count,
                chunks_by_copy_count,
            })
            .collect();
        violations.extend(
            options.settled_labels.iter().filter_map(|label| check_census(&censuses, label)),
        );
        let build_phase = |phase| summarize_phase(phase, &operations, records, options);
        let phases = options.phases.iter().map(build_phase).collect();
        Self { phases, censuses, reads_without_history, failed_read_count, violations }
    }
}

fn check_census(censuses: &[Census], label: &str) -> Option<String> {
    let census = censuses.iter().find(|census| census.label == label);
    let Some(census) = census.filter(|census| !census.chunks_by_copy_count.is_empty()) else {
        return Some(format!("census {label} has no inventory or no list of blobs"));
    };
    let is_violated =
        !census.chunks_by_copy_count.keys().all(|count| SETTLED_COPY_COUNTS.contains(count));
    is_violated
        .then(|| format!("census {label} is outside {MIN_COPIES} to {MAX_COPIES} copies: {census}"))
}

fn summarize_phase(
    phase: &Phase,
    operations: &[(&'static str, &Operation)],
    records: &[Record],
    options: &ReportOptions,
) -> PhaseReport {
    let mut operations_by_kind: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for (kind, operation) in operations {
        if operation.start < phase.end && operation.end() >= phase.start {
            operations_by_kind.entry(*kind).or_default().push(*operation);
            let is_remote =
                |bytes: SourceBytes| bytes.get_fraction(bytes.own_host) < MAX_OWN_HOST_FRACTION;
            if *kind == "read" && operation.sources.is_some_and(is_remote) {
                operations_by_kind.entry("remote read").or_default().push(*operation);
            }
        }
    }
    let mut values_by_name: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for record in records {
        if let Event::Sample(sample) = &record.event
            && (phase.start..phase.end).contains(&sample.time)
        {
            for (name, value) in &sample.values {
                values_by_name.entry(name).or_default().push(*value as f64);
            }
        }
    }
    let summarize_kind = |(kind, operations): (_, Vec<_>)| {
        Some((kind, summarize_operations(&operations, options.link_bytes_per_second)?))
    };
    let summarize_values =
        |(name, values): (&String, _)| Some((name.clone(), Percentiles::compute(values)?));
    PhaseReport {
        phase: phase.clone(),
        operations: operations_by_kind.into_iter().filter_map(summarize_kind).collect(),
        samples: values_by_name.into_iter().filter_map(summarize_values).collect(),
    }
}

fn summarize_operations(operations: &[&Operation], link_rate: Option<f64>) -> Option<Summary> {
    let compute_percentiles = |measure: &dyn Fn(&Operation) -> f64| {
        let measure_or_fail = |operation: &&Operation| {
            if operation.outcome.is_ok() { measure(operation) } else { f64::INFINITY }
        };
        Percentiles::compute(operations.iter().map(measure_or_fail))
    };
    let (succeeded, failed): (Vec<&Operation>, Vec<_>) =
        operations.iter().partition(|operation| operation.outcome.is_ok());
    let mut failures = BTreeMap::new();
    for operation in &failed {
        *failures.entry(format!("{:?}", operation.outcome)).or_default() += 1;
    }
    let has_payload = operations.iter().any(|operation| operation.bytes > 0);
    Some(Summary {
        count: operations.len(),
        failed_count: failed.len(),
        bytes: succeeded.iter().map(|operation| operation.bytes).sum(),
        seconds: compute_percentiles(&|operation| operation.seconds)?,
        slowdown: link_rate.filter(|_| has_payload).and_then(|rate| {
            compute_percentiles(&|operation| operation.seconds * rate / operation.bytes as f64)
        }),
        first_byte_seconds: Percentiles::compute(
            operations.iter().filter_map(|read| read.first_byte),
        ),
        source_bytes: operations.iter().map(|read| read.sources).sum(),
        failures,
    })
}

impl fmt::Display for Census {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let format_bucket =
            |(copy_count, chunk_count)| format!("{chunk_count} chunks x {copy_count}");
        let buckets: Vec<_> = self.chunks_by_copy_count.iter().map(format_bucket).collect();
        write!(formatter, "{} on {} live peers", buckets.join(", "), self.peer_count)
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { count, failed_count, .. } = self;
        writeln!(formatter, "{count}, {failed_count} failed, {:.2} GB", self.bytes as f64 / 1e9)?;
        let rows = [
            ("seconds", Some(self.seconds)),
            ("slowdown", self.slowdown),
            ("first byte", self.first_byte_seconds),
        ];
        for (name, percentiles) in rows.iter().filter_map(|(name, row)| Some((name, (*row)?))) {
            writeln!(formatter, "    {name:<12}{percentiles}")?;
        }
        if let Some(bytes) = self.source_bytes {
            let [own_host, holders, readers] = [bytes.own_host, bytes.holders, bytes.readers]
                .map(|byte_count| 100.0 * bytes.get_fraction(byte_count));
            write!(formatter, "    {:<12}own host {own_host:.1}%  ", "sources")?;
            writeln!(formatter, "holders {holders:.1}%  readers and caches {readers:.1}%")?;
        }
        let mut failures = self.failures.iter().take(MAX_PRINTED_MESSAGES);
        failures.try_for_each(|(cause, count)| writeln!(formatter, "    {count} x {cause}"))
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut censuses: Vec<_> = self.censuses.iter().collect();
        for PhaseReport { phase, operations, samples } in &self.phases {
            writeln!(formatter, "{} ({:.1} s)", phase.name, phase.end - phase.start)?;
            for (kind, summary) in operations {
                write!(formatter, "  {kind:<14}{summary}")?;
            }
            for (name, Percentiles { p50, p99, max, mean, .. }) in samples {
                writeln!(formatter, "  {name:<22}mean {mean:.0}  p50 {p50}  p99 {p99}  max {max}")?;
            }
            for census in censuses.extract_if(.., |census| census.label == phase.name) {
                writeln!(formatter, "  {:<14}{census}", "copies")?;
            }
        }
        for census in censuses {
            writeln!(formatter, "copies in census {}: {census}", census.label)?;
        }
        if self.reads_without_history > 0 {
            let count = self.reads_without_history;
            writeln!(
                formatter,
                "{count} reads have no recorded write, so their freshness is unchecked"
            )?;
        }
        for violation in self.violations.iter().take(MAX_PRINTED_MESSAGES) {
            writeln!(formatter, "violation: {violation}")?;
        }
        let (failed_count, violation_count) = (self.failed_read_count, self.violations.len());
        write!(formatter, "{failed_count} failed reads, {violation_count} violated promises")
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn failed_read_is_infinite_in_each_phase_that_it_overlaps() {
        let lines = [
            r#"{"host":0,"read":{"path":"/data/0","start":0,"seconds":2,"bytes":100}}"#,
            r#"{"host":1,"read":{"path":"/data/0","start":9,"seconds":2,"bytes":100,"outcome":{"unavailable":""}}}"#,
            r#"{"host":0,"read":{"path":"/data/0","start":21,"seconds":3,"bytes":100}}"#,
        ];
        let records = lines.map(|line| serde_json::from_str(line).unwrap());
        let build_phase = |start| Phase { name: String::new(), start, end: start + 10.0 };
        let options = ReportOptions {
            phases: [0.0, 10.0, 20.0].map(build_phase).into(),
            link_bytes_per_second: Some(100.0),
            settled_labels: vec!["end".into()],
            ..ReportOptions::default()
        };
        let report = Report::build(&records, &options);
        assert_eq!((report.failed_read_count, report.violations.len()), (1, 1));
        let report = json!(report);
        let get_p99 =
            |index: usize| report["phases"][index]["operations"]["read"]["slowdown"]["p99"].clone();
        assert_eq!([0, 1, 2].map(get_p99), [json!("inf"), json!("inf"), json!(3.0)]);
    }
}
