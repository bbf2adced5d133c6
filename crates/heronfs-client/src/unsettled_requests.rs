//! Keeps a request with an unknown outcome from being applied after a later one of its client.
//!
//! Such a request can wait in the socket of a paused voter for any time. It is **settled** once the
//! index has answered its abort: it has then been applied, or never will be.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use futures::future::try_join_all;
use heronfs_proto::control::{CallError, Response};
use heronfs_proto::index::{Entry, IndexError, IndexRequest, Outcome, Reply, RequestId};
use heronfs_proto::path::Name;
use heronfs_proto::{BootTime, RingKey};
use heronfs_routing::{CallId, Group, IndexCall, Output, Procedure};
use parking_lot::Mutex;

use crate::sequence::{MutateCall, MutationResults};
use crate::{Client, Error, ErrorKind, Result};

type CommitRecorder = Arc<dyn Fn(RequestId) -> io::Result<()> + Send + Sync>;

tokio::task_local! {
    static COMMIT_RECORDER: CommitRecorder;
}

/// Each request with the key of its group. No mutation is sent to a group that has one here.
#[derive(Default)]
pub(crate) struct UnsettledRequests(Mutex<BTreeSet<(RingKey, RequestId)>>);

/// Records the request of a call that ends without an outcome, or is canceled.
struct TrackedCall<'a> {
    call: MutateCall,
    group_key: RingKey,
    requests: &'a UnsettledRequests,
    /// Present until it has received the ID of the request.
    recorder: Option<CommitRecorder>,
}

impl Procedure for TrackedCall<'_> {
    type Outcome = Result<MutationResults>;

    fn handle_response(
        &mut self,
        now: BootTime,
        call_id: CallId,
        result: Result<Response, CallError>,
    ) {
        self.call.handle_response(now, call_id, result);
    }

    fn handle_timeout(&mut self, now: BootTime) {
        self.call.handle_timeout(now);
    }

    fn poll_timeout(&self) -> Option<BootTime> {
        self.call.poll_timeout()
    }

    fn poll_output(&mut self) -> Option<Output<Self::Outcome>> {
        if let Some(request_id) = self.call.get_unsettled_request_id()
            && let Some(recorder) = self.recorder.take()
            && let Err(cause) = recorder(request_id)
        {
            let error = Error::from_io("cannot record the request ID of a commit", cause);
            return Some(Output::Finished(Err(error)));
        }
        self.call.poll_output()
    }
}

impl Drop for TrackedCall<'_> {
    fn drop(&mut self) {
        if let Some(request_id) = self.call.get_unsettled_request_id() {
            self.requests.0.lock().insert((self.group_key, request_id));
        }
    }
}

impl Client {
    /// Returns once no failed or canceled mutation of this client, or of a related one, can still be
    /// applied in `group`. Every mutation starts with this. It sends nothing if all outcomes are known.
    pub async fn settle_requests(&self, group: impl Into<Group>) -> Result<()> {
        let group = &group.into();
        self.settle_own_requests(group).await?;
        // Only the key that has sent a request can abort it.
        for client in self.related_clients() {
            match Box::pin(client.with_timeout(self.timeout()).settle_own_requests(group)).await {
                // The index then denies that request too.
                Err(error) if error.kind() == ErrorKind::PermissionDenied => {}
                result => result?,
            }
        }
        Ok(())
    }

    async fn settle_own_requests(&self, group: &Group) -> Result<()> {
        let mut pending = self.unsettled_requests().0.lock().clone();
        pending.retain(|(group_key, _)| *group_key == group.ring_key());
        let aborts = pending.into_iter().map(|(_, request_id)| async move {
            match self.abort_request(group, request_id).await? {
                Ok(_) | Err(IndexError::Aborted | IndexError::RequestExpired) => Ok(()),
                Err(error) => Err(error.into()),
            }
        });
        try_join_all(aborts).await.map(drop)
    }

    /// Returns the reply that the index has stored for `request_id`, which is final.
    async fn abort_request(
        &self,
        group: &Group,
        request_id: RequestId,
    ) -> Result<Result<Reply, IndexError>> {
        let (now, request) = (BootTime::now(), IndexRequest::Abort(request_id));
        let call = IndexCall::new(now, self.router(), group.clone(), request, self.timeout());
        let result = self.create_call_driver().run_procedure(call).await?.result;
        if matches!(result, Ok(_) | Err(IndexError::Aborted | IndexError::RequestExpired)) {
            self.unsettled_requests().0.lock().remove(&(group.ring_key(), request_id));
        }
        Ok(result)
    }

    /// Runs `operation`, and calls `recorder` with the request ID of each commit of content that it
    /// makes, before that is sent. After an error of `recorder` the commit is not sent.
    pub fn record_commits<F: Future>(
        recorder: impl Fn(RequestId) -> io::Result<()> + Send + Sync + 'static,
        operation: F,
    ) -> impl Future<Output = F::Output> {
        COMMIT_RECORDER.scope(Arc::new(recorder), operation)
    }

    /// Returns the version that the commit `request_id` in `volume` has made, or `None` if it is
    /// never applied. Any process with the key of this client can have sent it. The error is
    /// [`Error::OutcomeUnknown`] if the index no longer stores outcomes of that age.
    pub async fn settle_commit(
        &self,
        volume: &Name,
        request_id: RequestId,
    ) -> Result<Option<Entry>> {
        match self.abort_request(&volume.into(), request_id).await? {
            Ok(Reply::Outcomes(mut results)) => match results.pop() {
                Some(Ok(Outcome::Entry(entry))) => Ok(Some(entry)),
                Some(Err(_)) => Ok(None),
                result => Err(Error::from_unexpected_reply(result)),
            },
            Ok(reply) => Err(Error::from_unexpected_reply(reply)),
            Err(IndexError::Aborted) => Ok(None),
            Err(error) => Err(error.into()),
        }
    }

    /// Runs `call`, which addresses `group`, so that [`Self::settle_requests`] covers its request.
    pub(crate) async fn run_tracked_call(
        &self,
        group: &Group,
        call: MutateCall,
    ) -> Result<MutationResults> {
        let (group_key, requests) = (group.ring_key(), self.unsettled_requests());
        let recorder = COMMIT_RECORDER.try_with(Arc::clone).ok().filter(|_| call.is_commit());
        let tracked = TrackedCall { call, group_key, requests, recorder };
        self.run_confirmation(tracked, |tracked| tracked.call.get_copy_check_mut()).await
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use heronfs_proto::{ChunkSize, ClusterParameters};

    use super::*;
    use crate::ClientConfig;

    #[tokio::test]
    async fn mutation_waits_for_the_unsettled_request_of_a_related_client() {
        let parameters = ClusterParameters { chunk_size: ChunkSize::DEFAULT, target_copies: 3 };
        let credential = heronfs_net::create_cluster(parameters).unwrap().admin;
        let silent_seed = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let config = ClientConfig::new(vec![silent_seed.local_addr().unwrap()]);
        let [first, second] = [(); 2].map(|()| Client::new(&credential, config.clone()).unwrap());
        let group = Group::from(&"data".parse::<Name>().unwrap());
        let request = (group.ring_key(), RequestId { sequence: 1, nonce: 2 });
        first.unsettled_requests().0.lock().insert(request);

        let second = second.with_timeout(Duration::from_millis(100));
        assert!(second.settle_requests(group.clone()).await.is_ok());
        let result = second.with_related_clients([first].into()).settle_requests(group).await;
        assert_eq!(result.unwrap_err().kind(), ErrorKind::Unavailable);
    }
}
