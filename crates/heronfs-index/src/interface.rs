//! The values that cross the boundary of an [`crate::IndexService`].

use std::sync::Arc;
use std::time::Duration;

use heronfs_proto::admin::{IndexCondition, KeptLog};
use heronfs_proto::consensus::{Availability, ConsensusMessage, GroupRequest};
use heronfs_proto::control::Response;
use heronfs_proto::index::IndexRequest;
use heronfs_proto::ring::PeerInfo;
use heronfs_proto::{
    BootTime, ChunkSize, Contact, Identity, PeerId, Revocations, RingKey, VolumeId,
};

/// The settings of an [`crate::IndexService`].
#[derive(Clone, Copy, Debug)]
pub struct IndexConfig {
    /// This peer and its advertised address.
    pub local: Contact,
    /// The chunk size of the cluster.
    pub chunk_size: ChunkSize,
    /// The seed of all random choices. Member IDs derive from it, so safety requires a different
    /// value at each start of a process.
    pub seed: u64,
    /// The interval between background scrubs of the database. More than a day counts as a day.
    pub scrub_period: Duration,
}

/// The sizes that decide how a member catches up. Simulations reduce them.
#[derive(Clone, Copy, Debug)]
pub struct CatchUpLimits {
    /// From feature level 3, a state with this many records is *large*. Its log is archived, a removed
    /// member keeps it, and any voter sends it. The leader sends a smaller one, in about a second.
    pub large_record_count: u64,
    /// The log in memory is compacted to this many applied entries once it has a quarter more.
    pub retained_entry_count: usize,
}

impl Default for CatchUpLimits {
    fn default() -> Self {
        Self { large_record_count: 10_000, retained_entry_count: 2048 }
    }
}

/// The facts that decide whether a recovery counts this peer as a voter with an empty disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PeerHistory {
    /// The address at which the peer first joined the ring, if it may stand for a voter there.
    pub first_address: Option<std::net::SocketAddr>,
    /// Whether, since the peer last lost its database, it has had so many neighbors that a group
    /// can be complete without it, and has then found the root group working.
    pub has_seen_large_cluster: bool,
}

/// Chosen by the caller to match an [`IndexOutput::Reply`] with its request.
pub type ReplyToken = u64;

/// An input of the service. Each request gets exactly one reply, within about 5 s.
#[derive(Clone, Debug)]
#[expect(missing_docs, reason = "each variant documents its fields")]
pub enum IndexInput {
    /// A message from the authenticated peer `sender`.
    Message { sender: PeerId, message: ConsensusMessage },
    /// A `Request::Index` from `identity`.
    Request { token: ReplyToken, identity: Identity, group: RingKey, request: IndexRequest },
    /// A `Request::Group` from `identity`.
    GroupRequest { token: ReplyToken, identity: Identity, request: GroupRequest },
    /// The answer to [`IndexOutput::FindPeers`]. `swarm` is the live swarm of `group`, this peer
    /// included if it is a member, or empty if unknown. `voters` are the peers that registered as
    /// voters with the swarm.
    Peers { group: RingKey, swarm: Vec<Arc<PeerInfo>>, voters: Vec<Contact> },
    /// The answer to [`IndexOutput::FindAddress`], if the peer was found.
    Address(Contact),
    /// A hint that a peer is down: the failure detector says so, or it refused a connection.
    PeerDown(PeerId),
    /// The revoked credentials. A leader refuses their requests, which an uninformed voter may hold.
    RevokedNames(Vec<String>),
    /// This peer starts or stops leaving or retiring.
    SetAvailability(Availability),
    /// The advertised address of this peer has changed.
    SetAddress(std::net::SocketAddr),
    /// The history of this peer. It precedes every message, and follows each change.
    SetHistory(PeerHistory),
    /// Verifies every page of the database now, and asks for [`IndexOutput::ScrubFinished`].
    StartScrub,
    /// The root group has committed the deletion of this volume.
    VolumeDeleted(VolumeId),
    /// Echoes an [`IndexOutput::ConfirmVolume`] whose volume was not deleted.
    VolumeConfirmed { volume_id: VolumeId, request_time: BootTime },
    /// [`crate::DiskJob::run`] has returned `number`, after `duration`. This input must not be dropped.
    DiskJobFinished { number: u64, duration: Duration },
    /// The result of [`crate::DatabaseJob::run`]. This input must not be dropped.
    DatabaseJobFinished(u64),
}

/// An output of the service.
#[derive(Clone, Debug)]
#[expect(missing_docs, reason = "each variant documents its fields")]
pub enum IndexOutput {
    /// Send `message` to `to`, which is never this peer.
    Send { to: Contact, message: ConsensusMessage },
    /// The reply to a request: `Response::Index` or `Response::Group`.
    Reply { token: ReplyToken, response: Response },
    /// Asks for [`IndexInput::Peers`] of a group's key. The service asks again if no answer comes.
    FindPeers(RingKey),
    /// Asks for [`IndexInput::Address`] of a peer. The service asks again if it matters.
    FindAddress(PeerId),
    /// Asks for [`IndexInput::VolumeDeleted`] if that is so. The service asks again if it matters.
    CheckDeletion(VolumeId),
    /// Asks for [`IndexInput::VolumeDeleted`] or [`IndexInput::VolumeConfirmed`], from a linearizable
    /// read of the root group that starts after this output. The service asks again if it matters.
    ConfirmVolume { volume_id: VolumeId, request_time: BootTime },
    /// There is no database: none was created yet, or it was deleted or discarded.
    DatabaseMissing,
    /// This peer's role in `group` has changed. `None` means that it is no longer a voter.
    Hosting { group: RingKey, status: Option<HostedGroup> },
    /// After [`Availability::Leaving`]: every role that another peer can take is handed over.
    HandoverComplete,
    /// A committed command has reduced a grant, or the state of the root group has these names and
    /// machines. Each voter enforces and publishes that, so that peers learn it even if the
    /// administrator's command ends after its commit, or the state is from an export.
    Revoked(Revocations),
    /// The result of [`IndexInput::StartScrub`].
    ScrubFinished(IndexCondition),
    /// The status has changed, or [`IndexInput::SetAvailability`] was applied.
    Status(IndexStatus),
}

/// What the index database of this peer stores, and whether it works.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct IndexStatus {
    /// The number of groups whose log this peer stores or is receiving, as a voter or not. `None`
    /// means unknown: the database is not loaded yet, or has failed.
    pub group_count: Option<u64>,
    /// A warning for the administrator, while the database cannot be read or written.
    pub failure: Option<String>,
    /// Whether the database can be wiped: the service has received [`Availability::Retiring`], so
    /// it accepts no new role, and `group_count` is 0.
    pub is_retired: bool,
    /// The logs of a storage peer, which runs no service.
    pub kept_logs: Vec<KeptLog>,
    /// The states that a forced recovery has superseded, until an administrator discards them.
    pub superseded_logs: Vec<KeptLog>,
}

/// A group in which this peer is a voter.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HostedGroup {
    /// The voters, this peer included, the leader first if it is known.
    pub voters: Vec<Contact>,
    /// The leader.
    pub leader: Option<PeerId>,
}
