//! Each read and listing shows the result of a mutation that is recent or concurrent.
//!
//! Linearizability implies this rule. It needs no common clock and no search, so it also covers
//! thousands of concurrent readers on many hosts, and it names every operation that breaks it.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Violation;
use crate::history::{ContentId, Operation, Request, Response};

/// A write or a delete that has or may have taken effect.
struct Mutation {
    start: Duration,
    /// `None` if it may take effect at any later time.
    acknowledged_at: Option<Duration>,
    /// `None` for a delete.
    content_id: Option<ContentId>,
}

/// Returns the name of a write or a delete, and its effect unless it was refused.
fn parse_mutation(operation: &Operation) -> Option<(usize, Option<Mutation>)> {
    let (name_index, content_id) = match operation.request {
        Request::Put { name_index, content_id, .. } => (name_index, Some(content_id)),
        Request::Delete { name_index } => (name_index, None),
        _ => return None,
    };
    let acknowledged_at = match operation.response {
        Response::Acknowledged | Response::DeletedOrAbsent => Some(operation.end),
        Response::Unknown(_) | Response::Invalid(_) => None,
        _ => return Some((name_index, None)),
    };
    Some((name_index, Some(Mutation { start: operation.start, acknowledged_at, content_id })))
}

/// Returns the contents that `observer` may see under a name with `mutations`. `None` is no file.
fn list_permitted_contents(
    mutations: &[Mutation],
    observer: &Operation,
    clock_skew: Duration,
) -> Vec<Option<ContentId>> {
    let deadline = observer.start.saturating_sub(observer.max_staleness + clock_skew);
    let is_due = |mutation: &&Mutation| mutation.acknowledged_at.is_some_and(|end| end < deadline);
    // The observer must see this mutation, which has replaced those that ended before its start.
    let last_due_start = mutations.iter().filter(is_due).map(|mutation| mutation.start).max();
    let permitted = mutations.iter().filter(|mutation| {
        mutation.start <= observer.end + clock_skew
            && mutation.acknowledged_at.is_none_or(|end| Some(end) >= last_due_start)
    });
    let initial_content = last_due_start.is_none().then_some(None);
    permitted.map(|mutation| mutation.content_id).chain(initial_content).collect()
}

/// Returns whether `response` is consistent with `content_id` under the name at `name_index`.
fn is_consistent(response: &Response, name_index: usize, content_id: Option<ContentId>) -> bool {
    match response {
        Response::NotFound => content_id.is_none(),
        Response::Found(candidates) => content_id.is_some_and(|id| candidates.contains(&id)),
        Response::Listing(files) => files.get(&name_index).copied() == content_id,
        Response::Names(names) => names.contains(&name_index) == content_id.is_some(),
        _ => true,
    }
}

/// Checks a directory without renames. Only the search for a linearization can follow those.
pub(super) fn check_directory<'a>(
    operations: &[&'a Operation],
    clock_skew: Duration,
) -> Vec<Violation<'a>> {
    if operations.iter().any(|operation| matches!(operation.request, Request::Rename { .. })) {
        return Vec::new();
    }
    let mut mutations_by_name = BTreeMap::<_, Vec<_>>::new();
    for (name_index, mutation) in operations.iter().copied().filter_map(parse_mutation) {
        mutations_by_name.entry(name_index).or_default().extend(mutation);
    }
    let mut violations = Vec::new();
    for observer in operations {
        let name_indexes = match observer.request {
            Request::Stat { name_index } | Request::Read { name_index, .. } => {
                name_index..=name_index
            }
            Request::List => 0..=usize::MAX,
            _ => continue,
        };
        for (&name_index, mutations) in mutations_by_name.range(name_indexes) {
            let permitted = list_permitted_contents(mutations, observer, clock_skew);
            if !permitted.iter().any(|&it| is_consistent(&observer.response, name_index, it)) {
                let cause = format!(
                    "the result is stale, refused or unwritten, expected one of {permitted:?}"
                );
                violations.push(Violation {
                    name_index: Some(name_index),
                    ..Violation::new(observer, cause)
                });
            }
        }
    }
    violations
}
