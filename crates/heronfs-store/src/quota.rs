//! A limit on space that `fstatvfs` does not show, such as a user's quota or a btrfs quota group.
//!
//! The store learns it from a write that fails, and forgets it once a test allocation exceeds it.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use heronfs_proto::CHUNKS_PER_SEGMENT;
use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, fallocate};

use crate::error::IoContext;
use crate::files::{open_private_file, remove_optional_file};
use crate::{Store, StoreError};

/// The limit is the space in use at the failure, less one part in this number for the index.
const HEADROOM_DIVISOR: u64 = 20;
/// A test allocation must exceed the limit by one part in the first number, plus the second number
/// of bytes. That is more than the headroom, so an unchanged quota refuses it.
const PROBE_EXCESS_DIVISOR: u64 = 10;
const MIN_PROBE_EXCESS_BYTES: u64 = 32 << 20;
/// The interval between test allocations doubles from the first value to the second.
const MIN_PROBE_INTERVAL: Duration = Duration::from_secs(5);
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(600);

#[derive(Debug)]
pub(crate) struct Quota {
    /// The most space that chunks may use, or `u64::MAX`.
    limit_bytes: AtomicU64,
    /// The time of the last test allocation, and the interval to the next. It is locked during one.
    last_probe: Mutex<(Instant, Duration)>,
}

impl Quota {
    pub fn new() -> Self {
        Self { limit_bytes: u64::MAX.into(), last_probe: (Instant::now(), Duration::ZERO).into() }
    }

    pub fn get_limit(&self) -> u64 {
        self.limit_bytes.load(Ordering::Relaxed)
    }
}

impl Store {
    /// Lowers the capacity, because the file system has refused a chunk for lack of space.
    pub(crate) fn learn_quota(&self) {
        if self.measure_free_bytes() < self.get_max_chunk_footprint() {
            return;
        }
        let (quota, used_bytes) = (self.get_quota(), self.get_usage().used_bytes);
        let limit_bytes = used_bytes - used_bytes / HEADROOM_DIVISOR;
        if quota.limit_bytes.fetch_min(limit_bytes, Ordering::Relaxed) == u64::MAX {
            *quota.last_probe.lock() = (Instant::now(), Duration::ZERO);
            // The shortage may have ended already.
            self.review_quota();
            if quota.get_limit() != u64::MAX {
                let directory = self.chunk_directory();
                tracing::warn!(?directory, limit_bytes, "a file system quota limits the capacity");
            }
        }
    }

    /// Restores the capacity if a quota that has lowered it is gone or higher. Call it periodically.
    pub fn review_quota(&self) {
        let quota = self.get_quota();
        let (limit_bytes, used_bytes) = (quota.get_limit(), self.get_usage().used_bytes);
        // Far below the limit it refuses nothing, and the test allocation would be large. Without room
        // for a segment, the peer may get no chunk that brings it closer.
        let segment_bytes = u64::from(CHUNKS_PER_SEGMENT) * self.get_max_chunk_footprint();
        let free_bytes = limit_bytes.saturating_sub(used_bytes);
        if limit_bytes == u64::MAX || free_bytes > used_bytes.max(2 * segment_bytes) {
            return;
        }
        let last_probe = quota.last_probe.try_lock();
        let Some(mut last_probe) = last_probe.filter(|it| it.0.elapsed() >= it.1) else { return };
        let expected_bytes =
            limit_bytes + limit_bytes / PROBE_EXCESS_DIVISOR + MIN_PROBE_EXCESS_BYTES;
        let probe_bytes = expected_bytes.saturating_sub(used_bytes).min(self.measure_free_bytes());
        let result = self.probe_allocation(probe_bytes.max(1));
        // Without `fallocate`, only the next writes can test the limit.
        if result.is_ok()
            || last_probe.1 == MAX_PROBE_INTERVAL && !matches!(result, Err(StoreError::Full { .. }))
        {
            quota.limit_bytes.store(u64::MAX, Ordering::Relaxed);
        }
        *last_probe =
            (Instant::now(), (last_probe.1 * 2).clamp(MIN_PROBE_INTERVAL, MAX_PROBE_INTERVAL));
    }

    fn probe_allocation(&self, byte_count: u64) -> Result<(), StoreError> {
        let path = self.allocate_partial_path();
        let file = open_private_file(&path, true)?;
        remove_optional_file(&path)?;
        fallocate(&file, FallocateFlags::empty(), 0, byte_count).with_context("allocate", &path)
    }
}

#[cfg(test)]
mod tests {
    use heronfs_proto::ChunkSize;

    use super::*;
    use crate::StoreOptions;

    #[test]
    fn limit_without_room_for_a_segment_ends_in_an_empty_store() {
        let directory = tempfile::tempdir().unwrap();
        let options = StoreOptions { chunk_size: ChunkSize::DEFAULT, capacity_bytes: None };
        let store = Store::open(directory.path(), options).unwrap();
        for (limit_bytes, expected) in [(3 << 20, u64::MAX), (1 << 40, 1 << 40)] {
            store.get_quota().limit_bytes.store(limit_bytes, Ordering::Relaxed);
            *store.get_quota().last_probe.lock() = (Instant::now(), Duration::ZERO);
            store.review_quota();
            assert_eq!(store.get_quota().get_limit(), expected);
        }
    }
}
