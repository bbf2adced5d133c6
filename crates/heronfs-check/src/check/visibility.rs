//! When each content of one directory may be seen: never after a refusal, never again after it
//! was replaced or deleted, and through an open descriptor for at most 10 s more.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Violation;
use super::availability::is_deletion_of_snapshot;
use crate::history::{ContentId, MAX_STALENESS, Operation, Request, Response};

/// Returns the contents that `operation` proves to have been visible.
fn list_observed_contents(operation: &Operation) -> Vec<ContentId> {
    match (&operation.request, &operation.response) {
        (Request::Snapshot { .. }, _) => Vec::new(),
        (Request::Put { content_id, .. }, Response::Acknowledged) => vec![*content_id],
        (_, Response::Found(candidates)) if candidates.len() == 1 => candidates.clone(),
        (_, Response::Listing(files)) => files.values().copied().collect(),
        _ => Vec::new(),
    }
}

/// Returns the end of the first listing that lacks `content_id` and began after `visible_at`.
fn find_removal(
    operations: &[&Operation],
    content_id: ContentId,
    visible_at: Duration,
) -> Option<Duration> {
    let lacks_content = |operation: &&&Operation| match &operation.response {
        Response::Listing(files) if operation.request == Request::List => {
            files.values().all(|id| *id != content_id)
        }
        _ => false,
    };
    let listings = operations.iter().filter(lacks_content);
    listings.filter(|listing| listing.start > visible_at).map(|listing| listing.end).min()
}

/// Returns whether some mutation can have removed the version of which `read` got `ESTALE`.
fn may_be_stale(operations: &[&Operation], read: &Operation) -> bool {
    let opened_after = match read.request {
        Request::ReadHandle { content_id, .. } => {
            let put = operations.iter().find(|put| get_written_content(put) == Some(content_id));
            put.map_or(Duration::ZERO, |put| put.start)
        }
        _ => read.start,
    };
    operations.iter().any(|other| {
        let may_apply_after_open = match other.response {
            Response::Acknowledged | Response::DeletedOrAbsent => other.end >= opened_after,
            Response::Unknown(_) => true,
            _ => false,
        };
        let is_own_write = matches!(read.request, Request::ReadHandle { content_id, .. }
            if get_written_content(other) == Some(content_id));
        let affects_read = match (read.request, other.request) {
            (Request::Snapshot { .. }, _) => is_deletion_of_snapshot(other, read),
            (_, Request::Snapshot { .. } | Request::SetProtection { .. }) => false,
            (_, request) => request.is_mutation(),
        };
        affects_read && other.start <= read.end && may_apply_after_open && !is_own_write
    })
}

fn get_written_content(operation: &Operation) -> Option<ContentId> {
    match operation.request {
        Request::Put { content_id, .. } => Some(content_id),
        _ => None,
    }
}

pub(super) fn check_directory<'a>(operations: &[&'a Operation]) -> Vec<Violation<'a>> {
    let mut observers: BTreeMap<ContentId, Vec<&Operation>> = BTreeMap::new();
    for operation in operations {
        for content_id in list_observed_contents(operation) {
            observers.entry(content_id).or_default().push(operation);
        }
    }
    let mut violations = Vec::new();
    for operation in operations {
        let is_refused = matches!(
            operation.response,
            Response::Unavailable(_) | Response::ConditionFailed | Response::Denied
        );
        if is_refused
            && get_written_content(operation).is_some_and(|id| observers.contains_key(&id))
        {
            violations.push(Violation::new(operation, "a refused write became visible"));
        }
        if operation.response == Response::Stale && !may_be_stale(operations, operation) {
            violations.push(Violation::new(operation, "ESTALE for a current version"));
        }
    }
    for (content_id, observers) in &observers {
        let visible_at = observers.iter().map(|observer| observer.end).min().unwrap_or_default();
        let Some(removed_at) = find_removal(operations, *content_id, visible_at) else { continue };
        for observer in observers {
            let (bound, description) = match observer.request {
                Request::ReadHandle { .. } => (MAX_STALENESS, "a read is over 10 s stale"),
                _ => (observer.max_staleness, "a replaced or deleted version reappeared"),
            };
            if observer.start > removed_at + bound {
                violations.push(Violation::new(
                    observer,
                    format!("{description}, removed by {removed_at:?}"),
                ));
            }
        }
    }
    violations
}
