//! What a member without a leader does: it polls the other peers, which either leads it to the
//! leader or shows that the group needs a new generation. The peer with the best log founds that.

pub(crate) mod ancestry;
mod attempt;
pub(crate) mod conflicts;
pub(crate) mod quorum;

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use heronfs_proto::consensus::{
    Configuration, Generation, GroupResponse, LogPosition, MemberState, MessageBody, RelayedBody,
};
use heronfs_proto::control::Response;
use heronfs_proto::index::UnixTime;
use heronfs_proto::{BootTime, Contact, FeatureLevel, PeerId, RingKey, mix_hash};
use rand::RngExt;
use rand::seq::IteratorRandom;

use self::attempt::{Attempt, AttemptStatus, get_attempt_timeout};
use self::conflicts::Conflicts;
use self::quorum::{
    QUORUM_RULE, QuorumReply, TOLERATED_DISK_COUNT, has_recovery_quorum, is_counted,
};
use crate::ReplyToken;
use crate::context::{Context, Host, Sender};
use crate::store::Store;

/// The interval between polls grows through this range with the time that they have taken.
const POLL_INTERVAL: Range<Duration> = Duration::from_millis(200)..Duration::from_secs(2);
/// The interval between lookups of the peers' addresses, as a multiple of the poll interval.
const LOOKUP_INTERVAL_FACTOR: u32 = 2;
/// Each lookup also asks for the address of one voter that has not reported for this long, and each poll
/// also goes to such voters through another peer.
const ADDRESS_LOOKUP_DELAY: Duration = Duration::from_secs(5);
/// A report counts for this long.
const REPORT_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a proposer waits for the other voters once a quorum has reported.
const SETTLE_DELAY: Duration = Duration::from_millis(150);
/// The group may have continued on other voters: after a forced recovery, or since the images from
/// which these were restored. So a proposer waits for a lookup of the registered voters that ends in
/// this range after its quorum has reported, when a restarted peer has its neighbors again.
const LOOKUP_WAIT: Range<Duration> = Duration::from_millis(400)..Duration::from_secs(4);
/// The time that the voters of that lookup then have to answer.
const REGISTERED_VOTER_TIMEOUT: Duration = Duration::from_millis(400);
/// How long a peer leaves the recovery to one with an equal log, or to an ordinary election.
const DEFERRAL: Duration = Duration::from_secs(3);
/// The delay after a failed attempt.
const BACKOFF: Range<Duration> = Duration::from_millis(200)..Duration::from_secs(1);
/// How long a forced recovery polls before it gives up on the other voters.
const FORCED_POLL_DURATION: Duration = Duration::from_millis(1500);
/// A poll that is this late ends a forced recovery, because the reports have expired meanwhile.
const MAX_FORCED_POLL_LATENESS: Duration = Duration::from_millis(500);
/// A forced recovery supersedes a conflicting log only once its peers have been silent for this long.
const CONFLICT_SILENCE: Duration = Duration::from_secs(10);
/// The largest number of peers that are polled or remembered.
const MAX_PEER_COUNT: usize = 64;
/// A generation exceeds the last by a random step up to this, so that concurrent proposers rarely tie.
const MAX_GENERATION_STEP: u64 = 64;
/// A forced generation skips this many, so that it exceeds those that the missing voters know.
const FORCED_GENERATION_STEP: u64 = 1024 * MAX_GENERATION_STEP;
/// It is also at least the Unix time of its request in this unit, so that two forced recoveries from
/// disjoint voters do not select the same generation.
const FORCED_GENERATION_UNIT: Duration = Duration::from_millis(10);
/// A wrong clock leaves half of the 40 bits of a generation for later ones.
const MAX_TIME_GENERATION: u64 = 1 << 39;
/// Any generation is at least the Unix time in this unit. Voters that were restored
/// from disk images then do not repeat a generation of the log that they have lost.
const GENERATION_UNIT: Duration = Duration::from_millis(40);
/// That minimum stays below the generation of a forced recovery, even with a wrong clock.
const MAX_MIN_GENERATION: u64 = 1 << 37;

