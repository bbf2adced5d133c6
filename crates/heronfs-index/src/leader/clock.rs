//! The time of log commands.
//!
//! It follows the median of the voters' wall clocks, so no single clock affects it, and it increases
//! with each command unless that steps back. Timeouts count only the time in which owners can renew.

use std::time::Duration;

use heronfs_namespace::{Command, Operation, Proposer};
use heronfs_proto::consensus::{Generation, MemberId};
use heronfs_proto::index::{IndexRequest, UnixTime};
use heronfs_proto::{BootTime, Identity};

use super::followers::{Followers, HEARTBEAT_INTERVAL, is_write_quorum};
use crate::context::Context;
use crate::node::RaftNode;

/// While the time is ahead of the median, it loses one part in this many.
const SLEW_DIVISOR: u32 = 10;
/// A time that is further ahead of the median steps back.
const MAX_LEAD: Duration = Duration::from_secs(10);
/// A reading agrees with the group's time within this, since a leader with a deadline logs once a minute.
const MAX_LOG_AGE: Duration = Duration::from_secs(120);
/// A leader whose clock is further ahead of the median uses the median.
const MAX_READING_DELAY: Duration = Duration::from_secs(2);
/// A longer interval between two updates means that the leader was paused.
const MAX_UPDATE_INTERVAL: Duration = HEARTBEAT_INTERVAL.saturating_mul(2);
/// The margin of a name reservation covers this much time in which it could not be renewed.
const TOLERATED_SKIP: Duration = Duration::from_secs(5);
/// The owner of a name reservation renews it within this time, once the group accepts writes.
const RENEWAL_TIME: Duration = Duration::from_secs(20);
const MAX_SKIP: Duration = TOLERATED_SKIP.saturating_add(RENEWAL_TIME);

/// The last time of the group that a member knows, which advances with its monotonic clock.
#[derive(Clone, Copy, Debug)]
pub(crate) struct KnownTime {
    pub(crate) time: UnixTime,
    pub(crate) known_at: BootTime,
}

impl KnownTime {
    pub(crate) fn extrapolate(self, now: BootTime) -> UnixTime {
        self.time.add_duration(now - self.known_at)
    }
}

#[derive(Debug)]
pub(super) struct Clock {
    /// The last time that readings confirmed, in this term or an earlier one.
    pub(super) known_time: Option<KnownTime>,
    /// The time of the next command, from the first update.
    time: Option<UnixTime>,
    updated_at: BootTime,
    is_running: bool,
    /// The heartbeat round whose readings must confirm a step of the time.
    step_round: Option<u64>,
    /// The time of the last command of this term, and the index of the last one that skipped ahead.
    command_time: UnixTime,
    skip_index: u64,
    /// The monotonic time since the last command, while the clock was running.
    elapsed: Duration,
    /// The increase of `time` in outages and steps, less the running time that has followed.
    skipped: Duration,
    generation: Generation,
}

impl Clock {
    /// The previous leader may have logged a step just before its term ended.
    pub(super) fn new(now: BootTime, known_time: Option<KnownTime>) -> Self {
        let (elapsed, skipped) = (Duration::ZERO, MAX_SKIP);
        Self {
            known_time,
            time: None,
            updated_at: now,
            is_running: false,
            step_round: None,
            command_time: UnixTime(0),
            skip_index: 0,
            elapsed,
            skipped,
            generation: Generation::default(),
        }
    }

    /// Returns whether the group accepted writes at the last update.
    pub(super) fn is_running(&self) -> bool {
        self.is_running
    }

    /// Returns whether the time may be about to step, so that no request can be dated.
    pub(super) fn awaits_readings(&self) -> bool {
        self.step_round.is_some()
    }

    /// Returns whether the clocks of enough voters for a write agree with the time.
    pub(super) fn is_confirmed(&self) -> bool {
        self.is_running && !self.awaits_readings()
    }

    /// Returns whether the state lacks a step that the log has.
    pub(super) fn has_unapplied_skip(&self, node: &RaftNode) -> bool {
        node.store().summary().index < self.skip_index
    }

    /// Returns whether the time has skipped ahead since it was `time`.
    pub(super) fn has_skipped_since(&self, time: UnixTime) -> bool {
        self.time.is_some_and(|current| current.measure_since(time) > TOLERATED_SKIP)
    }

    /// Returns whether a live owner may not have renewed its name reservation since a skip.
    pub(super) fn awaits_renewals(&self) -> bool {
        self.skipped > TOLERATED_SKIP
    }

