//! Conditional requests, as RFC 9110 section 13 orders them.

use heronfs_client::Client;
use heronfs_proto::index::{Condition, Entry};
use hyper::HeaderMap;
use hyper::header::ETAG;
use s3s::dto::{ETagCondition, Timestamp};
use s3s::{S3Result, s3_error};

use crate::object::{ObjectKey, get_etag, get_modified_second};

fn matches_etag(condition: &ETagCondition, entry: &Entry) -> bool {
    condition.as_etag().is_none_or(|etag| etag.value() == get_etag(entry).value())
}

/// The conditions on the object that a request reads.
pub(crate) struct ReadConditions {
    pub if_match: Option<ETagCondition>,
    pub if_none_match: Option<ETagCondition>,
    pub if_modified_since: Option<Timestamp>,
    pub if_unmodified_since: Option<Timestamp>,
}

impl ReadConditions {
    fn is_precondition_met(&self, entry: &Entry) -> bool {
        match (&self.if_match, &self.if_unmodified_since) {
            (Some(condition), _) => matches_etag(condition, entry),
            (None, time) => time.as_ref().is_none_or(|time| get_modified_second(entry) <= *time),
        }
    }

    fn is_modified(&self, entry: &Entry) -> bool {
        match (&self.if_none_match, &self.if_modified_since) {
            (Some(condition), _) => !matches_etag(condition, entry),
            (None, time) => time.as_ref().is_none_or(|time| get_modified_second(entry) > *time),
        }
    }

    pub fn check_read(&self, entry: &Entry) -> S3Result<()> {
        if !self.is_precondition_met(entry) {
            return Err(s3_error!(
                PreconditionFailed,
                "If-Match or If-Unmodified-Since does not hold"
            ));
        }
        if !self.is_modified(entry) {
            let mut error = s3_error!(NotModified);
            error.set_headers(HeaderMap::from_iter(
                get_etag(entry).to_http_header().map(|value| (ETAG, value)),
            ));
            return Err(error);
        }
        Ok(())
    }

    pub fn check_copy_source(&self, entry: &Entry) -> S3Result<()> {
        if !self.is_precondition_met(entry) || !self.is_modified(entry) {
            return Err(s3_error!(
                PreconditionFailed,
                "a condition on the copy source does not hold"
            ));
        }
        Ok(())
    }
}

/// Converts the conditions of a write to one that the index checks atomically with the commit.
pub(crate) async fn resolve_write_condition(
    client: &Client,
    key: &ObjectKey,
    if_match: Option<&ETagCondition>,
    if_none_match: Option<&ETagCondition>,
) -> S3Result<Condition> {
    match (if_match, if_none_match) {
        (None, None) => Ok(Condition::Always),
        (None, Some(ETagCondition::Any)) => Ok(Condition::Absent),
        (Some(condition), None) => {
            let entry = key.get_entry(client).await?;
            if !matches_etag(condition, &entry) {
                return Err(s3_error!(
                    PreconditionFailed,
                    "If-Match does not match the object's ETag"
                ));
            }
            Ok(Condition::Version(entry.version))
        }
        (_, Some(_)) => Err(s3_error!(
            NotImplemented,
            "a write supports If-None-Match only as '*' and without If-Match"
        )),
    }
}
