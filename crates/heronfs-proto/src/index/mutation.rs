//! The changes that an index group applies at most once.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{
    Attributes, BlobKey, BlobSlice, ChunkHashes, CommandId, DeletedVolume, Entry, LockId, LockMode,
    LockSessionId, OpenFileCommit, Protection, Snapshot, Striping, VersionCursor, VersionId,
    VolumeRecord,
};
use crate::codec::Since;
use crate::path::{Name, VolumePath};
use crate::{Access, Contact, Hash, VolumeId};

/// A requirement on the entry that a mutation replaces or removes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition {
    /// No requirement.
    #[default]
    Always,
    /// There is no entry, and the name is not reserved; otherwise the error is `AlreadyExists`.
    Absent,
    /// The entry has this version; otherwise the error is `VersionMismatch`.
    Version(VersionId),
    /// Like `Version`. The writer also states that the new content starts with all the bytes of
    /// this version, so that its readers can continue; see [`Entry::extends`]. From feature level
    /// 2, an append of no bytes keeps the modification time.
    AppendTo(VersionId),
    /// Like `Absent`, but a reservation of the name is ignored.
    NoEntry,
    /// There is no entry, and the name still has this reservation, which the mutation ends;
    /// otherwise the error is `AlreadyExists`.
    Reserved(ReservationId),
}

/// Identifies a [`Mutation::ReserveName`]. It is a random number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReservationId(pub u64);

/// The path at which a mutation creates or replaces an entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Destination {
    /// The path.
    pub path: VolumePath,
    /// The requirement on the entry at `path`.
    pub condition: Condition,
    /// Whether missing parent directories are created.
    pub create_parents: bool,
    /// The open file that a commit saves.
    #[serde(default, with = "Since::<3>")]
    pub open_file: Option<OpenFileCommit>,
}

/// Replaces unconditionally and creates parent directories.
impl From<VolumePath> for Destination {
    fn from(path: VolumePath) -> Self {
        Self { path, condition: Condition::Always, create_parents: true, open_file: None }
    }
}

/// A pending upload whose chunks are all stored.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlobManifest {
    /// The blob, and the hashes that were not sent in `AppendHashes`.
    pub chunk_hashes: ChunkHashes,
    /// The length of the blob. A blob of length 0 is released and omitted from the version.
    pub length: u64,
    /// The order in which it stores its chunks.
    #[serde(default, with = "Since::<3>")]
    pub striping: Striping,
    /// The key with which its chunks are encrypted. Without one they are plaintext.
    #[serde(default, with = "Since::<3>")]
    pub key: Option<BlobKey>,
}

/// The content of a new version or of a part.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Content {
    /// The blobs in order. An empty file needs none.
    pub blobs: Vec<BlobManifest>,
    /// The BLAKE3 hash of the whole content.
    pub blake3: Option<Hash>,
    /// The ETag, without quotes.
    pub etag: Option<String>,
    /// It is the result of an append or an edit, which a concurrent replacement must not erase. Below
    /// feature level 3, only the lack of `blake3` and `etag` shows that.
    #[serde(default, with = "Since::<3>")]
    pub is_edit: bool,
}

/// What [`Mutation::Remove`] may remove.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RemoveMode {
    /// A file or a symbolic link, like `unlink`.
    File,
    /// An empty directory, like `rmdir`.
    EmptyDirectory,
    /// A file, a symbolic link or an empty directory.
    Single,
    /// Any entry with its descendants. One mutation removes a bounded number of them: while
    /// [`Outcome::Removed`] is incomplete, send it again with a new request ID.
    Recursive,
    /// An S3 object, and then each implicit parent directory that is empty.
    Object {
        /// Whether the key ends in `/`. A directory that is not empty becomes implicit.
        is_directory: bool,
    },
    /// Like `Recursive`, but it fails with `NotEmpty` for a tree that contains a reserved name, or an
    /// entry that is not [`Entry::is_plain_directory`]. From feature level 2.
    EmptyTree,
    /// Like `Object` for a directory, but it fails with `NotFound` for [`Entry::is_plain_directory`].
    /// From feature level 2.
    Marker,
}

