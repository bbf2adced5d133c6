//! Tests of the store on a real file system.

mod chunks;
mod direct_writes;
mod durability;
mod health;
mod metadata;
mod spare_files;

use std::path::Path;

use heronfs_proto::hash_tree::{hash_blocks, merge_hashes};
use heronfs_proto::{BLOCK_BYTES, BlobId, ChunkId, ChunkSize, Hash, VolumeId};
use heronfs_store::{Store, StoreError, StoreOptions};

const CHUNK_BYTES: usize = 4 * BLOCK_BYTES;

fn build_options(capacity_bytes: Option<u64>) -> StoreOptions {
    StoreOptions { chunk_size: ChunkSize::try_from(CHUNK_BYTES as u64).unwrap(), capacity_bytes }
}

fn open_store(data_directory: &Path) -> Store {
    Store::open(data_directory, build_options(None)).unwrap()
}

fn build_chunk_id(index: u32) -> ChunkId {
    let volume_id = VolumeId(u128::MAX);
    ChunkId {
        blob_id: BlobId { volume_id, epoch: u64::MAX, sequence: BlobId::PACK_MARK - 1 },
        index,
    }
}

fn generate_data(length: usize) -> Vec<u8> {
    (0..length).map(|offset| (offset % 251) as u8).collect()
}

fn hash_chunk(index: u32, data: &[u8]) -> Hash {
    merge_hashes(&hash_blocks(build_options(None).chunk_size, index, data))
}

fn write_chunk(store: &Store, index: u32, length: usize) -> Result<(), StoreError> {
    let data = generate_data(length);
    store.write_chunk(build_chunk_id(index), &data, hash_chunk(index, &data))
}
