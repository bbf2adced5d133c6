//! The keys of the records of snapshots. A complemented number sorts the newest first.

use heronfs_proto::index::{SnapshotId, VersionId};
use heronfs_proto::path::VolumePath;

use super::SnapshotRecord;
use super::preserved::{PreservedEntry, PreservedName};
use crate::keys::{Key, from_tag};

/// Where a snapshot has its name.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Site<'a> {
    /// In a current directory, wherever that is moved.
    Directory(VersionId),
    /// At the last path of a removed directory.
    RemovedPath(&'a VolumePath),
}

pub(crate) fn snapshots() -> Key<SnapshotRecord> {
    from_tag(120)
}

pub(crate) fn snapshot(snapshot_id: SnapshotId) -> Key<SnapshotRecord> {
    snapshots().with_number(snapshot_id.0)
}

pub(crate) fn site_snapshots(site: Site) -> Key<SnapshotId> {
    match site {
        Site::Directory(directory) => from_tag(121).with_number(directory.0),
        Site::RemovedPath(path) => from_tag(122).with_text(path.as_str()).with_text("\0"),
    }
}

pub(crate) fn named_snapshots(site: Site, name: &str) -> Key<SnapshotId> {
    site_snapshots(site).with_text(name).with_text("\0")
}

/// The snapshots of a current or removed directory.
pub(crate) fn root_snapshots(directory: VersionId) -> Key<SnapshotId> {
    from_tag(123).with_number(directory.0)
}

pub(crate) fn root_snapshot(directory: VersionId, snapshot_id: SnapshotId) -> Key<SnapshotId> {
    root_snapshots(directory).with_number(!snapshot_id.0)
}

/// The snapshots, by the end of their ranges of numbers.
pub(crate) fn range_ends() -> Key<SnapshotId> {
    from_tag(124)
}

pub(crate) fn range_end(end: u64) -> Key<SnapshotId> {
    range_ends().with_number(end)
}

/// The deleted snapshots that still own preserved entries.
pub(crate) fn deleted_snapshots() -> Key<SnapshotId> {
    from_tag(125)
}

pub(crate) fn all_preserved_entries() -> Key<PreservedEntry> {
    from_tag(126)
}

pub(crate) fn preserved_children(directory: VersionId) -> Key<PreservedEntry> {
    all_preserved_entries().with_number(directory.0)
}

/// The entries that have had `name`, which ends in `/` for a directory. They sort like children.
pub(crate) fn preserved_entries(directory: VersionId, name: &str) -> Key<PreservedEntry> {
    preserved_children(directory).with_text(name).with_text("\0")
}

/// The preserved entries with this version, or whose node has it as its first.
pub(crate) fn preserved_names(version: VersionId) -> Key<PreservedName> {
    from_tag(127).with_number(version.0)
}

/// The preserved entries that the deletion of a snapshot must visit.
pub(crate) fn owned_entries(owner: SnapshotId) -> Key<PreservedName> {
    from_tag(128).with_number(owner.0)
}

/// Appends the `stamp` of a preserved entry to the key `prefix` of all its states.
pub(crate) fn append_stamp<V>(prefix: Key<V>, stamp: SnapshotId) -> Key<V> {
    prefix.with_number(!stamp.0)
}
