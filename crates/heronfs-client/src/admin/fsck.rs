//! The live copy count of every chunk of a set of files, from the holders themselves.

mod copy_cache;
mod copy_counter;
mod listing;

use std::collections::BTreeMap;
use std::future::ready;
use std::sync::Arc;

use futures::channel::mpsc;
use futures::future::RemoteHandle;
use futures::{FutureExt, SinkExt, Stream, StreamExt, TryStreamExt, stream};
use heronfs_proto::admin::COPY_HISTOGRAM_BUCKETS;
use heronfs_proto::control::Holder;
use heronfs_proto::index::{BlobStatus, Entry, MAX_BATCH_LENGTH, Query, Reply};
use heronfs_proto::path::RemotePath;
use heronfs_proto::{ChunkBitmap, ChunkId, Hash, MIN_COPIES, SegmentId};

pub use self::copy_cache::CopyCache;
pub use self::copy_counter::CopyCounter;
use self::copy_counter::{ConfirmedCopies, has_minimum};
use self::listing::{Batch, PARTS_PER_BATCH, Selection};
use crate::error::expect_reply;
use crate::sequence::{Copies, list_file_chunks};
use crate::{Client, ErrorKind, Result};

const MAX_CONCURRENT_BATCHES: usize = 16;
/// The bound on the files at risk of one batch whose versions are looked up at once.
const MAX_CONCURRENT_VERSION_QUERIES: usize = 32;

/// Element `i` counts the chunks with `i` live copies, and the last also those with more.
type CopyHistogram = [u64; COPY_HISTOGRAM_BUCKETS];

/// The copy counts of one file.
#[derive(Clone, Debug)]
pub struct FileHealth {
    /// The path.
    pub path: RemotePath,
    /// The version that was checked.
    pub entry: Entry,
    /// Element `i` counts the chunks with `i` live copies, and the last also those with more.
    pub copy_histogram: CopyHistogram,
}

impl FileHealth {
    /// Returns the copy count of the rarest chunk, or `None` for an empty file.
    pub fn get_min_copy_count(&self) -> Option<usize> {
        self.copy_histogram.iter().position(|&chunk_count| chunk_count > 0)
    }

    /// Returns whether a chunk has no live copy.
    pub fn is_unreadable(&self) -> bool {
        self.copy_histogram[0] > 0
    }

    /// Returns whether a chunk has fewer than 3 live copies. This includes unreadable files.
    pub fn is_at_risk(&self) -> bool {
        self.get_min_copy_count().is_some_and(|copy_count| copy_count < MIN_COPIES.into())
    }
}

/// The totals of a set of [`FileHealth`] reports.
#[derive(Clone, Debug, Default)]
pub struct FsckSummary {
    /// The number of files.
    pub file_count: u64,
    /// Their total size.
    pub file_bytes: u64,
    /// The sum of their histograms.
    pub copy_histogram: CopyHistogram,
    /// The number of files for which [`FileHealth::is_at_risk`] holds.
    pub at_risk_file_count: u64,
    /// The number of files for which [`FileHealth::is_unreadable`] holds.
    pub unreadable_file_count: u64,
}

impl FsckSummary {
    /// Adds `file` to the totals.
    pub fn add_file(&mut self, file: &FileHealth) {
        self.file_count += 1;
        self.file_bytes += file.entry.size;
        self.copy_histogram = add_histograms(self.copy_histogram, file.copy_histogram);
        self.at_risk_file_count += u64::from(file.is_at_risk());
        self.unreadable_file_count += u64::from(file.is_unreadable());
    }
}

fn add_histograms(left: CopyHistogram, right: CopyHistogram) -> CopyHistogram {
    std::array::from_fn(|index| left[index] + right[index])
}

impl Client {
    /// Counts the live copies of each chunk of the file `path`, or of every file below it. That
    /// includes the versions that only the snapshots at or below it have.
    ///
    /// A copy counts if its holder answers, and stores it with the hash that the index lists.
    /// Nothing is re-hashed.
    pub fn check_files(
        &self,
        path: &RemotePath,
    ) -> impl Stream<Item = Result<FileHealth>> + Send + Unpin + use<> {
        self.check_files_without_zones(path, &[])
    }

    /// Like [`Self::check_files`], but as if the peers of `zones` were off.
    pub fn check_files_without_zones(
        &self,
        path: &RemotePath,
        zones: &[String],
    ) -> impl Stream<Item = Result<FileHealth>> + Send + Unpin + use<> {
        let zones = zones.to_vec();
        self.check_files_on_holders(path, Arc::new(move |holder| !zones.contains(&holder.zone)))
    }

