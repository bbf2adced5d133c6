//! Conditional reads, as RFC 9110 section 13 orders them.

use futures::TryStreamExt;
use futures::future::ready;
use heronfs_client::Client;
use heronfs_proto::index::{Entry, ListedVersion, UnixTime};
use heronfs_proto::path::RemotePath;
use hyper::HeaderMap;
use hyper::header::ETAG;
use s3s::dto::{ETag, ETagCondition};
use s3s::{S3Result, s3_error};

use crate::error::{convert_error, is_missing_object};
use crate::guard::get_header;
use crate::object::get_etag;
use crate::object::last_modified::{compute_last_modified, stat_parents};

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

/// Returns whether the key of `path`, whose current version is `entry`, may have had other content
/// at or after `date`.
async fn is_modified_since(
    client: &Client,
    path: &RemotePath,
    entry: &Entry,
    date: UnixTime,
) -> heronfs_client::Result<bool> {
    let Some(directories) = stat_parents(client, path).await? else { return Ok(true) };
    // Before feature level 2, only this shows a rename: it is the last change of both directories.
    let is_renamed = |(child, parent): (&Entry, &Entry)| {
        child.changed() == parent.modified
            && child.changed() != child.modified
            && child.changed().truncate_to_second() > date
    };
    // A rename changes the parent too, so a later change was one of attributes.
    let rename_bound =
        directories.first().map_or(entry.changed(), Entry::changed).max(entry.created);
    let content_time =
        if entry.is_file() { entry.content_changed().min(rename_bound) } else { entry.changed() };
    let second = compute_last_modified(content_time, &directories).truncate_to_second();
    if second > date || directories.iter().zip(directories.iter().skip(1)).any(is_renamed) {
        return Ok(true);
    }
    if second < date {
        return Ok(false);
    }
    // A date has no fraction, so an earlier content can have had this one too.
    // Before feature level 2, only a retained version shows that.
    let has_date = |ListedVersion { entry: other, retired, shared_second, .. }: ListedVersion| {
        let is_other_content = get_etag(&other) != get_etag(entry);
        shared_second == Some(date)
            || is_other_content
                && (retired.is_none() || other.content_changed().truncate_to_second() == date)
    };
    let versions = client.list_versions(path, false);
    let has_other_content = versions.try_any(|it| ready(has_date(it))).await;
    has_other_content.or_else(|error| if is_missing_object(&error) { Ok(true) } else { Err(error) })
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
        is_modified_since(client, path, entry, date.into()).await.map(Some).map_err(convert_error)
    };
    let is_precondition_met = match get_etags("if-match") {
        Some(etags) => etags.matches_entry(entry, ETag::strong_cmp),
        None => compare_header("if-unmodified-since").await? != Some(true),
    };
    if !is_precondition_met {
        return Ok(ReadDecision::PreconditionFailed);
    }
    let is_unmodified = match get_etags("if-none-match") {
        Some(etags) => etags.matches_entry(entry, ETag::weak_cmp),
        None => compare_header("if-modified-since").await? == Some(false),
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
