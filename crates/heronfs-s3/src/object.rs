//! The mapping between objects and entries: keys, ETags and headers.

mod content_encoding;
pub(crate) mod last_modified;
mod stored_hashes;

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use heronfs_client::Client;
use heronfs_proto::codec::Encoded;
use heronfs_proto::hash_tree::hash_content;
use heronfs_proto::index::{Attributes, Entry, UnixTime};
use heronfs_proto::path::{Name, PathError, RemotePath, VolumePath};
use hyper::HeaderMap;
use hyper::header::{CONTENT_ENCODING, CONTENT_TYPE, HeaderName, HeaderValue, USER_AGENT};
use s3s::dto::{ETag, Owner, Timestamp};
use s3s::{S3Result, s3_error};

use crate::error::{convert_error, is_missing_object};
use crate::object::content_encoding::has_encoding;
use crate::object::stored_hashes::{HASH_HEADERS, matches_stored_hash};

const USER_METADATA_PREFIX: &str = "x-amz-meta-";
/// rclone's modification time: seconds since 1970, with a fraction.
const MTIME_HEADER: &str = "x-amz-meta-mtime";
pub(crate) const STORED_HEADERS: [&str; 6] = [
    "cache-control",
    "content-disposition",
    "content-encoding",
    "content-language",
    "content-type",
    "expires",
];
/// The metadata key that names the content for which a copy has stored its content headers.
const CONTENT_ID_KEY: &str = "s3-content-id";
const NANOSECONDS_PER_SECOND: i64 = 1_000_000_000;

pub(crate) fn parse_bucket(bucket: &str) -> S3Result<Name> {
    bucket.parse().map_err(|error| {
        s3_error!(InvalidBucketName, "the bucket {bucket:?} cannot be a volume: {error}")
    })
}

/// Parses the part of a key before its trailing `/`, if any.
pub(crate) fn parse_key_path(text: &str) -> Result<VolumePath, PathError> {
    if text.is_empty() { Err(PathError::EmptyName) } else { text.parse() }
}

/// A bucket and a key.
pub(crate) struct ObjectKey {
    pub path: RemotePath,
    /// Whether the key ends in `/`, and so denotes a directory marker.
    pub is_directory: bool,
}

impl ObjectKey {
    pub fn parse(bucket: &str, key: &str) -> S3Result<Self> {
        let path = parse_key_path(key.strip_suffix('/').unwrap_or(key)).map_err(|error| {
            s3_error!(InvalidArgument, "the key {key:?} cannot be a path: {error}")
        })?;
        Ok(Self {
            path: RemotePath { volume: parse_bucket(bucket)?, path },
            is_directory: key.ends_with('/'),
        })
    }

    /// Parses the key of an operation that cannot create a directory marker.
    pub fn parse_file(bucket: &str, key: &str) -> S3Result<Self> {
        let object_key = Self::parse(bucket, key)?;
        if object_key.is_directory {
            return Err(s3_error!(
                InvalidArgument,
                "the key {key:?} ends in '/', so it is a directory and cannot have content"
            ));
        }
        Ok(object_key)
    }

    /// Returns whether `entry`, which is at the path, is the object of this key.
    pub fn is_object(&self, entry: &Entry) -> bool {
        is_object(entry) && entry.is_directory() == self.is_directory
    }

    pub async fn find_entry(&self, client: &Client) -> S3Result<Option<Entry>> {
        match client.stat(&self.path).await {
            Ok(entry) => Ok(self.is_object(&entry).then_some(entry)),
            Err(error) if is_missing_object(&error) => Ok(None),
            Err(error) => Err(convert_error(error)),
        }
    }

    pub async fn get_entry(&self, client: &Client) -> S3Result<Entry> {
        self.find_entry(client).await?.ok_or_else(|| self.build_missing_error())
    }

    pub fn build_missing_error(&self) -> s3s::S3Error {
        s3_error!(NoSuchKey, "{:?} is not an object", self.path.to_string())
    }
}

/// Refuses a version ID other than that of an unversioned bucket.
pub(crate) fn check_version_id(version_id: Option<&str>) -> S3Result<()> {
    match version_id {
        None | Some("null") => Ok(()),
        Some(_) => Err(s3_error!(NotImplemented, "version IDs are not supported")),
    }
}

/// A directory is an object only if an S3 client created it, which gives it a content type.
pub(crate) fn is_object(entry: &Entry) -> bool {
    entry.is_file()
        || entry.is_directory()
            && !entry.is_implicit()
            && entry.metadata.contains_key(CONTENT_TYPE.as_str())
}

