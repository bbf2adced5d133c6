//! Many small writes at once: concurrent uploads, and commits that share a log entry.

use std::io;

use bytes::Bytes;
use futures::channel::mpsc;
use futures::{FutureExt, Stream, StreamExt, stream};
use heronfs_net::ControlPool;
use heronfs_proto::codec::measure_encoded_size;
use heronfs_proto::index::{Entry, MAX_BATCH_LENGTH, MAX_PAGE_BYTES, Mutation, UnixTime};
use heronfs_proto::path::RemotePath;
use tokio::task::spawn_blocking;
use tokio_util::task::AbortOnDropHandle;

use super::chunk_sender::join_task;
use super::commit::extract_entry;
use super::{StoredContent, TreePath, read_attributes};
use crate::{Client, Error, Result, WriteOptions};

/// The bound on concurrent uploads.
const MAX_CONCURRENT_ITEMS: usize = 256;
/// An upload has its file open, and may open connections to holders.
const DESCRIPTORS_PER_ITEM: usize = 4;
/// The reply has a lower limit than the request. It repeats the link targets and the metadata, and adds
/// under 256 bytes to each entry.
const MAX_BATCH_BYTES: usize = MAX_PAGE_BYTES - 256 * MAX_BATCH_LENGTH;

/// What a [`PutItem`] stores.
#[derive(Clone, Debug)]
pub enum PutSource {
    /// A file with the content of this regular local file, and by default with the permissions
    /// and the modification time that it has while it is read.
    File(TreePath),
    /// Like `File`, but the write fails unless the file still has this size and modification time.
    UnchangedFile(TreePath, u64, UnixTime),
    /// A file with this content.
    Bytes(Bytes),
    /// A directory.
    Directory,
    /// A symbolic link with this text.
    Symlink(String),
}

/// One write of [`Client::put_batch`].
#[derive(Clone, Debug)]
pub struct PutItem {
    /// The destination.
    pub path: RemotePath,
    /// What to store.
    pub source: PutSource,
    /// The condition and the attributes.
    pub options: WriteOptions,
}

/// An item whose content is stored.
struct PreparedItem {
    path: RemotePath,
    mutation: Mutation,
    content: StoredContent,
}

/// Returns the number of concurrent uploads that the limit on open files allows.
pub(crate) fn compute_concurrency() -> usize {
    (ControlPool::get_connection_limit() / DESCRIPTORS_PER_ITEM).clamp(1, MAX_CONCURRENT_ITEMS)
}

/// Returns the number of items in one commit, which is connected to all their holders at once.
pub(crate) fn compute_batch_length(target_copies: u8) -> usize {
    (ControlPool::get_connection_limit() / usize::from(target_copies)).clamp(1, MAX_BATCH_LENGTH)
}

impl Client {
    /// Writes `items` concurrently, and yields each path with its result in order of completion.
    ///
    /// Each item succeeds or fails by itself, with the guarantees of [`Self::put`].
    pub fn put_batch<Items>(
        &self,
        items: Items,
    ) -> impl Stream<Item = (RemotePath, Result<Entry>)> + Send + Unpin + use<Items>
    where
        Items: Stream<Item = PutItem> + Send,
    {
        let (uploading_client, committing_client) = (self.clone(), self.clone());
        let prepared = items.map(move |item| {
            let path = item.path.clone();
            let task =
                AbortOnDropHandle::new(tokio::spawn(uploading_client.clone().prepare_item(item)));
            async move { join_task(task.await).flatten().map_err(|error| (path, error)) }
        });
        // The queue lets further uploads start while a commit is in flight.
        let (sender, queue) = mpsc::channel(MAX_BATCH_LENGTH);
        let uploading = prepared.buffer_unordered(compute_concurrency()).map(Ok).forward(sender);
        let batches = queue.ready_chunks(compute_batch_length(self.parameters().target_copies));
        let results = batches.then(move |batch| committing_client.clone().commit_items(batch));
        let no_results = uploading.map(|_| Vec::new()).into_stream();
        Box::pin(stream::select(no_results, results).flat_map(stream::iter))
    }

