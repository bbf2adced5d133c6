//! Asks the index which blobs are dead. The answer then spreads as a flag in the bitmap gossip, so
//! that no member sees a copy disappear without also learning why.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use heronfs_proto::{BlobId, BootTime, SegmentId, VolumeId};
use heronfs_ring::View;
use rand::RngExt;

use crate::backoff::Deadline;
use crate::outbox::Outbox;
use crate::plan::rank::compute_rendezvous_hash;
use crate::segment::Segment;
use crate::table::SegmentIndex;
use crate::{DeleteReason, MAX_CHECKED_BLOB_COUNT, ReplicaControl, ReplicaOutput};

const MIN_SWEEP_INTERVAL: Duration = Duration::from_secs(15);
/// The interval grows with the cluster, so that the request rate at an index group does not.
const SWEEP_INTERVAL_PER_PEER: Duration = Duration::from_secs(1);
/// It does so beyond this many peers, whose requests need no new connection to a voter.
const CONNECTED_PEER_COUNT: usize = heronfs_ring::MAX_NEIGHBOR_COUNT;
/// It also grows with the number of segments, which bounds the traffic of an idle peer.
const SWEEP_INTERVAL_PER_SEGMENT: Duration = Duration::from_millis(20);
const MAX_REQUEST_COUNT: usize = 8;
/// A sweep leaves the other requests free for the checks that precede a pull.
const MAX_SWEEP_REQUEST_COUNT: usize = 2;
/// A peer advertises for this long that a blob is dead.
const DEAD_NOTICE_DURATION: Duration = Duration::from_secs(30);

#[derive(Debug)]
pub(crate) struct Reclaim {
    urgent_queue: BTreeSet<SegmentId>,
    sweep_queue: BTreeSet<SegmentId>,
    /// The segments whose blobs are in an outstanding request.
    requested: BTreeSet<SegmentId>,
    request_count: usize,
    pub next_sweep_time: BootTime,
    /// The next index that the running sweep visits, and the segments that it has selected.
    sweep_cursor: SegmentIndex,
    swept_ids: BTreeSet<SegmentId>,
    /// One held segment of each volume that it has visited, unless `swept_ids` has one. Each holder
    /// must ask about each volume, because the answer also expires the volume's old capabilities.
    swept_volumes: BTreeMap<VolumeId, Option<SegmentId>>,
    /// The first sweep has a time within the interval, which is unknown at the start.
    is_phase_drawn: bool,
}

impl Reclaim {
    pub fn new(now: BootTime) -> Self {
        Self {
            urgent_queue: BTreeSet::new(),
            sweep_queue: BTreeSet::new(),
            requested: BTreeSet::new(),
            request_count: 0,
            next_sweep_time: now + MIN_SWEEP_INTERVAL,
            sweep_cursor: 0,
            swept_ids: BTreeSet::new(),
            swept_volumes: BTreeMap::new(),
            is_phase_drawn: false,
        }
    }

    pub fn request_urgent_check(&mut self, segment_id: SegmentId) {
        self.urgent_queue.insert(segment_id);
    }

    pub fn start_requests(&mut self, outbox: &mut Outbox) {
        let queues = [
            (&mut self.urgent_queue, MAX_REQUEST_COUNT),
            (&mut self.sweep_queue, MAX_SWEEP_REQUEST_COUNT),
        ];
        for (queue, limit) in queues {
            while self.request_count < limit
                && let Some(volume_id) = queue.first().map(|first| first.blob_id.volume_id)
            {
                let batch =
                    queue.iter().take_while(|segment_id| segment_id.blob_id.volume_id == volume_id);
                let batch: Vec<_> = batch.take(MAX_CHECKED_BLOB_COUNT).copied().collect();
                let mut blob_ids: Vec<_> =
                    batch.iter().map(|segment_id| segment_id.blob_id).collect();
                blob_ids.dedup();
                for segment_id in batch {
                    queue.remove(&segment_id);
                    self.requested.insert(segment_id);
                }
                self.request_count += 1;
                outbox.push(ReplicaOutput::CheckBlobs(blob_ids));
            }
        }
    }
}

