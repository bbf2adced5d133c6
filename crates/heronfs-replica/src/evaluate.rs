//! The evaluation of one segment: count, decide, act and publish.

use std::time::Duration;

use heronfs_proto::codec::encode;
use heronfs_proto::replica::{DropPlan, ReplicaBody, SegmentFlags, SegmentState};
use heronfs_proto::{BootTime, ChunkBitmap, Contact, MIN_COPIES};
use heronfs_ring::View;

use crate::plan::drop::{get_surplus_start, plan_drops};
use crate::plan::fill::plan_fill;
use crate::plan::pull::{PullPlan, count_blocked_repairs, plan_pull};
use crate::plan::rank::PeerClass;
use crate::plan::{Census, Context, Schedule};
use crate::segment::{FillState, Segment};
use crate::table::{SegmentIndex, set_membership};
use crate::{DeleteReason, ReplicaControl, ReplicaOutput};

/// The primary repeats a proposal to a guest at most this often.
const PROPOSAL_INTERVAL: Duration = Duration::from_secs(2);
/// The local claim postpones the fill and drop decisions of the evaluation that withdraws it. They
/// are made again after this long.
const WITHDRAWN_CLAIM_DELAY: Duration = Duration::from_millis(100);

impl ReplicaControl {
    pub(crate) fn evaluate_segment(&mut self, now: BootTime, view: &View, index: SegmentIndex) {
        let mut schedule = Schedule::default();
        self.reclaim_segment(now, view, index, &mut schedule.deadline);
        let pull_plan = if self.table[index].is_dead() {
            self.suspend_decisions(index);
            PullPlan::default()
        } else {
            self.decide_segment(now, view, index, &mut schedule)
        };
        self.eviction.set_blocked_count(now, index, schedule.blocked_repair_count);
        let had_claim = self.table[index].activity().pull.has_claim();
        self.apply_pull_plan(now, index, pull_plan, &mut schedule.deadline);
        let segment = &self.table[index];
        if had_claim && !segment.activity().pull.has_claim() {
            schedule.deadline.schedule(now + WITHDRAWN_CLAIM_DELAY);
        }
        let is_at_risk = view.local().leaving && self.is_needed_as_source(now, view, index);
        set_membership(&mut self.segments_at_risk, index, is_at_risk);
        set_membership(&mut self.waiting_segments, index, schedule.depends_on_view || is_at_risk);

        let segment = &mut self.table[index];
        if segment.has_activity() {
            let activity = segment.activity_mut();
            activity.drop_backoff.expire_failures(now, &mut schedule.deadline);
            activity.move_deadline.take_if(|time| !schedule.deadline.wait_until(now, *time));
            segment.release_idle_activity();
        }
        let segment = &self.table[index];
        let is_stored = segment.get_stored_chunks() != 0;
        let is_guest = is_stored && !self.is_member(segment.key) && !view.local().unreachable;
        self.guest.set_segment(now, segment.key, index, is_guest);
        if !is_stored {
            self.set_fill_state(index, FillState::default());
            self.drops.set_plan(now, index, None);
        }
        self.publish_state(now, index);
        self.update_totals(now, view, index);
        self.table.set_deadline(index, schedule.deadline);
        let segment = &self.table[index];
        if !is_stored && segment.records.is_empty() && !segment.has_activity() {
            set_membership(&mut self.waiting_segments, index, false);
            self.table.remove(index);
        }
    }

