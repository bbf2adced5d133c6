//! Reconstructs a tree as it was at one time.
//!
//! The tree consisted of the versions that were committed before that time and not yet retired. Each
//! is found at its last path, from which the later renames lead back to its path at that time.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use heronfs_client::{Client, Error};
use heronfs_proto::index::{Entry, RenameRecord, RetiredEntry, UnixTime};
use heronfs_proto::path::{RemotePath, VolumePath};
use serde::{Deserialize, Serialize};

use super::journals::get_database_path;
use super::markers::omit_later_marker;
use super::{
    MAX_CONCURRENT_REQUESTS, Tree, build_incomplete_error, build_not_retained_error, find_entry,
    format_exact_time, iterate_ancestors, merge_markers, quote_path,
};
use crate::exit::RestoreError;
use crate::spill::{SpillMap, SpillSet};

/// A rename during the listing can hide entries from it, so the listing is repeated.
const MAX_LISTING_ATTEMPTS: usize = 3;

/// A position in the log of the index; see [`RetiredEntry::get_order`].
type Order = (u64, UnixTime);
const CURRENT_ORDER: Order = (u64::MAX, UnixTime(i64::MAX));

/// A tree at one time, and now.
pub struct PastTree {
    /// The entries at that time, the root included.
    pub entries: Tree,
    /// The current entries, the root included, except those of the next two fields.
    pub current: Tree,
    /// The files that existed with a content that was not retained, and their next versions.
    unretained: Tree,
    /// The other files of the SQLite databases of which one file is unretained.
    dependent_paths: SpillSet<VolumePath>,
    /// The paths whose entries may have been elsewhere, because their renames have no record.
    pub uncertain_paths: SpillSet<VolumePath>,
    /// Set if the volume has discarded versions or renames after that time.
    pub discarded_until: Option<UnixTime>,
    /// The time.
    pub time: UnixTime,
}

/// A version with its last path, which it had up to `order`.
#[derive(Serialize, Deserialize)]
struct Candidate {
    path: VolumePath,
    entry: Entry,
    order: Order,
    is_marker: bool,
}

/// The renames after the time of a [`PastTree`], in their order.
struct RenameLog {
    renames: Vec<RenameRecord>,
    indexes_by_destination: BTreeMap<VolumePath, Vec<usize>>,
}

fn join_relative(
    directory: &VolumePath,
    path: &VolumePath,
    prefix: &VolumePath,
) -> Option<VolumePath> {
    directory.join(path.strip_prefix(prefix)?).ok()
}

impl RenameLog {
    async fn load(client: &Client, root: &RemotePath, time: UnixTime) -> Result<Self, Error> {
        let mut renames = client.list_renames(&root.volume, time).await?;
        renames.retain(|rename| rename.is_directory || rename.created <= time);
        let mut indexes_by_destination = BTreeMap::<_, Vec<_>>::new();
        for (index, rename) in renames.iter().enumerate() {
            indexes_by_destination.entry(rename.destination.clone()).or_default().push(index);
        }
        Ok(Self { renames, indexes_by_destination })
    }

    /// Returns the disjoint trees that contain every later path of an entry below `root`, and the
    /// number of renames that concern them.
    fn find_trees(&self, root: &VolumePath) -> (Vec<VolumePath>, usize) {
        let (mut trees, mut rename_count) = (BTreeSet::from([root.clone()]), 0);
        let is_covered =
            |trees: &BTreeSet<_>, path| iterate_ancestors(path).any(|it| trees.contains(&it));
        let list_below = |trees: &BTreeSet<VolumePath>, path: &VolumePath| {
            let similar =
                trees.range(path..).take_while(|it| it.as_str().starts_with(path.as_str()));
            Vec::from_iter(similar.filter(|it| it.strip_prefix(path).is_some()).cloned())
        };
        for RenameRecord { source, destination, .. } in &self.renames {
            if is_covered(&trees, source) {
                trees.insert(destination.clone());
            } else {
                let moved = list_below(&trees, source);
                trees.extend(moved.iter().filter_map(|it| join_relative(destination, it, source)));
            }
            let is_concerned =
                is_covered(&trees, destination) || !list_below(&trees, destination).is_empty();
            rename_count += usize::from(is_concerned);
        }
        let is_outermost = |path: &&VolumePath| {
            !iterate_ancestors(path).skip(1).any(|ancestor| trees.contains(&ancestor))
        };
        (trees.iter().filter(is_outermost).cloned().collect(), rename_count)
    }

