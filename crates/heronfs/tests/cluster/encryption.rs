//! What the disks of peers reveal, and `heronfs volume encrypt`.

use std::fs;
use std::io::{Read, Write};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::{Arc, Barrier, Once};
use std::time::Duration;

use futures::TryStreamExt;
use heronfs_client::{Attributes, OpenOptions};
use heronfs_proto::path::RemotePath;
use serde_json::Value;
use tempfile::TempDir;
use tokio::runtime::Runtime;
use walkdir::WalkDir;

use crate::administration::create_admin_client;
use crate::fixture::{CHUNK_BYTES, KillOnDrop, TestCluster, wait_until};
use crate::upgrades::start_archived_cluster;

/// Any 64 bytes of [`build_content`] contain it.
const MARKER: &str = "confidential-measurement";
const SECRET_NAME: &str = "undisclosed-name";

fn build_content(length: usize) -> Vec<u8> {
    (0..).flat_map(|index| format!("{MARKER}{index:08}").into_bytes()).take(length).collect()
}

/// Returns the files below `directory` whose name or content has `text`.
fn search_files(directory: &Path, text: &str) -> Vec<PathBuf> {
    let entries =
        WalkDir::new(directory).into_iter().flatten().filter(|it| it.file_type().is_file());
    let has_text = |path: &PathBuf| {
        let content = fs::read(path).unwrap_or_default();
        path.to_string_lossy().contains(text)
            || memchr::memmem::find(&content, text.as_bytes()).is_some()
    };
    entries.map(|entry| entry.into_path()).filter(has_text).collect()
}

#[test]
fn storage_peer_has_no_plaintext_and_no_name_in_its_directory_or_its_cache() {
    // A cache admits nothing while other tests keep its disk busy.
    let directory = TempDir::with_prefix_in("heronfs-test-", "/dev/shm").unwrap();
    let cluster = TestCluster::start_with(8, |options| {
        options.directory = directory.path().join("cluster");
        options.certificate_lifetime = Some(Duration::from_secs(86_400));
        options.peer_arguments = vec!["--cache-size=64MiB".to_owned()];
    });
    // The first peer to start has the socket of this host's cache.
    let storage_peer = &cluster.peers()[7];
    cluster.kill_peers(&Vec::from_iter(0..8));
    storage_peer.start().unwrap();
    let has_cache = || cluster.run(&["cache", "status"]).exit_code() == Some(0);
    wait_until(|| has_cache().then_some(()).ok_or("the cache does not answer".to_owned()));
    cluster.restart_peers(&Vec::from_iter(0..7)).unwrap();
    cluster.run(&["volume", "create", SECRET_NAME]).expect_success();

    let (tree, remote_tree) =
        (cluster.get_local_path("tree"), format!("/{SECRET_NAME}/{SECRET_NAME}"));
    fs::create_dir(&tree).unwrap();
    let lengths = Vec::from_iter((100..140).chain([CHUNK_BYTES + 1, 70 * CHUNK_BYTES]));
    for &length in &lengths {
        fs::write(tree.join(format!("{SECRET_NAME}-{length}")), build_content(length)).unwrap();
    }
    cluster.run(&["put", "-r", "tree", &remote_tree]).expect_success();
    let (path, mut content) = (format!("{remote_tree}/piped"), build_content(80 * CHUNK_BYTES + 5));
    let entry = cluster.put(&path, &content);
    assert_eq!(entry["blake3"], blake3::hash(&content).to_hex().as_str());
    let runtime = Runtime::new().unwrap();
    let (client, suffix) = (create_admin_client(&cluster, &runtime), build_content(1000));
    let read_suffix = |range: std::ops::Range<u64>| {
        std::future::ready(Ok(suffix[range.start as usize..range.end as usize].to_vec().into()))
    };
    let remote_path: RemotePath = path.parse().unwrap();
    runtime
        .block_on(client.append(&remote_path, 1000, read_suffix, Attributes::default()))
        .unwrap();
    content.extend(&suffix);
    cluster.run(&["cp", &path, "/data/copy"]).expect_success();
    cluster.assert_content("/data/copy", &content);
    cluster.run(&["get", "-r", &remote_tree, "download"]).expect_success();
    for length in lengths {
        let actual = fs::read(cluster.get_local_path(format!("download/{SECRET_NAME}-{length}")));
        assert!(actual.unwrap() == build_content(length));
    }
    wait_until(|| {
        cluster.assert_content(&path, &content);
        let status = cluster.run(&["cache", "status", "--json"]).expect_json();
        let is_cached = status["used_bytes"].as_u64().unwrap() >= content.len() as u64 / 2;
        is_cached.then_some(()).ok_or(status.to_string())
    });

    cluster.kill_peers(&Vec::from_iter(0..8));
    assert!(!storage_peer.list_chunks().unwrap().is_empty());
    assert!(storage_peer.data_directory().join("cache").is_dir());
    for peer in cluster.peers() {
        assert_eq!(search_files(&peer.data_directory(), MARKER), [] as [PathBuf; 0]);
        let paths =
            [peer.data_directory(), peer.log_path()].map(|it| search_files(&it, SECRET_NAME));
        assert_eq!(paths.concat().is_empty(), peer.is_enrolled(), "{paths:?}");
    }
}