impl RemoveMode {
    /// Returns whether `entry_count` entries that were removed in this mode may include a directory.
    pub fn may_remove_directory(self, entry_count: u64) -> bool {
        !matches!((self, entry_count), (Self::File, _) | (Self::Object { is_directory: false }, 1))
    }
}

/// Identifies a multipart upload within a volume.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct MultipartId(pub u64);

/// A change. The outcome of each one that has a `destination` is [`Outcome::Entry`]; the default
/// is [`Outcome::Done`]. A file or a link that is replaced or removed is retained.
///
/// A file that is committed or copied over a file becomes a version of that node. If the destination
/// is [`VolumePath::from_node`], a commit also keeps the mode and the metadata that it does not set.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each variant documents its fields")]
pub enum Mutation {
    /// Stores a new version. On failure its uploads stay pending, so it can be tried again.
    Commit { destination: Destination, content: Content, attributes: Attributes },
    /// Creates a directory. With [`Condition::Always`] an existing directory is a success.
    CreateDirectory { destination: Destination, attributes: Attributes },
    /// Creates a symbolic link whose text is `target`.
    CreateSymlink { destination: Destination, target: String, attributes: Attributes },
    /// Changes attributes and keeps the version. The outcome is [`Outcome::Entry`].
    SetAttributes { path: VolumePath, condition: Condition, attributes: Attributes },
    /// Moves `source` atomically, with the replacement rules of `rename(2)`.
    Rename { source: VolumePath, destination: Destination },
    /// Creates a version that shares the blobs of the file or link `source`, and its attributes
    /// except those in `attributes`. A retained `source_version` restores that version. For a source
    /// that consists of slices, `reader_level` is checked as in [`Self::Splice`].
    Copy {
        source: VolumePath,
        source_version: Option<VersionId>,
        destination: Destination,
        attributes: Attributes,
        #[serde(default, with = "Since::<3>")]
        reader_level: Option<crate::FeatureLevel>,
    },
    /// Removes `path`. The outcome is [`Outcome::Removed`]. Each [`super::Retirement`] gets
    /// `command_id`, which is the same in all batches of one recursive removal.
    Remove {
        path: VolumePath,
        condition: Condition,
        mode: RemoveMode,
        #[serde(default, with = "Since::<3>")]
        command_id: Option<CommandId>,
    },

    /// Starts a multipart upload to `path`. The outcome is [`Outcome::Multipart`].
    CreateMultipart { path: VolumePath, attributes: Attributes },
    /// Stores or replaces the part `part_number`, from 1. `content` has at most one blob.
    CommitPart { path: VolumePath, upload_id: MultipartId, part_number: u32, content: Content },
    /// Commits the concatenation of `parts` (number and ETag, in increasing order) with `etag`,
    /// and releases the other parts.
    CompleteMultipart {
        destination: Destination,
        upload_id: MultipartId,
        parts: Vec<(u32, String)>,
        etag: String,
    },
    /// Releases a multipart upload and its parts.
    AbortMultipart { path: VolumePath, upload_id: MultipartId },

    /// Sets the access of the user credential named `user`. Owners and administrators only.
    Grant { user: String, access: Access },
    /// Sets the quota in bytes, or removes it. Administrators only.
    SetQuota(Option<u64>),
    /// Sets how long versions are retained. Owners and administrators only.
    SetRetention(Duration),
    /// Discards retained versions, oldest first and none younger than
    /// [`super::MIN_FORCED_RETENTION`], to free up to `bytes`. Peers and administrators only.
    ReleaseSpace { bytes: u64 },
    /// Resumes the reclaim of earlier epochs after a forced recovery. Administrators only.
    ConfirmRecovery,

    /// Root group: reserves `name`. The outcome is [`Outcome::Volume`]. If `name` is reserved but
    /// not yet founded, the outcome is the earlier record, whose founding the caller must repeat.
    /// If it is founded, the error is `AlreadyExists`. Administrators only.
    CreateVolume { name: Name, volume_id: VolumeId, voters: Vec<Contact> },
    /// Root group: records that the group of `name` is founded. Administrators only.
    MarkVolumeFounded { name: Name },
    /// Root group: revokes every credential named `name`, for good. Administrators only. It revokes no
    /// machine, which a client of release 0.2.0 cannot know. So unless `ignores_machine`, it fails if
    /// a machine that is not revoked has that name.
    Revoke {
        name: String,
        #[serde(default, with = "Since::<3>")]
        ignores_machine: bool,
    },

