//! Which chunks the local peer pulls.

use std::time::Duration;

use heronfs_proto::transfer::TrafficClass;
use heronfs_proto::{BootTime, ChunkBitmap, MIN_COPIES};

use super::rank::{
    BEST_TIER_COPY_COUNT, PeerClass, RankPurpose, Ranking, compute_rendezvous_hash, has_tier_space,
};
use super::{Context, Schedule, drop, fill};
use crate::counts::CopyCounts;
use crate::drop::take_chunks;

/// Each time this passes without a claim, the best remaining candidate is presumed unwilling.
const RANK_DELAY: Duration = Duration::from_millis(1500);
/// The same for a peer whose link is busy. It needs longer for a segment than a backlogged peer needs
/// to make room, unless a chunk has only one copy.
const BUSY_RANK_DELAY: Duration = Duration::from_secs(6);
/// On a host that lacks CPU time it grows by this many delays of gossip, which vary between peers.
const GOSSIP_DELAYS_PER_RANK: u32 = 4;
/// A filling segment is in flux, so a shortage must last this long before anyone pulls.
const FILL_DELAY: Duration = Duration::from_secs(1);
/// The same during an upload, whose last holders can lag behind the first.
const UPLOAD_DELAY: Duration = Duration::from_secs(5);

/// A peer with this many chunks to repair leaves further segments to the next candidates, so that
/// the work goes to those that get it done. Last copies are exempt.
const MAX_REPAIR_BACKLOG: u32 = 256;
/// The same for a peer whose link or CPU is busy, where repair is slow.
const MAX_BUSY_REPAIR_BACKLOG: u32 = 64;
/// A claim that waits in the queue is reconsidered at this interval.
const CLAIM_REVIEW_INTERVAL: Duration = Duration::from_secs(10);

/// The local peer's share of the missing copies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct PullPlan {
    /// The chunks that it pulls, and advertises as pulling bits.
    pub claimed: ChunkBitmap,
    /// The claimed chunks whose holders are all leaving.
    pub uncounted: ChunkBitmap,
    /// The claimed chunks with at most one copy and no better claim.
    pub last_copies: ChunkBitmap,
    /// The claimed chunks below the repair threshold.
    pub repairs: ChunkBitmap,
    deficit: Option<Deficit>,
}

/// Chunks that the local peer could pull, and leaves to better candidates so far.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Deficit {
    chunks: ChunkBitmap,
    /// The time since which nobody has claimed them, or `None` while another peer does.
    since: Option<BootTime>,
    /// The rounds before that. A claim that ends without a copy counts as one, so that peers whose
    /// pulls fail cannot keep the turn from the next candidates.
    earlier_round_count: u32,
    /// Those rounds count while the segment has this many holders, and no local pull of it has failed.
    holder_count: usize,
}

/// The position among the levels of urgency, and the class of that level.
pub(crate) type Priority = (u8, TrafficClass);

impl PullPlan {
    /// Returns the most urgent of the claimed `chunks`, or `None` if none is claimed.
    pub fn select_most_urgent(&self, chunks: ChunkBitmap) -> Option<(Priority, ChunkBitmap)> {
        let levels = [
            (TrafficClass::LastCopy, self.uncounted),
            (TrafficClass::LastCopy, self.last_copies),
            (TrafficClass::Repair, self.repairs),
            (TrafficClass::Background, self.claimed),
        ];
        (0..)
            .zip(levels)
            .map(|(level, (class, members))| ((level, class), members & self.claimed & chunks))
            .find(|&(_, chunks)| chunks != 0)
    }

    /// Returns the class of the chunk `bit`, or `None` if it is not claimed.
    pub fn get_class(&self, bit: ChunkBitmap) -> Option<TrafficClass> {
        self.select_most_urgent(bit).map(|((_, class), _)| class)
    }
}