#[test]
fn equal_content_has_different_ciphertext_in_each_chunk_and_file() {
    let cluster = TestCluster::start(3);
    for path in ["/data/first", "/data/second"] {
        cluster.put(path, &vec![0; 70 * CHUNK_BYTES]);
    }
    let chunks = cluster.peers()[0].list_chunks().unwrap();
    let prefixes = chunks.iter().flat_map(|chunk| {
        let bytes = fs::read(&chunk.path).unwrap();
        [0, CHUNK_BYTES / 2].map(|offset| bytes[offset..offset + 16].to_vec())
    });
    assert_eq!(std::collections::BTreeSet::from_iter(prefixes).len(), 2 * 2 * 70);
}

fn list_versions(cluster: &TestCluster) -> Vec<Value> {
    let mut entries = cluster.run(&["ls", "-R", "--json", "/data"]).expect_json_lines();
    entries.extend(cluster.run(&["versions", "--json", "/data/replaced"]).expect_json_lines());
    entries.iter_mut().for_each(|entry| drop(entry.as_object_mut().unwrap().remove("blobs")));
    entries
}

#[test]
fn conversion_keeps_every_version_and_running_read_and_leaves_no_plaintext() {
    let cluster = start_archived_cluster("feature-level-2.tar.gz");
    let (large, small) = (build_content(60 << 20), build_content(1000));
    let encrypt = |arguments: &[&str]| {
        cluster.run(&[&["volume", "encrypt", "data", "--json"], arguments].concat())
    };
    cluster.put("/data/large", &large);
    cluster.put("/data/run/file", &small);
    let retained_version = cluster.put("/data/replaced", &small[1..])["version"].to_string();
    cluster.put("/data/replaced", &small[2..]);
    encrypt(&[]).expect_failure(6, "heronfs upgrade finalize");
    cluster.run(&["upgrade", "finalize"]).expect_success();
    cluster.run(&["snapshot", "create", "/data/run", "s"]).expect_success();
    cluster.put("/data/run/file", b"new");
    let (versions, runtime) = (list_versions(&cluster), Runtime::new().unwrap());
    let (client, path) = (create_admin_client(&cluster, &runtime), "/data/large".parse().unwrap());
    let [idle_file, edited_file] = [(); 2].map(|()| {
        runtime.block_on(client.open(&path, OpenOptions { version: None, range: 0..1 })).unwrap()
    });
    let mut command =
        cluster.build_command(&["cat", "/data/large", "--cache-size=0", "--no-share"]);
    let mut reader = KillOnDrop(command.stdout(Stdio::piped()).spawn().unwrap());
    let (mut output, mut content) = (reader.0.stdout.take().unwrap(), vec![0]);
    output.read_exact(&mut content).unwrap();
    let mut stream = idle_file.duplicate().read_range(0..u64::MAX);

    // The quota has room for the small blobs only, so the first run is incomplete.
    let plaintext_count = encrypt(&["--dry-run"]).expect_json()["plaintext_blob_count"].clone();
    cluster.run(&["volume", "quota", "data", "100MiB"]).expect_success();
    assert_eq!(encrypt(&[]).exit_code(), Some(6));
    let remainder = encrypt(&["--dry-run"]).expect_json();
    assert!(plaintext_count.as_u64() > Some(4));
    assert_eq!(remainder["plaintext_bytes"], large.len());
    cluster.run(&["volume", "quota", "data", "1GiB"]).expect_success();
    for expected_count in [1, 0] {
        let report = encrypt(&[]).expect_json();
        assert_eq!(report["encrypted_blob_count"], expected_count);
        assert_eq!(report["plaintext_blob_count"], 0);
    }
    assert_eq!(list_versions(&cluster), versions);
    let arguments = ["cat", "/data/replaced", "--version", &retained_version];
    assert!(cluster.run(&arguments).expect_success() == small[1..]);
    let is_plaintext_stored =
        || cluster.peers().iter().any(|it| !search_files(&it.data_directory(), MARKER).is_empty());
    assert!(is_plaintext_stored());

    cluster.run(&["volume", "retention", "data", "0s"]).expect_success();
    wait_until(|| (!is_plaintext_stored()).then_some(()).ok_or("plaintext is stored".to_owned()));
    cluster.assert_content("/data/run/.snap/s/file", &small);
    output.read_to_end(&mut content).unwrap();
    assert!(content == large);
    runtime.block_on(async {
        assert!(idle_file.read_at(50 << 20, 1000).await.unwrap() == large[50 << 20..][..1000]);
        content.clear();
        while let Some(bytes) = stream.next().await.unwrap() {
            content.extend(bytes);
        }
        let (base, length) = (edited_file.entry(), large.len() as u64);
        let splice =
            client.prepare_splice(base, std::slice::from_ref(&(0..length)), length + 1).await;
        assert!(splice.unwrap().copies.keys().all(|it| it.blob_id != base.blobs[0].blob_id));
    });
    assert!(content == large);
    cluster.run(&["fsck", "/data"]).expect_success();
}

