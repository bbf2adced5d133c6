//! The forced recoveries that a state has had.

use std::collections::BTreeSet;

use heronfs_proto::{Epochs, VolumeId};

use crate::state::{State, Table};

impl<T: Table> State<T> {
    /// A recovery at level 1 did not record its predecessor, so its epoch counts as 0.
    pub fn list_epochs(&self) -> Epochs {
        let header = &self.header;
        let is_level_2 = header.blob_counts.get(&0) == Some(&u64::MAX);
        let current = if is_level_2 { header.epoch } else { 0 };
        let mut superseded = BTreeSet::from_iter(header.blob_counts.keys().copied());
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
