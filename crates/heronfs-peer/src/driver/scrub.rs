//! The background scrub, and the scrub that an administrator requests.

use std::sync::Arc;
use std::time::Duration;

use heronfs_exchange::DiskClass;
use heronfs_proto::ChunkId;
use heronfs_proto::admin::ScrubProgress;
use heronfs_store::Store;

use super::data_plane::{DataPlane, VerifyOutcome};
use super::state_file::StateWriter;
use crate::PeerInput;

/// The background scrub never reads faster than this, in bytes per second, whatever its period.
const MAX_BACKGROUND_RATE: f64 = 16e6;
/// The longest pause between two chunks. Each pause is computed from the current chunk count.
const MAX_SCRUB_DELAY: Duration = Duration::from_secs(3600);

/// Returns the stored chunks in increasing order.
fn list_chunks(store: &Store) -> impl Iterator<Item = ChunkId> + use<> {
    store.get_inventory().into_iter().flat_map(|(segment_id, held)| segment_id.list_chunks(held))
}

/// Re-hashes every chunk at once, at low priority.
pub(super) async fn run_requested_scrub(plane: Arc<DataPlane>) {
    let chunk_ids: Vec<_> = list_chunks(plane.disk.store()).collect();
    let total_chunk_count = chunk_ids.len() as u64;
    let mut progress = ScrubProgress { total_chunk_count, is_running: true, ..Default::default() };
    for chunk_id in chunk_ids {
        plane.core.send_input(PeerInput::ScrubProgress(progress)).await;
        let outcome = plane.verify_chunk(DiskClass::Idle, chunk_id).await;
        progress.checked_chunk_count += u64::from(outcome != VerifyOutcome::Unknown);
        let is_stored = plane.disk.store().get_chunk_length(chunk_id).is_some();
        progress.unchecked_chunk_count += u64::from(outcome == VerifyOutcome::Unknown && is_stored);
        progress.corrupt_chunk_count += u64::from(outcome == VerifyOutcome::Lost);
    }
    let progress = ScrubProgress { is_running: false, is_finished: true, ..progress };
    tracing::info!(total_chunk_count, progress.corrupt_chunk_count, "scrub finished");
    plane.core.send_input(PeerInput::ScrubProgress(progress)).await;
}

/// Re-hashes each chunk once in `period`, evenly spread. The position survives a restart.
pub(super) async fn run_background_scrub(
    plane: Arc<DataPlane>,
    state: Arc<StateWriter>,
    period: Duration,
) {
    let store = plane.disk.store();
    let min_delay =
        Duration::from_secs_f64(store.chunk_size().bytes() as f64 / MAX_BACKGROUND_RATE);
    loop {
        let chunk_count = store.get_usage().chunk_count.max(1);
        let delay = period.div_f64(chunk_count as f64).clamp(min_delay, MAX_SCRUB_DELAY);
        tokio::time::sleep(delay).await;
        let cursor = state.update_state(|state| state.scrub_cursor);
        let find_next_chunk = |cursor| store.list_chunks_after(cursor, 1).pop();
        if let Some(chunk_id) = find_next_chunk(cursor).or_else(|| find_next_chunk(None)) {
            plane.verify_chunk(DiskClass::Idle, chunk_id).await;
            state.update_state(|state| state.scrub_cursor = Some(chunk_id));
        }
    }
}
