//! Opens connections to the cache on this host, and keeps idle ones for reuse.

use std::io;
use std::os::unix::net::UnixStream as StdUnixStream;
use std::sync::{Arc, Weak};
use std::time::Duration;

use heronfs_net::Network;
use heronfs_proto::{BootTime, Contact};
use parking_lot::Mutex;
use tokio::net::UnixStream;

use crate::HostCache;
use crate::handshake::{authenticate_peer, connect_socket};
use crate::protocol::IDLE_TIMEOUT;

/// A connection is not used after this much idle time, because the server closes it soon.
pub(super) const MAX_IDLE_TIME: Duration = IDLE_TIMEOUT.saturating_sub(Duration::from_secs(1));
const MAX_IDLE_CONNECTIONS: usize = 128;
/// After the cache has not answered, new streams are direct for this long.
const RETRY_DELAY: Duration = Duration::from_secs(5);

pub(super) struct Connection {
    pub socket: UnixStream,
    /// `None` for a private cache.
    pub peer: Option<Contact>,
    /// The time of the latest reply.
    pub used_at: BootTime,
}

/// A connection that may still need its handshake.
pub(super) enum Dial {
    Idle(Connection),
    Peer(StdUnixStream),
    Private(Arc<HostCache>),
}

#[derive(Default)]
struct State {
    idle_connections: Vec<Connection>,
    retry_at: BootTime,
    private_cache: Weak<HostCache>,
}

pub(super) struct Connector {
    network: Network,
    is_enabled: bool,
    state: Mutex<State>,
}

impl Connector {
    pub fn new(network: Network, is_enabled: bool) -> Self {
        Self { network, is_enabled, state: Mutex::default() }
    }

    pub fn set_private_cache(&self, cache: &Arc<HostCache>) {
        self.state.lock().private_cache = Arc::downgrade(cache);
    }

    /// Fails at once if this host has no cache.
    pub fn dial(&self) -> io::Result<Dial> {
        if !self.is_enabled {
            return Err(io::Error::other("this client's cache-size is 0"));
        }
        let (now, mut state) = (BootTime::now(), self.state.lock());
        state.idle_connections.retain(|connection| now - connection.used_at < MAX_IDLE_TIME);
        if let Some(connection) = state.idle_connections.pop() {
            return Ok(Dial::Idle(connection));
        }
        if now < state.retry_at {
            return Err(io::ErrorKind::TimedOut.into());
        }
        (connect_socket(&self.network).map(Dial::Peer))
            .or_else(|error| state.private_cache.upgrade().map(Dial::Private).ok_or(error))
    }

    pub async fn finish_dial(&self, dial: Dial) -> io::Result<Connection> {
        let (socket, peer) = match dial {
            Dial::Idle(connection) => return Ok(connection),
            Dial::Peer(socket) => {
                let mut socket = UnixStream::from_std(socket)?;
                let peer = authenticate_peer(&self.network, &mut socket).await;
                (socket, Some(peer.inspect_err(|error| self.report_failure(error))?))
            }
            Dial::Private(cache) => {
                let (socket, server_socket) = UnixStream::pair()?;
                tokio::spawn(cache.serve_client(server_socket, self.network.identity().clone()));
                (socket, None)
            }
        };
        Ok(Connection { socket, peer, used_at: BootTime::now() })
    }

    /// Keeps `connection`, on which no stream is open and no reply is pending.
    pub fn release_connection(&self, connection: Connection) {
        let idle_connections = &mut self.state.lock().idle_connections;
        if idle_connections.len() < MAX_IDLE_CONNECTIONS {
            idle_connections.push(connection);
        }
    }

    /// Closes the idle connections, and after a timeout avoids the cache for a while.
    pub fn report_failure(&self, error: &io::Error) {
        let mut state = self.state.lock();
        state.idle_connections.clear();
        if error.kind() == io::ErrorKind::TimedOut && state.retry_at <= BootTime::now() {
            state.retry_at = BootTime::now() + RETRY_DELAY;
        }
    }
}
