//! Everything that a control connection carries: one-way messages between peers, and calls.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::admin::{PeerStatus, RetireProgress, ScrubProgress};
use crate::consensus::{ConsensusMessage, GroupRequest, GroupResponse};
use crate::enrollment::MachineTerms;
use crate::index::{Consistency, IndexRequest, IndexResponse, Query};
use crate::replica::{ReplicaBody, ReplicaMessage};
use crate::ring::{DirectoryMessage, PeerInfo, RingMessage};
use crate::{
    ChunkBitmap, Contact, ExtraPositions, FeatureLevel, FeatureLevels, Identity, PeerId,
    Revocations, RingKey, SegmentDigest, SegmentId,
};

/// A one-way message between peers. Delivery is at most once. Messages to one peer stay in order
/// unless the connection is replaced, which can also lose any number of them without notice.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PeerMessage {
    /// Membership and failure detection.
    Ring(RingMessage),
    /// Bitmap gossip and the drop protocol.
    Replica(ReplicaMessage),
    /// Raft and recovery.
    Consensus(ConsensusMessage),
    /// The sender is a voter of an index group. It refreshes this at the index swarm of the group's key.
    VoterRegistration(VoterRegistration),
    /// The search for index peers.
    Directory(DirectoryMessage),
}

impl PeerMessage {
    /// Returns whether a storage peer whose certificate has `terms` may send this message.
    pub fn is_permitted_by(&self, terms: &MachineTerms) -> bool {
        let sender = match self {
            Self::Consensus(_) | Self::VoterRegistration(_) => return false,
            Self::Replica(ReplicaMessage { body: ReplicaBody::Witness(reply), .. }) => {
                return reply.digest.is_some();
            }
            Self::Ring(RingMessage { sender, .. })
            | Self::Directory(DirectoryMessage { sender, .. })
            | Self::Replica(ReplicaMessage { body: ReplicaBody::Register(sender), .. }) => sender,
            Self::Replica(_) => return true,
        };
        sender.storage_only
            && u16::from(sender.extra_position_count) < terms.max_ring_positions.max(1)
    }
}

/// A voter's view of its index group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoterRegistration {
    /// The key of the group.
    pub group: RingKey,
    /// The sender's advertised address.
    pub address: SocketAddr,
    /// The sender is the leader.
    pub is_leader: bool,
}

/// The largest number of segments in one [`Request::ConfirmCopies`].
pub const MAX_CONFIRMED_SEGMENTS: usize = 4096;

/// The destination of a message or a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Target {
    /// The address to connect to.
    pub address: SocketAddr,
    /// The peer that must answer there. `None` accepts any peer, as for a seed.
    pub peer_id: Option<PeerId>,
}

impl From<Contact> for Target {
    fn from(contact: Contact) -> Self {
        Self { address: contact.address, peer_id: Some(contact.peer_id) }
    }
}

impl From<SocketAddr> for Target {
    fn from(address: SocketAddr) -> Self {
        Self { address, peer_id: None }
    }
}

/// A call to a peer, from a client or from another peer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// One step of an iterative lookup. The reply is [`Response::Location`].
    Locate(Subject),
    /// A request to any voter of an index group. The reply is [`Response::Index`].
    Index {
        /// The key of the group.
        group: RingKey,
        /// The request.
        request: IndexRequest,
        /// The time for which the caller still waits. The peer does no work for it afterwards.
        timeout: Duration,
    },
    /// Asks which chunks of these segments the peer itself stores, verified, fsynced and not
    /// marked for a drop. A leaving peer reports none. The reply is [`Response::Copies`].
    ConfirmCopies(Vec<SegmentId>),
    /// Any role may ask. The reply is [`Response::Status`].
    GetStatus,
    /// Starts to verify the chunks and the index. For administrators. The reply is
    /// [`Response::Scrub`].
    StartScrub,
    /// For administrators. The reply is [`Response::Scrub`].
    GetScrubProgress,
    /// Starts (`true`) or cancels retirement, which persists across restarts. Repeat the call to
    /// poll. For administrators. The reply is [`Response::Retire`].
    SetRetiring(bool),
    /// Founds, inspects or recovers an index group. The reply is [`Response::Group`].
    Group(GroupRequest),
    /// Any role may ask. The reply is [`Response::Revocations`].
    ListRevocations {
        /// The hash of the caller's list. The reply is empty if the peer has the same list.
        digest: [u8; 32],
    },
    /// Revokes credentials or grants. For administrators and index peers; a storage peer only passes on
    /// signed lists. The reply is an empty
    /// [`Response::Revocations`].
    AddRevocations(Revocations),
    /// Like [`Self::Locate`], but a peer without an answer of its own first forwards the request
    /// towards the key, and includes what it learns.
    Resolve(Subject),
    /// Like [`Self::Resolve`], but each peer forwards it to one neighbor only.
    Forward(Subject),
    /// Asks an index peer to send a query to a voter, with the caller's rights. The reply is
    /// [`Response::Relayed`]. A storage peer names index peers instead, in a [`Response::Location`].
    RelayQuery(GroupQuery),
    /// The query of a [`Self::RelayQuery`], sent to a voter. For index peers. The reply is
    /// [`Response::Index`].
    DelegatedQuery {
        /// The client that the peer has authenticated.
        caller: Identity,
        /// The query.
        query: GroupQuery,
    },
    /// Any role may ask. The reply is [`Response::FeatureLevels`].
    GetFeatureLevels,
    /// Reports that the root group has committed a level. For administrators. The reply is
    /// [`Response::FeatureLevels`].
    RaiseFeatureLevel(FeatureLevel),
    /// Has an index peer send [`Self::ConfirmCopies`] to a holder that the caller cannot reach, and
    /// return its reply.
    RelayConfirmation(PeerId, Vec<SegmentId>),
    /// The transport sends an [`Self::Index`] in this form if it needs a feature level above 2, so
    /// that a peer of an earlier release refuses it instead of skipping the fields of that level.
    IndexAtLevel(FeatureLevel, RingKey, IndexRequest, Duration),
    /// Like [`Self::ConfirmCopies`], with the content that the caller expects. The reply is
    /// [`Response::ComparedCopies`].
    CompareCopies(Vec<(SegmentId, SegmentDigest)>),
    /// Like [`Self::RelayConfirmation`], for [`Self::CompareCopies`]. The reply of a holder of release
    /// 0.2.0 is [`Response::Copies`].
    RelayComparison(PeerId, Vec<(SegmentId, SegmentDigest)>),
    /// Asks an index peer for itself and its nearest index peers. The reply is [`Response::IndexPeers`].
    ListIndexPeers,
}

