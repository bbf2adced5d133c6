//! The errors of every client operation, and their exit codes.

use std::io;
use std::sync::Arc;

use heronfs_proto::BlobId;
use heronfs_proto::index::{IndexError, VersionId, WriteRestriction};
use heronfs_proto::path::PathError;
use heronfs_routing::RoutingError;

/// The result of a client operation.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// A client operation failed. Except after [`Error::OutcomeUnknown`], a failed write is never
/// visible.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// The index refused the request.
    #[error(transparent)]
    Index(IndexError),
    /// There was no progress within the timeout. The text names the cause.
    #[error("unavailable: {0}")]
    Unavailable(String),
    /// Too few of the peers that should store a chunk, or of the index's voters, have space. The text names them, or the last refusal.
    #[error("unavailable: {0}")]
    ClusterFull(String),
    /// The index discarded an upload that had no keep-alive for too long. Upload the content again.
    #[error("unavailable: {}", IndexError::UploadExpired(*.0))]
    UploadExpired(BlobId),
    /// The chunks of an edit lack copies, or its base was reclaimed. Prepare the splice again.
    #[error("unavailable: {0}")]
    SpliceUnconfirmed(String),
    /// A commit was sent, and neither its reply nor that of an abort arrived.
    #[error("the outcome of the write is unknown: {0}")]
    OutcomeUnknown(String),
    /// The version of an open file was replaced or removed.
    #[error("version {version} of {path:?} was replaced or removed")]
    Stale {
        /// The path at which the file was opened.
        path: String,
        /// The version that was opened.
        version: VersionId,
    },
    /// The credential is not valid in this cluster, or its role does not permit the request.
    #[error("permission denied: {0}")]
    Denied(String),
    /// An argument is not valid.
    #[error("{0}")]
    InvalidArgument(String),
    /// A peer's reply does not fit the request.
    #[error("unexpected reply: {0}")]
    UnexpectedReply(String),
    /// Local I/O failed.
    #[error("{context}: {cause}")]
    Io {
        /// The operation that failed.
        context: String,
        /// The error of the operating system.
        cause: Arc<io::Error>,
    },
}

/// The classes of [`Error`] that callers usually distinguish.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ErrorKind {
    /// The index says that the path, version or volume does not exist.
    NotFound,
    /// The operation had no effect and can be retried.
    Unavailable,
    /// A write may or may not have been applied.
    OutcomeUnknown,
    /// The credential has no access.
    PermissionDenied,
    /// The volume's quota is exhausted.
    QuotaExceeded,
    /// The peers have no space for the write, which had no effect.
    NoSpace,
    /// The namespace is not in the state that the operation requires.
    Conflict,
    /// The version of an open file is no longer current.
    Stale,
    /// An argument is not valid or exceeds a limit.
    InvalidArgument,
    /// Any other error.
    Other,
}

impl Error {
    /// Wraps `cause`, the error of the local operation that `context` describes.
    pub fn from_io(context: impl Into<String>, cause: io::Error) -> Self {
        Self::Io { context: context.into(), cause: Arc::new(cause) }
    }

    /// Describes a `reply` that does not fit its request.
    pub fn from_unexpected_reply(reply: impl std::fmt::Debug) -> Self {
        Self::UnexpectedReply(format!("{reply:?}").chars().take(200).collect())
    }

    /// Returns the class of the error.
    pub fn kind(&self) -> ErrorKind {
        match self {
            Self::Index(error) => classify_index_error(error),
            Self::Unavailable(_) | Self::UploadExpired(_) | Self::SpliceUnconfirmed(_) => {
                ErrorKind::Unavailable
            }
            Self::ClusterFull(_) => ErrorKind::NoSpace,
            Self::OutcomeUnknown(_) => ErrorKind::OutcomeUnknown,
            Self::Stale { .. } => ErrorKind::Stale,
            Self::Denied(_) => ErrorKind::PermissionDenied,
            Self::InvalidArgument(_) => ErrorKind::InvalidArgument,
            Self::UnexpectedReply(_) | Self::Io { .. } => ErrorKind::Other,
        }
    }