    /// Applies the fill and drop decisions, and returns the pull decision.
    fn decide_segment(
        &mut self,
        now: BootTime,
        view: &View,
        index: SegmentIndex,
        schedule: &mut Schedule,
    ) -> PullPlan {
        let segment = &self.table[index];
        let swarm = self.is_member(segment.key).then(|| view.get_swarm(segment.key)).flatten();
        let Some(swarm) = swarm.filter(|_| view.local().has_counted_copies()) else {
            self.suspend_decisions(index);
            return PullPlan::default();
        };
        if !view.is_view_stable() || !self.subscriber.has_all_records(segment.key, swarm) {
            schedule.depends_on_view = true;
            return self.select_feasible_claims(index);
        }
        let context = Context {
            now,
            unix_seconds: self.get_unix_seconds(now),
            move_time: self.move_delay.get_move_time(segment.key),
            repair_backlog: self.pulls.queues.count_repair_backlog(),
            repair_budget: self.pulls.budget.get_chunk_limit(now),
            gossip_delay: self.lag.get_delay(now),
            burst_size: self.lag.get_burst_size(),
            refused_chunks: self.select_refused_chunks(view, segment),
            config: &self.config,
            absences: &self.absences,
            view,
            swarm,
            subscriber: &self.subscriber,
            segment,
            census: self.take_census(now, view, segment),
        };
        context.census.find_drop_deadline().inspect(|&time| schedule.deadline.schedule(time));
        let fill_plan = plan_fill(&context, schedule);
        let pull_plan = plan_pull(&context, schedule);
        let drop_plans = plan_drops(&context, schedule);
        count_blocked_repairs(&context, schedule);
        let surplus_since = get_surplus_start(&context);
        let eroded = segment.held & context.census.select_below(MIN_COPIES + 1);

        for guest in fill_plan.filled_guests {
            self.outbox.send(guest, ReplicaBody::Filled(segment.id));
        }
        if segment.activity().filled_since != fill_plan.filled_since {
            self.table[index].activity_mut().filled_since = fill_plan.filled_since;
        }
        if self.table[index].activity().surplus_since != surplus_since {
            self.table[index].activity_mut().surplus_since = surplus_since;
        }
        if self.set_fill_state(index, fill_plan.state) {
            self.table.mark_dirty(index);
        }
        self.record_erosion(now, index, eroded);
        self.apply_drop_plans(now, view, index, drop_plans);
        pull_plan
    }

    /// Discards the timers of a member, because the local peer no longer decides for the segment.
    fn suspend_decisions(&mut self, index: SegmentIndex) {
        if self.table[index].has_activity() {
            let activity = self.table[index].activity_mut();
            activity.surplus_since = None;
            (activity.filled_since, activity.next_proposal_time) = (None, BootTime::ZERO);
        }
    }

    /// Returns the current pull plan without the chunks that are stored or have no source.
    fn select_feasible_claims(&self, index: SegmentIndex) -> PullPlan {
        let segment = &self.table[index];
        let mut plan = segment.activity().pull.plan;
        if plan.claimed == 0 {
            return PullPlan::default();
        }
        let known = segment.records.iter().fold(0, |known, record| known | record.held);
        let excluded =
            segment.get_stored_chunks() | segment.activity().deleting | segment.dead_chunks;
        plan.claimed &= known & !excluded;
        plan
    }

    fn apply_drop_plans(
        &mut self,
        now: BootTime,
        view: &View,
        index: SegmentIndex,
        mut plans: Vec<(Contact, DropPlan)>,
    ) {
        let local_id = view.local().peer_id();
        let local_plan = plans.extract_if(.., |(contact, _)| contact.peer_id == local_id).next();
        self.drops.set_plan(now, index, local_plan.map(|(_, plan)| plan));
        let segment = &mut self.table[index];
        if plans.is_empty() && segment.has_activity() {
            segment.activity_mut().next_proposal_time = BootTime::ZERO;
        } else if !plans.is_empty() && segment.activity().next_proposal_time <= now {
            segment.activity_mut().next_proposal_time = now + PROPOSAL_INTERVAL;
            for (guest, plan) in plans {
                self.outbox.send(guest, ReplicaBody::ProposeDrop(segment.id, plan));
            }
        }
    }

    /// Returns whether a local chunk is below the minimum, and a peer that stays could pull it.
    fn is_needed_as_source(&self, now: BootTime, view: &View, index: SegmentIndex) -> bool {
        let segment = &self.table[index];
        let census = self.take_census(now, view, segment);
        let endangered = segment.held & census.select_below(MIN_COPIES);
        let swarm = view.get_swarm(segment.key);
        endangered != 0
            && !view.local().unreachable
            && view.list_neighbors().any(|peer| {
                PeerClass::from(&**peer) < PeerClass::Full
                    && swarm.is_none_or(|swarm| swarm.contains(peer.peer_id()))
                    && endangered & !census.get_state(peer.peer_id()).held != 0
            })
    }

