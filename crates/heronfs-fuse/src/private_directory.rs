//! The directories that only this user can read, in a parent that can be shared.

use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};

use rustix::fs::{Mode, chmod};
use rustix::process::geteuid;

/// The mode of a file that can be the only copy of its bytes. `systemd-tmpfiles`, which removes old files
/// from `/var/tmp`, skips those with the sticky bit.
pub(crate) const FILE_MODE: u32 = 0o1600;

/// Gives the sticky bit to the files in `directory` that an earlier release has created.
pub(crate) fn exempt_files_from_cleanup(directory: &Path) {
    for entry in fs::read_dir(directory).into_iter().flatten().flatten() {
        if let Ok(metadata) = entry.metadata()
            && metadata.is_file()
            && metadata.mode() & Mode::SVTX.bits() == 0
        {
            let _ = chmod(entry.path(), Mode::from_raw_mode(metadata.mode()) | Mode::SVTX);
        }
    }
}

fn is_own_directory(path: &Path) -> io::Result<bool> {
    match fs::symlink_metadata(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
        result => result.map(|it| it.is_dir() && it.uid() == geteuid().as_raw()),
    }
}

/// Returns the entries of `directory`, and none if that is missing or is not this user's to list.
pub(crate) fn list_entries(directory: &Path) -> io::Result<Vec<fs::DirEntry>> {
    use io::ErrorKind::{NotFound, PermissionDenied};
    match fs::read_dir(directory) {
        Err(error) if matches!(error.kind(), NotFound | PermissionDenied) => Ok(Vec::new()),
        entries => entries?.collect(),
    }
}

fn add_user_id(name: &str) -> String {
    format!("{name}-{}", geteuid().as_raw())
}

/// Returns each directory that [`create_private_directory`] may have returned for these arguments.
pub(crate) fn list_private_directories(parent: &Path, name: &str) -> io::Result<Vec<PathBuf>> {
    let name = add_user_id(name);
    let prefix = format!("{name}-");
    let entries = list_entries(parent)?.into_iter();
    let substitutes = entries.filter(|it| it.file_name().as_bytes().starts_with(prefix.as_bytes()));
    let paths = [parent.join(name)].into_iter().chain(substitutes.map(|entry| entry.path()));
    paths
        .filter_map(|path| is_own_directory(&path).map(|it| it.then_some(path)).transpose())
        .collect()
}

/// Returns this user's directory `NAME-UID` in `parent`, and creates it if necessary. If another user
/// has taken that name, it gets a random suffix.
pub(crate) fn create_private_directory(parent: &Path, name: &str) -> io::Result<PathBuf> {
    let mut path = parent.join(add_user_id(name));
    let is_new = !is_own_directory(&path)?;
    let creation = DirBuilder::new().recursive(true).mode(0o700).create(&path);
    if !is_own_directory(&path)? {
        path.symlink_metadata().map_err(|error| creation.err().unwrap_or(error))?;
        let substitute = match list_private_directories(parent, name)?.pop() {
            Some(substitute) => substitute,
            None => tempfile::TempDir::with_prefix_in(add_user_id(name) + "-", parent)?.keep(),
        };
        tracing::warn!(?path, ?substitute, "the name is not that of a directory of this user");
        path = substitute;
    }
    chmod(&path, Mode::RWXU)?;
    // A shared parent may be unreadable.
    if is_new && let Ok(parent) = File::open(parent) {
        parent.sync_all()?;
    }
    Ok(path)
}
