//! `heronfs volume export` and `heronfs volume import`.

use std::fs;
use std::time::Duration;

use age::secrecy::ExposeSecret;
use age::x25519::Identity;
use heronfs_client::ExportReader;
use heronfs_proto::BlobId;
use heronfs_proto::consensus::{GroupRequest, ImportPage, RecordPage};
use heronfs_proto::index::{
    BlobStatus, Destination, Mutation, OpenFileCommit, OpenFileId, Query, Reply,
};
use heronfs_proto::path::{Name, VolumePath};
use tokio::runtime::Runtime;

use crate::access_control::{DENIED, create_user, run_as};
use crate::administration::create_admin_client;
use crate::demotion::{demote_without_handover, has_index_files, wait_for_deleted_databases};
use crate::fixture::{
    CHUNK_BYTES, Finished, TestCluster, check_continuously, generate_content, wait_until,
};

/// Writes a new private key to the file `name`, and returns the argument with its public key.
#[expect(deprecated, reason = "it is the default kind of key of age-keygen")]
fn create_key(cluster: &TestCluster, name: &str) -> String {
    let identity = Identity::generate();
    let text = format!("# a comment\r\n{}\r\n", identity.to_string().expose_secret());
    fs::write(cluster.get_local_path(name), text).unwrap();
    format!("--recipient={}", identity.to_public())
}

fn import_index(cluster: &TestCluster, volume: &str, file: &str) -> Finished {
    cluster.run(&["volume", "import", volume, file, "--identity=key"])
}

/// Exports `/data` to `data.age` and the root index to `root.age`, and returns the recipient.
fn export_indexes(cluster: &TestCluster) -> String {
    let recipient = create_key(cluster, "key");
    for (volume, file) in [("data", "data.age"), ("/", "root.age")] {
        cluster.run(&["volume", "export", volume, file, &recipient]).expect_success();
    }
    recipient
}

/// Deletes the index database of each peer at `indexes`, while all of them are stopped.
fn destroy_indexes(cluster: &TestCluster, indexes: &[usize]) {
    cluster.kill_peers(indexes);
    for &index in indexes {
        fs::remove_file(cluster.peers()[index].data_directory().join("index.redb")).unwrap();
    }
    cluster.restart_peers(indexes).unwrap();
}

fn wait_for_current_voters(cluster: &TestCluster) {
    wait_until(|| {
        let finished = cluster.run(&["volume", "voters", "data", "--json"]);
        // A peer that has just started can answer a lookup before the voters have registered with it.
        if finished.get_stderr().contains("no reachable peer stores the index") {
            return Err(finished.get_stderr());
        }
        let voters = finished.expect_json_lines();
        let current_voters = voters.iter().filter(|it| {
            (it["state"] == "leader" || it["state"] == "follower")
                && it["applied_index"] == voters[0]["last_index"]
        });
        (current_voters.count() == cluster.peers().len()).then_some(()).ok_or(format!("{voters:?}"))
    });
}

