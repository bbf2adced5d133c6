//! Round trips, corruption, capacity, locking and permissions.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use heronfs_proto::codec::DISK_FORMAT_VERSION;
use heronfs_proto::hash_tree::hash_content;
use heronfs_store::inspect;
use tempfile::tempdir;

use super::*;

#[test]
fn chunks_round_trip_at_block_boundaries_with_any_write_size() {
    let directory = tempdir().unwrap();
    let store = open_store(directory.path());
    for length in [1, BLOCK_BYTES - 1, BLOCK_BYTES, BLOCK_BYTES + 1, CHUNK_BYTES - 1, CHUNK_BYTES] {
        for write_bytes in [1000, BLOCK_BYTES, BLOCK_BYTES + 7, CHUNK_BYTES] {
            let (chunk_id, data) = (build_chunk_id(70), generate_data(length));
            let pieces = Vec::from_iter(data.chunks(write_bytes));
            let block_hashes = hash_blocks(store.chunk_size(), 70, &data);
            store.write_verified_chunk(chunk_id, &pieces, block_hashes).unwrap();

            let read =
                |leaves| store.prepare_read(chunk_id, leaves).unwrap().read_blocks().unwrap();
            let (actual, actual_hashes) = read(0..u32::MAX);
            assert!(actual == data, "length {length}, write_bytes {write_bytes}");
            assert_eq!(actual_hashes, hash_blocks(store.chunk_size(), 70, &data));
            assert!(read(actual_hashes.len() as u32..u32::MAX).0.is_empty());
            store.verify_chunk(chunk_id).unwrap();
        }
    }
    assert_eq!(fs::read_dir(directory.path().join("chunks")).unwrap().count(), 1);
}

#[test]
fn reopened_store_has_the_committed_chunks_only() {
    let directory = tempdir().unwrap();
    let store = open_store(directory.path());
    [0, 2, 3, 65].into_iter().for_each(|index| write_chunk(&store, index, 5000).unwrap());
    assert!(store.delete_chunk(build_chunk_id(3)).unwrap());
    assert!(!store.delete_chunk(build_chunk_id(3)).unwrap());
    let used_bytes = store.get_usage().used_bytes;
    drop(store);
    let partial_path = directory.path().join("chunks/7.partial");
    fs::write(&partial_path, b"interrupted").unwrap();
    fs::write(directory.path().join("chunks/unrelated.1.2"), b"").unwrap();

    let store = open_store(directory.path());
    let expected =
        [(build_chunk_id(0).segment_id(), 0b101), (build_chunk_id(65).segment_id(), 0b10)];
    assert_eq!(store.get_inventory(), expected.into());
    assert_eq!(store.get_usage().used_bytes, used_bytes);
    assert!(!partial_path.exists());
}

#[test]
fn rejected_chunks_leave_no_file() {
    let directory = tempdir().unwrap();
    let store = open_store(directory.path());
    let (chunk_id, hash) = (build_chunk_id(0), hash_chunk(0, b"a"));
    let write_data = |data: &[u8]| store.write_chunk(chunk_id, data, hash);
    assert!(matches!(write_data(b"b"), Err(StoreError::HashMismatch { .. })));
    assert!(matches!(write_data(b""), Err(StoreError::InvalidLength { .. })));
    assert!(matches!(write_data(&[0; CHUNK_BYTES + 1]), Err(StoreError::InvalidLength { .. })));
    let result = store.write_verified_chunk(chunk_id, &[generate_data(CHUNK_BYTES)], vec![hash]);
    assert!(matches!(result, Err(StoreError::InvalidLength { .. })));

    assert!(matches!(store.open_chunk(chunk_id), Err(StoreError::NotFound(_))));
    assert_eq!(fs::read_dir(directory.path().join("chunks")).unwrap().count(), 0);
    assert_eq!(store.get_usage().used_bytes, 0);
}

#[test]
fn every_flipped_byte_and_truncation_is_detected() {
    let directory = tempdir().unwrap();
    let store = open_store(directory.path());
    write_chunk(&store, 1, 100).unwrap();
    let stored = inspect(directory.path()).unwrap().remove(0);
    let original = fs::read(&stored.path).unwrap();
    for offset in 0..original.len() {
        let mut flipped = original.clone();
        flipped[offset] ^= 1;
        for content in [&flipped, &original[..offset]] {
            fs::write(&stored.path, content).unwrap();
            for result in [store.verify_chunk(stored.chunk_id), stored.verify()] {
                assert!(matches!(result, Err(StoreError::Corrupt { .. })), "offset {offset}");
            }
        }
    }
}

#[test]
fn file_of_another_chunk_is_corrupt_and_a_missing_file_is_not_found() {
    let directory = tempdir().unwrap();
    let store = open_store(directory.path());
    [0, 1].into_iter().for_each(|index| write_chunk(&store, index, 100).unwrap());
    let chunks = inspect(directory.path()).unwrap();
    fs::rename(&chunks[0].path, &chunks[1].path).unwrap();
    assert!(matches!(store.open_chunk(build_chunk_id(0)), Err(StoreError::NotFound(_))));
    assert!(matches!(store.open_chunk(build_chunk_id(1)), Err(StoreError::Corrupt { .. })));
}

