//! `put -r` and `get -r`.

mod instrument;

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs::{self, File, Permissions};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use walkdir::WalkDir;

use crate::fixture::{CHUNK_BYTES, KillOnDrop, TestCluster, generate_content, wait_until};

/// More than one page of a listing, and several batches of commits.
const SMALL_FILE_COUNT: usize = 1100;

/// Returns the content or link target, the owner's permissions and the time of each entry.
fn describe_tree(root: &Path) -> BTreeMap<PathBuf, (Vec<u8>, u32, Option<SystemTime>)> {
    let describe_entry = |entry: walkdir::DirEntry| {
        let metadata = entry.metadata().unwrap();
        let content = match fs::read_link(entry.path()) {
            Ok(target) => target.into_os_string().into_encoded_bytes(),
            Err(_) if metadata.is_dir() => Vec::new(),
            Err(_) => fs::read(entry.path()).unwrap(),
        };
        let modified = metadata.modified().ok().filter(|_| !metadata.is_symlink());
        (
            entry.path().strip_prefix(root).unwrap().to_owned(),
            (content, metadata.mode() & 0o700, modified),
        )
    };
    WalkDir::new(root).into_iter().map(|entry| describe_entry(entry.unwrap())).collect()
}

fn write_file(path: &Path, content: &[u8]) {
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    fs::write(path, content).unwrap();
    let modified = SystemTime::UNIX_EPOCH + Duration::new(1_000_000_000, 123_456_789);
    File::open(path).unwrap().set_modified(modified).unwrap();
}

#[track_caller]
fn transfer_tree(cluster: &TestCluster, arguments: [&str; 3]) -> (usize, usize) {
    let summary = cluster.run(&[&arguments[..], &["-r", "--json"]].concat()).expect_json();
    let get_count = |name| summary[name].as_u64().unwrap() as usize;
    (get_count("written_count"), get_count("skipped_count"))
}

#[test]
fn tree_round_trips_with_times_permissions_links_and_empty_entries() {
    let cluster = TestCluster::start(3);
    let source = cluster.get_local_path("source");
    for index in 0..SMALL_FILE_COUNT {
        write_file(
            &source.join(format!("{}/{index}", index % 7)),
            &generate_content("small", index),
        );
    }
    write_file(&source.join("a/b/large"), &generate_content("large", 70 * CHUNK_BYTES));
    fs::set_permissions(source.join("a/b/large"), Permissions::from_mode(0o500)).unwrap();
    fs::create_dir_all(source.join("empty/directory")).unwrap();
    symlink("a/b/large", source.join("link")).unwrap();

    let file_count = SMALL_FILE_COUNT + 2;
    for expected in [(file_count, 0), (0, file_count)] {
        assert_eq!(transfer_tree(&cluster, ["put", "source", "/data/tree"]), expected);
        assert_eq!(transfer_tree(&cluster, ["get", "/data/tree", "copy"]), expected);
        let actual = describe_tree(&cluster.get_local_path("copy"));
        for (path, description) in describe_tree(&source) {
            assert!(
                actual[&path] == description,
                "{path:?}: {:?}, expected {:?}",
                actual[&path].2,
                description.2
            );
        }
    }
}

#[test]
fn resumed_transfer_detects_a_change_that_keeps_the_size_and_the_time() {
    let cluster = TestCluster::start(3);
    for name in ["source/same", "source/changed"] {
        write_file(&cluster.get_local_path(name), b"old");
    }
    transfer_tree(&cluster, ["put", "source", "/data/tree"]);
    transfer_tree(&cluster, ["get", "/data/tree", "copy"]);
    write_file(&cluster.get_local_path("source/changed"), b"new");
    assert_eq!(transfer_tree(&cluster, ["put", "source", "/data/tree"]), (1, 1));
    assert_eq!(transfer_tree(&cluster, ["get", "/data/tree", "copy"]), (1, 1));
    assert_eq!(fs::read(cluster.get_local_path("copy/changed")).unwrap(), b"new");
}

