//! The cache itself, and what it needs from the process that runs it.

mod disk_read;
mod inventory;
mod session;
mod shared_files;
mod sharing;
mod store;
mod stream;
mod writer;

use std::collections::BTreeSet;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use heronfs_exchange::{DiskStatus, Exchange, Locator, Uplink};
use heronfs_net::Network;
use heronfs_proto::index::MAX_PAGE_LENGTH;
use heronfs_proto::{BlobId, BootTime, ChunkSize};
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};
use tokio::time::{sleep, timeout};

use self::store::Store;
use self::writer::WriteQueue;
use crate::CacheStatus;

const CAPACITY_INTERVAL: Duration = Duration::from_secs(2);
/// The blocks in the process's memory are released after this long without a download.
const MEMORY_RELEASE_DELAY: Duration = Duration::from_secs(6);
const DOWNLOAD_CHECK_INTERVAL: Duration = Duration::from_millis(200);
const MIN_SWEEP_INTERVAL: Duration = Duration::from_secs(15);

/// The settings of a [`HostCache`].
#[derive(Clone, Debug)]
pub struct CacheConfig {
    /// It is created if necessary, locked, and made private to this user.
    pub directory: PathBuf,
    /// The most disk space to use. The default is a tenth of the file system, at most 50 GiB.
    pub size_bytes: Option<u64>,
    /// The free space that is left to others.
    pub reserve_bytes: u64,
}

/// Whom the cache reads its disk for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Requester {
    /// A process of this host.
    LocalProcess,
    /// A reader on another host.
    OtherHost {
        /// The time for which its link has other blocks to carry.
        slack: Duration,
    },
}

/// What a disk job of the cache does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskAccess {
    /// It reads this many bytes, for which a reader waits.
    Read(u64, Requester),
    /// It writes up to one chunk, for which nobody waits.
    Write,
}

/// The services of the process that runs a [`HostCache`].
pub trait Host: Send + Sync + 'static {
    /// Returns the function that looks up holders.
    fn create_locator(&self) -> Locator;

    /// Returns those of `blob_ids`, which are of one volume, that can no longer be read.
    fn list_dead_blobs(&self, blob_ids: Vec<BlobId>) -> BoxFuture<'_, Vec<BlobId>>;

    /// Returns the time between two checks of `blob_count` blobs for dead ones.
    fn get_sweep_interval(&self, blob_count: u32) -> BoxFuture<'_, Duration>;

    /// Runs `job` on a thread that may block, when it is its turn at the disk.
    fn run_disk_job(&self, _: DiskAccess, job: Box<dyn FnOnce() + Send>) -> BoxFuture<'_, ()> {
        run_blocking(job).boxed()
    }

    /// Returns whether others need the disk's time. This host's reads then leave it to them.
    fn is_disk_busy(&self) -> bool {
        false
    }

    /// Returns the delays of a read of one chunk for another host.
    fn get_disk_status(&self) -> DiskStatus {
        DiskStatus::default()
    }

    /// Returns the highest rate that the link has received, in bytes per second; 0 if unknown.
    fn get_link_capacity(&self) -> u64 {
        0
    }

    /// Called periodically with the space that the cache would give up to other files.
    fn record_used_bytes(&self, _used_bytes: u64) {}

    /// Called when a long read uses the network.
    fn record_download(&self) {}

    /// Completes when `byte_count` more bytes may be sent to other hosts.
    fn wait_for_bandwidth(&self, _byte_count: usize) -> BoxFuture<'_, ()> {
        async {}.boxed()
    }
}

/// The cache of one host.
pub struct HostCache {
    network: Network,
    exchange: Arc<Exchange>,
    host: Box<dyn Host>,
    store: Arc<Store>,
    write_queue: WriteQueue,
    /// Only its counters are used.
    counters: Mutex<CacheStatus>,
    /// The disk is not read before this time, because an access has timed out.
    disk_retry_at: Mutex<BootTime>,
    /// The recent time of the disk for one chunk of this host's streams.
    chunk_read_time: Mutex<Option<Duration>>,
    downloaded: Notify,
    reader_permits: Semaphore,
    uplink: Uplink,
}

async fn run_blocking<T: Send + 'static>(job: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(job).await {
        Ok(value) => value,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down, and drops the calling task next.
        Err(_) => std::future::pending().await,
    }
}

