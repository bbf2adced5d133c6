//! A large upload chooses its blob among several.

use crate::fixture::{CHUNK_BYTES, TestCluster, generate_content, wait_until};

#[test]
fn upload_that_changes_its_blob_fits_a_quota_for_one_file_and_leaves_no_pending_upload() {
    // The 4 segments need 16 copies on 10 peers, so no blob is free of cost.
    let cluster = TestCluster::start(40);
    let always_on_indexes = Vec::from_iter(20..30);
    always_on_indexes.iter().for_each(|&it| cluster.peers()[it].add_arguments(["--always-on"]));
    cluster.kill_peers(&always_on_indexes);
    cluster.restart_peers(&always_on_indexes).unwrap();
    let content = generate_content("choice", 193 * CHUNK_BYTES);
    let (size, quota) = (content.len().to_string(), (content.len() * 3 / 2).to_string());
    cluster.run(&["volume", "retention", "data", "0s"]).expect_success();
    cluster.run(&["volume", "quota", "data", &quota]).expect_success();
    let put_and_check_choice = |_| {
        let arguments = ["put", "-", "/data/file", "--size", &size, "--log=heronfs_client=debug"];
        let finished = cluster.run_with_input(&arguments, &content);
        let has_changed = finished.get_stderr().contains("another blob has better swarms");
        finished.expect_success();
        cluster.assert_content("/data/file", &content);
        cluster.run(&["rm", "/data/file"]).expect_success();
        has_changed
    };
    assert!((0..12).any(put_and_check_choice), "the first blob was always kept");
    wait_until(|| {
        let finished = cluster.run(&["volume", "delete", "data"]);
        (finished.exit_code() == Some(0)).then_some(()).ok_or(finished.get_stderr())
    });
}
