//! Buckets, which are volumes.

use futures::TryStreamExt;
use heronfs_client::{Client, ErrorKind};
use heronfs_proto::path::RemotePath;
use s3s::dto::{
    Bucket, CreateBucketInput, CreateBucketOutput, DeleteBucketInput, DeleteBucketOutput,
    ListBucketsInput, ListBucketsOutput,
};
use s3s::{S3ErrorCode, S3Request, S3Response, S3Result, s3_error};

use crate::error::convert_error;
use crate::listing::clamp_limit;
use crate::object::{build_owner, convert_time, parse_bucket};

/// Succeeds if `bucket` exists and `client` may read it.
pub(crate) async fn check_bucket(client: &Client, bucket: &str) -> S3Result<()> {
    client
        .stat(&RemotePath::from_volume(parse_bucket(bucket)?))
        .await
        .map(drop)
        .map_err(convert_error)
}

pub(crate) async fn list_buckets(
    client: &Client,
    request: S3Request<ListBucketsInput>,
) -> S3Result<S3Response<ListBucketsOutput>> {
    let ListBucketsInput { prefix, continuation_token, max_buckets, .. } = request.input;
    let limit = if max_buckets.is_some() { clamp_limit(max_buckets)?.max(1) } else { usize::MAX };
    let mut volumes: Vec<_> = client.list_volumes().try_collect().await.map_err(convert_error)?;
    // The continuation token is the last name of the previous page.
    volumes.retain(|volume| {
        let name = volume.name.as_str();
        name.starts_with(prefix.as_deref().unwrap_or_default())
            && Some(name) > continuation_token.as_deref()
    });
    let buckets = volumes.iter().take(limit).map(|volume| Bucket {
        name: Some(volume.name.to_string()),
        creation_date: Some(convert_time(volume.created)),
        ..Default::default()
    });
    Ok(S3Response::new(ListBucketsOutput {
        buckets: Some(buckets.collect()),
        continuation_token: (volumes.len() > limit).then(|| volumes[limit - 1].name.to_string()),
        owner: Some(build_owner()),
        prefix,
    }))
}

/// rclone creates the bucket before each upload, and continues only on `BucketAlreadyOwnedByYou`,
/// so a user who may not create volumes must get that error too.
pub(crate) async fn create_bucket(
    client: &Client,
    request: S3Request<CreateBucketInput>,
) -> S3Result<S3Response<CreateBucketOutput>> {
    let CreateBucketInput { bucket, create_bucket_configuration, .. } = request.input;
    if create_bucket_configuration.is_some_and(|it| it.bucket.is_some() || it.location.is_some()) {
        return Err(s3_error!(NotImplemented, "directory buckets are not supported"));
    }
    let build_existence_error =
        || s3_error!(BucketAlreadyOwnedByYou, "the volume {bucket:?} already exists");
    match check_bucket(client, &bucket).await {
        Ok(()) => return Err(build_existence_error()),
        Err(error) if *error.code() == S3ErrorCode::NoSuchBucket => {}
        Err(error) => return Err(error),
    }
    match client.create_volume(&parse_bucket(&bucket)?).await {
        Ok(_) => Ok(S3Response::new(CreateBucketOutput { location: Some(format!("/{bucket}")) })),
        Err(error) if error.kind() == ErrorKind::Conflict => Err(build_existence_error()),
        Err(error) => Err(convert_error(error)),
    }
}

pub(crate) async fn delete_bucket(
    client: &Client,
    request: S3Request<DeleteBucketInput>,
) -> S3Result<S3Response<DeleteBucketOutput>> {
    match client.delete_volume(&parse_bucket(&request.input.bucket)?).await {
        Ok(_) => Ok(S3Response::new(DeleteBucketOutput {})),
        Err(error) if error.kind() == ErrorKind::Conflict => {
            Err(s3_error!(BucketNotEmpty, "{error}"))
        }
        Err(error) => Err(convert_error(error)),
    }
}
