//! The S3 error of each client error.

use heronfs_client::{Error, ErrorKind};
use heronfs_proto::index::IndexError;
use hyper::StatusCode;
use s3s::{HttpError, HttpResponse, S3Error, S3ErrorCode};

pub(crate) fn convert_error(error: Error) -> S3Error {
    let create_code = |name: &'static str, status| (S3ErrorCode::Custom(name.into()), Some(status));
    let (code, status) = match (&error, error.kind()) {
        (Error::Index(IndexError::NoSuchVolume(_)), _) => (S3ErrorCode::NoSuchBucket, None),
        (Error::Index(IndexError::NoSuchMultipartUpload), _) => (S3ErrorCode::NoSuchUpload, None),
        (Error::Index(IndexError::InvalidPart(_)), _) => (S3ErrorCode::InvalidPart, None),
        (Error::Index(IndexError::AlreadyExists(_) | IndexError::VersionMismatch { .. }), _) => {
            (S3ErrorCode::PreconditionFailed, None)
        }
        // Requests name no version, so this one was replaced meanwhile, and the key may well exist.
        (Error::Index(IndexError::NoSuchVersion { .. }), _) => {
            (S3ErrorCode::ServiceUnavailable, None)
        }
        (_, ErrorKind::NotFound) => (S3ErrorCode::NoSuchKey, None),
        (_, ErrorKind::Conflict) => create_code("KeyConflict", StatusCode::CONFLICT),
        (_, ErrorKind::QuotaExceeded) => create_code("QuotaExceeded", StatusCode::FORBIDDEN),
        (_, ErrorKind::PermissionDenied) => (S3ErrorCode::AccessDenied, None),
        (_, ErrorKind::InvalidArgument) => (S3ErrorCode::InvalidArgument, None),
        (_, ErrorKind::Unavailable | ErrorKind::NoSpace | ErrorKind::Stale) => {
            (S3ErrorCode::ServiceUnavailable, None)
        }
        (_, ErrorKind::OutcomeUnknown | ErrorKind::Other) => (S3ErrorCode::InternalError, None),
    };
    let mut converted = S3Error::with_message(code, error.to_string());
    if let Some(status) = status {
        converted.set_status_code(status);
    }
    if converted.status_code().is_some_and(|status| status.is_server_error()) {
        tracing::warn!(%error, "an S3 request failed");
    }
    converted
}

/// Returns whether `error` says that a path is missing or is not the type of entry that the key
/// denotes. To S3 both mean that there is no such object.
pub(crate) fn is_missing_object(error: &Error) -> bool {
    use IndexError::{IsADirectory, IsASymlink, NotADirectory, NotFound};
    matches!(error, Error::Index(NotFound(_) | IsADirectory(_) | IsASymlink(_) | NotADirectory(_)))
}

pub(crate) fn build_response(error: S3Error) -> Result<HttpResponse, HttpError> {
    error.to_http_response().map_err(|error| HttpError::new(error.into()))
}

pub(crate) fn convert_unexpected_reply(reply: impl std::fmt::Debug) -> S3Error {
    convert_error(Error::from_unexpected_reply(reply))
}
