//! Dispatches accepted connections by kind.

use std::io;
use std::sync::Arc;

use heronfs_cache::{CacheStatus, HostCache};
use heronfs_exchange::BlockServer;
use heronfs_net::{Connection, ConnectionKind, ControlPool, Listener};
use heronfs_proto::Role;
use heronfs_transfer::UploadServer;
use tokio::runtime::Handle;

use super::consensus_pool::ConsensusPool;
use super::data_plane::DataPlane;
use super::memory::record_transfer_end;
use super::reads::StoredChunks;

/// The servers of the connections that carry chunk data.
pub(super) struct BulkServers {
    plane: Arc<DataPlane>,
    uploads: UploadServer<DataPlane>,
    reads: Arc<BlockServer<StoredChunks>>,
    cache: Option<Arc<HostCache>>,
    is_cache_shared: bool,
}

impl BulkServers {
    pub(super) fn new(
        plane: Arc<DataPlane>,
        cache: Option<Arc<HostCache>>,
        is_cache_shared: bool,
    ) -> Self {
        let uplink = cache.as_ref().map(|cache| cache.get_uplink()).unwrap_or_default();
        Self {
            uploads: UploadServer::new(plane.network.clone(), plane.clone()),
            reads: BlockServer::new(
                plane.network.clone(),
                StoredChunks::new(plane.clone()),
                uplink,
            ),
            plane,
            cache,
            is_cache_shared,
        }
    }

    pub(super) fn plane(&self) -> &DataPlane {
        &self.plane
    }

    /// Returns the bytes sent to readers since the start.
    pub(super) fn get_served_bytes(&self) -> u64 {
        self.reads.get_served_bytes()
    }

    /// Returns zeros if the cache is off.
    pub(super) fn get_cache_status(&self) -> CacheStatus {
        self.cache.as_ref().map(|cache| cache.get_status()).unwrap_or_default()
    }

    async fn serve_connection(&self, mut connection: Connection) -> io::Result<()> {
        connection.reregister()?;
        match (connection.kind(), self.cache.clone().filter(|_| self.is_cache_shared)) {
            (ConnectionKind::Share, Some(cache)) => cache.serve_reader(connection).await,
            (ConnectionKind::Share | ConnectionKind::Read, _) => {
                self.reads.clone().serve_connection(connection).await
            }
            _ => self.uploads.serve_connection(connection).await?,
        }
        Ok(())
    }
}

/// The pools that serve calls.
pub(super) struct ControlPools {
    /// For peers. It runs on `control_runtime`.
    pub peers: ControlPool,
    pub control_runtime: Handle,
    /// For clients. It runs on the runtime of the listener.
    pub clients: ControlPool,
    pub consensus: Arc<ConsensusPool>,
}

/// Keeps the calls of clients on the current runtime, and moves the other connections.
pub(super) async fn accept_connections(
    mut listener: Listener,
    pools: ControlPools,
    servers: Arc<BulkServers>,
    bulk_runtime: Handle,
) {
    let is_index_peer = pools.peers.network().identity().is_index_peer();
    loop {
        let mut connection = listener.accept().await;
        match (connection.kind(), connection.remote_identity().role) {
            (ConnectionKind::Control, Role::Peer) => {
                let _context = pools.control_runtime.enter();
                match connection.reregister() {
                    Ok(()) => pools.peers.adopt_connection(connection),
                    Err(error) => tracing::warn!(%error, "cannot serve a peer's connection"),
                }
                continue;
            }
            (ConnectionKind::Consensus, _)
                if connection.remote_identity().is_index_peer() && is_index_peer =>
            {
                if let Err(error) = pools.consensus.adopt_connection(connection) {
                    tracing::warn!(%error, "cannot serve a voter's connection");
                }
                continue;
            }
            (ConnectionKind::Consensus, _) => continue,
            (ConnectionKind::Control | ConnectionKind::Client, _) => {
                pools.clients.adopt_connection(connection);
                continue;
            }
            _ => {}
        }
        let (servers, address) = (servers.clone(), connection.remote_address());
        bulk_runtime.spawn(async move {
            if let Err(error) = servers.serve_connection(connection).await {
                tracing::debug!(%address, %error, "data connection ended");
            }
            record_transfer_end();
        });
    }
}
