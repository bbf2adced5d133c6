//! The requests that a voter has accepted from clients, until it answers them.
//!
//! A query is answered from the local state, once that covers a read index from the leader. Any
//! other request is forwarded. Both are sent again when the leader changes. The cost of a pass
//! does not depend on the number of waiting queries.

mod closed_replies;

use std::cell::LazyCell;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use heronfs_proto::consensus::{GroupResponse, MessageBody};
use heronfs_proto::control::Response;
use heronfs_proto::index::{
    BlobStatus, Consistency, IndexError, IndexRequest, IndexResponse, Query, Reply,
};
use heronfs_proto::{BootTime, Contact, Identity};

use self::closed_replies::ClosedReplies;
use crate::ReplyToken;
use crate::context::{Context, Host};
use crate::instance::Instance;
use crate::store::{PendingRead, answer_query};

/// A request is answered with an error after this long.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// A voter that has reached no majority for this long may be cut off from one, so a request that needs the
/// leader waits only for [`MINORITY_REQUEST_TIMEOUT`]. That bounds the rate of its caller's retries.
const MINORITY_DELAY: Duration = Duration::from_secs(3);
const MINORITY_REQUEST_TIMEOUT: Duration = Duration::from_millis(250);
/// A read index is requested again after this long.
const READ_RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// A request is forwarded again to the same leader after this long without a reply.
const FORWARD_RETRY_INTERVAL: Duration = Duration::from_secs(2);
/// The same after that member has answered that it is not the leader.
const REJECTED_RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// The largest number of pending requests in one group. A request beyond it is refused.
const MAX_PENDING_COUNT: usize = 16_384;
/// The largest number of queries in one job. One that misses the cache delays the others.
const MAX_BATCH_LENGTH: usize = 16;
/// The largest number of jobs with queries of one group. Raft messages are handled between them.
const MAX_BATCH_COUNT: usize = 16;
/// Later queries wait for the next read index request, which bounds the leader's load. With two, a
/// query rarely waits, and one lost message stalls nothing.
const MAX_UNANSWERED_READ_REQUESTS: usize = 2;

/// Where and in what form a request is answered.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Caller {
    Client(ReplyToken),
    /// An administrator who waits until a new group answers reads.
    Founder(ReplyToken),
}

impl Caller {
    fn reply(self, host: &mut Host, response: IndexResponse) {
        match (self, &response.result) {
            (Self::Client(token), _) => host.reply(token, Response::Index(response)),
            (Self::Founder(token), Ok(_)) => {
                host.reply_to_group_request(token, GroupResponse::Founded)
            }
            (Self::Founder(token), Err(error)) => {
                host.reply_to_group_request(token, GroupResponse::Unavailable(error.to_string()));
            }
        }
    }
}

#[derive(Debug)]
struct PendingRequest {
    caller: Caller,
    identity: Identity,
    request: IndexRequest,
    /// Increases with the time of arrival, as `deadline` does.
    token: u64,
    arrival: BootTime,
    deadline: BootTime,
    /// The attempts to forward it that may have entered the log.
    open_count: u32,
}

impl PendingRequest {
    /// Returns when a request that needs the leader expires. See [`Requests::process_pending`].
    fn get_leader_deadline(&self, minority_start: Option<BootTime>) -> BootTime {
        let start = minority_start.filter(|_| matches!(self.caller, Caller::Client(_)));
        start.map_or(self.deadline, |start| {
            let earliest = self.arrival + MINORITY_REQUEST_TIMEOUT;
            (start + MINORITY_DELAY).clamp(earliest, self.deadline)
        })
    }

    fn fail(self, host: &mut Host, reason: &str) {
        let is_write = !matches!(self.request, IndexRequest::Query { .. });
        let error = match self.open_count {
            0 if is_write => IndexError::Refused(reason.to_owned()),
            _ => IndexError::Unavailable(reason.to_owned()),
        };
        self.caller.reply(host, error.into());
    }
}

#[derive(Debug)]
struct ForwardedRequest {
    pending: PendingRequest,
    /// The term of the latest attempt.
    term: u64,
    next_attempt: BootTime,
}

/// The queries of one job.
#[derive(Debug)]
struct QueryBatch {
    /// Empty once they have timed out.
    reads: Vec<PendingRequest>,
    responses: PendingRead<Vec<IndexResponse>>,
}

