//! The directory tree: path resolution, and linking and unlinking of entries.

use heronfs_proto::index::{
    Condition, DEFAULT_DIRECTORY_MODE, Destination, Entry, EntryKind, IndexError, NodeHistory,
    RetirementCause, VersionId, restrict_mode,
};
use heronfs_proto::path::{VolumePath, validate_path_size};

use crate::ReplayRules;
use crate::error::{Failure, Result};
use crate::keys;
use crate::records::{Node, SubtreeBound};
use crate::state::{State, Table, WritableState};

/// A path from the root directory whose parent directories all exist.
pub(crate) struct Location {
    pub path: VolumePath,
    /// The directories from the root to the parent; empty for the root directory itself, and in a
    /// snapshot.
    pub ancestors: Vec<VersionId>,
}

impl Location {
    const ROOT: Self = Self { path: VolumePath::ROOT, ancestors: Vec::new() };

    /// Returns the location of `name` in `directory`, the entry at this location.
    pub fn join(&self, directory: VersionId, name: &str) -> Result<Self> {
        let ancestors = [&self.ancestors[..], &[directory]].concat();
        Ok(Self { path: self.path.join(name)?, ancestors })
    }

    pub fn get_parent(&self) -> Option<Self> {
        let (_, ancestors) = self.ancestors.split_last()?;
        Some(Self { path: self.path.parent()?, ancestors: ancestors.to_vec() })
    }

    /// Returns the parent directory and the name in it.
    pub fn split_name(&self) -> Result<(VersionId, &str), IndexError> {
        let pair = self.ancestors.last().copied().zip(self.path.file_name());
        pair.ok_or_else(|| {
            IndexError::InvalidRequest(
                "the root of a volume cannot be moved, replaced or removed".into(),
            )
        })
    }
}

impl<T: Table> State<T> {
    /// Builds the error `variant` for `path`.
    pub fn refuse(&self, variant: fn(String) -> IndexError, path: &VolumePath) -> Failure {
        variant(self.format_path(path)).into()
    }

    /// Descends along the parents of `path`. Returns the location of `path` or of its first parent
    /// that is not a directory.
    pub fn descend(&self, path: &VolumePath) -> Result<Location> {
        let mut names = path.names().peekable();
        let mut ancestors = Vec::new();
        let mut directory = VersionId::ROOT_DIRECTORY;
        while let Some(name) = names.next() {
            ancestors.push(directory);
            if names.peek().is_none() {
                return Ok(Location { path: path.clone(), ancestors });
            }
            match self.find_subdirectory(directory, name)? {
                Some(child) => directory = child,
                None => {
                    let names: Vec<_> = path.names().take(ancestors.len()).collect();
                    return Ok(Location { path: names.join("/").try_into()?, ancestors });
                }
            }
        }
        Ok(Location::ROOT)
    }

    pub fn find_node(&self, location: &Location) -> Result<Option<Node>> {
        match location.split_name() {
            Err(_) => Ok(Some(self.get_required(&keys::node(VersionId::ROOT_DIRECTORY))?)),
            Ok((directory, name)) => self.find_child(directory, name),
        }
    }

    /// Returns the entry at `path`, or `None` if it or a parent is missing or a parent is a file.
    pub fn find_entry(&self, path: &VolumePath) -> Result<Option<(Location, Node)>> {
        let path = self.resolve_anchor(path)?;
        let Some(entry) = self.find_snapshot_entry(&path)? else {
            return self.find_current_entry(&path);
        };
        let location = Location { path: path.into_owned(), ancestors: Vec::new() };
        Ok(entry.map(|entry| (location, entry.into())))
    }

    /// Like [`Self::find_entry`], for a path from the root. It does not look into snapshots.
    pub fn find_current_entry(&self, path: &VolumePath) -> Result<Option<(Location, Node)>> {
        let location = self.descend(path)?;
        if location.path != *path {
            return Ok(None);
        }
        Ok(self.find_node(&location)?.map(|node| (location, node)))
    }

