//! Directory leases, the prefetch of siblings and runs of exclusive creations, against real peers.

mod support;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use heronfs_client::{Client, Condition, ErrorKind, OpenOptions, RemotePath, WriteOptions};
use support::EmbeddedCluster;
use tokio::time::sleep;

/// A busy machine can let a lease lapse, so a test of its use has this many attempts.
const ATTEMPT_COUNT: usize = 10;

fn create_holder(cluster: &EmbeddedCluster) -> Client {
    let client = cluster.create_client();
    client.enable_directory_leases();
    client
}

fn build_options(condition: Condition) -> WriteOptions {
    WriteOptions { condition, ..WriteOptions::default() }
}

/// Returns the path of the new directory's node.
async fn create_directory(client: &Client, name: &str) -> RemotePath {
    let path: RemotePath = format!("/data/{name}").parse().unwrap();
    let entry = client.create_directory(&path, build_options(Condition::Absent)).await.unwrap();
    RemotePath::from_node(path.volume, entry.node_id())
}

#[tokio::test(flavor = "multi_thread")]
async fn run_of_exclusive_creations_needs_one_commit_for_each_file() {
    const FILE_COUNT: u64 = 30;
    let cluster = EmbeddedCluster::start().await;
    let client = create_holder(&cluster);
    for attempt in 0..ATTEMPT_COUNT {
        let directory = create_directory(&client, &attempt.to_string()).await;
        let get_sequence =
            async || client.get_volume_info(&directory.volume).await.unwrap().sequence;
        let initial_sequence = get_sequence().await;
        for index in 0..FILE_COUNT {
            let path = directory.join(&index.to_string()).unwrap();
            assert_eq!(client.stat(&path).await.unwrap_err().kind(), ErrorKind::NotFound);
            let reservation = client.reserve_name(&path).await.unwrap();
            client.put(&path, &[][..], build_options(reservation.condition())).await.unwrap();
        }
        if get_sequence().await - initial_sequence < FILE_COUNT + 5 {
            let path = directory.join("pending").unwrap();
            let _reservation = client.reserve_name(&path).await.unwrap();
            for client in [cluster.create_client(), client] {
                assert!(client.reserve_name(&path).await.is_err(), "a name is reserved twice");
            }
            return;
        }
    }
    panic!("each attempt has reserved each name");
}

#[tokio::test(flavor = "multi_thread")]
async fn siblings_are_prefetched_only_once_files_are_read_in_turn() {
    const FILE_BYTES: usize = 1000;
    let cluster = EmbeddedCluster::start().await;
    let writer = cluster.create_client();
    let directory = create_directory(&writer, "directory").await;
    let paths = Vec::from_iter((10..20).map(|index| directory.join(&index.to_string()).unwrap()));
    for (path, index) in paths.iter().zip(0..) {
        writer.put(path, &[index; FILE_BYTES][..], WriteOptions::default()).await.unwrap();
    }
    for _ in 0..ATTEMPT_COUNT {
        let client = create_holder(&cluster);
        client.get_volume_info(&directory.volume).await.unwrap();
        let count_fetched_files = async |index: usize| {
            let file = client.open(&paths[index], OpenOptions::default()).await.unwrap();
            assert_eq!(file.read_at(0, FILE_BYTES).await.unwrap(), [index as u8; FILE_BYTES][..]);
            sleep(Duration::from_millis(100)).await;
            client.get_progress().downloaded_bytes as usize / FILE_BYTES
        };
        assert_eq!(count_fetched_files(0).await, 1);
        if count_fetched_files(1).await == 4 {
            for index in 2..paths.len() {
                assert!(count_fetched_files(index).await <= paths.len(), "a file is fetched twice");
            }
            return;
        }
    }
    panic!("no attempt has prefetched two files");
}

/// Each reader looks up a file of the writer's directory twice a second, and has a lease on the parent.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "a measurement"]
async fn measure_writer_beside_300_readers() {
    let cluster = EmbeddedCluster::start().await;
    let (writer, is_reading) = (create_holder(&cluster), Arc::new(AtomicBool::new(false)));
    let (directory, file) = (create_directory(&writer, "directory").await, "/data/directory/file");
    writer.put(&file.parse().unwrap(), &b"content"[..], WriteOptions::default()).await.unwrap();
    let readers =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build();
    let readers = readers.unwrap();
    for index in 0..300 {
        let _guard = readers.enter();
        let (reader, is_reading) = (create_holder(&cluster), is_reading.clone());
        readers.spawn(async move {
            sleep(Duration::from_micros(1667) * index).await;
            loop {
                if is_reading.load(Ordering::Relaxed) {
                    reader.stat(&file.parse().unwrap()).await.unwrap();
                }
                sleep(Duration::from_millis(500)).await;
            }
        });
    }
    let mut file_counts = [0; 2];
    for round in 0..10 {
        is_reading.store(round % 2 == 1, Ordering::Relaxed);
        sleep(Duration::from_secs(4)).await;
        let (started_at, mut durations) = (Instant::now(), Vec::new());
        while started_at.elapsed() < Duration::from_secs(3) {
            let (path, start) =
                (directory.join(&format!("{round}-{}", durations.len())), Instant::now());
            writer.put(&path.unwrap(), &[1; 4096][..], WriteOptions::default()).await.unwrap();
            durations.push(start.elapsed());
        }
        let (first, count) = (durations[0], durations.len());
        file_counts[round % 2] += count;
        let median = *durations.select_nth_unstable(count / 2).1;
        println!(
            "{} readers: {count} files in 3 s, first {first:?}, median {median:?}",
            round % 2 * 300
        );
    }
    let [alone_count, count] = file_counts.map(|count| count as f64);
    println!("{:.1}% fewer files beside the readers", 100.0 * (1.0 - count / alone_count));
    readers.shutdown_background();
}
