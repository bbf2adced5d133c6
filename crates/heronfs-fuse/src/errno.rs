//! The translation of client errors into error numbers.

use std::io;

use fuser::Errno;
use heronfs_client::{Error, ErrorKind};

pub(crate) type Result<T, E = Errno> = std::result::Result<T, E>;

/// Returns the error number for `error`. `EIO` has many causes, so those are logged.
pub(crate) fn translate_error(error: impl Into<Error>) -> Errno {
    let error = error.into();
    let errno = Errno::from_i32(error.errno());
    if errno == Errno::EIO {
        tracing::warn!(%error, "returning EIO");
    }
    errno
}

/// Like [`translate_error`], for an operation on an inode, which is stale if its node is gone.
pub(crate) fn translate_node_error(error: Error) -> Errno {
    if error.kind() == ErrorKind::NotFound { Errno::ESTALE } else { translate_error(error) }
}

/// Returns whether `error` means that the spool or its file system is full.
pub(crate) fn is_out_of_space(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}
