//! The cache of a host. All peers are on this one, and the first to start has its socket.

use std::fs::{self, File};
use std::io::Read;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;
use std::process::Stdio;
use std::sync::Arc;
use std::thread;

use heronfs_cache::CachedExchange;
use heronfs_exchange::{Exchange, ExchangeConfig, Extent, Locator};
use heronfs_local::LocalPeer;
use heronfs_net::{ControlPool, Credential, Network};
use heronfs_proto::hash_tree::{hash_blocks, merge_hashes};
use heronfs_proto::{BlobId, ChunkId, ChunkSize};
use serde_json::Value;
use tempfile::TempDir;

use crate::administration::create_admin_client;
use crate::fixture::{CHUNK_BYTES, KillOnDrop, TestCluster, generate_content, wait_until};

const PATH: &str = "/data/file";
const FILE_BYTES: usize = (20 << 20) + 12_345;

/// The peers use tmpfs, because a cache admits nothing while other tests keep its disk busy.
fn start_cluster() -> (TempDir, TestCluster, Vec<u8>) {
    let directory = TempDir::with_prefix_in("heronfs-test-", "/dev/shm").unwrap();
    let cluster = TestCluster::start_with(6, |options| {
        options.directory = directory.path().join("cluster");
        options.zone_count = 6;
        options.peer_arguments = vec!["--cache-size=64MiB".to_owned()];
    });
    let content = generate_content("cached", FILE_BYTES);
    cluster.put(PATH, &content);
    (directory, cluster, content)
}

/// Asserts that `cat` with `arguments` gives `expected`, and returns the bytes from the cache.
#[track_caller]
fn count_hit_bytes(cluster: &TestCluster, arguments: &[&str], expected: &[u8]) -> usize {
    count_source_bytes(cluster, "cache", arguments, expected)
}

#[track_caller]
fn count_source_bytes(
    cluster: &TestCluster,
    kind: &str,
    arguments: &[&str],
    expected: &[u8],
) -> usize {
    // On a loaded machine a client can bypass the cache. Only that is a reason to repeat a read.
    let stderr = wait_until(|| {
        let stderr = read_with_statistics(cluster, arguments, expected);
        if stderr.contains("whose greeting is late") { Err(stderr) } else { Ok(stderr) }
    });
    sum_source_bytes(&stderr, kind)
}

/// Asserts that `cat` with `arguments` gives `expected`, and returns its standard error.
#[track_caller]
fn read_with_statistics(cluster: &TestCluster, arguments: &[&str], expected: &[u8]) -> String {
    let options = ["cat", "--stats", "--json", "--log=heronfs_cache::client::connector=debug"];
    let finished = cluster.run(&[&options, arguments].concat());
    let stderr = finished.get_stderr();
    assert!(finished.expect_success() == expected, "cat {arguments:?} returned wrong bytes");
    stderr
}

fn sum_source_bytes(stderr: &str, kind: &str) -> usize {
    let sources = stderr.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
    let selected = sources.filter(|record| record["source"] == kind);
    selected.map(|record| record["bytes"].as_u64().unwrap() as usize).sum()
}

fn get_used_bytes(cluster: &TestCluster) -> usize {
    cluster.run(&["cache", "status", "--json"]).expect_json()["used_bytes"].as_u64().unwrap()
        as usize
}

/// Asserts that the cache has all of [`PATH`], and that `cat` with `options` reads it from there.
#[track_caller]
fn assert_cached(cluster: &TestCluster, options: &[&str], content: &[u8]) {
    let report = cluster.run(&["cache", "status", "--json", PATH]).expect_json();
    assert_eq!(report["cached_bytes"], FILE_BYTES);
    let arguments = [&[PATH], options].concat();
    assert_eq!(count_hit_bytes(cluster, &arguments, content), FILE_BYTES);
}

fn list_cache_files(peer: &LocalPeer) -> Vec<PathBuf> {
    let entries = fs::read_dir(peer.data_directory().join("cache")).unwrap();
    entries.map(|entry| entry.unwrap().path()).collect()
}

/// Warms the cache with [`PATH`], and returns the peer that has it.
fn warm_cache(cluster: &TestCluster) -> &LocalPeer {
    let report = cluster.run(&["cache", "warm", "--json", PATH]).expect_json();
    assert_eq!(report["cached_bytes"], FILE_BYTES);
    cluster.peers().iter().find(|peer| !list_cache_files(peer).is_empty()).unwrap()
}

