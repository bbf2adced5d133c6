//! Lets a follower take the leadership of a group of three whose leader cannot reach the third voter.
//!
//! Such a group needs every voter for a write, so one cut link would refuse all of them. The third
//! voter polls for a leader. The follower probes it in return, so that its state proves both directions.

use std::time::Duration;

use heronfs_proto::BootTime;
use heronfs_proto::consensus::{MIN_VOTER_COUNT, MemberState, MessageBody};
use raft::eraftpb::{Message, MessageType};

use crate::context::{Context, Sender};
use crate::node::RaftNode;
use crate::raft_codec::{from_raft_message, to_raft_entry};

/// The third voter must answer without a leader for this long.
const TAKEOVER_DELAY: Duration = Duration::from_secs(10);
/// A longer interval between two answers restarts that delay.
const MAX_ANSWER_INTERVAL: Duration = Duration::from_secs(5);
/// Limits the elections if the third voter cannot follow any leader.
const RETRY_INTERVAL: Duration = Duration::from_secs(300);
/// A probe ends with the entry that takes it to this size, which exceeds any packet.
const MAX_PROBE_BYTES: usize = 16 << 10;

/// What a follower has heard from a voter without a leader.
#[derive(Debug, Default)]
pub(crate) struct Takeover {
    /// The times of the first and the last answer.
    answer_times: Option<(BootTime, BootTime)>,
    earliest_retry: BootTime,
}

/// Returns whether the follower `node` could lead `sender`, which is one of three voters and has no leader.
pub(crate) fn is_voter_without_leader(
    node: &RaftNode,
    sender: Sender,
    state: &MemberState,
) -> bool {
    let configuration = &node.configuration;
    configuration.voters.len() == MIN_VOTER_COUNT
        && configuration.has_voter_on(sender.contact.peer_id)
        && state.leader.is_none()
        && state.promised <= node.get_generation()
        && !state.has_failed_disk
}

/// Returns the message whose answer counts towards a takeover.
///
/// A new leader commits the uncommitted entries, on two peers if they do not reach the third. So the
/// probe carries them, in an append for no member, which the recipient answers with its state.
pub(crate) fn build_probe(node: &RaftNode) -> MessageBody {
    let (log, mut entries, mut byte_count) = (node.store().log(), Vec::new(), 0);
    for entry in (node.raft.raft_log.committed + 1..).map_while(|index| log.get_entry(index)) {
        entries.push(to_raft_entry(0, entry.clone()));
        byte_count += entry.data.len();
        if byte_count >= MAX_PROBE_BYTES {
            break;
        }
    }
    if entries.is_empty() {
        return MessageBody::Ping;
    }
    let append =
        Message { msg_type: MessageType::MsgAppend, entries: entries.into(), ..Message::default() };
    from_raft_message(&append).map_or(MessageBody::Ping, MessageBody::Raft)
}

impl Takeover {
    /// Permits the next takeover at once if the leader `node` has reached every voter.
    pub(crate) fn check_success(&mut self, node: &RaftNode) {
        let is_current = |id| node.get_matched_index(id) >= node.raft.raft_log.last_index();
        if node.configuration.list_voters().all(|(id, _)| is_current(id)) {
            *self = Self::default();
        }
    }

    /// Records the answer of such a voter, and campaigns once it is due.
    pub(crate) fn record_answer(&mut self, context: &mut Context, node: &mut RaftNode) {
        let now = context.now;
        let recent = self.answer_times.filter(|(_, last)| now - *last <= MAX_ANSWER_INTERVAL);
        let first = recent.map_or(now, |(first, _)| first);
        self.answer_times = Some((first, now));
        if now - first >= TAKEOVER_DELAY && now >= self.earliest_retry && node.can_campaign() {
            self.earliest_retry = now + RETRY_INTERVAL;
            // As in a transfer, this skips the pre-vote, which the leader would ignore.
            node.step_local(MessageType::MsgTimeoutNow, context.member_id, false);
            context.wake_at(now);
        }
    }
}
