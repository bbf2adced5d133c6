//! Calls that found, inspect and recover an index group.
//!
//! A group is founded in three steps:
//!
//! 1. Send [`GroupRequest::Reserve`] with a new random ID to the peers nearest to the key.
//! 2. Make a [`GenesisRecord`] durable that names up to [`TARGET_VOTER_COUNT`] peers that answered.
//! 3. Send [`GroupRequest::Found`] to all of those peers, until one answers `Founded`.
//!
//! A retry after step 2 must repeat step 3 only. A peer whose disk was wiped has no reservation and
//! refuses it, so a group is never founded twice.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Configuration, LogPosition, MemberId};
use crate::index::{DeletedVolume, UnixTime};
use crate::path::Name;
use crate::{Contact, PeerId, RingKey, VolumeId};

/// The number of voters that a group grows to.
pub const TARGET_VOTER_COUNT: usize = 9;
/// The number of distinct peers that store an entry before it is acknowledged.
pub const MIN_VOTER_COUNT: usize = 3;

/// The identity and the founding voters of a group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GenesisRecord {
    /// The UUID. For the root group it is `VolumeId::new("", nonce)`.
    pub volume_id: VolumeId,
    /// The name of the volume, or `None` for the root group.
    pub name: Option<Name>,
    /// [`MIN_VOTER_COUNT`] to [`TARGET_VOTER_COUNT`] distinct peers that have reserved `volume_id`.
    pub voters: Vec<Contact>,
}

/// Describes an exported state of a group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExportSummary {
    /// The UUID.
    pub group_id: VolumeId,
    /// The name of the volume, or `None` for the root group.
    pub name: Option<Name>,
    /// The last entry that the state includes.
    pub position: LogPosition,
    /// The [`crate::index::IndexResponse::sequence`] of the state.
    pub sequence: u64,
    /// The time of its last command.
    pub time: UnixTime,
    /// The number of its records.
    pub record_count: u64,
    /// The cluster, which the client adds to its file. An export of release 0.3.0 names none.
    #[serde(default)]
    pub cluster_id: Option<String>,
}

impl ExportSummary {
    /// Returns the cause if no group can have this state.
    pub fn validate(&self) -> Result<(), String> {
        let key = RingKey::from_volume_name(self.name.as_ref().map_or("", Name::as_str));
        // The upper bounds leave room for later terms and entries.
        let LogPosition { term, index } = self.position;
        if key != self.group_id.ring_key() {
            Err("its ID does not match its name".to_owned())
        } else if !(1..3 << 62).contains(&term) || !(1..1 << 62).contains(&index) {
            Err(format!("its term {term} or its log index {index} is out of range"))
        } else {
            Ok(())
        }
    }
}

/// The records of an export from one [`GroupResponse::Records`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImportPage {
    /// The whole state.
    pub summary: ExportSummary,
    /// A random number that is the same for all pages.
    pub transfer_id: u64,
    /// The records.
    pub data: RecordPage,
    /// Whether it starts the import.
    pub is_first: bool,
    /// Whether it completes the import.
    pub is_last: bool,
}

/// Encoded records of an index. They include blob keys, so `Debug` omits them.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordPage(pub Bytes);

impl std::fmt::Debug for RecordPage {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "RecordPage({} bytes)", self.0.len())
    }
}

