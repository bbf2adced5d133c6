//! GetObject and HeadObject.

use std::ops::Range;
use std::time::Duration;

use futures::{StreamExt, stream};
use heronfs_client::{Client, File, OpenOptions};
use heronfs_proto::index::Entry;
use hyper::header::{ACCEPT_RANGES, HeaderValue};
use hyper::{HeaderMap, Uri};
use s3s::dto::{
    self, GetObjectInput, GetObjectOutput, HeadObjectInput, HeadObjectOutput, StreamingBlob,
};
use s3s::{S3Request, S3Response, S3Result, s3_error};

use crate::adapter::parse_query;
use crate::conditions::check_read_conditions;
use crate::error::{convert_error, is_missing_object};
use crate::guard::get_header;
use crate::object::last_modified::fetch_modified_second;
use crate::object::{
    ObjectKey, STORED_HEADERS, add_distinct_mtime, build_headers, check_version_id, convert_time,
    fetch_headers, get_etag,
};

const HEAD_CONTENT_TIMEOUT: Duration = Duration::from_secs(3);

/// A `Range` that is invalid or has several ranges selects the whole object (RFC 9110, 14.2).
fn parse_range(headers: &HeaderMap) -> Option<dto::Range> {
    dto::Range::parse(get_header(headers, "range")?).ok()
}

/// The bytes of an object that a request selects.
struct Selection {
    range: Range<u64>,
    /// The `Content-Range` of a partial response.
    content_range: Option<String>,
    part_count: Option<i32>,
}

impl Selection {
    fn new(entry: &Entry, part_number: Option<i32>, headers: &HeaderMap) -> S3Result<Self> {
        // A date is too weak to prove that the client's earlier bytes are of this version.
        let is_same_version = get_header(headers, "if-range")
            .is_none_or(|text| text.trim_matches('"') == get_etag(entry).value());
        let range = match (parse_range(headers).filter(|_| is_same_version), part_number) {
            (Some(_), Some(_)) => {
                return Err(s3_error!(InvalidRequest, "Range and partNumber cannot be combined"));
            }
            (Some(range), None) => Some(range.check(entry.size)?).filter(|range| !range.is_empty()),
            (None, Some(part_number)) => Some(find_part_range(entry, part_number)?),
            (None, None) => None,
        };
        Ok(Self {
            content_range: range
                .as_ref()
                .filter(|range| !range.is_empty())
                .map(|range| format!("bytes {}-{}/{}", range.start, range.end - 1, entry.size)),
            range: range.unwrap_or(0..entry.size),
            part_count: part_number.map(|_| list_parts(entry).len() as i32),
        })
    }

    fn get_length(&self) -> Option<i64> {
        (self.range.end - self.range.start).try_into().ok()
    }
}

fn list_parts(entry: &Entry) -> Vec<Range<u64>> {
    let add_range = |end: &mut u64, length| Some(std::mem::replace(end, *end + length)..*end);
    entry.list_part_lengths().into_iter().scan(0, add_range).collect()
}

fn find_part_range(entry: &Entry, part_number: i32) -> S3Result<Range<u64>> {
    let part = list_parts(entry).into_iter().zip(1..).find(|&(_, number)| number == part_number);
    part.map(|(range, _)| range)
        .ok_or_else(|| s3_error!(InvalidRange, "the object has no part {part_number}"))
}

/// Returns the headers that the `response-*` parameters of `uri` set.
fn parse_header_overrides(uri: &Uri) -> S3Result<HeaderMap> {
    let mut headers = HeaderMap::new();
    for (parameter, value) in parse_query(uri) {
        let Some(name) = parameter.strip_prefix("response-") else { continue };
        match (STORED_HEADERS.into_iter().find(|stored| *stored == name), value.parse()) {
            (Some(name), Ok(value)) => headers.insert(name, value),
            _ => return Err(s3_error!(InvalidArgument, "the parameter {parameter:?} is invalid")),
        };
    }
    Ok(headers)
}

