//! The read-ahead of a reader that has begun at the start of a file, and will probably read all of it.
//!
//! Each round of a read-ahead that grows with its run costs the time of a disk read. A scan therefore gets
//! a speculative one at once, which wastes about as much of the link's time as its reads have taken.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};

use heronfs_proto::BootTime;

use super::access_pattern::MAX_GAP_BYTES;
use super::run_stream::Window;

/// 10 Gbit/s. A speculative read-ahead grows at this rate.
pub(super) const MAX_RATE: u64 = 1_250_000_000;
/// The read of a header does not reach this, with a buffer of `st_blksize` and the kernel's own read-ahead.
const MIN_SCAN_BYTES: u64 = 640 << 10;
/// A scan that stops before this length, and before the end, has read a prefix.
const MAX_PREFIX_BYTES: u64 = 16 << 20;
/// The read-ahead is the scan's length, times its length in these units.
const GROWTH_UNIT_BYTES: u64 = 8 << 10;

/// A stream that waits for its first bytes extends its read-ahead to this, which takes 100 ms.
const MAX_WAITING_BYTES: u64 = 128 << 20;

/// This process has begun a scan, and none has passed its prefix since. `file` and `head` close each file
/// after a prefix, and a job that reads the headers of its inputs keeps them open.
static READS_PREFIXES: AtomicBool = AtomicBool::new(false);

/// The last file of over [`MAX_PREFIX_BYTES`] that this process has read from its start was no prefix.
static READS_WHOLE_FILES: AtomicBool = AtomicBool::new(false);

#[derive(Default)]
pub(super) struct Scan {
    /// The end of the reads that have continued from the start of the file.
    end: u64,
    started_at: Option<BootTime>,
    expects_whole_file: bool,
}

impl Scan {
    /// Records a read of `range` in a file of `size`. Returns the read-ahead that it permits as a scan.
    pub fn record_read(&mut self, range: Range<u64>, size: u64, now: BootTime) -> Window {
        if range.start > self.end + MAX_GAP_BYTES || range.end <= self.end {
            return Window::default();
        }
        let new_bytes = std::mem::replace(&mut self.end, range.end) + 1..=range.end;
        let is_large = size > MAX_PREFIX_BYTES;
        if self.started_at.is_none() && is_large {
            // Until [`MIN_SCAN_BYTES`], each read would wait for a disk with an idle link.
            self.expects_whole_file = READS_WHOLE_FILES.swap(false, Ordering::Relaxed);
        }
        let elapsed = now - *self.started_at.get_or_insert(now);
        let prefix_bytes = size.clamp(MIN_SCAN_BYTES, MAX_PREFIX_BYTES);
        if new_bytes.contains(&MIN_SCAN_BYTES) {
            self.expects_whole_file |= !READS_PREFIXES.swap(true, Ordering::Relaxed);
        }
        if new_bytes.contains(&prefix_bytes) {
            READS_PREFIXES.store(false, Ordering::Relaxed);
            READS_WHOLE_FILES.fetch_or(is_large, Ordering::Relaxed);
        }
        let length = self.end.max(MIN_SCAN_BYTES);
        let ahead_bytes = length.saturating_mul(length / GROWTH_UNIT_BYTES);
        let get_end = |ahead_bytes| self.end.saturating_add(ahead_bytes).min(size);
        // Sources that have answered quickly need no deep read-ahead, and can grow one quickly.
        let link_bytes = (elapsed.as_secs_f64() * MAX_RATE as f64) as u64;
        match (self.end >= prefix_bytes, self.expects_whole_file) {
            (true, _) => Window { end: get_end(ahead_bytes), ..Window::default() },
            (false, true) => Window {
                end: 0,
                speculative_end: get_end(ahead_bytes.min(link_bytes)),
                max_speculative_end: get_end(ahead_bytes.min(MAX_WAITING_BYTES)),
            },
            (false, false) => Window::default(),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const MIB: u64 = 1 << 20;

    #[test]
    fn speculation_follows_the_elapsed_time_and_is_for_one_file_until_a_scan_passes_its_prefix() {
        let mut scans: [Scan; 3] = Default::default();
        let mut read_range = |index: usize, range: Range<u64>, milliseconds| {
            let now = BootTime::ZERO + Duration::from_millis(milliseconds);
            let window = scans[index].record_read(range, 1 << 30, now);
            (window.end / MIB, window.speculative_end / MIB)
        };
        assert_eq!(read_range(0, 0..MIB / 2, 0), (0, 0));
        assert_eq!(read_range(0, MIB / 2..MIB, 200), (0, 129));
        assert_eq!(read_range(0, 9 * MIB..10 * MIB, 300), (0, 0));
        assert_eq!(read_range(1, 0..MIB / 2, 0), (0, 0));
        assert_eq!(read_range(1, MIB / 2..MIB, 200), (0, 0));
        assert_eq!(read_range(1, MIB..MAX_PREFIX_BYTES, 300), (1024, 0));
        assert_eq!(read_range(2, 0..MIB / 2, 0), (0, 0));
        assert_eq!(read_range(2, MIB / 2..MIB, 5), (0, 6));
        // Only the file that follows a whole one is a scan from its first read.
        let now = BootTime::ZERO;
        Scan::default().record_read(0..MAX_PREFIX_BYTES, 1 << 30, now);
        let start_file =
            |()| Scan::default().record_read(0..4096, 1 << 30, now).max_speculative_end;
        assert_eq!([(); 2].map(start_file).map(|end| end / MIB), [50, 0]);
    }
}