#[test]
fn import_restores_a_cluster_that_has_lost_every_index_peer_and_reclaims_nothing_until_confirmed() {
    let cluster = TestCluster::start_with(11, |options| {
        options.certificate_lifetime = Some(Duration::from_secs(86_400));
        options.peer_arguments = vec!["--cache-size=0".to_owned()];
    });
    // Their targets make the export longer than one page.
    let tree = cluster.get_local_path("tree");
    fs::create_dir(&tree).unwrap();
    for index in 0..400 {
        std::os::unix::fs::symlink("t".repeat(4000), tree.join(index.to_string())).unwrap();
    }
    cluster.run(&["put", "-r", "tree", "/data/tree"]).expect_success();
    let content = generate_content("exported", 3 * CHUNK_BYTES);
    let exported_version = cluster.put("/data/undisclosed-name", &content)["version"].as_u64();
    let recipients = ["other-key", "key"].map(|name| create_key(&cluster, name));
    for (volume, file) in [("data", "data.age"), ("/", "root.age")] {
        cluster
            .run(&["volume", "export", volume, file, &recipients[0], &recipients[1]])
            .expect_success();
    }
    let export = fs::read(cluster.get_local_path("data.age")).unwrap();
    assert!(export.len() > 1 << 20 && !String::from_utf8_lossy(&export).contains("undisclosed"));
    let lost = cluster.put("/data/lost", &content);
    let lost_id: BlobId = lost["blobs"][0].as_str().unwrap().parse().unwrap();
    import_index(&cluster, "data", "data.age").expect_failure(1, "has a quorum");
    cluster.assert_content("/data/lost", &content);

    let index_peers =
        Vec::from_iter((0..11).filter(|&index| !cluster.peers()[index].is_enrolled()));
    cluster.kill_peers(&index_peers);
    index_peers.iter().for_each(|&index| cluster.peers()[index].wipe().unwrap());
    cluster.restart_peers(&index_peers).unwrap();
    fs::write(cluster.get_local_path("truncated.age"), &export[..export.len() - 1]).unwrap();
    import_index(&cluster, "data", "truncated.age").expect_failure(1, "cannot read the export");
    import_index(&cluster, "/", "root.age").expect_success();
    import_index(&cluster, "data", "data.age").expect_success();

    cluster.assert_content("/data/undisclosed-name", &content);
    assert_eq!(cluster.list_paths("/data").len(), 402);
    assert!(
        cluster.put("/data/new", b"new")["version"].as_u64()
            > lost["version"].as_u64().max(exported_version)
    );
    let runtime = Runtime::new().unwrap();
    let client = create_admin_client(&cluster, &runtime);
    let reply =
        runtime.block_on(client.query(lost_id.volume_id, Query::GetBlobStatuses(vec![lost_id])));
    assert_eq!(reply.unwrap(), Reply::BlobStatuses(vec![BlobStatus::Unknown]));
    let has_lost_chunks = || cluster.list_holders().keys().any(|it| it.blob_id == lost_id);
    assert!(has_lost_chunks());
    cluster.run(&["volume", "recover", "data", "--confirm"]).expect_success();
    cluster.run(&["volume", "create", "other"]).expect_success();
    wait_until(|| (!has_lost_chunks()).then_some(()).ok_or("the lost blob is stored".to_owned()));
    cluster.assert_content("/data/undisclosed-name", &content);
}

#[test]
fn import_never_replaces_a_later_state_that_a_peer_still_has() {
    let cluster = TestCluster::start(5);
    let recipient = create_key(&cluster, "key");
    cluster.run(&["volume", "export", "data", "data.age", &recipient]).expect_success();
    cluster.put("/data/later", b"later");
    wait_for_current_voters(&cluster);
    destroy_indexes(&cluster, &[0, 1, 2, 3]);
    import_index(&cluster, "data", "data.age").expect_failure(2, "has a later state");
    cluster.run(&["volume", "recover", "data", "--force"]).expect_success();
    cluster.assert_content("/data/later", b"later");
}

#[test]
fn voter_that_returns_after_an_import_discards_its_later_log() {
    let cluster = TestCluster::start(5);
    let recipient = create_key(&cluster, "key");
    cluster.put("/data/exported", b"exported");
    cluster.run(&["volume", "export", "data", "data.age", &recipient]).expect_success();
    cluster.put("/data/later", b"later");
    cluster.kill_peers(&[4]);
    destroy_indexes(&cluster, &[0, 1, 2, 3]);
    import_index(&cluster, "data", "data.age").expect_success();
    cluster.put("/data/new", b"new");
    cluster.restart_peers(&[4]).unwrap();
    wait_for_current_voters(&cluster);
    cluster.kill_peers(&[0, 1]);
    assert_eq!(cluster.list_paths("/data"), ["/data/exported", "/data/new"]);
    cluster.assert_content("/data/exported", b"exported");
}