    /// Returns the path of `candidate` before all renames, and whether one has moved the entry itself.
    fn find_original_path(&self, candidate: &Candidate) -> (VolumePath, bool) {
        let (mut path, mut is_renamed) = (candidate.path.clone(), false);
        let mut end = self.renames.partition_point(|rename| rename.get_order() < candidate.order);
        loop {
            let find_last_rename = |ancestor: VolumePath| {
                let indexes = self.indexes_by_destination.get(&ancestor)?;
                let index = *indexes[..indexes.partition_point(|&it| it < end)].last()?;
                (ancestor != path || self.renames[index].node_id == candidate.entry.node_id())
                    .then_some(index)
            };
            let Some(index) = iterate_ancestors(&path).filter_map(find_last_rename).max() else {
                return (path, is_renamed);
            };
            let RenameRecord { source, destination, .. } = &self.renames[index];
            is_renamed |= path == *destination;
            (path, end) = (join_relative(source, &path, destination).unwrap_or(path), index);
        }
    }
}

/// The listings of the trees that contain every later path of an entry below one root.
#[derive(Default)]
struct Listings {
    /// The current entries at and below that root.
    current: Tree,
    /// The versions that may have existed at the time, by their numbers.
    candidates: SpillMap<u64, Candidate>,
}

/// Adds the current entries at and below `tree`, and then the retired ones. A version that is
/// retired meanwhile is in at least one of the two.
async fn list_tree(
    client: &Client,
    tree: RemotePath,
    (root, time): (&VolumePath, UnixTime),
    listings: &RefCell<Listings>,
) -> Result<(), Error> {
    let add_candidate = |candidate: Candidate| {
        let (candidates, version) =
            (&mut listings.borrow_mut().candidates, candidate.entry.version);
        if (candidate.entry.get_first_commit_time() <= time || candidate.path.is_root())
            && let Some(previous) = candidates.insert(&version.0, &candidate)
            && candidate.order == CURRENT_ORDER
        {
            candidates.insert(&version.0, &previous);
        }
    };
    let add_current = |path: VolumePath, entry| {
        if path.strip_prefix(root).is_some() {
            listings.borrow_mut().current.insert(&path, &entry);
        }
        add_candidate(Candidate { path, entry, order: CURRENT_ORDER, is_marker: false });
    };
    if let Some(entry) = find_entry(client, &tree).await? {
        let mut descendants = entry.is_directory().then(|| client.list(&tree, true));
        add_current(tree.path.clone(), entry);
        while let Some(listing) = &mut descendants
            && let Some(listed) = listing.try_next().await?
        {
            add_current(listed.path, listed.entry);
        }
    }
    let mut retired_entries = client.list_retired_entries(&tree);
    while let Some(retired) = retired_entries.try_next().await? {
        let (order, RetiredEntry { entry, retirement, .. }) = (retired.get_order(), retired);
        if retirement.time > time {
            let (path, is_marker) = (retirement.path, retirement.is_marker);
            add_candidate(Candidate { path, entry, order, is_marker });
        }
    }
    Ok(())
}

impl PastTree {
    /// Loads the tree `root`, which can also be one file, as of `time`.
    pub async fn load(client: &Client, root: &RemotePath, time: UnixTime) -> Result<Self, Error> {
        let mut renames = RenameLog::load(client, root, time).await?;
        for _ in 0..MAX_LISTING_ATTEMPTS {
            let (paths, rename_count) = renames.find_trees(&root.path);
            let listings = RefCell::default();
            let list_path =
                |path| list_tree(client, root.with_path(path), (&root.path, time), &listings);
            let results = stream::iter(paths.clone()).map(list_path);
            results.buffer_unordered(MAX_CONCURRENT_REQUESTS).try_collect::<()>().await?;
            renames = RenameLog::load(client, root, time).await?;
            if renames.find_trees(&root.path).1 == rename_count {
                let info = client.get_volume_info(&root.volume).await?;
                let discarded_until = if info.retention.is_zero() {
                    Some(info.changed)
                } else {
                    info.get_discard_time(&paths)
                };
                let discarded_until = discarded_until.filter(|&until| until > time);
                return Ok(Self {
                    discarded_until,
                    ..Self::build(&root.path, time, listings.into_inner(), &renames)
                });
            }
        }
        Err(Error::Unavailable(format!(
            "entries of {root} were renamed during each of its listings"
        )))
    }