/// The pending requests of one group.
#[derive(Debug, Default)]
pub(crate) struct Requests {
    /// The queries that need no read index, oldest first, each with the entry that it waits for.
    tentative_reads: VecDeque<(PendingRequest, u64)>,
    /// The queries that need a read index, oldest first.
    reads: VecDeque<PendingRequest>,
    batches: Vec<QueryBatch>,
    /// Maps a token to a read index that was requested after every read up to it had arrived.
    read_indexes: BTreeMap<u64, u64>,
    /// The tokens of the read index requests of `read_request_term` that have no reply.
    unanswered_tokens: Vec<u64>,
    read_request_term: u64,
    next_read_retry: BootTime,
    /// By token.
    forwarded: BTreeMap<u64, ForwardedRequest>,
    pub(crate) closed_replies: ClosedReplies,
    last_token: u64,
}

impl Requests {
    /// Returns whether a request is pending that the local state cannot answer at once.
    pub(crate) fn needs_leader(&self) -> bool {
        !self.reads.is_empty() || !self.forwarded.is_empty()
    }

    /// Returns whether a query waits for the local state.
    pub(crate) fn has_reads(&self) -> bool {
        !self.reads.is_empty() || !self.tentative_reads.is_empty()
    }

    /// Accepts a request. `tentative_index` permits a tentative answer from a state with that entry.
    pub(crate) fn insert(
        &mut self,
        host: &mut Host,
        caller: Caller,
        identity: Identity,
        request: IndexRequest,
        tentative_index: Option<u64>,
    ) {
        self.last_token += 1;
        let (token, deadline) = (self.last_token, host.now + REQUEST_TIMEOUT);
        let pending = PendingRequest {
            caller,
            identity,
            request,
            token,
            arrival: host.now,
            deadline,
            open_count: 0,
        };
        let read_count = self.tentative_reads.len() + self.reads.len();
        if read_count + self.forwarded.len() + self.closed_replies.count_held() >= MAX_PENDING_COUNT
        {
            return pending
                .fail(host, &format!("the voter has {MAX_PENDING_COUNT} pending requests"));
        }
        let IndexRequest::Query { query, consistency } = &pending.request else {
            return self.forward_request(pending);
        };
        match (query, consistency, tentative_index) {
            (Query::Lease(_), ..) => self.forward_request(pending),
            // `answer_reads` forwards a `GetBlobStatuses` if a blob is dead.
            (_, Consistency::Tentative, Some(index)) => {
                self.tentative_reads.push_back((pending, index))
            }
            // This answer permits a deletion, so the leader gives it only from a state that is on
            // enough peers.
            (Query::GetBlobStatuses(_), ..) => self.forward_request(pending),
            // This answer tells a client that a mutation can be acknowledged now. A majority of a
            // group of 3 serves reads, but cannot do that.
            (Query::GetSequence, Consistency::Linearizable, _) => self.forward_request(pending),
            _ => self.reads.push_back(pending),
        }
    }

    fn forward_request(&mut self, pending: PendingRequest) {
        let forwarded = ForwardedRequest { pending, term: 0, next_attempt: BootTime::ZERO };
        self.forwarded.insert(forwarded.pending.token, forwarded);
    }

    pub(crate) fn fail_all(&mut self, host: &mut Host, reason: &str) {
        self.closed_replies.return_all(host);
        let forwarded = std::mem::take(&mut self.forwarded).into_values();
        let reads =
            self.tentative_reads.drain(..).map(|(pending, _)| pending).chain(self.reads.drain(..));
        let reads = reads.chain(self.batches.drain(..).flat_map(|batch| batch.reads));
        for pending in reads.chain(forwarded.map(|forwarded| forwarded.pending)) {
            pending.fail(host, reason);
        }
    }

    /// Applies a read index that was requested after every read up to `token` had arrived.
    pub(crate) fn handle_read_index(&mut self, token: u64, index: u64) {
        self.unanswered_tokens.retain(|&unanswered_token| unanswered_token > token);
        self.read_indexes.entry(token.min(self.last_token)).or_insert(index);
    }

