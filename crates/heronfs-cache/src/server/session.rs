//! Accepts the connections of this host's clients, and answers their requests.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::io::{self, Cursor};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use heronfs_net::{CredentialCheck, HostConnection, HostListener, HostService};
use heronfs_proto::{Access, BLOCK_BYTES, BlobId, Capability, ChunkId, ChunkSize, Identity, Role};
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncReadExt, BufReader};
use tokio::net::UnixStream;
use tokio::net::unix::WriteHalf;
use tokio::runtime::Handle;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::HostCache;
use super::inventory::LeafSet;
use super::stream::{StreamOptions, serve_stream};
use crate::protocol::{IDLE_TIMEOUT, Reply, Request, read_frame, write_frame};

/// Holds a whole batch, unless `net.core.wmem_max` is lower.
const SEND_BUFFER_BYTES: usize = 1 << 20;
const CREDENTIAL_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Completes once the client's credential has expired or is revoked. A capability has no expiry.
async fn wait_for_invalid_credential(mut check: CredentialCheck) {
    while check.verify_remote().is_ok() {
        sleep(CREDENTIAL_CHECK_INTERVAL).await;
    }
}

async fn read_request(reader: &mut (impl AsyncRead + Unpin)) -> io::Result<Request> {
    timeout(IDLE_TIMEOUT, read_frame(reader)).await?
}

impl HostCache {
    /// Serves the clients on this host until the future is dropped. Of several peers on one host,
    /// one does that at a time.
    pub async fn serve_host(self: Arc<Self>) {
        let listener = HostListener::bind(&self.network, HostService::Cache).await;
        let serve_connection = async move |HostConnection { socket, remote, credential_check }| {
            tokio::select! {
                () = self.serve_client(socket, remote) => {}
                () = wait_for_invalid_credential(credential_check) => {}
            }
        };
        match listener.serve_clients(serve_connection).await {}
    }

    /// Answers the requests of `client` on `socket` until it closes, fails or is idle.
    pub(crate) async fn serve_client(self: Arc<Self>, socket: UnixStream, client: Identity) {
        let name = client.name.clone();
        let Err(error) = self.run_session(socket, client).await;
        tracing::debug!(client = name, %error, "cache connection ended");
    }

    /// From its first long stream on, a connection runs on the workers that fetch. Between two runtimes,
    /// each batch would cost several wake-ups.
    async fn run_session(
        self: Arc<Self>,
        mut socket: UnixStream,
        client: Identity,
    ) -> io::Result<Infallible> {
        SockRef::from(&socket).set_send_buffer_size(SEND_BUFFER_BYTES)?;
        let (reader, mut writer) = socket.split();
        let mut reader = BufReader::new(reader);
        let (request, workers) = loop {
            let request = read_request(&mut reader).await?;
            if let Request::Open { block_count, .. } = request
                && let workers = self.exchange.prepare_runtime(block_count)
                && workers.id() != Handle::current().id()
            {
                break (request, workers.clone());
            }
            self.answer_request(&client, request, (&mut reader, &mut writer)).await?;
        };
        let (unread, socket) = (Cursor::new(reader.buffer().to_vec()), socket.into_std()?);
        let task = workers.spawn(async move {
            let (mut socket, mut request) = (UnixStream::from_std(socket)?, request);
            let (reader, mut writer) = socket.split();
            let mut reader = BufReader::new(unread.chain(reader));
            loop {
                self.answer_request(&client, request, (&mut reader, &mut writer)).await?;
                request = read_request(&mut reader).await?;
            }
        });
        AbortOnDropHandle::new(task).await?
    }

