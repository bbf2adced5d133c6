//! The commands for snapshots, protection, owners and `purge`.

use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};

use serde_json::{Value, json};

use crate::access_control::{DENIED, create_credential, create_user, run_as};
use crate::fixture::{CHUNK_BYTES, TestCluster, generate_content};

const NOT_FOUND: i32 = 3;

fn list_differences(cluster: &TestCluster, names: &[&str]) -> Vec<String> {
    let output =
        cluster.run(&[&["snapshot", "diff", "/data/run"], names].concat()).expect_success();
    let lines = String::from_utf8(output).unwrap();
    lines.lines().map(|line| Vec::from_iter(line.split_whitespace()).join(" ")).collect()
}

/// Returns what a restoration must keep of each entry below `root`.
fn describe_tree(cluster: &TestCluster, root: &str) -> Vec<Value> {
    let entries = cluster.run(&["ls", "-R", "--json", root]).expect_json_lines();
    let describe_entry = |entry: &Value| {
        let path = entry["path"].as_str().unwrap().strip_prefix(root);
        json!([
            path,
            entry["type"],
            entry["mode"],
            entry["modified"],
            entry["blobs"],
            entry["target"]
        ])
    };
    entries.iter().map(describe_entry).collect()
}

#[test]
fn snapshot_is_compared_and_restored_also_after_the_removal_of_its_directory() {
    let cluster = TestCluster::start(3);
    let tree = cluster.get_local_path("tree");
    for directory in ["empty", "becomes-file/sub"] {
        fs::create_dir_all(tree.join(directory)).unwrap();
    }
    for name in ["kept", "changed", "becomes-directory", "becomes-file/sub/file"] {
        fs::write(tree.join(name), name).unwrap();
    }
    symlink("kept", tree.join("link")).unwrap();
    fs::set_permissions(tree.join("becomes-file"), fs::Permissions::from_mode(0o700)).unwrap();
    fs::File::open(tree.join("becomes-file")).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    cluster.run(&["put", "-r", "tree", "/data/run"]).expect_success();
    let original = describe_tree(&cluster, "/data/run");
    cluster.run(&["snapshot", "create", "/data/run", "paper"]).expect_success();
    cluster.run(&["snapshot", "create", "/data/run", "paper"]).expect_failure(7, "already exists");

    for name in ["becomes-file", "becomes-directory", "empty"] {
        cluster.run(&["rm", "-r", &format!("/data/run/{name}")]).expect_success();
    }
    cluster.run(&["mv", "/data/run/link", "/data/link"]).expect_success();
    for name in ["changed", "becomes-file", "becomes-directory/file"] {
        cluster.put(&format!("/data/run/{name}"), b"later");
    }
    cluster.run(&["snapshot", "create", "/data/run", "later"]).expect_success();
    let expected = [
        "removed becomes-directory",
        "added becomes-directory/",
        "added becomes-directory/file",
        "added becomes-file",
        "removed becomes-file/",
        "removed becomes-file/sub/",
        "removed becomes-file/sub/file",
        "modified changed",
        "removed empty/",
        "removed link",
    ];
    assert_eq!(list_differences(&cluster, &["paper"]), expected);
    assert_eq!(list_differences(&cluster, &["paper", "later"]), expected);
    assert_eq!(describe_tree(&cluster, "/data/run/.snap/paper"), original);
    cluster.run(&["get", "-r", "/data/run/.snap/paper", "copy"]).expect_success();
    assert_eq!(fs::read(cluster.get_local_path("copy/changed")).unwrap(), b"changed");
    cluster.run(&["rm", "/data/run/.snap/paper/kept"]).expect_failure(DENIED, "read-only");

    let restore =
        |name| cluster.run(&["snapshot", "restore", "--json", "/data/run", name]).expect_json();
    let summary = restore("paper");
    assert_eq!([&summary["restored_count"], &summary["removed_count"]], [7, 3]);
    assert_eq!(describe_tree(&cluster, "/data/run"), original);
    assert_eq!(list_differences(&cluster, &["paper"]), [""; 0]);
    let versions = cluster.run(&["versions", "--json", "/data/run/changed"]).expect_json_lines();
    assert_eq!(Vec::from_iter(versions.iter().map(|it| &it["size"])), [7, 5, 7]);

    cluster.run(&["volume", "retention", "data", "0s"]).expect_success();
    cluster.put("/data/run/unsaved", b"unsaved");
    let previous_state = restore("later")["previous_state"].as_str().unwrap().to_owned();
    cluster.assert_content(&format!("/data/run/.snap/{previous_state}/unsaved"), b"unsaved");
    cluster.run(&["rm", "-r", "/data/run"]).expect_success();
    assert_eq!(
        cluster.run(&["snapshot", "list", "-r", "--json", "/data"]).expect_json_lines().len(),
        3
    );
    assert_eq!(restore("paper")["previous_state"], Value::Null);
    assert_eq!(describe_tree(&cluster, "/data/run"), original);
    cluster
        .run(&["snapshot", "restore", "/data/run", "absent"])
        .expect_failure(NOT_FOUND, "not found");
}

