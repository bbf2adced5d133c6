//! Gives the block server access to the store, and re-hashes the chunks that readers report.

use std::collections::BTreeSet;
use std::ops::{ControlFlow, Range};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use heronfs_exchange::{
    CachedBlocks, ChunkSource, DiskClass, DiskJob, DiskRead, DiskStatus, LoadedBlocks,
};
use heronfs_proto::transfer::TrafficClass;
use heronfs_proto::{BootTime, ChunkId, PeerId};
use heronfs_store::{BlockRead, Store, StoreError};
use parking_lot::Mutex;

use super::data_plane::DataPlane;
use super::disk::{Disk, Priority};
use super::limiter::PullTicket;
use crate::repair_rate::Direction;

/// Further reports are ignored while this many re-hashes run. The next read repeats them.
const MAX_SUSPECT_COUNT: usize = 64;

#[derive(Debug)]
struct CachedFile(BlockRead);

impl CachedBlocks for CachedFile {
    fn read_block(&self, leaf_index: u32) -> Option<Bytes> {
        self.0.read_cached_block(leaf_index)
    }
}

/// `file` has its blocks and its trailer in the page cache.
fn load_cached_blocks(file: BlockRead) -> Result<LoadedBlocks, StoreError> {
    let (chunk_length, tree) = (file.get_chunk_length(), file.read_chunk_tree()?);
    Ok(LoadedBlocks::from_page_cache(CachedFile(file), chunk_length, tree))
}

fn copy_blocks(file: &BlockRead) -> Result<LoadedBlocks, StoreError> {
    let (data, hashes) = file.read_blocks()?;
    Ok(LoadedBlocks::new(data, file.get_chunk_length(), hashes))
}

/// Runs on the caller's thread. Its `open` can still hang, in a permission check.
fn open_cached_blocks(disk: &Disk, chunk_id: ChunkId, leaves: Range<u32>) -> Option<LoadedBlocks> {
    let _running = disk.running.start_operation();
    load_cached_blocks(disk.store().prepare_cached_read(chunk_id, leaves)?).ok()
}

