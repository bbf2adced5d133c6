//! One run: the cluster, its clients, the faults and the final reads.

mod clients;
mod copies;
mod faults;

use std::fs;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, ensure};
use heronfs_check::history::History;
use heronfs_local::{ClusterOptions, LocalCluster, VOLUME};
use heronfs_proto::ChunkSize;
use heronfs_workload::{CommandRunner, derive_number};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use self::clients::{
    Catalog, CliClient, Client, Daemon, Generator, LibraryClient, MountClient, S3Client,
};
use self::copies::check_convergence;
use self::faults::{FIRST_GROUP_ID, FaultInjector};

/// Two blocks, so that small files have several chunks.
pub(crate) const CHUNK_BYTES: u64 = 128 << 10;
/// Short enough that reclaim runs during the faults, and longer than any read.
const RETENTION: &str = "90s";
/// Small enough that the cache evicts during a run.
const CACHE_ARGUMENT: &str = "--cache-size=64MiB";
/// An operation of a few steps, each with a timeout of 30 s, that takes longer than this hangs.
const MAX_OPERATION_DURATION: Duration = Duration::from_secs(150);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The settings of [`record_history`].
#[derive(Clone, Debug)]
pub struct RunOptions {
    /// The `heronfs` binary.
    pub program: PathBuf,
    /// An empty directory for the cluster, the mount points and the logs.
    pub directory: PathBuf,
    /// Selects the faults and the requests. The interleaving of processes still varies.
    pub seed: u64,
    /// The number of peers.
    pub peer_count: usize,
    /// The number of clients that run commands.
    pub cli_client_count: usize,
    /// The number of library clients in this process.
    pub library_client_count: usize,
    /// The number of clients with a mount each. They need `/dev/fuse`.
    pub mount_client_count: usize,
    /// The number of clients with an S3 endpoint each. They need `curl` 7.84 or later.
    pub s3_client_count: usize,
    /// Whether to change nftables rules. The process must have its own network namespace.
    pub has_partitions: bool,
    /// Whether the clients read through the cache of a peer, which the faults then favor.
    pub has_cache: bool,
    /// Whether the clients use snapshots and protection, in a volume that retains no versions.
    pub has_snapshots: bool,
    /// If it is set, all but the index peers are enrolled, with certificates of this lifetime.
    pub certificate_lifetime: Option<Duration>,
    /// With `certificate_lifetime`: the index peers are the 5 seeds, and further ones up to this number.
    pub index_peer_count: usize,
    /// Whether `directory` has a stopped cluster to use, with the default chunk size.
    pub reopens_cluster: bool,
    /// No fault starts after this time.
    pub duration: Duration,
    /// The longest time for which a fault lasts.
    pub max_fault_duration: Duration,
    /// The time for which the copies must stay in place at the end.
    pub stable_duration: Duration,
}

impl RunOptions {
    /// Returns the settings of a run of one minute that needs no privileges.
    pub fn new(program: PathBuf, directory: PathBuf) -> Self {
        Self {
            program,
            directory,
            seed: 0,
            peer_count: 16,
            cli_client_count: 4,
            library_client_count: 0,
            mount_client_count: 0,
            s3_client_count: 0,
            has_partitions: false,
            has_cache: false,
            has_snapshots: false,
            certificate_lifetime: None,
            index_peer_count: 0,
            reopens_cluster: false,
            duration: Duration::from_secs(60),
            max_fault_duration: Duration::from_secs(45),
            stable_duration: Duration::from_secs(20),
        }
    }

    fn create_random(&self, label: &str) -> ChaCha8Rng {
        ChaCha8Rng::seed_from_u64(derive_number(self.seed, label))
    }
}

/// Runs clients under faults, reads every file once more, and counts the copies on disk.
/// An error is a failure of the test set-up; violations are in the history.
pub fn record_history(options: &RunOptions) -> Result<History> {
    record_history_beside(options, |_| {})
}

/// Like [`record_history`], and runs `task` during the faults. The clients continue until it has ended.
pub fn record_history_beside(
    options: &RunOptions,
    task: impl FnOnce(&LocalCluster) + Send,
) -> Result<History> {
    record_scenario(options, |injector, history| {
        let cluster = injector.cluster;
        thread::scope(|scope| {
            scope.spawn(|| task(cluster));
            while injector.run_start.elapsed() < options.duration {
                injector.inject_fault(history)?;
            }
            Ok(())
        })
    })
}

/// Like [`record_history`], but runs `scenario` instead of faults, so that no operation may fail.
pub fn record_history_during(
    options: &RunOptions,
    scenario: impl FnOnce(&LocalCluster),
) -> Result<History> {
    record_scenario(options, |injector, _| {
        scenario(injector.cluster);
        Ok(())
    })
}