#[test]
fn get_writes_nothing_outside_its_target() {
    let cluster = TestCluster::start(3);
    let (outside, target) = (cluster.get_local_path("outside"), cluster.get_local_path("target"));
    write_file(&outside.join("file"), b"untouched");
    let expected = describe_tree(&outside);
    // The first download creates links, where the second finds a file and directories.
    fs::create_dir(cluster.get_local_path("links")).unwrap();
    for (name, link_target) in
        [("file", "../outside/file"), ("directory", "../outside"), ("empty", "../outside")]
    {
        symlink(link_target, cluster.get_local_path("links").join(name)).unwrap();
    }
    transfer_tree(&cluster, ["put", "links", "/data/links"]);
    transfer_tree(&cluster, ["get", "/data/links", "target"]);
    for path in ["/data/tree/file", "/data/tree/directory/file", "/data/tree/directory/new/file"] {
        cluster.put(path, b"remote");
    }
    cluster.run(&["mkdir", "/data/tree/empty"]).expect_success();

    let finished = cluster.run(&["get", "-r", "/data/tree", "target"]);
    assert_eq!(finished.exit_code(), Some(1));
    assert!(finished.get_stderr().contains("target/directory/file"));
    assert_eq!(fs::read(target.join("file")).unwrap(), b"remote");
    assert_eq!(describe_tree(&outside), expected);
}

#[test]
fn put_reports_an_invalid_name_and_stores_the_rest() {
    let cluster = TestCluster::start(3);
    let source = cluster.get_local_path("source");
    write_file(&source.join(OsStr::from_bytes(b"latin1-\xe9")), b"content");
    write_file(&source.join("valid"), b"content");
    cluster.run(&["put", "source", "/data/tree"]).expect_failure(2, "put -r");
    cluster.run(&["put", "-r", "source", "/data/tree"]).expect_failure(1, "not UTF-8");
    assert_eq!(cluster.list_paths("/data/tree"), ["/data/tree/valid"]);
}

fn remove_all_chunks(cluster: &TestCluster) {
    cluster.kill_peers(&[0, 1, 2]);
    for peer in cluster.peers() {
        let chunks = WalkDir::new(peer.data_directory().join("chunks")).into_iter();
        for chunk in chunks.map(Result::unwrap).filter(|entry| entry.file_type().is_file()) {
            fs::remove_file(chunk.path()).unwrap();
        }
    }
    cluster.restart_peers(&[0, 1, 2]).unwrap();
}

