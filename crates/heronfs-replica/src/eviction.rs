//! Frees space for repair: a full peer gives up copies of chunks that have more than the minimum.
//!
//! Uploads leave a tenth of each peer free, so this is needed only after many peers have failed,
//! or after the owners of the disks have taken that space.

use std::collections::BTreeMap;
use std::time::Duration;

use heronfs_proto::{BootTime, MIN_COPIES};
use heronfs_ring::View;
use rand::RngExt;

use crate::ReplicaControl;
use crate::backoff::Deadline;
use crate::counts::MAX_COUNT;
use crate::drop::{MAX_MARKED_CHUNK_COUNT, take_chunks};
use crate::table::SegmentIndex;

/// Eviction starts after repair has lacked space for this long, because a holder may be restarting.
const START_DELAY: Duration = Duration::from_secs(10);
/// The mean interval between rounds. It covers the report of the freed space and the pulls into it.
const ROUND_INTERVAL: Duration = Duration::from_secs(3);
/// A round chooses among this many segments.
const SAMPLED_SEGMENT_COUNT: usize = 1024;

#[derive(Debug, Default)]
pub(crate) struct Eviction {
    /// For each segment, the number of chunks that the local peer could repair if it had space.
    blocked_counts: BTreeMap<SegmentIndex, u32>,
    pub deadline: Deadline,
}

impl Eviction {
    pub fn set_blocked_count(&mut self, now: BootTime, index: SegmentIndex, chunk_count: u32) {
        if chunk_count > 0 {
            self.blocked_counts.insert(index, chunk_count);
            self.deadline.schedule(now + START_DELAY);
        } else if self.blocked_counts.remove(&index).is_some() && self.blocked_counts.is_empty() {
            self.deadline = Deadline::default();
        }
    }
}

impl ReplicaControl {
    /// Starts to drop as many chunks as the blocked repairs need, those with the most copies first.
    pub(crate) fn evict_copies(&mut self, now: BootTime, view: &View) {
        let delay = ROUND_INTERVAL.mul_f64(self.rng.random_range(0.5..1.5));
        self.eviction.deadline.schedule(now + delay);
        if self.config.has_space_for_chunk(view.local()) {
            return;
        }
        let counts = self.eviction.blocked_counts.values().take(MAX_MARKED_CHUNK_COUNT as usize);
        let mut needed_count = counts.sum::<u32>().min(MAX_MARKED_CHUNK_COUNT);
        let mut plans = Vec::new();
        for index in self.table.list_indexes_from(self.rng.random()).take(SAMPLED_SEGMENT_COUNT) {
            let segment = &self.table[index];
            let census = self.take_census(now, view, segment);
            let select_chunks =
                |count| (count, segment.held & census.counts.select_at_least(count));
            let mut levels = (MIN_COPIES + 1..=MAX_COUNT).rev().map(select_chunks);
            if segment.activity().drop_backoff.retry_time <= now
                && let Some((copy_count, chunks)) = levels.find(|&(_, chunks)| chunks != 0)
            {
                let plan = census.build_drop_plan(view.local().peer_id(), chunks, MIN_COPIES);
                plans.push((copy_count, index, plan));
            }
        }
        plans.sort_by_key(|&(copy_count, ..)| copy_count);
        while needed_count > 0
            && let Some((_, index, mut plan)) = plans.pop()
        {
            plan.chunks = take_chunks(plan.chunks, needed_count);
            needed_count -= plan.chunks.count_ones();
            self.start_drop(now, view, index, plan);
        }
    }
}
