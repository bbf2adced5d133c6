//! Checks of the inventory and of the data directory against the file system.

use std::fs;
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;

use heronfs_proto::ChunkId;
use rustix::fs::Access;

use crate::error::IoContext;
use crate::files::{open_private_file, remove_optional_file};
use crate::{Store, StoreError};

impl Store {
    /// Checks with one `stat` that the file of a chunk exists and is longer than its data.
    pub fn check_chunk_file(&self, chunk_id: ChunkId) -> Result<(), StoreError> {
        let length = self.get_chunk_length(chunk_id).ok_or(StoreError::NotFound(chunk_id))?;
        let path = self.get_chunk_path(chunk_id, length);
        let metadata = match fs::metadata(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                return Err(StoreError::NotFound(chunk_id));
            }
            result => result.with_context("stat", &path)?,
        };
        if metadata.is_file() && metadata.len() > length.into() {
            return Ok(());
        }
        let cause = format!("its file has {} bytes, expected more than {length}", metadata.len());
        Err(StoreError::Corrupt { chunk_id, cause })
    }

    /// Checks that the data directory is still the one that was locked, and that the kernel permits
    /// writes to the chunk directory. It writes nothing.
    pub fn check_directory(&self) -> Result<(), StoreError> {
        let (path, locked_directory) = self.data_directory();
        let get_identity = |metadata: fs::Metadata| (metadata.dev(), metadata.ino());
        let locked = locked_directory.metadata().map(get_identity).with_context("stat", path)?;
        if fs::metadata(path).map(get_identity).with_context("stat", path)? != locked {
            let cause = io::Error::other("the directory was unmounted or replaced");
            return Err(cause).with_context("use", path);
        }
        let access = Access::READ_OK | Access::WRITE_OK | Access::EXEC_OK;
        rustix::fs::access(self.chunk_directory(), access)
            .with_context("write to", self.chunk_directory())
    }

    /// Creates, writes, fsyncs and removes a file in the chunk directory.
    pub fn probe_write(&self) -> Result<(), StoreError> {
        let path = self.allocate_partial_path();
        let mut file = open_private_file(&path, true)?;
        let result = file.write_all(&[0]).and_then(|()| file.sync_data());
        result.with_context("write", &path).and(remove_optional_file(&path))
    }
}
