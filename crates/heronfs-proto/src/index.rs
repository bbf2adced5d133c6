//! Requests to an index group and their results.

mod batch;
mod blob_key;
mod entry;
mod error;
mod history;
mod lease;
mod limits;
mod lock;
mod metadata;
mod mutation;
mod node;
mod parts;
mod protection;
mod query;
mod slice;
mod snapshot;
mod striping;

pub use blob_key::*;
pub use entry::*;
pub use error::*;
pub use history::*;
pub use lease::*;
pub use limits::*;
pub use lock::*;
pub use metadata::*;
pub use mutation::*;
pub use node::*;
pub use protection::*;
pub use query::*;
use serde::{Deserialize, Serialize};
pub use slice::*;
pub use snapshot::*;
pub use striping::*;

use crate::codec::Since;
use crate::path::Name;
use crate::{Access, BlobId, Capability, CapabilityTerms, Hash, VolumeId};

/// A request to an index group. Every request is safe to repeat and to hedge.
///
/// Except for a query, it is stored in the log, so a change to it changes the disk format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum IndexRequest {
    /// A read. It does not enter the log.
    Query {
        /// What to read.
        query: Query,
        /// Which state may answer.
        consistency: Consistency,
    },
    /// A change to pending uploads. A repeat is harmless, so it has no request ID.
    Upload(UploadRequest),
    /// Applies `mutations` in order, at most once. Each succeeds or fails as a whole, independently
    /// of the others. The reply is [`Reply::Outcomes`].
    Mutate {
        /// Identifies the request across retries.
        request_id: RequestId,
        /// At most [`MAX_BATCH_LENGTH`] mutations.
        #[serde(deserialize_with = "batch::deserialize_batch")]
        mutations: Vec<Mutation>,
    },
    /// Makes the outcome of a `Mutate` final. The reply is its [`Reply::Outcomes`] if it was
    /// applied, and otherwise [`IndexError::Aborted`], after which it is never applied.
    Abort(RequestId),
    /// Restarts the [`LOCK_SESSION_TIMEOUT`]. A repeat is harmless, so it has no request ID. The
    /// reply is [`Reply::Done`], or [`IndexError::LockLost`] once the session has expired.
    RenewLockSession(LockSessionId),
}

impl IndexRequest {
    /// Builds a linearizable read.
    pub fn from_query(query: Query) -> Self {
        Self::Query { query, consistency: Consistency::Linearizable }
    }
}

/// Which state may answer a [`Query`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Consistency {
    /// A state that includes every acknowledged write.
    Linearizable,
    /// The applied state of any voter. Results and errors may be stale.
    Tentative,
}

/// Identifies a [`IndexRequest::Mutate`]. A retry repeats both fields unchanged.
///
/// The index stores only recent outcomes. `sequence` proves that the request is newer than every
/// outcome that it has discarded, so that a late retry is never applied twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RequestId {
    /// The [`IndexResponse::sequence`] of a reply from this group, at most
    /// [`MAX_SEQUENCE_AGE`] old. Without one, send [`Query::GetSequence`] first.
    pub sequence: u64,
    /// A random number.
    pub nonce: u128,
}

/// A change to pending uploads. Only the key that began an upload may change or commit it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum UploadRequest {
    /// Allocates blobs. The reply is [`Reply::Uploads`].
    Begin {
        /// From 1 to [`MAX_BATCH_LENGTH`].
        blob_count: u32,
        /// The total length if known, else 0, so that an upload over quota is refused early.
        expected_bytes: u64,
        /// A random number, so that a hedged or repeated request gets the first reply. Without
        /// one, each delivery allocates blobs.
        nonce: Option<u128>,
    },
    /// Restarts the [`UPLOAD_TIMEOUT`] of at most [`MAX_BATCH_LENGTH`] blobs. The reply is
    /// [`Reply::Uploads`], with those that are still pending.
    KeepAlive(Vec<BlobId>),
    /// Stores chunk hashes ahead of the commit, for a blob with more than [`MAX_HASH_COUNT`]
    /// chunks. The reply is [`Reply::Done`].
    AppendHashes(ChunkHashes),
    /// Declares at most [`MAX_BATCH_LENGTH`] blobs dead, if they are still pending. The reply is
    /// [`Reply::Done`].
    Abandon(Vec<BlobId>),
    /// Charges the length of a pending blob to the quota, so that holders accept its chunks. A
    /// reservation only grows. The reply is that of a `KeepAlive` for the blob.
    Reserve {
        /// The blob.
        blob_id: BlobId,
        /// The total length.
        length: u64,
    },
    /// Keeps a version readable for the caller's key for [`UPLOAD_TIMEOUT`], even if retention
    /// discards it. A repeat restarts the timeout. The reply is [`Reply::Done`].
    Hold(HoldId),
    /// Ends a `Hold`. The reply is [`Reply::Done`].
    Release(HoldId),
    /// Like `Begin`, for [packed](BlobId::is_packed) blobs, each of which may have one chunk. From feature level 3.
    BeginPacked {
        /// From 1 to [`MAX_BATCH_LENGTH`].
        blob_count: u32,
        /// See `Begin`.
        nonce: u128,
    },
    /// Lengthens the timeout of a pending blob, also after each later `KeepAlive`. The reply is that of a
    /// `KeepAlive` for the blob. From feature level 4.
    ExtendTimeout {
        /// The blob.
        blob_id: BlobId,
        /// The addition to [`UPLOAD_TIMEOUT`], of at most [`MAX_EXTRA_UPLOAD_TIMEOUT`].
        #[serde(default, with = "Since::<4>")]
        extra_timeout_s: u32,
    },
}

