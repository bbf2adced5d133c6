//! Serves the cache to other hosts: its memory as a sharing reader does, and its disk as a holder does.

use std::ops::Range;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use heronfs_exchange::{Backend, BitmapWord, Block, BlockId, BlockProvider, serve_connection};
use heronfs_net::Connection;
use heronfs_proto::read::{LoadRequest, MissingCause, SharingReader, SourceMessage};
use heronfs_proto::{BlobId, BootTime};

use super::HostCache;
use super::shared_files::SharedFiles;

/// Further readers are refused, and use other caches or the holders.
pub(super) const MAX_SERVED_READERS: usize = 64;

impl HostCache {
    /// Answers the requests of another host until `connection` ends.
    pub async fn serve_reader(self: Arc<Self>, connection: Connection) {
        let Ok(_permit) = self.reader_permits.try_acquire() else {
            return connection
                .refuse(&format!("the limit of {MAX_SERVED_READERS} readers is reached"));
        };
        let files = SharedFiles::new(self.clone());
        let backend = CacheBackend { memory: self.exchange.create_sharing_backend(), files };
        serve_connection(&self.network, &self.uplink, connection, backend).await;
    }
}

/// Adds the cache files to the blocks that the exchange has in `memory`.
struct CacheBackend<Memory> {
    memory: Memory,
    files: SharedFiles,
}

struct CacheProvider<'a> {
    memory: &'a mut dyn BlockProvider,
    files: &'a mut SharedFiles,
}

impl<Memory: Backend> Backend for CacheBackend<Memory> {
    fn with_provider<T>(&mut self, operation: impl FnOnce(&mut dyn BlockProvider) -> T) -> T {
        let files = &mut self.files;
        self.memory.with_provider(|memory| operation(&mut CacheProvider { memory, files }))
    }

    async fn wait_for_event(&mut self) {
        self.files.wait_for_load().await;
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
        let read_file = |cause| self.files.read_block(now, block_id).ok_or(cause);
        self.memory.read_block(now, block_id).map(|result| result.or_else(read_file))
    }

    fn join_blob(
        &mut self,
        now: BootTime,
        blob_id: BlobId,
        reader: Option<SharingReader>,
    ) -> Vec<SharingReader> {
        self.memory.join_blob(now, blob_id, reader)
    }

    fn load_blocks(&mut self, _: BootTime, request: LoadRequest) {
        let block_id = BlockId { blob_id: request.blob_id, index: request.blocks.start };
        self.files.start_load(block_id, Duration::from_micros(request.slack_micros.into()));
    }

    fn unload_blocks(&mut self, blob_id: BlobId, blocks: Range<u32>) {
        self.files.cancel_load(BlockId { blob_id, index: blocks.start });
    }

    fn report_corrupt_block(&mut self, block_id: BlockId) {
        self.files.remove_sent_chunk(block_id);
    }

    fn close_blob(&mut self, blob_id: BlobId) {
        self.files.close_blob(blob_id);
    }

    fn read_bitmap(&mut self, now: BootTime, blob_id: BlobId, words: &mut [BitmapWord]) {
        self.memory.read_bitmap(now, blob_id, words);
        self.files.add_to_bitmap(now, blob_id, words);
    }

    fn get_advertise_interval(&self) -> Duration {
        self.memory.get_advertise_interval()
    }

    fn poll_message(&mut self) -> Option<SourceMessage> {
        self.files.poll_status().map(SourceMessage::Status)
    }
}
