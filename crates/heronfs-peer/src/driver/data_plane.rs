//! The state that transfers, reads and disk work share. None of it runs on the control thread.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use heronfs_exchange::{DiskClass, DiskJob};
use heronfs_net::Network;
use heronfs_proto::hash_tree::merge_hashes;
use heronfs_proto::transfer::{TrafficClass, UploadFailure};
use heronfs_proto::{BLOCK_BYTES, BootTime, ChunkBitmap, ChunkId, Hash, SegmentHashes, SegmentId};
use heronfs_replica::{ChunkRead, ChunkReadResult};
use heronfs_store::{Store, StoreError, VerifiedChunk};
use tokio::sync::{mpsc, oneshot};

use super::disk::{Disk, Priority};
use super::disk_set::DiskSet;
use super::limiter::Limiter;
use super::pull::SharedPullState;
use super::running_writes::RunningWrites;
use crate::{PeerCore, PeerInput};

/// A job of a [`ChunkRead`] re-hashes this many chunks, because each job waits seconds behind busy readers.
const MAX_CHUNKS_PER_JOB: usize = 16;
/// It starts no further chunk after this long, which bounds the delay of those readers.
const MAX_JOB_DURATION: Duration = Duration::from_secs(1);

/// Work for the control thread, which owns the [`PeerCore`].
#[expect(clippy::large_enum_variant, reason = "the large variant is the frequent one")]
pub(super) enum CoreCommand {
    Input(PeerInput),
    Access(Box<dyn FnOnce(&mut PeerCore) + Send>),
}

/// The way from other threads to the [`PeerCore`]. Senders wait while its queue is full.
#[derive(Clone)]
pub(super) struct CoreHandle(pub mpsc::Sender<CoreCommand>);

impl CoreHandle {
    /// Queues `input`. It is lost only if the peer is exiting.
    pub(super) async fn send_input(&self, input: PeerInput) {
        let _ = self.0.send(CoreCommand::Input(input)).await;
    }

    /// Runs `operation` on the control thread. Returns `None` if the peer is exiting.
    pub(super) async fn access_core<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&mut PeerCore) -> T + Send + 'static,
    ) -> Option<T> {
        let (sender, receiver) = oneshot::channel();
        let operation = move |core: &mut PeerCore| drop(sender.send(operation(core)));
        self.0.send(CoreCommand::Access(Box::new(operation))).await.ok()?;
        receiver.await.ok()
    }
}

pub(super) struct DataPlane {
    pub network: Network,
    pub core: CoreHandle,
    /// The disk of the data directory, which also has the cache and the state files.
    pub disk: Disk,
    /// That one and the disks of the storage directories.
    pub disks: DiskSet,
    pub limiter: Limiter,
    pub pulls: SharedPullState,
    pub writes: RunningWrites,
}