#[derive(Debug)]
struct Report {
    sender: Sender,
    state: MemberState,
    time: BootTime,
    /// When this incarnation first reported.
    first_time: BootTime,
    /// When the peer last reported without a relay.
    direct_time: Option<BootTime>,
}

impl Report {
    fn is_fresh(&self, now: BootTime, delay: Duration) -> bool {
        now - self.time < REPORT_TIMEOUT + 2 * delay
    }
}

/// A generation that this peer may found.
pub(crate) struct Decision {
    pub(crate) generation: Generation,
    pub(crate) promises: BTreeMap<PeerId, QuorumReply>,
    /// The administrator's request, if it forced the recovery.
    pub(crate) forced_by: Option<ReplyToken>,
    /// The epochs of the conflicting logs, which a forced recovery supersedes.
    pub(crate) conflicting_epochs: BTreeSet<u64>,
}

/// The state of one search for a leader. It ends when the member has one.
#[derive(Debug)]
pub(crate) struct Recovery {
    pub(crate) start: BootTime,
    next_poll: BootTime,
    next_lookup: BootTime,
    /// Peers to poll beside the voters, and newer addresses of voters.
    hints: BTreeMap<PeerId, Contact>,
    reports: BTreeMap<PeerId, Report>,
    /// Whether the reports are no quorum, and name no leader.
    lacks_quorum: bool,
    /// Whether they are not even from a majority of the voters.
    is_in_minority: bool,
    /// The latest time at which the volume is known not to have been deleted.
    confirmation_time: Option<BootTime>,
    next_confirmation: BootTime,
    quorum_since: Option<BootTime>,
    /// The end of the first lookup within [`LOOKUP_WAIT`] of the present or an earlier quorum.
    lookup_time: BootTime,
    earliest_attempt: BootTime,
    /// When another proposer last sealed this peer.
    last_seal: Option<BootTime>,
    attempt: Option<Attempt>,
    /// The median delay of the voters' round trips.
    delay: Duration,
    /// A pending request to force the recovery, and when its polling began.
    forced: Option<(ReplyToken, BootTime)>,
    /// The time of that request.
    forced_at: UnixTime,
    /// Unless it is empty, only a forced recovery continues the group.
    pub(crate) conflicts: Conflicts,
}

impl Recovery {
    /// Starts a search whose first poll is after `delay`.
    pub(crate) fn new(now: BootTime, delay: Duration) -> Self {
        Self {
            start: now,
            next_poll: now + delay,
            next_lookup: now + delay,
            hints: BTreeMap::new(),
            reports: BTreeMap::new(),
            lacks_quorum: false,
            is_in_minority: false,
            confirmation_time: None,
            next_confirmation: now,
            quorum_since: None,
            lookup_time: BootTime::ZERO,
            earliest_attempt: now + delay,
            last_seal: None,
            attempt: None,
            delay: Duration::ZERO,
            forced: None,
            forced_at: UnixTime(0),
            conflicts: Conflicts::default(),
        }
    }

    /// Ends the search, and answers a pending request to force it with `response`.
    pub(crate) fn finish(self, host: &mut Host, response: GroupResponse) {
        if let Some((token, _)) = self.forced {
            host.reply_to_group_request(token, response);
        }
    }

    pub(crate) fn start_forced_poll(&mut self, host: &mut Host, token: ReplyToken, time: UnixTime) {
        if self.forced.is_some() {
            let reason = "a forced recovery is in progress".to_owned();
            return host.reply_to_group_request(token, GroupResponse::Unavailable(reason));
        }
        (self.forced, self.forced_at) = (Some((token, host.now)), time);
        (self.next_poll, self.next_lookup) = (host.now, host.now);
    }

    /// Returns the start of the search, if it has reached neither a leader nor a majority of the voters.
    pub(crate) fn get_minority_start(&self) -> Option<BootTime> {
        self.is_in_minority.then_some(self.start)
    }

    pub(crate) fn is_forced(&self) -> bool {
        self.forced.is_some()
    }

