//! Holds, which keep an open file readable after its own client has removed or replaced it.

use heronfs_proto::PeerId;
use heronfs_proto::index::{Entry, HoldId, UPLOAD_TIMEOUT, VersionId, VersionStatus};
use heronfs_proto::path::VolumePath;

use crate::error::Result;
use crate::keys;
use crate::queries::get_version_status;
use crate::records::HoldRecord;
use crate::state::{State, Table, WritableState};

impl<T: Table> State<T> {
    /// Returns `version` and its status if the key `key_id` may still read it.
    pub fn find_readable_version(
        &self,
        key_id: PeerId,
        version: VersionId,
    ) -> Result<Option<(Entry, VersionStatus)>> {
        if let Some(node) = self.find_version(version)? {
            let status = get_version_status(&node);
            return Ok(Some((node.entry, status)));
        }
        let hold = self.get_first(keys::holds(key_id, version))?;
        Ok(hold.map(|(_, hold)| (hold.entry, VersionStatus::Retained)))
    }
}

impl WritableState<'_> {
    /// Creates the hold `hold_id` of the key `key_id`, or restarts its timeout.
    pub fn hold_version(&mut self, key_id: PeerId, hold_id: HoldId) -> Result<()> {
        let entry = if let Some(hold) = self.get(&keys::hold(key_id, hold_id))? {
            self.delete(keys::hold_item(hold.deadline, key_id, hold_id))?;
            hold.entry
        } else {
            let entry = self.resolve_version(&VolumePath::ROOT, Some(hold_id.version))?.entry;
            self.add_blob_references(&entry)?;
            entry
        };
        let deadline = self.header.clock.add_duration(UPLOAD_TIMEOUT);
        self.put(keys::hold(key_id, hold_id), &HoldRecord { entry, deadline })?;
        Ok(self.put(keys::hold_item(deadline, key_id, hold_id), &(deadline, (key_id, hold_id)))?)
    }

    pub fn release_hold(&mut self, key_id: PeerId, hold_id: HoldId) -> Result<()> {
        let Some(hold) = self.get(&keys::hold(key_id, hold_id))? else { return Ok(()) };
        self.delete(keys::hold(key_id, hold_id))?;
        self.delete(keys::hold_item(hold.deadline, key_id, hold_id))?;
        self.spend_work(1);
        self.release_blob_references(&hold.entry)
    }
}