impl DataPlane {
    /// Stores `chunks` on `disk` in one job. After their fsyncs, it returns the IDs of those that are
    /// stored, and a failure unless all are.
    pub(super) async fn write_chunks(
        &self,
        disk: &Disk,
        class: DiskClass,
        chunks: Vec<VerifiedChunk>,
    ) -> (Vec<ChunkId>, Result<(), UploadFailure>) {
        let chunk_id = chunks[0].chunk_id;
        let byte_count = chunks.iter().map(|chunk| chunk.count_bytes() as u64).sum();
        let guards = (chunks.iter()).map(|chunk| {
            self.writes.start_write(chunk.chunk_id, merge_hashes(&chunk.block_hashes))
        });
        let Some(guards) = guards.collect::<Option<Vec<_>>>() else {
            return (Vec::new(), Err(UploadFailure::Invalid));
        };
        // Another write or a move may have ended since the caller selected `disk`.
        let mut holding_disks = chunks.iter().filter_map(|it| self.disks.find_disk(it.chunk_id));
        if holding_disks.any(|other| !Arc::ptr_eq(&other.condition, &disk.condition)) {
            return (Vec::new(), Err(UploadFailure::Busy));
        }
        let write = move |store: &Store| {
            let _guards = guards;
            // A write capability outlives the commit, and must not change committed content.
            let has_other_content = |chunk: &VerifiedChunk| {
                (store.open_chunk(chunk.chunk_id))
                    .is_ok_and(|file| file.chunk_hash() != merge_hashes(&chunk.block_hashes))
            };
            let mut stored_ids = Vec::new();
            let result = match chunks.iter().any(has_other_content) {
                true => Ok(false),
                false => store.write_verified_chunks(chunks, &mut stored_ids).map(|()| true),
            };
            (stored_ids, result)
        };
        let job = DiskJob { class, byte_count, is_write: true };
        let outcome = disk.run_chunk_job(job, write).await;
        super::memory::record_transfer_end();
        let Some((stored_ids, result)) = outcome else {
            return (Vec::new(), Err(UploadFailure::Disk));
        };
        for &chunk_id in &stored_ids {
            // A repetition of a slow write can have gone to another disk.
            self.disks.defer_to_other_disk(disk, chunk_id);
        }
        if disk.store().needs_spare_files() {
            let disk = disk.clone();
            // The writes report the errors of the disk.
            tokio::spawn(async move {
                disk.run_chunk_operation(Priority::Write, Store::refill_spare_files).await
            });
        }
        let result = match result {
            Ok(true) => Ok(()),
            Ok(false) => Err(UploadFailure::Invalid),
            Err(StoreError::Full { .. }) => Err(UploadFailure::NoSpace),
            Err(error) => {
                if !disk.condition.has_write_error.swap(true, Ordering::Relaxed) {
                    tracing::warn!(%chunk_id, %error, "cannot store a chunk");
                }
                Err(UploadFailure::Disk)
            }
        };
        (stored_ids, result)
    }

    /// Re-hashes a chunk from the disk, and withdraws it if it is corrupt, unreadable or missing.
    pub(super) async fn verify_chunk(&self, class: DiskClass, chunk_id: ChunkId) -> VerifyOutcome {
        let verify = move |store: &Store| verify_stored_chunk(store, chunk_id);
        let Some(disk) = self.disks.find_disk(chunk_id) else { return VerifyOutcome::Unknown };
        let byte_count = disk.store().get_chunk_length(chunk_id).unwrap_or(0).into();
        let job = DiskJob { class, byte_count, is_write: false };
        let outcome = disk.run_chunk_job(job, verify).await.unwrap_or(VerifyOutcome::Unknown);
        if outcome == VerifyOutcome::Lost {
            self.withdraw_chunk(disk, chunk_id).await;
        }
        outcome
    }

    /// Reports that `disk` has lost `chunk_id`, unless another disk has it.
    pub(super) async fn withdraw_chunk(&self, disk: &Disk, chunk_id: ChunkId) {
        if !self.disks.defer_to_other_disk(disk, chunk_id) {
            self.core.send_input(PeerInput::ChunkLost(chunk_id)).await;
        }
        disk.condition.scan_request.notify_one();
    }

    /// Performs a [`crate::PeerOutput::ReadChunks`].
    pub(super) async fn read_chunks(self: Arc<Self>, read: ChunkRead) {
        let deadline = BootTime::now() + read.time_limit;
        let reads = self.disks.list_disks().iter().map(|disk| self.read_disk(disk, read, deadline));
        let hashes: SegmentHashes =
            futures::future::join_all(reads).await.into_iter().flatten().collect();
        let intact = hashes.get_chunks() & read.chunks_to_verify;
        let result = ChunkReadResult { id: read.id, hashes, intact };
        self.core.send_input(PeerInput::ChunksRead(result)).await;
    }

