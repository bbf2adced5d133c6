//! Runs the cache of this peer's host.

use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use heronfs_cache::{CacheConfig, DiskAccess, Host, HostCache, Requester};
use heronfs_exchange::{DiskClass, DiskJob, DiskStatus, Exchange, ExchangeConfig, Locator};
use heronfs_net::{CallDriver, ControlPool};
use heronfs_proto::control::Answer;
use heronfs_proto::index::{BlobStatus, Consistency, IndexRequest, IndexResponse, Query, Reply};
use heronfs_proto::{BlobId, BootTime, VolumeId};
use heronfs_routing::{Group, IndexCall, Lookup, Procedure, Router, select_part_holders};
use tokio::runtime::{Builder, Handle, Runtime};

use super::data_plane::DataPlane;
use crate::repair_rate::Direction;
use crate::{PeerConfig, PeerCore};

const CACHE_DIRECTORY: &str = "cache";
/// A chunk that the cache reads or writes delays the next reader by up to its own time. Above this
/// load of the disk, that would be frequent.
const MAX_BUSY_FRACTION: f64 = 0.4;
/// Each receives over 1 GB/s.
const MAX_FETCH_WORKER_COUNT: usize = 6;
const CALL_TIMEOUT: Duration = Duration::from_secs(3);
/// The interval grows with the cluster, so that the request rate at an index group does not.
const SWEEP_INTERVAL_PER_PEER: Duration = Duration::from_millis(250);

#[derive(Clone)]
pub(super) struct PeerHost {
    plane: Arc<DataPlane>,
    pool: ControlPool,
    router: Router,
}

/// Returns the threads that decrypt and verify the cache's fetches. Only a host that reads starts them.
fn start_fetch_workers() -> Option<Handle> {
    static RUNTIME: OnceLock<Option<Runtime>> = OnceLock::new();
    let build_runtime = || {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let mut builder = Builder::new_multi_thread();
        builder.thread_name("cache").worker_threads(core_count.min(MAX_FETCH_WORKER_COUNT));
        builder.enable_all().build().ok()
    };
    RUNTIME.get_or_init(build_runtime).as_ref().map(|runtime| runtime.handle().clone())
}

/// Starts the cache on the current runtime, unless it is off or its directory is unusable. It makes
/// its calls with `pool` and `router`.
pub(super) fn start_cache(
    config: &PeerConfig,
    plane: Arc<DataPlane>,
    (pool, router): (ControlPool, Router),
    bound_address: SocketAddr,
) -> Option<Arc<HostCache>> {
    // On loopback every holder is on this host already.
    if config.cache_size.map_or(bound_address.ip().is_loopback(), |size_bytes| size_bytes == 0) {
        return None;
    }
    let cache_config = CacheConfig {
        directory: config.data_directory.join(CACHE_DIRECTORY),
        size_bytes: config.cache_size,
        reserve_bytes: plane.disk.store().get_reserve(),
    };
    let exchange_config = ExchangeConfig { zone: config.zone.clone(), share_address: None };
    let exchange = Arc::new(Exchange::new(pool.clone(), exchange_config));
    exchange.set_worker_factory(start_fetch_workers);
    let (network, host) = (plane.network.clone(), PeerHost { plane, pool, router });
    let path = cache_config.directory.display();
    let cache = HostCache::open(&cache_config, network, exchange, host)
        .inspect_err(|error| tracing::warn!(%path, %error, "cannot open the cache; it is off"))
        .ok()?;
    tokio::spawn(cache.clone().run());
    tokio::spawn(cache.clone().serve_host());
    Some(cache)
}

impl PeerHost {
    pub(super) fn new(plane: Arc<DataPlane>, (pool, router): (ControlPool, Router)) -> Self {
        Self { plane, pool, router }
    }

    async fn run_procedure<P: Procedure>(&self, procedure: P) -> P::Outcome {
        CallDriver::new(&self.pool, &self.router).run_procedure(procedure).await
    }

