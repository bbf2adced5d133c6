//! The quota, and the reservations that charge uploads to it before their commit.

use heronfs_proto::index::{BlobExtent, IndexError, Outcome, Reply, UNRESERVED_UPLOAD_BYTES};
use heronfs_proto::{BlobId, Capability};

use crate::ReplayRules;
use crate::error::Result;
use crate::keys::{self, Key};
use crate::state::{State, Table, WritableState};

impl<T: Table> State<T> {
    pub fn get_reserved_bytes(&self) -> Result<u64> {
        Ok(self.get(&keys::quota_reservation_total())?.unwrap_or(0))
    }

    fn get_quota_reservation(&self, blob_id: BlobId) -> Result<u64> {
        Ok(self.get(&keys::quota_reservation(blob_id))?.unwrap_or(0))
    }

    pub fn get_part_bytes(&self) -> Result<u64> {
        Ok(self.get(&keys::part_total())?.unwrap_or(0))
    }

    fn build_quota_error(
        &self,
        quota_bytes: u64,
        added_bytes: u64,
        pending_bytes: u64,
    ) -> Result<IndexError> {
        let stored_bytes =
            self.header.usage.stored_bytes - added_bytes + self.get_reserved_bytes()?;
        let required_bytes = added_bytes + pending_bytes;
        Ok(IndexError::QuotaExceeded { quota_bytes, stored_bytes, required_bytes })
    }

    /// Under a quota, the reply permits no more than the smallest reservation of `blob_ids`.
    pub fn build_uploads_reply(&self, blob_ids: Vec<BlobId>) -> Result<Reply> {
        let capability = Capability::default();
        let Some(quota_bytes) = self.header.quota_bytes else {
            return Ok(Reply::Uploads { blob_ids, capability });
        };
        let mut limit_bytes = u64::MAX;
        for &blob_id in &blob_ids {
            limit_bytes = limit_bytes.min(self.get_quota_reservation(blob_id)?);
        }
        if self.permits_unreserved_uploads(quota_bytes)? {
            limit_bytes = limit_bytes.max(UNRESERVED_UPLOAD_BYTES);
        }
        Ok(Reply::LimitedUploads { blob_ids, capability, limit_bytes })
    }

    /// Returns whether a pending upload may store [`UNRESERVED_UPLOAD_BYTES`] without a reservation.
    fn permits_unreserved_uploads(&self, quota_bytes: u64) -> Result<bool> {
        // Without retention, a commit can free more than a reservation would ask for. At feature
        // level 1, a reservation would discard versions.
        if self.header.retention.is_zero() || self.rules < ReplayRules::LEVEL_2 {
            return Ok(true);
        }
        let usage = &self.header.usage;
        let charged_bytes = usage.stored_bytes
            + self.get_reserved_bytes()?
            + usage.pending_upload_count * UNRESERVED_UPLOAD_BYTES;
        Ok(charged_bytes <= quota_bytes.saturating_add(self.get_discardable_bytes()?))
    }
}

impl WritableState<'_> {
    /// Admits a write to the quota, or refuses it. `added_bytes` of the write are already counted
    /// in the usage, and `pending_bytes` are not. From feature level 2 it discards nothing.
    pub fn enforce_quota(&mut self, added_bytes: u64, pending_bytes: u64) -> Result<()> {
        let Some(quota_bytes) = self.header.quota_bytes else { return Ok(()) };
        let refusal = self.build_quota_error(quota_bytes, added_bytes, pending_bytes)?;
        let charged_bytes = pending_bytes.saturating_add(self.get_reserved_bytes()?);
        let Some(target_bytes) = quota_bytes.checked_sub(charged_bytes) else {
            return Err(refusal.into());
        };
        let excess_bytes = self.header.usage.stored_bytes.saturating_sub(target_bytes);
        let is_admitted = excess_bytes == 0
            || if self.rules >= ReplayRules::LEVEL_2 {
                excess_bytes <= self.get_discardable_bytes()?
            } else {
                self.release_space(target_bytes)?;
                self.header.usage.stored_bytes <= target_bytes
            };
        if is_admitted { Ok(()) } else { Err(refusal.into()) }
    }

    /// Runs `mutate`, and applies the quota to the bytes that it has stored or committed.
    pub fn mutate_within_quota(
        &mut self,
        mutate: impl FnOnce(&mut Self) -> Result<Outcome>,
    ) -> Result<Outcome> {
        if self.header.quota_bytes.is_none() {
            return mutate(self);
        }
        let previous_bytes = self.header.usage.stored_bytes;
        let previous_committed_bytes = previous_bytes - self.get_part_bytes()?;
        let outcome = mutate(self)?;
        let (stored_bytes, part_bytes) = (self.header.usage.stored_bytes, self.get_part_bytes()?);
        let added_bytes = stored_bytes.saturating_sub(previous_bytes);
        let is_commit = self.rules >= ReplayRules::LEVEL_2
            && stored_bytes - part_bytes > previous_committed_bytes;
        if added_bytes > 0 || is_commit {
            self.enforce_quota(added_bytes, 0)?;
        }
        if is_commit {
            self.discard_for_commit()?;
        }
        Ok(outcome)
    }

    /// Records that the live blob `blob` is a part, for which no version is discarded yet.
    pub fn add_part_bytes(&mut self, blob: &BlobExtent) -> Result<()> {
        self.put(keys::part_blob(blob.blob_id), &blob.length)?;
        self.put_count(keys::part_total(), self.get_part_bytes()? + blob.length)
    }

    /// Reverts [`Self::add_part_bytes`], if that was called for `blob_id`.
    pub fn remove_part_bytes(&mut self, blob_id: BlobId) -> Result<()> {
        let Some(length) = self.get(&keys::part_blob(blob_id))? else { return Ok(()) };
        self.delete(keys::part_blob(blob_id))?;
        self.put_count(keys::part_total(), self.get_part_bytes()? - length)
    }

    /// Raises the reservation of a pending blob to `length`, if the volume has a quota.
    pub fn reserve_space(&mut self, blob_id: BlobId, length: u64) -> Result<()> {
        let added_bytes = length.saturating_sub(self.get_quota_reservation(blob_id)?);
        if added_bytes > 0 && self.header.quota_bytes.is_some() {
            self.enforce_quota(0, added_bytes)?;
            self.put_count(keys::quota_reservation(blob_id), length)?;
            let total_bytes = self.get_reserved_bytes()? + added_bytes;
            self.put_count(keys::quota_reservation_total(), total_bytes)?;
        }
        Ok(())
    }

    /// Reduces the reservation of a blob by up to `byte_count`. What a commit leaves of it stays
    /// charged until the blob is dead, because holders can have accepted that many bytes.
    pub fn release_quota_reservation(&mut self, blob_id: BlobId, byte_count: u64) -> Result<()> {
        let reserved_bytes = self.get_quota_reservation(blob_id)?;
        let released_bytes = reserved_bytes.min(byte_count);
        if released_bytes > 0 {
            self.put_count(keys::quota_reservation(blob_id), reserved_bytes - released_bytes)?;
            let total_bytes = self.get_reserved_bytes()? - released_bytes;
            self.put_count(keys::quota_reservation_total(), total_bytes)?;
        }
        Ok(())
    }

    pub fn put_count(&mut self, key: Key<u64>, count: u64) -> Result<()> {
        Ok(if count == 0 { self.delete(key) } else { self.put(key, &count) }?)
    }
}