/// A file that was not written through S3 has no MD5. Its ETag has the form of a multipart
/// upload's, which tells clients not to compare it with one.
pub(crate) fn get_etag(entry: &Entry) -> ETag {
    const EMPTY_MD5: &str = "d41d8cd98f00b204e9800998ecf8427e";
    ETag::Strong(match (&entry.etag, entry.blake3) {
        (Some(etag), _) => etag.clone(),
        _ if entry.size == 0 => EMPTY_MD5.to_owned(),
        (None, Some(hash)) => format!("{}-1", &hash.to_string()[..32]),
        (None, None) => format!("{:032x}-1", entry.version.0),
    })
}

pub(crate) fn convert_time(time: UnixTime) -> Timestamp {
    SystemTime::from(time).into()
}

/// Access is granted by volume, so every bucket and object reports the same owner.
pub(crate) fn build_owner() -> Owner {
    Owner { id: Some("heronfs".to_owned()), display_name: Some("heronfs".to_owned()) }
}

fn parse_mtime(text: &str) -> Option<UnixTime> {
    let (seconds, fraction) = text.split_once('.').unwrap_or((text, ""));
    format!("{seconds}{fraction:0<9.9}").parse().ok().filter(|_| !seconds.is_empty()).map(UnixTime)
}

/// The leading zero marks the time as this endpoint's, and changes no number.
fn format_mtime(time: UnixTime) -> String {
    let (sign, magnitude) = (if time.0 < 0 { "-" } else { "" }, time.0.unsigned_abs());
    let unit = NANOSECONDS_PER_SECOND.unsigned_abs();
    format!("{sign}0{}.{:09}", magnitude / unit, magnitude % unit)
}

fn is_formatted_mtime(text: &str) -> bool {
    parse_mtime(text).is_some_and(|time| format_mtime(time) == text)
}

fn is_stored_header(name: &str) -> bool {
    name.starts_with(USER_METADATA_PREFIX) || STORED_HEADERS.contains(&name)
}

/// Returns whether the header `name` holds for one content only.
fn is_content_header(name: &str) -> bool {
    name == CONTENT_ENCODING || HASH_HEADERS.contains(&name)
}

/// Returns the attributes that the `headers` of a write give. The metadata keys are header names.
pub(crate) fn build_attributes(headers: &HeaderMap) -> Attributes {
    let mut metadata = BTreeMap::new();
    for name in headers.keys().filter(|name| is_stored_header(name.as_str())) {
        let values = Vec::from_iter(headers.get_all(name).iter().map(HeaderValue::as_bytes));
        let mut value = String::from_utf8_lossy(&values.join(&b',')).into_owned();
        if name == "content-encoding" {
            let encodings = value.split(',').filter(|encoding| encoding.trim() != "aws-chunked");
            value = encodings.collect::<Vec<_>>().join(",").trim().to_owned();
            if value.is_empty() {
                continue;
            }
        }
        metadata.insert(name.to_string(), value);
    }
    let modified = metadata.get(MTIME_HEADER).and_then(|text| parse_mtime(text));
    Attributes { mode: None, modified, metadata: Some(metadata) }
}

/// Like [`build_attributes`], for new content. A client that passes on the metadata of a read would
/// give that the old modification time. rclone does so only for the parts of a copy.
pub(crate) fn build_upload_attributes(headers: &HeaderMap) -> Attributes {
    let mut attributes = build_attributes(headers);
    let is_rclone = headers.get(USER_AGENT).is_some_and(|it| it.as_bytes().starts_with(b"rclone/"));
    if let Some(metadata) = &mut attributes.metadata
        && metadata.get(MTIME_HEADER).is_some_and(|text| is_formatted_mtime(text))
        && !is_rclone
    {
        metadata.remove(MTIME_HEADER);
        attributes.modified = None;
    }
    attributes
}

/// Returns a value that a copy of the file `entry` keeps, and that every change of content changes.
fn compute_content_id(entry: &Entry) -> String {
    entry
        .blake3
        .unwrap_or_else(|| {
            hash_content(&Encoded::from_value(&(entry.list_original_blobs(), &entry.kind)).bytes)
        })
        .to_string()
}

