//! Each check accepts a correct history and rejects a known bad one.

use std::time::Duration;

use super::check_history;
use crate::history::*;

/// The start and the end in seconds, the request and the response.
type Step = (u64, u64, Request, Response);

const STAT: Request = Request::Stat { name_index: 0 };
const DELETE: Request = Request::Delete { name_index: 0 };
const READ_HANDLE: Request = Request::ReadHandle { content_id: 1, offset: 0, length: 1 };

fn build_put(content_id: ContentId, condition: Condition) -> Request {
    Request::Put { name_index: 0, content_id, condition }
}

/// Returns a history that begins with an acknowledged write of content 1.
fn build_history(steps: &[Step]) -> History {
    let first_write = (0, 1, build_put(1, Condition::Always), Response::Acknowledged);
    let build_operation = |(start, end, request, response): &Step| Operation {
        client_index: 0,
        interface: Interface::Cli,
        directory_index: 0,
        start: Duration::from_secs(*start),
        end: Duration::from_secs(*end),
        may_fail: response.is_failure(),
        max_staleness: Duration::ZERO,
        request: *request,
        response: response.clone(),
    };
    let operations = [first_write].iter().chain(steps).map(build_operation).collect();
    History { operations, ..History::default() }
}

#[track_caller]
fn assert_correct(history: &History) {
    assert_eq!(check_history(history).violations, [""; 0]);
}

#[track_caller]
fn assert_violation(history: &History, expected: &str) {
    let violations = check_history(history).violations;
    assert!(violations.iter().any(|text| text.contains(expected)), "{violations:?}");
}

#[test]
fn old_version_is_legal_only_during_the_overwrite() {
    let overwrite = (2, 5, build_put(2, Condition::Always), Response::Acknowledged);
    assert_correct(&build_history(&[overwrite.clone(), (3, 6, STAT, Response::Found(vec![1]))]));
    let history = build_history(&[overwrite, (6, 7, STAT, Response::Found(vec![1]))]);
    assert_violation(&history, "not linearizable");
}

#[test]
fn stale_read_is_found_among_many_overlapping_reads() {
    let read = |start, end| (start, end, STAT, Response::Found(vec![1]));
    let mut steps = Vec::from_iter((4..64).map(|end| read(2, end)));
    steps.push((5, 6, build_put(2, Condition::Always), Response::Acknowledged));
    assert_correct(&build_history(&steps));
    steps.push(read(7, 8));
    assert_violation(&build_history(&steps), "not linearizable");
}

#[test]
fn only_one_conditional_write_replaces_a_version() {
    let build_step = |id, response| (2, 5, build_put(id, Condition::Content(1)), response);
    let winner = build_step(2, Response::Acknowledged);
    assert_correct(&build_history(&[winner.clone(), build_step(3, Response::ConditionFailed)]));
    let history = build_history(&[winner, build_step(3, Response::Acknowledged)]);
    assert_violation(&history, "not linearizable");
}

#[test]
fn rename_is_atomic() {
    let rename = Request::Rename { source_index: 0, destination_index: 1 };
    let build_listed = |files| {
        let listing = (3, 4, Request::List, Response::Listing(files));
        build_history(&[(2, 5, rename, Response::Acknowledged), listing])
    };
    assert_correct(&build_listed([(1, 1)].into()));
    assert_violation(&build_listed([(0, 1), (1, 1)].into()), "not linearizable");
    assert_violation(&build_listed(Files::new()), "not linearizable");
}

#[test]
fn unknown_write_may_apply_late_or_never_and_refused_write_never() {
    let build_observed = |response, content_id| {
        build_history(&[
            (2, 3, build_put(2, Condition::Always), response),
            (4, 5, STAT, Response::Found(vec![1])),
            (6, 7, STAT, Response::Found(vec![content_id])),
        ])
    };
    assert_correct(&build_observed(Response::Unknown(String::new()), 1));
    assert_correct(&build_observed(Response::Unknown(String::new()), 2));
    assert_violation(&build_observed(Response::Unavailable(String::new()), 2), "refused write");
}

