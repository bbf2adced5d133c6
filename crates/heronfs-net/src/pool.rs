//! The pool of control connections: one-way peer messages and multiplexed calls.

mod call_window;
mod driver;
mod earlier_entries;
mod feature_levels;
mod host_link;
mod link;
mod wire;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use heronfs_proto::control::{CallError, PeerMessage, Request, Response, Subject, Target};
use heronfs_proto::{Contact, Identity, RingKey, Role};
use heronfs_routing::ConnectionState;
use parking_lot::{Mutex, MutexGuard};
use rustix::process::{Resource, getrlimit};
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, mpsc};
use tokio_util::sync::{CancellationToken, DropGuard};

pub use self::call_window::CallWindows;
use self::driver::LinkDriver;
use self::host_link::HOST_PEER_ADDRESS;
use self::link::Link;
pub use self::link::{MAX_CALLS_PER_CONNECTION, Responder};
use self::wire::Frame;
pub use self::wire::{MAX_CONTROL_MESSAGE_BYTES, MAX_REASSEMBLY_BYTES, MAX_USER_MESSAGE_BYTES};
use crate::connection::{Connection, ConnectionKind};
use crate::host_socket::{HostDial, HostService};
use crate::network::Network;

/// While this many events are unread, the pool stops reading its sockets.
const EVENT_QUEUE_LENGTH: usize = 256;
/// Two peers that dial each other within this period keep the connection of the smaller ID. Later,
/// a new connection means that the other end has lost the old one.
const SIMULTANEOUS_DIAL_PERIOD: Duration = Duration::from_secs(1);

/// What a [`ControlPool`] receives.
#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "the large variants are the frequent ones")]
pub enum ControlEvent {
    /// A one-way message. Only peers can send one.
    Message {
        /// The authenticated ID of the sender, and its advertised address.
        sender: Contact,
        /// The message.
        message: PeerMessage,
    },
    /// A call, from any role.
    Request {
        /// The authenticated caller.
        identity: Identity,
        /// The caller's end of the connection.
        remote_address: SocketAddr,
        /// The request.
        request: Request,
        /// Sends the response.
        responder: Responder,
    },
    /// A dial was refused, or another peer answered, so the peer is not running at its address.
    /// This is only a hint, and is dropped if the event queue is full.
    Refused(Contact),
    /// The connection in use was reset, or ended without an orderly close. Also only a hint.
    Reset(Contact),
}

/// The control connections of one process. Clones share them; dropping the last closes them.
///
/// Ring, replica and consensus messages each keep their order, but not relative to each other: a
/// ring message overtakes everything that is still queued.
#[derive(Clone)]
pub struct ControlPool {
    state: Arc<PoolState>,
    _shutdown_guard: Arc<DropGuard>,
}

struct PoolState {
    network: Network,
    /// The kind of the connections that the pool dials.
    kind: ConnectionKind,
    runtime: Handle,
    shutdown: CancellationToken,
    events: mpsc::Sender<ControlEvent>,
    /// The connection to send on. The key has no peer ID while a seed address is being dialed.
    links: Mutex<BTreeMap<Target, Arc<Link>>>,
    advertised_address: Mutex<Option<SocketAddr>>,
    next_call_id: AtomicU64,
    created_at: tokio::time::Instant,
    user_memory_budget: Arc<Semaphore>,
    peer_memory_budget: Arc<Semaphore>,
}

impl ControlPool {
    /// Creates an empty pool on the current tokio runtime; its methods then work on any thread.
    /// A peer must keep reading the events. A client drops the receiver.
    pub fn new(network: Network) -> (Self, mpsc::Receiver<ControlEvent>) {
        let is_peer = network.identity().role == Role::Peer;
        Self::with_kind(
            network,
            if is_peer { ConnectionKind::Control } else { ConnectionKind::Client },
        )
    }

    /// Like [`Self::new`], for a pool that dials connections of `kind`: `Control`, `Client` or `Consensus`.
    pub fn with_kind(
        network: Network,
        kind: ConnectionKind,
    ) -> (Self, mpsc::Receiver<ControlEvent>) {
        let (events, receiver) = mpsc::channel(EVENT_QUEUE_LENGTH);
        let shutdown = CancellationToken::new();
        let shutdown_guard = Arc::new(shutdown.clone().drop_guard());
        let state = Arc::new(PoolState {
            network,
            kind,
            runtime: Handle::current(),
            shutdown,
            events,
            links: Mutex::default(),
            advertised_address: Mutex::default(),
            next_call_id: AtomicU64::new(0),
            created_at: tokio::time::Instant::now(),
            user_memory_budget: Arc::new(Semaphore::new(MAX_REASSEMBLY_BYTES)),
            peer_memory_budget: Arc::new(Semaphore::new(MAX_REASSEMBLY_BYTES)),
        });
        (Self { state, _shutdown_guard: shutdown_guard }, receiver)
    }