pub(crate) fn plan_pull(context: &Context<'_>, schedule: &mut Schedule) -> PullPlan {
    let Context { census, segment, config, .. } = context;
    let activity = segment.activity();
    let unavailable = activity.deleting | activity.get_uploading_chunks();
    let missing = census.known & !segment.get_stored_chunks() & !unavailable;
    if missing == 0 {
        return PullPlan::default();
    }
    #[cfg(feature = "naive-policy")]
    if config.policy == crate::Policy::Naive && !fill::is_filling(context, schedule) {
        let claimed = missing & (census.select_below(MIN_COPIES) | activity.pull.active);
        let last_copies = claimed & census.select_below(2);
        return PullPlan { claimed, last_copies, repairs: claimed, ..PullPlan::default() };
    }
    let target_copies = context.get_target_copies();
    let repair_threshold = config.policy.get_repair_threshold(target_copies);
    // A move at the minimum count pulls first, so the offered copy does not count.
    let mover_id =
        (target_copies == MIN_COPIES).then(|| drop::select_mover(context, schedule)).flatten();
    let counts = match mover_id {
        None => census.counts,
        Some(mover_id) => {
            let others = census.list_holders().filter(|holder| holder.peer.peer_id() != mover_id);
            others.map(|holder| holder.state.held).collect()
        }
    };
    if missing & counts.select_below(target_copies) == 0 {
        return PullPlan::default();
    }
    let is_filling = fill::is_filling(context, schedule);
    let threshold = if is_filling { target_copies } else { repair_threshold };
    let shortage = missing & counts.select_below(threshold);
    if shortage == 0 {
        return PullPlan::default();
    }
    schedule.depends_on_view = true;
    let repairs = census.select_below(repair_threshold);
    let class = PeerClass::from(&**context.view.local());
    if shortage & context.refused_chunks != 0 {
        schedule.deadline.schedule(context.now + CLAIM_REVIEW_INTERVAL);
    }
    let shortage =
        shortage & !context.refused_chunks & !activity.pull.get_released_chunks(context.now);
    // The claims of a peer without space would keep others, which have space, from making theirs.
    if !config.has_space_for_chunk(context.view.local()) || shortage == 0 {
        return PullPlan::default();
    }
    // A suspicion hastens a pull, but never causes one.
    let responsive_holders =
        census.list_holders().filter(|holder| !context.view.is_suspected(holder.peer.peer_id()));
    let responsive_counts: CopyCounts =
        responsive_holders.map(|holder| holder.state.held).collect();
    let last_copies = repairs & responsive_counts.select_below(2);
    let mut planner =
        Planner { context, counts, threshold, repairs, last_copies, superior_claims: 0 };
    let mut plan = planner.plan_claims(shortage, class, is_filling, schedule);
    plan.uncounted = plan.claimed & census.select_below(1);
    // One more copy ends the emergency, so only one of the two claims may use its class.
    plan.last_copies = plan.claimed & last_copies & !planner.superior_claims;
    plan.repairs = plan.claimed & repairs;
    plan
}

/// Counts the repairs for which the local peer may have to free space.
pub(crate) fn count_blocked_repairs(context: &Context<'_>, schedule: &mut Schedule) {
    let Context { now, census, segment, config, view, swarm, .. } = context;
    let (local, repairs) = (&**view.local(), census.select_below(MIN_COPIES));
    let mut blocked = repairs & !segment.get_stored_chunks();
    let has_room =
        PeerClass::from(local) == PeerClass::HasRoom && config.has_space_for_chunk(local);
    if blocked == 0 || has_room || local.retiring {
        return;
    }
    for peer in swarm.list_members().filter(|peer| peer.peer_id() != local.peer_id()) {
        if config.has_space_for_chunk(peer) {
            blocked &= census.get_state(peer.peer_id()).held;
        }
    }
    schedule.blocked_repair_count = blocked.count_ones();
    // A peer can run out of space without a change of its class.
    schedule.deadline.schedule(*now + CLAIM_REVIEW_INTERVAL);
}

struct Planner<'a> {
    context: &'a Context<'a>,
    /// The copies, and the claims that were added so far.
    counts: CopyCounts,
    threshold: u8,
    repairs: ChunkBitmap,
    /// The repairs with at most one holder that is not suspected.
    last_copies: ChunkBitmap,
    /// The chunks with another peer's claim that wins over the local one.
    superior_claims: ChunkBitmap,
}

