//! What a peer takes from its host, and what it reports about itself.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use serde_json::Value;

use crate::fixture::{CHUNK_BYTES, TestCluster, generate_content, inspect_process, wait_until};

/// The control and client threads, 2 bulk workers, and the index and its disk thread.
const MAX_IDLE_THREAD_COUNT: usize = 6;

/// Returns the name and the niceness of each thread of the peer at `peer_index`.
fn list_threads(cluster: &TestCluster, peer_index: usize) -> Vec<(String, i64)> {
    let process_id = cluster.peers()[peer_index].get_process_id().unwrap();
    let threads = inspect_process(process_id).tasks().unwrap().flatten();
    threads.flat_map(|thread| thread.stat()).map(|stat| (stat.comm, stat.nice)).collect()
}

#[test]
fn disk_threads_end_when_the_peer_is_idle() {
    let cluster = TestCluster::start(3);
    cluster.put("/data/file", &generate_content("threads", 64 * CHUNK_BYTES));
    wait_until(|| {
        let threads = list_threads(&cluster, 0);
        (threads.len() <= MAX_IDLE_THREAD_COUNT).then_some(()).ok_or(format!("{threads:?}"))
    });
}

#[test]
fn background_work_has_a_lower_priority_than_the_control_thread() {
    let cluster = TestCluster::start(3);
    wait_until(|| {
        // A background thread stores the metadata of each new segment, and exits 1 s later.
        cluster.put("/data/file", b"priority");
        let threads = list_threads(&cluster, 0);
        let expected = ("background".to_owned(), (threads[0].1 + 10).min(19));
        threads.contains(&expected).then_some(()).ok_or(format!("{threads:?}"))
    });
}

/// A slow machine only makes the transfers take longer, so the lower bounds always hold.
#[test]
fn bandwidth_limit_applies_to_writes_reads_and_repair() {
    let cluster = TestCluster::start_with(3, |options| {
        options.peer_arguments.push("--bandwidth-limit=2MiB".to_owned());
    });
    let content = generate_content("limit", 4 << 20);
    let check_duration = |min_milliseconds, transfer: &dyn Fn()| {
        let start = Instant::now();
        transfer();
        assert!(
            start.elapsed() >= Duration::from_millis(min_milliseconds),
            "{:?}",
            start.elapsed()
        );
    };
    check_duration(1800, &|| drop(cluster.put("/data/file", &content)));
    check_duration(500, &|| cluster.assert_content("/data/file", &content));
    check_duration(1800, &|| {
        cluster.peers()[0].wipe().unwrap();
        cluster.peers()[0].start().unwrap();
        cluster.wait_for_copies(content.len() / CHUNK_BYTES, 3..=3);
    });
}

#[test]
fn json_log_names_the_metrics_endpoint_and_the_metrics_count_a_write() {
    let cluster = TestCluster::start_with(3, |options| {
        options.peer_arguments.extend(["--json", "--metrics-listen=127.0.0.1:0"].map(String::from));
        options.zone_count = 1;
    });
    cluster.put("/data/file", &generate_content("metrics", 2 * CHUNK_BYTES));
    let log = fs::read_to_string(cluster.peers()[0].log_path()).unwrap();
    let mut records = log.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    let record = records.find(|record| record["fields"]["message"] == "serving metrics").unwrap();
    let mut stream = TcpStream::connect(record["fields"]["address"].as_str().unwrap()).unwrap();
    stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    for expected in [
        "200 OK",
        "\nheronfs_chunks 2.0\n",
        "\nheronfs_neighbors 2.0\n",
        "\nheronfs_uploaded_chunks_total 2\n",
        "\nheronfs_chunks_by_copy_count{copies=\"3\"} ",
        "zone=\"zone-0\"",
    ] {
        assert!(response.contains(expected), "expected {expected:?} in {response}");
    }
}
