//! The model of a volume: its index, and the chunks on its holders' disks.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use heronfs_cache::{DiskAccess, Host};
use heronfs_exchange::{ChunkSource, DiskRead, DiskStatus, Extent, LoadedBlocks, Locator};
use heronfs_proto::control::Holder;
use heronfs_proto::hash_tree::{hash_blocks, merge_hashes};
use heronfs_proto::transfer::TrafficClass;
use heronfs_proto::{
    BLOCK_BYTES, BlobId, BootTime, Capability, ChunkId, ChunkSize, SegmentId, VolumeId,
};
use parking_lot::Mutex;
use tokio::time::sleep;

pub const VOLUME_ID: VolumeId = VolumeId(1);
pub const CHUNK_BYTES: usize = 4 * BLOCK_BYTES;

pub fn get_chunk_size() -> ChunkSize {
    ChunkSize::try_from(CHUNK_BYTES as u64).unwrap()
}

/// The content of a file, within one segment.
#[derive(Clone)]
pub struct Blob {
    pub id: BlobId,
    pub content: Bytes,
}

impl Blob {
    /// No two blocks of any blobs are equal.
    pub fn new(sequence: u64, length: usize) -> Self {
        let fill_block =
            |index: u64| (sequence << 32 | index).to_le_bytes().repeat(BLOCK_BYTES / 8);
        let blocks: Vec<_> = (0..length.div_ceil(BLOCK_BYTES) as u64).map(fill_block).collect();
        let id = BlobId { volume_id: VOLUME_ID, epoch: 0, sequence };
        Self { id, content: Bytes::from(blocks.concat()).slice(..length) }
    }

    pub fn count_blocks(&self) -> u32 {
        self.content.len().div_ceil(BLOCK_BYTES) as u32
    }

    /// Returns the extent from the block `start` to the end.
    pub fn build_extent(&self, start: u32, capability: Capability) -> Extent {
        let chunks = self.content.chunks(CHUNK_BYTES).zip(0..);
        let chunk_hashes = (chunks.skip(start as usize * BLOCK_BYTES / CHUNK_BYTES))
            .map(|(data, index)| merge_hashes(&hash_blocks(get_chunk_size(), index, data)))
            .collect();
        Extent {
            segment_id: SegmentId { blob_id: self.id, index: 0 },
            blob_length: self.content.len() as u64,
            blocks: start..self.count_blocks(),
            chunk_hashes,
            capability,
        }
    }
}

#[derive(Default)]
pub struct VolumeState {
    /// The current blob of each file. Every other blob is dead.
    pub files: BTreeMap<u32, Blob>,
    pub holders: Vec<Holder>,
    /// The time that the cache's disk takes for one read.
    pub cache_read_time: Duration,
    /// The rate of the link of the cache's host, in bytes per second.
    pub link_capacity: u64,
    /// The time for which a connection sends one block.
    pub block_time: Duration,
    /// No holder has read the first chunk of any blob before this time.
    pub first_chunk_at: BootTime,
    /// The blocks that holders have sent.
    pub sent_block_count: u32,
    /// The disk reads of holders that began within a chunk.
    pub partial_read_count: u32,
}

#[derive(Clone, Default)]
pub struct Volume(pub Arc<Mutex<VolumeState>>);

impl Volume {
    pub fn find_live_blob(&self, blob_id: BlobId) -> Option<Blob> {
        self.0.lock().files.values().find(|blob| blob.id == blob_id).cloned()
    }
}

impl Host for Volume {
    fn create_locator(&self) -> Locator {
        let holders = self.0.lock().holders.clone();
        Arc::new(move |_, _| ready(holders.clone()).boxed())
    }

    fn list_dead_blobs(&self, mut blob_ids: Vec<BlobId>) -> BoxFuture<'_, Vec<BlobId>> {
        blob_ids.retain(|&blob_id| self.find_live_blob(blob_id).is_none());
        ready(blob_ids).boxed()
    }

    fn get_sweep_interval(&self, _: u32) -> BoxFuture<'_, Duration> {
        ready(Duration::ZERO).boxed()
    }

    fn run_disk_job(&self, access: DiskAccess, job: Box<dyn FnOnce() + Send>) -> BoxFuture<'_, ()> {
        let duration = self.0.lock().cache_read_time * u32::from(access != DiskAccess::Write);
        sleep(duration).map(|()| job()).boxed()
    }

    fn get_disk_status(&self) -> DiskStatus {
        // A stall is not foreseen.
        let read_time = Some(self.0.lock().cache_read_time).filter(|time| time.as_secs() == 0);
        DiskStatus { read_time: read_time.unwrap_or_default(), ..DiskStatus::default() }
    }

    fn get_link_capacity(&self) -> u64 {
        self.0.lock().link_capacity
    }
}

impl ChunkSource for Volume {
    type PullTicket = ();

    fn read_cached_blocks(&self, _: &DiskRead) -> Option<LoadedBlocks> {
        None
    }

    async fn read_blocks(
        &self,
        DiskRead { id, leaves, .. }: DiskRead,
        on_queued: impl FnOnce(Duration) + Send,
    ) -> Option<LoadedBlocks> {
        let ChunkId { blob_id, index } = id.chunk_id;
        self.0.lock().partial_read_count += u32::from(leaves.start > 0);
        let delay = self.0.lock().first_chunk_at - BootTime::now();
        if index == 0 && !delay.is_zero() {
            on_queued(delay);
            sleep(delay).await;
        }
        let content = self.find_live_blob(blob_id)?.content;
        let chunk = content.slice_ref(content.chunks(CHUNK_BYTES).nth(index as usize)?);
        let block_hashes = hash_blocks(get_chunk_size(), index, &chunk);
        let data = chunk.slice(leaves.start as usize * BLOCK_BYTES..);
        Some(LoadedBlocks::new(data, chunk.len() as u32, block_hashes))
    }

    fn get_disk_status(&self, _: BootTime) -> DiskStatus {
        DiskStatus::default()
    }

    fn report_suspect_chunk(&self, chunk_id: ChunkId) {
        panic!("a holder's intact chunk {chunk_id} was reported as corrupt");
    }

    fn issue_pull_ticket(&self, _: TrafficClass, _: ChunkId) {}

    async fn wait_for_bandwidth(&self, _: Option<()>, _: usize) {
        let block_time = self.0.lock().block_time;
        sleep(block_time).await;
        self.0.lock().sent_block_count += 1;
    }
}
