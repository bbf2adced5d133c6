//! Compares two trees of a volume by their entries in the index, without reading content.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use futures::future::ready;
use futures::{Stream, StreamExt, TryFutureExt, TryStreamExt, stream};
use heronfs_proto::index::{Entry, IndexError, ListedEntry, Query, Reply};
use heronfs_proto::path::{Name, RemotePath};

use crate::error::expect_reply;
use crate::{Client, Error, Result};

/// The entries that two trees have at one path. A directory and a file of one name are two of these.
#[derive(Clone, Debug)]
pub struct Difference {
    /// The path relative to both trees.
    pub path: String,
    /// The entry of the first tree; `None` if the path was added.
    pub old: Option<Entry>,
    /// The entry of the second tree; `None` if the path was removed.
    pub new: Option<Entry>,
}

/// Omits the fields that a deleted S3 marker has left in its directory.
pub(super) fn copy_visible_metadata(entry: &Entry) -> BTreeMap<String, String> {
    match entry.is_plain_directory() {
        true => entry.metadata.get_lasting_fields().to_attribute(),
        false => entry.copy_metadata(),
    }
}

impl Difference {
    /// Returns whether this is a directory.
    pub fn is_directory(&self) -> bool {
        self.old.iter().chain(&self.new).any(Entry::is_directory)
    }

    /// Returns whether the type, the content or an attribute differs. A directory's modification time
    /// only follows its entries, so it does not count.
    pub(super) fn is_change(&self) -> bool {
        let (Some(old), Some(new)) = (&self.old, &self.new) else { return true };
        let has_same_content = (old.blake3.is_some() && old.blake3 == new.blake3)
            || (&old.kind, old.list_original_blobs()) == (&new.kind, new.list_original_blobs());
        !has_same_content
            || old.mode != new.mode
            || old.modified != new.modified && !old.is_directory()
            || copy_visible_metadata(old) != copy_visible_metadata(new)
    }
}

impl Client {
    /// Lists what has changed from the snapshot `name` of `directory` to the snapshot `later_name`, or
    /// else to the current tree, in the order of [`Self::list`]. A rename is a removal and an addition.
    pub fn diff_snapshot(
        &self,
        directory: &RemotePath,
        name: &Name,
        later_name: Option<&Name>,
    ) -> impl Stream<Item = Result<Difference>> + Send + Unpin + use<> {
        let (client, directory) = (self.clone(), directory.clone());
        let (name, later_name) = (name.clone(), later_name.cloned());
        let pair_entries = async move {
            let old = client.pin_snapshot(&directory, &name).await?.0;
            let new = match later_name {
                Some(name) => Some(client.pin_snapshot(&directory, &name).await?.0),
                None => client.pin_directory(&directory).await?,
            };
            Ok(client.pair_entries(&old, new.as_ref()))
        };
        Box::pin(pair_entries.try_flatten_stream().try_filter(|pair| ready(pair.is_change())))
    }

    /// Returns a path that denotes this snapshot and no later one of its name, and its root.
    pub(super) async fn pin_snapshot(
        &self,
        directory: &RemotePath,
        name: &Name,
    ) -> Result<(RemotePath, Entry)> {
        let path = directory.with_path(directory.path.join_snapshot(name)?);
        let root = self.stat(&path).await?;
        // Otherwise it is an entry of a real directory named `.snap`.
        if !root.version.is_in_snapshot() {
            return Err(IndexError::NotFound(path.to_string()).into());
        }
        Ok((RemotePath::from_node(path.volume, root.node_id()), root))
    }

    /// Returns a path that denotes `directory` wherever it is moved, unless it does not exist.
    pub(super) async fn pin_directory(&self, directory: &RemotePath) -> Result<Option<RemotePath>> {
        match self.stat(directory).await {
            Ok(entry) if entry.is_directory() => {
                Ok(Some(RemotePath::from_node(directory.volume.clone(), entry.node_id())))
            }
            Ok(_) => Err(IndexError::NotADirectory(directory.to_string()).into()),
            Err(Error::Index(IndexError::NotFound(_))) => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Lists the tree at the node `root`. Each key is a relative path, with `/` for a directory.
    fn list_keys(
        &self,
        root: &RemotePath,
    ) -> impl Stream<Item = Result<(String, Entry)>> + Send + Unpin + use<> {
        let (client, root) = (self.clone(), root.clone());
        let list_keys = async move {
            let query = Query::GetNodePaths(vec![root.path.anchor()]);
            let reply = client.query(&root.volume, query).await?;
            let paths = expect_reply!(reply, Reply::NodePaths(it) => it)?;
            let root_path = paths.into_iter().flatten().next();
            let root_path = root_path.ok_or(IndexError::NoSuchNode(root.path.anchor()))?;
            Ok(client.list(&root, true).map(move |item| {
                let ListedEntry { path, entry } = item?;
                let Some(relative_path) = path.strip_prefix(&root_path) else {
                    let root_path = root.with_path(root_path.clone());
                    return Err(Error::Unavailable(format!("{root_path} was moved meanwhile")));
                };
                Ok(([relative_path, if entry.is_directory() { "/" } else { "" }].concat(), entry))
            }))
        };
        Box::pin(list_keys.try_flatten_stream())
    }

    /// Merges the listings of the nodes `old` and `new`, which is empty if it is `None`.
    pub(super) fn pair_entries(
        &self,
        old: &RemotePath,
        new: Option<&RemotePath>,
    ) -> impl Stream<Item = Result<Difference>> + Send + Unpin + use<> {
        let new_items = stream::iter(new.map(|new| self.list_keys(new))).flatten();
        let state = (self.list_keys(old).fuse(), new_items.fuse(), None, None);
        Box::pin(stream::try_unfold(state, async |(mut old_items, mut new_items, old, new)| {
            let (mut old, mut new) = tokio::try_join!(
                read_unless(old, &mut old_items),
                read_unless(new, &mut new_items)
            )?;
            let order = match (&old, &new) {
                (None, None) => return Ok(None),
                (Some((old_key, _)), Some((new_key, _))) => old_key.cmp(new_key),
                (Some(_), None) => Ordering::Less,
                (None, Some(_)) => Ordering::Greater,
            };
            let (old_key, old_entry) = old.take_if(|_| order.is_le()).unzip();
            let (new_key, new_entry) = new.take_if(|_| order.is_ge()).unzip();
            let path = old_key.or(new_key).unwrap_or_default().trim_end_matches('/').to_owned();
            let pair = Difference { path, old: old_entry, new: new_entry };
            Ok(Some((pair, (old_items, new_items, old, new))))
        }))
    }
}

/// Returns `buffered`, or else the next of `items`.
async fn read_unless(
    buffered: Option<(String, Entry)>,
    items: &mut (impl Stream<Item = Result<(String, Entry)>> + Unpin),
) -> Result<Option<(String, Entry)>> {
    if buffered.is_some() { Ok(buffered) } else { items.try_next().await }
}
