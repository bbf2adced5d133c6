//! The requests that a voter has accepted from clients, until it answers them.
//!
//! A query is answered from the local state, once that covers a read index from the leader. Any
//! other request is forwarded. Both are sent again when the leader changes.

use std::collections::BTreeMap;
use std::time::Duration;

use heronfs_proto::consensus::{GroupResponse, MessageBody};
use heronfs_proto::control::Response;
use heronfs_proto::index::{
    BlobStatus, Consistency, IndexError, IndexRequest, IndexResponse, Query, Reply,
};
use heronfs_proto::{BootTime, Identity};

use crate::ReplyToken;
use crate::context::{Context, Host};
use crate::database::StorageResult;
use crate::instance::Instance;

/// A request is answered with an error after this long.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// A read index is requested again after this long.
const READ_RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// A request is forwarded again to the same leader after this long without a reply.
const FORWARD_RETRY_INTERVAL: Duration = Duration::from_secs(2);
/// The same after that member has answered that it is not the leader.
const REJECTED_RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// The largest number of pending requests in one group. A request beyond it is refused.
const MAX_PENDING_COUNT: usize = 8192;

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
enum Progress {
    /// Answered locally once the applied index reaches the read index.
    Read { read_index: Option<u64> },
    /// Forwarded to the leader. `open_count` attempts may have entered the log.
    Forward { term: u64, next_attempt: BootTime, open_count: u32 },
}

impl Progress {
    fn begin_forward(now: BootTime) -> Self {
        Self::Forward { term: 0, next_attempt: now, open_count: 0 }
    }
}

#[derive(Debug)]
struct PendingRequest {
    caller: Caller,
    identity: Identity,
    request: IndexRequest,
    deadline: BootTime,
    progress: Progress,
}

impl PendingRequest {
    fn fail(self, host: &mut Host, reason: &str) {
        let is_write = !matches!(self.request, IndexRequest::Query { .. });
        let error = match self.progress {
            Progress::Forward { open_count: 0, .. } if is_write => {
                IndexError::Refused(reason.to_owned())
            }
            _ => IndexError::Unavailable(reason.to_owned()),
        };
        self.caller.reply(host, error.into());
    }
}

/// The pending requests of one group.
#[derive(Debug, Default)]
pub(crate) struct Requests {
    /// By token. Tokens increase with the time of arrival.
    pending: BTreeMap<u64, PendingRequest>,
    last_token: u64,
    /// The term and the token of the latest read index request.
    last_read_request: (u64, u64),
    next_read_retry: BootTime,
}

impl Requests {
    /// Returns whether a request is pending that the local state cannot answer at once.
    pub(crate) fn needs_leader(&self) -> bool {
        let mut progresses = self.pending.values().map(|pending| &pending.progress);
        progresses.any(|progress| !matches!(progress, Progress::Read { read_index: Some(0) }))
    }

    /// Accepts a request. `is_current` permits a tentative answer from the local state.
    pub(crate) fn insert(
        &mut self,
        host: &mut Host,
        caller: Caller,
        identity: Identity,
        request: IndexRequest,
        is_current: bool,
    ) {
        let forward = Progress::begin_forward(host.now);
        let progress = match &request {
            // Every holder polls this, and the usual answer permits nothing. `answer_reads` forwards
            // the request if a blob is dead.
            IndexRequest::Query {
                query: Query::GetBlobStatuses(_),
                consistency: Consistency::Tentative,
            } if is_current => Progress::Read { read_index: Some(0) },
            // This answer permits a deletion, so the leader gives it only from a state that is on
            // enough peers.
            IndexRequest::Query { query: Query::GetBlobStatuses(_), .. } => forward,
            // This answer tells a client that a mutation can be acknowledged now. A majority of a
            // group of 3 serves reads, but cannot do that.
            IndexRequest::Query {
                query: Query::GetSequence,
                consistency: Consistency::Linearizable,
            } => forward,
            IndexRequest::Query { consistency, .. } => {
                let is_tentative = is_current && *consistency == Consistency::Tentative;
                Progress::Read { read_index: is_tentative.then_some(0) }
            }
            _ => forward,
        };
        let deadline = host.now + REQUEST_TIMEOUT;
        let pending = PendingRequest { caller, identity, request, deadline, progress };
        if self.pending.len() >= MAX_PENDING_COUNT {
            return pending
                .fail(host, &format!("the voter has {MAX_PENDING_COUNT} pending requests"));
        }
        self.last_token += 1;
        self.pending.insert(self.last_token, pending);
    }

