//! `status`, `inspect --verify`, `scrub`, `fsck` and `retire`.

use std::fs::{self, File};
use std::io::Write;
use std::net::TcpListener;
use std::process::Stdio;
use std::thread;

use futures::TryStreamExt;
use heronfs_client::{Client, ClientConfig, CopyCache, Credential, RemotePath, WriteOptions};
use heronfs_proto::index::{MAX_BATCH_LENGTH, Mutation};
use serde_json::json;
use tokio::runtime::Runtime;

use crate::fixture::{CHUNK_BYTES, KillOnDrop, TestCluster, generate_content, wait_until};

#[test]
fn scrub_withdraws_a_corrupt_chunk_and_repair_replaces_it() {
    let cluster = TestCluster::start(3);
    cluster.put("/data/file", &generate_content("scrub", 4 * CHUNK_BYTES));
    let status = cluster.get_status(0);
    assert_eq!((&status["chunk_count"], &status["neighbor_count"]), (&json!(4), &json!(2)));
    let peer = &cluster.peers()[0];
    let chunk = peer.list_chunks().unwrap().remove(1);
    File::options().write(true).open(&chunk.path).unwrap().write_all(b"corrupt").unwrap();

    let verify = || cluster.run(&["inspect", "--verify", "cluster/peers/0/data"]);
    let finished = verify();
    let stdout = String::from_utf8_lossy(&finished.output.stdout);
    assert_eq!((finished.exit_code(), stdout.lines().count()), (Some(1), 3));
    assert!(!stdout.contains(&chunk.chunk_id.to_string()));

    let result =
        cluster.run(&["scrub", "--json", "--peer", &peer.address().to_string()]).expect_json();
    assert_eq!(
        result,
        json!({"checked_chunk_count": 4, "corrupt_chunk_count": 1, "index": "intact"})
    );
    cluster.wait_for_copies(4, 3..=3);
    verify().expect_success();
}

#[test]
fn fsck_counts_copies_and_exits_4_for_an_unreadable_file() {
    let cluster = TestCluster::start(3);
    cluster.put("/data/healthy", &generate_content("healthy", 2 * CHUNK_BYTES));
    let lost_blob = cluster.put("/data/lost", b"lost")["blobs"][0].clone();
    assert_eq!(
        cluster.run(&["fsck", "--json"]).expect_json()["chunks_by_copy_count"],
        json!({"3": 3})
    );

    cluster.kill_peers(&[0, 1, 2]);
    let chunks = cluster.peers().iter().flat_map(|peer| peer.list_chunks().unwrap());
    for chunk in chunks.filter(|chunk| lost_blob == chunk.chunk_id.blob_id.to_string()) {
        fs::remove_file(chunk.path).unwrap();
    }
    cluster.restart_peers(&[0, 1, 2]).unwrap();
    let finished = cluster.run(&["fsck", "/data"]);
    assert!(String::from_utf8_lossy(&finished.output.stdout).contains("unreadable  /data/lost"));
    finished.expect_failure(4, "1 files are unreadable");
    cluster.run(&["fsck", "/data/healthy"]).expect_success();
}

#[test]
fn retired_peer_holds_nothing_and_every_chunk_keeps_3_copies() {
    let cluster = TestCluster::start_with(6, |options| options.parameters.target_copies = 3);
    let content = generate_content("retire", 4 * CHUNK_BYTES);
    cluster.put("/data/file", &content);
    let index = cluster.list_holders().into_values().next().unwrap()[0];
    let peer = &cluster.peers()[index];
    cluster.run(&["retire", &peer.address().to_string()]).expect_success();
    assert_eq!(peer.list_chunks().unwrap(), []);
    assert_eq!(cluster.get_status(index)["group_count"], 0);
    peer.wipe().unwrap();
    let copy_counts = Vec::from_iter(cluster.count_copies().unwrap().into_values());
    assert!(
        copy_counts.len() == 4 && copy_counts.iter().all(|count| *count >= 3),
        "{copy_counts:?}"
    );
    cluster.assert_content("/data/file", &content);
}

