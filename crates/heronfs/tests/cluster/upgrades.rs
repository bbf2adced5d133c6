//! Clusters that earlier releases have written. `tests/write_cluster_archive.py` makes the archives.

use std::fs;
use std::process::Command;

use heronfs_proto::FeatureLevel;
use serde_json::Value;

use crate::fixture::{TestCluster, run_command, wait_until};

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures");
const PEER_COUNT: usize = 5;
const DENIED: i32 = 6;

/// The cluster gets new credentials and new addresses, so its archive never expires.
fn start_archived_cluster(archive_name: &str) -> TestCluster {
    TestCluster::start_with(PEER_COUNT, |options| {
        options.parameters = Default::default();
        fs::create_dir(&options.directory).unwrap();
        let mut extraction = Command::new("tar");
        extraction.arg("-xzf").arg(format!("{FIXTURE_DIRECTORY}/{archive_name}"));
        run_command(extraction.current_dir(&options.directory), &[]).expect_success();
    })
}

/// Repeats the commands in `expected.json`. A JSON record may have gained fields.
fn assert_recorded_outputs(cluster: &TestCluster) {
    let text = fs::read(cluster.directory().join("expected.json")).unwrap();
    for command in serde_json::from_slice::<Vec<Value>>(&text).unwrap() {
        let arguments = command["arguments"].as_array().unwrap();
        let arguments = Vec::from_iter(arguments.iter().filter_map(Value::as_str));
        let (result, expected) = (cluster.run(&arguments), command["output"].as_str().unwrap());
        if !arguments.contains(&"--json") {
            assert!(result.expect_success() == expected.as_bytes(), "{arguments:?}");
            continue;
        }
        let records = result.expect_json_lines();
        assert_eq!(records.len(), expected.lines().count(), "{arguments:?}");
        for (record, line) in records.iter().zip(expected.lines()) {
            for (key, value) in serde_json::from_str::<serde_json::Map<_, _>>(line).unwrap() {
                assert_eq!(record[&key], value, "{key} of {arguments:?}");
            }
        }
    }
}

fn wait_until_voters_are_current(cluster: &TestCluster) {
    wait_until(|| {
        let voters = cluster.run(&["volume", "voters", "--json", "data"]).expect_json_lines();
        let is_current = |voter: &&Value| {
            voter["state"] != "learner" && voter["applied_index"] == voters[0]["last_index"]
        };
        let current_count = voters.iter().filter(is_current).count();
        (current_count == PEER_COUNT).then_some(()).ok_or(format!("{voters:?}"))
    });
}

#[test]
fn new_cluster_starts_at_the_highest_level_and_an_existing_one_waits_for_finalization() {
    let get_levels = |cluster: &TestCluster| {
        let status = cluster.run(&["upgrade", "status", "--json"]).expect_json();
        (status["feature_level"].clone(), status["is_finalization_due"].clone())
    };
    let finalized = (FeatureLevel::MAX.0.into(), false.into());
    assert_eq!(get_levels(&TestCluster::start(3)), finalized);
    let cluster = start_archived_cluster("format-2.tar.gz");
    assert_eq!(get_levels(&cluster), (1.into(), true.into()));
    cluster.run(&["upgrade", "finalize"]).expect_success();
    assert_eq!(get_levels(&cluster), finalized);
}

#[test]
fn crashed_cluster_of_format_2_opens_whole() {
    assert_archive_opens_whole("format-2.tar.gz");
}

/// Its logs have a reservation that discarded a version, and a rename that level 2 would permit.
#[test]
fn crashed_cluster_of_feature_level_1_opens_whole() {
    assert_archive_opens_whole("feature-level-1.tar.gz");
}

fn assert_archive_opens_whole(archive_name: &str) {
    let cluster = start_archived_cluster(archive_name);
    assert_recorded_outputs(&cluster);
    wait_until_voters_are_current(&cluster);

    let create_user = |name| {
        cluster.run(&["credential", "create", "--role=user", "--name", name, "--output", name])
    };
    assert!(create_user("former").get_stderr().contains("is revoked"));
    create_user("analyst").expect_success();
    let stat_as_analyst = |path| cluster.run(&["stat", "--credential=analyst", path]);
    stat_as_analyst("/data/edited").expect_success();
    stat_as_analyst("/private/file").expect_failure(DENIED, "permission denied");

    let content = cluster.run(&["cat", "/data/directory/file"]).expect_success();
    cluster.run(&["mv", "/data/directory", "/data/moved/inner"]).expect_success();
    cluster.assert_content("/data/moved/inner/file", &content);
    cluster.put("/data/moved/inner/file", b"new");
    cluster.assert_content("/data/moved/inner/file", b"new");
    cluster.run(&["rm", "-r", "/data/moved"]).expect_success();
    cluster.run(&["undelete", "-r", "/data/removed"]).expect_success();
    cluster.assert_content("/data/removed/file", b"removed");

    for peer in cluster.peers() {
        for chunk in peer.list_chunks().unwrap() {
            // The chunks of a discarded version can be reclaimed meanwhile.
            let result = chunk.verify();
            assert!(result.is_ok() || !chunk.path.exists(), "{result:?}");
        }
        let log = fs::read_to_string(peer.log_path()).unwrap();
        for message in ["ignoring the state file", "index storage", "cannot load"] {
            assert!(!log.contains(message), "{log}");
        }
    }
}

#[test]
fn finalization_rewrites_the_blocks_that_an_edit_of_format_2_changed_in_part() {
    let cluster = start_archived_cluster("format-2.tar.gz");
    let describe_file = || {
        let entry = cluster.run(&["stat", "--json", "/data/edited"]).expect_json();
        let content = cluster.run(&["cat", "/data/edited"]).expect_success();
        (["size", "mode", "modified"].map(|key| entry.get(key).unwrap().clone()), content)
    };
    let original = describe_file();
    cluster.run(&["volume", "quota", "data", "1KiB"]).expect_success();
    cluster.run(&["upgrade", "finalize"]).expect_failure(6, "cannot convert /data: over quota");
    cluster.run(&["volume", "quota", "data", "1GiB"]).expect_success();
    for expected_count in [1, 0] {
        let report = cluster.run(&["upgrade", "finalize", "--json"]).expect_json();
        assert_eq!(report["rewritten_file_count"], expected_count);
        assert!(describe_file() == original);
    }
}
