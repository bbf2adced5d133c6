//! Gives the block server access to the store, and re-hashes the chunks that readers report.

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use heronfs_exchange::{
    CachedBlocks, ChunkSource, DiskClass, DiskJob, DiskRead, DiskStatus, LoadedBlocks,
};
use heronfs_proto::transfer::TrafficClass;
use heronfs_proto::{BootTime, ChunkId};
use heronfs_store::{BlockRead, Store};
use parking_lot::Mutex;

use super::data_plane::DataPlane;
use super::disk::Priority;
use super::limiter::PullTicket;
use crate::repair_rate::Direction;

/// Further reports are ignored while this many re-hashes run. The next read repeats them.
const MAX_SUSPECT_COUNT: usize = 64;
/// Copying this many blocks from the page cache takes less time than waking a disk thread.
const MAX_INLINE_BLOCKS: usize = 8;

#[derive(Debug)]
struct CachedFile(BlockRead);

impl CachedBlocks for CachedFile {
    fn read_block(&self, leaf_index: u32) -> Option<Bytes> {
        self.0.read_cached_block(leaf_index)
    }
}

pub(super) struct StoredChunks {
    plane: Arc<DataPlane>,
    suspect_ids: Arc<Mutex<BTreeSet<ChunkId>>>,
}

impl StoredChunks {
    pub(super) fn new(plane: Arc<DataPlane>) -> Self {
        Self { plane, suspect_ids: Arc::default() }
    }
}

impl ChunkSource for StoredChunks {
    type PullTicket = PullTicket;

    async fn read_blocks(
        &self,
        read: DiskRead,
        on_queued: impl FnOnce(Duration) + Send,
    ) -> Option<LoadedBlocks> {
        let (disk, chunk_id) = (&self.plane.disk, read.id.chunk_id);
        let chunk_length = disk.store().get_chunk_length(chunk_id)?;
        if read.leaves.len() <= MAX_INLINE_BLOCKS
            && let Some((data, hashes)) =
                disk.store().read_cached_blocks(chunk_id, read.leaves.clone())
        {
            return Some(LoadedBlocks::new(data, chunk_length, hashes));
        }
        let read_cached = move |store: &Store| match store.prepare_read(chunk_id, read.leaves) {
            Ok(file) if file.is_cached() => {
                ControlFlow::Break(file.read_block_hashes().map(|hashes| {
                    LoadedBlocks::from_page_cache(CachedFile(file), chunk_length, hashes)
                }))
            }
            Ok(file) => ControlFlow::Continue(file),
            Err(error) => ControlFlow::Break(Err(error)),
        };
        let result = match disk.run_blocking(Priority::Foreground, read_cached).await {
            ControlFlow::Break(result) => result,
            ControlFlow::Continue(file) => {
                let (class, byte_count) = (read.class, file.byte_count());
                on_queued(disk.get_status(BootTime::now(), class, byte_count).get_total_delay());
                let job = DiskJob { class, byte_count, is_write: false };
                let result = disk.run_queued(job, move |_| file.read_blocks()).await;
                result.map(|(data, hashes)| LoadedBlocks::new(data, chunk_length, hashes))
            }
        };
        result.inspect_err(|_| self.report_suspect_chunk(chunk_id)).ok()
    }

    fn get_disk_status(&self, now: BootTime) -> DiskStatus {
        let disk = &self.plane.disk;
        disk.get_status(now, DiskClass::Reader(Duration::MAX), disk.store().chunk_size().bytes())
    }

    fn report_suspect_chunk(&self, chunk_id: ChunkId) {
        let mut suspect_ids = self.suspect_ids.lock();
        if suspect_ids.len() < MAX_SUSPECT_COUNT && suspect_ids.insert(chunk_id) {
            let (plane, suspect_ids) = (self.plane.clone(), self.suspect_ids.clone());
            tokio::spawn(async move {
                plane.verify_chunk(DiskClass::Replication(TrafficClass::Repair), chunk_id).await;
                suspect_ids.lock().remove(&chunk_id);
            });
        }
    }

    fn issue_pull_ticket(&self, class: TrafficClass, chunk_id: ChunkId) -> PullTicket {
        self.plane.limiter.issue_ticket(class, chunk_id)
    }

    async fn wait_for_bandwidth(&self, ticket: Option<PullTicket>, byte_count: usize) {
        let limiter = &self.plane.limiter;
        match ticket {
            Some(ticket) => limiter.wait_for_pull(Direction::Send, ticket, byte_count).await,
            None => limiter.wait_for_bandwidth(Direction::Send, byte_count).await,
        }
    }
}