#[test]
fn data_that_only_a_snapshot_has_is_counted_and_repaired_until_its_deletion() {
    let cluster = TestCluster::start(8);
    let content = generate_content("frozen", 9 * CHUNK_BYTES);
    cluster.run(&["volume", "retention", "data", "0s"]).expect_success();
    cluster.put("/data/run/file", &content);
    cluster.run(&["snapshot", "create", "/data/run", "paper"]).expect_success();
    cluster.put("/data/run/unfrozen", &content);
    cluster.run(&["rm", "-r", "/data/run"]).expect_success();
    cluster.wait_for_copies(9, 6..=6);

    let total = cluster.run(&["du", "-s", "--json", "/data"]).expect_json();
    assert_eq!([&total["size"], &total["snapshot_size"]], [0, content.len()]);
    let holders = cluster.list_holders().into_values().next().unwrap();
    cluster.kill_peers(&holders[..2]);
    let records = cluster.run(&["fsck", "--all", "--json", "/data"]).expect_json_lines();
    assert_eq!(records[0]["path"], "/data/run/.snap/paper/file");
    assert_eq!(records[1]["chunks_by_copy_count"], json!({"4": 9}));
    cluster.restart_peers(&holders[..2]).unwrap();

    cluster.assert_content("/data/run/.snap/paper/file", &content);
    cluster.run(&["snapshot", "delete", "/data/run", "paper"]).expect_success();
    cluster.run(&["cat", "/data/run/.snap/paper/file"]).expect_failure(NOT_FOUND, "not found");
    cluster.wait_for_copies(0, 0..=0);
}

#[test]
fn owner_grants_protects_and_purges_and_a_writer_cannot_undo_that() {
    let cluster = TestCluster::start(3);
    create_user(&cluster, "helga", "owner");
    create_credential(&cluster, "user", "instrument");
    let as_owner = |line: &str| run_as(&cluster, "helga", &Vec::from_iter(line.split(' ')));
    let as_writer = |line: &str| run_as(&cluster, "instrument", &Vec::from_iter(line.split(' ')));
    as_owner("volume grant data instrument --access write").expect_success();
    assert_eq!(as_writer("ls --json /").expect_json()["path"], "/data");
    let grants = as_owner("volume list --json").expect_json()["grants"].clone();
    assert_eq!(grants, json!({"helga": "owner", "instrument": "write"}));
    as_owner("volume quota data 1GB").expect_failure(DENIED, "role");

    as_writer("put - /data/raw/movie").expect_success();
    as_owner("put - /data/raw/movie").expect_success();
    let versions = as_writer("versions --json /data/raw/movie").expect_json_lines();
    let authors = Vec::from_iter(versions.iter().map(|it| json!([it["author"], it["retired_by"]])));
    assert_eq!(authors, [json!(["helga", null]), json!(["instrument", "helga"])]);
    as_writer("purge /data/raw").expect_failure(DENIED, "only an owner");
    assert_eq!(as_owner("purge --json /data/raw").expect_json()["freed_bytes"], 5);

    as_writer("snapshot create /data/raw s").expect_success();
    as_writer("snapshot delete /data/raw s").expect_failure(DENIED, "only an owner");
    assert_eq!(as_owner("protect --json /data/raw").expect_json()["after_seconds"], 600);
    as_writer("put - /data/raw/movie").expect_success();
    as_owner("protect /data/raw --after 0s").expect_success();
    as_writer("put - /data/raw/new").expect_success();
    for line in ["put - /data/raw/movie", "rm -r /data/raw", "mv /data/raw/movie /data/moved"] {
        as_writer(line).expect_failure(DENIED, "\"/data/raw\" is protected");
    }
    for path in ["movie", ".snap/s/new"] {
        let line = format!("put /data/raw/{path} -- touch started");
        as_writer(&line).expect_failure(DENIED, "permission denied");
        assert!(!cluster.get_local_path("started").exists());
    }
    as_writer("unprotect /data/raw").expect_failure(DENIED, "only an owner");
    for time in ["2001-01-01", "0s"] {
        as_owner(&format!("protect /data/raw --until {time}")).expect_failure(2, "in the past");
    }
    assert_eq!(as_owner("protect /data/raw --until 2100").exit_code(), Some(2));
    as_owner("protect /data/raw --until 2100-01-01").expect_success();
    let expected =
        json!({"path": "/data/raw", "after_seconds": 0, "until": "2100-01-01T00:00:00Z"});
    assert_eq!(as_writer("protect --list --json /data/raw/movie").expect_json(), expected);
    cluster.run(&["unprotect", "/data/raw"]).expect_failure(DENIED, "until 2100-01-01");

    as_owner("volume grant data instrument --access none").expect_success();
    as_writer("cat /data/raw/movie").expect_failure(DENIED, "permission denied");
    assert!(as_writer("ls --json /").expect_json_lines().is_empty());
}

#[test]
fn grant_of_an_owner_is_listed_at_whichever_step_of_an_administrators_grant_it_runs() {
    let (cluster, runtime) = (TestCluster::start(3), tokio::runtime::Runtime::new().unwrap());
    create_user(&cluster, "helga", "owner");
    let client = crate::administration::create_admin_client(&cluster, &runtime);
    let volume = "data".parse().unwrap();
    for step_index in 0.. {
        let (student, guest) = (format!("student{step_index}"), format!("guest{step_index}"));
        let mut grant =
            std::pin::pin!(client.grant_access(&volume, &guest, heronfs_proto::Access::Write));
        let mut poll_count = 0;
        let poll_grant = std::future::poll_fn(|context| {
            if poll_count == step_index {
                let arguments = ["volume", "grant", "data", &student, "--access=write"];
                run_as(&cluster, "helga", &arguments).expect_success();
            }
            poll_count += 1;
            grant.as_mut().poll(context)
        });
        runtime.block_on(poll_grant).unwrap();
        if poll_count <= step_index {
            break;
        }
        create_credential(&cluster, "user", &student);
        assert_eq!(
            run_as(&cluster, &student, &["ls", "--json", "/"]).expect_json()["path"],
            "/data"
        );
    }
}
