//! Both ends of the drop protocol: mark, ask the witnesses, then delete or unmark.

use std::collections::BTreeMap;
use std::time::Duration;

use heronfs_proto::replica::{DropPlan, ReplicaBody, WitnessReply, WitnessRequest};
use heronfs_proto::{
    BootTime, CHUNKS_PER_SEGMENT, ChunkBitmap, Contact, MAX_COPIES, MIN_COPIES, PeerId,
    SegmentHashes, SegmentId,
};
use heronfs_ring::View;
use rand::RngExt;
use rand::seq::SliceRandom;

use crate::backoff::Backoff;
use crate::chunk_reads::ReadPurpose;
use crate::counts::CopyCounts;
use crate::mark::Mark;
use crate::plan::drop::count_move_witnesses;
use crate::table::SegmentIndex;
use crate::{DeleteReason, ReplicaControl};

/// Every reply must arrive within this time of the mark. A plan is discarded after the same time.
const WITNESS_TIMEOUT: Duration = Duration::from_secs(10);
/// A witness learns the outcome of a move within this time, from a digest at the latest.
const MOVE_OUTCOME_TIMEOUT: Duration = Duration::from_secs(90);
/// No further drop starts while this many chunks are marked.
pub(crate) const MAX_MARKED_CHUNK_COUNT: u32 = 64;
/// A witness that has this many chunks to re-hash declines to re-hash more.
const MAX_VERIFYING_CHUNK_COUNT: u32 = 256;
/// A witness that has this many reads outstanding confirms nothing.
const MAX_READ_COUNT: usize = 512;
/// The further witnesses of a proposal are not asked.
const MAX_PROPOSED_WITNESS_COUNT: usize = 64;

#[derive(Debug, Default)]
pub(crate) struct Drops {
    /// The drops that wait for their turn, each with its expiry; at most one for each held segment.
    queue: BTreeMap<SegmentIndex, (DropPlan, BootTime)>,
    /// The attempts by nonce.
    attempts: BTreeMap<u64, Attempt>,
}

#[derive(Debug)]
struct Attempt {
    index: SegmentIndex,
    mark: Mark,
    plan: DropPlan,
    deadline: BootTime,
    /// The hashes of the marked chunks, once they are read, and the replies that wait for them.
    hashes: Option<SegmentHashes>,
    replies: BTreeMap<Contact, WitnessReply>,
}

impl Drops {
    /// Replaces the queued plan of a segment.
    pub fn set_plan(&mut self, now: BootTime, index: SegmentIndex, plan: Option<DropPlan>) {
        match plan {
            Some(plan) => self.queue.insert(index, (plan, now + WITNESS_TIMEOUT)),
            None => self.queue.remove(&index),
        };
    }

    /// Ends the attempt of a segment whose marked chunks are all lost. Its replies must not decide a
    /// later mark, of this segment or of another that reuses `index`.
    pub fn remove_attempt(&mut self, index: SegmentIndex) {
        self.attempts.retain(|_, attempt| attempt.index != index);
    }

    pub fn poll_timeout(&self) -> Option<BootTime> {
        self.attempts.values().map(|attempt| attempt.deadline).min()
    }

    fn count_marked_chunks(&self) -> u32 {
        self.attempts.values().map(|attempt| attempt.plan.chunks.count_ones()).sum()
    }
}

/// Returns the `count` lowest bits of `chunks` that are set.
pub(crate) fn take_chunks(chunks: ChunkBitmap, count: u32) -> ChunkBitmap {
    chunks & !(0..count).fold(chunks, |rest, _| rest & rest.wrapping_sub(1))
}

impl ReplicaControl {
    /// Starts a drop of the held segment `segment_id`, whatever the counts are. For tests.
    #[doc(hidden)]
    pub fn attempt_drop(
        &mut self,
        now: BootTime,
        view: &View,
        segment_id: SegmentId,
        plan: DropPlan,
    ) {
        if let Some(index) = self.table.find(segment_id) {
            self.start_drop(now, view, index, plan);
        }
        self.handle_timeout(now, view);
    }

    pub(crate) fn start_drops(&mut self, now: BootTime, view: &View) {
        while !self.drops.queue.is_empty()
            && self.drops.count_marked_chunks() < MAX_MARKED_CHUNK_COUNT
            && self.try_acquire_start_permit(now)
        {
            if let Some((index, (plan, expiry))) = self.drops.queue.pop_first()
                && now < expiry
                && view.local().has_counted_copies()
            {
                self.start_drop(now, view, index, plan);
            }
        }
    }

