//! Implicit commits, which use no retention. From feature level 3.
//!
//! A mount commits an open file at moments that no program chose, as at each unlock. When the same
//! open file replaces such a version, that is superseded: it has no history record, and the blobs
//! that only superseded versions use are not in the volume's stored bytes. It stays readable by its
//! number for the forced retention, so running reads finish as they would under a full quota.
//! Those blobs have a limit of their own, the size of the quota, above which the oldest versions go.
//! From level 4, a version that an export lists as current is retained like any other, but it is
//! charged only from the time at which the quota may discard it.

use std::time::Duration;

use heronfs_proto::index::{Entry, OpenFileCommit, Retirement, RetirementCause, VersionId};

use crate::error::{Result, StorageError};
use crate::keys;
use crate::records::{IndexTime, Node};
use crate::retention::MAX_FORCED_EXPIRIES;
use crate::state::{State, Table, WritableState};
use crate::tree::Location;

impl<T: Table> State<T> {
    /// Returns when the oldest superseded version expires.
    pub fn get_superseded_deadline(&self) -> Result<Option<IndexTime>, StorageError> {
        let item = self.get_first(keys::superseded_queue())?;
        Ok(item.map(|(_, (superseded, _))| superseded.add_duration(self.get_forced_retention())))
    }

    /// Returns whether `commit` supersedes the version `replaced`, unless an export lists that.
    pub fn is_superseded_by(&self, replaced: &Entry, commit: Option<OpenFileCommit>) -> bool {
        let writer = commit.map(|commit| commit.open_file_id.get_digest());
        writer.is_some() && replaced.implicit_writer == writer
    }
}

impl WritableState<'_> {
    /// Retains the versions that were superseded after the state `sequence`, and exempts the current ones.
    pub fn retain_exported(&mut self, sequence: u64) -> Result<()> {
        self.header.last_exported_id = self.header.last_id;
        let (mut items, mut earlier_time) = (Vec::new(), None);
        for item in self.scan_backwards(keys::superseded_queue())? {
            let (key, (time, version)) = item?;
            // The commands of one instant are in the order of their versions.
            if earlier_time.is_some_and(|earlier_time| time < earlier_time) {
                break;
            }
            match self.get_retired_entry(version)?.sequence >= sequence {
                true => items.push((key, version)),
                false => earlier_time = Some(time),
            }
        }
        for (key, version) in items.into_iter().rev() {
            let node = self.get_required(&keys::node(version))?;
            let retirement = self.get_retired_entry(version)?.retirement;
            self.add_superseded_references(&node.entry, -1)?;
            self.delete(key)?;
            self.retire_exported_version(node, retirement)?;
        }
        Ok(())
    }

    /// Retains `node`, which would be superseded if no export listed it.
    pub fn retire_exported_version(&mut self, node: Node, retirement: Retirement) -> Result<()> {
        if self.header.quota_bytes.is_some() && !self.header.retention.is_zero() {
            self.add_superseded_references(&node.entry, 1)?;
            self.put(keys::uncharged_version(node.entry.version), &())?;
        }
        self.retire_version(node, retirement)
    }

    /// Charges the retained version `entry` to the quota, if [`Self::retire_exported_version`] has not.
    pub fn charge_version(&mut self, entry: &Entry) -> Result<()> {
        if entry.implicit_writer.is_none()
            || self.get(&keys::uncharged_version(entry.version))?.is_none()
        {
            return Ok(());
        }
        self.delete(keys::uncharged_version(entry.version))?;
        // The volume may now exceed its quota without a commit.
        self.put(keys::discard_marker(), &())?;
        self.add_superseded_references(entry, -1)
    }

    /// Removes the file `node` from `location` without retaining it.
    pub fn supersede_version(&mut self, location: &Location, node: Node) -> Result<()> {
        self.detach_entry(location, &node)?;
        let (version, clock) = (node.entry.version, self.header.clock);
        if self.header.retention.is_zero() {
            return self.destroy_version(&node.entry);
        }
        self.add_superseded_references(&node.entry, 1)?;
        self.put_retired_version(
            node,
            self.build_retirement(location, RetirementCause::Replacement),
        )?;
        self.put(keys::superseded_item(clock, version), &(clock, version))?;
        let limit_bytes = self.header.quota_bytes.unwrap_or(u64::MAX);
        for _ in 0..MAX_FORCED_EXPIRIES {
            if self.get(&keys::superseded_total())? <= Some(limit_bytes)
                || !self.expire_superseded_version(Duration::ZERO)?
            {
                break;
            }
        }
        Ok(())
    }

    /// Destroys the oldest superseded version if it has `min_age`, and returns whether it did.
    pub fn expire_superseded_version(&mut self, min_age: Duration) -> Result<bool> {
        let item = self.get_first(keys::superseded_queue())?;
        let Some((key, (_, version))) = item
            .filter(|(_, (superseded, _))| superseded.add_duration(min_age) <= self.header.clock)
        else {
            return Ok(false);
        };
        self.destroy_superseded_version(key, &self.get_retired_entry(version)?.entry)?;
        Ok(true)
    }

    /// Destroys the version `entry`, whose item in the queue has `key`.
    pub fn destroy_superseded_version(
        &mut self,
        key: keys::QueueKey<VersionId>,
        entry: &Entry,
    ) -> Result<()> {
        self.add_superseded_references(entry, -1)?;
        self.delete(key)?;
        self.destroy_version(entry)?;
        self.spend_work(1);
        Ok(())
    }

    fn add_superseded_references(&mut self, entry: &Entry, change: i64) -> Result<()> {
        for blob in &entry.blobs {
            let (length, reference_count) = self.get_live_blob(blob.blob_id)?;
            let previous_count = self.get(&keys::superseded_references(blob.blob_id))?.unwrap_or(0);
            let count = previous_count.strict_add_signed(change);
            self.put_count(keys::superseded_references(blob.blob_id), count)?;
            self.update_stored_bytes(length, reference_count, previous_count, count)?;
        }
        Ok(())
    }

    /// A blob of `length` is charged unless its references and those from superseded versions are
    /// equally many. One of the two counts has changed from `previous_count` to `count`.
    pub fn update_stored_bytes(
        &mut self,
        length: u64,
        other_count: u64,
        previous_count: u64,
        count: u64,
    ) -> Result<()> {
        let change = match (previous_count == other_count, count == other_count) {
            (false, true) => -length.cast_signed(),
            (true, false) => length.cast_signed(),
            _ => return Ok(()),
        };
        self.header.usage.stored_bytes = self.header.usage.stored_bytes.strict_add_signed(change);
        // Otherwise the blob gains its first reference, or loses its last.
        if other_count > 0 {
            let total_bytes = self.get(&keys::superseded_total())?.unwrap_or(0);
            self.put_count(keys::superseded_total(), total_bytes.strict_add_signed(-change))?;
        }
        Ok(())
    }
}