impl ReplicaControl {
    /// Visits at most `max_count` further segments, and returns their number. After the last one it
    /// queues a check of those for which the local peer is responsible, and of each held volume.
    pub(crate) fn continue_sweep(&mut self, now: BootTime, view: &View, max_count: usize) -> usize {
        let start = self.reclaim.sweep_cursor;
        let end = self.table.get_end_index().min(start + max_count);
        for segment in (start..end).filter_map(|index| self.table.get_segment(index)) {
            let volume_id = segment.id.blob_id.volume_id;
            if self.is_checker(view, segment) {
                self.reclaim.swept_ids.insert(segment.id);
                self.reclaim.swept_volumes.insert(volume_id, None);
            } else if segment.held != 0 {
                self.reclaim.swept_volumes.entry(volume_id).or_insert(Some(segment.id));
            }
        }
        self.reclaim.sweep_cursor = end;
        if end == self.table.get_end_index() {
            self.reclaim.sweep_cursor = 0;
            self.finish_sweep(now, view);
        }
        end - start
    }

    fn finish_sweep(&mut self, now: BootTime, view: &View) {
        let mut segment_ids = std::mem::take(&mut self.reclaim.swept_ids);
        segment_ids.extend(std::mem::take(&mut self.reclaim.swept_volumes).into_values().flatten());
        let scale =
            |interval: Duration, count: usize| interval.saturating_mul(count.min(1 << 16) as u32);
        let distant_peer_count = view.estimate_peer_count().saturating_sub(CONNECTED_PEER_COUNT);
        let interval = MIN_SWEEP_INTERVAL
            .max(scale(SWEEP_INTERVAL_PER_PEER, distant_peer_count))
            .max(scale(SWEEP_INTERVAL_PER_SEGMENT, segment_ids.len()));
        // After a power cut all peers start together, and must not ask the index together.
        if !std::mem::replace(&mut self.reclaim.is_phase_drawn, true) {
            let delay = (interval - MIN_SWEEP_INTERVAL).mul_f64(self.rng.random());
            self.reclaim.next_sweep_time = now + delay;
            return;
        }
        // Replacing an unfinished queue would repeat its first volumes, and never reach the last.
        if self.reclaim.sweep_queue.is_empty() {
            self.reclaim.sweep_queue = segment_ids;
        }
        self.reclaim.next_sweep_time = now + interval.mul_f64(self.rng.random_range(0.5..1.5));
    }

    /// One holder asks for the whole swarm. A guest receives no gossip, so it asks for itself.
    fn is_checker(&self, view: &View, segment: &Segment) -> bool {
        let local_hash = compute_rendezvous_hash(segment.key, view.local().peer_id());
        let mut holders =
            self.subscriber.list_records(segment).filter(|(record, _)| record.held != 0);
        segment.held != 0
            && (!self.is_member(segment.key)
                || holders.all(|(_, link)| {
                    compute_rendezvous_hash(segment.key, link.peer.peer_id()) > local_hash
                }))
    }

    pub(crate) fn finish_check(
        &mut self,
        now: BootTime,
        blob_ids: &[BlobId],
        dead_blob_ids: &[BlobId],
    ) {
        self.reclaim.request_count = self.reclaim.request_count.saturating_sub(1);
        for &blob_id in blob_ids {
            let range = SegmentId { blob_id, index: 0 }..=SegmentId { blob_id, index: u32::MAX };
            let segment_ids = self.reclaim.requested.extract_if(range, |_| true);
            for index in segment_ids.filter_map(|id| self.table.find(id)).collect::<Vec<_>>() {
                let segment = &mut self.table[index];
                if dead_blob_ids.contains(&blob_id) {
                    segment.is_dead = true;
                    segment.activity_mut().dead_notice_deadline = Some(now + DEAD_NOTICE_DURATION);
                } else if segment.activity().pull.has_claim() {
                    segment.activity_mut().pull.end_index_wait();
                } else {
                    continue;
                }
                self.table.mark_dirty(index);
            }
        }
    }

    /// Deletes the local chunks of a dead segment.
    pub(crate) fn reclaim_segment(
        &mut self,
        now: BootTime,
        index: SegmentIndex,
        deadline: &mut Deadline,
    ) {
        self.cancel_drop(now, index);
        let segment = &mut self.table[index];
        let held = segment.held;
        let notice_deadline = &mut segment.activity_mut().dead_notice_deadline;
        if held != 0 {
            *notice_deadline = Some(now + DEAD_NOTICE_DURATION);
        }
        notice_deadline.take_if(|time| !deadline.wait_until(now, *time));
        if held != 0 {
            self.delete_chunks(index, held, DeleteReason::Reclaimed);
        }
    }
}