/// Pins the current version of the file `key`. `range` selects the chunk hashes that come with it.
pub(crate) async fn open_object(
    client: &Client,
    key: &ObjectKey,
    range: Option<dto::Range>,
) -> S3Result<File> {
    let range = match range {
        Some(dto::Range::Int { first, last }) => {
            first..last.map_or(u64::MAX, |last| last.saturating_add(1))
        }
        Some(dto::Range::Suffix { .. }) | None => 0..u64::MAX,
    };
    let options = OpenOptions { version: None, range };
    let opening = client.open(&key.path, options.clone());
    client.prefetch_during(&key.path, options, opening).await.map_err(|error| {
        if is_missing_object(&error) { key.build_missing_error() } else { convert_error(error) }
    })
}

/// Reads the first block before it returns, so that an unavailable file gets an error status. A
/// later failure closes the connection short of `Content-Length`.
async fn stream_range(file: &File, range: Range<u64>) -> S3Result<StreamingBlob> {
    let mut reader = file.read_range(range);
    let first = reader.next().await.map_err(convert_error)?;
    let rest = stream::try_unfold(reader, async |mut reader| {
        let result = reader.next().await.map_err(convert_error);
        result.map(|data| data.map(|data| (data, reader)))
    });
    let blocks = stream::iter(first.map(Ok)).chain(rest);
    Ok(StreamingBlob::wrap(sync_wrapper::SyncStream::new(blocks)))
}

pub(crate) async fn get_object(
    client: &Client,
    request: S3Request<GetObjectInput>,
) -> S3Result<S3Response<GetObjectOutput>> {
    let input = request.input;
    check_version_id(input.version_id.as_deref())?;
    let key = ObjectKey::parse(&input.bucket, &input.key)?;
    let file = if key.is_directory {
        None
    } else {
        Some(open_object(client, &key, parse_range(&request.headers)).await?)
    };
    let entry = match &file {
        Some(file) => file.entry(),
        None => &key.get_entry(client).await?,
    };
    check_read_conditions(client, &key.path, entry, &request.headers).await?;
    let selection = Selection::new(entry, input.part_number, &request.headers)?;
    let start_body = async {
        match &file {
            Some(file) => stream_range(file, selection.range.clone()).await.map(Some),
            None => Ok(None),
        }
    };
    let (body, last_modified) =
        tokio::try_join!(start_body, fetch_modified_second(client, &key.path, entry))?;

    // For GetObject, `s3s` adds the overrides itself.
    let mut headers = fetch_headers(client, &key, entry).await?;
    add_distinct_mtime(&mut headers, entry, last_modified);
    headers.insert(ACCEPT_RANGES, HeaderValue::from_static("bytes"));
    for name in parse_header_overrides(&request.uri)?.keys() {
        headers.remove(name);
    }
    let output = GetObjectOutput {
        body,
        content_length: selection.get_length(),
        content_range: selection.content_range,
        parts_count: selection.part_count,
        e_tag: Some(get_etag(entry)),
        last_modified: Some(convert_time(last_modified)),
        ..Default::default()
    };
    Ok(S3Response::with_headers(output, headers))
}

pub(crate) async fn head_object(
    client: &Client,
    request: S3Request<HeadObjectInput>,
) -> S3Result<S3Response<HeadObjectOutput>> {
    let input = request.input;
    check_version_id(input.version_id.as_deref())?;
    let key = ObjectKey::parse(&input.bucket, &input.key)?;
    let entry = key.get_entry(client).await?;
    check_read_conditions(client, &key.path, &entry, &request.headers).await?;
    let selection = Selection::new(&entry, input.part_number, &request.headers)?;
    let last_modified = fetch_modified_second(client, &key.path, &entry).await?;
    let output = HeadObjectOutput {
        content_length: selection.get_length(),
        content_range: selection.content_range,
        parts_count: selection.part_count,
        e_tag: Some(get_etag(&entry)),
        last_modified: Some(convert_time(last_modified)),
        ..Default::default()
    };
    // Without a body, the headers that only an unavailable content could confirm can be omitted.
    let reader = client.with_timeout(client.timeout().min(HEAD_CONTENT_TIMEOUT));
    let headers = fetch_headers(&reader, &key, &entry).await;
    let mut headers = headers.unwrap_or_else(|_| build_headers(&entry, false));
    add_distinct_mtime(&mut headers, &entry, last_modified);
    headers.insert(ACCEPT_RANGES, HeaderValue::from_static("bytes"));
    headers.extend(parse_header_overrides(&request.uri)?);
    Ok(S3Response::with_headers(output, headers))
}
