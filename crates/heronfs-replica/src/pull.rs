//! The pulls of claimed chunks: their start, their sources and their end.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use heronfs_proto::transfer::TrafficClass;
use heronfs_proto::{BootTime, CHUNKS_PER_SEGMENT, ChunkBitmap, ChunkId, Contact, PeerId};
use heronfs_ring::View;
use rand::RngExt;

use crate::backoff::{Backoff, Deadline};
use crate::counts::CopyCounts;
use crate::plan::pull::PullPlan;
use crate::pull_queue::{ChunkGroup, PullQueues, QueueEntry};
use crate::repair_budget::RepairBudget;
use crate::segment::Segment;
use crate::table::SegmentIndex;
use crate::{MAX_ACTIVE_PULL_COUNT, ReplicaControl, ReplicaOutput};

/// A pull starts only while fewer than this many are outstanding, indexed by its class. A class can
/// be slow, so it leaves slots free for the higher ones.
const PULL_COUNT_LIMITS: [usize; 3] = [MAX_ACTIVE_PULL_COUNT, 12, 4];
/// This many pulls fill a source's link. More would wait there, and take the slots of pulls whose
/// sources are idle.
const MAX_PULLS_PER_SOURCE: usize = 4;
/// The search for a segment with a free source, which follows every input, ends after this many.
const MAX_SCANNED_SEGMENT_COUNT: usize = 32;
/// A claim waits this long for a competing one, because a short pull ends before it can be cancelled.
/// The pull of a last copy does not wait.
const CLAIM_DELAY: Duration = Duration::from_millis(100);
/// A pull starts after this time if the index has not said whether the blob is dead.
const INDEX_TIMEOUT: Duration = Duration::from_secs(1);
/// A source whose oldest pull is older than this is congested, and repair spreads to the others.
const CONGESTION_AGE: Duration = Duration::from_secs(1);
/// A pull with several sources starts again at this age, because its last source can stall it.
const MAX_PULL_AGE: Duration = Duration::from_secs(120);
/// Delayed pulls renew their claims at this interval, a quarter of the time for which those are valid.
const CLAIM_RENEWAL_INTERVAL: Duration = Duration::from_secs(5);
/// The sources of repairs are probed at this interval.
const SOURCE_PROBE_INTERVAL: Duration = Duration::from_millis(250);

/// The pulls of one segment.
#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct PullState {
    pub plan: PullPlan,
    /// The chunks with an outstanding [`ReplicaOutput::Pull`].
    pub active: ChunkBitmap,
    /// Those that were cancelled.
    cancelled: ChunkBitmap,

    backoff: Backoff,
    /// The chunks that are not claimed until the backoff ends.
    released: ChunkBitmap,
    /// The time of the claim, and the time at which the wait for the index ends.
    times: Option<(BootTime, BootTime)>,
    /// The claimed chunks, as [`Pulls::queues`] has them.
    groups: Vec<ChunkGroup>,
}

impl PullState {
    /// Lets the pulls start, because the index has answered.
    pub fn end_index_wait(&mut self) {
        self.times = self.times.map(|(claim_time, _)| (claim_time, claim_time));
    }

    /// Returns whether at least one claimed chunk of the segment still has to be fetched.
    pub fn has_claim(&self) -> bool {
        self.plan.claimed != 0
    }

    /// Returns whether the last pull of the segment has failed, recently.
    pub fn has_failed(&self) -> bool {
        self.backoff.failure_count > 0
    }

    pub fn get_released_chunks(&self, now: BootTime) -> ChunkBitmap {
        if now < self.backoff.retry_time { self.released } else { 0 }
    }

    /// Counts the claimed chunks that are below the repair threshold.
    pub fn count_repairs(&self) -> u32 {
        self.groups.iter().map(|group| group.repair_count).sum()
    }

