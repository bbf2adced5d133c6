//! `status`, `inspect --verify`, `scrub`, `fsck` and `retire`.

use std::fs::{self, File};
use std::io::Write;
use std::net::TcpListener;
use std::thread;

use serde_json::json;

use crate::fixture::{CHUNK_BYTES, TestCluster, generate_content};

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
