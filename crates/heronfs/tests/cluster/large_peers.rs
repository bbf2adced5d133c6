//! Peers with several ring positions.

use std::collections::BTreeSet;
use std::fs;

use crate::fixture::{CHUNK_BYTES, TestCluster, generate_content, wait_until};

const PEER_COUNT: usize = 28;
/// The indexes of two peers that are no seeds.
const SERVERS: [usize; 2] = [26, 27];
const FILE_COUNT: usize = 30;

fn count_positions(cluster: &TestCluster, peer_index: usize) -> u64 {
    cluster.get_status(peer_index)["position_count"].as_u64().unwrap()
}

/// Gives every peer a small capacity, and each of [`SERVERS`] 50 times as much.
fn set_capacities(cluster: &TestCluster) {
    for (index, peer) in cluster.peers().iter().enumerate() {
        peer.add_arguments([if SERVERS.contains(&index) {
            "--capacity=5GB"
        } else {
            "--capacity=100MB"
        }]);
    }
    let indexes = Vec::from_iter(0..PEER_COUNT);
    cluster.kill_peers(&indexes);
    cluster.restart_peers(&indexes).unwrap();
}

#[test]
fn servers_take_positions_keep_them_across_a_restart_and_count_once() {
    let cluster = TestCluster::start(PEER_COUNT);
    set_capacities(&cluster);
    wait_until(|| {
        let counts = SERVERS.map(|index| count_positions(&cluster, index));
        counts.iter().all(|&count| count >= 4).then_some(()).ok_or(format!("{counts:?} positions"))
    });
    assert_eq!(count_positions(&cluster, 0), 1);
    let source = cluster.get_local_path("source");
    fs::create_dir(&source).unwrap();
    let build_content = |index: usize| generate_content(&index.to_string(), CHUNK_BYTES);
    for index in 0..FILE_COUNT {
        fs::write(source.join(index.to_string()), build_content(index)).unwrap();
    }
    cluster.run(&["put", "-r", source.to_str().unwrap(), "/data/tree"]).expect_success();
    cluster.wait_for_copies(FILE_COUNT, 6..=6);
    let holders = BTreeSet::from_iter(cluster.list_holders().into_values().flatten());
    assert!(SERVERS.iter().all(|index| holders.contains(index)), "the holders are {holders:?}");

    cluster.kill_peers(&SERVERS);
    (0..FILE_COUNT).step_by(6).for_each(|index| {
        cluster.assert_content(&format!("/data/tree/{index}"), &build_content(index))
    });
    cluster.restart_peers(&SERVERS).unwrap();
    assert!(count_positions(&cluster, SERVERS[0]) >= 4, "the first status has the stored number");
}

#[test]
fn enrolled_server_stays_within_its_certificate_and_keeps_its_chunks_with_a_new_one() {
    let cluster = TestCluster::start_with(PEER_COUNT, |options| {
        options.certificate_lifetime = Some(std::time::Duration::from_secs(3600))
    });
    set_capacities(&cluster);
    wait_until(|| {
        let warnings = cluster.get_status(SERVERS[0])["warnings"].to_string();
        warnings.contains("--max-ring-positions").then_some(()).ok_or(warnings)
    });
    assert_eq!(count_positions(&cluster, SERVERS[0]), 1);

    let (server, content) = (&cluster.peers()[SERVERS[0]], generate_content("kept", CHUNK_BYTES));
    let mut file_count = 0;
    while server.list_chunks().unwrap().is_empty() {
        cluster.put(&format!("/data/{file_count}"), &content);
        file_count += 1;
    }
    let peer_id = cluster.get_status(SERVERS[0])["peer_id"].clone();
    server.kill();
    let directory = server.data_directory();
    ["identity", "machine.pem"].iter().for_each(|it| fs::remove_file(directory.join(it)).unwrap());
    let record =
        cluster.run(&["credential", "token", "--json", "--max-ring-positions=4"]).expect_json();
    let (token, directory) = (record["token"].as_str().unwrap(), directory.to_str().unwrap());
    cluster
        .run(&["enroll", "--name=server", "--data-dir", directory, "--token", token])
        .expect_success();
    server.start().unwrap();
    assert_ne!(cluster.get_status(SERVERS[0])["peer_id"], peer_id);
    assert!(cluster.get_status(SERVERS[0])["chunk_count"].as_u64() > Some(0));
    wait_until(|| {
        let neighbors = cluster.get_status(0)["neighbors"].take();
        let has_server = neighbors.as_array().unwrap().iter().any(|it| it["position_count"] == 4);
        has_server.then_some(()).ok_or(neighbors.to_string())
    });
}
