//! Measures a volume with a million files: lookups, leader failures and voter replacement.
//!
//! The files have manifests but no chunks. The test checks results and prints times.

use std::fs;
use std::ops::Range;
use std::time::{Duration, Instant};

use futures::{StreamExt, TryStreamExt, stream};
use heronfs_client::{Attributes, Client, ClientConfig, Credential, RemotePath};
use heronfs_proto::hash_tree::hash_content;
use heronfs_proto::index::{
    BlobManifest, ChunkHashes, Content, IndexRequest, Mutation, Reply, UploadRequest,
};
use tokio::runtime::Runtime;
use tokio::task::JoinHandle;
use tokio_util::sync::CancellationToken;

use crate::fixture::{PROGRAM, TestCluster, inspect_process, wait_until};
use crate::index_voters::{get_index_path, wait_for_voters};

pub const BATCH_LENGTH: u32 = 250;
const CONCURRENT_BATCH_COUNT: usize = 8;
const SAMPLE_COUNT: u32 = 2000;

/// The names are in one directory, in an order that is unrelated to that of their creation.
fn build_path(volume: &str, file_index: u32) -> RemotePath {
    format!("/{volume}/scan-{:08x}.h5", file_index.wrapping_mul(0x9e37_79b1)).parse().unwrap()
}

/// Commits a file without chunks at `build_path` of each of `file_indexes`, which are in one volume.
pub async fn create_batch(
    client: &Client,
    file_indexes: Range<u32>,
    build_path: impl Fn(u32) -> RemotePath,
) {
    let name = build_path(file_indexes.start).volume;
    let begin = UploadRequest::Begin {
        blob_count: file_indexes.len() as u32,
        expected_bytes: 0,
        // Without a nonce, each hedge would allocate blobs that stay pending.
        nonce: Some(rand::random()),
    };
    let reply = client.call_index(&name, IndexRequest::Upload(begin)).await.unwrap();
    let Reply::Uploads { blob_ids, .. } = reply else { panic!("unexpected {reply:?}") };
    let mutations = file_indexes.zip(blob_ids).map(|(file_index, blob_id)| {
        let hash = hash_content(&file_index.to_le_bytes());
        let chunk_hashes = ChunkHashes { blob_id, first_chunk_index: 0, hashes: vec![hash] };
        let blobs =
            vec![BlobManifest { chunk_hashes, length: 4, striping: Default::default(), key: None }];
        Mutation::Commit {
            destination: build_path(file_index).path.into(),
            content: Content { blobs, blake3: Some(hash), ..Content::default() },
            attributes: Attributes::default(),
        }
    });
    for outcome in client.mutate_batch(&name, mutations.collect()).await.unwrap() {
        outcome.unwrap();
    }
}

async fn create_files(client: &Client, volume: &str, file_count: u32) {
    let starts = stream::iter((0..file_count).step_by(BATCH_LENGTH as usize));
    let create =
        |start| create_batch(client, start..start + BATCH_LENGTH, |it| build_path(volume, it));
    starts.for_each_concurrent(CONCURRENT_BATCH_COUNT, create).await;
}

/// Prints the median times of `stat` and of the first page of a listing, alternating the volumes.
async fn measure_lookups(client: &Client, volumes: [(&str, u32); 2]) {
    let mut times = volumes.map(|_| (Vec::new(), Vec::new()));
    for _ in 0..SAMPLE_COUNT {
        for ((volume, file_count), (stat_times, list_times)) in volumes.iter().zip(&mut times) {
            let path = build_path(volume, rand::random_range(0..*file_count));
            let start = Instant::now();
            assert_eq!(client.stat(&path).await.unwrap().size, 4);
            stat_times.push(start.elapsed());
            let (directory, start) = (RemotePath::from_volume(path.volume), Instant::now());
            assert!(client.list(&directory, false).try_next().await.unwrap().is_some());
            list_times.push(start.elapsed());
        }
    }
    for ((_, file_count), (mut stat_times, mut list_times)) in volumes.into_iter().zip(times) {
        let [stat, list] = [&mut stat_times, &mut list_times]
            .map(|times| *times.select_nth_unstable(SAMPLE_COUNT as usize / 2).1);
        println!("{file_count} files: median stat {stat:?}, first page {list:?}");
    }
}