/// Identifies an [`UploadRequest::Hold`] among those of one key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HoldId {
    /// The held version.
    pub version: VersionId,
    /// A random number, because several clients can share a key.
    pub nonce: u64,
}

/// The hashes of consecutive chunks of a blob, in their stored order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChunkHashes {
    /// The blob.
    pub blob_id: BlobId,
    /// The index of the chunk of `hashes[0]`. In a write, it is the number of hashes appended so
    /// far, and a multiple of [`crate::CHUNKS_PER_SEGMENT`].
    pub first_chunk_index: u32,
    /// At most [`MAX_HASH_COUNT`] hashes.
    pub hashes: Vec<Hash>,
}

/// The result of an [`IndexRequest`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexResponse {
    /// The value for [`RequestId::sequence`], or 0 if the state machine did not answer.
    pub sequence: u64,
    /// The result.
    pub result: Result<Reply, IndexError>,
    /// If [`Query::can_delete_data`] and a recovery was ever forced, the epochs of the state.
    #[serde(default)]
    pub epochs: Option<Box<crate::Epochs>>,
    /// The feature level of the group's log, from level 3. A writer must encrypt if it has one.
    #[serde(default)]
    pub feature_level: Option<crate::FeatureLevel>,
}

impl From<IndexError> for IndexResponse {
    fn from(error: IndexError) -> Self {
        Self { sequence: 0, result: Err(error), epochs: None, feature_level: None }
    }
}

impl IndexResponse {
    /// Returns the capability that the peer must sign for the caller, and what it covers.
    pub fn get_capability_mut(&mut self) -> Option<(&mut Capability, CapabilityTerms)> {
        let (capability, blob_ids, access, limit_bytes) = match self.result.as_mut().ok()? {
            Reply::Opened(Opened { entry, capability, .. }) => {
                (capability, entry.blobs.iter().map(|blob| blob.blob_id).collect(), Access::Read, 0)
            }
            Reply::Renewed { blob_ids, capability, .. } => {
                (capability, blob_ids.clone(), Access::Read, 0)
            }
            Reply::Lease(LeaseReply { page: Some(page), .. }) => {
                let files =
                    page.children.iter().filter(|it| matches!(it.1, LeasedChild::Opened(_)));
                let blobs = files.flat_map(|(_, child)| &child.entry().blobs);
                let blob_ids = Vec::from_iter(blobs.map(|blob| blob.blob_id));
                let capability = Some(&mut page.capability).filter(|_| !blob_ids.is_empty())?;
                (capability, blob_ids, Access::Read, 0)
            }
            Reply::Uploads { blob_ids, capability } => {
                (capability, blob_ids.clone(), Access::Write, u64::MAX)
            }
            Reply::LimitedUploads { blob_ids, capability, limit_bytes } => {
                (capability, blob_ids.clone(), Access::Write, *limit_bytes)
            }
            _ => return None,
        };
        let restrictions = capability.decode_restrictions().ok()?;
        Some((
            capability,
            CapabilityTerms {
                blob_ids,
                access,
                sequence: self.sequence,
                limit_bytes,
                restrictions,
            },
        ))
    }
}

