//! A running total of the bytes that discarding retained versions would free. From feature level 2.
//!
//! A cursor passes each version of the retention queue once, after [`MIN_FORCED_RETENTION`]. A blob
//! is discardable while all of its references are from versions that the cursor has passed.

use heronfs_proto::BlobId;
use heronfs_proto::index::{Entry, MIN_FORCED_RETENTION, VersionId};

use crate::error::{Result, StorageError};
use crate::keys::{self, QueueKey};
use crate::records::IndexTime;
use crate::state::{State, Table, WritableState};

/// One command moves the cursor past about this many versions and references to blobs.
const COUNTING_BUDGET: usize = 2048;

impl<T: Table> State<T> {
    pub fn get_discardable_bytes(&self) -> Result<u64> {
        Ok(self.get(&keys::discardable_total())?.unwrap_or(0))
    }

    /// Returns the number of references to `blob_id` from versions that the cursor has passed.
    pub fn get_discardable_references(&self, blob_id: BlobId) -> Result<u64> {
        Ok(self.get(&keys::discardable_references(blob_id))?.unwrap_or(0))
    }

    /// Returns the key of the last item that the cursor has passed, or an empty one.
    pub fn get_discard_cursor(&self) -> Result<Vec<u8>, StorageError> {
        Ok(self.get(&keys::discard_cursor())?.unwrap_or_default())
    }

    /// Returns the item after the cursor if it is old enough at `clock` and the volume has a quota.
    fn find_uncounted_version(
        &self,
        clock: IndexTime,
    ) -> Result<Option<(QueueKey<VersionId>, VersionId)>, StorageError> {
        if self.header.quota_bytes.is_none() {
            return Ok(None);
        }
        let item = self.scan(keys::retention_queue(), &self.get_discard_cursor()?)?.next();
        Ok(item.transpose()?.and_then(|(key, (retired, version))| {
            (retired.add_duration(MIN_FORCED_RETENTION) <= clock).then_some((key, version))
        }))
    }

    pub fn is_quota_maintenance_due(&self, clock: IndexTime) -> Result<bool, StorageError> {
        Ok(self.get(&keys::discard_marker())?.is_some()
            || self.find_uncounted_version(clock)?.is_some())
    }
}

impl WritableState<'_> {
    /// Moves the cursor. It precedes a request, whose refusal then does not undo the work.
    pub fn count_discardable_versions(&mut self) -> Result<()> {
        let mut work_count = 0;
        while work_count < COUNTING_BUDGET
            && let Some((key, version)) = self.find_uncounted_version(self.header.clock)?
        {
            let entry = self.get_retired_entry(version)?.entry;
            self.charge_version(&entry)?;
            self.add_discardable_references(&entry, 1)?;
            self.put(keys::discard_cursor(), &key.bytes)?;
            work_count += 1 + entry.blobs.len();
        }
        Ok(())
    }

    /// Call it before the version `entry`, whose item is `key`, releases its blobs.
    pub fn uncount_version(&mut self, key: &QueueKey<VersionId>, entry: &Entry) -> Result<()> {
        self.charge_version(entry)?;
        if key.bytes <= self.get_discard_cursor()? {
            self.add_discardable_references(entry, -1)?;
        }
        Ok(())
    }

    fn add_discardable_references(&mut self, entry: &Entry, change: i64) -> Result<()> {
        for blob in &entry.blobs {
            let (length, reference_count) = self.get_live_blob(blob.blob_id)?;
            let previous_count = self.get_discardable_references(blob.blob_id)?;
            let count = previous_count.strict_add_signed(change);
            self.put_count(keys::discardable_references(blob.blob_id), count)?;
            self.update_discardable_bytes(length, reference_count, previous_count, count)?;
        }
        Ok(())
    }

    /// Records that the reference count of a blob has changed, and is not 0.
    pub fn record_reference_change(
        &mut self,
        blob_id: BlobId,
        length: u64,
        previous_count: u64,
        count: u64,
    ) -> Result<()> {
        let superseded_count = self.get(&keys::superseded_references(blob_id))?.unwrap_or(0);
        self.update_stored_bytes(length, superseded_count, previous_count, count)?;
        let discardable_count = self.get_discardable_references(blob_id)?;
        self.update_discardable_bytes(length, discardable_count, previous_count, count)
    }

    /// One of a blob's two counts has changed from `previous_count` to `count`.
    fn update_discardable_bytes(
        &mut self,
        length: u64,
        other_count: u64,
        previous_count: u64,
        count: u64,
    ) -> Result<()> {
        let total_bytes = match (previous_count == other_count, count == other_count) {
            (false, true) => self.get_discardable_bytes()? + length,
            (true, false) => self.get_discardable_bytes()? - length,
            _ => return Ok(()),
        };
        self.put_count(keys::discardable_total(), total_bytes)
    }

    /// Discards versions until the committed bytes fit the quota. Maintenance continues with what
    /// exceeds the work budget. Uploads and parts may never be committed, so they get no space.
    pub fn discard_for_commit(&mut self) -> Result<()> {
        let quota_bytes = self.header.quota_bytes.unwrap_or(u64::MAX);
        let target_bytes = quota_bytes.saturating_add(self.get_part_bytes()?);
        while self.header.usage.stored_bytes > target_bytes && self.get_discardable_bytes()? > 0 {
            if self.work_budget == 0 {
                return Ok(self.put(keys::discard_marker(), &())?);
            }
            if !self.expire_oldest_version(MIN_FORCED_RETENTION)? {
                break;
            }
        }
        Ok(self.delete(keys::discard_marker())?)
    }
}
