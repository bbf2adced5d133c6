//! CopyObject, and the steps that UploadPartCopy shares with it.

use std::ops::Range;

use heronfs_client::{Client, File, StoredContent};
use heronfs_proto::index::{Attributes, Entry, UnixTime};
use heronfs_proto::path::Name;
use hyper::HeaderMap;
use hyper::http::Extensions;
use percent_encoding::percent_decode_str;
use s3s::dto::{CopyObjectInput, CopyObjectOutput, CopyObjectResult, MetadataDirective};
use s3s::{S3Request, S3Response, S3Result, s3_error};

use crate::adapter::VerifiedRequest;
use crate::checksum::ContentHasher;
use crate::conditional_write::{ConditionalWrite, Precondition, build_options};
use crate::conditions::{ReadDecision, evaluate_read_conditions};
use crate::directories::{put_marker, store_marker};
use crate::error::convert_error;
use crate::object::{
    ObjectKey, bind_content_headers, build_attributes, check_version_id, convert_time,
    fetch_headers, get_etag,
};
use crate::read::open_object;
use crate::write_order::WriteOrder;

pub(crate) const COPY_SOURCE_HEADER: &str = "x-amz-copy-source";

/// Parses `[/]BUCKET/KEY[?versionId=ID]`. It is encoded like a query value, so `+` is a space.
pub(crate) fn parse_copy_source(headers: &HeaderMap) -> S3Result<ObjectKey> {
    let build_error = || {
        s3_error!(InvalidArgument, "{COPY_SOURCE_HEADER} is not a URL-encoded BUCKET/KEY in UTF-8")
    };
    let value = headers.get(COPY_SOURCE_HEADER).ok_or_else(build_error)?;
    let text = str::from_utf8(value.as_bytes()).map_err(|_| build_error())?.replace('+', " ");
    let (path, version_id) = text.split_once("?versionId=").unzip();
    check_version_id(version_id)?;
    let path =
        percent_decode_str(path.unwrap_or(&text)).decode_utf8().map_err(|_| build_error())?;
    let (bucket, key) =
        path.strip_prefix('/').unwrap_or(&path).split_once('/').ok_or_else(build_error)?;
    ObjectKey::parse(bucket, key)
}

/// Checks the `x-amz-copy-source-if-*` `headers` on the `entry` of `source`.
pub(crate) async fn check_source_conditions(
    client: &Client,
    source: &ObjectKey,
    entry: &Entry,
    headers: &HeaderMap,
) -> S3Result<()> {
    match evaluate_read_conditions(client, &source.path, entry, headers, "x-amz-copy-source-")
        .await?
    {
        ReadDecision::Proceed => Ok(()),
        _ => Err(s3_error!(PreconditionFailed, "a condition on the copy source does not hold")),
    }
}

/// Uploads `range` of `file` to `volume`, with its MD5 as the ETag. Once data flows, the response
/// to the request that has `extensions` may start.
pub(crate) async fn copy_content(
    client: &Client,
    file: &File,
    range: Range<u64>,
    volume: &Name,
    extensions: &Extensions,
) -> S3Result<StoredContent> {
    let request = VerifiedRequest::from_extensions(extensions)?;
    let mut upload = client.start_upload_with_length(volume, range.end - range.start);
    let mut hasher = ContentHasher::from_headers(&HeaderMap::new())?;
    let mut reader = file.read_range(range);
    while let Some(data) = reader.next().await.map_err(convert_error)? {
        request.keep_alive.enable();
        hasher.update(data.clone()).await?;
        upload.write(&data).await.map_err(convert_error)?;
    }
    let mut content = upload.finish().await.map_err(convert_error)?;
    content.etag = Some(hasher.finish().await?.format_etag());
    Ok(content)
}

fn is_metadata_replaced(input: &CopyObjectInput) -> S3Result<bool> {
    match input.metadata_directive.as_ref().map(MetadataDirective::as_str) {
        None | Some(MetadataDirective::COPY) => Ok(false),
        Some(MetadataDirective::REPLACE) => Ok(true),
        Some(other) => Err(s3_error!(
            InvalidArgument,
            "x-amz-metadata-directive is {other:?}, expected COPY or REPLACE"
        )),
    }
}

