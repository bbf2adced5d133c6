//! Opens connections to the cache on this host, and keeps idle ones for reuse.

use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use heronfs_net::{HostConnection, HostDial, HostService, Network};
use heronfs_proto::{BootTime, PeerId};
use parking_lot::Mutex;
use tokio::net::UnixStream;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use crate::HostCache;
use crate::protocol::IDLE_TIMEOUT;

/// A connection is not used after this much idle time, because the server closes it soon.
const MAX_IDLE_TIME: Duration = IDLE_TIMEOUT.saturating_sub(Duration::from_secs(1));
/// A paused peer still accepts connections, so each new process loses this much time to it.
const GREETING_TIMEOUT: Duration = Duration::from_millis(300);
const MAX_IDLE_CONNECTIONS: usize = 128;
/// After the cache has not answered, new streams are direct for this long.
const RETRY_DELAY: Duration = Duration::from_secs(5);
/// A refused connection is not repeated for this long, because each small read would pay for one.
const ABSENCE_LIFETIME: Duration = Duration::from_millis(100);

pub(super) struct Connection {
    pub socket: UnixStream,
    /// The time of the latest reply.
    pub used_at: BootTime,
    /// The server, if it is a storage peer, which reads only with a delegated capability.
    pub delegate_id: Option<PeerId>,
}

impl Connection {
    fn new(socket: UnixStream, delegate_id: Option<PeerId>) -> Self {
        Self { socket, used_at: BootTime::now(), delegate_id }
    }
}

/// A connection that may still need its handshake.
pub(super) enum Dial {
    Idle(Connection),
    Peer(HostDial),
    /// The handshake runs as a task.
    Started(AbortOnDropHandle<io::Result<Connection>>),
    Private(Arc<HostCache>),
}

#[derive(Default)]
struct State {
    idle_connections: Vec<Connection>,
    /// The result of [`Connector::preconnect`], and its time.
    first_dial: Option<(Dial, BootTime)>,
    has_dialed: bool,
    retry_at: BootTime,
    /// Until this time the host is assumed to have no peer.
    absent_until: BootTime,
    private_cache: Weak<HostCache>,
    /// Replaces [`GREETING_TIMEOUT`].
    greeting_timeout: Option<Duration>,
}

pub(super) struct Connector {
    pub network: Network,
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

    /// Makes later connections wait for `greeting_timeout`, also if an earlier one has timed out.
    pub fn extend_greeting_timeout(&self, greeting_timeout: Duration) {
        let mut state = self.state.lock();
        (state.greeting_timeout, state.retry_at) = (Some(greeting_timeout), BootTime::ZERO);
        (state.first_dial, state.has_dialed) = (None, true);
    }

    pub fn preconnect(&self) {
        let mut state = self.state.lock();
        if self.is_enabled
            && !std::mem::replace(&mut state.has_dialed, true)
            && let Ok(dial) = HostDial::start(&self.network, HostService::Cache)
        {
            let network = self.network.clone();
            let task =
                tokio::spawn(
                    async move { finish_handshake(&network, dial, GREETING_TIMEOUT).await },
                );
            state.first_dial = Some((Dial::Started(AbortOnDropHandle::new(task)), BootTime::now()));
        }
    }

    /// Fails at once if this host has no cache.
    pub fn dial(&self) -> io::Result<Dial> {
        if !self.is_enabled {
            return Err(io::Error::other("this client's cache-size is 0"));
        }
        let (now, mut state) = (BootTime::now(), self.state.lock());
        state.has_dialed = true;
        if let Some((dial, dialed_at)) = state.first_dial.take()
            && now - dialed_at < MAX_IDLE_TIME
        {
            return Ok(dial);
        }
        state.idle_connections.retain(|connection| now - connection.used_at < MAX_IDLE_TIME);
        if let Some(connection) = state.idle_connections.pop() {
            return Ok(Dial::Idle(connection));
        }
        if now < state.retry_at {
            return Err(io::ErrorKind::TimedOut.into());
        }
        let mut dial = Err(io::ErrorKind::ConnectionRefused.into());
        if state.absent_until <= now {
            dial = HostDial::start(&self.network, HostService::Cache).map(Dial::Peer);
            state.absent_until = if dial.is_ok() { now } else { now + ABSENCE_LIFETIME };
        }
        dial.or_else(|error| state.private_cache.upgrade().map(Dial::Private).ok_or(error))
    }

    pub async fn finish_dial(&self, dial: Dial) -> io::Result<Connection> {
        let result = match dial {
            Dial::Idle(connection) => return Ok(connection),
            Dial::Peer(dial) => {
                let greeting_timeout =
                    self.state.lock().greeting_timeout.unwrap_or(GREETING_TIMEOUT);
                finish_handshake(&self.network, dial, greeting_timeout).await
            }
            Dial::Started(task) => task.await?,
            Dial::Private(cache) => {
                let (socket, server_socket) = UnixStream::pair()?;
                tokio::spawn(cache.serve_client(server_socket, self.network.identity().clone()));
                Ok(Connection::new(socket, None))
            }
        };
        result.inspect_err(|error| self.report_failure(error))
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

async fn finish_handshake(
    network: &Network,
    dial: HostDial,
    greeting_timeout: Duration,
) -> io::Result<Connection> {
    let result = timeout(greeting_timeout, dial.finish(network)).await;
    let HostConnection { socket, remote, .. } =
        result.inspect_err(|_| tracing::debug!("bypassing a cache whose greeting is late"))??;
    Ok(Connection::new(socket, remote.is_storage_peer().then_some(remote.key_id)))
}
