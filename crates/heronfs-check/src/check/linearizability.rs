//! Linearizability of one directory, as a map from names to contents, with its snapshots and its
//! protection.

use std::collections::BTreeMap;
use std::time::Duration;

use porcupine_rs::{CheckResult, Model, check_operations_timeout};

use super::Violation;
use crate::history::{Condition, Files, Operation, Request, Response, SnapshotAction};

const CHECK_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Debug)]
struct DirectoryModel;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct DirectoryState {
    files: Files,
    snapshots: BTreeMap<usize, Files>,
    is_protected: bool,
}

type Call = porcupine_rs::Operation<DirectoryModel>;

impl Model for DirectoryModel {
    type State = DirectoryState;
    type Op = (Request, Response);
    type Metadata = ();

    fn init() -> DirectoryState {
        DirectoryState::default()
    }

    fn step(state: &DirectoryState, (request, response): &Self::Op) -> (bool, DirectoryState) {
        let mut next_state = state.clone();
        let expected = next_state.apply_request(*request);
        let is_legal = match (response, &expected) {
            // Such a request never returns, so the search can also order it after all others.
            (Response::Unknown(_), _) => true,
            (Response::DeletedOrAbsent, _) => expected != Response::Denied,
            (Response::Found(candidates), Response::Found(found)) => candidates.contains(&found[0]),
            (Response::Names(names), Response::Listing(files)) => names.iter().eq(files.keys()),
            // S3 and `readdir` list a missing snapshot as empty.
            (Response::Names(names), Response::NotFound) => names.is_empty(),
            _ => *response == expected,
        };
        (is_legal, next_state)
    }
}

impl DirectoryState {
    /// The sequential specification.
    fn apply_request(&mut self, request: Request) -> Response {
        match request {
            Request::Snapshot { snapshot_index, action } => {
                self.apply_snapshot_action(snapshot_index, action)
            }
            Request::SetProtection { is_protected } => {
                let was_protected = std::mem::replace(&mut self.is_protected, is_protected);
                if was_protected || is_protected {
                    Response::Acknowledged
                } else {
                    Response::ConditionFailed
                }
            }
            _ => {
                let (response, files) = apply_file_request(self.files.clone(), request);
                let is_kept = |(name_index, id)| files.get(name_index) == Some(id);
                if self.is_protected && !self.files.iter().all(is_kept) {
                    return Response::Denied;
                }
                self.files = files;
                response
            }
        }
    }

    fn apply_snapshot_action(&mut self, snapshot_index: usize, action: SnapshotAction) -> Response {
        match (action, self.snapshots.get(&snapshot_index).cloned()) {
            (SnapshotAction::Create, Some(_)) => Response::ConditionFailed,
            (SnapshotAction::Create, None) => {
                self.snapshots.insert(snapshot_index, self.files.clone());
                Response::Acknowledged
            }
            (_, None) => Response::NotFound,
            (SnapshotAction::Delete, Some(_)) => {
                self.snapshots.remove(&snapshot_index);
                Response::Acknowledged
            }
            (SnapshotAction::List, Some(files)) => Response::Listing(files),
            (SnapshotAction::Read { name_index }, Some(files)) => {
                apply_file_request(files, Request::Stat { name_index }).0
            }
        }
    }
}

fn apply_file_request(mut files: Files, request: Request) -> (Response, Files) {
    let response = match request {
        Request::Put { name_index, content_id, condition } => {
            let is_met = match condition {
                Condition::Always => true,
                Condition::Absent => !files.contains_key(&name_index),
                Condition::Content(expected_id) => files.get(&name_index) == Some(&expected_id),
            };
            if !is_met {
                return (Response::ConditionFailed, files);
            }
            files.insert(name_index, content_id);
            Response::Acknowledged
        }
        Request::Delete { name_index } => {
            files.remove(&name_index).map_or(Response::NotFound, |_| Response::Acknowledged)
        }
        Request::Rename { source_index, destination_index } => match files.remove(&source_index) {
            Some(content_id) => {
                files.insert(destination_index, content_id);
                Response::Acknowledged
            }
            None => Response::NotFound,
        },
        Request::List => Response::Listing(files.clone()),
        Request::Stat { name_index } | Request::Read { name_index, .. } => {
            files.get(&name_index).map_or(Response::NotFound, |&found| Response::Found(vec![found]))
        }
        _ => Response::Acknowledged,
    };
    (response, files)
}

/// Leaves out the operations that neither have an effect nor observe the current state.
fn convert_operation(operation: &Operation) -> Option<Call> {
    let Operation { request, response, .. } = operation;
    let return_time = match (request, response) {
        (Request::CreateDirectory | Request::ReadHandle { .. }, _) => return None,
        (_, Response::Unknown(_) | Response::Invalid(_)) if request.is_mutation() => i64::MAX,
        (_, Response::Unknown(_) | Response::Invalid(_)) => return None,
        (_, Response::Unavailable(_) | Response::Stale) => return None,
        _ => operation.end.as_nanos() as i64,
    };
    let is_pending = return_time == i64::MAX;
    Some(Call {
        client_id: None,
        call_time: operation.start.saturating_sub(operation.max_staleness).as_nanos() as i64,
        return_time,
        op: (
            *request,
            if is_pending { Response::Unknown(String::new()) } else { response.clone() },
        ),
        metadata: None,
    })
}

/// Removes each read whose interval contains that of an equal read, because it can be ordered
/// directly after that one. The search would try every subset of such reads, and cached reads
/// overlap by the dozen.
fn remove_implied_reads(mut history: Vec<Call>) -> Vec<Call> {
    history.sort_by_key(|call| call.return_time);
    let mut kept: Vec<Call> = Vec::new();
    for call in history {
        let mut overlapping = kept.iter().rev().take_while(|it| it.return_time >= call.call_time);
        let implies_call = |other: &Call| other.call_time >= call.call_time && other.op == call.op;
        if call.op.0.is_mutation() || !overlapping.any(implies_call) {
            kept.push(call);
        }
    }
    kept
}

fn check_prefix(operations: &[&Operation], end: Duration) -> CheckResult {
    let convert = |operation: &&Operation| {
        let mut operation = (operation.start <= end).then(|| (*operation).clone())?;
        if operation.end > end && !matches!(operation.response, Response::Unavailable(_)) {
            operation.response = Response::Unknown(String::new());
        }
        convert_operation(&operation)
    };
    let history = remove_implied_reads(operations.iter().filter_map(convert).collect());
    check_operations_timeout(&history, CHECK_TIMEOUT)
}

/// Describes the first response that no order of the operations explains. A search that times
/// out is reported too.
pub(super) fn check_directory<'a>(operations: &[&'a Operation]) -> Option<Violation<'a>> {
    match check_prefix(operations, Duration::MAX) {
        CheckResult::Ok => None,
        CheckResult::Unknown => Some(Violation::new(
            operations[0],
            format!("the linearizability of the directory is undecided after {CHECK_TIMEOUT:?}"),
        )),
        CheckResult::Illegal => {
            let mut by_end = operations.to_vec();
            by_end.sort_by_key(|operation| operation.end);
            let index = by_end.partition_point(|operation| {
                check_prefix(operations, operation.end) != CheckResult::Illegal
            });
            Some(Violation::new(by_end[index.min(by_end.len() - 1)], "not linearizable"))
        }
    }
}
