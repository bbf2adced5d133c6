//! The requests of holders, from their arrival at the leader to their replies.

use std::collections::BTreeMap;
use std::time::Duration;

use heronfs_proto::index::{
    DirectoryRead, IndexError, IndexResponse, LEASE_WAIT_DURATION, LeaseAction, LeaseReply,
    LeaseRequest, LeasedPage, RecallPosition, Reply,
};
use heronfs_proto::{BootTime, FeatureLevel, Identity};
use rand::RngExt;

use super::{DirectoryLeases, HolderKey};
use crate::context::Context;
use crate::leader::Origin;
use crate::leader::followers::Followers;
use crate::node::RaftNode;
use crate::store::PendingRead;

/// A renewal is of no use to its holder after this long.
const REQUEST_TIMEOUT: Duration = Duration::from_millis(750);
/// A wait differs from [`LEASE_WAIT_DURATION`] by up to this much. Otherwise the holders of a recalled
/// directory would renew in bursts from then on, each of which delays a write.
const MAX_WAIT_JITTER: Duration = Duration::from_millis(100);
/// A request beyond this many in its queue renews nothing.
const MAX_QUEUE_LENGTH: usize = 16_384;
/// A read beyond this many gets no lease, so its holder asks a follower. That bounds the leader's load.
const MAX_READ_COUNT: usize = 64;

/// The sequence number of a state, and the page from it.
type PageResult = (u64, Result<LeasedPage, IndexError>);

#[derive(Debug)]
struct PendingPage {
    identity: Identity,
    read: DirectoryRead,
    lease_start: RecallPosition,
    job: Option<PendingRead<PageResult>>,
}

#[derive(Debug)]
struct PendingRenewal {
    origin: Origin,
    holder: HolderKey,
    session_id: u64,
    arrived_at: BootTime,
    /// A heartbeat round that begins after the arrival.
    round: u64,
    /// The last entry that was proposed before the arrival.
    last_index: u64,
    page: Option<Box<PendingPage>>,
}

#[derive(Debug, Default)]
pub(super) struct LeaseRequests {
    /// Those that wait for a recall, by their deadlines and a counter. They share the rounds of other requests.
    waiting: BTreeMap<(BootTime, u64), PendingRenewal>,
    wait_count: u64,
    /// Those that are answered as soon as possible.
    due: Vec<PendingRenewal>,
}

fn send_reply(context: &mut Context, origin: Origin, sequence: u64, reply: LeaseReply) {
    let result = Ok(Reply::Lease(reply));
    origin.reply(context, IndexResponse { sequence, result, epochs: None, feature_level: None });
}

impl DirectoryLeases {
    pub(in crate::leader) fn queue_request(
        &mut self,
        context: &mut Context,
        (node, followers): (&RaftNode, &Followers),
        origin: Origin,
        identity: Identity,
        request: LeaseRequest,
    ) {
        let (now, holder) = (context.now, HolderKey(identity.key_id, request.holder_id));
        let LeaseRequests { waiting, wait_count, due } = &mut self.requests;
        // A leader of an earlier release would not wait for the leases of this one.
        if matches!(request.action, LeaseAction::Read(_))
            && context.host.feature_level >= FeatureLevel::LEVEL_3
        {
            self.holders.start_session(holder, context.host.random.random());
        }
        let session_id = self.holders.record_request(now, holder, &request);
        let Some(session_id) = session_id.filter(|_| waiting.len() + due.len() < MAX_QUEUE_LENGTH)
        else {
            return send_reply(context, origin, 0, self.holders.build_reply(holder, None));
        };
        let (round, last_index) = (followers.get_next_round(), node.raft.raft_log.last_index());
        let mut renewal = PendingRenewal {
            origin,
            holder,
            session_id,
            arrived_at: now,
            round,
            last_index,
            page: None,
        };
        match request.action {
            LeaseAction::Wait if self.holders.has_recalls(holder) => {
                return send_reply(context, origin, 0, self.holders.build_reply(holder, None));
            }
            LeaseAction::Wait => {
                let range =
                    LEASE_WAIT_DURATION - MAX_WAIT_JITTER..LEASE_WAIT_DURATION + MAX_WAIT_JITTER;
                *wait_count += 1;
                waiting
                    .insert((now + context.host.random.random_range(range), *wait_count), renewal);
                return;
            }
            LeaseAction::Read(read)
                if due.iter().filter(|it| it.page.is_some()).count() < MAX_READ_COUNT =>
            {
                let start = self.holders.insert_lease(now, holder, read.directory, last_index);
                renewal.page = start.map(|lease_start| {
                    PendingPage { identity, read, lease_start, job: None }.into()
                });
            }
            _ => {}
        }
        due.push(renewal);
    }