    /// Returns the text of an error that names the peers for which the recovery of `store` waits.
    pub(crate) fn describe_wait(&self, now: BootTime, store: &Store) -> Option<String> {
        let configuration = store.get_last_configuration().filter(|_| self.lacks_quorum)?;
        // The report of a running peer expires between two polls.
        let reports = self.reports.values();
        let replies: BTreeMap<_, _> = reports
            .filter(|it| it.is_fresh(now, self.delay + POLL_INTERVAL.end / 2))
            .map(|it| (it.sender.contact.peer_id, QuorumReply::new(it.sender, &it.state)))
            .collect();
        let missing_voters = list_voters_without_log(configuration, &replies);
        if !missing_voters.is_empty() {
            return Some(format!(
                "the recovery needs more of the voters {missing_voters:?}, which are silent or have \
                 lost the index"
            ));
        }
        let logs = replies.values().filter(|reply| reply.has_log);
        let best_position = logs.clone().map(|reply| reply.position).max()?;
        let best_replies = logs.filter(|reply| reply.position == best_position);
        let addresses = Vec::from_iter(best_replies.map(|reply| reply.contact.address));
        (best_position > store.get_position()).then(|| {
            format!(
                "the recovery needs one of the peers {addresses:?}, which have the longest log, to \
                 reach the other voters"
            )
        })
    }

    pub(crate) fn confirm_volume(&mut self, request_time: BootTime) {
        self.confirmation_time = self.confirmation_time.max(Some(request_time));
    }

    pub(crate) fn record_lookup(&mut self, now: BootTime) {
        let earliest = self.quorum_since.map(|time| time + LOOKUP_WAIT.start);
        if earliest.is_some_and(|earliest| self.lookup_time < earliest && earliest <= now) {
            self.lookup_time = now;
        }
    }

    /// Returns when the registered voters will have answered, for a quorum at `quorum_since`.
    fn get_lookup_deadline(&self, quorum_since: BootTime) -> BootTime {
        if self.lookup_time >= quorum_since + LOOKUP_WAIT.start {
            self.lookup_time + REGISTERED_VOTER_TIMEOUT
        } else {
            quorum_since + LOOKUP_WAIT.end
        }
    }

    /// Returns whether another peer leads the generation of the log that ends at `position`, or a
    /// later one. The leader of an earlier one yields when it is polled.
    fn has_other_leader(&self, context: &Context, position: LogPosition) -> bool {
        self.reports.values().filter(|report| report.is_fresh(context.now, self.delay)).any(
            |Report { state, .. }| {
                state.leader.is_some_and(|leader| leader.peer_id != context.local.peer_id)
                    && state.promised >= Generation::from_term(position.term)
            },
        )
    }

    /// Polls `contact` from now on. `is_current` lets its address replace an earlier one.
    pub(crate) fn add_hint(&mut self, now: BootTime, contact: Contact, is_current: bool) {
        let known = self.hints.get(&contact.peer_id);
        if known.map_or(self.hints.len() < MAX_PEER_COUNT, |known| is_current && *known != contact)
        {
            self.hints.insert(contact.peer_id, contact);
            self.next_poll = self.next_poll.min(now + POLL_INTERVAL.start / 4);
        }
    }

    pub(crate) fn handle_state(&mut self, now: BootTime, sender: Sender, state: MemberState) {
        self.add_hint(now, sender.contact, true);
        state.leader.iter().for_each(|leader| self.add_hint(now, *leader, true));
        state.successors.iter().for_each(|successor| self.add_hint(now, *successor, false));
        let peer_id = sender.contact.peer_id;
        let previous = self.reports.get(&peer_id);
        let first_time = previous
            .filter(|report| report.sender.member_id == sender.member_id)
            .map(|report| report.first_time);
        if first_time.is_none() {
            // A new incarnation may complete a quorum, for which the other reports must be fresh.
            self.next_poll = self.next_poll.min(now + POLL_INTERVAL.start / 4);
        }
        if self.hints.contains_key(&peer_id) {
            let first_time = first_time.unwrap_or(now);
            let direct_time =
                sender.relay.map_or(Some(now), |_| previous.and_then(|it| it.direct_time));
            self.reports
                .insert(peer_id, Report { sender, state, time: now, first_time, direct_time });
        }
    }