    async fn prepare_item(self, item: PutItem) -> Result<PreparedItem> {
        let PutItem { path, source, mut options } = item;
        let content = match &source {
            PutSource::File(local) => self.store_tree_file(&path, local, None).await?,
            PutSource::UnchangedFile(local, size, modified) => {
                self.store_tree_file(&path, local, Some((*size, *modified))).await?
            }
            PutSource::Bytes(data) => {
                let mut upload = self.start_upload_with_length(&path.volume, data.len() as u64);
                upload.write(data).await?;
                upload.finish().await?
            }
            PutSource::Directory | PutSource::Symlink(_) => StoredContent::new_empty(),
        };
        options.attributes.mode = options.attributes.mode.or(content.file_attributes.mode);
        options.attributes.modified =
            options.attributes.modified.or(content.file_attributes.modified);
        let (destination, attributes) =
            (options.build_destination(&path), options.attributes.clone());
        let mutation = match source {
            PutSource::File(_) | PutSource::UnchangedFile(..) | PutSource::Bytes(_) => {
                content.build_commit(&path, options)
            }
            PutSource::Directory => Mutation::CreateDirectory { destination, attributes },
            PutSource::Symlink(target) => {
                Mutation::CreateSymlink { destination, target, attributes }
            }
        };
        Ok(PreparedItem { path, mutation, content })
    }

    /// Stores `local`, unless its size and modification time differ from `expected`.
    async fn store_tree_file(
        &self,
        path: &RemotePath,
        local: &TreePath,
        expected: Option<(u64, UnixTime)>,
    ) -> Result<StoredContent> {
        let local_path = &local.relative_path;
        let wrap_error = |cause| Error::from_io(format!("cannot open {local_path:?}"), cause);
        let require_unchanged = |size, modified| match expected {
            Some(expected) if (size, modified) != (expected.0, Some(expected.1)) => {
                Err(wrap_error(io::Error::other("it has changed; nothing was stored")))
            }
            _ => Ok(()),
        };
        let open_file = {
            let local = local.clone();
            move || local.open_clean_file()
        };
        let file = join_task(spawn_blocking(open_file).await)?.map_err(wrap_error)?;
        if expected.is_some() {
            let metadata = file.metadata().map_err(wrap_error)?;
            require_unchanged(metadata.len(), read_attributes(&metadata).modified)?;
        }
        let content = self.store_file(&path.volume, file).await.map_err(|error| match error {
            Error::Io { cause, .. } => {
                Error::Io { context: format!("cannot read {local_path:?}"), cause }
            }
            error => error,
        })?;
        require_unchanged(content.length(), content.file_attributes.modified)?;
        Ok(content)
    }

    async fn commit_items(
        self,
        items: Vec<Result<PreparedItem, (RemotePath, Error)>>,
    ) -> Vec<(RemotePath, Result<Entry>)> {
        let mut results = Vec::new();
        let mut batches: Vec<Vec<PreparedItem>> = Vec::new();
        let mut batch_bytes = 0;
        for item in items {
            let item = match item {
                Ok(item) => item,
                Err((path, error)) => {
                    results.push((path, Err(error)));
                    continue;
                }
            };
            let item_bytes = measure_encoded_size(&item.mutation);
            batch_bytes += item_bytes;
            match batches.last_mut() {
                Some(batch)
                    if batch[0].path.volume == item.path.volume
                        && batch_bytes <= MAX_BATCH_BYTES =>
                {
                    batch.push(item);
                }
                _ => {
                    batches.push(vec![item]);
                    batch_bytes = item_bytes;
                }
            }
        }
        for batch in batches {
            let (paths, mutations, mut contents): (Vec<_>, _, Vec<_>) =
                batch.into_iter().map(|item| (item.path, item.mutation, item.content)).collect();
            let outcomes = self.commit_all(&paths[0].volume, mutations, &mut contents).await;
            results.extend(paths.into_iter().zip(outcomes.into_iter().map(extract_entry)));
        }
        results
    }
}
