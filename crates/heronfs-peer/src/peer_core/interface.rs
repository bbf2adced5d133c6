//! The inputs and outputs of [`super::PeerCore`].

use std::net::SocketAddr;
use std::time::Duration;

use heronfs_index::{IndexInput, IndexOutput};
use heronfs_proto::admin::ScrubProgress;
use heronfs_proto::control::{CallError, PeerMessage, Request, Response, Target};
use heronfs_proto::ring::DialOutcome;
use heronfs_proto::transfer::TrafficClass;
use heronfs_proto::{
    ChunkBitmap, ChunkId, Contact, Identity, PeerId, SegmentDigest, SegmentHashes, SegmentId,
};
use heronfs_replica::{ChunkRead, ChunkReadResult, ReplicaConfig};
use heronfs_ring::{ConnectionFailure, PositionChoice, RingConfig};
use heronfs_routing::CallId;

use super::StoredHistory;
use crate::uptime::UptimeRating;

/// The inputs of [`super::PeerCore::new`].
#[derive(Clone, Debug)]
pub struct CoreConfig {
    /// The local peer, its seeds and its stored neighbors.
    pub ring: RingConfig,
    /// The settings of replica control.
    pub replica: ReplicaConfig,
    /// The initial [`HostState::uptime`].
    pub uptime: UptimeRating,
    /// The last [`PeerOutput::PersistPositions`], within the first [`PeerInput::PositionLimit`].
    pub positions: PositionChoice,
    /// The index database exists, so the `IndexService` must run from the start.
    pub has_index_database: bool,
    /// The last [`PeerOutput::PersistHistory`], or `None` if this peer ID has never had a neighbor.
    pub history: Option<StoredHistory>,
    /// The longest time between [`PeerInput::Leave`] and [`PeerOutput::Exit`].
    pub leave_timeout: Duration,
}

/// Matches a [`PeerOutput::Reply`] to its [`PeerInput::Request`]. The driver chooses it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestToken(pub u64);

/// What the driver measures about the host. The core decides when neighbors need to hear of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HostState {
    /// The advertised address.
    pub address: SocketAddr,
    /// The disk space of the chunks.
    pub used_bytes: u64,
    /// The disk space that chunks may use.
    pub capacity_bytes: u64,
    /// What its history and its setting say about the host's availability.
    pub uptime: UptimeRating,
    /// Foreground traffic uses much of the link.
    pub is_link_busy: bool,
    /// `is_link_busy` holds for the receiving direction.
    pub is_downlink_busy: bool,
}

/// One segment of a [`PeerOutput::CheckCopies`].
#[derive(Clone, Debug)]
pub struct CheckedCopies {
    /// The segment.
    pub segment_id: SegmentId,
    /// The counted chunks. The driver removes those whose files are not present.
    pub chunks: ChunkBitmap,
    /// The caller's digest, if it sent one.
    pub expected: Option<SegmentDigest>,
    /// The caller is no peer, so its digest is that of a writer or of the index.
    pub is_for_client: bool,
    /// The driver adds the stored hash of each chunk in [`Self::get_compared_chunks`].
    pub hashes: SegmentHashes,
}

impl CheckedCopies {
    /// Returns the counted chunks that the caller's digest covers.
    pub fn get_compared_chunks(&self) -> ChunkBitmap {
        self.expected.map_or(0, |digest| digest.chunks & self.chunks)
    }
}

