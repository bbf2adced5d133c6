//! The errors of the store.

use std::io;
use std::path::{Path, PathBuf};

use heronfs_proto::codec::DecodeError;
use heronfs_proto::{ChunkId, Hash};
use rustix::io::Errno;

/// A store operation failed.
#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    /// The chunk is not stored, or its file was removed by another program.
    #[error("chunk {0} is not stored")]
    NotFound(ChunkId),
    /// The stored copy is truncated or does not match its hashes.
    #[error("chunk {chunk_id} is corrupt: {cause}")]
    Corrupt {
        /// The chunk.
        chunk_id: ChunkId,
        /// The check that failed.
        cause: String,
    },
    /// The written data does not have the expected hash. Nothing was stored.
    #[error("chunk {chunk_id} has hash {actual_hash}, expected {expected_hash}")]
    HashMismatch {
        /// The chunk.
        chunk_id: ChunkId,
        /// The hash that the caller gave.
        expected_hash: Box<Hash>,
        /// The hash of the written data.
        actual_hash: Box<Hash>,
    },
    /// The written data is empty or longer than a chunk.
    #[error("chunk {chunk_id} has {length} bytes, expected 1 to {max_length}")]
    InvalidLength {
        /// The chunk.
        chunk_id: ChunkId,
        /// The number of bytes written.
        length: u64,
        /// The chunk size of the cluster.
        max_length: u64,
    },
    /// The configured capacity is used up, or the file system is full.
    #[error("no space left in {}", path.display())]
    Full {
        /// The file or directory that could not grow.
        path: PathBuf,
    },
    /// Another process has the data directory open.
    #[error("data directory {} is in use by another process", .0.display())]
    Locked(PathBuf),
    /// The data directory or a chunk has a format that this release cannot read.
    #[error("cannot open {}: {cause}", path.display())]
    UnsupportedFormat {
        /// The data directory or the chunk file.
        path: PathBuf,
        /// The version mismatch.
        cause: DecodeError,
    },
    /// Any other failure of a system call.
    #[error("cannot {operation} {}: {cause}", path.display())]
    Io {
        /// What was attempted, as a verb.
        operation: &'static str,
        /// The file or directory.
        path: PathBuf,
        /// The error of the system call.
        cause: io::Error,
    },
}

impl StoreError {
    /// Returns whether space, descriptors or memory ran out, which says nothing about the disk.
    pub fn is_resource_shortage(&self) -> bool {
        match self {
            Self::Io { cause, .. } => Errno::from_io_error(cause)
                .is_some_and(|errno| [Errno::MFILE, Errno::NFILE, Errno::NOMEM].contains(&errno)),
            _ => matches!(self, Self::Full { .. }),
        }
    }
}

/// Converts an I/O result into a [`StoreError`] that names the operation and the path.
pub(crate) trait IoContext<T> {
    fn with_context(self, operation: &'static str, path: &Path) -> Result<T, StoreError>;
}

impl<T, E: Into<io::Error>> IoContext<T> for Result<T, E> {
    fn with_context(self, operation: &'static str, path: &Path) -> Result<T, StoreError> {
        self.map_err(|error| {
            let (cause, path): (io::Error, _) = (error.into(), path.to_owned());
            match cause.kind() {
                io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => {
                    StoreError::Full { path }
                }
                _ => StoreError::Io { operation, path, cause },
            }
        })
    }
}
