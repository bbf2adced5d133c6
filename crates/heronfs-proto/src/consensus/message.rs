//! The one-way messages of Raft, forwarding, snapshots and recovery.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{CatchUpMessage, Configuration, Generation, LogPosition, MemberId};
use crate::index::{IndexRequest, IndexResponse, UnixTime};
use crate::{Contact, Identity, PeerId, VolumeId};

/// A message between two peers about one group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConsensusMessage {
    /// The group.
    pub group_id: VolumeId,
    /// The sender's incarnation in the group.
    pub sender_id: MemberId,
    /// The sender's advertised address.
    pub sender_address: SocketAddr,
    /// Whether the sender can remain a member.
    pub availability: Availability,
    /// The disk that stores the sender's index.
    pub disk: DiskState,
    /// The content.
    pub body: Box<MessageBody>,
    /// The sender's wall clock.
    #[serde(default)]
    pub wall_time: Option<UnixTime>,
    /// Absent in a message of a peer to itself.
    #[serde(default)]
    pub timestamps: Option<Timestamps>,
    /// The epochs that the sender's log has superseded, and then its current one.
    /// It is empty if they are unknown, or there is no log.
    #[serde(default)]
    pub epochs: Vec<u64>,
    /// Where the sender's log has left each earlier generation, the oldest first, and then where the
    /// latest one that it has joined starts. It is empty unless [`MessageBody::needs_ancestry`].
    #[serde(default)]
    pub ancestry: Vec<LogPosition>,
}

/// The readings from which two peers compute their round-trip time. They affect only timeouts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timestamps {
    /// The sender's monotonic clock.
    pub sent_micros: u64,
    /// `sent_micros` of the receiver's latest message, plus the time since the sender handled that.
    pub echo_micros: Option<u64>,
}

/// The speed and the free space of the disk that stores a peer's index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskState {
    /// The typical duration of a recent fsync, rounded up to at least 1; 0 if there was none.
    pub sync_latency_ms: u32,
    /// The writes that it can store.
    pub accepted_writes: AcceptedWrites,
}

impl DiskState {
    /// Returns `sync_latency_ms` as a duration.
    pub fn get_sync_latency(self) -> Duration {
        Duration::from_millis(self.sync_latency_ms.into())
    }
}

/// The client writes that a disk can store. Each variant includes the earlier ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum AcceptedWrites {
    /// The disk is full or does not respond.
    None,
    /// The space that is left is kept for removals.
    Removals,
    /// There is enough space.
    #[default]
    All,
}

/// Whether a peer accepts index roles.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Availability {
    /// It does.
    #[default]
    Available,
    /// It is shutting down. Its groups replace it if another peer is available.
    Leaving,
    /// It will not return. Its groups replace it, or shrink if no other peer is available.
    Retiring,
}

/// The content of a [`ConsensusMessage`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each variant documents its fields")]
pub enum MessageBody {
    /// A Raft message.
    Raft(RaftMessage),
    /// To the leader: asks for a heartbeat.
    Ping,
    /// To the other voters: the leader does not answer the sender, so they should ping it.
    SuspectLeader,

    /// To the leader: asks for an index that covers every acknowledged write. `token` is echoed.
    ReadIndexRequest { token: u64 },
    /// The answer to all of the sender's read index requests up to `token`.
    ReadIndexReply { member_id: MemberId, token: u64, index: u64 },
    /// To the leader: a request that the sender received from `identity`. `token` is echoed.
    Forward { token: u64, identity: Identity, request: IndexRequest },
    /// The result of a `Forward` from `member_id`. `NotVoter` means that it was not proposed.
    ForwardReply { member_id: MemberId, token: u64, response: IndexResponse },

    /// Reports the sender's state and asks for the recipient's.
    Poll(MemberState),
    /// From the leader: asks a possible new member for its state.
    Invite,
    /// Answers a `Poll`, an `Invite`, or a Raft message for an instance that the sender does not run.
    State(MemberState),
    /// From the leader: starts the Raft instance of `member_id`. The recipient first discards its
    /// state if it has applied `diverged_position`. Otherwise, if it has applied more than the
    /// `checked_position` that the leader found in its own log, it reports again instead.
    Join {
        member_id: MemberId,
        configuration: Configuration,
        diverged_position: Option<LogPosition>,
        #[serde(default)]
        checked_position: Option<LogPosition>,
    },
    /// From the leader: the committed `configuration` has no member on the recipient.
    Remove { configuration: Configuration },
    /// From the leader: no peer is available to replace the leaving recipient.
    NoReplacement,

    /// Recovery: asks the recipient to take no further part in generations below `generation`.
    /// The second round, `is_confirmation`, verifies that this is still its latest promise.
    Seal { generation: Generation, is_confirmation: bool },
    /// The fsynced promise that answers a `Seal`. A refusal is a `State`.
    Promise { is_confirmation: bool, state: MemberState },

    /// From the leader: one page of a snapshot.
    SnapshotPage(SnapshotPage),
    /// The sender has stored every page of `transfer_id` below `next_sequence`.
    SnapshotAck { transfer_id: u64, next_sequence: u64 },

    /// From feature level 3, between the members of `generation`.
    CatchUp { generation: Generation, message: CatchUpMessage },
    /// From feature level 3, from a leader that needs a voter: asks for `HasCopy`.
    FindCopy,
    /// The sender is no member, and has kept a copy of the state.
    HasCopy,

