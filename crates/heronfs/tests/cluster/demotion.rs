//! The migration of a cluster in which every peer has the fleet credential.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use heronfs_bench::{RunOptions, record_history_during};
use heronfs_check::check_history;
use heronfs_client::Group;
use heronfs_local::{LocalCluster, LocalPeer};
use heronfs_proto::VolumeId;
use heronfs_proto::consensus::GroupRequest;
use heronfs_proto::index::Mutation;
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::runtime::Runtime;

use crate::access_control::DENIED;
use crate::administration::create_admin_client;
use crate::fixture::{
    CHUNK_BYTES, Finished, PROGRAM, TestCluster, check_continuously, generate_content, run_command,
    wait_until,
};

const LIFETIME: Duration = Duration::from_secs(86_400);
const UNAVAILABLE: i32 = 4;
const INDEX_PEER_COUNT: usize = 9;
const IDLE_FILE_COUNT: usize = 16;
const TARGET_COPY_COUNT: usize = 6;
/// Until an upload has had its target copy count for 1 s, an absent copy is replaced at once.
const FILL_END_DELAY: Duration = Duration::from_secs(4);

fn run_line(cluster: &LocalCluster, command_line: &str, input: &[u8]) -> Finished {
    run_command(cluster.build_client_command().args(command_line.split(' ')), input)
}

fn get_totals(cluster: &LocalCluster) -> Value {
    run_line(cluster, "peers --json", b"").expect_json_lines().pop().unwrap()
}

fn wait_for_totals(cluster: &LocalCluster, field: &str, expected: Value) {
    wait_until(|| {
        let totals = get_totals(cluster);
        (totals[field] == expected).then_some(()).ok_or(totals.to_string())
    });
}

pub fn has_index_files(peer: &LocalPeer) -> bool {
    let mut entries = fs::read_dir(peer.data_directory()).unwrap().flatten();
    entries.any(|entry| entry.file_name().to_string_lossy().starts_with("index"))
}

pub fn wait_for_deleted_databases(cluster: &LocalCluster) {
    for peer in cluster.peers().iter().filter(|peer| peer.is_enrolled()) {
        wait_until(|| (!has_index_files(peer)).then_some(()).ok_or(peer.address().to_string()));
    }
}

/// Stops each of the peers at `indexes` gracefully, and starts it again with `credential`.
fn restart_in_turn(cluster: &LocalCluster, indexes: &[usize], credential: Option<&Path>) {
    for peer in indexes.iter().map(|index| &cluster.peers()[*index]) {
        peer.terminate();
        assert!(peer.wait_for_exit().unwrap().success());
        peer.set_credential(credential);
        peer.start().unwrap();
        wait_for_totals(cluster, "peer_count", cluster.peers().len().into());
    }
}

/// Returns the chunk files of `blob_ids`, with their times of modification.
fn list_copies(cluster: &LocalCluster, blob_ids: &[String]) -> BTreeSet<(PathBuf, SystemTime)> {
    let chunks = cluster.peers().iter().flat_map(|peer| peer.list_chunks().unwrap());
    chunks
        .filter(|chunk| blob_ids.contains(&chunk.chunk_id.blob_id.to_string()))
        .map(|chunk| (chunk.path.clone(), chunk.path.metadata().unwrap().modified().unwrap()))
        .collect()
}

