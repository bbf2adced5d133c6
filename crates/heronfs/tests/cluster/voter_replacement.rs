//! Replaces voters of a large volume: with cold reads, behind a slow link, and after an absence.
//!
//! `measure_voter_replacement` needs root, `cc`, `tc` and a network namespace of its own. It reads:
//!
//! - `HERONFS_BINARY`: the program of the peers, by default this build;
//! - `HERONFS_FILE_COUNT`: the size of the volume, by default 1,000,000;
//! - `HERONFS_READ_DELAY_MS`: the delay of a cold read, by default 8; use 0 on a disk that is slow itself;
//! - `HERONFS_SCENARIOS`: some of the names in [`SCENARIOS`], separated by commas;
//! - `HERONFS_CLUSTER_DIRECTORY`: a directory that keeps the cluster for later runs.

use std::fs;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

use futures::{StreamExt, stream};
use heronfs_client::{Client, ClientConfig, Credential, RemotePath, WriteOptions};
use heronfs_local::{ClusterOptions, LocalCluster};
use tokio::runtime::Runtime;

use crate::fixture::{PROGRAM, TestCluster, wait_until};
use crate::index_scale::{BATCH_LENGTH, create_batch};
use crate::index_voters::{get_index_path, wait_for_voters};

const PEER_COUNT: usize = 12;
const SCENARIO_TIMEOUT: Duration = Duration::from_secs(400);
type Scenario = fn(&Benchmark);
const SCENARIOS: [(&str, Scenario); 5] = [
    ("warm_requests", Benchmark::measure_warm_requests),
    ("cold_reads", Benchmark::measure_cold_reads),
    ("shutdown", Benchmark::measure_shutdown),
    ("absence", Benchmark::measure_absence),
    ("slow_link", Benchmark::measure_slow_link),
];

pub fn build_path(file_index: u32) -> RemotePath {
    format!("/data/{}/{}", file_index / 1000, file_index % 1000).parse().unwrap()
}

pub async fn create_files(client: &Client, file_indexes: Range<u32>) {
    let starts = stream::iter(file_indexes.step_by(BATCH_LENGTH as usize));
    let create = |start| create_batch(client, start..start + BATCH_LENGTH, build_path);
    starts.for_each_concurrent(8, create).await;
}

pub fn connect_client(runtime: &Runtime, cluster: &LocalCluster) -> Client {
    let credential = Credential::load(cluster.admin_credential_path()).unwrap();
    let addresses = cluster.peers().iter().map(|peer| peer.address()).collect();
    runtime.block_on(async { Client::new(&credential, ClientConfig::new(addresses)).unwrap() })
}

/// Counts the lines that contain `text` in the logs of all peers.
fn count_log_lines(cluster: &LocalCluster, text: &str, group: &str) -> usize {
    let logs = cluster.peers().iter().map(|peer| fs::read_to_string(peer.log_path()).unwrap());
    logs.map(|log| log.lines().filter(|it| it.contains(text) && it.contains(group)).count()).sum()
}

#[test]
fn large_volume_gets_a_new_voter_by_snapshot_and_a_former_one_by_the_log() {
    let cluster = TestCluster::start(10);
    let runtime = Runtime::new().unwrap();
    let client = connect_client(&runtime, &cluster);
    runtime.block_on(create_files(&client, 0..5000));
    let former_voter = wait_for_voters(&cluster, 9)[8];
    cluster.kill_peers(&[former_voter]);
    let wait_for_replacement = |peer| {
        wait_until(|| {
            let voters = wait_for_voters(&cluster, 9);
            if voters.contains(&peer) { Err(format!("{voters:?}")) } else { Ok(voters) }
        })
    };
    let next_victim = wait_for_replacement(former_voter)[1];
    runtime.block_on(create_files(&client, 5000..5500));
    cluster.restart_peers(&[former_voter]).unwrap();
    wait_until(|| {
        let groups = cluster.get_status(former_voter)["groups"].to_string();
        let key = format!("{:016x}", heronfs_proto::RingKey::from_volume_name("data").0);
        if groups.contains(&key) { Err(groups) } else { Ok(()) }
    });
    cluster.kill_peers(&[next_victim]);
    assert!(wait_for_replacement(next_victim).contains(&former_voter));
    assert_eq!(count_log_lines(&cluster, "received an index snapshot", ""), 1);
    assert_eq!(cluster.list_paths("/data/5").len(), 500);
}

