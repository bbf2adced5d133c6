//! An acknowledged write survives any two failures, and a refused one never appears.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::fixture::{CHUNK_BYTES, TestCluster, check_continuously, generate_content, wait_until};

const CHUNK_COUNT: usize = 70;

/// Counts the copies of `entry` as an outside check would: with `heronfs inspect`.
fn inspect_copies(cluster: &TestCluster, entry: &serde_json::Value) -> Vec<usize> {
    let mut copy_counts: BTreeMap<String, usize> = BTreeMap::new();
    for peer in cluster.peers() {
        let stdout =
            cluster.run(&["inspect", peer.data_directory().to_str().unwrap()]).expect_success();
        for line in String::from_utf8(stdout).unwrap().lines() {
            *copy_counts.entry(line.to_owned()).or_default() += 1;
        }
    }
    let blob_id = entry["blobs"][0].as_str().unwrap();
    let get_count = |index| copy_counts.get(&format!("{blob_id}/{index}")).copied().unwrap_or(0);
    (0..CHUNK_COUNT).map(get_count).collect()
}

#[test]
fn file_survives_the_kill_of_any_two_peers_at_its_acknowledgement() {
    // With 3 copies on 5 peers, all of them voters, every pair includes holders or the leader.
    let cluster = TestCluster::start_with(5, |options| options.parameters.target_copies = 3);
    let pairs = (0..5).flat_map(|first| (0..first).map(move |second| [first, second]));
    for pair in pairs {
        let path = format!("/data/{pair:?}");
        let content = generate_content(&path, CHUNK_COUNT * CHUNK_BYTES);
        let entry = cluster.put(&path, &content);
        cluster.kill_peers(&pair);
        let copy_counts = inspect_copies(&cluster, &entry);
        assert!(copy_counts.iter().all(|count| *count >= 3), "{path}: {copy_counts:?}");
        cluster.assert_content(&path, &content);
        cluster.restart_peers(&pair).unwrap();
        wait_for_all_voters(&cluster);
    }
}

/// A restarted peer counts as failed until it is a voter again.
fn wait_for_all_voters(cluster: &TestCluster) {
    for index in 0..cluster.peers().len() {
        wait_until(|| {
            let groups = cluster.get_status(index)["groups"].as_array().unwrap().clone();
            let is_complete = |group: &serde_json::Value| {
                group["leader"].is_string()
                    && group["voters"].as_array().unwrap().len() == cluster.peers().len()
            };
            (groups.len() == 2 && groups.iter().all(is_complete))
                .then_some(())
                .ok_or_else(|| format!("peer {index} has the groups {groups:?}"))
        });
    }
}

#[test]
fn write_with_two_live_peers_is_refused_and_never_appears() {
    let cluster = TestCluster::start(3);
    cluster.put("/data/kept", b"kept");
    cluster.kill_peers(&[0]);
    for content in [b"refused".as_slice(), b""] {
        cluster
            .run_with_input(&["put", "--timeout=3s", "-", "/data/refused"], content)
            .expect_failure(4, "unavailable");
    }
    for arguments in [
        &["mkdir", "/data/refused"][..],
        &["mv", "/data/kept", "/data/refused"],
        &["rm", "/data/kept"],
    ] {
        cluster.run(&[arguments, &["--timeout=2s"]].concat()).expect_failure(4, "unavailable");
    }
    cluster.restart_peers(&[0]).unwrap();
    cluster.put("/data/later", b"later");
    check_continuously(Duration::from_secs(3), || {
        assert_eq!(cluster.list_paths("/data"), ["/data/kept", "/data/later"]);
    });
}

#[test]
fn input_of_another_size_than_announced_stores_nothing() {
    let cluster = TestCluster::start(3);
    cluster
        .run_with_input(&["put", "--size=6", "-", "/data/file"], b"short")
        .expect_failure(1, "5 bytes, expected 6");
    cluster.run(&["stat", "/data/file"]).expect_failure(3, "not found");
}
