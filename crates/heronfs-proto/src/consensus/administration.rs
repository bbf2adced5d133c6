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

/// A call about a group itself. All are idempotent; all but `GetStatus` are for administrators.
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
}

impl GroupRequest {
    /// Returns the key of the group.
    pub fn ring_key(&self) -> RingKey {
        match self {
            Self::Reserve(volume_id)
            | Self::CheckDeletion(volume_id)
            | Self::Found(GenesisRecord { volume_id, .. })
            | Self::FoundAfter(GenesisRecord { volume_id, .. }, _) => volume_id.ring_key(),
            Self::GetStatus(key) | Self::ForceRecovery(key) | Self::ForceRecoveryAt(key, _) => *key,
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
}
