//! The reads that an index group answers.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{
    BlobKey, ChunkHashes, CommandId, Entry, LockMode, LockSessionId, MultipartId, NodeId,
    SnapshotId, UnixTime, VersionId,
};
use crate::codec::Since;
use crate::path::{Name, VolumePath};
use crate::{Access, BlobId, Capability, Contact, FeatureLevel, SegmentId, VolumeId};

/// A read. Each variant names its [`super::Reply`]. A `limit` is clamped to
/// 1..=[`super::MAX_PAGE_LENGTH`], and `start_after` is the [`Page::next`] of the previous page.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each variant documents its fields")]
pub enum Query {
    /// `Done`: only for [`super::IndexResponse::sequence`]. A linearizable answer also shows that
    /// enough voters are live to acknowledge a write.
    GetSequence,
    /// `Entry`. `version` selects a current or retained version of `path`, or of any path if
    /// `path` is the root directory.
    Stat { path: VolumePath, version: Option<VersionId> },
    /// `Opened`: selects a file as `Stat` does, with the hashes of the first chunks in the byte `range`.
    /// It fails if `reader_level`, by default 2, is below [`Entry::get_required_reader_level`].
    Open {
        path: VolumePath,
        version: Option<VersionId>,
        range: Range<u64>,
        #[serde(default)]
        reader_level: Option<FeatureLevel>,
    },
    /// `ChunkHashes`: up to [`super::MAX_HASH_COUNT`] hashes from the start of `chunk_range`.
    GetChunkHashes { blob_id: BlobId, chunk_range: Range<u32> },
    /// `Renewed`.
    Renew(VersionId),
    /// `Listing`: the entries of `directory` whose names start with `name_prefix`, and their
    /// descendants if `is_recursive`. They are sorted by key, as in S3: the path relative to
    /// `directory`, with `/` appended for a directory. `start_after` is any such key, or empty.
    List {
        directory: VolumePath,
        name_prefix: String,
        start_after: String,
        is_recursive: bool,
        limit: u32,
    },
    /// `Versions`: the current version of the file `path` if there is one, then the versions that
    /// were replaced or removed at `path`, newest first, then those below it if `is_recursive`.
    ListVersions {
        path: VolumePath,
        is_recursive: bool,
        start_after: Option<VersionCursor>,
        limit: u32,
    },
    /// `BlobStatuses`, for at most [`super::MAX_PAGE_LENGTH`] blobs. Peers and administrators
    /// only. A tentative answer can be stale, but only the leader answers `Dead`.
    GetBlobStatuses(Vec<BlobId>),
    /// `VolumeInfo`.
    GetVolumeInfo,
    /// `Parts`, by part number.
    ListParts { path: VolumePath, upload_id: MultipartId, start_after: u32, limit: u32 },
    /// `MultipartUploads`, oldest first.
    ListMultipartUploads { start_after: Option<MultipartId>, limit: u32 },

    /// Root group: `Volume`, or the error `NoSuchVolume`.
    GetVolume(Name),
    /// Root group: `Volumes`, by name. A user sees only those that grant it access.
    ListVolumes { start_after: Option<Name>, limit: u32 },
    /// Root group: `Revocations`.
    ListRevocations,

    /// `Opened` for a file of at most one chunk that every release can read, and `Entry` for anything else.
    StatOrOpen(VolumePath),
    /// `PartBlobs`.
    ListPartBlobs { path: VolumePath, upload_id: MultipartId },
    /// `RetiredEntries`: the retained versions at and below `path`, then the removed directories.
    ListRetiredEntries { path: VolumePath, start_after: Option<VersionCursor>, limit: u32 },
    /// `VersionStatuses`, for at most [`super::MAX_PAGE_LENGTH`] versions.
    GetVersionStatuses(Vec<VersionId>),

