//! The leader's side of requests: read indexes, admission of writes, and acknowledgements.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use heronfs_namespace::{Changes, validate_request};
use heronfs_proto::consensus::{MIN_VOTER_COUNT, MessageBody};
use heronfs_proto::index::{IndexError, IndexRequest, IndexResponse, UnixTime};
use heronfs_proto::{BootTime, FeatureLevel, Identity};

use super::clock::Clock;
use super::directory_leases::{Clearance, DirectoryLeases, HolderKey, WriteCheck};
use super::disk_space::{
    describe_shortage, estimate_entry_count, get_accepted_writes, get_max_pending_entry_count,
};
use super::followers::{Followers, has_enough_peers, is_write_quorum};
use super::name_leases::{NameChange, NameLeases, list_name_changes};
use super::three_voters::find_blocking_voter;
use crate::context::{Context, Sender};
use crate::node::RaftNode;
use crate::store::{PendingRead, answer_query};

/// A write is refused if too few voters answer a heartbeat within this time.
const ADMISSION_TIMEOUT: Duration = Duration::from_millis(1500);
/// A write needs no heartbeat round if enough voters have answered within this time.
const RECENT_RESPONSE_AGE: Duration = Duration::from_millis(200);
/// A smaller group tolerates too few failures to rely on recent responses.
const MIN_VOTER_COUNT_WITHOUT_ROUND: usize = 5;
/// The largest number of requests in each queue. A request beyond it is refused or dropped.
const MAX_QUEUE_LENGTH: usize = 8192;
/// A commit of commands is broadcast after this long, unless new entries have carried it.
const ANNOUNCEMENT_DELAY: Duration = Duration::from_millis(10);
/// No write is proposed while this many entries are not yet applied.
const MAX_UNAPPLIED_COUNT: u64 = 1024;
/// An applied write whose entry stays on too few peers for this long gets no reply.
const DURABILITY_TIMEOUT: Duration = Duration::from_secs(10);

/// The member that waits for a reply.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Origin {
    pub(crate) sender: Sender,
    pub(crate) token: u64,
}

impl Origin {
    pub(crate) fn reply(self, context: &mut Context, response: IndexResponse) {
        let (member_id, token) = (self.sender.member_id, self.token);
        context.send(self.sender.contact, MessageBody::ForwardReply { member_id, token, response });
    }
}

/// A heartbeat round, and the commit index when it began.
#[derive(Clone, Copy, Debug)]
struct Barrier {
    round: u64,
    commit_index: u64,
}

impl Barrier {
    fn new(now: BootTime, node: &RaftNode, followers: &mut Followers) -> Self {
        Self { round: followers.request_round(now), commit_index: node.raft.raft_log.committed }
    }
}

#[derive(Debug)]
struct QueuedRequest {
    origin: Origin,
    identity: Identity,
    request: IndexRequest,
    queued_at: BootTime,
    barrier: Option<Barrier>,
    /// The job that answers a query.
    response: Option<PendingRead<IndexResponse>>,
    /// The job that finds out whether a write takes an expired reservation, at the given time.
    reservation_check: Option<(UnixTime, PendingRead<bool>)>,
    lease_check: WriteCheck,
}

/// What the leader can do with a request now.
#[expect(clippy::large_enum_variant, reason = "it is only returned")]
enum Admission {
    /// It needs a heartbeat round, or capacity.
    AwaitRound,
    /// It needs the result of a job, or the end of leases.
    AwaitJob,
    Propose,
    /// Send the response once the entry with this index is on enough peers.
    Reply(u64, IndexResponse),
    Refuse(&'static str),
}

impl QueuedRequest {
    fn poll_query(&mut self, context: &Context, node: &RaftNode) -> Admission {
        let IndexRequest::Query { query, .. } = &self.request else {
            unreachable!("`request` is a query")
        };
        let response = self.response.get_or_insert_with(|| {
            let (identity, query) = (self.identity.clone(), query.clone());
            node.store().read_state(&context.host.database, move |transaction, namespace| {
                answer_query(transaction, namespace, &identity, &query)
            })
        });
        match response.take_value().flatten() {
            // The job has seen no later entry.
            Some(response) => Admission::Reply(node.get_applied_index(), response),
            None => Admission::AwaitJob,
        }
    }

