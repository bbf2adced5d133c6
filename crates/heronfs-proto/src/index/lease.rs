//! Directory leases: the leader recalls one before it proposes another client's change there.
//!
//! A lease on a directory covers its own entry, its names, the entries of its files and links, and
//! those of its subdirectories except their times. All leases of a holder end with its *session*.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Entry, EntryKind, IndexRequest, Mutation, NodeId, Opened, RemoveMode};
use crate::path::VolumePath;
use crate::{Capability, ChunkSize};

/// A holder uses its leases for this long after it sent the request that renewed its session.
pub const LEASE_SESSION_DURATION: Duration = Duration::from_millis(900);
/// The leader honors them for this long after that request arrived. 5% is for the rates of the clocks.
pub const LEASE_SESSION_TIMEOUT: Duration = Duration::from_millis(945);
/// The leader answers a [`LeaseAction::Wait`] without a recall after this long on average.
pub const LEASE_WAIT_DURATION: Duration = Duration::from_millis(250);

/// Identifies a holder among the clients of one key. It is a random number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LeaseHolderId(pub u64);

impl LeaseHolderId {
    /// Returns the low 96 bits of the nonce of the holder's write `write_number`. The leader recalls
    /// nothing from the holder for that write, so the holder must discard what it changes.
    pub fn build_nonce(self, write_number: u32) -> u128 {
        u128::from(write_number) << u64::BITS | u128::from(self.0)
    }

    /// Returns the holder that has sent `request`, or a random ID if it is not from a holder.
    pub fn from_request(request: &IndexRequest) -> Option<Self> {
        let IndexRequest::Mutate { request_id, .. } = request else { return None };
        Some(Self(request_id.nonce as u64))
    }
}

/// A position in the recalls of one session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecallPosition {
    /// The session. It is a random number, and ends with the leader's term.
    pub session_id: u64,
    /// The number of recalls before this position.
    pub recall_count: u64,
}

/// A request of a holder to the leader. Each one also renews the session and acknowledges recalls.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaseRequest {
    /// The holder.
    pub holder_id: LeaseHolderId,
    /// It increases with each request of the holder.
    pub number: u64,
    /// The holder no longer uses what was recalled before this position.
    pub position: Option<RecallPosition>,
    /// What else to do.
    pub action: LeaseAction,
}

/// The purpose of a [`LeaseRequest`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LeaseAction {
    /// Nothing else.
    Renew,
    /// Delays the reply until there is a recall, by about [`LEASE_WAIT_DURATION`].
    Wait,
    /// Leases a directory and reads it. It starts a session if there is none.
    Read(DirectoryRead),
    /// States that the holder uses no lease until a later request has renewed the session.
    Suspend,
}

/// Selects the entries of a [`LeasedPage`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirectoryRead {
    /// The directory.
    pub directory: NodeId,
    /// A name whose entry is returned even if the page ends before it.
    pub name: Option<String>,
    /// A key as in [`super::Query::List`], or empty.
    pub start_after: String,
    /// The largest number of entries after `start_after`. It may be 0.
    pub limit: u32,
}

/// The leases that a holder must stop using.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Recall {
    /// Each of them.
    All,
    /// That of one directory.
    Directory(NodeId),
}

/// The reply to a [`LeaseRequest`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaseReply {
    /// The position after `recalls`, or `None` if the holder has no session.
    pub position: Option<RecallPosition>,
    /// The recalls that the holder has not acknowledged.
    pub recalls: Vec<Recall>,
    /// Whether the session lasts for [`LEASE_SESSION_DURATION`] from the request.
    pub is_renewed: bool,
    /// Present if a lease is granted. It begins after `recalls`.
    pub page: Option<Box<LeasedPage>>,
}

/// The result of a [`DirectoryRead`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeasedPage {
    /// The entry of the directory itself.
    pub directory: Entry,
    /// Its parent and its name, unless it is the root directory.
    pub link: Option<(NodeId, String)>,
    /// The children in the order of their keys, and then [`DirectoryRead::name`] if it exists.
    pub children: Vec<(String, LeasedChild)>,
    /// The `start_after` of the next page, or `None` if this is the last one.
    pub next: Option<String>,
    /// Replaces the capability of each [`LeasedChild::Opened`].
    pub capability: Capability,
}

/// An entry of a leased directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LeasedChild {
    /// Any entry that is not `Opened`.
    Entry(Entry),
    /// A file that [`Entry::is_opened_by_lease`].
    Opened(Opened),
}

impl LeasedChild {
    /// Returns the entry.
    pub fn entry(&self) -> &Entry {
        let (Self::Entry(entry) | Self::Opened(Opened { entry, .. })) = self;
        entry
    }
}

/// Returns whether the lease on a directory covers `name`. That of its snapshots has no record.
pub fn is_leasable_name(name: &str) -> bool {
    name != super::SNAPSHOT_DIRECTORY_NAME
}

impl Entry {
    /// Returns whether a [`LeasedPage`] opens this entry. A spliced file needs a capability of its own.
    pub fn is_opened_by_lease(&self, chunk_size: ChunkSize) -> bool {
        self.kind == EntryKind::File && self.size <= chunk_size.bytes()
    }

    /// Returns whether the lease on the parent of this directory counts it as equal to `other`.
    pub fn equals_except_times(&self, other: &Self) -> bool {
        let (modified, history) = (other.modified, other.history.clone());
        self.is_implicit() == other.is_implicit()
            && *other == Self { modified, history, ..self.clone() }
    }
}

impl Mutation {
    /// Returns the paths at or above which this mutation can change what a lease covers, or `None` if
    /// it can do so anywhere. Above a path, it changes only the entries that the path names, and the
    /// times of their directories. A variant that is not listed here recalls every lease.
    pub fn list_changed_paths(&self) -> Option<Vec<&VolumePath>> {
        match self {
            Self::Commit { destination, .. }
            | Self::Splice { destination, .. }
            | Self::CreateDirectory { destination, .. }
            | Self::CreateSymlink { destination, .. }
            | Self::SetMarker { destination, .. }
            | Self::Copy { destination, .. }
            | Self::CompleteMultipart { destination, .. } => Some(vec![&destination.path]),
            Self::Rename { source, destination, .. } => Some(vec![source, &destination.path]),
            Self::SetAttributes { path, .. } => Some(vec![path]),
            Self::Remove { path, mode, .. } => match mode {
                RemoveMode::File | RemoveMode::EmptyDirectory | RemoveMode::Single => {
                    Some(vec![path])
                }
                // These also remove implicit parents, which an anchored path does not name.
                RemoveMode::Object { .. } | RemoveMode::Marker => {
                    (path.anchor() == NodeId::ROOT).then(|| vec![path])
                }
                RemoveMode::Recursive | RemoveMode::EmptyTree => None,
            },
            Self::CreateMultipart { .. }
            | Self::CommitPart { .. }
            | Self::AbortMultipart { .. }
            | Self::ReleaseSpace { .. }
            | Self::CreateSnapshot { .. }
            | Self::DeleteSnapshot { .. }
            | Self::SetProtection { .. }
            | Self::Purge { .. }
            | Self::ReserveName { .. }
            | Self::ReleaseName { .. }
            | Self::ReserveAllNames { .. }
            | Self::ReleaseAllNames { .. }
            | Self::OpenLockSession
            | Self::SetLock { .. }
            | Self::RequireLock(_)
            | Self::RestoreLock { .. } => Some(Vec::new()),
            _ => None,
        }
    }
}