    pub(crate) fn take_census<'a>(
        &'a self,
        now: BootTime,
        view: &'a View,
        segment: &Segment,
    ) -> Census<'a> {
        Census::new(
            now,
            segment,
            view.local(),
            self.get_local_state(now, segment),
            &self.subscriber,
        )
    }

    pub(crate) fn get_unix_seconds(&self, now: BootTime) -> u32 {
        let seconds =
            self.config.start_unix_seconds.saturating_add((now - self.start_time).as_secs());
        u32::try_from(seconds).unwrap_or(u32::MAX)
    }

    /// Returns what the local peer advertises.
    fn get_local_state(&self, now: BootTime, segment: &Segment) -> SegmentState {
        // After its drop a mover keeps the flag, so that the rank gives the refill to another peer.
        let is_offered = self.tier_moves.is_offered(segment.id) && !segment.records.is_empty();
        if segment.held == 0 && !segment.has_activity() && !is_offered {
            return SegmentState::default();
        }
        let activity = segment.activity();
        let dead_chunks = activity.dead_notices.get_chunks();
        if dead_chunks == ChunkBitmap::MAX {
            return SegmentState {
                flags: SegmentFlags { is_dead: true, ..SegmentFlags::default() },
                ..SegmentState::default()
            };
        }
        let remaining = segment
            .fill
            .get_remaining_absence(self.get_unix_seconds(now), self.config.absence_timeout);
        let is_postponed = || {
            let since = segment.fill.below_target_since.unwrap_or_default();
            self.absences.postpones_refill(self.get_unix_seconds(now), since)
        };
        let is_holder = segment.held != 0;
        let flags = SegmentFlags {
            is_filling: is_holder && segment.fill.is_filling,
            is_overdue: is_holder && remaining == Some(Duration::ZERO) && !is_postponed(),
            is_uploading: !activity.uploads.is_empty(),
            is_dropping: activity.marked | activity.deleting != 0,
            is_guest: is_offered || is_holder && !self.is_member(segment.key),
            is_dead: false,
        };
        let pulling =
            (activity.pull.plan.claimed | activity.get_uploading_chunks()) & !segment.held;
        SegmentState { held: segment.held, pulling, flags, dead_chunks }
    }

    pub(crate) fn publish_state(&mut self, now: BootTime, index: SegmentIndex) {
        let state = self.get_local_state(now, &self.table[index]);
        let segment = &mut self.table[index];
        let is_published = state != SegmentState::default();
        if std::mem::replace(&mut segment.is_published, is_published) || is_published {
            let mut claims = segment.records.iter().map(|record| record.get_state().pulling);
            let is_contested = claims.any(|chunks| chunks & state.held != 0);
            self.publisher.set_state(now, (segment.key, segment.id), state, is_contested);
        }
    }

    /// Sets and persists the fill state. Returns whether `is_filling` changed.
    pub(crate) fn set_fill_state(&mut self, index: SegmentIndex, state: FillState) -> bool {
        let segment = &mut self.table[index];
        let previous = std::mem::replace(&mut segment.fill, state);
        if previous != state {
            let metadata = (state != FillState::default()).then(|| encode(&state));
            self.outbox.push(ReplicaOutput::PersistMetadata(segment.id, metadata));
        }
        previous.is_filling != state.is_filling
    }

    /// Withdraws `chunks` and deletes them from the disk.
    pub(crate) fn delete_chunks(
        &mut self,
        index: SegmentIndex,
        chunks: ChunkBitmap,
        reason: DeleteReason,
    ) {
        self.table.mark_dirty(index);
        let segment = &mut self.table[index];
        if chunks != 0 {
            // The file of a lost chunk stays, which that of a dead one must not.
            let is_dead = chunks & !segment.activity().dead_notices.get_chunks() == 0;
            let reason = if is_dead && reason == DeleteReason::Lost {
                DeleteReason::Reclaimed
            } else {
                reason
            };
            segment.held &= !chunks;
            self.reads.invalidate_chunks(segment.id, chunks);
            let activity = segment.activity_mut();
            activity.marked &= !chunks;
            if activity.marked == 0 {
                self.drops.remove_attempt(index);
            }
            activity.deleting |= chunks;
            activity.invalidated |= chunks & activity.get_transferring_chunks();
            self.outbox.push(ReplicaOutput::Delete(segment.id, chunks, reason));
        }
    }

    /// Ends an upload or a pull of the chunk `bit`, which the caller has removed from the activity.
    pub(crate) fn finish_transfer(
        &mut self,
        index: SegmentIndex,
        bit: ChunkBitmap,
        is_stored: bool,
        is_filling: bool,
    ) {
        let segment = &mut self.table[index];
        let activity = segment.activity_mut();
        let is_invalidated = activity.invalidated & bit != 0;
        activity.invalidated &= activity.get_transferring_chunks();
        if is_stored && is_invalidated {
            // The order of the commit and the earlier deletion is unknown.
            activity.deferred_deletes |= bit & activity.deleting;
            let chunks = bit & !activity.deleting;
            self.delete_chunks(index, chunks, DeleteReason::Lost);
        } else if is_stored {
            segment.held |= bit;
            let state =
                FillState { is_filling: is_filling || segment.fill.is_filling, ..segment.fill };
            self.set_fill_state(index, state);
        }
    }
}