    /// Decides on a write while an owner may not have renewed its reservation.
    fn poll_reservation_check(
        &mut self,
        context: &Context,
        node: &RaftNode,
        clock: &Clock,
    ) -> Admission {
        self.reservation_check.take_if(|(time, _)| clock.has_skipped_since(*time));
        let (_, check) = self.reservation_check.get_or_insert_with(|| {
            let request = (self.identity.clone(), self.request.clone());
            let command = clock.build_command(context, Some(request));
            let (time, has_unapplied_skip) = (command.time, clock.has_unapplied_skip(node));
            let check = node.store().read_state(&context.host.database, move |it, namespace| {
                namespace.takes_expired_reservation(it, &command, has_unapplied_skip)
            });
            (time, check)
        });
        match check.take_value().flatten() {
            Some(true) => Admission::Refuse(
                "the name is reserved, and its owner has had no time to renew that",
            ),
            Some(false) => Admission::Propose,
            None => Admission::AwaitJob,
        }
    }
}

#[derive(Debug)]
struct PendingReply {
    origin: Origin,
    /// See [`estimate_entry_count`].
    entry_count: usize,
    deadline: BootTime,
    /// Present once the entry is applied.
    response: Option<IndexResponse>,
    name_changes: Vec<NameChange>,
    /// It is not sent before this time.
    send_time: BootTime,
    writer: Option<HolderKey>,
    /// Present if the entry has invalidated leases that were not recalled before its proposal.
    unrecalled_changes: Option<Changes>,
}

/// The requests that a leader has received and not answered.
#[derive(Debug)]
pub(crate) struct Proposals {
    reads: VecDeque<(Origin, Option<Barrier>)>,
    queued: VecDeque<QueuedRequest>,
    /// By the index that must be on enough peers before the reply.
    replies: BTreeMap<u64, Vec<PendingReply>>,
    /// The commit index of the latest broadcast.
    announced_index: u64,
    announcement_deadline: Option<BootTime>,
    name_leases: NameLeases,
    pub(crate) leases: DirectoryLeases,
}

impl Proposals {
    /// `lease_expiry` is the end of the directory leases of earlier leaders.
    pub(super) fn new(lease_expiry: BootTime) -> Self {
        Self {
            reads: VecDeque::new(),
            queued: VecDeque::new(),
            replies: BTreeMap::new(),
            announced_index: 0,
            announcement_deadline: None,
            name_leases: NameLeases::default(),
            leases: DirectoryLeases::new(lease_expiry),
        }
    }

    pub(crate) fn queue_read_index(&mut self, origin: Origin) {
        if self.reads.len() < MAX_QUEUE_LENGTH {
            self.reads.push_back((origin, None));
        }
    }

    pub(super) fn queue_request(
        &mut self,
        context: &mut Context,
        origin: Origin,
        identity: Identity,
        request: IndexRequest,
    ) {
        if self.queued.len() >= MAX_QUEUE_LENGTH {
            let reason = format!("the leader has {MAX_QUEUE_LENGTH} queued requests");
            return origin.reply(context, IndexError::Refused(reason).into());
        }
        let required_level = FeatureLevel::get_required_by(&request);
        if required_level > context.host.feature_level {
            let reason = format!("the leader has not learned of feature level {required_level}");
            return origin.reply(context, IndexError::Refused(reason).into());
        }
        let queued_at = context.now;
        self.queued.push_back(QueuedRequest {
            origin,
            identity,
            request,
            queued_at,
            barrier: None,
            response: None,
            reservation_check: None,
            lease_check: WriteCheck::default(),
        });
    }

    /// Returns whether this leader has proposed a client's write after `index`.
    pub(super) fn has_write_after(&self, index: u64) -> bool {
        self.replies.range(index + 1..).next().is_some()
    }

    /// Records the result of applying the entry at `index`.
    pub(crate) fn record_response(
        &mut self,
        now: BootTime,
        index: u64,
        response: IndexResponse,
        changes: Changes,
    ) {
        let reply = self.replies.get_mut(&index).and_then(|replies| replies.first_mut());
        let reply = reply.filter(|reply| reply.response.is_none());
        let writer = reply.as_ref().and_then(|reply| reply.writer);
        let has_recalled = self.leases.record_changes(now, index, &changes, writer);
        if let Some(reply) = reply {
            reply.send_time = self.name_leases.record_response(now, &reply.name_changes, &response);
            reply.unrecalled_changes = has_recalled.then_some(changes);
            reply.response = Some(response);
        }
    }