#[test]
fn full_store_refuses_writes_until_a_chunk_is_deleted() {
    let directory = tempdir().unwrap();
    let capacity_bytes = 5 * CHUNK_BYTES as u64 / 2;
    let store = Store::open(directory.path(), build_options(Some(capacity_bytes))).unwrap();
    [0, 1].into_iter().for_each(|index| write_chunk(&store, index, CHUNK_BYTES).unwrap());
    assert!(matches!(write_chunk(&store, 2, CHUNK_BYTES), Err(StoreError::Full { .. })));
    store.verify_chunk(build_chunk_id(0)).unwrap();
    store.delete_chunk(build_chunk_id(0)).unwrap();
    write_chunk(&store, 2, CHUNK_BYTES).unwrap();
    let usage = store.get_usage();
    assert_eq!((usage.chunk_count, usage.capacity_bytes), (2, capacity_bytes));
}

#[test]
fn data_directory_is_locked_while_it_is_open() {
    let directory = tempdir().unwrap();
    let store = open_store(directory.path());
    let result = Store::open(directory.path(), build_options(None));
    assert!(matches!(result, Err(StoreError::Locked(_))));
    drop(store);
    open_store(directory.path());
}

#[test]
fn later_format_is_refused_and_a_damaged_format_file_is_rewritten() {
    let directory = tempdir().unwrap();
    let format_path = directory.path().join("format");
    let version = [DISK_FORMAT_VERSION + 1];
    fs::write(&format_path, [&version, &hash_content(&version).0[..8]].concat()).unwrap();
    let error = Store::open(directory.path(), build_options(None)).unwrap_err();
    assert!(error.to_string().contains("upgrade heronfs"), "{error}");
    assert!(matches!(inspect(directory.path()), Err(StoreError::UnsupportedFormat { .. })));

    fs::write(&format_path, b"damaged").unwrap();
    open_store(directory.path());
    assert_eq!(fs::read(&format_path).unwrap()[0], DISK_FORMAT_VERSION);
}

#[test]
fn only_the_owner_can_access_the_data() {
    let directory = tempdir().unwrap();
    let data_directory = directory.path().join("data");
    write_chunk(&open_store(&data_directory), 0, 1).unwrap();
    let mut paths =
        ["", "chunks", "format", "segments.log"].map(|name| data_directory.join(name)).to_vec();
    paths.push(inspect(&data_directory).unwrap().remove(0).path);
    for path in paths {
        let mode = fs::metadata(&path).unwrap().permissions().mode();
        assert_eq!(mode & 0o077, 0, "{} has mode {mode:o}", path.display());
    }
}

#[test]
fn ranges_of_a_large_chunk_are_the_same_from_the_disk_and_from_the_page_cache() {
    let (directory, chunk_size) = (tempdir().unwrap(), ChunkSize::DEFAULT);
    let options = StoreOptions { chunk_size, capacity_bytes: None };
    let (store, chunk_id) = (Store::open(directory.path(), options).unwrap(), build_chunk_id(3));
    for length in [(4 << 20) - 1, 4 << 20, (2 << 20) + 5] {
        let data = generate_data(length);
        let block_hashes = hash_blocks(chunk_size, 3, &data);
        store.write_verified_chunk(chunk_id, &[&data], block_hashes.clone()).unwrap();
        let file = fs::File::open(&inspect(directory.path()).unwrap()[0].path).unwrap();
        for is_cold in [false, true] {
            for leaves in [0..64, 0..1, 5..30, 20..64, 32..33] {
                if is_cold {
                    rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
                }
                let [start, end] =
                    [leaves.start, leaves.end].map(|leaf| length.min(leaf as usize * BLOCK_BYTES));
                assert!(is_cold || store.prepare_cached_read(chunk_id, leaves.clone()).is_some());
                let read = store.prepare_read(chunk_id, leaves).unwrap();
                let expected_block = &data[start..length.min(start + BLOCK_BYTES)];
                let block = read.read_cached_block((start / BLOCK_BYTES) as u32);
                assert!(block.map_or(is_cold, |block| block == expected_block));
                let (actual, actual_hashes) = read.read_blocks().unwrap();
                assert!(actual == data[start..end], "{start}..{end} of {length}, cold: {is_cold}");
                assert_eq!(actual_hashes, block_hashes);
            }
        }
        store.verify_chunk(chunk_id).unwrap();
    }
}

#[test]
fn direct_read_of_a_truncated_chunk_reports_corruption() {
    let (directory, chunk_size) = (tempdir().unwrap(), ChunkSize::DEFAULT);
    let options = StoreOptions { chunk_size, capacity_bytes: None };
    let (store, chunk_id) = (Store::open(directory.path(), options).unwrap(), build_chunk_id(3));
    let data = generate_data(4 << 20);
    store.write_verified_chunk(chunk_id, &[&data], hash_blocks(chunk_size, 3, &data)).unwrap();
    let path = inspect(directory.path()).unwrap().remove(0).path;
    for length in [(4 << 20) + 7, 4 << 20, (3 << 20) + 5, 1 << 20, 77, 0] {
        fs::File::options().write(true).open(&path).unwrap().set_len(length).unwrap();
        for leaves in [0..64, 5..30] {
            let result = store.prepare_read(chunk_id, leaves).unwrap().read_blocks();
            assert!(matches!(result, Err(StoreError::Corrupt { .. })), "{length} bytes");
        }
    }
}