    /// Like [`Self::check_files`], but as if only the holders for which `is_counted` holds were on.
    pub fn check_files_on_holders(
        &self,
        path: &RemotePath,
        is_counted: Arc<dyn Fn(&Holder) -> bool + Send + Sync>,
    ) -> impl Stream<Item = Result<FileHealth>> + Send + Unpin + use<> {
        self.run_check(path, Selection::Files, is_counted, None)
    }

    /// Like [`Self::check_files_on_holders`], for the retained versions at and below `path`.
    pub fn check_retained_versions(
        &self,
        path: &RemotePath,
        is_counted: Arc<dyn Fn(&Holder) -> bool + Send + Sync>,
    ) -> impl Stream<Item = Result<FileHealth>> + Send + Unpin + use<> {
        self.run_check(path, Selection::RetainedVersions, is_counted, None)
    }

    /// Like [`Self::check_files`], but a segment with 3 holders in `cache` has those copies, without a
    /// question. The other results are added to `cache`.
    pub fn check_files_with_cache(
        &self,
        path: &RemotePath,
        cache: &CopyCache,
    ) -> impl Stream<Item = Result<FileHealth>> + Send + Unpin + use<> {
        self.run_check(path, Selection::Files, Arc::new(|_| true), Some(cache.clone()))
    }

    /// Counts the copies of the segments that have fewer than 3 holders in `cache`, without a listing.
    /// Returns whether each of their chunks has 3; a deleted one has none. Unless it returns `true`,
    /// `cache` lacks segments until the next complete [`Self::check_files_with_cache`].
    pub async fn recheck_segments(&self, cache: &CopyCache) -> Result<bool> {
        let segments = cache.take_unconfirmed_segments();
        if segments.is_empty() {
            return Ok(true);
        }
        let counter = CopyCounter::new(self.clone(), Arc::new(|_| true)).await;
        let batches =
            segments.chunks(PARTS_PER_BATCH as usize).map(|it| it.iter().copied().collect());
        let checks = stream::iter(Vec::from_iter(batches)).map(|mut segments: BTreeMap<_, _>| {
            let counter = &counter;
            async move {
                let copies = counter.count_copies(&segments).await?;
                let short_count = segments
                    .extract_if(.., |id, chunks| !has_minimum(&copies, *id, *chunks))
                    .count();
                cache.insert_copies(&segments, &copies);
                Ok(short_count == 0)
            }
        });
        let results = checks.buffer_unordered(MAX_CONCURRENT_BATCHES);
        results.try_fold(true, |all, is_healthy| ready(Ok(all && is_healthy))).await
    }

    /// Returns the chunks of the file `entry` that have fewer than 3 live copies, with their hashes.
    pub(crate) async fn list_chunks_at_risk(
        &self,
        entry: &Entry,
    ) -> Result<BTreeMap<ChunkId, Hash>> {
        let chunks = list_file_chunks(self.parameters().chunk_size, entry).into_iter();
        let segments = BTreeMap::from_iter(chunks.map(|(id, copies)| (id, copies.chunks)));
        let counter = CopyCounter::new(self.clone(), Arc::new(|_| true)).await;
        let (copies, mut hashes) = (counter.count_copies(&segments).await?, BTreeMap::new());
        for (segment_id, chunks) in segments {
            let mut chunk_ids = Vec::from_iter(segment_id.list_chunks(chunks));
            chunk_ids.retain(|id| !has_minimum(&copies, segment_id, id.bit()));
            let chunks = chunk_ids.iter().map(|id| id.bit()).sum();
            let segment_hashes = self.get_segment_hashes(segment_id, chunks).await?;
            hashes.extend(
                chunk_ids.into_iter().filter_map(|id| Some((id, segment_hashes.get_hash(id)?))),
            );
        }
        Ok(hashes)
    }

    fn run_check(
        &self,
        path: &RemotePath,
        selection: Selection,
        is_counted: Arc<dyn Fn(&Holder) -> bool + Send + Sync>,
        cache: Option<CopyCache>,
    ) -> impl Stream<Item = Result<FileHealth>> + Send + Unpin + use<> {
        let (client, root) = (self.clone(), path.clone());
        let checks = stream::once(async move {
            let counter = CopyCounter::new(client.clone(), is_counted).await;
            // The listing runs ahead in its own task, because each page needs the previous one.
            let (mut sender, batches) = mpsc::channel(1);
            let listing = spawn_task(async move {
                if let Err(error) = client.list_batches(root, selection, &mut sender).await {
                    let _ = sender.send(Err(error)).await;
                }
            });
            let checks = batches.map_ok(move |batch| {
                let _listing = &listing;
                spawn_task(check_batch(counter.clone(), cache.clone(), batch))
            });
            checks.try_buffered(MAX_CONCURRENT_BATCHES)
        });
        Box::pin(checks.flatten().map_ok(|files| stream::iter(files).map(Ok)).try_flatten())
    }
}