    /// Returns the error number of a file operation that fails with this error.
    pub fn errno(&self) -> i32 {
        use IndexError::*;
        use PathError::*;
        use std::io::ErrorKind::{QuotaExceeded, StorageFull};
        match (self, self.kind()) {
            (Self::Index(AlreadyExists(_)), _) => libc::EEXIST,
            (Self::Index(NotADirectory(_)), _) => libc::ENOTDIR,
            (Self::Index(IsADirectory(_)), _) => libc::EISDIR,
            (Self::Index(IsASymlink(_)), _) => libc::ELOOP,
            (Self::Index(NotEmpty(_)), _) => libc::ENOTEMPTY,
            (Self::Index(VersionMismatch { .. } | NoSuchVersion { .. }), _) => libc::ESTALE,
            (Self::Index(InvalidPath(NameTooLong(_) | PathTooLong(_) | PathTooDeep(_))), _) => {
                libc::ENAMETOOLONG
            }
            (Self::Index(AccessDenied { restriction: Some(restriction), .. }), _) => {
                match **restriction {
                    WriteRestriction::Snapshot(_) => libc::EROFS,
                    _ => libc::EPERM,
                }
            }
            (Self::Io { cause, .. }, _) if matches!(cause.kind(), StorageFull | QuotaExceeded) => {
                libc::ENOSPC
            }
            (_, ErrorKind::NotFound) => libc::ENOENT,
            (_, ErrorKind::Stale) => libc::ESTALE,
            (_, ErrorKind::PermissionDenied) => libc::EACCES,
            (_, ErrorKind::NoSpace) => libc::ENOSPC,
            (_, ErrorKind::QuotaExceeded) => libc::EDQUOT,
            (_, ErrorKind::Conflict | ErrorKind::InvalidArgument) => libc::EINVAL,
            (_, ErrorKind::Unavailable | ErrorKind::OutcomeUnknown | ErrorKind::Other) => libc::EIO,
        }
    }

    /// Returns the exit code of a command that fails with this error.
    pub fn exit_code(&self) -> u8 {
        match self.kind() {
            ErrorKind::Other | ErrorKind::Stale => 1,
            ErrorKind::InvalidArgument => 2,
            ErrorKind::NotFound => 3,
            ErrorKind::Unavailable | ErrorKind::NoSpace => 4,
            ErrorKind::OutcomeUnknown => 5,
            ErrorKind::PermissionDenied | ErrorKind::QuotaExceeded => 6,
            ErrorKind::Conflict => 7,
        }
    }
}

fn classify_index_error(error: &IndexError) -> ErrorKind {
    use IndexError::*;
    match error {
        NotVoter | Refused(_) | Unavailable(_) | UploadExpired(_) | Aborted => {
            ErrorKind::Unavailable
        }
        RequestExpired => ErrorKind::OutcomeUnknown,
        NotFound(_) | NoSuchVersion { .. } | NoSuchVolume(_) | NoSuchBlob(_) => ErrorKind::NotFound,
        NoSuchMultipartUpload | NoSuchNode(_) => ErrorKind::NotFound,
        AlreadyExists(_) | NotADirectory(_) | IsADirectory(_) | IsASymlink(_) | NotEmpty(_) => {
            ErrorKind::Conflict
        }
        MoveIntoItself(_) | VersionMismatch { .. } | VolumeNotEmpty { .. } => ErrorKind::Conflict,
        Locked(_) | LockLost | LockSuperseded => ErrorKind::Other,
        AccessDenied { .. } | RoleDenied(_) | NoGrant(_) => ErrorKind::PermissionDenied,
        QuotaExceeded { .. } => ErrorKind::QuotaExceeded,
        InvalidPart(_) | InvalidPath(_) | InvalidRequest(_) | LimitExceeded { .. } => {
            ErrorKind::InvalidArgument
        }
    }
}

impl From<IndexError> for Error {
    fn from(error: IndexError) -> Self {
        if let IndexError::UploadExpired(blob_id) = error {
            return Self::UploadExpired(blob_id);
        }
        match classify_index_error(&error) {
            ErrorKind::Unavailable => Self::Unavailable(error.to_string()),
            ErrorKind::OutcomeUnknown => Self::OutcomeUnknown(error.to_string()),
            _ => Self::Index(error),
        }
    }
}

impl From<PathError> for Error {
    fn from(error: PathError) -> Self {
        Self::Index(error.into())
    }
}

impl From<RoutingError> for Error {
    fn from(error: RoutingError) -> Self {
        match error {
            RoutingError::Unavailable { cause, .. }
                if cause.contains(IndexError::FULL_DISKS_CAUSE) =>
            {
                Self::ClusterFull(cause)
            }
            RoutingError::Unavailable { cause, .. } | RoutingError::Unsupported(cause) => {
                Self::Unavailable(cause)
            }
            RoutingError::VolumeNotFound(name) => Self::Index(IndexError::NoSuchVolume(name)),
            RoutingError::NoGrant(user) => Self::Index(IndexError::NoGrant(user)),
            RoutingError::Rejected(_) | RoutingError::Denied(_) => Self::Denied(error.to_string()),
        }
    }
}

/// Extracts the fields of the expected variant of a reply, or evaluates to an error.
macro_rules! expect_reply {
    ($reply:expr, $pattern:pat => $fields:expr) => {
        match $reply {
            $pattern => Ok($fields),
            other => Err($crate::Error::from_unexpected_reply(other)),
        }
    };
}
pub(crate) use expect_reply;
