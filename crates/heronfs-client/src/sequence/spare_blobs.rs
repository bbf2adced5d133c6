//! The blobs of one volume that were allocated ahead of need.

use std::time::Duration;

use heronfs_proto::index::MAX_BATCH_LENGTH;
use heronfs_proto::{BlobId, BootTime};

use super::Allocation;

/// An upload of this size or more uses no spare, so that the index checks the quota before it starts.
pub const QUOTA_CHECK_BYTES: u64 = 16 << 20;
/// The largest number of blobs in one request. The count doubles from 1 with each request, so a
/// single write leaves no spare, and a run of small files costs one log entry each, not two.
const MAX_REFILL_COUNT: u32 = MAX_BATCH_LENGTH as u32;
/// A spare is used for this long.
pub(crate) const SPARE_LIFETIME: Duration = Duration::from_secs(30);

/// Unused allocations, and the size of the last request for them.
#[derive(Debug, Default)]
pub struct VolumeSpares {
    allocations: Vec<Allocation>,
    refill_count: u32,
    refilled_at: BootTime,
}

impl VolumeSpares {
    /// Returns whether the spares are too old to be used.
    pub fn is_expired(&self, now: BootTime) -> bool {
        now - self.refilled_at >= SPARE_LIFETIME
    }

    /// Returns a spare, or `None` if the caller must request a refill.
    pub fn take_allocation(&mut self, now: BootTime) -> Option<Allocation> {
        if self.is_expired(now) {
            *self = Self::default();
        }
        self.allocations.pop()
    }

    /// Returns the blob of the next spare.
    pub fn get_next_blob_id(&self) -> Option<BlobId> {
        self.allocations.last().map(|allocation| allocation.blob_id)
    }

    /// Removes and returns all spares, expired or not.
    pub fn take_all(&mut self) -> Vec<Allocation> {
        std::mem::take(self).allocations
    }

    /// Returns the number of blobs to request.
    pub fn begin_refill(&mut self) -> u32 {
        self.refill_count = (self.refill_count * 2).clamp(1, MAX_REFILL_COUNT);
        self.refill_count
    }

    /// Returns the first of `allocations`, and keeps the others.
    pub fn finish_refill(
        &mut self,
        now: BootTime,
        mut allocations: Vec<Allocation>,
    ) -> Option<Allocation> {
        allocations.reverse();
        (self.allocations, self.refilled_at) = (allocations, now);
        self.allocations.pop()
    }
}
