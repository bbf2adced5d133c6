//! One random run: a workload under faults, then the checks of safety and convergence.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use clap::ValueEnum;
use heronfs_client::{ErrorKind, Result};
use heronfs_peer::PeerFault;
use heronfs_peer::uptime::UptimeRating;
use heronfs_proto::consensus::TARGET_VOTER_COUNT;
use heronfs_proto::index::{DEFAULT_RETENTION, Mutation, Query, UPLOAD_TIMEOUT};
use heronfs_proto::path::{Name, RemotePath};
use heronfs_proto::{CHUNKS_PER_SEGMENT, MAX_COPIES, MIN_COPIES, RingKey};
use heronfs_routing::{Group, Router};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::random_faults::FaultInjector;
use crate::timeouts::check_timeouts;
use crate::{
    CachedFile, ClientIo, Counters, FileVersion, Forgery, HostId, PeerSettings, Simulation,
    SimulationConfig,
};

/// In one of this many runs, faults affect only two of 9 or more peers, and no operation may fail.
const MILD_SEED_PERIOD: u64 = 8;
/// In one of this many runs the check of the reclaim waits for the upload timeout, which is costly.
const LEAK_CHECK_SEED_PERIOD: u64 = 15;
/// One of this many runs ends with failures in a full cluster, and one with read-only disks.
const FINAL_FAULT_SEED_PERIOD: u64 = 7;
/// One of this many runs with storage peers starts without them, and migrates.
const MIGRATION_SEED_PERIOD: u64 = 3;
const CLIENT_COUNT: usize = 3;
/// Clients write these concurrently.
const SHARED_PATH_COUNT: usize = 4;
/// These are written before the faults and then only read.
const CONSTANT_PATH_COUNT: usize = 4;
const FAULT_PHASE_DURATION: Duration = Duration::from_secs(60);
/// The index answers this soon after the last fault has ended.
const INDEX_RECOVERY_TIMEOUT: Duration = Duration::from_secs(120);
/// A peer notices a read-only disk within this time.
const DISK_FAILURE_TIMEOUT: Duration = Duration::from_secs(65);
/// A voter holds a request for at most this long.
const REQUEST_HOLD_TIME: Duration = Duration::from_secs(5);
/// The chunks of a dead blob disappear within this time.
const RECLAIM_TIMEOUT: Duration = Duration::from_secs(120);
/// A retention that no run reaches, even with its clock steps.
const LONG_RETENTION: Duration = Duration::from_secs(86_400);
/// The share of the writes of [`run_seed_with_stripes`] that have several segments.
const STRIPED_SHARE: f64 = 0.15;
/// A quota that no run reaches. Uploads reserve their bytes under it.
const QUOTA_BYTES: u64 = 1 << 50;
/// The longest range that the workload reads, in blocks. From 64 on, a read uses every holder.
const MAX_READ_BLOCK_COUNT: u32 = 80;

/// What happened in a run that violated nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RunReport {
    /// Equal for equal seeds and code.
    pub trace_hash: u64,
    /// The virtual time.
    pub duration: Duration,
    /// The faults that were injected.
    pub fault_count: usize,
    /// The client operations that got an answer during the faults.
    pub answered_operation_count: usize,
    /// Those that were unavailable or whose outcome is unknown.
    pub failed_operation_count: usize,
    /// The time from the end of the faults until the index accepted a write.
    pub index_recovery_time: Duration,
    /// An upper bound on the time from the end of the faults until every chunk had 3 to 6 copies.
    /// With a Byzantine peer, the longest time from a failure until every chunk had 2 honest holders.
    /// With bad holders, the time of the repair beside them.
    pub repair_time: Duration,
    /// The totals of the simulation.
    pub counters: Counters,
}

/// Runs the cluster, the workload and the faults that `seed` selects.
///
/// # Panics
/// If an invariant is violated, or the cluster does not converge after the faults.
pub fn run_seed(seed: u64) -> RunReport {
    run_random_cluster(seed, Variant::Plain)
}

/// Like [`run_seed`], but most files have one chunk and are packed, so that live and dead ones share
/// their segments.
pub fn run_seed_with_packs(seed: u64) -> RunReport {
    run_random_cluster(seed, Variant::Packs)
}

