//! Gives the block server access to the store, and re-hashes the chunks that readers distrust.

use std::collections::BTreeSet;
use std::sync::Arc;

use heronfs_exchange::{ChunkSource, OpenChunk};
use heronfs_proto::ChunkId;
use parking_lot::Mutex;

use super::data_plane::DataPlane;
use super::disk::Priority;
use crate::storm_control::Direction;

/// Further reports are ignored while this many re-hashes run. The next read repeats them.
const MAX_SUSPECT_COUNT: usize = 64;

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
    fn open_chunk(&self, chunk_id: ChunkId) -> Option<OpenChunk> {
        let store = self.plane.disk.store();
        store.get_chunk_length(chunk_id)?;
        let chunk =
            store.open_chunk(chunk_id).inspect_err(|_| self.report_suspect_chunk(chunk_id)).ok()?;
        let (length, block_hashes) = (chunk.length(), chunk.block_hashes().to_vec());
        Some(OpenChunk { file: chunk.into_file(), length, block_hashes })
    }

    fn report_suspect_chunk(&self, chunk_id: ChunkId) {
        let mut suspect_ids = self.suspect_ids.lock();
        if suspect_ids.len() < MAX_SUSPECT_COUNT && suspect_ids.insert(chunk_id) {
            let (plane, suspect_ids) = (self.plane.clone(), self.suspect_ids.clone());
            tokio::spawn(async move {
                plane.verify_chunk(Priority::Background, chunk_id).await;
                suspect_ids.lock().remove(&chunk_id);
            });
        }
    }

    async fn wait_for_bandwidth(&self, byte_count: usize) {
        self.plane.limiter.wait_for_bandwidth(Direction::Send, byte_count).await;
    }
}
