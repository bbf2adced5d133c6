//! The state of one control connection that its task shares with senders, callers and responders.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use heronfs_proto::control::{CallError, Response};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{Notify, oneshot};
use tokio::time::Instant;

use super::wire::{EncodedFrame, Frame, SendError, SendQueue};

/// The limit on unanswered requests from one connection. Further calls fail at once.
pub const MAX_CALLS_PER_CONNECTION: usize = 4096;

type CallResult = Result<Response, CallError>;

pub(super) struct Link {
    pub is_dialed: bool,
    pub created_at: Instant,
    pub frame_queued: Notify,
    pub close_requested: Notify,
    state: Mutex<LinkState>,
}

pub(super) struct LinkState {
    pub send_queue: SendQueue,
    pub last_sent: Instant,
    pub last_received: Option<Instant>,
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
            outbound_calls: HashMap::new(),
            inbound_call_count: 0,
            failure: None,
        });
        let (frame_queued, close_requested) = Default::default();
        Arc::new(Self { is_dialed, created_at: now, frame_queued, close_requested, state })
    }

    pub fn lock_state(&self) -> MutexGuard<'_, LinkState> {
        self.state.lock()
    }

    pub fn queue_frame(&self, frame: EncodedFrame) -> Result<(), SendError> {
        let mut state = self.lock_state();
        state.last_sent = Instant::now();
        state.send_queue.push_frame(frame)?;
        drop(state);
        self.frame_queued.notify_one();
        Ok(())
    }

    /// Sends `request`, the encoded frame of call `call_id`, and waits for the response.
    pub async fn call(&self, call_id: u64, request: EncodedFrame) -> CallResult {
        let (sender, receiver) = oneshot::channel();
        {
            let mut state = self.lock_state();
            if let Some(failure) = &state.failure {
                return Err(failure.clone());
            }
            state.outbound_calls.insert(call_id, sender);
        }
        let _registration = CallRegistration { link: self, call_id };
        self.queue_frame(request).map_err(|error| CallError::Unreachable(error.to_string()))?;
        receiver.await.expect("a registered call is completed before its sender is dropped")
    }

    pub fn complete_call(&self, call_id: u64, result: CallResult) {
        if let Some(sender) = self.lock_state().outbound_calls.remove(&call_id) {
            let _ = sender.send(result);
        }
    }

    /// Ends every current and later call with `error`.
    pub fn fail_calls(&self, error: &CallError) {
        let mut state = self.lock_state();
        state.send_queue = SendQueue::default();
        state.failure.get_or_insert_with(|| error.clone());
        for (_, sender) in state.outbound_calls.drain() {
            let _ = sender.send(Err(error.clone()));
        }
    }
}

/// Forgets a call when its caller cancels it.
struct CallRegistration<'a> {
    link: &'a Link,
    call_id: u64,
}

impl Drop for CallRegistration<'_> {
    fn drop(&mut self) {
        self.link.lock_state().outbound_calls.remove(&self.call_id);
    }
}

/// Answers one request. If it is dropped unused, the call fails with [`CallError::Lost`].
pub struct Responder {
    link: Arc<Link>,
    call_id: u64,
    /// The reason to send in place of a response; `None` once the response is queued.
    abandon_cause: Option<String>,
}

impl Responder {
    /// Returns `None`, and fails the call, if the connection has too many unanswered requests.
    pub(super) fn new(link: Arc<Link>, call_id: u64) -> Option<Self> {
        let mut state = link.lock_state();
        state.inbound_call_count += 1;
        let is_admitted = state.inbound_call_count <= MAX_CALLS_PER_CONNECTION;
        drop(state);
        let cause = match is_admitted {
            true => "the peer dropped the request".to_owned(),
            false => format!("more than {MAX_CALLS_PER_CONNECTION} requests are unanswered"),
        };
        is_admitted.then_some(Self { link, call_id, abandon_cause: Some(cause) })
    }

    /// Queues `response`. Never blocks.
    pub fn reply(mut self, response: Response) {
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