impl HostCache {
    /// Opens the directory. The cache fetches with `exchange`, and works while [`Self::run`] does.
    pub fn open(
        config: &CacheConfig,
        network: Network,
        exchange: Arc<Exchange>,
        host: impl Host,
    ) -> io::Result<Arc<Self>> {
        Ok(Arc::new(Self {
            network,
            exchange,
            host: Box::new(host),
            store: Arc::new(Store::open(config)?),
            write_queue: WriteQueue::default(),
            counters: Mutex::default(),
            disk_retry_at: Mutex::default(),
            chunk_read_time: Mutex::default(),
            downloaded: Notify::new(),
            reader_permits: Semaphore::new(sharing::MAX_SERVED_READERS),
            uplink: Uplink::default(),
        }))
    }

    /// Writes, evicts and removes blocks until the future is dropped.
    pub async fn run(self: Arc<Self>) {
        tokio::join!(
            self.run_writer(),
            self.run_writeback(),
            self.follow_free_space(),
            self.release_idle_memory(),
            self.remove_dead_blobs(),
        );
    }

    /// Returns the size and the counters.
    pub fn get_status(&self) -> CacheStatus {
        let inventory = self.store.lock_inventory();
        CacheStatus {
            capacity_bytes: inventory.get_capacity(),
            used_bytes: inventory.iter_chunks().map(|(_, data_bytes)| data_bytes).sum(),
            chunk_count: inventory.iter_chunks().count() as u64,
            ..*self.counters.lock()
        }
    }

    /// Returns the backlog that [`Self::serve_reader`] reports to other hosts.
    pub fn get_uplink(&self) -> Uplink {
        self.uplink.clone()
    }

    fn get_chunk_size(&self) -> ChunkSize {
        self.network.parameters().chunk_size
    }

    /// Runs `operation` outside the disk queue. It should need only the page cache.
    async fn access_store<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&Store) -> T + Send + 'static,
    ) -> T {
        let store = self.store.clone();
        run_blocking(move || operation(&store)).await
    }

    /// Tells holders from now on that other hosts reach this cache at `address`.
    pub fn set_advertised_address(&self, address: std::net::SocketAddr) {
        self.exchange.set_cache_address(address);
    }

    /// Removes blocks from memory and from the disk, and returns the length of the latter.
    async fn remove_blobs(&self, is_removed: impl Fn(BlobId) -> bool + Send + 'static) -> u64 {
        self.exchange.remove_cached_blobs(&is_removed);
        self.write_queue.wait_for_earlier_writes().await;
        self.access_store(move |store| store.remove_blobs(is_removed)).await
    }

    async fn follow_free_space(&self) {
        let chunk_size = self.get_chunk_size();
        let scan =
            move |store: &Store| store.scan_directory(chunk_size).and(store.update_capacity());
        if let Err(error) = self.access_store(scan).await {
            tracing::warn!(%error, "cannot list the cache directory");
        }
        loop {
            sleep(CAPACITY_INTERVAL).await;
            let used_bytes = self.get_status().used_bytes;
            self.host.record_used_bytes(used_bytes);
            if used_bytes > 0
                && let Err(error) = self.access_store(Store::update_capacity).await
            {
                tracing::warn!(%error, "cannot measure the free space of the cache directory");
            }
        }
    }

    async fn release_idle_memory(&self) {
        loop {
            self.downloaded.notified().await;
            let wait_for_download = async || {
                // Each batch would otherwise wake this task.
                sleep(DOWNLOAD_CHECK_INTERVAL).await;
                self.downloaded.notified().await;
            };
            while timeout(MEMORY_RELEASE_DELAY, wait_for_download()).await.is_ok() {}
            self.exchange.clear_cache();
        }
    }

    async fn remove_dead_blobs(&self) {
        let mut blob_count = 0;
        loop {
            // The random factor keeps hosts that start together from asking together.
            let interval = self.host.get_sweep_interval(blob_count).await.max(MIN_SWEEP_INTERVAL);
            sleep(interval.mul_f64(rand::random_range(0.5..1.0))).await;
            let blob_ids: BTreeSet<_> =
                self.store.lock_inventory().iter_chunks().map(|(id, _)| id.blob_id).collect();
            let (blob_ids, mut dead_ids) = (Vec::from_iter(blob_ids), BTreeSet::new());
            blob_count = blob_ids.len() as u32;
            for volume in blob_ids.chunk_by(|left, right| left.volume_id == right.volume_id) {
                for page in volume.chunks(MAX_PAGE_LENGTH) {
                    dead_ids.extend(self.host.list_dead_blobs(page.to_vec()).await);
                }
            }
            if !dead_ids.is_empty() {
                self.remove_blobs(move |blob_id| dead_ids.contains(&blob_id)).await;
            }
        }
    }
}
