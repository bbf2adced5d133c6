//! The mutations that create, change, move and copy entries.

use heronfs_proto::index::{
    AttributeChange, Attributes, BlobExtent, Condition, Content, Destination, Entry, EntryKind,
    IndexError, Metadata, NodeHistory, RetirementCause, VersionId,
};
use heronfs_proto::path::{MAX_PATH_BYTES, VolumePath};
use heronfs_proto::{FeatureLevel, PeerId};

use crate::ReplayRules;
use crate::error::{Failure, Result, check_argument, check_limit};
use crate::queries::check_reader_level;
use crate::records::Node;
use crate::state::WritableState;
use crate::tree::Location;
use crate::validation::validate_attributes;

fn apply_attributes(entry: Entry, attributes: &Attributes) -> Result<Entry> {
    validate_attributes(attributes)?;
    Ok(Entry {
        mode: attributes.mode.unwrap_or(entry.mode),
        modified: attributes.modified.unwrap_or(entry.modified),
        metadata: attributes.metadata.clone().map_or(entry.metadata, Metadata::from),
        ..entry
    })
}

impl WritableState<'_> {
    pub fn allocate_entry(&mut self, kind: EntryKind) -> Entry {
        Entry::new(VersionId(self.header.allocate_id()), kind, self.header.wall_time)
    }

    pub fn allocate_file(&mut self, blobs: Vec<BlobExtent>, etag: Option<String>) -> Entry {
        let size = blobs.iter().map(|blob| blob.length).sum();
        Entry { size, blobs, etag, ..self.allocate_entry(EntryKind::File) }
    }

    /// Stores the new file or link `entry` at `destination`, and retires the one that it replaces.
    /// The caller has counted the references to its blobs.
    pub fn install_version(
        &mut self,
        destination: &Destination,
        mut entry: Entry,
        attributes: &Attributes,
    ) -> Result<Entry> {
        let (location, existing) = self.prepare_destination(destination)?;
        let existing = self.replace_empty_tree(&location, existing, destination.condition)?;
        let implicit_commit = destination.open_file.filter(|commit| commit.is_implicit);
        entry.implicit_writer = implicit_commit.map(|commit| commit.open_file_id.get_digest());
        entry.superseded_since = None;
        match existing {
            Some(node) if node.entry.is_directory() => {
                return Err(self.refuse(IndexError::IsADirectory, &location.path));
            }
            Some(node) => {
                if entry.is_file() && node.entry.is_file() {
                    self.inherit_node(&mut entry, &node.entry, destination.condition);
                    if destination.path.is_anchor() {
                        (entry.mode, entry.metadata) =
                            (node.entry.mode, node.entry.metadata.clone());
                    } else if self.rules >= ReplayRules::LEVEL_4 {
                        entry.mode = node.entry.mode;
                    }
                    let is_append = matches!(destination.condition, Condition::AppendTo(_));
                    if self.rules >= ReplayRules::LEVEL_2
                        && is_append
                        && entry.size == node.entry.size
                    {
                        entry.modified = node.entry.modified;
                    }
                }
                if self.is_superseded_by(&node.entry, destination.open_file) {
                    if node.entry.version.0 > self.header.last_exported_id {
                        entry.superseded_since = Some(node.entry.get_first_commit_time());
                        self.supersede_version(&location, node)?;
                    } else {
                        self.detach_entry(&location, &node)?;
                        let retirement =
                            self.build_retirement(&location, RetirementCause::Replacement);
                        self.retire_exported_version(node, retirement)?;
                    }
                } else {
                    self.delete_entry(&location, node, RetirementCause::Replacement)?;
                }
            }
            None => self.touch_parent(&location)?,
        }
        self.insert_entry(&location, apply_attributes(entry, attributes)?)
    }

    pub fn commit_file(
        &mut self,
        owner: PeerId,
        destination: &Destination,
        content: &Content,
        attributes: &Attributes,
    ) -> Result<Entry> {
        let blobs = self.commit_blobs(owner, content)?;
        let entry = Entry {
            blake3: content.blake3,
            is_edit: content.is_edit,
            ..self.allocate_file(blobs, content.etag.clone())
        };
        self.install_version(destination, entry, attributes)
    }

    pub fn create_symlink(
        &mut self,
        destination: &Destination,
        target: &str,
        attributes: &Attributes,
    ) -> Result<Entry> {
        check_argument(
            !target.is_empty() && !target.contains('\0'),
            "the link target is empty or contains NUL",
        )?;
        check_limit("the link target length", target.len() as u64, MAX_PATH_BYTES as u64)?;
        let entry = self.allocate_entry(EntryKind::Symlink { target: target.to_owned() });
        self.install_version(destination, entry, attributes)
    }

    pub fn copy_version(
        &mut self,
        source: &VolumePath,
        source_version: Option<VersionId>,
        destination: &Destination,
        attributes: &Attributes,
        reader_level: Option<FeatureLevel>,
    ) -> Result<Entry> {
        let entry = self.resolve_version(source, source_version)?.entry;
        if entry.is_directory() {
            return Err(self.refuse(IndexError::IsADirectory, source));
        }
        // A whole blob has the same set of chunks in any order.
        if matches!(entry.kind, EntryKind::SplicedFile { .. }) {
            check_reader_level(&entry, reader_level)?;
        }
        self.add_blob_references(&entry)?;
        let version = VersionId(self.header.allocate_id());
        let copy = Entry {
            version,
            created: self.header.wall_time,
            history: NodeHistory::Created,
            is_edit: false,
            ..entry
        };
        // A copy to a path has the mode of its source, also if it replaces a file.
        let source_mode = Some(copy.mode).filter(|_| !destination.path.is_anchor());
        let attributes = Attributes { mode: attributes.mode.or(source_mode), ..attributes.clone() };
        self.install_version(destination, copy, &attributes)
    }

    pub fn create_directory(
        &mut self,
        destination: &Destination,
        attributes: &Attributes,
    ) -> Result<Entry> {
        match self.prepare_destination(destination)? {
            (location, Some(mut node)) if node.entry.is_directory() => {
                if self.rules >= ReplayRules::LEVEL_2 {
                    self.record_marker_change(&mut node.entry, attributes);
                }
                self.set_implicit(&mut node.entry, false);
                self.update_node(&location, node, attributes)
            }
            (location, Some(_)) => Err(self.refuse(IndexError::AlreadyExists, &location.path)),
            (location, None) => {
                let entry =
                    apply_attributes(self.allocate_entry(EntryKind::Directory), attributes)?;
                self.touch_parent(&location)?;
                self.insert_entry(&location, entry)
            }
        }
    }

    /// Records that the existing `directory` is created again with `attributes`.
    fn record_marker_change(&self, directory: &mut Entry, attributes: &Attributes) {
        let new_metadata = Metadata::from(attributes.metadata.clone().unwrap_or_default());
        let is_marker = new_metadata.has_replaceable_fields();
        if directory.is_implicit() {
            // These are the fields of a deleted marker.
            directory.metadata = directory.metadata.get_lasting_fields();
        } else if directory.has_user_metadata() != is_marker {
            // Either a mount uses the directory of a marker, or a marker did not create it.
            directory.metadata.update_recorded(|it| it.directory.is_kept = true);
        }
        if is_marker && directory.is_plain_directory() {
            directory
                .metadata
                .update_recorded(|it| it.directory.marker_created = Some(self.header.wall_time));
        }
    }

    pub fn set_marker(
        &mut self,
        destination: &Destination,
        replaces_marker: bool,
        attributes: &Attributes,
    ) -> Result<Entry> {
        let path = self.resolve_anchor(&destination.path)?;
        let is_marker = self.find_entry(&path)?.is_some_and(|(_, Node { entry, .. })| {
            entry.is_directory() && !entry.is_plain_directory()
        });
        match (replaces_marker, is_marker) {
            (true, false) => Err(self.refuse(IndexError::NotFound, &path)),
            (false, true) => Err(self.refuse(IndexError::AlreadyExists, &path)),
            _ => self.create_directory(destination, attributes),
        }
    }

    pub fn set_attributes(
        &mut self,
        path: &VolumePath,
        condition: Condition,
        attributes: &Attributes,
    ) -> Result<Entry> {
        let (location, node) = self.resolve_path(path)?;
        self.check_condition(&location.path, Some(&node), condition)?;
        self.update_node(&location, node, attributes)
    }

    fn update_node(
        &mut self,
        location: &Location,
        node: Node,
        attributes: &Attributes,
    ) -> Result<Entry> {
        let protection = self.check_unprotected(&location.path, &node.entry, self.header.wall_time);
        if let Err(error) = protection {
            // A tool that copies a tree again sets the same attributes again.
            let is_unchanged = apply_attributes(node.entry.clone(), attributes)? == node.entry;
            let is_refusal = matches!(error, Failure::Refused(_));
            return if is_unchanged && is_refusal { Ok(node.entry) } else { Err(error) };
        }
        let (lasting_fields, content_changed) =
            (node.entry.metadata.get_lasting_fields(), node.entry.content_changed());
        let has_new_mode = attributes.mode.is_some_and(|mode| mode != node.entry.mode);
        let mut node = Node { entry: apply_attributes(node.entry, attributes)?, ..node };
        if self.rules >= ReplayRules::LEVEL_3 && has_new_mode && node.entry.is_directory() {
            node.entry.mode_changed = Some(self.header.wall_time);
        }
        if self.rules >= ReplayRules::LEVEL_2 {
            node.entry.metadata.merge_fields(lasting_fields);
            if node.entry.is_file() && attributes.metadata.is_none() {
                let change = AttributeChange { time: self.header.wall_time, content_changed };
                node.entry.metadata.update_recorded(|it| it.attribute_change = Some(change));
            }
        }
        self.record_change(&mut node.entry);
        self.replace_node(location, &mut node)?;
        Ok(node.entry)
    }

    pub fn rename_entry(
        &mut self,
        source: &VolumePath,
        destination: &Destination,
    ) -> Result<Entry> {
        let (source_location, mut node) = self.resolve_path(source)?;
        let (source, path) = (&source_location.path, self.resolve_anchor(&destination.path)?);
        let is_directory = node.entry.is_directory();
        if is_directory && path.strip_prefix(source).is_some_and(|rest| !rest.is_empty()) {
            return Err(self.refuse(IndexError::MoveIntoItself, source));
        }
        let (location, existing) = self.prepare_destination(destination)?;
        if location.path == *source {
            return Ok(node.entry);
        }
        if let Some(existing) = existing {
            self.check_removable(&location.path, &existing.entry, is_directory)?;
            self.delete_entry(&location, existing, RetirementCause::Replacement)?;
        }
        if is_directory {
            self.check_moved_snapshots(source, node.subtree, &location.path)?;
        }
        self.record_rename(source, &location.path, &node.entry)?;
        self.unlink_node(&source_location, &node)?;
        self.record_change(&mut node.entry);
        if self.rules >= ReplayRules::LEVEL_2 {
            if is_directory {
                node.entry
                    .metadata
                    .update_recorded(|it| it.directory.moved = Some(self.header.wall_time));
            }
            let byte_count = location.path.as_str().len();
            self.tighten_subtree_bound(&mut node, byte_count, location.ancestors.len())?;
        }
        self.link_node(&location, &mut node)?;
        self.touch_parent(&source_location)?;
        self.touch_parent(&location)?;
        Ok(node.entry)
    }
}
