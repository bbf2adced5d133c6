//! Retained versions: `versions`, `restore`, `undelete` and `volume retention`.

mod model;

use std::fs;
use std::io::Read;
use std::process::Stdio;

use heronfs_client::WriteOptions;
use heronfs_proto::index::{CommandId, OpenFileCommit, OpenFileId};
use rustix::fs::{CWD, Mode, mkfifoat};

use self::model::remove_entries;
use crate::administration::create_admin_client;
use crate::fixture::{
    CHUNK_BYTES, KillOnDrop, TestCluster, generate_content, inspect_process, wait_until,
};

#[test]
fn replaced_version_can_be_read_and_restored() {
    let cluster = TestCluster::start(3);
    let versions = ["first", "second", "third"]
        .map(|text| cluster.put("/data/file", text.as_bytes())["version"].to_string());
    let listed = cluster.run(&["versions", "--json", "/data/file"]).expect_json_lines();
    assert_eq!(
        Vec::from_iter(listed.iter().rev().map(|entry| entry["version"].to_string())),
        versions
    );
    assert_eq!(
        cluster
            .run(&["get", "/data/file", "/dev/stdout", "--version", &versions[0]])
            .expect_success(),
        b"first"
    );
    cluster.run(&["restore", "/data/file"]).expect_success();
    cluster.assert_content("/data/file", b"second");
    cluster.run(&["restore", "/data/file", "--version", &versions[0]]).expect_success();
    cluster.assert_content("/data/file", b"first");
}

#[test]
fn recursive_listing_has_the_current_version_of_each_path_before_its_retained_ones() {
    let cluster = TestCluster::start(3);
    for name in ["a/b", "a/b", "a.txt", "removed", "z", "z", "z"] {
        cluster.put(&format!("/data/run/{name}"), b"");
    }
    cluster.run(&["rm", "/data/run/removed"]).expect_success();
    let records = cluster.run(&["versions", "-r", "--json", "/data/run"]).expect_json_lines();
    let rows =
        records.iter().map(|it| (&it["path"].as_str().unwrap()[10..], it["current"] == true));
    let expected = [("a.txt", true), ("a/b", true), ("a/b", false), ("removed", false)];
    assert_eq!(
        Vec::from_iter(rows),
        [&expected[..], &[("z", true), ("z", false), ("z", false)]].concat()
    );
    cluster.run(&["versions", "-r", "/data/missing"]).expect_failure(3, "not found");
}

#[test]
fn undelete_restores_last_versions_and_keeps_newer_files() {
    let cluster = TestCluster::start(3);
    for (path, content) in
        [("/data/tree/a/b", "old"), ("/data/tree/a/b", "last"), ("/data/tree/c", "removed")]
    {
        cluster.put(path, content.as_bytes());
    }
    cluster.run(&["rm", "-r", "/data/tree"]).expect_success();
    cluster.put("/data/tree/c", b"newer");
    cluster.run(&["undelete", "/data/tree/c"]).expect_failure(7, "already exists");
    cluster.run(&["undelete", "-r", "/data/tree"]).expect_failure(7, "restore '/data/tree/c' --at");
    cluster.assert_content("/data/tree/a/b", b"last");
    cluster.assert_content("/data/tree/c", b"newer");
}

fn list_paths(cluster: &TestCluster, arguments: &[&str]) -> Vec<String> {
    let records =
        cluster.run(&[arguments, &["-r", "--json", "/data/run"]].concat()).expect_json_lines();
    let paths = records.iter().map(|record| record["path"].as_str().unwrap());
    paths.map(|path| path.trim_start_matches("/data/").to_owned()).collect()
}

#[test]
fn undelete_restores_the_tree_before_its_last_removals_or_at_a_time() {
    let cluster = TestCluster::start(3);
    cluster.put("/data/run/draft", b"wrong");
    cluster.put("/data/run/journal", b"journal");
    let earlier = humantime::format_rfc3339_nanos(std::time::SystemTime::now()).to_string();
    cluster.put("/data/run/draft", b"right");
    cluster.run(&["mv", "/data/run/draft", "/data/run/final"]).expect_success();
    cluster.run(&["mkdir", "/data/run/empty"]).expect_success();
    cluster.run(&["rm", "/data/run/journal"]).expect_success();
    cluster.run(&["rm", "-r", "/data/run"]).expect_success();

    assert_eq!(
        list_paths(&cluster, &["undelete", "--dry-run", "--at", &earlier]),
        ["run", "run/draft", "run/journal"]
    );
    cluster.run(&["ls", "/data/run"]).expect_failure(3, "not found");
    let summary = cluster.run(&["undelete", "-r", "--json", "/data/run"]).expect_json();
    assert_eq!(list_paths(&cluster, &["ls"]), ["run/empty", "run/final"]);
    cluster.assert_content("/data/run/final", b"right");
    let time = summary["time"].as_str().unwrap();
    assert!(list_paths(&cluster, &["undelete", "--dry-run", "--at", time]).is_empty());
    cluster.run(&["undelete", "/data/run", "--at", "2027-01-08 14:30"]).expect_failure(2, "zone");
}