    fn get_group_chunks(&self, sole_source_id: Option<PeerId>) -> ChunkBitmap {
        self.groups.iter().find(|it| it.sole_source_id == sole_source_id).map_or(0, |it| it.chunks)
    }
}

#[derive(Debug, Default)]
pub(crate) struct Pulls {
    pub queues: PullQueues,
    pub budget: RepairBudget,
    active: BTreeMap<ChunkId, ActivePull>,
    pub probe_deadline: Deadline,
    /// No claim needs a renewal before this time.
    renewal_time: BootTime,
}

#[derive(Debug)]
struct ActivePull {
    /// The sources, in the order in which it tries them.
    source_ids: Vec<PeerId>,
    class: TrafficClass,
    start_time: BootTime,
}

impl Pulls {
    fn list_active(&self, source_id: PeerId) -> impl Iterator<Item = &ActivePull> + Clone {
        self.active.values().filter(move |pull| pull.source_ids.first() == Some(&source_id))
    }

    /// Returns whether a further pull of `class` would only wait at `source_id`.
    fn is_saturated(&self, source_id: PeerId, class: TrafficClass) -> bool {
        let pulls_ahead = self.list_active(source_id).filter(|pull| pull.class <= class);
        pulls_ahead.count() >= MAX_PULLS_PER_SOURCE
    }

    /// The pulls at one sole source take no slot of the background class, because it can stall them.
    fn has_free_slot(&self, class: TrafficClass) -> bool {
        let sole_sources =
            self.active.values().map(|pull| &pull.source_ids).filter(|ids| ids.len() == 1);
        let counts =
            sole_sources.clone().map(|ids| sole_sources.clone().filter(|it| *it == ids).count());
        let limit = PULL_COUNT_LIMITS[class as usize];
        self.active.len() < limit
            || class == TrafficClass::Background
                && self.active.len()
                    < limit + counts.max().unwrap_or(0).min(2 * MAX_PULLS_PER_SOURCE)
    }

    /// Queues the rarest chunks of each group that have no pull yet, if the segment `is_ready`.
    fn update_queues(&mut self, index: SegmentIndex, state: &mut PullState, is_ready: bool) {
        for group in &mut state.groups {
            self.queues.remove_group(group);
            let waiting = state.plan.select_most_urgent(group.chunks & !state.active);
            let waiting = waiting.zip(state.times).filter(|_| is_ready);
            group.entry =
                waiting.map(|((priority, _), (claim_time, _))| (priority, claim_time, index));
            self.queues.insert_group(group);
        }
    }
}

