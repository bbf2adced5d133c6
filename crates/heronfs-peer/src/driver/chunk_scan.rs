//! Finds the chunk files that are not in the inventory, because they were unreadable or absent.

use std::sync::Arc;
use std::time::Duration;

use heronfs_cache::Host;
use heronfs_exchange::{DiskClass, DiskJob};
use heronfs_proto::BootTime;
use heronfs_proto::index::MAX_PAGE_LENGTH;
use heronfs_proto::transfer::TrafficClass;
use heronfs_store::{Store, StoreError, StoredChunk};
use tokio::time::{sleep, timeout};

use super::data_plane::{DataPlane, VerifyOutcome};
use super::disk::{Disk, Priority};
use super::evacuation::evacuate_disk;
use crate::{PeerCore, PeerInput, RequestToken};

/// The pause between scans doubles from the first value, after the start or a request, to the second.
const MIN_SCAN_INTERVAL: Duration = Duration::from_secs(1);
const MAX_SCAN_INTERVAL: Duration = Duration::from_secs(300);

/// Makes each chunk file outside the inventory count again once it passes a re-hash, and removes it
/// if it fails one. A file that cannot be read is marked as withdrawn, and stays until its blob is dead.
pub(super) async fn restore_chunks(plane: Arc<DataPlane>, disk: Disk, host: impl Host) {
    // The files that were withdrawn before the start may be readable now.
    let mut interval = MIN_SCAN_INTERVAL;
    loop {
        let is_requested = timeout(interval, disk.condition.scan_request.notified()).await.is_ok();
        interval = (interval * 2).min(MAX_SCAN_INTERVAL);
        if is_requested {
            interval = MIN_SCAN_INTERVAL;
            sleep(interval).await;
        }
        if plane.disks.is_withdrawn(&disk) {
            continue;
        }
        if disk.get_failure().is_none() {
            disk.condition.obsolete_chunks.lock().clear();
        }
        scan_chunk_files(&plane, &disk, &host, is_requested).await;
        evacuate_disk(&plane, &disk).await;
    }
}

async fn scan_chunk_files(plane: &DataPlane, disk: &Disk, host: &impl Host, is_requested: bool) {
    let condition = disk.condition.clone();
    let list = move |store: &Store| {
        store.list_chunk_files(|id| {
            store.get_chunk_length(id).is_none() && !condition.is_obsolete(id)
        })
    };
    // The disk monitor reports a failed directory, and requests a scan when it works again.
    let chunks = disk.run_blocking(Priority::Background, list).await.unwrap_or_default();
    if is_requested {
        // The re-hashes take long on a failing disk.
        persist_withdrawals(disk, Vec::new()).await;
    }
    let (mut uncounted_chunks, mut first_error) = (Vec::new(), None);
    for chunk in chunks.into_iter().take_while(|_| !plane.disks.is_withdrawn(disk)) {
        match restore_chunk(plane, disk, chunk.clone()).await {
            Ok(()) | Err(StoreError::NotFound(_)) => {}
            Err(error) => {
                uncounted_chunks.push(chunk);
                first_error.get_or_insert(error);
            }
        }
    }
    if let Some(error) = first_error {
        let unreadable_count = uncounted_chunks.len();
        tracing::warn!(unreadable_count, %error, "keeping chunk files that do not count");
        // The marker of a duplicate could withdraw the counted file too, at the next start.
        let mut withdrawn_chunks = uncounted_chunks.clone();
        withdrawn_chunks.retain(|it| plane.disks.find_disk(it.chunk_id).is_none());
        persist_withdrawals(disk, withdrawn_chunks).await;
        remove_dead_chunks(disk, host, uncounted_chunks).await;
    }
}

/// The reclaim of dead blobs covers only the inventory, which lacks `chunks`.
async fn remove_dead_chunks(disk: &Disk, host: &impl Host, mut chunks: Vec<StoredChunk>) {
    let get_blob_id = |chunk: &StoredChunk| chunk.chunk_id.blob_id;
    chunks.sort_by_key(get_blob_id);
    let volumes =
        chunks.chunk_by(|left, right| get_blob_id(left).volume_id == get_blob_id(right).volume_id);
    for batch in Vec::from_iter(volumes.flat_map(|chunks| chunks.chunks(MAX_PAGE_LENGTH))) {
        let dead_ids = host.list_dead_blobs(batch.iter().map(get_blob_id).collect()).await;
        let mut batch = batch.to_vec();
        batch.retain(|chunk| dead_ids.contains(&get_blob_id(chunk)));
        let remove =
            move |store: &Store| batch.iter().try_for_each(|it| store.remove_corrupt_file(it));
        if let Err(error) = disk.run_blocking(Priority::Background, remove).await {
            tracing::warn!(%error, "cannot remove the unreadable chunk file of a dead blob");
        }
    }
}

