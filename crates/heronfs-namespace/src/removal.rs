//! Removal of entries and of subtrees.

use heronfs_proto::index::{
    CommandId, Condition, DEFAULT_DIRECTORY_MODE, Entry, IndexError, Outcome, RemoveMode,
    Retirement, RetirementCause, VersionId,
};
use heronfs_proto::path::VolumePath;

use crate::ReplayRules;
use crate::children::split_child_key;
use crate::error::{Failure, Result, check_argument};
use crate::keys;
use crate::records::Node;
use crate::state::WritableState;
use crate::tree::Location;

impl WritableState<'_> {
    /// Returns whether `directory` has no entry, nor an `O_EXCL` file that awaits its commit.
    fn is_unused_directory(&self, directory: &Entry) -> Result<bool> {
        Ok(self.is_empty_directory(directory)?
            && !(self.rules >= ReplayRules::LEVEL_2
                && self.has_exclusive_creation(directory.version)?))
    }

    /// Checks that `entry` is an empty directory if `expects_directory`, and otherwise that it is
    /// not a directory.
    pub fn check_removable(
        &self,
        path: &VolumePath,
        entry: &Entry,
        expects_directory: bool,
    ) -> Result<()> {
        match (entry.is_directory(), expects_directory) {
            (true, false) => Err(self.refuse(IndexError::IsADirectory, path)),
            (false, true) => Err(self.refuse(IndexError::NotADirectory, path)),
            (true, true) if !self.is_unused_directory(entry)? => {
                Err(self.refuse(IndexError::NotEmpty, path))
            }
            _ => Ok(()),
        }
    }

    pub fn remove_entry(
        &mut self,
        path: &VolumePath,
        condition: Condition,
        mode: RemoveMode,
        command_id: Option<CommandId>,
    ) -> Result<Outcome> {
        check_argument(!path.is_root(), "the root of a volume cannot be removed")?;
        let (location, mut node) = self.resolve_path(path)?;
        let path = &location.path;
        self.check_condition(path, Some(&node), condition)?;
        let entry = &node.entry;
        match mode {
            RemoveMode::Marker if entry.is_plain_directory() => {
                return Err(self.refuse(IndexError::NotFound, path));
            }
            RemoveMode::Marker => {
                return self.remove_entry(
                    path,
                    condition,
                    RemoveMode::Object { is_directory: true },
                    command_id,
                );
            }
            RemoveMode::Object { is_directory: true }
                if self.rules >= ReplayRules::LEVEL_2
                    && entry.is_directory()
                    && entry.is_kept() =>
            {
                self.retain_marker(&location, entry)?;
                node.entry.metadata = entry.metadata.get_lasting_fields();
                self.replace_node(&location, &mut node)?;
                return Ok(Outcome::Removed { entry_count: 0, is_complete: true });
            }
            RemoveMode::Object { is_directory: true }
                if entry.is_directory() && !self.is_unused_directory(entry)? =>
            {
                if self.rules >= ReplayRules::LEVEL_3 && !entry.is_plain_directory() {
                    self.retain_marker(&location, entry)?;
                    node.entry.metadata = entry.metadata.get_lasting_fields();
                } else if self.rules >= ReplayRules::LEVEL_2 && !entry.is_plain_directory() {
                    node.entry
                        .metadata
                        .update_recorded(|it| it.marker_removed = Some(self.header.wall_time));
                }
                self.set_implicit(&mut node.entry, true);
                self.replace_node(&location, &mut node)?;
                return Ok(Outcome::Removed { entry_count: 0, is_complete: true });
            }
            RemoveMode::Object { is_directory } => {
                self.check_removable(path, entry, is_directory)?
            }
            RemoveMode::File => self.check_removable(path, entry, false)?,
            RemoveMode::EmptyDirectory => self.check_removable(path, entry, true)?,
            RemoveMode::Single => self.check_removable(path, entry, entry.is_directory())?,
            RemoveMode::Recursive | RemoveMode::EmptyTree => {
                self.check_no_contained_protection(path)?
            }
        }
        let mut entry_count = 0;
        let cause = match mode {
            RemoveMode::Recursive => RetirementCause::RecursiveRemoval(entry.node_id()),
            _ => RetirementCause::Removal,
        };
        let is_complete =
            self.remove_subtree(&location, node, mode, (cause, command_id), &mut entry_count)?;
        if is_complete {
            self.touch_parent(&location)?;
        }
        if matches!(mode, RemoveMode::Object { .. }) {
            entry_count += self.remove_implicit_parents(location)?;
        }
        Ok(Outcome::Removed { entry_count, is_complete })
    }

    /// From feature level 4, a file whose `condition` is the version of the directory `existing` replaces
    /// that, if it has only directories that are no S3 objects. Returns the entry that remains.
    pub fn replace_empty_tree(
        &mut self,
        location: &Location,
        existing: Option<Node>,
        condition: Condition,
    ) -> Result<Option<Node>> {
        let is_selected = |node: &Node| {
            self.rules >= ReplayRules::LEVEL_4
                && node.entry.is_directory()
                && !location.path.is_root()
                && condition == Condition::Version(node.entry.version)
        };
        if !existing.as_ref().is_some_and(is_selected) {
            return Ok(existing);
        }
        match self.remove_entry(&location.path, condition, RemoveMode::EmptyTree, None) {
            Ok(Outcome::Removed { is_complete: true, .. }) => Ok(None),
            Ok(_) | Err(Failure::Refused(IndexError::NotEmpty(_))) => {
                Err(self.refuse(IndexError::IsADirectory, &location.path))
            }
            Err(failure) => Err(failure),
        }
    }

    /// From feature level 3, retains the S3 marker of `directory`, which stays, as a removed directory
    /// with a version of its own and the same node.
    fn retain_marker(&mut self, location: &Location, directory: &Entry) -> Result<()> {
        if self.rules < ReplayRules::LEVEL_3 || directory.is_plain_directory() {
            return Ok(());
        }
        let mut marker = directory.clone();
        self.record_change(&mut marker);
        marker.version = VersionId(self.header.allocate_id());
        marker.created =
            directory.metadata.recorded().directory.marker_created.unwrap_or(directory.created);
        let retirement = self.build_retirement(location, RetirementCause::Removal);
        self.retire_version(marker.into(), Retirement { is_marker: true, ..retirement })
    }

    /// Removes descendants, depth first, until the work budget is spent; always at least one entry.
    /// Returns whether `node` itself was removed.
    fn remove_subtree(
        &mut self,
        location: &Location,
        node: Node,
        mode: RemoveMode,
        (cause, command_id): (RetirementCause, Option<CommandId>),
        entry_count: &mut u64,
    ) -> Result<bool> {
        let version = node.entry.version;
        if mode == RemoveMode::EmptyTree
            && (!node.entry.is_plain_directory() || self.has_reserved_name(version)?)
        {
            return Err(self.refuse(IndexError::NotEmpty, &location.path));
        }
        while node.entry.is_directory()
            && let Some((key, child)) = self.get_first(keys::children(version))?
        {
            if self.work_budget == 0 && *entry_count > 0 {
                return Ok(false);
            }
            let child_location =
                location.join(version, split_child_key(&key)?.1.trim_end_matches('/'))?;
            let child = self.load_child(child)?;
            if !self.remove_subtree(
                &child_location,
                child,
                mode,
                (cause, command_id),
                entry_count,
            )? {
                return Ok(false);
            }
        }
        self.spend_work(1);
        *entry_count += 1;
        self.detach_entry(location, &node)?;
        self.retire_version(
            node,
            Retirement { command_id, ..self.build_retirement(location, cause) },
        )?;
        Ok(true)
    }

    fn remove_implicit_parents(&mut self, mut location: Location) -> Result<u64> {
        let mut entry_count = 0;
        while let Some(parent) = location.get_parent()
            && let Some(node) = self.find_node(&parent)?
            && node.entry.is_implicit()
            // The next object would create it again without the mode that a user has set.
            && (self.rules < ReplayRules::LEVEL_4 || node.entry.mode == DEFAULT_DIRECTORY_MODE)
            && self.is_unused_directory(&node.entry)?
            && self.find_contained_protection(&parent.path)?.is_none()
        {
            self.delete_entry(&parent, node, RetirementCause::Removal)?;
            self.touch_parent(&parent)?;
            entry_count += 1;
            location = parent;
        }
        Ok(entry_count)
    }
}
