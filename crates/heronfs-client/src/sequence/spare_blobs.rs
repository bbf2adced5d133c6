//! The blobs of one volume that were allocated ahead of need.

use std::time::Duration;

use heronfs_proto::index::{IndexRequest, MAX_BATCH_LENGTH};
use heronfs_proto::{BlobId, BootTime};
use rand::RngExt;

use super::Allocation;

/// An upload of this size or more uses no spare, so that the index checks the quota before it starts.
pub const QUOTA_CHECK_BYTES: u64 = 16 << 20;
/// The largest number of blobs in one request. The count doubles from 1 with each request, so a
/// single write leaves no spare, and a run of small files costs one log entry each, not two.
const MAX_REFILL_COUNT: u32 = MAX_BATCH_LENGTH as u32;
/// Each request for packed blobs starts a new pack, so their count grows faster.
const PACK_REFILL_FACTOR: u32 = 8;
/// Files of one chunk are packed up to this length. Larger ones gain more from holders of their own.
pub const MAX_PACKED_BYTES: u64 = 1 << 20;
/// A spare is used for this long.
pub(crate) const SPARE_LIFETIME: Duration = Duration::from_secs(30);

/// Unused allocations, either all packed or none, and the size of the last request for them.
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

    /// Returns the request for more blobs, whose nonce is from `random`.
    pub fn begin_refill(&mut self, is_packed: bool, random: &mut impl RngExt) -> IndexRequest {
        let factor = if is_packed { PACK_REFILL_FACTOR } else { 2 };
        self.refill_count = (self.refill_count * factor).clamp(1, MAX_REFILL_COUNT);
        match is_packed {
            true => Allocation::build_pack_request(self.refill_count, random),
            false => Allocation::build_request(self.refill_count, 0, random),
        }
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
