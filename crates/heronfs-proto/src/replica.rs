//! Bitmap gossip and the drop protocol.

use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::ring::PeerInfo;
use crate::{ChunkBitmap, Contact, Incarnation, RingKey, SegmentDigest, SegmentId, VolumeId};

/// The largest length of [`ReplicaMessage::epochs`].
pub const MAX_ANNOUNCED_EPOCHS: usize = 256;

/// A gossip or witness message.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaMessage {
    /// The sending process.
    pub incarnation: Incarnation,
    /// The content.
    pub body: ReplicaBody,
    /// If [`ReplicaBody::carries_epochs`], the sender's current epoch of each volume whose recovery
    /// was forced.
    #[serde(default)]
    pub epochs: Vec<(VolumeId, u64)>,
}

/// The content of a [`ReplicaMessage`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReplicaBody {
    /// Requests the receiver's segments in `range`: a snapshot, then deltas. A known `stream_id`
    /// only changes the range of that stream. Each request gets one page of the snapshot.
    Subscribe {
        /// A random value.
        stream_id: u64,
        /// The keys of interest.
        range: KeyRange,
        /// Further keys of interest, of a peer with several ring positions.
        #[serde(default)]
        extra_ranges: Vec<KeyRange>,
    },
    /// A part of a snapshot, or a batch of deltas.
    Update(Update),
    /// The end of the sender's stream to the receiver, or `None` if there is no subscription.
    Digest(Option<StreamDigest>),
    /// The sender is a guest of a swarm that includes the receiver, but not its neighbor.
    Register(Arc<PeerInfo>),
    /// Tells a guest, which cannot count copies, that every chunk has reached the target count.
    Filled(SegmentId),
    /// Tells a guest to attempt a drop.
    ProposeDrop(SegmentId, DropPlan),
    /// Asks a holder to confirm its copies.
    RequestWitness(WitnessRequest),
    /// Answers [`Self::RequestWitness`].
    Witness(WitnessReply),
    /// Tells a witness that the sender has dropped its copy for a move, which starts the refill.
    Moved(SegmentId),
    /// Follows each page of a snapshot except the last.
    PageAvailable(PageId),
    /// Answers [`Self::PageAvailable`]. A request for a page that was already sent is ignored.
    RequestPage(PageId),
    /// The sender has stored no chunk lately only because its sources are busy, so its claims stand.
    RenewClaims,
    /// The receiver's copy may have other content than the index lists, so it should compare them.
    ReportMismatch(SegmentId),
}

impl ReplicaBody {
    /// Returns whether the message has [`ReplicaMessage::epochs`]: it is a digest, or has a dead flag.
    pub fn carries_epochs(&self) -> bool {
        match self {
            Self::Update(update) => {
                update.segments.iter().any(|(_, state)| state.get_dead_chunks() != 0)
            }
            body => matches!(body, Self::Digest(_)),
        }
    }
}

/// One page of a snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PageId {
    /// The subscription.
    pub stream_id: u64,
    /// The lowest key in the page.
    pub first_key: RingKey,
}

/// One message of a gossip stream.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Update {
    /// The subscription.
    pub stream_id: u64,
    /// The number of earlier updates in the stream.
    pub sequence: u64,
    /// The new state of each segment. The default state removes it.
    pub segments: Vec<(SegmentId, SegmentState)>,
    /// Present on the last update that answers a subscription: the stream now covers these keys.
    pub coverage: Option<KeyRange>,
    /// With `coverage`: the `extra_ranges` of the subscription.
    #[serde(default)]
    pub extra_coverage: Vec<KeyRange>,
}

/// Lets a subscriber detect lost updates and drift.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamDigest {
    /// The subscription.
    pub stream_id: u64,
    /// The number of updates in the stream.
    pub update_count: u64,
    /// The XOR of the checksums of the current states.
    pub checksum: u64,
}

