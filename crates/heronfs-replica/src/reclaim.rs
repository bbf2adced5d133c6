//! The deletion of dead blobs.
//!
//! A sweep finds them. The peer that gets the answer advertises a dead flag in the update that
//! withdraws its copy. That flag deletes nothing: it makes each other holder ask the index, and keeps
//! the members from repairing the segment meanwhile. In a pack all this holds for each chunk alone.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use heronfs_proto::index::BlobStatus;
use heronfs_proto::{BlobId, BootTime, ChunkBitmap, SegmentId, VolumeId};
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
/// It also grows with the number of blobs to ask about, which bounds the traffic of an idle peer.
const SWEEP_INTERVAL_PER_PART: Duration = Duration::from_millis(20);
/// A peer advertises for this long that a blob is dead.
const DEAD_NOTICE_DURATION: Duration = Duration::from_secs(30);
/// A dead flag suspends decisions for this many mean intervals between rounds, and the margin. A holder
/// asks within 1.5 of its own, which can be twice as long, because each estimates the number of peers.
const DEAD_HINT_ROUND_COUNT: u32 = 3;
const DEAD_HINT_MARGIN: Duration = Duration::from_secs(30);
/// After a suspension, flags of those chunks are ignored for this many times its duration.
const DEAD_HINT_PAUSE_FACTOR: u32 = 8;
/// In one of this many sweeps a second holder asks too, because the first may lie about its copy.
const SECOND_CHECKER_PERIOD: u32 = 8;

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
    sweep_count: u32,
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
            sweep_count: 1,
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
        let part_count = segment_ids.iter().map(|&id| self.table.list_parts(id).count()).sum();
        let distant_peer_count = view.estimate_peer_count().saturating_sub(CONNECTED_PEER_COUNT);
        let interval = MIN_SWEEP_INTERVAL
            .max(scale(SWEEP_INTERVAL_PER_PEER, distant_peer_count))
            .max(scale(SWEEP_INTERVAL_PER_PART, part_count));
        // After a power cut all peers start together, and must not ask the index together.
        if !std::mem::replace(&mut self.reclaim.is_phase_drawn, true) {
            let delay = (interval - MIN_SWEEP_INTERVAL).mul_f64(self.rng.random());
            self.reclaim.next_sweep_time = now + delay;
            return;
        }
        self.checks.request_sweep(segment_ids);
        self.reclaim.sweep_count = self.reclaim.sweep_count.wrapping_add(1);
        self.reclaim.next_sweep_time = now + interval.mul_f64(self.rng.random_range(0.5..1.5));
    }

    /// One holder asks for the whole swarm. A guest receives no gossip, so it asks for itself. So does a
    /// holder of a flagged chunk, whose first check may have failed: the checker of a pack keeps that role.
    fn is_checker(&self, view: &View, segment: &Segment) -> bool {
        let local_hash = compute_rendezvous_hash(segment.key, view.local().peer_id());
        let mut prior_holders = self.subscriber.list_records(segment).filter(|(record, link)| {
            record.held != 0
                && compute_rendezvous_hash(segment.key, link.peer.peer_id()) <= local_hash
        });
        let max_prior_count =
            usize::from(self.reclaim.sweep_count.is_multiple_of(SECOND_CHECKER_PERIOD));
        segment.held != 0
            && (!self.is_member(segment.key)
                || segment.held & segment.activity().dead_hints.get_chunks() != 0
                || prior_holders.nth(max_prior_count).is_none())
    }

    /// Applies the index's `statuses` of the blobs of a segment, each with that blob's chunks. A status
    /// is `None` without a usable answer.
    pub(crate) fn apply_statuses(
        &mut self,
        now: BootTime,
        segment_id: SegmentId,
        statuses: &[(ChunkBitmap, Option<BlobStatus>)],
    ) {
        let Some(index) = self.table.find(segment_id) else { return };
        let segment = &mut self.table[index];
        let select_chunks = |is_selected: fn(BlobStatus) -> bool| {
            let selected = statuses.iter().filter(|(_, status)| status.is_some_and(is_selected));
            selected.fold(0, |all, (chunks, _)| all | chunks)
        };
        if select_chunks(|status| status != BlobStatus::Unknown) != 0 {
            self.reclaim.unanswered_ids.remove(&segment_id);
            self.epochs.record_existence(segment_id.blob_id.volume_id);
        } else if segment.get_stored_chunks() != 0 {
            self.reclaim.unanswered_ids.insert(segment_id);
        }
        let dead = select_chunks(|status| status == BlobStatus::Dead);
        let refuted = select_chunks(|status| status != BlobStatus::Dead) & segment.dead_chunks;
        let has_claim = segment.activity().pull.has_claim();
        if dead | refuted == 0 && !has_claim {
            return;
        }
        let activity = segment.activity_mut();
        activity.dead_notices.insert_chunks(dead, now + DEAD_NOTICE_DURATION);
        activity.dead_notices.remove_chunks(refuted);
        activity.dead_hints.insert_chunks(refuted, now);
        if has_claim && dead | refuted != ChunkBitmap::MAX {
            activity.pull.end_index_wait();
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
            self.apply_statuses(now, segment_id, &[(ChunkBitmap::MAX, Some(BlobStatus::Dead))]);
        }
        self.discard_epochs(volume_id);
    }

    /// Updates [`Segment::dead_chunks`], and deletes the local chunks of which the index has said so.
    pub(crate) fn reclaim_segment(
        &mut self,
        now: BootTime,
        view: &View,
        index: SegmentIndex,
        deadline: &mut Deadline,
    ) {
        if self.table[index].activity().dead_notices.get_chunks() != 0 {
            let notices = &mut self.table[index].activity_mut().dead_notices;
            notices.retain_chunks(
                |chunks, time| if deadline.wait_until(now, time) { chunks } else { 0 },
            );
        }
        let noticed = self.table[index].activity().dead_notices.get_chunks();
        if noticed & self.table[index].get_stored_chunks() != 0 {
            self.cancel_drop(now, index);
            self.delete_chunks(index, noticed & self.table[index].held, DeleteReason::Reclaimed);
        }
        let hinted = self.update_dead_hints(now, view, index, deadline);
        let segment = &mut self.table[index];
        segment.dead_chunks = hinted | noticed;
        if segment.get_stored_chunks() == 0 {
            self.reclaim.unanswered_ids.remove(&segment.id);
        }
    }

    /// Returns the chunks whose dead flags suspend decisions. At a new flag, a holder asks the index.
    fn update_dead_hints(
        &mut self,
        now: BootTime,
        view: &View,
        index: SegmentIndex,
        deadline: &mut Deadline,
    ) -> ChunkBitmap {
        let segment = &self.table[index];
        let (activity, volume_id) = (segment.activity(), segment.id.blob_id.volume_id);
        let mut flagged = activity.dead_notices.get_chunks();
        if segment.records.iter().any(|record| record.get_state().get_dead_chunks() != 0) {
            flagged = (self.subscriber.list_records(segment))
                .filter(|(_, link)| !self.epochs.is_superseded(volume_id, &link.epochs))
                .fold(flagged, |all, (record, _)| all | record.get_state().get_dead_chunks());
        }
        if flagged | activity.dead_hints.get_chunks() == 0 {
            return 0;
        }
        let mut hints = activity.dead_hints.clone();
        let new_chunks = flagged & !hints.get_chunks();
        if new_chunks & segment.get_stored_chunks() != 0 {
            self.checks.request_status(segment.id);
        }
        let duration = get_round_interval(view) * DEAD_HINT_ROUND_COUNT + DEAD_HINT_MARGIN;
        hints.insert_chunks(new_chunks, now + duration);
        let (known, mut hinted) = (segment.get_known_chunks(), 0);
        hints.retain_chunks(|chunks, time| match chunks & known != 0 {
            true if deadline.wait_until(now, time) => {
                hinted |= chunks;
                chunks
            }
            true if deadline.wait_until(now, time + duration * DEAD_HINT_PAUSE_FACTOR) => chunks,
            true => flagged,
            false => 0,
        });
        if hints != activity.dead_hints {
            self.table[index].activity_mut().dead_hints = hints;
        }
        hinted
    }
}