async fn persist_withdrawals(disk: &Disk, chunks: Vec<StoredChunk>) {
    let persist = move |store: &Store| store.persist_withdrawals(&chunks);
    if let Err(error) = disk.run_blocking(Priority::Foreground, persist).await {
        tracing::warn!(%error, "cannot record which chunk files are withdrawn");
    }
}

async fn restore_chunk(
    plane: &DataPlane,
    disk: &Disk,
    chunk: StoredChunk,
) -> Result<(), StoreError> {
    let (chunk_id, byte_count) = (chunk.chunk_id, chunk.length.into());
    let class = DiskClass::Replication(TrafficClass::Repair);
    // A pull has replaced the file, on another disk.
    let keeper = plane.disks.find_disk(chunk_id);
    if let Some(keeper) = keeper.filter(|it| !Arc::ptr_eq(&it.condition, &disk.condition)) {
        // The evacuation of `keeper` replaces the file, or leaves it until that disk is gone.
        if disk.get_failure().or(keeper.get_failure()).is_some() {
            return Ok(());
        }
        if plane.verify_chunk(class, chunk_id).await == VerifyOutcome::Intact {
            let keeper = keeper.store().clone();
            let remove = move |store: &Store| store.remove_duplicate(&chunk, &keeper);
            return disk.run_blocking(Priority::Background, remove).await;
        }
    }
    let job = DiskJob { class, byte_count, is_write: false };
    let verify = move |store: &Store| match chunk.verify() {
        Err(error @ StoreError::Corrupt { .. }) => {
            tracing::error!(%chunk_id, %error, "removing a chunk file");
            store.remove_corrupt_file(&chunk).map(|()| None)
        }
        result => result.map(|()| Some(chunk)),
    };
    let Some(chunk) = disk.run_chunk_job(job, verify).await.unwrap_or(Ok(None))? else {
        return Ok(());
    };
    let begin_restore = move |core: &mut PeerCore| core.begin_restore(BootTime::now(), chunk_id);
    if plane.core.access_core(begin_restore).await != Some(true) {
        return Ok(());
    }
    let restore = move |store: &Store| store.restore_chunk(&chunk).map(|()| chunk.length);
    let result = disk.run_chunk_operation(Priority::Foreground, restore).await;
    let result = result.unwrap_or(Err(StoreError::NotFound(chunk_id)));
    let length = result.as_ref().ok().copied();
    plane.core.send_input(PeerInput::RestoreFinished(chunk_id, length)).await;
    result.map(drop)
}

/// Performs a [`crate::PeerOutput::CountChunkFiles`].
pub(super) async fn count_chunk_files(plane: Arc<DataPlane>, token: RequestToken) {
    let count_files = |store: &Store| {
        store.check_write_access().map_err(|error| error.to_string())?;
        let chunks = store.list_chunk_files(|_| true).map_err(|error| error.to_string())?;
        match chunks.first().map(StoredChunk::verify) {
            // The scan restores an intact file, and removes a corrupt one.
            None | Some(Ok(()) | Err(StoreError::NotFound(_) | StoreError::Corrupt { .. })) => {
                Ok(chunks.len() as u64)
            }
            Some(Err(error)) => Err(format!("{} chunk files remain: {error}", chunks.len())),
        }
    };
    let mut total = plane.disks.list_open_failures().first().cloned().map_or(Ok(0), Err);
    for disk in plane.disks.list_disks() {
        let result = match disk.get_failure().filter(|_| plane.disks.is_withdrawn(disk)) {
            Some(failure) => Err(failure.cause),
            None => (disk.run_chunk_operation(Priority::Foreground, count_files).await)
                .unwrap_or_else(|| Err("a disk has failed".to_owned())),
        };
        if result != Ok(0) {
            disk.condition.scan_request.notify_one();
        }
        total = total.and_then(|file_count| Ok(file_count + result?));
    }
    plane.core.send_input(PeerInput::ChunkFilesCounted(token, total)).await;
}