/// Returns the export of `/data`, without encryption.
fn export_plaintext(cluster: &TestCluster) -> Vec<u8> {
    let (runtime, mut export) = (Runtime::new().unwrap(), Vec::new());
    let (client, volume) = (create_admin_client(cluster, &runtime), "data".parse().unwrap());
    runtime.block_on(client.export_index(Some(&volume), &mut export)).unwrap();
    export
}

fn decrypt_export(cluster: &TestCluster, name: &str) -> Vec<u8> {
    let key = fs::read_to_string(cluster.get_local_path("key")).unwrap();
    let identity: Identity = key.lines().last().unwrap().parse().unwrap();
    age::decrypt(&identity, &fs::read(cluster.get_local_path(name)).unwrap()).unwrap()
}

/// Imports `export`, and stops between its last page and the forced recovery.
fn interrupt_import(cluster: &TestCluster, export: &[u8]) {
    let runtime = Runtime::new().unwrap();
    let client = create_admin_client(cluster, &runtime);
    let mut import = Box::pin(client.import_index(ExportReader::new(export).unwrap()));
    // The peer logs this before its reply, so no later request is sent.
    let is_installed = || {
        let mut logs = cluster.peers().iter().map(|it| fs::read_to_string(it.log_path()).unwrap());
        logs.any(|log| log.contains("imported the index from an export"))
    };
    runtime.block_on(std::future::poll_fn(|context| match is_installed() {
        true => std::task::Poll::Ready(()),
        false => import.as_mut().poll(context).map(|result| panic!("the import ended: {result:?}")),
    }));
}

#[test]
fn import_that_stops_after_its_last_page_serves_nothing_and_a_repeat_restores_the_snapshots() {
    let cluster = TestCluster::start(3);
    cluster.put("/data/run/file", b"first");
    cluster.run(&["snapshot", "create", "/data/run", "s"]).expect_success();
    cluster.put("/data/run/file", b"second");
    export_indexes(&cluster);
    let export = decrypt_export(&cluster, "data.age");
    destroy_indexes(&cluster, &[0, 1, 2]);
    interrupt_import(&cluster, &export);
    assert_eq!(cluster.run(&["ls", "/data", "--timeout=5s"]).exit_code(), Some(4));
    import_index(&cluster, "/", "root.age").expect_success();
    import_index(&cluster, "data", "data.age").expect_success();
    cluster.put("/data/run/file", b"third");
    cluster.run(&["snapshot", "create", "/data/run", "t"]).expect_success();
    cluster.run(&["volume", "recover", "data", "--confirm"]).expect_success();
    cluster.assert_content("/data/run/.snap/s/file", b"first");
    cluster.assert_content("/data/run/.snap/t/file", b"third");
}

#[test]
fn imported_state_counts_as_an_empty_disk_in_an_ordinary_recovery() {
    let cluster = TestCluster::start(5);
    let export = export_plaintext(&cluster);
    cluster.put("/data/earlier", b"earlier");
    wait_for_current_voters(&cluster);
    cluster.kill_peers(&[3, 4]);
    cluster.put("/data/acknowledged", b"only on the first three peers");
    destroy_indexes(&cluster, &[0, 1, 2]);
    interrupt_import(&cluster, &export);
    cluster.restart_peers(&[3, 4]).unwrap();
    assert_eq!(cluster.run(&["ls", "/data", "--timeout=10s"]).exit_code(), Some(4));
    cluster.run(&["volume", "recover", "data", "--force"]).expect_success();
    assert_eq!(cluster.list_paths("/data"), ["/data/earlier"]);
}