    async fn answer_request(
        &self,
        client: &Identity,
        request: Request,
        (reader, writer): (&mut (impl AsyncRead + Unpin), &mut WriteHalf<'_>),
    ) -> io::Result<()> {
        if let Request::Open { block_count, is_warming, accepts_shared_memory } = request {
            let options = StreamOptions { block_count, is_warming, accepts_shared_memory };
            return serve_stream(self, client, options, (reader, writer)).await;
        }
        let reply = self.run_command(client, request).await.unwrap_or_else(Reply::Denied);
        timeout(IDLE_TIMEOUT, write_frame(writer, &reply)).await?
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
            Request::CountCachedRanges(ranges, capability) => {
                let blob_ids = ranges.iter().map(|(blob_id, _)| *blob_id).collect();
                let blob_ids = self.authorize_blobs(client, blob_ids, &capability)?;
                self.write_queue.wait_for_earlier_writes().await;
                let inventory = self.store.lock_inventory();
                let chunks =
                    inventory.iter_chunks().filter(|(id, _)| blob_ids.contains(&id.blob_id));
                let leaves = chunks.map(|(id, _)| (id, inventory.get_leaves(id))).collect();
                drop(inventory);
                let chunk_size = self.network.parameters().chunk_size;
                let count_bytes =
                    |(id, range)| count_bytes_in_range(&leaves, chunk_size, id, range);
                ranges.into_iter().map(count_bytes).sum()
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

/// Returns the number of bytes in `range` of `blob_id` whose blocks are among `leaves`.
fn count_bytes_in_range(
    leaves: &BTreeMap<ChunkId, LeafSet>,
    chunk_size: ChunkSize,
    blob_id: BlobId,
    range: Range<u64>,
) -> u64 {
    let index = u32::try_from(range.start / chunk_size.bytes()).unwrap_or(u32::MAX);
    let chunks = leaves.range(ChunkId { blob_id, index }..=ChunkId { blob_id, index: u32::MAX });
    let chunks =
        chunks.map(|(chunk_id, leaves)| (chunk_size.get_chunk_offset(chunk_id.index), leaves));
    let blocks =
        chunks.take_while(|(offset, _)| *offset < range.end).flat_map(|(offset, leaves)| {
            let indexes = (0..chunk_size.block_count()).filter(|index| leaves.contains(*index));
            indexes.map(move |index| offset + u64::from(index) * BLOCK_BYTES as u64)
        });
    blocks
        .map(|start| {
            range.end.min(start + BLOCK_BYTES as u64).saturating_sub(range.start.max(start))
        })
        .sum()
}

#[cfg(test)]
mod tests {
    use futures::future::BoxFuture;
    use heronfs_exchange::{Exchange, ExchangeConfig, Locator};
    use heronfs_net::{ControlPool, Credential, HostDial, Network};
    use tempfile::TempDir;
    use tokio::io::AsyncWriteExt;

    use super::*;
    use crate::protocol::encode_frame;
    use crate::{CacheConfig, Host};

    /// Records the name of the thread of each stream.
    #[derive(Clone, Default)]
    struct OfflineHost(Arc<parking_lot::Mutex<Vec<String>>>);

    impl Host for OfflineHost {
        fn create_locator(&self) -> Locator {
            self.0.lock().extend(std::thread::current().name().map(str::to_owned));
            Arc::new(|_, _| Box::pin(std::future::pending()))
        }

        fn list_dead_blobs(&self, _: Vec<BlobId>) -> BoxFuture<'_, Vec<BlobId>> {
            Box::pin(std::future::pending())
        }

        fn get_sweep_interval(&self, _: u32) -> BoxFuture<'_, Duration> {
            Box::pin(std::future::pending())
        }
    }

    fn open_cache(peer: &Credential, parent: &TempDir, host: OfflineHost) -> Arc<HostCache> {
        let peer = Network::new(peer).unwrap();
        let config = ExchangeConfig { zone: String::new(), share_address: None };
        let exchange = Arc::new(Exchange::new(ControlPool::new(peer.clone()).0, config));
        let directory = parent.path().join("cache");
        let config = CacheConfig { directory, size_bytes: None, reserve_bytes: 0 };
        HostCache::open(&config, peer, exchange, host).unwrap()
    }

    #[tokio::test]
    async fn long_stream_moves_its_connection_to_the_workers_with_the_unread_requests() {
        let cluster = heronfs_net::create_cluster(Default::default()).unwrap();
        let (parent, host) = (tempfile::tempdir().unwrap(), OfflineHost::default());
        let cache = open_cache(&cluster.peer, &parent, host.clone());
        cache.exchange.set_worker_factory(|| {
            let mut builder = tokio::runtime::Builder::new_multi_thread();
            let runtime = builder.thread_name("fetch").worker_threads(1).enable_all().build();
            Some(Box::leak(Box::new(runtime.ok()?)).handle().clone())
        });
        let ((mut socket, server_socket), mut frames) = (UnixStream::pair().unwrap(), Vec::new());
        let client = cache.network.identity().clone();
        tokio::spawn(cache.serve_client(server_socket, client));
        for block_count in [1, 1000, 1] {
            let open =
                Request::Open { block_count, is_warming: false, accepts_shared_memory: false };
            [open, Request::Close].iter().for_each(|request| encode_frame(request, &mut frames));
        }
        encode_frame(&Request::GetStatus, &mut frames);
        socket.write_all(&frames).await.unwrap();
        assert!(matches!(read_frame(&mut socket).await, Ok(Reply::Status(_))));
        let is_on_workers = Vec::from_iter(host.0.lock().iter().map(|name| name == "fetch"));
        assert_eq!(is_on_workers, [false, true, true]);
    }

    #[tokio::test]
    async fn active_connection_ends_when_its_credential_expires() {
        let cluster = heronfs_net::create_cluster(Default::default()).unwrap();
        let parent = tempfile::tempdir().unwrap();
        let cache = open_cache(&cluster.peer, &parent, OfflineHost::default());
        tokio::spawn(cache.serve_host());
        tokio::task::yield_now().await;

        let validity = Duration::from_secs(4);
        let credential =
            cluster.admin.issue_with_validity(Role::User, "visitor", validity).unwrap();
        let user = Network::new(&credential).unwrap();
        let dial = HostDial::start(&user, HostService::Cache).unwrap();
        let mut socket = dial.finish(&user).await.unwrap().socket;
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
