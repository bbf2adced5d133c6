//! What the ring tells its owner, and the hints that it accepts from the transport.

use std::sync::Arc;

use heronfs_proto::Contact;
use heronfs_proto::control::Target;
use heronfs_proto::ring::{PeerInfo, RingMessage};

/// An action for the owner of a [`crate::Ring`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RingOutput {
    /// Send `message` at most once.
    Send {
        /// The destination. It has no peer ID if it is a seed.
        target: Target,
        /// The message.
        message: RingMessage,
    },
    /// The [`crate::View`] has changed. It already includes this change and may include later ones.
    Event(RingEvent),
    /// Store these contacts and pass them as `recent_neighbors` at the next start. The write
    /// needs no fsync, and the record may be lost or old.
    Persist(Vec<Contact>),
    /// Open a new connection to this peer, close it, and call [`crate::Ring::finish_dial_back`].
    DialBack(Contact),
}

/// A change among the near neighbors. Long links cause no events.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RingEvent {
    /// The peer became a near neighbor. It may already regard this peer as one, or do so later.
    Up(Arc<PeerInfo>),
    /// The peer is no longer a near neighbor.
    Down(Arc<PeerInfo>, DownReason),
    /// The neighbor has a new incarnation, and possibly a new address.
    Restarted(Arc<PeerInfo>),
    /// Another field of the neighbor's [`PeerInfo`] changed, which may be its number of positions.
    Changed(Arc<PeerInfo>),
    /// The local [`PeerInfo`] changed.
    LocalChanged,
    /// [`crate::View::is_suspected`] became true for at least one neighbor.
    Suspected,
    /// [`crate::View::is_view_stable`] changed to this value.
    StabilityChanged(bool),
    /// Two live processes have one peer ID, which may be this peer's own. The view contains at
    /// most one of them.
    CloneDetected {
        /// The process that the view contains.
        counted: Contact,
        /// The other process.
        ignored: Contact,
    },
}

/// Why a peer is no longer a near neighbor.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DownReason {
    /// It stopped answering probes.
    Silent,
    /// It announced its exit, or its address refuses connections.
    Exited,
    /// It is live, but nearer peers have joined, or one of the two has given up a position.
    Displaced,
    /// It is live, but has given up its position on the ring.
    Detached,
}

/// A failure that the transport observed on a control connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ConnectionFailure {
    /// The host refused a new connection, or another peer answered at the address.
    Refused,
    /// An established connection was closed or reset.
    Reset,
}
