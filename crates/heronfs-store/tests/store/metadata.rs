//! The log of segment metadata.

use std::fs;

use tempfile::tempdir;

use super::*;

#[test]
fn torn_entry_loses_only_itself() {
    let directory = tempdir().unwrap();
    let [first, second, third] = [0, 64, 128].map(|index| build_chunk_id(index).segment_id());
    let store = open_store(directory.path());
    store.set_segment_metadata(first, Some(b"old")).unwrap();
    store.set_segment_metadata(second, Some(b"removed")).unwrap();
    store.set_segment_metadata(first, Some(b"new")).unwrap();
    store.set_segment_metadata(second, None).unwrap();
    store.set_segment_metadata(second, Some(b"torn")).unwrap();
    drop(store);
    let log_path = directory.path().join("segments.log");
    let log = fs::read(&log_path).unwrap();
    fs::write(&log_path, &log[..log.len() - 1]).unwrap();

    let store = open_store(directory.path());
    store.set_segment_metadata(third, Some(b"later")).unwrap();
    let expected = [(first, b"new".to_vec()), (third, b"later".to_vec())];
    assert_eq!(store.load_segment_metadata().unwrap(), expected.into());
}

#[test]
fn repeated_updates_keep_the_log_bounded() {
    let directory = tempdir().unwrap();
    let [constant, updated] = [0, 64].map(|index| build_chunk_id(index).segment_id());
    let store = open_store(directory.path());
    store.set_segment_metadata(constant, Some(b"kept")).unwrap();
    for byte in 0..=255 {
        store.set_segment_metadata(updated, Some(&[byte; 20_000])).unwrap();
    }
    assert!(fs::metadata(directory.path().join("segments.log")).unwrap().len() < 2 << 20);
    let expected = [(constant, b"kept".to_vec()), (updated, vec![255; 20_000])];
    assert!(store.load_segment_metadata().unwrap() == expected.into());
}
