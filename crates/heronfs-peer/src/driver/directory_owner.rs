//! Binds a storage directory to one peer and to one mounted file system.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use heronfs_net::IDENTITY_FILE_NAME;
use heronfs_proto::codec::{decode_record, encode_record};
use heronfs_store::{StoreError, read_file_if_present, write_file_atomically};
use serde::{Deserialize, Serialize};

use super::PeerError;

/// In a storage directory: the [`DirectoryOwner`].
const OWNER_FILE: &str = "owner";
/// In the data directory: the path and the mount point of each storage directory that the peer has used.
const KNOWN_DIRECTORIES_FILE: &str = "storage_directories";
/// Unlike the previous file, it has no directory that was removed from the configuration.
const CURRENT_DIRECTORIES_FILE: &str = "current-storage-dirs";

type PathBytes = Vec<u8>;

#[derive(PartialEq, Serialize, Deserialize)]
struct DirectoryOwner {
    data_directory: PathBytes,
    mount_point: PathBytes,
}

fn encode_path(path: &Path) -> PathBytes {
    std::path::absolute(path).as_deref().unwrap_or(path).as_os_str().as_bytes().to_vec()
}

fn decode_path(bytes: &[u8]) -> &Path {
    Path::new(OsStr::from_bytes(bytes))
}

fn load_owner(directory: &Path) -> Result<Option<DirectoryOwner>, StoreError> {
    let record = read_file_if_present(&directory.join(OWNER_FILE))?;
    Ok(record.and_then(|record| decode_record(&record).ok()))
}

/// Returns the highest ancestor on the device of `directory`. A bind mount onto itself, as systemd's
/// `ReadWritePaths` makes, does not change it.
fn find_mount_point(directory: &Path) -> std::io::Result<PathBuf> {
    let (path, device) = (directory.canonicalize()?, directory.metadata()?.dev());
    let ancestors =
        path.ancestors().take_while(|it| it.metadata().is_ok_and(|it| it.dev() == device));
    Ok(ancestors.last().unwrap_or(&path).to_owned())
}

/// Fails if `directory` is the data directory or a storage directory of another peer than that of
/// `data_directory`, which would lose the chunks that both have. The directories of a peer whose
/// identity is lost belong to nobody. It changes nothing.
pub(super) fn check_owner(directory: &Path, data_directory: &Path) -> Result<(), PeerError> {
    let read_identity =
        |directory: &Path| read_file_if_present(&directory.join(IDENTITY_FILE_NAME));
    let local_identity = read_identity(data_directory)?;
    let is_foreign =
        |owner: &Path| read_identity(owner).map(|it| it.is_some() && it != local_identity);
    let (owner, file_name) = match load_owner(directory)? {
        _ if is_foreign(directory)? => (directory.to_owned(), IDENTITY_FILE_NAME),
        // An identity that cannot be read, such as that of another user's peer, is not lost.
        Some(owner) if is_foreign(decode_path(&owner.data_directory)).unwrap_or(true) => {
            (decode_path(&owner.data_directory).to_owned(), OWNER_FILE)
        }
        _ => return Ok(()),
    };
    Err(PeerError::InvalidSetting(format!(
        "directory {directory:?} belongs to another peer, whose data directory is {owner:?}; give \
         each peer its own directories, or delete {:?} if that peer will never use it again",
        directory.join(file_name)
    )))
}

/// Returns the mount points in `table`, which has the format of `fstab`.
fn list_mount_points(table: &[u8]) -> Vec<PathBuf> {
    let table = String::from_utf8_lossy(table);
    let entries = table.lines().filter(|line| !line.trim_start().starts_with('#'));
    let paths = entries.filter_map(|line| line.split_whitespace().nth(1));
    paths.map(|it| PathBuf::from(it.replace("\\040", " "))).collect()
}

/// Returns a mount point above or at `directory` that the table `configured` has and `mounted` lacks.
fn find_absent_mount(directory: &Path, configured: &[u8], mounted: &[u8]) -> Option<PathBuf> {
    let path = std::path::absolute(directory).ok()?;
    let real_path = path.ancestors().find_map(|it| it.canonicalize().ok())?;
    // No other mount point is accessed, because its server may not answer.
    let mut mount_points = list_mount_points(configured);
    mount_points
        .retain(|it| it.parent().is_some() && (path.starts_with(it) || real_path.starts_with(it)));
    let mounted = list_mount_points(mounted);
    mount_points.into_iter().find(|it| !it.canonicalize().is_ok_and(|it| mounted.contains(&it)))
}

/// Fails if `/etc/fstab` has a disk for a new storage `directory` that is not mounted. That disk
/// would later hide the chunks.
pub(super) fn check_mounted_disk(directory: &Path) -> Result<(), PeerError> {
    let read_table = |path| read_file_if_present(Path::new(path));
    let tables = read_table("/etc/fstab")?.zip(read_table("/proc/self/mounts")?);
    match tables
        .and_then(|(configured, mounted)| find_absent_mount(directory, &configured, &mounted))
    {
        None => Ok(()),
        Some(mount_point) => Err(PeerError::InvalidSetting(format!(
            "cannot use storage directory {directory:?}: /etc/fstab lists a disk at {mount_point:?}, which is not mounted"
        ))),
    }
}

