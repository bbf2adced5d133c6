//! Two releases in one cluster, under the history checker.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, SystemTime};

use heronfs_bench::{RunOptions, record_history_during};
use heronfs_check::check_history;
use heronfs_local::LocalCluster;
use tempfile::TempDir;

use crate::fixture::{
    CHUNK_BYTES, Finished, PROGRAM, check_continuously, generate_content, run_command, wait_until,
};

const PEER_COUNT: usize = 8;
const LAST_PEER: usize = PEER_COUNT - 1;
const TARGET_COPY_COUNT: usize = 6;
const IDLE_FILE_COUNT: usize = 8;
/// Until an upload has had its target copy count for 1 s, an absent copy is replaced at once.
const FILL_END_DELAY: Duration = Duration::from_secs(4);
/// Longer than the delay before any pull that an absence could start.
const ABSENCE_DURATION: Duration = Duration::from_secs(4);
const UNAVAILABLE: i32 = 4;
const DENIED: i32 = 6;

/// A cluster whose peers and clients start through the symbolic link `installed_program`.
struct Fleet<'a> {
    cluster: &'a LocalCluster,
    installed_program: &'a Path,
    /// The blobs of files that nobody changes, so that any new copy of them is repair traffic.
    idle_blobs: Vec<String>,
    idle_copies: BTreeSet<(PathBuf, SystemTime)>,
}

impl Fleet<'_> {
    fn run(&self, program: &Path, command_line: &str, input: &[u8]) -> Finished {
        let mut command = Command::new(program);
        command.envs(self.cluster.build_client_environment()).env("HERONFS_CONFIG", "/dev/null");
        run_command(command.args(command_line.split(' ')), input)
    }

    fn write_idle_files(&mut self) {
        for index in 0..IDLE_FILE_COUNT {
            let command_line = format!("put --json - /data/idle/{index}");
            let content = generate_content(&command_line, CHUNK_BYTES);
            let entry = self.run(self.installed_program, &command_line, &content).expect_json();
            self.idle_blobs.push(entry["blobs"][0].as_str().unwrap().to_owned());
        }
        self.idle_copies = wait_until(|| {
            let copies = self.list_idle_copies();
            let cause = format!("{} copies", copies.len());
            (copies.len() == IDLE_FILE_COUNT * TARGET_COPY_COUNT).then_some(copies).ok_or(cause)
        });
        check_continuously(FILL_END_DELAY, || self.assert_no_repair());
    }

    fn assert_no_repair(&self) {
        let changed_copies = &self.list_idle_copies() ^ &self.idle_copies;
        assert!(changed_copies.is_empty(), "{changed_copies:?}");
    }

    fn list_idle_copies(&self) -> BTreeSet<(PathBuf, SystemTime)> {
        let chunks = self.cluster.peers().iter().flat_map(|peer| peer.list_chunks().unwrap());
        chunks
            .filter(|chunk| self.idle_blobs.contains(&chunk.chunk_id.blob_id.to_string()))
            .map(|chunk| (chunk.path.clone(), chunk.path.metadata().unwrap().modified().unwrap()))
            .collect()
    }

    /// Makes every process that starts from now on run `program`.
    fn install_program(&self, program: &Path) {
        let new_link = self.installed_program.with_extension("new");
        symlink(program, &new_link)
            .and_then(|()| fs::rename(new_link, self.installed_program))
            .unwrap();
    }

    fn stop_peer(&self, index: usize) {
        let peer = &self.cluster.peers()[index];
        peer.terminate();
        assert!(peer.wait_for_exit().is_some_and(|status| status.success()), "peer {index}");
    }

    /// Starts a peer, and waits until it has joined the ring and both index groups.
    fn start_peer(&self, index: usize) {
        let peer = &self.cluster.peers()[index];
        peer.start().unwrap();
        let command_line = format!("status --json --peer {}", peer.address());
        wait_until(|| {
            let status = self.run(self.installed_program, &command_line, &[]).expect_json();
            let has_joined = status["groups"].as_array().is_some_and(|groups| groups.len() == 2);
            has_joined.then_some(()).ok_or(status.to_string())
        });
        self.assert_no_repair();
    }

    fn restart_peers(&self, program: &Path, indexes: std::ops::Range<usize>) {
        self.install_program(program);
        for index in indexes {
            self.stop_peer(index);
            self.start_peer(index);
        }
    }

    /// Asserts that a stopped peer exits with advice when it is started with `old_program`.
    fn assert_peer_is_too_old(&self, old_program: &Path, index: usize) {
        let peer = &self.cluster.peers()[index];
        let list_chunk_ids =
            || Vec::from_iter(peer.list_chunks().unwrap().iter().map(|chunk| chunk.chunk_id));
        let chunk_ids = list_chunk_ids();
        self.install_program(old_program);
        // It can exit before or after it listens.
        let _ = peer.start();
        wait_until(|| (!peer.is_running()).then_some(()).ok_or(format!("peer {index} runs")));
        let log = fs::read_to_string(peer.log_path()).unwrap();
        assert!(log.lines().last().unwrap().contains("upgrade heronfs on this host"), "{log}");
        assert_eq!(list_chunk_ids(), chunk_ids);
    }

    /// Asserts that `old` reads a file of several segments in a directory that `new` renames to `name`.
    fn assert_old_client_reads_new_file(&self, old: &Path, new: &Path, name: &str) {
        let content = generate_content(name, 200 * CHUNK_BYTES);
        let path = self.installed_program.with_file_name("large");
        fs::write(&path, &content).unwrap();
        let command_line = format!("put {} /data/directory/large", path.display());
        self.run(new, &command_line, &[]).expect_success();
        self.run(new, &format!("mv /data/directory /data/{name}"), &[]).expect_success();
        for program in [old, new] {
            let read = self.run(program, &format!("cat /data/{name}/large"), &[]);
            assert!(read.expect_success() == content);
        }
    }

    /// If `is_imitation`, `new` has the additions of `tests/build_next_release.py`.
    fn run_upgrade(&self, old: &Path, new: &Path, is_imitation: bool) {
        let scrub_peer = |index: usize| {
            self.run(new, &format!("scrub --peer {}", self.cluster.peers()[index].address()), &[])
        };
        let set_quota = || self.run(new, "volume quota data 1TB", &[]);
        let finalize_upgrade = || self.run(new, "upgrade finalize", &[]);
        let get_status = || self.run(old, "upgrade status --json", &[]).expect_json();

        self.restart_peers(new, 0..5);
        assert_eq!(get_status()["releases"][1]["peer_count"], 5);
        scrub_peer(0).expect_success();
        if is_imitation {
            scrub_peer(LAST_PEER).expect_failure(UNAVAILABLE, "unsupported request");
        }
        finalize_upgrade().expect_failure(UNAVAILABLE, "3 of 8 live peers do not support");

        self.restart_peers(new, 5..PEER_COUNT);
        if is_imitation {
            set_quota().expect_failure(DENIED, "heronfs upgrade finalize");
        } else {
            self.assert_old_client_reads_new_file(old, new, "before");
        }
        self.restart_peers(old, 0..PEER_COUNT);
        let status = get_status();
        assert_eq!(status["releases"][0]["supported_level"], status["feature_level"]);

        // The last peer is off during the finalization.
        self.restart_peers(new, 0..LAST_PEER);
        self.stop_peer(LAST_PEER);
        finalize_upgrade().expect_success();
        assert_ne!(get_status()["feature_level"], status["feature_level"]);
        set_quota().expect_success();
        if !is_imitation {
            self.assert_old_client_reads_new_file(old, new, "after");
        }
        let volume = self.run(old, "volume list --json", &[]).expect_json();
        assert_eq!(volume["quota_bytes"], 1_000_000_000_000_u64);
        check_continuously(ABSENCE_DURATION, || self.assert_no_repair());

        self.assert_peer_is_too_old(old, LAST_PEER);
        self.install_program(new);
        self.start_peer(LAST_PEER);
        self.stop_peer(LAST_PEER);
        let level_path = self.cluster.peers()[LAST_PEER].data_directory().join("feature-level");
        assert!(level_path.exists(), "the peer has not learned the level from its neighbors");
        self.assert_peer_is_too_old(old, LAST_PEER);
        self.install_program(new);
        self.start_peer(LAST_PEER);
    }
}

