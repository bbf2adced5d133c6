//! The deletion of dead blobs.
//!
//! A sweep finds them. The peer that gets the answer advertises a dead flag in the update that
//! withdraws its copy. That flag deletes nothing: it makes each other holder ask the index, and keeps
//! the members from repairing the segment meanwhile.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use heronfs_proto::index::BlobStatus;
use heronfs_proto::{BlobId, BootTime, SegmentId, VolumeId};
use heronfs_ring::View;
use rand::RngExt;

use crate::backoff::Deadline;
use crate::index_checks::get_round_interval;
use crate::plan::rank::compute_rendezvous_hash;
use crate::segment::Segment;
use crate::table::SegmentIndex;
use crate::{DeleteReason, ReplicaControl};

const MIN_SWEEP_INTERVAL: Duration = Duration::from_secs(15);
/// The interval grows with the cluster, so that the request rate at an index group does not.
const SWEEP_INTERVAL_PER_PEER: Duration = Duration::from_secs(1);
/// It does so beyond this many peers, whose requests need no new connection to a voter.
const CONNECTED_PEER_COUNT: usize = heronfs_ring::MAX_NEIGHBOR_COUNT;
/// It also grows with the number of segments, which bounds the traffic of an idle peer.
const SWEEP_INTERVAL_PER_SEGMENT: Duration = Duration::from_millis(20);
/// A peer advertises for this long that a blob is dead.
const DEAD_NOTICE_DURATION: Duration = Duration::from_secs(30);
/// A dead flag suspends decisions for this many mean intervals between rounds, and the margin. A holder
/// asks within 1.5 of its own, which can be twice as long, because each estimates the number of peers.
const DEAD_HINT_ROUND_COUNT: u32 = 3;
const DEAD_HINT_MARGIN: Duration = Duration::from_secs(30);

#[derive(Debug)]
pub(crate) struct Reclaim {
    pub next_sweep_time: BootTime,
    /// The next index that the running sweep visits, and the segments that it has selected.
    sweep_cursor: SegmentIndex,
    swept_ids: BTreeSet<SegmentId>,
    /// One held segment of each volume that it has visited, unless `swept_ids` has one. Each holder
    /// must ask about each volume, because the answer also expires the volume's old capabilities.
    swept_volumes: BTreeMap<VolumeId, Option<SegmentId>>,
    /// The first sweep has a time within the interval, which is unknown at the start.
    is_phase_drawn: bool,
    /// The stored segments whose last check gave no status. They are dead if the root group then
    /// reports the deletion of their volume. Later segments need a later report, because a restore or a
    /// forced recovery can undo the deletion.
    unanswered_ids: BTreeSet<SegmentId>,
}

impl Reclaim {
    pub fn new(now: BootTime) -> Self {
        Self {
            next_sweep_time: now + MIN_SWEEP_INTERVAL,
            sweep_cursor: 0,
            swept_ids: BTreeSet::new(),
            swept_volumes: BTreeMap::new(),
            is_phase_drawn: false,
            unanswered_ids: BTreeSet::new(),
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
        self.checks.request_sweep(segment_ids);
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

    /// Applies the index's `status` of a segment's blob, which is `None` without a usable answer.
    pub(crate) fn apply_status(
        &mut self,
        now: BootTime,
        segment_id: SegmentId,
        status: Option<BlobStatus>,
    ) {
        let Some(index) = self.table.find(segment_id) else { return };
        let segment = &mut self.table[index];
        if status.is_some_and(|status| status != BlobStatus::Unknown) {
            self.reclaim.unanswered_ids.remove(&segment_id);
            self.epochs.record_existence(segment_id.blob_id.volume_id);
        } else if segment.get_stored_chunks() != 0 {
            self.reclaim.unanswered_ids.insert(segment_id);
        }
        if status == Some(BlobStatus::Dead) {
            segment.activity_mut().dead_notice_deadline = Some(now + DEAD_NOTICE_DURATION);
        } else if segment.is_dead && status.is_some() {
            let activity = segment.activity_mut();
            (activity.dead_notice_deadline, activity.dead_hint_deadline) = (None, Some(now));
        } else if segment.activity().pull.has_claim() {
            segment.activity_mut().pull.end_index_wait();
        } else {
            return;
        }
        self.table.mark_dirty(index);
    }

    /// Applies the root group's report that `volume_id` is deleted.
    pub(crate) fn handle_volume_deletion(&mut self, now: BootTime, volume_id: VolumeId) {
        let build_id = |number, index| SegmentId {
            blob_id: BlobId { volume_id, epoch: number, sequence: number },
            index,
        };
        let range = build_id(0, 0)..=build_id(u64::MAX, u32::MAX);
        for segment_id in Vec::from_iter(self.reclaim.unanswered_ids.extract_if(range, |_| true)) {
            self.apply_status(now, segment_id, Some(BlobStatus::Dead));
        }
        self.discard_epochs(volume_id);
    }

    /// Updates [`Segment::is_dead`], and deletes the local chunks if the index has said so.
    pub(crate) fn reclaim_segment(
        &mut self,
        now: BootTime,
        view: &View,
        index: SegmentIndex,
        deadline: &mut Deadline,
    ) {
        if self.table[index].activity().dead_notice_deadline.is_some() {
            let notice_deadline = &mut self.table[index].activity_mut().dead_notice_deadline;
            if notice_deadline.take_if(|time| !deadline.wait_until(now, *time)).is_none() {
                self.cancel_drop(now, index);
                let held = self.table[index].held;
                if held != 0 {
                    self.delete_chunks(index, held, DeleteReason::Reclaimed);
                }
            }
        }
        let is_hinted = self.update_dead_hint(now, view, index, deadline);
        let segment = &mut self.table[index];
        segment.is_dead = is_hinted || segment.activity().dead_notice_deadline.is_some();
        if segment.get_stored_chunks() == 0 {
            self.reclaim.unanswered_ids.remove(&segment.id);
        }
    }

    /// Returns whether a dead flag suspends decisions. At the first one, a holder asks the index.
    fn update_dead_hint(
        &mut self,
        now: BootTime,
        view: &View,
        index: SegmentIndex,
        deadline: &mut Deadline,
    ) -> bool {
        let segment = &self.table[index];
        let (activity, volume_id) = (segment.activity(), segment.id.blob_id.volume_id);
        let is_flagged = activity.dead_notice_deadline.is_some()
            || segment.records.iter().any(|record| record.get_state().flags.is_dead)
                && self.subscriber.list_records(segment).any(|(record, link)| {
                    record.get_state().flags.is_dead
                        && !self.epochs.is_superseded(volume_id, &link.epochs)
                });
        if !is_flagged && activity.dead_hint_deadline.is_none() {
            return false;
        }
        let is_stored = segment.get_stored_chunks() != 0;
        let has_copies = is_stored || segment.records.iter().any(|record| record.held != 0);
        let hint_deadline = activity.dead_hint_deadline.unwrap_or_else(|| {
            if is_stored {
                self.checks.request_status(segment.id);
            }
            now + get_round_interval(view) * DEAD_HINT_ROUND_COUNT + DEAD_HINT_MARGIN
        });
        let is_hinted = has_copies && deadline.wait_until(now, hint_deadline);
        let hint_deadline = (is_hinted || is_flagged && has_copies).then_some(hint_deadline);
        if hint_deadline != activity.dead_hint_deadline {
            self.table[index].activity_mut().dead_hint_deadline = hint_deadline;
        }
        is_hinted
    }
}