    pub(crate) fn start_drop(
        &mut self,
        now: BootTime,
        view: &View,
        index: SegmentIndex,
        mut plan: DropPlan,
    ) {
        let segment = &mut self.table[index];
        let activity = segment.activity();
        let backoff = activity.drop_backoff;
        // Each failure halves the batch, so that witnesses with slow disks can reply in time.
        let batch_size = CHUNKS_PER_SEGMENT >> backoff.failure_count.min(6);
        plan.chunks = take_chunks(
            plan.chunks & segment.held & !activity.get_transferring_chunks(),
            batch_size,
        );
        if plan.chunks == 0 || activity.marked != 0 || backoff.retry_time > now {
            return;
        }
        #[cfg(feature = "naive-policy")]
        if self.config.policy == crate::Policy::Naive && plan.required_count == 0 {
            return self.delete_chunks(index, plan.chunks, DeleteReason::Dropped);
        }
        segment.held &= !plan.chunks;
        segment.activity_mut().marked = plan.chunks;
        self.table.mark_dirty(index);

        let local = view.local().contact;
        plan.witnesses.retain(|(contact, _)| contact.peer_id != local.peer_id);
        plan.witnesses.shuffle(&mut self.rng);
        let (nonce, segment_id) = (self.rng.random(), self.table[index].id);
        let mut verifier_counts = CopyCounts::default();
        for &(contact, held) in &plan.witnesses {
            let chunks_to_verify = plan.chunks & held & verifier_counts.select_below(MIN_COPIES);
            verifier_counts.add(chunks_to_verify);
            let request = WitnessRequest {
                nonce,
                segment_id,
                chunks_to_verify,
                reply_address: local.address,
                is_move: plan.is_move,
                marked: plan.chunks,
            };
            self.outbox.send(contact, ReplicaBody::RequestWitness(request));
        }
        let witness_ids = plan.witnesses.iter().map(|(contact, _)| contact.peer_id).collect();
        let mark = Mark::new(nonce, plan.chunks, plan.required_count, witness_ids);
        self.start_read(segment_id, plan.chunks, 0, ReadPurpose::Drop(nonce));
        let (deadline, replies) = (now + WITNESS_TIMEOUT, BTreeMap::new());
        let attempt = Attempt { index, mark, plan, deadline, hashes: None, replies };
        self.drops.attempts.insert(nonce, attempt);
    }

    pub(crate) fn handle_witness_reply(
        &mut self,
        now: BootTime,
        witness_id: PeerId,
        reply: WitnessReply,
    ) {
        let Some(attempt) = self.drops.attempts.get_mut(&reply.nonce) else { return };
        let mut witnesses = attempt.plan.witnesses.iter();
        if let Some(&(contact, _)) = witnesses.find(|(contact, _)| contact.peer_id == witness_id) {
            attempt.replies.entry(contact).or_insert(reply);
            self.count_replies(now, reply.nonce);
        }
    }

    /// Supplies the `hashes` of the chunks that the drop with `nonce` has marked.
    pub(crate) fn set_marked_hashes(&mut self, now: BootTime, nonce: u64, hashes: SegmentHashes) {
        if let Some(attempt) = self.drops.attempts.get_mut(&nonce) {
            attempt.hashes = Some(hashes);
            self.count_replies(now, nonce);
        }
    }

    /// Counts the witnesses that have the local content. After a mismatch, both ask the index.
    fn count_replies(&mut self, now: BootTime, nonce: u64) {
        // After a pause, the reply can arrive before the timer.
        self.expire_drops(now);
        let Some(Attempt { index, mark, hashes: Some(hashes), replies, .. }) =
            self.drops.attempts.get_mut(&nonce)
        else {
            return;
        };
        let segment_id = self.table[*index].id;
        for (witness, mut reply) in std::mem::take(replies) {
            // Release 0.2.0 sends no digest, and is refused once feature level 3 is finalized.
            if let Some(digest) = reply.digest {
                let is_equal = hashes.compare_digest(digest);
                reply.confirmed &= if is_equal == Some(true) { digest.chunks } else { 0 };
                if is_equal == Some(false) {
                    self.checks.request_urgent_hashes(segment_id);
                    self.outbox.send(witness, ReplicaBody::ReportMismatch(segment_id));
                }
            }
            mark.add_reply(witness.peer_id, reply);
        }
        if let Some(chunks) = mark.get_decision() {
            self.finish_drop(now, nonce, chunks);
        }
    }

    pub(crate) fn expire_drops(&mut self, now: BootTime) {
        while let Some((&nonce, _)) =
            self.drops.attempts.iter().find(|(_, attempt)| attempt.deadline <= now)
        {
            self.finish_drop(now, nonce, 0);
        }
    }