    /// Root group: `VolumeIds` of the volumes that have had no [`super::Mutation::SetVolumeUsers`],
    /// and that `ListVolumes` therefore shows to no user.
    ListVolumesWithUnknownUsers,
    /// Root group: `DeletedVolume` with this ID.
    GetDeletedVolume(VolumeId),
    /// Root group: `DeletedVolume` that last had this name.
    GetLastDeletedVolume(Name),
    /// Root group: `FeatureLevel`.
    GetFeatureLevel,

    /// `LockConflict`: a lock on `node_id` that excludes `mode` and is not of `session_id`.
    FindLockConflict { node_id: NodeId, session_id: Option<LockSessionId>, mode: LockMode },

    /// `NodePaths`, for at most [`super::MAX_PAGE_LENGTH`] nodes.
    GetNodePaths(Vec<NodeId>),
    /// `ByteCount`: what the next write could free by discarding retained versions. The count stops
    /// once it has reached `limit_bytes`.
    CountDiscardableBytes { limit_bytes: u64 },
    /// `NodeIds`: the nodes from `first` to `last` of up to [`super::MAX_PAGE_LENGTH`] locks, without the
    /// locks of `session_id`.
    ListLockedNodes { first: NodeId, last: NodeId, session_id: Option<LockSessionId> },
    /// `SegmentHashes`, for at most 128 [parts](SegmentId::list_parts) of segments. Users may ask from
    /// feature level 3.
    GetSegmentHashes(Vec<SegmentId>),
    /// `Renames` in the whole volume after `since`, by their time. From feature level 3.
    ListRenames { since: UnixTime, start_after: Option<VersionCursor>, limit: u32 },

    /// Root group: `Enrollment`.
    Enrollment(crate::enrollment::EnrollmentQuery),
    /// `StatOrOpen` of a client that supports `reader_level`. From feature level 3.
    StatOrOpenAtLevel { path: VolumePath, reader_level: FeatureLevel },

    /// `Snapshots` of `directory`, which may have been removed, and of the directories below it if
    /// `is_recursive`, oldest first. From feature level 3.
    ListSnapshots {
        directory: VolumePath,
        is_recursive: bool,
        start_after: Option<SnapshotId>,
        limit: u32,
    },
    /// `PreservedFiles`: each version that is not current and that a snapshot at or below `directory`
    /// has, at one of its paths. From feature level 3.
    ListPreservedFiles { directory: VolumePath, start_after: Option<VersionCursor>, limit: u32 },
    /// `Protections` above, at and below `path`. From feature level 3.
    ListProtections { path: VolumePath, start_after: Option<VolumePath>, limit: u32 },
    /// `Done`, or the error with which a snapshot or a protection would refuse a change of the file
    /// `path` at `time`, by default that of the last command. From feature level 3.
    CheckChange { path: VolumePath, time: Option<UnixTime> },
    /// `Lease`, which only the leader answers. From feature level 3.
    Lease(super::LeaseRequest),
    /// `PlaintextBlobs`. A page may be empty before the last. Administrators only. From feature level 3.
    ListPlaintextBlobs {
        start_after: Option<BlobId>,
        /// Adds the uploads that began below feature level 4, with the length 0.
        #[serde(default)]
        includes_pending: bool,
    },
    /// `LimitedUploads`: permits storing the chunks of the live blob `blob_id` again. Owners and
    /// administrators only.
    PermitRepair(BlobId),
}

impl Query {
    /// Builds an `Open` for a client of this release.
    pub fn build_open(path: VolumePath, version: Option<VersionId>, range: Range<u64>) -> Self {
        Self::Open { path, version, range, reader_level: Some(FeatureLevel::MAX) }
    }

    /// Returns whether a peer deletes data because of the answer, which therefore has
    /// [`super::IndexResponse::epochs`].
    pub fn can_delete_data(&self) -> bool {
        matches!(
            self,
            Self::GetBlobStatuses(_) | Self::GetSegmentHashes(_) | Self::GetDeletedVolume(_)
        )
    }
}

