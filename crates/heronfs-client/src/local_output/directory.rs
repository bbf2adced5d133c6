//! Writes into a local directory without following links, and publishes only whole files.
//!
//! Every operation is relative to an open directory. Neither a link that was there before nor one
//! that a download created can therefore redirect a write outside the target.

use std::ffi::OsStr;
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use rustix::fs::{
    AtFlags, CWD, Dir, Mode, OFlags, fsync, linkat, mkdirat, openat, renameat, statat, symlinkat,
    unlinkat,
};
use rustix::io::Errno;

const DIRECTORY_FLAGS: OFlags = OFlags::DIRECTORY.union(OFlags::CLOEXEC);

/// An open local directory.
#[derive(Clone)]
pub struct LocalDirectory {
    file: Arc<File>,
    expects_new_names: bool,
}

impl From<File> for LocalDirectory {
    fn from(file: File) -> Self {
        Self { file: file.into(), expects_new_names: false }
    }
}

impl LocalDirectory {
    /// Opens `path`, which the user gave and which may therefore be a link.
    pub fn open(path: &Path) -> io::Result<Self> {
        Ok(File::from(openat(CWD, path, DIRECTORY_FLAGS, Mode::empty())?).into())
    }

    /// With `expects_new_names`, a file or link that would replace an entry with another spelling fails.
    pub fn expect_new_names(self, expects_new_names: bool) -> Self {
        Self { expects_new_names, ..self }
    }

    /// Fails if `name` denotes an entry whose name differs, as on a file system that ignores case.
    pub fn check_spelling(&self, name: &OsStr) -> io::Result<()> {
        match statat(&self.file, name, AtFlags::SYMLINK_NOFOLLOW) {
            Err(Errno::NOENT) => return Ok(()),
            result => result?,
        };
        for entry in Dir::read_from(&self.file)? {
            if entry?.file_name().to_bytes() == name.as_bytes() {
                return Ok(());
            }
        }
        let cause = "its file system takes it for an entry whose name differs, such as in case; \
            rename or exclude one of them";
        Err(io::Error::new(io::ErrorKind::AlreadyExists, cause))
    }

    /// Opens the descendant at `relative_path`, creating missing directories.
    pub fn open_descendant(&self, relative_path: &str) -> io::Result<Self> {
        let mut directory = self.file.clone();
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
        Ok(Self { file: directory, expects_new_names: false })
    }

    /// Returns the directory as a file, to change its attributes.
    pub fn as_file(&self) -> &File {
        &self.file
    }

    /// Makes the names in this directory durable.
    pub fn sync_entries(&self) -> io::Result<()> {
        match fsync(&self.file) {
            // The file system has no such operation, as with CIFS.
            Err(Errno::INVAL) => Ok(()),
            result => Ok(result?),
        }
    }

    /// Opens the existing entry `name` for reading, unless it is a link.
    pub fn open_file(&self, name: &OsStr) -> io::Result<File> {
        let flags = OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
        Ok(openat(&self.file, name, flags, Mode::empty())?.into())
    }

    /// Creates the link `name`, or replaces the file or link of that name.
    pub fn create_symlink(&self, name: &OsStr, target: &str) -> io::Result<()> {
        let temporary_name = generate_temporary_name();
        symlinkat(target, &self.file, &temporary_name)?;
        self.rename_or_remove(&temporary_name, name)
    }

    /// Creates a file with `mode`, less the umask, that has no name until it is published.
    pub fn stage_file(self, mode: u32) -> io::Result<(StagedFile, File)> {
        let (flags, mode) = (OFlags::RDWR | OFlags::CLOEXEC, Mode::from(mode));
        // Not even SIGKILL leaves an anonymous file behind, but NFS and FAT have none.
        let (file, temporary_name) = match openat(&self.file, ".", flags | OFlags::TMPFILE, mode) {
            Ok(file) => (file, None),
            Err(_) => {
                let name = generate_temporary_name();
                (
                    openat(&self.file, &name, flags | OFlags::CREATE | OFlags::EXCL, mode)?,
                    Some(name),
                )
            }
        };
        Ok((StagedFile { directory: self, temporary_name }, file.into()))
    }

    fn rename_or_remove(&self, temporary_name: &str, name: &OsStr) -> io::Result<()> {
        // The file systems that ignore case can lack `RENAME_NOREPLACE`.
        static NEW_NAME_LOCK: Mutex<()> = Mutex::new(());
        let guard = self.expects_new_names.then(|| NEW_NAME_LOCK.lock());
        let result = guard.as_ref().map_or(Ok(()), |_| self.check_spelling(name));
        let rename = |()| Ok(renameat(&self.file, temporary_name, &self.file, name)?);
        result.and_then(rename).inspect_err(|_| self.remove_temporary_file(temporary_name))
    }

    fn remove_temporary_file(&self, temporary_name: &str) {
        // The caller is already reporting the error that made the file useless.
        let _ = unlinkat(&self.file, temporary_name, AtFlags::empty());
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
        let link_as = |name: &OsStr| {
            linkat(CWD, &source, &self.directory.file, name, AtFlags::SYMLINK_FOLLOW)
        };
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
