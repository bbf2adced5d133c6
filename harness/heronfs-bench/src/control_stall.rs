//! `control-stall`: the longest wait for a peer's control thread while peers with many small files
//! fail and return.

use std::net::SocketAddr;
use std::thread;
use std::time::Duration;

use anyhow::ensure;
use clap::Args;
use heronfs_client::{Client, ClientConfig, Credential};
use heronfs_local::{LocalCluster, LocalPeer, VOLUME};
use heronfs_proto::admin::PeerStatus;
use heronfs_proto::hash_tree::hash_block;
use heronfs_proto::{BlobId, ChunkId, ClusterParameters, VolumeId};
use heronfs_store::{Store, StoreOptions};
use rand::SeedableRng;
use rand::seq::index::sample;
use rand_chacha::ChaCha8Rng;
use tokio::runtime::Runtime;
use tokio::time::{Instant, sleep};

use crate::index_load::find_leader;
use crate::local_job::ClusterArguments;

const PROBE_INTERVAL: Duration = Duration::from_millis(10);
/// One peer in this many fails.
const FAILURE_RATIO: usize = 5;
/// The index has never reached this epoch, so it does not declare these blobs dead.
const UNUSED_EPOCH: u64 = u64::MAX;

#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    /// Number of files of one byte. Their chunks are written to the peers' disks, without names
    #[arg(long, value_name = "N", default_value_t = 500_000)]
    files: u64,
    /// Length of each phase
    #[arg(long, value_name = "DURATION", default_value = "10s")]
    phase_duration: humantime::Duration,
}

pub fn run_benchmark(arguments: Arguments) -> anyhow::Result<()> {
    arguments.cluster.run_with_cluster(|cluster| {
        let runtime = Runtime::new()?;
        let _context = runtime.enter();
        let credential = Credential::load(cluster.admin_credential_path())?;
        let admin = Client::new(&credential, ClientConfig::new(cluster.seeds().to_vec()))?;
        let volume_id = runtime.block_on(admin.get_volume_info(&VOLUME.parse()?))?.volume_id;
        let indexes = Vec::from_iter(0..cluster.peers().len());
        cluster.kill_peers(&indexes);
        store_chunks(cluster, admin.parameters(), volume_id, arguments.files)?;
        cluster.restart_peers(&indexes)?;

        let measure_phase = |name, excluded_indexes: &[usize]| {
            let probed = indexes.iter().filter(|index| !excluded_indexes.contains(index));
            let peers = probed.map(|&index| &cluster.peers()[index]);
            runtime.block_on(report_phase(cluster, peers, &admin, name, *arguments.phase_duration))
        };
        measure_phase("all peers start", &[])?;
        let (leader, _) = runtime.block_on(find_leader(cluster, &admin))?;
        let is_follower = |index: &&usize| cluster.peers()[**index].address() != leader.address();
        let followers = indexes.iter().filter(is_follower).copied();
        let victims = Vec::from_iter(followers.take(indexes.len() / FAILURE_RATIO));
        cluster.kill_peers(&victims);
        measure_phase("a fifth fail", &victims)?;
        thread::scope(|scope| {
            let restart = scope.spawn(|| cluster.restart_peers(&victims));
            measure_phase("they return", &victims)?;
            Ok(restart.join().expect("the restart panicked")?)
        })
    })
}

/// Writes each file's chunk to random peers, which must not be running.
fn store_chunks(
    cluster: &LocalCluster,
    ClusterParameters { chunk_size, target_copies }: ClusterParameters,
    volume_id: VolumeId,
    file_count: u64,
) -> anyhow::Result<()> {
    let peer_count = cluster.peers().len();
    ensure!(usize::from(target_copies) <= peer_count, "--target-copies exceeds --peers");
    let fill_store = |peer_index: usize| {
        let options = StoreOptions { chunk_size, capacity_bytes: None };
        let store = Store::open(&cluster.peers()[peer_index].data_directory(), options)?;
        // Every thread draws the same holders.
        let mut rng = ChaCha8Rng::seed_from_u64(0);
        for sequence in 0..file_count {
            let holders = sample(&mut rng, peer_count, target_copies.into());
            if holders.iter().any(|index| index == peer_index) {
                let blob_id = BlobId { volume_id, epoch: UNUSED_EPOCH, sequence };
                store.write_chunk(ChunkId { blob_id, index: 0 }, &[1], hash_block(0, &[1]))?;
            }
        }
        anyhow::Ok(())
    };
    thread::scope(|scope| {
        let threads = Vec::from_iter((0..peer_count).map(|it| scope.spawn(move || fill_store(it))));
        threads.into_iter().try_for_each(|thread| thread.join().expect("the thread panicked"))
    })
}

/// Probes `peers` for `duration`, and prints the slowest reply and the state at the end.
async fn report_phase(
    cluster: &LocalCluster,
    peers: impl Iterator<Item = &LocalPeer>,
    admin: &Client,
    name: &str,
    duration: Duration,
) -> anyhow::Result<()> {
    let probes = peers.map(|peer| probe_peer(admin, peer.address(), duration));
    let (latencies, statuses): (Vec<_>, Vec<_>) =
        futures::future::try_join_all(probes).await?.into_iter().unzip();
    let mut histogram = statuses[0].copy_histogram.map(|_| 0);
    for (copy_count, total) in histogram.iter_mut().enumerate() {
        *total = statuses.iter().map(|status| status.copy_histogram[copy_count]).sum::<u64>();
    }
    let (_, term) = find_leader(cluster, admin).await?;
    let max_latency = latencies.into_iter().max().unwrap_or_default();
    println!(
        "{name}: slowest status reply {max_latency:.1?}; Raft term {term}; chunks by copy count \
         {histogram:?}"
    );
    Ok(())
}

/// Returns the longest time for a status call, which the control thread answers, and the last reply.
async fn probe_peer(
    admin: &Client,
    address: SocketAddr,
    duration: Duration,
) -> anyhow::Result<(Duration, PeerStatus)> {
    // A peer accepts connections before it has read its inventory and started its control loop.
    admin.get_peer_status(address).await?;
    let (end, mut max_latency) = (Instant::now() + duration, Duration::ZERO);
    loop {
        let called_at = Instant::now();
        let status = admin.get_peer_status(address).await?;
        max_latency = max_latency.max(called_at.elapsed());
        if end <= Instant::now() {
            return Ok((max_latency, status));
        }
        sleep(PROBE_INTERVAL).await;
    }
}
