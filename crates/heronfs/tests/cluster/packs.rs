//! Small files that share a segment.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;

use futures::{StreamExt, stream};
use heronfs_client::{PutItem, PutSource, RemotePath};
use heronfs_proto::{BlobId, ChunkId};
use tokio::runtime::Runtime;

use crate::administration::create_admin_client;
use crate::fixture::{CHUNK_BYTES, TestCluster, generate_content, wait_until};

const FILE_COUNT: usize = 300;

fn generate_file(index: usize) -> Vec<u8> {
    generate_content(&index.to_string(), 1 + index * index % (CHUNK_BYTES - 1))
}

/// Stores the tree `/data/tree`, and returns the chunk of each file.
fn store_small_files(cluster: &TestCluster) -> BTreeMap<usize, ChunkId> {
    let source = cluster.get_local_path("source");
    fs::create_dir(&source).unwrap();
    for index in 0..FILE_COUNT {
        fs::write(source.join(index.to_string()), generate_file(index)).unwrap();
    }
    cluster.run(&["put", "-r", "source", "/data/tree"]).expect_success();
    let records = cluster.run(&["ls", "--json", "/data/tree"]).expect_json_lines();
    let describe_file = |record: &serde_json::Value| {
        let name = record["path"].as_str().unwrap().rsplit('/').next().unwrap();
        let blob_id: BlobId = record["blobs"][0].as_str().unwrap().parse().unwrap();
        (name.parse().unwrap(), ChunkId { blob_id, index: 0 })
    };
    records.iter().map(describe_file).collect()
}

fn assert_tree_content(cluster: &TestCluster, name: &str, indexes: impl Iterator<Item = usize>) {
    cluster.run(&["get", "-r", "/data/tree", name]).expect_success();
    for index in indexes {
        let actual = fs::read(cluster.get_local_path(name).join(index.to_string())).unwrap();
        assert!(actual == generate_file(index), "file {index} has other content");
    }
}

#[test]
fn small_files_share_segments_and_each_is_reclaimed_and_repaired_alone() {
    let cluster = TestCluster::start(9);
    cluster.run(&["volume", "retention", "data", "0s"]).expect_success();
    let mut chunks = store_small_files(&cluster);
    let segments = BTreeSet::from_iter(chunks.values().map(|chunk_id| chunk_id.segment_id()));
    assert!(segments.len() < FILE_COUNT / 4, "{} segments", segments.len());
    assert_tree_content(&cluster, "first", 0..FILE_COUNT);

    for (index, _) in chunks.extract_if(.., |index, _| index % 3 == 0) {
        cluster.run(&["rm", &format!("/data/tree/{index}")]).expect_success();
    }
    let expected = BTreeSet::from_iter(chunks.values().copied());
    let wait_for_live_chunks = |min_copy_count| {
        wait_until(|| {
            let holders = cluster.list_holders();
            let is_settled = holders.keys().eq(&expected)
                && holders.values().all(|it| it.len() >= min_copy_count);
            is_settled
                .then_some(holders)
                .ok_or("the stored chunks are not the live ones".to_owned())
        })
    };
    let holders = wait_for_live_chunks(6);

    // This leaves a pack with 2 copies, and the index with a quorum.
    let peer_indexes = &holders[&chunks[&(FILE_COUNT - 1)]][..4];
    cluster.kill_peers(peer_indexes);
    peer_indexes.iter().for_each(|&index| cluster.peers()[index].wipe().unwrap());
    wait_for_live_chunks(3);
    assert_tree_content(&cluster, "second", chunks.keys().copied());
    let totals = wait_until(|| {
        let totals = cluster.run(&["fsck", "--json"]).expect_json_lines().pop().unwrap();
        (totals["at_risk_file_count"] == 0).then_some(totals).ok_or("a file is at risk".to_owned())
    });
    assert_eq!(totals["file_count"], chunks.len());
}

