//! The live copy count of every chunk of a set of files, from the holders themselves.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{Either, join_all, ready};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use heronfs_net::ControlPool;
use heronfs_proto::admin::COPY_HISTOGRAM_BUCKETS;
use heronfs_proto::control::{Holder, Request};
use heronfs_proto::index::{Entry, ListedEntry};
use heronfs_proto::path::RemotePath;
use heronfs_proto::{BootTime, ChunkBitmap, Contact, MIN_COPIES, PeerId, SegmentHashes, SegmentId};
use heronfs_routing::EVERY_SEED_RETRY_COUNT;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::PEER_TIMEOUT;
use crate::sequence::{list_file_chunks, select_equal_copies};
use crate::{Client, Error, ErrorKind, Result};

const MAX_CONCURRENT_FILES: usize = 32;
const MAX_CONCURRENT_SEGMENTS_PER_FILE: usize = 4;
/// The check of a segment calls its 6 holders at once.
const CONNECTIONS_PER_FILE: usize = 6 * MAX_CONCURRENT_SEGMENTS_PER_FILE;
/// Each compared chunk can cost its holder a seek, and it must answer within [`PEER_TIMEOUT`].
const MAX_COMPARED_CHUNKS_PER_HOLDER: usize = 128;
/// A peer whose call fails sooner, as with a refused connection, is simply asked each time.
const MIN_SILENCE: Duration = Duration::from_millis(250);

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
    /// The peers whose copies were counted.
    pub holder_ids: BTreeSet<PeerId>,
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

#[derive(Clone)]
struct FileChecker {
    client: Client,
    is_counted: Arc<dyn Fn(&Holder) -> bool + Send + Sync>,
    /// The peers that have a probe and have not answered it. They delay the check only once.
    silent_peers: Arc<Mutex<BTreeSet<Contact>>>,
    /// One permit for each chunk that a holder may be reading.
    read_permits: Arc<Mutex<BTreeMap<Contact, Arc<Semaphore>>>>,
}

impl Client {
    /// Counts the live copies of each chunk of the file `path`, or of every file below it.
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
        let (client, root) = (self.clone(), path.clone());
        let entries = stream::once(async move {
            let entry = client.stat(&root).await?;
            Ok::<_, Error>(if entry.is_directory() {
                Either::Left(client.list(&root, true))
            } else {
                Either::Right(stream::iter([Ok(ListedEntry { path: root.path, entry })]))
            })
        });
        let checker = FileChecker {
            client: self.clone(),
            is_counted,
            silent_peers: Arc::default(),
            read_permits: Arc::default(),
        };
        let root = path.clone();
        let files = entries.try_flatten().try_filter(|listed| ready(listed.entry.is_file()));
        let checks = files.map_ok(move |listed| {
            checker.clone().check_file(root.with_path(listed.path), listed.entry)
        });
        let concurrency = (ControlPool::get_connection_limit() / CONNECTIONS_PER_FILE)
            .clamp(1, MAX_CONCURRENT_FILES);
        Box::pin(checks.try_buffered(concurrency).try_filter_map(|file| ready(Ok(file))))
    }
}

impl FileChecker {
    /// Returns `None` if the version was discarded during the check.
    async fn check_file(self, path: RemotePath, entry: Entry) -> Result<Option<FileHealth>> {
        let segments = list_file_chunks(self.client.parameters().chunk_size, &entry);
        let mut file = FileHealth {
            path,
            entry,
            copy_histogram: Default::default(),
            holder_ids: BTreeSet::new(),
        };
        let mut checks = stream::iter(segments)
            .map(|(segment_id, copies)| self.check_segment(segment_id, copies.chunks))
            .buffer_unordered(MAX_CONCURRENT_SEGMENTS_PER_FILE);
        while let Some((histogram, holder_ids)) = checks.try_next().await? {
            file.copy_histogram = add_histograms(file.copy_histogram, histogram);
            file.holder_ids.extend(holder_ids);
        }
        // Copies are also missing if they were reclaimed, or if this client has lost the network.
        if file.is_at_risk() {
            // At the root, the version is found even if the file was renamed.
            let root = RemotePath::from_volume(file.path.volume.clone());
            match self.client.stat_version(&root, Some(file.entry.version)).await {
                Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
                result => result?,
            };
        }
        Ok(Some(file))
    }