#[test]
fn deleted_file_is_visible_only_through_a_descriptor_for_10_seconds() {
    let build_observed = |start, request, response| {
        build_history(&[
            (2, 3, DELETE, Response::Acknowledged),
            (4, 5, Request::List, Response::Listing(Files::new())),
            (start, start + 1, request, response),
        ])
    };
    assert_correct(&build_observed(12, READ_HANDLE, Response::Found(vec![1])));
    assert_correct(&build_observed(16, READ_HANDLE, Response::Stale));
    assert_violation(&build_observed(16, READ_HANDLE, Response::Found(vec![1])), "10 s stale");
    let listing = Response::Listing([(0, 1)].into());
    assert_violation(&build_observed(6, Request::List, listing), "reappeared");
    assert_violation(&build_history(&[(2, 3, READ_HANDLE, Response::Stale)]), "ESTALE");
}

#[test]
fn failure_needs_an_overlapping_fault_of_over_two_peers() {
    let build_failure = |peer_count, fault_end| {
        let mut history = build_history(&[(5, 6, STAT, Response::Unavailable(String::new()))]);
        history.operations[1].may_fail = false;
        history.faults.push(Fault {
            kind: FaultKind::Kill,
            target_indexes: (0..peer_count).collect(),
            start: Duration::ZERO,
            end: Duration::from_secs(fault_end),
            repair_duration: Duration::ZERO,
        });
        history
    };
    assert_correct(&build_failure(3, 9));
    assert_violation(&build_failure(2, 9), "at most 2 peers down");
    assert_violation(&build_failure(3, 4), "at most 2 peers down");
}

#[test]
fn operation_above_the_duration_limit_hangs() {
    let mut history = build_history(&[(2, 200, STAT, Response::Found(vec![1]))]);
    assert_correct(&history);
    history.max_operation_duration = Some(Duration::from_secs(150));
    assert_violation(&history, "took over");
}

#[test]
fn refused_first_write_is_never_visible_also_without_a_common_clock() {
    let mut history = build_history(&[(5, 6, STAT, Response::Found(vec![1]))]);
    history.clock_skew = Some(Duration::from_secs(1));
    assert_correct(&history);
    history.operations[0].response = Response::Unavailable(String::new());
    assert_violation(&history, "stale, refused or unwritten");
}

fn build_snapshot_request(action: SnapshotAction) -> Request {
    Request::Snapshot { snapshot_index: 0, action }
}

#[test]
fn snapshot_shows_one_state_from_the_time_of_its_creation() {
    let build_steps = |[first_id, second_id]: [ContentId; 2]| {
        let read = build_snapshot_request(SnapshotAction::Read { name_index: 0 });
        build_history(&[
            (2, 5, build_snapshot_request(SnapshotAction::Create), Response::Acknowledged),
            (3, 4, build_put(2, Condition::Always), Response::Acknowledged),
            (6, 7, build_put(3, Condition::Always), Response::Acknowledged),
            (8, 9, Request::List, Response::Listing([(0, 3)].into())),
            (30, 31, read, Response::Found(vec![first_id])),
            (
                32,
                33,
                build_snapshot_request(SnapshotAction::List),
                Response::Listing([(0, second_id)].into()),
            ),
        ])
    };
    assert_correct(&build_steps([1, 1]));
    assert_correct(&build_steps([2, 2]));
    assert_violation(&build_steps([1, 2]), "not linearizable");
    assert_violation(&build_steps([3, 3]), "not linearizable");
}

#[test]
fn read_of_a_snapshot_fails_only_during_its_deletion() {
    let build_steps = |deletion_start| {
        let read = build_snapshot_request(SnapshotAction::Read { name_index: 0 });
        let mut history = build_history(&[
            (2, 3, build_snapshot_request(SnapshotAction::Create), Response::Acknowledged),
            (4, 6, read, Response::Unavailable(String::new())),
            (
                deletion_start,
                8,
                build_snapshot_request(SnapshotAction::Delete),
                Response::Acknowledged,
            ),
        ]);
        history.operations[2].may_fail = false;
        history
    };
    assert_correct(&build_steps(5));
    assert_violation(&build_steps(7), "failed with at most 2 peers down");
}

#[test]
fn file_changes_exactly_while_it_is_not_protected() {
    let protect = (2, 3, Request::SetProtection { is_protected: true }, Response::Acknowledged);
    assert_correct(&build_history(&[protect.clone(), (4, 5, DELETE, Response::Denied)]));
    assert_violation(&build_history(&[(4, 5, DELETE, Response::Denied)]), "not linearizable");
    for response in [Response::Acknowledged, Response::DeletedOrAbsent] {
        let history = build_history(&[protect.clone(), (4, 5, DELETE, response)]);
        assert_violation(&history, "not linearizable");
    }
}