#[test]
fn last_version_is_the_one_removed_last_also_if_an_older_file_was_renamed_to_its_path() {
    let cluster = TestCluster::start(3);
    for command in ["undelete", "restore"] {
        let path = format!("/data/{command}");
        cluster.put("/data/backup", b"renamed");
        cluster.put(&path, b"replaced");
        cluster.run(&["mv", "/data/backup", &path]).expect_success();
        cluster.run(&["rm", &path]).expect_success();
        cluster.run(&[command, &path]).expect_success();
        cluster.assert_content(&path, b"renamed");
    }
}

#[test]
fn undelete_restores_the_last_of_two_quick_removals() {
    let cluster = TestCluster::start(3);
    for (directory, arguments) in
        [("/data/a", &["/data/a/result"][..]), ("/data/b", &["-r", "/data/b"])]
    {
        let (path, new_path) = (format!("{directory}/result"), format!("{directory}/result.new"));
        cluster.put(&path, b"first");
        cluster.put(&new_path, b"last");
        for command in [&["rm", &path][..], &["mv", &new_path, &path], &["rm", &path]] {
            cluster.run(command).expect_success();
        }
        cluster.run(&[&["undelete"], arguments].concat()).expect_success();
        cluster.assert_content(&path, b"last");
    }
}

/// Deletes every copy of `blob_id` in a cluster of 3 peers.
fn remove_blob(cluster: &TestCluster, blob_id: &serde_json::Value) {
    cluster.kill_peers(&[0, 1, 2]);
    let chunks = cluster.peers().iter().flat_map(|peer| peer.list_chunks().unwrap());
    for chunk in chunks.filter(|chunk| *blob_id == chunk.chunk_id.blob_id.to_string()) {
        fs::remove_file(chunk.path).unwrap();
    }
    cluster.restart_peers(&[0, 1, 2]).unwrap();
    cluster.put("/data/other", b"the index accepts writes again");
}

#[test]
fn undelete_restores_the_rest_of_a_tree_with_a_lost_file() {
    let cluster = TestCluster::start(3);
    let blob_id = cluster.put("/data/run/deep/lost", b"lost")["blobs"][0].clone();
    cluster.put("/data/run/kept", b"kept");
    cluster.run(&["rm", "-r", "/data/run"]).expect_success();
    remove_blob(&cluster, &blob_id);
    cluster
        .run(&["undelete", "-r", "/data/run", "--timeout=5s"])
        .expect_failure(4, "/data/run/deep/lost");
    cluster.assert_content("/data/run/kept", b"kept");
}

#[test]
fn put_checks_its_condition_before_it_uploads() {
    let cluster = TestCluster::start(3);
    cluster.put("/data/file", b"existing");
    cluster.run(&["volume", "quota", "data", "1KiB"]).expect_success();
    for (option, cause) in [("--if-absent", "already exists"), ("--if-version=999", "999")] {
        let arguments = ["put", option, "--size=1MiB", "-", "/data/file"];
        cluster.run_with_input(&arguments, b"").expect_failure(7, cause);
    }
}

#[test]
fn removed_file_is_reclaimed_when_its_retention_ends() {
    let cluster = TestCluster::start(3);
    cluster.put("/data/kept", b"kept");
    cluster.put("/data/removed", b"removed");
    cluster.run(&["rm", "/data/removed"]).expect_success();
    let retention = cluster.run(&["volume", "retention", "--json", "data"]).expect_json();
    assert_eq!(retention["retention_seconds"], 7 * 86_400);
    cluster.wait_for_copies(2, 3..=3);
    cluster.run(&["volume", "retention", "data", "0s"]).expect_success();
    cluster.wait_for_copies(1, 3..=3);
    cluster.run(&["undelete", "/data/removed"]).expect_failure(3, "/data/removed");
    cluster.assert_content("/data/kept", b"kept");
}

