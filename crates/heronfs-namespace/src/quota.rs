//! The quota, and the reservations that charge uploads to it before their commit.

use heronfs_proto::index::{IndexError, Reply, UNRESERVED_UPLOAD_BYTES};
use heronfs_proto::{BlobId, Capability};

use crate::error::Result;
use crate::keys::{self, Key};
use crate::state::{State, Table, WritableState};

impl<T: Table> State<T> {
    pub fn get_reserved_bytes(&self) -> Result<u64> {
        Ok(self.get(&keys::reservation_total())?.unwrap_or(0))
    }

    fn get_reservation(&self, blob_id: BlobId) -> Result<u64> {
        Ok(self.get(&keys::reservation(blob_id))?.unwrap_or(0))
    }

    /// Under a quota, the reply permits no more than the smallest reservation of `blob_ids`.
    pub fn build_uploads_reply(&self, blob_ids: Vec<BlobId>) -> Result<Reply> {
        let capability = Capability::default();
        if self.header.quota_bytes.is_none() {
            return Ok(Reply::Uploads { blob_ids, capability });
        }
        let mut limit_bytes = u64::MAX;
        for &blob_id in &blob_ids {
            limit_bytes = limit_bytes.min(self.get_reservation(blob_id)?);
        }
        let limit_bytes = limit_bytes.max(UNRESERVED_UPLOAD_BYTES);
        Ok(Reply::LimitedUploads { blob_ids, capability, limit_bytes })
    }
}

impl WritableState<'_> {
    /// Makes space for a write, or refuses it. `added_bytes` of the write are already counted in
    /// the usage, and `pending_bytes` are not.
    pub fn enforce_quota(&mut self, added_bytes: u64, pending_bytes: u64) -> Result<()> {
        let Some(quota_bytes) = self.header.quota_bytes else { return Ok(()) };
        let reserved_bytes = self.get_reserved_bytes()?;
        let stored_bytes = self.header.usage.stored_bytes - added_bytes + reserved_bytes;
        if let Some(target_bytes) =
            quota_bytes.checked_sub(pending_bytes.saturating_add(reserved_bytes))
        {
            self.release_space(target_bytes)?;
            if self.header.usage.stored_bytes <= target_bytes {
                return Ok(());
            }
        }
        let required_bytes = added_bytes + pending_bytes;
        Err(IndexError::QuotaExceeded { quota_bytes, stored_bytes, required_bytes }.into())
    }

    /// Raises the reservation of a pending blob to `length`, if the volume has a quota.
    pub fn reserve_space(&mut self, blob_id: BlobId, length: u64) -> Result<()> {
        let added_bytes = length.saturating_sub(self.get_reservation(blob_id)?);
        if added_bytes > 0 && self.header.quota_bytes.is_some() {
            self.enforce_quota(0, added_bytes)?;
            self.put_byte_count(keys::reservation(blob_id), length)?;
            let total_bytes = self.get_reserved_bytes()? + added_bytes;
            self.put_byte_count(keys::reservation_total(), total_bytes)?;
        }
        Ok(())
    }

    /// Reduces the reservation of a blob by up to `byte_count`. What a commit leaves of it stays
    /// charged until the blob is dead, because holders can have accepted that many bytes.
    pub fn release_reservation(&mut self, blob_id: BlobId, byte_count: u64) -> Result<()> {
        let reserved_bytes = self.get_reservation(blob_id)?;
        let released_bytes = reserved_bytes.min(byte_count);
        if released_bytes > 0 {
            self.put_byte_count(keys::reservation(blob_id), reserved_bytes - released_bytes)?;
            let total_bytes = self.get_reserved_bytes()? - released_bytes;
            self.put_byte_count(keys::reservation_total(), total_bytes)?;
        }
        Ok(())
    }

    fn put_byte_count(&mut self, key: Key<u64>, byte_count: u64) -> Result<()> {
        Ok(if byte_count == 0 { self.delete(key) } else { self.put(key, &byte_count) }?)
    }
}
