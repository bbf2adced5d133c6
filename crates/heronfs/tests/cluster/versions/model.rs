//! Random writes, renames and interrupted removals, with `undelete -r` and `restore -r` compared with
//! a model that keeps a copy of the tree at each step. `HERONFS_SEED_COUNT` selects more seeds.

use std::collections::{BTreeMap, BTreeSet};
use std::time::SystemTime;

use futures::TryStreamExt;
use heronfs_client::{Client, WriteOptions};
use heronfs_proto::Hash;
use heronfs_proto::hash_tree::hash_content;
use heronfs_proto::index::{CommandId, Condition, Mutation, Outcome, RemoveMode};
use heronfs_proto::path::{Name, RemotePath, VolumePath};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use tokio::runtime::Runtime;

use crate::administration::create_admin_client;
use crate::fixture::TestCluster;

const DEFAULT_SEED_COUNT: u64 = 4;
const STEP_COUNT: usize = 60;

/// The hash of each file, and `None` for each directory, by path from the volume.
type Tree = BTreeMap<String, Option<Hash>>;

/// Sends `batch_count` batches of one recursive removal of `path`, each of which removes one entry and
/// the directories that this empties. Returns whether that has completed it.
pub async fn remove_entries(
    client: &Client,
    path: &RemotePath,
    command_id: Option<CommandId>,
    batch_count: usize,
) -> bool {
    let build_removal = |path, command_id| Mutation::Remove {
        path,
        condition: Condition::Always,
        mode: RemoveMode::Recursive,
        command_id,
    };
    // The removal of these directories uses up the work budget of the request.
    let mut mutations =
        Vec::from_iter(
            (0..24).map(|number| Mutation::CreateDirectory {
                destination: format!("padding/{number}{}", "/d".repeat(48))
                    .parse::<VolumePath>()
                    .unwrap()
                    .into(),
                attributes: Default::default(),
            }),
        );
    mutations.push(build_removal("padding".parse().unwrap(), None));
    let padding_count = mutations.len();
    mutations.extend(vec![build_removal(path.path.clone(), command_id); batch_count]);
    let outcomes = client.mutate_batch(&path.volume, mutations).await.unwrap();
    client
        .remove(
            &path.with_path("padding".parse().unwrap()),
            RemoveMode::Recursive,
            Condition::Always,
        )
        .await
        .unwrap();
    let [.., padding, first] = &outcomes[..=padding_count] else { unreachable!() };
    assert!(matches!(padding, Ok(Outcome::Removed { is_complete: false, .. })), "{padding:?}");
    assert!(first.is_ok(), "{first:?}");
    outcomes[padding_count..]
        .iter()
        .any(|it| matches!(it, Ok(Outcome::Removed { is_complete: true, .. })))
}

fn is_within(path: &str, root: &str) -> bool {
    path.strip_prefix(root).is_some_and(|rest| rest.is_empty() || rest.starts_with('/'))
}

fn select_subtree(tree: &Tree, root: &str) -> Tree {
    tree.iter()
        .filter(|(path, _)| is_within(path, root))
        .map(|(path, it)| (path.clone(), *it))
        .collect()
}

fn is_below_file(tree: &Tree, path: &str) -> bool {
    path.match_indices('/').any(|(index, _)| tree.get(&path[..index]).is_some_and(Option::is_some))
}

/// Returns `tree` with the entries of `source` and their parents, wherever no file is above them and
/// `may_replace` their predecessor, and whether that was so for all.
fn merge_trees(
    mut tree: Tree,
    source: &Tree,
    may_replace: impl Fn(Option<Hash>) -> bool,
) -> (Tree, bool) {
    let mut is_complete = true;
    for (path, &entry) in source {
        let is_blocked = tree.get(path).is_some_and(|&it| it != entry && !may_replace(it));
        if is_blocked || is_below_file(&tree, path) {
            is_complete = false;
        } else {
            tree.extend(path.match_indices('/').map(|(index, _)| (path[..index].to_owned(), None)));
            tree.insert(path.clone(), entry);
        }
    }
    (tree, is_complete)
}