#[test]
fn bundled_files_have_three_copies_when_acknowledged_while_holders_crash() {
    let (cluster, runtime) = (TestCluster::start(7), Runtime::new().unwrap());
    let client = create_admin_client(&cluster, &runtime);
    let generate_file = |index: usize| generate_content(&index.to_string(), 1 + index * 7 % 3000);
    let build_item = |index: usize| PutItem {
        path: format!("/data/{index}").parse().unwrap(),
        source: PutSource::Bytes(generate_file(index).into()),
        options: Default::default(),
    };
    let (file_count, crash_counts) = (2000, [500, 1000]);
    let results = client.put_batch(stream::iter(0..file_count).map(build_item));
    // The uploads of 256 further files continue in their tasks during each crash.
    let mut batches = results.chunks(250);
    let (mut acknowledged_count, mut crashed_count) = (0, 0);
    while let Some(batch) = runtime.block_on(batches.next()) {
        let holders = cluster.list_holders();
        for (path, result) in batch {
            let blob_id = result.unwrap_or_else(|error| panic!("{path}: {error}")).blobs[0].blob_id;
            assert!(holders[&ChunkId { blob_id, index: 0 }].len() >= 3, "{path}");
            acknowledged_count += 1;
        }
        if crash_counts.contains(&acknowledged_count) {
            cluster.kill_peers(&[crashed_count]);
            crashed_count += 1;
        }
    }
    assert_eq!((acknowledged_count, crashed_count), (file_count, 2));
    cluster.run(&["get", "-r", "/data", "copy"]).expect_success();
    for index in 0..file_count {
        let actual = fs::read(cluster.get_local_path(format!("copy/{index}"))).unwrap();
        assert!(actual == generate_file(index), "file {index} has other content");
    }
}

#[test]
fn fsck_reports_only_the_lost_file_of_a_pack() {
    let cluster = TestCluster::start(3);
    let chunks = store_small_files(&cluster);
    let (index, lost_id) = chunks.iter().rfind(|(_, it)| it.blob_id.is_packed()).unwrap();
    for chunk in cluster.peers().iter().flat_map(|peer| peer.list_chunks().unwrap()) {
        if chunk.chunk_id == *lost_id {
            fs::remove_file(chunk.path).unwrap();
        }
    }
    let finished = cluster.run(&["fsck", "/data/tree"]);
    let text = String::from_utf8_lossy(&finished.output.stdout).into_owned();
    assert!(text.starts_with(&format!("unreadable  /data/tree/{index}: ")), "{text}");
    assert!(text.contains(&format!("{} chunks with 3 copies", FILE_COUNT - 1)), "{text}");
    finished.expect_failure(4, "1 files are unreadable");
}

#[test]
fn tree_transfers_compare_a_packed_append_with_its_own_hash() {
    let (cluster, runtime) = (TestCluster::start(3), Runtime::new().unwrap());
    let client = create_admin_client(&cluster, &runtime);
    let base = generate_content("base", 2 * CHUNK_BYTES);
    let build_content = |index: u8| [base.as_slice(), &[index]].concat();
    let append_byte = |index: u8| {
        let path: RemotePath = format!("/data/tree/{index}").parse().unwrap();
        cluster.put(&path.to_string(), &base);
        let read_range = async |_| Ok(vec![index].into());
        let entry = runtime.block_on(client.append(&path, 1, read_range, Default::default()));
        let entry = entry.unwrap();
        assert_eq!(entry.blake3, None);
        ChunkId { blob_id: entry.blobs.last().unwrap().blob_id, index: 0 }
    };
    // The first file of a pack precedes `index`.
    let index = (0..100).find(|&index| append_byte(index).bit() == 2).unwrap();
    let (local, remote) =
        (cluster.get_local_path(format!("tree/{index}")), format!("/data/tree/{index}"));

    cluster.run(&["get", "-r", "/data/tree", "tree"]).expect_success();
    fs::write(&local, build_content(index - 1)).unwrap();
    cluster.run(&["get", "-r", "/data/tree", "tree"]).expect_success();
    assert!(fs::read(&local).unwrap() == build_content(index), "get -r kept other content");

    let get_version = || cluster.run(&["stat", "--json", &remote]).expect_json()["version"].clone();
    let version = get_version();
    cluster.run(&["put", "-r", "tree", "/data/tree"]).expect_success();
    assert_eq!(get_version(), version);
    fs::write(&local, build_content(index - 1)).unwrap();
    cluster.run(&["put", "-r", "tree", "/data/tree"]).expect_success();
    cluster.assert_content(&remote, &build_content(index - 1));
}
