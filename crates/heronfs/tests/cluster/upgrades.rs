//! Clusters that earlier releases have written. `tests/write_cluster_archive.py` makes the archives.

use std::fs;
use std::process::Command;

use heronfs_client::Group;
use heronfs_proto::FeatureLevel;
use heronfs_proto::codec::decode_record;
use heronfs_proto::index::{Condition, Mutation, RemoveMode};
use serde_json::Value;
use tokio::runtime::Runtime;

use crate::administration::create_admin_client;
use crate::fixture::{TestCluster, run_command, wait_until};

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures");
const PEER_COUNT: usize = 5;
const DENIED: i32 = 6;

/// The cluster gets new credentials and new addresses, so its archive never expires.
pub fn start_archived_cluster(archive_name: &str) -> TestCluster {
    TestCluster::start_with(PEER_COUNT, |options| {
        options.parameters = Default::default();
        extract_archive(archive_name, &options.directory);
    })
}

pub fn extract_archive(archive_name: &str, directory: &std::path::Path) {
    fs::create_dir(directory).unwrap();
    let mut extraction = Command::new("tar");
    extraction.arg("-xf").arg(format!("{FIXTURE_DIRECTORY}/{archive_name}"));
    run_command(extraction.current_dir(directory), &[]).expect_success();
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
fn enrollment_waits_for_finalization() {
    let cluster = start_archived_cluster("feature-level-1.tar.gz");
    let credential = heronfs_net::Credential::load(cluster.admin_credential_path()).unwrap();
    let token = heronfs_net::Token::generate(&credential).unwrap().to_text();
    let enroll = |token| cluster.run(&["enroll", "--data-dir=ws", "--name=ws", "--token", token]);
    cluster.run(&["credential", "token"]).expect_failure(DENIED, "upgrade finalize");
    enroll(&token).expect_failure(DENIED, "upgrade finalize");
    cluster.run(&["upgrade", "finalize"]).expect_success();
    let token = cluster.run(&["credential", "token", "--json"]).expect_json();
    enroll(token["token"].as_str().unwrap()).expect_success();
}

/// A peer that does not support level 2 exits when it learns of that level.
#[test]
fn cluster_of_feature_level_1_uses_and_stores_level_2_without_a_finalization() {
    let cluster = start_archived_cluster("feature-level-1.tar.gz");
    wait_until(|| {
        let read_level = |peer: &heronfs_local::LocalPeer| {
            decode_record(&fs::read(peer.data_directory().join("feature-level")).ok()?).ok()
        };
        let levels = Vec::from_iter(cluster.peers().iter().map(read_level));
        let is_stored = levels.iter().all(|level| *level == Some(FeatureLevel::LEVEL_2));
        is_stored.then_some(()).ok_or(format!("{levels:?}"))
    });
    cluster.run(&["mkdir", "-p", "/data/new/tree"]).expect_success();
    let runtime = Runtime::new().unwrap();
    let (client, path) = (create_admin_client(&cluster, &runtime), "/data/new".parse().unwrap());
    runtime.block_on(client.remove(&path, RemoveMode::EmptyTree, Condition::Always)).unwrap();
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

/// Its logs have the rename of a directory that no peer has stored as applied.
#[test]
fn crashed_cluster_of_feature_level_2_opens_whole() {
    assert_archive_opens_whole("feature-level-2.tar.gz");
}

/// Runs the first step of `upgrade finalize`, which tells no peer.
fn commit_max_level(cluster: &TestCluster) {
    let runtime = Runtime::new().unwrap();
    let client = create_admin_client(cluster, &runtime);
    let mutation = Mutation::RaiseFeatureLevel(FeatureLevel::MAX);
    runtime.block_on(client.mutate(Group::Root, mutation)).unwrap();
}

#[test]
fn request_of_the_new_level_succeeds_if_the_finalization_ends_after_its_commit() {
    let cluster = start_archived_cluster("feature-level-2.tar.gz");
    cluster.put("/data/tree/file", b"content");
    commit_max_level(&cluster);
    cluster.run(&["rm", "-r", "/data/tree"]).expect_success();
}

#[test]
fn cluster_stays_whole_if_all_peers_crash_after_any_step_of_the_finalization() {
    let cluster = start_archived_cluster("feature-level-2.tar.gz");
    let level_paths = Vec::from_iter(
        cluster.peers().iter().map(|peer| peer.data_directory().join("feature-level")),
    );
    let level_2_record = fs::read(&level_paths[0]).unwrap();
    let all_peers = Vec::from_iter(0..PEER_COUNT);
    let commit_level = || commit_max_level(&cluster);
    let finalize = || drop(cluster.run(&["upgrade", "finalize"]).expect_success());
    // It stores the header at the current level, and changes no output.
    let write_command = || drop(cluster.run(&["volume", "quota", "data", "1GB"]).expect_success());
    // A peer can store a log entry of the new level before its file with that level.
    let lose_level_files = || {
        write_command();
        cluster.kill_peers(&all_peers);
        level_paths.iter().for_each(|path| fs::write(path, &level_2_record).unwrap());
    };
    let steps: [&dyn Fn(); 7] = [
        &write_command,
        &commit_level,
        &finalize,
        &lose_level_files,
        &write_command,
        &finalize,
        &write_command,
    ];
    for run_step in steps {
        run_step();
        cluster.kill_peers(&all_peers);
        cluster.restart_peers(&all_peers).unwrap();
        assert_recorded_outputs(&cluster);
        wait_until_voters_are_current(&cluster);
    }
    assert_cluster_is_whole(&cluster);
}

fn assert_archive_opens_whole(archive_name: &str) {
    assert_cluster_is_whole(&start_archived_cluster(archive_name));
}

fn assert_cluster_is_whole(cluster: &TestCluster) {
    assert_recorded_outputs(cluster);
    wait_until_voters_are_current(cluster);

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

#[test]
fn exports_of_feature_level_3_restore_a_cluster_without_its_indexes() {
    let cluster = TestCluster::start_with(7, |options| {
        extract_archive("feature-level-3.tar.xz", &options.directory);
    });
    let read_files = || {
        let paths = ["/data/moved/file", "/data/tree/striped", "/data/tree/.snap/first/small-0"];
        paths.map(|path| cluster.run(&["cat", path]).expect_success())
    };
    let expected = read_files();
    import_archived_exports(&cluster);
    assert!(read_files() == expected);
}

#[test]
fn import_of_an_export_from_before_the_finalization_keeps_the_feature_level() {
    let cluster = TestCluster::start_with(7, |options| {
        extract_archive("feature-level-3.tar.xz", &options.directory);
    });
    cluster.run(&["upgrade", "finalize"]).expect_success();
    import_archived_exports(&cluster);
    let status = cluster.run(&["upgrade", "status", "--json"]).expect_json();
    assert_eq!(status["feature_level"], FeatureLevel::MAX.0);
    assert_eq!(status["is_finalization_due"], false);
}

/// Replaces every index with the exports in the archive of feature level 3.
fn import_archived_exports(cluster: &TestCluster) {
    let all_peers = Vec::from_iter(0..cluster.peers().len());
    cluster.kill_peers(&all_peers);
    for peer in cluster.peers().iter().filter(|peer| !peer.is_enrolled()) {
        fs::remove_file(peer.data_directory().join("index.redb")).unwrap();
    }
    cluster.restart_peers(&all_peers).unwrap();
    let get_path = |name| cluster.directory().join(name).to_str().unwrap().to_owned();
    for (volume, name) in [("/", "root.age"), ("data", "data.age")] {
        let arguments =
            ["volume", "import", volume, &get_path(name), "--identity", &get_path("key")];
        cluster.run(&arguments).expect_success();
    }
}
