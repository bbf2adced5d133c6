//! Which holders should try to drop a surplus copy or move an offered one.

use std::time::Duration;

use heronfs_proto::replica::DropPlan;
use heronfs_proto::{BootTime, ChunkBitmap, Contact, MAX_COPIES, MIN_COPIES, PeerId};

use super::rank::{PeerClass, RankPurpose, compute_penalty, get_free_bytes};
use super::{Context, Replica, Schedule};
use crate::counts::CopyCounts;

/// A segment with a pending drop is evaluated at this interval, in case the views differed.
const RETRY_INTERVAL: Duration = Duration::from_secs(3);
/// An offer that no peer has room for is evaluated at this interval.
const OFFER_INTERVAL: Duration = Duration::from_secs(60);
/// A surplus that outlasts this is dropped by the next holder, because the worst may not reach 6
/// witnesses. It exceeds the queue of drops after a morning.
const SURPLUS_TIMEOUT: Duration = Duration::from_secs(180);
/// The same while a guest has a copy. A member that drops instead only turns the guest's drop
/// into a move, and competes for the same witnesses. With the rank delays of 6 members, it stays below
/// the 15 minutes in which a count must return to its range.
const GUEST_SURPLUS_TIMEOUT: Duration = Duration::from_secs(480);
/// Each better holder waits this much longer.
const SURPLUS_RANK_DELAY: Duration = Duration::from_secs(45);

/// Returns since when a local chunk has had a surplus. A mark hides one, and may be withdrawn.
pub(crate) fn get_surplus_start(context: &Context<'_>) -> Option<BootTime> {
    let Context { now, census, segment, .. } = context;
    let previous = segment.activity().surplus_since;
    match census.counts.select_at_least(MAX_COPIES + 1) & segment.held {
        0 => previous.filter(|_| census.has_flag(|flags| flags.is_dropping)),
        _ => previous.or(Some(*now)),
    }
}

/// Returns the drops that the local peer attempts itself or proposes to guests.
pub(crate) fn plan_drops(
    context: &Context<'_>,
    schedule: &mut Schedule,
) -> Vec<(Contact, DropPlan)> {
    let census = &context.census;
    let surplus = census.counts.select_at_least(MAX_COPIES + 1);
    if surplus == 0 && !census.list_holders().any(Replica::is_offering) {
        return Vec::new();
    }
    #[cfg(feature = "naive-policy")]
    if context.config.policy == crate::Policy::Naive && surplus != 0 {
        let chunks = surplus & context.segment.held;
        let plan = DropPlan { chunks, witnesses: Vec::new(), required_count: 0, is_move: false };
        return vec![(context.view.local().contact, plan)];
    }
    schedule.depends_on_view = true;
    let is_responsible = |holder: &Replica<'_>| {
        holder.is_local() || holder.state.flags.is_guest && context.is_primary()
    };
    let is_involved = |holder| is_responsible(holder) && (surplus != 0 || holder.is_offering());
    if !census.list_holders().any(is_involved) || context.has_transfer(schedule) {
        return Vec::new();
    }
    let holders = rank_holders(context);
    let mut drops = Vec::new();
    if surplus != 0 {
        let has_guest = census.list_holders().any(|holder| holder.state.flags.is_guest);
        let timeout = if has_guest { GUEST_SURPLUS_TIMEOUT } else { SURPLUS_TIMEOUT };
        let mut kept = CopyCounts::default();
        let worse_counts = (0..holders.len() as u32).rev();
        for (holder, worse_count) in holders.into_iter().zip(worse_counts) {
            let is_overdue = holder.is_local()
                && get_surplus_start(context).is_some_and(|since| {
                    context.now - since
                        >= timeout + SURPLUS_RANK_DELAY * worse_count.saturating_sub(1)
                });
            let chunks = if is_overdue { surplus } else { kept.select_at_least(MAX_COPIES) };
            drops.push((holder, holder.state.held & chunks, MAX_COPIES));
            kept.add(holder.state.held);
        }
    } else {
        drops.extend(
            holders.into_iter().rev().find_map(|holder| plan_move(context, holder, schedule)),
        );
    }
    drops.retain(|(_, chunks, _)| *chunks != 0);
    schedule
        .deadline
        .schedule(context.now + if drops.is_empty() { OFFER_INTERVAL } else { RETRY_INTERVAL });
    drops.retain(|(holder, _, _)| is_responsible(holder));
    let build_plan = |(holder, chunks, required_count): (Replica<'_>, ChunkBitmap, u8)| {
        let plan = census.build_drop_plan(holder.peer.peer_id(), chunks, required_count);
        (holder.peer.contact, DropPlan { is_move: surplus == 0, ..plan })
    };
    drops.into_iter().map(build_plan).collect()
}

