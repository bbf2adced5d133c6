//! The leader's part in the catching up of a member of a large group. It holds no progress.

use std::collections::BTreeMap;
use std::time::Duration;

use heronfs_proto::consensus::{CatchUpMessage, MemberId};
use heronfs_proto::{BootTime, Contact};
use raft::eraftpb::MessageType;

use super::followers::Followers;
use crate::catch_up::send_message;
use crate::context::Context;
use crate::node::RaftNode;

/// Raft tries to replicate to such a member again after this long, and so repeats the request.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// The members for which Raft waits for the end of a Raft snapshot.
#[derive(Debug, Default)]
pub(super) struct CatchUps(BTreeMap<MemberId, BootTime>);

impl CatchUps {
    pub(super) fn send_start(
        &mut self,
        context: &mut Context,
        node: &RaftNode,
        member_id: MemberId,
        contact: Contact,
    ) {
        let voters = node.configuration.list_voters().map(|(_, contact)| contact);
        let mut voters = Vec::from_iter(voters);
        voters.sort_unstable_by_key(|voter| voter.peer_id);
        voters.dedup();
        let start =
            CatchUpMessage::Start { member_id, applied_index: node.get_applied_index(), voters };
        send_message(context, node, contact, start);
        self.0.insert(member_id, context.now + RETRY_INTERVAL);
        context.wake_at(context.now + RETRY_INTERVAL);
    }

    pub(super) fn retry_replication(
        &mut self,
        context: &mut Context,
        node: &mut RaftNode,
        followers: &mut Followers,
    ) {
        let now = context.now;
        for (member_id, _) in self.0.extract_if(.., |_, deadline| context.is_due(*deadline)) {
            node.step_local(MessageType::MsgSnapStatus, member_id, true);
            followers.request_heartbeat(now, member_id);
        }
    }
}

/// Makes the voters open a Raft snapshot for `member_id`. This message precedes every later commit index
/// on the connection, so a follower has not applied more, unless an earlier leader had committed that.
pub(crate) fn announce_snapshot(context: &mut Context, node: &RaftNode, member_id: MemberId) {
    let Some(contact) = node.configuration.get_contact(member_id) else { return };
    if !node.is_leader() {
        return;
    }
    let index = node.raft.raft_log.committed;
    let voters = node.configuration.list_voters().map(|(_, contact)| contact);
    for to in voters.filter(|voter| *voter != contact).chain([contact]) {
        send_message(context, node, to, CatchUpMessage::OpenSnapshot { member_id, index });
    }
}
