//! `LastModified`: the time at which a key got its content.
//!
//! Sync tools and date conditions rely on it to advance with every change. The modification time of
//! a file does not, because `put`, `restore` and a rename keep an earlier one.

use std::collections::BTreeMap;
use std::iter::once;

use futures::future::try_join_all;
use heronfs_client::{Client, Result};
use heronfs_proto::index::{Entry, UnixTime};
use heronfs_proto::path::{RemotePath, VolumePath};
use s3s::S3Result;

use crate::error::{convert_error, is_missing_object};

fn list_parents(path: &VolumePath) -> impl Iterator<Item = VolumePath> + use<> {
    std::iter::successors(path.parent(), VolumePath::parent)
}

/// Returns the directories from the parent of `path` to the root, or `None` if one is gone.
pub(crate) async fn stat_parents(client: &Client, path: &RemotePath) -> Result<Option<Vec<Entry>>> {
    let parents = Vec::from_iter(list_parents(&path.path).map(|parent| path.with_path(parent)));
    match try_join_all(parents.iter().map(|parent| client.stat(parent))).await {
        Err(error) if is_missing_object(&error) => Ok(None),
        result => result.map(Some),
    }
}

/// Returns the later of `content_time` and the last rename among `parents`.
pub(crate) fn compute_last_modified<'a>(
    content_time: UnixTime,
    parents: impl IntoIterator<Item = &'a Entry>,
) -> UnixTime {
    parents.into_iter().filter_map(Entry::moved).fold(content_time, UnixTime::max)
}

/// The directories that one request has read.
///
/// A directory that is read after an entry can be another that has taken its path since, and whose
/// rename would date the old content like the new. One that is read before only gives an older date.
#[derive(Default)]
pub(crate) struct KnownDirectories(BTreeMap<VolumePath, Entry>);

impl KnownDirectories {
    pub fn insert_directory(&mut self, path: VolumePath, entry: Entry) {
        self.0.insert(path, entry);
    }

    /// Reads `directory` and its parents, as far as they exist.
    pub async fn fetch_ancestry(
        &mut self,
        client: &Client,
        directory: &RemotePath,
    ) -> S3Result<()> {
        let paths = once(directory.path.clone()).chain(list_parents(&directory.path));
        let stats = paths.map(|path| async move {
            let entry = find_entry(client, &directory.with_path(path.clone())).await?;
            S3Result::<_>::Ok(entry.map(|entry| (path, entry)))
        });
        self.0.extend(try_join_all(Vec::from_iter(stats)).await?.into_iter().flatten());
        Ok(())
    }

    /// Returns the `LastModified` of `entry` at `path`.
    pub fn get_last_modified(&self, path: &VolumePath, entry: &Entry) -> UnixTime {
        let parents = list_parents(path).filter_map(|parent| self.0.get(&parent));
        compute_last_modified(entry.content_changed(), parents)
    }
}

async fn find_entry(client: &Client, path: &RemotePath) -> S3Result<Option<Entry>> {
    match client.stat(path).await {
        Err(error) if is_missing_object(&error) => Ok(None),
        result => result.map(Some).map_err(convert_error),
    }
}

/// Returns the `Last-Modified` header of `entry`, which the caller has already read at `path`.
pub(crate) async fn fetch_modified_second(
    client: &Client,
    path: &RemotePath,
    entry: &Entry,
) -> S3Result<UnixTime> {
    let (mut directories, parent) = (KnownDirectories::default(), path.path.parent());
    directories.fetch_ancestry(client, &path.with_path(parent.unwrap_or(VolumePath::ROOT))).await?;
    let mut time = directories.get_last_modified(&path.path, entry);
    let content_time = entry.content_changed();
    // The rename of a parent dates `entry` only if that is still at `path` afterwards.
    if time > content_time
        && find_entry(client, path).await?.is_none_or(|current| current.version != entry.version)
    {
        time = content_time;
    }
    Ok(time.truncate_to_second())
}