fn record_scenario(
    options: &RunOptions,
    run_scenario: impl FnOnce(&mut FaultInjector<'_>, &mut History) -> Result<()>,
) -> Result<History> {
    let cluster = start_cluster(options)?;
    let (mut daemons, catalog, run_start) = (Vec::new(), Catalog::default(), Instant::now());
    let clients = start_clients(options, &cluster, &mut daemons)?;
    let build_generator = |(client_index, client)| Generator {
        client_index,
        client,
        catalog: &catalog,
        random: options.create_random(&format!("client {client_index}")),
        run_start,
        has_snapshots: options.has_snapshots,
        operations: Vec::new(),
    };
    let mut generators: Vec<_> = clients.into_iter().enumerate().map(build_generator).collect();
    let random = options.create_random("faults");
    let mut injector =
        FaultInjector { cluster: &cluster, daemons: &daemons, options, random, run_start };
    let mut history =
        History { max_operation_duration: Some(MAX_OPERATION_DURATION), ..History::default() };

    let is_finished = AtomicBool::new(false);
    let run_client = |generator: &mut Generator<'_>| {
        while !is_finished.load(Ordering::Relaxed) {
            generator.run_step()?;
        }
        Ok(())
    };
    run_clients(&mut generators, run_client, || {
        let result = catch_unwind(AssertUnwindSafe(|| run_scenario(&mut injector, &mut history)));
        is_finished.store(true, Ordering::Relaxed);
        result.unwrap_or_else(|panic| resume_unwind(panic))
    })?;

    let (directories, client_count) = (catalog.list_directories(), generators.len());
    let read_share = |generator: &mut Generator<'_>| {
        let mut share = directories.iter().skip(generator.client_index).step_by(client_count);
        share.try_for_each(|directory| generator.read_directory(directory))
    };
    run_clients(&mut generators, read_share, || {
        check_convergence(&cluster, options.stable_duration, &mut history)
    })?;

    history.operations = generators.into_iter().flat_map(|client| client.operations).collect();
    history.operations.sort_by_key(|operation| operation.start);
    for peer in cluster.peers() {
        let log = fs::read_to_string(peer.log_path())?;
        let panics = log.lines().filter(|line| line.contains("panicked"));
        history.cluster_violations.extend(panics.map(|line| format!("{}: {line}", peer.address())));
    }
    Ok(history)
}

/// Calls `run_client` for each generator on its own thread, and meanwhile `run_main` on this one.
fn run_clients(
    generators: &mut [Generator<'_>],
    run_client: impl Fn(&mut Generator<'_>) -> Result<()> + Sync,
    run_main: impl FnOnce() -> Result<()>,
) -> Result<()> {
    thread::scope(|scope| {
        let threads: Vec<_> =
            generators.iter_mut().map(|generator| scope.spawn(|| run_client(generator))).collect();
        run_main()?;
        threads
            .into_iter()
            .try_for_each(|thread| thread.join().map_err(|_| anyhow!("a client panicked"))?)
    })
}

fn start_cluster(options: &RunOptions) -> Result<LocalCluster> {
    let directory = options.directory.join("cluster");
    ensure!(
        options.reopens_cluster || !directory.exists(),
        "{} exists, expected a new directory",
        directory.display()
    );
    let mut cluster_options =
        ClusterOptions::new(options.program.clone(), directory, options.peer_count);
    if !options.reopens_cluster {
        cluster_options.parameters.chunk_size = ChunkSize::try_from(CHUNK_BYTES)?;
    }
    cluster_options.first_group_id = options.has_partitions.then_some(FIRST_GROUP_ID);
    cluster_options.peer_arguments.extend(options.has_cache.then(|| CACHE_ARGUMENT.to_owned()));
    cluster_options.certificate_lifetime = options.certificate_lifetime;
    cluster_options.index_peer_count = options.index_peer_count;
    let cluster = LocalCluster::start(cluster_options)?;
    let retention = if options.has_snapshots { "0s" } else { RETENTION };
    let output =
        cluster.build_client_command().args(["volume", "retention", VOLUME, retention]).output()?;
    ensure!(output.status.success(), "retention: {}", String::from_utf8_lossy(&output.stderr));
    Ok(cluster)
}

/// Returns the clients. Those with a daemon are first, in the order of `daemons`.
fn start_clients(
    options: &RunOptions,
    cluster: &LocalCluster,
    daemons: &mut Vec<Daemon>,
) -> Result<Vec<Box<dyn Client>>> {
    let runner = CommandRunner::for_cluster(cluster);
    let mut clients: Vec<Box<dyn Client>> = Vec::new();
    for index in 0..options.mount_client_count {
        let mount_point = options.directory.join(format!("mount-{index}"));
        let (client, daemon) = MountClient::start(&runner, &mount_point)?;
        clients.push(Box::new(client));
        daemons.push(daemon);
    }
    for index in 0..options.s3_client_count {
        let log_path = options.directory.join(format!("s3-{index}.log"));
        let (client, daemon) = S3Client::start(&runner, &log_path)?;
        clients.push(Box::new(client));
        daemons.push(daemon);
    }
    for _ in 0..options.cli_client_count {
        clients.push(Box::new(CliClient::new(runner.clone())));
    }
    for _ in 0..options.library_client_count {
        clients.push(Box::new(LibraryClient::connect(cluster)?));
    }
    Ok(clients)
}

/// Calls `poll` until it returns a value. Returns `None` after `timeout`.
pub(crate) fn wait_until<T>(
    timeout: Duration,
    mut poll: impl FnMut() -> Result<Option<T>>,
) -> Result<Option<T>> {
    let start = Instant::now();
    loop {
        let value = poll()?;
        if value.is_some() || start.elapsed() > timeout {
            return Ok(value);
        }
        thread::sleep(POLL_INTERVAL);
    }
}
