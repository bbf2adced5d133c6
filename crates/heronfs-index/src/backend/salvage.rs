//! Restores a discarded database whose state file is intact, for an index that no other voter has.

use std::fs;
use std::io;
use std::os::unix::fs::{MetadataExt, chown};
use std::path::{Path, PathBuf};

use heronfs_namespace::StorageError;

use super::file::{LOG_EXTENSION, sync_parent_directory};
use super::{FileStorage, IndexStorage};
use crate::database::{list_group_logs, merge_log_prefix};

/// Why [`FileStorage::salvage`] has changed nothing.
#[derive(Debug, thiserror::Error)]
pub enum SalvageError {
    /// There is no discarded state file at this path.
    #[error("{0:?} does not exist, so this peer has discarded no index")]
    NothingDiscarded(PathBuf),
    /// The present state file, at this path, has the log of a group.
    #[error(
        "{0:?} stores an index, which can be newer than the discarded one; to replace it anyway, move \
         it out of the data directory first"
    )]
    IndexExists(PathBuf),
    /// The state file at this path is damaged or inaccessible.
    #[error("cannot use {0:?}: {1}")]
    Storage(PathBuf, StorageError),
    /// The state file at this path cannot be copied.
    #[error("cannot restore {0:?}: {1}")]
    Io(PathBuf, io::Error),
}

impl FileStorage {
    /// Replaces a database that has no log of a group with a copy of the discarded one, up to the first
    /// defect of its write-ahead log. Returns that defect. The result is an old disk if there is one.
    pub fn salvage(&self) -> Result<Option<&'static str>, SalvageError> {
        let [state_path, log_path] = self.list_discarded_paths();
        if !state_path.try_exists().unwrap_or(true) {
            return Err(SalvageError::NothingDiscarded(state_path));
        }
        if self.exists()
            && !list_group_logs(self)
                .map_err(|it| SalvageError::Storage(self.path.clone(), it))?
                .is_empty()
        {
            return Err(SalvageError::IndexExists(self.path.clone()));
        }
        let copy = Self::new(self.path.with_extension("salvaged.redb"));
        let copied_log_path = copy.path.with_extension(LOG_EXTENSION);
        let convert_io_error = |error| SalvageError::Io(state_path.clone(), error);
        let merge_copy = |log_path: &Path| {
            let copy_files = || {
                fs::copy(&state_path, &copy.path)?;
                // The administrator may be root, and the peer another user.
                let metadata = state_path.metadata()?;
                chown(&copy.path, Some(metadata.uid()), Some(metadata.gid()))?;
                let _ = fs::remove_file(&copied_log_path);
                if log_path.try_exists()? {
                    fs::copy(log_path, &copied_log_path)?;
                }
                Ok(())
            };
            copy_files().map_err(convert_io_error)?;
            merge_log_prefix(&copy)
                .map_err(|error| SalvageError::Storage(state_path.clone(), error))
        };
        // The administrator may have put the log back under its own name, where the next start overwrites it.
        let merged = match merge_copy(&self.path.with_extension(LOG_EXTENSION)) {
            Ok(Some(_)) | Err(_) if log_path.exists() => merge_copy(&log_path),
            result => result,
        };
        let result = merged.and_then(|defect| {
            fs::rename(&copy.path, &self.path).map_err(convert_io_error)?;
            sync_parent_directory(&self.path).map_err(convert_io_error)?;
            Ok(defect)
        });
        for path in [&copy.path, &copied_log_path] {
            // It may not exist, and a later call overwrites it.
            let _ = fs::remove_file(path);
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use heronfs_namespace::Genesis;
    use heronfs_proto::consensus::{Configuration, LogPosition};
    use heronfs_proto::{ChunkSize, VolumeId};

    use super::*;
    use crate::database::Database;
    use crate::store::Store;

    #[test]
    fn database_without_an_index_does_not_replace_a_discarded_one() {
        let directory = tempfile::tempdir().unwrap();
        let storage = FileStorage::new(directory.path().join("index.redb"));
        let [discarded_path, _] = storage.list_discarded_paths();
        for content in ["earlier", "later"] {
            fs::write(&storage.path, content).unwrap();
            storage.discard().unwrap();
            drop(Database::new(Box::new(storage.clone())).open().unwrap());
            storage.discard().unwrap();
            assert!(fs::read(&discarded_path).unwrap() == content.as_bytes());
            assert!(!storage.exists());
        }
    }

    #[test]
    fn discarded_database_is_kept_unless_the_next_one_has_all_of_its_groups() {
        let directory = tempfile::tempdir().unwrap();
        let storage = FileStorage::new(directory.path().join("index.redb"));
        let list_logs = |name| list_group_logs(&FileStorage::new(directory.path().join(name))).ok();
        for (names, kept_count) in [(&["a"][..], None), (&["a", "b"], None), (&["a"], Some(2))] {
            let database = Database::new(Box::new(storage.clone()));
            for name in names {
                let (name, volume_id) = (name.parse().unwrap(), VolumeId::new(name, 1));
                let genesis = Genesis::Volume { name, volume_id, chunk_size: ChunkSize::MIN };
                let position = LogPosition { term: 1, index: 1 };
                database.reservations.borrow_mut().push(volume_id);
                let configuration = Configuration { position, ..Configuration::default() };
                Store::new(volume_id)
                    .write_genesis(&database, genesis, None, configuration)
                    .unwrap();
            }
            drop(database);
            storage.discard().unwrap();
            assert_eq!(list_logs("index.corrupt").unwrap().len(), names.len());
            assert_eq!(list_logs("index.corrupt.1").map(|ids| ids.len()), kept_count);
        }
    }

    #[test]
    fn damaged_state_file_is_not_salvaged() {
        let directory = tempfile::tempdir().unwrap();
        let storage = FileStorage::new(directory.path().join("index.redb"));
        for content in [&[1; 8192][..], &[]] {
            fs::write(&storage.list_discarded_paths()[0], content).unwrap();
            assert!(matches!(storage.salvage(), Err(SalvageError::Storage(..))));
            assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 1);
        }
    }
}
