//! The private directory that keeps the writes of failed commits until the user removes them.

pub(crate) mod commands;
mod deferred_reports;

use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};

use heronfs_proto::index::UnixTime;
use parking_lot::Mutex;
use rangemap::RangeSet;
use rustix::fs::{FallocateFlags, fallocate};
use serde::{Deserialize, Serialize};

use crate::private_directory::{
    FILE_MODE, create_private_directory, exempt_files_from_cleanup, list_private_directories,
};
use crate::queue::description::DraftDescription;
use crate::queue::record::{Part, SentRequest, encode_frame, encode_status};
use crate::spool_directory::DraftFiles;

const RECOVERY_DIRECTORY_NAME: &str = "heronfs-recovery";
/// In the spool directory, this and the name of a recovery file are the name of its [`Origin`].
const ORIGIN_PREFIX: &str = "origin-v1.";
/// Leaves room in a file name for the time and for the suffix of the range list.
const MAX_NAME_BYTES: usize = 200;

#[derive(Debug)]
pub(crate) struct RecoveryDirectory {
    parent: PathBuf,
    path: Mutex<PathBuf>,
    spool_directory: PathBuf,
    used_bytes: AtomicU64,
}

/// Which bytes of a recovery file are those of its draft.
#[derive(Clone, Copy)]
pub(crate) enum ValidRanges<'a> {
    All,
    Listed(&'a RangeSet<u64>),
    /// No record lists the written ranges.
    Unknown,
}

/// Where a recovery file comes from. One of release 0.2.0, one from a full disk, and one whose record
/// is damaged have none.
///
/// Like a commit record, its file starts with the last request of `recovery store`. A
/// [deferred report](deferred_reports) can follow it.
#[derive(Serialize, Deserialize)]
struct Origin {
    /// The hash of the cluster to which the node IDs and the versions belong.
    cluster: u64,
    reason: String,
    description: DraftDescription,
}

fn get_origin_path(spool_directory: &Path, recovery_path: &Path) -> PathBuf {
    let name = recovery_path.file_name().unwrap_or_default().to_string_lossy();
    spool_directory.join(format!("{ORIGIN_PREFIX}{name}"))
}

/// Returns the path of the list of valid ranges of the recovery file `path`.
fn get_list_path(path: &Path) -> PathBuf {
    path.with_added_extension("ranges")
}

fn write_list(path: &Path, ranges: &RangeSet<u64>) -> io::Result<()> {
    let lines = ranges.iter().map(|range| format!("{} {}\n", range.start, range.end - range.start));
    write_new_file(path, String::from_iter(lines).as_bytes())
}

/// Returns the disk space that `path` occupies, in bytes.
fn measure_file(path: &Path) -> u64 {
    path.symlink_metadata().map_or(0, |metadata| metadata.blocks() * 512)
}

fn create_new_file(path: &Path) -> io::Result<File> {
    File::options().write(true).create_new(true).mode(FILE_MODE).open(path)
}

/// After an error, `path` does not exist.
fn write_new_file(path: &Path, content: &[u8]) -> io::Result<()> {
    let mut file = create_new_file(path)?;
    let result = file.write_all(content).and_then(|()| file.sync_all());
    result.inspect_err(|_| _ = fs::remove_file(path))
}

impl RecoveryDirectory {
    /// Opens this user's recovery directory in `parent`, and creates it if necessary.
    pub(crate) fn open(parent: &Path, spool_directory: PathBuf) -> io::Result<Self> {
        let path = create_private_directory(parent, RECOVERY_DIRECTORY_NAME).map_err(|error| {
            let message = format!("cannot create a recovery directory in {parent:?}: {error}");
            io::Error::new(error.kind(), message)
        })?;
        exempt_files_from_cleanup(&path);
        let (parent, path) = (parent.to_owned(), path.into());
        let directory = Self { parent, path, spool_directory, used_bytes: 0.into() };
        directory.measure_usage();
        Ok(directory)
    }