    /// Tells the origins of the requests that were never proposed to try the next leader.
    pub(super) fn return_queued(self, context: &mut Context) {
        for queued in self.queued {
            queued.origin.reply(context, IndexError::NotVoter.into());
        }
        self.leases.return_requests(context);
    }

    pub(super) fn process_pending(
        &mut self,
        context: &mut Context,
        node: &mut RaftNode,
        followers: &mut Followers,
        clock: &mut Clock,
    ) {
        self.announce_commit(context, node);
        // Until then the commit index may lack entries of earlier terms.
        if node.raft.apply_to_current_term() {
            self.answer_reads(context, node, followers);
        }
        // These replies make room for the queued writes.
        self.send_replies(context, node);
        if node.has_applied_current_term() {
            self.admit_requests(context, node, followers, clock);
        }
        let timeout = ADMISSION_TIMEOUT + 2 * followers.delay;
        while let Some(queued) =
            self.queued.pop_front_if(|it| context.is_due(it.queued_at + timeout))
        {
            let reason = describe_refusal(context.now, node, followers);
            queued.origin.reply(context, IndexError::Refused(reason).into());
        }
        self.send_replies(context, node);
        self.leases.answer_requests(context, node, followers);
    }

    /// Broadcasts the commit index: at once if a follower needs it for a read. Otherwise the next
    /// write probably carries it, which saves two messages for each follower.
    fn announce_commit(&mut self, context: &mut Context, node: &mut RaftNode) {
        if self.announced_index >= node.raft.raft_log.committed {
            return;
        }
        let deadline = *self.announcement_deadline.get_or_insert(context.now + ANNOUNCEMENT_DELAY);
        let is_remote = |(origin, _): &(Origin, _)| origin.sender.member_id.0 != node.raft.id;
        if self.reads.iter().any(is_remote) || context.is_due(deadline) {
            self.broadcast_log(node);
        }
    }

    fn broadcast_log(&mut self, node: &mut RaftNode) {
        (self.announced_index, self.announcement_deadline) = (node.raft.raft_log.committed, None);
        node.raft.bcast_append();
    }

    fn answer_reads(&mut self, context: &mut Context, node: &RaftNode, followers: &mut Followers) {
        while let Some(&(Origin { sender, token }, Some(barrier))) = self.reads.front() {
            if !node.configuration.has_quorum(|id| followers.has_answered(id, barrier.round)) {
                return followers.retry_round(context, barrier.round);
            }
            let (member_id, index) = (sender.member_id, barrier.commit_index);
            context.send(sender.contact, MessageBody::ReadIndexReply { member_id, token, index });
            self.reads.pop_front();
        }
        // One round is in flight at a time. The reads that arrived during it share the next.
        if !self.reads.is_empty() {
            let barrier = Barrier::new(context.now, node, followers);
            self.reads.iter_mut().for_each(|read| read.1 = Some(barrier));
            self.answer_reads(context, node, followers);
        }
    }