#[test]
fn get_and_cp_continue_after_a_file_whose_copies_are_lost() {
    let cluster = TestCluster::start(3);
    cluster.put("/data/tree/a-lost", b"lost");
    remove_all_chunks(&cluster);
    cluster.put("/data/tree/intact", b"intact");
    for (command, destination) in [("get", "copy"), ("cp", "/data/copy")] {
        let finished =
            cluster.run(&[command, "-r", "--json", "--timeout=5s", "/data/tree", destination]);
        let stdout = String::from_utf8_lossy(&finished.output.stdout).into_owned();
        finished.expect_failure(4, "a-lost");
        assert!(stdout.contains(r#""failed_count":1"#), "{command}: {stdout}");
    }
}

#[test]
fn repeated_put_stores_a_file_again_whose_copies_are_lost() {
    let cluster = TestCluster::start(3);
    write_file(&cluster.get_local_path("source/lost"), b"lost");
    transfer_tree(&cluster, ["put", "source", "/data/tree"]);
    remove_all_chunks(&cluster);
    cluster.put("/data/tree/intact", b"intact");
    write_file(&cluster.get_local_path("source/intact"), b"intact");
    assert_eq!(transfer_tree(&cluster, ["put", "source", "/data/tree"]), (1, 1));
    cluster.assert_content("/data/tree/lost", b"lost");
}

#[test]
fn permissions_follow_a_skipped_file_and_not_a_refused_directory() {
    let cluster = TestCluster::start(3);
    let (source, copy) =
        (cluster.get_local_path("source/file"), cluster.get_local_path("copy/file"));
    write_file(&source, b"content");
    for mode in [0o700, 0o400] {
        fs::set_permissions(&source, Permissions::from_mode(mode)).unwrap();
        transfer_tree(&cluster, ["put", "source", "/data/tree"]);
        transfer_tree(&cluster, ["get", "/data/tree", "copy"]);
        assert_eq!(fs::metadata(&copy).unwrap().mode() & 0o777, mode);
    }

    let get_entry = || cluster.run(&["stat", "--json", "/data/tree/file"]).expect_json();
    let expected = get_entry();
    fs::remove_file(&source).and_then(|()| fs::create_dir(&source)).unwrap();
    cluster.run(&["put", "-r", "source", "/data/tree"]).expect_failure(7, "exists");
    assert_eq!(get_entry(), expected);
}

/// The lost file keeps each command from finishing.
#[test]
fn repeated_get_follows_the_permissions_of_a_directory_but_exposes_no_local_file() {
    let cluster = TestCluster::start(3);
    let [source, copy] = ["source", "copy"].map(|name| cluster.get_local_path(name).join("inner"));
    write_file(&source.join("nested/file"), b"");
    let umask_bits = !fs::metadata(&source).unwrap().mode() & 0o077;
    let copy_with_mode = |mode: u32| {
        let content = format!("{mode:o}");
        fs::write(source.join("nested/file"), &content).unwrap();
        fs::set_permissions(&source, Permissions::from_mode(mode)).unwrap();
        transfer_tree(&cluster, ["put", "source", "/data/tree"]);
        transfer_tree(&cluster, ["get", "/data/tree", "copy"]);
        assert_eq!(fs::read_to_string(copy.join("nested/file")).unwrap(), content);
        fs::metadata(&copy).unwrap().mode() & 0o777
    };
    for mode in [0o700, 0o555, 0o777, 0o700] {
        assert_eq!(copy_with_mode(mode), mode & !umask_bits);
    }
    write_file(&copy.join("nested/private"), b"");
    assert_eq!(copy_with_mode(0o755), 0o700);
}

#[test]
fn get_and_undelete_restrict_a_private_directory_before_they_fill_it() {
    let cluster = TestCluster::start(3);
    write_file(&cluster.get_local_path("tree/private/lost"), b"lost");
    for path in ["tree", "tree/private"] {
        fs::set_permissions(cluster.get_local_path(path), Permissions::from_mode(0o700)).unwrap();
    }
    transfer_tree(&cluster, ["put", "tree", "/data/tree"]);
    remove_all_chunks(&cluster);
    cluster.put("/data/tree/private/secret", b"secret");
    let start_command = |arguments: &[&str]| {
        KillOnDrop(cluster.build_command(arguments).arg("--timeout=1h").spawn().unwrap())
    };

    let download = start_command(&["get", "-r", "/data/tree", "copy"]);
    let secret_path = cluster.get_local_path("copy/private/secret");
    wait_until(|| fs::metadata(&secret_path).map_err(|error| error.to_string()));
    drop(download);
    for path in secret_path.ancestors().skip(1).take(2) {
        assert_eq!(fs::metadata(path).unwrap().mode() & 0o777, 0o700, "{path:?}");
    }

    let get_mode = |path| cluster.run(&["stat", "--json", path]).expect_json()["mode"].clone();
    let paths = ["/data/tree", "/data/tree/private"];
    let expected_modes = paths.map(get_mode);
    cluster.run(&["rm", "-r", "/data/tree"]).expect_success();
    let restoration = start_command(&["undelete", "-r", "/data/tree"]);
    wait_until(|| {
        let finished = cluster.run(&["stat", "/data/tree/private/secret"]);
        (finished.exit_code() == Some(0)).then_some(()).ok_or(finished.get_stderr())
    });
    drop(restoration);
    assert_eq!(paths.map(get_mode), expected_modes);
}

#[test]
fn repeated_upload_finds_stored_files_between_pages_of_other_entries() {
    let cluster = TestCluster::start(3);
    let (whole, part) = (cluster.get_local_path("whole"), cluster.get_local_path("part"));
    // A directory sorts as if its name ended with "/", so between "a.txt" and "a0".
    let names = ["a.txt", "a/0", "a/é", "a0", "b/500", "b/x/y", "c"];
    for name in names {
        write_file(&whole.join(name), name.as_bytes());
        write_file(&part.join(name), name.as_bytes());
    }
    for index in 0..SMALL_FILE_COUNT {
        write_file(&whole.join(format!("a/{index}_")), b"");
        write_file(&whole.join(format!("b/{index}_")), b"");
    }
    let file_count = names.len() + 2 * SMALL_FILE_COUNT;
    assert_eq!(transfer_tree(&cluster, ["put", "whole", "/data/tree"]), (file_count, 0));
    assert_eq!(transfer_tree(&cluster, ["put", "whole", "/data/tree"]), (0, file_count));
    write_file(&part.join("b/new"), b"new");
    assert_eq!(transfer_tree(&cluster, ["put", "part", "/data/tree"]), (1, names.len()));
}
