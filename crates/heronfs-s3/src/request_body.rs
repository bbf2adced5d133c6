//! Request bodies: their bounds, and their transfer into an upload.

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use heronfs_client::{Client, StoredContent};
use heronfs_proto::path::Name;
use http_body_util::{BodyExt, StreamBody};
use hyper::body::{Body as _, Frame, Incoming};
use s3s::dto::{Checksum, StreamingBlob};
use s3s::{Body, HttpRequest, S3Error, S3Request, S3Result, StdError, s3_error};

use crate::checksum::{ContentHasher, Digests, verify_checksums};
use crate::chunk_budget::{BUDGET_TIMEOUT_MESSAGE, ChunkBudget, UndecodedBytes};
use crate::error::convert_error;
use crate::guard::get_header;
use crate::server::MAX_XML_BYTES;

const DECODED_LENGTH_HEADER: &str = "x-amz-decoded-content-length";

/// Applies [`ChunkBudget::limit_stream`] to the body of `request`.
pub(crate) fn limit_body(
    mut request: hyper::Request<Incoming>,
    budget: ChunkBudget,
) -> HttpRequest {
    if request.body().is_end_stream() {
        return request.map(|_| Body::empty());
    }
    let parse_length = |name| get_header(request.headers(), name)?.parse().ok();
    let declared_length = parse_length("content-length").or(parse_length(DECODED_LENGTH_HEADER));
    let undecoded_bytes = UndecodedBytes::default();
    request.extensions_mut().insert(undecoded_bytes.clone());
    request.map(|body| {
        let body = body.into_data_stream().err_into();
        let frames =
            budget.limit_stream(body, declared_length, undecoded_bytes).map_ok(Frame::data);
        Body::http_body_unsync(StreamBody::new(frames.fuse()))
    })
}

/// `s3s` does not export the error types of its decoders, so only their text identifies them.
fn convert_body_error(error: StdError) -> S3Error {
    let text = error.to_string();
    if text.contains("Sha256Mismatch") {
        s3_error!(BadDigest, "x-amz-content-sha256 does not match the body")
    } else if text.contains("SignatureMismatch") {
        s3_error!(SignatureDoesNotMatch, "the signature of a chunk does not match")
    } else if text.contains(BUDGET_TIMEOUT_MESSAGE) {
        s3_error!(SlowDown, "{BUDGET_TIMEOUT_MESSAGE}")
    } else {
        s3_error!(IncompleteBody, "cannot read the request body: {text}")
    }
}

/// Uploads `body` to `volume`, and returns it with its MD5 as the ETag if its length and each
/// checksum in `request` match. Nothing is committed.
pub(crate) async fn store_body<Input: Sync>(
    client: &Client,
    volume: &Name,
    request: &S3Request<Input>,
    body: Option<StreamingBlob>,
) -> S3Result<(StoredContent, Checksum)> {
    let headers = &request.headers;
    let is_chunked = request.trailing_headers.is_some();
    let length_header = if is_chunked { DECODED_LENGTH_HEADER } else { "content-length" };
    let expected_length: u64 = get_header(headers, length_header)
        .and_then(|text| text.parse().ok())
        .ok_or_else(|| s3_error!(MissingContentLength, "the header {length_header} is required"))?;

    let mut hasher = ContentHasher::from_headers(headers)?;
    let mut upload = client.start_upload_with_length(volume, expected_length);
    let mut body = body.unwrap_or_else(|| Body::empty().into());
    let mut length = 0;
    while let Some(data) = body.try_next().await.map_err(convert_body_error)? {
        if let Some(undecoded_bytes) = request.extensions.get::<UndecodedBytes>() {
            undecoded_bytes.reset_count();
        }
        length += data.len() as u64;
        if length > expected_length {
            break;
        }
        hasher.update(data.clone()).await?;
        upload.write(&data).await.map_err(convert_error)?;
    }
    // `s3s` accepts an aws-chunked body that ends before its final chunk.
    if length != expected_length {
        return Err(s3_error!(
            IncompleteBody,
            "the body does not have the {expected_length} bytes that {length_header} declares"
        ));
    }

    let (content, digests) = tokio::join!(upload.finish(), hasher.finish());
    let (mut content, digests) = (content.map_err(convert_error)?, digests?);
    verify_request_checksums(request, &digests)?;
    content.etag = Some(digests.format_etag());
    Ok((content, digests.checksum))
}

/// Reads `body` into memory, and compares it with each checksum in `request`.
pub(crate) async fn read_xml_body(request: &S3Request<Body>, mut body: Body) -> S3Result<Bytes> {
    let mut hasher = ContentHasher::from_headers(&request.headers)?;
    let document = body.store_all_limited(MAX_XML_BYTES).await.map_err(convert_body_error)?;
    hasher.update(document.clone()).await?;
    verify_request_checksums(request, &hasher.finish().await?)?;
    Ok(document)
}

fn verify_request_checksums<Input>(request: &S3Request<Input>, digests: &Digests) -> S3Result<()> {
    let trailers = request.trailing_headers.as_ref().and_then(|trailers| trailers.take());
    verify_checksums(digests, &request.headers, &trailers.unwrap_or_default())
}