    /// Call it in each pass, before any command is built.
    pub(super) fn update(
        &mut self,
        context: &mut Context,
        node: &RaftNode,
        followers: &mut Followers,
    ) {
        // Until then the state may lack the last command.
        if !node.has_applied_current_term() {
            return;
        }
        self.generation = node.get_generation();
        let previous = self.time.unwrap_or_else(|| get_next_instant(node.store().summary().time));
        let (now, interval) = (context.now, context.now - self.updated_at);
        let earliest = previous.add_duration(interval - interval / SLEW_DIVISOR);
        let is_heard = |id| followers.is_heard_within(now, id, Duration::MAX);
        let is_running =
            is_write_quorum(node, |id| is_heard(id) && followers.is_responsive(now, id));
        // The median of fewer clocks could differ, so a failed voter's last reading stays in it.
        let is_complete = |round| {
            let has_answered = |id| followers.has_answered(id, round);
            let is_awaited =
                |id| is_heard(id) && !has_answered(id) && !followers.is_failed(now, id);
            is_write_quorum(node, has_answered)
                && !node.configuration.list_voters().any(|(id, _)| is_awaited(id))
        };
        let expected = self.known_time.map_or(earliest, |known| known.extrapolate(now));
        let selected = select_time(context, node, followers, earliest, expected, is_heard);
        let time = match (self.step_round, selected) {
            (Some(round), Some(time)) if is_complete(round) => {
                self.step_round = None;
                time
            }
            (Some(round), _) => {
                followers.retry_round(context, round);
                earliest
            }
            // An earlier reading can be from a clock that has been corrected since.
            (None, Some(time)) if time.0.abs_diff(earliest.0) > MAX_LEAD.as_nanos() as u64 => {
                self.step_round = Some(followers.request_round(now));
                earliest
            }
            (None, time) => time.unwrap_or(earliest),
        };
        if selected.is_some() && self.step_round.is_none() {
            self.known_time = Some(KnownTime { time, known_at: now });
        }
        let increase = time.measure_since(previous);
        self.skipped += increase;
        if self.is_running && is_running && interval <= MAX_UPDATE_INTERVAL {
            self.elapsed += interval;
            // The regular part of the increase is no skip, and the interval is time for renewals.
            self.skipped = self.skipped.saturating_sub(increase.min(interval) + interval);
        }
        self.skipped = self.skipped.min(MAX_SKIP);
        (self.time, self.updated_at, self.is_running) = (Some(time), now, is_running);
    }

    /// Builds the command for `request`, or else for maintenance, at the cluster's feature level.
    pub(super) fn build_command(
        &self,
        context: &Context,
        request: Option<(Identity, IndexRequest)>,
    ) -> Command {
        // A request is admitted only with a confirmed time.
        let is_time_confirmed = request.is_some() || self.is_confirmed();
        let proposer = Proposer { generation: self.generation, member_id: context.member_id };
        let operation = request.map_or(Operation::Maintain, |(identity, request)| {
            Operation::Request { identity, request }
        });
        let time = self.time.expect("the leader has applied an entry of its term");
        Command::new(time, self.elapsed, context.host.feature_level.into(), operation)
            .with_proposer(is_time_confirmed.then_some(proposer))
    }

    /// Proposes the last result of [`Self::build_command`], and returns its index.
    pub(super) fn propose_command(&mut self, node: &mut RaftNode, command: &Command) -> u64 {
        (self.time, self.elapsed) = (Some(get_next_instant(command.time)), Duration::ZERO);
        let index = node.propose_command(command);
        let previous_time = std::mem::replace(&mut self.command_time, command.time);
        if command.time.measure_since(previous_time) > TOLERATED_SKIP {
            self.skip_index = index;
        }
        index
    }
}

/// Returns the time that the voters with `has_reading` give, if they suffice for a write.
fn select_time(
    context: &Context,
    node: &RaftNode,
    followers: &Followers,
    earliest: UnixTime,
    expected: UnixTime,
    has_reading: impl Fn(MemberId) -> bool,
) -> Option<UnixTime> {
    if !is_write_quorum(node, &has_reading) {
        return None;
    }
    let times = followers.list_wall_times(context, node, has_reading);
    let median = select_median(times, node.configuration.voters.len(), expected);
    let median = correct_delay(median, context.host.wall_time);
    Some(if earliest.measure_since(median) > MAX_LEAD { median } else { median.max(earliest) })
}

fn get_next_instant(time: UnixTime) -> UnixTime {
    time.add_duration(Duration::from_nanos(1))
}

/// The readings of other clocks are late by the delay of a message, so `own_time` is more exact.
fn correct_delay(median: UnixTime, own_time: UnixTime) -> UnixTime {
    if own_time.measure_since(median) <= MAX_READING_DELAY { own_time.max(median) } else { median }
}

/// Of the two middle values of an even number of `times`, selects the nearer one to `expected`.
///
/// If that is far from `expected`, a time that is near it prevails while the missing readings of
/// `voter_count` could make it the median.
fn select_median(mut times: Vec<UnixTime>, voter_count: usize, expected: UnixTime) -> UnixTime {
    times.sort_unstable();
    let measure_distance = |time: &UnixTime| Duration::from_nanos(time.0.abs_diff(expected.0));
    let select_nearest = |missing_count: usize| {
        let excluded_count = (times.len() - 1).saturating_sub(missing_count) / 2;
        let middle = &times[excluded_count..times.len() - excluded_count];
        middle.iter().copied().min_by_key(measure_distance).expect("the leader has a reading")
    };
    let medians = [0, voter_count.saturating_sub(times.len())].map(select_nearest);
    medians.into_iter().find(|time| measure_distance(time) <= MAX_LOG_AGE).unwrap_or(medians[0])
}
