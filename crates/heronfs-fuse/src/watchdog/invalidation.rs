//! The FUSE notifications that the watchdog sends. fuser can send them only from the session's
//! own process.
//!
//! The kernel drops pages in order, and waits for each one that is being read or written. Each
//! notification therefore has a thread, and one that is slow is repeated on parts of its range.

use std::fs::File;
use std::io::{self, Read, Write};
use std::ops::Range;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use bytes::{Buf, BufMut};
use rustix::io::{Errno, ioctl_fionbio};

use crate::adapter::MAX_WRITE_BYTES;

const FUSE_NOTIFY_INVAL_INODE: i32 = 2;
const OUT_HEADER_BYTES: usize = 16;

const PAGE_BYTES: u64 = 4096;
const PART_COUNT: u64 = 8;
/// 256 TiB, which exceeds the size of any file.
const WHOLE_FILE: Range<u64> = 0..PAGE_BYTES * PART_COUNT.pow(12);
/// A notification that takes longer than this is repeated on [`PART_COUNT`] parts.
const SPLIT_DELAY: Duration = Duration::from_millis(15);
/// No range is split while this many threads run.
const MAX_SPLIT_THREAD_COUNT: usize = 2048;
const RETRY_DELAY: Duration = Duration::from_millis(1);

/// Each thread has a clone.
#[derive(Clone)]
pub(super) struct Invalidator {
    device: Arc<File>,
}

impl Invalidator {
    pub(super) fn new(device: File) -> Self {
        Self { device: Arc::new(device) }
    }

    /// Starts to drop the cached attributes and pages of `inode_number`.
    pub(super) fn drop_pages(&self, inode_number: u64) {
        self.spawn_thread(move |invalidator| {
            let mut ranges = vec![WHOLE_FILE];
            while !ranges.is_empty() {
                let slow_ranges = invalidator.drop_ranges(inode_number, ranges);
                let parts = slow_ranges.into_iter().flat_map(split_range);
                let limit = MAX_SPLIT_THREAD_COUNT.saturating_sub(invalidator.count_threads());
                ranges = parts.take(limit).collect();
            }
        });
    }

    /// Like [`Self::drop_pages`], and calls `on_completion` once all are written back and dropped.
    pub(super) fn drop_pages_and_call(
        &self,
        inode_number: u64,
        on_completion: impl FnOnce() + Clone + Send + 'static,
    ) {
        self.spawn_thread(move |invalidator| {
            invalidator.drop_range(inode_number, &WHOLE_FILE);
            on_completion();
        });
    }

    fn drop_range(&self, inode_number: u64, range: &Range<u64>) {
        let body = [inode_number, range.start, range.end - range.start].map(u64::to_ne_bytes);
        self.write_message(FUSE_NOTIFY_INVAL_INODE, 0, body.as_flattened());
    }

    /// Returns those of `ranges` whose pages are not dropped within [`SPLIT_DELAY`].
    fn drop_ranges(&self, inode_number: u64, mut ranges: Vec<Range<u64>>) -> Vec<Range<u64>> {
        let (sender, completions) = mpsc::channel();
        for range in ranges.clone() {
            let sender = sender.clone();
            self.spawn_thread(move |invalidator| {
                invalidator.drop_range(inode_number, &range);
                let _ = sender.send(range);
            });
        }
        drop(sender);
        while let Ok(completed) = completions.recv_timeout(SPLIT_DELAY) {
            ranges.retain(|range| *range != completed);
        }
        ranges
    }

    /// After the daemon's exit, fails the kernel's requests until no thread waits for one. Such a
    /// thread cannot be killed, and would keep the dead mount from being disconnected.
    pub(super) fn unblock_threads(self) -> io::Result<()> {
        ioctl_fionbio(&*self.device, true)?;
        let mut request = vec![0; 2 * MAX_WRITE_BYTES as usize];
        while self.count_threads() > 0 {
            match (&*self.device).read(&mut request) {
                Ok(length) => {
                    let request_id = (&request[8..length]).get_u64_ne();
                    self.write_message(-Errno::NOTCONN.raw_os_error(), request_id, &[]);
                }
                Err(_) => std::thread::sleep(RETRY_DELAY),
            }
        }
        Ok(())
    }

    /// Writes a `fuse_out_header` and `body`. The kernel refuses a message about an inode or a
    /// request that it no longer has, which needs no action.
    fn write_message(&self, code: i32, request_id: u64, body: &[u8]) {
        let mut message = Vec::new();
        message.put_u32_ne((OUT_HEADER_BYTES + body.len()) as u32);
        message.put_i32_ne(code);
        message.put_u64_ne(request_id);
        message.put_slice(body);
        if let Err(error) = (&*self.device).write_all(&message) {
            tracing::debug!(code, %error, "the kernel refused a message");
        }
    }

    fn count_threads(&self) -> usize {
        Arc::strong_count(&self.device) - 1
    }

    /// At the limit on threads, this waits for another one to end.
    fn spawn_thread(&self, task: impl FnOnce(Self) + Clone + Send + 'static) {
        let invalidator = self.clone();
        let run_task = move || task(invalidator);
        while std::thread::Builder::new().spawn(run_task.clone()).is_err() {
            std::thread::sleep(RETRY_DELAY);
        }
    }
}

/// Returns the parts of `range`, or none if it is one page.
fn split_range(range: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let part_bytes = (range.end - range.start) / PART_COUNT;
    let part_count = if part_bytes < PAGE_BYTES { 0 } else { PART_COUNT };
    let starts = (0..part_count).map(move |index| range.start + index * part_bytes);
    starts.map(move |start| start..start + part_bytes)
}
