//! Observes the store's real `fsync` calls, by overriding the C library's symbols in this binary.
#![allow(unsafe_code)]

use std::cell::RefCell;
use std::ffi::c_int;
use std::fs;
use std::os::fd::BorrowedFd;
use std::path::PathBuf;

use heronfs_store::{VerifiedChunk, inspect};
use rustix::io::Errno;
use tempfile::tempdir;

use super::*;

/// What one `fsync` made durable.
#[derive(Debug, PartialEq)]
pub(super) enum Synced {
    File { content: Vec<u8> },
    Directory { entries: Vec<PathBuf> },
}

#[derive(Default)]
struct Recorder {
    calls: Vec<Synced>,
    /// The index of the call that fails, and its error.
    failure: Option<(usize, Errno)>,
}

thread_local! {
    static RECORDER: RefCell<Option<Recorder>> = const { RefCell::new(None) };
}

unsafe extern "C" {
    fn __errno_location() -> *mut c_int;
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(descriptor: c_int) -> c_int {
    fsync(descriptor)
}

#[unsafe(no_mangle)]
extern "C" fn fsync(descriptor: c_int) -> c_int {
    let injected_error = RECORDER.with_borrow_mut(|recorder| {
        let Recorder { calls, failure } = recorder.as_mut()?;
        let path = fs::read_link(format!("/proc/self/fd/{descriptor}")).unwrap();
        calls.push(match fs::read_dir(&path) {
            Ok(entries) => {
                Synced::Directory { entries: entries.map(|entry| entry.unwrap().path()).collect() }
            }
            Err(_) => Synced::File { content: fs::read(&path).unwrap() },
        });
        failure.filter(|(index, _)| index + 1 == calls.len()).map(|(_, error)| error)
    });
    // SAFETY: the caller of `fsync` keeps `descriptor` open. rustix does not call the C library.
    let result = rustix::fs::fsync(unsafe { BorrowedFd::borrow_raw(descriptor) });
    let Some(error) = injected_error.or(result.err()) else { return 0 };
    // SAFETY: the C library returns a valid pointer to this thread's `errno`.
    unsafe { *__errno_location() = error.raw_os_error() };
    -1
}

pub(super) fn record_syncs<T>(
    failure: Option<(usize, Errno)>,
    action: impl FnOnce() -> T,
) -> (T, Vec<Synced>) {
    RECORDER.set(Some(Recorder { failure, ..Recorder::default() }));
    (action(), RECORDER.take().unwrap().calls)
}

#[test]
fn commit_fsyncs_the_whole_file_and_then_its_final_directory_entry() {
    let directory = tempdir().unwrap();
    let data_directory = directory.path().canonicalize().unwrap();
    let store = open_store(&data_directory);
    let (result, calls) = record_syncs(None, || write_chunk(&store, 0, BLOCK_BYTES + 1));
    result.unwrap();
    let path = inspect(&data_directory).unwrap().remove(0).path;
    let content = fs::read(&path).unwrap();
    assert!(calls == [Synced::File { content }, Synced::Directory { entries: vec![path] }]);
}

#[test]
fn chunk_is_not_in_the_inventory_if_either_fsync_fails() {
    for call_index in [0, 1] {
        for error in [Errno::IO, Errno::NOSPC, Errno::DQUOT] {
            let directory = tempdir().unwrap();
            let store = open_store(directory.path());
            let (result, _) = record_syncs(Some((call_index, error)), || write_chunk(&store, 0, 1));
            let is_full = matches!(result.unwrap_err(), StoreError::Full { .. });
            assert_eq!(is_full, error != Errno::IO);
            assert!(store.get_inventory().is_empty());
        }
    }
}

/// Writes 3 chunks together, and returns the result with the IDs of the stored ones.
fn write_three_chunks(store: &Store) -> (Result<(), StoreError>, Vec<ChunkId>) {
    let chunks = (0..3).map(|index| {
        let data = generate_data(1 + index as usize);
        let block_hashes = hash_blocks(store.chunk_size(), index, &data);
        VerifiedChunk { chunk_id: build_chunk_id(index), pieces: vec![data], block_hashes }
    });
    let mut stored_ids = Vec::new();
    (store.write_verified_chunks(chunks.collect(), &mut stored_ids), stored_ids)
}

#[test]
fn chunks_that_are_written_together_fsync_each_file_and_then_all_directory_entries() {
    let directory = tempdir().unwrap();
    let data_directory = directory.path().canonicalize().unwrap();
    let store = open_store(&data_directory);
    let ((result, stored_ids), mut calls) = record_syncs(None, || write_three_chunks(&store));
    result.unwrap();
    assert_eq!(stored_ids, [0, 1, 2].map(build_chunk_id));
    stored_ids.iter().for_each(|&chunk_id| store.verify_chunk(chunk_id).unwrap());
    let mut paths = Vec::from_iter(inspect(&data_directory).unwrap().into_iter().map(|it| it.path));
    let Some(Synced::Directory { mut entries }) = calls.pop() else { panic!("{calls:?}") };
    paths.sort();
    entries.sort();
    assert_eq!(entries, paths);
    let contents = paths.iter().map(|path| Synced::File { content: fs::read(path).unwrap() });
    assert_eq!(calls, Vec::from_iter(contents));
}

#[test]
fn no_chunk_that_is_written_with_others_is_stored_if_any_fsync_fails() {
    for call_index in 0..4 {
        let directory = tempdir().unwrap();
        let store = open_store(directory.path());
        let ((result, stored_ids), _) =
            record_syncs(Some((call_index, Errno::IO)), || write_three_chunks(&store));
        assert!(result.is_err() && stored_ids.is_empty() && store.get_inventory().is_empty());
        assert_eq!(store.get_usage().used_bytes, 0);
    }
}

#[test]
fn open_fsyncs_the_entries_of_its_directories_and_of_existing_chunks() {
    let directory = tempdir().unwrap();
    let data_directory = directory.path().canonicalize().unwrap().join("data");
    let (store, mut calls) = record_syncs(None, || open_store(&data_directory));
    write_chunk(&store, 0, 1).unwrap();
    drop(store);
    calls.extend(record_syncs(None, || open_store(&data_directory)).1);
    let chunk_path = inspect(&data_directory).unwrap().remove(0).path;
    for path in chunk_path.ancestors().take(3) {
        let lists_path = |call: &Synced| matches!(call, Synced::Directory { entries } if entries.iter().any(|entry| entry == path));
        assert!(calls.iter().any(lists_path), "the entry of {} is not durable", path.display());
    }
}

#[test]
fn file_that_was_never_in_the_inventory_is_durably_withdrawn() {
    let directory = tempdir().unwrap();
    let store = open_store(directory.path());
    write_chunk(&store, 0, 1).unwrap();
    let chunks = inspect(directory.path()).unwrap();
    store.delete_chunk(build_chunk_id(0)).unwrap();
    fs::write(&chunks[0].path, b"returned").unwrap();
    let (result, calls) = record_syncs(None, || store.persist_withdrawals(&chunks));
    result.unwrap();
    assert!(matches!(&calls[..], [Synced::Directory { entries }] if entries.len() == 2));
    drop(store);
    assert!(open_store(directory.path()).get_inventory().is_empty());
}
