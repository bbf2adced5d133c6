//! When a segment starts and stops filling.

use std::time::Duration;

use heronfs_proto::{BootTime, Contact};

use super::{Context, Schedule};
use crate::segment::FillState;

/// Filling ends after the segment has been at its target for this long. The delay covers the gossip
/// of a drop that another connection has overtaken, and the pause between two chunks of an upload.
const FILLED_DELAY: Duration = Duration::from_secs(1);
/// The primary repeats `Filled` at this interval until the guest complies.
const NOTICE_INTERVAL: Duration = Duration::from_secs(3);
/// A refill that a mass absence postpones is reconsidered this many times in each absence timeout.
const REVIEWS_PER_TIMEOUT: u32 = 72;

pub(crate) struct FillPlan {
    pub state: FillState,
    pub filled_since: Option<BootTime>,
    /// The guests to tell that the segment has reached its target.
    pub filled_guests: Vec<Contact>,
}

impl FillState {
    /// Returns the time until the absence timeout ends, or `None` if it is not running.
    pub fn get_remaining_absence(self, unix_seconds: u32, timeout: Duration) -> Option<Duration> {
        let elapsed_seconds = unix_seconds.saturating_sub(self.below_target_since?);
        Some(timeout.saturating_sub(Duration::from_secs(elapsed_seconds.into())))
    }
}

/// Returns whether chunks below the target should be pulled.
pub(super) fn is_filling(context: &Context<'_>, schedule: &mut Schedule) -> bool {
    let mut holders = context.census.list_holders().peekable();
    // Guests cannot run the absence timeout, and move only at the target.
    let has_only_guests =
        holders.peek().is_some() && holders.clone().all(|holder| holder.state.flags.is_guest);
    holders.any(|holder| holder.state.flags.is_filling || holder.peer.retiring)
        || has_only_guests && context.is_ring_quiet(schedule)
}

/// Returns whether every member that is a holder has reported the end of its absence timeout. After
/// a second timeout one report may be missing, because that holder may lie.
fn is_refill_due(context: &Context<'_>, state: FillState, schedule: &mut Schedule) -> bool {
    let Context { now, census, config, unix_seconds, .. } = context;
    let mut dissenters = census
        .list_holders()
        .filter(|holder| !holder.state.flags.is_guest && !holder.state.flags.is_overdue);
    match (dissenters.next(), dissenters.next()) {
        (None, _) => true,
        (Some(holder), None) if !holder.is_local() => {
            let remaining = state
                .get_remaining_absence(*unix_seconds, config.absence_timeout.saturating_mul(2));
            !schedule.deadline.wait_until(*now, *now + remaining.unwrap_or_default())
        }
        _ => false,
    }
}

pub(crate) fn plan_fill(context: &Context<'_>, schedule: &mut Schedule) -> FillPlan {
    let Context { now, census, segment, unix_seconds, .. } = context;
    let mut plan = FillPlan { state: segment.fill, filled_since: None, filled_guests: Vec::new() };
    let is_dropping = census.has_flag(|flags| flags.is_dropping);
    if census.select_below(context.get_target_copies()) != 0 {
        let mut counts = census.counts;
        census.add_marked_copies(&mut counts, census.known);
        let is_short = census.known & counts.select_below(context.get_target_copies()) != 0;
        if segment.held != 0 && is_short && !census.has_flag(|flags| flags.is_filling) {
            // A clock that was ahead must not postpone the timeout.
            let since =
                plan.state.below_target_since.map_or(*unix_seconds, |time| time.min(*unix_seconds));
            plan.state.below_target_since = Some(since);
            let remaining =
                plan.state.get_remaining_absence(*unix_seconds, context.config.absence_timeout);
            schedule.deadline.wait_until(*now, *now + remaining.unwrap_or_default());
            if remaining == Some(Duration::ZERO)
                && context.absences.postpones_refill(*unix_seconds, since)
            {
                let interval = context.config.absence_timeout / REVIEWS_PER_TIMEOUT;
                schedule.deadline.schedule(*now + interval.max(NOTICE_INTERVAL));
            }
            plan.state.is_filling = is_refill_due(context, plan.state, schedule)
                || segment.activity().move_deadline.is_some_and(|deadline| *now < deadline);
        }
        return plan;
    }
    plan.state.below_target_since = None;
    let filling_guests = census
        .list_holders()
        .filter(|holder| holder.state.flags.is_guest && holder.state.flags.is_filling);
    let has_guests = filling_guests.clone().next().is_some();
    schedule.depends_on_view |= has_guests;
    let instructs_guests = has_guests && context.is_primary();
    if !(plan.state.is_filling || instructs_guests) || is_dropping || context.has_transfer(schedule)
    {
        return plan;
    }
    let filled_since = segment.activity().filled_since.unwrap_or(*now);
    if schedule.deadline.wait_until(*now, filled_since + FILLED_DELAY) {
        plan.filled_since = Some(filled_since);
        return plan;
    }
    plan.state.is_filling = false;
    if instructs_guests {
        plan.filled_guests.extend(filling_guests.map(|guest| guest.peer.contact));
        schedule.deadline.schedule(*now + NOTICE_INTERVAL);
    }
    plan
}