    /// Returns the hash of each chunk of `read` on `disk` that passes its check before `deadline`, and
    /// withdraws those that are lost.
    async fn read_disk(
        &self,
        disk: &Disk,
        read: ChunkRead,
        deadline: BootTime,
    ) -> Vec<(ChunkId, Hash)> {
        let is_verified = move |chunk_id: ChunkId| read.chunks_to_verify & chunk_id.bit() != 0;
        let get_bytes = |&chunk_id: &ChunkId| match is_verified(chunk_id) {
            true => disk.store().get_chunk_length(chunk_id).unwrap_or(0).into(),
            false => BLOCK_BYTES as u64,
        };
        let mut chunk_ids =
            disk.list_stored_chunks(read.segment_id, read.chunks | read.chunks_to_verify);
        let mut hashes = Vec::new();
        while !chunk_ids.is_empty() && BootTime::now() < deadline {
            let max_count = if is_verified(chunk_ids[0]) { MAX_CHUNKS_PER_JOB } else { usize::MAX };
            let batch = chunk_ids[..chunk_ids.len().min(max_count)].to_vec();
            let may_start = Arc::new(AtomicBool::new(true));
            let may_cancel = may_start.clone();
            let class = DiskClass::Replication(TrafficClass::Background);
            let job =
                DiskJob { class, byte_count: batch.iter().map(get_bytes).sum(), is_write: false };
            let read_batch = move |store: &Store| {
                let (end_time, mut results) =
                    (deadline.min(BootTime::now() + MAX_JOB_DURATION), Vec::new());
                let is_started = may_start.swap(false, Ordering::Relaxed);
                for chunk_id in batch.into_iter().filter(|_| is_started) {
                    let outcome =
                        is_verified(chunk_id).then(|| verify_stored_chunk(store, chunk_id));
                    results.push(match outcome {
                        None | Some(VerifyOutcome::Intact) => read_chunk_hash(store, chunk_id),
                        Some(outcome) => Err(outcome),
                    });
                    if BootTime::now() >= end_time {
                        break;
                    }
                }
                results
            };
            // A job that has started is awaited, because it may remove a corrupt chunk.
            let mut running = pin!(disk.run_chunk_job(job, read_batch));
            let results = match tokio::time::timeout(deadline - BootTime::now(), &mut running).await
            {
                Ok(results) => results,
                Err(_) if may_cancel.swap(false, Ordering::Relaxed) => None,
                Err(_) => running.await,
            };
            let Some(results) = results else { break };
            for (chunk_id, result) in Vec::from_iter(chunk_ids.drain(..results.len()).zip(results))
            {
                match result {
                    Ok(hash) => hashes.push((chunk_id, hash)),
                    Err(VerifyOutcome::Lost) => {
                        tracing::error!(%chunk_id, "withdrawing a corrupt or unreadable chunk");
                        self.withdraw_chunk(disk, chunk_id).await;
                    }
                    Err(_) => {}
                }
            }
        }
        hashes
    }

    /// Performs a [`crate::PeerOutput::Withdraw`]. The chunk scan restores each intact file.
    pub(super) async fn forget_chunks(self: Arc<Self>, segment_id: SegmentId, chunks: ChunkBitmap) {
        let guard = self.disks.move_lock.read().await;
        for disk in self.disks.list_disks() {
            for chunk_id in disk.list_stored_chunks(segment_id, chunks) {
                disk.store().remove_from_inventory(chunk_id);
                disk.condition.scan_request.notify_one();
            }
        }
        drop(guard);
        self.core.send_input(PeerInput::DeleteFinished(segment_id, chunks)).await;
    }

    /// Performs a [`crate::PeerOutput::Delete`].
    pub(super) async fn delete_chunks(self: Arc<Self>, segment_id: SegmentId, chunks: ChunkBitmap) {
        let guard = self.disks.move_lock.read().await;
        let deletions = self.disks.list_disks().iter().map(|disk| async move {
            let chunk_ids = disk.list_stored_chunks(segment_id, chunks);
            if chunk_ids.is_empty() {
                return;
            }
            let (condition, running) = (disk.condition.clone(), disk.running.clone());
            let delete = move |store: &Store| {
                for chunk_id in chunk_ids {
                    let _running = running.start_operation();
                    if let Err(error) = store.delete_chunk(chunk_id) {
                        condition.mark_obsolete(chunk_id);
                        tracing::warn!(%chunk_id, %error, "cannot delete a chunk");
                    }
                }
            };
            disk.run_chunk_operation(Priority::Background, delete).await;
        });
        futures::future::join_all(deletions).await;
        drop(guard);
        self.core.send_input(PeerInput::DeleteFinished(segment_id, chunks)).await;
    }
}

