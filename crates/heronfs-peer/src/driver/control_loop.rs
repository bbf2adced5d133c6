//! The control thread: it feeds the [`PeerCore`] and performs its outputs, and never blocks.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use heronfs_index::{FileStorage, IndexConfig, IndexInput};
use heronfs_net::{ControlEvent, ControlPool, Responder, RevocationExchange};
use heronfs_proto::consensus::GroupResponse;
use heronfs_proto::control::{Request, Response, Target};
use heronfs_proto::{BootTime, ChunkId, Identity};
use heronfs_ring::ConnectionFailure;
use heronfs_routing::CallId;
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use super::PeerError;
use super::chunk_scan::count_chunk_files;
use super::client_service::sign_capability;
use super::data_plane::{CoreCommand, DataPlane};
use super::dial_back::dial_back;
use super::disk_monitor::check_copies;
use super::event_queue::EventQueue;
use super::index_queue::build_refusal;
use super::index_thread::{IndexSettings, IndexThread, get_queue_limit};
use super::pull::Pull;
use super::scrub::run_requested_scrub;
use super::state_file::StateWriter;
use super::timer::Timer;
use crate::{PeerCore, PeerInput, PeerOutput, RequestToken};

/// A connection to a peer that is not a neighbor is closed once it has been unused for this long,
/// which exceeds the intervals of guests and voters. A join opens over 100 of them, and after a mass
/// start a seed would otherwise have one from every peer.
const DISTANT_IDLE_TIMEOUT: Duration = Duration::from_secs(4);
/// Such connections are searched for at this interval.
const IDLE_SEARCH_INTERVAL: Duration = Duration::from_secs(2);
/// After running for this long, the loop lets the tasks of the connections read and write.
const MAX_RUN_DURATION: Duration = Duration::from_millis(2);

/// The receiver of a reply.
enum Caller {
    Remote(Identity, Responder),
    /// A call of the core to itself, and the observer of its response.
    Local(CallId, Box<dyn FnOnce(&Response)>),
}

pub(super) struct ControlLoop {
    core: PeerCore,
    pool: ControlPool,
    revocations: RevocationExchange,
    plane: Arc<DataPlane>,
    state: Arc<StateWriter>,
    bulk_runtime: Handle,
    index_settings: IndexSettings,
    index_thread: Option<IndexThread>,
    /// The changes of state that wait for the start of `index_thread`.
    deferred_index_inputs: Vec<IndexInput>,
    /// The pool bounds the calls of each connection, and the index answers each within seconds.
    callers: HashMap<RequestToken, Caller>,
    request_count: u64,
    calls: HashMap<CallId, AbortOnDropHandle<()>>,
    pulls: HashMap<ChunkId, CancellationToken>,
    /// The running checks of copies.
    copy_checks: HashMap<RequestToken, CancellationToken>,
    has_exited: bool,
}

impl ControlLoop {
    pub(super) fn new(
        core: PeerCore,
        pool: ControlPool,
        revocations: RevocationExchange,
        plane: Arc<DataPlane>,
        state: Arc<StateWriter>,
        bulk_runtime: Handle,
        index_settings: IndexSettings,
    ) -> Self {
        Self {
            core,
            pool,
            revocations,
            plane,
            state,
            bulk_runtime,
            index_settings,
            index_thread: None,
            deferred_index_inputs: Vec::new(),
            callers: HashMap::new(),
            request_count: 0,
            calls: HashMap::new(),
            pulls: HashMap::new(),
            copy_checks: HashMap::new(),
            has_exited: false,
        }
    }

    /// Runs until the core has left the ring. Returns the index thread, if it was started.
    pub(super) async fn run(
        mut self,
        events: mpsc::Receiver<ControlEvent>,
        mut client_events: mpsc::Receiver<ControlEvent>,
        mut commands: mpsc::Receiver<CoreCommand>,
        mut timer: Timer,
    ) -> Result<Option<IndexThread>, PeerError> {
        let mut events = EventQueue::new(events);
        let mut next_idle_search_at = BootTime::ZERO;
        let (mut woken_at, mut run_duration) = (BootTime::now(), Duration::ZERO);
        loop {
            while let Some(output) = self.core.poll_output() {
                self.perform_output(output);
            }
            if self.has_exited {
                return Ok(self.index_thread);
            }
            let now = BootTime::now();
            if next_idle_search_at <= now {
                next_idle_search_at = now + IDLE_SEARCH_INTERVAL;
                self.close_distant_connections();
                self.cancel_abandoned_checks();
            }
            run_duration += now - woken_at;
            if run_duration >= MAX_RUN_DURATION {
                run_duration = Duration::ZERO;
                tokio::task::yield_now().await;
            }
            let deadline = self.core.poll_timeout().unwrap_or(next_idle_search_at);
            // The queues are polled in random order, so a backlog of clients does not delay a peer.
            let (event, command) = tokio::select! {
                Some(event) = events.receive_event() => (Some(event), None),
                Some(event) = client_events.recv() => (Some(event), None),
                Some(command) = commands.recv() => (None, Some(command)),
                () = timer.sleep_until(deadline) => (None, None),
            };
            woken_at = BootTime::now();
            if let Some(event) = event {
                self.handle_event(event);
            } else if let Some(command) = command {
                self.handle_command(command);
            }
            if deadline <= BootTime::now() {
                self.core.handle_timeout(BootTime::now());
            }
        }
    }

