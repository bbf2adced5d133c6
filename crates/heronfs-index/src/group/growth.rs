//! Refuses the volume that fills the disk of the index, while there is still space for the others.

use std::time::Duration;

use heronfs_proto::BootTime;

/// Earlier growth counts half after this long.
const HALF_LIFE: Duration = Duration::from_secs(86_400);
/// A byte of a record takes up to about this many on the disk.
const DISK_BYTES_PER_BYTE: f64 = 4.0;
/// A state may grow by this much whatever is left, because the reserve covers that.
const MIN_ALLOWED_BYTES: f64 = (1 << 20) as f64;

/// By how much the records of one state have recently grown on this peer.
#[derive(Debug, Default)]
pub(super) struct Growth {
    byte_count: f64,
    updated_at: BootTime,
}

impl Growth {
    fn get_byte_count(&self, now: BootTime) -> f64 {
        self.byte_count * (-(now - self.updated_at).div_duration_f64(HALF_LIFE)).exp2()
    }

    pub(super) fn add_bytes(&mut self, now: BootTime, byte_count: i64) {
        self.byte_count = (self.get_byte_count(now) + byte_count as f64).max(0.0);
        self.updated_at = now;
    }

    /// Returns whether the state has taken more of the disk than the `spare_bytes` that remain.
    pub(super) fn exceeds_share(&self, now: BootTime, spare_bytes: u64) -> bool {
        self.get_byte_count(now) > MIN_ALLOWED_BYTES.max(spare_bytes as f64 / DISK_BYTES_PER_BYTE)
    }
}
