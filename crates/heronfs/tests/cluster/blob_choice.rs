//! A large upload chooses its blob among several.

use std::ops::Range;

use crate::fixture::{CHUNK_BYTES, TestCluster, generate_content, wait_until};

/// Stores `content` through a pipe with `options`, under a quota for one file, until an upload has
/// changed its blob. Each must be read back whole, and none may leave a pending upload.
fn put_until_blob_changes(
    cluster: &TestCluster,
    content: &[u8],
    options: &[&str],
    max_count: usize,
) {
    let quota = (content.len() * 3 / 2).to_string();
    cluster.run(&["volume", "retention", "data", "0s"]).expect_success();
    cluster.run(&["volume", "quota", "data", &quota]).expect_success();
    let put_and_check_choice = |_| {
        let arguments =
            [&["put", "-", "/data/file", "--log=heronfs_client=debug"], options].concat();
        let finished = cluster.run_with_input(&arguments, content);
        let has_changed = finished.get_stderr().contains("another blob has better swarms");
        finished.expect_success();
        cluster.assert_content("/data/file", content);
        cluster.run(&["rm", "/data/file"]).expect_success();
        has_changed
    };
    assert!((0..max_count).any(put_and_check_choice), "the first blob was always kept");
    wait_until(|| {
        let finished = cluster.run(&["volume", "delete", "data"]);
        (finished.exit_code() == Some(0)).then_some(()).ok_or(finished.get_stderr())
    });
}

fn start_cluster(peer_count: usize, always_on_indexes: Range<usize>) -> TestCluster {
    let (cluster, indexes) = (TestCluster::start(peer_count), Vec::from_iter(always_on_indexes));
    indexes.iter().for_each(|&it| cluster.peers()[it].add_arguments(["--always-on"]));
    cluster.kill_peers(&indexes);
    cluster.restart_peers(&indexes).unwrap();
    cluster
}

#[test]
fn upload_that_changes_its_blob_fits_a_quota_for_one_file_and_leaves_no_pending_upload() {
    // The 4 segments need 16 copies on 10 peers, so no blob is free of cost.
    let (cluster, content) =
        (start_cluster(40, 20..30), generate_content("choice", 193 * CHUNK_BYTES));
    put_until_blob_changes(&cluster, &content, &["--size", &content.len().to_string()], 12);
}

#[test]
fn stream_that_changes_its_blob_sends_its_first_chunks_again() {
    // A stream plans 16 segments. With 64 copies on 32 peers, about half of the first blobs are replaced.
    let content = generate_content("stream", 100 * CHUNK_BYTES + 1);
    put_until_blob_changes(&start_cluster(64, 20..52), &content, &[], 60);
}