    /// Unmarks the chunks of a segment, if it has any.
    pub(crate) fn cancel_drop(&mut self, now: BootTime, index: SegmentIndex) {
        if let Some((&nonce, _)) =
            self.drops.attempts.iter().find(|(_, attempt)| attempt.index == index)
        {
            self.finish_drop(now, nonce, 0);
        }
    }

    /// Deletes `confirmed_chunks`, which is final, and unmarks the other chunks of the attempt.
    fn finish_drop(&mut self, now: BootTime, nonce: u64, confirmed_chunks: ChunkBitmap) {
        let Some(Attempt { index, plan, .. }) = self.drops.attempts.remove(&nonce) else { return };
        let segment = &mut self.table[index];
        let activity = segment.activity_mut();
        let marked = std::mem::take(&mut activity.marked);
        // A part is confirmed if the witnesses' disks are busy, and a pause would not make it larger.
        if confirmed_chunks == plan.chunks {
            activity.drop_backoff = Backoff::default();
        } else if confirmed_chunks == 0 {
            activity.drop_backoff.record_failure(now, &mut self.rng);
        }
        segment.held |= marked;
        let segment_id = segment.id;
        self.delete_chunks(index, marked & confirmed_chunks, DeleteReason::Dropped);
        if plan.is_move && confirmed_chunks != 0 {
            // The witnesses must see the lower count first, or they end the refill at once.
            self.publish_state(now, index);
            self.publisher.flush(now, &mut self.outbox);
            for (contact, _) in plan.witnesses {
                self.outbox.send(contact, ReplicaBody::Moved(segment_id));
            }
        }
    }

    /// A proposal cannot lower the number of witnesses below that of the local peer's own rules.
    pub(crate) fn handle_drop_proposal(
        &mut self,
        now: BootTime,
        view: &View,
        segment_id: SegmentId,
        mut plan: DropPlan,
    ) {
        plan.required_count =
            plan.required_count.max(match (plan.is_move, view.local().retiring) {
                (false, _) => MAX_COPIES,
                (true, false) => count_move_witnesses(self.config.parameters.target_copies),
                (true, true) => MIN_COPIES,
            });
        plan.witnesses.truncate(MAX_PROPOSED_WITNESS_COUNT);
        if let Some(index) = self.table.find(segment_id) {
            // The witnesses must hear of the drop, even if no lookup has returned them yet.
            for &(contact, _) in &plan.witnesses {
                if contact.peer_id != view.local().peer_id() && self.publisher.has_spare_streams() {
                    self.publisher.add_host(now, view.local(), contact, &mut self.outbox);
                }
            }
            self.drops.set_plan(now, index, Some(plan));
        }
    }

    pub(crate) fn handle_witness_request(
        &mut self,
        now: BootTime,
        view: &View,
        sender_id: PeerId,
        mut request: WitnessRequest,
    ) {
        if let Some(index) = self.table.find(request.segment_id).filter(|_| request.is_move) {
            self.table[index].activity_mut().move_deadline = Some(now + MOVE_OUTCOME_TIMEOUT);
            self.table.mark_dirty(index);
        }
        let contact = Contact { peer_id: sender_id, address: request.reply_address };
        let held = self.get_held_chunks(request.segment_id);
        request.chunks_to_verify &= held;
        let may_verify = self.reads.count_verifying_chunks() < MAX_VERIFYING_CHUNK_COUNT;
        let chunks_to_verify = if may_verify { request.chunks_to_verify } else { 0 };
        let chunks = request.marked & held;
        if chunks | chunks_to_verify == 0 || self.reads.count_reads() >= MAX_READ_COUNT {
            return self.send_witness_reply(view, contact, request, 0, &SegmentHashes::default());
        }
        let purpose = ReadPurpose::Witness(contact, request);
        self.start_read(request.segment_id, chunks, chunks_to_verify, purpose);
    }

    /// Confirms the chunks that are unmarked now, except those that were not verified as requested.
    pub(crate) fn send_witness_reply(
        &mut self,
        view: &View,
        contact: Contact,
        request: WitnessRequest,
        verified: ChunkBitmap,
        hashes: &SegmentHashes,
    ) {
        // The request may have arrived on a connection that the local peer dialed.
        let is_counted = view.local().has_counted_copies() && view.is_address_confirmed();
        let held = if is_counted { self.get_held_chunks(request.segment_id) } else { 0 };
        let confirmed = held & (verified | !request.chunks_to_verify);
        let digest = Some(hashes.compute_digest(request.marked));
        let reply = WitnessReply { nonce: request.nonce, confirmed, verified, digest };
        self.outbox.send(contact, ReplicaBody::Witness(reply));
    }
}
