//! Refuses every query parameter and header that an operation would otherwise ignore.
//!
//! `s3s` routes an unknown subresource to the plain operation of its method. RenameObject would so
//! store an empty object, and DeleteObjectAnnotation would delete the object.

use hyper::header::HeaderValue;
use s3s::access::{S3Access, S3AccessContext};
use s3s::{S3Result, s3_error};

use crate::adapter::{VerifiedRequest, parse_query};

/// Any operation accepts these, after `x-amz-`. A name that ends in `-` is a prefix. They describe
/// the request or the client, are implemented, or concern only billing or state that no object has.
const COMMON_AMZ_HEADERS: [&str; 19] = [
    "api-version",
    "bucket-region",
    "bypass-governance-retention",
    "checksum-",
    "content-sha256",
    "date",
    "decoded-content-length",
    "meta-",
    "metadata-directive",
    "mp-object-size",
    "object-annotation-directive",
    "optional-object-attributes",
    "request-payer",
    "sdk-",
    "security-token",
    "storage-class",
    "tagging-directive",
    "trailer",
    "user-agent",
];

fn is_listed(names: &[&str], name: &str) -> bool {
    names.iter().any(|listed| name == *listed || listed.ends_with('-') && name.starts_with(listed))
}

fn is_supported_parameter(operation: &str, name: &str) -> bool {
    let names: &[&str] = match operation {
        "ListBuckets" => &["prefix", "max-buckets", "continuation-token", "bucket-region"],
        "GetBucketLocation" => &["location"],
        "GetBucketVersioning" => &["versioning"],
        "ListObjects" => &["prefix", "delimiter", "encoding-type", "max-keys", "marker"],
        // MinIO's clients send `metadata`, an extension, and accept a listing without it.
        "ListObjectsV2" => &[
            "list-type",
            "prefix",
            "delimiter",
            "encoding-type",
            "max-keys",
            "continuation-token",
            "start-after",
            "fetch-owner",
            "metadata",
        ],
        "GetObject" | "HeadObject" => &["versionId", "partNumber", "response-"],
        "GetObjectTagging" => &["tagging", "versionId"],
        "DeleteObject" => &["versionId"],
        "DeleteObjects" => &["delete"],
        "CreateMultipartUpload" => &["uploads"],
        "UploadPart" | "UploadPartCopy" => &["uploadId", "partNumber"],
        "CompleteMultipartUpload" | "AbortMultipartUpload" => &["uploadId"],
        "ListParts" => &["uploadId", "max-parts", "part-number-marker", "encoding-type"],
        "ListMultipartUploads" => &[
            "uploads",
            "prefix",
            "delimiter",
            "encoding-type",
            "max-uploads",
            "key-marker",
            "upload-id-marker",
        ],
        _ => &[],
    };
    // S3 reserves `x-` for parameters that mean nothing to it, such as the `x-id` of its SDKs.
    name.starts_with("x-") || is_listed(names, name)
}

fn is_supported_header(operation: &str, name: &str, value: &HeaderValue) -> bool {
    let is_read = ["Get", "Head", "List"].iter().any(|verb| operation.starts_with(verb));
    let is_commit = matches!(operation, "PutObject" | "CopyObject" | "CompleteMultipartUpload");
    match name {
        "if-match" => is_read || is_commit || operation == "DeleteObject",
        "if-none-match" => is_read || is_commit,
        "if-unmodified-since" | "content-range" => is_read,
        "x-amz-copy-source"
        | "x-amz-copy-source-if-match"
        | "x-amz-copy-source-if-none-match"
        | "x-amz-copy-source-if-modified-since"
        | "x-amz-copy-source-if-unmodified-since" => operation.contains("Copy"),
        "x-amz-copy-source-range" => operation == "UploadPartCopy",
        "x-amz-acl" => value == "private" || value == "bucket-owner-full-control",
        "x-amz-tagging" => value.is_empty(),
        "x-amz-object-ownership" => value == "BucketOwnerEnforced",
        "x-amz-bucket-object-lock-enabled" => value.as_bytes().eq_ignore_ascii_case(b"false"),
        // An offer of the AWS SDK for Java, which it uses only if the response accepts it.
        "x-amz-te" => true,
        _ => name.strip_prefix("x-amz-").is_none_or(|name| is_listed(&COMMON_AMZ_HEADERS, name)),
    }
}

pub(crate) struct FeatureCheck;

#[async_trait::async_trait]
impl S3Access for FeatureCheck {
    async fn check(&self, context: &mut S3AccessContext<'_>) -> S3Result<()> {
        let request = VerifiedRequest::from_extensions(context.extensions_mut())?;
        let operation = context.s3_op().name();
        for (name, _) in parse_query(context.uri()) {
            if !is_supported_parameter(operation, &name) {
                return Err(s3_error!(NotImplemented, "the parameter {name:?} is not supported"));
            }
        }
        for (name, value) in &request.headers {
            if !is_supported_header(operation, name.as_str(), value) {
                return Err(s3_error!(
                    NotImplemented,
                    "{operation} does not support the header {name}, or its value"
                ));
            }
        }
        Ok(())
    }
}
