//! The cache on this host, which every read uses unless [`crate::ClientConfig::cache_size`] is 0.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use heronfs_cache::{CacheConfig, CacheError, CacheStatus, Host, HostCache, SourceStatistics};
use heronfs_exchange::{Locator, Origin};
use heronfs_proto::index::{EntryKind, Layout, Query};
use heronfs_proto::{BlobId, Capability};
use tokio_util::task::AbortOnDropHandle;

use super::File;
use super::extent_producer::create_locator;
use crate::{Client, Error, ErrorKind, Result};

/// The number of processes with one credential that can have a private cache in one directory.
const MAX_PRIVATE_CACHE_COUNT: usize = 8;
/// A user may ask the index about only one blob at a time, so the sweep's rate is limited to this.
const SWEEP_INTERVAL_PER_BLOB: Duration = Duration::from_secs(1);

/// A cache in this process. It is used until this is dropped.
pub struct PrivateCache {
    _task: AbortOnDropHandle<()>,
}

impl From<CacheError> for Error {
    fn from(error: CacheError) -> Self {
        match error {
            CacheError::Denied(cause) => Self::Denied(cause),
            CacheError::Unavailable(_) => Self::Unavailable(error.to_string()),
        }
    }
}

impl Client {
    /// Returns the size and the counters of the cache on this host.
    pub async fn get_cache_status(&self) -> Result<CacheStatus> {
        Ok(self.exchange().get_cache_status().await?)
    }

    /// Empties the cache on this host, and returns the number of bytes. For administrators.
    pub async fn clear_cache(&self) -> Result<u64> {
        Ok(self.exchange().remove_all_blobs().await?)
    }

    /// Makes the cache keep what this client reads from now on, even while its disk is busy.
    pub fn start_cache_warming(&self) {
        self.exchange().start_warming();
    }

    /// Starts to record what [`Self::get_source_statistics`] returns.
    pub fn record_source_statistics(&self) {
        self.exchange().record_statistics();
    }

    /// Returns the bytes and the stalls of each source of this client's reads.
    pub fn get_source_statistics(&self) -> BTreeMap<Origin, SourceStatistics> {
        self.exchange().get_statistics()
    }

    /// Opens a cache in a subdirectory of `parent_directory`, which this client uses whenever the
    /// host has no peer with a cache. Returns `None` if `cache_size` is 0, or if it is not set and
    /// the cluster is on loopback.
    pub fn open_private_cache(&self, parent_directory: &Path) -> Result<Option<PrivateCache>> {
        let (size_bytes, seeds) = (self.config().cache_size, &self.config().seeds);
        let is_loopback = seeds.first().is_some_and(|seed| seed.ip().is_loopback());
        if size_bytes.map_or(is_loopback, |size_bytes| size_bytes == 0) {
            return Ok(None);
        }
        let (user_id, key_id) =
            (rustix::process::geteuid().as_raw(), self.network().identity().key_id);
        let open_cache = |index| {
            let directory =
                parent_directory.join(format!("heronfs-cache-{user_id}-{key_id}-{index}"));
            let config = CacheConfig { directory, size_bytes, reserve_bytes: 0 };
            let exchange = std::sync::Arc::clone(self.exchange());
            HostCache::open(&config, self.network().clone(), exchange, ClientHost(self.clone()))
        };
        let cache = (1..MAX_PRIVATE_CACHE_COUNT)
            .fold(open_cache(0), |result, index| result.or_else(|_| open_cache(index)))
            .map_err(|cause| {
                Error::from_io(
                    format!("cannot open a cache in {}", parent_directory.display()),
                    cause,
                )
            })?;
        self.exchange().set_private_cache(&cache);
        Ok(Some(PrivateCache { _task: AbortOnDropHandle::new(tokio::spawn(cache.run())) }))
    }
}

impl File {
    /// Returns how many bytes of this version the cache on this host has.
    pub async fn count_cached_bytes(&self) -> Result<u64> {
        let (client, blob_ids, capability) = self.describe_blobs();
        let (entry, exchange) = (self.entry(), client.exchange());
        // Only an edited file uses less than the whole of its blobs.
        if !matches!(entry.kind, EntryKind::SplicedFile { .. }) {
            return Ok(exchange.count_cached_bytes(blob_ids, capability).await?);
        }
        let layout = Layout::from_entry(entry);
        let slices = layout.iter_stored_slices(client.parameters().chunk_size, 0..entry.size);
        let ranges = slices.map(|(_, slice)| (blob_ids[slice.blob_index], slice.get_byte_range()));
        Ok(exchange.count_cached_ranges(ranges.collect(), capability).await?)
    }

    /// Removes this version's blobs from the cache on this host, and returns the number of bytes.
    pub async fn remove_from_cache(&self) -> Result<u64> {
        let (client, blob_ids, capability) = self.describe_blobs();
        Ok(client.exchange().remove_blobs(blob_ids, capability).await?)
    }

    fn describe_blobs(&self) -> (&Client, Vec<BlobId>, Capability) {
        let version = self.pinned_version();
        let blob_ids = version.entry.blobs.iter().map(|blob| blob.blob_id).collect();
        (&version.client, blob_ids, version.get_capability())
    }
}

struct ClientHost(Client);

impl Host for ClientHost {
    fn create_locator(&self) -> Locator {
        create_locator(self.0.clone())
    }

    fn list_dead_blobs(&self, blob_ids: Vec<BlobId>) -> BoxFuture<'_, Vec<BlobId>> {
        async {
            let mut dead_ids = Vec::new();
            for blob_id in blob_ids {
                let query = Query::GetChunkHashes { blob_id, chunk_range: 0..0 };
                match self.0.query(blob_id.volume_id, query).await.map_err(|error| error.kind()) {
                    Ok(_) => {}
                    Err(ErrorKind::NotFound | ErrorKind::PermissionDenied) => {
                        dead_ids.push(blob_id)
                    }
                    Err(_) => break,
                }
            }
            dead_ids
        }
        .boxed()
    }

    fn get_sweep_interval(&self, blob_count: u32) -> BoxFuture<'_, Duration> {
        async move { SWEEP_INTERVAL_PER_BLOB * blob_count }.boxed()
    }
}
