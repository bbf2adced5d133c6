//! The client handle, and the calls on which every operation is built.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use heronfs_cache::CachedExchange;
use heronfs_net::{CallDriver, ControlPool, Credential, Network};
use heronfs_proto::codec::measure_encoded_size;
use heronfs_proto::control::{Answer, CallError, Holder, Request, Response, Subject, Target};
use heronfs_proto::index::{
    CommandId, IndexError, IndexRequest, LockId, Mutation, Outcome, Query, Reply,
    check_request_size,
};
use heronfs_proto::{BootTime, ClusterParameters, SegmentId};
use heronfs_routing::{Group, IndexCall, Lookup, Router, RoutingError};
use parking_lot::{Mutex, MutexGuard};
use tokio::runtime::Handle;
use tokio_util::task::task_tracker::TaskTrackerToken;
use tokio_util::task::{AbortOnDropHandle, TaskTracker};

use crate::error::expect_reply;
use crate::leases::Leases;
use crate::lock::{LockSessions, VolumeFences};
use crate::progress::Progress;
use crate::read::SiblingPrefetches;
use crate::sequence::{MutateCall, SegmentCopies};
use crate::shared_lookups::SharedLookups;
use crate::unsettled_requests::UnsettledRequests;
use crate::write::WriteState;
use crate::{ClientConfig, Error, ProgressSnapshot, Result, SeedResolver};

/// How long [`Client::close`] waits for cleanup. The index also cleans up by itself, later.
const CLOSE_TIMEOUT: Duration = Duration::from_millis(250);

/// A connection to a cluster. Clones share connections, caches and memory limits.
#[derive(Clone)]
pub struct Client {
    shared: Arc<SharedState>,
    timeout: Duration,
    always_checks_quorum: bool,
    pub(crate) extends_upload_timeouts: bool,
    pub(crate) command_id: Option<CommandId>,
    required_lock: Option<LockId>,
    /// Their requests are settled before each mutation, like those of this client.
    related_clients: Option<Arc<[Client]>>,
}

struct SharedState {
    config: ClientConfig,
    pool: ControlPool,
    router: Router,
    progress: Progress,
    exchange: CachedExchange,
    leases: Mutex<Leases>,
    shared_lookups: SharedLookups,
    sibling_prefetches: SiblingPrefetches,
    lock_sessions: LockSessions,
    volume_fences: VolumeFences,
    unsettled_requests: UnsettledRequests,
    write_state: WriteState,
    runtime: Handle,
    cleanup_tasks: TaskTracker,
    _seed_task: Option<AbortOnDropHandle<()>>,
    _credential_task: AbortOnDropHandle<()>,
}

impl Client {
    /// Creates a client on the current tokio runtime. It opens no TCP connection until its first
    /// operation. If the file of `credential` is later replaced by one with the same name and role,
    /// the client uses that within 10 s.
    pub fn new(credential: &Credential, config: ClientConfig) -> Result<Self> {
        if config.seeds.is_empty() {
            return Err(Error::InvalidArgument("at least one seed is required".to_owned()));
        }
        Self::create(credential, config, None)
    }

    /// Like [`Self::new`], for a client that runs for long. `resolver` replaces `config.seeds`, and
    /// keeps them current. While it has resolved no name, operations wait as for an outage.
    pub fn with_seed_resolver(
        credential: &Credential,
        config: ClientConfig,
        resolver: SeedResolver,
    ) -> Result<Self> {
        let config = ClientConfig { seeds: resolver.list_addresses(), ..config };
        Self::create(credential, config, Some(resolver))
    }

