//! Every question of the local peer to an index: the queues, the batches and the rate limit.
//!
//! Hints from neighbors, pulls and scrubs are collected for a *round*, which sends one request for
//! each volume, kind and page. The interval between rounds grows with the cluster, so that the
//! request rate at an index group does not.

use std::collections::BTreeSet;
use std::time::Duration;

use heronfs_proto::{BootTime, ChunkBitmap, SegmentId, VolumeId};
use heronfs_ring::View;
use rand::RngExt;

use crate::backoff::{Backoff, Deadline};
use crate::table::SegmentTable;
use crate::{
    IndexAnswer, IndexCheck, MAX_CHECKED_BLOB_COUNT, MAX_COMPARED_SEGMENT_COUNT, ReplicaControl,
    ReplicaOutput,
};

const MIN_ROUND_INTERVAL: Duration = Duration::from_millis(200);
/// All peers together start at most 50 rounds a second.
const ROUND_INTERVAL_PER_PEER: Duration = Duration::from_millis(20);
/// A status request starts only while fewer are outstanding. The lower limits of a round and of a
/// sweep leave requests free for the checks that precede a pull.
const MAX_URGENT_REQUEST_COUNT: usize = 8;
const MAX_ROUND_REQUEST_COUNT: usize = 4;
const MAX_SWEEP_REQUEST_COUNT: usize = 2;

type Queue = BTreeSet<SegmentId>;

#[derive(Debug, Default)]
struct Round {
    statuses: Queue,
    hashes: Queue,
}

#[derive(Debug, Default)]
pub(crate) struct IndexChecks {
    urgent_queue: Queue,
    sweep_queue: Queue,
    round: Round,
    next_round: Round,
    round_deadline: Deadline,
    /// The comparisons that the index could not answer yet.
    retry_queue: Queue,
    retry_backoff: Backoff,
    retry_deadline: Deadline,
    status_request_count: usize,
    has_hash_request: bool,
}

/// Returns the mean time from a hint or a pull to the request that it causes.
pub(crate) fn get_round_interval(view: &View) -> Duration {
    MIN_ROUND_INTERVAL.max(ROUND_INTERVAL_PER_PEER * view.estimate_peer_count().min(1 << 16) as u32)
}

/// Removes segments of one volume from `queue`, and returns their parts: at most `max_count`.
fn take_batch(queue: &mut Queue, table: &SegmentTable, max_count: usize) -> Option<Vec<SegmentId>> {
    let mut parts = Vec::<SegmentId>::new();
    while let Some(&segment_id) = queue.first()
        && parts.first().is_none_or(|it| it.blob_id.volume_id == segment_id.blob_id.volume_id)
        && parts.len() + table.list_parts(segment_id).count() <= max_count
    {
        parts.extend(table.list_parts(segment_id));
        queue.pop_first();
    }
    (!parts.is_empty()).then_some(parts)
}

/// Yields each segment of `parts`, with the chunks and the next of `answers` for each of its parts.
fn group_answers<T>(
    parts: &[SegmentId],
    mut answers: impl Iterator<Item = T>,
) -> impl Iterator<Item = (SegmentId, Vec<(ChunkBitmap, Option<T>)>)> {
    parts.chunk_by(|left, right| left.locate_part().0 == right.locate_part().0).map(move |parts| {
        let answers = parts.iter().map(|part| (part.locate_part().1, answers.next()));
        (parts[0].locate_part().0, answers.collect())
    })
}

impl IndexChecks {
    /// Asks at once whether the blob is dead.
    pub fn request_urgent_status(&mut self, segment_id: SegmentId) {
        self.urgent_queue.insert(segment_id);
    }

    /// Asks in the next round whether the blob is dead.
    pub fn request_status(&mut self, segment_id: SegmentId) {
        self.next_round.statuses.insert(segment_id);
    }

    /// Replacing an unfinished sweep would repeat its first volumes, and never reach the last.
    pub fn request_sweep(&mut self, segment_ids: Queue) {
        if self.sweep_queue.is_empty() {
            self.sweep_queue = segment_ids;
        }
    }

    /// Asks in the next round for the chunk hashes.
    pub fn request_hashes(&mut self, segment_id: SegmentId) {
        self.next_round.hashes.insert(segment_id);
    }

    /// Asks for the chunk hashes after the outstanding request.
    pub fn request_urgent_hashes(&mut self, segment_id: SegmentId) {
        self.round.hashes.insert(segment_id);
    }

    /// Asks for the chunk hashes again, after a delay that grows while any request is repeated.
    pub fn retry_hashes(&mut self, segment_id: SegmentId) {
        self.retry_queue.insert(segment_id);
    }