    pub fn resolve_path(&self, path: &VolumePath) -> Result<(Location, Node)> {
        let path = self.resolve_anchor(path)?;
        self.find_entry(&path)?.ok_or_else(|| self.refuse(IndexError::NotFound, &path))
    }

    pub fn resolve_directory(&self, path: &VolumePath) -> Result<(Location, Node)> {
        let (location, node) = self.resolve_path(path)?;
        if !node.entry.is_directory() {
            return Err(self.refuse(IndexError::NotADirectory, &location.path));
        }
        Ok((location, node))
    }

    /// Returns the current entry at `path`, or the current or retained `version` of `path`.
    pub fn resolve_version(&self, path: &VolumePath, version: Option<VersionId>) -> Result<Node> {
        let Some(version) = version else { return Ok(self.resolve_path(path)?.1) };
        if let Some(node) = self.find_version(version)? {
            let is_at_path = match node.get_retirement() {
                _ if path.is_root() => true,
                _ if path.is_anchor() => node.entry.node_id() == path.anchor(),
                Some(retirement) => retirement.path == *self.resolve_anchor(path)?,
                None => self
                    .find_entry(path)?
                    .is_some_and(|(_, current)| current.entry.version == version),
            };
            if is_at_path {
                return Ok(node);
            }
        }
        Err(IndexError::NoSuchVersion { path: self.format_path(path), version }.into())
    }

    pub fn is_empty_directory(&self, entry: &Entry) -> Result<bool> {
        Ok(entry.is_directory() && self.get_first(keys::children(entry.version))?.is_none())
    }

    pub fn check_condition(
        &self,
        path: &VolumePath,
        node: Option<&Node>,
        condition: Condition,
    ) -> Result<()> {
        let actual = node.map(|node| node.entry.version);
        match condition {
            Condition::Absent | Condition::NoEntry | Condition::Reserved(_) if actual.is_some() => {
                Err(self.refuse(IndexError::AlreadyExists, path))
            }
            Condition::Version(expected) | Condition::AppendTo(expected)
                if actual != Some(expected) =>
            {
                Err(IndexError::VersionMismatch { path: self.format_path(path), expected, actual }
                    .into())
            }
            _ => Ok(()),
        }
    }
}