impl Request {
    /// Returns whether only an index peer may see this request, and give its reply. A storage peer
    /// could not pass on an unsigned revocation.
    pub fn requires_index_peer(&self) -> bool {
        matches!(
            self,
            Self::Index { .. }
                | Self::IndexAtLevel(..)
                | Self::RelayQuery(_)
                | Self::DelegatedQuery { .. }
                | Self::Group(_)
                | Self::ListIndexPeers
                | Self::RelayConfirmation(..)
                | Self::RelayComparison(..)
        ) || matches!(self, Self::AddRevocations(list) if list.signed_lists.is_empty())
    }

    /// Returns whether a storage peer may make this request. No reply to one has a name in it.
    pub fn is_permitted_to_storage_peer(&self) -> bool {
        match self {
            Self::Index { request: IndexRequest::Query { query, .. }, .. } => matches!(
                query,
                Query::GetSequence
                    | Query::GetBlobStatuses(_)
                    | Query::GetSegmentHashes(_)
                    | Query::GetDeletedVolume(_)
            ),
            Self::AddRevocations(list) => list.is_empty(),
            request => matches!(
                request,
                Self::Locate(_)
                    | Self::Resolve(_)
                    | Self::Forward(_)
                    | Self::ConfirmCopies(_)
                    | Self::CompareCopies(_)
                    | Self::ListRevocations { .. }
                    | Self::GetFeatureLevels
                    | Self::Group(GroupRequest::GetStatus(_))
            ),
        }
    }

    /// Returns what to send to a storage peer instead of this request, or `None` if the call fails.
    pub fn adapt_to_storage_peer(self) -> Option<Self> {
        match self {
            Self::RelayQuery(query) => Some(Self::Locate(Subject::IndexSwarm(query.group))),
            request => Some(request).filter(|request| !request.requires_index_peer()),
        }
    }

    /// Returns the time for which the caller waits, if the request states one.
    pub fn get_timeout_mut(&mut self) -> Option<&mut Duration> {
        match self {
            Self::Index { timeout, .. } => Some(timeout),
            Self::RelayQuery(query) | Self::DelegatedQuery { query, .. } => {
                Some(&mut query.timeout)
            }
            _ => None,
        }
    }
}

/// A read of an index group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupQuery {
    /// The key of the group.
    pub group: RingKey,
    /// What to read.
    pub query: Query,
    /// Which state may answer.
    pub consistency: Consistency,
    /// The time for which the caller still waits.
    pub timeout: Duration,
}

impl From<GroupQuery> for IndexRequest {
    fn from(GroupQuery { query, consistency, .. }: GroupQuery) -> Self {
        Self::Query { query, consistency }
    }
}