/// Follows docs/deployment.md under the history checker. The cluster starts with `first_program`.
fn check_migration(first_program: &Path, peer_count: usize) {
    let directory = TempDir::with_prefix("heronfs-migration-").unwrap();
    let installed_program = directory.path().join("heronfs");
    symlink(first_program, &installed_program).unwrap();
    let options = RunOptions {
        peer_count,
        cli_client_count: 2,
        stable_duration: Duration::from_secs(1),
        ..RunOptions::new(installed_program.clone(), directory.path().into())
    };
    let history = record_history_during(&options, |cluster| {
        let blob_ids = Vec::from_iter((0..IDLE_FILE_COUNT).map(|index| {
            let command_line = format!("put --json - /data/idle/{index}");
            let entry =
                run_line(cluster, &command_line, &generate_content(&command_line, CHUNK_BYTES));
            entry.expect_json()["blobs"][0].as_str().unwrap().to_owned()
        }));
        let copies = wait_until(|| {
            let copies = list_copies(cluster, &blob_ids);
            let cause = format!("{} copies", copies.len());
            (copies.len() == IDLE_FILE_COUNT * TARGET_COPY_COUNT).then_some(copies).ok_or(cause)
        });
        let assert_no_move = || assert_eq!(list_copies(cluster, &blob_ids), copies);
        check_continuously(FILL_END_DELAY, assert_no_move);

        let old_fleet = cluster.directory().join("credentials/peer.pem");
        if first_program != Path::new(PROGRAM) {
            let new_link = installed_program.with_extension("new");
            symlink(PROGRAM, &new_link)
                .and_then(|()| fs::rename(new_link, &installed_program))
                .unwrap();
            restart_in_turn(cluster, &Vec::from_iter(0..peer_count), Some(&old_fleet));
            run_line(cluster, "upgrade finalize", b"").expect_success();
        }
        let storage_indexes = cluster.list_unenrolled_peers(INDEX_PEER_COUNT);
        let index_indexes =
            Vec::from_iter((0..peer_count).filter(|it| !storage_indexes.contains(it)));
        let new_fleet = cluster.directory().join("index-peers.pem");
        let command_line = "credential create --role peer --name index-peers --output";
        run_line(cluster, &format!("{command_line} {}", new_fleet.display()), b"").expect_success();
        restart_in_turn(cluster, &index_indexes, Some(&new_fleet));
        cluster.enroll_peers(&storage_indexes, LIFETIME).unwrap();
        let roles = json!({"index": INDEX_PEER_COUNT, "storage": storage_indexes.len()});
        wait_for_totals(cluster, "peers_by_role", roles);
        restart_in_turn(cluster, &storage_indexes, None);
        wait_for_totals(cluster, "peers_by_issuer", json!({"index-peers": storage_indexes.len()}));
        run_line(cluster, "credential revoke peer", b"").expect_success();

        wait_for_deleted_databases(cluster);
        for volume in ["/", "data"] {
            let voters = run_line(cluster, &format!("volume voters {volume} --json"), b"");
            let voters = voters.expect_json_lines();
            let addresses = BTreeSet::from_iter(voters.iter().map(|it| it["address"].to_string()));
            let expected = index_indexes.iter().map(|it| json!(cluster.peers()[*it].address()));
            assert_eq!(addresses, expected.map(|address| address.to_string()).collect());
        }
        assert_no_move();
        assert!(cluster.peers().iter().all(LocalPeer::is_running));
        let mut old_client = std::process::Command::new(first_program);
        old_client.envs(cluster.build_client_environment()).env("HERONFS_CONFIG", "/dev/null");
        old_client.env("HERONFS_SEEDS", cluster.peers()[storage_indexes[0]].address().to_string());
        run_command(old_client.args(["cp", "/data/idle/0", "/data/idle/copy"]), b"")
            .expect_success();
    });
    let report = check_history(&history.unwrap());
    println!("{report}");
    assert!(report.violations.is_empty() && report.acknowledged_write_count > 0, "{report}");
}

#[test]
fn migration_to_9_index_peers_fails_no_operation_and_moves_no_chunk() {
    check_migration(Path::new(PROGRAM), 13);
}

#[test]
#[ignore = "needs HERONFS_PREVIOUS_BINARY, a build of release 0.2.0"]
fn cluster_of_the_previous_release_migrates_alike() {
    let peer_count = std::env::var("HERONFS_PEER_COUNT").map_or(24, |it| it.parse().unwrap());
    check_migration(Path::new(&std::env::var_os("HERONFS_PREVIOUS_BINARY").unwrap()), peer_count);
}

/// Stops the peers at `demoted`, which start as storage peers the next time.
pub fn demote_without_handover(cluster: &TestCluster, demoted: &[usize]) {
    // They enroll in copies of their directories, so that they hand over nothing before the restart.
    let token = cluster.run(&["credential", "token", "--uses=6"]).expect_success();
    let seed_option = format!("--seed={}", cluster.peers()[0].address());
    for &index in demoted {
        let directory = cluster.get_local_path(format!("copy-{index}"));
        fs::create_dir(&directory).unwrap();
        fs::copy(
            cluster.peers()[index].data_directory().join("identity"),
            directory.join("identity"),
        )
        .unwrap();
        let options =
            [format!("--name=peer-{index}"), format!("--data-dir={}", directory.display())];
        let arguments = ["enroll", "--token-file=-", &seed_option, &options[0], &options[1]];
        cluster.run_with_input(&arguments, &token).expect_success();
    }
    cluster.kill_peers(demoted);
    for &index in demoted {
        let source = cluster.get_local_path(format!("copy-{index}/machine.pem"));
        fs::copy(source, cluster.peers()[index].data_directory().join("machine.pem")).unwrap();
    }
}

#[test]
fn voters_that_lose_the_fleet_credential_too_early_keep_their_logs_until_it_is_restored() {
    let cluster = TestCluster::start(9);
    cluster.put("/data/file", b"content");
    let demoted = Vec::from_iter(3..9);
    demote_without_handover(&cluster, &demoted);
    cluster.restart_peers(&demoted).unwrap();

    cluster.run(&["cat", "/data/file", "--timeout=2s"]).expect_failure(UNAVAILABLE, "index");
    wait_until(|| {
        let output = String::from_utf8(cluster.run(&["peers"]).expect_success()).unwrap();
        let count = output.matches("keeps the logs of 2 index groups").count();
        (count == demoted.len() && output.contains("install peer.pem here"))
            .then_some(())
            .ok_or(output)
    });
    let address = cluster.peers()[8].address().to_string();
    let retirement = cluster.run(&["retire", &address, "--timeout=2s"]);
    assert_ne!(retirement.exit_code(), Some(0));
    cluster.run(&["retire", "--cancel", &address]).expect_success();
    assert!(cluster.peers().iter().all(has_index_files));

    let fleet = cluster.directory().join("credentials/peer.pem");
    for credential in [Some(fleet.as_path()), None] {
        cluster.kill_peers(&demoted);
        demoted.iter().for_each(|index| cluster.peers()[*index].set_credential(credential));
        cluster.restart_peers(&demoted).unwrap();
        cluster.assert_content("/data/file", b"content");
        wait_for_totals(&cluster, "peers_by_role", json!({"index": 3, "storage": 6}));
    }
    wait_for_deleted_databases(&cluster);
    cluster.put("/data/file", b"new");
}

