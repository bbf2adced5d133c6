//! Reads `.snap` and the entries below it.
//!
//! Those entries have numbers of their own, so that no cache, lock or inode confuses one with its
//! original. `.snap` adds [`FIRST_SNAPSHOT_NUMBER`] to the number of its directory, and a snapshot adds
//! its offset to the numbers of its entries. Every request that takes a number therefore works on them.

use std::collections::BTreeMap;

use heronfs_proto::index::{
    Entry, EntryKind, FIRST_SNAPSHOT_NUMBER, IndexError, ListedEntry, Mutation, NodeHistory,
    NodeId, Page, SNAPSHOT_DIRECTORY_NAME, SnapshotId, VersionCursor, VersionId, WriteRestriction,
};
use heronfs_proto::path::{MAX_PATH_DEPTH, VolumePath};

use super::keys::{self, append_stamp};
use super::preserved::{PreservedEntry, Selection};
use super::{FIRST_RANGE_NUMBER, SnapshotRecord};
use crate::children::split_child_key;
use crate::error::{Result, StorageError};
use crate::keys::Key;
use crate::listing::{ChildItems, PageBuilder};
use crate::state::{State, Table};

impl SnapshotRecord {
    /// Gives `entry` the numbers that it has in this snapshot.
    fn renumber_entry(&self, mut entry: Entry) -> Entry {
        entry.version.0 += self.number_offset;
        if let NodeHistory::Changed(state) = &mut entry.history {
            state.node_id.0 += self.number_offset;
            state.append_base.0 += self.number_offset;
        }
        entry
    }
}

/// What a number from [`FIRST_SNAPSHOT_NUMBER`] on denotes.
enum Target {
    /// The `.snap` of this directory.
    SnapshotDirectory(VolumePath),
    /// The entry of this snapshot with this original number.
    Entry(Box<SnapshotRecord>, VersionId),
}

/// Returns the parent and the name in the key of a [`PreservedEntry`].
fn split_preserved_key(key: &Key<PreservedEntry>) -> Result<(VersionId, String), StorageError> {
    // The key of a child has the same form, without the NUL and the stamp.
    let length = key.bytes.len().saturating_sub(1 + size_of::<u64>()).max(1);
    let child_key = Key::from_bytes(key.bytes[..length].to_vec());
    split_child_key(&child_key).map(|(parent, name)| (parent, name.to_owned()))
}

/// Returns the paths of `mutation` that must be outside every snapshot.
fn list_target_paths(mutation: &Mutation) -> Vec<&VolumePath> {
    match mutation {
        Mutation::Rename { source, destination } => vec![source, &destination.path],
        Mutation::Commit { destination, .. }
        | Mutation::Splice { destination, .. }
        | Mutation::CreateDirectory { destination, .. }
        | Mutation::SetMarker { destination, .. }
        | Mutation::CreateSymlink { destination, .. }
        | Mutation::Copy { destination, .. }
        | Mutation::CompleteMultipart { destination, .. } => vec![&destination.path],
        Mutation::SetAttributes { path, .. }
        | Mutation::Remove { path, .. }
        | Mutation::ReserveName { path, .. }
        | Mutation::CreateMultipart { path, .. }
        | Mutation::CreateSnapshot { directory: path, .. }
        | Mutation::SetProtection { directory: path, .. }
        | Mutation::Purge { path, .. } => vec![path],
        _ => Vec::new(),
    }
}

impl<T: Table> State<T> {
    /// Returns whether `version` can only denote `.snap` or an entry below it.
    pub fn is_snapshot_number(&self, version: VersionId) -> bool {
        version.is_in_snapshot() && version.0 > self.header.last_id
    }

    fn find_target(&self, version: VersionId) -> Result<Option<Target>> {
        if version.0 >= FIRST_RANGE_NUMBER {
            let record = self.find_next_range(version.0)?;
            return Ok(record.and_then(|record| {
                let original = VersionId(version.0.checked_sub(record.number_offset)?);
                Some(Target::Entry(record.into(), original))
            }));
        }
        let number = version.0 - FIRST_SNAPSHOT_NUMBER;
        let directory = match self.get(&keys::snapshot(SnapshotId(number)))? {
            Some(record) => record.removed_path,
            None => self.find_node_path(NodeId(number))?,
        };
        Ok(directory.map(Target::SnapshotDirectory))
    }

