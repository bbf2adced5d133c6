//! Runs a sans-IO [`Procedure`] on the control connection pool.

use std::collections::BTreeMap;

use futures::future::{AbortHandle, Abortable, BoxFuture, abortable};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use heronfs_net::ControlPool;
use heronfs_proto::BootTime;
use heronfs_proto::control::{CallError, Response};
use heronfs_routing::{CallId, Output, Procedure};

type CallFuture<'a> = BoxFuture<'a, (CallId, Result<Response, CallError>)>;

/// The calls in flight of one procedure. Dropping it cancels them.
pub(crate) struct CallDriver<'a> {
    pool: &'a ControlPool,
    calls: FuturesUnordered<Abortable<CallFuture<'a>>>,
    abort_handles: BTreeMap<CallId, AbortHandle>,
}

impl<'a> CallDriver<'a> {
    pub(crate) fn new(pool: &'a ControlPool) -> Self {
        Self { pool, calls: FuturesUnordered::new(), abort_handles: BTreeMap::new() }
    }

    /// Runs `procedure` until it finishes.
    pub(crate) async fn run_procedure<P: Procedure>(mut self, mut procedure: P) -> P::Outcome {
        loop {
            if let Some(outcome) = self.apply_outputs(&mut procedure) {
                return outcome;
            }
            self.deliver_input(&mut procedure).await;
        }
    }

    /// Starts and cancels calls as `procedure` says, and returns its outcome if it has one.
    pub(crate) fn apply_outputs<P: Procedure>(&mut self, procedure: &mut P) -> Option<P::Outcome> {
        loop {
            match procedure.poll_output()? {
                Output::Call { call_id, target, request } => {
                    let call = self.pool.call(target, request).map(move |result| (call_id, result));
                    let (call, abort_handle) = abortable(call.boxed());
                    self.calls.push(call);
                    self.abort_handles.insert(call_id, abort_handle);
                }
                Output::Cancel(call_id) => {
                    if let Some(abort_handle) = self.abort_handles.remove(&call_id) {
                        abort_handle.abort();
                    }
                }
                Output::Finished(outcome) => return Some(outcome),
            }
        }
    }

    /// Waits for one response or the next deadline, and passes it on. This is cancel-safe.
    pub(crate) async fn deliver_input<P: Procedure>(&mut self, procedure: &mut P) {
        let delay = procedure.poll_timeout().map(|deadline| deadline - BootTime::now());
        tokio::select! {
            biased;
            Some(completion) = self.calls.next() => {
                if let Ok((call_id, result)) = completion {
                    self.abort_handles.remove(&call_id);
                    procedure.handle_response(BootTime::now(), call_id, result);
                }
            }
            () = tokio::time::sleep(delay.unwrap_or(std::time::Duration::MAX)) => {
                procedure.handle_timeout(BootTime::now());
            }
        }
    }
}
