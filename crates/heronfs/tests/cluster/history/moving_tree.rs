//! Snapshots of a tree whose directories are renamed, in a full volume that retains no versions.
//!
//! The tree has one writer, so its states are one sequence. Each snapshot must equal a state that was
//! current during its creation.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Mutex;
use std::thread;
use std::time::{Duration, Instant};

use heronfs_local::LocalCluster;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::access_control::DENIED;
use crate::fixture::{CHUNK_BYTES, Finished, generate_content, run_command, wait_until};

const UNAVAILABLE: i32 = 4;
const VOLUME: &str = "moving";
/// The snapshots are of `/moving/tree`. A directory also leaves it, changes outside, and returns.
const DIRECTORIES: [&str; 5] = ["tree/a", "tree/b", "tree/a/sub", "tree/b/sub", "outside"];
const FILE_BYTES: usize = CHUNK_BYTES + 1;
const QUOTA_FILE_COUNT: usize = 6;
const KEPT_SNAPSHOT_COUNT: usize = 3;
const SNAPSHOT_INTERVAL: Duration = Duration::from_millis(200);

/// The label of each file's content, by its path in the volume.
type State = BTreeMap<String, String>;

struct MovingTree<'a> {
    cluster: &'a LocalCluster,
    /// The initial state, and that after each acknowledged or refused change.
    states: Mutex<Vec<State>>,
}

impl MovingTree<'_> {
    /// Repeats a command that an outage has refused. The timeout outlasts every fault.
    fn run(&self, arguments: &[&str], input: &[u8]) -> Finished {
        wait_until(|| {
            let mut command = self.cluster.build_client_command();
            let finished = run_command(command.args(arguments).arg("--timeout=2m"), input);
            match finished.exit_code() {
                Some(UNAVAILABLE) => Err(finished.get_stderr()),
                _ => Ok(finished),
            }
        })
    }

    fn count_changes(&self) -> usize {
        self.states.lock().unwrap().len() - 1
    }

    /// Changes the tree until `deadline` has passed, a directory was renamed, and the quota has
    /// refused a write.
    fn write_until(&self, deadline: Instant) {
        let (mut random, mut state) = (StdRng::seed_from_u64(1), State::new());
        let (mut directories, mut has_renamed, mut was_refused) = (Vec::new(), false, false);
        while Instant::now() < deadline || !has_renamed || !was_refused {
            let [source, destination] = [(); 2].map(|()| *DIRECTORIES.choose(&mut random).unwrap());
            let is_within = |path: &str, directory: &str| {
                format!("{path}/").starts_with(&format!("{directory}/"))
            };
            let has_directory = |path| directories.iter().any(|it: &String| is_within(it, path));
            let path = format!("{source}/{}", random.random_range(0..2));
            let format_path = |path: &str| format!("/{VOLUME}/{path}");
            if has_directory(source)
                && !has_directory(destination)
                && !is_within(destination, source)
            {
                let parent = destination.rsplit_once('/').map_or("tree", |it| it.0);
                self.run(&["mkdir", "-p", &format_path(parent)], &[]).expect_success();
                self.run(&["mv", &format_path(source), &format_path(destination)], &[])
                    .expect_success();
                let move_path = |path: String| match is_within(&path, source) {
                    true => path.replacen(source, destination, 1),
                    false => path,
                };
                state = state.into_iter().map(|(path, label)| (move_path(path), label)).collect();
                directories = directories.into_iter().map(move_path).collect();
                directories.extend(source.rsplit_once('/').map(|it| it.0.to_owned()));
                has_renamed = true;
            } else if has_directory(source) && random.random_ratio(1, 4) {
                self.run(&["rm", "-r", &format_path(source)], &[]).expect_success();
                state.retain(|path, _| !is_within(path, source));
                directories.retain(|path| !is_within(path, source));
                directories.extend(source.rsplit_once('/').map(|it| it.0.to_owned()));
            } else {
                let label = self.count_changes().to_string();
                let content = generate_content(&label, FILE_BYTES);
                let finished = self.run(&["put", "-", &format_path(&path)], &content);
                if finished.exit_code() == Some(0) {
                    state.insert(path, label);
                    directories.push(source.to_owned());
                } else {
                    finished.expect_failure(DENIED, "quota");
                    was_refused = true;
                }
            }
            self.states.lock().unwrap().push(state.clone());
        }
    }

    /// Reads the snapshot `name`, which must equal one of the states at `indexes`, and deletes it.
    fn verify_and_delete(&self, name: &str, indexes: RangeInclusive<usize>) {
        let root = format!("/{VOLUME}/tree/.snap/{name}");
        let entries = self.run(&["ls", "-R", "--json", &root], &[]).expect_json_lines();
        let read_file = |path: &str| {
            (path.replacen(&root, "tree", 1), self.run(&["cat", path], &[]).expect_success())
        };
        let files = entries.iter().filter(|entry| entry["type"] == "file");
        let actual = BTreeMap::from_iter(files.map(|it| read_file(it["path"].as_str().unwrap())));
        let is_equal = |state: &State| {
            let files = state.iter().filter(|(path, _)| path.starts_with("tree/"));
            let build_file = |(path, label): (&String, &String)| {
                (path.clone(), generate_content(label, FILE_BYTES))
            };
            actual == files.map(build_file).collect()
        };
        let states = self.states.lock().unwrap().clone();
        let candidates = &states[*indexes.start()..=(*indexes.end()).min(states.len() - 1)];
        assert!(candidates.iter().any(is_equal), "{:?} is none of {candidates:?}", actual.keys());
        self.run(&["snapshot", "delete", &format!("/{VOLUME}/tree"), name], &[]).expect_success();
    }
}

