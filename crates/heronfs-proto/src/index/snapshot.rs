//! Snapshots of directories. From feature level 3.

use serde::{Deserialize, Serialize};

use super::{NodeId, UnixTime, VersionId};
use crate::path::{Name, PathError, VolumePath};

/// The name under which a directory shows its snapshots.
pub const SNAPSHOT_DIRECTORY_NAME: &str = ".snap";
/// The largest number of snapshots in one volume.
pub const MAX_SNAPSHOTS: u64 = 4096;
/// The longest name of a snapshot.
pub const MAX_SNAPSHOT_NAME_BYTES: usize = 200;
/// The version and node numbers of `.snap` and of the entries below it start here. They are derived
/// from the numbers of the original entries, and differ between snapshots.
pub const FIRST_SNAPSHOT_NUMBER: u64 = 1 << 63;

/// Identifies a snapshot within a volume. It is never reused, and later snapshots have larger ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SnapshotId(pub u64);

/// The immutable state of a directory tree.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    /// The snapshot.
    pub snapshot_id: SnapshotId,
    /// The current path of its directory, or the path at which that was removed.
    pub directory: VolumePath,
    /// Its name in `.snap`. That is `NAME~ID` if a rename has brought it beside an older `NAME`.
    pub name: Name,
    /// When it was created.
    pub created: UnixTime,
    /// The name of the credential that created it.
    pub author: String,
}

impl Snapshot {
    /// Returns the path at which the snapshot is read.
    pub fn get_path(&self) -> Result<VolumePath, PathError> {
        self.directory.join_snapshot(&self.name)
    }
}

impl VolumePath {
    /// Returns the path at which the snapshot `name` of this directory is read.
    pub fn join_snapshot(&self, name: &Name) -> Result<Self, PathError> {
        self.join(SNAPSHOT_DIRECTORY_NAME)?.join(name.as_str())
    }
}

impl VersionId {
    /// Returns whether this is the version of `.snap` or of an entry below it.
    pub fn is_in_snapshot(self) -> bool {
        self.0 >= FIRST_SNAPSHOT_NUMBER
    }
}

impl NodeId {
    /// Returns whether this is the node of `.snap` or of an entry below it.
    pub fn is_in_snapshot(self) -> bool {
        self.first_version().is_in_snapshot()
    }
}
