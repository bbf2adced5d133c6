//! The checks of a mount point that precede a mount, and the search for it afterwards.

use std::ffi::OsString;
use std::fs::{File, Permissions, TryLockError};
use std::io;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus};
use std::thread::sleep;
use std::time::{Duration, Instant};

use procfs::process::Process;
use rustix::fs::{
    AtFlags, CWD, Dir, Mode, OFlags, ResolveFlags, StatxAttributes, StatxFlags, openat2, statx,
};

/// The file system type of a mount, as the kernel lists it.
const FILE_SYSTEM_TYPE: &str = "fuse.heronfs";
const OWNER_WRITE_BIT: u32 = 0o200;
const LOCK_TIMEOUT: Duration = Duration::from_secs(10);
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// A directory without a live mount of heronfs. Another daemon waits until this is dropped.
pub(crate) struct FreeMountPoint {
    pub absolute_path: PathBuf,
    /// It is locked, and stays the local directory once the mount covers it.
    directory: File,
    /// The permissions to restore. A read-only mount point takes no files while it is not mounted, but
    /// `fusermount3` needs a writable one.
    read_only_permissions: Option<Permissions>,
}

impl FreeMountPoint {
    /// A second mount would hide the open files of the first, so that is an error.
    pub(crate) fn acquire(path: &Path) -> io::Result<Self> {
        detach_dead_mount(path)?;
        // Unlike `.`, the absolute path leads to a mount that covers the working directory.
        let absolute_path = path.canonicalize()?;
        let (path, directory) = (&absolute_path, lock_directory(&absolute_path)?);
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
        let mut mount_point = Self { absolute_path, directory, read_only_permissions: None };
        mount_point.make_writable().map(|()| mount_point)
    }

    fn make_writable(&mut self) -> io::Result<()> {
        let (metadata, user_id) = (self.directory.metadata()?, rustix::process::geteuid());
        if metadata.mode() & OWNER_WRITE_BIT == 0
            && metadata.uid() == user_id.as_raw()
            && !user_id.is_root()
        {
            let permissions = Permissions::from_mode(metadata.mode() | OWNER_WRITE_BIT);
            self.directory.set_permissions(permissions)?;
            self.read_only_permissions = Some(metadata.permissions());
        }
        Ok(())
    }
}

impl Drop for FreeMountPoint {
    fn drop(&mut self) {
        let mount_point = self.absolute_path.display();
        if let Some(permissions) = self.read_only_permissions.take()
            && let Err(error) = self.directory.set_permissions(permissions)
        {
            tracing::warn!(%mount_point, %error, "cannot make the mount point read-only again");
        }
        let entries = Dir::read_from(&self.directory).into_iter().flatten().flatten();
        let mut names = entries.map(|entry| entry.file_name().to_string_lossy().into_owned());
        if let Some(name) = names.find(|name| name != "." && name != "..") {
            let message =
                "the mount point has local files, which the mount hides and does not store";
            tracing::warn!(%mount_point, name, "{message}");
        }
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
        // Another daemon can have detached it first.
        run_fusermount(mount_point)?;
    }
    Ok(())
}

fn run_fusermount(mount_point: &Path) -> io::Result<ExitStatus> {
    Command::new("fusermount3").args(["-u", "-z", "--"]).arg(mount_point).status()
}

pub(crate) fn detach_mount(mount_point: &Path) -> io::Result<()> {
    match run_fusermount(mount_point)? {
        status if status.success() => Ok(()),
        status => Err(io::Error::other(format!("`fusermount3 -u` failed with {status}"))),
    }
}

/// Returns the device of `path`, unless that contains a symbolic link. It sends no request to a mount.
pub(crate) fn read_device_number(path: &Path) -> Option<(u32, u32)> {
    let flags = OFlags::PATH | OFlags::CLOEXEC;
    let file = openat2(CWD, path, flags, Mode::empty(), ResolveFlags::NO_SYMLINKS).ok()?;
    let flags = AtFlags::STATX_DONT_SYNC | AtFlags::EMPTY_PATH;
    let attributes = statx(file, "", flags, StatxFlags::empty()).ok()?;
    Some((attributes.stx_dev_major, attributes.stx_dev_minor))
}

/// Returns a path that leads to the root of the file system on the device `major`:`minor`.
pub(crate) fn search_mount_point((major, minor): (u32, u32)) -> Option<PathBuf> {
    // `procfs` neither decodes these paths nor accepts one that is not UTF-8.
    let (table, device) = (std::fs::read("/proc/self/mountinfo").ok()?, format!("{major}:{minor}"));
    table.split(|&byte| byte == b'\n').find_map(|line| {
        let fields = Vec::from_iter(line.split(|&byte| byte == b' '));
        let [_, _, line_device, b"/", escaped_path, ..] = fields[..] else { return None };
        let path = (line_device == device.as_bytes()).then(|| decode_path(escaped_path))??;
        (read_device_number(&path) == Some((major, minor))).then_some(path)
    })
}

/// Returns the mount point and the device of each mount of heronfs.
pub(crate) fn list_heronfs_mounts() -> Vec<(PathBuf, (u32, u32))> {
    let table = std::fs::read("/proc/self/mountinfo").unwrap_or_default();
    let parse_line = |line: &[u8]| {
        let fields = Vec::from_iter(line.split(|&byte| byte == b' '));
        fields.windows(2).find(|it| *it == [b"-", FILE_SYSTEM_TYPE.as_bytes()])?;
        let (major, minor) = str::from_utf8(fields.get(2)?).ok()?.split_once(':')?;
        Some((decode_path(fields.get(4)?)?, (major.parse().ok()?, minor.parse().ok()?)))
    };
    table.split(|&byte| byte == b'\n').filter_map(parse_line).collect()
}

/// In the table of mounts, each backslash starts the three octal digits of a byte.
fn decode_path(escaped_path: &[u8]) -> Option<PathBuf> {
    let mut pieces = escaped_path.split(|&byte| byte == b'\\');
    let mut path = pieces.next()?.to_vec();
    for piece in pieces {
        let (digits, rest) = piece.split_at_checked(3)?;
        path.push(u8::from_str_radix(str::from_utf8(digits).ok()?, 8).ok()?);
        path.extend(rest);
    }
    Some(OsString::from_vec(path).into())
}
