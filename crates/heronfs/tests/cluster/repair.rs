//! Copy counts recover from the loss of a fifth of the peers, and settle when they return.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::fixture::{CHUNK_BYTES, TestCluster, check_continuously, generate_content};

const PEER_COUNT: usize = 100;
const FILE_COUNT: usize = 30;
const CHUNKS_PER_FILE: usize = 4;
const CHUNK_COUNT: usize = FILE_COUNT * CHUNKS_PER_FILE;

/// Selects a fifth of the peers. Random ones would rarely take a chunk below 3 copies, so it takes
/// the holders of one chunk after another, and spares only the last copy of each.
fn select_victims(cluster: &TestCluster) -> Vec<usize> {
    let holders = cluster.list_holders();
    let mut victims = BTreeSet::new();
    for candidate in holders.values().flatten() {
        let survives = |index: &usize| index != candidate && !victims.contains(index);
        if victims.len() < PEER_COUNT / 5
            && holders.values().all(|indexes| indexes.iter().any(survives))
        {
            victims.insert(*candidate);
        }
    }
    Vec::from_iter(victims)
}

fn count_pulls_and_drops(cluster: &TestCluster) -> Vec<(u64, u64)> {
    let get_counts = |status: serde_json::Value| {
        (
            status["pulled_chunk_count"].as_u64().unwrap(),
            status["dropped_chunk_count"].as_u64().unwrap(),
        )
    };
    (0..PEER_COUNT).map(|index| get_counts(cluster.get_status(index))).collect()
}

#[test]
fn copies_recover_after_a_fifth_of_the_peers_die_and_settle_after_they_return() {
    let cluster = TestCluster::start(PEER_COUNT);
    let paths = Vec::from_iter((0..FILE_COUNT).map(|index| format!("/data/{index}")));
    let get_content = |path| generate_content(path, CHUNKS_PER_FILE * CHUNK_BYTES);
    paths.iter().for_each(|path| drop(cluster.put(path, &get_content(path))));
    cluster.wait_for_copies(CHUNK_COUNT, 6..=6);

    let victims = select_victims(&cluster);
    assert_eq!(victims.len(), PEER_COUNT / 5);
    cluster.kill_peers(&victims);
    cluster.wait_for_copies(CHUNK_COUNT, 3..=6);

    cluster.restart_peers(&victims).unwrap();
    cluster.wait_for_copies(CHUNK_COUNT, 3..=6);
    paths.iter().for_each(|path| cluster.assert_content(path, &get_content(path)));

    let (holders, counts) = (cluster.list_holders(), count_pulls_and_drops(&cluster));
    assert!(counts.iter().any(|(pulled_count, _)| *pulled_count > 0), "nothing was pulled");
    assert!(counts.iter().any(|(_, dropped_count)| *dropped_count > 0), "nothing was dropped");
    check_continuously(Duration::from_secs(10), || assert!(cluster.list_holders() == holders));
    assert_eq!(count_pulls_and_drops(&cluster), counts);
}

#[test]
fn wiped_holders_are_replaced() {
    let cluster = TestCluster::start_with(7, |options| options.parameters.target_copies = 3);
    let content = generate_content("wiped", CHUNKS_PER_FILE * CHUNK_BYTES);
    cluster.put("/data/file", &content);
    let holders = cluster.list_holders().into_values().next().unwrap();
    for peer in holders[..2].iter().map(|index| &cluster.peers()[*index]) {
        peer.wipe().unwrap();
        peer.start().unwrap();
    }
    cluster.wait_for_copies(CHUNKS_PER_FILE, 3..=6);
    cluster.kill_peers(&holders[2..3]);
    cluster.assert_content("/data/file", &content);
}
