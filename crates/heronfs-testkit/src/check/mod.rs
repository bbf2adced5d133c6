//! Checks a recorded history against each promise.

mod availability;
mod linearizability;
#[cfg(test)]
mod tests;
mod visibility;

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use crate::history::{History, Operation, Request, Response, get_variant_name};

const MAX_PRINTED_VIOLATIONS: usize = 40;

/// The result of [`check_history`].
#[derive(Debug, Default)]
pub struct Report {
    /// One description for each violation of a promise.
    pub violations: Vec<String>,
    /// The number of acknowledged writes of a file.
    pub acknowledged_write_count: usize,
    /// The number of faults of each kind.
    pub fault_counts: BTreeMap<String, usize>,
    /// For each interface and request, the number of each response.
    response_counts: BTreeMap<String, BTreeMap<String, usize>>,
    copy_histogram: BTreeMap<usize, usize>,
    max_repair_duration: Duration,
    max_operation_duration: Duration,
}

/// Checks every promise. Directories are independent, so each is checked alone.
pub fn check_history(history: &History) -> Report {
    let mut report = count_events(history);
    let mut directories: BTreeMap<u64, Vec<&Operation>> = BTreeMap::new();
    for operation in &history.operations {
        directories.entry(operation.directory_index).or_default().push(operation);
        if let Response::Invalid(_) = operation.response {
            report.violations.push(format!("invalid response: {operation:?}"));
        }
    }
    for operations in directories.values() {
        report.violations.extend(visibility::check_directory(operations));
        report.violations.extend(linearizability::check_directory(operations));
    }
    report.violations.extend(availability::check_operations(history));
    report.violations.extend(history.cluster_violations.iter().cloned());
    report
}

fn count_events(history: &History) -> Report {
    let mut report = Report { copy_histogram: history.copy_histogram.clone(), ..Report::default() };
    for Operation { interface, request, response, start, end, .. } in &history.operations {
        let label = format!("{interface:?} {}", get_variant_name(request));
        let counts = report.response_counts.entry(label).or_default();
        *counts.entry(get_variant_name(response)).or_default() += 1;
        report.acknowledged_write_count += usize::from(matches!(
            (request, response),
            (Request::Put { .. }, Response::Acknowledged)
        ));
        report.max_operation_duration = report.max_operation_duration.max(*end - *start);
    }
    for fault in &history.faults {
        let scope = if availability::is_outage(fault) { " of over 2 peers" } else { "" };
        *report.fault_counts.entry(format!("{:?}{scope}", fault.kind)).or_default() += 1;
        report.max_repair_duration = report.max_repair_duration.max(fault.repair_duration);
    }
    report
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let operation_count: usize = self.response_counts.values().flat_map(BTreeMap::values).sum();
        writeln!(formatter, "operations: {operation_count}")?;
        for (label, counts) in &self.response_counts {
            writeln!(formatter, "  {label}: {counts:?}")?;
        }
        writeln!(formatter, "acknowledged writes: {}", self.acknowledged_write_count)?;
        writeln!(formatter, "longest operation: {:.1?}", self.max_operation_duration)?;
        writeln!(formatter, "faults: {:?}", self.fault_counts)?;
        writeln!(formatter, "longest repair to 3 copies: {:.1?}", self.max_repair_duration)?;
        writeln!(formatter, "chunks by final copy count: {:?}", self.copy_histogram)?;
        writeln!(formatter, "violations: {}", self.violations.len())?;
        let mut printed = self.violations.iter().take(MAX_PRINTED_VIOLATIONS);
        printed.try_for_each(|violation| writeln!(formatter, "  {violation}"))
    }
}