#[test]
fn get_follows_a_replacement_in_a_volume_without_retention() {
    let cluster = TestCluster::start(3);
    cluster.run(&["volume", "retention", "data", "0s"]).expect_success();
    for (is_pinned, expected_exit_code, expected_content) in [(false, 0, "new"), (true, 3, "")] {
        let version = cluster.put("/data/file", b"old")["version"].to_string();
        let fifo = cluster.get_local_path(&version);
        mkfifoat(CWD, &fifo, Mode::RWXU).unwrap();
        let mut command = cluster.build_command(&["get", "/data/file", &version]);
        command.args(["--version", &version].iter().filter(|_| is_pinned)).stderr(Stdio::null());
        let mut get = KillOnDrop(command.spawn().unwrap());
        // It opens the FIFO after its lookup of the version, and blocks there.
        let process = inspect_process(get.0.id());
        wait_until(|| {
            let function = process.wchan().unwrap();
            ["wait_for_partner", "fifo_open"].contains(&&*function).then_some(()).ok_or(function)
        });
        cluster.put("/data/file", b"new");
        wait_until(|| {
            let exit_code = cluster.run(&["stat", "/data/file", "--version", &version]).exit_code();
            (exit_code == Some(3)).then_some(()).ok_or(format!("exit code {exit_code:?}"))
        });
        assert_eq!(fs::read_to_string(fifo).unwrap(), expected_content);
        assert_eq!(get.0.wait().unwrap().code(), Some(expected_exit_code));
    }
}

#[test]
fn undelete_omits_only_the_journals_that_their_database_outlived() {
    let cluster = TestCluster::start(3);
    // Files are written and then removed, each in the given order.
    for (index, (written, removed, expected)) in [
        ("db-journal db", "db-journal db", "db"),
        ("db-wal db-shm db", "db-shm db-wal db", "db"),
        ("db-journal db", "db db-journal", "db db-journal"),
        ("db db-wal", "db-wal db", "db db-wal"),
        ("a lab-journal b", "a lab-journal b", "a b lab-journal"),
    ]
    .into_iter()
    .enumerate()
    {
        let directory = format!("/data/{index}");
        let build_paths = |names: &str| {
            Vec::from_iter(names.split(' ').map(|name| format!("{directory}/{name}")))
        };
        for path in build_paths(written) {
            cluster.put(&path, b"content");
        }
        for path in build_paths(removed) {
            cluster.run(&["rm", &path]).expect_success();
        }
        cluster.run(&["undelete", "-r", &directory, "--within", "1h"]).expect_success();
        assert_eq!(cluster.list_paths(&directory), build_paths(expected), "{written}; {removed}");
    }
}

#[test]
fn repeated_undelete_restores_the_journal_of_an_unchanged_database() {
    let cluster = TestCluster::start(3);
    for (directory, is_changed) in [("/data/unchanged", false), ("/data/changed", true)] {
        let paths = ["db", "db-wal"].map(|name| format!("{directory}/{name}"));
        for path in &paths {
            cluster.put(path, b"content");
        }
        cluster.run(&["rm", "-r", directory]).expect_success();
        cluster.run(&["undelete", &paths[0]]).expect_success();
        if is_changed {
            cluster.put(&paths[0], b"new content");
        }
        let exit_code = cluster.run(&["undelete", "-r", directory]).exit_code();
        assert_eq!(exit_code, Some(if is_changed { 7 } else { 0 }));
        assert_eq!(cluster.list_paths(directory), paths[..if is_changed { 1 } else { 2 }]);
    }
}

#[test]
fn undelete_omits_the_journal_of_an_earlier_recursive_removal() {
    let cluster = TestCluster::start(3);
    for names in [&["db", "db-wal"][..], &["db"]] {
        for name in names {
            cluster.put(&format!("/data/run/{name}"), b"content");
        }
        cluster.run(&["rm", "-r", "/data/run"]).expect_success();
    }
    cluster.run(&["undelete", "-r", "/data/run", "--within", "1h"]).expect_success();
    assert_eq!(cluster.list_paths("/data/run"), ["/data/run/db"]);
}

