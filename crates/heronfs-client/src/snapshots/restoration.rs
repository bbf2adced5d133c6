//! Makes a directory equal to one of its snapshots, with ordinary mutations that transfer no data.

use std::sync::OnceLock;

use futures::TryStreamExt;
use futures::future::ready;
use heronfs_proto::MIN_COPIES;
use heronfs_proto::index::{
    Attributes, Condition, Entry, IndexError, RemoveMode, Snapshot, restrict_mode,
};
use heronfs_proto::path::{Name, RemotePath};

use super::Difference;
use super::difference::copy_visible_metadata;
use crate::{Client, CopyCounter, Error, ErrorKind, Result, WriteOptions, has_same_content};

const MAX_CONCURRENT_CHANGES: usize = 128;
/// SQLite appends these to the name of a database.
pub const SQLITE_JOURNAL_SUFFIXES: [&str; 3] = ["-journal", "-wal", "-shm"];

/// What [`Client::restore_snapshot`] has changed.
#[derive(Clone, Debug, Default)]
pub struct RestorationSummary {
    /// The files, links and directories that were created or replaced.
    pub restored_count: u64,
    /// The entries that the snapshot does not have.
    pub removed_count: u64,
    /// In a volume that retains no versions, the snapshot of the state before the restoration.
    pub previous_state: Option<Snapshot>,
}

/// Returns the options that create `directory` with its mode.
fn build_options(directory: &Entry) -> WriteOptions {
    let attributes = Attributes { mode: Some(directory.mode), ..Attributes::default() };
    WriteOptions { attributes, ..WriteOptions::default() }
}

impl CopyCounter {
    /// Returns whether a restoration must replace the file `current` by `earlier`, which has the same
    /// bytes: only `earlier` has 3 live copies, or only it can be read.
    pub async fn needs_replacement(&self, current: &Entry, earlier: &Entry) -> Result<bool> {
        let min_count = usize::from(MIN_COPIES);
        Ok(match self.count_file_copies(current).await? {
            0 => self.count_file_copies(earlier).await? > 0,
            count => count < min_count && self.count_file_copies(earlier).await? >= min_count,
        })
    }
}

impl Client {
    /// Makes `directory` equal to its snapshot `name`, and creates it if it was removed. What that replaces
    /// or removes is retained. It is not atomic, and a repeat continues after an error.
    pub async fn restore_snapshot(
        &self,
        directory: &RemotePath,
        name: &Name,
    ) -> Result<RestorationSummary> {
        let (source, root) = self.pin_snapshot(directory, name).await?;
        let previous_state = self.save_unretained_state(directory, name).await?;
        let target = match self.pin_directory(directory).await? {
            Some(target) => target,
            None => {
                let entry = self.create_directory(directory, build_options(&root)).await?;
                RemotePath::from_node(directory.volume.clone(), entry.node_id())
            }
        };
        self.restrict_directory(&target, &self.stat(&target).await?, &root).await?;
        let mut removed_count = self.remove_added_entries(&source, &target, true).await?;
        // No file is exposed in a directory with other permissions, also after an interruption.
        let mut restored_count = self.prepare_directories(&source, &target).await?;
        restored_count += self.copy_changed_files(&source, &target).await?;
        // An added entry can be the only current copy of a file that was moved.
        removed_count += self.remove_added_entries(&source, &target, false).await?;
        // Each of those changes has set the time of its parent.
        self.restore_directory_attributes(&source, &target, root).await?;
        Ok(RestorationSummary { restored_count, removed_count, previous_state })
    }

    /// Takes a snapshot if the restoration would otherwise discard versions.
    async fn save_unretained_state(
        &self,
        directory: &RemotePath,
        name: &Name,
    ) -> Result<Option<Snapshot>> {
        let info = self.get_volume_info(&directory.volume).await?;
        let differences = self.diff_snapshot(directory, name, None);
        let mut replaced = differences.try_filter(|it| ready(it.new.is_some()));
        if !info.retention.is_zero() || replaced.try_next().await?.is_none() {
            return Ok(None);
        }
        let name = Name::try_from(format!("before-restore-{}", info.sequence))?;
        self.create_snapshot(directory, &name).await.map(Some)
    }

    /// Returns whether the added entry `pair` must be removed before the files of `source` are copied. A
    /// name must be free before it gets another type, and SQLite would apply a journal to its database.
    async fn blocks_restoration(&self, source: &RemotePath, pair: &Difference) -> Result<bool> {
        let find_entry = |path: RemotePath| async move {
            match self.stat(&path).await {
                Err(Error::Index(IndexError::NotFound(_))) => Ok(None),
                result => result.map(Some),
            }
        };
        let database = SQLITE_JOURNAL_SUFFIXES.iter().find_map(|it| pair.path.strip_suffix(it));
        let database = database.filter(|path| !pair.is_directory() && !path.ends_with('/'));
        if let Some(path) = database.and_then(|path| source.join(path).ok())
            && find_entry(path).await?.is_some_and(|entry| entry.is_file())
        {
            return Ok(true);
        }
        Ok(find_entry(source.join(&pair.path)?).await?.is_some())
    }

