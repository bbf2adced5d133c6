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

/// Feature level 1 does not record whether the last change of `file` was a rename or one of its
/// attributes. A rename changes `parent` too, so a later change was none. In that case this returns
/// the latest time at which `file` can have got its content or its name.
fn find_time_before_attribute_change(file: &Entry, parent: &Entry) -> Option<UnixTime> {
    let is_attribute_change = file.is_file() && file.content_changed() > parent.changed();
    // A node gets its name at its first commit or later, so an earlier time of `parent` was set back.
    let is_set_back =
        file.node_id().first_version() == file.version && parent.modified < file.created;
    let renamed =
        if is_set_back { parent.changed() } else { parent.modified.min(parent.changed()) };
    is_attribute_change.then(|| file.created.max(renamed))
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

    /// Returns when `entry` at `path` got its content, its headers or its name.
    fn get_content_time(&self, path: &VolumePath, entry: &Entry) -> UnixTime {
        let parent = path.parent().and_then(|parent| self.0.get(&parent));
        let time = parent.and_then(|parent| find_time_before_attribute_change(entry, parent));
        time.unwrap_or(entry.content_changed())
    }

    /// Returns the `LastModified` of `entry` at `path`.
    pub fn get_last_modified(&self, path: &VolumePath, entry: &Entry) -> UnixTime {
        let parents = list_parents(path).filter_map(|parent| self.0.get(&parent));
        compute_last_modified(self.get_content_time(path, entry), parents)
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
    let content_time = directories.get_content_time(&path.path, entry);
    // The rename of a parent dates `entry` only if that is still at `path` afterwards.
    if time > content_time
        && find_entry(client, path).await?.is_none_or(|current| current.version != entry.version)
    {
        time = content_time;
    }
    Ok(time.truncate_to_second())
}