/// Rotates snapshots beside the writer for `duration`. Their deletion must then free all space.
pub fn check_moving_tree(cluster: &LocalCluster, duration: Duration) {
    let tree = MovingTree { cluster, states: vec![State::new()].into() };
    let (root, quota) = (format!("/{VOLUME}/tree"), (QUOTA_FILE_COUNT * FILE_BYTES).to_string());
    tree.run(&["volume", "create", VOLUME], &[]).expect_success();
    tree.run(&["volume", "quota", VOLUME, &quota], &[]).expect_success();
    tree.run(&["volume", "retention", VOLUME, "0s"], &[]).expect_success();
    tree.run(&["mkdir", &root], &[]).expect_success();
    let mut snapshots = VecDeque::new();
    thread::scope(|scope| {
        let writer = scope.spawn(|| tree.write_until(Instant::now() + duration));
        for name in (0..).map(|index| index.to_string()).take_while(|_| !writer.is_finished()) {
            let first_index = tree.count_changes();
            tree.run(&["snapshot", "create", &root, &name], &[]).expect_success();
            // One more change can be applied and not yet acknowledged.
            snapshots.push_back((name, first_index..=tree.count_changes() + 1));
            if snapshots.len() > KEPT_SNAPSHOT_COUNT {
                let (name, indexes) = snapshots.pop_front().unwrap();
                tree.verify_and_delete(&name, indexes);
            }
            thread::sleep(SNAPSHOT_INTERVAL);
        }
    });
    for entry in tree.run(&["ls", "--json", &format!("/{VOLUME}")], &[]).expect_json_lines() {
        tree.run(&["rm", "-r", entry["path"].as_str().unwrap()], &[]).expect_success();
    }
    for (name, indexes) in snapshots {
        tree.verify_and_delete(&name, indexes);
    }
    wait_until(|| {
        let volumes = tree.run(&["volume", "list", "--json"], &[]).expect_json_lines();
        let volume = volumes.iter().find(|volume| volume["volume"] == VOLUME).unwrap();
        (volume["stored_bytes"] == 0).then_some(()).ok_or(volume.to_string())
    });
}
