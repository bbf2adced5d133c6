//! PutObject, CopyObject, DeleteObject and DeleteObjects.

use std::ops::Range;

use futures::{StreamExt, stream};
use heronfs_client::{Client, Error, File, StoredContent, WriteOptions};
use heronfs_proto::index::{Attributes, Condition, Entry, IndexError, RemoveMode, UnixTime};
use heronfs_proto::path::Name;
use hyper::HeaderMap;
use hyper::header::CONTENT_TYPE;
use s3s::dto::{
    self, CopyObjectInput, CopyObjectOutput, CopyObjectResult, CopySource, DeleteObjectInput,
    DeleteObjectOutput, DeleteObjectsInput, DeleteObjectsOutput, DeletedObject, ETagCondition,
    MetadataDirective, PutObjectInput, PutObjectOutput,
};
use s3s::{S3Request, S3Response, S3Result, s3_error};

use crate::buckets::check_bucket;
use crate::checksum::{ContentHasher, build_checksum_headers};
use crate::conditions::{ReadConditions, resolve_write_condition};
use crate::error::{convert_error, is_missing_object};
use crate::guard::get_header;
use crate::object::{
    ObjectKey, build_attributes, build_headers, check_version_id, convert_time, get_etag,
};
use crate::read::open_object;
use crate::request_body::store_body;

const MAX_DELETE_COUNT: usize = 1000;
/// Concurrent mutations share log writes, so a DeleteObjects sends this many at once.
const DELETE_CONCURRENCY: usize = 64;

pub(crate) async fn put_object(
    client: &Client,
    mut request: S3Request<PutObjectInput>,
) -> S3Result<S3Response<PutObjectOutput>> {
    let body = request.input.body.take();
    let input = &request.input;
    let key = match input.content_length {
        Some(0) | None => ObjectKey::parse(&input.bucket, &input.key)?,
        Some(_) => ObjectKey::parse_file(&input.bucket, &input.key)?,
    };
    let (content, checksum) = store_body(client, &key.path.volume, &request, body).await?;
    let condition = resolve_write_condition(
        client,
        &key,
        input.if_match.as_ref(),
        input.if_none_match.as_ref(),
    )
    .await?;
    let options = WriteOptions {
        condition,
        create_parents: true,
        attributes: build_attributes(&request.headers),
    };
    let entry = if key.is_directory && content.length() == 0 {
        create_directory_marker(client, &key, options).await?
    } else {
        let key = ObjectKey::parse_file(&input.bucket, &input.key)?;
        client.commit(&key.path, content, options).await.map_err(convert_error)?
    };
    let output = PutObjectOutput { e_tag: Some(get_etag(&entry)), ..Default::default() };
    Ok(S3Response::with_headers(output, build_checksum_headers(&checksum)))
}

async fn create_directory_marker(
    client: &Client,
    key: &ObjectKey,
    mut options: WriteOptions,
) -> S3Result<Entry> {
    let metadata = options.attributes.metadata.get_or_insert_default();
    metadata
        .entry(CONTENT_TYPE.to_string())
        .or_insert_with(|| "application/x-directory".to_owned());
    let is_unconditional = options.condition == Condition::Always;
    client.create_directory(&key.path, options).await.map_err(|error| match error {
        Error::Index(IndexError::AlreadyExists(path)) if is_unconditional => {
            convert_error(IndexError::NotADirectory(path).into())
        }
        error => convert_error(error),
    })
}

pub(crate) fn parse_copy_source(source: &CopySource) -> S3Result<ObjectKey> {
    let CopySource::Bucket { bucket, key, version_id } = source else {
        return Err(s3_error!(NotImplemented, "access points are not supported"));
    };
    check_version_id(version_id.as_deref())?;
    ObjectKey::parse(bucket, key)
}

/// Uploads `range` of `file` to `volume`, with its MD5 as the ETag.
pub(crate) async fn copy_content(
    client: &Client,
    file: &File,
    range: Range<u64>,
    volume: &Name,
) -> S3Result<StoredContent> {
    let mut upload = client.start_upload(volume, range.end - range.start);
    let mut hasher = ContentHasher::from_headers(&HeaderMap::new())?;
    let mut reader = file.read_range(range);
    while let Some(data) = reader.next().await.map_err(convert_error)? {
        hasher.update(data.clone()).await?;
        upload.write(&data).await.map_err(convert_error)?;
    }
    let mut content = upload.finish().await.map_err(convert_error)?;
    content.etag = Some(hasher.finish().await?.format_etag());
    Ok(content)
}

fn parse_etag_condition(headers: &HeaderMap, name: &str) -> S3Result<Option<ETagCondition>> {
    get_header(headers, name)
        .map(str::parse)
        .transpose()
        .map_err(|_| s3_error!(InvalidArgument, "the header {name} is not an ETag"))
}