/// Writes and reads back one file after another, until it is stopped.
struct Writer {
    stop: CancellationToken,
    task: JoinHandle<(u32, Duration)>,
}

impl Writer {
    fn start(runtime: &Runtime, client: &Client, mut file_index: u32) -> Self {
        let (client, stop) = (client.clone(), CancellationToken::new());
        let stopped = stop.clone();
        let task = runtime.spawn(async move {
            let mut longest_time = Duration::ZERO;
            while !stopped.is_cancelled() {
                let start = Instant::now();
                create_batch(&client, file_index..file_index + 1, |it| build_path("data", it))
                    .await;
                client.stat(&build_path("data", file_index)).await.unwrap();
                (file_index, longest_time) = (file_index + 1, longest_time.max(start.elapsed()));
            }
            (file_index, longest_time)
        });
        Self { stop, task }
    }

    /// Returns the next file index, and the longest time of one write and read.
    fn finish(self, runtime: &Runtime) -> (u32, Duration) {
        self.stop.cancel();
        runtime.block_on(self.task).unwrap()
    }
}

fn read_resident_memory(cluster: &TestCluster, peer_index: usize) -> String {
    let process_id = cluster.peers()[peer_index].get_process_id().unwrap();
    let status = inspect_process(process_id).status().unwrap();
    format!("RSS {} KiB, peak {} KiB", status.vmrss.unwrap(), status.vmhwm.unwrap())
}

#[test]
#[ignore = "a measurement that takes minutes and 10 GB of temporary files"]
fn measure_large_volume() {
    let large_count =
        std::env::var("HERONFS_FILE_COUNT").map_or(1_000_000, |text| text.parse().unwrap());
    let cluster = TestCluster::start(18);
    cluster.run(&["volume", "create", "small"]).expect_success();
    let runtime = Runtime::new().unwrap();
    let credential = Credential::load(cluster.admin_credential_path()).unwrap();
    let addresses = cluster.peers().iter().map(|peer| peer.address()).collect();
    let client =
        runtime.block_on(async { Client::new(&credential, ClientConfig::new(addresses)).unwrap() });
    runtime.block_on(create_files(&client, "small", 1000));
    let start = Instant::now();
    runtime.block_on(create_files(&client, "data", large_count));
    println!("created {large_count} files in {:?}", start.elapsed());
    let voters = wait_for_voters(&cluster, 9);
    let index_bytes = fs::metadata(get_index_path(&cluster, voters[0])).unwrap().len();
    println!(
        "leader: index file of {index_bytes} bytes, {}",
        read_resident_memory(&cluster, voters[0])
    );
    runtime.block_on(measure_lookups(&client, [("small", 1000), ("data", large_count)]));

    // SIGSTOP is a silent loss. Each round loses the leader and up to two other voters.
    let (mut file_count, mut stopped_peers) = (large_count, Vec::new());
    for lost_count in [1, 1, 1, 2, 3] {
        let writer = Writer::start(&runtime, &client, file_count);
        let lost_peers = wait_for_voters(&cluster, 9)[..lost_count].to_vec();
        let start = Instant::now();
        lost_peers.iter().for_each(|peer| cluster.peers()[*peer].pause());
        stopped_peers.extend(lost_peers);
        let observer = wait_until(|| find_complete_voter(&cluster, &stopped_peers));
        let (replacement_time, longest_time);
        (replacement_time, (file_count, longest_time)) = (start.elapsed(), writer.finish(&runtime));
        println!(
            "lost {lost_count} voters: longest write and read {longest_time:?}, replaced in \
             {replacement_time:?}; a voter has {}",
            read_resident_memory(&cluster, observer),
        );
    }

    let live_peers: Vec<_> = (0..18).filter(|peer| !stopped_peers.contains(peer)).collect();
    cluster.kill_peers(&Vec::from_iter(0..18));
    let start = Instant::now();
    cluster.restart_peers(&live_peers).unwrap();
    runtime.block_on(client.stat(&build_path("data", 0))).unwrap();
    println!("first read after SIGKILL and restart of all peers: {:?}", start.elapsed());
    let entries = client.list(&"/data".parse().unwrap(), false);
    assert_eq!(runtime.block_on(entries.map(Result::unwrap).count()), file_count as usize);
}