#[test]
fn undelete_matches_the_journals_to_the_first_of_two_databases_that_one_rm_removed() {
    let (cluster, runtime) = (TestCluster::start(3), tokio::runtime::Runtime::new().unwrap());
    let client = create_admin_client(&cluster, &runtime);
    let put_files = |names: [&str; 3], content: &[u8]| {
        names.map(|name| cluster.put(&format!("/data/run/{name}"), content))
    };
    cluster.put("/data/run/z", b"");
    put_files(["a", "a-wal", "b"], b"first");
    let remote = "/data/run".parse().unwrap();
    runtime.block_on(remove_entries(&client, &remote, Some(CommandId(1)), 3));
    put_files(["a", "b", "b-wal"], b"second");
    assert!(runtime.block_on(remove_entries(&client, &remote, Some(CommandId(1)), 4)));

    cluster.run(&["undelete", "-r", "/data/run"]).expect_success();
    for path in ["/data/run/a", "/data/run/a-wal", "/data/run/b"] {
        cluster.assert_content(path, b"first");
    }
    cluster.run(&["stat", "/data/run/b-wal"]).expect_failure(3, "not found");
}

#[test]
fn undelete_joins_an_interrupted_removal_and_its_repeat_only_by_their_ids() {
    let (cluster, runtime) = (TestCluster::start(3), tokio::runtime::Runtime::new().unwrap());
    let client = create_admin_client(&cluster, &runtime);
    for (directory, command_id) in [("/data/new", Some(CommandId(1))), ("/data/old", None)] {
        let paths = ["a", "b", "c"].map(|name| format!("{directory}/{name}"));
        paths.iter().for_each(|path| drop(cluster.put(path, b"first")));
        runtime.block_on(remove_entries(&client, &directory.parse().unwrap(), command_id, 2));
        cluster.put(&paths[0], b"rewritten");
        cluster.run(&["rm", "-r", directory]).expect_success();
        let finished = cluster.run(&["undelete", "-r", directory]);
        if command_id.is_none() {
            assert_eq!(finished.get_stderr().matches(" is before ").count(), 2);
            assert_eq!(finished.exit_code(), Some(2));
            cluster.run(&["stat", directory]).expect_failure(3, "not found");
        } else {
            finished.expect_success();
            assert_eq!(cluster.list_paths(directory), paths);
            cluster.assert_content(&paths[0], b"rewritten");
        }
    }
}

#[test]
fn read_of_a_superseded_version_finishes_and_restore_leaves_its_database_alone() {
    let (cluster, runtime) = (TestCluster::start(3), tokio::runtime::Runtime::new().unwrap());
    let client = create_admin_client(&cluster, &runtime);
    let journal = "/data/run/db-wal".parse().unwrap();
    let commit_implicitly = |content: &[u8]| {
        let open_file = Some(OpenFileCommit { open_file_id: OpenFileId(1), is_implicit: true });
        let options = WriteOptions { open_file, ..WriteOptions::default() };
        runtime.block_on(client.put(&journal, content, options)).unwrap();
    };
    for name in ["db", "db-wal", "notes"] {
        cluster.put(&format!("/data/run/{name}"), b"first");
    }
    // Larger than the pipe, so `cat` is still running at the replacement.
    let content = generate_content("superseded", 16 * CHUNK_BYTES);
    commit_implicitly(&content);
    let time = humantime::format_rfc3339_nanos(std::time::SystemTime::now()).to_string();
    let mut command = cluster.build_command(&["cat", "/data/run/db-wal"]);
    let (mut reader, mut first_byte) = (command.stdout(Stdio::piped()).spawn().unwrap(), [0]);
    reader.stdout.as_mut().unwrap().read_exact(&mut first_byte).unwrap();
    commit_implicitly(b"last");
    for name in ["db", "notes"] {
        cluster.put(&format!("/data/run/{name}"), b"last");
    }
    assert!(reader.wait_with_output().unwrap().stdout == content[1..]);
    let versions = cluster.run(&["versions", "--json", "/data/run/db-wal"]).expect_json_lines();
    assert_eq!(Vec::from_iter(versions.iter().map(|version| &version["size"])), [4, 5]);

    let finished = cluster.run(&["restore", "-r", "/data/run", "--at", &time, "--delete"]);
    assert!(finished.get_stderr().contains("/data/run/db-wal: the file was open for writing"));
    assert_eq!(finished.exit_code(), Some(3));
    for (name, expected) in [("db", "last"), ("db-wal", "last"), ("notes", "first")] {
        cluster.assert_content(&format!("/data/run/{name}"), expected.as_bytes());
    }
}

