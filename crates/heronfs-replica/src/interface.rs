//! The inputs and outputs of [`crate::ReplicaControl`].

use std::time::Duration;

use heronfs_proto::admin::{COPY_HISTOGRAM_BUCKETS, SegmentAtRisk};
use heronfs_proto::index::BlobStatus;
use heronfs_proto::replica::ReplicaMessage;
use heronfs_proto::transfer::TrafficClass;
use heronfs_proto::{
    ChunkBitmap, ChunkId, Contact, Epochs, Hash, PeerId, RingContact, RingKey, SegmentHashes,
    SegmentId, VolumeId,
};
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
        /// Its length, if it is verified and fsynced.
        stored_length: Option<u32>,
    },
    /// A pull is slow or waits, because its live source serves others. Repeat it every second or
    /// two while that lasts, which keeps the claims of the local peer valid.
    PullsDelayed,
    /// A stored chunk is corrupt or missing. It is withdrawn at once, and a
    /// [`ReplicaOutput::Delete`] follows.
    ChunkLost(ChunkId),
    /// Ends a [`ReplicaOutput::Delete`], whether or not the unlink succeeded.
    DeleteFinished(SegmentId, ChunkBitmap),
    /// Ends a [`ReplicaOutput::ReadChunks`]. Report a corrupt chunk with [`Self::ChunkLost`] as well.
    ChunksRead(ChunkReadResult),
    /// Ends a [`ReplicaOutput::CheckIndex`], also if the index did not answer.
    IndexChecked(IndexCheck, IndexAnswer),
    /// The local chunks of this segment should be compared with the index.
    CompareSegment(SegmentId),
    /// A client has sent the digest of these local chunks, so their upload needs no comparison.
    ContentConfirmed(SegmentId, ChunkBitmap),
    /// A forced recovery may have started an epoch of the index group with this key.
    CheckEpoch(RingKey),
    /// The root group has reported that the volume is deleted, in an answer that
    /// [`crate::ReplicaControl::accept_answer`] accepts. Ask it after each check that gives no status.
    VolumeDeleted(VolumeId),
    /// Ends a [`ReplicaOutput::LookUpSwarm`], with all members; empty if the lookup failed.
    SwarmFound(RingKey, Vec<RingContact>),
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
    /// Read hashes from the disk, and re-hash chunks.
    ReadChunks(ChunkRead),
    /// Store a segment's metadata, or remove it if `None`. The write needs an fsync only if
    /// [`crate::requires_metadata_sync`] says so.
    PersistMetadata(SegmentId, Option<Vec<u8>>),
    /// Ask the index of one volume.
    CheckIndex(IndexCheck),
    /// Look up `Subject::Swarm` of the key.
    LookUpSwarm(RingKey),
}

/// Matches a [`ChunkRead`] to its result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ReadId(pub u64);

/// A read of local chunks. It may end early, and omit the remaining chunks from its result.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChunkRead {
    /// Identifies the read.
    pub id: ReadId,
    /// The segment.
    pub segment_id: SegmentId,
    /// The chunks whose stored hashes to read.
    pub chunks: ChunkBitmap,
    /// The chunks whose data to re-hash.
    pub chunks_to_verify: ChunkBitmap,
    /// The chunks are read in increasing order, until this time has passed.
    pub time_limit: Duration,
}

/// The result of a [`ChunkRead`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ChunkReadResult {
    /// Identifies the read.
    pub id: ReadId,
    /// The stored hashes.
    pub hashes: SegmentHashes,
    /// The re-hashed chunks that match their stored hashes.
    pub intact: ChunkBitmap,
}

/// A question about at least one segment, all of one volume. A pack is named by its
/// [parts](SegmentId::list_parts).
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum IndexCheck {
    /// The status of the blob of each segment. `Dead` must come from a state that is on 3 peers.
    Statuses(Vec<SegmentId>),
    /// The status and, for a live blob, the chunk hashes of each segment, read linearizably.
    Hashes(Vec<SegmentId>),
}

impl IndexCheck {
    /// Returns the segments.
    pub fn segment_ids(&self) -> &[SegmentId] {
        let (Self::Statuses(segment_ids) | Self::Hashes(segment_ids)) = self;
        segment_ids
    }

    /// Returns the volume of the segments.
    pub fn get_volume_id(&self) -> VolumeId {
        self.segment_ids()[0].blob_id.volume_id
    }
}

/// The answer to an [`IndexCheck`]. The default stands for an error.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct IndexAnswer {
    /// The epochs of the answering state, if its recovery was ever forced.
    pub epochs: Option<Epochs>,
    /// The status and the requested hashes of each segment, in order.
    pub segments: Vec<(BlobStatus, Vec<Hash>)>,
}

/// The cause of a [`ReplicaOutput::Delete`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DeleteReason {
    /// Witnesses confirmed that the copy is surplus, or that it may move.
    Dropped,
    /// The blob is dead.
    Reclaimed,
    /// The copy is corrupt, unreadable or missing. An intact file must stay.
    Lost,
    /// The copy has other content than the index lists.
    Mismatched,
}

/// The copy counts of the segments to whose key the local peer is nearest.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CopySummary {
    /// Element `i` counts the chunks with `i` live copies, and the last also those with more.
    pub copy_histogram: [u64; COPY_HISTOGRAM_BUCKETS],
    /// At most `MAX_SEGMENTS_AT_RISK` segments that have a chunk below the minimum.
    pub segments_at_risk: Vec<SegmentAtRisk>,
}
