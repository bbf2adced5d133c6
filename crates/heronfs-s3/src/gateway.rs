//! Authentication, and the dispatch of each operation. All others answer `NotImplemented`.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::SystemTime;

use heronfs_client::Client;
use s3s::auth::{S3Auth, SecretKey};
use s3s::dto::*;
use s3s::validation::NameValidation;
use s3s::{S3, S3Request, S3Response, S3Result, s3_error};

use crate::adapter::VerifiedRequest;
use crate::write_order::WriteOrder;
use crate::{Account, buckets, copy, listing, multipart, object, read, write};

type Response<Output> = S3Result<S3Response<Output>>;

#[derive(Clone)]
pub(crate) struct Gateway {
    accounts: Arc<HashMap<String, Account>>,
    write_order: WriteOrder,
}

impl Gateway {
    pub fn new(accounts: Vec<Account>) -> Self {
        let clients = Arc::from_iter(accounts.iter().map(|account| account.client.clone()));
        // S3 distinguishes a refused write (503) from one whose outcome is unknown (500).
        let accounts = accounts.into_iter().map(|account| {
            let client = account.client.with_quorum_check().with_related_clients(clients.clone());
            (account.access_key.clone(), Account { client, ..account })
        });
        Self { accounts: Arc::new(accounts.collect()), write_order: WriteOrder::default() }
    }

    fn get_account(&self, access_key: &str) -> S3Result<&Account> {
        self.accounts
            .get(access_key)
            .ok_or_else(|| s3_error!(InvalidAccessKeyId, "the access key is not known"))
    }

    /// Restores the headers that the adapter withheld from `request`, and returns the client of
    /// the key that signed it.
    fn restore_request<Input>(&self, request: &mut S3Request<Input>) -> S3Result<&Client> {
        let verified = VerifiedRequest::from_extensions(&request.extensions)?;
        request.headers = verified.headers.clone();
        request.trailing_headers = verified.trailing_headers.clone();
        let client = &self.get_account(&verified.access_key)?.client;
        // A write takes the refusal of a known voter for its failure, and would wait for the timeout.
        let credential = client.network().credential();
        if credential.expires_at() < SystemTime::now() {
            let (name, date) = (credential.name(), credential.format_expiry_date());
            return Err(s3_error!(
                AccessDenied,
                "the credential {name:?} of this key expired on {date}"
            ));
        }
        Ok(client)
    }
}

#[async_trait::async_trait]
impl S3Auth for Gateway {
    async fn get_secret_key(&self, access_key: &str) -> S3Result<SecretKey> {
        Ok(self.get_account(access_key)?.secret_key.as_str().into())
    }
}

/// Every volume name is a bucket name, including those that AWS would refuse.
impl NameValidation for Gateway {
    fn validate_bucket_name(&self, name: &str) -> bool {
        object::parse_bucket(name).is_ok()
    }
}

#[async_trait::async_trait]
impl S3 for Gateway {
    async fn list_buckets(
        &self,
        mut request: S3Request<ListBucketsInput>,
    ) -> Response<ListBucketsOutput> {
        buckets::list_buckets(self.restore_request(&mut request)?, request).await
    }

    async fn create_bucket(
        &self,
        mut request: S3Request<CreateBucketInput>,
    ) -> Response<CreateBucketOutput> {
        buckets::create_bucket(self.restore_request(&mut request)?, request).await
    }

    async fn delete_bucket(
        &self,
        mut request: S3Request<DeleteBucketInput>,
    ) -> Response<DeleteBucketOutput> {
        buckets::delete_bucket(self.restore_request(&mut request)?, request).await
    }

    async fn list_objects(
        &self,
        mut request: S3Request<ListObjectsInput>,
    ) -> Response<ListObjectsOutput> {
        listing::list_objects(self.restore_request(&mut request)?, request).await
    }

    async fn list_objects_v2(
        &self,
        mut request: S3Request<ListObjectsV2Input>,
    ) -> Response<ListObjectsV2Output> {
        listing::list_objects_v2(self.restore_request(&mut request)?, request).await
    }

    async fn get_object(
        &self,
        mut request: S3Request<GetObjectInput>,
    ) -> Response<GetObjectOutput> {
        read::get_object(self.restore_request(&mut request)?, request).await
    }