#[test]
fn converted_cluster_of_each_earlier_release_has_the_same_content() {
    // The first archive has the upload of a killed client, which stays pending until its timeout.
    for (archive_name, upload_count) in [("format-2.tar.gz", 1), ("feature-level-2.tar.gz", 0)] {
        let cluster = start_archived_cluster(archive_name);
        cluster.run(&["upgrade", "finalize"]).expect_success();
        let read_tree = |name| {
            cluster.run(&["get", "-r", "/data", name]).expect_success();
            let files = WalkDir::new(cluster.get_local_path(name)).sort_by_file_name().into_iter();
            Vec::from_iter(files.map(|entry| fs::read(entry.unwrap().path()).ok()))
        };
        let original = read_tree("before");
        let count_plaintext = || {
            let arguments = ["volume", "encrypt", "data", "--json", "--dry-run"];
            let report = cluster.run(&arguments).expect_json();
            ["plaintext_blob_count", "plaintext_bytes"].map(|key| report[key].as_u64().unwrap())
        };
        assert!(count_plaintext()[1] > 0);
        let exit_code = cluster.run(&["volume", "encrypt", "data"]).exit_code();
        assert_eq!(exit_code, Some((upload_count > 0).into()));
        assert_eq!(count_plaintext(), [upload_count, 0]);
        assert!(read_tree("after") == original);
    }
}

