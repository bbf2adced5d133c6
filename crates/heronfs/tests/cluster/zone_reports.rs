//! `peers`, `fsck --without-zone` and `fsck --only-always-on`.

use std::collections::BTreeMap;
use std::process::Stdio;

use serde_json::{Value, json};

use crate::fixture::{KillOnDrop, TestCluster, wait_until};

#[test]
fn peers_lists_every_peer_with_totals_and_marks_a_silent_one() {
    let cluster = TestCluster::start_with(5, |options| options.zone_count = 2);
    let mut records = cluster.run(&["peers", "--json"]).expect_json_lines();
    let totals = records.pop().unwrap();
    assert_eq!(totals["peers_by_zone"], json!({"zone-0": 3, "zone-1": 2}));
    assert_eq!(totals["peers_by_credential"], json!({"peer": 5}));
    let capacities = records.iter().map(|record| record["capacity_bytes"].as_u64().unwrap());
    assert_eq!(totals["capacity_bytes"], capacities.sum::<u64>());
    let share =
        totals["usable_bytes"].as_f64().unwrap() / totals["capacity_bytes"].as_f64().unwrap();
    assert!((0.15..0.19).contains(&share), "5 copies may fill 90% of the capacity, not {share}");
    let status = cluster.get_status(3);
    let record = records.iter().find(|record| record["address"] == status["address"]).unwrap();
    for field in ["peer_id", "zone", "version", "warnings"] {
        assert_eq!(record[field], status[field], "{field}");
    }

    cluster.peers()[3].pause();
    let text = String::from_utf8(cluster.run(&["peers"]).expect_success()).unwrap();
    cluster.peers()[3].resume();
    let expected = [status["address"].as_str().unwrap(), "zone-1", "unreachable", "-"];
    assert!(text.lines().any(|line| line.split_whitespace().take(4).eq(expected)), "{text}");
    assert!(text.contains("4 peers answered") && text.contains("1 unreachable"), "{text}");
}

#[test]
fn fsck_without_zone_predicts_the_files_and_indexes_that_an_outage_affects() {
    let cluster = TestCluster::start_with(5, |options| {
        options.zone_count = 3;
        options.parameters.target_copies = 3;
    });
    let mut paths = BTreeMap::new();
    for index in 0..8 {
        let path = format!("/data/{index}");
        let blob = cluster.put(&path, b"content")["blobs"][0].as_str().unwrap().to_owned();
        paths.insert(blob, path);
    }
    // Peers 0 and 3 are in zone-0, 1 and 4 in zone-1, and 2 is in zone-2.
    for (zones, index_state, exit_code) in
        [(&[0][..], "healthy", 0), (&[0, 2], "no-quorum", 4), (&[0, 1, 2], "no-quorum", 4)]
    {
        let options =
            Vec::from_iter(zones.iter().map(|zone| format!("--without-zone=zone-{zone}")));
        let mut arguments = vec!["fsck", "--json", "--all"];
        arguments.extend(options.iter().map(String::as_str));
        let finished = cluster.run(&arguments);
        assert_eq!(finished.exit_code(), Some(exit_code), "{}", finished.get_stderr());
        let records = serde_json::Deserializer::from_slice(&finished.output.stdout).into_iter();
        let records: Vec<Value> = records.map(Result::unwrap).collect();
        let find_record = |field, name: &str| records.iter().find(|it| it[field] == name).unwrap();
        for index in ["/", "/data"] {
            assert_eq!(find_record("index", index)["state"], index_state, "{zones:?}");
        }
        for (chunk_id, holders) in cluster.list_holders() {
            let expected = holders.iter().filter(|index| !zones.contains(&(*index % 3))).count();
            let record = find_record("path", &paths[&chunk_id.blob_id.to_string()]);
            assert_eq!(record["min_copy_count"], expected, "{zones:?}");
        }
    }
    cluster.run(&["fsck", "--without-zone", "zone0"]).expect_failure(2, "\"zone-0\"");

    cluster.kill_peers(&[0, 3]);
    paths.values().for_each(|path| cluster.assert_content(path, b"content"));
}

#[test]
fn fsck_without_zone_reports_an_index_that_would_refuse_writes() {
    let cluster = TestCluster::start_with(3, |options| options.zone_count = 3);
    let finished = cluster.run(&["fsck", "/data", "--without-zone", "zone-1"]);
    let text = String::from_utf8_lossy(&finished.output.stdout).into_owned();
    assert!(text.contains("read-only   index of /data: 2 of 3 voters remain"), "{text}");
    finished.expect_failure(4, "1 indexes");
}

#[test]
fn fsck_only_always_on_counts_the_copies_and_voters_of_those_peers() {
    let cluster = TestCluster::start(3);
    let arguments = ["fsck", "/data", "--only-always-on", "--json", "--all"];
    cluster.run(&arguments).expect_failure(2, "--always-on");

    let mut command =
        cluster.build_command(&["peer", "--listen=127.0.0.1:0", "--reserve=0", "--always-on"]);
    command.arg("--credential").arg(cluster.directory().join("credentials/peer.pem"));
    command.arg("--data-dir").arg(cluster.get_local_path("server")).stderr(Stdio::null());
    let _server = KillOnDrop(command.spawn().unwrap());
    let server = wait_until(|| {
        let records = cluster.run(&["peers", "--json"]).expect_json_lines();
        records.into_iter().find(|it| it["tier"] == "always-on").ok_or("no such peer".to_owned())
    });
    assert_eq!(server["host"], rustix::system::uname().nodename().to_str().unwrap());
    cluster.put("/data/file", b"content");
    wait_until(|| {
        let finished = cluster.run(&arguments);
        assert_eq!(finished.exit_code(), Some(4), "{}", finished.get_stderr());
        let records = serde_json::Deserializer::from_slice(&finished.output.stdout).into_iter();
        let records: Vec<Value> = records.map(Result::unwrap).collect();
        assert_eq!(records[1]["state"], "no-quorum");
        assert_eq!(records[2]["remaining_peer_count"], 1);
        (records[0]["min_copy_count"] == 1).then_some(()).ok_or(format!("{records:?}"))
    });
}

#[test]
fn fsck_without_zone_fails_if_the_remaining_peers_lack_space_for_a_write() {
    let cluster = TestCluster::start_with(3, |options| options.zone_count = 3);
    let _full_peers = ["first", "second"].map(|name| {
        let arguments = ["peer", "--listen=127.0.0.1:0", "--capacity=0", "--zone=full"];
        let mut command = cluster.build_command(&arguments);
        command.arg("--credential").arg(cluster.directory().join("credentials/peer.pem"));
        command.arg("--data-dir").arg(cluster.get_local_path(name)).stderr(Stdio::null());
        KillOnDrop(command.spawn().unwrap())
    });
    wait_until(|| {
        let finished = cluster.run(&["fsck", "--without-zone=full", "--json"]);
        (finished.exit_code() == Some(0)).then_some(()).ok_or(finished.get_stderr())
    });
    wait_until(|| {
        let finished = cluster.run(&["fsck", "--without-zone=zone-0"]);
        let stderr = finished.get_stderr();
        assert_eq!(finished.exit_code(), Some(4), "{stderr}");
        (stderr.contains("have free space") && !stderr.contains("index"))
            .then_some(())
            .ok_or(stderr)
    });
}