#[test]
fn status_repeats_a_call_that_a_starting_peer_does_not_answer() {
    let cluster = TestCluster::start(3);
    let peer = &cluster.peers()[0];
    cluster.kill_peers(&[0]);
    let listener = TcpListener::bind(peer.address()).unwrap();
    thread::scope(|scope| {
        let status = scope.spawn(|| cluster.get_status(0));
        drop((listener.accept().unwrap(), listener));
        peer.start().unwrap();
        assert_eq!(status.join().unwrap()["address"], peer.address().to_string());
    });
}

pub fn create_admin_client(cluster: &TestCluster, runtime: &Runtime) -> Client {
    let _context = runtime.enter();
    let credential = Credential::load(cluster.admin_credential_path()).unwrap();
    Client::new(&credential, ClientConfig::new(cluster.seeds().to_vec())).unwrap()
}

#[test]
fn fsck_counts_the_copies_of_a_peer_that_has_returned() {
    let (cluster, runtime) = (TestCluster::start(3), Runtime::new().unwrap());
    let client = create_admin_client(&cluster, &runtime);
    let root: RemotePath = "/data".parse().unwrap();
    cluster.put("/data/source", b"content");
    let build_copy = |index: usize| Mutation::Copy {
        source: "source".parse().unwrap(),
        source_version: None,
        destination: WriteOptions::default()
            .build_destination(&root.join(&index.to_string()).unwrap()),
        attributes: Default::default(),
        reader_level: None,
    };
    for batch in Vec::from_iter((0..25_000).map(build_copy)).chunks(MAX_BATCH_LENGTH) {
        let results = runtime.block_on(client.mutate_batch(&root.volume, batch.to_vec())).unwrap();
        assert!(results.iter().all(Result::is_ok));
    }
    let wait_until_healthy = || {
        wait_until(|| {
            let check = client.check_files(&root).try_all(async |file| !file.is_at_risk());
            runtime.block_on(check).unwrap().then_some(()).ok_or("a file is at risk".to_owned())
        })
    };
    wait_until_healthy();

    // The stream checks at most 9,216 files ahead.
    let mut files = client.check_files(&root);
    runtime.block_on(files.try_next()).unwrap();
    cluster.peers()[0].pause();
    while !runtime.block_on(files.try_next()).unwrap().unwrap().is_at_risk() {}
    cluster.peers()[0].resume();
    wait_until_healthy();
    let files: Vec<_> = runtime.block_on(files.try_collect()).unwrap();
    assert_eq!(files.last().unwrap().get_min_copy_count(), Some(3));
}

#[test]
fn fsck_continues_after_a_volume_whose_deletion_was_interrupted() {
    let (cluster, runtime) = (TestCluster::start(3), Runtime::new().unwrap());
    cluster.put("/data/file", b"content");
    let (client, volume) = (create_admin_client(&cluster, &runtime), "archive".parse().unwrap());
    runtime.block_on(async {
        client.create_volume(&volume).await.unwrap();
        let volume_id = client.get_volume_info(&volume).await.unwrap().volume_id;
        client.mutate(&volume, Mutation::CloseVolume(volume_id)).await.unwrap();
    });
    assert_eq!(cluster.run(&["fsck", "--json"]).expect_json()["file_count"], 1);
}

#[test]
fn scrub_fails_for_a_chunk_that_it_cannot_read() {
    let cluster = TestCluster::start(3);
    cluster.put("/data/file", b"content");
    let peer = &cluster.peers()[0];
    fs::rename(peer.data_directory().join("chunks"), cluster.get_local_path("chunks")).unwrap();
    cluster
        .run(&["scrub", "--peer", &peer.address().to_string()])
        .expect_failure(4, "cannot read 1 chunks");
}