/// The reply to a [`Request`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Response {
    /// The reply to [`Request::Locate`] and [`Request::Resolve`].
    Location(Location),
    /// The reply to [`Request::Index`].
    Index(IndexResponse),
    /// The caller's role may not make this request. The text names the cause.
    Denied(String),
    /// The reply to [`Request::ConfirmCopies`]: one bitmap for each segment, in order.
    Copies(Vec<ChunkBitmap>),
    /// The reply to [`Request::GetStatus`].
    Status(Box<PeerStatus>),
    /// The reply to [`Request::StartScrub`] and [`Request::GetScrubProgress`].
    Scrub(ScrubProgress),
    /// The reply to [`Request::SetRetiring`].
    Retire(RetireProgress),
    /// The request was not processed: it exceeds a limit or the peer is overloaded. The text names
    /// the cause.
    Failed(String),
    /// The reply to [`Request::Group`].
    Group(GroupResponse),
    /// The revoked credentials and grants.
    Revocations(Revocations),
    /// The reply to [`Request::RelayQuery`].
    Relayed {
        /// The answer of the group's state machine.
        response: IndexResponse,
        /// The voters, the leader first, for the caller to ask if the relay fails later.
        voters: Vec<Contact>,
    },
    /// The feature levels of the peer.
    FeatureLevels(FeatureLevels),
    /// The reply to [`Request::CompareCopies`]: for each segment, the chunks as in [`Self::Copies`],
    /// and the digest of those that the caller's digest covers.
    ComparedCopies(Vec<(ChunkBitmap, SegmentDigest)>),
    /// The reply to [`Request::ListIndexPeers`].
    IndexPeers(Vec<Arc<PeerInfo>>),
}

/// A call ended without a [`Response`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CallError {
    /// No connection was established, so the request was not sent.
    #[error("cannot connect: {0}")]
    Unreachable(String),
    /// One end refused the other's certificate, so the request was not processed.
    #[error("{0}")]
    Rejected(String),
    /// The connection failed after the request may have been sent.
    #[error("connection lost: {0}")]
    Lost(String),
    /// The peer's release does not know the request or the protocol version, so it was not processed.
    #[error("unsupported request: {0}")]
    Unsupported(String),
}

/// What a lookup searches for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Subject {
    /// The swarm of a key: [`Answer::Peers`].
    Swarm(RingKey),
    /// The holders of a segment, guests included: [`Answer::Holders`].
    Holders(SegmentId),
    /// The peers that should store a new segment, best rank first: [`Answer::Peers`].
    Placement(SegmentId),
    /// The voters of an index group, guests included, the leader first if known: [`Answer::Peers`].
    Voters(RingKey),
    /// The peer at exactly this key, even if it is detached from the ring: [`Answer::Peers`].
    Peer(RingKey),
    /// The 10 nearest index peers on each side of a key, at which its voters register: [`Answer::Peers`].
    IndexSwarm(RingKey),
}

impl Subject {
    /// Returns whether the lookup is routed among the index peers, by their IDs alone.
    pub fn is_routed_by_index_peers(self) -> bool {
        matches!(self, Self::Voters(_) | Self::IndexSwarm(_))
    }

    /// Returns the key that the lookup is routed to.
    pub fn ring_key(self) -> RingKey {
        match self {
            Self::Swarm(key) | Self::Voters(key) | Self::Peer(key) | Self::IndexSwarm(key) => key,
            Self::Holders(segment_id) | Self::Placement(segment_id) => segment_id.ring_key(),
        }
    }
}

/// What one peer knows of a [`Subject`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Location {
    /// The peer that replied.
    pub responder: Contact,
    /// The live peers nearest to the key that the responder knows, nearest first.
    pub nearest: Vec<Contact>,
    /// Present if the responder is in the key's swarm, or is itself a holder or a voter, or
    /// has relayed a [`Request::Resolve`].
    pub answer: Option<Answer>,
    /// With a placement: each of its peers that has a zone, and that zone.
    #[serde(default)]
    pub zones: Vec<(PeerId, String)>,
    /// The peers with several positions among `responder`, `nearest` and the members of a swarm.
    #[serde(default)]
    pub extra_positions: ExtraPositions,
    /// With a placement: each of its peers whose tier is not `SOMETIMES_OFF`, and that tier.
    #[serde(default)]
    pub tiers: Vec<(PeerId, crate::AvailabilityTier)>,
    /// With a placement: its peers that announce `link_busy`.
    #[serde(default)]
    pub busy_ids: Vec<PeerId>,
}

/// The result of a lookup. It can be incomplete or stale, and never proves absence.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// Peers, in the order that the [`Subject`] defines.
    Peers(Vec<Contact>),
    /// The live holders of a segment, those that are leaving included.
    Holders(Vec<Holder>),
}

impl Answer {
    /// Returns whether it names no peer.
    pub fn is_empty(&self) -> bool {
        match self {
            Self::Peers(peers) => peers.is_empty(),
            Self::Holders(holders) => holders.is_empty(),
        }
    }
}

/// A peer that stores chunks of a segment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holder {
    /// The peer.
    pub contact: Contact,
    /// Its zone; empty if it has none.
    pub zone: String,
    /// The chunks that it advertises.
    pub held: ChunkBitmap,
}