    /// Handles the `state` of a peer whose log, which has `epochs`, conflicts with the local one.
    pub(crate) fn handle_conflict(
        &mut self,
        now: BootTime,
        contact: Contact,
        epochs: &[u64],
        state: &MemberState,
    ) {
        self.add_hint(now, contact, true);
        self.conflicts.record_report(now, contact.address, epochs, state.promised);
        self.reports.remove(&contact.peer_id);
        self.attempt = None;
    }

    pub(crate) fn handle_promise(
        &mut self,
        sender: Sender,
        is_confirmation: bool,
        state: &MemberState,
    ) {
        if let Some(attempt) = &mut self.attempt {
            attempt.handle_promise(sender, is_confirmation, state);
        }
    }

    /// Gives another peer's attempt time to finish.
    pub(crate) fn defer_attempts(&mut self, now: BootTime) {
        (self.last_seal, self.quorum_since) = (Some(now), None);
    }

    /// Returns the fsync latency of the slowest disk that a recovery of `configuration` needs, plus
    /// the delay of messages, which postpones a promise in the same way.
    fn get_sync_latency(&self, context: &Context, configuration: &Configuration) -> Duration {
        let disks = configuration.voters.values().filter_map(|voter| {
            let own_disk =
                (voter.peer_id == context.local.peer_id).then(|| context.get_disk_state());
            own_disk.or(self.reports.get(&voter.peer_id).map(|report| report.sender.disk))
        });
        let mut latencies: Vec<_> = disks.map(|disk| disk.get_sync_latency()).collect();
        latencies.sort_unstable();
        latencies.truncate(configuration.voters.len().div_ceil(2) + TOLERATED_DISK_COUNT);
        latencies.pop().unwrap_or_default() + self.delay
    }

    /// `own_state` describes `store`, which has a log. It names a leader only if that is this peer.
    pub(crate) fn poll_decision(
        &mut self,
        context: &mut Context,
        store: &Store,
        own_state: MemberState,
    ) -> Option<Decision> {
        let configuration = store.get_last_configuration()?;
        let position = store.log().get_last_position();
        self.delay = context.host.round_trips.get_median_delay(context.now, configuration, None);
        if self.attempt.is_none()
            && context.now - self.next_poll > MAX_FORCED_POLL_LATENESS
            && let Some((token, _)) = self.forced.take()
        {
            let reason = "the peer stalled while it polled the voters".to_owned();
            context.host.reply_to_group_request(token, GroupResponse::Unavailable(reason));
        }
        // A voter with a leader refuses its seal, and a forced attempt would continue without it.
        if self.has_other_leader(context, position) {
            self.attempt.take_if(|attempt| attempt.is_forced);
        }
        if self.attempt.is_none() {
            self.poll_peers(context, configuration, &own_state);
            let own = Sender {
                member_id: context.member_id,
                contact: context.local,
                disk: context.get_disk_state(),
                availability: context.host.availability,
                wall_time: None,
                relay: None,
            };
            self.reports.insert(
                own.contact.peer_id,
                Report {
                    sender: own,
                    state: own_state,
                    time: context.now,
                    first_time: self.start,
                    direct_time: Some(context.now),
                },
            );
            self.attempt = self.consider_attempt(context, configuration, position);
        }
        let sync_latency = self.get_sync_latency(context, configuration);
        let attempt = self.attempt.as_mut()?;
        match attempt.poll_status(context, store, sync_latency, self.delay) {
            AttemptStatus::Running => None,
            AttemptStatus::Failed => {
                self.earliest_attempt = self.earliest_attempt.max(context.draw_deadline(BACKOFF));
                (self.attempt, self.quorum_since) = (None, None);
                if let Some((token, _)) = self.forced.take() {
                    let reason = "another recovery interfered".to_owned();
                    context.host.reply_to_group_request(token, GroupResponse::Unavailable(reason));
                }
                context.wake_at(context.now);
                None
            }
            AttemptStatus::Decided(promises) => {
                let forced_by = self.forced.take_if(|_| attempt.is_forced).map(|(token, _)| token);
                let (generation, conflicting_epochs) =
                    (attempt.generation, self.conflicts.epochs.clone());
                Some(Decision { generation, promises, forced_by, conflicting_epochs })
            }
        }
    }