/// The storage directories that the peer has used.
pub(super) struct KnownDirectories<'a> {
    data_directory: &'a Path,
    /// The path and the mount point of each.
    entries: Vec<(PathBytes, PathBytes)>,
}

impl<'a> KnownDirectories<'a> {
    pub(super) fn load(data_directory: &'a Path) -> Result<Self, StoreError> {
        let record = read_file_if_present(&data_directory.join(KNOWN_DIRECTORIES_FILE))?;
        let entries = decode_record(&record.unwrap_or_default()).unwrap_or_default();
        Ok(Self { data_directory, entries })
    }

    fn get_mount_point(&self, directory: &Path) -> Option<&PathBytes> {
        let path = encode_path(directory);
        self.entries.iter().find(|entry| entry.0 == path).map(|entry| &entry.1)
    }

    pub(super) fn contains(&self, directory: &Path) -> bool {
        self.get_mount_point(directory).is_some()
    }

    /// Returns the cause if the disk of a known `directory` is absent. Using it would put its chunks
    /// on the file system of the mount point. A copy of the disk's directory counts as the disk.
    pub(super) fn check_disk(&self, directory: &Path) -> Result<(), String> {
        let Some(expected) = self.get_mount_point(directory) else { return Ok(()) };
        let name = directory.display();
        let actual =
            find_mount_point(directory).map_err(|error| format!("cannot open {name}: {error}"))?;
        let owner = load_owner(directory).map_err(|error| error.to_string())?;
        let is_copy = owner.is_some_and(|owner| owner.mount_point == *expected);
        let expected = decode_path(expected);
        if expected != actual && expected.starts_with(&actual) && !is_copy {
            return Err(format!("cannot use {name}: no disk is mounted at {}", expected.display()));
        }
        Ok(())
    }

    /// Records a locked `directory` in both files. A peer runs on a read-only disk too.
    pub(super) fn adopt_directory(&mut self, directory: &Path) {
        if let Err(error) = self.write_records(directory) {
            tracing::warn!(?directory, %error, "cannot record the owner of a storage directory");
        }
    }

    fn write_records(&mut self, directory: &Path) -> Result<(), Box<dyn std::error::Error>> {
        let (path, mount_point) =
            (encode_path(directory), encode_path(&find_mount_point(directory)?));
        if self.get_mount_point(directory) != Some(&mount_point) {
            self.entries.retain(|entry| entry.0 != path);
            self.entries.push((path, mount_point.clone()));
            let record = encode_record(&self.entries);
            write_file_atomically(&self.data_directory.join(KNOWN_DIRECTORIES_FILE), &record)?;
        }
        let owner =
            DirectoryOwner { data_directory: encode_path(self.data_directory), mount_point };
        if load_owner(directory)?.as_ref() != Some(&owner) {
            write_file_atomically(&directory.join(OWNER_FILE), &encode_record(&owner))?;
        }
        Ok(())
    }
}

/// Lists the storage directories with which the peer of `data_directory` has last started.
pub fn list_storage_directories(data_directory: &Path) -> Result<Vec<PathBuf>, PeerError> {
    let path = data_directory.join(CURRENT_DIRECTORIES_FILE);
    let Some(record) = read_file_if_present(&path)? else { return Ok(Vec::new()) };
    let paths: Vec<PathBytes> = decode_record(&record).map_err(|error| {
        PeerError::InvalidSetting(format!(
            "{path:?} is damaged, and the next start replaces it: {error}"
        ))
    })?;
    Ok(paths.iter().map(|path| decode_path(path).to_owned()).collect())
}

/// Stores `directories` for [`list_storage_directories`]. A peer runs on a read-only disk too.
pub(super) fn record_storage_directories(data_directory: &Path, directories: &[PathBuf]) {
    let path = data_directory.join(CURRENT_DIRECTORIES_FILE);
    let record = encode_record(&Vec::from_iter(directories.iter().map(|it| encode_path(it))));
    if (!directories.is_empty() || path.exists())
        && let Err(error) = write_file_atomically(&path, &record)
    {
        tracing::warn!(%error, "cannot record the storage directories");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn configured_mount_point_of_a_directory_is_absent_until_it_is_mounted() {
        let directory = tempfile::tempdir().unwrap();
        let mount_point = directory.path().canonicalize().unwrap().join("disk 1");
        std::fs::create_dir(&mount_point).unwrap();
        let escaped = mount_point.to_str().unwrap().replace(' ', "\\040");
        let table = format!(
            "# {}\n\nroot / ext4\nUUID=1\t{escaped}/ xfs nofail\n",
            directory.path().display()
        );
        let find_mount = |path: &Path, mounted: &str| {
            find_absent_mount(path, table.as_bytes(), mounted.as_bytes())
        };
        for path in [mount_point.clone(), mount_point.join("heronfs")] {
            assert_eq!(find_mount(&path, ""), Some(mount_point.clone()));
            assert_eq!(find_mount(&path, &format!("/dev/sdb {escaped} xfs rw 0 0")), None);
        }
        assert_eq!(find_mount(&directory.path().join("disk 12"), ""), None);
    }
}
