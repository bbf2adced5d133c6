//! The checks of a request that do not depend on the state.

use heronfs_proto::codec::measure_encoded_size;
use heronfs_proto::index::{
    Attributes, IndexError, IndexRequest, MAX_CREDENTIAL_NAME_BYTES, MAX_ETAG_BYTES,
    MAX_METADATA_BYTES, UploadRequest, check_request_size,
};

use crate::error::{check_argument, check_limit};

/// Checks the size of `request`. The leader calls this so as not to log an oversized request;
/// [`crate::Namespace::apply`] repeats it.
pub fn validate_request(request: &IndexRequest) -> Result<(), IndexError> {
    let batch_length = match request {
        IndexRequest::Mutate { mutations, .. } => mutations.len(),
        IndexRequest::Upload(
            UploadRequest::Begin { blob_count, .. } | UploadRequest::BeginPacked { blob_count, .. },
        ) => *blob_count as usize,
        IndexRequest::Upload(
            UploadRequest::KeepAlive(blob_ids) | UploadRequest::Abandon(blob_ids),
        ) => blob_ids.len(),
        _ => 1,
    };
    check_request_size(batch_length, measure_encoded_size(request))
}

pub(crate) fn validate_attributes(attributes: &Attributes) -> Result<(), IndexError> {
    check_argument(attributes.mode.unwrap_or(0) <= 0o7777, "mode exceeds 0o7777")?;
    let pairs = attributes.metadata.iter().flatten();
    let byte_count: usize = pairs.map(|(key, value)| key.len() + value.len()).sum();
    check_limit("the metadata size", byte_count as u64, MAX_METADATA_BYTES as u64)
}

pub(crate) fn validate_etag(etag: &str) -> Result<(), IndexError> {
    let is_valid_byte = |byte: u8| byte.is_ascii_alphanumeric() || byte == b'-';
    check_argument(
        etag.bytes().all(is_valid_byte),
        "an ETag may contain only letters, digits and '-'",
    )?;
    check_limit("the ETag length", etag.len() as u64, MAX_ETAG_BYTES as u64)
}

pub(crate) fn validate_credential_name(name: &str) -> Result<(), IndexError> {
    check_argument(!name.is_empty(), "the credential name is empty")?;
    check_limit("the credential name length", name.len() as u64, MAX_CREDENTIAL_NAME_BYTES as u64)
}