/// Returns a peer for which none of the voters of /data is one of `stopped_peers`.
fn find_complete_voter(cluster: &TestCluster, stopped_peers: &[usize]) -> Result<usize, String> {
    let key = format!("{:016x}", heronfs_proto::RingKey::from_volume_name("data").0);
    let stopped_addresses: Vec<_> =
        stopped_peers.iter().map(|peer| cluster.peers()[*peer].address().to_string()).collect();
    let live_peers = (0..cluster.peers().len()).filter(|peer| !stopped_peers.contains(peer));
    for peer in live_peers {
        let status = cluster.get_status(peer);
        let mut groups = status["groups"].as_array().unwrap().iter();
        if let Some(group) = groups.find(|group| group["key"] == key) {
            let voters = group["voters"].to_string();
            let is_complete = !stopped_addresses.iter().any(|address| voters.contains(address));
            return is_complete.then_some(peer).ok_or(voters);
        }
    }
    Err("no live peer is a voter".to_owned())
}

/// Prints the times of a snapshot's creation and deletion, and the longest write beside each.
/// `HERONFS_BINARY` selects another build, such as an optimized one.
#[test]
#[ignore = "a measurement of several minutes"]
fn measure_snapshot_of_a_million_files() {
    const FILE_COUNT: u32 = 1_000_000;
    const CHANGE_COUNT: u32 = 100_000;
    const PAUSE: Duration = Duration::from_millis(500);
    let cluster = TestCluster::start_with(3, |options| {
        options.program = std::env::var_os("HERONFS_BINARY").unwrap_or(PROGRAM.into()).into();
    });
    let runtime = Runtime::new().unwrap();
    let client = crate::voter_replacement::connect_client(&runtime, &cluster);
    cluster.run(&["volume", "retention", "data", "0s"]).expect_success();
    runtime.block_on(create_files(&client, "data", FILE_COUNT));
    let get_stored_bytes =
        || cluster.run(&["volume", "list", "--json"]).expect_json()["stored_bytes"].clone();
    // The writer replaces files that the snapshot has.
    let measure_action = |name: &str, action: &dyn Fn()| {
        let writer = Writer::start(&runtime, &client, CHANGE_COUNT);
        std::thread::sleep(PAUSE);
        let start = Instant::now();
        action();
        let time = start.elapsed();
        std::thread::sleep(PAUSE);
        println!("{name}: {time:.1?}, longest write and read {:.1?}", writer.finish(&runtime).1);
    };
    let run_snapshot = |verb| drop(cluster.run(&["snapshot", verb, "/data", "s"]).expect_success());
    for _ in 0..3 {
        measure_action("nothing", &|| std::thread::sleep(PAUSE));
        measure_action("create", &|| run_snapshot("create"));
        runtime.block_on(create_files(&client, "data", CHANGE_COUNT));
        measure_action("diff", &|| run_snapshot("diff"));
        measure_action("delete", &|| {
            run_snapshot("delete");
            wait_until(|| {
                (get_stored_bytes() == 4 * FILE_COUNT).then_some(()).ok_or("not freed".into())
            });
        });
    }
}
