//! The checks of a mount point that precede a mount.

use std::fs::{File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread::sleep;
use std::time::{Duration, Instant};

use procfs::process::Process;
use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statx};

use crate::unmount_watch::read_device_number;

/// The file system type of a mount, as the kernel lists it.
const FILE_SYSTEM_TYPE: &str = "fuse.heronfs";
const LOCK_TIMEOUT: Duration = Duration::from_secs(10);
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// A directory without a live mount of heronfs. Another daemon waits until this is dropped.
pub(crate) struct FreeMountPoint {
    pub absolute_path: PathBuf,
    _lock: File,
}

impl FreeMountPoint {
    /// A second mount would hide the open files of the first, so that is an error.
    pub(crate) fn acquire(path: &Path) -> io::Result<Self> {
        detach_dead_mount(path)?;
        // Unlike `.`, the absolute path leads to a mount that covers the working directory.
        let absolute_path = path.canonicalize()?;
        let (path, lock) = (&absolute_path, lock_directory(&absolute_path)?);
        let mounts = Process::myself().and_then(|it| it.mountinfo()).map_err(io::Error::other)?;
        let (major, minor) = read_device_number(path).unwrap_or_default();
        let device = format!("{major}:{minor}");
        if is_mount_root(path)
            && mounts.iter().any(|it| it.fs_type == FILE_SYSTEM_TYPE && it.majmin == device)
        {
            let message =
                "heronfs is already mounted there; unmount it first with `fusermount3 -u`";
            return Err(io::Error::new(io::ErrorKind::ResourceBusy, message));
        }
        Ok(Self { absolute_path, _lock: lock })
    }
}

/// Another daemon holds the lock only until it has mounted, but any reader of `path` can take it.
fn lock_directory(path: &Path) -> io::Result<File> {
    let (directory, deadline) = (File::open(path)?, Instant::now() + LOCK_TIMEOUT);
    loop {
        match directory.try_lock() {
            Ok(()) => return Ok(directory),
            Err(TryLockError::Error(error)) => return Err(error),
            Err(TryLockError::WouldBlock) if Instant::now() < deadline => sleep(LOCK_POLL_INTERVAL),
            Err(TryLockError::WouldBlock) => {
                let message = "another process holds an `flock` on that directory";
                return Err(io::Error::new(io::ErrorKind::ResourceBusy, message));
            }
        }
    }
}

fn is_mount_root(path: &Path) -> bool {
    statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::empty())
        .is_ok_and(|it| it.stx_attributes.contains(StatxAttributes::MOUNT_ROOT))
}

/// A daemon that was killed leaves a mount on which every call fails. This lets it restart.
fn detach_dead_mount(mount_point: &Path) -> io::Result<()> {
    if mount_point.metadata().is_err_and(|error| {
        matches!(error.kind(), io::ErrorKind::NotConnected | io::ErrorKind::ConnectionAborted)
    }) {
        tracing::info!(mount_point = %mount_point.display(), "detaching a mount without a daemon");
        Command::new("fusermount3").args(["-u", "-z", "--"]).arg(mount_point).status()?;
    }
    Ok(())
}
