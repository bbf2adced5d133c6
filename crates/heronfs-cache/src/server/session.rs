//! Accepts the connections of this host's clients, and answers their requests.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use heronfs_net::CredentialCheck;
use heronfs_proto::{Access, BlobId, Capability, Identity, Role};
use socket2::SockRef;
use tokio::io::BufReader;
use tokio::net::UnixStream;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::HostCache;
use super::stream::serve_stream;
use crate::handshake::{authenticate_client, bind_listener};
use crate::protocol::{IDLE_TIMEOUT, Reply, Request, read_frame, write_frame};

/// A further client reads without the cache.
const MAX_CONNECTIONS: usize = 1024;
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// Holds a whole batch, unless `net.core.wmem_max` is lower.
const SEND_BUFFER_BYTES: usize = 1 << 20;
const CREDENTIAL_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Completes once the client's credential has expired or is revoked. A capability has no expiry.
async fn wait_for_invalid_credential(mut check: CredentialCheck) {
    while check.verify_remote().is_ok() {
        sleep(CREDENTIAL_CHECK_INTERVAL).await;
    }
}

impl HostCache {
    /// Serves the clients on this host until the future is dropped. Of several peers on one host,
    /// one does that at a time. `address` is where this peer accepts control connections.
    pub async fn serve_host(self: Arc<Self>, address: SocketAddr) {
        let mut binding = bind_listener(&self.network);
        if let Err(error) = &binding {
            tracing::info!(%error, "cannot bind this host's cache socket; retrying");
        }
        let listener = loop {
            match binding {
                Ok(listener) => break listener,
                Err(_) => sleep(RETRY_DELAY).await,
            }
            binding = bind_listener(&self.network);
        };
        self.is_serving_host.store(true, Ordering::Relaxed);
        let mut sessions = JoinSet::new();
        loop {
            let accepted = tokio::select! {
                accepted = listener.accept() => accepted,
                Some(_) = sessions.join_next() => continue,
            };
            match accepted {
                Ok((socket, _)) if sessions.len() < MAX_CONNECTIONS => {
                    sessions.spawn(self.clone().authenticate_and_serve(socket, address));
                }
                Ok(_) => {}
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection to the cache");
                    sleep(RETRY_DELAY).await;
                }
            }
        }
    }

    async fn authenticate_and_serve(self: Arc<Self>, mut socket: UnixStream, address: SocketAddr) {
        let handshake = authenticate_client(&self.network, &mut socket, address);
        match timeout(IDLE_TIMEOUT, handshake).await.unwrap_or_else(|error| Err(error.into())) {
            Ok((client, check)) => tokio::select! {
                () = self.serve_client(socket, client) => {}
                () = wait_for_invalid_credential(check) => {}
            },
            Err(error) => tracing::debug!(%error, "refused a connection to the cache"),
        }
    }

    /// Answers the requests of `client` on `socket` until it closes, fails or is idle.
    pub(crate) async fn serve_client(self: Arc<Self>, socket: UnixStream, client: Identity) {
        let Err(error) = self.answer_requests(socket, &client).await;
        tracing::debug!(client = client.name, %error, "cache connection ended");
    }

    async fn answer_requests(
        &self,
        mut socket: UnixStream,
        client: &Identity,
    ) -> io::Result<Infallible> {
        SockRef::from(&socket).set_send_buffer_size(SEND_BUFFER_BYTES)?;
        let (reader, mut writer) = socket.split();
        let mut reader = BufReader::new(reader);
        loop {
            match timeout(IDLE_TIMEOUT, read_frame(&mut reader)).await?? {
                Request::Open { block_count, is_warming } => {
                    let socket = (&mut reader, &mut writer);
                    serve_stream(self, client, block_count, is_warming, socket).await?;
                }
                request => {
                    let reply = self.run_command(client, request).await;
                    let reply = reply.unwrap_or_else(Reply::Denied);
                    timeout(IDLE_TIMEOUT, write_frame(&mut writer, &reply)).await??;
                }
            }
        }
    }

    /// The error is the cause of a denial.
    async fn run_command(&self, client: &Identity, request: Request) -> Result<Reply, String> {
        if self.network.is_revoked(&client.name) {
            return Err(format!("credential {:?} is revoked", client.name));
        }
        let byte_count = match request {
            Request::GetStatus => {
                self.write_queue.wait_for_earlier_writes().await;
                let _ = self.access_store(super::Store::update_capacity).await;
                return Ok(Reply::Status(self.get_status()));
            }
            Request::CountCachedBytes(blob_ids, capability) => {
                let blob_ids = self.authorize_blobs(client, blob_ids, &capability)?;
                self.write_queue.wait_for_earlier_writes().await;
                let inventory = self.store.lock_inventory();
                let chunks =
                    inventory.iter_chunks().filter(|(id, _)| blob_ids.contains(&id.blob_id));
                chunks.map(|(_, data_bytes)| data_bytes).sum()
            }
            Request::RemoveBlobs(blob_ids, capability) => {
                let blob_ids = self.authorize_blobs(client, blob_ids, &capability)?;
                self.remove_blobs(move |blob_id| blob_ids.contains(&blob_id)).await
            }
            Request::RemoveAll if client.role == Role::User => {
                return Err(format!("credential {:?} has role User, expected Admin", client.name));
            }
            Request::RemoveAll => self.remove_blobs(|_| true).await,
            Request::Open { .. } | Request::Push(_) | Request::Advance(_) | Request::Close => {
                return Err("no stream is open".to_owned());
            }
        };
        Ok(Reply::ByteCount(byte_count))
    }

    fn authorize_blobs(
        &self,
        client: &Identity,
        blob_ids: Vec<BlobId>,
        capability: &Capability,
    ) -> Result<BTreeSet<BlobId>, String> {
        let authorize_blob = |blob_id| {
            let result = self.network.verify_capability(capability, client, blob_id, Access::Read);
            result.map(|_| blob_id).map_err(|error| error.to_string())
        };
        blob_ids.into_iter().map(authorize_blob).collect()
    }
}