    /// With `is_first_pass`, removes only the entries that [`Self::blocks_restoration`] selects.
    async fn remove_added_entries(
        &self,
        source: &RemotePath,
        target: &RemotePath,
        is_first_pass: bool,
    ) -> Result<u64> {
        let mut removed_prefix: Option<String> = None;
        let is_removal_root = move |pair: &Difference| {
            let is_root = pair.old.is_none()
                && !removed_prefix.as_ref().is_some_and(|prefix| pair.path.starts_with(prefix));
            if is_root && pair.is_directory() {
                removed_prefix = Some(format!("{}/", pair.path));
            }
            is_root
        };
        self.apply_to_pairs(source, target, is_removal_root, |pair| async move {
            if is_first_pass && !self.blocks_restoration(source, &pair).await? {
                return Ok(0);
            }
            let mode = if pair.is_directory() { RemoveMode::Recursive } else { RemoveMode::File };
            match self.remove(&target.join(&pair.path)?, mode, Condition::Always).await {
                Err(Error::Index(IndexError::NotFound(_))) => Ok(0),
                result => result,
            }
        })
        .await
    }

    /// Removes the permissions of the directory `current` at `path` that `restored` lacks.
    async fn restrict_directory(
        &self,
        path: &RemotePath,
        current: &Entry,
        restored: &Entry,
    ) -> Result<()> {
        let mode = restrict_mode(current.mode, restored.mode);
        if mode != current.mode {
            let attributes = Attributes { mode: Some(mode), ..Attributes::default() };
            self.set_attributes(path, Condition::Always, attributes).await?;
        }
        Ok(())
    }

    /// Creates the missing directories and restricts the others. Returns the number of the former.
    async fn prepare_directories(&self, source: &RemotePath, target: &RemotePath) -> Result<u64> {
        self.apply_to_pairs(source, target, Difference::is_directory, |pair| async move {
            let path = target.join(&pair.path)?;
            match (pair.old, pair.new) {
                (Some(old), None) => {
                    self.create_directory(&path, build_options(&old)).await.map(|_| 1)
                }
                (Some(old), Some(new)) => {
                    self.restrict_directory(&path, &new, &old).await.map(|()| 0)
                }
                (None, _) => Ok(0),
            }
        })
        .await
    }

    /// Continues after a file without enough copies, and fails at the end.
    async fn copy_changed_files(&self, source: &RemotePath, target: &RemotePath) -> Result<u64> {
        let is_needed = |pair: &Difference| match (&pair.old, &pair.new) {
            (Some(old), Some(new)) if old.is_file() && !has_same_content(old, new) => true,
            (old, _) => old.is_some() && !pair.is_directory() && pair.is_change(),
        };
        let (first_error, counter) = (&OnceLock::new(), &self.create_copy_counter().await);
        let copy_file = |pair: Difference| async move {
            if let (false, Some(old), Some(new)) = (pair.is_change(), &pair.old, &pair.new)
                && !counter.needs_replacement(new, old).await?
            {
                return Ok(0);
            }
            let (from, to) = (source.join(&pair.path)?, target.join(&pair.path)?);
            match self.copy(&from, None, &to, WriteOptions::default()).await {
                Err(error) if error.kind() == ErrorKind::Unavailable => {
                    self.check_writable(&target.volume).await?;
                    first_error.get_or_init(|| error);
                    Ok(0)
                }
                result => result.map(|_| 1),
            }
        };
        let count = self.apply_to_pairs(source, target, is_needed, copy_file).await?;
        first_error.get().cloned().map_or(Ok(count), Err)
    }

    async fn restore_directory_attributes(
        &self,
        source: &RemotePath,
        target: &RemotePath,
        root: Entry,
    ) -> Result<()> {
        let is_needed = |pair: &Difference| match (&pair.old, &pair.new) {
            (Some(old), Some(new)) if old.is_directory() => {
                pair.is_change()
                    || old.modified != new.modified
                    || new.is_implicit() && !old.is_implicit()
            }
            _ => false,
        };
        let set_attributes = |Difference { path, old, .. }| async move {
            let Some(old) = old else { return Ok(0) };
            let (mode, modified) = (Some(old.mode), Some(old.modified));
            let attributes =
                Attributes { mode, modified, metadata: Some(copy_visible_metadata(&old)) };
            let path = target.join(&path)?;
            let new = self.set_attributes(&path, Condition::Always, attributes.clone()).await?;
            // An implicit directory is no S3 marker, whatever its metadata.
            if new.is_implicit() && !old.is_implicit() {
                let options = WriteOptions { attributes, ..WriteOptions::default() };
                self.create_directory(&path, options).await?;
            }
            Ok(1)
        };
        self.apply_to_pairs(source, target, is_needed, set_attributes).await?;
        set_attributes(Difference { path: String::new(), old: Some(root), new: None })
            .await
            .map(drop)
    }

    /// Runs `change` for each pair of entries that `is_selected`, and returns the sum of its results.
    async fn apply_to_pairs<Change: Future<Output = Result<u64>>>(
        &self,
        source: &RemotePath,
        target: &RemotePath,
        mut is_selected: impl FnMut(&Difference) -> bool,
        change: impl Fn(Difference) -> Change,
    ) -> Result<u64> {
        let pairs = self.pair_entries(source, Some(target));
        let changes = pairs.try_filter(move |pair| ready(is_selected(pair))).map_ok(change);
        let counts = changes.try_buffer_unordered(MAX_CONCURRENT_CHANGES);
        counts.try_fold(0, |total, count| ready(Ok(total + count))).await
    }
}
