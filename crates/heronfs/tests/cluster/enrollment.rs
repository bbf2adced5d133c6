//! Tokens, enrollment, renewal and the revocation of machines. Peers 0 to 4 are the seeds.

use std::fs;
use std::os::unix::fs::{MetadataExt, chown};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use heronfs_bench::{RunOptions, record_history, record_history_during};
use heronfs_check::check_history;
use heronfs_local::{LocalCluster, LocalPeer};
use heronfs_net::{Credential, Network};
use heronfs_proto::control::{CallError, Request};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::runtime::Runtime;

use crate::access_control::{DENIED, REVOCATION_BOUND, create_credential, create_user, run_as};
use crate::fixture::{
    CHUNK_BYTES, Finished, KillOnDrop, PROGRAM, TestCluster, check_continuously, generate_content,
    run_command, wait_until,
};

const USAGE: i32 = 2;
const LONG_LIFETIME: Duration = Duration::from_secs(90 * 86_400);
const SHORT_LIFETIME: Duration = Duration::from_secs(12);

fn start_enrolled_cluster(peer_count: usize, lifetime: Duration) -> TestCluster {
    TestCluster::start_with(peer_count, |options| options.certificate_lifetime = Some(lifetime))
}

fn run_line(cluster: &LocalCluster, command_line: &str) -> Finished {
    run_command(cluster.build_client_command().args(command_line.split(' ')), &[])
}

fn create_token(cluster: &LocalCluster, options: &str) -> String {
    let record = run_line(cluster, &format!("credential token --json {options}")).expect_json();
    record["token"].as_str().unwrap().to_owned()
}

/// Enrolls the directory `name` without any credential.
fn enroll_directory(cluster: &TestCluster, name: &str, token: &str) -> Finished {
    let mut command =
        cluster.build_command(&["enroll", "--json", "--data-dir", name, "--name", name]);
    run_command(command.env_remove("HERONFS_CREDENTIAL").env("HERONFS_TOKEN", token), &[])
}

/// Returns the name of the machine, with its serial.
fn enroll_new_machine(cluster: &TestCluster, name: &str) -> String {
    let record = enroll_directory(cluster, name, &create_token(cluster, "--uses=1")).expect_json();
    record["name"].as_str().unwrap().to_owned()
}

fn load_machine(peer: &LocalPeer) -> Credential {
    Credential::load_machine(&peer.data_directory()).unwrap().unwrap()
}

/// Waits until `peer_count` peers answer, and returns the totals of `heronfs peers`.
fn wait_for_peers(cluster: &LocalCluster, peer_count: usize) -> Value {
    wait_until(|| {
        let totals = run_line(cluster, "peers --json").expect_json_lines().pop().unwrap();
        let is_complete =
            totals["peer_count"] == peer_count && totals["unreachable_peer_count"] == 0;
        if is_complete { Ok(totals) } else { Err(totals.to_string()) }
    })
}

fn wait_for_issuers(cluster: &LocalCluster, peer_count: usize, expected: Value) {
    wait_until(|| {
        let issuers = wait_for_peers(cluster, peer_count)["peers_by_issuer"].take();
        (issuers == expected).then_some(()).ok_or(issuers.to_string())
    });
}

/// Waits until the machines have made the renewal of their start, so that they keep the old issuer.
fn install_new_fleet_credential(cluster: &TestCluster) {
    for peer in cluster.peers().iter().filter(|peer| peer.is_enrolled()) {
        wait_until(|| {
            let log = fs::read_to_string(peer.log_path()).unwrap();
            log.contains("renewed the certificate").then_some(()).ok_or(log)
        });
    }
    create_credential(cluster, "peer", "fleet-2");
    fs::copy(
        cluster.get_local_path("fleet-2.pem"),
        cluster.directory().join("credentials/peer.pem"),
    )
    .unwrap();
}

fn wait_for_revoked_exit(peer: &LocalPeer) {
    wait_until(|| (!peer.is_running()).then_some(()).ok_or("the peer runs".to_owned()));
    let log = fs::read_to_string(peer.log_path()).unwrap();
    assert!(log.lines().last().unwrap().contains("is revoked; to enroll"), "{log}");
}

/// Returns whether every running peer refuses the connections of `credential`.
fn is_refused_everywhere(cluster: &LocalCluster, credential: &Credential) -> bool {
    Runtime::new().unwrap().block_on(async {
        let (pool, _) = heronfs_net::ControlPool::new(Network::new(credential).unwrap());
        let peers = cluster.peers().iter().filter(|peer| peer.is_running());
        let calls = peers.map(|peer| pool.call(peer.address(), Request::GetStatus));
        let results = futures::future::join_all(calls).await;
        results.iter().all(|result| matches!(result, Err(CallError::Rejected(_))))
    })
}

