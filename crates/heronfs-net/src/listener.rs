//! Accepts connections, with bounds on handshakes and on open connections.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use heronfs_proto::Role;
use parking_lot::Mutex;
use socket2::SockRef;
use tokio::io::Interest;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::connection::{Connection, ConnectionKind};
use crate::echo::exchange_padding;
use crate::enrollment::{Issuer, MachineRegistry, build_enrollment_alpn};
use crate::network::{HANDSHAKE_TIMEOUT, Network, create_socket};
use crate::tls::QUEUED_NOTICE;

/// At this many unfinished handshakes, further connections wait in the kernel's backlog.
pub const MAX_PENDING_HANDSHAKES: usize = 2048;
/// The limit on accepted connections of users, once for calls and once for chunk data. Further ones
/// are refused after the handshake.
pub const MAX_CLIENT_CONNECTIONS: usize = 12_288;
/// The separate limit for peers and administrators, which users therefore cannot exclude.
pub const MAX_PEER_CONNECTIONS: usize = 8192;

/// At [`MAX_PENDING_HANDSHAKES`], a handshake that has waited this long for the remote host is
/// closed, so that hosts which connect and send nothing cannot exclude others.
const STALLED_HANDSHAKE_AGE: Duration = Duration::from_secs(1);
/// At that limit, stalled and finished handshakes are searched for at this interval.
const HANDSHAKE_SEARCH_INTERVAL: Duration = Duration::from_millis(10);
/// The handshakes that start in one round of the runtime's scheduler. Between two rounds, started
/// handshakes and open connections are served, so new arrivals delay them by about 2 ms.
const HANDSHAKES_PER_ROUND: usize = 16;
/// Behind this many handshakes a client is told that it waits, so that it does not dial another peer.
const QUEUED_NOTICE_THRESHOLD: usize = 8;
/// A `ClientHello` of this program is shorter.
const CLIENT_HELLO_PEEK_BYTES: usize = 512;
/// The end of the ALPN name of [`ConnectionKind::Control`].
const CONTROL_PROTOCOL_SUFFIX: &[u8] = b"/control";
/// A peer that dials a [`ConnectionKind::Client`] connection offers this ALPN name too, which is never
/// selected. It relays for clients that have already waited, so its handshake has a queue of its own.
pub(crate) const RELAY_MARKER: &[u8] = b"heronfs/relaying";

const LISTEN_BACKLOG: u32 = 4096;
const ACCEPTED_QUEUE_LENGTH: usize = 64;
/// The pause after `accept` fails, which usually means that no file descriptor is free.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

/// A listening socket whose handshakes run concurrently. Dropping it closes the socket.
pub struct Listener {
    local_address: SocketAddr,
    connections: mpsc::Receiver<Connection>,
    acceptor: Weak<Acceptor>,
    _accept_task: AbortOnDropHandle<()>,
}

struct Acceptor {
    network: Network,
    issuer: OnceLock<Issuer>,
    connections: mpsc::Sender<Connection>,
    handshake_starts: Semaphore,
    relay_handshake_starts: Semaphore,
    user_call_permits: Arc<Semaphore>,
    user_data_permits: Arc<Semaphore>,
    peer_permits: Arc<Semaphore>,
    has_reported_limit: AtomicBool,
}

struct PendingHandshake {
    task: AbortOnDropHandle<()>,
    /// Since when it waits for the remote host; `None` while it waits for this one.
    waiting_since: Arc<Mutex<Option<Instant>>>,
}

impl Listener {
    pub(crate) fn bind(network: Network, address: SocketAddr) -> io::Result<Self> {
        let socket = create_socket(address)?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        let listener = socket.listen(LISTEN_BACKLOG)?;
        let local_address = listener.local_addr()?;
        let (sender, connections) = mpsc::channel(ACCEPTED_QUEUE_LENGTH);
        let acceptor = Arc::new(Acceptor {
            network,
            issuer: OnceLock::new(),
            connections: sender,
            handshake_starts: Semaphore::new(HANDSHAKES_PER_ROUND),
            relay_handshake_starts: Semaphore::new(HANDSHAKES_PER_ROUND),
            user_call_permits: Arc::new(Semaphore::new(MAX_CLIENT_CONNECTIONS)),
            user_data_permits: Arc::new(Semaphore::new(MAX_CLIENT_CONNECTIONS)),
            peer_permits: Arc::new(Semaphore::new(MAX_PEER_CONNECTIONS)),
            has_reported_limit: AtomicBool::new(false),
        });
        let weak_acceptor = Arc::downgrade(&acceptor);
        let accept_task = AbortOnDropHandle::new(tokio::spawn(acceptor.accept_sockets(listener)));
        Ok(Self { local_address, connections, acceptor: weak_acceptor, _accept_task: accept_task })
    }

    /// Issues certificates to the machines in `registry` from now on, if this peer has a fleet
    /// credential. Only the first call has an effect.
    pub fn issue_certificates(&self, registry: impl MachineRegistry + 'static) {
        if let Some(Acceptor { network, issuer, .. }) = self.acceptor.upgrade().as_deref()
            && network.credential().can_certify_machines()
        {
            issuer.get_or_init(|| Issuer::new(network.clone(), Box::new(registry)));
        }
    }

    /// Returns the bound address, with the port that the kernel chose for port 0.
    pub fn local_address(&self) -> SocketAddr {
        self.local_address
    }