    /// Returns the reply of the index of `volume_id`, unless a forced recovery supersedes it.
    async fn query_group(&self, volume_id: VolumeId, query: Query) -> Option<Reply> {
        let group = Group::from(volume_id);
        let request = IndexRequest::Query { query, consistency: Consistency::Tentative };
        let call = IndexCall::new(BootTime::now(), &self.router, group, request, CALL_TIMEOUT);
        let IndexResponse { result, epochs, .. } = self.run_procedure(call).await.ok()?;
        let accept_answer = move |core: &mut PeerCore| {
            core.accept_answer(BootTime::now(), volume_id, epochs.as_deref())
        };
        self.plane.core.access_core(accept_answer).await?.then_some(result.ok()?)
    }
}

impl Host for PeerHost {
    fn create_locator(&self) -> Locator {
        let host = self.clone();
        Arc::new(move |part_id, retry_count| {
            let host = host.clone();
            async move {
                let (now, (segment_id, _)) = (BootTime::now(), part_id.locate_part());
                let lookup =
                    Lookup::for_holders(now, &host.router, segment_id, CALL_TIMEOUT, retry_count);
                match host.run_procedure(lookup).await {
                    Ok(Answer::Holders(holders)) => select_part_holders(part_id, holders),
                    _ => Vec::new(),
                }
            }
            .boxed()
        })
    }

    fn list_dead_blobs(&self, blob_ids: Vec<BlobId>) -> BoxFuture<'_, Vec<BlobId>> {
        let (volume_id, query) = (blob_ids[0].volume_id, Query::GetBlobStatuses(blob_ids.clone()));
        async move {
            let Some(Reply::BlobStatuses(statuses)) = self.query_group(volume_id, query).await
            else {
                // A deleted volume has no voters.
                let reply = self
                    .query_group(VolumeId::root_group(), Query::GetDeletedVolume(volume_id))
                    .await;
                let is_deleted = matches!(reply, Some(Reply::DeletedVolume(Some(_))));
                return if is_deleted { blob_ids } else { Vec::new() };
            };
            let blobs = blob_ids.into_iter().zip(statuses);
            blobs.filter_map(|(id, status)| (status == BlobStatus::Dead).then_some(id)).collect()
        }
        .boxed()
    }

    fn get_sweep_interval(&self, _blob_count: u32) -> BoxFuture<'_, Duration> {
        let peer_count = self.plane.core.access_core(|core| core.view().estimate_peer_count());
        peer_count.map(|count| SWEEP_INTERVAL_PER_PEER * count.unwrap_or(0) as u32).boxed()
    }

    fn run_disk_job(&self, access: DiskAccess, job: Box<dyn FnOnce() + Send>) -> BoxFuture<'_, ()> {
        let disk = &self.plane.disk;
        let (class, byte_count) = match access {
            DiskAccess::Read(count, Requester::LocalProcess) => (DiskClass::CacheRead, count),
            DiskAccess::Read(count, Requester::OtherHost { slack }) => {
                (DiskClass::Reader(slack), count)
            }
            DiskAccess::Write => (DiskClass::Idle, disk.store().chunk_size().bytes()),
        };
        let is_write = access == DiskAccess::Write;
        disk.run_queued(DiskJob { class, byte_count, is_write }, |_| job()).boxed()
    }

    fn is_disk_busy(&self) -> bool {
        self.plane.disk.get_busy_fraction() > MAX_BUSY_FRACTION
    }

    fn get_disk_status(&self) -> DiskStatus {
        self.plane.disk.get_chunk_status(BootTime::now())
    }

    fn get_link_capacity(&self) -> u64 {
        self.plane.limiter.measure_link().capacity as u64
    }

    fn record_used_bytes(&self, used_bytes: u64) {
        self.plane.disk.store().set_evictable_bytes(used_bytes);
    }

    fn record_download(&self) {
        self.plane.limiter.record_local_read();
    }

    fn wait_for_bandwidth(&self, byte_count: usize) -> BoxFuture<'_, ()> {
        self.plane.limiter.wait_for_bandwidth(Direction::Send, byte_count).boxed()
    }
}
