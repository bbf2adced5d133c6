//! Private and durable files and directories.

use std::fs::{self, DirBuilder, File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::Path;

use crate::StoreError;
use crate::error::IoContext;

/// Creates `path` and its missing ancestors with mode 0700, and fsyncs each new directory entry.
pub fn create_private_directory(path: &Path) -> Result<(), StoreError> {
    if path.is_dir() {
        return Ok(());
    }
    let parent = get_parent(path);
    if parent != path {
        create_private_directory(parent)?;
    }
    DirBuilder::new().recursive(true).mode(0o700).create(path).with_context("create", path)?;
    sync_directory(parent)
}

/// Replaces the file at `path` with `content`, durably and with mode 0600. After a crash the file
/// has its old or its new content. Calls for one `path` must not overlap.
pub fn write_file_atomically(path: &Path, content: &[u8]) -> Result<(), StoreError> {
    let temporary_path = path.with_added_extension("tmp");
    let mut file = open_private_file(&temporary_path, true)?;
    file.write_all(content).with_context("write", &temporary_path)?;
    file.sync_data().with_context("fsync", &temporary_path)?;
    fs::rename(&temporary_path, path).with_context("rename", &temporary_path)?;
    sync_directory(get_parent(path))
}

/// Opens `path` for writing, creating it with mode 0600.
pub(crate) fn open_private_file(path: &Path, truncate: bool) -> Result<File, StoreError> {
    let mut options = OpenOptions::new();
    options.write(true).create(true).truncate(truncate).mode(0o600);
    options.open(path).with_context("create", path)
}

/// Reads the file at `path`. Only `ENOENT` gives `None`.
pub fn read_file_if_present(path: &Path) -> Result<Option<Vec<u8>>, StoreError> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some).with_context("read", path),
    }
}

/// Reads the file at `path`. A missing file reads as empty.
pub(crate) fn read_optional_file(path: &Path) -> Result<Vec<u8>, StoreError> {
    read_file_if_present(path).map(Option::unwrap_or_default)
}

/// Removes the file at `path` if it exists.
pub(crate) fn remove_optional_file(path: &Path) -> Result<(), StoreError> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result.with_context("remove", path),
    }
}

/// Makes the entries of the directory at `path` durable.
pub(crate) fn sync_directory(path: &Path) -> Result<(), StoreError> {
    File::open(path).and_then(|directory| directory.sync_all()).with_context("fsync", path)
}

/// Ignores the refusal of a read-only file system. Its files can still be read and copied.
pub(crate) fn ignore_read_only(result: Result<(), StoreError>) -> Result<(), StoreError> {
    match result {
        Err(StoreError::Io { cause, .. }) if cause.kind() == io::ErrorKind::ReadOnlyFilesystem => {
            Ok(())
        }
        result => result,
    }
}

fn get_parent(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}
