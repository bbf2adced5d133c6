//! Earlier states of a tree, for `undelete` and `restore`.
//!
//! [`PastTree`] or [`select_last_removal`] gives the entries that the tree should have. A [`Plan`]
//! compares those with the current entries, and applies the difference.

mod journals;
mod markers;
mod past_tree;
mod plan;
mod restoration;
mod selection;
mod time;

use std::collections::BTreeMap;
use std::iter::successors;

use futures::{StreamExt, TryStreamExt, stream};
use heronfs_client::{Client, Error};
use heronfs_proto::index::{Entry, IndexError, UnixTime};
use heronfs_proto::path::{RemotePath, VolumePath};

pub use self::journals::{
    list_databases, require_no_later_journal, take_finished_journals, take_stale_journals,
};
pub use self::markers::merge_markers;
pub use self::past_tree::PastTree;
pub use self::plan::{Plan, Policy};
pub use self::restoration::copy_version;
pub use self::selection::{
    AmbiguousRemoval, find_sequence_start, get_time_before, is_within_pause, select_last_removal,
};
pub use self::time::{TimeArgument, format_exact_time};
use crate::exit::RestoreError;

const MAX_CONCURRENT_REQUESTS: usize = 64;

/// Entries of one volume. A directory precedes its descendants.
pub type Tree = BTreeMap<VolumePath, Entry>;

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

/// Reports that `path` cannot be restored because of `cause`, with the exit code of "not found".
pub fn build_not_retained_error(path: &RemotePath, cause: impl Into<String>) -> anyhow::Error {
    RestoreError::NotRetained(path.clone(), cause.into()).into()
}

/// Reports that the tree `root` may lack versions. The index keeps no paths of discarded ones.
pub fn build_incomplete_error(root: &RemotePath, discarded_until: UnixTime) -> anyhow::Error {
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
