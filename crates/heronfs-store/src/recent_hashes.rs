//! The hashes of the chunks that were written last.
//!
//! A writer has every chunk compared before its commit, within 2 s. Once the page cache has lost the
//! trailers of a segment, reading them takes 64 seeks.

use std::collections::BTreeMap;
use std::fs::{self, Metadata};
use std::os::unix::fs::MetadataExt;

use heronfs_proto::{ChunkId, Hash};

use crate::Store;

/// The store remembers between this many chunks and twice as many.
const GENERATION_LENGTH: usize = 1024;

/// The inode number and the `ctime`, which every replacement or change of a file alters, and for a change
/// within one tick of that clock the size and the mode.
type FileState = (u64, i64, i64, u64, u32);

fn get_file_state(metadata: &Metadata) -> FileState {
    (metadata.ino(), metadata.ctime(), metadata.ctime_nsec(), metadata.len(), metadata.mode())
}

/// The current generation, and the one before it.
#[derive(Debug, Default)]
pub(crate) struct RecentHashes([BTreeMap<ChunkId, (Hash, FileState)>; 2]);

impl RecentHashes {
    /// Records that the file with `metadata` has the chunk `chunk_id` with `chunk_hash`.
    pub fn insert_hash(&mut self, chunk_id: ChunkId, chunk_hash: Hash, metadata: &Metadata) {
        let [current, previous] = &mut self.0;
        if current.len() == GENERATION_LENGTH {
            *previous = std::mem::take(current);
        }
        current.insert(chunk_id, (chunk_hash, get_file_state(metadata)));
    }
}

impl Store {
    /// Returns the hash of a stored chunk that was written recently, if its file is unchanged since.
    pub fn find_recent_hash(&self, chunk_id: ChunkId) -> Option<Hash> {
        let (chunk_hash, file_state) =
            self.lock_recent_hashes().0.iter().find_map(|hashes| hashes.get(&chunk_id).copied())?;
        let metadata =
            fs::metadata(self.get_chunk_path(chunk_id, self.get_chunk_length(chunk_id)?));
        (get_file_state(&metadata.ok()?) == file_state).then_some(chunk_hash)
    }
}

#[cfg(test)]
mod tests {
    use heronfs_proto::hash_tree::hash_block;
    use heronfs_proto::{BlobId, ChunkSize, VolumeId};

    use super::*;
    use crate::StoreOptions;

    #[test]
    fn hash_is_known_only_while_the_written_file_is_stored() {
        let directory = tempfile::tempdir().unwrap();
        let options = StoreOptions { chunk_size: ChunkSize::MIN, capacity_bytes: None };
        let store = Store::open(directory.path(), options).unwrap();
        let blob_id = BlobId { volume_id: VolumeId(1), epoch: 0, sequence: 0 };
        let [replaced_id, deleted_id] = [0, 1].map(|index| {
            let (chunk_id, hash) = (ChunkId { blob_id, index }, hash_block(index.into(), b"a"));
            store.write_chunk(chunk_id, b"a", hash).unwrap();
            assert_eq!(store.find_recent_hash(chunk_id), Some(hash));
            chunk_id
        });
        let other_path = directory.path().join("other");
        fs::write(&other_path, b"b").unwrap();
        fs::rename(other_path, store.get_chunk_path(replaced_id, 1)).unwrap();
        store.delete_chunk(deleted_id).unwrap();
        assert_eq!([replaced_id, deleted_id].map(|id| store.find_recent_hash(id)), [None; 2]);
    }
}