    /// A retry merges several views, so that a stale one hides no holder. Missing copies may be in
    /// another part of a split ring.
    async fn check_segment(
        &self,
        segment_id: SegmentId,
        chunks: ChunkBitmap,
    ) -> Result<(CopyHistogram, Vec<PeerId>)> {
        let hashes = self.client.get_segment_hashes(segment_id, chunks).await?;
        let (histogram, holder_ids) = self.count_copies(segment_id, chunks, &hashes, 1).await?;
        if histogram[..MIN_COPIES.into()].iter().all(|&chunk_count| chunk_count == 0) {
            return Ok((histogram, holder_ids));
        }
        self.count_copies(segment_id, chunks, &hashes, EVERY_SEED_RETRY_COUNT).await
    }

    async fn count_copies(
        &self,
        segment_id: SegmentId,
        chunks: ChunkBitmap,
        hashes: &SegmentHashes,
        retry_count: u32,
    ) -> Result<(CopyHistogram, Vec<PeerId>)> {
        let mut holders = self.client.look_up_holders(segment_id, retry_count).await?;
        holders.retain(|holder| (self.is_counted)(holder));
        let calls =
            holders.iter().map(|holder| self.ask_holder(holder.contact, segment_id, hashes));
        let bitmaps = join_all(calls).await;
        let mut histogram = CopyHistogram::default();
        for chunk_id in segment_id.list_chunks(chunks) {
            let copy_count = bitmaps.iter().filter(|&held| held & chunk_id.bit() != 0).count();
            histogram[copy_count.min(COPY_HISTOGRAM_BUCKETS - 1)] += 1;
        }
        let counted = holders.iter().zip(bitmaps).filter(|(_, held)| held & chunks != 0);
        Ok((histogram, counted.map(|(holder, _)| holder.contact.peer_id).collect()))
    }

    async fn ask_holder(
        &self,
        holder: Contact,
        segment_id: SegmentId,
        hashes: &SegmentHashes,
    ) -> ChunkBitmap {
        let create_permits = || Arc::new(Semaphore::new(MAX_COMPARED_CHUNKS_PER_HOLDER));
        let permits = self.read_permits.lock().entry(holder).or_insert_with(create_permits).clone();
        let _permits = permits.acquire_many(hashes.get_chunks().count_ones()).await;
        if self.silent_peers.lock().contains(&holder) {
            return 0;
        }
        let reply = request_copies(&self.client, holder, segment_id, hashes).await;
        if reply.is_none() && self.silent_peers.lock().insert(holder) {
            let (client, silent_peers) = (self.client.clone(), Arc::downgrade(&self.silent_peers));
            tokio::spawn(async move {
                while silent_peers.strong_count() > 0
                    && request_copies(&client, holder, segment_id, &Default::default())
                        .await
                        .is_none()
                {}
                silent_peers.upgrade().map(|peers| peers.lock().remove(&holder))
            });
        }
        reply.unwrap_or(0)
    }
}

/// Returns the chunks that `holder` confirms with the expected `hashes`, or `None` if the call failed
/// only after a long wait.
async fn request_copies(
    client: &Client,
    holder: Contact,
    segment_id: SegmentId,
    hashes: &SegmentHashes,
) -> Option<ChunkBitmap> {
    let request =
        Request::CompareCopies(vec![(segment_id, hashes.compute_digest(ChunkBitmap::MAX))]);
    let start = BootTime::now();
    let result =
        timeout(PEER_TIMEOUT, client.create_call_driver().confirm_copies(holder, request)).await;
    let response = result.ok().and_then(|result| result.ok());
    match response.and_then(|response| select_equal_copies(response, |_| Some(hashes))) {
        Some(bitmaps) => Some(bitmaps.first().copied().unwrap_or(0)),
        None => (BootTime::now() - start < MIN_SILENCE).then_some(0),
    }
}