    fn poll_peers(
        &mut self,
        context: &mut Context,
        configuration: &Configuration,
        own_state: &MemberState,
    ) {
        let interval = if self.quorum_since.is_some() || self.forced.is_some() {
            POLL_INTERVAL.start
        } else {
            ((context.now - self.start) / 4).clamp(POLL_INTERVAL.start, POLL_INTERVAL.end)
        };
        let interval = interval + self.delay;
        if context.poll_interval(&mut self.next_lookup, interval * LOOKUP_INTERVAL_FACTOR) {
            context.find_peers();
            self.find_silent_voter(context, configuration);
        }
        if context.poll_interval(&mut self.next_poll, interval) {
            for (_, contact) in configuration.list_voters() {
                self.hints.entry(contact.peer_id).or_insert(contact);
            }
            let local_id = context.local.peer_id;
            for contact in self.hints.values().filter(|contact| contact.peer_id != local_id) {
                context.send(*contact, MessageBody::Poll(own_state.clone()));
            }
            let relays = self.list_relays(context, configuration, own_state);
            for contact in self.hints.values().filter(|it| is_counted(configuration, **it)) {
                let direct_time = self.reports.get(&contact.peer_id).and_then(|it| it.direct_time);
                if context.now - direct_time.unwrap_or(self.start) >= ADDRESS_LOOKUP_DELAY {
                    context.send_through_any(
                        &relays,
                        *contact,
                        RelayedBody::Poll(own_state.clone()),
                    );
                }
            }
        }
    }

    /// Returns the other voters that report directly, if a generation that this peer founds could commit
    /// with them. A leader needs no relay, and a forced recovery must keep only voters that it reaches.
    /// While messages are slow, overload explains a silence, and relays would add to it.
    fn list_relays(
        &self,
        context: &Context,
        configuration: &Configuration,
        own_state: &MemberState,
    ) -> Vec<Contact> {
        let (now, local_id) = (context.now, context.local.peer_id);
        let is_direct = |report: &&Report| {
            report.direct_time.is_some_and(|time| now - time < POLL_INTERVAL.end + REPORT_TIMEOUT)
                && configuration.has_voter_on(report.sender.contact.peer_id)
        };
        let reports = self.reports.values().filter(is_direct);
        let mut relays = Vec::from_iter(reports.map(|report| report.sender.contact));
        let has_majority = configuration.has_quorum(|member_id| {
            let voter = configuration.get_contact(member_id);
            relays.iter().any(|relay| voter.is_some_and(|it| it.peer_id == relay.peer_id))
        });
        let has_leader = own_state.leader.is_some()
            || self.reports.values().filter(is_direct).any(|it| it.state.leader.is_some());
        let is_useful =
            has_majority && !has_leader && self.forced.is_none() && self.delay.is_zero();
        relays.retain(|relay| is_useful && relay.peer_id != local_id);
        relays
    }

    fn find_silent_voter(&self, context: &mut Context, configuration: &Configuration) {
        let now = context.now;
        let is_silent = |peer_id: &PeerId| {
            let last_heard = self.reports.get(peer_id).map_or(self.start, |report| report.time);
            now - last_heard >= ADDRESS_LOOKUP_DELAY
        };
        let peer_ids = configuration.list_voters().map(|(_, contact)| contact.peer_id);
        if let Some(peer_id) = peer_ids.filter(is_silent).choose(&mut context.host.random) {
            context.find_address(peer_id);
        }
    }