#[test]
fn token_enrolls_as_many_machines_as_it_has_uses_and_a_repeat_spends_none() {
    let cluster = TestCluster::start(3);
    let token =
        String::from_utf8(run_line(&cluster, "credential token --uses 12").expect_success());
    let token = token.unwrap();
    let first = enroll_directory(&cluster, "ws-0", &token).expect_json();
    let first_name = first["name"].as_str().unwrap();
    assert!(first_name.starts_with("ws-0#") && first["is_new"] == true, "{first}");
    assert_eq!(enroll_directory(&cluster, "ws-0", &token).expect_json()["is_new"], false);
    let shown = cluster.run(&["credential", "show", "--json", "ws-0/machine.pem"]).expect_json();
    assert_eq!(shown["name"], first["name"]);
    fs::write(cluster.get_local_path("token"), format!("\u{feff}{token}\r\n")).unwrap();
    let from_file = ["enroll", "--token-file=token", "--data-dir=other", "--name"];
    cluster
        .run(&[&from_file[..], &["ws-0"]].concat())
        .expect_failure(DENIED, &format!("{first_name} has this name"));
    cluster.run(&[&from_file[..], &["other"]].concat()).expect_success();
    assert_eq!(run_line(&cluster, "credential tokens --json").expect_json()["remaining_uses"], 10);

    let exit_codes = std::thread::scope(|scope| {
        let (cluster, token) = (&cluster, &token);
        let enroll =
            move |index| enroll_directory(cluster, &format!("ws-{index}"), token).exit_code();
        let threads = Vec::from_iter((1..=16).map(|index| scope.spawn(move || enroll(index))));
        Vec::from_iter(threads.into_iter().map(|thread| thread.join().unwrap().unwrap()))
    });
    let count_code = |expected| exit_codes.iter().filter(|code| **code == expected).count();
    assert_eq!([0, DENIED].map(count_code), [10, 6]);
    assert!(run_line(&cluster, "credential tokens").expect_success().is_empty());
    assert_eq!(run_line(&cluster, "credential machines --json").expect_json_lines().len(), 12);

    // This is the state after a lost reply, and the token has no use left.
    fs::remove_file(cluster.get_local_path("ws-0/machine.pem")).unwrap();
    assert_eq!(enroll_directory(&cluster, "ws-0", &token).expect_json()["name"], first_name);

    cluster.kill_peers(&[0, 1, 2]);
    let enroll_offline = |directory| {
        cluster.run(&["enroll", "--timeout=1s", "--token-file=token", "--data-dir", directory])
    };
    enroll_offline("ws-0").expect_success();
    enroll_offline("new").expect_failure(4, "no seed with peer.pem");
}

#[test]
fn invalid_tokens_and_other_roles_enroll_nothing() {
    let (cluster, foreign_cluster) = (TestCluster::start(3), TestCluster::start(3));
    let (expired, cancelled) =
        (create_token(&cluster, "--valid-for=0s"), create_token(&cluster, "--uses=9"));
    run_line(&cluster, &format!("credential cancel-token {cancelled}")).expect_success();
    run_line(&cluster, &format!("credential cancel-token {cancelled}"))
        .expect_failure(3, "not found");
    for (token, exit_code, cause) in [
        (&*expired, DENIED, "expired, used up or cancelled"),
        (&*cancelled, DENIED, "expired, used up or cancelled"),
        (&create_token(&foreign_cluster, "--uses=1"), DENIED, "another cluster"),
        (&cancelled[..80], USAGE, "the token is malformed"),
    ] {
        enroll_directory(&cluster, "ws", token).expect_failure(exit_code, cause);
    }
    assert!(run_line(&cluster, "credential machines").expect_success().is_empty());
    cluster
        .run(&["peer", "--data-dir=ws", "--listen=127.0.0.1:0"])
        .expect_failure(DENIED, "enroll");

    enroll_directory(&cluster, "ws", &create_token(&cluster, "--uses=1")).expect_success();
    let read_file = |name| fs::read_to_string(cluster.get_local_path(name)).unwrap();
    fs::write(
        cluster.get_local_path("machine.pem"),
        read_file("ws/identity") + &read_file("ws/machine.pem"),
    )
    .unwrap();
    fs::copy(cluster.directory().join("credentials/peer.pem"), cluster.get_local_path("fleet.pem"))
        .unwrap();
    create_credential(&cluster, "user", "analyst");
    for name in ["machine", "fleet", "analyst"] {
        for command_line in [
            "credential token",
            "credential tokens",
            "credential machines",
            "credential revoke ws",
            "credential revoke ws#1 --force",
            "credential create --role user --name new --output new.pem",
        ] {
            let arguments = Vec::from_iter(command_line.split(' '));
            run_as(&cluster, name, &arguments).expect_failure(DENIED, "");
        }
    }
}