#[test]
fn fsck_counts_the_copies_of_a_blob_that_replaces_a_listed_one() {
    let cluster = start_archived_cluster("feature-level-2.tar.gz");
    cluster.put("/data/converted", &build_content(1000));
    cluster.run(&["upgrade", "finalize"]).expect_success();
    cluster.run(&["volume", "retention", "data", "0s"]).expect_success();
    let (runtime, barrier) = (Runtime::new().unwrap(), Arc::new(Barrier::new(2)));
    let client = create_admin_client(&cluster, &runtime).with_timeout(Duration::from_secs(300));
    // The check pauses between the lookup of the original's holders and their confirmations.
    let (pause, check_barrier) = (Once::new(), barrier.clone());
    let is_counted = Arc::new(move |_: &_| {
        let wait_for_conversion = || (0..2).for_each(|_| _ = check_barrier.wait());
        pause.call_once(|| tokio::task::block_in_place(wait_for_conversion));
        true
    });
    let files = client.check_files_on_holders(&"/data/converted".parse().unwrap(), is_counted);
    let check = runtime.spawn(files.try_collect::<Vec<_>>());
    // A failed assertion must not wait for the paused thread.
    let runtime = std::mem::ManuallyDrop::new(runtime);
    barrier.wait();
    cluster.run(&["volume", "encrypt", "data"]).expect_success();
    wait_until(|| {
        let search_peer =
            |it: &heronfs_local::LocalPeer| search_files(&it.data_directory(), MARKER);
        let paths = Vec::from_iter(cluster.peers().iter().flat_map(search_peer));
        paths.is_empty().then_some(()).ok_or(format!("{paths:?} have plaintext"))
    });
    barrier.wait();
    let files = std::mem::ManuallyDrop::into_inner(runtime).block_on(check).unwrap().unwrap();
    assert!(matches!(&files[..], [file] if !file.is_at_risk()), "{files:?}");
}

#[test]
fn running_client_encrypts_its_first_write_after_the_finalization() {
    let (cluster, runtime) =
        (start_archived_cluster("feature-level-2.tar.gz"), Runtime::new().unwrap());
    let client = create_admin_client(&cluster, &runtime);
    let put_file = || {
        let path = "/data/file".parse().unwrap();
        runtime.block_on(client.put(&path, &b"content"[..], Default::default())).unwrap()
    };
    // The eighth write would allocate 8 blobs.
    assert!((0..8).all(|_| !put_file().blobs[0].is_encrypted));
    cluster.run(&["upgrade", "finalize"]).expect_success();
    assert!(put_file().blobs[0].is_encrypted);
}

#[test]
fn conversion_is_incomplete_while_an_upload_from_before_the_finalization_runs() {
    let cluster = start_archived_cluster("feature-level-2.tar.gz");
    let count_chunks = || cluster.list_holders().len();
    let start_upload = |path| {
        let earlier_chunks = cluster.list_holders();
        let mut command = cluster.build_command(&["put", "-", path]);
        let mut process = KillOnDrop(command.stdin(Stdio::piped()).spawn().unwrap());
        process.0.stdin.as_mut().unwrap().write_all(&build_content(9 << 20)).unwrap();
        wait_until(|| {
            let is_started = cluster
                .list_holders()
                .keys()
                .any(|new| earlier_chunks.keys().all(|earlier| earlier.blob_id != new.blob_id));
            is_started.then_some(()).ok_or(format!("{} chunks are stored", count_chunks()))
        });
        process
    };
    let mut earlier_upload = start_upload("/data/earlier");
    cluster.run(&["upgrade", "finalize"]).expect_success();
    let _later_upload = start_upload("/data/later");
    let encrypt_volume = || cluster.run(&["volume", "encrypt", "data", "--json"]);
    let result = encrypt_volume();
    assert!(result.exit_code() == Some(1) && result.get_stderr().contains("uploads that began"));
    assert!(earlier_upload.0.wait().unwrap().success());
    assert_eq!(encrypt_volume().expect_json()["encrypted_bytes"], 9 << 20);
}
