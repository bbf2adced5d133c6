//! The errors of an index group.

use serde::{Deserialize, Serialize};

use super::{LockMode, NodeId, VersionId, WriteRestriction};
use crate::codec::Since;
use crate::path::{Name, PathError};
use crate::{Access, BlobId};

/// A request failed. Paths in the variants are absolute: `/VOLUME/path`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[expect(missing_docs, reason = "the messages describe the variants and their fields")]
pub enum IndexError {
    /// Ask another voter.
    #[error("the peer is not a voter of the index group")]
    NotVoter,
    /// Retry with the same request ID; a mutation may or may not have been applied.
    #[error("the index is unavailable: {0}")]
    Unavailable(String),

    #[error("{0:?} not found")]
    NotFound(String),
    #[error("version {version} of {path:?} not found")]
    NoSuchVersion { path: String, version: VersionId },
    #[error("volume {0:?} not found")]
    NoSuchVolume(Name),
    #[error("blob {0} not found")]
    NoSuchBlob(BlobId),
    #[error("the multipart upload was not found; it is complete, aborted or expired")]
    NoSuchMultipartUpload,

    #[error("{0:?} already exists")]
    AlreadyExists(String),
    #[error("{0:?} is not a directory")]
    NotADirectory(String),
    #[error("{0:?} is a directory")]
    IsADirectory(String),
    #[error("{0:?} is a symbolic link")]
    IsASymlink(String),
    #[error("directory {0:?} is not empty")]
    NotEmpty(String),
    #[error("cannot move directory {0:?} into itself")]
    MoveIntoItself(String),
    #[error("{path:?} is not at version {expected}")]
    VersionMismatch { path: String, expected: VersionId, actual: Option<VersionId> },

    /// `restriction` is a field, because a client of release 0.2.0 could not decode a new variant.
    #[error("permission denied: {}", describe_denial(.name, .volume, *.required, .restriction))]
    AccessDenied {
        name: String,
        volume: Name,
        required: Access,
        #[serde(default, with = "Since::<3>")]
        restriction: Option<Box<WriteRestriction>>,
    },
    #[error("permission denied: the role of credential {0:?} does not permit this request")]
    RoleDenied(String),
    #[error(
        "over quota: the volume uses {stored_bytes} of {quota_bytes} bytes, retained versions and \
         running uploads included, and the write needs {required_bytes} more"
    )]
    QuotaExceeded { quota_bytes: u64, stored_bytes: u64, required_bytes: u64 },

    /// The write was refused and is never visible.
    #[error("the upload of blob {0} is not pending; it timed out or was abandoned")]
    UploadExpired(BlobId),
    /// The request is never applied.
    #[error("the request was aborted")]
    Aborted,
    /// The request is not applied now, but an earlier attempt may have been.
    #[error("the request ID is too old, so its outcome is unknown")]
    RequestExpired,

    #[error("part {0} is missing, out of order or has another ETag")]
    InvalidPart(u32),
    #[error("{0}")]
    InvalidPath(#[from] PathError),
    #[error("invalid request: {0}")]
    InvalidRequest(String),
    #[error("{subject} is {actual}, the limit is {limit}")]
    LimitExceeded { subject: String, actual: u64, limit: u64 },
    /// Like `Unavailable`, but this attempt did not enter the log and is never applied.
    #[error("the index is unavailable for writes: {0}")]
    Refused(String),
    #[error("the file or directory with node ID {0} was removed")]
    NoSuchNode(NodeId),
    #[error("volume {name:?} is not empty: it has {contents}")]
    VolumeNotEmpty { name: Name, contents: String },
    /// For a user without a grant, this replaces each error that shows whether a volume exists.
    #[error("permission denied: the volume does not exist, or credential {0:?} has no grant on it")]
    NoGrant(String),
    #[error("another client has a lock of mode {0:?} on the file")]
    Locked(LockMode),
    #[error("the lock on the file has expired")]
    LockLost,
    #[error("another client has changed or locked the file since the lock on it expired")]
    LockSuperseded,
}

impl IndexError {
    /// The cause of a [`Self::Refused`] that lasts until a removal or an operator frees space. Clients of
    /// other releases match this text, so it is part of the protocol.
    pub const FULL_DISKS_CAUSE: &str =
        "the disks of the index's voters are full, except for the space kept for removals";

    /// Returns why a credential with write access was refused, if that is the error.
    pub fn get_restriction(&self) -> Option<&WriteRestriction> {
        match self {
            Self::AccessDenied { restriction, .. } => restriction.as_deref(),
            _ => None,
        }
    }
}

fn describe_denial(
    name: &str,
    volume: &Name,
    required: Access,
    restriction: &Option<Box<WriteRestriction>>,
) -> String {
    match restriction {
        Some(restriction) => restriction.to_string(),
        None => format!("credential {name:?} needs {required:?} access to {volume:?}"),
    }
}