    pub(crate) fn handle_forward_reply(
        &mut self,
        context: &mut Context,
        token: u64,
        response: IndexResponse,
    ) {
        let Some(mut forwarded) = self.forwarded.remove(&token) else { return };
        let open_count = &mut forwarded.pending.open_count;
        match &response.result {
            Err(IndexError::NotVoter) => {
                *open_count = open_count.saturating_sub(1);
                forwarded.next_attempt = context.now + REJECTED_RETRY_INTERVAL;
                self.forwarded.insert(token, forwarded);
            }
            Err(IndexError::Refused(reason)) => {
                *open_count = open_count.saturating_sub(1);
                forwarded.pending.fail(context.host, reason);
            }
            _ => {
                *open_count = open_count.saturating_sub(1);
                self.closed_replies.send_or_hold(context, forwarded.pending, response);
            }
        }
    }

    /// Answers, forwards and expires the requests that are due. The error of an expired one ends
    /// with `describe_wait`, which names the peers for which a recovery waits. `minority_start` is the
    /// start of a search for a leader that has found neither one nor a majority.
    pub(crate) fn process_pending(
        &mut self,
        context: &mut Context,
        instance: Option<&Instance>,
        minority_start: Option<BootTime>,
        describe_wait: impl FnOnce() -> Option<String>,
    ) {
        if let Some(instance) = instance {
            self.start_reads(context, instance);
            if let Some(leader) = instance.get_leader(context.now) {
                // The reply needs a round trip to the leader, and one from there to the followers.
                let (term, reply_delay) = (instance.node.raft.term, 2 * instance.get_delay());
                self.send_forwarded_requests(context, leader, term, reply_delay);
                self.request_read_index(context, leader, term, reply_delay);
            }
        }
        self.expire_requests(context, minority_start, describe_wait);
        self.closed_replies.process_held(context);
        let first_token = self.reads.front().map_or(u64::MAX, |pending| pending.token);
        self.read_indexes.retain(|&token, _| token >= first_token);
    }

    fn expire_requests(
        &mut self,
        context: &mut Context,
        minority_start: Option<BootTime>,
        describe_wait: impl FnOnce() -> Option<String>,
    ) {
        let reason = LazyCell::new(|| {
            let suffix = describe_wait().map(|text| format!("; {text}")).unwrap_or_default();
            let timeout = minority_start.map_or(REQUEST_TIMEOUT, |_| MINORITY_DELAY);
            format!("no quorum of voters answered within {timeout:?}{suffix}")
        });
        while let Some(pending) = self
            .reads
            .pop_front_if(|it| context.is_due(it.get_leader_deadline(minority_start)))
            .or_else(|| {
                Some(self.tentative_reads.pop_front_if(|(it, _)| context.is_due(it.deadline))?.0)
            })
        {
            pending.fail(context.host, &reason);
        }
        if !self.has_reads() {
            self.reads.shrink_to(MAX_BATCH_LENGTH * MAX_BATCH_COUNT);
            self.tentative_reads.shrink_to(MAX_BATCH_LENGTH * MAX_BATCH_COUNT);
        }
        for batch in &mut self.batches {
            if batch.reads.iter().any(|pending| context.is_due(pending.deadline)) {
                let reason = "the disk of the voter is too slow to read";
                batch.reads.drain(..).for_each(|pending| pending.fail(context.host, reason));
            }
        }
        while let Some(entry) = self.forwarded.first_entry()
            && context.is_due(entry.get().pending.get_leader_deadline(minority_start))
        {
            entry.remove().pending.fail(context.host, &reason);
        }
    }

    /// Removes the next query that the state at `applied_index` may answer.
    fn pop_ready_read(&mut self, applied_index: u64) -> Option<PendingRequest> {
        let is_ready = |pending: &mut PendingRequest| {
            let read_index = self.read_indexes.range(pending.token..).next();
            read_index.is_some_and(|(_, &index)| index <= applied_index)
        };
        self.reads.pop_front_if(is_ready).or_else(|| {
            Some(self.tentative_reads.pop_front_if(|(_, index)| *index <= applied_index)?.0)
        })
    }