/// Adds a peer with the option `limit` to a cluster of 3, and waits until it is in the ring.
fn start_limited_peer(cluster: &TestCluster, limit: &str) -> KillOnDrop {
    let mut command =
        cluster.build_command(&["peer", "--listen=127.0.0.1:0", "--reserve=0", limit]);
    command.arg("--credential").arg(cluster.directory().join("credentials/peer.pem"));
    command.arg("--data-dir").arg(cluster.get_local_path("limited")).stderr(Stdio::null());
    let peer = KillOnDrop(command.spawn().unwrap());
    wait_until(|| {
        let records = cluster.run(&["peers", "--json"]).expect_json_lines();
        let online_count = records.iter().filter(|record| record["state"] == "online").count();
        (online_count == 4).then_some(()).ok_or(format!("{online_count} peers are online"))
    });
    peer
}

/// Starts to retire peer 0 of 3, whose only replacement needs hours for the copies. Returns the
/// command and that replacement.
fn start_slow_retirement(cluster: &TestCluster) -> [KillOnDrop; 2] {
    cluster.put("/data/file", &generate_content("file", 64 * CHUNK_BYTES));
    let replacement = start_limited_peer(cluster, "--bandwidth-limit=1KB");
    let address = cluster.peers()[0].address().to_string();
    let mut command = cluster.build_command(&["retire", "--timeout=5s", &address]);
    let retirement = KillOnDrop(command.stderr(Stdio::null()).spawn().unwrap());
    wait_until(|| is_retiring(cluster).then_some(()).ok_or("the peer is in service".to_owned()));
    [retirement, replacement]
}

fn is_retiring(cluster: &TestCluster) -> bool {
    cluster.get_status(0)["is_retiring"] == true
}

#[test]
fn cancellation_ends_a_waiting_retire() {
    let cluster = TestCluster::start(3);
    let [mut retirement, _replacement] = start_slow_retirement(&cluster);
    let address = cluster.peers()[0].address().to_string();
    cluster.run(&["retire", "--cancel", &address]).expect_success();
    let status = wait_until(|| retirement.0.try_wait().unwrap().ok_or("retire is running".into()));
    assert_eq!(status.code(), Some(4));
    assert!(!is_retiring(&cluster));
}

#[test]
fn cancellation_ends_a_retire_that_has_not_reached_the_peer_yet() {
    let (cluster, runtime) = (TestCluster::start(4), Runtime::new().unwrap());
    let (client, address) = (create_admin_client(&cluster, &runtime), cluster.peers()[0].address());
    let result = runtime.block_on(async {
        let mut retirement = std::pin::pin!(client.retire_peer(address, |_| {}));
        // The peer answers its first request before the next one on that connection.
        assert!(futures::poll!(&mut retirement).is_pending());
        client.get_peer_status(address).await.unwrap();
        client.cancel_retirement(address).await.unwrap();
        retirement.await
    });
    assert!(result.unwrap_err().to_string().contains("was cancelled"));
    assert!(!is_retiring(&cluster));
}

#[test]
fn retire_does_not_count_a_peer_without_space() {
    let cluster = TestCluster::start(3);
    let _full_peer = start_limited_peer(&cluster, "--capacity=1KB");
    let address = cluster.peers()[0].address().to_string();
    cluster.run(&["retire", "--timeout", "2s", &address]).expect_failure(4, "add a peer first");
}

#[test]
fn retire_does_not_count_a_peer_with_a_failed_disk() {
    let cluster = TestCluster::start(4);
    fs::remove_dir_all(cluster.peers()[3].data_directory().join("chunks")).unwrap();
    cluster.put("/data/file", b"content");
    wait_until(|| {
        let statuses = [0, 1, 2].map(|index| cluster.get_status(index));
        let has_left = statuses.iter().all(|status| status["neighbor_count"] == 2);
        has_left.then_some(()).ok_or(format!("{statuses:?}"))
    });
    let address = cluster.peers()[0].address().to_string();
    cluster.run(&["retire", "--timeout", "2s", &address]).expect_failure(4, "add a peer first");
    cluster.put("/data/file", b"content");
}

