//! The copy counts for a status report. Each evaluation updates them, so a report visits no segment.

use std::collections::BTreeMap;

use heronfs_proto::admin::{COPY_HISTOGRAM_BUCKETS, MAX_SEGMENTS_AT_RISK, SegmentAtRisk};
use heronfs_proto::{BootTime, MIN_COPIES, SegmentId};
use heronfs_ring::View;

use crate::table::{SegmentIndex, set_membership};
use crate::{CopySummary, ReplicaControl};

/// Element `i` counts the chunks of one segment that have `i` copies.
pub(crate) type SegmentHistogram = [u8; COPY_HISTOGRAM_BUCKETS];

/// The sums over the segments to whose key the local peer is nearest.
#[derive(Debug, Default)]
pub(crate) struct Totals {
    copy_histogram: [u64; COPY_HISTOGRAM_BUCKETS],
    /// The lowest copy count of each segment that is below the minimum.
    low_counts: BTreeMap<SegmentId, u8>,
    /// Before that, the view lacks holders, and the local peer is nearest to the keys of others.
    has_had_stable_view: bool,
}

impl ReplicaControl {
    /// Returns the copy counts for a status report.
    pub fn summarize_copies(&self) -> CopySummary {
        let segments_at_risk = (self.totals.low_counts.iter().take(MAX_SEGMENTS_AT_RISK))
            .map(|(&segment_id, &copy_count)| SegmentAtRisk { segment_id, copy_count })
            .collect();
        CopySummary { copy_histogram: self.totals.copy_histogram, segments_at_risk }
    }

    /// A segment keeps its previous counts, at first none, while the snapshot of a member is due.
    /// It is evaluated again afterwards, also if the local peer makes no decision about it.
    pub(crate) fn update_totals(&mut self, now: BootTime, view: &View, index: SegmentIndex) {
        self.totals.has_had_stable_view |= view.is_view_stable();
        let segment = &self.table[index];
        let mut histogram = SegmentHistogram::default();
        if !segment.is_dead() && self.is_nearest(segment.key) {
            let census = self.take_census(now, view, segment);
            for (count, chunk_count) in (0..).zip(&mut histogram) {
                let chunks = census.select_below(count + 1) & census.counts.select_at_least(count);
                *chunk_count = chunks.count_ones() as u8;
            }
            let has_all_records = |swarm| self.subscriber.has_all_records(segment.key, swarm);
            let is_complete = self.totals.has_had_stable_view
                && view.get_swarm(segment.key).is_some_and(has_all_records);
            if !is_complete && histogram != SegmentHistogram::default() {
                return set_membership(&mut self.waiting_segments, index, true);
            }
        }
        let segment_id = segment.id;
        let previous = std::mem::replace(&mut self.table[index].histogram, histogram);
        if previous == histogram {
            return;
        }
        for (bucket, total) in self.totals.copy_histogram.iter_mut().enumerate() {
            *total = *total + u64::from(histogram[bucket]) - u64::from(previous[bucket]);
        }
        match (0..MIN_COPIES).find(|&count| histogram[usize::from(count)] > 0) {
            Some(copy_count) => self.totals.low_counts.insert(segment_id, copy_count),
            None => self.totals.low_counts.remove(&segment_id),
        };
    }
}