#[test]
fn root_creates_the_files_as_the_owner_of_the_data_directory() {
    if !rustix::process::geteuid().is_root() {
        return;
    }
    let (cluster, directory) = (TestCluster::start(3), TempDir::new().unwrap());
    chown(&directory, Some(4321), Some(4322)).unwrap();
    let (token, path) = (create_token(&cluster, "--uses=1"), directory.path().display());
    run_line(&cluster, &format!("enroll --name=ws --token={token} --data-dir={path}"))
        .expect_success();
    for name in ["identity", "machine.pem"] {
        let metadata = directory.path().join(name).metadata().unwrap();
        assert_eq!((metadata.uid(), metadata.gid(), metadata.mode() & 0o777), (4321, 4322, 0o600));
    }
}

#[test]
fn revoked_machine_is_excluded_alone_and_its_name_can_be_enrolled_again() {
    let cluster = start_enrolled_cluster(9, LONG_LIFETIME);
    let content = generate_content("revocation", 4 * CHUNK_BYTES);
    cluster.put("/data/file", &content);
    let [stolen, switched_off, uninformed] = [8, 7, 6].map(|index| &cluster.peers()[index]);
    let (credential, process_id) = (load_machine(stolen), cluster.peers()[5].get_process_id());
    cluster.kill_peers(&[6, 7]);
    let other_name = load_machine(switched_off).name().to_owned();
    let mistyped_name = other_name.replace("peer-7", "peer-8");
    run_line(&cluster, &format!("credential revoke {mistyped_name}"))
        .expect_failure(3, "not found");

    let start = Instant::now();
    let record = run_line(&cluster, "credential revoke --json peer-8").expect_json();
    assert_eq!(record["name"], credential.name());
    wait_until(|| is_refused_everywhere(&cluster, &credential).then_some(()).ok_or(String::new()));
    println!("every peer refuses the machine after {:?}", start.elapsed());
    assert!(start.elapsed() < REVOCATION_BOUND);
    wait_for_revoked_exit(stolen);
    run_line(&cluster, "credential revoke peer-7").expect_success();
    let _ = switched_off.start();
    wait_for_revoked_exit(switched_off);
    uninformed.start().unwrap();
    wait_until(|| is_refused_everywhere(&cluster, &credential).then_some(()).ok_or(String::new()));
    wait_for_peers(&cluster, 7);
    assert_eq!(cluster.peers()[5].get_process_id(), process_id);

    let all_peers = Vec::from_iter(0..7);
    cluster.kill_peers(&all_peers);
    cluster.restart_peers(&all_peers).unwrap();
    assert!(is_refused_everywhere(&cluster, &credential));
    let listed_names = run_line(&cluster, "credential revoked").expect_success();
    assert_eq!(listed_names, format!("{other_name}\n{}\n", credential.name()).as_bytes());
    let error = cluster.enroll_peers(&[8], LONG_LIFETIME).unwrap_err();
    assert!(error.to_string().contains(&format!("{} is revoked", credential.name())), "{error}");
    fs::remove_dir_all(stolen.data_directory()).unwrap();
    cluster.enroll_peers(&[8], LONG_LIFETIME).unwrap();
    stolen.start().unwrap();
    assert_eq!(wait_for_peers(&cluster, 8)["peers_by_issuer"], json!({"peer": 3}));
    cluster.assert_content("/data/file", &content);
}

#[test]
fn machine_with_the_name_of_a_user_does_not_shield_that_user() {
    let cluster = TestCluster::start(3);
    create_user(&cluster, "analyst", "read");
    let name = enroll_new_machine(&cluster, "analyst");
    run_line(&cluster, "credential revoke analyst")
        .expect_failure(USAGE, &format!("revoke {name}, or pass --files"));
    run_line(&cluster, "credential revoke analyst --files").expect_success();
    run_as(&cluster, "analyst", &["ls", "/data"]).expect_failure(DENIED, "revoked");
    assert!(run_line(&cluster, "credential machines --json").expect_json()["revoked"].is_null());
}

