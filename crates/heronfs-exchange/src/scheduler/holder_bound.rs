//! The shortest time in which the live holders of a read could have delivered it.

use std::collections::BTreeSet;

use super::Scheduler;
use super::source::SourceId;
use super::stream::Stream;

/// What a stream has seen of its holders.
#[derive(Debug, Default)]
pub(super) struct HolderBound {
    /// The holders that have delivered a block.
    pub holder_ids: BTreeSet<SourceId>,
    /// The longest time that the responsive holders of one fetch have needed for its missing chunks.
    pub segment_seconds: f64,
}

impl Scheduler {
    /// Returns the time that the holders of `stream` need for its blocks: together, or in one segment.
    pub(super) fn estimate_bound_seconds(&self, stream: &Stream) -> f64 {
        let HolderBound { holder_ids, segment_seconds } = &stream.holder_bound;
        let seconds = stream.received_count as f64 * self.window.holders.get_block_seconds();
        segment_seconds.max(seconds / holder_ids.len().max(1) as f64)
    }

    /// Logs the bound of a long stream that has ended, beside the link's time for the same blocks.
    pub(super) fn report_holder_bound(&self, stream: &Stream) {
        tracing::debug!(
            block_count = stream.received_count,
            holder_count = stream.holder_bound.holder_ids.len(),
            holder_seconds = self.estimate_bound_seconds(stream),
            link_seconds = stream.received_count as f64 * self.window.get_block_seconds(),
            "a read has ended"
        );
    }
}
