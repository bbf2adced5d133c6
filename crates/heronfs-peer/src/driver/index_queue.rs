//! The path of clients' requests to the index thread, and of its replies to the client thread.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use heronfs_index::{IndexInput, IndexOutput, ReplyToken};
use heronfs_proto::control::Response;
use heronfs_proto::index::{IndexError, IndexRequest};
use heronfs_proto::{Identity, RingKey};
use tokio::sync::{Semaphore, SemaphorePermit, mpsc};

/// The requests of clients in the queue of the index thread. A Raft message waits for at most this
/// many, which take about 2 ms.
const SLOT_COUNT: usize = 128;
/// If no slot becomes free for this long, the index thread is blocked and not merely busy. Requests
/// are then refused at once, so that they delay neither their clients nor other calls.
const STALL_TIMEOUT: Duration = Duration::from_secs(1);
/// The tokens of the control thread are below this one.
const FIRST_CLIENT_TOKEN: ReplyToken = 1 << 63;

/// It is bounded by the requests that the index has accepted.
pub(super) type ClientReplies = mpsc::UnboundedReceiver<(ReplyToken, Response)>;
type InputSender = Box<dyn Fn(IndexInput) + Send + Sync>;

pub(super) struct ClientQueue {
    /// Set when the index thread starts.
    input_sender: OnceLock<InputSender>,
    free_slots: Semaphore,
    is_stalled: AtomicBool,
    next_token: AtomicU64,
    replies: mpsc::UnboundedSender<(ReplyToken, Response)>,
}

/// The right to queue one request.
pub(super) struct Slot<'a> {
    /// Identifies the reply.
    pub token: ReplyToken,
    input_sender: &'a InputSender,
    permit: SemaphorePermit<'a>,
}

impl ClientQueue {
    pub(super) fn new() -> (Arc<Self>, ClientReplies) {
        let (replies, receiver) = mpsc::unbounded_channel();
        let queue = Self {
            input_sender: OnceLock::new(),
            free_slots: Semaphore::new(SLOT_COUNT),
            is_stalled: AtomicBool::new(false),
            next_token: AtomicU64::new(FIRST_CLIENT_TOKEN),
            replies,
        };
        (Arc::new(queue), receiver)
    }

    /// Connects the queue to the index thread. Only the first call has an effect.
    pub(super) fn set_input_sender(&self, send_input: impl Fn(IndexInput) + Send + Sync + 'static) {
        self.input_sender.get_or_init(|| Box::new(send_input));
    }

    /// Waits for a free slot, or returns the error with which to answer `request`.
    pub(super) async fn reserve_slot(
        &self,
        request: &IndexRequest,
    ) -> Result<Slot<'_>, IndexError> {
        let input_sender = self.input_sender.get().ok_or(IndexError::NotVoter)?;
        let mut permit = self.free_slots.try_acquire().ok();
        if permit.is_none() && !self.is_stalled.load(Ordering::Relaxed) {
            let result = tokio::time::timeout(STALL_TIMEOUT, self.free_slots.acquire()).await;
            permit = result.ok().and_then(Result::ok);
        }
        self.is_stalled.store(permit.is_none(), Ordering::Relaxed);
        let permit =
            permit.ok_or_else(|| build_refusal(request, "the voter's index is stalled"))?;
        Ok(Slot { token: self.next_token.fetch_add(1, Ordering::Relaxed), input_sender, permit })
    }

    /// Frees the slot of `input`, if it has one. The index thread calls this for each input.
    pub(super) fn release_slot(&self, input: &IndexInput) {
        if matches!(input, IndexInput::Request { token: FIRST_CLIENT_TOKEN.., .. }) {
            self.free_slots.add_permits(1);
        }
    }

    /// Sends `output` to the client thread if it is a reply to a client, and otherwise returns it.
    pub(super) fn route_output(&self, output: IndexOutput) -> Option<IndexOutput> {
        let IndexOutput::Reply { token: token @ FIRST_CLIENT_TOKEN.., response } = output else {
            return Some(output);
        };
        // An error means that the peer is exiting.
        let _ = self.replies.send((token, response));
        None
    }
}

impl Slot<'_> {
    pub(super) fn send_request(self, identity: Identity, group: RingKey, request: IndexRequest) {
        self.permit.forget();
        (self.input_sender)(IndexInput::Request { token: self.token, identity, group, request });
    }
}

/// Returns the error for a `request` that was not given to the index.
pub(super) fn build_refusal(request: &IndexRequest, cause: &str) -> IndexError {
    match request {
        IndexRequest::Query { .. } => IndexError::Unavailable(cause.to_owned()),
        _ => IndexError::Refused(cause.to_owned()),
    }
}
