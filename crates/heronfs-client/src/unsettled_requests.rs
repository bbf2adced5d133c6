//! Keeps a request with an unknown outcome from being applied after a later one of its client.
//!
//! Such a request can wait in the socket of a paused voter for any time. It is **settled** once the
//! index has answered its abort: it has then been applied, or never will be.

use std::collections::BTreeSet;

use futures::future::try_join_all;
use heronfs_proto::index::{IndexError, IndexRequest, RequestId};
use heronfs_proto::{BootTime, RingKey};
use heronfs_routing::{Group, IndexCall};
use parking_lot::Mutex;

use crate::sequence::{MutateCall, MutationResults};
use crate::{Client, Result};

/// Each request with the key of its group. No mutation is sent to a group that has one here.
#[derive(Default)]
pub(crate) struct UnsettledRequests(Mutex<BTreeSet<(RingKey, RequestId)>>);

/// Records the request of a call that ends without an outcome, or is canceled.
struct TrackedCall<'a> {
    call: MutateCall,
    group_key: RingKey,
    requests: &'a UnsettledRequests,
}

impl Drop for TrackedCall<'_> {
    fn drop(&mut self) {
        if let Some(request_id) = self.call.get_unsettled_request_id() {
            self.requests.0.lock().insert((self.group_key, request_id));
        }
    }
}

impl Client {
    /// Returns once no failed or canceled mutation of this client can still be applied in `group`.
    /// Every mutation starts with this. It sends nothing if all outcomes are known.
    pub async fn settle_requests(&self, group: impl Into<Group>) -> Result<()> {
        let (group, requests) = (&group.into(), &self.unsettled_requests().0);
        let mut pending = requests.lock().clone();
        pending.retain(|(group_key, _)| *group_key == group.ring_key());
        let aborts = pending.into_iter().map(|(group_key, request_id)| async move {
            let (now, request) = (BootTime::now(), IndexRequest::Abort(request_id));
            let call = IndexCall::new(now, self.router(), group.clone(), request, self.timeout());
            match self.create_call_driver().run_procedure(call).await?.result {
                Ok(_) | Err(IndexError::Aborted | IndexError::RequestExpired) => {
                    Ok(requests.lock().remove(&(group_key, request_id)))
                }
                Err(error) => Err(error.into()),
            }
        });
        try_join_all(aborts).await.map(drop)
    }

    /// Runs `call`, which addresses `group`, so that [`Self::settle_requests`] covers its request.
    pub(crate) async fn run_tracked_call(
        &self,
        group: &Group,
        call: MutateCall,
    ) -> Result<MutationResults> {
        let (group_key, requests) = (group.ring_key(), self.unsettled_requests());
        let mut tracked = TrackedCall { call, group_key, requests };
        self.create_call_driver().run_procedure(&mut tracked.call).await
    }
}
