//! The private directory that keeps the writes of failed commits until the user removes them.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};

use heronfs_proto::index::UnixTime;
use parking_lot::Mutex;
use rangemap::RangeSet;
use rustix::fs::{AtFlags, CWD, FallocateFlags, Mode, chmod, fallocate, linkat};
use rustix::process::geteuid;

/// Leaves room in a file name for the time and for the suffix of the range list.
const MAX_NAME_BYTES: usize = 200;

#[derive(Debug)]
pub(crate) struct RecoveryDirectory {
    parent: PathBuf,
    path: Mutex<PathBuf>,
    used_bytes: AtomicU64,
}

fn is_own_directory(path: &Path) -> bool {
    fs::symlink_metadata(path).is_ok_and(|it| it.is_dir() && it.uid() == geteuid().as_raw())
}

/// Returns this user's recovery directory in `parent`, and creates it if necessary. `parent` can be
/// shared, so another user may have taken the name. It then gets a random suffix.
fn create_private_directory(parent: &Path) -> io::Result<PathBuf> {
    let name = format!("heronfs-recovery-{}", geteuid().as_raw());
    let (mut path, prefix) = (parent.join(&name), format!("{name}-"));
    let creation = DirBuilder::new().recursive(true).mode(0o700).create(&path);
    if !is_own_directory(&path) {
        path.symlink_metadata().map_err(|error| creation.err().unwrap_or(error))?;
        let entries = fs::read_dir(parent).into_iter().flatten().flatten();
        let named = entries.filter(|it| it.file_name().as_bytes().starts_with(prefix.as_bytes()));
        let substitute = match named.map(|entry| entry.path()).find(|it| is_own_directory(it)) {
            Some(substitute) => substitute,
            None => tempfile::TempDir::with_prefix_in(prefix, parent)?.keep(),
        };
        tracing::warn!(
            ?path,
            ?substitute,
            "the recovery directory is not a directory of this user"
        );
        path = substitute;
    }
    chmod(&path, Mode::RWXU)?;
    Ok(path)
}

/// Returns the path of the list of valid ranges of the recovery file `path`.
fn get_list_path(path: &Path) -> PathBuf {
    path.with_added_extension("ranges")
}

fn write_list(path: &Path, ranges: &RangeSet<u64>) -> io::Result<()> {
    let lines = ranges.iter().map(|range| format!("{} {}\n", range.start, range.end - range.start));
    let mut list = File::options().write(true).create_new(true).mode(0o600).open(path)?;
    list.write_all(String::from_iter(lines).as_bytes())?;
    list.sync_all()
}

impl RecoveryDirectory {
    /// Opens this user's recovery directory in `parent`, and creates it if necessary.
    pub(crate) fn open(parent: &Path) -> io::Result<Self> {
        let parent = std::path::absolute(parent)?;
        let path = create_private_directory(&parent).map_err(|error| {
            let message = format!("cannot create a recovery directory in {parent:?}: {error}");
            io::Error::new(error.kind(), message)
        })?;
        let directory = Self { parent, path: path.clone().into(), used_bytes: 0.into() };
        if let used_bytes @ 1.. = directory.measure_usage() {
            tracing::warn!(path = %path.display(), used_bytes, "failed commits await recovery");
        }
        Ok(directory)
    }

    /// Returns the result of the last [`Self::measure_usage`].
    pub(crate) fn get_used_bytes(&self) -> u64 {
        self.used_bytes.load(Ordering::Relaxed)
    }

    /// Returns the disk space that the files occupy, in bytes.
    pub(crate) fn measure_usage(&self) -> u64 {
        let entries = fs::read_dir(&*self.path.lock()).into_iter().flatten();
        let used_bytes =
            entries.filter_map(|entry| Some(entry.ok()?.metadata().ok()?.blocks() * 512)).sum();
        self.used_bytes.store(used_bytes, Ordering::Relaxed);
        used_bytes
    }

    /// Keeps the unnamed `file` durably as `TIME-NAME`, and returns that path. `valid_ranges` go to
    /// `TIME-NAME.ranges`, as one line of offset and length each. If the disk has no room for that list,
    /// they go to the log, and the name ends in `.partial`.
    pub(crate) fn save_file(
        &self,
        mut file: &File,
        name: &str,
        valid_ranges: Option<&RangeSet<u64>>,
    ) -> io::Result<PathBuf> {
        let directory = create_private_directory(&self.parent)?;
        self.path.lock().clone_from(&directory);
        let name = &name[..name.floor_char_boundary(MAX_NAME_BYTES)];
        let mut path = directory.join(format!("{}-{name}", UnixTime::now().0));
        if let Some(ranges) = valid_ranges
            && let Err(error) = write_list(&get_list_path(&path), ranges)
        {
            let _ = fs::remove_file(get_list_path(&path));
            path.add_extension("partial");
            tracing::error!(?path, %error, ?ranges, "cannot list the valid ranges of a recovery file");
        }
        // A link needs no space. File systems without `O_TMPFILE`, such as NFS, refuse it.
        let source = format!("/proc/self/fd/{}", file.as_raw_fd());
        if linkat(CWD, source, CWD, &path, AtFlags::SYMLINK_FOLLOW).is_err() {
            io::copy(&mut file, &mut File::create_new(&path)?)?;
        }
        chmod(&path, Mode::RUSR | Mode::WUSR)?;
        File::open(&path)?.sync_all()?;
        File::open(directory)?.sync_all()?;
        self.measure_usage();
        Ok(path)
    }

    /// Follows an attempt to fill the `gaps` of the recovery file `path` through `file`. Removes its
    /// list if `is_filled`, and otherwise what was filled.
    pub(crate) fn finish_filling(
        &self,
        path: &Path,
        file: &File,
        gaps: &[Range<u64>],
        is_filled: bool,
    ) {
        if is_filled && file.sync_all().is_ok() {
            let _ = fs::remove_file(get_list_path(path));
        } else {
            let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
            gaps.iter().for_each(|gap| _ = fallocate(file, flags, gap.start, gap.end - gap.start));
        }
        self.measure_usage();
    }
}