    fn create(
        credential: &Credential,
        config: ClientConfig,
        resolver: Option<SeedResolver>,
    ) -> Result<Self> {
        let router = Router::with_rotation(config.seeds.clone(), rand::random::<u32>() as usize);
        router.enable_query_relay();
        let network = Network::new(credential).map_err(|error| Error::Denied(error.to_string()))?;
        let timeout = config.timeout;
        let (pool, _) = ControlPool::new(network.clone());
        // The peer of this host has open connections, so it relays the first queries and lookups.
        if let Some(address) = pool.connect_host_peer() {
            router.set_host_peer(address);
        }
        let shared = SharedState {
            _seed_task: resolver.map(|resolver| {
                AbortOnDropHandle::new(tokio::spawn(resolver.update_router(router.clone())))
            }),
            _credential_task: AbortOnDropHandle::new(tokio::spawn(
                network.clone().follow_credential_file(),
            )),
            router,
            progress: Progress::default(),
            exchange: crate::read::create_exchange(pool.clone(), &config),
            pool,
            leases: Mutex::default(),
            shared_lookups: SharedLookups::default(),
            sibling_prefetches: SiblingPrefetches::default(),
            lock_sessions: LockSessions::default(),
            volume_fences: VolumeFences::default(),
            unsettled_requests: UnsettledRequests::default(),
            write_state: WriteState::new(network),
            runtime: Handle::current(),
            cleanup_tasks: TaskTracker::new(),
            config,
        };
        Ok(Self {
            shared: Arc::new(shared),
            timeout,
            always_checks_quorum: false,
            extends_upload_timeouts: false,
            command_id: None,
            required_lock: None,
            related_clients: None,
        })
    }