/// Part of a sorted list.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page<Item, Cursor> {
    /// The items. A page of a snapshot can be empty although it is not the last.
    pub items: Vec<Item>,
    /// The `start_after` of the next page, or `None` if this is the last one.
    pub next: Option<Cursor>,
}

/// A pinned version of a file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Opened {
    /// The version, with its blobs.
    pub entry: Entry,
    /// `Current` or `Retained`.
    pub status: VersionStatus,
    /// The hashes of about one segment at the start of the range, one item for each blob.
    pub chunk_hashes: Vec<ChunkHashes>,
    /// Permits reading every blob of the version.
    pub capability: Capability,
    /// The key of each blob of `entry` that is encrypted, in the same order.
    #[serde(default)]
    pub blob_keys: Vec<BlobKey>,
}

/// The state of a version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum VersionStatus {
    /// It has a path.
    Current,
    /// It was replaced or removed, and is still readable.
    Retained,
    /// It no longer exists.
    Dead,
}

/// Whether the chunks of a blob must be kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BlobStatus {
    /// It is being uploaded.
    Pending,
    /// A current or retained version, or a part, refers to it.
    Live,
    /// It will never be referred to again.
    Dead,
    /// This group cannot say, so its chunks are kept.
    Unknown,
}

/// An item of a directory listing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedEntry {
    /// The path from the root of the volume.
    pub path: VolumePath,
    /// The entry.
    pub entry: Entry,
}

/// An item of a list of versions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedVersion {
    /// The current path, or the one at which the version was replaced or removed.
    pub path: VolumePath,
    /// The version.
    pub entry: Entry,
    /// When it was replaced or removed; `None` if it is current.
    pub retired: Option<UnixTime>,
    /// See [`RetiredEntry::sequence`].
    #[serde(default)]
    pub retired_sequence: u64,
    /// For a current version, the last second in which `path` may have both got and lost another
    /// content. From feature level 2.
    #[serde(default)]
    pub shared_second: Option<UnixTime>,
    /// See [`Retirement::author`].
    #[serde(default)]
    pub retired_by: Option<Box<str>>,
}

/// A retained version, or a removed directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetiredEntry {
    /// The entry.
    pub entry: Entry,
    /// Where, when and why it lost its name.
    pub retirement: Retirement,
    /// The group's sequence number at that time, or 0 before feature level 2.
    #[serde(default)]
    pub sequence: u64,
}

impl RetiredEntry {
    /// Returns a key that sorts entries by their retirement, also if the clocks have stepped back.
    pub fn get_order(&self) -> (u64, UnixTime) {
        (self.sequence, self.retirement.time)
    }
}

/// The replacement or the removal of an entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retirement {
    /// The last path of the entry.
    pub path: VolumePath,
    /// The leader's wall clock.
    pub time: UnixTime,
    /// The kind of mutation.
    pub cause: RetirementCause,
    /// The ID of the recursive removal, if its client has sent one.
    #[serde(default, with = "Since::<3>")]
    pub command_id: Option<CommandId>,
    /// Whether the entry is only the S3 marker of a directory that stayed.
    #[serde(default, with = "Since::<3>")]
    pub is_marker: bool,
    /// The name of the credential that replaced or removed the entry. From feature level 3.
    #[serde(default, with = "Since::<3>")]
    pub author: Option<Box<str>>,
}

impl Retirement {
    /// Describes the retirement of a whole entry, without a command ID.
    pub fn new(path: VolumePath, time: UnixTime, cause: RetirementCause) -> Self {
        Self { path, time, cause, command_id: None, is_marker: false, author: None }
    }
}

/// The kind of mutation that took an entry's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum RetirementCause {
    /// A commit, a copy or a rename put another entry at its path.
    Replacement,
    /// A removal of this entry alone.
    Removal,
    /// A recursive removal of this node, which is the entry or one of its ancestors.
    RecursiveRemoval(NodeId),
}

/// A position in a list of versions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionCursor(pub Vec<u8>);