#[test]
fn export_and_import_refuse_bad_input_and_keep_an_earlier_file() {
    let cluster = TestCluster::start(3);
    let (recipient, _) = (create_key(&cluster, "key"), create_key(&cluster, "wrong-key"));
    let export = |arguments: &[&str]| cluster.run(&[&["volume", "export"], arguments].concat());
    export(&["data", "data.age", &recipient]).expect_success();
    create_user(&cluster, "helga", "write");
    export(&["data", "data.age", &recipient, "--credential=helga.pem"])
        .expect_failure(DENIED, "helga");
    export(&["missing", "data.age", &recipient]).expect_failure(3, "not found");
    export(&["data", "data.age", "--recipient=key"]).expect_failure(2, "starts with age1");
    export(&["data", ".", &recipient]).expect_failure(2, "not a regular file");

    let check = |volume, file, key| {
        cluster.run(&["volume", "import", volume, file, "--identity", key, "--dry-run", "--json"])
    };
    assert_eq!(check("data", "data.age", "key").expect_json()["volume"], "data");
    check("other", "data.age", "key").expect_failure(2, "not that of /other");
    check("data", "data.age", "wrong-key").expect_failure(1, "cannot read the export");
    check("data", "key", "key").expect_failure(1, "cannot read the export");
    check("data", "data.age", "data.age").expect_failure(1, "cannot read the key");

    cluster.run(&["volume", "delete", "data"]).expect_success();
    wait_until(|| {
        let stderr = import_index(&cluster, "data", "data.age").get_stderr();
        stderr.contains("was deleted").then_some(()).ok_or(stderr)
    });
}

#[test]
fn storage_peers_with_a_later_log_stop_an_import_and_keep_that_until_it_is_confirmed() {
    let (cluster, demoted) = (TestCluster::start(5), [3, 4]);
    export_indexes(&cluster);
    cluster.put("/data/later", b"later");
    wait_for_current_voters(&cluster);
    demote_without_handover(&cluster, &demoted);
    destroy_indexes(&cluster, &[0, 1, 2]);
    cluster.restart_peers(&demoted).unwrap();
    wait_until(|| {
        let output = String::from_utf8(cluster.run(&["peers"]).expect_success()).unwrap();
        (output.matches("keeps the logs of 2").count() == 2).then_some(()).ok_or(output)
    });
    import_index(&cluster, "data", "data.age").expect_failure(2, "keep a later state");
    cluster.run(&["volume", "recover", "data", "--force"]).expect_failure(2, "keep a later state");

    cluster.kill_peers(&demoted);
    import_index(&cluster, "/", "root.age").expect_success();
    import_index(&cluster, "data", "data.age").expect_success();
    cluster.restart_peers(&demoted).unwrap();
    wait_until(|| {
        assert!(cluster.peers().iter().all(has_index_files));
        let output = String::from_utf8(cluster.run(&["peers"]).expect_success()).unwrap();
        (output.matches("keeps the logs of 1").count() == 2).then_some(()).ok_or(output)
    });
    check_continuously(Duration::from_secs(1), || {
        assert!(cluster.peers().iter().all(has_index_files))
    });
    cluster.run(&["volume", "recover", "data", "--confirm"]).expect_success();
    wait_for_deleted_databases(&cluster);
}

#[test]
fn volume_that_is_newer_than_the_export_of_the_root_is_listed_after_either_import() {
    let cluster = TestCluster::start(3);
    cluster.run(&["volume", "create", "recreated"]).expect_success();
    let recipient = export_indexes(&cluster);
    cluster.run(&["volume", "delete", "recreated"]).expect_success();
    create_user(&cluster, "helga", "read");
    for volume in ["before", "after", "recreated"] {
        cluster.run(&["volume", "create", volume]).expect_success();
        cluster.run(&["volume", "grant", volume, "helga", "--access=read"]).expect_success();
        cluster.run(&["volume", "export", volume, volume, &recipient]).expect_success();
    }
    destroy_indexes(&cluster, &[0, 1, 2]);
    import_index(&cluster, "before", "before").expect_success();
    import_index(&cluster, "/", "root.age").expect_success();
    import_index(&cluster, "after", "after").expect_success();
    import_index(&cluster, "recreated", "recreated").expect_success();
    cluster.run(&["volume", "recover", "recreated", "--confirm"]).expect_success();
    assert_eq!(cluster.list_paths("/"), ["/after", "/before", "/data", "/recreated"]);
    let visible = run_as(&cluster, "helga", &["ls", "/", "--json"]).expect_json_lines();
    assert_eq!(visible.len(), 3, "{visible:?}");
    for volume in ["before", "after", "recreated"] {
        cluster.run(&["volume", "delete", volume]).expect_success();
    }
}