    /// Returns the number of connections above which a client's pool closes idle ones. It is a
    /// quarter of the limit on open files, which leaves the rest to transfers and local files.
    pub fn get_connection_limit() -> usize {
        getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize / 4).max(1)
    }

    /// Returns the network that the pool dials with.
    pub fn network(&self) -> &Network {
        &self.state.network
    }

    /// Sets the address at which others reach this peer, so that they reuse the connections that
    /// it dials. A peer calls this before its first message, and when its address changes.
    pub fn set_advertised_address(&self, address: SocketAddr) {
        *self.state.advertised_address.lock() = Some(address);
    }

    /// Serves an accepted connection of kind `Control`, `Client` or `Consensus`.
    pub fn adopt_connection(&self, connection: Connection) {
        let link = Link::new(false);
        let driver = LinkDriver { pool: self.state.clone(), link: link.clone() };
        self.spawn_driver(link, driver.serve_connection(connection, None));
    }

    /// Queues `message`, and dials if necessary. Never blocks. The message is lost if the queue is
    /// full or the connection fails.
    pub fn send(&self, target: impl Into<Target>, message: PeerMessage) {
        let target = target.into();
        let frame = Frame::Message(message).encode();
        if let Err(error) = frame.and_then(|frame| self.get_or_dial(target).queue_frame(frame)) {
            tracing::debug!(address = %target.address, %error, "dropped a message");
        }
    }

    /// Sends `request` and waits for the response, with no timeout. Drop the future to cancel.
    pub async fn call(
        &self,
        target: impl Into<Target>,
        request: Request,
    ) -> Result<Response, CallError> {
        let is_index_request = matches!(request, Request::Index { .. } | Request::IndexAtLevel(..));
        let (link, fallback) = (self.get_or_dial(target.into()), build_fallback(&request));
        let call =
            |request| link.call(self.state.next_call_id.fetch_add(1, Ordering::Relaxed), request);
        match (call(request).await, fallback) {
            (Ok(Response::FeatureLevels(levels)), _) if is_index_request => {
                Ok(self.network().build_level_refusal(levels.finalized))
            }
            (Err(CallError::Unsupported(_)), Some((build_request, key))) => {
                Box::pin(call(build_request(Subject::Swarm(key)))).await
            }
            (result, _) => result,
        }
    }

    /// Returns whether `target` is a storage peer, or `None` if no handshake with it is complete.
    pub(crate) fn is_storage_peer(&self, target: Target) -> Option<bool> {
        self.state.lock_links().get(&target)?.has_storage_remote.get().copied()
    }

    /// Returns the state of the most advanced connection to `address`.
    pub(crate) fn get_connection_state(&self, address: SocketAddr) -> ConnectionState {
        (self.state.lock_links().range(Target::from(address)..))
            .take_while(|(target, _)| target.address == address)
            .map(|(_, link)| link.lock_state().connection_state)
            .max()
            .unwrap_or_default()
    }

    /// Starts to dial `target` unless a connection exists, so that a later call need not wait.
    pub fn preconnect(&self, target: impl Into<Target>) {
        self.get_or_dial(target.into());
    }

    /// Closes the connections that this pool dialed and that have been unused for `idle_period`,
    /// except those for which `is_retained` holds.
    pub fn close_idle_connections(
        &self,
        idle_period: Duration,
        is_retained: impl Fn(Target) -> bool,
    ) {
        self.state.lock_links().retain(|target, link| {
            let is_closed = link.is_closable(idle_period) && !is_retained(*target);
            if is_closed {
                link.close_requested.notify_one();
            }
            !is_closed
        });
    }

    /// Returns the number of peers that the pool is connected to or is dialing.
    pub fn count_connections(&self) -> usize {
        self.state.lock_links().len()
    }

    /// Returns the index peers that the pool is connected to, the last heard from first.
    pub(crate) fn list_index_peers(&self) -> Vec<Target> {
        let mut targets: Vec<_> = (self.state.lock_links().iter())
            .filter(|(_, link)| link.has_storage_remote.get() == Some(&false))
            .map(|(target, link)| (link.lock_state().last_received, *target))
            .collect();
        targets.sort_unstable();
        targets.into_iter().rev().map(|(_, target)| target).collect()
    }

    fn get_or_dial(&self, target: Target) -> Arc<Link> {
        let mut links = self.state.lock_links();
        if let Some((key, link)) = links.range(target..).next()
            && (*key == target || target.peer_id.is_none() && key.address == target.address)
        {
            return link.clone();
        }
        if target.peer_id.is_some()
            && let Some(link) = links.get(&HOST_PEER_ADDRESS.into())
            && link.lock_state().host_peer_id == target.peer_id
        {
            return link.clone();
        }
        if self.state.kind == ConnectionKind::Client {
            close_oldest_idle_links(&mut links, Self::get_connection_limit() - 1);
        }
        let link = Link::new(true);
        let address = *self.state.advertised_address.lock();
        if let Some(advertised_address) = address {
            (Frame::Hello { advertised_address }.encode())
                .and_then(|frame| link.queue_frame(frame))
                .expect("an empty queue accepts a small frame");
        }
        links.insert(target, link.clone());
        drop(links);
        let driver = LinkDriver { pool: self.state.clone(), link: link.clone() };
        if target == HOST_PEER_ADDRESS.into() {
            let dial = HostDial::start(self.network(), HostService::Calls);
            self.spawn_driver(link.clone(), driver.finish_host_dial(dial));
        } else {
            self.spawn_driver(link.clone(), driver.dial_and_serve(target));
        }
        link
    }

    fn spawn_driver(&self, link: Arc<Link>, driver: impl Future<Output = ()> + Send + 'static) {
        let shutdown = self.state.shutdown.clone();
        // Unboxed, the task would reserve the size of `driver` three times.
        let driver = Box::pin(driver);
        self.state.runtime.spawn(async move {
            if shutdown.run_until_cancelled(driver).await.is_none() {
                link.fail_calls(&CallError::Lost("the pool is closed".to_owned()));
            }
        });
    }
}

