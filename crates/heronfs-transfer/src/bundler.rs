//! Sends the concurrent small chunks of a pack as one upload, a [`Bundle`].
//!
//! Each upload costs every holder a stream, a task, two round trips to its core and a directory fsync,
//! whatever its length. A bundle is one chunk to the chain, so it has the same bypasses and retries.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared, WeakShared};
use heronfs_proto::hash_tree::hash_blocks;
use heronfs_proto::transfer::Bundle;
use heronfs_proto::{ChunkBitmap, ChunkId, ChunkSize, SegmentId};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio_util::task::{AbortOnDropHandle, TaskTracker};

use crate::{Chain, OutgoingChunk, StoredCopies, UploadError, Uploader};

/// While at most this many small chunks are in progress, each is sent alone and at once.
const MAX_UNBUNDLED_COUNT: usize = 4;
/// An incomplete bundle collects chunks while other uploads run, whose end may let the writer start
/// further files, but for at most this long.
const MAX_COLLECTION_DURATION: Duration = Duration::from_millis(20);
/// A longer bundle would save little for each byte.
const MAX_BUNDLE_BYTES: u64 = 512 << 10;

type Holders = Result<StoredCopies, UploadError>;
type PendingHolders = BoxFuture<'static, Holders>;

/// Uploads the chunks of packed blobs.
pub struct Bundler {
    uploader: Uploader,
    chunk_size: ChunkSize,
    /// Counts the small chunks in progress.
    chunks: TaskTracker,
    /// Counts the uploads that have started. It is closed, so that `wait` ends when there is none.
    uploads: TaskTracker,
    /// The last bundle of each pack. Finished ones are removed when another is added.
    last_bundles: Mutex<BTreeMap<SegmentId, LastBundle>>,
}

struct LastBundle {
    /// It is emptied when the upload starts.
    chunks: Arc<Mutex<BTreeMap<ChunkId, OutgoingChunk>>>,
    /// Its chunks, and those of the bundles that it has followed.
    pack_chunks: ChunkBitmap,
    /// The upload is cancelled once none of its chunks waits for this.
    holders: WeakShared<PendingHolders>,
    start: Arc<Notify>,
}

impl Bundler {
    /// Creates a bundler for a cluster with `chunk_size`.
    pub fn new(uploader: Uploader, chunk_size: ChunkSize) -> Self {
        let (chunks, uploads) = (TaskTracker::new(), TaskTracker::new());
        uploads.close();
        Self { uploader, chunk_size, chunks, uploads, last_bundles: Mutex::default() }
    }

    /// Returns whether `chunk` may be passed to [`Self::upload_chunk`].
    pub fn accepts_chunk(chunk: &OutgoingChunk) -> bool {
        Bundle::can_include(chunk.chunk_id, chunk.data.len())
    }

    /// Like [`Uploader::upload_chunk`], but the chunk may share the chain and the result of others in
    /// its pack. It is then still sent after the future is dropped.
    pub async fn upload_chunk(&self, chain: &Chain, chunk: OutgoingChunk) -> Holders {
        let (chunk_id, _token) = (chunk.chunk_id, self.chunks.token());
        if self.chunks.len() <= MAX_UNBUNDLED_COUNT {
            return self
                .uploads
                .track_future(self.uploader.upload_queued_chunk(chain, chunk, None))
                .await;
        }
        self.add_chunk(chain, chunk).await.map_err(|error| match error {
            UploadError::Denied(_) => UploadError::Denied(chunk_id),
            UploadError::TooFewHolders { stored_count, failure, .. } => {
                UploadError::TooFewHolders { chunk_id, stored_count, failure }
            }
        })
    }

