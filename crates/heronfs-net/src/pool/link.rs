//! The state of one control connection that its task shares with senders, callers and responders.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use heronfs_proto::control::{CallError, Request, Response};
use heronfs_proto::{BootTime, ChunkSize, PeerId};
use heronfs_routing::ConnectionState;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{Notify, SetOnce, oneshot};
use tokio::time::Instant;

use super::call_window::CallWindows;
use super::earlier_entries::convert_striped_entries;
use super::feature_levels::attach_required_level;
use super::wire::{EncodedFrame, Frame, SendError, SendQueue};

/// The limit on unanswered requests from one connection. Further calls fail at once.
pub const MAX_CALLS_PER_CONNECTION: usize = 4096;

type CallResult = Result<Response, CallError>;

pub(super) struct Link {
    pub is_dialed: bool,
    pub created_at: Instant,
    pub frame_queued: Notify,
    pub close_requested: Notify,
    /// It is set by the handshake, or to `false` if that fails.
    pub has_storage_remote: SetOnce<bool>,
    state: Mutex<LinkState>,
}

pub(super) struct LinkState {
    pub send_queue: SendQueue,
    pub last_sent: Instant,
    pub last_received: Option<Instant>,
    pub connection_state: ConnectionState,
    /// The remote peer, once the handshake on the socket of this host is complete.
    pub host_peer_id: Option<PeerId>,
    windows: CallWindows,
    outbound_calls: HashMap<u64, oneshot::Sender<CallResult>>,
    inbound_call_count: usize,
    failure: Option<CallError>,
}

impl LinkState {
    /// Returns whether no call is open and no frame was sent or received within `period`.
    pub fn is_idle_for(&self, period: Duration) -> bool {
        self.outbound_calls.is_empty()
            && self.inbound_call_count == 0
            && self.last_sent.elapsed() >= period
            && self.last_received.is_none_or(|time| time.elapsed() >= period)
    }
}

impl Link {
    pub fn new(is_dialed: bool) -> Arc<Self> {
        let now = Instant::now();
        let state = Mutex::new(LinkState {
            send_queue: SendQueue::default(),
            last_sent: now,
            last_received: None,
            connection_state: ConnectionState::Dialing,
            host_peer_id: None,
            windows: CallWindows::default(),
            outbound_calls: HashMap::new(),
            inbound_call_count: 0,
            failure: None,
        });
        let (frame_queued, close_requested, has_storage_remote) = Default::default();
        Arc::new(Self {
            is_dialed,
            created_at: now,
            frame_queued,
            close_requested,
            has_storage_remote,
            state,
        })
    }

    pub fn lock_state(&self) -> MutexGuard<'_, LinkState> {
        self.state.lock()
    }

    /// Returns whether this end dialed the link, and has not used it for `idle_period`.
    pub fn is_closable(&self, idle_period: Duration) -> bool {
        let state = self.lock_state();
        // A link that has received nothing may still be in its handshake.
        self.is_dialed && state.last_received.is_some() && state.is_idle_for(idle_period)
    }

    pub fn queue_frame(&self, frame: EncodedFrame) -> Result<(), SendError> {
        let mut state = self.lock_state();
        state.last_sent = Instant::now();
        state.send_queue.push_frame(frame)?;
        drop(state);
        self.frame_queued.notify_one();
        Ok(())
    }

    /// Sends `request` and waits for the response. A storage peer never receives a request for an
    /// index peer, which can have a file's name in it, and so cannot answer one.
    pub async fn call(&self, call_id: u64, request: Request) -> CallResult {
        if !request.requires_index_peer() || !*self.has_storage_remote.wait().await {
            return self.exchange_frames(call_id, request).await;
        }
        let build_error = || CallError::Unreachable("it is a storage peer".to_owned());
        let request = request.adapt_to_storage_peer().ok_or_else(build_error)?;
        match self.exchange_frames(call_id, request).await? {
            response @ Response::Location(_) => Ok(response),
            _ => Err(build_error()),
        }
    }

    /// Sends `request` once its window has a free slot, and waits for the response.
    async fn exchange_frames(&self, call_id: u64, request: Request) -> CallResult {
        let (sender, receiver) = oneshot::channel();
        let admitted_request = {
            let mut state = self.lock_state();
            if let Some(failure) = &state.failure {
                return Err(failure.clone());
            }
            state.outbound_calls.insert(call_id, sender);
            state.windows.admit_call(BootTime::now(), call_id, request)
        };
        let _registration = CallRegistration { link: self, call_id };
        if let Some(Err(error)) =
            admitted_request.map(|request| self.send_request(call_id, request))
        {
            self.complete_call(call_id, Err(error));
        }
        receiver.await.expect("a registered call is completed before its sender is dropped")
    }

    fn send_request(&self, call_id: u64, request: Request) -> Result<(), CallError> {
        (Frame::Request { call_id, request: attach_required_level(request) }.encode())
            .and_then(|frame| self.queue_frame(frame))
            .map_err(|error| CallError::Unreachable(error.to_string()))
    }

    /// Passes `result` to the caller, and sends the call that takes its slot.
    pub fn complete_call(&self, mut call_id: u64, mut result: CallResult) {
        loop {
            let mut state = self.lock_state();
            if let Some(sender) = state.outbound_calls.remove(&call_id) {
                let _ = sender.send(result);
            }
            let next_call = state.windows.complete_call(BootTime::now(), call_id);
            drop(state);
            let Some((next_call_id, request)) = next_call else { return };
            let Err(error) = self.send_request(next_call_id, request) else { return };
            (call_id, result) = (next_call_id, Err(error));
        }
    }

    /// Ends every current and later call with `error`.
    pub fn fail_calls(&self, error: &CallError) {
        let mut state = self.lock_state();
        state.send_queue = SendQueue::default();
        state.windows = CallWindows::default();
        state.failure.get_or_insert_with(|| error.clone());
        for (_, sender) in state.outbound_calls.drain() {
            let _ = sender.send(Err(error.clone()));
        }
        drop(state);
        let _ = self.has_storage_remote.set(false);
    }
}