    pub(crate) fn fail_all(&mut self, host: &mut Host, reason: &str) {
        for pending in std::mem::take(&mut self.pending).into_values() {
            pending.fail(host, reason);
        }
    }

    /// Applies a read index that was requested after every read up to `token` had arrived.
    pub(crate) fn handle_read_index(&mut self, token: u64, index: u64) {
        for (_, pending) in self.pending.range_mut(..=token) {
            if let Progress::Read { read_index } = &mut pending.progress {
                read_index.get_or_insert(index);
            }
        }
    }

    pub(crate) fn handle_forward_reply(
        &mut self,
        host: &mut Host,
        token: u64,
        response: IndexResponse,
    ) {
        let Some(mut pending) = self.pending.remove(&token) else { return };
        match (&mut pending.progress, &response.result) {
            (Progress::Forward { open_count, next_attempt, .. }, Err(IndexError::NotVoter)) => {
                *open_count = open_count.saturating_sub(1);
                *next_attempt = host.now + REJECTED_RETRY_INTERVAL;
                self.pending.insert(token, pending);
            }
            (Progress::Forward { open_count, .. }, Err(IndexError::Refused(reason))) => {
                *open_count = open_count.saturating_sub(1);
                pending.fail(host, reason);
            }
            _ => pending.caller.reply(host, response),
        }
    }

    pub(crate) fn advance(
        &mut self,
        context: &mut Context,
        instance: Option<&Instance>,
    ) -> StorageResult {
        if let Some(instance) = instance.filter(|_| !self.pending.is_empty()) {
            self.answer_reads(context, instance)?;
            self.send_to_leader(context, instance);
        }
        while let Some(entry) = self.pending.first_entry()
            && context.is_due(entry.get().deadline)
        {
            let reason = format!("no quorum of voters answered within {REQUEST_TIMEOUT:?}");
            entry.remove().fail(context.host, &reason);
        }
        Ok(())
    }

    fn answer_reads(&mut self, context: &mut Context, instance: &Instance) -> StorageResult {
        let store = instance.node.store();
        let is_ready = |pending: &PendingRequest| {
            matches!(pending.progress, Progress::Read { read_index: Some(index) }
                if store.has_log() && index <= store.record().applied.index)
        };
        let ready = self.pending.iter().filter(|(_, pending)| is_ready(pending));
        let tokens: Vec<_> = ready.map(|(token, _)| *token).collect();
        if tokens.is_empty() {
            return Ok(());
        }
        let (transaction, namespace) = (context.host.database.begin_read()?, store.get_namespace());
        for token in tokens {
            let pending = self.pending.get_mut(&token).expect("a ready request is pending");
            if let IndexRequest::Query { query, .. } = &pending.request {
                let response = namespace.query(&transaction, &pending.identity, query)?;
                // A voter that is cut off must not postpone the reclaim of the caller's blobs.
                if let Ok(Reply::BlobStatuses(statuses)) = &response.result
                    && (statuses.contains(&BlobStatus::Dead)
                        || instance.get_leader(context.now).is_none())
                {
                    pending.progress = Progress::begin_forward(context.now);
                    // The next pass starts to measure the leader's silence.
                    context.wake_at(context.now);
                    continue;
                }
                pending.caller.reply(context.host, response);
            }
            self.pending.remove(&token);
        }
        Ok(())
    }

    fn send_to_leader(&mut self, context: &mut Context, instance: &Instance) {
        let Some(leader) = instance.get_leader(context.now) else { return };
        let current_term = instance.node.raft.term;
        let mut last_read_token = None;
        for (&token, pending) in &mut self.pending {
            match &mut pending.progress {
                Progress::Read { read_index: None } => last_read_token = Some(token),
                Progress::Read { .. } => {}
                Progress::Forward { term, next_attempt, open_count } => {
                    if std::mem::replace(term, current_term) != current_term {
                        *next_attempt = context.now;
                    }
                    if context.poll_interval(next_attempt, FORWARD_RETRY_INTERVAL) {
                        *open_count += 1;
                        let (identity, request) =
                            (pending.identity.clone(), pending.request.clone());
                        context.send(leader, MessageBody::Forward { token, identity, request });
                    }
                }
            }
        }
        let Some(token) = last_read_token else { return };
        if (current_term, token) > self.last_read_request {
            self.next_read_retry = context.now;
        }
        if context.poll_interval(&mut self.next_read_retry, READ_RETRY_INTERVAL) {
            self.last_read_request = (current_term, token);
            context.send(leader, MessageBody::ReadIndexRequest { token });
        }
    }
}
