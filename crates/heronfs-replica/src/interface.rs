//! The inputs and outputs of [`crate::ReplicaControl`].

use heronfs_proto::admin::{COPY_HISTOGRAM_BUCKETS, SegmentAtRisk};
use heronfs_proto::replica::ReplicaMessage;
use heronfs_proto::transfer::TrafficClass;
use heronfs_proto::{BlobId, ChunkBitmap, ChunkId, Contact, PeerId, RingKey, SegmentId};
use heronfs_ring::RingEvent;

/// An event for [`crate::ReplicaControl::handle_input`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ReplicaInput {
    /// Every event of the ring, in order.
    Ring(RingEvent),
    /// A message from an authenticated peer.
    Message(PeerId, ReplicaMessage),
    /// Ends an upload that [`crate::ReplicaControl::begin_upload`] accepted.
    UploadFinished {
        /// The chunk.
        chunk_id: ChunkId,
        /// It is verified and fsynced.
        is_stored: bool,
    },
    /// Ends a [`ReplicaOutput::Pull`], also one that was cancelled.
    PullFinished {
        /// The chunk.
        chunk_id: ChunkId,
        /// It is verified and fsynced.
        is_stored: bool,
    },
    /// A pull is slow or waits, because its live source serves others. Repeat it every second or
    /// two while that lasts, which keeps the claims of the local peer valid.
    PullsDelayed,
    /// A stored chunk is corrupt or missing. It is withdrawn at once, and a
    /// [`ReplicaOutput::Delete`] follows.
    ChunkLost(ChunkId),
    /// Ends a [`ReplicaOutput::Delete`], whether or not the unlink succeeded.
    DeleteFinished(SegmentId, ChunkBitmap),
    /// Ends a [`ReplicaOutput::Verify`], with the chunks that are intact. Report a corrupt one
    /// with [`Self::ChunkLost`] as well.
    VerifyFinished(VerifyId, ChunkBitmap),
    /// Ends a [`ReplicaOutput::CheckBlobs`], also if the index did not answer.
    BlobsChecked {
        /// The blobs of the request.
        blob_ids: Vec<BlobId>,
        /// Those that the index declared dead in a committed statement; empty after an error.
        dead_blob_ids: Vec<BlobId>,
    },
    /// Ends a [`ReplicaOutput::LookUpSwarm`], with all members; empty if the lookup failed.
    SwarmFound(RingKey, Vec<Contact>),
}

/// An action for the owner of a [`crate::ReplicaControl`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ReplicaOutput {
    /// Send the message at most once.
    Send(Contact, ReplicaMessage),
    /// Fetch, verify and store a chunk. Start at once: at most [`crate::MAX_ACTIVE_PULL_COUNT`]
    /// are outstanding, and at most one for each chunk.
    Pull {
        /// The chunk.
        chunk_id: ChunkId,
        /// Its holders, best first. The pull fails after each has failed once.
        sources: Vec<Contact>,
        /// The priority at both ends.
        class: TrafficClass,
    },
    /// Abort a pull. [`ReplicaInput::PullFinished`] must still follow.
    CancelPull(ChunkId),
    /// Probe this neighbor now.
    Probe(PeerId),
    /// Delete chunks from the disk.
    Delete(SegmentId, ChunkBitmap, DeleteReason),
    /// Re-hash chunks from the disk.
    Verify(VerifyId, SegmentId, ChunkBitmap),
    /// Store a segment's metadata, or remove it if `None`. The write needs no fsync.
    PersistMetadata(SegmentId, Option<Vec<u8>>),
    /// Ask the index whether these blobs are dead. They belong to one volume, and number at most
    /// [`crate::MAX_CHECKED_BLOB_COUNT`].
    CheckBlobs(Vec<BlobId>),
    /// Look up `Subject::Swarm` of the key.
    LookUpSwarm(RingKey),
}

/// Matches a [`ReplicaOutput::Verify`] to its result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct VerifyId(pub u64);

/// The cause of a [`ReplicaOutput::Delete`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DeleteReason {
    /// Witnesses confirmed that the copy is surplus, or that it may move.
    Dropped,
    /// The blob is dead.
    Reclaimed,
    /// The copy is corrupt or missing.
    Lost,
}

/// The copy counts of the segments to whose key the local peer is nearest.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CopySummary {
    /// Element `i` counts the chunks with `i` live copies, and the last also those with more.
    pub copy_histogram: [u64; COPY_HISTOGRAM_BUCKETS],
    /// At most `MAX_SEGMENTS_AT_RISK` segments that have a chunk below the minimum.
    pub segments_at_risk: Vec<SegmentAtRisk>,
}
