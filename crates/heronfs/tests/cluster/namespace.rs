//! Names, listings, `mv`, `cp` and `du`.

use std::fs;

use serde_json::json;

use crate::fixture::TestCluster;

#[test]
fn names_come_back_byte_for_byte() {
    let cluster = TestCluster::start(3);
    let (longest, longest_multibyte) = ("n".repeat(255), "\u{20ac}".repeat(85));
    let mut names = vec![
        "caf\u{e9}",
        "cafe\u{301}",
        "Caf\u{e9}",
        " spaces  inside ",
        "-dash",
        "...",
        "a\\b",
        "%2F",
        "*?[]{}$`'\"<>|&;#~:",
        "line\nbreak",
        "\u{1f426}",
        &longest,
        &longest_multibyte,
    ];
    names.sort_unstable();
    let paths = Vec::from_iter(names.iter().map(|name| format!("/data/names/{name}")));
    paths.iter().for_each(|path| drop(cluster.put(path, path.as_bytes())));
    assert_eq!(cluster.list_paths("/data/names"), paths);
    let text = cluster.run(&["ls", "/data/names"]).expect_success();
    assert_eq!(String::from_utf8(text).unwrap().lines().count(), names.len());

    cluster.run(&["get", "-r", "/data/names", "names"]).expect_success();
    for (name, path) in names.iter().zip(&paths) {
        assert_eq!(fs::read(cluster.get_local_path("names").join(name)).unwrap(), path.as_bytes());
    }
    cluster.run(&["put", "-r", "names", "/data/again"]).expect_success();
    let expected = Vec::from_iter(names.iter().map(|name| format!("/data/again/{name}")));
    assert_eq!(cluster.list_paths("/data/again"), expected);
    cluster.run(&["put", "-", &format!("/data/{longest}n")]).expect_failure(2, "256 bytes");
}

#[test]
fn directory_cannot_move_or_be_copied_into_itself() {
    let cluster = TestCluster::start(3);
    cluster.put("/data/a/b/file", b"content");
    for destination in ["/data/a/new", "/data/a/b/new", "/data/a/b/", "/data/a/x/y"] {
        cluster.run(&["mv", "/data/a", destination]).expect_failure(7, "into itself");
        cluster.run(&["cp", "-r", "/data/a", destination]).expect_failure(7, "into itself");
    }
    cluster.run(&["mv", "/data/a", "/data/ab"]).expect_success();
    assert_eq!(cluster.list_paths("/data"), ["/data/ab", "/data/ab/b", "/data/ab/b/file"]);
    cluster.assert_content("/data/ab/b/file", b"content");
}

#[test]
fn copies_share_blobs_within_a_volume_and_outlive_their_source() {
    let cluster = TestCluster::start(3);
    cluster.run(&["volume", "create", "other"]).expect_success();
    let source = cluster.put("/data/tree/a/file", b"content");
    let copy = cluster.run(&["cp", "--json", "/data/tree/a/file", "/data/"]).expect_json();
    assert_eq!((&copy["path"], &copy["blobs"]), (&json!("/data/file"), &source["blobs"]));
    cluster.run(&["cp", "-r", "/data/tree", "/other/tree"]).expect_success();
    cluster.run(&["rm", "-r", "/data/tree"]).expect_success();
    cluster.assert_content("/data/file", b"content");
    cluster.assert_content("/other/tree/a/file", b"content");
}

#[test]
fn ls_and_du_describe_files_and_directories() {
    let cluster = TestCluster::start(3);
    let file = cluster.put("/data/a/b/file", b"12345");
    cluster.put("/data/a.txt", b"123");
    cluster.run(&["mkdir", "/data/empty"]).expect_success();
    assert_eq!(cluster.run(&["ls", "/"]).expect_success(), b"data\n");
    assert_eq!(cluster.run(&["ls", "/data"]).expect_success(), b"a.txt\na\nempty\n");
    assert_eq!(cluster.run(&["ls", "--json", "/data/a/b/file"]).expect_json(), file);
    assert_eq!(cluster.run(&["ls", "--json", "/data/a"]).expect_json()["type"], "directory");
    let expected = [("/data/a", 5, 1), ("/data/empty", 0, 0), ("/data", 8, 2)];
    let expected = expected
        .map(|(path, size, count)| json!({"path": path, "size": size, "file_count": count}));
    assert_eq!(cluster.run(&["du", "--json", "/data"]).expect_json_lines(), expected);
}
