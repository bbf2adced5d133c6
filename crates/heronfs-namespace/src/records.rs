//! The values that the state stores.

use std::collections::BTreeMap;
use std::time::Duration;

use heronfs_proto::PeerId;
use heronfs_proto::codec::Since;
use heronfs_proto::index::{
    Attributes, BlobExtent, BlobKey, DEFAULT_RETENTION, Entry, MultipartUpload, Part, Retirement,
    SnapshotId, UnixTime, Usage, VersionId,
};
use serde::{Deserialize, Serialize};

use crate::directory_snapshots::SnapshotCounters;
use crate::epochs::EpochBlobs;
use crate::generations::GenerationStart;
use crate::migration::StoredNodeStatus;
use crate::{Command, Genesis, ReplayRules};

/// One command advances the index clock by at most this much, so that a leader whose wall clock is
/// wrong cannot expire every upload and retained version at once.
pub(crate) const MAX_CLOCK_STEP: Duration = Duration::from_secs(120);

/// Nanoseconds on the group's own monotonic clock, which all timeouts use.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct IndexTime(pub u64);

impl IndexTime {
    pub fn add_duration(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(u64::try_from(duration.as_nanos()).unwrap_or(u64::MAX)))
    }
}

/// The counters and settings, loaded once for each command or query.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Header {
    pub genesis: Genesis,
    /// The time of the last command.
    pub wall_time: UnixTime,
    pub clock: IndexTime,
    /// The sequence number of the last stored outcome.
    pub sequence: u64,
    /// The sequence number of the last discarded outcome.
    pub min_sequence: u64,
    pub outcome_bytes: u64,
    /// The last version or multipart ID.
    pub last_id: u64,
    pub epoch: u64,
    /// By epoch.
    pub epoch_blobs: BTreeMap<u64, EpochBlobs>,
    pub is_reclaim_suspended: bool,
    pub quota_bytes: Option<u64>,
    pub retention: Duration,
    pub usage: Usage,
    /// The highest rules, from level 3, that a command has had. Every later command gets them.
    #[serde(default, with = "Since::<3>")]
    pub min_rules: ReplayRules,
    #[serde(default, with = "Since::<3>")]
    pub generation_start: Option<GenerationStart>,
    #[serde(default, with = "Since::<3>")]
    pub snapshots: SnapshotCounters,
    #[serde(default, with = "Since::<3>")]
    pub protection_count: u64,
    /// An export may list a version up to this one as current, so none of them is superseded.
    #[serde(default, with = "Since::<4>")]
    pub last_exported_id: u64,
}

impl Header {
    pub fn new(genesis: Genesis) -> Self {
        Self {
            genesis,
            wall_time: UnixTime::default(),
            clock: IndexTime::default(),
            sequence: 1,
            min_sequence: 1,
            outcome_bytes: 0,
            last_id: VersionId::ROOT_DIRECTORY.0,
            epoch: 0,
            epoch_blobs: BTreeMap::new(),
            is_reclaim_suspended: false,
            quota_bytes: None,
            retention: DEFAULT_RETENTION,
            usage: Usage::default(),
            min_rules: ReplayRules::default(),
            generation_start: None,
            snapshots: SnapshotCounters::default(),
            protection_count: 0,
            last_exported_id: 0,
        }
    }

    /// Returns the index clock after `command`.
    pub fn project_clock(&self, command: &Command) -> IndexTime {
        let elapsed = command.elapsed.unwrap_or(command.time.measure_since(self.wall_time));
        self.clock.add_duration(elapsed.min(MAX_CLOCK_STEP))
    }

    pub fn allocate_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }
}

/// A current or retired version or directory.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Node {
    pub entry: Entry,
    pub subtree: SubtreeBound,
    pub status: NodeStatus,
    /// The latest snapshot when the entry got its name and its state. Only later ones can show it.
    #[serde(default, with = "Since::<3>")]
    pub stamp: SnapshotId,
}

impl Node {
    pub fn get_retirement(&self) -> Option<&Retirement> {
        match &self.status {
            NodeStatus::Current => None,
            NodeStatus::Retired { retirement, .. } => Some(retirement),
        }
    }
}

impl From<Entry> for Node {
    fn from(entry: Entry) -> Self {
        Self {
            entry,
            subtree: SubtreeBound::default(),
            status: NodeStatus::Current,
            stamp: SnapshotId(0),
        }
    }
}

/// At least the most that any descendant of a directory adds to its path. A removal does not lower
/// it. A rename that it permits need not visit the descendants.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SubtreeBound {
    pub byte_count: usize,
    pub depth: usize,
}

/// Whether a [`Node`] still has a name.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "StoredNodeStatus", into = "StoredNodeStatus")]
pub(crate) enum NodeStatus {
    Current,
    /// The fields are those of [`heronfs_proto::index::RetiredEntry`].
    Retired {
        retirement: Retirement,
        sequence: u64,
    },
}

/// A version that stays readable for one client. It has one reference to each blob of `entry`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct HoldRecord {
    pub entry: Entry,
    pub deadline: IndexTime,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum BlobRecord {
    Pending(PendingBlob),
    Live {
        length: u64,
        reference_count: u64,
        /// The only stored copy of the key, so that it is discarded with the last reference.
        #[serde(default, with = "Since::<3>")]
        key: Option<BlobKey>,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct PendingBlob {
    pub owner: PeerId,
    pub deadline: IndexTime,
    pub hash_count: u32,
    /// It was allocated from level 4, so its writer encrypts it unless that is release 0.2.0.
    #[serde(default, with = "Since::<4>")]
    pub is_encrypted: bool,
    /// What its writer has added to the timeout.
    #[serde(default, with = "Since::<4>")]
    pub extra_timeout_s: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct MultipartRecord {
    pub upload: MultipartUpload,
    pub attributes: Attributes,
    pub deadline: IndexTime,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct PartRecord {
    pub part: Part,
    pub blob: Option<BlobExtent>,
}

/// An item of the queue that orders stored outcomes by age.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct OutcomeAge {
    pub sequence: u64,
    pub key_id: PeerId,
    pub nonce: u128,
    pub stored: IndexTime,
    pub byte_count: u64,
}
