//! Earlier states of a tree, for `undelete` and `restore`.
//!
//! [`PastTree`] or [`select_last_removal`] gives the entries that the tree should have. A [`Plan`]
//! compares those with the current entries, and applies the difference. Whatever grows with the tree is
//! in a [`SpillMap`].

mod journals;
mod markers;
mod past_tree;
mod plan;
mod restoration;
mod selection;
mod time;

use std::iter::successors;

use futures::{StreamExt, TryStreamExt, stream};
use heronfs_client::{Client, Error};
use heronfs_proto::index::{Entry, IndexError, RetiredEntry, UnixTime};
use heronfs_proto::path::{RemotePath, VolumePath};

pub use self::journals::{
    find_finished_journals, find_stale_journals, list_databases, require_no_later_journal,
};
pub use self::markers::merge_markers;
pub use self::past_tree::PastTree;
pub use self::plan::{Plan, Policy};
pub use self::restoration::copy_version;
pub use self::selection::{
    AmbiguousRemoval, Indexes, find_sequence_start, get_time_before, is_within_pause,
    select_last_removal,
};
pub use self::time::{TimeArgument, format_exact_time};
use crate::exit::RestoreError;
use crate::spill::{SpillList, SpillMap, SpillSet};

const MAX_CONCURRENT_REQUESTS: usize = 64;

/// Entries of one volume. A directory precedes its descendants.
pub type Tree = SpillMap<VolumePath, Entry>;
/// Removals in the order of the index's log.
pub type Removals = SpillList<RetiredEntry>;

/// Returns `path` and the directories above it, innermost first.
fn iterate_ancestors(path: &VolumePath) -> impl Iterator<Item = VolumePath> + use<> {
    successors(Some(path.clone()), VolumePath::parent)
}

async fn find_entry(client: &Client, path: &RemotePath) -> Result<Option<Entry>, Error> {
    match client.stat(path).await {
        Err(Error::Index(IndexError::NotFound(_))) => Ok(None),
        result => result.map(Some),
    }
}

/// Returns the current entries at those of `paths`, in the volume of `root`, that exist.
pub async fn find_entries(
    client: &Client,
    root: &RemotePath,
    paths: impl IntoIterator<Item = VolumePath>,
) -> Result<Tree, Error> {
    stream::iter(paths)
        .map(async |path| {
            Ok(find_entry(client, &root.with_path(path.clone())).await?.map(|entry| (path, entry)))
        })
        .buffer_unordered(MAX_CONCURRENT_REQUESTS)
        .try_filter_map(async |item| Ok(item))
        .try_collect()
        .await
}

/// Like [`find_entries`], for the paths of `tree`. It looks up none in a directory that is missing.
pub async fn find_tree_entries(
    client: &Client,
    root: &RemotePath,
    tree: &Tree,
) -> Result<Tree, Error> {
    let directories = tree.iter().filter(|(_, it)| it.is_directory()).map(|(path, _)| path);
    let directories = SpillSet::from_keys(directories);
    let mut current = find_entries(client, root, directories.iter().map(|it| it.0)).await?;
    let is_missing = |path: &_| directories.contains_key(path) && !current.contains_key(path);
    let mut is_parent_missing = cache_last_result(is_missing);
    let files = tree.iter().filter(|(_, it)| !it.is_directory()).map(|(path, _)| path);
    let files = files.filter(move |path| !path.parent().is_some_and(&mut is_parent_missing));
    let files = find_entries(client, root, files).await?;
    current.extend(files.into_items());
    Ok(current)
}

/// Returns `compute` with a cache of one result, which suffices for the parents of sorted paths.
fn cache_last_result(compute: impl Fn(&VolumePath) -> bool) -> impl FnMut(VolumePath) -> bool {
    let mut last = None::<(VolumePath, bool)>;
    move |path| {
        last.take_if(|(last_path, _)| *last_path != path);
        last.get_or_insert_with(|| (path.clone(), compute(&path))).1
    }
}

/// Reports that `path` cannot be restored because of `cause`, with the exit code of "not found".
pub fn build_not_retained_error(path: &RemotePath, cause: impl Into<String>) -> RestoreError {
    RestoreError::NotRetained(path.clone(), cause.into())
}

/// Reports that the tree `root` may lack versions. The index keeps no paths of discarded ones.
pub fn build_incomplete_error(root: &RemotePath, discarded_until: UnixTime) -> RestoreError {
    let cause = format!(
        "the tree may be incomplete: the retention or the quota has discarded what was removed \
         or replaced until {}",
        format_exact_time(discarded_until)
    );
    build_not_retained_error(root, cause)
}

/// Returns `path` as one word of a shell command.
pub fn quote_path(path: &RemotePath) -> String {
    format!("'{}'", path.to_string().replace('\'', r"'\''"))
}