/// Makes the content headers in `attributes` valid for a copy of the file `source`.
pub(crate) fn bind_content_headers(attributes: &mut Attributes, source: &Entry) {
    let metadata = attributes.metadata.get_or_insert_default();
    if source.etag.is_none() && metadata.keys().any(|name| is_content_header(name)) {
        metadata.insert(CONTENT_ID_KEY.to_owned(), compute_content_id(source));
    }
}

/// A write through the mount or an append keeps the metadata of a file, and removes its ETag.
async fn has_valid_content_headers(client: &Client, key: &ObjectKey, entry: &Entry) -> bool {
    !entry.is_file()
        || entry.etag.is_some()
        || entry.metadata.get(CONTENT_ID_KEY).is_some_and(|id| *id == compute_content_id(entry))
        || matches_stored_hash(client, &key.path, entry).await
}

/// Returns the stored headers of `entry`, the object of `key`, that still hold. If its history does
/// not show that for `Content-Encoding`, its content can.
pub(crate) async fn fetch_headers(
    client: &Client,
    key: &ObjectKey,
    entry: &Entry,
) -> S3Result<HeaderMap> {
    let has_content_headers = has_valid_content_headers(client, key, entry).await;
    let mut headers = build_headers(entry, has_content_headers);
    let encoding = entry.metadata.get(CONTENT_ENCODING.as_str());
    let Some(encoding) = encoding.filter(|_| !has_content_headers) else {
        return Ok(headers);
    };
    if has_encoding(client, &key.path, entry, encoding).await.map_err(convert_error)? {
        headers.extend(encoding.parse().map(|value| (CONTENT_ENCODING, value)));
    }
    Ok(headers)
}

fn insert_mtime_header(headers: &mut HeaderMap, entry: &Entry) {
    let value = HeaderValue::try_from(format_mtime(entry.modified));
    headers.extend(value.map(|value| (HeaderName::from_static(MTIME_HEADER), value)));
}

/// Adds the modification time of `entry` unless `last_modified` stands for it. A restore, a `cp` and the
/// rename of a parent advance only the latter. That of a CopyObject is taken just before its commit.
pub(crate) fn add_distinct_mtime(headers: &mut HeaderMap, entry: &Entry, last_modified: UnixTime) {
    let difference = entry.modified.truncate_to_second().0.abs_diff(last_modified.0);
    if entry.is_file()
        && Duration::from_nanos(difference) > Duration::from_secs(1)
        && !headers.contains_key(MTIME_HEADER)
    {
        insert_mtime_header(headers, entry);
    }
}

pub(crate) fn build_headers(entry: &Entry, has_content_headers: bool) -> HeaderMap {
    let mut headers = HeaderMap::new();
    headers.insert(CONTENT_TYPE, HeaderValue::from_static("application/octet-stream"));
    // `LastModified` is the modification time only of an unchanged upload, so rclone needs this.
    if entry.is_file() && (entry.etag.is_none() || entry.changed() != entry.created) {
        insert_mtime_header(&mut headers, entry);
    }
    for (name, value) in entry.metadata.iter().filter(|(name, _)| is_stored_header(name)) {
        if is_content_header(name) && !has_content_headers {
            continue;
        }
        // Another front end may have changed the modification time since the upload.
        let is_outdated =
            name == MTIME_HEADER && parse_mtime(value).is_some_and(|time| time != entry.modified);
        let value = if is_outdated { &format_mtime(entry.modified) } else { value };
        if let (Ok(name), Ok(value)) =
            (name.parse::<HeaderName>(), HeaderValue::from_bytes(value.as_bytes()))
        {
            headers.insert(name, value);
        }
    }
    headers
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn mtime_header_is_parsed_exactly() {
        assert_eq!(parse_mtime("1700000000.5"), Some(UnixTime(1_700_000_000_500_000_000)));
        assert_eq!(parse_mtime("1.1234567899"), Some(UnixTime(1_123_456_789)));
        for text in ["", "noon", "2020-01-01", "99999999999999"] {
            assert_eq!(parse_mtime(text), None, "{text:?}");
        }
        for time in [0, -1, 1_700_000_000_000_000_001].map(UnixTime) {
            assert_eq!(parse_mtime(&format_mtime(time)), Some(time));
        }
    }

    #[test]
    fn key_that_is_not_a_path_is_refused() {
        for key in ["/", "/a", "a//b", "a//", "a/../b", "."] {
            assert!(ObjectKey::parse("data", key).is_err(), "{key:?}");
        }
        assert!(ObjectKey::parse("data", "a/b/").unwrap().is_directory);
    }
}
