//! The interface between a state machine that makes calls and its driver.

use std::collections::{BTreeMap, VecDeque};

use heronfs_proto::BootTime;
use heronfs_proto::control::{CallError, Request, Response, Target};
use heronfs_proto::path::Name;

use crate::Router;

/// Identifies one call. It is unique among all procedures that share a [`Router`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CallId(pub u64);

/// An instruction to the driver of a [`Procedure`].
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(clippy::large_enum_variant, reason = "the large variant is the frequent one")]
pub enum Output<T> {
    /// Send `request` to `target`, and pass the result to [`Procedure::handle_response`].
    Call {
        /// The ID to return with the result.
        call_id: CallId,
        /// The destination.
        target: Target,
        /// The request.
        request: Request,
    },
    /// The result of this call is no longer needed.
    Cancel(CallId),
    /// The procedure has ended. Every call has been answered or cancelled, and no output follows.
    Finished(T),
}

/// A sans-IO state machine that makes calls until it has an outcome.
///
/// Call [`Self::poll_output`] until it returns `None` after construction and after every input.
pub trait Procedure {
    /// The result of the procedure.
    type Outcome;

    /// Applies the result of a call. Ignores a `call_id` that is not pending in this procedure.
    fn handle_response(
        &mut self,
        now: BootTime,
        call_id: CallId,
        result: Result<Response, CallError>,
    );

    /// Hedges, retries or gives up, as due at `now`. An early call has no effect.
    fn handle_timeout(&mut self, now: BootTime);

    /// Returns the next deadline for [`Self::handle_timeout`], or `None` once finished.
    fn poll_timeout(&self) -> Option<BootTime>;

    /// Returns the next instruction to the driver.
    fn poll_output(&mut self) -> Option<Output<Self::Outcome>>;
}

/// Lets a caller inspect a procedure after its driver has stopped.
impl<P: Procedure> Procedure for &mut P {
    type Outcome = P::Outcome;

    fn handle_response(
        &mut self,
        now: BootTime,
        call_id: CallId,
        result: Result<Response, CallError>,
    ) {
        (**self).handle_response(now, call_id, result);
    }

    fn handle_timeout(&mut self, now: BootTime) {
        (**self).handle_timeout(now);
    }

    fn poll_timeout(&self) -> Option<BootTime> {
        (**self).poll_timeout()
    }

    fn poll_output(&mut self) -> Option<Output<Self::Outcome>> {
        (**self).poll_output()
    }
}

/// A lookup or an index call ended without an answer.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RoutingError {
    /// The timeout expired.
    #[error("{cause}")]
    Unavailable {
        /// The cause of the latest failure.
        cause: String,
        /// False if no voter can have received the index request, so that it will never be applied.
        may_be_delivered: bool,
    },
    /// The root group says that the volume does not exist.
    #[error("volume {0:?} does not exist")]
    VolumeNotFound(Name),
    /// The root group's answer to the user with this name, for a missing or a hidden volume.
    #[error("{}", heronfs_proto::index::IndexError::NoGrant(.0.clone()))]
    NoGrant(String),
    /// The seeds belong to another cluster, or refuse the credential.
    #[error("{0}")]
    Rejected(String),
    /// The release of the seeds has another protocol version, or does not know the request.
    #[error("{0}")]
    Unsupported(String),
    /// The caller's role may not make the request.
    #[error("{0}")]
    Denied(String),
}

/// A call that has been neither answered nor cancelled.
#[derive(Clone, Copy, Debug)]
pub struct PendingCall {
    /// The destination.
    pub target: Target,
    /// The time at which the call was issued.
    pub started_at: BootTime,
}

/// The pending calls and the output queue of a procedure whose outcome is `T`.
#[derive(Debug)]
pub struct CallSet<T> {
    router: Router,
    pending: BTreeMap<CallId, PendingCall>,
    outputs: VecDeque<Output<T>>,
    is_finished: bool,
}

impl<T> CallSet<T> {
    /// Creates an empty set that takes its call IDs from `router`.
    pub fn new(router: &Router) -> Self {
        Self {
            router: router.clone(),
            pending: BTreeMap::new(),
            outputs: VecDeque::new(),
            is_finished: false,
        }
    }

    /// Queues a call.
    pub fn start_call(&mut self, now: BootTime, target: Target, request: Request) {
        let call_id = self.router.allocate_call_id();
        self.pending.insert(call_id, PendingCall { target, started_at: now });
        self.outputs.push_back(Output::Call { call_id, target, request });
    }

    /// Removes and returns the call `call_id`, if it is pending here.
    pub fn complete_call(&mut self, call_id: CallId) -> Option<PendingCall> {
        self.pending.remove(&call_id)
    }

    /// Cancels and returns the calls that match `predicate`.
    pub fn cancel_calls(&mut self, predicate: impl Fn(&PendingCall) -> bool) -> Vec<PendingCall> {
        let cancelled = self.pending.extract_if(.., |_, call| predicate(call));
        cancelled
            .map(|(call_id, call)| {
                self.outputs.push_back(Output::Cancel(call_id));
                call
            })
            .collect()
    }

    /// Returns the pending calls, oldest first.
    pub fn iter_pending(&self) -> impl Iterator<Item = &PendingCall> {
        self.pending.values()
    }

    /// Moves the calls and cancellations of `child` to this queue. Returns its outcome, if any.
    pub fn drain_child<P: Procedure>(&mut self, child: &mut P) -> Option<P::Outcome> {
        loop {
            self.outputs.push_back(match child.poll_output()? {
                Output::Call { call_id, target, request } => {
                    Output::Call { call_id, target, request }
                }
                Output::Cancel(call_id) => Output::Cancel(call_id),
                Output::Finished(outcome) => return Some(outcome),
            });
        }
    }

    /// Cancels every pending call and queues `outcome`. Only the first outcome counts.
    pub fn finish(&mut self, outcome: T) {
        if !std::mem::replace(&mut self.is_finished, true) {
            self.cancel_calls(|_| true);
            self.outputs.push_back(Output::Finished(outcome));
        }
    }

    /// Returns whether [`Self::finish`] has been called.
    pub fn is_finished(&self) -> bool {
        self.is_finished
    }

    /// Returns the next queued output.
    pub fn poll_output(&mut self) -> Option<Output<T>> {
        self.outputs.pop_front()
    }
}