#[test]
fn ranges_and_concurrent_reads_fill_the_cache_for_later_processes() {
    let (_directory, cluster, content) = start_cluster();
    let range = [PATH, "--offset=200000", "--length=1000"];
    let read_range = || count_hit_bytes(&cluster, &range, &content[200_000..201_000]);
    assert_eq!((read_range(), read_range(), get_used_bytes(&cluster)), (0, 64 << 10, 64 << 10));
    thread::scope(|scope| {
        for _ in 0..4 {
            scope.spawn(|| count_hit_bytes(&cluster, &[PATH], &content));
        }
    });
    assert_eq!(get_used_bytes(&cluster), FILE_BYTES);
    assert_cached(&cluster, &[], &content);
    assert_eq!(count_hit_bytes(&cluster, &[PATH, "--cache-size=0"], &content), 0);

    let report = cluster.run(&["cache", "clear", "--json", "/data"]).expect_json();
    assert_eq!(report["removed_bytes"], FILE_BYTES);
    assert_eq!(count_hit_bytes(&cluster, &[PATH], &content), 0);
}

#[test]
fn long_cold_read_passes_through_the_cache_without_a_failure() {
    let (directory, cluster, _) = start_cluster();
    let (large, output) = (generate_content("large", 40 << 20), directory.path().join("output"));
    cluster.put("/data/large", &large);
    let finished = cluster.run(&["cat", "/data/large", "--log=heronfs_cache=info"]);
    assert!(!finished.get_stderr().contains("failed verification"), "{}", finished.get_stderr());
    assert!(finished.expect_success() == large);
    cluster.run(&["cache", "clear"]).expect_success();
    cluster.run(&["get", "/data/large", output.to_str().unwrap()]).expect_success();
    assert!(fs::read(output).unwrap() == large);
}

#[test]
fn long_unaligned_range_is_decrypted_as_a_miss_and_as_a_hit() {
    let (_directory, cluster, content) = start_cluster();
    let (range, expected) = ([PATH, "--offset=100001", "--length=20000000"], 100_001..20_100_001);
    assert_eq!(count_hit_bytes(&cluster, &range, &content[expected.clone()]), 0);
    warm_cache(&cluster);
    assert_eq!(count_hit_bytes(&cluster, &range, &content[expected]), 306 << 16);
}

#[test]
fn single_pass_stays_within_the_size_and_keeps_a_file_that_was_reused() {
    let (_directory, cluster, content) = start_cluster();
    let peer = warm_cache(&cluster);
    assert_cached(&cluster, &[], &content);
    let large = generate_content("large", 80 << 20);
    cluster.put("/data/large", &large);
    cluster.run(&["cache", "warm", "/data"]).expect_failure(1, "capacity is 64.0 MiB");
    count_hit_bytes(&cluster, &["/data/large"], &large);
    // A cache that lacks CPU time discards blocks, so it can need a pass over a further new file.
    let mut labels = (0..).map(|index| format!("large-{index}"));
    wait_until(|| {
        let used_bytes = get_used_bytes(&cluster);
        if used_bytes > 48 << 20 {
            return Ok(());
        }
        let large = generate_content(&labels.next().unwrap(), 80 << 20);
        cluster.run(&["purge", "/data"]).expect_success();
        cluster.put("/data/further", &large);
        count_hit_bytes(&cluster, &["/data/further"], &large);
        Err(format!("the cache has {used_bytes} bytes"))
    });
    let files = list_cache_files(peer);
    assert!(
        files.iter().map(|path| path.metadata().unwrap().blocks() * 512).sum::<u64>() <= 64 << 20
    );
    assert_cached(&cluster, &[], &content);
}

#[test]
fn corrupt_truncated_or_lost_cache_is_refilled() {
    let (_directory, cluster, content) = start_cluster();
    let peer = warm_cache(&cluster);
    let damage_files = |damage: fn(File)| {
        let paths = list_cache_files(peer).into_iter().step_by(3);
        paths.for_each(|path| damage(File::options().write(true).open(path).unwrap()));
    };
    let damages: [&dyn Fn(); 4] = [
        &|| damage_files(|file| file.write_all_at(b"corrupt data", 5000).unwrap()),
        &|| damage_files(|file| file.write_all_at(&[0xff; 64], 0).unwrap()),
        &|| damage_files(|file| file.set_len(1000).unwrap()),
        &|| fs::remove_dir_all(peer.data_directory().join("cache")).unwrap(),
    ];
    for apply_damage in damages {
        apply_damage();
        cluster.assert_content(PATH, &content);
        warm_cache(&cluster);
        assert_cached(&cluster, &[], &content);
    }
}

#[test]
fn read_continues_when_the_local_peer_is_paused_or_killed() {
    let (_directory, cluster, content) = start_cluster();
    let peer = warm_cache(&cluster);
    for stop_peer in [LocalPeer::pause, LocalPeer::kill] {
        peer.resume();
        let mut command = cluster.build_command(&["cat", PATH]);
        let mut reader = KillOnDrop(command.stdout(Stdio::piped()).spawn().unwrap());
        let (mut pipe, mut actual) = (reader.0.stdout.take().unwrap(), vec![0; 1 << 20]);
        pipe.read_exact(&mut actual).unwrap();
        stop_peer(peer);
        pipe.read_to_end(&mut actual).unwrap();
        assert!(reader.0.wait().unwrap().success() && actual == content);
        let stderr = read_with_statistics(&cluster, &[PATH], &content);
        assert_eq!(sum_source_bytes(&stderr, "cache"), 0);
    }
}