/// A call about a group itself. All but those with a `transfer_id` are idempotent; all but `GetStatus` are for administrators.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum GroupRequest {
    /// Makes the peer a possible founder. The reply is `Reserved`, `AlreadyExists` or
    /// `AlreadyReserved`.
    Reserve(VolumeId),
    /// Founds the group. The reply is `Founded` once the group answers reads.
    Found(GenesisRecord),
    /// The reply is `Status`.
    GetStatus(RingKey),
    /// Restarts a group from the best log that is reachable, if it has lost its quorum or has three
    /// voters and cannot replace a failed one. The reply is `Recovered`, `NotRequired` or `Redirect`,
    /// or `Response::Failed` while the peers of a conflicting log answer.
    ForceRecovery(RingKey),
    /// Makes the peer ask the root group whether this volume is deleted, and then free its group.
    /// The reply is `AlreadyExists` until it has done so, and then `NotMember`.
    CheckDeletion(VolumeId),
    /// Like `Found`, but the first state continues the numbers of the deleted volume that had the
    /// name.
    FoundAfter(GenesisRecord, DeletedVolume),
    /// Like `ForceRecovery`, but the administrator's time selects the generation, not the peer's.
    ForceRecoveryAt(RingKey, UnixTime),
    /// Reads a page of the member's state. The reply is `Records`.
    ExportRecords {
        /// The group.
        key: RingKey,
        /// A random number that is the same for all pages, which are then of one state.
        transfer_id: u64,
        /// The `next` of the previous page, or empty for the first.
        cursor: Bytes,
        /// Selects one of the peer's [`crate::admin::PeerStatus::superseded_logs`] instead.
        #[serde(default)]
        superseded_position: Option<LogPosition>,
    },
    /// Stores a page on a peer that has no log of the group, and otherwise gets `AlreadyExists`. The
    /// reply is `Imported`. After the last page, only `ForceRecovery` starts the group.
    ImportRecords(ImportPage),
    /// Deletes the group's [`crate::admin::PeerStatus::superseded_logs`]. The reply is `Discarded`.
    DiscardSuperseded(RingKey),
}

impl GroupRequest {
    /// Returns the key of the group.
    pub fn ring_key(&self) -> RingKey {
        match self {
            Self::Reserve(volume_id)
            | Self::CheckDeletion(volume_id)
            | Self::Found(GenesisRecord { volume_id, .. })
            | Self::FoundAfter(GenesisRecord { volume_id, .. }, _) => volume_id.ring_key(),
            Self::ImportRecords(page) => page.summary.group_id.ring_key(),
            Self::ExportRecords { key, .. }
            | Self::GetStatus(key)
            | Self::DiscardSuperseded(key)
            | Self::ForceRecovery(key)
            | Self::ForceRecoveryAt(key, _) => *key,
        }
    }
}

/// The reply to a [`GroupRequest`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum GroupResponse {
    /// The reservation is fsynced.
    Reserved,
    /// The group answers reads.
    Founded,
    /// The peer is or was a member of a group with this key, which has the given UUID.
    AlreadyExists(VolumeId),
    /// One member's view of the group.
    Status(GroupReport),
    /// The group continues in a new epoch.
    Recovered {
        /// The former voters that were reachable.
        survivors: Vec<Contact>,
        /// The former voters that were not. Writes that only they stored are lost.
        missing: Vec<Contact>,
    },
    /// The group has a quorum, or has regained one by an ordinary recovery.
    NotRequired,
    /// This peer has a better log, or is the leader. Repeat the request there.
    Redirect(Contact),
    /// The peer stores no state of the group, or for `Found`, no reservation.
    NotMember,
    /// The request may succeed later. The text names the cause.
    Unavailable(String),
    /// The caller's role or the request is invalid. The text names the cause.
    Denied(String),
    /// Another caller has just reserved the root group. Repeat the request later.
    AlreadyReserved,
    /// A page of an export.
    Records {
        /// The whole state.
        summary: ExportSummary,
        /// The records.
        data: RecordPage,
        /// The cursor of the next page, or `None` if this is the last one.
        next: Option<Bytes>,
    },
    /// The page is stored.
    Imported,
    /// The peer has no superseded state of the group any more.
    Discarded,
}

/// One member's view of its group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupReport {
    /// The incarnation that reports.
    pub member_id: MemberId,
    /// The configuration in effect.
    pub configuration: Configuration,
    /// The leader, if the member has one.
    pub leader: Option<PeerId>,
    /// The last entry of its log.
    pub last_position: LogPosition,
    /// The index of the last entry that it has applied.
    pub applied_index: u64,
    /// The value of [`super::ConsensusMessage::epochs`].
    #[serde(default)]
    pub epochs: Vec<u64>,
    /// The value of [`super::ConsensusMessage::ancestry`].
    #[serde(default)]
    pub ancestry: Vec<LogPosition>,
    /// Whether the forced recovery of a volume awaits its confirmation.
    #[serde(default)]
    pub awaits_confirmation: bool,
}
