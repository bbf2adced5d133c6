//! The identity of a file, a link or a directory, which outlasts its versions and its names.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::{Entry, UnixTime, VersionId};

/// The metadata key of [`Entry::moved`]. From feature level 2, the index sets it at the rename of a
/// directory, and keeps it when the metadata is replaced.
pub const MOVE_TIME_KEY: &str = "heronfs-moved";
/// From feature level 2, the index sets this metadata key, and keeps it likewise, when the directory
/// of an S3 marker is created again without metadata, or an explicit directory gets its first.
/// The delete of its S3 marker then keeps the directory.
pub const KEPT_DIRECTORY_KEY: &str = "heronfs-kept";
/// From feature level 2, this metadata key of a multipart object lists the positions of its first 64
/// empty parts, from 1 and separated by commas. Such a part has no blob.
pub const EMPTY_PARTS_KEY: &str = "heronfs-empty-parts";
/// From feature level 2, the index sets this metadata key when only the mode or the modification time
/// of a file changes. It has the time of that change, a space, and [`Entry::content_changed`].
pub const CONTENT_TIME_KEY: &str = "heronfs-content-time";
/// From feature level 2, this metadata key has the time at which the S3 marker of an implicit directory
/// was deleted. The directory keeps the marker's metadata until it is created again.
pub const MARKER_REMOVAL_TIME_KEY: &str = "heronfs-marker-removed";
/// From feature level 2, the index sets this metadata key to the time at which an existing directory
/// last became an S3 marker, and keeps it when the metadata is replaced.
pub const MARKER_CREATION_TIME_KEY: &str = "heronfs-marker-created";

/// Returns whether the index itself sets the metadata `key` of a directory.
pub fn is_index_key(key: &str) -> bool {
    [MOVE_TIME_KEY, KEPT_DIRECTORY_KEY, MARKER_CREATION_TIME_KEY].contains(&key)
}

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
        let prefix = format!("{} ", self.changed().0);
        let time = self.metadata.get(CONTENT_TIME_KEY).and_then(|text| text.strip_prefix(&prefix));
        time.and_then(|text| text.parse().ok()).map_or(self.changed(), UnixTime)
    }

    /// Returns the time of the last rename of this directory, at which every path below it got its
    /// content. Unlike [`Self::changed`], it does not advance with the directory's entries.
    pub fn moved(&self) -> Option<UnixTime> {
        self.get_metadata_time(MOVE_TIME_KEY)
    }

    /// Returns the time that the index has stored under the metadata `key`.
    pub fn get_metadata_time(&self, key: &str) -> Option<UnixTime> {
        self.metadata.get(key)?.parse().ok().map(UnixTime)
    }

    /// Returns whether a client has set metadata, as an S3 marker has.
    pub fn has_user_metadata(&self) -> bool {
        !self.metadata.keys().all(|key| is_index_key(key))
    }

    /// Returns whether this is a directory that is no S3 marker, and has no other metadata in use.
    pub fn is_plain_directory(&self) -> bool {
        self.is_directory() && (self.is_implicit() || !self.has_user_metadata())
    }

    /// Returns whether the delete of this directory's S3 marker leaves the directory.
    pub fn is_kept(&self) -> bool {
        self.metadata.contains_key(KEPT_DIRECTORY_KEY)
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