impl WritableState<'_> {
    /// Creates the missing parents of `destination` and checks its condition. Returns its location
    /// and the entry that is there.
    pub fn prepare_destination(
        &mut self,
        destination: &Destination,
    ) -> Result<(Location, Option<Node>)> {
        let path = self.resolve_anchor(&destination.path)?;
        let mut location = self.descend(&path)?;
        for name in path.names().skip(location.ancestors.len()) {
            if self.find_node(&location)?.is_some() {
                return Err(self.refuse(IndexError::NotADirectory, &location.path));
            }
            if !destination.create_parents {
                return Err(self.refuse(IndexError::NotFound, &location.path));
            }
            let parent = Entry {
                mode: self.compute_parent_mode(&location.path)?,
                history: NodeHistory::CreatedImplicitly,
                ..self.allocate_entry(EntryKind::Directory)
            };
            let parent = self.insert_entry(&location, parent)?;
            self.touch_parent(&location)?;
            location = location.join(parent.version, name)?;
        }
        let existing = self.find_node(&location)?;
        self.check_condition(&location.path, existing.as_ref(), destination.condition)?;
        self.take_name_reservation(&location, destination.condition)?;
        Ok((location, existing))
    }

    /// From level 4, a missing parent is no more open than the newest retained directory at `path`.
    fn compute_parent_mode(&self, path: &VolumePath) -> Result<u32> {
        if self.rules >= ReplayRules::LEVEL_4
            && let Some((_, version)) = self.get_first(keys::history_at(path, true))?
        {
            let removed = self.get_retired_entry(version)?.entry;
            return Ok(restrict_mode(DEFAULT_DIRECTORY_MODE, removed.mode));
        }
        Ok(DEFAULT_DIRECTORY_MODE)
    }

    /// Stores the new `entry` at `location`, which is free.
    pub fn insert_entry(&mut self, location: &Location, entry: Entry) -> Result<Entry> {
        let usage = &mut self.header.usage;
        usage.directory_count += u64::from(entry.is_directory());
        usage.file_count += u64::from(!entry.is_directory());
        usage.file_bytes =
            usage.file_bytes.saturating_add(if entry.is_file() { entry.size } else { 0 });
        let author = self.author.as_deref().filter(|_| !entry.is_directory()).map(Box::from);
        let mut node = Node::from(Entry { author, ..entry });
        self.link_node(location, &mut node)?;
        Ok(node.entry)
    }

    /// Removes `node`, a file, a link or an empty directory, from `location`, and retains it.
    pub fn delete_entry(
        &mut self,
        location: &Location,
        node: Node,
        cause: RetirementCause,
    ) -> Result<()> {
        self.detach_entry(location, &node)?;
        self.retire_version(node, self.build_retirement(location, cause))
    }

    /// Removes `node` from `location` and from the usage. The caller retains or destroys it.
    pub fn detach_entry(&mut self, location: &Location, node: &Node) -> Result<()> {
        self.unlink_node(location, node)?;
        if node.entry.is_directory() {
            self.detach_snapshots(node.entry.version, &location.path)?;
        }
        let (usage, entry) = (&mut self.header.usage, &node.entry);
        usage.directory_count -= u64::from(entry.is_directory());
        usage.file_count -= u64::from(!entry.is_directory());
        usage.file_bytes =
            usage.file_bytes.saturating_sub(if entry.is_file() { entry.size } else { 0 });
        Ok(())
    }

    /// Stores `node` at `location`, and raises the subtree bounds of its ancestors.
    pub fn link_node(&mut self, location: &Location, node: &mut Node) -> Result<()> {
        let (parent, name) = location.split_name()?;
        let mut bound = node.subtree;
        validate_path_size(
            location.path.as_str().len() + bound.byte_count,
            location.ancestors.len() + bound.depth,
        )?;
        self.record_change_second()?;
        node.stamp = self.header.snapshots.latest;
        self.put_child(parent, name, node)?;
        for (&version, name) in location.ancestors.iter().rev().zip(location.path.names().rev()) {
            let mut ancestor = self.get_required(&keys::node(version))?;
            bound = SubtreeBound {
                byte_count: ancestor.subtree.byte_count.max(bound.byte_count + 1 + name.len()),
                depth: ancestor.subtree.depth.max(bound.depth + 1),
            };
            if bound == ancestor.subtree {
                break;
            }
            ancestor.subtree = bound;
            self.put(keys::node(version), &ancestor)?;
        }
        Ok(())
    }

    /// Removes the name of `node` from its parent.
    pub fn unlink_node(&mut self, location: &Location, node: &Node) -> Result<()> {
        let (parent, name) = location.split_name()?;
        self.check_unlinkable(location, &node.entry)?;
        self.preserve_entry(location)?;
        self.record_previous_content(location, &node.entry)?;
        self.delete_child(parent, name, &node.entry)
    }

    /// Replaces the record of the entry at `location` with `node`, which has the same version.
    pub fn replace_node(&mut self, location: &Location, node: &mut Node) -> Result<()> {
        self.record_change_second()?;
        self.preserve_entry(location)?;
        node.stamp = self.header.snapshots.latest;
        if node.entry.is_directory() {
            return Ok(self.put(keys::node(node.entry.version), node)?);
        }
        let (parent, name) = location.split_name()?;
        self.put_child(parent, name, node)
    }

    /// Sets the modification time of the parent of `location`, whose names have changed.
    pub fn touch_parent(&mut self, location: &Location) -> Result<()> {
        let (parent, _) = location.split_name()?;
        let mut node = self.get_required(&keys::node(parent))?;
        if node.entry.modified != self.header.wall_time {
            if node.stamp != self.header.snapshots.latest
                && let Some(parent_location) = location.get_parent()
            {
                self.preserve_entry(&parent_location)?;
                node.stamp = self.header.snapshots.latest;
            }
            node.entry.modified = self.header.wall_time;
            self.record_change(&mut node.entry);
            self.put(keys::node(parent), &node)?;
        }
        Ok(())
    }
}