    /// Like `Commit`, for a version that consists of `slices`. They number the blobs of the current
    /// or retained version `base`, if any, and then those of `content`.
    ///
    /// It fails if `reader_level`, by default 2, is below [`Entry::get_required_reader_level`] of
    /// `base`, because that client has confirmed the copies of other chunks than the slices use.
    Splice {
        destination: Destination,
        base: Option<VersionId>,
        content: Content,
        slices: Vec<BlobSlice>,
        attributes: Attributes,
        #[serde(default, with = "Since::<3>")]
        reader_level: Option<crate::FeatureLevel>,
    },

    /// Root group: records that the volume `name` with `volume_id` granted access to `users` at its
    /// sequence number `sequence`, unless a later list is recorded. Only administrators and the
    /// `owners` of the recorded list may.
    SetVolumeUsers {
        name: Name,
        volume_id: VolumeId,
        sequence: u64,
        users: Vec<String>,
        #[serde(default, with = "Since::<3>")]
        owners: Vec<String>,
    },
    /// Makes the volume with this ID refuse every later request, if it is empty. The outcome, also
    /// of a repeat, is [`Outcome::Closed`]. Administrators only.
    CloseVolume(VolumeId),
    /// Root group: records the outcome of a `CloseVolume`, and frees `name`. Administrators only.
    DeleteVolume { name: Name, volume: DeletedVolume },
    /// Skips the numbers that a deleted volume of the same name used, so that no client mistakes a
    /// file or a request of one volume for that of the other. Administrators only.
    ContinueAfter(DeletedVolume),
    /// Root group: finalizes a feature level, unless a higher one is. Administrators only.
    RaiseFeatureLevel(crate::FeatureLevel),

    /// Makes [`Condition::Absent`] fail at `path` for [`super::NAME_RESERVATION_TIMEOUT`], without
    /// creating an entry. `condition` is `Absent`, or `Reserved` to restart the timeout.
    ReserveName { path: VolumePath, condition: Condition, reservation_id: ReservationId },
    /// Ends the reservation `reservation_id` of `path`. If it has ended, the error is `AlreadyExists`.
    ReleaseName { path: VolumePath, reservation_id: ReservationId },

    /// Starts a session that only the caller's key can use. The outcome is [`Outcome::LockSession`].
    OpenLockSession,
    /// Takes or converts a lock, or releases it if `mode` is `None`, and renews its session. The
    /// outcome is [`Outcome::LockSet`], and a conflict is the error `Locked`. `sequence` increases
    /// within a session, so that a delayed request cannot weaken a later lock.
    SetLock { lock_id: LockId, mode: Option<LockMode>, sequence: u64 },
    /// Fails with `LockLost` unless the lock is held. If it fails, so does the rest of the batch.
    RequireLock(LockId),
    /// Like `SetLock`, for a lock that expired with `expired_session_id`. Fails with `LockSuperseded`
    /// unless the node still has `version` and, for `Exclusive`, no session has locked it since.
    RestoreLock {
        lock_id: LockId,
        mode: LockMode,
        sequence: u64,
        expired_session_id: LockSessionId,
        version: Option<VersionId>,
    },

    /// Like `CreateDirectory`, with a condition that no version expresses. If `replaces_marker`, it
    /// fails with `NotFound` unless the directory is an S3 marker, and otherwise with `AlreadyExists`
    /// if it is one. From feature level 2.
    SetMarker { destination: Destination, replaces_marker: bool, attributes: Attributes },

    /// Root group: changes a token or a machine. From feature level 3.
    Enrollment(crate::enrollment::EnrollmentMutation),