    async fn head_object(
        &self,
        mut request: S3Request<HeadObjectInput>,
    ) -> Response<HeadObjectOutput> {
        read::head_object(self.restore_request(&mut request)?, request).await
    }

    async fn put_object(
        &self,
        mut request: S3Request<PutObjectInput>,
    ) -> Response<PutObjectOutput> {
        write::put_object(self.restore_request(&mut request)?, &self.write_order, request).await
    }

    async fn copy_object(
        &self,
        mut request: S3Request<CopyObjectInput>,
    ) -> Response<CopyObjectOutput> {
        copy::copy_object(self.restore_request(&mut request)?, &self.write_order, request).await
    }

    async fn delete_object(
        &self,
        mut request: S3Request<DeleteObjectInput>,
    ) -> Response<DeleteObjectOutput> {
        write::delete_object(self.restore_request(&mut request)?, &self.write_order, request).await
    }

    async fn delete_objects(
        &self,
        mut request: S3Request<DeleteObjectsInput>,
    ) -> Response<DeleteObjectsOutput> {
        write::delete_objects(self.restore_request(&mut request)?, &self.write_order, request).await
    }

    async fn create_multipart_upload(
        &self,
        mut request: S3Request<CreateMultipartUploadInput>,
    ) -> Response<CreateMultipartUploadOutput> {
        multipart::create_upload(self.restore_request(&mut request)?, request).await
    }

    async fn upload_part(
        &self,
        mut request: S3Request<UploadPartInput>,
    ) -> Response<UploadPartOutput> {
        multipart::upload_part(self.restore_request(&mut request)?, request).await
    }

    async fn upload_part_copy(
        &self,
        mut request: S3Request<UploadPartCopyInput>,
    ) -> Response<UploadPartCopyOutput> {
        multipart::copy_part(self.restore_request(&mut request)?, request).await
    }

    async fn complete_multipart_upload(
        &self,
        mut request: S3Request<CompleteMultipartUploadInput>,
    ) -> Response<CompleteMultipartUploadOutput> {
        multipart::complete_upload(self.restore_request(&mut request)?, &self.write_order, request)
            .await
    }

    async fn abort_multipart_upload(
        &self,
        mut request: S3Request<AbortMultipartUploadInput>,
    ) -> Response<AbortMultipartUploadOutput> {
        multipart::abort_upload(self.restore_request(&mut request)?, request).await
    }

    async fn list_parts(
        &self,
        mut request: S3Request<ListPartsInput>,
    ) -> Response<ListPartsOutput> {
        multipart::list_parts(self.restore_request(&mut request)?, request).await
    }

    async fn list_multipart_uploads(
        &self,
        mut request: S3Request<ListMultipartUploadsInput>,
    ) -> Response<ListMultipartUploadsOutput> {
        multipart::list_uploads(self.restore_request(&mut request)?, request).await
    }

    async fn head_bucket(
        &self,
        mut request: S3Request<HeadBucketInput>,
    ) -> Response<HeadBucketOutput> {
        buckets::check_bucket(self.restore_request(&mut request)?, &request.input.bucket).await?;
        Ok(S3Response::new(Default::default()))
    }

    async fn get_bucket_location(
        &self,
        mut request: S3Request<GetBucketLocationInput>,
    ) -> Response<GetBucketLocationOutput> {
        buckets::check_bucket(self.restore_request(&mut request)?, &request.input.bucket).await?;
        Ok(S3Response::new(Default::default()))
    }

    async fn get_bucket_versioning(
        &self,
        mut request: S3Request<GetBucketVersioningInput>,
    ) -> Response<GetBucketVersioningOutput> {
        buckets::check_bucket(self.restore_request(&mut request)?, &request.input.bucket).await?;
        Ok(S3Response::new(Default::default()))
    }

    /// No object has tags. The AWS CLI asks for them before a multipart copy.
    async fn get_object_tagging(
        &self,
        mut request: S3Request<GetObjectTaggingInput>,
    ) -> Response<GetObjectTaggingOutput> {
        object::check_version_id(request.input.version_id.as_deref())?;
        let key = object::ObjectKey::parse(&request.input.bucket, &request.input.key)?;
        key.get_entry(self.restore_request(&mut request)?).await?;
        Ok(S3Response::new(Default::default()))
    }
}
