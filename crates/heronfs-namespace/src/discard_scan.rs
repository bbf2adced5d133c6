//! Finds how many bytes discarding retained versions would free, without discarding them.

use std::collections::BTreeMap;

use crate::error::Result;
use crate::keys;
use crate::records::MAX_CLOCK_STEP;
use crate::retention::MAX_FORCED_EXPIRIES;
use crate::state::{State, Table};

/// A scan ends after the version that takes the number of its references to blobs past this.
const MAX_REFERENCE_COUNT: usize = 65_536;

impl<T: Table> State<T> {
    /// Returns what the next command could free at most, counted up to about `limit_bytes`: the
    /// [running total](crate::discardable), and the versions that this has not reached yet.
    pub fn count_discardable_bytes(&self, limit_bytes: u64) -> Result<u64> {
        let (mut byte_count, mut visited_reference_count) = (self.get_discardable_bytes()?, 0);
        // The references to each visited blob that discarding the visited versions would leave.
        let mut remaining_references = BTreeMap::new();
        let items = self.scan(keys::retention_queue(), &self.get_discard_cursor()?)?;
        let mut items = items.take(MAX_FORCED_EXPIRIES);
        while byte_count < limit_bytes
            && visited_reference_count <= MAX_REFERENCE_COUNT
            && let Some((_, (retired, version))) = items.next().transpose()?
            && retired.add_duration(self.get_forced_retention())
                <= self.header.clock.add_duration(MAX_CLOCK_STEP)
        {
            for blob in self.get_retired_entry(version)?.entry.blobs {
                let (length, reference_count) = self.get_live_blob(blob.blob_id)?;
                let count = reference_count - self.get_discardable_references(blob.blob_id)?;
                let count = remaining_references.entry(blob.blob_id).or_insert(count);
                byte_count += if *count == 1 { length } else { 0 };
                *count = count.saturating_sub(1);
                visited_reference_count += 1;
            }
        }
        Ok(byte_count)
    }
}