#[test]
fn holders_refer_a_later_reader_to_the_cache_of_its_zone() {
    let (_directory, cluster, content) = start_cluster();
    let peer = warm_cache(&cluster);
    let index = cluster.peers().iter().position(|other| other.address() == peer.address()).unwrap();
    // After a restart the blocks are only in its files.
    peer.kill();
    peer.start().unwrap();
    let zone = format!("--zone=zone-{index}");
    wait_until(|| {
        let arguments = [PATH, "--cache-size=0", &zone];
        let byte_count = count_source_bytes(&cluster, "reader", &arguments, &content);
        (byte_count > 0).then_some(()).ok_or("no block came from the cache".into())
    });
}

#[test]
fn holders_refer_to_the_advertised_address_of_a_cache() {
    let (_directory, cluster, content) = start_cluster();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let advertised_address = listener.local_addr().unwrap().to_string();
    let peer = warm_cache(&cluster);
    let bound_address = peer.address();
    runtime.spawn(async move {
        while let Ok((mut inbound, _)) = listener.accept().await {
            tokio::spawn(async move {
                let mut outbound = tokio::net::TcpStream::connect(bound_address).await?;
                tokio::io::copy_bidirectional(&mut inbound, &mut outbound).await
            });
        }
    });
    let index = cluster.peers().iter().position(|other| other.address() == bound_address).unwrap();
    // The holders forget their referrals.
    cluster.peers().iter().for_each(LocalPeer::kill);
    peer.add_arguments(["--advertise", &advertised_address]);
    peer.start().unwrap();
    // A peer listens before it binds the socket of the host's cache, which another could then take.
    let has_cache = || cluster.run(&["cache", "status"]).exit_code() == Some(0);
    wait_until(|| has_cache().then_some(()).ok_or("the cache does not answer".to_owned()));
    cluster.peers().iter().for_each(|peer| peer.start().unwrap());
    let zone = format!("--zone=zone-{index}");
    wait_until(|| {
        cluster.run(&["cache", "clear"]).expect_success();
        read_with_statistics(&cluster, &[PATH], &content);
        let stderr = read_with_statistics(&cluster, &[PATH, "--cache-size=0", &zone], &content);
        let mut sources =
            stderr.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
        let is_referred =
            sources.any(|it| it["source"] == "reader" && it["address"] == *advertised_address);
        is_referred.then_some(()).ok_or(stderr)
    });
}

fn get_blob_id(cluster: &TestCluster) -> BlobId {
    let entry = cluster.run(&["stat", "--json", PATH]).expect_json();
    entry["blobs"][0].as_str().unwrap().parse().unwrap()
}

/// Returns the extent of a full chunk of [`PATH`], without a capability.
fn build_extent(cluster: &TestCluster, blob_id: BlobId, index: u32) -> Extent {
    let chunk_size = ChunkSize::try_from(CHUNK_BYTES as u64).unwrap();
    let mut chunks = cluster.peers().iter().flat_map(|peer| peer.list_chunks().unwrap());
    let chunk = chunks.find(|chunk| chunk.chunk_id == ChunkId { blob_id, index }).unwrap();
    let data = &std::fs::read(chunk.path).unwrap()[..CHUNK_BYTES];
    Extent {
        segment_id: ChunkId { blob_id, index }.segment_id(),
        blob_length: FILE_BYTES as u64,
        blocks: index * chunk_size.block_count()..(index + 1) * chunk_size.block_count(),
        chunk_hashes: vec![merge_hashes(&hash_blocks(chunk_size, index, data))],
        capability: Default::default(),
    }
}

#[test]
fn cache_survives_a_restart_and_loses_a_deleted_blob() {
    let (_directory, cluster, content) = start_cluster();
    let peer = warm_cache(&cluster);
    cluster.peers().iter().for_each(LocalPeer::kill);
    peer.start().unwrap();
    wait_until(|| {
        let finished = cluster.run(&["cache", "status"]);
        (finished.exit_code() == Some(0)).then_some(()).ok_or(finished.get_stderr())
    });
    cluster.peers().iter().filter(|peer| !peer.is_running()).for_each(|peer| peer.start().unwrap());
    assert_cached(&cluster, &[], &content);

    cluster.run(&["volume", "retention", "data", "0s"]).expect_success();
    cluster.put(PATH, b"replaced");
    cluster.assert_content(PATH, b"replaced");
    cluster.run(&["rm", PATH]).expect_success();
    cluster.run(&["cat", PATH]).expect_failure(3, PATH);
    wait_until(|| list_cache_files(peer).is_empty().then_some(()).ok_or("files remain".into()));
}

