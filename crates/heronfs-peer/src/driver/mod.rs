//! The driver of a [`PeerCore`]: sockets, timers, the disk and signals.
//!
//! | threads | work |
//! |---|---|
//! | the caller's | The core and the control connections of peers. It never blocks. |
//! | 1 client thread | Inbound handshakes, and the calls of clients. |
//! | 2 bulk workers | TLS and hashing for reads, uploads and pulls. |
//! | 2 index threads, on voters only | The `IndexService`; its connections to other members. |
//! | blocking threads, while in use | Chunk I/O, at normal or low priority; the fsyncs of the index. |

mod background_scrub;
mod chunk_scan;
mod client_service;
mod cluster_file;
mod connections;
mod consensus_pool;
mod control_loop;
mod data_plane;
mod demotion;
mod dial_back;
mod directory_owner;
mod disk;
mod disk_monitor;
mod disk_set;
mod enrollment;
mod evacuation;
mod event_queue;
mod feature_level;
mod history_files;
mod host;
mod host_cache;
mod host_monitor;
mod index_queue;
mod index_thread;
mod join_monitor;
mod limiter;
mod machine_registry;
mod memory;
mod metrics;
mod position_file;
mod pull;
mod reads;
mod running_operations;
mod running_writes;
mod scrub;
mod startup;
mod state_file;
mod storage_directories;
mod timer;
mod unbound_directory;
mod uploads;

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use heronfs_net::{
    ConnectionKind, ControlPool, CredentialError, EnrollmentError, RevocationExchange,
};
use heronfs_proto::{Contact, FeatureLevel, MachineName};
use heronfs_store::StoreError;
use tokio::runtime::{Builder, Handle};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::mpsc;

use self::client_service::ClientService;
use self::connections::{BulkServers, ControlPools, accept_connections};
use self::consensus_pool::ConsensusPool;
use self::control_loop::ControlLoop;
use self::data_plane::{CoreHandle, DataPlane};
pub use self::directory_owner::list_storage_directories;
use self::disk::{Disk, THREAD_KEEP_ALIVE, build_thread_pools};
use self::disk_set::DiskSet;
pub use self::enrollment::{Enrollment, EnrollmentConfig, enroll_machine};
use self::host_monitor::HostMonitor;
use self::index_queue::ClientQueue;
use self::index_thread::IndexThread;
use self::limiter::Limiter;
use self::machine_registry::RootRegistry;
use self::startup::Resources;
pub use self::startup::salvage_index;
use self::timer::Timer;
use crate::{PeerConfig, PeerInput};

/// Two workers encrypt more than 10 Gbit/s, and keep the thread count of 4,000 peers on one
/// machine below the kernel's default limit.
const BULK_WORKER_COUNT: usize = 2;
/// The blocking calls that may overlap outside the threads of the disks, such as those of the cache.
const MAX_BLOCKING_THREAD_COUNT: usize = 16;
/// The commands that other threads may queue for the core. At the bound they wait.
const COMMAND_QUEUE_LENGTH: usize = 1024;
/// The calls of clients that may wait for the core. At the bound, their connections are not read.
const CLIENT_EVENT_QUEUE_LENGTH: usize = 256;
/// The time that the last messages get to leave their queues.
const EXIT_FLUSH_DELAY: Duration = Duration::from_millis(30);
/// The time that running disk operations get at exit. An unfinished one is harmless.
const DISK_SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(1);