    /// Starts an attempt if the fresh reports show that it is needed and can succeed.
    fn consider_attempt(
        &mut self,
        context: &mut Context,
        configuration: &Configuration,
        position: LogPosition,
    ) -> Option<Attempt> {
        let (now, local_id) = (context.now, context.local.peer_id);
        let mut reports: Vec<_> =
            self.reports.values().filter(|it| it.is_fresh(now, self.delay)).collect();
        if self.forced.is_some() {
            // A voter with a failed disk must not be among the survivors, who may be too few without it.
            reports.retain(|it| !it.state.has_failed_disk || it.sender.contact.peer_id == local_id);
        }
        let has_other_leader = self.has_other_leader(context, position);
        let mut replies: BTreeMap<_, _> = reports
            .iter()
            .map(|it| (it.sender.contact.peer_id, QuorumReply::new(it.sender, &it.state)))
            .collect();
        // A generation in which half of the voters store nothing cannot commit its first entry.
        let can_commit = configuration.list_voter_sets().all(|voters| {
            let has_failed_disk = |voter: &&Contact| {
                reports.iter().any(|it| it.sender.contact == **voter && it.state.has_failed_disk)
            };
            2 * voters.values().filter(has_failed_disk).count() < voters.len()
        });
        let has_quorum = |replies: &_| {
            can_commit
                && !has_other_leader
                && has_recovery_quorum(configuration, position, replies, QUORUM_RULE)
        };
        let is_possible_if_confirmed = has_quorum(&replies);
        self.lacks_quorum = !is_possible_if_confirmed && !has_other_leader;
        let has_reported = |member_id| {
            let voter = configuration.get_contact(member_id);
            let report = voter.and_then(|voter| self.reports.get(&voter.peer_id));
            report.is_some_and(|it| it.is_fresh(now, self.delay + POLL_INTERVAL.end / 2))
        };
        self.is_in_minority = self.lacks_quorum && !configuration.has_quorum(has_reported);
        // A peer that has freed the group of a deleted volume reports like an empty disk, unless
        // it also lacks the root group.
        let is_root = context.group_id.ring_key() == RingKey::root_group();
        for (peer_id, reply) in &mut replies {
            let Report { state, first_time, .. } = &self.reports[peer_id];
            reply.can_count_as_empty &= is_root
                || state.lacks_root_state
                || state.applied.index > 0
                || Some(*first_time) <= self.confirmation_time;
        }
        let is_confirmed = has_quorum(&replies);
        if is_possible_if_confirmed && !is_confirmed {
            context.request_volume_confirmation(&mut self.next_confirmation);
        }
        let is_possible = is_confirmed && self.conflicts.is_empty();
        replies.retain(|peer_id, reply| {
            *peer_id == local_id || is_counted(configuration, reply.contact)
        });

        let is_forced = !is_possible
            && self.forced.is_some_and(|(_, start)| context.is_due(start + FORCED_POLL_DURATION));
        if is_forced {
            let logs = reports.iter().filter(|report| report.state.applied.index > 0);
            let best = logs
                .max_by_key(|report| report.state.position)
                .filter(|best| best.state.position > Some(position));
            let redirect = best.map(|best| GroupResponse::Redirect(best.sender.contact));
            // The administrator selects the log to keep by stopping the peers of the other.
            if let Some(conflict) = self.conflicts.describe_since(self.forced?.1) {
                // A client repeats the request after `Unavailable`, until one side happens to stall.
                context.host.reply(self.forced.take()?.0, Response::Failed(conflict));
                return None;
            }
            let stall = self.conflicts.has_report_within(now, CONFLICT_SILENCE).then(|| {
                format!(
                    "the peers of a conflicting log answered within the last {CONFLICT_SILENCE:?}"
                )
            });
            if let Some(response) = (stall.map(GroupResponse::Unavailable))
                .or(has_other_leader.then_some(GroupResponse::NotRequired))
                .or(redirect)
            {
                context.host.reply_to_group_request(self.forced.take()?.0, response);
                return None;
            }
        } else if is_possible {
            let delay = choose_delay(context, configuration, position, &reports);
            // A deferral must outlast an election or another peer's attempt.
            let delay = delay + self.delay.mul_f64(4.0 * delay.div_duration_f64(DEFERRAL));
            let quorum_since = *self.quorum_since.get_or_insert(now);
            let mut start = quorum_since + delay;
            let is_founding = Generation::from_term(position.term) == Generation(0)
                && list_voters_without_log(configuration, &replies).is_empty();
            if self.reports[&local_id].state.leader.is_none() && !is_founding {
                start = start.max(self.get_lookup_deadline(quorum_since));
                self.next_lookup = self.next_lookup.min(now + LOOKUP_WAIT.start);
            }
            self.next_poll = self.next_poll.min(now + POLL_INTERVAL.start + self.delay);
            context.wake_at(self.next_poll);
            let deferral = get_attempt_timeout(self.get_sync_latency(context, configuration)) / 2;
            let start = self.last_seal.map_or(start, |time| start.max(time + deferral));
            if !context.is_due(start.max(self.earliest_attempt)) {
                return None;
            }
        } else {
            self.quorum_since = None;
            return None;
        }

        let mut base = reports.iter().map(|report| report.state.promised.0).max()?;
        base =
            base.max(count_ticks(context.host.wall_time, GENERATION_UNIT).min(MAX_MIN_GENERATION));
        if is_forced {
            let tick_count = count_ticks(self.forced_at, FORCED_GENERATION_UNIT);
            base = base.max(self.conflicts.promised.0);
            base = (base + FORCED_GENERATION_STEP).max(tick_count.min(MAX_TIME_GENERATION));
        }
        let generation =
            Generation(base + context.host.random.random_range(1..=MAX_GENERATION_STEP));
        let relays = self.list_relays(context, configuration, &self.reports[&local_id].state);
        Some(Attempt::new(now, generation, is_forced, &replies, relays))
    }
}

