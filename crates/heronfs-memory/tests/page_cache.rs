//! Reads of files whose pages the kernel has evicted.

use std::fs::FileTimes;
use std::io::Write;
use std::time::UNIX_EPOCH;

use heronfs_memory::{is_resident, load_pages, read_resident_bytes, write_back};
use rustix::fs::{Advice, fadvise};

#[test]
fn read_of_evicted_pages_does_not_wait_for_the_disk() {
    let (content, mut buffer) = (vec![7; 1 << 20], vec![0; 1 << 20]);
    // The read starts a read-ahead, which can complete first if this thread is preempted.
    let is_any_read_short = (0..100).any(|_| {
        // Pages cannot be evicted from `/tmp` if that is a tmpfs.
        let mut file = tempfile::tempfile_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        file.write_all(&content).unwrap();
        assert_eq!(read_resident_bytes(&file, &mut buffer, 0), content.len());
        assert!(buffer == content);
        write_back(&file).unwrap();
        fadvise(&file, 0, None, Advice::DontNeed).unwrap();
        read_resident_bytes(&file, &mut buffer, 0) < content.len()
    });
    assert!(is_any_read_short);
}

/// The update would wait for the journal of a stalled disk, with the address space locked.
#[test]
fn mappings_and_later_reads_do_not_update_the_access_time() {
    let operations: [fn(&std::fs::File) -> bool; 2] =
        [|file| is_resident(file, &[0..1, 1..4]), |file| load_pages(file, 0..4).is_some()];
    for map_file in operations {
        let mut file = tempfile::tempfile_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        file.write_all(b"data").unwrap();
        file.set_times(FileTimes::new().set_accessed(UNIX_EPOCH)).unwrap();
        assert!(map_file(&file));
        assert_eq!(read_resident_bytes(&file, &mut [0; 4], 0), 4);
        assert_eq!(file.metadata().unwrap().accessed().unwrap(), UNIX_EPOCH);
    }
}
