//! Grants, quotas, revocation, fleet rotation and the backup of the CA key.

use std::collections::BTreeSet;
use std::fs;
use std::io::{Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::process::Stdio;
use std::time::{Duration, Instant};

use heronfs_proto::RingKey;
use tokio::runtime::Runtime;

use crate::administration::create_admin_client;
use crate::fixture::{
    CHUNK_BYTES, Finished, KillOnDrop, TestCluster, build_bare_command, generate_content,
    run_command, wait_until,
};

pub const DENIED: i32 = 6;
pub const REVOCATION_BOUND: Duration = Duration::from_secs(60);
pub const FILE: &str = "/data/file";

/// Creates `<name>.pem` in the test's directory.
pub fn create_credential(cluster: &TestCluster, role: &str, name: &str) {
    let output = format!("{name}.pem");
    let arguments = ["credential", "create", "--role", role, "--name", name, "--output", &output];
    cluster.run(&arguments).expect_success();
}

pub fn grant_access(cluster: &TestCluster, user: &str, access: &str) {
    cluster.run(&["volume", "grant", "data", user, "--access", access]).expect_success();
}

pub fn create_user(cluster: &TestCluster, name: &str, access: &str) {
    create_credential(cluster, "user", name);
    grant_access(cluster, name, access);
}

/// Runs a command with `<name>.pem`, and with `input` as its standard input.
pub fn run_as(cluster: &TestCluster, name: &str, arguments: &[&str]) -> Finished {
    let mut command = cluster.build_command(arguments);
    run_command(command.env("HERONFS_CREDENTIAL", format!("{name}.pem")), b"input")
}

pub fn create_foreign_admin(cluster: &TestCluster) {
    cluster.run(&["init", "foreign"]).expect_success();
}

#[test]
fn index_enforces_grants_and_roles() {
    let cluster = TestCluster::start(3);
    cluster.put(FILE, b"secret");
    create_credential(&cluster, "user", "analyst");
    create_foreign_admin(&cluster);
    fs::copy(cluster.directory().join("credentials/peer.pem"), cluster.get_local_path("fleet.pem"))
        .unwrap();
    let reads: [&[&str]; 4] =
        [&["cat", FILE], &["ls", "/data"], &["stat", FILE], &["stat", "/data/absent"]];
    let writes: [&[&str]; 4] =
        [&["put", "-", FILE], &["mkdir", "/data/new"], &["mv", FILE, "/data/new"], &["rm", FILE]];

    for arguments in reads.iter().chain(&writes) {
        run_as(&cluster, "analyst", arguments).expect_failure(DENIED, "permission denied");
        run_as(&cluster, "foreign/admin", arguments).expect_failure(DENIED, "another cluster");
    }
    assert!(run_as(&cluster, "analyst", &["volume", "list"]).expect_success().is_empty());

    grant_access(&cluster, "analyst", "read");
    assert_eq!(run_as(&cluster, "analyst", &["cat", FILE]).expect_success(), b"secret");
    for arguments in writes {
        run_as(&cluster, "analyst", arguments).expect_failure(DENIED, "permission denied");
    }

    grant_access(&cluster, "analyst", "write");
    run_as(&cluster, "analyst", &["put", "-", FILE]).expect_success();
    cluster.assert_content(FILE, b"input");
    let volume = cluster.run(&["volume", "list", "--json"]).expect_json();
    assert_eq!(volume["grants"]["analyst"], "write");

    let peer_address = cluster.peers()[0].address().to_string();
    let administration: [&[&str]; 8] = [
        &["volume", "create", "other"],
        &["volume", "grant", "data", "other", "--access", "read"],
        &["volume", "quota", "data", "1GB"],
        &["volume", "retention", "data", "0s"],
        &["credential", "revoke", "other"],
        &["credential", "create", "--role", "admin", "--name", "other", "--output", "other.pem"],
        &["scrub", "--peer", &peer_address],
        &["retire", &peer_address],
    ];
    for arguments in administration {
        for name in ["analyst", "fleet"] {
            run_as(&cluster, name, arguments).expect_failure(DENIED, "");
        }
    }

    grant_access(&cluster, "analyst", "none");
    run_as(&cluster, "analyst", &["cat", FILE]).expect_failure(DENIED, "permission denied");
}

#[test]
fn user_without_a_grant_cannot_tell_a_volume_from_a_missing_one() {
    let cluster = TestCluster::start(3);
    cluster.put(FILE, b"secret");
    create_credential(&cluster, "user", "analyst");
    for command in [
        "cat /NAME/file",
        "ls /NAME",
        "stat /NAME",
        "du /NAME",
        "fsck /NAME",
        "get -r /NAME copy",
        "put - /NAME/file",
        "mkdir /NAME/new",
        "rm -r /NAME/file",
        "mv /NAME/file /NAME/new",
        "cp /NAME/file /NAME/new",
        "versions /NAME/file",
        "undelete -r /NAME",
        "volume create NAME",
        "volume delete NAME",
        "volume voters NAME",
        "volume quota NAME 1GB",
        "volume retention NAME 0s",
        "volume grant NAME analyst --access read",
        "volume recover NAME --confirm",
        "volume recover NAME --force",
    ] {
        let [existing, missing] = ["data", "absent"].map(|name| {
            let command = command.replace("NAME", name);
            let finished = run_as(&cluster, "analyst", &Vec::from_iter(command.split(' ')));
            (finished.exit_code(), finished.get_stderr().replace(name, "NAME"))
        });
        assert_eq!((existing.0, &existing), (Some(DENIED), &missing), "{command}");
    }
}

#[test]
fn revoked_name_can_lose_its_grant_but_gets_no_new_one() {
    let cluster = TestCluster::start(3);
    create_user(&cluster, "analyst", "read");
    cluster.run(&["credential", "revoke", "analyst"]).expect_success();
    for access in ["read", "write"] {
        let arguments = ["volume", "grant", "data", "analyst", "--access", access];
        cluster.run(&arguments).expect_failure(2, "is revoked");
    }
    let volumes = cluster.run(&["volume", "list", "--json"]).expect_json_lines();
    assert_eq!(volumes[0]["grants"].get("analyst"), None);
    grant_access(&cluster, "analyst", "none");
}

#[test]
fn revocation_ends_a_running_read() {
    let cluster = TestCluster::start(6);
    // Larger than the read-ahead, so the read needs the holders after the revocation.
    cluster.put(FILE, &generate_content("revoked", 72 << 20));
    create_user(&cluster, "analyst", "read");
    let mut command = cluster.build_command(&["cat", FILE]);
    command.env("HERONFS_CREDENTIAL", "analyst.pem").stdout(Stdio::piped()).stderr(Stdio::null());
    let mut process = command.spawn().unwrap();
    let mut output = process.stdout.take().unwrap();
    output.read_exact(&mut [0]).unwrap();
    cluster.run(&["credential", "revoke", "analyst"]).expect_success();
    std::thread::spawn(move || std::io::copy(&mut output, &mut std::io::sink()));
    let status = wait_until(|| process.try_wait().unwrap().ok_or("cat is running".to_owned()));
    assert_eq!(status.code(), Some(DENIED));
}

#[test]
fn running_upload_counts_against_the_quota_and_survives_a_restored_grant() {
    let cluster = TestCluster::start(3);
    create_user(&cluster, "analyst", "write");
    cluster.run(&["volume", "quota", "data", "3MiB"]).expect_success();
    let content = generate_content("running", 3 << 20);
    let mut command = cluster.build_command(&["put", "-", FILE]);
    command.env("HERONFS_CREDENTIAL", "analyst.pem").stdin(Stdio::piped());
    let mut process = KillOnDrop(command.spawn().unwrap());
    let mut input = process.0.stdin.take().unwrap();
    input.write_all(&content[..2 << 20]).unwrap();
    cluster.wait_for_copies((2 << 20) / CHUNK_BYTES, 3..=3);
    cluster
        .run_with_input(&["put", "-", "/data/other"], &content[..2 << 20])
        .expect_failure(DENIED, "quota");

    grant_access(&cluster, "analyst", "none");
    grant_access(&cluster, "analyst", "write");
    input.write_all(&content[2 << 20..]).unwrap();
    drop(input);
    assert!(process.0.wait().unwrap().success());
    cluster.assert_content(FILE, &content);
    assert_eq!(cluster.run(&["volume", "list", "--json"]).expect_json()["reserved_bytes"], 0);
}

#[test]
fn revocation_reaches_distant_and_returning_peers() {
    // More peers than the swarm to which the command sends the name.
    let cluster = TestCluster::start(24);
    create_user(&cluster, "analyst", "read");
    let returning_index = 23;
    cluster.kill_peers(&[returning_index]);
    let start = Instant::now();
    cluster.run(&["credential", "revoke", "analyst"]).expect_success();
    cluster.peers()[returning_index].wipe().unwrap();
    cluster.restart_peers(&[returning_index]).unwrap();
    for peer in cluster.peers() {
        let arguments = ["status", "--peer", &peer.address().to_string()];
        wait_until(|| match run_as(&cluster, "analyst", &arguments).exit_code() {
            Some(DENIED) => Ok(()),
            exit_code => Err(format!("{arguments:?} exits with {exit_code:?}")),
        });
    }
    println!("every peer refused the credential after {:?}", start.elapsed());
    assert!(start.elapsed() < REVOCATION_BOUND);
    assert_eq!(cluster.run(&["credential", "revoked"]).expect_success(), b"analyst\n");
}

#[test]
fn revoke_fails_while_most_voters_of_a_volume_are_unreachable() {
    let (cluster, runtime) = (TestCluster::start(24), Runtime::new().unwrap());
    let client = create_admin_client(&cluster, &runtime);
    wait_until(|| {
        let peer_count = runtime.block_on(client.crawl_ring()).unwrap().peers.len();
        (peer_count == 24).then_some(()).ok_or(format!("{peer_count} peers"))
    });
    // On opposite sides of the ring, the two indexes share few voters.
    let get_distance =
        |name: &String| RingKey::from_volume_name(name).distance_to(RingKey::root_group());
    let name = (0..100).map(|number| format!("far-{number}")).max_by_key(get_distance).unwrap();
    cluster.run(&["volume", "create", &name]).expect_success();
    let list_voters = |key| {
        let members = runtime.block_on(client.list_group_members(key)).unwrap();
        BTreeSet::from_iter(members.iter().map(|member| member.contact.address))
    };
    let addresses = wait_until(|| {
        let voters = list_voters(RingKey::from_volume_name(&name));
        let addresses = &voters - &list_voters(RingKey::root_group());
        (2 * addresses.len() > voters.len()).then_some(addresses).ok_or(format!("{voters:?}"))
    });
    let is_selected = |index: &usize| addresses.contains(&cluster.peers()[*index].address());
    let indexes = Vec::from_iter((0..cluster.peers().len()).filter(is_selected));
    cluster.kill_peers(&indexes);
    let arguments = ["credential", "revoke", "--force", "analyst"];
    cluster.run(&arguments).expect_failure(5, &name);
    cluster.restart_peers(&indexes).unwrap();
    wait_until(|| {
        let finished = cluster.run(&arguments);
        (finished.exit_code() == Some(0)).then_some(()).ok_or(finished.get_stderr())
    });
}

#[test]
#[should_panic(expected = "a peer that is cut off accepts the credential")]
fn peer_without_contact_to_an_informed_one_refuses_a_revoked_credential() {
    let cluster = TestCluster::start(5);
    create_user(&cluster, "analyst", "read");
    cluster.kill_peers(&[4]);
    cluster.run(&["credential", "revoke", "--force", "analyst"]).expect_success();
    cluster.kill_peers(&[0, 1, 2, 3]);
    cluster.restart_peers(&[4]).unwrap();
    let arguments = ["status", "--peer", &cluster.peers()[4].address().to_string()];
    let exit_code = run_as(&cluster, "analyst", &arguments).exit_code();
    assert_eq!(exit_code, Some(DENIED), "a peer that is cut off accepts the credential");
}

#[test]
fn write_over_quota_is_refused_and_leaves_nothing() {
    let cluster = TestCluster::start(3);
    create_user(&cluster, "analyst", "write");
    cluster.run(&["volume", "quota", "data", "1MiB"]).expect_success();
    cluster.put(FILE, &generate_content("small", CHUNK_BYTES));
    let content = generate_content("large", 2 << 20);
    fs::write(cluster.get_local_path("large"), &content).unwrap();

    run_as(&cluster, "analyst", &["put", "large", "/data/new/large"])
        .expect_failure(DENIED, "quota");
    // The length of a pipe is unknown, so its first chunks can be stored before the index refuses it.
    cluster
        .run_with_input(&["put", "-", "/data/new/large"], &content)
        .expect_failure(DENIED, "quota");
    assert_eq!(cluster.list_paths("/data"), [FILE]);
    // This ends long before the index would time the uploads out.
    wait_until(|| {
        let volume = cluster.run(&["volume", "list", "--json"]).expect_json();
        assert_eq!(volume["stored_bytes"], CHUNK_BYTES);
        (volume["pending_upload_count"] == 0).then_some(()).ok_or(volume.to_string())
    });
    cluster.wait_for_copies(1, 3..=3);

    cluster.run(&["volume", "quota", "data", "none"]).expect_success();
    run_as(&cluster, "analyst", &["put", "large", "/data/new/large"]).expect_success();
}

#[test]
fn fleet_rotation_keeps_peer_ids_and_data_and_excludes_the_old_credential() {
    let cluster = TestCluster::start(5);
    let content = generate_content("rotation", 4 * CHUNK_BYTES);
    cluster.put(FILE, &content);
    create_user(&cluster, "analyst", "read");
    cluster.run(&["credential", "revoke", "peer"]).expect_failure(2, "5 live peers");
    cluster.run(&["credential", "revoke", "admin"]).expect_failure(2, "cannot revoke itself");

    create_credential(&cluster, "peer", "fleet-2");
    let fleet_path = cluster.directory().join("credentials/peer.pem");
    fs::rename(&fleet_path, cluster.get_local_path("old.pem")).unwrap();
    fs::rename(cluster.get_local_path("fleet-2.pem"), &fleet_path).unwrap();
    for (index, peer) in cluster.peers().iter().enumerate() {
        let peer_id = cluster.get_status(index)["peer_id"].clone();
        peer.terminate();
        peer.wait_for_exit();
        peer.start().unwrap();
        assert_eq!(cluster.get_status(index)["peer_id"], peer_id);
        assert!(run_as(&cluster, "analyst", &["cat", FILE]).expect_success() == content);
    }

    cluster.run(&["credential", "revoke", "peer"]).expect_success();
    run_as(&cluster, "old", &["status"]).expect_failure(DENIED, "revoked");
    assert!(run_as(&cluster, "analyst", &["cat", FILE]).expect_success() == content);
    let arguments = ["credential", "create", "--role", "peer", "--name", "peer", "--output", "x"];
    cluster.run(&arguments).expect_failure(2, "revoked");
}

#[test]
fn restored_backup_administers_the_cluster_and_never_founds_a_second_index() {
    let cluster = TestCluster::start(3);
    cluster.put(FILE, b"kept");
    fs::create_dir(cluster.get_local_path("restored")).unwrap();
    for name in ["admin.pem", "admin.pem.genesis"] {
        let restored_path = cluster.get_local_path("restored").join(name);
        fs::rename(cluster.directory().join("credentials").join(name), restored_path).unwrap();
    }
    let run_restored = |arguments: &[&str]| run_as(&cluster, "restored/admin", arguments);
    assert_eq!(run_restored(&["bootstrap", "--json"]).expect_json()["is_new"], false);
    fs::remove_file(cluster.get_local_path("restored/admin.pem.genesis")).unwrap();
    assert_eq!(run_restored(&["bootstrap", "--json"]).expect_json()["is_new"], false);

    run_restored(&[
        "credential",
        "create",
        "--role=user",
        "--name=analyst",
        "--output=analyst.pem",
    ])
    .expect_success();
    run_restored(&["volume", "grant", "data", "analyst", "--access", "read"]).expect_success();
    assert_eq!(run_as(&cluster, "analyst", &["cat", FILE]).expect_success(), b"kept");
}

#[test]
fn credentials_are_created_offline_are_private_and_announce_their_expiry() {
    let directory = tempfile::tempdir().unwrap();
    let run = |arguments: &[&str]| {
        run_command(build_bare_command(arguments).current_dir(&directory), &[])
    };
    run(&["init", "."]).expect_success();
    let create = |name: &str| {
        let options =
            ["--credential=admin.pem", "--role=user", "--valid-for=30d", "--output=user.pem"];
        run(&[&["credential", "create", "--name", name], &options[..]].concat())
    };
    create("a b").expect_failure(2, "credential name");
    create("peer").expect_failure(2, "reserved");
    create("analyst").expect_success();
    create("analyst").expect_failure(7, "already exists");
    for name in ["admin.pem", "peer.pem", "user.pem"] {
        let mode = fs::metadata(directory.path().join(name)).unwrap().permissions().mode();
        assert_eq!(mode & 0o777, 0o600, "{name}");
    }
    let shown = run(&["credential", "show", "--json", "--credential", "user.pem"]);
    assert!(shown.get_stderr().contains("in 29 days"), "{}", shown.get_stderr());
    assert_eq!(shown.expect_json()["name"], "analyst");
}