/// Returns the result if the page cache has `leaves`, and otherwise the file from which to read them.
async fn open_blocks(
    disk: &Disk,
    chunk_id: ChunkId,
    leaves: Range<u32>,
) -> ControlFlow<Result<LoadedBlocks, StoreError>, BlockRead> {
    // The monitor only calls `stat`, which the kernel can answer from memory while `open` hangs.
    let running = disk.running.start_operation();
    let read_cached = move |store: &Store| {
        let _running = running;
        match store.prepare_read(chunk_id, leaves) {
            Ok(file) if file.is_cached() => ControlFlow::Break(load_cached_blocks(file)),
            Ok(file) => ControlFlow::Continue(file),
            Err(error) => ControlFlow::Break(Err(error)),
        }
    };
    let result = disk.run_chunk_operation(Priority::Foreground, read_cached).await;
    result.unwrap_or(ControlFlow::Break(Err(StoreError::NotFound(chunk_id))))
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

    fn read_cached_blocks(&self, read: &DiskRead) -> Option<LoadedBlocks> {
        let disk = self.plane.disks.find_disk(read.id.chunk_id)?;
        open_cached_blocks(disk, read.id.chunk_id, read.leaves.clone())
    }

    async fn read_blocks(
        &self,
        read: DiskRead,
        on_queued: impl FnOnce(Duration) + Send,
    ) -> Option<LoadedBlocks> {
        let chunk_id = read.id.chunk_id;
        let disk = self.plane.disks.find_disk(chunk_id)?;
        let result = match open_blocks(disk, chunk_id, read.leaves).await {
            ControlFlow::Break(result) => result,
            ControlFlow::Continue(file) => {
                let (class, byte_count) = (read.class, file.byte_count());
                on_queued(disk.get_status(BootTime::now(), class, byte_count).get_total_delay());
                let job = DiskJob { class, byte_count, is_write: false };
                disk.run_chunk_job(job, move |_| copy_blocks(&file)).await?
            }
        };
        result.inspect_err(|_| self.report_suspect_chunk(chunk_id)).ok()
    }

    fn get_disk_status(&self, now: BootTime) -> DiskStatus {
        self.plane.disks.get_chunk_status(now)
    }

    fn report_suspect_chunk(&self, chunk_id: ChunkId) {
        let mut suspect_ids = self.suspect_ids.lock();
        if suspect_ids.len() < MAX_SUSPECT_COUNT && suspect_ids.insert(chunk_id) {
            let (plane, suspect_ids) = (self.plane.clone(), self.suspect_ids.clone());
            tokio::spawn(async move {
                plane.verify_chunk(DiskClass::Replication(TrafficClass::Repair), chunk_id).await;
                // A chunk that matches its trailer can still differ from the reader's hash.
                plane
                    .core
                    .send_input(crate::PeerInput::CompareSegment(chunk_id.segment_id()))
                    .await;
                suspect_ids.lock().remove(&chunk_id);
            });
        }
    }

    async fn permits_pulls(&self, peer_id: PeerId) -> bool {
        let permits_pulls = move |core: &mut crate::PeerCore| core.replica().gossips_to(peer_id);
        self.plane.core.access_core(permits_pulls).await.unwrap_or(false)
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

#[cfg(test)]
mod tests {
    use std::fs;
    use std::path::{Path, PathBuf};

    use heronfs_proto::hash_tree::hash_blocks;
    use heronfs_proto::{BlobId, VolumeId};
    use rustix::fs::{CWD, Mode, mkfifoat};
    use tokio::time::timeout;

    use super::*;

    /// Stores a chunk whose `open` waits until a writer opens the returned FIFO.
    fn create_hanging_chunk(directory: &Path, store: &Store) -> (ChunkId, PathBuf) {
        let blob_id = BlobId { volume_id: VolumeId(1), epoch: 0, sequence: 1 };
        let (chunk_id, hashes) =
            (ChunkId { blob_id, index: 0 }, hash_blocks(store.chunk_size(), 0, b"x"));
        store.write_verified_chunk(chunk_id, &[b"x"], hashes).unwrap();
        let path = fs::read_dir(directory.join("chunks")).unwrap().next().unwrap();
        let path = path.unwrap().path();
        fs::remove_file(&path).unwrap();
        mkfifoat(CWD, &path, Mode::RWXU).unwrap();
        (chunk_id, path)
    }

    #[tokio::test]
    async fn hung_open_of_a_cached_read_counts_as_running() {
        let (directory, plane, _commands) =
            DataPlane::create_for_test(&tokio::runtime::Handle::current());
        let (chunk_id, path) = create_hanging_chunk(directory.path(), plane.disk.store());
        let disk = plane.disk.clone();
        let reader =
            std::thread::spawn(move || open_cached_blocks(&disk, chunk_id, 0..1).is_none());
        let wait_until_running = async {
            while plane.disk.running.get_longest_duration().is_zero() {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
        };
        let result = timeout(Duration::from_secs(30), wait_until_running).await;
        let _writer = fs::File::options().read(true).write(true).open(&path).unwrap();
        assert!(reader.join().unwrap());
        result.expect("the open counts as running");
    }

    #[tokio::test]
    async fn hung_open_counts_as_running_after_its_read_is_cancelled() {
        let (directory, plane, _commands) =
            DataPlane::create_for_test(&tokio::runtime::Handle::current());
        let disk = &plane.disk;
        let (chunk_id, path) = create_hanging_chunk(directory.path(), disk.store());
        let read_timeout = Duration::from_millis(20);
        assert!(timeout(read_timeout, open_blocks(disk, chunk_id, 0..1)).await.is_err());
        let duration = disk.running.get_longest_duration();
        fs::File::options().write(true).open(&path).unwrap();
        assert!(duration > Duration::ZERO);
    }
}