    /// Proposes the queued writes for which enough voters are known to be alive, as one batch.
    fn admit_requests(
        &mut self,
        context: &mut Context,
        node: &mut RaftNode,
        followers: &mut Followers,
        clock: &mut Clock,
    ) {
        if self.queued.is_empty() || node.raft.lead_transferee.is_some() {
            return;
        }
        let (now, applied_index, last_index) =
            (context.now, node.store().summary().index, node.raft.raft_log.last_index());
        let max_age = RECENT_RESPONSE_AGE + 2 * followers.delay;
        let is_recently_confirmed = node.configuration.voters.len()
            >= MIN_VOTER_COUNT_WITHOUT_ROUND
            && is_write_quorum(node, |id| followers.is_heard_within(now, id, max_age));
        let accepted_writes = get_accepted_writes(context, node, followers);
        let mut pending_entry_count: usize =
            self.replies.values().flatten().map(|reply| reply.entry_count).sum();
        let mut awaits_prediction = false;
        for mut queued in std::mem::take(&mut self.queued) {
            let is_confirmed = queued.barrier.is_some_and(|barrier| {
                applied_index >= barrier.commit_index
                    && is_write_quorum(node, |id| followers.has_answered(id, barrier.round))
            });
            // The responses to its round tell whether the disks are still full.
            let shortage = describe_shortage(&queued.request, accepted_writes);
            if let Some(reason) = shortage.filter(|_| is_confirmed) {
                queued.origin.reply(context, IndexError::Refused(reason.to_owned()).into());
                continue;
            }
            let entry_count = estimate_entry_count(&queued.request);
            let has_capacity = shortage.is_none()
                && (entry_count == 0
                    || pending_entry_count < get_max_pending_entry_count(accepted_writes))
                && !clock.awaits_readings()
                && node.raft.raft_log.last_index() - applied_index < MAX_UNAPPLIED_COUNT;
            // A refusal or the result of a query is a read, so it needs a round of its own.
            let admission = match &queued.request {
                IndexRequest::Query { .. } if is_confirmed => queued.poll_query(context, node),
                IndexRequest::Query { .. } => Admission::AwaitRound,
                request if has_capacity && (is_confirmed || is_recently_confirmed) => {
                    match validate_request(request) {
                        Err(error) if is_confirmed => Admission::Reply(applied_index, error.into()),
                        Err(_) => Admission::AwaitRound,
                        Ok(()) => {
                            let (write, check) =
                                ((&queued.identity, request), &mut queued.lease_check);
                            match self.leases.clear_write(
                                context,
                                node,
                                write,
                                check,
                                awaits_prediction,
                            ) {
                                Clearance::Clear if clock.awaits_renewals() => {
                                    queued.poll_reservation_check(context, node, clock)
                                }
                                Clearance::Clear => Admission::Propose,
                                clearance => {
                                    awaits_prediction |= clearance == Clearance::AwaitPrediction;
                                    Admission::AwaitJob
                                }
                            }
                        }
                    }
                }
                _ => Admission::AwaitRound,
            };
            let (origin, name_changes) = (queued.origin, list_name_changes(&queued.request));
            let writer = HolderKey::from_write(&queued.identity, &queued.request);
            let (index, response) = match admission {
                Admission::AwaitRound => {
                    let barrier =
                        queued.barrier.get_or_insert_with(|| Barrier::new(now, node, followers));
                    followers.retry_round(context, barrier.round);
                    self.queued.push_back(queued);
                    continue;
                }
                Admission::AwaitJob => {
                    self.queued.push_back(queued);
                    continue;
                }
                Admission::Refuse(reason) => {
                    origin.reply(context, IndexError::Refused(reason.to_owned()).into());
                    continue;
                }
                Admission::Reply(index, response) => (index, Some(response)),
                Admission::Propose => {
                    self.leases.record_proposal(node, &queued.request, queued.lease_check);
                    let request = (queued.identity, queued.request);
                    let command = clock.build_command(context, Some(request));
                    (clock.propose_command(node, &command), None)
                }
            };
            pending_entry_count += entry_count;
            let reply = PendingReply {
                origin,
                entry_count,
                deadline: now + DURABILITY_TIMEOUT,
                response,
                name_changes,
                send_time: BootTime::ZERO,
                writer,
                unrecalled_changes: None,
            };
            self.replies.entry(index).or_default().push(reply);
        }
        if node.raft.raft_log.last_index() > last_index {
            self.broadcast_log(node);
        }
    }

    /// Answers the applied requests whose entries are on enough peers.
    fn send_replies(&mut self, context: &mut Context, node: &RaftNode) {
        while let Some(entry) = self.replies.first_entry()
            && *entry.key() <= node.store().summary().index
        {
            let PendingReply { send_time, writer, unrecalled_changes, .. } = &entry.get()[0];
            let recall_deadline =
                unrecalled_changes.as_ref().map(|it| self.leases.get_recall_deadline(it, *writer));
            if !context.is_due(recall_deadline.unwrap_or(BootTime::ZERO).max(*send_time)) {
                return;
            }
            let index = *entry.key();
            let is_durable = has_enough_peers(node, |id| node.get_matched_index(id) >= index);
            if !is_durable && !context.is_due(entry.get()[0].deadline) {
                return;
            }
            for reply in entry.remove().into_iter().filter(|_| is_durable) {
                reply.origin.reply(context, reply.response.expect("the entry is applied"));
            }
        }
    }
}

fn describe_refusal(now: BootTime, node: &RaftNode, followers: &Followers) -> String {
    match find_blocking_voter(now, node, followers) {
        Some(voter) => format!(
            "voter {} is unreachable, and an index on {MIN_VOTER_COUNT} peers needs all of them to \
             add another; start it or, if it is gone for good, run `heronfs volume recover --force`",
            voter.address
        ),
        None => format!(
            "the leader is overloaded, or reaches no quorum of at least {MIN_VOTER_COUNT} peers"
        ),
    }
}
