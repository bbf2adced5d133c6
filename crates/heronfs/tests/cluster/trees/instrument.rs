//! `sync --watch` beside a simulated instrument, while peers fail and the command is killed.
//! `HERONFS_INSTRUMENT_SECONDS` selects a longer run.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::process::Stdio;
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};

use crate::fixture::{CHUNK_BYTES, KillOnDrop, TestCluster, generate_content, wait_until};

const DEFAULT_SECONDS: u64 = 16;
const PEER_COUNT: usize = 7;
const RUN_COUNT: u32 = 4;
/// It sorts before the movies.
const MARKER_NAME: &str = "CopyComplete.txt";
const MIN_AGE: Duration = Duration::from_secs(1);
/// Longer than `--min-age` and the pause between two passes together.
const LONG_PAUSE: Duration = Duration::from_millis(2500);
const TIMEOUT: Duration = Duration::from_secs(2);

/// Writes movies in pieces for `duration`, appends to a log, and then writes the marker. The first
/// movie pauses for long, and so do some others. Those named `closed` are not open meanwhile.
fn write_run(directory: &Path, duration: Duration, random: &mut StdRng, is_first_closed: bool) {
    fs::create_dir_all(directory.join("Movies")).unwrap();
    let open_file = |path: &Path| File::options().create(true).append(true).open(path).unwrap();
    let start = Instant::now();
    for index in (0..).take_while(|_| start.elapsed() < duration) {
        let is_closed = (index % 2 == 0) == is_first_closed;
        let name = format!("Movies/{index}-{}", if is_closed { "closed" } else { "open" });
        let path = directory.join(&name);
        let _writer = (!is_closed).then(|| open_file(&path));
        for piece in 0..4 {
            let length = random.random_range(1..CHUNK_BYTES);
            open_file(&path).write_all(&generate_content(&name, length)).unwrap();
            let is_long = piece == 1 && (index == 0 || random.random_ratio(1, 6));
            sleep(if is_long {
                LONG_PAUSE
            } else {
                Duration::from_millis(random.random_range(0..200))
            });
        }
        writeln!(open_file(&directory.join("session.log")), "{name}").unwrap();
    }
    fs::write(directory.join(MARKER_NAME), b"complete").unwrap();
}

/// Versions are numbered in the order of their commits, so this covers every instant of the run.
fn check_versions(cluster: &TestCluster, run: &str) -> usize {
    let versions = cluster.run(&["versions", "-r", "--json", &format!("/data/{run}")]);
    let mut versions = versions.expect_json_lines();
    versions.sort_by_key(|version| version["version"].as_u64());
    let get_path = |version: &serde_json::Value| version["path"].as_str().unwrap().to_owned();
    let marker_index = versions.iter().position(|it| get_path(it).ends_with(MARKER_NAME));
    assert_eq!(marker_index, Some(versions.len() - 1), "{run}: a commit follows the marker");
    for version in versions.iter().filter(|it| get_path(it).ends_with("open")) {
        let local = cluster.get_local_path(&get_path(version)["/data/".len()..]);
        assert_eq!(version["size"], fs::metadata(local).unwrap().len(), "truncated: {version}");
    }
    versions.len()
}

#[test]
fn watch_commits_each_marker_after_its_complete_data_despite_faults() {
    let seconds = std::env::var("HERONFS_INSTRUMENT_SECONDS").map(|text| text.parse().unwrap());
    let duration = Duration::from_secs(seconds.unwrap_or(DEFAULT_SECONDS));
    let cluster = TestCluster::start(PEER_COUNT);
    let runs = Vec::from_iter((0..RUN_COUNT).map(|index| format!("instrument/run-{index}")));
    fs::create_dir(cluster.get_local_path("instrument")).unwrap();
    let start_watch = || {
        let mut command =
            cluster.build_command(&["sync", "instrument", "heronfs:/data/instrument"]);
        command.args(["--watch", "--last", MARKER_NAME]).stdout(Stdio::null());
        command.args([format!("--min-age={MIN_AGE:?}"), format!("--timeout={TIMEOUT:?}")]);
        KillOnDrop(command.env("XDG_STATE_HOME", cluster.get_local_path("state")).spawn().unwrap())
    };
    let (mut watch, mut fault_count) = (start_watch(), 0);
    let directories = Vec::from_iter(runs.iter().map(|run| cluster.get_local_path(run)));
    let instrument = thread::spawn(move || {
        let mut random = StdRng::seed_from_u64(1);
        for (directory, index) in directories.iter().zip(0..) {
            write_run(directory, duration / RUN_COUNT, &mut random, index % 2 == 0);
        }
    });
    let (start, mut random, mut is_killed) = (Instant::now(), StdRng::seed_from_u64(2), false);
    while !instrument.is_finished() {
        sleep(duration / 8 / (1 + duration.as_secs() as u32 / 60));
        if !is_killed && start.elapsed() > duration / 4 {
            drop(watch);
            (watch, is_killed) = (start_watch(), true);
        }
        // Every fifth fault is an outage of all peers that outlasts the timeout.
        let failed_count = if fault_count % 5 == 2 { PEER_COUNT } else { 2 };
        let indexes = (0..PEER_COUNT).sample(&mut random, failed_count);
        cluster.kill_peers(&indexes);
        sleep(if failed_count == PEER_COUNT { TIMEOUT * 2 } else { TIMEOUT / 2 });
        cluster.restart_peers(&indexes).unwrap();
        fault_count += 1;
    }
    instrument.join().unwrap();
    for run in &runs {
        wait_until(|| {
            assert_eq!(watch.0.try_wait().unwrap(), None, "sync --watch has exited");
            let finished = cluster.run(&["stat", &format!("/data/{run}/{MARKER_NAME}")]);
            (finished.exit_code() == Some(0)).then_some(()).ok_or(finished.get_stderr())
        });
    }
    let summary = cluster.run(&["check", "--json", "instrument", "heronfs:/data/instrument"]);
    let version_count: usize = runs.iter().map(|run| check_versions(&cluster, run)).sum();
    println!("{fault_count} faults, {version_count} versions, {}", summary.expect_json());
    cluster.run(&["get", "-r", "/data/instrument", "copy"]).expect_success();
    cluster.run(&["check", "copy", "heronfs:/data/instrument"]).expect_success();
}
