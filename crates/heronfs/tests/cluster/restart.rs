//! Every file and listing is intact after all peers stop and start again.

use rand::seq::SliceRandom;

use crate::fixture::{CHUNK_BYTES, TestCluster, generate_content};

const PEER_COUNT: usize = 12;

fn check_full_restarts(stop_all_peers: impl Fn(&TestCluster)) {
    let cluster = TestCluster::start(PEER_COUNT);
    cluster.run(&["volume", "create", "second"]).expect_success();
    let list_entries = || {
        ["/data", "/second"]
            .map(|path| cluster.run(&["ls", "-R", "--json", path]).expect_json_lines())
    };
    let get_content = |path: &str| generate_content(path, 3 * CHUNK_BYTES + 1);
    let mut paths = Vec::new();
    for round in 0..2 {
        for path in [format!("/data/{round}/a"), format!("/second/{round}")] {
            cluster.put(&path, b"replaced");
            cluster.put(&path, &get_content(&path));
            paths.push(path);
        }
        cluster.put("/data/removed", b"removed");
        cluster.run(&["rm", "/data/removed"]).expect_success();
        let expected_entries = list_entries();

        stop_all_peers(&cluster);
        let mut order = Vec::from_iter(0..PEER_COUNT);
        order.shuffle(&mut rand::rng());
        println!("start order: {order:?}");
        order.iter().for_each(|index| cluster.peers()[*index].start().unwrap());

        assert_eq!(list_entries(), expected_entries);
        paths.iter().for_each(|path| cluster.assert_content(path, &get_content(path)));
    }
    assert_eq!(cluster.run(&["bootstrap", "--json"]).expect_json()["is_new"], false);
    cluster.run(&["volume", "create", "second"]).expect_failure(7, "already exists");
}

#[test]
fn cluster_survives_sigkill_of_every_peer() {
    check_full_restarts(|cluster| cluster.kill_peers(&Vec::from_iter(0..PEER_COUNT)));
}

#[test]
fn cluster_survives_sigterm_of_every_peer() {
    check_full_restarts(|cluster| {
        cluster.peers().iter().for_each(|peer| peer.terminate());
        for peer in cluster.peers() {
            assert!(peer.wait_for_exit().unwrap().success());
        }
    });
}
