//! The two ways in which an operation fails: a refusal, or a failure of the local database.

use heronfs_proto::FeatureLevel;
use heronfs_proto::codec::DecodeError;
use heronfs_proto::index::IndexError;
pub(crate) use heronfs_proto::index::check_limit;
use heronfs_proto::path::PathError;

/// The local database failed or is corrupt. Abort the transaction: this copy of the state must not
/// be used again until a snapshot replaces it.
#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    /// redb failed.
    #[error("index database failed: {0}")]
    Database(#[from] redb::Error),
    /// A record cannot be decoded.
    #[error("index record is corrupt: {0}")]
    Decode(#[from] DecodeError),
    /// Records are missing or contradict each other.
    #[error("index state is corrupt: {0}")]
    Inconsistent(&'static str),
    /// A bug: a command has set a field of a higher level than its own.
    #[error("an index record needs feature level {0}, but its command has a lower one")]
    LevelNotFinalized(FeatureLevel),
}

impl From<redb::StorageError> for StorageError {
    fn from(error: redb::StorageError) -> Self {
        Self::Database(error.into())
    }
}

impl From<redb::TableError> for StorageError {
    fn from(error: redb::TableError) -> Self {
        Self::Database(error.into())
    }
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum Failure {
    /// Every replica reaches the same refusal.
    #[error(transparent)]
    Refused(#[from] IndexError),
    #[error(transparent)]
    Storage(#[from] StorageError),
}

impl From<PathError> for Failure {
    fn from(error: PathError) -> Self {
        Self::Refused(error.into())
    }
}

pub(crate) type Result<T, E = Failure> = std::result::Result<T, E>;

/// Separates a refusal, which is the caller's result, from a failure of the database.
pub(crate) fn split_failure<T>(result: Result<T>) -> Result<Result<T, IndexError>, StorageError> {
    match result {
        Ok(value) => Ok(Ok(value)),
        Err(Failure::Refused(error)) => Ok(Err(error)),
        Err(Failure::Storage(error)) => Err(error),
    }
}

/// Returns [`IndexError::InvalidRequest`] with `message` unless `is_valid`.
pub(crate) fn check_argument(is_valid: bool, message: &str) -> Result<(), IndexError> {
    if is_valid { Ok(()) } else { Err(IndexError::InvalidRequest(message.to_owned())) }
}