/// The peer cannot start or continue.
#[derive(Debug, thiserror::Error)]
pub enum PeerError {
    /// The credential or the identity file is missing or invalid.
    #[error(transparent)]
    Credential(#[from] CredentialError),
    /// The data directory is locked, has a newer format, or cannot be accessed.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// A listening socket cannot be bound.
    #[error("cannot listen on {address}: {cause}")]
    Listen {
        /// The address.
        address: SocketAddr,
        /// The error of the system call.
        cause: io::Error,
    },
    /// The cluster is finalized at a level that this release does not support.
    #[error(
        "the cluster has feature level {0}, but this release supports only level {max}; upgrade \
         heronfs on this host",
        max = FeatureLevel::MAX
    )]
    ReleaseTooOld(FeatureLevel),
    /// The cluster has revoked the peer's fleet credential, which has this name.
    #[error(
        "the fleet credential {0:?} is revoked; install the current one on an index peer, and \
         otherwise run `heronfs enroll` and remove it"
    )]
    Revoked(String),
    /// This data directory records no cluster, and no root index has confirmed the credential's.
    /// A later start can succeed with the same settings.
    #[error(
        "data directory {0:?} has data but records no cluster, as in release 0.1.0, and no root \
         index answers; start the other peers first, or, if the directory belongs to the \
         credential's cluster, set `adopt-data-dir` for one start"
    )]
    UnverifiedDataDirectory(std::path::PathBuf),
    /// No certificate was issued, or the machine is revoked.
    #[error(transparent)]
    Enrollment(#[from] EnrollmentError),
    /// A setting is invalid. The text names it.
    #[error("{0}")]
    InvalidSetting(String),
    /// A thread, an event loop or a signal handler cannot be created.
    #[error("cannot start the peer's threads: {0}")]
    Runtime(io::Error),
}

/// Runs a peer until SIGTERM, SIGINT or SIGPWR, then leaves the ring and returns. A second SIGTERM
/// or SIGINT ends the leave at once.
///
/// Calls `on_ready` with the peer's ID and advertised address once it accepts
/// connections. Must not be called inside an async runtime.
pub fn run(config: PeerConfig, on_ready: impl FnOnce(Contact)) -> Result<(), PeerError> {
    run_threads(config, Box::new(on_ready))
}

/// Is not generic, so that the driver is compiled in this crate, next to the rest of a peer's code.
#[inline(never)]
fn run_threads(
    config: PeerConfig,
    on_ready: Box<dyn FnOnce(Contact) + '_>,
) -> Result<(), PeerError> {
    memory::configure_allocator();
    let resources = Resources::open(&config)?;
    let (store, state) = (resources.stores.opened[0].1.clone(), resources.state.clone());
    let control_runtime =
        Builder::new_current_thread().thread_keep_alive(THREAD_KEEP_ALIVE).enable_all().build();
    let control_runtime = control_runtime.map_err(PeerError::Runtime)?;
    let bulk_runtime = Builder::new_multi_thread()
        .thread_name("bulk")
        .worker_threads(BULK_WORKER_COUNT)
        .max_blocking_threads(MAX_BLOCKING_THREAD_COUNT)
        .thread_keep_alive(THREAD_KEEP_ALIVE)
        .enable_all()
        .build()
        .map_err(PeerError::Runtime)?;
    let client_runtime =
        Builder::new_multi_thread().thread_name("clients").worker_threads(1).enable_all().build();
    let client_runtime = client_runtime.map_err(PeerError::Runtime)?;
    let (bulk, clients) = (bulk_runtime.handle().clone(), client_runtime.handle().clone());
    let (mut disks, mut disk_runtimes) = (Vec::new(), Vec::new());
    for (directory, store) in &resources.stores.opened {
        let runtimes = build_thread_pools().map_err(PeerError::Runtime)?;
        let pools = runtimes.each_ref().map(|runtime| runtime.handle().clone());
        disks.push(Disk::new(store.clone(), directory, bulk.clone(), pools));
        disk_runtimes.extend(runtimes);
    }
    let feature_level = resources.network.watch_feature_level();
    let disks = DiskSet::new(disks, resources.stores.failures.clone(), feature_level);

    let result =
        control_runtime.block_on(run_peer(config, resources, disks, bulk, clients, on_ready));
    drop(client_runtime);
    drop(control_runtime);
    bulk_runtime.shutdown_timeout(DISK_SHUTDOWN_TIMEOUT);
    disk_runtimes.into_iter().for_each(|runtime| runtime.shutdown_timeout(DISK_SHUTDOWN_TIMEOUT));
    if let Some(index_thread) = result? {
        index_thread.join();
    }
    state.persist_state(|_| {});
    if let Err(error) = state.write_updates(&store) {
        tracing::warn!(%error, "cannot write the peer's state at the exit");
    }
    Ok(())
}