impl Planner<'_> {
    fn plan_claims(
        &mut self,
        shortage: ChunkBitmap,
        class: PeerClass,
        is_filling: bool,
        schedule: &mut Schedule,
    ) -> PullPlan {
        let Context { now, census, segment, .. } = self.context;
        let previous = segment.activity().pull.plan;
        // Claims of many segments can add up to more than the room that each one saw.
        let retainable =
            if class == PeerClass::HasRoom { shortage } else { shortage & self.repairs };
        let declined = self.select_declined() | self.select_excess();
        let mut claimed = self.add_claims(previous.claimed & retainable & !declined, schedule);
        census.add_marked_copies(&mut self.counts, !self.repairs);
        let unclaimed = shortage & !claimed & self.select_needed(class);
        let start_delay = match census.has_flag(|flags| flags.is_uploading) {
            true => UPLOAD_DELAY,
            false if is_filling => FILL_DELAY,
            false => Duration::ZERO,
        };
        let holder_count = census.list_holders().count();
        let has_failed = segment.activity().pull.has_failed();
        let earlier = previous.deficit.filter(|it| it.chunks & shortage != 0).map(|it| {
            let earlier_round_count = if it.holder_count == holder_count && !has_failed {
                it.earlier_round_count
            } else {
                0
            };
            Deficit { earlier_round_count, holder_count, ..it }
        });
        let mut state = match earlier {
            Some(it) if it.chunks & unclaimed != 0 => {
                Deficit { chunks: it.chunks & unclaimed, ..it }
            }
            Some(mut it) if unclaimed == 0 => {
                if let Some(start_time) = it.since.take().map(|since| since + start_delay)
                    && start_time <= *now
                {
                    it.earlier_round_count += 1
                        + (*now - start_time).div_duration_f64(self.get_rank_delay(it.chunks))
                            as u32;
                }
                let deficit = Some(it).filter(|it| it.chunks & !claimed != 0);
                self.schedule_review(claimed, schedule);
                return PullPlan { claimed, deficit, ..PullPlan::default() };
            }
            _ => Deficit { chunks: unclaimed, since: None, earlier_round_count: 0, holder_count },
        };
        let (deficit, start_time) = (state.chunks, *state.since.get_or_insert(*now) + start_delay);
        if deficit != 0 && !schedule.deadline.wait_until(*now, start_time) {
            let rank_delay = self.get_rank_delay(deficit);
            let round = (*now - start_time).div_duration_f64(rank_delay) as u32;
            let own_share =
                self.select_own_share(deficit, state.earlier_round_count + round, class);
            claimed |= own_share & !declined;
            if own_share & declined != 0 {
                // On a lagging host the backlog can end long before the round.
                schedule.deadline.schedule(*now + BUSY_RANK_DELAY);
            }
            if deficit & !claimed != 0 {
                schedule.deadline.schedule(start_time + rank_delay * (round + 1));
            } else if unclaimed & !claimed != 0 {
                schedule.deadline.schedule(*now);
            }
        }
        self.schedule_review(claimed, schedule);
        state.chunks &= !claimed;
        PullPlan { claimed, deficit: (state.chunks != 0).then_some(state), ..PullPlan::default() }
    }

    fn schedule_review(&self, claimed: ChunkBitmap, schedule: &mut Schedule) {
        if claimed & self.repairs != 0 {
            schedule.deadline.schedule(self.context.now + CLAIM_REVIEW_INTERVAL);
        }
    }

    /// Returns the duration of one round for the chunks of `deficit`.
    fn get_rank_delay(&self, deficit: ChunkBitmap) -> Duration {
        let is_slow = self.context.view.local().downlink_busy && deficit & self.last_copies == 0;
        let rank_delay = if is_slow { BUSY_RANK_DELAY } else { RANK_DELAY };
        rank_delay + self.context.gossip_delay * GOSSIP_DELAYS_PER_RANK
    }

    /// Returns the repairs of this segment that exceed the local peer's whole budget. Last copies do
    /// not count, because one peer can invent them and stall their pulls.
    fn select_excess(&self) -> ChunkBitmap {
        let (pull, budget) = (&self.context.segment.activity().pull, self.context.repair_budget);
        let limited = self.repairs & !self.last_copies;
        if limited.count_ones() <= budget {
            return 0;
        }
        let unclaimed = pull.plan.deficit.map_or(0, |deficit| deficit.chunks);
        let mut kept = pull.active & limited;
        for chunks in [pull.plan.claimed, unclaimed] {
            kept |= take_chunks(chunks & limited & !kept, budget.saturating_sub(kept.count_ones()));
        }
        limited & !kept
    }

    /// Returns the chunks that the local peer leaves to others because of its backlog.
    fn select_declined(&self) -> ChunkBitmap {
        let Context { segment, view, repair_backlog, gossip_delay, burst_size, .. } = self.context;
        let pull = &segment.activity().pull;
        let is_throttled = !gossip_delay.is_zero() && *burst_size < MAX_BUSY_REPAIR_BACKLOG / 4;
        let is_busy = view.local().link_busy || is_throttled;
        let limit = if is_busy { MAX_BUSY_REPAIR_BACKLOG } else { MAX_REPAIR_BACKLOG };
        let limit = limit.min(self.context.repair_budget);
        let is_backlogged =
            pull.active == 0 && repair_backlog.saturating_sub(pull.count_repairs()) >= limit;
        if is_backlogged { self.repairs & !self.last_copies } else { 0 }
    }

    /// Adds every claim to the counts, and returns the part of `local_claim` that is still needed.
    /// Of two competing claims, an upload or else the lower rendezvous hash wins.
    fn add_claims(&mut self, local_claim: ChunkBitmap, schedule: &mut Schedule) -> ChunkBitmap {
        let Context { now, census, segment, view, .. } = self.context;
        let local_hash = compute_rendezvous_hash(segment.key, view.local().peer_id());
        let mut inferior_claims = Vec::new();
        for replica in census.replicas.iter().filter(|replica| replica.state.pulling != 0) {
            if let Some(deadlines) = replica.deadlines
                && schedule.deadline.wait_until(*now, deadlines.claim)
            {
                let mut claim = replica.state.pulling & !replica.state.held;
                if claim & self.repairs != 0
                    && !schedule.deadline.wait_until(*now, deadlines.repair)
                {
                    claim &= !self.repairs;
                }
                let hash = compute_rendezvous_hash(segment.key, replica.peer.peer_id());
                if replica.state.flags.is_uploading || hash < local_hash {
                    self.counts.add(claim);
                    self.superior_claims |= claim;
                } else {
                    inferior_claims.push(claim);
                }
            }
        }
        let retained = local_claim & self.counts.select_below(self.threshold);
        inferior_claims.into_iter().chain([retained]).for_each(|claim| self.counts.add(claim));
        retained
    }

    /// Returns the chunks for which a further claim by a peer of `class` is needed.
    fn select_needed(&self, class: PeerClass) -> ChunkBitmap {
        let threshold = if class == PeerClass::HasRoom { self.threshold } else { MIN_COPIES };
        let allowed = if class == PeerClass::HasRoom { ChunkBitmap::MAX } else { self.repairs };
        allowed & self.counts.select_below(threshold)
    }

    /// Assigns `deficit` to the candidates in rank order, without the first `skip_count` others,
    /// and returns the chunks that fall to the local peer.
    fn select_own_share(
        &mut self,
        deficit: ChunkBitmap,
        mut skip_count: u32,
        class: PeerClass,
    ) -> ChunkBitmap {
        let Context { census, view, .. } = self.context;
        for peer in self.rank_candidates(deficit) {
            if peer.peer_id() == view.local().peer_id() {
                break;
            }
            if skip_count > 0 {
                skip_count -= 1;
                continue;
            }
            let state = census.get_state(peer.peer_id());
            self.counts.add(self.select_needed(peer.into()) & !(state.held | state.pulling));
            if deficit & self.select_needed(class) == 0 {
                break;
            }
        }
        deficit & self.select_needed(class)
    }
}