    /// Returns a clone whose operations fail after `timeout` without progress.
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { timeout, ..self.clone() }
    }

    /// Returns a clone whose removals of single entries belong to `command_id`, so that `undelete -r`
    /// undoes them together.
    pub fn with_command_id(&self, command_id: Option<CommandId>) -> Self {
        Self { command_id, ..self.clone() }
    }

    /// Returns a clone for content that cannot be read again. From feature level 4, the index keeps its
    /// uploads for as long as it waits in an outage, up to 7 days. It does so after a crash too.
    pub fn with_extended_upload_timeouts(&self) -> Self {
        Self { extends_upload_timeouts: true, ..self.clone() }
    }

    /// Returns a clone whose mutations also follow those of `clients` that have an unknown outcome. An
    /// S3 endpoint has a client for each credential.
    pub fn with_related_clients(&self, clients: Arc<[Client]>) -> Self {
        Self { related_clients: Some(clients), ..self.clone() }
    }

    pub(crate) fn related_clients(&self) -> &[Client] {
        self.related_clients.as_deref().unwrap_or_default()
    }

    /// Returns a clone that checks the index's quorum before every mutation without content, also
    /// if the index has just answered. That costs one round trip. In return, a mutation that starts
    /// after an outage has begun fails with [`Error::Unavailable`], not [`Error::OutcomeUnknown`].
    pub fn with_quorum_check(&self) -> Self {
        Self { always_checks_quorum: true, ..self.clone() }
    }

    /// Returns a clone whose mutations the index applies only while `required_lock` is held.
    pub fn with_required_lock(&self, required_lock: Option<LockId>) -> Self {
        Self { required_lock, ..self.clone() }
    }

    /// Returns the timeout of this handle's operations.
    pub fn timeout(&self) -> Duration {
        self.timeout
    }

    /// Returns the settings that the client was created with.
    pub fn config(&self) -> &ClientConfig {
        &self.shared.config
    }

    /// Returns the chunk size and the copy target of the cluster.
    pub fn parameters(&self) -> ClusterParameters {
        self.network().parameters()
    }

    /// Returns the network, which holds the credential.
    pub fn network(&self) -> &Network {
        self.shared.pool.network()
    }

    /// Returns the transfer totals of this client and its clones.
    pub fn get_progress(&self) -> ProgressSnapshot {
        self.shared.progress.take_snapshot()
    }

    /// Waits briefly until the index knows of discarded uploads and leases. Call it before the process exits.
    pub async fn close(&self) {
        self.spawn_spare_release();
        self.suspend_directory_leases();
        self.write_state().directory_reservations.closing.cancel();
        self.shared.cleanup_tasks.close();
        let _ = tokio::time::timeout(CLOSE_TIMEOUT, self.shared.cleanup_tasks.wait()).await;
    }

    /// Finds the peers responsible for `subject`. The answer is empty if the swarm knows none.
    pub async fn look_up(&self, subject: Subject) -> Result<Answer> {
        self.look_up_merged(subject, 1).await
    }

    /// Like [`Self::look_up`], but merges the answers of up to `answer_count` peers.
    pub async fn look_up_merged(&self, subject: Subject, answer_count: usize) -> Result<Answer> {
        let (now, router) = (BootTime::now(), self.router());
        let lookup = Lookup::with_answer_count(now, router, subject, self.timeout, answer_count);
        Ok(self.create_call_driver().run_procedure(lookup).await?)
    }

    /// Finds the holders of `segment_id`, more thoroughly as `retry_count` grows.
    pub(crate) async fn look_up_holders(
        &self,
        segment_id: SegmentId,
        retry_count: u32,
    ) -> Result<Vec<Holder>> {
        let (now, router) = (BootTime::now(), self.router());
        let lookup = Lookup::for_holders(now, router, segment_id, self.timeout, retry_count);
        let answer = self.create_call_driver().run_procedure(lookup).await?;
        expect_reply!(answer, Answer::Holders(holders) => holders)
    }

    /// Sends `request` to any voter of `group`. Use [`Self::mutate`] for mutations.
    pub async fn call_index(
        &self,
        group: impl Into<Group>,
        request: IndexRequest,
    ) -> Result<Reply> {
        let call =
            IndexCall::new(BootTime::now(), self.router(), group.into(), request, self.timeout);
        let response = self.create_call_driver().run_procedure(call).await?;
        if let Some(level) = response.feature_level {
            self.network().raise_feature_level(level.min(heronfs_proto::FeatureLevel::MAX));
        }
        Ok(response.result?)
    }

    /// Performs a linearizable read of `group`.
    pub async fn query(&self, group: impl Into<Group>, query: Query) -> Result<Reply> {
        self.call_index(group, IndexRequest::from_query(query)).await
    }

    /// Applies `mutation` at most once. Content is committed by [`Self::commit`] instead, which
    /// also confirms its copies.
    pub async fn mutate(&self, group: impl Into<Group>, mutation: Mutation) -> Result<Outcome> {
        let result = self.mutate_batch(group, vec![mutation]).await?.pop();
        expect_reply!(result, Some(result) => result)?
    }

    /// Applies up to 256 `mutations` in order, in one log entry. Each has its own result.
    pub async fn mutate_batch(
        &self,
        group: impl Into<Group>,
        mutations: Vec<Mutation>,
    ) -> Result<Vec<Result<Outcome>>> {
        let group = group.into();
        if self.always_checks_quorum {
            self.query(group.clone(), Query::GetSequence).await?;
        }
        self.run_mutations(group, mutations, BTreeMap::new()).await
    }

    /// Returns exactly one result for each of `mutations`.
    pub(crate) async fn run_mutations(
        &self,
        group: Group,
        mutations: Vec<Mutation>,
        copies: BTreeMap<SegmentId, SegmentCopies>,
    ) -> Result<Vec<Result<Outcome>>> {
        let Some(mut fence_locks) = self.find_fence_locks(&group, &mutations) else {
            return self.send_mutations(&group, None, mutations, copies).await;
        };
        Box::pin(fence_locks.acquire_proxies(self)).await?;
        loop {
            let lock_id = Box::pin(fence_locks.validate()).await?;
            let results = self
                .send_mutations(&group, Some(lock_id), mutations.clone(), copies.clone())
                .await?;
            let has_expired = matches!(results[..], [Err(Error::Index(IndexError::LockLost)), ..]);
            if !has_expired || Box::pin(fence_locks.validate()).await? == lock_id {
                return Ok(results);
            }
        }
    }

    /// Sends `mutations` in one request, which requires `fence_lock` and `self.required_lock`.
    pub(crate) async fn send_mutations(
        &self,
        group: &Group,
        fence_lock: Option<LockId>,
        mut mutations: Vec<Mutation>,
        copies: BTreeMap<SegmentId, SegmentCopies>,
    ) -> Result<Vec<Result<Outcome>>> {
        let lock_ids = Vec::from_iter(fence_lock.into_iter().chain(self.required_lock));
        mutations.splice(..0, lock_ids.iter().copied().map(Mutation::RequireLock));
        // A peer closes the connection on a far larger request, which would be retried in vain.
        check_request_size(mutations.len(), measure_encoded_size(&mutations))?;
        self.release_blocking_names(group, &mutations).await;
        self.settle_requests(group.clone()).await?;
        let own_write = self.start_own_write(group, &mutations);
        let nonce = own_write.as_ref().map_or_else(rand::random, |write| write.get_nonce());
        let (now, mutation_count) = (BootTime::now(), mutations.len());
        let call = MutateCall::new(
            now,
            self.router(),
            group.clone(),
            mutations,
            copies,
            nonce,
            self.timeout,
        );
        let results = self.run_tracked_call(group, call).await?;
        if results.len() != mutation_count {
            return Err(Error::from_unexpected_reply(results));
        }
        own_write.into_iter().for_each(|write| write.finish(&results));
        let results = results.into_iter().skip(lock_ids.len());
        Ok(results.map(|result| result.map_err(Error::from)).collect())
    }

    /// Sends `request` once to one peer. A refusal or a failure of the peer is an error.
    pub async fn call_peer(&self, target: impl Into<Target>, request: Request) -> Result<Response> {
        let target = target.into();
        let result =
            tokio::time::timeout(self.timeout, self.shared.pool.call(target, request)).await;
        let cause = match result {
            Ok(Ok(Response::Denied(cause))) => return Err(Error::Denied(cause)),
            Ok(Ok(Response::Failed(cause))) => cause,
            Ok(Ok(response)) => return Ok(response),
            Ok(Err(CallError::Rejected(cause))) if target.peer_id.is_none() => {
                return Err(RoutingError::Rejected(cause).into());
            }
            Ok(Err(error)) => error.to_string(),
            Err(_) => format!("no reply in {:?}", self.timeout),
        };
        Err(Error::Unavailable(format!("peer {}: {cause}", target.address)))
    }

    pub(crate) fn router(&self) -> &Router {
        &self.shared.router
    }

    pub(crate) fn progress(&self) -> &Progress {
        &self.shared.progress
    }

    pub(crate) fn exchange(&self) -> &CachedExchange {
        &self.shared.exchange
    }

    pub(crate) fn lock_leases(&self) -> MutexGuard<'_, Leases> {
        self.shared.leases.lock()
    }

    pub(crate) fn lock_sessions(&self) -> &LockSessions {
        &self.shared.lock_sessions
    }

    pub(crate) fn volume_fences(&self) -> &VolumeFences {
        &self.shared.volume_fences
    }

    pub(crate) fn unsettled_requests(&self) -> &UnsettledRequests {
        &self.shared.unsettled_requests
    }

    pub(crate) fn shared_lookups(&self) -> &SharedLookups {
        &self.shared.shared_lookups
    }

    pub(crate) fn sibling_prefetches(&self) -> &SiblingPrefetches {
        &self.shared.sibling_prefetches
    }

    pub(crate) fn write_state(&self) -> &WriteState {
        &self.shared.write_state
    }

    pub(crate) fn create_call_driver(&self) -> CallDriver<'_> {
        CallDriver::new(&self.shared.pool, self.router())
    }

    /// Runs `cleanup` in the background. This works on any thread.
    pub(crate) fn spawn_cleanup(&self, cleanup: impl Future<Output = ()> + Send + 'static) {
        self.shared.cleanup_tasks.spawn_on(cleanup, &self.shared.runtime);
    }

    /// Returns a token that counts as a running cleanup until it is dropped.
    pub(crate) fn create_cleanup_token(&self) -> TaskTrackerToken {
        self.shared.cleanup_tasks.token()
    }
}
