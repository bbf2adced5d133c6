//! Chunks that rot or vanish under a running peer, and peers without space.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;

use crate::fixture::{CHUNK_BYTES, TestCluster, generate_content, wait_until};

fn corrupt_file(path: &Path) {
    File::options().write(true).open(path).unwrap().write_all(b"corrupt").unwrap();
}

#[track_caller]
fn wait_for_withdrawals(cluster: &TestCluster, peer_index: usize, expected_count: u64) {
    wait_until(|| {
        let status = cluster.get_status(peer_index);
        (status["corrupt_chunk_count"] == expected_count).then_some(()).ok_or(status.to_string())
    });
}

#[track_caller]
fn assert_disks_are_intact(cluster: &TestCluster) {
    for chunk in cluster.peers().iter().flat_map(|peer| peer.list_chunks().unwrap()) {
        chunk.verify().unwrap();
    }
}

#[test]
fn background_scrub_finds_corrupt_truncated_and_missing_chunks() {
    let cluster = TestCluster::start_with(3, |options| {
        options.peer_arguments.push("--scrub-period=1s".into())
    });
    cluster.put("/data/file", &generate_content("rot", 4 * CHUNK_BYTES));
    let chunks = cluster.peers()[0].list_chunks().unwrap();
    corrupt_file(&chunks[0].path);
    File::options().write(true).open(&chunks[1].path).unwrap().set_len(5).unwrap();
    fs::remove_file(&chunks[2].path).unwrap();
    wait_for_withdrawals(&cluster, 0, 3);
    wait_until(|| {
        let status = cluster.get_status(0);
        (status["pulled_chunk_count"] == 3).then_some(()).ok_or(status.to_string())
    });
    assert_disks_are_intact(&cluster);
    assert!(cluster.get_status(0)["warnings"][0].as_str().unwrap().contains("check the disk"));
}

#[test]
fn background_scrub_progresses_although_each_run_is_shorter_than_its_interval() {
    let cluster = TestCluster::start_with(3, |options| {
        options.peer_arguments.push("--scrub-period=12s".into())
    });
    cluster.put("/data/file", b"content");
    let peer = &cluster.peers()[0];
    let chunk = peer.list_chunks().unwrap().remove(0);
    corrupt_file(&chunk.path);
    wait_until(|| {
        if fs::read(&chunk.path).is_ok_and(|content| content.starts_with(b"corrupt")) {
            peer.restart().unwrap();
            return Err("the corrupt chunk is still stored".to_owned());
        }
        Ok(())
    });
}

#[test]
fn readers_get_the_right_bytes_and_make_holders_withdraw_corrupt_copies() {
    let cluster = TestCluster::start(3);
    let content = generate_content("reader", 8 * CHUNK_BYTES);
    cluster.put("/data/file", &content);
    for (index, peer) in cluster.peers().iter().enumerate() {
        let chunks = peer.list_chunks().unwrap();
        chunks.iter().skip(index).step_by(3).for_each(|chunk| corrupt_file(&chunk.path));
    }
    wait_until(|| {
        cluster.assert_content("/data/file", &content);
        let is_reported = (0..3).any(|index| cluster.get_status(index)["corrupt_chunk_count"] != 0);
        is_reported.then_some(()).ok_or("no holder withdrew a chunk".to_owned())
    });
}

#[test]
fn repair_does_not_copy_a_corrupt_source() {
    let cluster = TestCluster::start(3);
    cluster.put("/data/file", &generate_content("source", 8 * CHUNK_BYTES));
    for index in [0, 1] {
        let chunks = cluster.peers()[index].list_chunks().unwrap();
        chunks.iter().skip(index).step_by(2).for_each(|chunk| corrupt_file(&chunk.path));
    }
    cluster.peers()[2].wipe().unwrap();
    cluster.peers()[2].start().unwrap();
    wait_until(|| {
        let chunks = cluster.peers()[2].list_chunks().unwrap();
        chunks.iter().for_each(|chunk| chunk.verify().unwrap());
        (chunks.len() == 8).then_some(()).ok_or(format!("{} of 8 chunks", chunks.len()))
    });
}

#[test]
fn full_cluster_refuses_a_write_and_accepts_it_after_a_delete() {
    let cluster =
        TestCluster::start_with(3, |options| options.peer_arguments.push("--capacity=2MiB".into()));
    cluster.run(&["volume", "retention", "data", "0s"]).expect_success();
    let content = generate_content("full", 10 * CHUNK_BYTES);
    cluster.put("/data/first", &content);
    let finished = cluster.run_with_input(&["put", "--timeout=3s", "-", "/data/second"], &content);
    finished.expect_failure(4, "space");
    assert_eq!(cluster.list_paths("/data"), ["/data/first"]);
    cluster.assert_content("/data/first", &content);

    cluster.run(&["rm", "/data/first"]).expect_success();
    wait_until(|| {
        let finished = cluster.run_with_input(&["put", "-", "/data/second"], &content);
        (finished.exit_code() == Some(0)).then_some(()).ok_or(finished.get_stderr())
    });
    cluster.assert_content("/data/second", &content);
}

#[test]
fn write_avoids_peers_whose_chunk_directory_fails() {
    let cluster = TestCluster::start(8);
    for peer in &cluster.peers()[..5] {
        fs::remove_dir(peer.data_directory().join("chunks")).unwrap();
    }
    let content = generate_content("failing", 4 * CHUNK_BYTES);
    cluster.put("/data/file", &content);
    assert!(cluster.list_holders().into_values().all(|holders| holders == [5, 6, 7]));
    cluster.assert_content("/data/file", &content);
}

#[test]
fn peers_store_nothing_inside_the_reserve_of_the_disk() {
    let cluster =
        TestCluster::start_with(3, |options| options.peer_arguments.push("--reserve=1PB".into()));
    cluster
        .run_with_input(&["put", "--timeout=3s", "-", "/data/file"], b"x")
        .expect_failure(4, "space");
    assert!(cluster.count_copies().unwrap().is_empty());
    cluster.run(&["mkdir", "/data/directory"]).expect_success();
    assert!(cluster.get_status(0)["warnings"][0].as_str().unwrap().contains("full"));
}
