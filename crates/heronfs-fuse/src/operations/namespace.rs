//! Creating, removing and renaming entries.

use std::path::Path;
use std::sync::Arc;

use fuser::{Errno, RenameFlags};
use heronfs_client::{
    Attributes, Condition, Entry, Error, ErrorKind, File, RemotePath, RemoveMode, WriteOptions,
};
use heronfs_proto::BootTime;
use heronfs_proto::index::IndexError;

use super::{FileSystem, RequestedName};
use crate::errno::{Result, translate_error};
use crate::inode::{Inode, LockedInode};
use crate::inode_state::{CommitTrigger, DraftKind};
use crate::inode_table::{Location, ROOT_INODE, derive_inode_number};
use crate::move_sources::list_move_sources;
use crate::replies::InodeAttributes;

fn build_options(condition: Condition, mode: Option<u32>) -> WriteOptions {
    let attributes = Attributes { mode, ..Attributes::default() };
    WriteOptions { condition, create_parents: false, attributes, open_file: None }
}

impl FileSystem {
    pub(crate) async fn create_directory(
        &self,
        name: RequestedName,
        mode: u32,
    ) -> Result<InodeAttributes> {
        let create =
            |path, options| async move { self.client.create_directory(&path, options).await };
        self.create_entry(name, mode, create).await
    }

    pub(crate) async fn create_empty_file(
        &self,
        name: RequestedName,
        mode: u32,
    ) -> Result<InodeAttributes> {
        let create = |path, options| async move { self.client.put(&path, &[][..], options).await };
        self.create_entry(name, mode, create).await
    }

    pub(crate) async fn create_symlink(
        &self,
        name: RequestedName,
        target: &Path,
    ) -> Result<InodeAttributes> {
        let target = target.to_str().ok_or(Errno::EILSEQ)?.to_owned();
        let create =
            |path, options| async move { self.client.create_symlink(&path, target, options).await };
        self.create_entry(name, 0o777, create).await
    }

    async fn create_entry<Creation: Future<Output = Result<Entry, Error>>>(
        &self,
        name: RequestedName,
        mode: u32,
        create: impl FnOnce(RemotePath, WriteOptions) -> Creation,
    ) -> Result<InodeAttributes> {
        let ((location, path), requested_at) = (self.resolve_mutable_name(&name)?, BootTime::now());
        let result = create(path.clone(), build_options(Condition::Absent, Some(mode))).await;
        Ok(self
            .publish_entry(
                &location,
                &path,
                result.map_err(translate_error)?,
                requested_at,
                name.thread_id,
            )
            .await)
    }

    /// Returns whether the caller is a `mv` whose source is the entry at `location` itself, on another mount.
    async fn is_source_of_move(&self, name: &RequestedName, location: &Location) -> Option<bool> {
        let (processes, thread_id) = (self.processes, name.thread_id);
        if !processes.is_move_command(thread_id) {
            return Some(false);
        }
        let (device, file_name) = (self.unmount_watch.get()?.device_number()?, name.name.clone());
        let list_sources =
            move || list_move_sources(|| processes.read_invocation(thread_id), &file_name, device);
        let task = tokio::task::spawn_blocking(list_sources);
        let sources = tokio::time::timeout(self.client.timeout(), task).await.ok()?.ok()?;
        let inode = self.lock_inodes().find_by_name(location)?;
        let parent = self.get_inode(location.parent).ok()?;
        let [inode_number, parent_number] = [&inode, &parent].map(|it| {
            derive_inode_number(&it.volume, it.lock_state().entry().node_state().append_base)
        });
        let state = inode.lock_state();
        // A mount has other numbers for its root and for the files that it has created. If both apply, only
        // `ctime` distinguishes the file from a copy.
        Some(sources.iter().any(|it| {
            let is_same_node = it.inode_number == inode_number
                || it.parent_number == parent_number
                || it.parent_number == ROOT_INODE && it.changed == state.get_change_time();
            let has_same_size = state.entry().is_directory() || it.size == state.get_length();
            is_same_node && has_same_size && it.modified == state.get_modification_time()
        }))
    }