/// The result of the check of a chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum VerifyOutcome {
    Intact,
    /// The chunk is corrupt, unreadable or missing, and must be withdrawn.
    Lost,
    /// The chunk was deleted or withdrawn meanwhile, or the check could not run.
    Unknown,
}

fn verify_stored_chunk(store: &Store, chunk_id: ChunkId) -> VerifyOutcome {
    let result = store.verify_chunk(chunk_id);
    let outcome = classify_check(store, chunk_id, &result);
    match result {
        Err(error) if outcome == VerifyOutcome::Lost => {
            tracing::error!(%chunk_id, %error, "withdrawing a chunk");
        }
        Ok(()) | Err(StoreError::NotFound(_)) => {}
        Err(error) => tracing::warn!(%chunk_id, %error, "cannot re-hash a chunk"),
    }
    outcome
}

/// Returns the hash in the trailer of `chunk_id`, or what the failure says about the copy.
pub(super) fn read_chunk_hash(store: &Store, chunk_id: ChunkId) -> Result<Hash, VerifyOutcome> {
    let result = store.open_chunk(chunk_id).map(|file| file.chunk_hash());
    result.map_err(|error| classify_check(store, chunk_id, &Err(error)))
}

/// Decides what `result`, of a check of `chunk_id`, says about the copy.
pub(super) fn classify_check(
    store: &Store,
    chunk_id: ChunkId,
    result: &Result<(), StoreError>,
) -> VerifyOutcome {
    match result {
        Ok(()) => VerifyOutcome::Intact,
        Err(_) if store.get_chunk_length(chunk_id).is_none() => VerifyOutcome::Unknown,
        Err(error) if error.is_resource_shortage() => VerifyOutcome::Unknown,
        Err(StoreError::Corrupt { .. }) => {
            // The next start would count the file again. The chunk scan reports and marks a file that remains.
            let _ = store.delete_chunk(chunk_id);
            VerifyOutcome::Lost
        }
        // The disk monitor stops every copy from counting while that lasts.
        Err(_) if store.check_directory().is_err() => VerifyOutcome::Unknown,
        // The error may be transient, and the file the last copy.
        Err(_) if store.forget_chunk(chunk_id) => VerifyOutcome::Lost,
        Err(_) => VerifyOutcome::Unknown,
    }
}

#[cfg(test)]
mod tests {
    use heronfs_proto::hash_tree::hash_blocks;
    use heronfs_proto::{BlobId, ChunkSize, FeatureLevel, VolumeId};
    use heronfs_store::StoreOptions;
    use rustix::io::Errno;

    use super::*;

    impl DiskSet {
        pub(in crate::driver) fn create_for_test(disks: Vec<Disk>) -> Self {
            Self::new(disks, Vec::new(), tokio::sync::watch::channel(FeatureLevel::MAX).1)
        }
    }

    impl DataPlane {
        /// Returns an empty store's directory, its data plane, and what that sends to the core.
        pub(in crate::driver) fn create_for_test(
            runtime: &tokio::runtime::Handle,
        ) -> (tempfile::TempDir, Self, mpsc::Receiver<CoreCommand>) {
            let directory = tempfile::tempdir().unwrap();
            let options = StoreOptions { chunk_size: ChunkSize::DEFAULT, capacity_bytes: None };
            let store = Store::open(directory.path(), options).unwrap();
            let credential = heronfs_net::create_cluster(Default::default()).unwrap().peer;
            let (sender, commands) = mpsc::channel(1);
            let pools = std::array::from_fn(|_| runtime.clone());
            let disk = Disk::new(store, directory.path(), runtime.clone(), pools);
            let plane = Self {
                network: Network::new(&credential).unwrap(),
                core: CoreHandle(sender),
                disks: DiskSet::create_for_test(vec![disk.clone()]),
                disk,
                limiter: Limiter::new(None),
                pulls: Default::default(),
                writes: Default::default(),
            };
            (directory, plane, commands)
        }
    }