#[test]
fn fsck_checks_a_volume_that_the_root_index_lacks_and_a_creation_lists_it() {
    let (cluster, runtime) = (TestCluster::start(3), Runtime::new().unwrap());
    export_indexes(&cluster);
    cluster.run(&["volume", "create", "later"]).expect_success();
    cluster.put("/later/file", b"content");
    let (client, mut export) = (create_admin_client(&cluster, &runtime), Vec::new());
    runtime.block_on(client.export_index(Some(&"later".parse().unwrap()), &mut export)).unwrap();
    destroy_indexes(&cluster, &[0, 1, 2]);
    import_index(&cluster, "/", "root.age").expect_success();
    import_index(&cluster, "data", "data.age").expect_success();
    // The import ends before it has told the root index.
    let client = create_admin_client(&cluster, &runtime);
    let mut export = ExportReader::new(&export[..]).unwrap();
    let (summary, (data, is_last)) =
        (export.summary().clone(), export.read_page().unwrap().unwrap());
    let key = summary.group_id.ring_key();
    let page =
        ImportPage { summary, transfer_id: 1, data: RecordPage(data), is_first: true, is_last };
    runtime.block_on(async {
        let peer = client.get_peer_status(cluster.peers()[0].address()).await.unwrap().summary;
        for request in [GroupRequest::ImportRecords(page), GroupRequest::ForceRecovery(key)] {
            client.call_group_member(peer.contact, request).await.unwrap();
        }
    });
    cluster.assert_content("/later/file", b"content");

    let finished = cluster.run(&["fsck", "--json"]);
    assert!(finished.get_stderr().contains("does not list /later"));
    assert_eq!(finished.expect_json()["file_count"], 1);
    cluster.run(&["volume", "create", "later"]).expect_failure(7, "exists");
    assert_eq!(cluster.list_paths("/"), ["/data", "/later"]);
}

#[test]
fn imported_root_index_enforces_its_revocations() {
    let cluster = TestCluster::start(3);
    create_user(&cluster, "helga", "write");
    cluster.run(&["credential", "revoke", "helga"]).expect_success();
    export_indexes(&cluster);
    cluster.kill_peers(&[0, 1, 2]);
    cluster.peers().iter().for_each(|peer| peer.wipe().unwrap());
    cluster.restart_peers(&[0, 1, 2]).unwrap();
    import_index(&cluster, "/", "root.age").expect_success();
    import_index(&cluster, "data", "data.age").expect_success();
    run_as(&cluster, "helga", &["ls", "/data"]).expect_failure(DENIED, "revoked");
}

#[test]
fn export_makes_the_implicit_commit_of_an_open_file_a_retained_version() {
    let (cluster, runtime) = (TestCluster::start(3), Runtime::new().unwrap());
    let (client, volume) =
        (create_admin_client(&cluster, &runtime), "data".parse::<Name>().unwrap());
    let commit_open_file = || {
        let open_file = Some(OpenFileCommit { open_file_id: OpenFileId(1), is_implicit: true });
        let destination = Destination { open_file, .."file".parse::<VolumePath>().unwrap().into() };
        let (content, attributes) = Default::default();
        let commit = Mutation::Commit { destination, content, attributes };
        runtime.block_on(client.mutate(&volume, commit)).unwrap();
    };
    (0..3).for_each(|_| commit_open_file());
    export_indexes(&cluster);
    (0..3).for_each(|_| commit_open_file());
    assert_eq!(cluster.run(&["versions", "/data/file", "--json"]).expect_json_lines().len(), 2);
}

