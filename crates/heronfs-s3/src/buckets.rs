//! Buckets, which are volumes.

use futures::TryStreamExt;
use heronfs_client::{Client, ErrorKind};
use heronfs_proto::path::RemotePath;
use s3s::dto::{
    Bucket, CreateBucketInput, CreateBucketOutput, ListBucketsInput, ListBucketsOutput,
};
use s3s::{S3ErrorCode, S3Request, S3Response, S3Result, s3_error};

use crate::error::convert_error;
use crate::object::{convert_time, parse_bucket};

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
    let prefix = request.input.prefix;
    let volumes: Vec<_> = client.list_volumes().try_collect().await.map_err(convert_error)?;
    let buckets = volumes
        .into_iter()
        .filter(|volume| volume.name.as_str().starts_with(prefix.as_deref().unwrap_or_default()))
        .map(|volume| Bucket {
            name: Some(volume.name.to_string()),
            creation_date: Some(convert_time(volume.created)),
            ..Default::default()
        });
    Ok(S3Response::new(ListBucketsOutput {
        buckets: Some(buckets.collect()),
        prefix,
        ..Default::default()
    }))
}

/// rclone creates the bucket before each upload, and continues only on `BucketAlreadyOwnedByYou`,
/// so a user who may not create volumes must get that error too.
pub(crate) async fn create_bucket(
    client: &Client,
    request: S3Request<CreateBucketInput>,
) -> S3Result<S3Response<CreateBucketOutput>> {
    let bucket = request.input.bucket;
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
