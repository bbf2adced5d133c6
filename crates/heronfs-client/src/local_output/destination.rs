//! The meaning of a local path that the user names as the destination of one file.

use std::fs::{self, File};
use std::io;
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::fs::{PROC_SUPER_MAGIC, statfs};
use rustix::io::Errno;

/// Linux follows this many symbolic links in one path.
const MAX_LINK_COUNT: usize = 40;

/// Where `get` writes a file.
pub enum Destination {
    /// A path that is created or replaced atomically.
    Path(PathBuf),
    /// A device, a FIFO or an open descriptor such as /dev/stdout. A rename would replace it.
    Stream(File),
}

impl Destination {
    /// Follows the symbolic links at the end of `path`. As for `cp`, a dangling link is an error.
    pub fn resolve(path: &Path) -> io::Result<Self> {
        let mut path = path.to_owned();
        match path.metadata() {
            Ok(metadata) if !metadata.is_file() => return open_stream(&path).map(Self::Stream),
            Err(error) if path.is_symlink() => return Err(error),
            _ => {}
        }
        for _ in 0..=MAX_LINK_COUNT {
            if !path.is_symlink() {
                return Ok(Self::Path(path));
            }
            // A link in /proc denotes an open file, whose name may be gone or belong to another.
            if statfs(get_parent(&path))?.f_type == PROC_SUPER_MAGIC {
                return open_stream(&path).map(Self::Stream);
            }
            path = get_parent(&path).join(fs::read_link(&path)?);
        }
        Err(Errno::LOOP.into())
    }
}

/// Returns the directory that contains `path`.
pub fn get_parent(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

fn open_stream(path: &Path) -> io::Result<File> {
    let metadata = path.metadata()?;
    // A duplicate shares its offset with the shell, and works for a socket. A new open does neither.
    for descriptor in [io::stdout().as_fd(), io::stderr().as_fd()] {
        let file = File::from(descriptor.try_clone_to_owned()?);
        let other = file.metadata()?;
        if (other.dev(), other.ino()) == (metadata.dev(), metadata.ino()) {
            return Ok(file);
        }
    }
    File::options().write(true).append(metadata.is_file()).open(path)
}
