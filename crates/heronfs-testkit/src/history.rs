//! The record of one run. Times are durations since its start, on one monotonic clock.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Each directory has this many file names, so that clients collide often.
pub(crate) const NAME_COUNT: usize = 3;

/// Identifies the content of one write within its directory. It is also the content's length in
/// bytes, so a listing identifies every file without a read.
pub(crate) type ContentId = u64;
/// The content under each name of a directory.
pub(crate) type Files = [Option<ContentId>; NAME_COUNT];

/// Everything that the clients sent and received, and the faults that were injected meanwhile.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct History {
    pub(crate) operations: Vec<Operation>,
    pub(crate) faults: Vec<Fault>,
    /// The number of chunks with each copy count, at the end of the run.
    pub(crate) copy_histogram: BTreeMap<usize, usize>,
    /// Violations that were seen on the disks and in the processes, and not by a client.
    pub(crate) cluster_violations: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Operation {
    pub client_index: usize,
    pub interface: Interface,
    pub directory_index: u64,
    pub start: Duration,
    pub end: Duration,
    /// The operation had a timeout so short that it may fail without a fault.
    pub has_short_timeout: bool,
    pub request: Request,
    pub response: Response,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Interface {
    Cli,
    Mount,
    S3,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Condition {
    Always,
    Absent,
    /// The version that has this content is current.
    Content(ContentId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Request {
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
}

impl Request {
    pub fn is_mutation(&self) -> bool {
        matches!(self, Self::Put { .. } | Self::Delete { .. } | Self::Rename { .. })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Response {
    Acknowledged,
    /// An S3 delete, which does not say whether the object existed.
    DeletedOrAbsent,
    NotFound,
    ConditionFailed,
    /// The file has one of these contents. Only a range of a few bytes matches several.
    Found(Vec<ContentId>),
    Listing(Files),
    /// A listing without sizes: whether each name exists.
    Names([bool; NAME_COUNT]),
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
pub(crate) struct Fault {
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
pub(crate) enum FaultKind {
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