    /// Returns the entry of the `.snap` of `directory`, unless it has no snapshot or an entry of that
    /// name. Where no directory exists, its number derives from that of a snapshot.
    fn find_snapshot_directory(&self, directory: &VolumePath) -> Result<Option<Entry>> {
        if self.find_current_entry(&directory.join(SNAPSHOT_DIRECTORY_NAME)?)?.is_some() {
            return Ok(None);
        }
        let sites = self.list_sites(directory)?;
        for &site in &sites {
            if let Some((_, snapshot_id)) = self.get_first(keys::site_snapshots(site))? {
                let number = match sites[0] {
                    keys::Site::Directory(version) => version.0,
                    keys::Site::RemovedPath(_) => snapshot_id.0,
                };
                let version = VersionId(FIRST_SNAPSHOT_NUMBER + number);
                let created = self.get_snapshot(snapshot_id)?.created;
                let entry = Entry::new(version, EntryKind::Directory, created);
                return Ok(Some(Entry { mode: 0o555, ..entry }));
            }
        }
        Ok(None)
    }

    /// Returns the preserved entry that had `name`, with `/` for a directory, at `snapshot_id`.
    fn find_preserved_entry(
        &self,
        snapshot_id: SnapshotId,
        parent: VersionId,
        name: &str,
    ) -> Result<Option<Entry>, StorageError> {
        let state = self.scan_states(keys::preserved_entries(parent, name), snapshot_id)?.next();
        Ok(state.transpose()?.filter(|it| snapshot_id <= it.lifetime.last).map(|it| it.entry))
    }

    /// Returns the original of the entry that had `name` in `parent`, a directory of `snapshot_id`.
    fn find_past_child(
        &self,
        snapshot_id: SnapshotId,
        parent: VersionId,
        name: &str,
    ) -> Result<Option<Entry>> {
        for name in [name, &format!("{name}/")] {
            let child = self.get(&crate::keys::children(parent).with_text(name))?;
            let entry = match child.map(|child| self.load_child(child)).transpose()? {
                Some(node) if node.stamp < snapshot_id => Some(node.entry),
                _ => self.find_preserved_entry(snapshot_id, parent, name)?,
            };
            if entry.is_some() {
                return Ok(entry);
            }
        }
        Ok(None)
    }

    /// Returns the parent and the name that the version or the node `number` had at `snapshot_id`.
    fn find_past_name(
        &self,
        snapshot_id: SnapshotId,
        number: VersionId,
    ) -> Result<Option<(VersionId, String)>> {
        if let Some((parent, name)) = self.find_name(number)?
            && self.find_child(parent, &name)?.is_some_and(|node| node.stamp < snapshot_id)
        {
            return Ok(Some((parent, name)));
        }
        let state = self.scan_states(keys::preserved_names(number), snapshot_id)?.next();
        let state = state.transpose()?.filter(|it| snapshot_id <= it.lifetime.last);
        Ok(state.map(|it| (it.parent, it.name.trim_end_matches('/').to_owned())))
    }

    /// Returns the path of the version or the node `number` relative to the root of `record`.
    fn find_past_path(
        &self,
        record: &SnapshotRecord,
        mut number: VersionId,
    ) -> Result<Option<String>> {
        let mut names = Vec::new();
        while number != record.root.version {
            let link = self.find_past_name(record.snapshot_id, number)?;
            let Some((parent, name)) = link.filter(|_| names.len() < MAX_PATH_DEPTH) else {
                return Ok(None);
            };
            names.push(name);
            number = parent;
        }
        names.reverse();
        Ok(Some(names.join("/")))
    }