type LookupStep = fn(Subject) -> Request;

/// Release 0.2.0 knows no index swarm. Its cluster has no storage peers, so there that is the swarm.
fn build_fallback(request: &Request) -> Option<(LookupStep, RingKey)> {
    match *request {
        Request::Locate(Subject::IndexSwarm(key)) => Some((Request::Locate, key)),
        Request::Resolve(Subject::IndexSwarm(key)) => Some((Request::Resolve, key)),
        Request::Forward(Subject::IndexSwarm(key)) => Some((Request::Forward, key)),
        _ => None,
    }
}

/// Closes idle links, the least recently used first, until at most `max_count` of `links` remain.
fn close_oldest_idle_links(links: &mut BTreeMap<Target, Arc<Link>>, max_count: usize) {
    while links.len() > max_count
        && let Some((&target, link)) = (links.iter())
            .filter(|(_, link)| link.is_closable(Duration::ZERO))
            .min_by_key(|(_, link)| link.lock_state().last_sent)
    {
        link.close_requested.notify_one();
        links.remove(&target);
    }
}

impl PoolState {
    fn lock_links(&self) -> MutexGuard<'_, BTreeMap<Target, Arc<Link>>> {
        self.links.lock()
    }

    fn get_memory_budget(&self, role: Role) -> Arc<Semaphore> {
        if role == Role::User { &self.user_memory_budget } else { &self.peer_memory_budget }.clone()
    }

    /// Files a link that was dialed by address alone under the ID of the peer that answered.
    fn register_dialed_link(&self, target: Target, contact: Contact, link: &Arc<Link>) {
        if target.peer_id.is_none() {
            let mut links = self.lock_links();
            links.remove(&target);
            links.entry(contact.into()).or_insert_with(|| link.clone());
        }
    }

    /// Sends on `link` from now on. The link that it replaces still receives, until it is idle.
    fn register_accepted_link(&self, sender: Contact, link: &Arc<Link>) {
        let mut links = self.lock_links();
        let keeps_own_link = links.get(&sender.into()).is_some_and(|existing| {
            existing.is_dialed
                && existing.created_at.elapsed() < SIMULTANEOUS_DIAL_PERIOD
                && self.network.identity().key_id <= sender.peer_id
        });
        if !keeps_own_link {
            links.insert(sender.into(), link.clone());
        }
    }

    /// Returns whether `link` was the connection in use for `target`.
    fn unregister_link(&self, target: Target, link: &Arc<Link>) -> bool {
        let mut links = self.lock_links();
        links.get(&target).is_some_and(|existing| Arc::ptr_eq(existing, link))
            && links.remove(&target).is_some()
    }

    fn report_hint(&self, hint: ControlEvent) {
        let _ = self.events.try_send(hint);
    }
}