#[cfg(test)]
mod tests {
    use futures::future::BoxFuture;
    use heronfs_exchange::{Exchange, ExchangeConfig, Locator};
    use heronfs_net::{ControlPool, Network};

    use super::*;
    use crate::handshake::{authenticate_peer, connect_socket};
    use crate::{CacheConfig, Host};

    struct OfflineHost;

    impl Host for OfflineHost {
        fn create_locator(&self) -> Locator {
            Arc::new(|_, _| Box::pin(std::future::pending()))
        }

        fn list_dead_blobs(&self, _: Vec<BlobId>) -> BoxFuture<'_, Vec<BlobId>> {
            Box::pin(std::future::pending())
        }

        fn get_sweep_interval(&self, _: u32) -> BoxFuture<'_, Duration> {
            Box::pin(std::future::pending())
        }
    }

    #[tokio::test]
    async fn active_connection_ends_when_its_credential_expires() {
        let cluster = heronfs_net::create_cluster(Default::default()).unwrap();
        let (peer, parent) = (Network::new(&cluster.peer).unwrap(), tempfile::tempdir().unwrap());
        let config = ExchangeConfig { zone: String::new(), share_address: None };
        let exchange = Arc::new(Exchange::new(ControlPool::new(peer.clone()).0, config));
        let directory = parent.path().join("cache");
        let config = CacheConfig { directory, size_bytes: None, reserve_bytes: 0 };
        let cache = HostCache::open(&config, peer, exchange, OfflineHost).unwrap();
        tokio::spawn(cache.serve_host(([127, 0, 0, 1], 1).into()));
        tokio::task::yield_now().await;

        let validity = Duration::from_secs(4);
        let credential =
            cluster.admin.issue_with_validity(Role::User, "visitor", validity).unwrap();
        let user = Network::new(&credential).unwrap();
        let mut socket = UnixStream::from_std(connect_socket(&user).unwrap()).unwrap();
        authenticate_peer(&user, &mut socket).await.unwrap();
        let request_until_closed = async {
            while write_frame(&mut socket, &Request::GetStatus).await.is_ok()
                && read_frame::<Reply>(&mut socket).await.is_ok()
            {
                sleep(Duration::from_millis(100)).await;
            }
        };
        timeout(5 * validity, request_until_closed).await.expect("the connection stayed open");
        assert!(credential.expires_at().elapsed().is_ok(), "the connection ended early");
    }
}
