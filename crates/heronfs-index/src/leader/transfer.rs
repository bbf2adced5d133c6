//! Hands the leadership to a better voter: one that will stay in the group, or has a faster disk.

use std::cmp::Reverse;
use std::ops::Range;
use std::time::Duration;

use heronfs_proto::BootTime;
use raft::eraftpb::MessageType;

use super::followers::Followers;
use super::membership::{Health, MemberHealths};
use super::slow_disks::SlowDisks;
use crate::context::Context;
use crate::node::RaftNode;

/// A transfer, which pauses writes, is abandoned after this long. The timeout grows through the
/// range with the fsync latency of the successor.
const TIMEOUT: Range<Duration> = Duration::from_millis(500)..Duration::from_secs(3);

/// The latest transfer of one leader.
#[derive(Debug, Default)]
pub(super) struct LeadershipTransfer {
    deadline: BootTime,
    earliest_retry: BootTime,
}

impl LeadershipTransfer {
    /// Returns whether a transfer is in progress, and abandons one that has timed out.
    pub(super) fn poll_pending(&self, context: &mut Context, node: &mut RaftNode) -> bool {
        if node.raft.lead_transferee.is_some() && context.is_due(self.deadline) {
            node.raft.abort_leader_transfer();
        }
        node.raft.lead_transferee.is_some()
    }

    /// Returns whether a transfer has started.
    pub(super) fn start_if_needed(
        &mut self,
        context: &mut Context,
        node: &mut RaftNode,
        followers: &Followers,
        healths: &MemberHealths,
        slow_disks: &SlowDisks,
    ) -> bool {
        let (now, voters) = (context.now, &node.configuration.voters);
        let is_voter = voters.contains_key(&context.member_id);
        let own_health =
            if is_voter { healths.get_health(context.member_id) } else { Health::Failed };
        let is_slow = slow_disks.is_slow(context.local.peer_id);
        let ranks = voters.iter().filter_map(|(&id, contact)| {
            let (health, is_fast) =
                (healths.get_health(id), !slow_disks.is_suspected(contact.peer_id));
            let latency = followers.get_disk_state(context, id).get_sync_latency();
            let matched_index = node.get_matched_index(id);
            // A leader that is not a voter accepts any successor. A voter needs one that stays.
            let is_better = (health, is_fast) > (own_health, !is_slow)
                && (!is_voter || health >= Health::Misplaced);
            (is_better && matched_index > 0 && followers.is_responsive(now, id)).then_some((
                health,
                is_fast,
                matched_index,
                Reverse(latency),
                id,
            ))
        });
        let Some((.., Reverse(latency), successor_id)) = ranks.max() else { return false };
        if !context.is_due(self.earliest_retry) {
            return false;
        }
        let timeout = (TIMEOUT.start + 2 * latency).min(TIMEOUT.end);
        (self.deadline, self.earliest_retry) = (now + timeout, now + 2 * timeout);
        context.wake_at(self.deadline);
        node.step_local(MessageType::MsgTransferLeader, successor_id, false);
        true
    }
}