    pub fn awaits_hashes(&self, segment_id: SegmentId) -> bool {
        let queues = [&self.round.hashes, &self.next_round.hashes, &self.retry_queue];
        queues.iter().any(|queue| queue.contains(&segment_id))
    }

    /// Postpones the rest of this round's hash requests to `volume_id`, whose index has failed one.
    fn postpone_hashes(&mut self, volume_id: VolumeId) {
        let postponed = self.round.hashes.extract_if(.., |id| id.blob_id.volume_id == volume_id);
        self.retry_queue.extend(postponed);
    }

    pub fn poll_timeout(&self) -> Option<BootTime> {
        self.round_deadline.0.into_iter().chain(self.retry_deadline.0).min()
    }
}

impl ReplicaControl {
    /// Starts the round and the requests that are due.
    pub(crate) fn start_index_checks(&mut self, now: BootTime, view: &View) {
        self.advance_rounds(now, view);
        let checks = &mut self.checks;
        let queues = [
            (&mut checks.urgent_queue, MAX_URGENT_REQUEST_COUNT),
            (&mut checks.round.statuses, MAX_ROUND_REQUEST_COUNT),
            (&mut checks.sweep_queue, MAX_SWEEP_REQUEST_COUNT),
        ];
        for (queue, limit) in queues {
            while checks.status_request_count < limit
                && let Some(segment_ids) = take_batch(queue, &self.table, MAX_CHECKED_BLOB_COUNT)
            {
                checks.status_request_count += 1;
                self.outbox.push(ReplicaOutput::CheckIndex(IndexCheck::Statuses(segment_ids)));
            }
        }
        // The disk reads of one answer precede the next request.
        if !checks.has_hash_request
            && !self.reads.has_comparison()
            && let Some(segment_ids) =
                take_batch(&mut checks.round.hashes, &self.table, MAX_COMPARED_SEGMENT_COUNT)
        {
            checks.has_hash_request = true;
            self.outbox.push(ReplicaOutput::CheckIndex(IndexCheck::Hashes(segment_ids)));
        }
    }

    fn advance_rounds(&mut self, now: BootTime, view: &View) {
        let checks = &mut self.checks;
        if checks.retry_deadline.take_if_due(now) {
            checks.next_round.hashes.append(&mut checks.retry_queue);
        }
        if checks.round_deadline.take_if_due(now) {
            let Round { mut statuses, hashes } = std::mem::take(&mut checks.next_round);
            checks.round.statuses.append(&mut statuses);
            for segment_id in hashes {
                // One request covers all the pulls of a segment.
                let segment = self.table.find(segment_id).map(|index| &self.table[index]);
                let is_pulling = segment.is_some_and(|it| it.activity().pull.has_claim());
                let round = if is_pulling { &mut checks.next_round } else { &mut checks.round };
                round.hashes.insert(segment_id);
            }
        }
        if checks.retry_deadline.0.is_none() && !checks.retry_queue.is_empty() {
            checks.retry_backoff.expire_failures(now, &mut Deadline::default());
            checks.retry_backoff.record_failure(now, &mut self.rng);
            checks.retry_deadline.schedule(checks.retry_backoff.retry_time);
        }
        let Round { statuses, hashes } = &checks.next_round;
        if checks.round_deadline.0.is_none() && !(statuses.is_empty() && hashes.is_empty()) {
            let delay = get_round_interval(view).mul_f64(self.rng.random_range(0.5..1.5));
            checks.round_deadline.schedule(now + delay);
        }
    }

    /// Applies the answer to `check`, unless a forced recovery supersedes it.
    pub(crate) fn finish_index_check(
        &mut self,
        now: BootTime,
        check: IndexCheck,
        answer: IndexAnswer,
    ) {
        let volume_id = check.get_volume_id();
        let is_accepted = self.accept_answer(now, volume_id, answer.epochs.as_ref());
        let is_usable = is_accepted && answer.segments.len() == check.segment_ids().len();
        let records = answer.segments.into_iter().filter(|_| is_usable);
        match check {
            IndexCheck::Statuses(segment_ids) => {
                let count = &mut self.checks.status_request_count;
                *count = count.saturating_sub(1);
                for (segment_id, statuses) in group_answers(&segment_ids, records.map(|it| it.0)) {
                    self.apply_statuses(now, segment_id, &statuses);
                }
            }
            IndexCheck::Hashes(segment_ids) => {
                self.checks.has_hash_request = false;
                if !is_usable {
                    self.checks.postpone_hashes(volume_id);
                }
                for (segment_id, records) in group_answers(&segment_ids, records) {
                    self.apply_hashes(segment_id, records);
                }
            }
        }
    }
}