#[test]
fn voters_answer_while_a_read_from_their_disks_does_not_end() {
    let directory = tempfile::tempdir().unwrap();
    let program = write_wrapper(directory.path(), PROGRAM);
    let cluster = TestCluster::start_with(3, |options| options.program = program);
    let runtime = Runtime::new().unwrap();
    runtime.block_on(create_files(&connect_client(&runtime, &cluster), 0..5000));
    // The first start replays the write-ahead log, which fills the cache.
    for _ in 0..2 {
        cluster.kill_peers(&[0, 1, 2]);
        cluster.restart_peers(&[0, 1, 2]).unwrap();
        wait_for_voters(&cluster, 3);
    }
    set_read_delay(&directory.path().join("delays"), 600_000);
    let listing = cluster.run(&["ls", "/data/2", "--timeout", "3s"]);
    assert_ne!(listing.exit_code(), Some(0), "the listing needed no read");
    let members = cluster.run(&["volume", "voters", "data", "--json"]).expect_json_lines();
    assert!(members.iter().all(|member| member["state"] != "missing"), "{members:?}");
}

pub fn run_program(program: &str, arguments: &str) {
    let status = Command::new(program).args(arguments.split(' ')).status().unwrap();
    assert!(status.success(), "{program} {arguments}: {status}");
}