/// Within a bucket the copy shares the source's blobs. Otherwise its bytes pass through here.
pub(crate) async fn copy_object(
    client: &Client,
    request: S3Request<CopyObjectInput>,
) -> S3Result<S3Response<CopyObjectOutput>> {
    let (input, headers) = (request.input, &request.headers);
    let (source, key) =
        (parse_copy_source(&input.copy_source)?, ObjectKey::parse(&input.bucket, &input.key)?);
    let is_transfer = source.path.volume != key.path.volume && !source.is_directory;
    let file = if is_transfer { Some(open_object(client, &source, None).await?) } else { None };
    let source_entry = match &file {
        Some(file) => file.entry(),
        None => &source.get_entry(client).await?,
    };
    let conditions = ReadConditions {
        if_match: input.copy_source_if_match,
        if_none_match: input.copy_source_if_none_match,
        if_modified_since: input.copy_source_if_modified_since,
        if_unmodified_since: input.copy_source_if_unmodified_since,
    };
    conditions.check_copy_source(source_entry)?;
    if source.is_directory != key.is_directory {
        return Err(s3_error!(InvalidArgument, "only one of the two keys of the copy ends in '/'"));
    }

    let is_replaced = input
        .metadata_directive
        .is_some_and(|directive| directive.as_str() == MetadataDirective::REPLACE);
    let mut attributes =
        if is_replaced { build_attributes(headers) } else { inherit_attributes(source_entry) };
    attributes.modified.get_or_insert_with(UnixTime::now);
    let (if_match, if_none_match) = (
        parse_etag_condition(headers, "if-match")?,
        parse_etag_condition(headers, "if-none-match")?,
    );
    let condition =
        resolve_write_condition(client, &key, if_match.as_ref(), if_none_match.as_ref()).await?;
    let options = WriteOptions { condition, create_parents: true, attributes };
    let entry = match &file {
        Some(file) => {
            let content =
                copy_content(client, file, 0..source_entry.size, &key.path.volume).await?;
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

/// As in S3, the removal of a missing object succeeds.
async fn remove_object(
    client: &Client,
    bucket: &str,
    key: &str,
    version_id: Option<&str>,
    if_match: Option<&ETagCondition>,
) -> S3Result<()> {
    check_version_id(version_id)?;
    let key = ObjectKey::parse(bucket, key)?;
    let condition = resolve_write_condition(client, &key, if_match, None).await?;
    match client
        .remove(&key.path, RemoveMode::Object { is_directory: key.is_directory }, condition)
        .await
    {
        Err(error) if !is_missing_object(&error) => Err(convert_error(error)),
        _ => Ok(()),
    }
}

pub(crate) async fn delete_object(
    client: &Client,
    request: S3Request<DeleteObjectInput>,
) -> S3Result<S3Response<DeleteObjectOutput>> {
    let input = request.input;
    remove_object(
        client,
        &input.bucket,
        &input.key,
        input.version_id.as_deref(),
        input.if_match.as_ref(),
    )
    .await?;
    Ok(S3Response::new(DeleteObjectOutput::default()))
}

pub(crate) async fn delete_objects(
    client: &Client,
    request: S3Request<DeleteObjectsInput>,
) -> S3Result<S3Response<DeleteObjectsOutput>> {
    let DeleteObjectsInput { bucket, delete, .. } = request.input;
    if delete.objects.len() > MAX_DELETE_COUNT {
        return Err(s3_error!(
            MalformedXML,
            "the request has {} keys, the limit is {MAX_DELETE_COUNT}",
            delete.objects.len()
        ));
    }
    check_bucket(client, &bucket).await?;
    let bucket = &bucket;
    let removals = stream::iter(delete.objects).map(|object| async move {
        if object.size.is_some() || object.last_modified_time.is_some() {
            return (
                object.key,
                Err(s3_error!(NotImplemented, "only the ETag can be a condition")),
            );
        }
        let if_match = object.e_tag.map(ETagCondition::ETag);
        let result = remove_object(
            client,
            bucket,
            &object.key,
            object.version_id.as_deref(),
            if_match.as_ref(),
        )
        .await;
        (object.key, result)
    });
    let mut results = removals.buffered(DELETE_CONCURRENCY);
    let (mut deleted, mut errors) = (Vec::new(), Vec::new());
    while let Some((key, result)) = results.next().await {
        match result {
            Ok(()) if delete.quiet == Some(true) => {}
            Ok(()) => deleted.push(DeletedObject { key: Some(key), ..Default::default() }),
            Err(error) => errors.push(dto::Error {
                code: Some(error.code().as_str().to_owned()),
                key: Some(key),
                message: error.message().map(str::to_owned),
                version_id: None,
            }),
        }
    }
    Ok(S3Response::new(DeleteObjectsOutput {
        deleted: Some(deleted),
        errors: Some(errors),
        ..Default::default()
    }))
}