/// Forgets a call when its caller cancels it.
struct CallRegistration<'a> {
    link: &'a Link,
    call_id: u64,
}

impl Drop for CallRegistration<'_> {
    fn drop(&mut self) {
        let mut state = self.link.lock_state();
        if state.outbound_calls.remove(&self.call_id).is_some() {
            state.windows.cancel_call(self.call_id);
        }
    }
}

/// Answers one request. If it is dropped unused, the call fails with [`CallError::Lost`].
pub struct Responder {
    link: Arc<Link>,
    call_id: u64,
    /// When the caller stops waiting, at the latest.
    deadline: Option<BootTime>,
    /// The reason to send in place of a response; `None` once the response is queued.
    abandon_cause: Option<String>,
    /// The cluster's chunk size, if the caller does not know striped blobs.
    pub(super) unstriped_chunk_size: Option<ChunkSize>,
}

impl Responder {
    /// Returns `None`, and fails the call, if the connection has too many unanswered requests.
    pub(super) fn new(link: Arc<Link>, call_id: u64, timeout: Option<Duration>) -> Option<Self> {
        let mut state = link.lock_state();
        state.inbound_call_count += 1;
        let is_admitted = state.inbound_call_count <= MAX_CALLS_PER_CONNECTION;
        drop(state);
        let cause = match is_admitted {
            true => "the peer dropped the request".to_owned(),
            false => format!("more than {MAX_CALLS_PER_CONNECTION} requests are unanswered"),
        };
        let deadline = timeout.map(|timeout| BootTime::now() + timeout);
        is_admitted.then_some(Self {
            link,
            call_id,
            deadline,
            abandon_cause: Some(cause),
            unstriped_chunk_size: None,
        })
    }

    /// Returns whether the request's timeout has passed or its connection has ended.
    pub fn is_expired(&self) -> bool {
        self.deadline.is_some_and(|deadline| deadline <= BootTime::now())
            || self.link.lock_state().failure.is_some()
    }

    /// Queues `response`. Never blocks.
    pub fn reply(mut self, mut response: Response) {
        if let Some(chunk_size) = self.unstriped_chunk_size {
            convert_striped_entries(&mut response, chunk_size);
        }
        let frame = Frame::Response { call_id: self.call_id, response }.encode();
        let result = frame.and_then(|frame| self.link.queue_frame(frame));
        self.abandon_cause = result.err().map(|error| format!("response not sent: {error}"));
    }
}

impl Drop for Responder {
    fn drop(&mut self) {
        self.link.lock_state().inbound_call_count -= 1;
        if let Some(cause) = self.abandon_cause.take()
            && let Ok(frame) = (Frame::Abandoned { call_id: self.call_id, cause }).encode()
        {
            // A full queue means that the caller is not reading, and its connection will time out.
            let _ = self.link.queue_frame(frame);
        }
    }
}

impl std::fmt::Debug for Responder {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Responder").field("call_id", &self.call_id).finish()
    }
}