#[test]
fn forced_revocation_refuses_the_serial_of_another_machine() {
    let cluster = TestCluster::start(3);
    let other_name = enroll_new_machine(&cluster, "other");
    let mistyped_name = other_name.replace("other", "stolen");
    run_line(&cluster, &format!("credential revoke {mistyped_name} --force"))
        .expect_failure(USAGE, &format!("belongs to machine {other_name}"));
    assert!(run_line(&cluster, "credential revoked").expect_success().is_empty());
    run_line(&cluster, &format!("credential revoke {other_name} --force")).expect_success();
}

#[test]
fn revocation_by_another_spelling_of_a_machine_does_not_report_success() {
    let cluster = TestCluster::start(3);
    let [long_name, short_name] =
        ["ws1.example.org", "ws2"].map(|name| enroll_new_machine(&cluster, name));
    let records = run_line(&cluster, "credential machines --json").expect_json_lines();
    for (spelling, machine_name) in [
        ("ws1", &*long_name),
        ("WS1.example.org", &long_name),
        ("ws2.example.org", &short_name),
        (records[1]["peer_id"].as_str().unwrap(), records[1]["name"].as_str().unwrap()),
    ] {
        run_line(&cluster, &format!("credential revoke {spelling}"))
            .expect_failure(USAGE, &format!("revoke {machine_name}, or pass --files"));
    }
    assert!(run_line(&cluster, "credential revoked").expect_success().is_empty());
    create_user(&cluster, "ws1", "read");
    for arguments in ["ws1", "WS2 --files", "ws3"] {
        let output = run_line(&cluster, &format!("credential revoke {arguments}")).expect_success();
        assert!(output.ends_with(b"and no machine.\n"));
    }
}

#[test]
fn machine_whose_record_is_lost_shares_no_serial_and_can_be_revoked() {
    let cluster = TestCluster::start(3);
    let voters = [0, 1, 2];
    let copy_voters = |cluster: &TestCluster, is_restore: bool| {
        cluster.kill_peers(&voters);
        for index in voters {
            let mut paths = [
                cluster.peers()[index].data_directory(),
                cluster.get_local_path(index.to_string()),
            ];
            if is_restore {
                fs::remove_dir_all(&paths[0]).unwrap();
                paths.reverse();
            }
            run_command(Command::new("cp").arg("-a").args(paths), &[]).expect_success();
        }
        cluster.restart_peers(&voters).unwrap();
        cluster.put("/data/file", b"content");
    };
    copy_voters(&cluster, false);
    let lost_name = enroll_new_machine(&cluster, "lost");
    copy_voters(&cluster, true);
    assert!(run_line(&cluster, "credential machines").expect_success().is_empty());
    enroll_new_machine(&cluster, "new");
    let load_credential =
        |name| Credential::load_machine(&cluster.get_local_path(name)).unwrap().unwrap();
    let [lost, new] = ["lost", "new"].map(load_credential);
    assert_ne!(lost.machine_claims().unwrap().serial, new.machine_claims().unwrap().serial);

    let mut command = cluster.build_command(&["peer", "--data-dir=lost", "--listen=127.0.0.1:0"]);
    let _peer =
        KillOnDrop(command.env_remove("HERONFS_CREDENTIAL").stderr(Stdio::null()).spawn().unwrap());
    wait_for_issuers(&cluster, 4, json!({"peer": 1}));
    run_line(&cluster, "credential revoke lost").expect_failure(USAGE, &lost_name);
    run_line(&cluster, &format!("credential revoke {lost_name}")).expect_failure(3, "--force");
    run_line(&cluster, &format!("credential revoke {lost_name} --force")).expect_success();
    assert!(is_refused_everywhere(&cluster, &lost) && !is_refused_everywhere(&cluster, &new));
}

#[test]
fn cluster_whose_storage_peers_have_expired_certificates_starts_by_itself() {
    let cluster = start_enrolled_cluster(9, SHORT_LIFETIME);
    cluster.put("/data/file", b"content");
    let all_peers = Vec::from_iter(0..9);
    cluster.kill_peers(&all_peers);
    let expiry = cluster.peers()[5..].iter().map(|peer| load_machine(peer).expires_at()).max();
    wait_until(|| match expiry.unwrap().elapsed() {
        Ok(elapsed) if elapsed > Duration::from_secs(1) => Ok(()),
        _ => Err("a certificate is valid".to_owned()),
    });
    cluster.restart_peers(&all_peers).unwrap();
    assert_eq!(run_line(&cluster, "cat /data/file --timeout=100s").expect_success(), b"content");
    cluster.put("/data/file", b"new");
    assert_eq!(wait_for_peers(&cluster, 9)["peers_by_issuer"], json!({"peer": 4}));
}

