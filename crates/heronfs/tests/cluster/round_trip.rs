//! Files of every boundary size come back exactly, in bounded memory.

use std::fs;
use std::io::{self, Read};
use std::process::{Child, Stdio};

use heronfs_proto::{BLOCK_BYTES, CHUNKS_PER_SEGMENT, ChunkSize};
use heronfs_workload::Content;

use crate::fixture::{CHUNK_BYTES, TestCluster, generate_content, inspect_process};

const SEGMENT_BYTES: usize = CHUNK_BYTES * CHUNKS_PER_SEGMENT as usize;
const MAX_CLIENT_MEMORY_KIB: u64 = 256 << 10;

#[test]
fn boundary_sizes_round_trip_with_their_blake3_hash() {
    let cluster = TestCluster::start(7);
    let boundaries =
        [1, BLOCK_BYTES, CHUNK_BYTES, 3 * CHUNK_BYTES, SEGMENT_BYTES, 2 * SEGMENT_BYTES];
    for length in boundaries.into_iter().flat_map(|boundary| boundary - 1..=boundary + 1) {
        let content = generate_content("boundary", length);
        fs::write(cluster.get_local_path("source"), &content).unwrap();
        cluster.run(&["put", "source", "/data/from-file"]).expect_success();
        cluster.put("/data/from-pipe", &content);
        for path in ["/data/from-file", "/data/from-pipe"] {
            let entry = cluster.run(&["stat", "--json", path]).expect_json();
            assert_eq!(entry["size"], length);
            assert_eq!(
                entry["blake3"],
                blake3::hash(&content).to_hex().as_str(),
                "length {length}"
            );
        }
        cluster.assert_content("/data/from-file", &content);
        cluster.run(&["get", "/data/from-pipe", "copy"]).expect_success();
        assert!(fs::read(cluster.get_local_path("copy")).unwrap() == content, "length {length}");
    }
}

#[test]
fn ranges_are_clamped_to_the_file() {
    let cluster = TestCluster::start(3);
    let content = generate_content("ranges", SEGMENT_BYTES + 1000);
    cluster.put("/data/file", &content);
    let end = content.len();
    for offset in [0, 1, BLOCK_BYTES - 1, CHUNK_BYTES, SEGMENT_BYTES - 1, end - 1, end, end + 1] {
        for length in [0, 1, 2, 3 * BLOCK_BYTES, usize::MAX] {
            let range = [format!("--offset={offset}"), format!("--length={length}")];
            let actual = cluster.run(&["cat", "/data/file", &range[0], &range[1]]).expect_success();
            let expected = &content[offset.min(end)..offset.saturating_add(length).min(end)];
            assert!(actual == expected, "{range:?}");
        }
    }
}

#[test]
fn client_memory_stays_below_the_size_of_a_large_file() {
    check_large_round_trip(400 << 20);
}

#[test]
#[ignore = "writes 13 GB"]
fn file_above_4_gib_round_trips() {
    check_large_round_trip((4 << 30) + 1);
}

fn check_large_round_trip(length: u64) {
    const TAIL_BYTES: u64 = 4 << 20;
    let cluster =
        TestCluster::start_with(3, |options| options.parameters.chunk_size = ChunkSize::DEFAULT);
    let content = Content::new(0, "large", length);
    let hash_stream = |hasher: &mut blake3::Hasher, stream: &mut dyn Read| {
        hasher.update_reader(stream).unwrap().finalize()
    };
    let expected_hash = hash_stream(&mut blake3::Hasher::new(), &mut content.open());

    let mut put =
        cluster.build_command(&["put", "-", "/data/large"]).stdin(Stdio::piped()).spawn().unwrap();
    io::copy(&mut content.open(), put.stdin.as_mut().unwrap()).unwrap();
    assert_memory_is_bounded(&put);
    assert!(put.wait().unwrap().success());
    let entry = cluster.run(&["stat", "--json", "/data/large"]).expect_json();
    assert_eq!(entry["blake3"], expected_hash.to_hex().as_str());

    let mut cat =
        cluster.build_command(&["cat", "/data/large"]).stdout(Stdio::piped()).spawn().unwrap();
    let (mut hasher, mut stdout) = (blake3::Hasher::new(), cat.stdout.take().unwrap());
    hash_stream(&mut hasher, &mut (&mut stdout).take(length - TAIL_BYTES));
    assert_memory_is_bounded(&cat);
    assert_eq!(hash_stream(&mut hasher, &mut stdout), expected_hash);
    assert!(cat.wait().unwrap().success());
}

#[track_caller]
fn assert_memory_is_bounded(child: &Child) {
    let peak_kib = inspect_process(child.id()).status().unwrap().vmhwm.unwrap();
    println!("peak memory: {peak_kib} KiB");
    assert!(peak_kib < MAX_CLIENT_MEMORY_KIB, "peak memory is {peak_kib} KiB");
}