impl ReplicaControl {
    /// Adopts `plan`: cancels the pulls that it no longer claims, and queues the new ones.
    pub(crate) fn apply_pull_plan(
        &mut self,
        now: BootTime,
        index: SegmentIndex,
        plan: PullPlan,
        deadline: &mut Deadline,
    ) {
        let segment = &self.table[index];
        if plan == PullPlan::default() && !segment.has_activity() {
            return;
        }
        let segment_id = segment.id;
        // A pull without a source would otherwise wait for the long timeout of its last one.
        let orphaned = self.select_pulls(index, |pull, holder_ids| {
            !pull.source_ids.iter().any(|id| holder_ids.contains(id))
                || holder_ids.len() > 1 && now - pull.start_time >= MAX_PULL_AGE
        });
        let may_be_burst = self.absences.may_be_repair_burst(self.get_unix_seconds(now));
        let groups = if plan.claimed == 0 { Vec::new() } else { self.group_claims(index, plan) };
        let state = &mut self.table[index].activity_mut().pull;
        state.plan = plan;
        state.groups.iter().for_each(|group| self.pulls.queues.remove_group(group));
        let has_other_repairs = self.pulls.queues.count_repairs() > 0;
        state.groups = groups;
        state.groups.iter().for_each(|group| self.pulls.queues.insert_group(group));
        self.pulls.budget.record_backlog(now, self.pulls.queues.count_repair_backlog() > 0);
        for chunk_id in segment_id.list_chunks(state.active & !state.cancelled) {
            // A pull whose class has risen starts again, or it would wait for the rest of its segment.
            let class = self.pulls.active[&chunk_id].class;
            if plan.get_class(chunk_id.bit()).is_none_or(|planned_class| planned_class < class)
                || orphaned & chunk_id.bit() != 0
            {
                state.cancelled |= chunk_id.bit();
                self.outbox.push(ReplicaOutput::CancelPull(chunk_id));
            }
        }
        if !state.has_claim() {
            state.times = None;
        } else if state.times.is_none() && (plan.repairs == 0 || has_other_repairs || may_be_burst)
        {
            // Moves, and the repairs after a mass loss, start together and would overload the voters.
            state.times = Some((now, now));
        } else if state.times.is_none() {
            state.times = Some((now, now + INDEX_TIMEOUT));
            self.checks.request_urgent_status(segment_id);
        }
        let claim_delay = if plan.last_copies == 0 { CLAIM_DELAY } else { Duration::ZERO };
        let claim_delay = claim_delay + self.lag.get_delay(now);
        let is_ready = state.times.is_some_and(|(claim_time, index_deadline)| {
            !deadline.wait_until(now, index_deadline.max(claim_time + claim_delay))
        });
        self.pulls.update_queues(index, state, is_ready);
        state.backoff.expire_failures(now, deadline);
        state.released = state.get_released_chunks(now);
        if state.has_claim() {
            deadline.schedule(now + MAX_PULL_AGE / 2);
        }
    }

    /// Returns the chunks of a segment whose running pull satisfies `is_selected`, which also gets
    /// the current holders of that chunk.
    fn select_pulls(
        &self,
        index: SegmentIndex,
        is_selected: impl Fn(&ActivePull, &[PeerId]) -> bool,
    ) -> ChunkBitmap {
        let segment = &self.table[index];
        let state = &segment.activity().pull;
        let selected = segment.id.list_chunks(state.active & !state.cancelled).filter(|chunk_id| {
            let records = self.subscriber.list_records(segment);
            let holders = records.filter(|(record, _)| record.held & chunk_id.bit() != 0);
            let holder_ids = Vec::from_iter(holders.map(|(_, link)| link.peer.peer_id()));
            is_selected(&self.pulls.active[chunk_id], &holder_ids)
        });
        selected.fold(0, |chunks, chunk_id| chunks | chunk_id.bit())
    }

    /// Renews the claims, so that a slow source gets no further claimants, and restarts the old pulls
    /// of chunks that have gained a holder. A pull keeps its verified blocks.
    pub(crate) fn handle_pull_delay(&mut self, now: BootTime) {
        self.pulls.budget.record_source_delay(now);
        if self.pulls.renewal_time <= now && !self.pulls.active.is_empty() {
            self.pulls.renewal_time = now + CLAIM_RENEWAL_INTERVAL;
            self.publisher.renew_claims(&mut self.outbox);
        }
        for segment_id in BTreeSet::from_iter(self.pulls.active.keys().map(|id| id.segment_id())) {
            let index = self.table.find(segment_id).expect("a pull keeps its segment");
            let outdated = self.select_pulls(index, |pull, holder_ids| {
                now - pull.start_time > CONGESTION_AGE
                    && holder_ids.iter().any(|id| !pull.source_ids.contains(id))
            });
            self.table[index].activity_mut().pull.cancelled |= outdated;
            for chunk_id in segment_id.list_chunks(outdated) {
                self.outbox.push(ReplicaOutput::CancelPull(chunk_id));
            }
        }
    }

    /// Returns the chunks of `segment` whose only holder has sent too many uncompared ones.
    pub(crate) fn select_refused_chunks(&self, view: &View, segment: &Segment) -> ChunkBitmap {
        let (mut refused, mut accepted) = (0, 0);
        for (record, link) in self.subscriber.list_records(segment) {
            match self.accepts_source(view, &link.peer, segment.id.blob_id.volume_id) {
                true => accepted |= record.held,
                false => {
                    (accepted, refused) = (accepted | refused & record.held, refused | record.held)
                }
            }
        }
        refused & !accepted
    }

