//! A follower's failure detection of its leader, and its campaigns.
//!
//! Detection is on demand, so that an idle group needs a heartbeat only every few seconds. A
//! follower measures silence from the moment that it needs the leader: it has a pending request, a
//! heartbeat is overdue, or another voter or the ring reports a suspicion.
//!
//! The timeouts grow with the round trips to the other followers, so a leader that alone is slow is
//! still replaced.

pub(crate) mod takeover;

use std::ops::Range;
use std::time::Duration;

use heronfs_proto::consensus::{Availability, MemberId, MessageBody, TARGET_VOTER_COUNT};
use heronfs_proto::{BootTime, Contact};
use raft::eraftpb::MessageType;

use crate::context::Context;
use crate::leader::HEARTBEAT_INTERVAL;
use crate::node::RaftNode;

/// A heartbeat is overdue after this long.
const HEARTBEAT_TIMEOUT: Duration = HEARTBEAT_INTERVAL.saturating_add(Duration::from_millis(500));
/// The silence after which a follower pings the leader, and the interval between pings.
const PING_INTERVAL: Duration = Duration::from_millis(100);
/// The silence after which a follower asks the other voters to ping the leader.
const SUSPICION_DELAY: Duration = Duration::from_millis(200);
/// The silence after which a follower campaigns. It grows from the start of the range to twice the
/// longest recent silence that the leader ended, so that a slow leader is not deposed repeatedly.
const ELECTION_TIMEOUT: Range<Duration> = Duration::from_millis(600)..Duration::from_millis(1400);
/// How long a silence affects the election timeout.
const SILENCE_RETENTION: Duration = Duration::from_secs(60);
/// The time that a ping still gets after a hint that the leader is down.
const HINT_TIMEOUT: Duration = Duration::from_millis(200);
/// A follower grants pre-votes from this long before its own election timeout.
const GRANT_MARGIN: Duration = Duration::from_millis(250);
/// The delay between the first campaigns of consecutive voters.
const CAMPAIGN_STAGGER: Duration = Duration::from_millis(50);
/// The delay after a campaign or a granted vote.
const CAMPAIGN_BACKOFF: Range<Duration> = Duration::from_millis(200)..Duration::from_millis(450);
/// Without a leader for this long, a voter campaigns at this interval.
const SLOW_CAMPAIGN_INTERVAL: Duration = Duration::from_secs(2);

/// The election timeout grows by this multiple of the followers' delay, which varies between messages.
const DELAYS_PER_TIMEOUT: u32 = 3;

/// A period in which the follower expects a message from the leader.
#[derive(Clone, Copy, Debug)]
struct Silence {
    start: BootTime,
    /// Added to the time since `start`, for what others have observed.
    initial_duration: Duration,
    next_ping: BootTime,
    is_reported: bool,
}

/// The liveness of the leader as one follower sees it.
#[derive(Debug)]
pub(crate) struct LeaderMonitor {
    /// The last leader heard, which Raft forgets during a campaign.
    leader_id: Option<MemberId>,
    last_heard: BootTime,
    silence: Option<Silence>,
    /// The longest recent silence that ended, and when.
    longest_silence: (Duration, BootTime),
    earliest_campaign: BootTime,
    /// The delay of round trips to the leader, and the median of those to the other voters.
    pub(crate) leader_delay: Duration,
    follower_delay: Duration,
}

impl LeaderMonitor {
    pub(crate) fn new(now: BootTime) -> Self {
        Self {
            leader_id: None,
            last_heard: now,
            silence: None,
            longest_silence: (Duration::ZERO, now),
            earliest_campaign: now,
            leader_delay: Duration::ZERO,
            follower_delay: Duration::ZERO,
        }
    }

    fn update_delays(&mut self, context: &Context, node: &RaftNode) {
        let (now, round_trips) = (context.now, &context.host.round_trips);
        let leader_id = self.leader_id.and_then(|id| node.get_contact(id)).map(|it| it.peer_id);
        self.leader_delay =
            leader_id.and_then(|id| round_trips.get_delay(now, id)).unwrap_or_default();
        self.follower_delay = round_trips.get_median_delay(now, &node.configuration, leader_id);
    }

    /// Measures the round trip to `follower`, which suspects the leader, if the leader is slow.
    /// Followers exchange no other messages.
    pub(crate) fn probe_follower(&self, context: &mut Context, follower: Contact) {
        if !self.leader_delay.is_zero()
            && context.host.round_trips.get_delay(context.now, follower.peer_id).is_none()
        {
            context.send(follower, MessageBody::Ping);
        }
    }

    fn get_timeout(&self, now: BootTime) -> Duration {
        let (duration, time) = self.longest_silence;
        let duration = if now - time < SILENCE_RETENTION { duration } else { Duration::ZERO };
        (2 * duration).clamp(ELECTION_TIMEOUT.start, ELECTION_TIMEOUT.end)
            + DELAYS_PER_TIMEOUT * self.follower_delay
    }

    fn measure_silence(&self, now: BootTime) -> Duration {
        self.silence
            .map_or(Duration::ZERO, |silence| now - silence.start + silence.initial_duration)
    }