#[test]
fn export_of_another_cluster_is_refused() {
    let [cluster, other] = [(); 2].map(|()| TestCluster::start(3));
    export_indexes(&other);
    for name in ["key", "data.age"] {
        fs::copy(other.get_local_path(name), cluster.get_local_path(name)).unwrap();
    }
    destroy_indexes(&cluster, &[0, 1, 2]);
    import_index(&cluster, "data", "data.age").expect_failure(2, "the export is of cluster");
}

fn wait_for_superseded_indexes(cluster: &TestCluster, peer_count: usize) {
    wait_until(|| {
        let output = String::from_utf8(cluster.run(&["peers"]).expect_success()).unwrap();
        (output.matches("superseded indexes").count() == peer_count).then_some(()).ok_or(output)
    });
}

/// Leaves `/data/lost` only in the superseded indexes of the last 3 of 5 peers.
fn lose_write_in_forced_recovery(cluster: &mut TestCluster, content: &[u8]) {
    wait_for_current_voters(cluster);
    cluster.kill_peers(&[0, 1]);
    cluster.put("/data/lost", content);
    cluster.kill_peers(&[2, 3, 4]);
    cluster.restart_peers(&[0, 1]).unwrap();
    cluster.run(&["volume", "recover", "data", "--force"]).expect_success();
    cluster.restart_peers(&[2, 3, 4]).unwrap();
    wait_for_current_voters(cluster);
    assert_eq!(cluster.list_paths("/data"), [""; 0]);
    wait_for_superseded_indexes(cluster, 3);
}

#[test]
fn retirement_is_incomplete_while_the_peer_keeps_a_superseded_index() {
    let mut cluster = TestCluster::start(5);
    lose_write_in_forced_recovery(&mut cluster, b"lost");
    let address = cluster.peers()[4].address().to_string();
    let finished = cluster.run(&["retire", &address]);
    finished.expect_failure(4, "still keeps 1 superseded indexes");
    cluster.run(&["volume", "recover", "data", "--confirm"]).expect_success();
    wait_for_superseded_indexes(&cluster, 0);
    cluster.run(&["retire", &address]).expect_success();
}

#[test]
fn write_that_a_forced_recovery_has_lost_returns_with_the_superseded_index() {
    let mut cluster = TestCluster::start(5);
    let (recipient, content) = (create_key(&cluster, "key"), generate_content("lost", CHUNK_BYTES));
    let export_arguments = ["volume", "export", "data", "lost.age", &recipient, "--superseded"];
    cluster.run(&export_arguments).expect_failure(2, "no live peer keeps a superseded index");
    lose_write_in_forced_recovery(&mut cluster, &content);
    cluster.run(&export_arguments).expect_success();

    // These are the steps of the manual.
    let voters = [0, 1, 2, 3, 4];
    cluster.kill_peers(&voters);
    (0..3).for_each(|_| cluster.add_peers(1).unwrap());
    import_index(&cluster, "data", "lost.age").expect_success();
    cluster.restart_peers(&voters).unwrap();
    wait_until(|| {
        let error = cluster.run(&["ls", "/data", "--timeout=2s"]).get_stderr();
        error.contains("two conflicting logs").then_some(()).ok_or(error)
    });
    cluster.kill_peers(&voters);
    cluster.run(&["volume", "recover", "data", "--force"]).expect_success();
    cluster.restart_peers(&voters).unwrap();
    wait_for_current_voters(&cluster);
    cluster.assert_content("/data/lost", &content);
    assert!(cluster.run(&["purge", "/data"]).get_stderr().contains("stay on the disks until"));
    cluster.run(&["volume", "recover", "data", "--confirm"]).expect_success();
    wait_for_superseded_indexes(&cluster, 0);
    cluster.assert_content("/data/lost", &content);
}
