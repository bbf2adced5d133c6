//! Who sees a volume, and its deletion.

use std::fs;

use crate::access_control::{DENIED, create_user, grant_access, run_as};
use crate::fixture::{TestCluster, wait_until};

const CONFLICT: i32 = 7;
const PEER_COUNT: usize = 6;

fn wait_for_group_count(cluster: &TestCluster, expected_count: u64) {
    for peer_index in 0..PEER_COUNT {
        wait_until(|| {
            let count = cluster.get_status(peer_index)["group_count"].clone();
            (count == expected_count)
                .then_some(())
                .ok_or(format!("peer {peer_index} has {count} groups"))
        });
    }
}

#[test]
fn user_sees_only_the_volumes_that_grant_it_access() {
    let cluster = TestCluster::start(3);
    cluster.run(&["volume", "create", "private"]).expect_success();
    create_user(&cluster, "analyst", "read");
    let list_volumes = || run_as(&cluster, "analyst", &["ls", "--json", "/"]);
    assert_eq!(list_volumes().expect_json()["path"], "/data");
    grant_access(&cluster, "analyst", "none");
    assert!(list_volumes().expect_json_lines().is_empty());
}

#[test]
fn deleted_volume_is_freed_also_by_a_peer_that_was_off_and_its_name_can_be_reused() {
    let cluster = TestCluster::start(PEER_COUNT);
    create_user(&cluster, "analyst", "read");
    fs::create_dir(cluster.get_local_path("tree")).unwrap();
    for index in 0..4 {
        fs::write(cluster.get_local_path(format!("tree/{index}")), "old").unwrap();
    }
    // This allocates more blobs than it uses.
    cluster.run(&["put", "-r", "tree", "/data/tree"]).expect_success();
    let old_entry = cluster.put("/data/tree/last", b"old");
    let delete_volume = |name| cluster.run(&["volume", "delete", name]);
    delete_volume("data").expect_failure(CONFLICT, "6 files or directories");
    cluster.run(&["rm", "-r", "/data/tree"]).expect_success();
    delete_volume("data").expect_failure(CONFLICT, "5 retained versions");
    cluster.run(&["volume", "create", "unused"]).expect_success();
    run_as(&cluster, "analyst", &["volume", "delete", "unused"]).expect_failure(DENIED, "role");
    wait_for_group_count(&cluster, 3);

    cluster.kill_peers(&[PEER_COUNT - 1]);
    cluster.run(&["volume", "retention", "data", "0s"]).expect_success();
    for name in ["data", "unused"] {
        delete_volume(name).expect_success();
        delete_volume(name).expect_failure(3, "not found");
        cluster.run(&["ls", &format!("/{name}")]).expect_failure(3, "not found");
    }
    cluster.run(&["volume", "create", "data"]).expect_success();
    let new_entry = cluster.put("/data/file", b"new");
    assert!(new_entry["version"].as_u64() > old_entry["version"].as_u64());
    run_as(&cluster, "analyst", &["ls", "/data"]).expect_failure(DENIED, "permission denied");

    cluster.restart_peers(&[PEER_COUNT - 1]).unwrap();
    cluster.wait_for_copies(1, 3..=6);
    wait_for_group_count(&cluster, 2);
    cluster.assert_content("/data/file", b"new");
}
