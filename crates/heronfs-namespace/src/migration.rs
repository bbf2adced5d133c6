//! Converts what earlier releases have stored. No other module knows their representations.
//!
//! A log command or a record is converted in memory when it is read, and a record is stored in its
//! new form by the next command that changes it. So no pass over the state is needed, and a crash
//! can interrupt none. Only [`derived_records`] of format 2 are added at once, in one transaction.

mod derived_records;
pub(crate) mod log;

use heronfs_proto::index::{Retirement, RetirementCause, UnixTime};
use heronfs_proto::path::VolumePath;
use serde::{Deserialize, Serialize};

use crate::records::NodeStatus;

/// The stored form of [`NodeStatus`].
#[derive(Serialize, Deserialize)]
pub(crate) enum StoredNodeStatus {
    Current,
    Format2Retired { path: VolumePath, time: UnixTime },
    Level1Retired(Retirement),
    Retired { retirement: Retirement, sequence: u64 },
}

impl From<StoredNodeStatus> for NodeStatus {
    fn from(status: StoredNodeStatus) -> Self {
        let (retirement, sequence) = match status {
            StoredNodeStatus::Current => return Self::Current,
            StoredNodeStatus::Format2Retired { path, time } => {
                (Retirement::new(path, time, RetirementCause::Removal), 0)
            }
            StoredNodeStatus::Level1Retired(retirement) => (retirement, 0),
            StoredNodeStatus::Retired { retirement, sequence } => (retirement, sequence),
        };
        Self::Retired { retirement, sequence }
    }
}

impl From<NodeStatus> for StoredNodeStatus {
    fn from(status: NodeStatus) -> Self {
        match status {
            NodeStatus::Current => Self::Current,
            NodeStatus::Retired { retirement, sequence } => Self::Retired { retirement, sequence },
        }
    }
}
