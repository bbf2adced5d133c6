//! Refusing everything is not correct: each failure needs a fault that explains it.

use super::Violation;
use crate::history::{Fault, FaultKind, History, Operation, Request, Response, SnapshotAction};

/// No operation may fail while at most this many peers are down.
pub const TOLERATED_PEER_COUNT: usize = 2;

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

/// Returns whether `operation` may delete the snapshot that `read` reads, while that runs.
pub(super) fn is_deletion_of_snapshot(operation: &Operation, read: &Operation) -> bool {
    let Request::Snapshot { snapshot_index, .. } = read.request else { return false };
    let may_apply_after_start = match operation.response {
        Response::Acknowledged => operation.end >= read.start,
        Response::Unknown(_) => true,
        _ => false,
    };
    !read.request.is_mutation()
        && operation.directory_index == read.directory_index
        && operation.request == Request::Snapshot { snapshot_index, action: SnapshotAction::Delete }
        && operation.start <= read.end
        && may_apply_after_start
}

pub(super) fn check_operation<'a>(
    history: &History,
    operation: &'a Operation,
) -> Option<Violation<'a>> {
    if let Some(limit) = history.max_operation_duration
        && operation.end - operation.start > limit
    {
        return Some(Violation::new(operation, format!("took over {limit:?}")));
    }
    let is_unexplained = operation.response.is_failure()
        && !operation.may_fail
        && !history.faults.iter().any(|fault| explains_failure(fault, operation))
        && !history.operations.iter().any(|other| is_deletion_of_snapshot(other, operation));
    is_unexplained.then(|| Violation::new(operation, "failed with at most 2 peers down"))
}
