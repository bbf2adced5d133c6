//! The record of one run. Times are durations since a common origin.

#![allow(missing_docs, reason = "most fields and variants are named after file operations")]

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::CopyHistogram;

/// A client may serve cached bytes for this long after they were replaced.
pub const MAX_STALENESS: Duration = Duration::from_secs(10);

/// Identifies the content of one write within its directory.
pub type ContentId = u64;
/// The content under each name of a directory, by the index of the name.
pub type Files = BTreeMap<usize, ContentId>;

/// Everything that the clients sent and received, and the faults that were injected meanwhile.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct History {
    pub operations: Vec<Operation>,
    pub faults: Vec<Fault>,
    /// The largest difference between two clients' clocks, or `None` if all times are from one
    /// monotonic clock. Only then is linearizability checked.
    pub clock_skew: Option<Duration>,
    /// An operation that takes longer than this hangs.
    pub max_operation_duration: Option<Duration>,
    /// The number of chunks with each copy count, at the end of the run.
    pub copy_histogram: CopyHistogram,
    /// Violations that were seen on the disks and in the processes, and not by a client.
    pub cluster_violations: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Operation {
    pub client_index: usize,
    pub interface: Interface,
    pub directory_index: u64,
    pub start: Duration,
    pub end: Duration,
    /// Whether it may fail without a recorded fault, as with a short timeout.
    pub may_fail: bool,
    /// It may show the state of up to this long before `start`.
    pub max_staleness: Duration,
    pub request: Request,
    pub response: Response,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Interface {
    Library,
    Cli,
    Mount,
    S3,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition {
    Always,
    Absent,
    /// The version that has this content is current.
    Content(ContentId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    CreateDirectory,
    Put {
        name_index: usize,
        content_id: ContentId,
        condition: Condition,
    },
    Delete {
        name_index: usize,
    },
    Rename {
        source_index: usize,
        destination_index: usize,
    },
    List,
    Stat {
        name_index: usize,
    },
    /// Reads up to `length` bytes; `u64::MAX` reads to the end.
    Read {
        name_index: usize,
        offset: u64,
        length: u64,
    },
    /// Reads from a descriptor that an earlier `Stat` opened and found to have `content_id`.
    ReadHandle {
        content_id: ContentId,
        offset: u64,
        length: u64,
    },
    /// Acts on one of the directory's snapshots.
    Snapshot {
        snapshot_index: usize,
        action: SnapshotAction,
    },
    /// Protects the directory without a delay, or lifts that.
    SetProtection {
        is_protected: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SnapshotAction {
    Create,
    Delete,
    List,
    /// Reads a whole file.
    Read {
        name_index: usize,
    },
}

impl Request {
    pub fn is_mutation(&self) -> bool {
        matches!(
            self,
            Self::Put { .. }
                | Self::Delete { .. }
                | Self::Rename { .. }
                | Self::SetProtection { .. }
                | Self::Snapshot { action: SnapshotAction::Create | SnapshotAction::Delete, .. }
        )
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Response {
    Acknowledged,
    /// An S3 delete, which does not say whether the object existed.
    DeletedOrAbsent,
    NotFound,
    ConditionFailed,
    /// A protection has refused the change.
    Denied,
    /// The file has one of these contents. Only a range of a few bytes matches several.
    Found(Vec<ContentId>),
    Listing(Files),
    /// A listing without sizes: the indexes of the names that exist.
    Names(BTreeSet<usize>),
    /// `ESTALE`: the version that was opened is no longer current.
    Stale,
    /// The operation failed, and is promised to have no effect.
    Unavailable(String),
    /// A mutation may or may not take effect.
    Unknown(String),
    /// Wrong bytes, or a result that the interface does not define.
    Invalid(String),
}

impl Response {
    pub fn is_failure(&self) -> bool {
        matches!(self, Self::Unavailable(_) | Self::Unknown(_))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fault {
    pub kind: FaultKind,
    /// Indexes of peers, or for [`FaultKind::PauseClient`] of clients.
    pub target_indexes: Vec<usize>,
    pub start: Duration,
    /// When every target was running and connected again.
    pub end: Duration,
    /// The time from `end` until the disks had at least 3 copies of every chunk.
    pub repair_duration: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FaultKind {
    Kill,
    Terminate,
    Pause,
    Wipe,
    Rollback,
    Corrupt,
    Partition,
    PauseClient,
}

/// Returns the name of the variant of `value`.
pub(crate) fn get_variant_name(value: impl std::fmt::Debug) -> String {
    format!("{value:?}").chars().take_while(char::is_ascii_alphanumeric).collect()
}
