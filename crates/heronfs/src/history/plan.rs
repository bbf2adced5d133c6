//! The changes that give a tree its earlier entries.

use futures::{StreamExt, stream};
use heronfs_client::{Client, Error, has_same_content};
use heronfs_proto::index::{Entry, UnixTime, VersionId, restrict_mode};
use heronfs_proto::path::{RemotePath, VolumePath};
use serde::{Deserialize, Serialize};

use super::journals::get_database_path;
use super::{MAX_CONCURRENT_REQUESTS, Tree, format_exact_time, iterate_ancestors, quote_path};
use crate::exit::RestoreError;
use crate::spill::{SpillList, SpillMap, SpillSet};

/// What happens to a current entry that differs from the earlier tree.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Policy {
    /// It stays.
    Keep,
    /// A file is replaced if the earlier tree has its path.
    Replace,
    /// It is replaced or removed.
    Mirror,
}

/// An entry to write.
#[derive(Serialize, Deserialize)]
pub(super) struct Write {
    pub entry: Entry,
    /// The current version at its path, unless that is removed first.
    pub replaced: Option<VersionId>,
}

/// The changes, in the order of the fields.
pub struct Plan {
    pub(super) root: RemotePath,
    pub(super) time: UnixTime,
    /// Current directories that are more open than the earlier ones at their paths, with their next modes.
    pub(super) restrictions: Tree,
    /// Current entries that prevent a write, or that must not exist beside one.
    pub(super) obstacles: Tree,
    pub(super) writes: SpillMap<VolumePath, Write>,
    /// Current entries that the earlier tree lacks.
    pub(super) surplus: Tree,
    /// The number of files and links that need no write, or that a later file hides.
    pub(super) skipped_count: usize,
    /// The earlier and the current entry of each skipped file that was uploaded again.
    duplicates: SpillMap<VolumePath, (Entry, Entry)>,
    /// The number of files and links that stay although the earlier tree lacks them.
    pub kept_count: usize,
    /// What cannot be restored. The command reports these, restores the rest, and fails.
    pub errors: SpillList<RestoreError>,
    /// The latest argument and result of [`Self::is_below_written_file`].
    last_parent: Option<(VolumePath, bool)>,
}

/// Returns whether two files or links have the same bytes.
pub(super) fn is_identical(left: &Entry, right: &Entry) -> bool {
    has_same_content(left, right)
        || left.blake3.is_some() && (left.blake3, left.size) == (right.blake3, right.size)
}

fn has_same_attributes(left: &Entry, right: &Entry) -> bool {
    (left.mode, left.modified, &left.etag, left.metadata.to_attribute())
        == (right.mode, right.modified, &right.etag, right.metadata.to_attribute())
}

impl Plan {
    /// Compares the `earlier` entries of `root`, as of `time`, with the `current` ones. With
    /// [`Policy::Keep`], `current` needs only the paths of `earlier` and of their databases.
    pub fn new(
        root: &RemotePath,
        time: UnixTime,
        earlier: &Tree,
        current: &Tree,
        policy: Policy,
    ) -> Self {
        let mut plan = Self {
            root: root.clone(),
            time,
            restrictions: Tree::default(),
            obstacles: Tree::default(),
            writes: SpillMap::default(),
            surplus: Tree::default(),
            skipped_count: 0,
            duplicates: SpillMap::default(),
            kept_count: 0,
            errors: SpillList::default(),
            last_parent: None,
        };
        // A database that is not written keeps its journals, and gets no others.
        let keeps_database = |database: &VolumePath| match policy {
            Policy::Keep => true,
            Policy::Replace => !earlier.contains_key(database),
            Policy::Mirror => false,
        };
        let journaled_databases =
            SpillSet::from_keys(current.iter().filter_map(|(path, entry)| {
                get_database_path(&path, &entry).filter(|database| {
                    policy == Policy::Keep
                        && !current.contains_key(database)
                        && is_other_file(&entry, earlier.get(&path))
                })
            }));
        for (path, entry) in earlier.iter() {
            let has_other_database = get_database_path(&path, &entry).is_some_and(|database| {
                keeps_database(&database)
                    && current
                        .get(&database)
                        .is_some_and(|it| is_other_file(&it, earlier.get(&database)))
            });
            if has_other_database && is_other_file(&entry, current.get(&path)) {
                plan.add_conflict(&path, "its SQLite database has other content".to_owned());
            } else if entry.is_file() && journaled_databases.contains_key(&path) {
                plan.add_conflict(&path, "its SQLite journal has other content".to_owned());
            } else if plan.is_below_written_file(&path) {
                plan.skipped_count += usize::from(!entry.is_directory());
            } else {
                plan.add_entry(&path, &entry, current.get(&path).as_ref(), policy);
            }
        }
        if policy != Policy::Keep {
            for (path, entry) in current.iter().filter(|(path, _)| !earlier.contains_key(path)) {
                plan.add_later_entry(&path, &entry, earlier, policy);
            }
            plan.remove_databases_first(current);
        }
        plan.compare_directory_modes(earlier, current, policy);
        plan
    }

    /// Adds a write for each skipped file that lacks copies which its earlier version has.
    pub(super) async fn replace_lost_files(&mut self, client: &Client) -> Result<(), Error> {
        if self.duplicates.is_empty() {
            return Ok(());
        }
        let counter = client.create_copy_counter().await;
        let mut results = stream::iter(std::mem::take(&mut self.duplicates).into_items())
            .map(async |(path, (entry, current))| {
                (counter.needs_replacement(&current, &entry).await, path, entry, current)
            })
            .buffer_unordered(MAX_CONCURRENT_REQUESTS);
        while let Some((needs_replacement, path, entry, current)) = results.next().await {
            if !needs_replacement? {
                continue;
            }
            self.skipped_count -= 1;
            // Only `Policy::Keep` skips a file with other attributes.
            if has_same_attributes(&entry, &current) {
                self.writes.insert(&path, &Write { entry, replaced: Some(current.version) });
            } else {
                let cause =
                    "it lacks copies, and has other attributes; `heronfs restore` replaces it";
                self.add_conflict(&path, cause.to_owned());
            }
        }
        Ok(())
    }

