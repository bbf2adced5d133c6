//! Detects sequential runs among reads at arbitrary offsets, and fetches ahead of them.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use heronfs_exchange::MAX_READ_AHEAD_BLOCKS;
use heronfs_proto::BLOCK_BYTES;

use super::feeder::Feeder;
use super::file::PinnedVersion;
use crate::Result;

/// The number of interleaved sequential runs that a file follows.
const MAX_RUNS: usize = 4;
/// The read-ahead is this many times the bytes that the run has read.
const GROWTH_FACTOR: u64 = 4;
/// The read-ahead is extended each time one in this many of its bytes has been read. Extending it
/// at each small read would fetch with as many small requests.
const REFILL_DIVISOR: u64 = 8;
/// A read continues a run if it is within this many of its own lengths of the run's end, because
/// the kernel issues the parts of a large read concurrently.
const MAX_GAP_FACTOR: u64 = 4;

struct Run {
    end: u64,
    read_bytes: u64,
    /// The read-ahead is next extended when the run reaches this offset.
    refill_offset: u64,
    /// Fills the cache, from the run's second read on.
    feeder: Option<Feeder>,
}

/// The most recently used run is last.
#[derive(Default)]
pub(super) struct ReadAhead {
    runs: VecDeque<Run>,
}

impl ReadAhead {
    pub async fn record_read(
        &mut self,
        version: &Arc<PinnedVersion>,
        range: Range<u64>,
    ) -> Result<()> {
        let length = range.end - range.start;
        let max_gap = length.saturating_mul(MAX_GAP_FACTOR);
        let index = self.runs.iter().position(|run| run.end.abs_diff(range.start) <= max_gap);
        let Some(mut run) = index.and_then(|index| self.runs.remove(index)) else {
            if self.runs.len() == MAX_RUNS {
                self.runs.pop_front();
            }
            self.runs.push_back(Run {
                end: range.end,
                read_bytes: length,
                refill_offset: 0,
                feeder: None,
            });
            return Ok(());
        };
        run.end = run.end.max(range.end);
        run.read_bytes = run.read_bytes.saturating_add(length);
        if run.end >= run.refill_offset {
            let block_count =
                run.read_bytes.saturating_mul(GROWTH_FACTOR).div_ceil(BLOCK_BYTES as u64);
            let block_count = (block_count + 1).min(MAX_READ_AHEAD_BLOCKS);
            run.refill_offset = run.end + block_count * BLOCK_BYTES as u64 / REFILL_DIVISOR;
            let feeder = run
                .feeder
                .get_or_insert_with(|| Feeder::new(version.clone(), run.end..u64::MAX, true));
            while feeder.position() + BLOCK_BYTES as u64 <= run.end
                && feeder.consume_block().is_some()
            {}
            feeder.feed_extents(block_count).await?;
        }
        self.runs.push_back(run);
        Ok(())
    }
}
