//! Finds the sources of a running `mv` that are on another mount of heronfs.
//!
//! Linux gives each mount its own device number, so `mv` takes one file on two mounts for two files. It
//! removes the destination before it opens the source, and no daemon receives the rename.

use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use heronfs_proto::index::UnixTime;
use rustix::fs::{CWD, Mode, OFlags, ResolveFlags, openat2};

use crate::mount_point::list_heronfs_mounts;

/// Linux follows at most this many symbolic links in one path.
const MAX_LINK_COUNT: usize = 40;

/// What another mount shows of a source.
pub(crate) struct MoveSource {
    pub inode_number: u64,
    pub parent_number: u64,
    pub size: u64,
    pub modified: UnixTime,
    pub changed: UnixTime,
}

/// Returns the sources among the `arguments` of `mv`, which exclude its own name.
fn select_sources<'a>(arguments: &[&'a [u8]]) -> Vec<&'a Path> {
    let mut groups = arguments.splitn(2, |it| *it == b"--");
    let (options, mut operands): (Vec<&[u8]>, _) =
        groups.next().into_iter().flatten().partition(|it| it.starts_with(b"-"));
    operands.extend(groups.flatten());
    let names_target =
        |it: &&[u8]| it.starts_with(b"--t") || !it.starts_with(b"--") && it.contains(&b't');
    if !options.iter().any(names_target) {
        operands.pop();
    }
    operands.into_iter().map(|it| Path::new(OsStr::from_bytes(it))).collect()
}

/// Resolves the symbolic links of the absolute `path`, except those below `mount_points`. A request to the
/// daemon's own mount would keep it from exiting if it were killed meanwhile.
fn resolve_local_links(path: &Path, mount_points: &[&Path]) -> Option<PathBuf> {
    let (mut resolved, mut link_count) = (PathBuf::new(), 0);
    let mut pending = Vec::from_iter(path.iter().rev().map(OsStr::to_owned));
    while let Some(name) = pending.pop() {
        if name == ".." {
            resolved.pop();
            continue;
        }
        resolved.push(name);
        if !mount_points.iter().any(|it| resolved.starts_with(it))
            && let Ok(target) = fs::read_link(&resolved)
        {
            link_count = Some(link_count + 1).filter(|count| *count <= MAX_LINK_COUNT)?;
            resolved.pop();
            pending.extend(target.iter().rev().map(OsStr::to_owned));
        }
    }
    Some(resolved)
}

fn read_metadata(path: &Path) -> Option<fs::Metadata> {
    let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let file = openat2(CWD, path, flags, Mode::empty(), ResolveFlags::NO_SYMLINKS).ok()?;
    fs::File::from(file).metadata().ok()
}

/// Returns the sources with the last name `name` that are on a mount of heronfs other than `own_device`.
/// `read_invocation` returns the command line and the working directory of `mv`. It blocks on the other mounts.
pub(crate) fn list_move_sources(
    read_invocation: impl FnOnce() -> Option<(Vec<u8>, PathBuf)>,
    name: &OsStr,
    own_device: (u32, u32),
) -> Vec<MoveSource> {
    let mounts = list_heronfs_mounts();
    // A command line can have megabytes, and `mv` removes a file for each argument.
    let has_other_mount = mounts.iter().any(|(_, device)| *device != own_device);
    let Some((command_line, working_directory)) = has_other_mount.then(read_invocation).flatten()
    else {
        return Vec::new();
    };
    let mount_points = Vec::from_iter(mounts.iter().map(|(path, _)| path.as_path()));
    let describe_source = |source: &Path| {
        let parent = working_directory.join(source.parent()?);
        let parent = resolve_local_links(&parent, &mount_points)?;
        let devices = mounts.iter().filter(|(path, _)| parent.starts_with(path)).map(|it| it.1);
        if devices.clone().next().is_none() || devices.clone().any(|it| it == own_device) {
            return None;
        }
        let file = read_metadata(&parent.join(name))?;
        Some(MoveSource {
            inode_number: file.ino(),
            parent_number: read_metadata(&parent)?.ino(),
            size: file.len(),
            modified: file.modified().ok()?.into(),
            changed: UnixTime(file.ctime().checked_mul(1_000_000_000)? + file.ctime_nsec()),
        })
    };
    let arguments = command_line.split(|&byte| byte == 0).skip(1).filter(|it| !it.is_empty());
    let sources = select_sources(&Vec::from_iter(arguments)).into_iter();
    sources.filter(|source| source.file_name() == Some(name)).filter_map(describe_source).collect()
}