#[test]
fn seed_refuses_enrollment_and_the_last_three_voters_stay_until_others_are_promoted() {
    let cluster = TestCluster::start(6);
    cluster.put("/data/file", b"content");
    let token = cluster.run(&["credential", "token", "--uses=6"]).expect_success();
    let enroll_peer = |index: usize, seed_index: usize| {
        let (peers, name) = (cluster.peers(), format!("--name=peer-{index}"));
        let directory = format!("--data-dir={}", peers[index].data_directory().display());
        let seed = format!("--seed={}", peers[seed_index].address());
        cluster.run_with_input(&["enroll", "--token-file=-", &name, &directory, &seed], &token)
    };
    enroll_peer(0, 0).expect_failure(DENIED, "a seed must stay an index peer");
    (2..6).for_each(|index| drop(enroll_peer(index, 0).expect_success()));
    // Each group keeps both index peers, and any one of the enrolled peers.
    for volume in ["/", "data"] {
        wait_until(|| {
            let voters = cluster.run(&["volume", "voters", volume, "--json"]).expect_json_lines();
            let is_voter =
                |peer: &LocalPeer| voters.iter().any(|it| it["address"] == json!(peer.address()));
            let has_shrunk = voters.len() == 3 && cluster.peers()[..2].iter().all(is_voter);
            has_shrunk.then_some(()).ok_or(format!("{voters:?}"))
        });
    }
    let warnings = get_totals(&cluster)["cluster_warnings"].to_string();
    assert!(warnings.contains("keep peer.pem on them") && warnings.contains("2 index peers"));
    let retirement =
        cluster.run(&["retire", "--timeout=1s", &cluster.peers()[1].address().to_string()]);
    retirement.expect_failure(UNAVAILABLE, "add an index peer first");
    cluster.put("/data/file", b"new");
    for peer in &cluster.peers()[2..4] {
        fs::remove_file(peer.data_directory().join("machine.pem")).unwrap();
    }
    wait_for_totals(&cluster, "peers_by_role", json!({"index": 4, "storage": 2}));
    assert_eq!(get_totals(&cluster)["cluster_warnings"], json!([]));
    cluster.assert_content("/data/file", b"new");
}

#[test]
fn interrupted_creation_survives_the_demotion_of_all_its_founders() {
    let (cluster, runtime) = (TestCluster::start(8), Runtime::new().unwrap());
    let (client, founder_indexes) =
        (create_admin_client(&cluster, &runtime), cluster.list_unenrolled_peers(0));
    runtime.block_on(async {
        let (volume_id, mut voters) = (VolumeId::new("begun", 1), Vec::new());
        for index in &founder_indexes {
            let status = client.get_peer_status(cluster.peers()[*index].address()).await.unwrap();
            let reservation = GroupRequest::Reserve(volume_id);
            client.call_group_member(status.summary.contact, reservation).await.unwrap();
            voters.push(status.summary.contact);
        }
        let creation = Mutation::CreateVolume { name: "begun".parse().unwrap(), volume_id, voters };
        client.mutate(Group::Root, creation).await.unwrap();
    });
    cluster.enroll_peers(&founder_indexes, LIFETIME).unwrap();
    cluster.wait_for_roles().unwrap();
    cluster.kill_peers(&founder_indexes);
    cluster.restart_peers(&founder_indexes).unwrap();
    wait_for_deleted_databases(&cluster);
    cluster.put("/begun/file", b"content");
}

#[test]
fn bootstrap_founds_no_second_root_index_on_new_index_peers_beside_storage_peers() {
    let cluster =
        TestCluster::start_with(7, |options| options.certificate_lifetime = Some(LIFETIME));
    let all_indexes = Vec::from_iter(0..cluster.peers().len());
    cluster.kill_peers(&all_indexes);
    fs::remove_file(cluster.admin_credential_path().with_added_extension("genesis")).unwrap();
    // They replace index peers that are off. A restarted storage peer cannot prove the feature level.
    for peer in cluster.peers().iter().filter(|peer| !peer.is_enrolled()) {
        fs::remove_dir_all(peer.data_directory()).unwrap();
    }
    cluster.restart_peers(&all_indexes).unwrap();
    wait_for_totals(&cluster, "peer_count", all_indexes.len().into());
    cluster.run(&["bootstrap", "--timeout=3s"]).expect_failure(UNAVAILABLE, "root index");
}