    fn start_reads(&mut self, context: &Context, instance: &Instance) {
        let store = instance.node.store();
        let applied_index = store.summary().index;
        while applied_index > 0 && self.batches.len() < MAX_BATCH_COUNT {
            let reads = std::iter::from_fn(|| self.pop_ready_read(applied_index));
            let reads: Vec<_> = reads.take(MAX_BATCH_LENGTH).collect();
            if reads.is_empty() {
                return;
            }
            let queries = Vec::from_iter(reads.iter().map(|pending| match &pending.request {
                IndexRequest::Query { query, .. } => (pending.identity.clone(), query.clone()),
                _ => unreachable!("only a query is queued as a read"),
            }));
            let is_long = queries.iter().any(|(_, query)| is_long_query(query));
            let pacer = context.host.database.create_pacer().with_long_steps(is_long);
            let responses = store.read_state(&context.host.database, move |it, namespace| {
                let mut responses = Vec::new();
                pacer.run_steps(&queries, |(identity, query)| {
                    responses.push(answer_query(it, namespace, identity, query)?);
                    Ok(())
                })?;
                Ok(responses)
            });
            self.batches.push(QueryBatch { reads, responses });
        }
    }

    /// Returns whether it has answered a batch, and no request needs [`Self::process_pending`] for that.
    pub(crate) fn answer_finished_batch(
        &mut self,
        context: &mut Context,
        has_leader: bool,
    ) -> bool {
        let count_unanswered = |it: &Self| it.forwarded.len() + it.closed_replies.count_held();
        let (batch_count, unanswered_count) = (self.batches.len(), count_unanswered(self));
        self.answer_reads(context, has_leader);
        self.batches.len() < batch_count
            && batch_count < MAX_BATCH_COUNT
            && count_unanswered(self) == unanswered_count
    }

    /// Answers the queries whose jobs have finished.
    fn answer_reads(&mut self, context: &mut Context, has_leader: bool) {
        for batch in std::mem::take(&mut self.batches) {
            let Some(result) = batch.responses.take_value() else {
                self.batches.push(batch);
                continue;
            };
            let Some(responses) = result else {
                let reason = "the voter has discarded its state";
                batch.reads.into_iter().for_each(|pending| pending.fail(context.host, reason));
                continue;
            };
            for (pending, response) in batch.reads.into_iter().zip(responses) {
                // A voter that is cut off must not postpone the reclaim of the caller's blobs.
                if let Ok(Reply::BlobStatuses(statuses)) = &response.result
                    && (statuses.contains(&BlobStatus::Dead) || !has_leader)
                {
                    self.forward_request(pending);
                } else {
                    self.closed_replies.send_or_hold(context, pending, response);
                }
            }
        }
    }

    fn send_forwarded_requests(
        &mut self,
        context: &mut Context,
        leader: Contact,
        term: u64,
        reply_delay: Duration,
    ) {
        for (&token, forwarded) in &mut self.forwarded {
            if std::mem::replace(&mut forwarded.term, term) != term {
                forwarded.next_attempt = context.now;
            }
            if context
                .poll_interval(&mut forwarded.next_attempt, FORWARD_RETRY_INTERVAL + reply_delay)
            {
                let pending = &mut forwarded.pending;
                pending.open_count += 1;
                let (identity, request) = (pending.identity.clone(), pending.request.clone());
                context.send(leader, MessageBody::Forward { token, identity, request });
            }
        }
    }

    fn request_read_index(
        &mut self,
        context: &mut Context,
        leader: Contact,
        term: u64,
        reply_delay: Duration,
    ) {
        let last_token = self.reads.back().map(|pending| pending.token);
        let Some(token) =
            last_token.filter(|token| self.read_indexes.range(token..).next().is_none())
        else {
            return self.unanswered_tokens.clear();
        };
        if std::mem::replace(&mut self.read_request_term, term) != term
            || self.next_read_retry <= context.now
        {
            self.unanswered_tokens.clear();
        }
        if self.unanswered_tokens.len() < MAX_UNANSWERED_READ_REQUESTS
            && !self.unanswered_tokens.contains(&token)
        {
            self.unanswered_tokens.push(token);
            self.next_read_retry = context.now + READ_RETRY_INTERVAL + reply_delay;
            context.send(leader, MessageBody::ReadIndexRequest { token });
        }
        context.wake_at(self.next_read_retry);
    }
}

/// Returns whether `query` can read thousands of snapshots, or hundreds of entries with 10,000 blobs.
fn is_long_query(query: &Query) -> bool {
    match query {
        Query::ListPreservedFiles { .. } | Query::ListSnapshots { .. } => true,
        Query::GetVersionStatuses(versions) => versions.len() > MAX_BATCH_LENGTH,
        Query::GetNodePaths(node_ids) => node_ids.len() > MAX_BATCH_LENGTH,
        _ => false,
    }
}
