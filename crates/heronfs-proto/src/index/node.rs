//! The identity of a file, a link or a directory, which outlasts its versions and its names.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::{Entry, UnixTime, VersionId};

/// Identifies a file, a symbolic link or a directory within a volume, like an inode number.
///
/// It is the number of the node's first version, so it is never reused. A rename keeps it, and so
/// does the commit of a new version of a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub u64);

impl NodeId {
    /// The root directory of every volume.
    pub const ROOT: Self = Self(VersionId::ROOT_DIRECTORY.0);

    /// Returns the version with which the node was created. A directory has no other.
    pub fn first_version(self) -> VersionId {
        VersionId(self.0)
    }
}

impl fmt::Display for NodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// What has happened to the node of an [`Entry`]. The methods of `Entry` interpret it.
///
/// On disk, the first two variants equal the `is_implicit` flag of earlier releases.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeHistory {
    /// The entry is as it was created.
    #[default]
    Created,
    /// The same, for a directory that was created only as the parent of another entry.
    CreatedImplicitly,
    /// The node has had another version, name or attribute.
    Changed(Box<NodeState>),
}

/// The properties of a node after its last change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeState {
    /// The node.
    pub node_id: NodeId,
    /// The content of each version of the node from this one on is a prefix of the next.
    pub append_base: VersionId,
    /// The time of the change.
    pub changed: UnixTime,
    /// Whether this directory exists only as the parent of other entries.
    pub is_implicit: bool,
}

impl Entry {
    /// Returns the properties of the entry's node.
    pub fn node_state(&self) -> NodeState {
        match &self.history {
            NodeHistory::Changed(state) => **state,
            history => NodeState {
                node_id: NodeId(self.version.0),
                append_base: self.version,
                changed: self.created,
                is_implicit: *history == NodeHistory::CreatedImplicitly,
            },
        }
    }

    /// Returns the identity of the file, link or directory.
    pub fn node_id(&self) -> NodeId {
        self.node_state().node_id
    }

    /// Returns the time of the last change of content, name or attributes: the POSIX `ctime`.
    pub fn changed(&self) -> UnixTime {
        self.node_state().changed
    }

    /// Like [`Self::changed`], but without changes of only the mode or the modification time.
    pub fn content_changed(&self) -> UnixTime {
        let last_change =
            self.metadata.recorded().attribute_change.filter(|it| it.time == self.changed());
        last_change.map_or(self.changed(), |change| change.content_changed)
    }

    /// Returns the time of the last rename of this directory, at which every path below it got its
    /// content. Unlike [`Self::changed`], it does not advance with the directory's entries.
    pub fn moved(&self) -> Option<UnixTime> {
        self.metadata.recorded().directory.moved
    }

    /// Returns whether a client has set metadata, as an S3 marker has.
    pub fn has_user_metadata(&self) -> bool {
        self.metadata.has_replaceable_fields()
    }

    /// Returns whether this is a directory that is no S3 marker, and has no other metadata in use.
    pub fn is_plain_directory(&self) -> bool {
        self.is_directory() && (self.is_implicit() || !self.has_user_metadata())
    }

    /// Returns whether the delete of this directory's S3 marker leaves the directory.
    pub fn is_kept(&self) -> bool {
        self.metadata.recorded().directory.is_kept
    }

    /// Returns whether this directory exists only as the parent of other entries.
    pub fn is_implicit(&self) -> bool {
        self.node_state().is_implicit
    }

    /// Returns whether this is the version `older`, or a later one of the same node that is known
    /// to start with all the bytes of `older`.
    pub fn extends(&self, older: &Self) -> bool {
        let NodeState { node_id, append_base, .. } = self.node_state();
        node_id == older.node_id() && (append_base..=self.version).contains(&older.version)
    }
}
