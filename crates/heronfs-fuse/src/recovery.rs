//! The private directory that keeps the writes of failed commits until the user removes them.

use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};

use heronfs_proto::index::UnixTime;
use rangemap::RangeSet;
use rustix::fs::{AtFlags, CWD, Mode, chmod, linkat};

/// Leaves room in a file name for the time and for the suffix of the range list.
const MAX_NAME_BYTES: usize = 200;

#[derive(Debug)]
pub(crate) struct RecoveryDirectory {
    path: PathBuf,
    used_bytes: AtomicU64,
}

impl RecoveryDirectory {
    /// Opens this user's recovery directory in `parent`, and creates it if necessary.
    pub(crate) fn open(parent: &Path) -> io::Result<Self> {
        let name = format!("heronfs-recovery-{}", rustix::process::geteuid().as_raw());
        let directory =
            Self { path: std::path::absolute(parent.join(name))?, used_bytes: 0.into() };
        let path = &directory.path;
        directory.create_private_directory().map_err(|error| {
            io::Error::new(error.kind(), format!("cannot use recovery directory {path:?}: {error}"))
        })?;
        if let used_bytes @ 1.. = directory.measure_usage() {
            tracing::warn!(path = %path.display(), used_bytes, "failed commits await recovery");
        }
        Ok(directory)
    }

    /// The parent can be shared, so another user may have taken the name.
    fn create_private_directory(&self) -> io::Result<()> {
        DirBuilder::new().recursive(true).mode(0o700).create(&self.path)?;
        let metadata = fs::symlink_metadata(&self.path)?;
        if !metadata.is_dir() || metadata.uid() != rustix::process::geteuid().as_raw() {
            return Err(io::Error::other("it is a symbolic link or belongs to another user"));
        }
        Ok(chmod(&self.path, Mode::RWXU)?)
    }

    /// Returns the result of the last [`Self::measure_usage`].
    pub(crate) fn get_used_bytes(&self) -> u64 {
        self.used_bytes.load(Ordering::Relaxed)
    }

    /// Returns the disk space that the files occupy, in bytes.
    pub(crate) fn measure_usage(&self) -> u64 {
        let entries = fs::read_dir(&self.path).into_iter().flatten();
        let used_bytes =
            entries.filter_map(|entry| Some(entry.ok()?.metadata().ok()?.blocks() * 512)).sum();
        self.used_bytes.store(used_bytes, Ordering::Relaxed);
        used_bytes
    }

    /// Keeps the unnamed `file` durably as `TIME-NAME`, and returns that path. `valid_ranges` go to
    /// `TIME-NAME.ranges`, as one line of offset and length each.
    pub(crate) fn save_file(
        &self,
        mut file: &File,
        name: &str,
        valid_ranges: Option<&RangeSet<u64>>,
    ) -> io::Result<PathBuf> {
        self.create_private_directory()?;
        let name = &name[..name.floor_char_boundary(MAX_NAME_BYTES)];
        let path = self.path.join(format!("{}-{name}", UnixTime::now().0));
        // A link needs no space. File systems without `O_TMPFILE`, such as NFS, refuse it.
        let source = format!("/proc/self/fd/{}", file.as_raw_fd());
        if linkat(CWD, source, CWD, &path, AtFlags::SYMLINK_FOLLOW).is_err() {
            io::copy(&mut file, &mut File::create_new(&path)?)?;
        }
        let mut saved_paths = vec![path.clone()];
        if let Some(ranges) = valid_ranges {
            let lines =
                ranges.iter().map(|range| format!("{} {}\n", range.start, range.end - range.start));
            saved_paths.push(path.with_added_extension("ranges"));
            fs::write(&saved_paths[1], String::from_iter(lines))?;
        }
        for saved_path in saved_paths {
            chmod(&saved_path, Mode::RUSR | Mode::WUSR)?;
            File::open(saved_path)?.sync_all()?;
        }
        File::open(&self.path)?.sync_all()?;
        self.measure_usage();
        Ok(path)
    }
}