    /// Returns the next authenticated connection. Failed handshakes are logged and skipped. This
    /// is cancel safe.
    pub async fn accept(&mut self) -> Connection {
        match self.connections.recv().await {
            Some(connection) => connection,
            // The runtime is shutting down and has cancelled the accept task.
            None => std::future::pending().await,
        }
    }
}

/// Returns once fewer than [`MAX_PENDING_HANDSHAKES`] are in `handshakes`.
async fn wait_for_capacity(handshakes: &mut VecDeque<PendingHandshake>) {
    while handshakes.pop_front_if(|handshake| handshake.task.is_finished()).is_some() {}
    while handshakes.len() >= MAX_PENDING_HANDSHAKES {
        handshakes.retain(|handshake| !handshake.task.is_finished());
        if handshakes.len() < MAX_PENDING_HANDSHAKES {
            return;
        }
        let is_stalled = |handshake: &PendingHandshake| {
            handshake
                .waiting_since
                .lock()
                .is_some_and(|time| time.elapsed() > STALLED_HANDSHAKE_AGE)
        };
        match handshakes.iter().position(is_stalled) {
            Some(index) => drop(handshakes.remove(index)),
            None => sleep(HANDSHAKE_SEARCH_INTERVAL).await,
        }
    }
}

impl Acceptor {
    async fn accept_sockets(self: Arc<Self>, listener: TcpListener) {
        let mut handshakes = VecDeque::new();
        loop {
            match listener.accept().await {
                Ok((socket, address)) => {
                    wait_for_capacity(&mut handshakes).await;
                    if handshakes.len() >= QUEUED_NOTICE_THRESHOLD {
                        // It fits in the empty send buffer. The handshake reports a failed socket.
                        let _ = SockRef::from(&socket)
                            .send_with_flags(&QUEUED_NOTICE, libc::MSG_NOSIGNAL);
                    }
                    let waiting_since = Arc::new(Mutex::new(Some(Instant::now())));
                    let (acceptor, shared_time) = (self.clone(), waiting_since.clone());
                    let task = AbortOnDropHandle::new(tokio::spawn(async move {
                        let result = acceptor.authenticate_socket(socket, address, &shared_time);
                        if let Err(error) = result.await {
                            tracing::debug!(%address, %error, "refused a connection");
                        }
                    }));
                    handshakes.push_back(PendingHandshake { task, waiting_since });
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    handshakes.pop_front();
                    sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
    }

    /// Waits for the `ClientHello` and then for this socket's turn, before any cryptography. Returns
    /// the issuer if the connection is for it.
    async fn admit_handshake(
        &self,
        socket: &TcpStream,
        waiting_since: &Mutex<Option<Instant>>,
    ) -> io::Result<Option<&Issuer>> {
        let mut hello = [0; CLIENT_HELLO_PEEK_BYTES];
        let length = timeout(HANDSHAKE_TIMEOUT, socket.peek(&mut hello)).await??;
        // The ALPN name is not authenticated, and decides only the order and the configuration.
        let contains = |name: &[u8]| hello[..length].windows(name.len()).any(|bytes| bytes == name);
        if contains(CONTROL_PROTOCOL_SUFFIX) {
            return Ok(None);
        }
        *waiting_since.lock() = None;
        if let Some(issuer) = self.issuer.get().filter(|_| contains(&build_enrollment_alpn())) {
            return Ok(Some(issuer));
        }
        let is_relay = contains(RELAY_MARKER);
        let starts = if is_relay { &self.relay_handshake_starts } else { &self.handshake_starts };
        let _permit = starts.acquire().await;
        tokio::task::yield_now().await;
        *waiting_since.lock() = Some(Instant::now());
        match socket.ready(Interest::READABLE).await?.is_read_closed() {
            true => Err(io::ErrorKind::UnexpectedEof.into()),
            false => Ok(None),
        }
    }

    async fn authenticate_socket(
        &self,
        socket: TcpStream,
        address: SocketAddr,
        waiting_since: &Mutex<Option<Instant>>,
    ) -> io::Result<()> {
        let address = SocketAddr::new(address.ip().to_canonical(), address.port());
        if let Some(issuer) = self.admit_handshake(&socket, waiting_since).await? {
            return Box::pin(issuer.serve_socket(socket, address.ip())).await;
        }
        // Boxed, so that a socket which waits for its turn does not hold the TLS state.
        let mut connection = Box::pin(self.network.accept_socket(socket, address)).await?;
        if connection.kind() == ConnectionKind::Echo {
            return Box::pin(exchange_padding(connection, false)).await;
        }
        let (permits, limit, subject) = match (connection.remote_identity().role, connection.kind())
        {
            (Role::User, ConnectionKind::Control | ConnectionKind::Client) => {
                (&self.user_call_permits, MAX_CLIENT_CONNECTIONS, "users")
            }
            (Role::User, _) => (&self.user_data_permits, MAX_CLIENT_CONNECTIONS, "users"),
            _ => (&self.peer_permits, MAX_PEER_CONNECTIONS, "peers and administrators"),
        };
        let Ok(permit) = permits.clone().try_acquire_owned() else {
            let cause = format!("the limit of {limit} connections of {subject} is reached");
            if !self.has_reported_limit.swap(true, Ordering::Relaxed) {
                tracing::warn!(%address, "{cause}; refusing new ones");
            }
            connection.refuse(&cause);
            return Err(io::ErrorKind::QuotaExceeded.into());
        };
        connection.attach_permit(permit);
        // An error means that the listener was dropped.
        let _ = self.connections.send(connection).await;
        Ok(())
    }
}
