//! Writes into a local directory without following links, and publishes only whole files.
//!
//! Every operation is relative to an open directory. Neither a link that was there before nor one
//! that a download created can therefore redirect a write outside the target.

use std::ffi::OsStr;
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::path::Path;
use std::sync::Arc;

use rustix::fs::{
    AtFlags, CWD, Mode, OFlags, fsync, linkat, mkdirat, openat, renameat, symlinkat, unlinkat,
};
use rustix::io::Errno;

const DIRECTORY_FLAGS: OFlags = OFlags::DIRECTORY.union(OFlags::CLOEXEC);

/// An open local directory.
#[derive(Clone)]
pub struct LocalDirectory(Arc<File>);

impl LocalDirectory {
    /// Opens `path`, which the user gave and which may therefore be a link.
    pub fn open(path: &Path) -> io::Result<Self> {
        Ok(Self(Arc::new(openat(CWD, path, DIRECTORY_FLAGS, Mode::empty())?.into())))
    }

    /// Opens the descendant at `relative_path`, creating missing directories.
    pub fn open_descendant(&self, relative_path: &str) -> io::Result<Self> {
        let mut directory = self.0.clone();
        for name in relative_path.split_terminator('/') {
            let open_child =
                || openat(&directory, name, DIRECTORY_FLAGS | OFlags::NOFOLLOW, Mode::empty());
            let child = match open_child() {
                Err(Errno::NOENT) => match mkdirat(&directory, name, Mode::from(0o777)) {
                    Ok(()) | Err(Errno::EXIST) => open_child(),
                    Err(error) => Err(error),
                },
                result => result,
            };
            directory = Arc::new(child?.into());
        }
        Ok(Self(directory))
    }

    /// Returns the directory as a file, to change its attributes.
    pub fn as_file(&self) -> &File {
        &self.0
    }

    /// Makes the names in this directory durable.
    pub fn sync_entries(&self) -> io::Result<()> {
        match fsync(&self.0) {
            // The file system has no such operation, as with CIFS.
            Err(Errno::INVAL) => Ok(()),
            result => Ok(result?),
        }
    }

    /// Opens the existing entry `name` for reading, unless it is a link.
    pub fn open_file(&self, name: &OsStr) -> io::Result<File> {
        let flags = OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
        Ok(openat(&self.0, name, flags, Mode::empty())?.into())
    }

    /// Creates the link `name`, or replaces the file or link of that name.
    pub fn create_symlink(&self, name: &OsStr, target: &str) -> io::Result<()> {
        let temporary_name = generate_temporary_name();
        symlinkat(target, &self.0, &temporary_name)?;
        self.rename_or_remove(&temporary_name, name)
    }

    /// Creates a file with `mode`, less the umask, that has no name until it is published.
    pub fn stage_file(self, mode: u32) -> io::Result<(StagedFile, File)> {
        let (flags, mode) = (OFlags::RDWR | OFlags::CLOEXEC, Mode::from(mode));
        // Not even SIGKILL leaves an anonymous file behind, but NFS and FAT have none.
        let (file, temporary_name) = match openat(&self.0, ".", flags | OFlags::TMPFILE, mode) {
            Ok(file) => (file, None),
            Err(_) => {
                let name = generate_temporary_name();
                (openat(&self.0, &name, flags | OFlags::CREATE | OFlags::EXCL, mode)?, Some(name))
            }
        };
        Ok((StagedFile { directory: self, temporary_name }, file.into()))
    }

    fn rename_or_remove(&self, temporary_name: &str, name: &OsStr) -> io::Result<()> {
        let result = renameat(&self.0, temporary_name, &self.0, name);
        Ok(result.inspect_err(|_| self.remove_temporary_file(temporary_name))?)
    }

    fn remove_temporary_file(&self, temporary_name: &str) {
        // The caller is already reporting the error that made the file useless.
        let _ = unlinkat(&self.0, temporary_name, AtFlags::empty());
    }
}

/// The directory entry of an incomplete file. Dropping it discards the file.
pub struct StagedFile {
    directory: LocalDirectory,
    temporary_name: Option<String>,
}

impl StagedFile {
    /// Returns whether the file has no name. Only local file systems with sparse files permit that.
    pub fn is_anonymous(&self) -> bool {
        self.temporary_name.is_none()
    }

    /// Fsyncs `file` and gives it `name`, replacing any file or link of that name atomically.
    pub fn publish(mut self, file: &File, name: &OsStr) -> io::Result<()> {
        file.sync_data()?;
        if let Some(temporary_name) = self.temporary_name.take() {
            return self.directory.rename_or_remove(&temporary_name, name);
        }
        let source = format!("/proc/self/fd/{}", file.as_raw_fd());
        let link_as =
            |name: &OsStr| linkat(CWD, &source, &self.directory.0, name, AtFlags::SYMLINK_FOLLOW);
        match link_as(name) {
            Err(Errno::EXIST) => {
                let temporary_name = generate_temporary_name();
                link_as(temporary_name.as_ref())?;
                self.directory.rename_or_remove(&temporary_name, name)
            }
            result => Ok(result?),
        }
    }
}

impl Drop for StagedFile {
    fn drop(&mut self) {
        if let Some(temporary_name) = &self.temporary_name {
            self.directory.remove_temporary_file(temporary_name);
        }
    }
}

fn generate_temporary_name() -> String {
    format!(".heronfs-{:016x}.partial", rand::random::<u64>())
}
