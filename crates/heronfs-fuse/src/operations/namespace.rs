//! Creating, removing and renaming entries.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::path::Path;

use fuser::{Errno, FileAttr, RenameFlags};
use heronfs_client::{Attributes, Condition, RemotePath, RemoveMode, WriteOptions};
use heronfs_proto::BootTime;
use tokio::sync::OwnedMutexGuard;

use super::FileSystem;
use crate::errno::{Result, translate_error};

fn build_options(condition: Condition, mode: Option<u32>) -> WriteOptions {
    let attributes = Attributes { mode, ..Attributes::default() };
    WriteOptions { condition, create_parents: false, attributes }
}

impl FileSystem {
    pub(crate) async fn create_directory(
        &self,
        parent: u64,
        name: &OsStr,
        mode: u32,
    ) -> Result<FileAttr> {
        let path = self.build_mutable_path(parent, name)?;
        let result =
            self.client.create_directory(&path, build_options(Condition::Absent, Some(mode)));
        self.publish_entry(&path, result.await.map_err(translate_error)?)
    }

    pub(crate) async fn create_empty_file(
        &self,
        parent: u64,
        name: &OsStr,
        mode: u32,
    ) -> Result<FileAttr> {
        let path = self.build_mutable_path(parent, name)?;
        let result = self.client.put(&path, &[][..], build_options(Condition::Absent, Some(mode)));
        self.publish_entry(&path, result.await.map_err(translate_error)?)
    }

    pub(crate) async fn create_symlink(
        &self,
        parent: u64,
        name: &OsStr,
        target: &Path,
    ) -> Result<FileAttr> {
        let path = self.build_mutable_path(parent, name)?;
        let target = target.to_str().ok_or(Errno::EILSEQ)?.to_owned();
        let options = build_options(Condition::Absent, Some(0o777));
        let result = self.client.create_symlink(&path, target, options);
        self.publish_entry(&path, result.await.map_err(translate_error)?)
    }

    pub(crate) async fn remove_entry(
        &self,
        parent: u64,
        name: &OsStr,
        mode: RemoveMode,
    ) -> Result<()> {
        let path = self.build_mutable_path(parent, name)?;
        self.require_no_uncommitted_files(&path)?;
        let _path_guards = self.lock_paths(&[&path]).await;
        if !self.is_uncommitted_file(&path) {
            self.client.remove(&path, mode, Condition::Always).await.map_err(translate_error)?;
        }
        self.listed_entries.lock().remove_path(BootTime::now(), &path.path);
        self.lock_inodes().remove_path(&path);
        Ok(())
    }

    pub(crate) async fn rename_entry(
        &self,
        (source_parent, source_name): (u64, &OsStr),
        (destination_parent, destination_name): (u64, &OsStr),
        flags: RenameFlags,
    ) -> Result<()> {
        let source = self.build_mutable_path(source_parent, source_name)?;
        let destination = self.build_mutable_path(destination_parent, destination_name)?;
        if source.volume != destination.volume {
            return Err(Errno::EXDEV);
        }
        let condition = match flags {
            RenameFlags::RENAME_NOREPLACE => Condition::Absent,
            _ if flags.is_empty() => Condition::Always,
            _ => return Err(Errno::EINVAL),
        };
        self.require_no_uncommitted_files(&destination)?;
        let (inode_number, draft, is_directory) = {
            let inodes = self.lock_inodes();
            let (number, inode) = inodes.find_inode(&source).ok_or(Errno::ESTALE)?;
            (number, inode.get_dirty_draft(), inode.is_directory())
        };
        // The new name must have the content that the program has written.
        if let Some(draft) = draft {
            self.commit_draft(inode_number, &draft).await?;
        }
        let _rename_guard = match is_directory {
            true => Some(self.directory_rename_lock.write().await),
            false => None,
        };
        let _path_guards = self.lock_paths(&[&source, &destination]).await;
        let result = self.client.rename(&source, &destination, build_options(condition, None));
        let entry = result.await.map_err(translate_error)?;

        self.listed_entries.lock().remove_all(BootTime::now());
        let mut inodes = self.lock_inodes();
        if inodes.find_inode(&destination).is_some_and(|(number, _)| number != inode_number) {
            inodes.remove_path(&destination);
        }
        inodes.move_inode(inode_number, &destination);
        let inode = inodes.get_inode(inode_number)?;
        if inode.get_version() == Some(entry.version) {
            inode.update_entry(entry);
        }
        Ok(())
    }

    /// Waits for the commits to `paths`, and blocks later ones while the guards live.
    async fn lock_paths(&self, paths: &[&RemotePath]) -> Vec<OwnedMutexGuard<()>> {
        let path_locks: BTreeMap<_, _> = {
            let inodes = self.lock_inodes();
            let known = paths.iter().filter_map(|path| inodes.find_inode(path));
            known.map(|(number, inode)| (number, inode.path_lock.clone())).collect()
        };
        let mut guards = Vec::new();
        for path_lock in path_locks.into_values() {
            guards.push(path_lock.lock_owned().await);
        }
        guards
    }

    fn is_uncommitted_file(&self, path: &RemotePath) -> bool {
        self.lock_inodes().find_inode(path).is_some_and(|(_, inode)| inode.entry.is_none())
    }

    /// The index does not know the new files that are still open in `directory`.
    fn require_no_uncommitted_files(&self, directory: &RemotePath) -> Result<()> {
        if self.list_uncommitted_files(directory).is_empty() {
            Ok(())
        } else {
            Err(Errno::ENOTEMPTY)
        }
    }
}