async fn run_peer(
    config: PeerConfig,
    resources: Resources,
    disks: DiskSet,
    bulk: Handle,
    clients: Handle,
    on_ready: impl FnOnce(Contact),
) -> Result<Option<IndexThread>, PeerError> {
    let (network, state) = (resources.network.clone(), resources.state.clone());
    let storing_levels =
        feature_level::store_feature_levels(network.clone(), config.data_directory.clone());
    let address = config.listen_address;
    let client_context = clients.enter();
    let listener = network.listen(address).map_err(|cause| PeerError::Listen { address, cause })?;
    let (client_pool, requests) = ControlPool::with_kind(network.clone(), ConnectionKind::Client);
    drop(client_context);
    let bound_address = listener.local_address();
    let seeds = host::resolve_seeds(&config.seeds, true);
    let host_state = resources.measure_host(&config, &disks, bound_address, &seeds);
    let core = resources.build_core(&config, &disks, host_state, seeds.clone())?;
    let contact = core.view().local().contact;

    let (pool, events) = ControlPool::new(network.clone());
    pool.set_advertised_address(contact.address);
    let (command_sender, commands) = mpsc::channel(COMMAND_QUEUE_LENGTH);
    let plane = Arc::new(DataPlane {
        network,
        core: CoreHandle(command_sender),
        disk: disks.list_disks()[0].clone(),
        disks,
        limiter: Limiter::new(config.bandwidth_limit),
        pulls: Default::default(),
        writes: Default::default(),
    });
    let (client_queue, index_replies) = ClientQueue::new();
    let service = ClientService::new(client_pool.clone(), client_queue.clone(), bound_address);
    let (registry_pool, router) = service.share_routes();
    listener.issue_certificates(RootRegistry { pool: registry_pool, router });
    let bulk_context = bulk.enter();
    let cache =
        host_cache::start_cache(&config, plane.clone(), service.share_routes(), bound_address);
    drop(bulk_context);
    // The peers of a cluster on loopback stand for separate hosts, and share its clients as seeds.
    if !bound_address.ip().is_loopback() || cache.is_some() {
        clients.spawn(client_pool.clone().serve_host());
    }
    let shared_cache = cache.clone().filter(|_| config.is_sharing);
    let servers = Arc::new(BulkServers::new(plane.clone(), cache, config.is_sharing));
    if let Some(address) = config.metrics_address {
        let binding = tokio::net::TcpListener::bind(address).await;
        let listener = binding.map_err(|cause| PeerError::Listen { address, cause })?;
        tracing::info!(address = %listener.local_addr().unwrap_or(address), "serving metrics");
        tokio::spawn(metrics::serve_metrics(listener, servers.clone()));
    }
    let revocations = RevocationExchange::open(pool.clone(), &config.data_directory);
    let exchanging = tokio::spawn(exchange_revocations(revocations.clone(), plane.core.clone()));
    let credential_name = plane.network.identity().name.clone();
    tokio::spawn(join_monitor::monitor_join(pool.clone(), plane.core.clone()));
    forward_signals(&plane.core).map_err(PeerError::Runtime)?;
    bulk.spawn(state.clone().run(plane.disk.clone(), plane.core.clone()));
    let cursor = state.update_state(|it| it.scrub_cursor);
    for (disk, (directory, _)) in plane.disks.list_disks().iter().zip(&resources.stores.opened) {
        // A hung `open` on a bulk worker stops the timers of that runtime.
        tokio::spawn(disk_monitor::monitor_disk(plane.clone(), disk.clone()));
        let host = host_cache::PeerHost::new(plane.clone(), service.share_routes());
        bulk.spawn(chunk_scan::restore_chunks(plane.clone(), disk.clone(), host));
        bulk.spawn(background_scrub::run_background_scrub(
            plane.clone(),
            disk.clone(),
            directory.clone(),
            cursor,
            config.scrub_period,
        ));
    }
    let demotion = demotion::Demotion {
        data_directory: config.data_directory.clone(),
        core: plane.core.clone(),
        routes: service.share_routes(),
    };
    let (client_event_sender, client_events) = mpsc::channel(CLIENT_EVENT_QUEUE_LENGTH);
    let consensus =
        ConsensusPool::new(plane.network.clone(), contact.address, client_event_sender.clone());
    clients.spawn(service.clone().dispatch_requests(requests, client_event_sender));
    clients.spawn(service.send_replies(index_replies));
    let pools = ControlPools {
        peers: pool.clone(),
        control_runtime: Handle::current(),
        clients: client_pool,
        consensus: consensus.clone(),
    };
    clients.spawn(accept_connections(listener, pools, servers, bulk.clone()));
    bulk.spawn(memory::run_memory_release());
    bulk.spawn(demotion.run());
    bulk.spawn(plane.network.clone().follow_credential_file());
    bulk.spawn(enrollment::renew_certificates(plane.network.clone(), &config));
    let index_settings = index_thread::IndexSettings {
        path: resources.index_path,
        scrub_period: config.scrub_period,
        client_queue,
        consensus,
    };
    let config = Arc::new(config);
    let monitor = HostMonitor {
        config,
        plane: plane.clone(),
        state: state.clone(),
        bound_address,
        shared_cache,
    };
    bulk.spawn(monitor.run(Timer::new(&bulk).map_err(PeerError::Runtime)?, host_state, seeds));
    // It needs a descriptor, and a peer that has reported itself ready must not exit for lack of one.
    let timer = Timer::new(&Handle::current()).map_err(PeerError::Runtime)?;

    tracing::info!(peer_id = %contact.peer_id, address = %contact.address, "peer started");
    on_ready(contact);
    let control_loop =
        ControlLoop::new(core, pool, revocations, plane, state, bulk, index_settings);
    let index_thread = tokio::select! {
        result = control_loop.run(events, client_events, commands, timer) => result?,
        error = storing_levels => return Err(error),
        Ok(()) = exchanging => return Err(match MachineName::parse(&credential_name) {
            Some(_) => EnrollmentError::Revoked(credential_name).into(),
            None => PeerError::Revoked(credential_name),
        }),
    };
    tokio::time::sleep(EXIT_FLUSH_DELAY).await;
    Ok(index_thread)
}

