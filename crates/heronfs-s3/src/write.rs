//! PutObject, DeleteObject and DeleteObjects.

use futures::{StreamExt, stream};
use heronfs_client::Client;
use heronfs_proto::index::{Condition, RemoveMode};
use s3s::dto::{
    self, DeleteObjectInput, DeleteObjectOutput, DeleteObjectsInput, DeleteObjectsOutput,
    DeletedObject, ETagCondition, ObjectIdentifier, PutObjectInput, PutObjectOutput,
};
use s3s::{S3Request, S3Response, S3Result, s3_error};

use crate::buckets::check_bucket;
use crate::checksum::build_checksum_headers;
use crate::conditional_write::{ConditionalWrite, Precondition};
use crate::conditions::ETagList;
use crate::directories::put_marker;
use crate::error::is_missing_object;
use crate::object::{ObjectKey, build_upload_attributes, check_version_id, get_etag};
use crate::request_body::store_body;
use crate::write_order::WriteOrder;

const MAX_DELETE_COUNT: usize = 1000;
/// Concurrent mutations share log writes, so a DeleteObjects sends this many at once.
const DELETE_CONCURRENCY: usize = 64;

pub(crate) async fn put_object(
    client: &Client,
    order: &WriteOrder,
    mut request: S3Request<PutObjectInput>,
) -> S3Result<S3Response<PutObjectOutput>> {
    let body = request.input.body.take();
    let input = &request.input;
    let key = match input.content_length {
        Some(0) | None => ObjectKey::parse(&input.bucket, &input.key)?,
        Some(_) => ObjectKey::parse_file(&input.bucket, &input.key)?,
    };
    let mut write =
        ConditionalWrite::new(client, order, &key, Precondition::from_headers(&request.headers)?);
    let (content, checksum) = store_body(client, &key.path.volume, &request, body).await?;
    let attributes = build_upload_attributes(&request.headers);
    let entry = if key.is_directory && content.length() == 0 {
        put_marker(&mut write, &attributes).await?
    } else {
        ObjectKey::parse_file(&input.bucket, &input.key)?;
        write.commit_content(content, attributes).await?
    };
    let output = PutObjectOutput { e_tag: Some(get_etag(&entry)), ..Default::default() };
    Ok(S3Response::with_headers(output, build_checksum_headers(&checksum)))
}

/// As in S3, the removal of a missing object succeeds, unless it has a condition.
async fn remove_object(
    client: &Client,
    order: &WriteOrder,
    key: &ObjectKey,
    precondition: Precondition,
) -> S3Result<()> {
    let mut write = ConditionalWrite::new(client, order, key, precondition);
    loop {
        let condition = write.resolve_condition().await?;
        // A directory that is no object stays: a mount may have a new file in it.
        let mode = if key.is_directory {
            RemoveMode::Marker
        } else {
            RemoveMode::Object { is_directory: false }
        };
        match client.remove(&key.path, mode, condition).await.map(drop) {
            Ok(()) => return Ok(()),
            Err(error) if !is_missing_object(&error) => write.handle_failure(error).await?,
            Err(_) if condition == Condition::Always => return Ok(()),
            Err(_) => return Err(key.build_missing_error()),
        }
    }
}

pub(crate) async fn delete_object(
    client: &Client,
    order: &WriteOrder,
    request: S3Request<DeleteObjectInput>,
) -> S3Result<S3Response<DeleteObjectOutput>> {
    let input = request.input;
    check_version_id(input.version_id.as_deref())?;
    let key = ObjectKey::parse(&input.bucket, &input.key)?;
    remove_object(client, order, &key, Precondition::from_headers(&request.headers)?).await?;
    Ok(S3Response::new(DeleteObjectOutput::default()))
}

async fn remove_listed_object(
    client: &Client,
    order: &WriteOrder,
    bucket: &str,
    object: &ObjectIdentifier,
) -> S3Result<()> {
    if object.size.is_some() || object.last_modified_time.is_some() {
        return Err(s3_error!(NotImplemented, "only the ETag can be a condition"));
    }
    check_version_id(object.version_id.as_deref())?;
    let key = ObjectKey::parse(bucket, &object.key)?;
    let if_match = object.e_tag.clone().map(|etag| ETagList(vec![ETagCondition::ETag(etag)]));
    remove_object(client, order, &key, if_match.map_or(Precondition::None, Precondition::IfMatch))
        .await
}

pub(crate) async fn delete_objects(
    client: &Client,
    order: &WriteOrder,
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
        let result = remove_listed_object(client, order, bucket, &object).await;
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
