//! Reads of files whose pages the kernel has evicted.

use std::io::Write;

use heronfs_memory::{read_resident_bytes, write_back};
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