struct Run<'a> {
    cluster: &'a TestCluster,
    runtime: &'a Runtime,
    client: &'a Client,
    volume: Name,
    random: StdRng,
    tree: Tree,
    snapshots: Vec<(String, Tree)>,
    /// The steps so far, for the message of a failure.
    log: Vec<String>,
}

impl Run<'_> {
    fn get_remote(&self, path: &str) -> RemotePath {
        format!("/{}/{path}", self.volume).parse().unwrap()
    }

    /// Reads the tree from the cluster.
    fn reload_tree(&mut self) {
        let listing = self.client.list(&self.get_remote(""), true);
        let entries = listing.map_ok(|it| (it.path.as_str().to_owned(), it.entry.blake3));
        self.tree = self.runtime.block_on(entries.try_collect()).unwrap();
    }

    fn generate_path(&mut self) -> String {
        let mut path = ["t", "t", "t", "u"].choose(&mut self.random).unwrap().to_string();
        for _ in 0..self.random.random_range(1..=3) {
            path += ["/a", "/b", "/c"].choose(&mut self.random).unwrap();
        }
        path
    }

    fn choose_entry(&mut self) -> String {
        self.tree.keys().choose(&mut self.random).cloned().unwrap_or("t".to_owned())
    }

    fn write_file(&mut self, path: &str) {
        let content = self.random.random::<[u8; 8]>();
        let (remote, options) = (self.get_remote(path), WriteOptions::default());
        let result = self.runtime.block_on(self.client.put(&remote, &content[..], options));
        self.log.push(format!("put {path}: {}", result.is_ok()));
        self.reload_tree();
        assert_eq!(result.is_ok(), self.tree.get(path) == Some(&Some(hash_content(&content))));
    }

    /// Makes one change, which the index may refuse.
    fn change_tree(&mut self) {
        let (source, path) = (self.choose_entry(), self.generate_path());
        let (from, to, options) =
            (self.get_remote(&source), self.get_remote(&path), WriteOptions::default());
        let (name, is_applied) = match self.random.random_range(0..10) {
            0..4 => return self.write_file(&path),
            4 => return self.write_file(&source),
            5 => {
                ("mkdir", self.runtime.block_on(self.client.create_directory(&to, options)).is_ok())
            }
            6 => {
                let removal = self.client.remove(&from, RemoveMode::Recursive, Condition::Always);
                ("rm -r", self.runtime.block_on(removal).is_ok())
            }
            7 => {
                let to = self.get_remote(&path[..1]);
                (
                    "mv to the top",
                    self.runtime.block_on(self.client.rename(&from, &to, options)).is_ok(),
                )
            }
            _ => ("mv", self.runtime.block_on(self.client.rename(&from, &to, options)).is_ok()),
        };
        self.log.push(format!("{name} {source} {path}: {is_applied}"));
        self.reload_tree();
    }

    /// Runs `heronfs` on `root`, first with `--dry-run`, and compares the result with `expected`.
    fn check_command(&mut self, arguments: &[&str], root: &str, expected: (Tree, i32)) {
        let remote = self.get_remote(root).to_string();
        let arguments = [arguments, &["-r", &remote]].concat();
        self.log.push(arguments.join(" "));
        let before = self.tree.clone();
        let dry_run = self.cluster.run(&[&arguments[..], &["--dry-run"]].concat());
        self.reload_tree();
        assert_eq!(
            (&self.tree, dry_run.exit_code()),
            (&before, Some(expected.1)),
            "{}{:#?}",
            dry_run.get_stderr(),
            self.log
        );
        let finished = self.cluster.run(&arguments);
        self.reload_tree();
        let actual = (self.tree.clone(), finished.exit_code().unwrap());
        assert_eq!(actual, expected, "{}{:#?}", finished.get_stderr(), self.log);
    }

    /// Every state is a snapshot, so this also undoes earlier restorations.
    fn restore_snapshot(&mut self) {
        let (time, snapshot) = self.snapshots.choose(&mut self.random).unwrap().clone();
        let root = snapshot.keys().choose(&mut self.random).map_or("t", String::as_str);
        let root = *[root, &root[..1], &root[..1]].choose(&mut self.random).unwrap();
        let earlier = select_subtree(&snapshot, root);
        if earlier.is_empty() || is_below_file(&self.tree, root) {
            return;
        }
        let mut tree = self.tree.clone();
        let (arguments, (tree, is_complete)) = match self.random.random_range(0..3) {
            0 => (vec!["undelete"], merge_trees(tree, &earlier, |_| false)),
            1 => (vec!["restore"], merge_trees(tree, &earlier, |it| it.is_some())),
            _ => {
                tree.retain(|path, _| !is_within(path, root));
                (vec!["restore", "--delete"], merge_trees(tree, &earlier, |_| false))
            }
        };
        let arguments = [&arguments[..], &["--at", &time]].concat();
        self.check_command(&arguments, root, (tree, if is_complete { 0 } else { 7 }));
    }

    /// Removes a copy of `t` with interruptions, a running job and rewrites, and undoes that.
    fn undo_removal(&mut self) {
        let root = format!("copy{}", self.log.len());
        if self
            .cluster
            .run(&[
                "cp",
                "-r",
                &self.get_remote("t").to_string(),
                &self.get_remote(&root).to_string(),
            ])
            .exit_code()
            != Some(0)
        {
            return;
        }
        self.reload_tree();
        let (mut expected, mut is_complete) = (self.tree.clone(), false);
        let remote = self.get_remote(&root);
        while !is_complete {
            let (command_id, mut removed_paths) =
                (CommandId(self.random.random()), BTreeSet::new());
            for _ in 0..self.random.random_range(1..=2) {
                let (before, count) = (self.tree.clone(), self.random.random_range(1..=4));
                is_complete = self.runtime.block_on(remove_entries(
                    self.client,
                    &remote,
                    Some(command_id),
                    count,
                ));
                self.log.push(format!("remove {count} entries of {root} by {command_id:?}"));
                self.reload_tree();
                for (path, entry) in
                    before.iter().filter(|(path, _)| !self.tree.contains_key(*path))
                {
                    if removed_paths.insert(path.clone()) {
                        expected.insert(path.clone(), *entry);
                    }
                }
                // A job or the user writes one of the files again.
                let files =
                    expected.iter().filter(|(path, it)| is_within(path, &root) && it.is_some());
                match files.choose(&mut self.random) {
                    _ if is_complete => break,
                    Some((path, _)) if self.random.random_bool(0.6) => {
                        self.write_file(&path.clone())
                    }
                    _ => {}
                }
            }
        }
        self.check_command(&["undelete"], &root, (expected.clone(), 0));
        self.check_command(&["undelete"], &root, (expected, 0));
        self.runtime
            .block_on(self.client.remove(&remote, RemoveMode::Recursive, Condition::Always))
            .unwrap();
        self.reload_tree();
    }
}

#[test]
fn undelete_and_restore_match_a_model_of_earlier_trees() {
    let (cluster, runtime) = (&TestCluster::start(3), &Runtime::new().unwrap());
    let client = &create_admin_client(cluster, runtime);
    let seed_count =
        std::env::var("HERONFS_SEED_COUNT").map_or(DEFAULT_SEED_COUNT, |it| it.parse().unwrap());
    for seed in 0..seed_count {
        let name = format!("seed-{seed}");
        cluster.run(&["volume", "create", &name]).expect_success();
        let (volume, random) = (name.parse().unwrap(), StdRng::seed_from_u64(seed));
        let (tree, snapshots, log) = (Tree::new(), Vec::new(), vec![name]);
        let mut run = Run { cluster, runtime, client, volume, random, tree, snapshots, log };
        for _ in 0..STEP_COUNT {
            let time = humantime::format_rfc3339_nanos(SystemTime::now()).to_string();
            run.log.push(format!("snapshot {time}"));
            run.snapshots.push((time, run.tree.clone()));
            match run.random.random_range(0..20) {
                0 => run.undo_removal(),
                1..5 => run.restore_snapshot(),
                _ => run.change_tree(),
            }
        }
    }
}
