//! The leader's heartbeats, and what their responses say about each member.
//!
//! Each broadcast has a new round number, which responses echo. A quorum of responses to a round
//! proves that this member was still the leader when the round began.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use heronfs_proto::consensus::{Availability, DiskState, MIN_VOTER_COUNT, MemberId};
use heronfs_proto::index::UnixTime;
use heronfs_proto::{BootTime, PeerId};

use super::three_voters::covers_sets_of_three;
use crate::context::{Context, Sender};
use crate::node::RaftNode;
use crate::raft_codec::set_round;

/// The interval between heartbeats in an idle group.
pub(crate) const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(3);
/// The first interval between heartbeats to a silent member. It grows with the silence.
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// A member is failed, and is replaced, after this much silence.
const FAILURE_TIMEOUT: Duration = Duration::from_secs(3);
/// The same after a hint that the member is down.
const HINTED_FAILURE_TIMEOUT: Duration = Duration::from_secs(1);
/// A member is responsive if no message to it has been unanswered for this long.
const RESPONSIVE_SILENCE: Duration = Duration::from_millis(500);
/// The leader steps down after this much silence of a majority.
const QUORUM_TIMEOUT: Duration = Duration::from_secs(2);
/// That timeout and those of a failure grow by this multiple of [`Followers::delay`].
const DELAYS_PER_TIMEOUT: u32 = 4;

#[derive(Debug)]
struct Follower {
    peer_id: PeerId,
    last_heard: Option<BootTime>,
    /// Its wall clock at `last_heard`.
    wall_time: Option<UnixTime>,
    /// When the oldest unanswered message was sent.
    silent_since: Option<BootTime>,
    next_heartbeat: Option<BootTime>,
    acknowledged_round: u64,
    availability: Availability,
    disk: DiskState,
    is_hinted_down: bool,
}

impl Follower {
    fn get_failure_time(&self, delay: Duration) -> Option<BootTime> {
        let timeout = if self.is_hinted_down { HINTED_FAILURE_TIMEOUT } else { FAILURE_TIMEOUT };
        self.silent_since.map(|start| start + timeout + DELAYS_PER_TIMEOUT * delay)
    }
}

/// The members other than the leader.
#[derive(Debug)]
pub(crate) struct Followers {
    members: BTreeMap<MemberId, Follower>,
    /// The number of the latest broadcast.
    round: u64,
    next_broadcast: BootTime,
    /// The median delay of the voters' round trips.
    pub(crate) delay: Duration,
}

impl Followers {
    pub(super) fn new(now: BootTime, node: &RaftNode) -> Self {
        let mut followers =
            Self { members: BTreeMap::new(), round: 0, next_broadcast: now, delay: Duration::ZERO };
        followers.update_members(now, node);
        followers
    }

    pub(super) fn update_members(&mut self, now: BootTime, node: &RaftNode) {
        self.members.retain(|member_id, _| node.configuration.get_contact(*member_id).is_some());
        let members = node.configuration.list_members();
        for (member_id, contact) in members.filter(|(member_id, _)| member_id.0 != node.raft.id) {
            self.members.entry(member_id).or_insert(Follower {
                peer_id: contact.peer_id,
                last_heard: None,
                wall_time: None,
                silent_since: None,
                next_heartbeat: Some(now),
                acknowledged_round: 0,
                availability: Availability::Available,
                disk: DiskState::default(),
                is_hinted_down: false,
            });
        }
    }

    /// Records a message to `member_id` that requires a response.
    pub(crate) fn record_sent(&mut self, context: &mut Context, member_id: MemberId) {
        if let Some(follower) = self.members.get_mut(&member_id) {
            let silence = context.now - *follower.silent_since.get_or_insert(context.now);
            let interval = (silence / 4).clamp(RETRY_INTERVAL, HEARTBEAT_INTERVAL) + self.delay / 2;
            context.wake_at(*follower.next_heartbeat.get_or_insert(context.now + interval));
        }
    }

    /// Records a response in this term. `round` is 0 unless it answers a heartbeat.
    pub(crate) fn record_heard(&mut self, now: BootTime, sender: Sender, round: u64) {
        if let Some(follower) = self.members.get_mut(&sender.member_id) {
            (follower.last_heard, follower.silent_since) = (Some(now), None);
            follower.next_heartbeat.take_if(|deadline| *deadline > now);
            follower.acknowledged_round = follower.acknowledged_round.max(round);
            (follower.availability, follower.is_hinted_down) = (sender.availability, false);
            (follower.disk, follower.wall_time) = (sender.disk, sender.wall_time);
        }
    }

    /// Sends `member_id` a heartbeat in the next pass. Returns whether it is a member.
    pub(crate) fn request_heartbeat(&mut self, now: BootTime, member_id: MemberId) -> bool {
        self.members
            .get_mut(&member_id)
            .map(|follower| follower.next_heartbeat = Some(now))
            .is_some()
    }

    pub(crate) fn handle_down_hint(&mut self, now: BootTime, peer_id: PeerId) {
        for follower in self.members.values_mut().filter(|follower| follower.peer_id == peer_id) {
            if !std::mem::replace(&mut follower.is_hinted_down, true) {
                follower.next_heartbeat = Some(now);
            }
        }
    }

    pub(crate) fn skip_pause(&mut self, now: BootTime, duration: Duration) {
        for start in self.members.values_mut().filter_map(|follower| follower.silent_since.as_mut())
        {
            *start = (*start + duration).min(now);
        }
    }