/// Returns the number of witnesses of a move, after which another peer replaces the copy.
pub(crate) fn count_move_witnesses(target_copies: u8) -> u8 {
    MIN_COPIES.max(target_copies - 1)
}

/// Returns the holder whose copy moves next.
pub(super) fn select_mover(context: &Context<'_>, schedule: &mut Schedule) -> Option<PeerId> {
    if !context.census.list_holders().any(Replica::is_offering) {
        return None;
    }
    schedule.depends_on_view = true;
    let receivable = select_receivable(context);
    let mut holders = rank_holders(context).into_iter().rev();
    let mover = holders.find(|holder| is_ready_to_move(context, holder, schedule))?;
    let is_under_way = context.census.replicas.iter().any(|replica| replica.state.pulling != 0);
    (is_under_way || mover.state.held & receivable != 0).then(|| mover.peer.peer_id())
}

fn is_ready_to_move(context: &Context<'_>, holder: &Replica<'_>, schedule: &mut Schedule) -> bool {
    holder.is_offering() && (holder.peer.retiring || context.is_ring_quiet(schedule))
}

/// Returns `holder`, the chunks that it can give up now, and the number of witnesses for that.
fn plan_move<'a>(
    context: &Context<'_>,
    holder: Replica<'a>,
    schedule: &mut Schedule,
) -> Option<(Replica<'a>, ChunkBitmap, u8)> {
    let census = &context.census;
    if census.has_flag(|flags| flags.is_dropping) || !is_ready_to_move(context, &holder, schedule) {
        return None;
    }
    let target_copies = context.get_target_copies();
    let receivable = select_receivable(context);
    let required_count = count_move_witnesses(target_copies);
    let replaceable = receivable | census.counts.select_at_least(target_copies + 1);
    let movable =
        holder.state.held & replaceable & census.counts.select_at_least(required_count + 1);
    // The refill after a move covers the whole segment, so no other chunk may be below the target.
    let is_at_target =
        census.select_below(target_copies) == 0 && !census.has_flag(|flags| flags.is_filling);
    if movable != 0 && (is_at_target || holder.peer.retiring) {
        return Some((holder, movable, required_count));
    }
    let abandoned = holder.state.held & !receivable & census.counts.select_at_least(MIN_COPIES + 1);
    (holder.peer.retiring && abandoned != 0).then_some((holder, abandoned, MIN_COPIES))
}

/// Returns the chunks that a member with room for the segment does not hold.
fn select_receivable(context: &Context<'_>) -> ChunkBitmap {
    let segment_bytes = context.estimate_segment_bytes();
    let members = context.swarm.list_members();
    members
        .filter(|&peer| {
            PeerClass::from(&**peer) == PeerClass::HasRoom && get_free_bytes(peer) >= segment_bytes
        })
        .fold(0, |chunks, peer| chunks | !context.census.get_state(peer.peer_id()).held)
}

/// Returns the holders, those with the best claim to keep their copies first.
fn rank_holders<'a>(context: &Context<'a>) -> Vec<Replica<'a>> {
    let census = &context.census;
    let mut ranking = context.create_ranking(RankPurpose::Keep);
    let worst_tier = census.list_holders().map(|holder| holder.peer.get_availability_tier()).max();
    for holder in census.list_holders() {
        // A partial copy on a better tier is worth more than a whole one on a worse tier.
        let is_partial = holder.state.held != census.known
            && Some(holder.peer.get_availability_tier()) == worst_tier;
        // The return that causes a surplus can also make a guest, whose flag arrives later.
        let is_guest =
            holder.state.flags.is_guest || !context.swarm.contains(holder.peer.peer_id());
        let criteria = [holder.peer.retiring, is_guest, holder.is_offering(), is_partial];
        ranking.add_keeper(holder.peer, compute_penalty(criteria));
    }
    let find_holder =
        |peer_id| census.list_holders().find(|holder| holder.peer.peer_id() == peer_id);
    ranking.filter_map(|peer| find_holder(peer.peer_id()).copied()).collect()
}