/// Writes a program that runs the peers of `binary` with the libraries of `tests/`.
fn write_wrapper(directory: &Path, binary: &str) -> PathBuf {
    let (sources, output) =
        (concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests"), directory.display());
    let files = format!("{sources}/slow_disk.c {sources}/source_address.c");
    run_program("cc", &format!("-shared -fPIC -o {output}/preload.so {files}"));
    fs::write(directory.join("delays"), [0; 16]).unwrap();
    let script = format!(
        r#"#!/bin/sh
if [ "$1" = peer ]; then
    export LD_PRELOAD={output}/preload.so SLOW_DISK_SETTINGS={output}/delays
    export SOURCE_ADDRESS=$(echo "$*" | sed 's/.*--listen[ =]\([0-9.]*\).*/\1/')
fi
exec {binary} "$@"
"#
    );
    let path = directory.join("heronfs");
    fs::write(&path, script).unwrap();
    fs::set_permissions(&path, fs::Permissions::from_mode(0o755)).unwrap();
    path
}

/// Delays each read that misses a voter's own cache, as if the kernel had not cached the file.
fn set_read_delay(delays_path: &Path, delay_ms: u32) {
    let range = [delay_ms, delay_ms + u32::from(delay_ms > 0)].map(u32::to_ne_bytes);
    let file = fs::File::options().write(true).open(delays_path).unwrap();
    file.write_all_at(range.as_flattened(), 8).unwrap();
}

fn read_loopback_bytes() -> u64 {
    procfs::net::dev_status().unwrap()["lo"].recv_bytes
}

struct Benchmark {
    cluster: TestCluster,
    runtime: Runtime,
    client: Client,
    delays_path: PathBuf,
    file_count: u32,
    volume_id: String,
}

impl Benchmark {
    /// Returns the peers in `state`, as `volume voters` reports it.
    fn list_members(&self, state: &str) -> Vec<usize> {
        let output = self.cluster.build_command(&["volume", "voters", "data", "--json"]).output();
        let text = String::from_utf8(output.unwrap().stdout).unwrap();
        let members =
            text.lines().map(|line| serde_json::from_str::<serde_json::Value>(line).unwrap());
        let peers = self.cluster.peers();
        let find_peer = |member: serde_json::Value| {
            peers.iter().position(|peer| member["address"] == peer.address().to_string())
        };
        members.filter(|member| member["state"] == state).filter_map(find_peer).collect()
    }

    /// Returns whether the volume has 9 live voters within [`SCENARIO_TIMEOUT`].
    fn wait_for_all_voters(&self) -> bool {
        let deadline = Instant::now() + SCENARIO_TIMEOUT;
        while self.list_members("follower").len() != 8 {
            if Instant::now() > deadline {
                return false;
            }
            sleep(Duration::from_millis(300));
        }
        true
    }

    /// Starts every peer, and deletes the index of each that is no voter.
    fn reset_cluster(&self) {
        set_read_delay(&self.delays_path, 0);
        self.cluster.restart_peers(&Vec::from_iter(0..PEER_COUNT)).unwrap();
        assert!(self.wait_for_all_voters());
        let voters = wait_for_voters(&self.cluster, 9);
        for peer in (0..PEER_COUNT).filter(|peer| !voters.contains(peer)) {
            self.cluster.kill_peers(&[peer]);
            let _ = fs::remove_file(get_index_path(&self.cluster, peer));
            self.cluster.restart_peers(&[peer]).unwrap();
            sleep(Duration::from_secs(2));
        }
    }

    fn make_reads_cold(&self) {
        for peer in 0..PEER_COUNT {
            if let Ok(file) = fs::File::open(get_index_path(&self.cluster, peer)) {
                rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
            }
        }
        let delay = std::env::var("HERONFS_READ_DELAY_MS");
        set_read_delay(&self.delays_path, delay.map_or(8, |text| text.parse().unwrap()));
    }

    /// Runs `action` beside a client that writes and reads random files, and prints the figures.
    fn measure_action(&self, name: &str, action: impl FnOnce() -> bool) {
        let count_events = || {
            ["leads the index group", "an index snapshot"]
                .map(|text| count_log_lines(&self.cluster, text, &self.volume_id))
        };
        let (initial_counts, initial_bytes) = (count_events(), read_loopback_bytes());
        let (start, is_done) = (Instant::now(), AtomicBool::new(false));
        scope(|scope| {
            let probe = scope.spawn(|| {
                let (mut longest_duration, mut failure_count) = (Duration::ZERO, 0);
                while !is_done.load(Ordering::Relaxed) {
                    let start = Instant::now();
                    failure_count += u32::from(!self.runtime.block_on(self.write_and_read()));
                    longest_duration = longest_duration.max(start.elapsed());
                    sleep(Duration::from_millis(200));
                }
                (longest_duration, failure_count)
            });
            let (is_complete, duration) = (action(), start.elapsed());
            is_done.store(true, Ordering::Relaxed);
            let (longest_duration, failure_count) = probe.join().unwrap();
            let [election_count, snapshot_count] =
                [0, 1].map(|it| count_events()[it] - initial_counts[it]);
            let megabytes = (read_loopback_bytes() - initial_bytes) / 1_000_000;
            let sizes =
                (0..PEER_COUNT).map(|peer| fs::metadata(get_index_path(&self.cluster, peer)));
            let sizes =
                Vec::from_iter(sizes.map(|it| it.map_or(0, |it| it.blocks() * 512 / 1_000_000)));
            println!(
                "{name}: complete {is_complete} after {duration:.1?}, {election_count} elections, \
                 {snapshot_count} snapshots, {megabytes} MB of traffic, longest write and read \
                 {longest_duration:.2?}, {failure_count} failures, index files of {sizes:?} MB"
            );
        });
    }

    async fn create_link(&self) -> bool {
        let path = format!("/data/links/{}", rand::random::<u64>()).parse().unwrap();
        self.client
            .create_symlink(&path, "target".to_owned(), WriteOptions::default())
            .await
            .is_ok()
    }

    async fn write_and_read(&self) -> bool {
        let path = build_path(rand::random_range(0..self.file_count));
        self.create_link().await && self.client.stat(&path).await.is_ok_and(|entry| entry.size == 4)
    }

    fn measure_warm_requests(&self) {
        let mut durations: [Vec<Duration>; 2] = Default::default();
        for file_index in 0..3000 {
            let start = Instant::now();
            self.runtime.block_on(self.client.stat(&build_path(file_index % 100))).unwrap();
            durations[0].push(start.elapsed());
        }
        for _ in 0..1000 {
            let start = Instant::now();
            assert!(self.runtime.block_on(self.create_link()));
            durations[1].push(start.elapsed());
        }
        let [stat, write] = durations.map(|mut it| {
            it.sort_unstable();
            it[it.len() / 2]
        });
        println!("warm_requests: median stat {stat:.2?}, median write {write:.2?}");
    }

    fn replace_follower(&self, name: &str) -> usize {
        let victim = self.list_members("follower")[7];
        self.measure_action(name, || {
            self.cluster.kill_peers(&[victim]);
            self.wait_for_all_voters()
        });
        victim
    }

    fn measure_cold_reads(&self) {
        self.make_reads_cold();
        self.replace_follower("cold_reads");
    }

    /// Five of the first nine voters leave 8 s apart, the leader third. Seven peers remain.
    fn measure_shutdown(&self) {
        let mut victims = self.list_members("follower").split_off(4);
        victims.insert(2, self.list_members("leader")[0]);
        self.make_reads_cold();
        self.measure_action("shutdown", || {
            for victim in victims {
                self.cluster.kill_peers(&[victim]);
                sleep(Duration::from_secs(8));
            }
            self.runtime.block_on(self.write_and_read())
        });
    }

    /// A voter is replaced, misses 100,000 changes, returns, and is needed again.
    fn measure_absence(&self) {
        let former_voter = self.replace_follower("absence, first replacement");
        self.runtime.block_on(create_files(&self.client, 0..100_000));
        self.cluster.restart_peers(&[former_voter]).unwrap();
        sleep(Duration::from_secs(15));
        self.replace_follower("absence, second replacement");
        println!(
            "absence: the former voter is back: {}",
            self.list_members("follower").contains(&former_voter)
        );
    }

    /// Each candidate receives at most 30 Mbit/s, while a client replaces 6,000 files a second.
    fn measure_slow_link(&self) {
        let voters = wait_for_voters(&self.cluster, 9);
        run_program("tc", "qdisc add dev lo root handle 1: htb");
        for peer in (0..PEER_COUNT).filter(|peer| !voters.contains(peer)) {
            let (class, ip) = (peer + 1, self.cluster.peers()[peer].address().ip());
            let limit = "htb rate 30mbit burst 256k quantum 65536";
            run_program("tc", &format!("class add dev lo parent 1: classid 1:{class} {limit}"));
            let filter = format!("protocol ip u32 match ip dst {ip}/32 flowid 1:{class}");
            run_program("tc", &format!("filter add dev lo parent 1: {filter}"));
        }
        let (start, is_done) = (Instant::now(), AtomicBool::new(false));
        scope(|scope| {
            scope.spawn(|| {
                let mut second_count = 0;
                while !is_done.load(Ordering::Relaxed) {
                    self.runtime.block_on(create_files(&self.client, 0..6000));
                    second_count += 1;
                    sleep(Duration::from_secs(second_count).saturating_sub(start.elapsed()));
                }
                let rate = 6000.0 * second_count as f64 / start.elapsed().as_secs_f64();
                println!("slow_link: {rate:.0} writes/s");
            });
            self.replace_follower("slow_link");
            is_done.store(true, Ordering::Relaxed);
        });
        run_program("tc", "qdisc del dev lo root");
    }
}

#[test]
#[ignore = "a measurement that takes minutes and 20 GB of temporary files"]
fn measure_voter_replacement() {
    let read_variable = |name| std::env::var(name).ok();
    let file_count =
        read_variable("HERONFS_FILE_COUNT").map_or(1_000_000, |it| it.parse().unwrap());
    let directory = tempfile::tempdir().unwrap();
    let program =
        write_wrapper(directory.path(), &read_variable("HERONFS_BINARY").unwrap_or(PROGRAM.into()));
    let cluster_directory = read_variable("HERONFS_CLUSTER_DIRECTORY")
        .map_or_else(|| directory.path().join("cluster"), PathBuf::from);
    let is_new = !cluster_directory.exists();
    let start_cluster = |peer_count| {
        TestCluster::start_with(peer_count, |options| {
            *options = ClusterOptions::new(program.clone(), cluster_directory.clone(), peer_count);
        })
    };
    let runtime = Runtime::new().unwrap();
    if is_new {
        // Three voters store the files sooner than nine.
        let cluster = start_cluster(3);
        runtime.block_on(create_files(&connect_client(&runtime, &cluster), 0..file_count));
        // A replaced file then leaves no version, so that the index keeps its size.
        cluster.run(&["volume", "retention", "data", "0s"]).expect_success();
    }
    let cluster = start_cluster(PEER_COUNT);
    for peer in cluster.peers() {
        // A voter does without a reserve that it cannot open. On tmpfs, that halves the memory.
        let path = peer.data_directory().join("index.reserve");
        let _ = (fs::remove_file(&path), fs::create_dir(&path));
    }
    let volume = cluster.run(&["volume", "list", "--json"]).expect_json();
    let benchmark = Benchmark {
        client: connect_client(&runtime, &cluster),
        volume_id: volume["volume_id"].as_str().unwrap().to_owned(),
        delays_path: directory.path().join("delays"),
        cluster,
        runtime,
        file_count,
    };
    let selection = read_variable("HERONFS_SCENARIOS");
    for (name, measure) in SCENARIOS {
        if selection.as_ref().is_none_or(|names| names.split(',').any(|it| it == name)) {
            benchmark.reset_cluster();
            measure(&benchmark);
        }
    }
}
