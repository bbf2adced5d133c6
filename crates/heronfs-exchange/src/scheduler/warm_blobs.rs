//! Divides a blob that its holders have in memory into short loads, if the link is fast.
//!
//! With whole chunks, a window of several chunks stays on a few connections, each of which one core
//! decrypts, and each connection idles while the reply to its next load waits behind its blocks.

use super::Scheduler;
use super::blob::Blob;
use super::source::SourceId;

/// The length of such a load. Its blocks are requested without waiting for its reply.
pub(super) const WARM_LOAD_BLOCKS: u32 = 32;
/// With a smaller window the link is the limit, and more loads would only cost messages.
const MIN_DIVIDING_WINDOW_BLOCKS: usize = 128;

impl Scheduler {
    /// Returns whether the next loads of `blob` are divided. That ends with its first disk read.
    pub(super) fn has_divided_loads(&self, blob: &Blob) -> bool {
        blob.has_loaded_buffer
            && !blob.is_cold
            && self.window.block_count() >= MIN_DIVIDING_WINDOW_BLOCKS
    }

    /// Returns the number of divided loads that a new one follows at a holder; 0 unless `blob` has them.
    pub(super) fn count_queued_warm_loads(&self, blob: &Blob, source_id: SourceId) -> f64 {
        let loads = blob.loads.iter().filter(|load| load.source_id == source_id);
        let block_count: u32 = loads.map(|load| load.unreceived_count).sum();
        f64::from(self.has_divided_loads(blob)) * f64::from(block_count)
            / f64::from(WARM_LOAD_BLOCKS)
    }
}
