//! The checks that repair works while the Byzantine peer is active.

use std::time::Duration;

use heronfs_proto::{ChunkId, MIN_COPIES};
use rand::seq::IndexedRandom;

use crate::convergence::REPAIR_TIMEOUT;
use crate::{FileVersion, HostId, Simulation};

/// So many failures in turn would destroy every copy of a chunk that is not repaired.
const FAILURE_COUNT: usize = 7;

impl Simulation {
    /// Returns the honest peers in service that have an intact copy of `chunk_id`.
    pub fn list_honest_holders(&self, chunk_id: ChunkId) -> Vec<HostId> {
        let mut holders = self.list_holders(chunk_id);
        holders.retain(|&host_id| self.is_in_service(host_id) && !self.is_byzantine(host_id));
        holders
    }

    pub(crate) fn list_file_chunks(&self, files: &[FileVersion]) -> Vec<ChunkId> {
        files.iter().flat_map(|file| self.history.get_content(file.blob_id)).collect()
    }

    /// Advances until each chunk of `files` has `copy_count` honest holders, and returns how long that
    /// took. Panics after 15 minutes.
    #[track_caller]
    pub fn wait_for_honest_copies(&mut self, files: &[FileVersion], copy_count: u8) -> Duration {
        let (chunk_ids, started_at) = (self.list_file_chunks(files), self.now);
        while let Some(chunk_id) =
            chunk_ids.iter().find(|&&it| self.list_honest_holders(it).len() < copy_count.into())
        {
            assert!(
                self.now - started_at < REPAIR_TIMEOUT,
                "after {REPAIR_TIMEOUT:?}, chunk {chunk_id} has the honest holders {:?}, expected {copy_count}",
                self.list_honest_holders(*chunk_id)
            );
            self.advance_time(Duration::from_secs(1));
        }
        self.now - started_at
    }

    /// Destroys the copies of `files` on one honest holder of `chunk_id`, which notices that at once.
    pub fn destroy_copies_of_holder(&mut self, files: &[FileVersion], chunk_id: ChunkId) {
        let holders = self.list_honest_holders(chunk_id);
        let host_id = *holders.choose(&mut self.random).expect("the chunk has an honest holder");
        for chunk_id in self.list_file_chunks(files) {
            if self.list_holders(chunk_id).contains(&host_id) {
                self.corrupt_chunk(host_id, chunk_id);
                self.read_chunk(host_id, chunk_id);
            }
        }
    }

    /// Checks that after each of several failures in turn, every chunk of `files` returns to 2 honest
    /// holders. Returns the longest time for that.
    pub fn check_repair_beside_byzantine_peer(&mut self, files: &[FileVersion]) -> Duration {
        let chunk_id =
            *self.list_file_chunks(files).choose(&mut self.random).expect("there are files");
        let mut longest_time = self.wait_for_honest_copies(files, MIN_COPIES - 1);
        for _ in 0..FAILURE_COUNT {
            self.destroy_copies_of_holder(files, chunk_id);
            longest_time = longest_time.max(self.wait_for_honest_copies(files, MIN_COPIES - 1));
        }
        longest_time
    }
}