/// Checks the request on `entry`, the current version of `source`, and returns the attributes of
/// the copy.
async fn prepare_copy(
    client: &Client,
    request: &S3Request<CopyObjectInput>,
    source: &ObjectKey,
    entry: &Entry,
    key: &ObjectKey,
) -> S3Result<Attributes> {
    let headers = &request.headers;
    check_source_conditions(client, source, entry, headers).await?;
    if source.is_directory != key.is_directory {
        return Err(s3_error!(InvalidArgument, "only one of the two keys of the copy ends in '/'"));
    }
    let is_replaced = is_metadata_replaced(&request.input)?;
    // S3 refuses this too. A client that moves an object onto itself would delete it next.
    if source.path == key.path && !is_replaced && !headers.contains_key("x-amz-storage-class") {
        return Err(s3_error!(
            InvalidRequest,
            "a copy onto its source needs x-amz-metadata-directive: REPLACE"
        ));
    }
    let mut attributes = if is_replaced {
        build_attributes(headers)
    } else {
        build_attributes(&fetch_headers(client, source, entry).await?)
    };
    attributes.mode =
        Some(client.compute_copy_mode(entry, &key.path).await.map_err(convert_error)?);
    attributes.modified.get_or_insert_with(UnixTime::now);
    Ok(attributes)
}

/// Copies the file `source` to another bucket. Its bytes pass through here.
async fn transfer_object(
    write: &mut ConditionalWrite<'_>,
    request: &S3Request<CopyObjectInput>,
    source: &ObjectKey,
) -> S3Result<Entry> {
    let (client, key) = (write.client, write.key);
    let file = open_object(client, source, None).await?;
    let attributes = prepare_copy(client, request, source, file.entry(), key).await?;
    // A condition that already fails saves the transfer.
    write.evaluate_precondition().await?;
    let range = 0..file.entry().size;
    let content = copy_content(client, &file, range, &key.path.volume, &request.extensions).await?;
    write.commit_content(content, attributes).await
}

/// Copies a marker, or a file within its bucket, whose blobs the copy then shares.
async fn share_object(
    write: &mut ConditionalWrite<'_>,
    request: &S3Request<CopyObjectInput>,
    source: &ObjectKey,
) -> S3Result<Entry> {
    let (client, key) = (write.client, write.key);
    write.wait_for_earlier_writes().await?;
    loop {
        let entry = source.get_entry(client).await?;
        let mut attributes = prepare_copy(client, request, source, &entry, key).await?;
        // Without a condition, a copy onto its source would undo a concurrent write or removal.
        let condition = if source.path == key.path {
            write.require_entry(&entry)?
        } else if key.is_directory {
            return put_marker(write, &attributes).await;
        } else {
            write.resolve_condition().await?
        };
        let result = if key.is_directory {
            store_marker(client, &key.path, condition, Some(true), &attributes).await
        } else {
            bind_content_headers(&mut attributes, &entry);
            // A single blob does not show the parts of an object that was stored again.
            if entry.blobs.len() == 1 {
                entry.add_part_lengths(attributes.metadata.get_or_insert_default());
            }
            let options = build_options(condition, &attributes);
            client.copy(&source.path, Some(entry.version), &key.path, options).await
        };
        match result {
            Ok(entry) => return Ok(entry),
            Err(error) => write.handle_failure(error).await?,
        }
    }
}

pub(crate) async fn copy_object(
    client: &Client,
    order: &WriteOrder,
    request: S3Request<CopyObjectInput>,
) -> S3Result<S3Response<CopyObjectOutput>> {
    let (input, headers) = (&request.input, &request.headers);
    let (source, key) = (parse_copy_source(headers)?, ObjectKey::parse(&input.bucket, &input.key)?);
    let mut write =
        ConditionalWrite::new(client, order, &key, Precondition::from_headers(headers)?);
    let entry = if source.path.volume != key.path.volume && !source.is_directory {
        transfer_object(&mut write, &request, &source).await?
    } else {
        share_object(&mut write, &request, &source).await?
    };
    let result = CopyObjectResult {
        e_tag: Some(get_etag(&entry)),
        last_modified: Some(convert_time(entry.changed())),
        ..Default::default()
    };
    Ok(S3Response::new(CopyObjectOutput { copy_object_result: Some(result), ..Default::default() }))
}
