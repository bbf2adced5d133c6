//! Lists the files to check, in batches.
//!
//! Every directory is named by its node, so its rename during the listing hides no file. What has moved
//! within the tree meanwhile is listed again.

use std::collections::BTreeSet;
use std::future::ready;

use futures::channel::mpsc;
use futures::stream::BoxStream;
use futures::{SinkExt, Stream, StreamExt, TryStreamExt, stream};
use heronfs_proto::CHUNKS_PER_SEGMENT;
use heronfs_proto::index::{
    Entry, IndexError, ListedEntry, NodeId, Query, RenameRecord, Reply, UnixTime,
};
use heronfs_proto::path::{Name, RemotePath, VolumePath};

use crate::error::expect_reply;
use crate::{Client, Error, Result};

/// A batch of files ends at about this many parts of segments, which bounds its memory.
pub(super) const PARTS_PER_BATCH: u64 = 1024;
const MAX_CONCURRENT_LISTINGS: usize = 8;
const MAX_CONCURRENT_STATS: usize = 32;
/// The paths of this many nodes fit a page, however long they are.
const NODES_PER_QUERY: usize = 64;
const MAX_LISTING_ROUNDS: usize = 32;

pub(super) type Batch = Vec<(RemotePath, Entry)>;

/// The versions that a check covers.
#[derive(Clone, Copy)]
pub(super) enum Selection {
    /// The current ones, and those that only snapshots have.
    Files,
    RetainedVersions,
}

struct Batcher<'a> {
    sender: &'a mut mpsc::Sender<Result<Batch>>,
    volume: Name,
    segment_bytes: u64,
    batch: Batch,
    part_count: u64,
}

impl Batcher<'_> {
    async fn add_files(&mut self, entries: impl Stream<Item = Result<ListedEntry>>) -> Result<()> {
        let mut entries = std::pin::pin!(entries);
        while let Some(ListedEntry { path, entry }) = entries.try_next().await? {
            if entry.is_file() {
                self.part_count +=
                    entry.blobs.len().max(1) as u64 + entry.size / self.segment_bytes;
                self.batch.push((RemotePath { volume: self.volume.clone(), path }, entry));
            }
            if self.part_count >= PARTS_PER_BATCH {
                self.send_batch().await;
            }
        }
        Ok(())
    }

    /// The task of the listing is dropped together with the receiver.
    async fn send_batch(&mut self) {
        self.part_count = 0;
        let _ = self.sender.send(Ok(std::mem::take(&mut self.batch))).await;
    }
}