    /// Returns the claimed chunks of `plan`, grouped by their sole source.
    fn group_claims(&self, index: SegmentIndex, plan: PullPlan) -> Vec<ChunkGroup> {
        let list_records = || self.subscriber.list_records(&self.table[index]);
        let counts = CopyCounts::from_iter(list_records().map(|(record, _)| record.held));
        let sole_chunks = counts.select_at_least(1) & counts.select_below(2);
        let groups = list_records()
            .map(|(record, link)| (Some(link.peer.peer_id()), record.held & sole_chunks));
        let build_group = |(sole_source_id, chunks): (_, ChunkBitmap)| {
            let chunks = chunks & plan.claimed;
            let repair_count = (chunks & plan.repairs).count_ones();
            (chunks != 0).then_some(ChunkGroup {
                sole_source_id,
                chunks,
                repair_count,
                entry: None,
            })
        };
        groups.chain([(None, !sole_chunks)]).filter_map(build_group).collect()
    }

    /// Returns the first queue entry that can start a pull, and its chunks that have a free source.
    fn select_next_pull(&self) -> Option<(QueueEntry, ChunkBitmap)> {
        let candidates = self.pulls.queues.list_queues().filter_map(|(sole_source_id, entries)| {
            let scanned_count =
                if sole_source_id.is_some() { 1 } else { MAX_SCANNED_SEGMENT_COUNT };
            (entries.iter().take(scanned_count))
                .take_while(|((_, class), ..)| self.pulls.has_free_slot(*class))
                .map(|&entry| (entry, self.select_startable_chunks(entry, sole_source_id)))
                .find(|&(_, chunks)| chunks != 0)
        });
        candidates.min()
    }

    fn select_startable_chunks(
        &self,
        entry: QueueEntry,
        sole_source_id: Option<PeerId>,
    ) -> ChunkBitmap {
        let ((_, class), _, index) = entry;
        let (segment, state) = (&self.table[index], &self.table[index].activity().pull);
        let waiting =
            state.plan.select_most_urgent(state.get_group_chunks(sole_source_id) & !state.active);
        let (_, waiting) = waiting.expect("a queued group has a waiting chunk");
        let free_sources = (self.subscriber.list_records(segment))
            .filter(|(_, link)| !self.pulls.is_saturated(link.peer.peer_id(), class));
        waiting & free_sources.fold(0, |chunks, (record, _)| chunks | record.held)
    }

    pub(crate) fn start_pulls(&mut self, now: BootTime, view: &View) {
        while let Some((((_, class), claim_time, index), waiting)) = self.select_next_pull()
            && (self.table[index].activity().pull.active != 0 || self.try_acquire_start_permit(now))
        {
            let segment_id = self.table[index].id;
            let state = &mut self.table[index].activity_mut().pull;
            // Peers that pull from one source start at different chunks, and then serve each other.
            let seed = view.local().peer_id().ring_key().0
                ^ (claim_time - BootTime::ZERO).as_nanos() as u64;
            let offset = heronfs_proto::mix_hash(seed) as u32 % CHUNKS_PER_SEGMENT;
            let bit = 1u64.rotate_left(waiting.rotate_right(offset).trailing_zeros() + offset);
            state.active |= bit;

            self.pulls.update_queues(index, state, true);
            let has_failed = state.has_failed();
            let chunk_id = segment_id.list_chunks(bit).next().expect("one bit is set");
            let mut sources = self.list_sources(now, view, index, bit, class);
            let source_ids = sources.iter().map(|source| source.peer_id).collect();
            if sources.len() > 1 && !has_failed {
                // A pull would otherwise switch to it while the others are busy.
                sources.retain(|source| !self.suspect_content.is_avoided(now, source.peer_id));
            }
            self.pulls.active.insert(chunk_id, ActivePull { source_ids, class, start_time: now });
            self.outbox.push(ReplicaOutput::Pull { chunk_id, sources, class });
            if class == TrafficClass::Repair {
                self.pulls.probe_deadline.schedule(now + SOURCE_PROBE_INTERVAL);
            }
        }
    }