#[test]
fn database_returns_only_after_its_journal() {
    let cluster = TestCluster::start(3);
    let blob_id = cluster.put("/data/run/lost-wal", b"lost")["blobs"][0].clone();
    for name in ["db", "db-wal", "lost"] {
        cluster.put(&format!("/data/run/{name}"), b"content");
    }
    cluster.run(&["rm", "-r", "/data/run"]).expect_success();
    remove_blob(&cluster, &blob_id);
    assert_eq!(cluster.run(&["undelete", "-r", "/data/run", "--timeout=5s"]).exit_code(), Some(4));
    let entries = cluster.run(&["ls", "--json", "/data/run"]).expect_json_lines();
    let [database, journal] = &entries[..] else { panic!("expected 2 files, got {entries:?}") };
    assert_eq!(journal["path"], "/data/run/db-wal");
    assert!(journal["version"].as_u64() < database["version"].as_u64());
}

#[test]
fn undelete_of_a_subdirectory_omits_removals_before_that_of_its_parent() {
    let cluster = TestCluster::start(3);
    cluster.put("/data/run/deep/kept", b"kept");
    cluster.put("/data/run/deep/removed", b"removed");
    cluster.run(&["rm", "/data/run/deep/removed"]).expect_success();
    cluster.run(&["rm", "-r", "/data/run"]).expect_success();
    cluster.run(&["undelete", "-r", "/data/run/deep"]).expect_success();
    assert_eq!(cluster.list_paths("/data/run/deep"), ["/data/run/deep/kept"]);
}

#[test]
fn undelete_prefers_a_file_to_the_directory_that_it_followed() {
    let cluster = TestCluster::start(3);
    cluster.put("/data/run/output/part", b"part");
    cluster.run(&["rm", "-r", "/data/run/output"]).expect_success();
    cluster.put("/data/run/output", b"whole");
    cluster.run(&["rm", "/data/run/output"]).expect_success();
    cluster.run(&["undelete", "-r", "/data/run", "--within", "1h"]).expect_success();
    cluster.assert_content("/data/run/output", b"whole");

    cluster.run(&["rm", "/data/run/output"]).expect_success();
    cluster.run(&["mkdir", "/data/run/output"]).expect_success();
    cluster.run(&["undelete", "-r", "/data/run", "--within", "1h"]).expect_failure(7, "directory");
    cluster.assert_content("/data/run/output/part", b"part");
}

#[test]
fn purge_makes_only_its_own_tree_incomplete() {
    let cluster = TestCluster::start(3);
    for path in ["/data/run/file", "/data/other/file", "/data/other/purged"] {
        cluster.put(path, b"content");
    }
    cluster.run(&["rm", "-r", "/data/run"]).expect_success();
    let arguments = ["undelete", "-r", "/data/run", "--dry-run", "--json"];
    let time = cluster.run(&arguments).expect_json_lines().pop().unwrap()["time"].clone();
    cluster.run(&["rm", "-r", "/data/other"]).expect_success();
    cluster.run(&["purge", "/data/other/purged"]).expect_success();
    let time = time.as_str().unwrap();
    cluster.run(&["restore", "-r", "/data/run", "--at", time, "--dry-run"]).expect_success();
    cluster.run(&["undelete", "-r", "/data/run"]).expect_success();
    cluster.run(&["undelete", "-r", "/data/other"]).expect_failure(3, "incomplete");
}

#[test]
fn undelete_reports_a_tree_whose_first_removals_are_discarded() {
    let cluster = TestCluster::start(3);
    cluster.put("/data/run/discarded", b"discarded");
    cluster.put("/data/run/retained", b"retained");
    let remove_file = |path| cluster.run(&["rm", path]).expect_success();
    remove_file("/data/run/discarded");
    let arguments = ["undelete", "-r", "/data/run", "--dry-run", "--json"];
    let time = cluster.run(&arguments).expect_json()["time"].as_str().unwrap().to_owned();
    cluster.run(&["volume", "retention", "data", "0s"]).expect_success();
    wait_until(|| {
        (cluster.run(&arguments).exit_code() == Some(3)).then_some(()).ok_or(time.clone())
    });
    cluster.run(&["volume", "retention", "data", "1h"]).expect_success();
    remove_file("/data/run/retained");
    cluster.run(&["undelete", "-r", "/data/run", "--at", &time]).expect_failure(3, "incomplete");
    cluster.assert_content("/data/run/retained", b"retained");
}