    fn build(
        root: &VolumePath,
        time: UnixTime,
        Listings { mut current, candidates }: Listings,
        renames: &RenameLog,
    ) -> Self {
        // Without its record, a rename leaves two candidates for one path. The earlier one was there.
        let candidates = SpillMap::from_iter(
            candidates.into_items().map(|(version, it)| ((it.order, version), it)),
        );
        let (mut entries, mut markers, mut unretained) = <(Tree, Tree, Tree)>::default();
        let mut uncertain_paths = SpillSet::default();
        for (_, candidate) in candidates.into_items() {
            let (path, is_renamed) = renames.find_original_path(&candidate);
            let Candidate { mut entry, is_marker, .. } = candidate;
            if path.strip_prefix(root).is_none() {
                continue;
            }
            if entry.created > time && !path.is_root() {
                unretained.insert(&path, &entry);
            } else if is_marker {
                markers.insert(&path, &entry);
            } else {
                let moved = if entry.is_directory() {
                    entry.moved()
                } else {
                    Some(entry.content_changed())
                };
                if moved > Some(time) && !is_renamed {
                    uncertain_paths.insert(&path, &());
                }
                omit_later_marker(&mut entry, time);
                if let Some(earlier) = entries.insert(&path, &entry) {
                    entries.insert(&path, &earlier);
                }
            }
        }
        merge_markers(&mut entries, markers, |removal| removal > time);
        // A database and its journals are only valid together.
        let get_group = |path: &VolumePath, entry: &Entry| {
            get_database_path(path, entry).unwrap_or_else(|| path.clone())
        };
        let groups = SpillSet::from_keys(unretained.iter().map(|(path, it)| get_group(&path, &it)));
        let take_groups = |tree: &mut Tree| {
            let items = tree.iter().take_while(|_| !groups.is_empty());
            let items = items
                .filter(|(path, it)| it.is_file() && groups.contains_key(&get_group(path, it)));
            let paths = SpillSet::from_keys(items.map(|(path, _)| path));
            paths.iter().for_each(|(path, ())| drop(tree.remove(&path)));
            paths
        };
        take_groups(&mut current);
        // Such a file is no later entry at the path to which it was moved, either.
        let node_ids = SpillSet::from_keys(unretained.iter().map(|(_, it)| it.node_id().0));
        let items = current.iter().take_while(|_| !node_ids.is_empty());
        let moved = items.filter(|(_, it)| node_ids.contains_key(&it.node_id().0));
        for (path, ()) in SpillSet::from_keys(moved.map(|(path, _)| path)).into_items() {
            current.remove(&path);
        }
        let dependent_paths = take_groups(&mut entries);
        Self {
            entries,
            current,
            unretained,
            dependent_paths,
            uncertain_paths,
            discarded_until: None,
            time,
        }
    }

    /// Returns an error for each way in which [`Self::entries`] may differ from the real tree `root`.
    pub fn list_gaps(&self, root: &RemotePath) -> impl Iterator<Item = RestoreError> {
        let unretained = self.unretained.iter().map(|(path, entry)| {
            let (path, time) = (root.with_path(path), format_exact_time(self.time));
            let cause = format!(
                "the file was open for writing at {time}, and that content is not retained; \
                 for its next version: heronfs restore {} --at {}",
                quote_path(&path),
                format_exact_time(entry.created)
            );
            build_not_retained_error(&path, cause)
        });
        let dependent = self.dependent_paths.iter().map(|(path, ())| {
            let time = format_exact_time(self.time);
            let cause = format!("another file of its SQLite database is not retained as of {time}");
            build_not_retained_error(&root.with_path(path), cause)
        });
        let uncertain = (self.uncertain_paths.iter())
            .filter_map(|(path, ())| self.require_known_path(&root.with_path(path)).err());
        let discarded = self.discarded_until.map(|until| build_incomplete_error(root, until));
        dependent.chain(unretained).chain(uncertain).chain(discarded)
    }

    /// Fails if the entry at `path` may have been elsewhere.
    pub fn require_known_path(&self, path: &RemotePath) -> Result<(), RestoreError> {
        if !self.uncertain_paths.contains_key(&path.path) {
            return Ok(());
        }
        let cause = format!(
            "the entry got its path or its metadata after {}, and the earlier one is unknown",
            format_exact_time(self.time)
        );
        Err(build_not_retained_error(path, cause))
    }

    /// Returns an error for each entry of the tree `root` whose attributes have changed since. Those
    /// have no versions.
    pub fn list_attribute_gaps(&self, root: &RemotePath) -> impl Iterator<Item = RestoreError> {
        let time = format_exact_time(self.time);
        self.entries.iter().filter_map(move |(path, entry)| {
            let (changed, subject) = match entry.metadata.recorded().attribute_change {
                Some(change) => (change.time, "mode or modification time"),
                None => (entry.mode_changed?, "mode"),
            };
            (changed > self.time).then(|| {
                let cause = format!(
                    "its {subject} was set after {time}, and the earlier one is unknown; only its \
                     content is restored"
                );
                build_not_retained_error(&root.with_path(path), cause)
            })
        })
    }
}