impl Client {
    fn list_pages(&self, directory: RemotePath) -> BoxStream<'static, Result<Vec<ListedEntry>>> {
        let pages = stream::try_unfold(Some((self.clone(), directory, None)), |state| async move {
            let Some((client, directory, start_after)) = state else { return Ok(None) };
            let page = client.list_page(&directory, true, start_after).await?;
            Ok(Some((page.items, page.next.map(|cursor| (client, directory, Some(cursor))))))
        });
        pages.boxed()
    }

    /// Lists at least the files below `root`. Each page needs the previous one, so the subdirectories
    /// are listed concurrently, in any order. Pages stay whole, because consecutive files share packs.
    /// The removal of `root` is an error if it `is_required`.
    async fn list_concurrently(
        &self,
        root: &RemotePath,
        is_required: bool,
    ) -> BoxStream<'static, Result<Vec<ListedEntry>>> {
        let (mut directories, mut entries) = (vec![root.clone()], Vec::new());
        while let [directory] = &directories[..] {
            let page = match self.list_page(directory, false, None).await {
                Ok(page) if page.next.is_none() => page,
                _ => break,
            };
            directories = (page.items.iter().filter(|it| it.entry.is_directory()))
                .map(|it| RemotePath::from_node(root.volume.clone(), it.entry.node_id()))
                .collect();
            entries.extend(page.items);
        }
        let (client, root) = (self.clone(), root.clone());
        let listings = stream::iter(directories).map(move |directory| {
            let is_root = is_required && directory == root;
            let pages = client.list_pages(directory);
            // A subdirectory may have been removed meanwhile.
            pages.filter(move |page| {
                ready(is_root || !matches!(page, Err(Error::Index(IndexError::NoSuchNode(_)))))
            })
        });
        let pages = listings.flatten_unordered(MAX_CONCURRENT_LISTINGS);
        stream::iter([Ok(entries)]).chain(pages).boxed()
    }

    /// Sends the versions of `selection` at and below `root` to `sender`.
    pub(super) async fn list_batches(
        &self,
        root: RemotePath,
        selection: Selection,
        sender: &mut mpsc::Sender<Result<Batch>>,
    ) -> Result<()> {
        let segment_bytes = self.parameters().chunk_size.get_chunk_offset(CHUNKS_PER_SEGMENT);
        let (volume, batch) = (root.volume.clone(), Batch::new());
        let mut batcher = Batcher { sender, volume, segment_bytes, batch, part_count: 0 };
        match selection {
            Selection::Files => self.list_files(&root, &mut batcher).await?,
            Selection::RetainedVersions => {
                let versions = self.list_retired_entries(&root);
                let versions =
                    versions.map_ok(|it| ListedEntry { path: it.retirement.path, entry: it.entry });
                batcher.add_files(versions).await?;
            }
        }
        batcher.send_batch().await;
        Ok(())
    }

    async fn list_files(&self, root: &RemotePath, batcher: &mut Batcher<'_>) -> Result<()> {
        let entry = self.stat(root).await?;
        if !entry.is_directory() {
            return batcher
                .add_files(stream::iter([Ok(ListedEntry { path: root.path.clone(), entry })]))
                .await;
        }
        let directory = RemotePath::from_node(root.volume.clone(), entry.node_id());
        let first_page = self.list_page(&directory, true, None).await?;
        if first_page.next.is_none() {
            batcher.add_files(stream::iter(first_page.items).map(Ok)).await?;
        } else {
            self.list_large_tree(root, entry.node_id(), batcher).await?;
        }
        batcher.add_files(self.list_preserved_files(&directory)).await
    }

    /// Lists each file that is below the directory `root_id` throughout, once. A rename can move an entry
    /// behind the listing, so each round lists the entries that were renamed during the previous one.
    async fn list_large_tree(
        &self,
        root: &RemotePath,
        root_id: NodeId,
        batcher: &mut Batcher<'_>,
    ) -> Result<()> {
        let volume = &root.volume;
        let mut start = self.get_volume_info(volume).await?;
        let start_time = start.changed;
        // An older entry in a directory that was created since has a rename of its own.
        let is_new = |it: &RenameRecord| start_time < it.created && it.created <= it.time;
        let (mut directory_ids, mut listed_ids) = (vec![root_id], BTreeSet::new());
        for round in 0..MAX_LISTING_ROUNDS {
            for node_id in std::mem::take(&mut directory_ids) {
                let directory = RemotePath::from_node(volume.clone(), node_id);
                let pages = self.list_concurrently(&directory, node_id == root_id).await;
                let entries = pages.map_ok(|page| stream::iter(page).map(Ok)).try_flatten();
                let entries = entries.try_filter(|it| ready(listed_ids.insert(it.entry.node_id())));
                batcher.add_files(entries).await?;
            }
            let end = self.get_volume_info(volume).await?;
            // Without retention, the index records only that something was renamed or removed.
            if round == 0 && end.retention.is_zero() && end.discarded_until != start.discarded_until
            {
                directory_ids.push(root_id);
            }
            let renames = self.list_renames(volume, UnixTime(start.changed.0 - 1)).await?;
            let renames = renames.iter().filter(|it| it.sequence >= start.sequence);
            let renames = renames.filter(|it| match it.is_directory {
                true => !is_new(it),
                false => !listed_ids.contains(&it.node_id),
            });
            let node_ids = BTreeSet::from_iter(renames.map(|it| it.node_id));
            for entry in self.find_entries_below(volume, root_id, Vec::from_iter(node_ids)).await? {
                if entry.entry.is_directory() {
                    directory_ids.push(entry.entry.node_id());
                } else if listed_ids.insert(entry.entry.node_id()) {
                    batcher.add_files(stream::iter([Ok(entry)])).await?;
                }
            }
            if directory_ids.is_empty() {
                return Ok(());
            }
            start = end;
        }
        Err(Error::Unavailable(format!(
            "directories of {root} were renamed during each of its listings"
        )))
    }

    /// Returns the entries of those `node_ids` that are now below the directory `root_id`.
    async fn find_entries_below(
        &self,
        volume: &Name,
        root_id: NodeId,
        node_ids: Vec<NodeId>,
    ) -> Result<Vec<ListedEntry>> {
        let mut nodes = Vec::new();
        for node_ids in node_ids.chunks(NODES_PER_QUERY) {
            let query = Query::GetNodePaths([&[root_id], node_ids].concat());
            let mut paths =
                expect_reply!(self.query(volume, query).await?, Reply::NodePaths(it) => it)?
                    .into_iter();
            let Some(root) = paths.next().flatten() else { break };
            let is_below = |path: &VolumePath| *path != root && path.strip_prefix(&root).is_some();
            let paths = node_ids.iter().zip(paths);
            nodes.extend(paths.filter_map(|(id, path)| Some((*id, path.filter(is_below)?))));
        }
        let entries = stream::iter(nodes).map(|(node_id, path)| async move {
            match self.stat_version(&RemotePath::from_node(volume.clone(), node_id), None).await {
                Err(Error::Index(IndexError::NoSuchNode(_))) => Ok(None),
                result => result.map(|entry| Some(ListedEntry { path, entry })),
            }
        });
        entries
            .buffered(MAX_CONCURRENT_STATS)
            .try_filter_map(|it| ready(Ok(it)))
            .try_collect()
            .await
    }
}
