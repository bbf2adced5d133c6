//! Requests and their replies. A call whose request or reply is lost fails after a few seconds,
//! as it does when the transport replaces a connection that makes no progress.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use heronfs_exchange::Reply;
use heronfs_peer::{PeerInput, RequestToken};
use heronfs_proto::control::{CallError, Request, Response, Target};
use heronfs_proto::index::{IndexRequest, Query};
use heronfs_proto::{ChunkId, Identity, PeerId};
use heronfs_routing::CallId;
use rand::RngExt;

use crate::event::{LocalEvent, Payload};
use crate::peer::ReadRequest;
use crate::{HostId, Simulation};

/// The time until a caller notices that a connection is silent.
const SILENCE_TIMEOUT: Range<Duration> = Duration::from_secs(1)..Duration::from_secs(5);

/// Identifies a call within a simulation.
pub(crate) type CallToken = u64;

#[derive(Debug)]
pub(crate) enum CallRequest {
    Control(Box<Request>),
    /// Models the upload of a chunk to one holder, by a chain with this head.
    Store(ChunkId, PeerId),
    Read(ReadRequest),
}

#[derive(Debug)]
pub(crate) enum CallReply {
    Control(Box<Response>),
    /// The chunk is now durable at the holder.
    Stored,
    /// The holder refuses the upload, or cannot store it.
    Refused,
    /// The key of a new read connection.
    Connected(CallToken),
    /// A message of a reader has arrived.
    Acknowledged,
    /// One write of a session.
    Written(Vec<Reply>),
    /// The read connection has ended.
    Closed,
    Failed(CallError),
}

impl CallReply {
    pub fn into_result(self) -> Result<Response, CallError> {
        match self {
            Self::Control(response) => Ok(*response),
            Self::Failed(error) => Err(error),
            _ => unreachable!("a control request has a control reply"),
        }
    }
}

/// The part of the calling process that waits for the reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Caller {
    Core(CallId),
    /// A client operation, and the ID of a procedure's call or the number of a chunk request.
    Procedure(u64, CallId),
    Transfer(u64, u64),
}

struct PendingCall {
    host_id: HostId,
    caller: Caller,
    /// The host whose process has received the request and not yet replied.
    callee: Option<HostId>,
}

#[derive(Default)]
pub(crate) struct Calls {
    pending: BTreeMap<CallToken, PendingCall>,
    tokens: BTreeMap<(HostId, Caller), CallToken>,
    call_count: u64,
}

impl Simulation {
    pub(crate) fn start_call(
        &mut self,
        host_id: HostId,
        caller: Caller,
        target: Target,
        request: CallRequest,
    ) {
        self.calls.call_count += 1;
        let (token, caller_id) = (self.calls.call_count, self.hosts[host_id.0].peer_id());
        self.calls.pending.insert(token, PendingCall { host_id, caller, callee: None });
        self.calls.tokens.insert((host_id, caller), token);
        if !self.send_packet(host_id, target, Payload::Request { token, caller_id, request }) {
            self.fail_undelivered_call(token, false);
        }
    }

    /// Discards the reply. The request may still arrive.
    pub(crate) fn cancel_call(&mut self, host_id: HostId, caller: Caller) {
        if let Some(token) = self.calls.tokens.remove(&(host_id, caller)) {
            self.calls.pending.remove(&token);
        }
    }

    pub(crate) fn receive_request(
        &mut self,
        host_id: HostId,
        token: CallToken,
        identity: Identity,
        request: CallRequest,
    ) {
        if let Some(call) = self.calls.pending.get_mut(&token) {
            call.callee = Some(host_id);
        }
        if let Some(reply) = self.forge_reply(host_id, &request) {
            return self.send_reply(host_id, token, reply);
        }
        match request {
            CallRequest::Control(request) => {
                let is_mutation =
                    matches!(*request, Request::Index { request: IndexRequest::Mutate { .. }, .. });
                self.counters.mutation_count += u64::from(is_mutation);
                self.counters.confirmation_count +=
                    u64::from(matches!(*request, Request::CompareCopies(_)));
                if let Request::Index { request: IndexRequest::Query { query, .. }, .. } = &*request
                {
                    let counters = &mut self.counters;
                    counters.status_query_count +=
                        u64::from(matches!(query, Query::GetBlobStatuses(_)));
                    counters.hash_query_count +=
                        u64::from(matches!(query, Query::GetSegmentHashes(_)));
                }
                self.handle_peer_input(
                    host_id,
                    PeerInput::Request(RequestToken(token), identity, *request),
                );
            }
            CallRequest::Store(chunk_id, head_id) => {
                let is_from_writer = head_id == self.hosts[host_id.0].peer_id();
                self.begin_upload(host_id, token, chunk_id, is_from_writer)
            }
            CallRequest::Read(request) => self.handle_read_request(host_id, token, request),
        }
    }

    pub(crate) fn send_reply(&mut self, host_id: HostId, token: CallToken, reply: CallReply) {
        let Some(call) = self.calls.pending.get_mut(&token) else { return };
        call.callee = None;
        let caller_host = call.host_id;
        match self.draw_arrival_time(host_id, caller_host) {
            Some(time) => self.schedule_local(time, caller_host, LocalEvent::Reply(token, reply)),
            None => self.fail_call(token, CallError::Lost("the reply was lost".to_owned()), false),
        }
    }

    pub(crate) fn fail_undelivered_call(&mut self, token: CallToken, is_refused: bool) {
        // A caller with an established connection cannot know that its request was not delivered.
        let error = match is_refused || self.random.random() {
            true => CallError::Unreachable("the request was not delivered".to_owned()),
            false => CallError::Lost("the request was lost".to_owned()),
        };
        self.fail_call(token, error, is_refused);
    }

    fn fail_call(&mut self, token: CallToken, error: CallError, is_immediate: bool) {
        let Some(host_id) = self.calls.pending.get(&token).map(|call| call.host_id) else { return };
        let delay = self.draw_duration(if is_immediate {
            self.config.latency.clone()
        } else {
            SILENCE_TIMEOUT
        });
        self.schedule_local(
            self.now + delay,
            host_id,
            LocalEvent::Reply(token, CallReply::Failed(error)),
        );
    }

    /// Ends the calls from and to the process on `host_id`, which has ended.
    pub(crate) fn end_calls(&mut self, host_id: HostId, closes_connections: bool) {
        self.calls.tokens.retain(|(caller_host, _), _| *caller_host != host_id);
        self.calls.pending.retain(|_, call| call.host_id != host_id);
        let received =
            self.calls.pending.iter_mut().filter(|(_, call)| call.callee == Some(host_id));
        let tokens: Vec<_> =
            received.filter_map(|(&token, call)| call.callee.take().map(|_| token)).collect();
        for token in tokens {
            self.fail_call(
                token,
                CallError::Lost("the peer exited".to_owned()),
                closes_connections,
            );
        }
    }

    pub(crate) fn complete_call(&mut self, token: CallToken, reply: CallReply) {
        let Some(PendingCall { host_id, caller, .. }) = self.calls.pending.remove(&token) else {
            return;
        };
        self.calls.tokens.remove(&(host_id, caller));
        match caller {
            Caller::Core(call_id) => {
                self.handle_peer_input(host_id, PeerInput::Response(call_id, reply.into_result()))
            }
            Caller::Procedure(operation_id, _) | Caller::Transfer(operation_id, _) => {
                self.handle_client_reply(host_id, operation_id, caller, reply);
            }
        }
    }
}
