//! Refusing everything is not correct: each failure needs a fault that explains it.

use std::time::Duration;

use crate::faults::TOLERATED_PEER_COUNT;
use crate::history::{Fault, FaultKind, History, Operation};

/// An operation of a few steps, each with a timeout of 30 s, that takes longer than this hangs.
const MAX_OPERATION_DURATION: Duration = Duration::from_secs(150);

/// Returns whether `fault` affects more peers than the promises cover.
pub(super) fn is_outage(fault: &Fault) -> bool {
    fault.kind != FaultKind::PauseClient && fault.target_indexes.len() > TOLERATED_PEER_COUNT
}

fn explains_failure(fault: &Fault, operation: &Operation) -> bool {
    let is_client_paused = fault.kind == FaultKind::PauseClient
        && fault.target_indexes.contains(&operation.client_index);
    (is_outage(fault) || is_client_paused)
        && operation.start <= fault.end
        && fault.start <= operation.end
}

pub(super) fn check_operations(history: &History) -> Vec<String> {
    let check_operation = |operation: &Operation| {
        if operation.end - operation.start > MAX_OPERATION_DURATION {
            return Some(format!("took over {MAX_OPERATION_DURATION:?}: {operation:?}"));
        }
        let is_unexplained = operation.response.is_failure()
            && !operation.has_short_timeout
            && !history.faults.iter().any(|fault| explains_failure(fault, operation));
        is_unexplained.then(|| format!("failed with at most 2 peers down: {operation:?}"))
    };
    history.operations.iter().filter_map(check_operation).collect()
}
