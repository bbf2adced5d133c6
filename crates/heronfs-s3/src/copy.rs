//! CopyObject, and the steps that UploadPartCopy shares with it.

use std::ops::Range;

use heronfs_client::{Client, File, StoredContent, WriteOptions};
use heronfs_proto::index::{Attributes, Entry, UnixTime};
use heronfs_proto::path::Name;
use hyper::HeaderMap;
use hyper::http::Extensions;
use percent_encoding::percent_decode_str;
use s3s::dto::{CopyObjectInput, CopyObjectOutput, CopyObjectResult, MetadataDirective};
use s3s::{S3Request, S3Response, S3Result, s3_error};

use crate::adapter::VerifiedRequest;
use crate::checksum::ContentHasher;
use crate::conditions::{ReadDecision, evaluate_read_conditions, resolve_write_condition};
use crate::error::convert_error;
use crate::object::{
    ObjectKey, build_attributes, build_headers, check_version_id, convert_time, get_etag,
};
use crate::read::open_object;
use crate::write::create_directory_marker;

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
    let mut upload = client.start_upload(volume, range.end - range.start);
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

/// Within a bucket the copy shares the source's blobs. Otherwise its bytes pass through here.
pub(crate) async fn copy_object(
    client: &Client,
    request: S3Request<CopyObjectInput>,
) -> S3Result<S3Response<CopyObjectOutput>> {
    let (input, headers) = (request.input, &request.headers);
    let (source, key) = (parse_copy_source(headers)?, ObjectKey::parse(&input.bucket, &input.key)?);
    let is_transfer = source.path.volume != key.path.volume && !source.is_directory;
    let file = if is_transfer { Some(open_object(client, &source, None).await?) } else { None };
    let source_entry = match &file {
        Some(file) => file.entry(),
        None => &source.get_entry(client).await?,
    };
    check_source_conditions(client, &source, source_entry, headers).await?;
    if source.is_directory != key.is_directory {
        return Err(s3_error!(InvalidArgument, "only one of the two keys of the copy ends in '/'"));
    }

    let is_replaced = is_metadata_replaced(&input)?;
    // S3 refuses this too. A client that moves an object onto itself would delete it next.
    if source.path == key.path && !is_replaced && !headers.contains_key("x-amz-storage-class") {
        return Err(s3_error!(
            InvalidRequest,
            "a copy onto its source needs x-amz-metadata-directive: REPLACE"
        ));
    }
    let mut attributes =
        if is_replaced { build_attributes(headers) } else { inherit_attributes(source_entry) };
    attributes.modified.get_or_insert_with(UnixTime::now);
    let condition = resolve_write_condition(client, &key, headers).await?;
    let options = WriteOptions { condition, create_parents: true, attributes };
    let entry = match &file {
        Some(file) => {
            let content = copy_content(
                client,
                file,
                0..source_entry.size,
                &key.path.volume,
                &request.extensions,
            )
            .await?;
            client.commit(&key.path, content, options).await.map_err(convert_error)?
        }
        None if key.is_directory => create_directory_marker(client, &key, options).await?,
        None => client
            .copy(&source.path, Some(source_entry.version), &key.path, options)
            .await
            .map_err(convert_error)?,
    };
    let result = CopyObjectResult {
        e_tag: Some(get_etag(&entry)),
        last_modified: Some(convert_time(entry.modified)),
        ..Default::default()
    };
    Ok(S3Response::new(CopyObjectOutput { copy_object_result: Some(result), ..Default::default() }))
}

fn inherit_attributes(entry: &Entry) -> Attributes {
    Attributes { mode: Some(entry.mode), ..build_attributes(&build_headers(entry)) }
}