/// The successful result of an [`IndexRequest`]. Each request names its variant.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    /// There is nothing to return.
    Done,
    /// One result for each mutation of a batch.
    Outcomes(
        #[serde(deserialize_with = "batch::deserialize_batch")] Vec<Result<Outcome, IndexError>>,
    ),
    /// Pending uploads.
    Uploads {
        /// The blobs.
        blob_ids: Vec<BlobId>,
        /// Permits writing them.
        capability: Capability,
    },
    /// An entry.
    Entry(Entry),
    /// A pinned version.
    Opened(Opened),
    /// The state of a pinned version.
    Renewed {
        /// The state.
        status: VersionStatus,
        /// The version's blobs, and the originals of replaced ones while those are kept; empty if it is dead.
        blob_ids: Vec<BlobId>,
        /// Permits reading them.
        capability: Capability,
        /// Those of its blobs that have replaced others, with their keys.
        #[serde(default)]
        replacements: Vec<(BlobExtent, BlobKey)>,
    },
    /// A page of chunk hashes.
    ChunkHashes(ChunkHashes),
    /// A page of a directory listing.
    Listing(Page<ListedEntry, String>),
    /// A page of versions.
    Versions(Page<ListedVersion, VersionCursor>),
    /// One status for each blob, in the order of the request.
    BlobStatuses(Vec<BlobStatus>),
    /// The settings and usage of a volume.
    VolumeInfo(VolumeInfo),
    /// A page of the parts of a multipart upload.
    Parts(Page<Part, u32>),
    /// A page of multipart uploads.
    MultipartUploads(Page<MultipartUpload, MultipartId>),
    /// A volume in the root group.
    Volume(VolumeRecord),
    /// A page of the volumes in the root group.
    Volumes(Page<VolumeRecord, Name>),
    /// The revoked credential names, sorted.
    Revocations(Vec<String>),
    /// Replaces `Uploads` in a volume that has a quota.
    LimitedUploads {
        /// The blobs.
        blob_ids: Vec<BlobId>,
        /// Permits writing them.
        capability: Capability,
        /// A longer blob needs an [`UploadRequest::Reserve`].
        limit_bytes: u64,
    },
    /// The blob of each part of a multipart upload that has one, by part number.
    PartBlobs(Vec<(u32, BlobExtent)>),
    /// A page of replaced and removed entries.
    RetiredEntries(Page<RetiredEntry, VersionCursor>),
    /// One status for each version, in the order of the request.
    VersionStatuses(Vec<VersionStatus>),
    /// The IDs of volumes.
    VolumeIds(Vec<VolumeId>),
    /// The record of a deleted volume, if there is one.
    DeletedVolume(Option<DeletedVolume>),
    /// The finalized feature level.
    FeatureLevel(crate::FeatureLevel),
    /// The mode of a conflicting lock, if there is one.
    LockConflict(Option<LockMode>),
    /// The current path of each node, or `None` if it was removed.
    NodePaths(Vec<Option<crate::path::VolumePath>>),
    /// A number of bytes.
    ByteCount(u64),
    /// The IDs of nodes, ascending.
    NodeIds(Vec<NodeId>),
    /// For each segment of the request, the status of its blob and the hashes that the index has.
    SegmentHashes(Vec<(BlobStatus, Vec<Hash>)>),
    /// Renames, by their time.
    Renames(Page<RenameRecord, VersionCursor>),
    /// Tokens or machines.
    Enrollment(crate::enrollment::EnrollmentReply),
    /// A page of snapshots.
    Snapshots(Page<Snapshot, SnapshotId>),
    /// A page of the files that only snapshots have.
    PreservedFiles(Page<ListedEntry, VersionCursor>),
    /// A page of protected directories.
    Protections(Page<ProtectedDirectory, crate::path::VolumePath>),
    /// The recalls and the leases of a holder.
    Lease(LeaseReply),
    /// Live blobs that are not encrypted, by their ID, without their striping.
    PlaintextBlobs(Page<BlobExtent, BlobId>),
}

impl Reply {
    /// Returns the blobs of all versions and parts in the reply, except for opened ones.
    pub fn list_blobs_mut(&mut self) -> Vec<&mut BlobExtent> {
        let entries: Vec<&mut Entry> = match self {
            Self::PartBlobs(parts) => return parts.iter_mut().map(|(_, blob)| blob).collect(),
            Self::Entry(entry) => vec![entry],
            Self::Outcomes(outcomes) => (outcomes.iter_mut())
                .filter_map(
                    |it| if let Ok(Outcome::Entry(entry)) = it { Some(entry) } else { None },
                )
                .collect(),
            Self::Listing(page) => page.items.iter_mut().map(|item| &mut item.entry).collect(),
            Self::Versions(page) => page.items.iter_mut().map(|item| &mut item.entry).collect(),
            Self::RetiredEntries(page) => {
                page.items.iter_mut().map(|item| &mut item.entry).collect()
            }
            Self::PreservedFiles(page) => {
                page.items.iter_mut().map(|item| &mut item.entry).collect()
            }
            _ => Vec::new(),
        };
        entries.into_iter().flat_map(|entry| &mut entry.blobs).collect()
    }
}
