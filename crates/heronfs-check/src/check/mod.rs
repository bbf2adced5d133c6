//! Checks a recorded history against each promise.

mod availability;
mod freshness;
mod linearizability;
#[cfg(test)]
mod tests;
mod visibility;

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

pub use self::availability::TOLERATED_PEER_COUNT;
use crate::CopyHistogram;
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
    copy_histogram: CopyHistogram,
    max_repair_duration: Duration,
    max_operation_duration: Duration,
}

/// An operation whose response breaks a guarantee.
#[derive(Debug)]
pub struct Violation<'a> {
    /// The operation.
    pub operation: &'a Operation,
    /// The name whose state is wrong, if the rule identifies one.
    pub name_index: Option<usize>,
    /// The rule that it breaks.
    pub cause: String,
}

impl<'a> Violation<'a> {
    fn new(operation: &'a Operation, cause: impl Into<String>) -> Self {
        Self { operation, name_index: None, cause: cause.into() }
    }
}

impl fmt::Display for Violation<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}: {:?}", self.cause, self.operation)
    }
}

/// Checks the operations of `history`. Directories are independent, so each is checked alone.
pub fn find_violations(history: &History) -> Vec<Violation<'_>> {
    let mut violations = Vec::new();
    let mut directories: BTreeMap<u64, Vec<&Operation>> = BTreeMap::new();
    for operation in &history.operations {
        directories.entry(operation.directory_index).or_default().push(operation);
        if let Response::Invalid(_) = operation.response {
            violations.push(Violation::new(operation, "invalid response"));
        }
        violations.extend(availability::check_operation(history, operation));
    }
    for operations in directories.values() {
        if history.clock_skew.is_none() {
            violations.extend(linearizability::check_directory(operations));
            violations.extend(visibility::check_directory(operations));
        }
        let clock_skew = history.clock_skew.unwrap_or_default();
        violations.extend(freshness::check_directory(operations, clock_skew));
    }
    violations
}

/// Checks `history`, and counts its operations and faults.
pub fn check_history(history: &History) -> Report {
    let violations = find_violations(history).into_iter().map(|violation| violation.to_string());
    let violations = violations.chain(history.cluster_violations.iter().cloned()).collect();
    Report { violations, ..count_events(history) }
}

fn count_events(history: &History) -> Report {
    let mut report = Report { copy_histogram: history.copy_histogram.clone(), ..Report::default() };
    for Operation { interface, request, response, start, end, .. } in &history.operations {
        let mut label = format!("{interface:?} {}", get_variant_name(request));
        if let Request::Snapshot { action, .. } = request {
            label += &get_variant_name(action);
        }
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
