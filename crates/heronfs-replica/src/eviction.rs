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
/// A round drops at most this many chunks. If all are tiny, that frees 4 MiB.
const MAX_EVICTED_CHUNK_COUNT: u32 = 1024;
/// The result of a round is forgotten after this long. It exceeds [`START_DELAY`], which follows
/// each time that the freed space is used up.
const ROUND_LIFETIME: Duration = Duration::from_secs(60);

#[derive(Debug, Default)]
pub(crate) struct Eviction {
    /// For each segment, the number of chunks that the local peer could repair if it had space.
    blocked_counts: BTreeMap<SegmentIndex, u32>,
    last_round: Option<Round>,
    pub deadline: Deadline,
}

/// The state at the start of a round.
#[derive(Clone, Copy, Debug)]
struct Round {
    time: BootTime,
    used_bytes: u64,
    blocked_count: u32,
    /// The number of chunks to drop for each blocked one.
    ratio: u32,
}

impl Eviction {
    /// Returns the number of chunks to drop now. Replica control knows neither their lengths nor
    /// by how much other data exceeds the disk's reserve, so the number doubles after each round
    /// that freed bytes without unblocking a repair.
    fn start_round(&mut self, now: BootTime, used_bytes: u64, has_space: bool) -> u32 {
        let blocked_count = self.blocked_counts.values().sum::<u32>();
        let needed_count = blocked_count.clamp(1, MAX_MARKED_CHUNK_COUNT);
        let ratio = match self.last_round.filter(|last| now - last.time < ROUND_LIFETIME) {
            None => 1,
            Some(last) if has_space => last.ratio.div_ceil(2),
            Some(last) if used_bytes < last.used_bytes && blocked_count >= last.blocked_count => {
                2 * last.ratio
            }
            Some(last) => last.ratio,
        };
        let ratio = ratio.min(MAX_EVICTED_CHUNK_COUNT / needed_count);
        self.last_round = Some(Round { time: now, used_bytes, blocked_count, ratio });
        if has_space { 0 } else { needed_count * ratio }
    }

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
        let has_space = self.config.has_space_for_chunk(view.local());
        let mut needed_count = self.eviction.start_round(now, view.local().used_bytes, has_space);
        if needed_count == 0 {
            return;
        }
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
            self.drops.set_plan(now, index, Some(plan));
        }
        self.start_drops(now, view);
    }
}
