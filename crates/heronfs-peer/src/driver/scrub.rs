//! The scrub that an administrator requests.

use std::sync::Arc;

use heronfs_exchange::DiskClass;
use heronfs_proto::admin::ScrubProgress;

use super::data_plane::{DataPlane, VerifyOutcome};
use crate::PeerInput;

/// Re-hashes every chunk at once, at low priority, and has each segment compared with the index.
pub(super) async fn run_requested_scrub(plane: Arc<DataPlane>) {
    let segments = plane.disks.get_inventory().into_iter();
    let chunk_ids = Vec::from_iter(segments.flat_map(|(id, held)| id.list_chunks(held)));
    let total_chunk_count = chunk_ids.len() as u64;
    let mut progress = ScrubProgress { total_chunk_count, is_running: true, ..Default::default() };
    let mut segment_id = None;
    for chunk_id in chunk_ids {
        if segment_id.replace(chunk_id.segment_id()) != segment_id {
            plane.core.send_input(PeerInput::CompareSegment(chunk_id.segment_id())).await;
        }
        plane.core.send_input(PeerInput::ScrubProgress(progress)).await;
        let outcome = plane.verify_chunk(DiskClass::Idle, chunk_id).await;
        progress.checked_chunk_count += u64::from(outcome != VerifyOutcome::Unknown);
        let is_stored = plane.disks.find_disk(chunk_id).is_some();
        progress.unchecked_chunk_count += u64::from(outcome == VerifyOutcome::Unknown && is_stored);
        progress.corrupt_chunk_count += u64::from(outcome == VerifyOutcome::Lost);
    }
    progress.unreadable_directory_count = plane.disks.count_unreadable_directories() as u64;
    let progress = ScrubProgress { is_running: false, is_finished: true, ..progress };
    tracing::info!(total_chunk_count, progress.corrupt_chunk_count, "scrub finished");
    plane.core.send_input(PeerInput::ScrubProgress(progress)).await;
}