/// Runs `future` in its own task, until its result is dropped.
fn spawn_task<T: Send + 'static>(
    future: impl Future<Output = T> + Send + 'static,
) -> RemoteHandle<T> {
    let (task, result) = future.remote_handle();
    tokio::spawn(task);
    result
}

/// Omits the versions that were discarded during the check. A file at risk is checked again if
/// `heronfs volume encrypt` has meanwhile replaced one of its blobs.
async fn check_batch(
    counter: CopyCounter,
    cache: Option<CopyCache>,
    mut batch: Batch,
) -> Result<Vec<FileHealth>> {
    let (client, mut results) = (counter.client(), Vec::new());
    while !batch.is_empty() {
        let files = count_file_copies(&counter, cache.as_ref(), std::mem::take(&mut batch)).await?;
        let files = stream::iter(files).map(|file| async move {
            // Copies are also missing if they were reclaimed, or if this client has lost the network.
            if !file.is_at_risk() {
                return Ok(Some((file, None)));
            }
            // At the root, the version is found even if the file was renamed.
            let root = RemotePath::from_volume(file.path.volume.clone());
            match client.stat_version(&root, Some(file.entry.version)).await {
                // The number belongs to one snapshot, and others may still have the file.
                Err(error) if error.kind() == ErrorKind::NotFound => {
                    let is_kept = file.entry.version.is_in_snapshot()
                        && has_live_blobs(client, &file).await?;
                    Ok(is_kept.then_some((file, None)))
                }
                result => result.map(|entry| Some((file, Some(entry.blobs)))),
            }
        });
        let files: Vec<_> = files.buffered(MAX_CONCURRENT_VERSION_QUERIES).try_collect().await?;
        for (file, current_blobs) in files.into_iter().flatten() {
            match current_blobs.filter(|blobs| *blobs != file.entry.blobs) {
                Some(blobs) => batch.push((file.path, Entry { blobs, ..file.entry })),
                None => results.push(file),
            }
        }
    }
    Ok(results)
}

async fn has_live_blobs(client: &Client, file: &FileHealth) -> Result<bool> {
    for blobs in file.entry.blobs.chunks(MAX_BATCH_LENGTH) {
        let query = Query::GetBlobStatuses(blobs.iter().map(|blob| blob.blob_id).collect());
        let reply = client.query(&file.path.volume, query).await?;
        if expect_reply!(reply, Reply::BlobStatuses(it) => it)?.contains(&BlobStatus::Dead) {
            return Ok(false);
        }
    }
    Ok(true)
}

async fn count_file_copies(
    counter: &CopyCounter,
    cache: Option<&CopyCache>,
    batch: Batch,
) -> Result<Vec<FileHealth>> {
    let chunk_size = counter.client().parameters().chunk_size;
    let chunks = Vec::from_iter(batch.iter().map(|(_, entry)| list_file_chunks(chunk_size, entry)));
    let mut segments = BTreeMap::<SegmentId, ChunkBitmap>::new();
    for (segment_id, copies) in chunks.iter().flatten() {
        *segments.entry(*segment_id).or_default() |= copies.chunks;
    }
    let cached = cache.map(|cache| cache.take_confirmed_copies(&mut segments));
    let mut confirmed = counter.count_copies(&segments).await?;
    cache.inspect(|cache| cache.insert_copies(&segments, &confirmed));
    confirmed.extend(cached.into_iter().flatten());
    let files = batch
        .into_iter()
        .zip(&chunks)
        .map(|((path, entry), chunks)| describe_file(path, entry, chunks, &confirmed));
    Ok(files.collect())
}

fn describe_file(
    path: RemotePath,
    entry: Entry,
    chunks: &Copies,
    confirmed: &ConfirmedCopies,
) -> FileHealth {
    let mut copy_histogram = CopyHistogram::default();
    for (segment_id, copies) in chunks {
        let holders = || confirmed.get(segment_id).into_iter().flatten();
        for chunk_id in segment_id.list_chunks(copies.chunks) {
            let copy_count = holders().filter(|(_, held)| held & chunk_id.bit() != 0).count();
            copy_histogram[copy_count.min(COPY_HISTOGRAM_BUCKETS - 1)] += 1;
        }
    }
    FileHealth { path, entry, copy_histogram }
}