    pub(crate) async fn remove_entry(&self, name: RequestedName, mode: RemoveMode) -> Result<()> {
        let (location, path) = &self.resolve_mutable_name(&name)?;
        if Box::pin(self.is_source_of_move(&name, location)).await == Some(true) {
            tracing::warn!(name = location.name, "refusing a move of an entry onto itself");
            return Err(Errno::EINVAL);
        }
        // A directory that can be removed contains no lock file.
        if mode != RemoveMode::EmptyDirectory {
            self.commit_holders_files(location, BootTime::now()).await?;
        }
        // Another client may have stored the name of a new file too, so the index is always asked.
        let has_new_file = self.lock_inodes().find_new_file(location).is_some();
        if !has_new_file {
            self.commit_database(location).await?;
        }
        let client =
            &self.client.with_command_id(self.processes.find_removal_command(name.thread_id));
        let remove = |condition| async move {
            match client.remove(path, mode, condition).await {
                Err(Error::Index(IndexError::NotFound(_)))
                    if has_new_file && condition == Condition::Always =>
                {
                    Ok(())
                }
                result => result.map(drop),
            }
        };
        self.take_name(location, path, remove).await
    }

    pub(crate) async fn rename_entry(
        &self,
        source_name: RequestedName,
        destination_name: RequestedName,
        flags: RenameFlags,
    ) -> Result<()> {
        let (source, source_path) = &self.resolve_mutable_name(&source_name)?;
        let (destination, destination_path) = &self.resolve_mutable_name(&destination_name)?;
        if source_path.volume != destination_path.volume {
            return Err(Errno::EXDEV);
        }
        if !(flags - RenameFlags::RENAME_NOREPLACE).is_empty() {
            return Err(Errno::EINVAL);
        }
        // The kernel sends this if the file was replaced between its two lookups.
        if source == destination {
            return Ok(());
        }
        let started_at = BootTime::now();
        let replaced = self.lock_inodes().find_by_name(destination);
        match replaced.filter(|inode| inode.is_directory()) {
            // A refused rename must commit no unfinished file, and an empty directory has no lock file.
            Some(directory) if Box::pin(self.has_entries(&directory, destination_path)).await? => {
                // The index reports a missing source first.
                Box::pin(self.client.stat(source_path)).await.map_err(translate_error)?;
                return Err(Errno::ENOTEMPTY);
            }
            Some(_) => {}
            None => self.commit_holders_files(destination, started_at).await?,
        }
        self.commit_holders_files(source, started_at).await?;

        for inode in &[self.list_inodes_at(source), self.list_changing_descendants(source)].concat()
        {
            self.write_back_pages(inode).await;
            inode.lock_state().take_rename_error()?;
            self.commit_on(inode, CommitTrigger::Rename).await?;
        }
        let rename = |condition| {
            self.client.rename(source_path, destination_path, build_options(condition, None))
        };
        let entry = match flags.is_empty() {
            true => self.take_name(destination, destination_path, rename).await?,
            false => rename(Condition::Absent).await.map_err(translate_error)?,
        };
        self.sync_errors.lock().remove_path(source_path);
        let mut inodes = self.lock_inodes();
        if let Some(inode) = inodes.find_by_node(&source_path.volume, &entry) {
            inodes.move_inode(inode.number, destination);
            inode.lock_state().advance_change_time();
            drop(inodes);
            // The kernel has then renamed an alias of the directory.
            if self.find_unmoved_mark(inode.number).is_some() {
                self.record_replaced_location(inode.number, Some(destination));
            }
        }
        Ok(())
    }

    /// Returns whether `directory`, which is at `path`, has a saved entry or a new file.
    async fn has_entries(&self, directory: &Inode, path: &RemotePath) -> Result<bool> {
        if !self.lock_inodes().list_new_files(directory.number).is_empty() {
            return Ok(true);
        }
        match self.client.list_page(path, false, None).await {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
            result => Ok(!result.map_err(translate_error)?.items.is_empty()),
        }
    }

    /// Returns the files below the directory at `location` that have a writer or a draft.
    fn list_changing_descendants(&self, location: &Location) -> Vec<Arc<Inode>> {
        let mut inodes = self.lock_inodes();
        let Some(directory) = inodes.find_by_name(location).filter(|it| it.is_directory()) else {
            return Vec::new();
        };
        let mut files = inodes.list_changing_inodes();
        files.retain(|file| inodes.is_below(file.number, directory.number));
        files
    }

    /// Runs `mutate`, which removes or replaces whatever is at `location` if its condition holds.
    /// The inode that so loses its name stays usable through its handles.
    async fn take_name<T, Mutation: Future<Output = Result<T, Error>>>(
        &self,
        location: &Location,
        path: &RemotePath,
        mutate: impl Fn(Condition) -> Mutation,
    ) -> Result<T> {
        let new_file = self.lock_inodes().find_new_file(location);
        let mut locked_new_file = None;
        if let Some(inode) = &new_file {
            let locked = inode.lock_content().await;
            locked_new_file =
                Some(locked).filter(|locked| locked.lock_state().creation().is_some());
        }
        let output = self.take_committed_name(location, path, mutate).await?;
        if let Some(mut locked) = locked_new_file {
            locked.release_name().await;
            self.lock_inodes().remove_new_file(locked.inode, location);
            self.record_unlink(&mut locked, None);
        }
        self.sync_errors.lock().remove_path(path);
        Ok(output)
    }

