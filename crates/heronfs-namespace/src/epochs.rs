//! The forced recoveries that a state has had.

use std::collections::BTreeSet;

use heronfs_proto::{Epochs, VolumeId};
use redb::ReadTransaction;
use serde::{Deserialize, Serialize};

use crate::Namespace;
use crate::error::StorageError;
use crate::state::{State, Table};

/// Which blobs of one epoch a state accounts for. It is stored as the value of [`u64::from`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "u64", into = "u64")]
pub(crate) enum EpochBlobs {
    /// The state has allocated this many.
    Allocated(u64),
    /// All: no log of the epoch replaces this state by itself, so the blobs that it lacks can die.
    Superseded,
}

/// The first sequence number that is not accounted for.
impl From<EpochBlobs> for u64 {
    fn from(blobs: EpochBlobs) -> Self {
        if let EpochBlobs::Allocated(count) = blobs { count } else { Self::MAX }
    }
}

impl From<u64> for EpochBlobs {
    fn from(count: u64) -> Self {
        if count == u64::MAX { Self::Superseded } else { Self::Allocated(count) }
    }
}

impl Namespace {
    /// Returns whether a forced recovery has not been confirmed.
    pub fn is_reclaim_suspended(
        &self,
        transaction: &ReadTransaction,
    ) -> Result<bool, StorageError> {
        Ok(self.load_state(transaction)?.header.is_reclaim_suspended)
    }
}

impl<T: Table> State<T> {
    /// A recovery at level 1 did not record its predecessor, so its epoch counts as 0.
    pub fn list_epochs(&self) -> Epochs {
        let header = &self.header;
        let is_first_epoch_superseded = header.epoch_blobs.get(&0) == Some(&EpochBlobs::Superseded);
        let current = if is_first_epoch_superseded { header.epoch } else { 0 };
        let mut superseded = BTreeSet::from_iter(header.epoch_blobs.keys().copied());
        superseded.insert(header.epoch);
        superseded.remove(&current);
        let volume_id =
            self.get_volume().map_or_else(|_| VolumeId::root_group(), |it| it.volume_id);
        Epochs { volume_id, current, superseded: superseded.into_iter().collect() }
    }

    /// Returns the epochs, if a forced recovery has recorded any.
    pub fn get_epochs(&self) -> Option<Epochs> {
        Some(self.list_epochs()).filter(|epochs| epochs.current != 0)
    }
}
