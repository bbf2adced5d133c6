//! Conditional reads, as RFC 9110 section 13 orders them.

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt};
use heronfs_client::Client;
use heronfs_proto::index::{Entry, MAX_PAGE_LENGTH, UnixTime};
use heronfs_proto::path::{RemotePath, VolumePath};
use hyper::HeaderMap;
use hyper::header::ETAG;
use s3s::dto::{ETag, ETagCondition};
use s3s::{S3Result, s3_error};

use crate::error::{convert_error, is_missing_object};
use crate::guard::get_header;
use crate::object::{get_etag, truncate_to_second};

/// The value of `If-Match` or `If-None-Match`.
pub(crate) struct ETagList(pub Vec<ETagCondition>);

impl ETagList {
    /// Returns `None` if `headers` has no `name`, or it is empty. No object has an ETag that is
    /// malformed or contains a comma, so such items are dropped.
    pub fn from_header(headers: &HeaderMap, name: &str) -> Option<Self> {
        let values = headers.get_all(name);
        let items = values.iter().flat_map(|value| value.as_bytes().split(|byte| *byte == b','));
        let etags = items.flat_map(|item| ETagCondition::parse_http_header(item.trim_ascii()));
        values.iter().any(|value| !value.is_empty()).then(|| Self(etags.collect()))
    }

    pub fn matches_entry(&self, entry: &Entry, compare: fn(&ETag, &ETag) -> bool) -> bool {
        let actual = get_etag(entry);
        self.0.iter().any(|item| item.as_etag().is_none_or(|etag| compare(etag, &actual)))
    }
}

/// Whether a key has had other content since a date.
#[derive(PartialEq)]
enum DateComparison {
    Modified,
    Unmodified,
    /// The index shows neither. `If-Modified-Since` then sends the object. `If-Unmodified-Since`
    /// holds, or it would refuse the `LastModified` of every file that `put` has stored.
    Unknown,
}

/// `LastModified` is the file's modification time, which a restore, a rename or `put` can move
/// backward or leave equal. So the time at which `path` got the version `entry` counts too.
async fn compare_date(
    client: &Client,
    path: &RemotePath,
    entry: &Entry,
    date: UnixTime,
) -> heronfs_client::Result<DateComparison> {
    let is_later = |time| truncate_to_second(time) > date;
    let has_date = |entry: &Entry| truncate_to_second(entry.modified) == date;
    if is_later(entry.modified) {
        return Ok(DateComparison::Modified);
    }
    let parents = std::iter::successors(path.path.parent(), VolumePath::parent);
    let parents = Vec::from_iter(parents.map(|parent| path.with_path(parent)));
    let directories = match try_join_all(parents.iter().map(|parent| client.stat(parent))).await {
        Err(error) if is_missing_object(&error) => return Ok(DateComparison::Modified),
        result => result?,
    };
    let versions: Vec<_> =
        client.list_versions(path, false).take(MAX_PAGE_LENGTH).try_collect().await?;

    // A rename changes a directory and its new parent, but so do new entries in both.
    let changed_links = directories.iter().zip(directories.iter().skip(1));
    let changed_links = Vec::from_iter(
        changed_links.filter(|(child, parent)| is_later(child.changed().min(parent.changed()))),
    );
    let is_directory_renamed = changed_links.iter().any(|(child, parent)| {
        child.changed() == parent.modified && child.changed() != child.modified
    });
    let has_whole_history = entry.changed() == entry.created
        && versions.iter().any(|it| it.entry.version.0 == entry.node_id().0);
    let is_date_shared =
        versions.iter().any(|it| has_date(&it.entry) && get_etag(&it.entry) != get_etag(entry));
    let may_have_changed = is_later(entry.changed()) || !changed_links.is_empty();
    let is_modified = is_date_shared
        || is_directory_renamed
        || is_later(entry.changed()) && !has_whole_history
        || may_have_changed && !has_date(entry);
    Ok(if is_modified {
        DateComparison::Modified
    } else if may_have_changed || versions.len() == MAX_PAGE_LENGTH {
        DateComparison::Unknown
    } else {
        DateComparison::Unmodified
    })
}

/// The result of the conditions on the object that a request reads.
#[derive(PartialEq)]
pub(crate) enum ReadDecision {
    Proceed,
    NotModified,
    PreconditionFailed,
}

/// Evaluates the conditional `headers` whose names start with `prefix` on the `entry` at `path`.
pub(crate) async fn evaluate_read_conditions(
    client: &Client,
    path: &RemotePath,
    entry: &Entry,
    headers: &HeaderMap,
    prefix: &str,
) -> S3Result<ReadDecision> {
    let get_etags = |name: &str| ETagList::from_header(headers, &format!("{prefix}{name}"));
    // A header that is not a date is ignored.
    let compare_header = |name: &'static str| async move {
        let text = get_header(headers, &format!("{prefix}{name}")).unwrap_or_default();
        let Ok(date) = httpdate::parse_http_date(text) else { return Ok(None) };
        compare_date(client, path, entry, date.into()).await.map(Some).map_err(convert_error)
    };
    let is_precondition_met = match get_etags("if-match") {
        Some(etags) => etags.matches_entry(entry, ETag::strong_cmp),
        None => compare_header("if-unmodified-since").await? != Some(DateComparison::Modified),
    };
    if !is_precondition_met {
        return Ok(ReadDecision::PreconditionFailed);
    }
    let is_unmodified = match get_etags("if-none-match") {
        Some(etags) => etags.matches_entry(entry, ETag::weak_cmp),
        None => compare_header("if-modified-since").await? == Some(DateComparison::Unmodified),
    };
    Ok(if is_unmodified { ReadDecision::NotModified } else { ReadDecision::Proceed })
}

/// Checks the conditional `headers` of GetObject or HeadObject.
pub(crate) async fn check_read_conditions(
    client: &Client,
    path: &RemotePath,
    entry: &Entry,
    headers: &HeaderMap,
) -> S3Result<()> {
    match evaluate_read_conditions(client, path, entry, headers, "").await? {
        ReadDecision::Proceed => Ok(()),
        ReadDecision::PreconditionFailed => {
            Err(s3_error!(PreconditionFailed, "If-Match or If-Unmodified-Since does not hold"))
        }
        ReadDecision::NotModified => {
            let mut error = s3_error!(NotModified);
            error.set_headers(HeaderMap::from_iter(
                get_etag(entry).to_http_header().map(|value| (ETAG, value)),
            ));
            Err(error)
        }
    }
}
