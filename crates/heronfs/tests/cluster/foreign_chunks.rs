//! Chunks that match their own trailers and have other content, as after a reused blob ID.

use heronfs_proto::hash_tree::hash_blocks;
use heronfs_proto::{BLOCK_BYTES, ChunkSize};
use heronfs_store::{Store, StoreOptions};

use crate::fixture::{CHUNK_BYTES, TestCluster, generate_content, wait_until};

/// Gives every chunk on the peers at `indexes` other content, and waits until they serve again.
fn replace_chunks(cluster: &TestCluster, indexes: &[usize]) {
    cluster.kill_peers(indexes);
    let chunk_size = ChunkSize::try_from(CHUNK_BYTES as u64).unwrap();
    for peer in indexes.iter().map(|&index| &cluster.peers()[index]) {
        let options = StoreOptions { chunk_size, capacity_bytes: None };
        let store = Store::open(&peer.data_directory(), options).unwrap();
        for chunk in peer.list_chunks().unwrap() {
            let content = vec![7; chunk.length as usize];
            let block_hashes = hash_blocks(chunk_size, chunk.chunk_id.index, &content);
            let blocks = Vec::from_iter(content.chunks(BLOCK_BYTES));
            store.delete_chunk(chunk.chunk_id).unwrap();
            store.write_verified_chunk(chunk.chunk_id, &blocks, block_hashes).unwrap();
        }
    }
    cluster.restart_peers(indexes).unwrap();
    cluster.put("/data/probe", b"needs all three peers");
}

/// Returns the files of the chunks on each peer.
fn read_chunk_files(cluster: &TestCluster) -> Vec<Vec<u8>> {
    let chunks = cluster.peers().iter().flat_map(|peer| peer.list_chunks().unwrap());
    chunks.filter_map(|chunk| std::fs::read(chunk.path).ok()).collect()
}

/// Waits until `expected_count` files have the chunk of one of `right_files`.
fn wait_for_right_copies(cluster: &TestCluster, right_files: &[Vec<u8>], expected_count: usize) {
    wait_until(|| {
        let is_right =
            |file: &Vec<u8>| right_files.iter().any(|it| file.starts_with(&it[..CHUNK_BYTES]));
        let count = read_chunk_files(cluster).into_iter().filter(is_right).count();
        (count == expected_count).then_some(()).ok_or(format!("{count} files have the content"))
    });
}

#[test]
fn fsck_counts_no_copy_with_other_content_and_has_it_replaced() {
    let (cluster, content) = (TestCluster::start(3), generate_content("fsck", 2 * CHUNK_BYTES));
    cluster.put("/data/file", &content);
    let right_files = read_chunk_files(&cluster);
    replace_chunks(&cluster, &[0, 1]);
    let report = cluster.run(&["fsck", "/data/file", "--json"]).expect_json_lines();
    assert_eq!(report[0]["min_copy_count"], 1, "{report:?}");
    wait_for_right_copies(&cluster, &right_files, 6);
}

#[test]
fn scrub_replaces_a_copy_with_other_content() {
    let (cluster, content) = (TestCluster::start(3), generate_content("scrub", 2 * CHUNK_BYTES));
    cluster.put("/data/file", &content);
    let right_files = read_chunk_files(&cluster);
    replace_chunks(&cluster, &[0]);
    cluster.run(&["scrub", "--peer", &cluster.peers()[0].address().to_string()]).expect_success();
    wait_for_right_copies(&cluster, &right_files, 6);
}

#[test]
fn copy_is_refused_and_backup_is_uploaded_again_if_every_holder_has_other_content() {
    let (cluster, content) = (TestCluster::start(3), generate_content("backup", 2 * CHUNK_BYTES));
    let backup = cluster.get_local_path("backup");
    std::fs::create_dir(&backup).unwrap();
    std::fs::write(backup.join("file"), &content).unwrap();
    let put_backup = || cluster.run(&["put", "-r", backup.to_str().unwrap(), "/data/tree"]);
    put_backup().expect_success();
    cluster.put("/data/source", &content[1..]);
    replace_chunks(&cluster, &[0, 1, 2]);
    let copy = cluster.run(&["cp", "/data/source", "/data/copy", "--timeout", "2s"]);
    copy.expect_failure(4, "0 live peers confirmed");
    put_backup().expect_success();
    cluster.assert_content("/data/tree/file", &content);
}
