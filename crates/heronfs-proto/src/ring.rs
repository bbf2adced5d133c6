//! Ring membership and failure detection.

use std::net::SocketAddr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{
    AvailabilityTier, Contact, ExtraPositions, Incarnation, PeerId, RingContact, RingKey,
    RingPositions,
};

/// The longest zone of a peer, which is part of every ring message.
pub const MAX_ZONE_BYTES: usize = 64;

/// What a peer process says about itself. Neighbors learn it only from that process.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerInfo {
    /// The peer and its advertised address.
    pub contact: Contact,
    /// The start of the process.
    pub incarnation: Incarnation,
    /// Increases with each change to the other fields within one incarnation.
    pub revision: u64,
    /// The failure domain, such as a building; empty if it has none.
    pub zone: String,
    /// Equal for peers on one machine.
    pub host_id: u64,
    /// The peer is shutting down. It still serves data, but its copies are not counted.
    pub leaving: bool,
    /// The peer is moving its chunks and index roles away for good.
    pub retiring: bool,
    /// The bytes that its chunks occupy.
    pub used_bytes: u64,
    /// The bytes that its chunks may occupy.
    pub capacity_bytes: u64,
    /// For release 0.2.0, which ranks peers by it: the uptime that stands for its availability tier.
    pub min_hourly_uptime_percent: u8,
    /// Its host's network link is busy.
    pub link_busy: bool,
    /// Its neighbors cannot open a connection to its advertised address.
    pub unreachable: bool,
    /// Its disk is missing or refuses writes. It still serves the chunks that it can read.
    pub disk_failed: bool,
    /// It has given up its position on the ring, so it is no peer's neighbor and in no swarm.
    pub detached: bool,
    /// `link_busy` holds for the receiving direction, as it does on the host of a reader.
    #[serde(default)]
    pub downlink_busy: bool,
    /// Its tier, which a peer of 0.2.0 does not announce. See [`Self::get_availability_tier`].
    #[serde(default)]
    pub availability_tier: Option<AvailabilityTier>,
    /// On how many of the last 28 nights it was off, if its history is long enough to tell.
    #[serde(default)]
    pub off_night_count: Option<u8>,
    /// The name of its host, for operators; empty if it is unknown.
    #[serde(default)]
    pub host_name: String,
    /// The number of its ring positions beyond the first. It is 0 below feature level 3.
    #[serde(default)]
    pub extra_position_count: u8,
    /// The number of nights that `off_night_count` covers, at most 28.
    #[serde(default)]
    pub observed_night_count: u8,
    /// It is enrolled, so it takes no role in an index group. See [`crate::Identity::is_index_peer`].
    #[serde(default)]
    pub storage_only: bool,
}

impl PeerInfo {
    /// Returns a peer with no zone, a host of its own, unlimited capacity and unknown uptime.
    pub fn new(contact: Contact, incarnation: Incarnation) -> Self {
        Self {
            contact,
            incarnation,
            revision: 0,
            zone: String::new(),
            host_id: contact.peer_id.ring_key().0,
            leaving: false,
            retiring: false,
            used_bytes: 0,
            capacity_bytes: u64::MAX,
            min_hourly_uptime_percent: 0,
            link_busy: false,
            unreachable: false,
            disk_failed: false,
            detached: false,
            downlink_busy: false,
            availability_tier: Some(AvailabilityTier::SOMETIMES_OFF),
            off_night_count: None,
            host_name: String::new(),
            extra_position_count: 0,
            observed_night_count: 0,
            storage_only: false,
        }
    }

    /// Returns the peer's ID.
    pub fn peer_id(&self) -> PeerId {
        self.contact.peer_id
    }

    /// Returns the peer's positions on the ring.
    pub fn get_positions(&self) -> RingPositions {
        self.get_ring_contact().get_positions()
    }

    /// Returns what a lookup needs to route through the peer.
    pub fn get_ring_contact(&self) -> RingContact {
        RingContact { contact: self.contact, extra_position_count: self.extra_position_count }
    }

    /// Returns the tier that ranks the peer as a holder and as a voter.
    pub fn get_availability_tier(&self) -> AvailabilityTier {
        // A peer of 0.2.0 announces 50 percent until it has observed a whole day.
        self.availability_tier.unwrap_or(match self.min_hourly_uptime_percent {
            50.. => AvailabilityTier::SOMETIMES_OFF,
            _ => AvailabilityTier::OFTEN_OFF,
        })
    }

    /// Returns whether the peer's copies count towards the copy count of a chunk.
    pub fn has_counted_copies(&self) -> bool {
        !(self.leaving || self.unreachable || self.disk_failed)
    }
}

/// A membership or probe message. Each one proves that `sender` is live and carries its state,
/// so no lost message has to be repeated.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RingMessage {
    /// The sending process.
    pub sender: Arc<PeerInfo>,
    /// The request or reply.
    pub body: RingBody,
}

/// The content of a [`RingMessage`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RingBody {
    /// Requests an [`Self::Ack`].
    Probe,
    /// Answers a probe, or announces a change to the sender's [`PeerInfo`].
    Ack,
    /// A probe that also asks the receiver to probe those of `peer_ids` that are its neighbors.
    Suspect {
        /// The peers that did not answer the sender.
        peer_ids: Vec<PeerId>,
        /// Requests a [`Self::Reachable`] for each one that answers: an indirect probe.
        is_reply_requested: bool,
    },
    /// The peer has answered the sender since the receiver's [`Self::Suspect`].
    Reachable(PeerId),
    /// Requests the live peers around `key`.
    FindPeers {
        /// The position to search for.
        key: RingKey,
    },
    /// Answers [`Self::FindPeers`].
    Peers {
        /// The requested position.
        key: RingKey,
        /// Live neighbors of the sender on both sides of `key`.
        contacts: Vec<Contact>,
        /// Those of `contacts` that have several positions.
        #[serde(default)]
        extra_positions: ExtraPositions,
    },
    /// Another live process, at this contact, has the receiver's peer ID.
    Cloned(Contact),
    /// The sending process exits now.
    Exit,
    /// Asks the receiver to open a new connection to the sender's advertised address.
    DialBack,
    /// Answers [`Self::DialBack`], with the address that was dialed.
    DialResult(SocketAddr, DialOutcome),
}

/// A message by which peers find the index peers. Like a [`RingMessage`], it proves that `sender` is live.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirectoryMessage {
    /// The sending process.
    pub sender: Arc<PeerInfo>,
    /// The request or reply.
    pub body: DirectoryBody,
}

/// The content of a [`DirectoryMessage`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DirectoryBody {
    /// Requests an [`Self::Ack`].
    Probe,
    /// Answers a probe, or announces a change to the sender's [`PeerInfo`].
    Ack,
    /// Requests a [`Self::List`].
    ListRequest,
    /// The other index peers that the sender knows.
    List(Vec<Contact>),
}

/// The result of a new connection to a peer's advertised address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DialOutcome {
    /// The peer completed the TLS handshake, and exchanged a full-size packet.
    Connected,
    /// No TCP connection was established, or another process answered.
    Unreachable,
    /// The attempt failed for another reason, which may be an overload of either end.
    HandshakeFailed,
}
