//! Moves the chunks of a disk that refuses writes to the peer's other disks. Each is served and counts
//! until then, because it may be the last copy.

use heronfs_exchange::{DiskClass, DiskJob};
use heronfs_proto::ChunkId;
use heronfs_proto::hash_tree::merge_hashes;
use heronfs_proto::transfer::TrafficClass;
use heronfs_store::{Store, StoreError};

use super::data_plane::DataPlane;
use super::disk::Disk;

const DISK_CLASS: DiskClass = DiskClass::Replication(TrafficClass::Repair);

/// Returns once `disk` works again or is unreadable, each chunk has had an attempt, or another disk
/// refuses one. A chunk that cannot be read is withdrawn.
pub(super) async fn evacuate_disk(plane: &DataPlane, disk: &Disk) {
    let mut cursor = None;
    while plane.disks.is_evacuating(disk)
        && let Some(chunk_id) = disk.store().find_chunk_before(cursor)
        && let Some(target) = plane.disks.draw_disk(chunk_id)
    {
        cursor = Some(chunk_id);
        match move_chunk(plane, disk, target, chunk_id).await {
            Ok(true) => {}
            Ok(false) => _ = plane.verify_chunk(DISK_CLASS, chunk_id).await,
            Err(error) => {
                let chunk_count = disk.store().get_usage().chunk_count;
                return tracing::warn!(chunk_count, %error, "chunks remain on a read-only disk");
            }
        }
    }
}

/// Returns whether `source` has an intact file of `chunk_id`. Fails if `target` cannot store it.
async fn move_chunk(
    plane: &DataPlane,
    source: &Disk,
    target: &Disk,
    chunk_id: ChunkId,
) -> Result<bool, StoreError> {
    let byte_count = source.store().get_chunk_length(chunk_id).unwrap_or(0).into();
    let job = DiskJob { class: DISK_CLASS, byte_count, is_write: false };
    let read = move |store: &Store| store.prepare_read(chunk_id, 0..u32::MAX)?.read_blocks();
    let Some(Ok((data, block_hashes))) = source.run_chunk_job(job, read).await else {
        return Ok(false);
    };
    let _guard = plane.disks.move_lock.write().await;
    if source.store().get_chunk_length(chunk_id).is_none() {
        return Ok(true);
    }
    let write =
        move |store: &Store| store.write_chunk(chunk_id, &data, merge_hashes(&block_hashes));
    match target.run_chunk_job(DiskJob { is_write: true, ..job }, write).await {
        Some(Err(StoreError::HashMismatch { .. })) => return Ok(false),
        result => result.unwrap_or(Err(StoreError::NotFound(chunk_id)))?,
    }
    if plane.disks.defer_to_other_disk(source, chunk_id) {
        source.condition.mark_obsolete(chunk_id);
    }
    Ok(true)
}