#[test]
fn cache_loses_the_blobs_of_a_deleted_volume() {
    let (_directory, cluster, _) = start_cluster();
    let peer = warm_cache(&cluster);
    cluster.run(&["rm", PATH]).expect_success();
    cluster.run(&["volume", "retention", "data", "0s"]).expect_success();
    cluster.run(&["volume", "delete", "data"]).expect_success();
    wait_until(|| list_cache_files(peer).is_empty().then_some(()).ok_or("files remain".into()));
}

#[test]
fn hit_and_command_need_the_capability_of_the_requester() {
    let (_directory, cluster, content) = start_cluster();
    warm_cache(&cluster);
    let create = ["credential", "create", "--role=user", "--name=helga", "--output=helga.pem"];
    cluster.run(&create).expect_success();
    let run_as_user =
        |arguments: &[&str]| cluster.run(&[arguments, &["--credential=helga.pem"]].concat());
    for arguments in [
        &["cat", PATH][..],
        &["cache", "clear"],
        &["cache", "clear", PATH],
        &["cache", "warm", PATH],
    ] {
        run_as_user(arguments).expect_failure(6, "helga");
    }
    let [user_path, admin_path] =
        [cluster.get_local_path("helga.pem"), cluster.admin_credential_path()];
    assert_eq!(request_without_capability(&cluster, user_path), [false; 2]);
    wait_until(|| {
        let results = request_without_capability(&cluster, admin_path.clone());
        (results == [true; 2]).then_some(()).ok_or(format!("the administrator got {results:?}"))
    });

    cluster.run(&["volume", "grant", "data", "helga", "--access=read"]).expect_success();
    assert_cached(&cluster, &["--credential=helga.pem"], &content);
    cluster.run(&["credential", "revoke", "helga"]).expect_success();
    wait_until(|| {
        let is_refused = |arguments| run_as_user(arguments).exit_code() != Some(0);
        (is_refused(&["cache", "status"]) && is_refused(&["cat", PATH]))
            .then_some(())
            .ok_or("served".into())
    });
}

/// Asks the cache for the first chunk of [`PATH`], and for its cached length, as a client that knows
/// the blob's ID and hash. Returns whether each was served.
fn request_without_capability(cluster: &TestCluster, credential_path: PathBuf) -> [bool; 2] {
    let blob_id = get_blob_id(cluster);
    let network = Network::new(&Credential::load(credential_path).unwrap()).unwrap();
    let extent = build_extent(cluster, blob_id, 0);
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let config = ExchangeConfig { zone: String::new(), share_address: None };
        let exchange = Exchange::new(ControlPool::new(network.clone()).0, config);
        let exchange =
            CachedExchange::new(exchange, network, true, heronfs_client::DEFAULT_TIMEOUT);
        // The client looks up holders only once the cache has refused it.
        let (lookup_sender, mut lookups) = tokio::sync::mpsc::unbounded_channel();
        let locator: Locator = Arc::new(move |_, _| {
            let _ = lookup_sender.send(());
            Box::pin(std::future::pending())
        });
        let mut stream = exchange.open_stream(1, false, locator);
        stream.push_extent(extent);
        stream.advance(0, 1);
        let is_served = tokio::select! {
            event = stream.receive_event() => event.is_some(),
            _ = lookups.recv() => false,
        };
        [is_served, exchange.count_cached_bytes(vec![blob_id], Default::default()).await.is_ok()]
    })
}

#[test]
fn status_counts_no_block_that_an_edit_has_overwritten() {
    const CHANGED_BYTES: usize = 8 << 20;
    let (_directory, cluster, _) = start_cluster();
    warm_cache(&cluster);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let (client, path) = (create_admin_client(&cluster, &runtime), PATH.parse().unwrap());
    runtime.block_on(async {
        let (base, unchanged) =
            (client.stat(&path).await.unwrap(), CHANGED_BYTES as u64..FILE_BYTES as u64);
        let splice = client.prepare_splice(&base, &[unchanged], base.size).await.unwrap();
        let mut upload = client.start_upload(&path.volume, 0);
        upload.write(&generate_content("changed", CHANGED_BYTES)).await.unwrap();
        let mut content = upload.finish().await.unwrap();
        content.set_splice(splice);
        client.commit(&path, content, Default::default()).await.unwrap();
    });
    let report = cluster.run(&["cache", "status", "--json", PATH]).expect_json();
    assert_eq!(report["cached_bytes"], FILE_BYTES - CHANGED_BYTES);
    warm_cache(&cluster);
}