    /// Returns the number of a round that begins after this call.
    pub(super) fn request_round(&mut self, now: BootTime) -> u64 {
        self.next_broadcast = now;
        self.get_next_round()
    }

    /// Like [`Self::request_round`], but that round begins only once something else needs it.
    pub(super) fn get_next_round(&self) -> u64 {
        self.round + 1
    }

    /// Keeps sending heartbeats to the members that have not answered `round`.
    pub(super) fn retry_round(&mut self, context: &mut Context, round: u64) {
        let retry_at = context.now + RETRY_INTERVAL + self.delay / 2;
        let unconfirmed =
            self.members.values_mut().filter(|member| member.acknowledged_round < round);
        for follower in unconfirmed {
            context.wake_at(*follower.next_heartbeat.get_or_insert(retry_at));
        }
    }

    /// Returns whether `member_id`, which may be the leader, has answered `round` or a later one.
    pub(super) fn has_answered(&self, member_id: MemberId, round: u64) -> bool {
        self.members.get(&member_id).is_none_or(|follower| follower.acknowledged_round >= round)
    }

    /// Returns whether `member_id`, which may be the leader, has answered in the last `max_age`.
    pub(super) fn is_heard_within(
        &self,
        now: BootTime,
        member_id: MemberId,
        max_age: Duration,
    ) -> bool {
        let follower = self.members.get(&member_id);
        follower
            .is_none_or(|follower| follower.last_heard.is_some_and(|time| now - time <= max_age))
    }

    /// Returns how long a message to `member_id` has been unanswered.
    pub(super) fn measure_silence(&self, now: BootTime, member_id: MemberId) -> Duration {
        let silent_since = self.members.get(&member_id).and_then(|follower| follower.silent_since);
        silent_since.map_or(Duration::ZERO, |start| now - start)
    }

    pub(super) fn is_responsive(&self, now: BootTime, member_id: MemberId) -> bool {
        self.measure_silence(now, member_id) < RESPONSIVE_SILENCE
    }

    pub(super) fn is_failed(&self, now: BootTime, member_id: MemberId) -> bool {
        let failure_time =
            self.members.get(&member_id).and_then(|it| it.get_failure_time(self.delay));
        failure_time.is_some_and(|time| time <= now)
    }

    pub(super) fn get_availability(&self, context: &Context, member_id: MemberId) -> Availability {
        self.members.get(&member_id).map_or(context.host.availability, |member| member.availability)
    }

    pub(super) fn get_disk_state(&self, context: &Context, member_id: MemberId) -> DiskState {
        self.members.get(&member_id).map_or_else(|| context.get_disk_state(), |member| member.disk)
    }

    /// Returns the present readings of the leader's wall clock and of the voters' with `predicate`.
    pub(super) fn list_wall_times(
        &self,
        context: &Context,
        node: &RaftNode,
        predicate: impl Fn(MemberId) -> bool,
    ) -> Vec<UnixTime> {
        let voters = self
            .members
            .iter()
            .filter(|(id, _)| node.configuration.is_voter(**id) && predicate(**id));
        let times = voters.filter_map(|(_, voter)| {
            let time = voter.wall_time?.add_duration(context.now - voter.last_heard?);
            Some((voter.peer_id, time))
        });
        // A peer that is a voter twice has one clock.
        let own_time = (context.local.peer_id, context.host.wall_time);
        BTreeMap::from_iter(times.chain([own_time])).into_values().collect()
    }

    pub(super) fn has_lost_quorum(&self, context: &Context, node: &RaftNode) -> bool {
        let timeout = QUORUM_TIMEOUT + DELAYS_PER_TIMEOUT * self.delay;
        !node.configuration.has_quorum(|id| self.measure_silence(context.now, id) < timeout)
    }

    pub(super) fn send_heartbeats(&mut self, context: &mut Context, node: &mut RaftNode) {
        let is_broadcast = context.poll_interval(&mut self.next_broadcast, HEARTBEAT_INTERVAL);
        self.round += u64::from(is_broadcast);
        let mut recipient_ids = BTreeSet::new();
        for (member_id, follower) in &mut self.members {
            if follower.next_heartbeat.take_if(|time| context.is_due(*time)).is_some()
                || is_broadcast
            {
                recipient_ids.insert(member_id.0);
            }
        }
        if recipient_ids.is_empty() {
            return;
        }
        let queued_count = node.raft.msgs.len();
        node.raft.bcast_heartbeat();
        for mut heartbeat in node.raft.msgs.split_off(queued_count) {
            if recipient_ids.contains(&heartbeat.to) {
                set_round(&mut heartbeat, self.round);
                node.raft.msgs.push(heartbeat);
            }
        }
    }
}

/// Returns whether the voters that satisfy `predicate` suffice to acknowledge a write: they are a
/// quorum, and are on at least [`MIN_VOTER_COUNT`] distinct peers.
pub(super) fn is_write_quorum(node: &RaftNode, predicate: impl Fn(MemberId) -> bool) -> bool {
    node.configuration.has_quorum(&predicate) && has_enough_peers(node, predicate)
}

/// Returns whether the voters that satisfy `predicate` are on [`MIN_VOTER_COUNT`] distinct peers,
/// also within each set of a joint configuration.
pub(super) fn has_enough_peers(node: &RaftNode, predicate: impl Fn(MemberId) -> bool) -> bool {
    let voters = node.configuration.list_voters().filter(|(member_id, _)| predicate(*member_id));
    voters.map(|(_, contact)| contact.peer_id).collect::<BTreeSet<_>>().len() >= MIN_VOTER_COUNT
        && covers_sets_of_three(node, predicate)
}
