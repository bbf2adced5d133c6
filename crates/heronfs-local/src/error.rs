//! The errors of a local cluster.

use std::io;
use std::path::Path;

/// A local cluster cannot be started or controlled.
#[derive(Debug, thiserror::Error)]
pub enum LocalError {
    /// A system call failed.
    #[error("cannot {operation}: {cause}")]
    Io {
        /// What was attempted.
        operation: String,
        /// The error of the system call.
        cause: io::Error,
    },
    /// A data directory cannot be read.
    #[error(transparent)]
    Store(#[from] heronfs_store::StoreError),
    /// A `heronfs` process failed or did not become ready.
    #[error("{process} failed: {cause}")]
    Process {
        /// The subcommand or the peer.
        process: String,
        /// Its last message.
        cause: String,
    },
    /// The options are out of range or conflict with the directory.
    #[error("{0}")]
    InvalidOptions(String),
}

pub(crate) trait IoContext<T> {
    fn with_context(self, operation: &str, path: &Path) -> Result<T, LocalError>;
}

impl<T, E: Into<io::Error>> IoContext<T> for Result<T, E> {
    fn with_context(self, operation: &str, path: &Path) -> Result<T, LocalError> {
        self.map_err(|cause| LocalError::Io {
            operation: format!("{operation} {}", path.display()),
            cause: cause.into(),
        })
    }
}

/// Treats a missing file as a successful removal.
pub(crate) fn ignore_not_found(result: io::Result<()>) -> io::Result<()> {
    result
        .or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