/// Like [`run_seed`], with up to 60 storage peers beside the index peers. In some runs they are index
/// peers at first, and are enrolled when the faults begin.
pub fn run_seed_with_roles(seed: u64) -> RunReport {
    run_random_cluster(seed, Variant::Roles)
}

/// Like [`run_seed`], with 22 to 90 peers of which up to a fifth have several ring positions. Capacities
/// and limits of positions change among the faults. Every third run has storage peers too.
pub fn run_seed_with_large_peers(seed: u64) -> RunReport {
    run_random_cluster(seed, Variant::LargePeers)
}

/// Like [`run_seed`], but some files have several segments, which are striped and uploaded in parallel.
pub fn run_seed_with_stripes(seed: u64) -> RunReport {
    run_random_cluster(seed, Variant::Stripes)
}

/// Like [`run_seed_with_roles`], but one storage peer makes a random subset of the [`Forgery`] kinds, and
/// only one other disk is damaged. Repair and reads are checked before that peer is revoked.
pub fn run_seed_with_byzantine_peer(seed: u64) -> RunReport {
    run_random_cluster(seed, Variant::Byzantine)
}

/// Like [`run_seed`], but it ends with a repair beside peers that keep a hung disk, a quota, or a slow
/// or lossy link.
pub fn run_seed_with_bad_holders(seed: u64) -> RunReport {
    run_random_cluster(seed, Variant::BadHolders)
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Variant {
    BadHolders,
    Byzantine,
    Plain,
    Packs,
    Roles,
    Stripes,
    LargePeers,
}

fn run_random_cluster(seed: u64, variant: Variant) -> RunReport {
    let is_byzantine = variant == Variant::Byzantine;
    let packs_files = variant == Variant::Packs || is_byzantine && seed % 5 == 4;
    let is_mild = seed % MILD_SEED_PERIOD == MILD_SEED_PERIOD - 1;
    let (mut simulation, demoted_ids) = start_cluster(seed, is_mild, variant);
    let volume: Name = "data".parse().expect("the name is valid");
    let root = RemotePath::from_volume(volume.clone());
    let build_path = |index| root.join(&format!("file{index}")).expect("the name is valid");
    let paths: Rc<[_]> = (0..SHARED_PATH_COUNT + CONSTANT_PATH_COUNT).map(build_path).collect();
    let clients: Vec<_> = (0..CLIENT_COUNT).map(|_| simulation.add_client()).collect();
    let retention = create_files(&mut simulation, clients[0], paths.clone(), is_mild);

    if is_byzantine {
        compromise_last_peer(&mut simulation);
    }
    let is_stopped = Rc::new(Cell::new(false));
    let workloads: Vec<_> = (clients.iter())
        .map(|&client| {
            let (paths, is_stopped) = (paths.clone(), is_stopped.clone());
            simulation.start_operation(client, async move |mut io| {
                io.packs_files = packs_files;
                io.stripes_files = variant == Variant::Stripes;
                run_workload(io, &paths, &is_stopped).await
            })
        })
        .collect();
    let (owner, is_owner_stopped) = (simulation.add_client(), is_stopped.clone());
    let timeout_check = simulation.start_operation(owner, async move |io| {
        check_timeouts(io, &volume, &is_owner_stopped).await
    });
    let groups = vec![root.group_key(), root.group_key(), RingKey::root_group()];
    let mut injector = FaultInjector::new(&mut simulation, clients, groups, is_mild);
    demoted_ids.into_iter().for_each(|host_id| simulation.demote_peer(host_id));
    if variant == Variant::LargePeers {
        injector.enable_resizing();
    }
    injector.inject_faults(&mut simulation, FAULT_PHASE_DURATION);
    is_stopped.set(true);
    tracing::info!(time = ?simulation.now(), "the faults have ended");

    let (verifier, faults_ended_at) = (simulation.add_client(), simulation.now());
    let last_path = build_path(paths.len());
    // A forged event makes a writer discard a chunk that too few peers have, so its commit is refused.
    let may_fail_writes = simulation.has_forgery(Forgery::UploadEvents);
    let last_write = simulation.start_operation(verifier, async move |mut io| {
        io.timeout = INDEX_RECOVERY_TIMEOUT;
        let start = io.now();
        let result = match may_fail_writes {
            true => io.mutate(&last_path.volume, Mutation::SetQuota(None)).await.map(drop),
            false => io.put(&last_path, 1).await.map(drop),
        };
        result.map(|()| io.now() - start)
    });
    simulation.force_undecidable_recoveries(&root.volume);
    let index_recovery_time =
        simulation.wait_for_operation(last_write).expect("a write succeeds after the faults");
    assert!(index_recovery_time < INDEX_RECOVERY_TIMEOUT, "it took {index_recovery_time:?}");
    let results: Vec<_> =
        workloads.into_iter().flat_map(|handle| simulation.wait_for_operation(handle)).collect();
    let is_monotonic = simulation.wait_for_operation(timeout_check);
    let error_count = simulation.hosts.iter().filter(|host| host.wall_clock_error != 0).count();
    assert!(is_monotonic || error_count > 1, "one wrong clock has moved the time of commands");
    let failed_operation_count = results.iter().filter(|&&is_answered| !is_answered).count();
    assert!(
        !is_mild || may_fail_writes || failed_operation_count == 0,
        "{failed_operation_count} operations failed, although at most two peers had faults"
    );
    let byzantine_repair_time =
        is_byzantine.then(|| check_byzantine_tolerance(&mut simulation, verifier, root.clone()));
    let faults_ended_at = if is_byzantine { simulation.now() } else { faults_ended_at };
    let (files, repair_time) =
        check_convergence(&mut simulation, verifier, root.clone(), faults_ended_at);
    let mut repair_time = byzantine_repair_time.unwrap_or(repair_time);
    check_reclaim(&mut simulation, &files, retention, is_byzantine);
    if variant == Variant::LargePeers {
        simulation.check_ring_settles(&files);
    }
    if seed % FINAL_FAULT_SEED_PERIOD == 2 {
        check_repair_of_read_only_disks(&mut simulation, &files);
    }
    if variant == Variant::BadHolders {
        repair_time = simulation.check_repair_beside_bad_holders(&files, &root);
    } else {
        check_loss_of_two_peers(&mut simulation, root.clone());
        if seed % FINAL_FAULT_SEED_PERIOD == 1 {
            simulation.wait_for_settled_copies(&files);
            simulation.check_repair_in_full_cluster(&root);
        }
    }
    RunReport {
        trace_hash: simulation.get_trace_hash(),
        duration: simulation.now(),
        fault_count: injector.fault_count,
        answered_operation_count: results.len() - failed_operation_count,
        failed_operation_count,
        index_recovery_time,
        repair_time,
        counters: simulation.counters(),
    }
}

/// Also returns the peers to demote.
fn start_cluster(seed: u64, is_mild: bool, variant: Variant) -> (Simulation, Vec<HostId>) {
    let has_large_peers = variant == Variant::LargePeers;
    let has_roles =
        matches!(variant, Variant::Roles | Variant::Byzantine) || has_large_peers && seed % 3 == 1;
    let mut random = ChaCha8Rng::seed_from_u64(!seed);
    let mut config = SimulationConfig::new(seed);
    config.parameters.target_copies = MAX_COPIES.min(random.random_range(MIN_COPIES..10));
    config.latency.end *= *[1, 1, 5, 25].choose(&mut random).expect("there are factors");
    config.disk_latency.end *= *[1, 1, 4, 20].choose(&mut random).expect("there are factors");
    config.index_scrub_period =
        Duration::from_secs(*[5, 30, 86_400].choose(&mut random).expect("there are periods"));
    if seed % 2 == 1 {
        // Every index counts as large.
        config.catch_up_limits.large_record_count = 0;
        config.catch_up_limits.retained_entry_count = 4;
    }
    if !is_mild {
        config.client_timeout = random.random_range(Duration::from_secs(4)..config.client_timeout);
    }
    let mut simulation = Simulation::new(config);
    // Above 20 peers swarms are partial, and above 41 neighbor sets are.
    let peer_count = match random.random_range(0..20) {
        _ if has_large_peers && has_roles => random.random_range(20..30),
        _ if has_large_peers => random.random_range(22..=70),
        0 => random.random_range(42..60),
        1..4 => random.random_range(15..42),
        4..9 if !is_mild => random.random_range(3..9),
        _ => random.random_range(9..15),
    };
    let zone_count = random.random_range(1..5);
    let further_count =
        if has_roles { *[2, 10, 60].choose(&mut random).expect("there are counts") } else { 0 };
    let is_migration = variant != Variant::Byzantine
        && peer_count >= TARGET_VOTER_COUNT
        && seed.is_multiple_of(MIGRATION_SEED_PERIOD);
    if has_roles {
        simulation.config.index_peer_count = peer_count + usize::from(is_migration) * further_count;
    }
    for index in 0..peer_count + further_count {
        let zone = format!("zone{}", index % zone_count);
        let uptime = UptimeRating::from_setting(random.random_bool(0.7));
        simulation.add_peer(PeerSettings { zone, uptime, ..PeerSettings::default() });
    }
    if has_large_peers {
        let large_count = random.random_range(1..=peer_count / 5);
        for &host_id in simulation.list_peers().sample(&mut random, large_count) {
            simulation.scale_capacity(
                host_id,
                *[10, 50, 1000].choose(&mut random).expect("there are factors"),
            );
        }
    }
    simulation.list_peers().into_iter().for_each(|host_id| simulation.start_peer(host_id));
    simulation.advance_time(Duration::from_secs(4));
    let demoted_ids = simulation.list_peers().into_iter().skip(peer_count).filter(|_| is_migration);
    (simulation, demoted_ids.collect())
}

fn compromise_last_peer(simulation: &mut Simulation) {
    let host_id = *simulation.list_peers().last().expect("there are peers");
    let share = simulation.random.random_range(0.15..0.9);
    let mut forgeries = Forgery::value_variants().to_vec();
    forgeries.retain(|_| simulation.random.random_bool(share));
    simulation.compromise_peer(host_id, &forgeries);
}

/// Checks that repair works beside the Byzantine peer, and that every file is readable after one
/// more failure. Then revokes that peer, and returns the longest repair.
fn check_byzantine_tolerance(
    simulation: &mut Simulation,
    client: HostId,
    root: RemotePath,
) -> Duration {
    let files = list_final_files(simulation, client, &root);
    let repair_time = simulation.check_repair_beside_byzantine_peer(&files);
    let chunk_id = simulation.history.get_content(files[0].blob_id)[0];
    simulation.destroy_copies_of_holder(&files, chunk_id);
    simulation.run_operation(client, async move |mut io| {
        io.timeout = INDEX_RECOVERY_TIMEOUT;
        read_all_files(&io, &root).await.expect("every file is readable beside a Byzantine peer");
    });
    simulation.revoke_byzantine_peer();
    repair_time
}

/// Returns the retention of the volume.
fn create_files(
    simulation: &mut Simulation,
    client: HostId,
    paths: Rc<[RemotePath]>,
    is_mild: bool,
) -> Duration {
    let retentions = [Duration::ZERO, Duration::from_secs(10), LONG_RETENTION];
    let retention = *retentions.choose(&mut simulation.random).expect("there are values");
    let quota = simulation.random.random_bool(0.5).then_some(QUOTA_BYTES);
    // A read fails without any fault if its version is replaced and reclaimed meanwhile.
    let retention = if is_mild { DEFAULT_RETENTION } else { retention };
    simulation.run_operation(client, async move |io| {
        io.bootstrap().await;
        io.create_volume(&paths[0].volume, retention).await;
        io.mutate(&paths[0].volume, Mutation::SetQuota(quota)).await.expect("the quota is set");
        for (path, chunk_count) in
            paths[SHARED_PATH_COUNT..].iter().zip([1, 3, 8, CHUNKS_PER_SEGMENT + 1])
        {
            io.put(path, chunk_count).await.expect("a write succeeds before the faults");
        }
    });
    retention
}

/// Makes random calls until `is_stopped`. Returns, for each, whether it got a definite answer.
async fn run_workload(
    mut io: ClientIo,
    paths: &[RemotePath],
    is_stopped: &Cell<bool>,
) -> Vec<bool> {
    let (mut random, mut results) = (io.create_random(), Vec::new());
    let mut cached_file = CachedFile::new(paths[0].clone());
    let max_interval = Duration::from_millis(random.random_range(200..3000));
    while !is_stopped.get() {
        if random.random_bool(0.2) {
            io.router = Router::new(io.router.list_seeds());
        }
        let result = match random.random_bool(0.15) {
            true => cached_file.read(&io).await.map(drop),
            false => run_random_operation(&io, paths, &mut random).await,
        };
        let result =
            result.inspect_err(|error| tracing::info!(%error, "an operation returned an error"));
        results.push(match result.map_err(|error| (error.kind(), error)) {
            Ok(()) | Err((ErrorKind::NotFound | ErrorKind::Conflict, _)) => true,
            Err((ErrorKind::Unavailable | ErrorKind::NoSpace | ErrorKind::OutcomeUnknown, _)) => {
                false
            }
            Err((_, error)) => panic!("an operation failed with {error:?}"),
        });
        io.sleep(random.random_range(Duration::ZERO..max_interval)).await;
    }
    results
}

async fn run_random_operation(
    io: &ClientIo,
    paths: &[RemotePath],
    random: &mut ChaCha8Rng,
) -> Result<()> {
    let (path, chunk_count) =
        (&paths[random.random_range(0..SHARED_PATH_COUNT)], random.random_range(1..4));
    let chunk_count = if io.packs_files && random.random_bool(0.8) { 1 } else { chunk_count };
    let chunk_count = match io.stripes_files && random.random_bool(STRIPED_SHARE) {
        true => random.random_range(CHUNKS_PER_SEGMENT + 2..3 * CHUNKS_PER_SEGMENT),
        false => chunk_count,
    };
    match random.random_range(0..13) {
        0..3 => io.put(path, chunk_count).await.map(drop),
        3 => {
            let expected = io.open(path).await?;
            let blob = io.upload_blob(&path.volume, chunk_count).await?;
            io.commit_blob(path, blob, Some(expected)).await.map(drop)
        }
        4 => io.remove(path).await,
        5 => io.list(&path.volume).await.map(drop),
        6 | 7 => io.open(path).await.map(drop),
        8..11 => {
            // An edit of a copy shares blobs between two paths.
            let other_path = paths.choose(random).expect("there are paths");
            let source = if random.random_bool(0.3) { other_path } else { path };
            let start = random.random_range(0..8);
            io.edit(source, path, start..start + chunk_count.min(2)).await.map(drop)
        }
        _ => {
            let file = io.open(paths.choose(random).expect("there are paths")).await?;
            let Some(file) = file else { return Ok(()) };
            let chunk_blocks = io.parameters.chunk_size.block_count();
            let segment_blocks = chunk_blocks * CHUNKS_PER_SEGMENT;
            // Half of the reads are in the last chunk, which may have a segment of its own.
            let first_chunk = (file.chunk_count - 1) * u32::from(random.random_bool(0.5));
            let start =
                random.random_range(first_chunk * chunk_blocks..file.chunk_count * chunk_blocks);
            let block_count =
                *[1, 1, 4, MAX_READ_BLOCK_COUNT].choose(random).expect("there are counts");
            let end = (start + block_count).min(file.chunk_count * chunk_blocks);
            let blocks = start..end.min((start + 1).next_multiple_of(segment_blocks));
            io.read_blocks(file.blob_id, vec![blocks]).await
        }
    }
}

/// Checks that dead blobs disappear, and that exactly those blobs die that no version retains.
/// If `has_forged_blobs`, peers may have pulled chunks of which the index knows nothing.
fn check_reclaim(
    simulation: &mut Simulation,
    files: &[FileVersion],
    retention: Duration,
    has_forged_blobs: bool,
) {
    simulation.wait_until(RECLAIM_TIMEOUT, |simulation| {
        simulation.list_unreclaimed_segments().is_empty()
    });
    let has_true_clocks = simulation.hosts.iter().all(|host| host.wall_clock_error == 0);
    if retention >= LONG_RETENTION {
        let mut dead_ids = simulation.dead_blobs.keys();
        let lost_id = dead_ids.find(|blob_id| simulation.acknowledged_blobs.contains(blob_id));
        assert_eq!(lost_id, None, "a retained blob was declared dead");
    } else if has_true_clocks
        && !has_forged_blobs
        && simulation.config.seed.is_multiple_of(LEAK_CHECK_SEED_PERIOD)
    {
        let chunk_ids = files.iter().flat_map(|file| simulation.history.get_content(file.blob_id));
        let listed_ids = BTreeSet::from_iter(chunk_ids.map(|chunk_id| chunk_id.blob_id));
        let is_unlisted = |blob_id| !listed_ids.contains(&blob_id);
        simulation.wait_until(UPLOAD_TIMEOUT + RECLAIM_TIMEOUT, |simulation| {
            simulation.list_segments_of(is_unlisted).is_empty()
        });
    }
}

/// Checks that the copies on two disks that stay read-only are replaced. Such a peer cannot vote, so
/// the fault is permanent only now that no index group is in a recovery.
fn check_repair_of_read_only_disks(simulation: &mut Simulation, files: &[FileVersion]) {
    let mut peers = simulation.list_peers_in_service();
    if simulation.count_index_peers(&peers) >= TARGET_VOTER_COUNT {
        peers.shuffle(&mut simulation.random);
        peers[..2].iter().for_each(|&host_id| simulation.set_disk_read_only(host_id, true));
        simulation.wait_until(DISK_FAILURE_TIMEOUT, |simulation| {
            let mut cores = peers[..2].iter().filter_map(|&host_id| simulation.get_core(host_id));
            cores.all(|core| core.has_fault(PeerFault::DiskFailed))
        });
        simulation.wait_for_settled_copies(files);
    }
}

/// Checks that every file survives the failure of any two peers and that writes continue, if enough
/// peers remain for a quorum.
fn check_loss_of_two_peers(simulation: &mut Simulation, root: RemotePath) {
    let mut peers = simulation.list_peers_in_service();
    if simulation.count_index_peers(&peers) >= 5 {
        peers.shuffle(&mut simulation.random);
        for &host_id in &peers[..2] {
            simulation.power_off(host_id);
        }
        let client = simulation.add_client();
        simulation.run_operation(client, async move |io| {
            read_all_files(&io, &root)
                .await
                .expect("every file is readable after two peers failed");
            let path = root.join("last").expect("the name is valid");
            io.put(&path, 1).await.expect("a write succeeds after two peers failed");
        });
        simulation.check_history();
    }
}

async fn read_all_files(io: &ClientIo, root: &RemotePath) -> Result<()> {
    for (path, _) in io.list(&root.volume).await? {
        io.read(&root.with_path(path)).await?;
    }
    Ok(())
}

/// Returns the files after the workload, checks the history, and has every peer scrub its disk.
fn list_final_files(
    simulation: &mut Simulation,
    client: HostId,
    root: &RemotePath,
) -> Vec<FileVersion> {
    // A write whose outcome is unknown may still be on its way, and would replace a listed file.
    simulation.wait_for_stalled_packets();
    simulation.advance_time(REQUEST_HOLD_TIME);
    let volume = root.volume.clone();
    let listing = simulation.run_operation(client, async move |io| io.list(&volume).await);
    let (_, files): (Vec<_>, Vec<FileVersion>) =
        listing.expect("a listing succeeds after the faults").into_iter().unzip();
    simulation.check_history();
    simulation.list_peers().into_iter().for_each(|host_id| simulation.scrub_disk(host_id));
    files
}

/// Checks that the history is linearizable, that the copies settle and that every file is readable.
/// Returns the files and the repair time, measured from `faults_ended_at`.
fn check_convergence(
    simulation: &mut Simulation,
    client: HostId,
    root: RemotePath,
    faults_ended_at: Duration,
) -> (Vec<FileVersion>, Duration) {
    let files = list_final_files(simulation, client, &root);
    let repair_time = simulation.wait_for_settled_copies_since(&files, faults_ended_at);
    simulation.run_operation(client, async move |io| {
        read_all_files(&io, &root).await.expect("every file is readable after the repair");
        let query = Query::GetVolume(root.volume.clone());
        io.query(Group::Root, query).await.expect("the root group answers after the faults");
    });
    simulation.check_history();
    (files, repair_time)
}
