//! The translation of client errors into error numbers.

use std::io;

use fuser::Errno;
use heronfs_client::{Error, ErrorKind};
use heronfs_proto::index::{IndexError, WriteRestriction};
use heronfs_proto::path::PathError;

pub(crate) type Result<T, E = Errno> = std::result::Result<T, E>;

/// Returns the error number for `error`. `EIO` has many causes, so those are logged.
pub(crate) fn translate_error(error: impl Into<Error>) -> Errno {
    use IndexError::*;
    use PathError::*;
    let error = error.into();
    match (&error, error.kind()) {
        (Error::Index(AlreadyExists(_)), _) => Errno::EEXIST,
        (Error::Index(NotADirectory(_)), _) => Errno::ENOTDIR,
        (Error::Index(IsADirectory(_)), _) => Errno::EISDIR,
        (Error::Index(IsASymlink(_)), _) => Errno::ELOOP,
        (Error::Index(NotEmpty(_)), _) => Errno::ENOTEMPTY,
        (Error::Index(VersionMismatch { .. } | NoSuchVersion { .. }), _) => Errno::ESTALE,
        (Error::Index(InvalidPath(NameTooLong(_) | PathTooLong(_) | PathTooDeep(_))), _) => {
            Errno::ENAMETOOLONG
        }
        (Error::Index(AccessDenied { restriction: Some(restriction), .. }), _) => {
            match **restriction {
                WriteRestriction::Snapshot(_) => Errno::EROFS,
                _ => Errno::EPERM,
            }
        }
        (Error::Io { cause, .. }, _) if is_out_of_space(cause) => Errno::ENOSPC,
        (_, ErrorKind::NotFound) => Errno::ENOENT,
        (_, ErrorKind::Stale) => Errno::ESTALE,
        (_, ErrorKind::PermissionDenied) => Errno::EACCES,
        (_, ErrorKind::NoSpace) => Errno::ENOSPC,
        (_, ErrorKind::QuotaExceeded) => Errno::EDQUOT,
        (_, ErrorKind::Conflict | ErrorKind::InvalidArgument) => Errno::EINVAL,
        (_, ErrorKind::Unavailable | ErrorKind::OutcomeUnknown | ErrorKind::Other) => {
            tracing::warn!(%error, "returning EIO");
            Errno::EIO
        }
    }
}

/// Like [`translate_error`], for an operation on an inode, which is stale if its node is gone.
pub(crate) fn translate_node_error(error: Error) -> Errno {
    if error.kind() == ErrorKind::NotFound { Errno::ESTALE } else { translate_error(error) }
}

/// Returns whether `error` means that the spool or its file system is full.
pub(crate) fn is_out_of_space(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}