    /// A directory that has taken the path of an earlier one must not expose its files. None gains a
    /// permission, which could expose later files.
    fn compare_directory_modes(&mut self, earlier: &Tree, current: &Tree, policy: Policy) {
        let mut filled_paths = None;
        for (path, current) in current.iter().filter(|(_, it)| it.is_directory()) {
            let Some(entry) = earlier.get(&path).filter(Entry::is_directory) else { continue };
            let mode = restrict_mode(current.mode, entry.mode);
            let list_filled_paths = || {
                let paths =
                    self.writes.iter().flat_map(|(path, _)| iterate_ancestors(&path).skip(1));
                SpillSet::from_keys(paths)
            };
            if mode != current.mode
                && (policy != Policy::Keep
                    || filled_paths.get_or_insert_with(list_filled_paths).contains_key(&path))
            {
                self.restrictions.insert(&path, &Entry { mode, ..current });
            }
            if mode != entry.mode && policy != Policy::Keep {
                let expected = entry.mode;
                let cause = format!("the directory there has mode {mode:04o}, not {expected:04o}");
                self.add_conflict(&path, cause);
            }
        }
    }

    /// The ancestors of `path` precede it, so their writes are already decided.
    fn is_below_written_file(&mut self, path: &VolumePath) -> bool {
        let Some(parent) = path.parent() else { return false };
        let is_file = |it| self.writes.get(&it).is_some_and(|write| !write.entry.is_directory());
        self.last_parent.take_if(|(last, _)| *last != parent);
        let find_file = || (parent.clone(), iterate_ancestors(&parent).any(is_file));
        self.last_parent.get_or_insert_with(find_file).1
    }

    fn add_entry(
        &mut self,
        path: &VolumePath,
        entry: &Entry,
        current: Option<&Entry>,
        policy: Policy,
    ) {
        let mut replaced = current.map(|current| current.version);
        if let Some(current) = current {
            match (entry.is_directory(), current.is_directory(), policy) {
                (true, true, _) if entry.is_plain_directory() || !current.is_plain_directory() => {
                    return;
                }
                // The directory lacks its S3 marker.
                (true, true, _) => {}
                (false, false, _)
                    if is_identical(entry, current)
                        && (policy == Policy::Keep || has_same_attributes(entry, current)) =>
                {
                    if entry.is_file() && !has_same_content(entry, current) {
                        self.duplicates.insert(path, &(entry.clone(), current.clone()));
                    }
                    return self.skipped_count += 1;
                }
                (_, _, Policy::Keep) | (false, true, Policy::Replace) => {
                    return self.add_conflict(path, self.describe_conflict(path, entry, current));
                }
                (false, false, _) => {}
                _ => {
                    self.obstacles.insert(path, current);
                    replaced = None;
                }
            }
        }
        self.writes.insert(path, &Write { entry: entry.clone(), replaced });
    }

    fn add_later_entry(
        &mut self,
        path: &VolumePath,
        entry: &Entry,
        earlier: &Tree,
        policy: Policy,
    ) {
        // A later journal would apply its transactions to the earlier database.
        let is_journal = get_database_path(path, entry)
            .is_some_and(|database| earlier.get(&database).is_some_and(|it| it.is_file()));
        if is_journal || self.is_below_written_file(path) {
            self.obstacles.insert(path, entry);
        } else if policy == Policy::Mirror {
            self.surplus.insert(path, entry);
        } else {
            self.kept_count += usize::from(!entry.is_directory());
        }
    }

    /// Removes each database that changes together with a journal, so that no program opens one with
    /// the journal of the other state, also if the command is interrupted.
    fn remove_databases_first(&mut self, current: &Tree) {
        let written = self.writes.iter().map(|(path, write)| (path, write.entry));
        let journals = written.chain(self.obstacles.iter());
        let databases = journals.filter_map(|(path, entry)| get_database_path(&path, &entry));
        for (path, ()) in SpillSet::from_keys(databases).into_items() {
            if let Some(mut write) = self.writes.get(&path).filter(|it| it.entry.is_file())
                && write.replaced.take().is_some()
            {
                self.writes.insert(&path, &write);
                self.obstacles.extend(current.get(&path).map(|entry| (path, entry)));
            }
        }
    }

    fn add_conflict(&mut self, path: &VolumePath, cause: String) {
        self.errors.push(&RestoreError::Conflict(self.root.with_path(path.clone()), cause));
    }

    fn describe_conflict(&self, path: &VolumePath, entry: &Entry, current: &Entry) -> String {
        match (entry.is_directory(), current.is_directory()) {
            (true, _) => "a file has the path of this directory".to_owned(),
            (_, true) => "a directory has the path of this file".to_owned(),
            _ => format!(
                "it exists with other content; to replace it: heronfs restore {} --at {}",
                quote_path(&self.root.with_path(path.clone())),
                format_exact_time(self.time.max(entry.created))
            ),
        }
    }
}

/// Returns whether `entry` is a file whose content `other` does not have.
fn is_other_file(entry: &Entry, other: Option<Entry>) -> bool {
    entry.is_file() && other.is_none_or(|other| !is_identical(entry, &other))
}