/// What one peer advertises about one segment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentState {
    /// The chunks that are verified, fsynced and not marked for a drop.
    pub held: ChunkBitmap,
    /// The chunks that it will pull or is receiving.
    pub pulling: ChunkBitmap,
    /// The other facts.
    pub flags: SegmentFlags,
    /// The chunks of a pack of which [`SegmentFlags::is_dead`] would be true. From feature level 3.
    #[serde(default)]
    pub dead_chunks: ChunkBitmap,
}

impl SegmentState {
    /// Returns the chunks that the index has declared dead to the peer.
    pub fn get_dead_chunks(self) -> ChunkBitmap {
        if self.flags.is_dead { ChunkBitmap::MAX } else { self.dead_chunks }
    }
}

/// The boolean fields of a [`SegmentState`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentFlags {
    /// The segment should be brought to the target copy count.
    pub is_filling: bool,
    /// The peer has seen the segment below its target for the absence timeout.
    pub is_overdue: bool,
    /// The peer is receiving an upload, which it cannot cancel in favor of a pull.
    pub is_uploading: bool,
    /// The peer has marked chunks, or is deleting them.
    pub is_dropping: bool,
    /// The peer is outside the segment's swarm, or offers its copy to a better availability tier.
    pub is_guest: bool,
    /// The index has told the peer that the blob is dead. For a receiver that is only a hint.
    pub is_dead: bool,
}

/// A drop that gossip proposes. Only the replies of the witnesses authorize it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DropPlan {
    /// The chunks to drop.
    pub chunks: ChunkBitmap,
    /// The other holders, each with its chunks.
    pub witnesses: Vec<(Contact, ChunkBitmap)>,
    /// The number of witnesses that must confirm a chunk.
    pub required_count: u8,
    /// Another peer should replace the copy afterwards.
    pub is_move: bool,
}

/// Asks a holder to confirm copies that the sender has marked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WitnessRequest {
    /// Identifies the mark.
    pub nonce: u64,
    /// The segment.
    pub segment_id: SegmentId,
    /// The chunks to re-hash before the reply.
    pub chunks_to_verify: ChunkBitmap,
    /// The sender's address; a guest may not know it.
    pub reply_address: SocketAddr,
    /// Another peer should replace the copy, even if [`ReplicaBody::Moved`] is lost.
    #[serde(default)]
    pub is_move: bool,
    /// The marked chunks, whose digest the reply must have. Release 0.2.0 names none.
    #[serde(default)]
    pub marked: ChunkBitmap,
}

/// The copies of a witness at a time after the mark.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct WitnessReply {
    /// The nonce of the request.
    pub nonce: u64,
    /// The chunks that are fsynced and not marked.
    pub confirmed: ChunkBitmap,
    /// The chunks that were re-hashed for this request.
    pub verified: ChunkBitmap,
    /// The content of the witness's copies of the marked chunks. Release 0.2.0 sends none.
    #[serde(default)]
    pub digest: Option<SegmentDigest>,
}

/// The keys clockwise from `after`, exclusive, to `last`, inclusive. If the two are equal, all keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyRange {
    /// The key before the first.
    pub after: RingKey,
    /// The last key.
    pub last: RingKey,
}

impl KeyRange {
    /// The whole ring.
    pub const ALL: Self = Self { after: RingKey(0), last: RingKey(0) };

    /// Returns whether the range includes `key`.
    pub fn contains(self, key: RingKey) -> bool {
        let get_offset = |key| self.after.clockwise_distance_to(key).wrapping_sub(1);
        get_offset(key) <= get_offset(self.last)
    }

    /// Returns the keys as at most two intervals that do not wrap, in increasing order.
    pub fn split_at_zero(self) -> impl Iterator<Item = RangeInclusive<RingKey>> {
        let (first, last) = (RingKey(self.after.0.wrapping_add(1)), self.last);
        let intervals = if first <= last {
            [Some(first..=last), None]
        } else {
            [Some(RingKey(0)..=last), Some(first..=RingKey(u64::MAX))]
        };
        intervals.into_iter().flatten()
    }
}