/// Returns once the peer's own credential is revoked.
async fn exchange_revocations(revocations: RevocationExchange, core: CoreHandle) {
    let list_neighbors = || async {
        let neighbors = core.access_core(|core| {
            let local = core.view().local().contact;
            let contacts = core.view().list_contacts().chain(core.list_distant_index_peers());
            contacts.filter(|contact| *contact != local).collect()
        });
        neighbors.await.unwrap_or_default()
    };
    revocations.run(list_neighbors).await;
}

/// Each forwarded signal begins the leave or, if it has begun, ends it. SIGPWR announces a shutdown
/// and so a SIGTERM, which must not end the leave.
fn forward_signals(core: &CoreHandle) -> io::Result<()> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    let (mut power, core) = (signal(SignalKind::from_raw(libc::SIGPWR))?, core.clone());
    tokio::spawn(async move {
        let (mut is_announced, mut is_requested) = (false, false);
        loop {
            let is_request = tokio::select! {
                _ = terminate.recv() => true,
                _ = interrupt.recv() => true,
                _ = power.recv() => false,
            };
            if !(is_announced || is_requested) || is_request && is_requested {
                core.send_input(PeerInput::Leave).await;
            }
            is_announced |= !is_request;
            is_requested |= is_request;
        }
    });
    Ok(())
}