    /// Probes the sources of repairs, whose failure would leave a last copy.
    pub(crate) fn probe_sources(&mut self, now: BootTime) {
        let repairs = self.pulls.active.values().filter(|pull| pull.class == TrafficClass::Repair);
        for source_id in
            BTreeSet::from_iter(repairs.filter_map(|pull| pull.source_ids.first().copied()))
        {
            self.outbox.push(ReplicaOutput::Probe(source_id));
            self.pulls
                .probe_deadline
                .schedule(now + SOURCE_PROBE_INTERVAL + self.lag.get_delay(now));
        }
    }

    /// Returns the holders of a chunk, best first: not avoided, responsive, neither saturated nor
    /// congested, with an idle link, in the local zone, and with the fewest outstanding pulls. The last
    /// criterion gives each of two sources a share in proportion to its rate.
    fn list_sources(
        &mut self,
        now: BootTime,
        view: &View,
        index: SegmentIndex,
        bit: ChunkBitmap,
        class: TrafficClass,
    ) -> Vec<Contact> {
        let mut peers: Vec<_> = (self.subscriber.list_records(&self.table[index]))
            .filter_map(|(record, link)| (record.held & bit != 0).then_some(&link.peer))
            .collect();
        peers.sort_by_cached_key(|peer| {
            let pulls = self.pulls.list_active(peer.peer_id());
            let is_congested = class != TrafficClass::Background
                && pulls.clone().any(|pull| now - pull.start_time > CONGESTION_AGE);
            let disadvantages = [
                is_congested,
                is_congested || peer.link_busy,
                is_congested || peer.zone != view.local().zone,
            ];
            (
                self.suspect_content.is_avoided(now, peer.peer_id()),
                view.is_suspected(peer.peer_id()),
                self.pulls.is_saturated(peer.peer_id(), class),
                disadvantages,
                pulls.count(),
                self.rng.random::<u32>(),
            )
        });
        peers.into_iter().map(|peer| peer.contact).collect()
    }

    pub(crate) fn finish_pull(
        &mut self,
        now: BootTime,
        view: &View,
        chunk_id: ChunkId,
        stored_length: Option<u32>,
    ) {
        let is_stored = stored_length.is_some();
        let index = self.table.find_or_insert(chunk_id.segment_id());
        let (state, bit) = (&mut self.table[index].activity_mut().pull, chunk_id.bit());
        let Some(pull) = self.pulls.active.remove(&chunk_id) else { return };
        if is_stored {
            self.pulls.budget.record_pull(now);
            state.backoff = Backoff::default();
            state.plan.claimed &= !bit;
        } else if state.cancelled & bit == 0 {
            // The claim is released for the duration, so that another peer can take over. A chunk that
            // only one peer advertises may not exist, so its failure releases no chunk of other peers.
            let released = match pull.source_ids[..] {
                [source_id] => bit | state.get_group_chunks(Some(source_id)),
                _ => ChunkBitmap::MAX,
            };
            state.released = state.get_released_chunks(now) | released;
            if state.backoff.retry_time <= now {
                state.backoff.record_failure(now, &mut self.rng);
            }
            state.plan.claimed &= !released;
        }
        state.active &= !bit;
        state.cancelled &= !bit;

        self.finish_transfer(index, bit, is_stored, pull.class == TrafficClass::Background);
        if let Some(length) = stored_length {
            self.record_pull(view, chunk_id, length, &pull.source_ids);
            self.tier_moves.withdraw_offer(chunk_id.segment_id());
        }
    }
}
