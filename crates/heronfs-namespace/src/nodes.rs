//! Node identities: the current path of a node, and what a new version inherits.

use std::borrow::Cow;

use heronfs_proto::BlobId;
use heronfs_proto::index::{
    Condition, Entry, IndexError, Layout, NodeHistory, NodeId, NodeState, VersionId,
};
use heronfs_proto::path::{MAX_PATH_DEPTH, VolumePath};

use crate::ReplayRules;
use crate::error::{Failure, Result, StorageError};
use crate::keys;
use crate::state::{State, Table};

impl<T: Table> State<T> {
    /// Returns `path` relative to the root directory, with the names that its anchor has now.
    pub fn resolve_anchor<'a>(&self, path: &'a VolumePath) -> Result<Cow<'a, VolumePath>> {
        if path.anchor() == NodeId::ROOT {
            return Ok(Cow::Borrowed(path));
        }
        if !self.has_derived_records()? {
            return Err(IndexError::Unavailable("its state is being upgraded".into()).into());
        }
        let version = path.anchor().first_version();
        if self.is_snapshot_number(version) {
            return Ok(Cow::Owned(self.resolve_snapshot_node(path.anchor())?.join(path.as_str())?));
        }
        let link = self.find_name(version)?;
        let (mut directory, name) = link.ok_or(IndexError::NoSuchNode(path.anchor()))?;
        let mut names = vec![name];
        while directory != VersionId::ROOT_DIRECTORY {
            if names.len() == MAX_PATH_DEPTH {
                return Err(StorageError::Inconsistent("a directory is its own ancestor").into());
            }
            let (parent, name) = self.get_required(&keys::directory_name(directory))?;
            names.push(name);
            directory = parent;
        }
        names.reverse();
        Ok(Cow::Owned(VolumePath::try_from(names.join("/"))?.join(path.as_str())?))
    }

    /// Returns the path of `node_id` relative to the root directory, unless it was removed.
    pub fn find_node_path(&self, node_id: NodeId) -> Result<Option<VolumePath>> {
        match self.resolve_anchor(&VolumePath::from_node(node_id)) {
            Err(Failure::Refused(IndexError::NoSuchNode(_))) => Ok(None),
            path => Ok(Some(path?.into_owned())),
        }
    }

    /// Records that the name or the attributes of `entry` change in this command.
    pub fn record_change(&self, entry: &mut Entry) {
        self.set_node_state(entry, entry.node_state());
    }

    pub fn set_implicit(&self, directory: &mut Entry, is_implicit: bool) {
        self.set_node_state(directory, NodeState { is_implicit, ..directory.node_state() });
    }

    /// Makes the new file `entry` the next version of the file `previous`, which it replaces under
    /// `condition`.
    pub fn inherit_node(&self, entry: &mut Entry, previous: &Entry, condition: Condition) {
        let mut state = previous.node_state();
        if !matches!(condition, Condition::AppendTo(_)) && !is_known_prefix(previous, entry) {
            state.append_base = entry.version;
        }
        self.set_node_state(entry, state);
    }

    fn set_node_state(&self, entry: &mut Entry, state: NodeState) {
        entry.history = match (self.rules == ReplayRules::FORMAT_2, state.is_implicit) {
            (true, true) => NodeHistory::CreatedImplicitly,
            (true, false) => NodeHistory::Created,
            _ => NodeHistory::Changed(NodeState { changed: self.header.wall_time, ..state }.into()),
        };
    }
}

/// Returns whether the hashes or the layouts of the two files prove that `file` starts with `prefix`.
fn is_known_prefix(prefix: &Entry, file: &Entry) -> bool {
    let list_slices = |entry: &Entry| -> Vec<(BlobId, u64, u64)> {
        (Layout::from_entry(entry).iter_slices(0..prefix.size))
            .map(|(_, slice)| (entry.blobs[slice.blob_index].blob_id, slice.offset, slice.length))
            .collect()
    };
    let is_identical =
        prefix.blake3.is_some() && (prefix.blake3, prefix.size) == (file.blake3, file.size);
    is_identical || list_slices(prefix) == list_slices(file)
}