    /// Returns whether the leader has been silent for so long that another may replace it.
    pub(crate) fn is_leader_suspected(&self, now: BootTime) -> bool {
        self.measure_silence(now) + GRANT_MARGIN >= self.get_timeout(now)
    }

    /// Returns when the leader was last heard, or else when the monitor was created.
    pub(crate) fn get_last_heard(&self) -> BootTime {
        self.last_heard
    }

    /// Records a message from the current leader.
    pub(crate) fn record_heard(&mut self, now: BootTime, leader_id: MemberId) {
        if let Some(silence) = self.silence.take()
            && self.leader_id == Some(leader_id)
        {
            let duration = now - silence.start;
            if 2 * duration > self.get_timeout(now) && duration < 2 * ELECTION_TIMEOUT.end {
                self.longest_silence = (duration, now);
            }
        }
        (self.leader_id, self.last_heard) = (Some(leader_id), now);
    }

    /// Counts the leader as silent for at least `duration`.
    fn start_silence(&mut self, now: BootTime, duration: Duration, is_reported: bool) {
        let missing_duration = duration.saturating_sub(self.measure_silence(now));
        let next_ping = now + PING_INTERVAL.saturating_sub(duration) + self.leader_delay / 2;
        let initial =
            Silence { start: now, initial_duration: Duration::ZERO, next_ping, is_reported };
        self.silence.get_or_insert(initial).initial_duration += missing_duration;
    }

    /// Handles another voter's report that the leader is silent.
    pub(crate) fn handle_suspicion(&mut self, now: BootTime) {
        self.start_silence(now, SUSPICION_DELAY, true);
    }

    /// Handles a hint that the leader is down or is no longer the leader.
    pub(crate) fn handle_down_hint(&mut self, now: BootTime) {
        let remaining = HINT_TIMEOUT + 2 * self.follower_delay;
        self.start_silence(now, self.get_timeout(now) - remaining, false);
    }

    /// Gives a candidate time to win before this voter campaigns.
    pub(crate) fn defer_campaign(&mut self, context: &mut Context) {
        self.earliest_campaign = context.draw_deadline(CAMPAIGN_BACKOFF);
        if !self.follower_delay.is_zero() {
            // A campaign takes two round trips.
            let delay = context.draw_deadline(2 * self.follower_delay..4 * self.follower_delay);
            self.earliest_campaign += delay - context.now;
        }
    }

    /// Excludes `duration`, in which this peer did not run, from the silence.
    pub(crate) fn skip_pause(&mut self, now: BootTime, duration: Duration) {
        if let Some(silence) = &mut self.silence {
            silence.start = (silence.start + duration).min(now);
        }
    }

    /// Pings, reports and campaigns as due. `needs_leader` starts a silence.
    pub(crate) fn check_leader(
        &mut self,
        context: &mut Context,
        node: &mut RaftNode,
        needs_leader: bool,
    ) {
        let now = context.now;
        self.update_delays(context, node);
        if needs_leader
            || node.raft.leader_id == raft::INVALID_ID
            || context.is_due(self.last_heard + HEARTBEAT_TIMEOUT)
        {
            self.start_silence(now, Duration::ZERO, false);
        }
        let (timeout, elapsed) = (self.get_timeout(now), self.measure_silence(now));
        let Some(silence) = &mut self.silence else { return };
        let is_slow = elapsed > timeout + SLOW_CAMPAIGN_INTERVAL;
        let ping_interval = if is_slow { SLOW_CAMPAIGN_INTERVAL } else { PING_INTERVAL };
        if context.poll_interval(&mut silence.next_ping, ping_interval + self.leader_delay / 2)
            && let Some(leader) = self.leader_id.and_then(|id| node.get_contact(id))
            && leader.peer_id != context.local.peer_id
        {
            context.send(leader, MessageBody::Ping);
        }
        if !node.configuration.is_voter(context.member_id) || !node.can_campaign() {
            return;
        }
        let is_other = |id: MemberId| id != context.member_id && Some(id) != self.leader_id;
        let others: Vec<_> =
            node.configuration.list_voters().filter(|(id, _)| is_other(*id)).collect();
        let suspicion_delay = SUSPICION_DELAY + 2 * self.follower_delay;
        if !silence.is_reported && context.is_due(now + suspicion_delay.saturating_sub(elapsed)) {
            silence.is_reported = true;
            for (_, contact) in &others {
                context.send(*contact, MessageBody::SuspectLeader);
            }
        }
        let rank = match context.host.availability {
            Availability::Available => {
                others.iter().filter(|(id, _)| *id < context.member_id).count()
            }
            _ => TARGET_VOTER_COUNT,
        };
        let stagger = CAMPAIGN_STAGGER + self.follower_delay / 2;
        let remaining = (timeout + stagger * rank as u32).saturating_sub(elapsed);
        if context.is_due(self.earliest_campaign.max(now + remaining)) {
            node.step_local(MessageType::MsgHup, context.member_id, false);
            self.defer_campaign(context);
            if is_slow {
                self.earliest_campaign += SLOW_CAMPAIGN_INTERVAL;
            }
            context.wake_at(self.earliest_campaign);
        }
    }
}
