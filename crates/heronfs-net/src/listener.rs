//! Accepts connections, with bounds on handshakes and on open connections.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use heronfs_proto::Role;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{Semaphore, mpsc};
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use crate::connection::Connection;
use crate::network::Network;

/// Beyond this many unfinished handshakes the oldest is closed, so that hosts which connect and
/// send nothing cannot exclude others.
pub const MAX_PENDING_HANDSHAKES: usize = 512;
/// The limit on accepted connections of users. Further ones are refused after the handshake.
pub const MAX_CLIENT_CONNECTIONS: usize = 4096;
/// The separate limit for peers and administrators, which users therefore cannot exclude.
pub const MAX_PEER_CONNECTIONS: usize = 8192;

const LISTEN_BACKLOG: u32 = 4096;
const ACCEPTED_QUEUE_LENGTH: usize = 64;
/// The pause after `accept` fails, which usually means that no file descriptor is free.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

/// A listening socket whose handshakes run concurrently. Dropping it closes the socket.
pub struct Listener {
    local_address: SocketAddr,
    connections: mpsc::Receiver<Connection>,
    _accept_task: AbortOnDropHandle<()>,
}

struct Acceptor {
    network: Network,
    connections: mpsc::Sender<Connection>,
    client_permits: Arc<Semaphore>,
    peer_permits: Arc<Semaphore>,
    has_reported_limit: AtomicBool,
}

impl Listener {
    pub(crate) fn bind(network: Network, address: SocketAddr) -> io::Result<Self> {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        let listener = socket.listen(LISTEN_BACKLOG)?;
        let local_address = listener.local_addr()?;
        let (sender, connections) = mpsc::channel(ACCEPTED_QUEUE_LENGTH);
        let acceptor = Arc::new(Acceptor {
            network,
            connections: sender,
            client_permits: Arc::new(Semaphore::new(MAX_CLIENT_CONNECTIONS)),
            peer_permits: Arc::new(Semaphore::new(MAX_PEER_CONNECTIONS)),
            has_reported_limit: AtomicBool::new(false),
        });
        let accept_task = AbortOnDropHandle::new(tokio::spawn(acceptor.accept_sockets(listener)));
        Ok(Self { local_address, connections, _accept_task: accept_task })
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

impl Acceptor {
    async fn accept_sockets(self: Arc<Self>, listener: TcpListener) {
        let mut handshakes = VecDeque::<AbortOnDropHandle<()>>::new();
        loop {
            let result = listener.accept().await;
            handshakes.retain(|handshake| !handshake.is_finished());
            if handshakes.len() >= MAX_PENDING_HANDSHAKES {
                handshakes.pop_front();
            }
            match result {
                Ok((socket, address)) => {
                    let acceptor = self.clone();
                    handshakes.push_back(AbortOnDropHandle::new(tokio::spawn(async move {
                        if let Err(error) = acceptor.authenticate_socket(socket, address).await {
                            tracing::debug!(%address, %error, "refused a connection");
                        }
                    })));
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    handshakes.pop_front();
                    sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
    }

    async fn authenticate_socket(&self, socket: TcpStream, address: SocketAddr) -> io::Result<()> {
        let address = SocketAddr::new(address.ip().to_canonical(), address.port());
        let mut connection = self.network.accept_socket(socket, address).await?;
        let role = connection.remote_identity().role;
        let (permits, limit, subject) = match role {
            Role::User => (&self.client_permits, MAX_CLIENT_CONNECTIONS, "users"),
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