    /// Sends the recalls, and the replies that are ready.
    pub(in crate::leader) fn answer_requests(
        &mut self,
        context: &mut Context,
        node: &RaftNode,
        followers: &mut Followers,
    ) {
        self.holders.prune_records(context.now);
        let recalled_holders = self.holders.take_recalled_holders();
        let LeaseRequests { waiting, due, .. } = &mut self.requests;
        if !recalled_holders.is_empty() {
            waiting.retain(|_, &mut PendingRenewal { origin, holder, .. }| {
                let is_recalled = recalled_holders.contains(&holder);
                if is_recalled {
                    send_reply(context, origin, 0, self.holders.build_reply(holder, None));
                }
                !is_recalled
            });
        }
        while let Some(entry) = waiting.first_entry().filter(|it| context.is_due(it.key().0)) {
            due.push(entry.remove());
        }
        for mut renewal in std::mem::take(due) {
            if !self.answer_renewal(context, node, followers, &mut renewal) {
                self.requests.due.push(renewal);
            }
        }
    }

    /// Returns whether it has sent the reply.
    fn answer_renewal(
        &mut self,
        context: &mut Context,
        node: &RaftNode,
        followers: &mut Followers,
        renewal: &mut PendingRenewal,
    ) -> bool {
        let &mut PendingRenewal { origin, holder, session_id, round, .. } = renewal;
        if context.is_due(renewal.arrived_at + REQUEST_TIMEOUT) {
            send_reply(context, origin, 0, self.holders.build_reply(holder, None));
            return true;
        }
        let is_confirmed = node.configuration.has_quorum(|id| followers.has_answered(id, round));
        if !is_confirmed {
            // One round is in flight at a time, as for reads.
            let last_round = followers.get_next_round() - 1;
            if round > last_round
                && node.configuration.has_quorum(|id| followers.has_answered(id, last_round))
            {
                followers.request_round(context.now);
            }
            followers.retry_round(context, round.min(last_round));
        }
        if !node.has_applied_current_term() || node.store().summary().index < renewal.last_index {
            return false;
        }
        let (mut sequence, mut page) = (0, None);
        if let Some(pending) = &mut renewal.page {
            let job = pending.job.get_or_insert_with(|| {
                let (identity, read) = (pending.identity.clone(), pending.read.clone());
                node.store().read_state(&context.host.database, move |transaction, namespace| {
                    namespace.read_leased_page(transaction, &identity, &read)
                })
            });
            let Some(result) = is_confirmed.then(|| job.take_value()).flatten() else {
                return false;
            };
            if let Some((page_sequence, Ok(result))) = result
                && self.holders.confirm_lease(holder, pending.read.directory, pending.lease_start)
            {
                (sequence, page) = (page_sequence, Some(Box::new(result)));
            } else {
                // The holder learns the error from an ordinary query.
                self.holders.end_unused_session(holder);
            }
        }
        if is_confirmed {
            let reply = LeaseReply { page, ..self.holders.build_reply(holder, Some(session_id)) };
            send_reply(context, origin, sequence, reply);
        }
        is_confirmed
    }

    /// Tells the origins of the pending requests to try the next leader.
    pub(in crate::leader) fn return_requests(self, context: &mut Context) {
        for renewal in self.requests.waiting.into_values().chain(self.requests.due) {
            renewal.origin.reply(context, IndexError::NotVoter.into());
        }
    }
}
