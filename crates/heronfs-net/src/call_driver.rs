//! Runs a sans-IO [`Procedure`] on the control connection pool.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use futures::future::{AbortHandle, Abortable, BoxFuture, abortable};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use heronfs_proto::BootTime;
use heronfs_proto::control::{CallError, Request, Response};
use heronfs_routing::{CallId, Output, Procedure, Router};

use crate::pool::ControlPool;

type CallFuture<'a> = BoxFuture<'a, (CallId, Result<Response, CallError>)>;

/// The calls in flight of one procedure. Dropping it cancels them.
pub struct CallDriver<'a> {
    pool: &'a ControlPool,
    router: &'a Router,
    calls: FuturesUnordered<Abortable<CallFuture<'a>>>,
    abort_handles: BTreeMap<CallId, (SocketAddr, AbortHandle)>,
}

impl<'a> CallDriver<'a> {
    /// Creates a driver for one procedure that uses `router`.
    pub fn new(pool: &'a ControlPool, router: &'a Router) -> Self {
        Self { pool, router, calls: FuturesUnordered::new(), abort_handles: BTreeMap::new() }
    }

    /// Sends `request` to `holder`. If that has release 0.2.0, which cannot compare content, a
    /// [`Request::CompareCopies`] is repeated as a [`Request::ConfirmCopies`].
    pub async fn confirm_copies(
        self,
        holder: heronfs_proto::Contact,
        request: Request,
    ) -> Result<Response, CallError> {
        match (self.pool.call(holder, request.clone()).await, request) {
            (Err(CallError::Unsupported(_)), Request::CompareCopies(digests)) => {
                let segment_ids = digests.into_iter().map(|(segment_id, _)| segment_id).collect();
                self.pool.call(holder, Request::ConfirmCopies(segment_ids)).await
            }
            (result, _) => result,
        }
    }

    /// Runs `procedure` until it finishes.
    pub async fn run_procedure<P: Procedure>(mut self, mut procedure: P) -> P::Outcome {
        loop {
            if let Some(outcome) = self.apply_outputs(&mut procedure) {
                return outcome;
            }
            self.deliver_input(&mut procedure).await;
        }
    }

    /// Starts and cancels calls as `procedure` says, and returns its outcome if it has one.
    pub fn apply_outputs<P: Procedure>(&mut self, procedure: &mut P) -> Option<P::Outcome> {
        loop {
            match procedure.poll_output()? {
                Output::Call { call_id, target, request } => {
                    let observe_response = self.pool.network().create_response_observer(&request);
                    let call = self.pool.call(target, request);
                    let call = call.map(move |result| (call_id, result.inspect(observe_response)));
                    let (call, abort_handle) = abortable(call.boxed());
                    self.calls.push(call);
                    self.abort_handles.insert(call_id, (target.address, abort_handle));
                }
                Output::Cancel(call_id) => {
                    if let Some((_, abort_handle)) = self.abort_handles.remove(&call_id) {
                        abort_handle.abort();
                    }
                }
                Output::Finished(outcome) => return Some(outcome),
            }
        }
    }

    /// Waits for one response or the next deadline, and passes it on. This is cancel-safe.
    pub async fn deliver_input<P: Procedure>(&mut self, procedure: &mut P) {
        let delay = procedure.poll_timeout().map(|deadline| deadline - BootTime::now());
        let wait_for_deadline = async {
            tokio::time::sleep(delay.unwrap_or(std::time::Duration::MAX)).await;
            // If this process was not running, the connections may have unread responses.
            tokio::task::yield_now().await;
        };
        tokio::select! {
            biased;
            Some(completion) = self.calls.next() => {
                if let Ok((call_id, result)) = completion {
                    self.abort_handles.remove(&call_id);
                    procedure.handle_response(BootTime::now(), call_id, result);
                }
            }
            () = wait_for_deadline => {
                for &(address, _) in self.abort_handles.values() {
                    self.router.set_connection_state(address, self.pool.get_connection_state(address));
                }
                procedure.handle_timeout(BootTime::now());
            }
        }
    }
}