#[test]
#[ignore = "needs HERONFS_NEXT_BINARY=$(tests/build_next_release.py), as in .ci/run"]
fn upgrade_rollback_and_finalization_fail_no_operation_and_repair_nothing() {
    let next_program = PathBuf::from(std::env::var_os("HERONFS_NEXT_BINARY").unwrap());
    check_rolling_upgrade(Path::new(PROGRAM), &next_program, true);
}

#[test]
#[ignore = "needs HERONFS_PREVIOUS_BINARY, a build of release 0.3.0"]
fn previous_release_is_upgraded_rolled_back_and_finalized_alike() {
    let previous_program = PathBuf::from(std::env::var_os("HERONFS_PREVIOUS_BINARY").unwrap());
    check_rolling_upgrade(&previous_program, Path::new(PROGRAM), false);
}

fn check_rolling_upgrade(old: &Path, new: &Path, is_imitation: bool) {
    let directory = TempDir::with_prefix("heronfs-upgrade-").unwrap();
    let installed_program = &directory.path().join("heronfs");
    symlink(old, installed_program).unwrap();
    let front_end_count = usize::from(std::env::var_os("HERONFS_TEST_FRONT_ENDS").is_some());
    let options = RunOptions {
        peer_count: PEER_COUNT,
        cli_client_count: 2,
        mount_client_count: front_end_count,
        s3_client_count: front_end_count,
        stable_duration: Duration::from_secs(1),
        ..RunOptions::new(installed_program.clone(), directory.path().into())
    };
    let history = record_history_during(&options, |cluster| {
        let (idle_blobs, idle_copies) = Default::default();
        let mut fleet = Fleet { cluster, installed_program, idle_blobs, idle_copies };
        fleet.write_idle_files();
        fleet.run_upgrade(old, new, is_imitation);
    });
    let report = check_history(&history.unwrap());
    println!("{report}");
    assert!(report.violations.is_empty() && report.acknowledged_write_count > 0);
}
