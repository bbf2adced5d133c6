//! The content of the chunks that are being written.
//!
//! The store has a chunk only after its fsync. A write with other content that started before then would
//! pass the comparison with the store, and replace a copy that was already reported to its writer.

use std::collections::BTreeMap;
use std::sync::Arc;

use heronfs_proto::{ChunkId, Hash};
use parking_lot::Mutex;

/// The hash of each chunk that is being written, and the number of its writes.
#[derive(Clone, Default)]
pub(super) struct RunningWrites(Arc<Mutex<BTreeMap<ChunkId, (Hash, usize)>>>);

/// Excludes writes of other content to one chunk until it is dropped.
pub(super) struct WriteGuard(RunningWrites, ChunkId);

impl RunningWrites {
    /// Returns `None` if a running write of `chunk_id` has a hash other than `chunk_hash`.
    pub(super) fn start_write(&self, chunk_id: ChunkId, chunk_hash: Hash) -> Option<WriteGuard> {
        let mut writes = self.0.lock();
        let (running_hash, write_count) = writes.entry(chunk_id).or_insert((chunk_hash, 0));
        (*running_hash == chunk_hash).then(|| {
            *write_count += 1;
            WriteGuard(self.clone(), chunk_id)
        })
    }
}

impl Drop for WriteGuard {
    fn drop(&mut self) {
        let Self(RunningWrites(writes), chunk_id) = self;
        let mut writes = writes.lock();
        let (_, write_count) = writes.get_mut(chunk_id).expect("each guard is counted");
        *write_count -= 1;
        if *write_count == 0 {
            writes.remove(chunk_id);
        }
    }
}

#[cfg(test)]
mod tests {
    use heronfs_proto::{BlobId, VolumeId};

    use super::*;

    #[test]
    fn other_content_is_refused_until_the_last_write_has_ended() {
        let blob_id = BlobId { volume_id: VolumeId(1), epoch: 0, sequence: 1 };
        let writes = RunningWrites::default();
        let start_write =
            |index, byte| writes.start_write(ChunkId { blob_id, index }, Hash([byte; 32]));
        let guards = [start_write(0, 1).unwrap(), start_write(0, 1).unwrap()];
        assert!(start_write(1, 2).is_some());
        for _guard in guards {
            assert!(start_write(0, 2).is_none());
        }
        assert!(start_write(0, 2).is_some());
        assert!(writes.0.lock().is_empty());
    }
}
