//! Chunks from aligned buffers, which are written past the page cache.

use std::fs::File;

use bytes::Bytes;
use heronfs_memory::{BlockBuffer, is_resident};
use heronfs_store::inspect;
use rustix::fs::{FsWord, fstatfs};
use tempfile::tempdir;

use super::durability::{Synced, record_syncs};
use super::*;

const EXT4_SUPER_MAGIC: FsWord = 0xef53;

fn open_large_store(data_directory: &Path) -> Store {
    let options = StoreOptions { chunk_size: ChunkSize::DEFAULT, capacity_bytes: None };
    Store::open(data_directory, options).unwrap()
}

/// Writes `data` as chunk 0, in blocks that are aligned except for the one at `unaligned_index`.
fn write_blocks(store: &Store, data: &[u8], unaligned_index: Option<usize>) {
    let copy_block = |(index, block): (usize, &[u8])| {
        if Some(index) == unaligned_index {
            return Bytes::from([&[0], block].concat()).slice(1..);
        }
        let mut buffer = BlockBuffer::allocate().unwrap();
        buffer.as_mut()[..block.len()].copy_from_slice(block);
        buffer.freeze().slice(..block.len())
    };
    let blocks = Vec::from_iter(data.chunks(BLOCK_BYTES).enumerate().map(copy_block));
    let block_hashes = hash_blocks(store.chunk_size(), 0, data);
    store.write_verified_chunk(build_chunk_id(0), &blocks, block_hashes).unwrap();
}

#[test]
fn whole_file_precedes_the_fsync_at_any_length_and_alignment() {
    for length in [1280 << 10, (1280 << 10) + 1, (2560 << 10) - 1, 4 << 20] {
        for unaligned_index in [None, Some(0), Some(25)] {
            let (directory, data) = (tempdir().unwrap(), generate_data(length));
            let store = open_large_store(directory.path());
            let ((), calls) = record_syncs(None, || write_blocks(&store, &data, unaligned_index));
            let content = std::fs::read(&inspect(directory.path()).unwrap()[0].path).unwrap();
            assert!(content.starts_with(&data), "{length} bytes, {unaligned_index:?}");
            assert!(calls.len() == 2 && calls[0] == Synced::File { content });
            store.verify_chunk(build_chunk_id(0)).unwrap();
        }
    }
}

#[test]
fn large_chunk_bypasses_the_page_cache_of_ext4() {
    let directory = tempdir().unwrap();
    write_blocks(&open_large_store(directory.path()), &generate_data(4 << 20), None);
    let file = File::open(&inspect(directory.path()).unwrap()[0].path).unwrap();
    if fstatfs(&file).unwrap().f_type == EXT4_SUPER_MAGIC {
        assert!(!is_resident(&file, std::slice::from_ref(&(0..BLOCK_BYTES as u64))));
    }
}