    fn close_distant_connections(&self) {
        let contacts = self.core.view().list_contacts().chain(self.core.list_distant_index_peers());
        let neighbors = BTreeSet::from_iter(contacts.map(Target::from));
        self.pool
            .close_idle_connections(DISTANT_IDLE_TIMEOUT, |target| neighbors.contains(&target));
    }

    /// Ends each check of copies whose caller has closed its connection.
    fn cancel_abandoned_checks(&mut self) {
        let is_expired =
            |caller: &Caller| matches!(caller, Caller::Remote(_, it) if it.is_expired());
        let abandoned =
            self.copy_checks.extract_if(|it, _| self.callers.get(it).is_none_or(is_expired));
        for (token, cancellation) in Vec::from_iter(abandoned) {
            cancellation.cancel();
            self.callers.remove(&token);
        }
    }

    fn handle_event(&mut self, event: ControlEvent) {
        let input = match event {
            ControlEvent::Message { sender, message } => {
                PeerInput::Message(sender.peer_id, message)
            }
            ControlEvent::Request { identity, request, responder, .. } => {
                let Some(responder) =
                    self.revocations.handle_request(&identity, &request, responder)
                else {
                    return;
                };
                let token = self.register_caller(Caller::Remote(identity.clone(), responder));
                PeerInput::Request(token, identity, request)
            }
            ControlEvent::Refused(contact) => {
                PeerInput::ConnectionFailure(contact, ConnectionFailure::Refused)
            }
            ControlEvent::Reset(contact) => {
                PeerInput::ConnectionFailure(contact, ConnectionFailure::Reset)
            }
        };
        self.core.handle_input(BootTime::now(), input);
    }

    fn handle_command(&mut self, command: CoreCommand) {
        let input = match command {
            CoreCommand::Input(input) => input,
            CoreCommand::Access(operation) => return operation(&mut self.core),
        };
        match &input {
            PeerInput::Response(call_id, _) => drop(self.calls.remove(call_id)),
            PeerInput::PullFinished(chunk_id, _) => drop(self.pulls.remove(chunk_id)),
            PeerInput::CopiesChecked(token, _) => drop(self.copy_checks.remove(token)),
            PeerInput::HostState(host) => {
                self.pool.set_advertised_address(host.address);
                self.index_settings.consensus.set_advertised_address(host.address);
            }
            _ => {}
        }
        self.core.handle_input(BootTime::now(), input);
    }

    fn register_caller(&mut self, caller: Caller) -> RequestToken {
        self.request_count += 1;
        self.callers.insert(RequestToken(self.request_count), caller);
        RequestToken(self.request_count)
    }

    fn perform_output(&mut self, output: PeerOutput) {
        match output {
            PeerOutput::Send(target, message) => self.pool.send(target, message),
            PeerOutput::Reply(token, response) => self.send_reply(token, response),
            PeerOutput::Call(call_id, target, request) => self.start_call(call_id, target, request),
            PeerOutput::CancelCall(call_id) => drop(self.calls.remove(&call_id)),
            PeerOutput::Index(input) => self.send_to_index(input),
            PeerOutput::Pull { chunk_id, sources, class } => {
                let cancellation = CancellationToken::new();
                self.pulls.insert(chunk_id, cancellation.clone());
                let pull = Pull::new(self.plane.clone(), chunk_id, class);
                self.bulk_runtime.spawn(pull.run(sources, cancellation));
            }
            PeerOutput::CancelPull(chunk_id) => {
                self.pulls.get(&chunk_id).inspect(|cancellation| cancellation.cancel());
            }
            PeerOutput::Delete(segment_id, chunks) => {
                self.bulk_runtime.spawn(self.plane.clone().delete_chunks(segment_id, chunks));
            }
            PeerOutput::Withdraw(segment_id, chunks) => {
                self.bulk_runtime.spawn(self.plane.clone().forget_chunks(segment_id, chunks));
            }
            PeerOutput::ReadChunks(read) => {
                self.bulk_runtime.spawn(self.plane.clone().read_chunks(read));
            }
            PeerOutput::CheckCopies(token, copies) => {
                let cancellation = self.copy_checks.entry(token).or_default().clone();
                tokio::spawn(check_copies(self.plane.clone(), token, copies, cancellation));
            }
            PeerOutput::CountChunkFiles(token) => {
                self.bulk_runtime.spawn(count_chunk_files(self.plane.clone(), token));
            }
            PeerOutput::DialBack(contact) => {
                self.bulk_runtime.spawn(dial_back(self.plane.clone(), contact));
            }
            PeerOutput::StartScrub => {
                self.bulk_runtime.spawn(run_requested_scrub(self.plane.clone()));
            }
            PeerOutput::PersistMetadata(segment_id, value) => {
                self.state.persist_metadata(segment_id, value);
            }
            PeerOutput::PersistNeighbors(contacts) => {
                self.state.persist_state(|state| state.recent_neighbors = contacts);
            }
            PeerOutput::PersistHistory(history) => self.state.persist_history(history),
            PeerOutput::PersistPositions(choice) => self.state.persist_positions(choice),
            PeerOutput::PersistRetiring(is_retiring) => {
                self.state.persist_state(|state| state.is_retiring = is_retiring);
            }
            PeerOutput::Exit => self.has_exited = true,
        }
    }

