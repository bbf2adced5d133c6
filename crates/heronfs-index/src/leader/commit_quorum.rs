//! The voters that must store an entry before it is committed, and so becomes visible to reads.
//!
//! A majority of three is two peers, and the group tolerates the loss of two disks. So it commits
//! only what every voter has. While a voter lags, a majority commits the first entry of a leader and
//! a change of members, because reads and repairs need those. A client's write alone stays invisible.

use std::ops::Range;
use std::time::Duration;

use heronfs_proto::BootTime;

use super::followers::Followers;
use super::proposals::Proposals;
use super::three_voters::list_sets_of_three;
use crate::context::Context;
use crate::node::RaftNode;

/// A voter lags if it has not stored an entry after this long. The timeout grows through the range
/// with its fsync latency.
const LAG_TIMEOUT: Range<Duration> = Duration::from_millis(500)..Duration::from_secs(3);
/// Commits have stalled if an entry has awaited its commit for this long.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Debug, Default)]
pub(super) struct CommitQuorum {
    /// An index of the log, and the time since which the leader waits for it.
    awaited: (u64, BootTime),
    /// While the log has a later entry: the commit index, and since when it has not changed.
    stall: Option<(u64, BootTime)>,
}

impl CommitQuorum {
    /// Returns whether too few voters store entries, although a majority answers heartbeats.
    pub(super) fn is_stalled(&self, now: BootTime) -> bool {
        self.stall.is_some_and(|(_, start)| now - start >= STALL_TIMEOUT)
    }

    /// Selects the quorum for the responses that follow.
    pub(super) fn update(
        &mut self,
        context: &mut Context,
        node: &mut RaftNode,
        followers: &Followers,
        proposals: &Proposals,
    ) {
        let commit_index = node.raft.raft_log.committed;
        let stall = self.stall.filter(|(index, _)| *index == commit_index);
        self.stall = (commit_index < node.raft.raft_log.last_index())
            .then(|| stall.unwrap_or((commit_index, context.now)));
        let is_changing =
            node.raft.has_pending_conf() || !node.configuration.outgoing_voters.is_empty();
        let can_wait = !is_changing && proposals.has_write_after(commit_index);
        let requires_all = list_sets_of_three(&node.configuration).next().is_some()
            && (!self.has_lagging_voter(context, node, followers) || can_wait);
        if requires_all != node.raft.group_commit() {
            // No voter is assigned to a commit group, so Raft then commits the lowest matched index.
            node.raft.enable_group_commit(requires_all);
            context.wake_at(context.now);
        }
    }

    fn has_lagging_voter(
        &mut self,
        context: &mut Context,
        node: &RaftNode,
        followers: &Followers,
    ) -> bool {
        let list_voters_below = |index| {
            let voter_ids = node.configuration.list_voters().map(|(member_id, _)| member_id);
            voter_ids.filter(move |member_id| node.get_matched_index(*member_id) < index)
        };
        if list_voters_below(self.awaited.0).next().is_none() {
            self.awaited = (node.raft.raft_log.last_index(), context.now);
        }
        let (index, start) = self.awaited;
        list_voters_below(index).any(|member_id| {
            let latency = followers.get_disk_state(context, member_id).get_sync_latency();
            context.is_due(start + (LAG_TIMEOUT.start + 2 * latency).min(LAG_TIMEOUT.end))
        })
    }
}
