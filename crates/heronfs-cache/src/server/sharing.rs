//! Serves the cache to other hosts, in the protocol of a sharing reader.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use heronfs_exchange::{Backend, Bitmap, Block, BlockId, BlockProvider, serve_connection};
use heronfs_net::Connection;
use heronfs_proto::read::{MissingCause, SharingReader};
use heronfs_proto::{BlobId, BootTime};
use rustix::buffer::spare_capacity;
use tokio_util::task::AbortOnDropHandle;

use super::HostCache;
use super::disk_read::StoredRun;
use super::store::get_record_offset;
use crate::record::{RECORD_BYTES, decode_record};

/// Further readers are refused, and use other caches or the holders.
pub(super) const MAX_SERVED_READERS: usize = 64;
/// The readers of a swarm interleave a few chunks.
const MAX_OPEN_RUNS: usize = 6;
/// After the disk could not deliver a block, a connection offers no file for this long.
const REFUSAL_TIME: Duration = Duration::from_secs(5);

impl HostCache {
    /// Answers the requests of another host until `connection` ends.
    pub async fn serve_reader(self: Arc<Self>, connection: Connection) {
        let Ok(_permit) = self.reader_permits.try_acquire() else {
            return connection
                .refuse(&format!("the limit of {MAX_SERVED_READERS} readers is reached"));
        };
        let files = CacheFiles {
            cache: self.clone(),
            open_runs: VecDeque::new(),
            opening: None,
            refused_until: BootTime::ZERO,
        };
        let backend = CacheBackend { memory: self.exchange.create_sharing_backend(), files };
        serve_connection(&self.network, &self.uplink, connection, backend).await;
    }
}

/// Adds the cache files to the blocks that the exchange has in `memory`.
struct CacheBackend<Memory> {
    memory: Memory,
    files: CacheFiles,
}

struct CacheProvider<'a> {
    memory: &'a mut dyn BlockProvider,
    files: &'a mut CacheFiles,
}

struct CacheFiles {
    cache: Arc<HostCache>,
    /// With the time of loading. The oldest is first.
    open_runs: VecDeque<StoredRun>,
    opening: Option<AbortOnDropHandle<Option<StoredRun>>>,
    refused_until: BootTime,
}

impl<Memory: Backend> Backend for CacheBackend<Memory> {
    fn with_provider<T>(&mut self, operation: impl FnOnce(&mut dyn BlockProvider) -> T) -> T {
        let files = &mut self.files;
        self.memory.with_provider(|memory| operation(&mut CacheProvider { memory, files }))
    }

    async fn wait_for_event(&mut self) {
        let Some(opening) = &mut self.files.opening else { return std::future::pending().await };
        match opening.await {
            Ok(Some(run)) => self.files.open_runs.push_back(run),
            _ => self.files.refused_until = BootTime::now() + REFUSAL_TIME,
        }
        self.files.opening = None;
    }

    async fn wait_for_bandwidth(&self, byte_count: usize) {
        self.files.cache.counters.lock().served_bytes += byte_count as u64;
        self.files.cache.host.wait_for_bandwidth(byte_count).await;
    }
}

impl BlockProvider for CacheProvider<'_> {
    fn read_block(
        &mut self,
        now: BootTime,
        block_id: BlockId,
    ) -> Poll<Result<Block, MissingCause>> {
        match self.memory.read_block(now, block_id) {
            Poll::Ready(Err(cause)) => {
                self.files.read_block(now, block_id).map(|it| it.ok_or(cause))
            }
            result => result,
        }
    }

    fn join_blob(
        &mut self,
        now: BootTime,
        blob_id: BlobId,
        reader: Option<SharingReader>,
    ) -> Vec<SharingReader> {
        self.memory.join_blob(now, blob_id, reader)
    }

    fn report_corrupt_block(&mut self, block_id: BlockId) {
        let cache = &self.files.cache;
        let (store, chunk_id) =
            (cache.store.clone(), block_id.get_chunk_id(cache.get_chunk_size()));
        // Only a chunk that was just sent is removed, which bounds the number of tasks.
        if let Some(index) = self.files.open_runs.iter().position(|run| run.chunk_id == chunk_id) {
            self.files.open_runs.remove(index);
            tokio::task::spawn_blocking(move || store.remove_chunk(chunk_id));
        }
    }

    fn read_bitmap(&self, blob_id: BlobId, first_word_index: u32) -> Bitmap {
        let (mut bitmap, cache) =
            (self.memory.read_bitmap(blob_id, first_word_index), &self.files.cache);
        if BootTime::now() >= self.files.refused_until {
            let inventory = cache.store.lock_inventory();
            for (word, word_index) in bitmap.iter_mut().zip(first_word_index..) {
                *word |= inventory.get_word(blob_id, word_index, cache.get_chunk_size());
            }
        }
        bitmap
    }
}

impl CacheFiles {
    fn read_block(&mut self, now: BootTime, block_id: BlockId) -> Poll<Option<Block>> {
        let chunk_size = self.cache.get_chunk_size();
        let (chunk_id, leaf_index) =
            (block_id.get_chunk_id(chunk_size), block_id.get_leaf_index(chunk_size));
        let offset = get_record_offset(leaf_index);
        self.open_runs.retain(|run| run.is_recent(now));
        self.open_runs.drain(..self.open_runs.len().saturating_sub(MAX_OPEN_RUNS));
        let mut runs = self.open_runs.iter();
        if let Some(run) = runs.find(|run| run.chunk_id == chunk_id && run.range.contains(&offset))
        {
            let mut record = Vec::with_capacity(RECORD_BYTES);
            let result = rustix::io::pread(&*run.file, spare_capacity(&mut record), offset);
            return Poll::Ready(result.ok().and_then(|_| decode_record(&record.into())));
        }
        if self.opening.is_none() {
            let range = self.cache.store.lock_inventory().find_run(chunk_id, leaf_index);
            // After a crash an earlier record can be short, and the run then ends before `offset`.
            let range = range.filter(|range| range.contains(&offset));
            let Some(range) = range.filter(|_| now >= self.refused_until) else {
                return Poll::Ready(None);
            };
            let cache = self.cache.clone();
            let opening = tokio::spawn(async move { cache.open_run(chunk_id, range, false).await });
            self.opening = Some(AbortOnDropHandle::new(opening));
        }
        Poll::Pending
    }
}