#[test]
fn machines_move_to_a_new_fleet_credential_without_a_restart() {
    let cluster = start_enrolled_cluster(7, LONG_LIFETIME);
    cluster.put("/data/file", b"content");
    install_new_fleet_credential(&cluster);
    cluster.kill_peers(&[0, 1, 2, 3, 4]);
    cluster.restart_peers(&[0, 1, 2, 3, 4]).unwrap();
    assert_eq!(wait_for_peers(&cluster, 7)["peers_by_issuer"], json!({"peer": 2}));
    run_line(&cluster, "credential revoke peer").expect_failure(USAGE, "2 live peers");
    run_line(&cluster, "credential revoke peer --force").expect_success();
    wait_for_issuers(&cluster, 7, json!({"fleet-2": 2}));
    cluster.assert_content("/data/file", b"content");
}

fn build_run_options(directory: &TempDir) -> RunOptions {
    RunOptions {
        seed: 3,
        peer_count: 9,
        cli_client_count: 2,
        duration: Duration::from_secs(15),
        max_fault_duration: Duration::from_secs(4),
        stable_duration: Duration::from_secs(2),
        ..RunOptions::new(PROGRAM.into(), directory.path().into())
    }
}

#[test]
fn no_operation_fails_while_peers_enroll_renew_and_are_revoked() {
    let directory = TempDir::with_prefix("heronfs-history-").unwrap();
    let run_scenario = |cluster: &LocalCluster| {
        let list_ids = || {
            let records = run_line(cluster, "peers --json").expect_json_lines();
            Vec::from_iter(records.into_iter().map(|mut record| record["peer_id"].take()))
        };
        let (peer_ids, indexes) = (list_ids(), cluster.list_unenrolled_peers(0));
        cluster.enroll_peers(&indexes, SHORT_LIFETIME).unwrap();
        for peer in indexes.iter().map(|index| &cluster.peers()[*index]) {
            peer.terminate();
            assert!(peer.wait_for_exit().unwrap().success());
            peer.start().unwrap();
            wait_for_peers(cluster, 9);
        }
        assert_eq!(list_ids(), peer_ids);
        check_continuously(SHORT_LIFETIME + Duration::from_secs(3), || {
            assert!(cluster.peers().iter().all(LocalPeer::is_running));
        });
        assert_eq!(wait_for_peers(cluster, 9)["peers_by_issuer"], json!({"peer": 4}));
        run_line(cluster, "credential revoke peer-8").expect_success();
        wait_for_revoked_exit(&cluster.peers()[8]);
        wait_for_peers(cluster, 8);
        fs::remove_dir_all(cluster.peers()[8].data_directory()).unwrap();
        cluster.enroll_peers(&[8], SHORT_LIFETIME).unwrap();
        cluster.peers()[8].start().unwrap();
    };
    let history = record_history_during(&build_run_options(&directory), run_scenario).unwrap();
    let report = check_history(&history);
    assert!(report.violations.is_empty() && report.acknowledged_write_count > 0, "{report}");
}

#[test]
fn history_of_enrolled_peers_under_random_faults_keeps_every_promise() {
    let directory = TempDir::with_prefix("heronfs-history-").unwrap();
    let options =
        RunOptions { certificate_lifetime: Some(SHORT_LIFETIME), ..build_run_options(&directory) };
    let report = check_history(&record_history(&options).unwrap());
    assert!(report.violations.is_empty(), "{report}");
    assert!(report.acknowledged_write_count > 0 && !report.fault_counts.is_empty(), "{report}");
}

#[test]
fn revocation_of_an_administrator_cancels_only_its_tokens() {
    let cluster = TestCluster::start(3);
    create_credential(&cluster, "admin", "former");
    let record = run_as(&cluster, "former", &["credential", "token", "--json"]).expect_json();
    let other_token = create_token(&cluster, "--uses=1");
    run_line(&cluster, "credential revoke former").expect_success();
    let result = enroll_directory(&cluster, "ws", record["token"].as_str().unwrap());
    result.expect_failure(DENIED, "expired, used up or cancelled");
    enroll_directory(&cluster, "ws", &other_token).expect_success();
}