    #[tokio::test]
    async fn chunk_is_not_written_to_a_disk_that_was_selected_before_another_stored_it() {
        let runtime = tokio::runtime::Handle::current();
        let (_directory, mut plane, _commands) = DataPlane::create_for_test(&runtime);
        let (_other_directory, other, _) = DataPlane::create_for_test(&runtime);
        plane.disks = DiskSet::create_for_test(vec![plane.disk.clone(), other.disk.clone()]);
        let blob_id = BlobId { volume_id: VolumeId(1), epoch: 0, sequence: 1 };
        let write_chunk = async |disk, data: &'static [u8]| {
            let (chunk_id, pieces) = (ChunkId { blob_id, index: 0 }, vec![data.into()]);
            let block_hashes = hash_blocks(ChunkSize::DEFAULT, 0, data);
            let chunks = vec![VerifiedChunk { chunk_id, pieces, block_hashes }];
            plane.write_chunks(disk, DiskClass::Upload, chunks).await.1
        };
        assert_eq!(write_chunk(&other.disk, b"a").await, Ok(()));
        assert_eq!(write_chunk(&plane.disk, b"b").await, Err(UploadFailure::Busy));
        assert_eq!(write_chunk(&other.disk, b"a").await, Ok(()));
    }

    #[tokio::test]
    async fn failed_or_canceled_write_does_not_refuse_other_content() {
        let runtime = tokio::runtime::Handle::current();
        let (_directory, plane, _commands) = DataPlane::create_for_test(&runtime);
        let blob_id = BlobId { volume_id: VolumeId(1), epoch: 0, sequence: 1 };
        let chunk_id = ChunkId { blob_id, index: 0 };
        let write_chunk = |data: &'static [u8], hashed_data: &[u8]| {
            let block_hashes = hash_blocks(ChunkSize::DEFAULT, 0, hashed_data);
            let chunks = vec![VerifiedChunk { chunk_id, pieces: vec![data.into()], block_hashes }];
            plane.write_chunks(&plane.disk, DiskClass::Upload, chunks)
        };
        assert_eq!(write_chunk(b"", b"a").await.1, Err(UploadFailure::Disk));
        assert_eq!(write_chunk(b"b", b"b").await.1, Ok(()));
        // The disk job continues after its future is dropped.
        futures::FutureExt::now_or_never(write_chunk(b"b", b"b"));
        let wait = async {
            while plane.writes.start_write(chunk_id, heronfs_proto::Hash([0; 32])).is_none() {
                tokio::task::yield_now().await;
            }
        };
        tokio::time::timeout(Duration::from_secs(60), wait).await.unwrap();
        assert!(plane.disk.store().delete_chunk(chunk_id).unwrap());
        assert_eq!(write_chunk(b"c", b"c").await.1, Ok(()));
    }

    #[test]
    fn withdrawal_after_an_io_error_keeps_the_file() {
        let (directory, chunk_size) = (tempfile::tempdir().unwrap(), ChunkSize::MAX);
        let options = StoreOptions { chunk_size, capacity_bytes: None };
        let store = Store::open(directory.path(), options).unwrap();
        let blob_id = BlobId { volume_id: VolumeId(1), epoch: 0, sequence: 1 };
        let chunk_id = ChunkId { blob_id, index: 0 };
        store.write_verified_chunk(chunk_id, &[b"x"], hash_blocks(chunk_size, 0, b"x")).unwrap();
        for errno in [Errno::IO, Errno::UCLEAN, Errno::BADMSG, Errno::ACCESS, Errno::NOENT] {
            let error = StoreError::Io { operation: "read", path: "".into(), cause: errno.into() };
            assert_eq!(classify_check(&store, chunk_id, &Err(error)), VerifyOutcome::Lost);
            assert!(!store.delete_chunk(chunk_id).unwrap(), "{errno}");
            store.restore_chunk(&store.list_chunk_files(|_| true).unwrap()[0]).unwrap();
            store.verify_chunk(chunk_id).unwrap();
        }
        let error = StoreError::Corrupt { chunk_id, cause: String::new() };
        assert_eq!(classify_check(&store, chunk_id, &Err(error)), VerifyOutcome::Lost);
        assert_eq!(store.list_chunk_files(|_| true).unwrap(), []);
    }
}