    /// Recovery: a message from `origin` to `target`, which `relay` passes on unchanged because the link
    /// between those two may be cut. The other fields of the [`ConsensusMessage`] describe `origin`.
    Relay { origin: PeerId, relay: Contact, target: Contact, body: RelayedBody },
}

/// The variants of [`MessageBody`] that can be relayed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "`MessageBody` documents them")]
pub enum RelayedBody {
    Poll(MemberState),
    State(MemberState),
    Seal { generation: Generation, is_confirmation: bool },
    Promise { is_confirmation: bool, state: MemberState },
}

impl From<RelayedBody> for MessageBody {
    fn from(body: RelayedBody) -> Self {
        match body {
            RelayedBody::Poll(state) => Self::Poll(state),
            RelayedBody::State(state) => Self::State(state),
            RelayedBody::Seal { generation, is_confirmation } => {
                Self::Seal { generation, is_confirmation }
            }
            RelayedBody::Promise { is_confirmation, state } => {
                Self::Promise { is_confirmation, state }
            }
        }
    }
}

impl MessageBody {
    /// Returns whether it can lead to the replacement or the deletion of a log.
    pub fn needs_ancestry(&self) -> bool {
        matches!(
            self,
            Self::Poll(_)
                | Self::State(_)
                | Self::Join { .. }
                | Self::Remove { .. }
                | Self::Relay { body: RelayedBody::Poll(_) | RelayedBody::State(_), .. }
        )
    }

    /// Returns whether it is part of a transfer of the state, behind which no heartbeat may wait.
    pub fn is_bulk(&self) -> bool {
        matches!(
            self,
            Self::SnapshotPage(_)
                | Self::CatchUp {
                    message: CatchUpMessage::Records { .. } | CatchUpMessage::Entries { .. },
                    ..
                }
        )
    }
}

/// What a peer stores and knows of a group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberState {
    /// The end of its log or, after its removal, the configuration that removed it. `None` if it
    /// has no state.
    pub position: Option<LogPosition>,
    /// The last entry that it has applied. Index 0 means that it stores no log.
    pub applied: LogPosition,
    /// It takes no part in generations below this one.
    pub promised: Generation,
    /// Whether it runs a Raft instance of the generation `promised`.
    pub is_running: bool,
    /// Its leader, if that is responsive.
    pub leader: Option<Contact>,
    /// After its removal, the voters that succeeded it.
    pub successors: Vec<Contact>,
    /// Whether its peer ID was created at its present address, as after a wipe.
    pub is_at_first_address: bool,
    /// Whether the peer has had more possible voters as neighbors than a group takes, so that the
    /// lack of a log is no sign of a lost disk.
    #[serde(default)]
    pub has_seen_large_cluster: bool,
    /// Whether the peer has no state of the root group. In a small cluster it has then not caught
    /// up since it lost its disk.
    #[serde(default)]
    pub lacks_root_state: bool,
    /// Whether its disk has stored nothing for 10 s. Its promise is then only in memory.
    #[serde(default)]
    pub has_failed_disk: bool,
    /// Whether its state is from an export, and no forced recovery has followed.
    #[serde(default)]
    pub is_imported: bool,
    /// An applied entry at or after the last request in its log, which only a forced recovery may discard.
    #[serde(default)]
    pub last_write: Option<LogPosition>,
}

/// The kinds of Raft messages that cross the network.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the names are those of Raft")]
pub enum RaftMessageKind {
    Append,
    AppendResponse,
    Heartbeat,
    HeartbeatResponse,
    PreVote,
    PreVoteResponse,
    Vote,
    VoteResponse,
    TimeoutNow,
}

/// A Raft message. The fields without a description are those of the `raft` crate.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "see the description of the type")]
pub struct RaftMessage {
    pub kind: RaftMessageKind,
    pub to: MemberId,
    pub term: u64,
    pub log_term: u64,
    pub index: u64,
    pub commit: u64,
    pub commit_term: u64,
    pub reject: bool,
    pub reject_hint: u64,
    /// The number of a heartbeat, which its response echoes.
    pub round: u64,
    /// The entries that follow `index`.
    pub entries: Vec<LogEntry>,
    /// The time of the group, in a leader's heartbeat. An idle group's log lacks it.
    #[serde(default)]
    pub group_time: Option<UnixTime>,
    /// For how long directory leases may still be used, from a leader or in a vote.
    #[serde(default)]
    pub lease_remainder: Option<std::time::Duration>,
}

/// A log entry. Its index follows from its location.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogEntry {
    /// The term.
    pub term: u64,
    /// Whether `data` is a [`Configuration`] rather than a command of the state machine.
    pub is_configuration: bool,
    /// The encoded content; empty in the first entry of a leader.
    pub data: Bytes,
}

/// One page of a snapshot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotPage {
    /// The recipient.
    pub member_id: MemberId,
    /// The term of the leader.
    pub term: u64,
    /// A random value that is equal in all pages of one snapshot.
    pub transfer_id: u64,
    /// The number of the page, from 0.
    pub sequence: u64,
    /// Records of the state machine.
    pub data: Bytes,
    /// Present in the last page.
    pub metadata: Option<SnapshotMetadata>,
}

/// Describes a snapshot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotMetadata {
    /// The last entry that the snapshot includes.
    pub position: LogPosition,
    /// The last configuration that it includes.
    pub configuration: Configuration,
}