#[test]
fn retire_leaves_another_peer_at_its_address_in_service() {
    let cluster = TestCluster::start(3);
    let [mut retirement, _replacement] = start_slow_retirement(&cluster);
    let peer = &cluster.peers()[0];
    peer.kill();
    fs::rename(peer.data_directory(), cluster.get_local_path("moved")).unwrap();
    peer.start().unwrap();
    assert_eq!(retirement.0.wait().unwrap().code(), Some(4));
    assert!(!is_retiring(&cluster));
}

#[test]
fn retire_refuses_to_leave_two_peers() {
    let cluster = TestCluster::start(3);
    let address = cluster.peers()[0].address().to_string();
    cluster.run(&["retire", "--timeout", "2s", &address]).expect_failure(4, "add a peer first");
    cluster.put("/data/file", b"content");
}

#[test]
fn concurrent_retirements_leave_three_peers() {
    let cluster = TestCluster::start(4);
    let commands = Vec::from_iter(cluster.peers().iter().map(|peer| {
        let mut command = cluster.build_command(&["retire", &peer.address().to_string()]);
        KillOnDrop(command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap())
    }));
    for mut command in commands {
        wait_until(|| command.0.try_wait().unwrap().ok_or("retire is running".to_owned()));
    }
    assert!((0..4).filter(|&index| cluster.get_status(index)["is_retiring"] == true).count() <= 1);
}

#[test]
fn retire_fails_for_a_peer_that_cannot_open_its_index_file() {
    let cluster = TestCluster::start(4);
    let path = crate::index_voters::get_index_path(&cluster, 3);
    cluster.kill_peers(&[3]);
    fs::remove_file(&path).and_then(|()| fs::create_dir(&path)).unwrap();
    cluster.restart_peers(&[3]).unwrap();
    let address = cluster.peers()[3].address().to_string();
    cluster.run(&["retire", "--timeout", "3s", &address]).expect_failure(4, "cannot finish");
}

#[test]
fn retire_removes_an_unreadable_chunk_file_only_if_its_blob_is_dead() {
    let cluster = TestCluster::start_with(4, |options| options.parameters.target_copies = 3);
    cluster.run(&["volume", "retention", "data", "0s"]).expect_success();
    cluster.put("/data/file", b"content");
    let holders = cluster.list_holders().into_values().next().unwrap();
    let peer = &cluster.peers()[(0..4).find(|index| !holders.contains(index)).unwrap()];
    let chunk = cluster.peers()[holders[0]].list_chunks().unwrap().remove(0);
    let path = peer.data_directory().join("chunks").join(chunk.path.file_name().unwrap());
    // Every access to a link to itself fails.
    std::os::unix::fs::symlink(&path, &path).unwrap();
    let address = peer.address().to_string();
    cluster.run(&["retire", "--timeout", "3s", &address]).expect_failure(4, "chunk files remain");
    assert!(path.is_symlink());
    cluster.run(&["rm", "/data/file"]).expect_success();
    cluster.run(&["retire", &address]).expect_success();
    assert!(!path.is_symlink());
}

#[test]
fn retire_removes_a_chunk_file_that_returns_corrupt() {
    let cluster = TestCluster::start_with(4, |options| options.parameters.target_copies = 3);
    cluster.run(&["volume", "retention", "data", "0s"]).expect_success();
    cluster.put("/data/file", b"content");
    let peer = &cluster.peers()[cluster.list_holders().into_values().next().unwrap()[0]];
    let path = peer.list_chunks().unwrap().remove(0).path;
    let mut content = fs::read(&path).unwrap();
    content[0] ^= 1;
    cluster.run(&["rm", "/data/file"]).expect_success();
    cluster.wait_for_copies(0, 0..=0);
    fs::write(&path, content).unwrap();
    cluster.run(&["retire", &peer.address().to_string()]).expect_success();
    assert_eq!(peer.list_chunks().unwrap(), []);
}