fn count_ticks(time: UnixTime, unit: Duration) -> u64 {
    (time.measure_since(UnixTime(0)).as_nanos() / unit.as_nanos()) as u64
}

/// Returns the addresses of the voters of `configuration` for which `replies` have no log.
fn list_voters_without_log(
    configuration: &Configuration,
    replies: &BTreeMap<PeerId, QuorumReply>,
) -> Vec<SocketAddr> {
    let voters = configuration.list_voters().map(|(_, contact)| contact);
    let has_log = |voter: &Contact| replies.get(&voter.peer_id).is_some_and(|reply| reply.has_log);
    let addresses = voters.filter(|voter| !has_log(voter)).map(|voter| voter.address);
    Vec::from_iter(addresses.collect::<BTreeSet<_>>())
}

/// Returns how long this peer waits, once a quorum has reported, before it proposes.
fn choose_delay(
    context: &Context,
    configuration: &Configuration,
    position: LogPosition,
    reports: &[&Report],
) -> Duration {
    if reports
        .iter()
        .any(|report| report.state.leader.is_some() && report.sender.member_id == context.member_id)
    {
        return SETTLE_DELAY;
    }
    let generation = Generation::from_term(configuration.position.term);
    let can_elect = configuration.has_quorum(|member_id| {
        reports.iter().any(|Report { sender, state, .. }| {
            sender.member_id == member_id && state.is_running && state.promised == generation
        })
    });
    let equals = reports
        .iter()
        .filter(|report| report.state.position == Some(position) && report.state.applied.index > 0);
    let ranks = equals.map(|Report { sender, state, .. }| {
        let peer_id = sender.contact.peer_id;
        // The proposer leads the generation, so each group has its own order. Release 0.3.0 has only
        // that of the IDs, and voters that disagree would defer to each other.
        let order = (context.host.feature_level >= FeatureLevel::LEVEL_4)
            .then(|| mix_hash(context.group_id.ring_key().0 ^ peer_id.ring_key().0));
        (state.has_failed_disk, !configuration.has_voter_on(peer_id), order, peer_id)
    });
    let preferred_id = ranks.min().map(|(.., peer_id)| peer_id);
    let has_reported = |peer_id| {
        reports.iter().any(|report| {
            report.sender.contact.peer_id == peer_id && report.state.position.is_some()
        })
    };
    match (can_elect, preferred_id == Some(context.local.peer_id)) {
        (true, true) => DEFERRAL,
        (true, false) => 2 * DEFERRAL,
        (false, false) => DEFERRAL,
        (false, true)
            if configuration.list_voters().all(|(_, contact)| has_reported(contact.peer_id)) =>
        {
            Duration::ZERO
        }
        (false, true) => SETTLE_DELAY,
    }
}
