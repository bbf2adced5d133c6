//! Lists the files to check, in batches.
//!
//! Every directory is named by its node, so its rename during the listing hides no file.

use std::future::ready;

use futures::channel::mpsc;
use futures::stream::BoxStream;
use futures::{SinkExt, StreamExt, TryStreamExt, stream};
use heronfs_proto::CHUNKS_PER_SEGMENT;
use heronfs_proto::index::{Entry, IndexError, ListedEntry};
use heronfs_proto::path::RemotePath;

use crate::{Client, Error, Result};

/// A batch of files ends at about this many parts of segments, which bounds its memory.
pub(super) const PARTS_PER_BATCH: u64 = 1024;
const MAX_CONCURRENT_LISTINGS: usize = 8;

pub(super) type Batch = Vec<(RemotePath, Entry)>;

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
    /// of a tree of several pages are listed concurrently, in any order. Pages stay whole, because
    /// consecutive files share packs.
    async fn list_concurrently(
        &self,
        root: &RemotePath,
    ) -> Result<BoxStream<'static, Result<Vec<ListedEntry>>>> {
        let first_page = self.list_page(root, true, None).await?;
        if first_page.next.is_none() {
            return Ok(stream::iter([Ok(first_page.items)]).boxed());
        }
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
            let is_root = directory == root;
            let pages = client.list_pages(directory);
            // A subdirectory may have been removed meanwhile.
            pages.filter(move |page| {
                ready(is_root || !matches!(page, Err(Error::Index(IndexError::NoSuchNode(_)))))
            })
        });
        let pages = listings.flatten_unordered(MAX_CONCURRENT_LISTINGS);
        Ok(stream::iter([Ok(entries)]).chain(pages).boxed())
    }

    /// Sends the file `root`, or every file below it, until `sender` is closed.
    pub(super) async fn list_batches(
        &self,
        root: RemotePath,
        sender: &mut mpsc::Sender<Result<Batch>>,
    ) -> Result<()> {
        let entry = self.stat(&root).await?;
        let mut entries = if entry.is_directory() {
            let directory = RemotePath::from_node(root.volume.clone(), entry.node_id());
            let pages = self.list_concurrently(&directory).await?;
            let entries = pages.map_ok(|page| stream::iter(page).map(Ok)).try_flatten();
            entries.chain(self.list_preserved_files(&directory)).left_stream()
        } else {
            stream::iter([Ok(ListedEntry { path: root.path.clone(), entry })]).right_stream()
        };
        let segment_bytes = self.parameters().chunk_size.get_chunk_offset(CHUNKS_PER_SEGMENT);
        let (mut batch, mut part_count) = (Batch::new(), 0);
        while let Some(ListedEntry { path, entry }) = entries.try_next().await? {
            if entry.is_file() {
                part_count += entry.blobs.len().max(1) as u64 + entry.size / segment_bytes;
                batch.push((root.with_path(path), entry));
            }
            if part_count >= PARTS_PER_BATCH {
                part_count = 0;
                if sender.send(Ok(std::mem::take(&mut batch))).await.is_err() {
                    return Ok(());
                }
            }
        }
        let _ = sender.send(Ok(batch)).await;
        Ok(())
    }
}
