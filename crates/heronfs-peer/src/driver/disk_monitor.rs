//! Compares the inventory with the files on the disk, and checks that the disk accepts writes.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use heronfs_proto::{ChunkBitmap, ChunkId, SegmentId};
use heronfs_store::{Store, StoreError};

use super::data_plane::{DataPlane, VerifyOutcome, classify_check};
use super::disk::Priority;
use crate::{PeerInput, RequestToken};

/// The interval of the checks that write nothing.
const CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// The interval of a test write. One also follows every failed write of a chunk.
const WRITE_PROBE_INTERVAL: Duration = Duration::from_secs(60);
/// A disk that takes longer for the checks and the test write has failed.
const DISK_TIMEOUT: Duration = Duration::from_secs(120);
/// The file of each chunk is checked once in this many intervals, which is 5 minutes.
const INTERVALS_PER_PASS: usize = 60;
const MIN_BATCH_LENGTH: usize = 256;

/// Performs a [`crate::PeerOutput::CheckCopies`] on the blocking threads of the current runtime. A
/// writer waits at most 2 s for the reply, so it must not queue behind the fsyncs of chunks.
pub(super) async fn check_copies(
    plane: Arc<DataPlane>,
    token: RequestToken,
    mut copies: Vec<(SegmentId, ChunkBitmap)>,
) {
    let store = plane.disk.store().clone();
    let check_files = move || {
        let mut lost_ids = Vec::new();
        for (segment_id, chunks) in &mut copies {
            for chunk_id in segment_id.list_chunks(*chunks) {
                let outcome = check_file(&store, chunk_id);
                if outcome != VerifyOutcome::Intact {
                    *chunks &= !chunk_id.bit();
                }
                lost_ids.extend((outcome == VerifyOutcome::Lost).then_some(chunk_id));
            }
        }
        (copies, lost_ids)
    };
    // The task fails only if the runtime is shutting down.
    let Ok((copies, lost_ids)) = tokio::task::spawn_blocking(check_files).await else { return };
    plane.core.send_input(PeerInput::CopiesChecked(token, copies)).await;
    withdraw_chunks(&plane, lost_ids).await;
}

fn check_file(store: &Store, chunk_id: ChunkId) -> VerifyOutcome {
    classify_check(store, chunk_id, &store.check_chunk_file(chunk_id))
}

async fn withdraw_chunks(plane: &DataPlane, lost_ids: Vec<ChunkId>) {
    if let Some(first_id) = lost_ids.first() {
        let chunk_count = lost_ids.len();
        tracing::error!(chunk_count, %first_id, "withdrawing missing, truncated or unreadable chunks");
    }
    for chunk_id in lost_ids {
        plane.withdraw_chunk(chunk_id).await;
    }
}

/// Reports lost chunk files and each change in the condition of the disk.
pub(super) async fn monitor_disk(plane: Arc<DataPlane>) {
    let (mut cursor, mut has_failed, mut probed_at) = (None, false, Instant::now());
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        let is_probe_due = plane.has_write_error.swap(false, Ordering::Relaxed)
            || has_failed
            || probed_at.elapsed() >= WRITE_PROBE_INTERVAL;
        if is_probe_due {
            probed_at = Instant::now();
        }
        let failure = find_disk_failure(&plane, is_probe_due).await;
        if std::mem::replace(&mut has_failed, failure.is_some()) && !has_failed {
            plane.scan_request.notify_one();
        }
        plane.core.send_input(PeerInput::DiskChecked(failure)).await;
        cursor = check_next_files(&plane, cursor).await;
    }
}

/// Returns the reason why the disk is unusable. A lack of space or of descriptors is none.
async fn find_disk_failure(plane: &DataPlane, is_probe_due: bool) -> Option<String> {
    let check_disk = move |store: &Store| {
        store.check_directory()?;
        if is_probe_due { store.probe_write() } else { Ok(()) }
    };
    let mut check = std::pin::pin!(plane.disk.run_blocking(Priority::Foreground, check_disk));
    let result = match tokio::time::timeout(DISK_TIMEOUT, &mut check).await {
        Ok(result) => result,
        Err(_) => {
            let cause = format!("a disk operation has not returned for {DISK_TIMEOUT:?}");
            plane.core.send_input(PeerInput::DiskChecked(Some(cause))).await;
            check.await
        }
    };
    let is_failure = |error: &StoreError| !error.is_resource_shortage();
    result.err().filter(is_failure).map(|error| error.to_string())
}

/// Checks the files of one batch of chunks after `cursor`, and returns the next cursor. Files are
/// usually lost together, so each batch with a loss is followed by another one.
async fn check_next_files(plane: &DataPlane, mut cursor: Option<ChunkId>) -> Option<ChunkId> {
    let mut has_wrapped = cursor.is_none();
    loop {
        let check_batch = move |store: &Store| {
            let chunk_count = store.get_usage().chunk_count as usize;
            let batch_length = chunk_count.div_ceil(INTERVALS_PER_PASS).max(MIN_BATCH_LENGTH);
            let mut chunk_ids = store.list_chunks_after(cursor, batch_length);
            let next_cursor = chunk_ids.get(batch_length - 1).copied();
            chunk_ids.retain(|&chunk_id| check_file(store, chunk_id) == VerifyOutcome::Lost);
            (next_cursor, chunk_ids)
        };
        let lost_ids;
        (cursor, lost_ids) = plane.disk.run_blocking(Priority::Foreground, check_batch).await;
        let is_finished =
            lost_ids.is_empty() || cursor.is_none() && std::mem::replace(&mut has_wrapped, true);
        withdraw_chunks(plane, lost_ids).await;
        if is_finished {
            return cursor;
        }
    }
}