/// A part of a multipart upload.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    /// The part number.
    pub number: u32,
    /// The length in bytes.
    pub size: u64,
    /// The ETag, without quotes.
    pub etag: String,
    /// The time of its commit.
    pub created: UnixTime,
}

/// An incomplete multipart upload.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MultipartUpload {
    /// The upload.
    pub upload_id: MultipartId,
    /// Its destination.
    pub path: VolumePath,
    /// The time of its creation.
    pub created: UnixTime,
}

/// The contents of a volume. Byte counts are of one copy.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    /// The number of current files and symbolic links.
    pub file_count: u64,
    /// The number of directories, without the root directory.
    pub directory_count: u64,
    /// The total size of the current files.
    pub file_bytes: u64,
    /// The number of retained versions.
    pub retained_version_count: u64,
    /// The total length of the live blobs, each counted once.
    pub stored_bytes: u64,
    /// The number of pending uploads.
    pub pending_upload_count: u64,
    /// The number of incomplete multipart uploads.
    pub multipart_upload_count: u64,
}

/// The settings and usage of a volume.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeInfo {
    /// The name.
    pub name: Name,
    /// The UUID.
    pub volume_id: VolumeId,
    /// The current epoch.
    pub epoch: u64,
    /// Whether a forced recovery awaits confirmation.
    pub is_reclaim_suspended: bool,
    /// The limit on the sum of [`Usage::stored_bytes`] and `reserved_bytes`.
    pub quota_bytes: Option<u64>,
    /// The space that uploads have reserved and not committed.
    pub reserved_bytes: u64,
    /// How long versions are retained.
    pub retention: Duration,
    /// The usage.
    pub usage: Usage,
    /// The access of the caller.
    pub access: Access,
    /// The access list; empty unless the caller is an owner or an administrator.
    pub grants: BTreeMap<String, Access>,
    /// The [`super::IndexResponse::sequence`] of this answer.
    pub sequence: u64,
    /// The time of the last log command.
    pub changed: UnixTime,
    /// The time at which the last discarded version was replaced or removed. Versions are discarded
    /// in that order. From feature level 2; from level 3 it also covers renames, and changes while
    /// the retention is 0.
    #[serde(default)]
    pub discarded_until: Option<UnixTime>,
    /// Whether the caller is an owner or an administrator.
    #[serde(default)]
    pub is_owner: bool,
    /// Those of `grants` that are owners.
    #[serde(default)]
    pub owners: Vec<String>,
    /// The number of snapshots.
    #[serde(default)]
    pub snapshot_count: u64,
    /// The number of protected directories.
    #[serde(default)]
    pub protection_count: u64,
    /// Trees that together contain every discarded version, each with its own `discarded_until`. A voter
    /// of release 0.3.0 lists none.
    #[serde(default)]
    pub discards: Vec<(VolumePath, UnixTime)>,
}

impl VolumeInfo {
    /// Returns [`Self::discarded_until`] for the versions that can have been at or below one of `trees`.
    pub fn get_discard_time(&self, trees: &[VolumePath]) -> Option<UnixTime> {
        if self.discards.is_empty() {
            return self.discarded_until;
        }
        let overlaps = |path: &VolumePath| {
            trees.iter().any(|it| it.strip_prefix(path).or(path.strip_prefix(it)).is_some())
        };
        self.discards.iter().filter(|(path, _)| overlaps(path)).map(|(_, time)| *time).max()
    }
}

/// What the root group knows of a volume.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeRecord {
    /// The name.
    pub name: Name,
    /// The UUID.
    pub volume_id: VolumeId,
    /// The founding voters. The current voters can differ.
    pub voters: Vec<Contact>,
    /// The time at which the name was reserved.
    pub created: UnixTime,
    /// Whether the founding of the volume's group is known to be complete.
    pub is_founded: bool,
}

/// A volume that accepts no request any more, and all of whose blobs are dead.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeletedVolume {
    /// The UUID.
    pub volume_id: VolumeId,
    /// No version, node or sequence number of the volume is larger.
    pub last_id: u64,
}