    fn add_chunk(&self, chain: &Chain, chunk: OutgoingChunk) -> Shared<PendingHolders> {
        let (segment_id, mut last_bundles) =
            (chunk.chunk_id.segment_id(), self.last_bundles.lock());
        let mut pack_chunks = chunk.chunk_id.bit();
        if let Some(last) = last_bundles.get_mut(&segment_id) {
            pack_chunks |= last.pack_chunks;
            let mut chunks = last.chunks.lock();
            let holders = last.holders.upgrade().filter(|_| self.can_extend(&chunks, &chunk));
            if holders.is_none() || pack_chunks == ChunkBitmap::MAX {
                last.start.notify_one();
            }
            if let Some(holders) = holders {
                chunks.insert(chunk.chunk_id, chunk);
                last.pack_chunks = pack_chunks;
                return holders;
            }
        }
        let (bundle, holders) = self.spawn_bundle(chain.clone(), chunk, pack_chunks);
        last_bundles.retain(|_, it| it.holders.upgrade().is_some());
        last_bundles.insert(segment_id, bundle);
        holders
    }

    fn can_extend(&self, chunks: &BTreeMap<ChunkId, OutgoingChunk>, chunk: &OutgoingChunk) -> bool {
        let byte_count: usize = chunks.values().chain([chunk]).map(|it| it.data.len()).sum();
        byte_count as u64 <= MAX_BUNDLE_BYTES.min(self.chunk_size.bytes())
            && !chunks.contains_key(&chunk.chunk_id)
            && chunks.values().next().is_some_and(|first| first.capability == chunk.capability)
    }

    fn spawn_bundle(
        &self,
        chain: Chain,
        first_chunk: OutgoingChunk,
        pack_chunks: ChunkBitmap,
    ) -> (LastBundle, Shared<PendingHolders>) {
        let (chunk_id, start) = (first_chunk.chunk_id, Arc::new(Notify::new()));
        let chunks = Arc::new(Mutex::new(BTreeMap::from([(chunk_id, first_chunk)])));
        let (uploader, uploads) = (self.uploader.clone(), self.uploads.clone());
        let (task_chunks, task_start, chunk_size) =
            (chunks.clone(), start.clone(), self.chunk_size);
        // In a task of its own, an event of the chain does not wake the task of every chunk.
        let task = AbortOnDropHandle::new(tokio::spawn(async move {
            tokio::select! {
                () = task_start.notified() => {}
                () = uploads.wait() => {}
                () = tokio::time::sleep(MAX_COLLECTION_DURATION) => {}
            }
            let chunks = Vec::from_iter(std::mem::take(&mut *task_chunks.lock()).into_values());
            let (chunk, bundle) = concatenate_chunks(chunk_size, chunks);
            uploads.track_future(uploader.upload_bundle(&chain, chunk, bundle, None)).await
        }));
        let holders = task.map(move |result| match result.map_err(|it| it.try_into_panic()) {
            Ok(holders) => holders,
            Err(Ok(payload)) => std::panic::resume_unwind(payload),
            // The runtime is shutting down.
            Err(Err(_)) => {
                Err(UploadError::TooFewHolders { chunk_id, stored_count: 0, failure: None })
            }
        });
        let holders = holders.boxed().shared();
        let weak_holders = holders.downgrade().expect("the future has not been polled");
        (LastBundle { chunks, pack_chunks, holders: weak_holders, start }, holders)
    }
}

/// `chunks` are one or more of one pack, in increasing order.
fn concatenate_chunks(
    chunk_size: ChunkSize,
    mut chunks: Vec<OutgoingChunk>,
) -> (OutgoingChunk, Option<Bundle>) {
    if chunks.len() == 1 {
        return (chunks.remove(0), None);
    }
    let bundle = Bundle {
        chunks: chunks.iter().fold(0, |bitmap, chunk| bitmap | chunk.chunk_id.bit()),
        lengths: chunks.iter().map(|chunk| chunk.data.len() as u32).collect(),
    };
    let data = Vec::from_iter(chunks.iter().map(|chunk| &*chunk.data)).concat();
    let block_hashes = hash_blocks(chunk_size, 0, &data);
    (OutgoingChunk { data: data.into(), block_hashes, ..chunks.swap_remove(0) }, Some(bundle))
}