    /// The writes to an unlinked inode are never committed, so the condition proves which it is.
    async fn take_committed_name<T, Mutation: Future<Output = Result<T, Error>>>(
        &self,
        location: &Location,
        path: &RemotePath,
        mutate: impl Fn(Condition) -> Mutation,
    ) -> Result<T> {
        let inode = self.lock_inodes().find_by_name(location);
        let mut target =
            inode.filter(|inode| inode.lock_state().creation().is_none()).map(|inode| {
                let version = inode.lock_state().entry().version;
                (inode, version)
            });
        while let Some((inode, version)) = target {
            // The index does not know the new files that are still open in a directory.
            if !self.lock_inodes().list_new_files(inode.number).is_empty() {
                return Err(Errno::ENOTEMPTY);
            }
            let mut locked = inode.lock_content().await;
            let (version, has_readers) = {
                let state = locked.lock_state();
                (version.max(state.entry().version), state.has_readers())
            };
            let held_file = match has_readers {
                true => self.hold_version(&inode).await.or_else(ignore_stale_version)?,
                false => None,
            };
            match mutate(Condition::Version(version)).await {
                Err(Error::Index(IndexError::VersionMismatch { .. })) => drop(locked),
                result => {
                    let output = result.map_err(translate_error)?;
                    self.record_unlink(&mut locked, held_file);
                    // An expired lock is restored only on the version that is known under it.
                    let node_lock = self.find_required_lock(&inode);
                    node_lock.inspect(|node_lock| node_lock.set_version(None));
                    drop(locked);
                    self.unlink_other_drafts(&inode).await;
                    return Ok(output);
                }
            }
            target = match self.client.stat(path).await {
                Ok(entry) => {
                    self.lock_inodes().find_by_node(&path.volume, &entry).zip(Some(entry.version))
                }
                Err(error) if error.kind() == ErrorKind::NotFound => None,
                Err(error) => return Err(translate_error(error)),
            };
        }
        mutate(Condition::Always).await.map_err(translate_error)
    }

    /// Ends the drafts of the other inodes of the node, which has just lost its name through `inode`.
    async fn unlink_other_drafts(&self, inode: &Arc<Inode>) {
        let has_had_reader = inode.lock_state().has_had_reader();
        let inodes = self.lock_inodes().list_inodes_of_node(inode);
        for other in inodes.iter().filter(|other| !Arc::ptr_eq(other, inode)) {
            let mut locked = other.lock_content().await;
            let draft = locked.lock_state().draft().map(|it| (it.kind, it.has_writes()));
            // A reader such as `gzip` has missed these writes. A lookup commits appends instead.
            if has_had_reader
                && matches!(draft, Some((DraftKind::Edit | DraftKind::Replacement, true)))
                && !locked.lock_state().is_unlinked()
            {
                let node_id = locked.lock_state().entry().node_id();
                self.fail_draft(&mut locked, IndexError::NoSuchNode(node_id).into()).await;
            } else if draft.is_some() {
                self.record_unlink(&mut locked, None);
            }
        }
    }

    /// Returns the inodes of the file that the last lookup of `location` has found.
    pub(super) fn list_inodes_at(&self, location: &Location) -> Vec<Arc<Inode>> {
        let inodes = self.lock_inodes();
        inodes.find_by_name(location).map_or(Vec::new(), |inode| inodes.list_inodes_of_node(&inode))
    }

    /// Records that this mount has taken the inode's name. `held_file` is from [`Self::hold_version`].
    fn record_unlink(&self, locked: &mut LockedInode<'_>, held_file: Option<File>) {
        if let Some(content) = locked.content.as_mut() {
            tokio::task::block_in_place(|| content.remove_names());
        }
        self.lock_inodes().remove_name(locked.inode.number);
        let mut state = locked.lock_state();
        state.advance_change_time();
        state.mark_unlinked(held_file);
    }
}

/// A version that the index has already discarded does not prevent the removal of its successor.
fn ignore_stale_version<T>(errno: Errno) -> Result<Option<T>> {
    if errno == Errno::ESTALE { Ok(None) } else { Err(errno) }
}
