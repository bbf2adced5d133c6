//! The single fsync of a packed chunk, and each state that a power failure can then leave.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;

use heronfs_store::inspect;
use rustix::io::Errno;
use tempfile::tempdir;

use super::durability::{Synced, record_syncs};
use super::*;

fn build_packed_id(number: u64) -> ChunkId {
    let blob_id = BlobId { sequence: BlobId::PACK_MARK + number, ..build_chunk_id(0).blob_id };
    ChunkId { blob_id, index: 0 }
}

fn write_packed_chunk(store: &Store, number: u64, length: usize) -> Result<(), StoreError> {
    let data = generate_data(length);
    store.write_chunk(build_packed_id(number), &data, hash_chunk(0, &data))
}

/// Returns a store with the packed chunk 0, and with spare files.
fn open_store_with_spares(data_directory: &Path) -> Store {
    let store = open_store(data_directory);
    write_packed_chunk(&store, 0, 1).unwrap();
    assert!(store.needs_spare_files());
    store.refill_spare_files().unwrap();
    store
}

fn list_files(data_directory: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(data_directory.join("chunks")).unwrap();
    entries.map(|entry| entry.unwrap().path()).collect()
}

#[test]
fn packed_chunk_needs_one_fsync_and_outlasts_the_loss_of_every_later_rename() {
    let (directory, lengths) = (tempdir().unwrap(), [1, 4096, BLOCK_BYTES + 1, CHUNK_BYTES - 1]);
    let data_directory = directory.path().canonicalize().unwrap();
    let (store, calls) = record_syncs(None, || open_store_with_spares(&data_directory));
    let Some(Synced::Directory { entries }) = calls.last() else { panic!("{calls:?}") };
    let get_inode = |path: &PathBuf| rustix::fs::stat(path).unwrap().st_ino;
    let durable_paths = BTreeMap::from_iter(entries.iter().map(|it| (get_inode(it), it)));
    for (number, length) in (1..).zip(lengths) {
        let (result, calls) = record_syncs(None, || write_packed_chunk(&store, number, length));
        result.unwrap();
        let content = fs::read(inspect(&data_directory).unwrap().pop().unwrap().path).unwrap();
        assert!(calls == [Synced::File { content }]);
    }
    let inventory = store.get_inventory();
    drop(store);
    for path in list_files(&data_directory) {
        fs::rename(&path, durable_paths[&get_inode(&path)]).unwrap();
    }
    assert_eq!(inspect(&data_directory).unwrap().len(), 1);

    let (store, calls) = record_syncs(None, || open_store(&data_directory));
    assert_eq!(store.get_inventory(), inventory);
    (0..5).for_each(|number| store.verify_chunk(build_packed_id(number)).unwrap());
    assert_eq!(list_files(&data_directory).len(), 5);
    let file_syncs = calls.iter().take_while(|call| matches!(call, Synced::File { .. }));
    assert_eq!(file_syncs.count(), 4, "a killed process may have left them in the page cache");
}

#[test]
fn torn_spare_file_is_removed_and_an_intact_one_replaces_only_a_corrupt_chunk() {
    let directory = tempdir().unwrap();
    write_packed_chunk(&open_store(directory.path()), 0, 9000).unwrap();
    let path = inspect(directory.path()).unwrap().remove(0).path;
    let intact = fs::read(&path).unwrap();
    let zeroed = [&intact[..4096], &[0; 4096], &intact[8192..]].concat();
    let (intact, zeroed, truncated) = (&intact[..], &zeroed[..], &intact[..8192]);
    for (spare, stored, expected) in [
        (zeroed, None, None),
        (truncated, None, None),
        (&[], None, None),
        (zeroed, Some(intact), Some(intact)),
        (intact, Some(zeroed), Some(intact)),
        (intact, Some(intact), Some(intact)),
    ] {
        list_files(directory.path()).iter().for_each(|path| fs::remove_file(path).unwrap());
        fs::write(path.with_file_name("3.partial"), spare).unwrap();
        stored.inspect(|content| fs::write(&path, content).unwrap());
        let chunk_count = open_store(directory.path()).get_usage().chunk_count;
        assert!(fs::read(&path).ok().as_deref() == expected);
        assert_eq!(chunk_count, u64::from(expected.is_some()));
        assert_eq!(list_files(directory.path()).len() as u64, chunk_count);
    }
}

#[test]
fn spare_file_whose_fsync_fails_at_a_start_is_kept_for_the_next() {
    let directory = tempdir().unwrap();
    write_packed_chunk(&open_store(directory.path()), 1, 10).unwrap();
    let path = inspect(directory.path()).unwrap().remove(0).path;
    fs::rename(&path, path.with_file_name("0.partial")).unwrap();
    let (store, _) =
        record_syncs(Some((0, Errno::IO)), || open_store_with_spares(directory.path()));
    assert_eq!(store.get_chunk_length(build_packed_id(1)), None);
    drop(store);
    open_store(directory.path()).verify_chunk(build_packed_id(1)).unwrap();
}

#[test]
fn chunk_without_a_durable_spare_file_fsyncs_the_directory() {
    let count_syncs = |write: &dyn Fn() -> Result<(), StoreError>| {
        let (result, calls) = record_syncs(None, write);
        result.map(|()| calls.len()).unwrap()
    };
    let directory = tempdir().unwrap();
    let store = open_store_with_spares(directory.path());
    assert_eq!(count_syncs(&|| write_chunk(&store, 0, 1)), 2, "release 0.2.0 would remove it");
    list_files(directory.path()).iter().for_each(|path| fs::remove_file(path).unwrap());
    assert_eq!(count_syncs(&|| write_packed_chunk(&store, 1, 1)), 2, "the spare file is gone");

    let directory = tempdir().unwrap();
    let store = open_store(directory.path());
    write_packed_chunk(&store, 0, 1).unwrap();
    record_syncs(Some((0, Errno::IO)), || store.refill_spare_files()).0.unwrap_err();
    assert_eq!(count_syncs(&|| write_packed_chunk(&store, 1, 1)), 2, "the refill has failed");
    assert_eq!(list_files(directory.path()).len(), 2);
}

#[test]
fn chunk_in_a_spare_file_whose_fsync_fails_never_counts() {
    let directory = tempdir().unwrap();
    let store = open_store_with_spares(directory.path());
    record_syncs(Some((0, Errno::IO)), || write_packed_chunk(&store, 1, 1)).0.unwrap_err();
    assert_eq!(store.get_usage().chunk_count, 1);
    drop(store);
    assert_eq!(open_store(directory.path()).get_usage().chunk_count, 1);
}
