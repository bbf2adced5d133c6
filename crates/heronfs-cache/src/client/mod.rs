//! A client's access to blocks: through the cache on its host, and otherwise directly.

mod connector;
mod demand;
mod stream;
mod transfer;

use std::collections::BTreeMap;
use std::io;
use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use heronfs_exchange::{Exchange, Locator, Origin};
use heronfs_net::Network;
use heronfs_proto::{BlobId, Capability, ChunkSize};
use parking_lot::Mutex;

use self::connector::Connector;
pub use self::stream::{CachedEvent, CachedStream, Cipher, SourceStatistics};
use crate::protocol::{Reply, Request, read_frame, write_frame};
use crate::{CacheStatus, HostCache};

const DIAL_RETRY_DELAY: Duration = Duration::from_millis(100);

/// A request to the cache on this host has failed.
#[derive(Debug, thiserror::Error)]
pub enum CacheError {
    /// There is no cache, or it does not answer.
    #[error(
        "cannot reach a cache on this host, which needs a running peer with a cache-size above 0: {0}"
    )]
    Unavailable(#[from] io::Error),
    /// The credential or the capability does not permit the request.
    #[error("{0}")]
    Denied(String),
}

/// An [`Exchange`] whose streams use the cache on this host if there is one.
pub struct CachedExchange(Arc<SharedState>);

struct SharedState {
    exchange: Arc<Exchange>,
    connector: Connector,
    chunk_size: ChunkSize,
    timeout: Duration,
    is_warming: AtomicBool,
    /// The streams that use the cache and yield their blocks.
    consumer_count: AtomicU64,
    /// `None` unless they were requested, because they grow with the number of sources.
    statistics: Mutex<Option<BTreeMap<Origin, SourceStatistics>>>,
}

impl Deref for CachedExchange {
    type Target = Arc<Exchange>;

    fn deref(&self) -> &Self::Target {
        &self.0.exchange
    }
}

impl CachedExchange {
    /// Wraps `exchange`. Unless `uses_cache`, every stream is direct.
    /// `timeout` is the time after which the client fails a read that makes no progress.
    pub fn new(exchange: Exchange, network: Network, uses_cache: bool, timeout: Duration) -> Self {
        Self(Arc::new(SharedState {
            exchange: Arc::new(exchange),
            chunk_size: network.parameters().chunk_size,
            connector: Connector::new(network, uses_cache),
            timeout,
            is_warming: AtomicBool::new(false),
            consumer_count: AtomicU64::new(0),
            statistics: Mutex::default(),
        }))
    }

    /// Like [`Exchange::open_stream`].
    pub fn open_stream(
        &self,
        block_count: u64,
        is_prefetch: bool,
        locator: Locator,
    ) -> CachedStream {
        CachedStream::open(self.0.clone(), block_count, is_prefetch, locator)
    }

    /// Starts the handshake with the cache on this host, so that the first stream need not wait
    /// for it. Only the first call has an effect.
    pub fn preconnect(&self) {
        self.0.connector.preconnect();
    }

    /// Uses `cache`, which runs in this process, whenever the host has no peer.
    pub fn set_private_cache(&self, cache: &Arc<HostCache>) {
        self.0.connector.set_private_cache(cache);
    }

    /// Makes the cache store the blocks of later streams even if its disk is busy. They wait for a
    /// slow peer, because a direct read would store nothing.
    pub fn start_warming(&self) {
        self.0.is_warming.store(true, Ordering::Relaxed);
        self.0.connector.extend_greeting_timeout(self.0.timeout);
    }

    /// Starts to record what [`Self::get_statistics`] returns.
    pub fn record_statistics(&self) {
        self.0.statistics.lock().get_or_insert_default();
    }

    /// Returns the totals of each source of the streams' blocks.
    pub fn get_statistics(&self) -> BTreeMap<Origin, SourceStatistics> {
        self.0.statistics.lock().clone().unwrap_or_default()
    }

    /// Returns the state of the cache on this host.
    pub async fn get_cache_status(&self) -> Result<CacheStatus, CacheError> {
        match self.0.call_cache(&Request::GetStatus, self.0.timeout).await? {
            Reply::Status(status) => Ok(status),
            reply => Err(describe_unexpected_reply(&reply).into()),
        }
    }

    /// Returns the length of the cached blocks of `blob_ids`.
    pub async fn count_cached_bytes(
        &self,
        blob_ids: Vec<BlobId>,
        capability: Capability,
    ) -> Result<u64, CacheError> {
        self.request_byte_count(Request::CountCachedBytes(blob_ids, capability)).await
    }

    /// Returns the number of cached bytes in `ranges`, each in the stored order of its blob.
    pub async fn count_cached_ranges(
        &self,
        ranges: Vec<(BlobId, std::ops::Range<u64>)>,
        capability: Capability,
    ) -> Result<u64, CacheError> {
        self.request_byte_count(Request::CountCachedRanges(ranges, capability)).await
    }

    /// Removes `blob_ids` from the cache, and returns the length of their cached blocks.
    pub async fn remove_blobs(
        &self,
        blob_ids: Vec<BlobId>,
        capability: Capability,
    ) -> Result<u64, CacheError> {
        self.request_byte_count(Request::RemoveBlobs(blob_ids, capability)).await
    }

    /// Empties the cache, and returns the length of its blocks. A user may not do that.
    pub async fn remove_all_blobs(&self) -> Result<u64, CacheError> {
        self.request_byte_count(Request::RemoveAll).await
    }

    async fn request_byte_count(&self, request: Request) -> Result<u64, CacheError> {
        match self.0.call_cache(&request, self.0.timeout).await? {
            Reply::ByteCount(byte_count) => Ok(byte_count),
            reply => Err(describe_unexpected_reply(&reply).into()),
        }
    }
}

impl SharedState {
    async fn call_cache(&self, request: &Request, timeout: Duration) -> Result<Reply, CacheError> {
        // Unlike a stream, a request has no other route, so it waits for a slow peer.
        let dial_cache = async || self.connector.finish_dial(self.connector.dial()?).await;
        let connecting = async {
            loop {
                match dial_cache().await {
                    Err(error) if error.kind() == io::ErrorKind::TimedOut => {}
                    result => return result,
                }
                tokio::time::sleep(DIAL_RETRY_DELAY).await;
            }
        };
        let mut connection =
            tokio::time::timeout(timeout, connecting).await.map_err(io::Error::from)??;
        let exchange_frames = async {
            write_frame(&mut connection.socket, request).await?;
            read_frame(&mut connection.socket).await
        };
        let reply =
            tokio::time::timeout(timeout, exchange_frames).await.map_err(io::Error::from)??;
        self.connector.release_connection(connection);
        match reply {
            Reply::Denied(cause) => Err(CacheError::Denied(cause)),
            reply => Ok(reply),
        }
    }
}

fn describe_unexpected_reply(reply: &Reply) -> io::Error {
    io::Error::other(format!("unexpected reply {reply:?}"))
}