/// An event for [`super::PeerCore::handle_input`].
#[derive(Debug)]
pub enum PeerInput {
    /// A one-way message from an authenticated peer. The transport accepts none from other roles, and
    /// from a storage peer only what `PeerMessage::is_permitted_by` allows.
    Message(PeerId, PeerMessage),
    /// A call from an authenticated caller. At most one [`PeerOutput::Reply`] follows.
    Request(RequestToken, Identity, Request),
    /// Ends a [`PeerOutput::Call`].
    Response(CallId, Result<Response, CallError>),
    /// The control connection to a peer failed.
    ConnectionFailure(Contact, ConnectionFailure),
    /// An output of this peer's `IndexService`.
    Index(IndexOutput),
    /// Ends an upload that [`super::PeerCore::begin_upload`] accepted, with the length of the
    /// chunk if it is verified and fsynced. The upload is acknowledged only after this input.
    UploadFinished(ChunkId, Option<u32>),
    /// Ends a [`PeerOutput::Pull`], also a cancelled one, with the length of the chunk if it is
    /// verified and fsynced.
    PullFinished(ChunkId, Option<u32>),
    /// A pull is slow or waits, because its live source serves others. It repeats while that lasts.
    PullsDelayed,
    /// Ends a restore that [`super::PeerCore::begin_restore`] accepted, like [`Self::UploadFinished`].
    RestoreFinished(ChunkId, Option<u32>),
    /// A stored chunk is corrupt, unreadable or missing. A [`PeerOutput::Withdraw`] follows.
    ChunkLost(ChunkId),
    /// Ends a [`PeerOutput::Delete`] or a [`PeerOutput::Withdraw`].
    DeleteFinished(SegmentId, ChunkBitmap),
    /// Ends a [`PeerOutput::ReadChunks`]. Report each corrupt chunk with [`Self::ChunkLost`] first.
    ChunksRead(ChunkReadResult),
    /// Ends a [`PeerOutput::CheckCopies`].
    CopiesChecked(RequestToken, Vec<CheckedCopies>),
    /// A scrub has reached this segment, or a reader suspects it, so it should be compared with the index.
    CompareSegment(SegmentId),
    /// Ends a [`PeerOutput::CountChunkFiles`]. The error is the reason why the files cannot be
    /// listed or read.
    ChunkFilesCounted(RequestToken, Result<u64, String>),
    /// The reason why every disk is unusable, or `None` if one works.
    DiskChecked(Option<String>),
    /// The disks that are unusable while another works. The driver reports their chunks as lost.
    SomeDisksFailed {
        /// The reason for each; empty if there is none.
        causes: Vec<String>,
        /// One of them has the index.
        includes_data_directory: bool,
    },
    /// The most ring positions that the feature level and the certificate permit. The peer keeps its
    /// initial number until the first such input.
    PositionLimit(u8),
    /// Ends a [`PeerOutput::DialBack`].
    DialBackFinished(Contact, DialOutcome),
    /// This value of [`PeerOutput::PersistRetiring`] is durable.
    RetiringPersisted(bool),
    /// The progress of a [`PeerOutput::StartScrub`].
    ScrubProgress(ScrubProgress),
    /// A new measurement of the host.
    HostState(HostState),
    /// A call to one of [`super::PeerCore::list_silent_seeds`] failed.
    SeedFailed(CallError),
    /// The seeds resolve to these addresses now.
    Seeds(Vec<SocketAddr>),
    /// The data directory of a peer with a fleet credential has, or no longer has, a machine's
    /// certificate. While it has one, the peer hands over its index roles and takes none.
    SetEnrolled(bool),
    /// Starts a graceful leave, which ends with [`PeerOutput::Exit`].
    Leave,
}

/// An action for the driver of a [`super::PeerCore`].
#[derive(Debug)]
pub enum PeerOutput {
    /// Send the message at most once.
    Send(Target, PeerMessage),
    /// Answer a request. The driver signs the capability in an index response first.
    Reply(RequestToken, Response),
    /// Make a call, which may be to this peer, and pass its result as [`PeerInput::Response`].
    Call(CallId, Target, Request),
    /// The result of a call is no longer needed.
    CancelCall(CallId),
    /// Pass this to this peer's `IndexService`, in order. Create the service at the first one.
    Index(IndexInput),
    /// Fetch a chunk from the first of `sources` that has it, verify it and store it.
    Pull {
        /// The chunk.
        chunk_id: ChunkId,
        /// Its holders, best first.
        sources: Vec<Contact>,
        /// The priority at both ends.
        class: TrafficClass,
    },
    /// Abort a pull. [`PeerInput::PullFinished`] must still follow.
    CancelPull(ChunkId),
    /// Delete chunks from the disk.
    Delete(SegmentId, ChunkBitmap),
    /// Stop counting chunks. An intact file must stay, because it may be the last copy.
    Withdraw(SegmentId, ChunkBitmap),
    /// Read hashes from the disk, and re-hash chunks.
    ReadChunks(ChunkRead),
    /// Check that the files of these chunks are on the disk, to answer a request.
    CheckCopies(RequestToken, Vec<CheckedCopies>),
    /// Count the chunk files on the disk, also the withdrawn ones, to answer a request.
    CountChunkFiles(RequestToken),
    /// Open a new connection to this peer, and close it.
    DialBack(Contact),
    /// Re-hash every chunk, and report [`PeerInput::ScrubProgress`].
    StartScrub,
    /// Store a segment's metadata, or remove it if `None`.
    PersistMetadata(SegmentId, Option<Vec<u8>>),
    /// Store these contacts as `recent_neighbors` of the next start.
    PersistNeighbors(Vec<Contact>),
    /// Store `history` of the next start, no later than the next [`Self::PersistNeighbors`].
    PersistHistory(StoredHistory),
    /// Store `positions` of the next start. The record may be lost or old.
    PersistPositions(PositionChoice),
    /// Store `retiring` of the local peer for the next start.
    PersistRetiring(bool),
    /// The leave is complete. Flush the messages before this output, then end the process.
    Exit,
}