    fn send_reply(&mut self, token: RequestToken, mut response: Response) {
        match self.callers.remove(&token) {
            Some(Caller::Remote(identity, responder)) => {
                self.complete_response(&identity, &mut response);
                responder.reply(response);
            }
            Some(Caller::Local(call_id, observe_response)) => {
                observe_response(&response);
                self.core.handle_input(BootTime::now(), PeerInput::Response(call_id, Ok(response)));
            }
            None => {}
        }
    }

    /// Adds the parts of a response that need the credential.
    fn complete_response(&self, caller: &Identity, response: &mut Response) {
        let network = &self.plane.network;
        match response {
            Response::Index(response) => sign_capability(network, caller, response),
            Response::Status(status) => {
                status.credential_name = network.identity().name.clone();
                let credential = network.credential();
                status.issuer_name =
                    credential.machine_claims().and(credential.fleet_name()).map(str::to_owned);
                status.warnings.extend(credential.get_expiry_warning(SystemTime::now()));
            }
            _ => {}
        }
    }

    fn start_call(&mut self, call_id: CallId, target: Target, request: Request) {
        let identity = self.plane.network.identity().clone();
        let observe_response = self.plane.network.create_response_observer(&request);
        if target.peer_id == Some(identity.key_id) {
            let token = self.register_caller(Caller::Local(call_id, Box::new(observe_response)));
            self.core.handle_input(BootTime::now(), PeerInput::Request(token, identity, request));
            return;
        }
        let (pool, core) = (self.pool.clone(), self.plane.core.clone());
        let task = tokio::spawn(async move {
            let result = pool.call(target, request).await.inspect(observe_response);
            core.send_input(PeerInput::Response(call_id, result)).await;
        });
        self.calls.insert(call_id, AbortOnDropHandle::new(task));
    }

    fn start_index_thread(&mut self) -> std::io::Result<IndexThread> {
        let config = IndexConfig {
            local: self.core.view().local().contact,
            chunk_size: self.plane.network.parameters().chunk_size,
            seed: rand::random(),
            scrub_period: self.index_settings.scrub_period,
        };
        let thread = IndexThread::spawn(
            config,
            FileStorage::new(self.index_settings.path.clone()),
            self.plane.core.clone(),
            self.index_settings.client_queue.clone(),
            self.index_settings.consensus.clone(),
        )?;
        self.deferred_index_inputs.drain(..).for_each(|input| drop(thread.send_input(input)));
        Ok(thread)
    }

    /// Each input retries a start of the index thread that has failed, as for lack of descriptors.
    fn send_to_index(&mut self, input: IndexInput) {
        if self.index_thread.is_none() {
            match self.start_index_thread() {
                Ok(thread) => self.index_thread = Some(thread),
                Err(error) if self.deferred_index_inputs.is_empty() => {
                    tracing::warn!(%error, "cannot start the index thread");
                }
                Err(_) => {}
            }
        }
        let (refused_input, cause) = match &self.index_thread {
            Some(thread) => (thread.send_input(input), "the peer's index queue is full"),
            None if get_queue_limit(&input).is_none() => {
                return self.deferred_index_inputs.push(input);
            }
            None => (Some(input), "the peer cannot start its index thread"),
        };
        match refused_input {
            Some(IndexInput::Request { token, request, .. }) => {
                let response = Response::Index(build_refusal(&request, cause).into());
                self.send_reply(RequestToken(token), response);
            }
            Some(IndexInput::GroupRequest { token, .. }) => {
                let response = Response::Group(GroupResponse::Unavailable(cause.to_owned()));
                self.send_reply(RequestToken(token), response);
            }
            _ => {}
        }
    }
}
