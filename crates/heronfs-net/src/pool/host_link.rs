//! The connection of a pool to the peer on its host, over a Unix socket.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use heronfs_proto::BootTime;
use heronfs_proto::control::CallError;
use heronfs_routing::ConnectionState;
use tokio::io::BufReader;
use tokio::time::timeout;

use super::ControlPool;
use super::driver::{LinkDriver, Remote};
use super::link::Link;
use crate::HANDSHAKE_TIMEOUT;
use crate::host_socket::{HostConnection, HostDial, HostListener, HostService};

/// A call to this address goes to the peer on this host. No TCP socket has port 0.
pub(super) const HOST_PEER_ADDRESS: SocketAddr =
    SocketAddr::new(IpAddr::V4(Ipv4Addr::UNSPECIFIED), 0);

impl ControlPool {
    /// Starts to connect to the peer on this host, and returns the address for calls to it. Returns
    /// `None` at once if the host has no peer.
    pub fn connect_host_peer(&self) -> Option<SocketAddr> {
        let dial = HostDial::start(self.network(), HostService::Calls).ok()?;
        let link = Link::new(true);
        self.state.lock_links().insert(HOST_PEER_ADDRESS.into(), link.clone());
        let driver = LinkDriver { pool: self.state.clone(), link: link.clone() };
        self.spawn_driver(link, driver.finish_host_dial(Ok(dial)));
        Some(HOST_PEER_ADDRESS)
    }

    /// Serves the calls of the clients on this host, until the future is dropped.
    pub async fn serve_host(self) {
        let listener = HostListener::bind(self.network(), HostService::Calls).await;
        let pool = self.state.clone();
        let serve_connection = async move |connection| {
            let driver = LinkDriver { pool, link: Link::new(false) };
            let cause = driver.serve_host_connection(connection).await;
            driver.link.fail_calls(&CallError::Lost(cause));
        };
        match listener.serve_clients(serve_connection).await {}
    }
}

impl LinkDriver {
    /// Completes the handshake of `dial`, and runs until the connection ends.
    pub async fn finish_host_dial(self, dial: io::Result<HostDial>) {
        self.link.lock_state().connection_state = ConnectionState::Accepted;
        let handshake =
            async { timeout(HANDSHAKE_TIMEOUT, dial?.finish(&self.pool.network)).await? };
        let error = match handshake.await {
            Ok(connection) => {
                self.link.lock_state().host_peer_id = Some(connection.remote.key_id);
                CallError::Lost(self.serve_host_connection(connection).await)
            }
            Err(error) => CallError::Unreachable(format!("the peer on this host: {error}")),
        };
        self.pool.unregister_link(HOST_PEER_ADDRESS.into(), &self.link);
        self.link.fail_calls(&error);
    }

    /// Returns why the connection has ended.
    async fn serve_host_connection(&self, connection: HostConnection) -> String {
        self.link.lock_state().connection_state = ConnectionState::Established(BootTime::now());
        let identity = connection.remote.clone();
        let (reader, mut writer) = tokio::io::split(connection);
        let socket = (&mut BufReader::new(reader) as _, &mut writer as _);
        let remote = Remote { identity, terms: Default::default(), address: HOST_PEER_ADDRESS };
        match self.exchange_frames(socket, &remote, &mut None).await {
            Ok(()) => "the connection on this host is closed".to_owned(),
            Err(error) => format!("the connection on this host has failed: {error}"),
        }
    }
}
