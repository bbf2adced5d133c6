//! Finds how many bytes discarding retained versions would free, without discarding them.
//!
//! It adds to the [running total](crate::discardable), which feature level 1 lacks.

use std::collections::BTreeMap;
use std::time::Duration;

use heronfs_proto::BlobId;

use crate::error::Result;
use crate::keys;
use crate::records::MAX_CLOCK_STEP;
use crate::retention::MAX_FORCED_EXPIRIES;
use crate::state::{State, Table, WritableState};

/// A scan ends after the version that takes the number of its references to blobs past this.
const MAX_REFERENCE_COUNT: usize = 65_536;

/// A scan of the retained versions, oldest first, that all mutations of one command share.
#[derive(Default)]
pub(crate) struct DiscardScan {
    /// The key of the last visited item of the retention queue.
    last_key: Vec<u8>,
    visited_reference_count: usize,
    /// The references to each visited blob that discarding the visited versions would leave.
    remaining_references: BTreeMap<BlobId, u64>,
    /// The number of visited versions.
    pub version_count: usize,
    /// What discarding those versions would free.
    pub byte_count: u64,
}

impl DiscardScan {
    /// Returns whether the scan has ended before [`MAX_FORCED_EXPIRIES`] versions, for their size.
    pub fn is_truncated(&self) -> bool {
        self.visited_reference_count > MAX_REFERENCE_COUNT
    }
}

impl<T: Table> State<T> {
    /// Returns what the next command could free at most, counted up to about `limit_bytes`.
    pub fn count_discardable_bytes(&self, limit_bytes: u64) -> Result<u64> {
        let mut scan = DiscardScan::default();
        self.extend_discard_scan(&mut scan, limit_bytes, MAX_CLOCK_STEP)?;
        Ok(scan.byte_count)
    }

    /// Continues `scan` until it has found `required_bytes`, or may go no further by the time that
    /// the clock has advanced by `delay`.
    fn extend_discard_scan(
        &self,
        scan: &mut DiscardScan,
        required_bytes: u64,
        delay: Duration,
    ) -> Result<()> {
        if scan.last_key.is_empty() {
            (scan.last_key, scan.byte_count) =
                (self.get_discard_cursor()?, self.get_discardable_bytes()?);
        }
        let mut items = self.scan(keys::retention_queue(), &scan.last_key)?;
        while scan.byte_count < required_bytes
            && scan.version_count < MAX_FORCED_EXPIRIES
            && !scan.is_truncated()
            && let Some((key, (retired, version))) = items.next().transpose()?
            && retired.add_duration(self.get_forced_retention())
                <= self.header.clock.add_duration(delay)
        {
            for blob in self.get_retired_entry(version)?.entry.blobs {
                let (length, reference_count) = self.get_live_blob(blob.blob_id)?;
                let count = reference_count - self.get_discardable_references(blob.blob_id)?;
                let count = scan.remaining_references.entry(blob.blob_id).or_insert(count);
                scan.byte_count += if *count == 1 { length } else { 0 };
                *count = count.saturating_sub(1);
                scan.visited_reference_count += 1;
            }
            scan.last_key = key.bytes;
            scan.version_count += 1;
        }
        Ok(())
    }
}

impl WritableState<'_> {
    /// Returns whether discarding can free `required_bytes`.
    pub fn can_discard(&mut self, required_bytes: u64) -> Result<bool> {
        let mut scan = std::mem::take(&mut self.discard_scan);
        self.extend_discard_scan(&mut scan, required_bytes, Duration::ZERO)?;
        self.discard_scan = scan;
        Ok(self.discard_scan.byte_count >= required_bytes)
    }
}