    /// Grants `user` write access, and lets it manage the volume's grants, snapshots, protection and
    /// retention until its next `Grant`. Owners and administrators only. From feature level 3.
    GrantOwnership { user: String },
    /// Freezes the tree at `directory`. The outcome is [`Outcome::Snapshot`]. From feature level 3.
    CreateSnapshot { directory: VolumePath, name: Name },
    /// Deletes a snapshot. Owners and administrators only. From feature level 3.
    DeleteSnapshot { directory: VolumePath, name: Name },
    /// Protects `directory`, or lifts its protection. Owners and administrators only. From feature level 3.
    SetProtection { directory: VolumePath, protection: Option<Protection> },
    /// Discards a bounded number of the retained versions at and below `path`. The outcome is
    /// [`Outcome::Purged`]. Owners and administrators only. From feature level 3.
    Purge { path: VolumePath, start_after: Option<VersionCursor> },

    /// Puts the encrypted `manifest` in place of the plaintext blob `blob_id`, in every version. It has the
    /// same bytes in the same stored order. The error is `NoSuchBlob` if that blob is dead or replaced.
    /// Administrators only. From feature level 3.
    ReplaceBlob { blob_id: crate::BlobId, manifest: BlobManifest },

    /// Reserves every name in `directory` for [`super::NAME_RESERVATION_TIMEOUT`], unless one is reserved.
    /// [`Condition::Reserved`] then holds for any name that has no reservation of its own. A request with
    /// [`Condition::Absent`] there, or that removes the directory, is `Unavailable`. From feature level 3.
    ReserveAllNames { directory: VolumePath, reservation_id: ReservationId },
    /// Ends a `ReserveAllNames`. If it has ended, the error is `AlreadyExists`. From feature level 3.
    ReleaseAllNames { directory: VolumePath, reservation_id: ReservationId },

    /// Gives the whole retention to each implicit commit that has been current since the state `sequence`,
    /// which an export has. Administrators only. From feature level 4.
    RetainExported { sequence: u64 },
}

impl Mutation {
    /// Returns the path that this mutation requires to be [`Condition::Absent`], unless it is the random
    /// name of a [`super::DIRECTORY_RESERVATION_PREFIX`].
    pub fn get_exclusive_path(&self) -> Option<&VolumePath> {
        let (path, condition) = match self {
            Self::ReserveName { path, .. }
                if path.file_name()?.starts_with(super::DIRECTORY_RESERVATION_PREFIX) =>
            {
                return None;
            }
            Self::ReserveName { path, condition, .. } => (path, condition),
            Self::Commit { destination, .. }
            | Self::Splice { destination, .. }
            | Self::CreateDirectory { destination, .. }
            | Self::CreateSymlink { destination, .. }
            | Self::SetMarker { destination, .. }
            | Self::Rename { destination, .. }
            | Self::Copy { destination, .. }
            | Self::CompleteMultipart { destination, .. } => {
                (&destination.path, &destination.condition)
            }
            _ => return None,
        };
        (*condition == Condition::Absent).then_some(path)
    }
}

/// The successful result of a [`Mutation`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// There is nothing to return.
    Done,
    /// The new or changed entry.
    Entry(Entry),
    /// The progress of a removal.
    Removed {
        /// The number of entries that this mutation removed.
        entry_count: u64,
        /// Whether the path itself is removed.
        is_complete: bool,
    },
    /// A new multipart upload.
    Multipart(MultipartId),
    /// The record of a volume.
    Volume(VolumeRecord),
    /// The volume is closed.
    Closed(DeletedVolume),
    /// A new lock session.
    LockSession(LockSessionId),
    /// The lock has the requested mode. This is the node's current version, unless it was removed.
    LockSet(Option<VersionId>),
    /// A token or a machine.
    Enrollment(crate::enrollment::EnrollmentReply),
    /// A new snapshot.
    Snapshot(Snapshot),
    /// The progress of a purge.
    Purged {
        /// The number of versions that this mutation discarded.
        version_count: u64,
        /// By how much it lowered [`super::Usage::stored_bytes`].
        freed_bytes: u64,
        /// The `start_after` of the next mutation, or `None` if the purge is complete.
        next: Option<VersionCursor>,
    },
}