    /// Removes the origins of the recovery files that a user has removed.
    pub(crate) fn remove_unused_origins(&self) {
        let Ok(directories) = list_private_directories(&self.parent, RECOVERY_DIRECTORY_NAME)
        else {
            return;
        };
        for entry in fs::read_dir(&self.spool_directory).into_iter().flatten().flatten() {
            if let Some(name) = entry.file_name().to_string_lossy().strip_prefix(ORIGIN_PREFIX)
                && directories.iter().all(|directory| !directory.join(name).exists())
            {
                let _ = fs::remove_file(entry.path());
            }
        }
    }

    /// Returns the result of the last [`Self::measure_usage`], and the size of the files saved since.
    pub(crate) fn get_used_bytes(&self) -> u64 {
        self.used_bytes.load(Ordering::Relaxed)
    }

    /// Returns the disk space that the files occupy, in bytes.
    pub(crate) fn measure_usage(&self) -> u64 {
        let entries = fs::read_dir(&*self.path.lock()).into_iter().flatten();
        let used_bytes = entries.flatten().map(|entry| measure_file(&entry.path())).sum();
        self.used_bytes.store(used_bytes, Ordering::Relaxed);
        used_bytes
    }

    /// Keeps `file`, the data of `files`, durably as `TIME-NAME`, and returns that path. `valid_ranges`
    /// go to `TIME-NAME.ranges`, as one line of offset and length each. If the disk has no room for that
    /// list, they go to the log. The name then ends in `.partial`, as it does if they are unknown.
    pub(crate) fn save_file(
        &self,
        files: &DraftFiles,
        mut file: &File,
        description: Option<&DraftDescription>,
        reason: &str,
        valid_ranges: ValidRanges<'_>,
    ) -> io::Result<PathBuf> {
        let directory = create_private_directory(&self.parent, RECOVERY_DIRECTORY_NAME)?;
        self.path.lock().clone_from(&directory);
        let name = description.map_or("unknown", DraftDescription::get_file_name);
        let name = &name[..name.floor_char_boundary(MAX_NAME_BYTES)];
        let mut path = directory.join(format!("{}-{name}", UnixTime::now().0));
        match valid_ranges {
            ValidRanges::All => {}
            ValidRanges::Listed(ranges) => {
                if let Err(error) = write_list(&get_list_path(&path), ranges) {
                    path.add_extension("partial");
                    tracing::error!(?path, %error, ?ranges, "cannot list the valid ranges of a recovery file");
                }
            }
            ValidRanges::Unknown => _ = path.add_extension("partial"),
        }
        // A rename needs no space. It fails if a user has emptied the spool directory.
        if fs::rename(files.get_path(Part::Data), &path).is_err() {
            io::copy(&mut file, &mut create_new_file(&path)?)?;
        }
        let result = description.map_or(Ok(()), |description| {
            let mut description = description.clone();
            description.layout.checksums = None;
            let report = deferred_reports::encode_report(files.run.name, &description.extension);
            let cluster = files.run.name.owner.cluster;
            let origin = Origin { cluster, reason: reason.to_owned(), description };
            let frame =
                encode_frame(&postcard::to_stdvec(&origin).expect("an origin is encodable"));
            let content = [encode_status(&None::<SentRequest>), frame, report].concat();
            write_new_file(&get_origin_path(&self.spool_directory, &path), &content)
        });
        let sync_path = |path: &Path| File::open(path)?.sync_all();
        let results = [&path, &directory, &self.spool_directory].map(|path| sync_path(path));
        if let Err(error) = results.into_iter().fold(result, Result::and) {
            tracing::warn!(?path, %error, "cannot sync a recovery file or record its origin");
        }
        let added_bytes = measure_file(&path) + measure_file(&get_list_path(&path));
        self.used_bytes.fetch_add(added_bytes, Ordering::Relaxed);
        let (recovery_path, remote_path) = (path.display(), description.map(|it| &it.display_path));
        tracing::error!(
            path = remote_path,
            error = reason.to_string(),
            recovery_path = recovery_path.to_string(),
            "cannot commit a file; its writes are kept"
        );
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
            let filled_bytes = gaps.iter().map(|gap| gap.end - gap.start).sum();
            self.used_bytes.fetch_add(filled_bytes, Ordering::Relaxed);
        } else {
            let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
            gaps.iter().for_each(|gap| _ = fallocate(file, flags, gap.start, gap.end - gap.start));
        }
    }
}