#[test]
fn fsck_lists_each_file_of_a_tree_of_several_pages_once() {
    let cluster = TestCluster::start(3);
    let mut expected = ["only/first", "only/last", "top"].map(str::to_owned).to_vec();
    expected.extend((0..1500).map(|index| format!("only/{}/{index}", (index % 20).min(5))));
    for path in expected.iter().map(|name| cluster.get_local_path("source").join(name)) {
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, "").unwrap();
    }
    cluster.run(&["put", "-r", "source", "/data/tree"]).expect_success();
    let records = cluster.run(&["fsck", "--all", "--json", "/data"]).expect_json_lines();
    let paths = records.iter().filter_map(|it| it["path"].as_str()?.strip_prefix("/data/tree/"));
    let mut paths = Vec::from_iter(paths);
    paths.sort_unstable();
    expected.sort_unstable();
    assert_eq!(paths, expected);
}

#[test]
fn cached_check_asks_only_about_new_files_and_the_segments_of_forgotten_holders() {
    let (cluster, runtime) = (TestCluster::start(6), Runtime::new().unwrap());
    let (client, cache) = (create_admin_client(&cluster, &runtime), CopyCache::default());
    let list_unreadable_paths = || {
        let files = client.check_files_with_cache(&"/data".parse().unwrap(), &cache);
        let files: Vec<_> = runtime.block_on(files.try_collect()).unwrap();
        Vec::from_iter(files.iter().filter(|it| it.is_unreadable()).map(|it| it.path.to_string()))
    };
    let forget_and_recheck = |peer_count| {
        cache.forget_holders(&cache.list_holder_ids().into_iter().take(peer_count).collect());
        runtime.block_on(client.recheck_segments(&cache)).unwrap()
    };
    cluster.put("/data/checked", &generate_content("checked", 2 * CHUNK_BYTES));
    wait_until(|| {
        assert!(list_unreadable_paths().is_empty() && forget_and_recheck(6));
        (cache.list_holder_ids().len() == 6).then_some(()).ok_or("copies are missing".to_owned())
    });
    cluster.put("/data/new", b"is not in the cache");
    // A question about any chunk now finds no copy.
    for peer in cluster.peers() {
        fs::rename(peer.data_directory().join("chunks"), peer.data_directory().join("away"))
            .unwrap();
    }
    let mut holder_ids = cache.list_holder_ids();
    assert!(forget_and_recheck(3));
    assert_eq!(list_unreadable_paths(), ["/data/new"]);
    assert!(!runtime.block_on(client.recheck_segments(&cache)).unwrap());
    // The last of the first holders is one of the 3 that are still cached.
    cache.forget_holders(&holder_ids.pop_last().into_iter().collect());
    assert!(!runtime.block_on(client.recheck_segments(&cache)).unwrap());
    assert_eq!(list_unreadable_paths(), ["/data/checked", "/data/new"]);
}

#[test]
fn fsck_reports_a_lost_retained_version() {
    let cluster = TestCluster::start(3);
    let version =
        cluster.put("/data/file", &generate_content("old", CHUNK_BYTES))["version"].clone();
    let old_chunks =
        Vec::from_iter(cluster.peers().iter().flat_map(|it| it.list_chunks().unwrap()));
    cluster.put("/data/file", &generate_content("new", CHUNK_BYTES));
    let count_versions = |expected_message: &str| {
        let finished = cluster.run(&["fsck", "/data", "--json"]);
        assert!(finished.get_stderr().contains(expected_message), "{}", finished.get_stderr());
        let totals = finished.expect_json();
        ["retained_version_count", "unreadable_retained_version_count"].map(|it| totals[it].clone())
    };
    assert_eq!(count_versions(""), [1, 0]);
    old_chunks.iter().for_each(|chunk| fs::remove_file(&chunk.path).unwrap());
    assert_eq!(count_versions(&format!("version {version} of /data/file")), [1, 1]);
}