impl<'a> Planner<'a> {
    fn rank_candidates(&self, deficit: ChunkBitmap) -> Ranking<'a> {
        let Context { now, census, view, swarm, subscriber, .. } = self.context;
        let segment_bytes = self.context.estimate_segment_bytes();
        let mut ranking = self.context.create_ranking(RankPurpose::Pull);
        let best_tier = ranking.get_best_tier();
        let best_replicas =
            census.replicas.iter().filter(|it| it.peer.get_availability_tier() <= best_tier);
        let best_counts: CopyCounts =
            best_replicas.map(|it| it.state.held | it.state.pulling).collect();
        let best_count = (0..BEST_TIER_COPY_COUNT)
            .find(|&count| deficit & best_counts.select_below(count as u8 + 1) != 0);
        let has_better_receiver = swarm.list_placement_members().any(|peer| {
            let state = census.get_state(peer.peer_id());
            peer.get_availability_tier() <= best_tier
                && best_count.is_some_and(|count| has_tier_space(peer, count))
                && deficit & !(state.held | state.pulling) != 0
        });
        for peer in swarm.list_members() {
            let peer_id = peer.peer_id();
            let state = census.get_state(peer_id);
            let is_stalled =
                subscriber.find_link(peer_id).is_some_and(|link| link.progress.is_stalled(*now));
            let is_able = self.context.config.has_space_for_chunk(peer)
                && !is_stalled
                && !view.is_suspected(peer_id);
            let is_repair = deficit & self.repairs != 0;
            // A member with the guest flag is giving up the rest of its copy.
            let is_willing = is_repair || !state.flags.is_guest;
            if is_able && is_willing && deficit & !(state.held | state.pulling) != 0 {
                // A fill gets 1% of a busy downlink, which costs more than a further partial holder.
                // So does a copy that would then move to a better tier.
                let is_costly = peer.downlink_busy
                    || has_better_receiver
                        && best_tier.is_worth_move_from(peer.get_availability_tier());
                let is_holder = state.held | state.pulling != 0 && (is_repair || !is_costly);
                // A repaired copy is surplus when the absent holders return, so it may become a guest.
                let is_preferred = is_repair || swarm.is_placement_member(peer_id);
                ranking.add_receiver(peer, segment_bytes, is_preferred, is_holder, 1.0);
            }
        }
        for replica in &census.replicas {
            let state = replica.state;
            if deficit & !(state.held | state.pulling) == 0 && !state.flags.is_guest {
                ranking.count_copy(replica.peer);
            }
        }
        ranking
    }
}
