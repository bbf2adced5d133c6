//! `LastModified`: the time at which a key got its content.
//!
//! Sync tools and date conditions rely on it to advance with every change. The modification time of
//! a file does not, because `put`, `restore` and a rename keep an earlier one.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use heronfs_client::{Client, Result};
use heronfs_proto::index::{Entry, UnixTime};
use heronfs_proto::path::{RemotePath, VolumePath};
use s3s::S3Result;
use s3s::dto::Timestamp;

use crate::error::{convert_error, is_missing_object};
use crate::object::convert_time;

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

/// Returns the last change of `entry`, or the last rename of one of its `parents` if that is later.
pub(crate) fn compute_last_modified<'a>(
    entry: &Entry,
    parents: impl IntoIterator<Item = &'a Entry>,
) -> UnixTime {
    parents.into_iter().filter_map(Entry::moved).fold(entry.changed(), UnixTime::max)
}

/// The directories that one request has read. The root is never renamed, and is not among them.
#[derive(Default)]
pub(crate) struct KnownDirectories(BTreeMap<VolumePath, Option<Entry>>);

impl KnownDirectories {
    pub fn insert_directory(&mut self, path: VolumePath, entry: Entry) {
        self.0.insert(path, Some(entry));
    }

    /// Returns the `LastModified` of `entry` at `path`, and reads the parents that are not known.
    pub async fn fetch_last_modified(
        &mut self,
        client: &Client,
        path: &RemotePath,
        entry: &Entry,
    ) -> S3Result<UnixTime> {
        let parents = Vec::from_iter(list_parents(&path.path).filter(|parent| !parent.is_root()));
        let unknown = parents.iter().filter(|parent| !self.0.contains_key(parent)).cloned();
        let stats = Vec::from_iter(unknown.map(|parent| async move {
            match client.stat(&path.with_path(parent.clone())).await {
                // The key has changed since `entry` was read, so any later content is newer.
                Err(error) if is_missing_object(&error) => Ok((parent, None)),
                result => result.map(|entry| (parent, Some(entry))).map_err(convert_error),
            }
        }));
        self.0.extend(try_join_all(stats).await?);
        Ok(compute_last_modified(entry, parents.iter().filter_map(|it| self.0[it].as_ref())))
    }
}

/// Returns the `Last-Modified` header of `entry` at `path`.
pub(crate) async fn fetch_modified_second(
    client: &Client,
    path: &RemotePath,
    entry: &Entry,
) -> S3Result<Timestamp> {
    let time = KnownDirectories::default().fetch_last_modified(client, path, entry).await?;
    Ok(convert_time(time.truncate_to_second()))
}