    /// Returns the entry of `record` at `names`, with the snapshot's numbers.
    fn find_past_entry<'a>(
        &self,
        record: &SnapshotRecord,
        names: impl Iterator<Item = &'a str>,
    ) -> Result<Option<Entry>> {
        let mut entry = record.root.clone();
        for name in names {
            match self.find_past_child(record.snapshot_id, entry.version, name)? {
                Some(child) => entry = child,
                None => return Ok(None),
            }
        }
        Ok(Some(record.renumber_entry(entry)))
    }

    /// Returns `None` unless `path`, a path from the root, leads into `.snap`, and otherwise its entry if
    /// it has one. A current entry hides `.snap` itself, but never a snapshot.
    pub fn find_snapshot_entry(&self, path: &VolumePath) -> Result<Option<Option<Entry>>> {
        if self.header.snapshots.count == 0 || !path.as_str().contains(SNAPSHOT_DIRECTORY_NAME) {
            return Ok(None);
        }
        let names = Vec::from_iter(path.names());
        for index in (0..names.len()).filter(|&index| names[index] == SNAPSHOT_DIRECTORY_NAME) {
            let directory = VolumePath::try_from(names[..index].join("/"))?;
            let name = names.get(index + 1);
            if let Some(name) = name
                && let Some(record) =
                    self.find_named_snapshot(&self.list_sites(&directory)?, name)?
            {
                return Ok(Some(
                    self.find_past_entry(&record, names[index + 2..].iter().copied())?,
                ));
            }
            if let Some(entry) = self.find_snapshot_directory(&directory)? {
                return Ok(Some(name.is_none().then_some(entry)));
            }
        }
        Ok(None)
    }

    /// Returns the path from the root of `node_id`, which is in a snapshot.
    pub fn resolve_snapshot_node(&self, node_id: NodeId) -> Result<VolumePath> {
        let path = match self.find_target(node_id.first_version())? {
            Some(Target::SnapshotDirectory(directory)) => self
                .find_snapshot_directory(&directory)?
                .map(|_| directory.join(SNAPSHOT_DIRECTORY_NAME)),
            Some(Target::Entry(record, original)) => {
                let root_path = self.describe_snapshot(&record)?.get_path()?;
                self.find_past_path(&record, original)?.map(|path| root_path.join(&path))
            }
            None => None,
        };
        Ok(path.ok_or(IndexError::NoSuchNode(node_id))??)
    }

    /// Returns the entry with `version`, which is in a snapshot.
    pub fn find_snapshot_version(&self, version: VersionId) -> Result<Option<Entry>> {
        let entry = match self.find_target(version)? {
            Some(Target::SnapshotDirectory(directory)) => {
                self.find_snapshot_directory(&directory)?
            }
            Some(Target::Entry(record, original)) => {
                match self.find_past_path(&record, original)? {
                    Some(path) => self.find_past_entry(&record, path.split_terminator('/'))?,
                    None => None,
                }
            }
            None => None,
        };
        Ok(entry.filter(|entry| entry.version == version))
    }

    /// Like [`State::find_subdirectory`], for a `parent` that is in a snapshot.
    pub fn find_snapshot_subdirectory(
        &self,
        parent: VersionId,
        name: &str,
    ) -> Result<Option<VersionId>> {
        let entry = match self.find_target(parent)? {
            Some(Target::SnapshotDirectory(directory)) => {
                let record = self.find_named_snapshot(&self.list_sites(&directory)?, name)?;
                record.map(|record| record.renumber_entry(record.root.clone()))
            }
            Some(Target::Entry(record, original)) => self
                .find_past_child(record.snapshot_id, original, name)?
                .map(|entry| record.renumber_entry(entry)),
            None => None,
        };
        Ok(entry.filter(Entry::is_directory).map(|entry| entry.version))
    }

    /// Iterates over the names in `parent`, which is in a snapshot, that start with `name_prefix` and
    /// sort after `start_after`.
    pub fn scan_snapshot_children<'a>(
        &'a self,
        parent: VersionId,
        name_prefix: &'a str,
        start_after: &str,
    ) -> Result<ChildItems<'a>> {
        let directory = match self.find_target(parent)? {
            Some(Target::SnapshotDirectory(directory)) => directory,
            Some(Target::Entry(record, original)) => {
                return self.scan_past_children(*record, original, name_prefix, start_after);
            }
            None => return Err(IndexError::NoSuchNode(NodeId(parent.0)).into()),
        };
        let mut roots = BTreeMap::new();
        for snapshot_id in self.list_directory_snapshots(&directory)? {
            let record = self.get_snapshot(snapshot_id)?;
            let mut key = format!("{}/", record.name);
            if roots.contains_key(&key) {
                key = format!("{}/", self.describe_snapshot(&record)?.name);
            }
            roots.insert(key, Some(record.renumber_entry(record.root.clone())));
        }
        roots.retain(|key, _| key.starts_with(name_prefix) && key.as_str() > start_after);
        Ok(Box::new(roots.into_iter().map(Ok)))
    }

    /// Merges the current children of `parent` with its preserved ones.
    fn scan_past_children<'a>(
        &'a self,
        record: SnapshotRecord,
        parent: VersionId,
        name_prefix: &'a str,
        start_after: &str,
    ) -> Result<ChildItems<'a>> {
        let find_preserved_name = move |start_after: &str| {
            let prefix = keys::preserved_children(parent).with_text(name_prefix);
            let end = append_stamp(keys::preserved_entries(parent, start_after), SnapshotId(0));
            let item = self.scan(prefix, &end.bytes)?.next().transpose()?;
            item.map(|(key, _)| split_preserved_key(&key).map(|(_, name)| name)).transpose()
        };
        let mut children = self.scan_children(parent, name_prefix, start_after)?;
        let mut child = children.next().transpose()?;
        let mut preserved_name = find_preserved_name(start_after)?;
        let mut read_item = move || -> Result<_> {
            let child_name = child.as_ref().map(|(name, _)| name);
            let Some(name) = child_name.into_iter().chain(&preserved_name).min().cloned() else {
                return Ok(None);
            };
            let mut entry = None;
            if let Some((_, node)) = child.take_if(|(child_name, _)| *child_name == name) {
                entry = (node.stamp < record.snapshot_id).then_some(node.entry);
                child = children.next().transpose()?;
            }
            if preserved_name.as_ref() == Some(&name) {
                if entry.is_none() {
                    entry = self.find_preserved_entry(record.snapshot_id, parent, &name)?;
                }
                preserved_name = find_preserved_name(&name)?;
            }
            Ok(Some((name, entry.map(|entry| record.renumber_entry(entry)))))
        };
        Ok(Box::new(std::iter::from_fn(move || read_item().transpose())))
    }

    /// Lists each version of a file that is not current, and that a snapshot at or below `directory`
    /// shows, at one of its paths. It visits the preserved entries of the whole volume.
    pub fn list_preserved_files(
        &self,
        directory: &VolumePath,
        start_after: Option<&VersionCursor>,
        limit: u32,
    ) -> Result<Page<ListedEntry, VersionCursor>> {
        let (mut page, directory) = (PageBuilder::new(limit), self.resolve_anchor(directory)?);
        let mut snapshots = BTreeMap::new();
        for record in self.list_values(keys::snapshots())? {
            if self.get_snapshot_directory(&record)?.strip_prefix(&directory).is_some() {
                snapshots.insert(record.snapshot_id, record);
            }
        }
        let selection = Selection::new(snapshots.keys().copied().collect());
        self.renew_read_budget();
        let start_after = start_after.map_or(&[][..], |cursor| &cursor.0);
        let mut records = self.scan(keys::all_preserved_entries(), start_after)?;
        while !snapshots.is_empty()
            && !page.is_truncated()
            && let Some((key, preserved)) = records.next().transpose()?
        {
            let item = self.describe_preserved_file(&key, preserved, &snapshots, &selection)?;
            page.push_optional(VersionCursor(key.bytes), item);
            if self.has_spent_read_budget() {
                page.truncate();
            }
        }
        Ok(page.finish())
    }

    fn describe_preserved_file(
        &self,
        key: &Key<PreservedEntry>,
        PreservedEntry { entry, lifetime }: PreservedEntry,
        snapshots: &BTreeMap<SnapshotId, SnapshotRecord>,
        selection: &Selection,
    ) -> Result<Option<ListedEntry>> {
        let (parent, name) = split_preserved_key(key)?;
        let current = self.find_version(entry.version)?.filter(|it| it.get_retirement().is_none());
        if !entry.is_file() || current.is_some() {
            return Ok(None);
        }
        let Some(snapshot_id) = self.find_covering_snapshot(parent, lifetime, Some(selection))?
        else {
            return Ok(None);
        };
        // A rename or new attributes preserve a version again. Its oldest state stands for all.
        for earlier in self.scan_states(keys::preserved_names(entry.version), lifetime.after)? {
            let earlier = earlier?;
            if self
                .find_covering_snapshot(earlier.parent, earlier.lifetime, Some(selection))?
                .is_some()
            {
                return Ok(None);
            }
        }
        let record = &snapshots[&snapshot_id];
        let parent_path = self.find_past_path(record, parent)?;
        let parent_path =
            parent_path.ok_or(StorageError::Inconsistent("a preserved entry has no path"))?;
        let path = self.describe_snapshot(record)?.get_path()?.join(&parent_path)?.join(&name)?;
        Ok(Some(ListedEntry { path, entry: record.renumber_entry(entry) }))
    }

    /// Refuses a change at `path` if that leads into `.snap`.
    pub fn check_outside_snapshots(&self, path: &VolumePath) -> Result<()> {
        let path = self.resolve_anchor(path)?;
        match self.find_snapshot_entry(&path)? {
            Some(_) => Err(self.restrict(WriteRestriction::Snapshot(self.format_path(&path)))),
            None => Ok(()),
        }
    }

    /// Refuses `mutation` if it would change a snapshot.
    pub fn check_snapshots_unchanged(&self, mutation: &Mutation) -> Result<()> {
        if self.header.snapshots.count == 0 {
            return Ok(());
        }
        let mut paths = list_target_paths(mutation).into_iter();
        paths.try_for_each(|path| self.check_outside_snapshots(path))
    }
}
