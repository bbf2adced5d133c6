//! The FUSE notifications that the watchdog sends. fuser can send them only from the session's
//! own process.
//!
//! The kernel drops pages in order, and waits for each one that is being read or written. Each
//! notification therefore has a thread, and one that is slow is repeated on parts of its range.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, Read, Write};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use bytes::{Buf, BufMut};
use rustix::io::{Errno, ioctl_fionbio};

use crate::adapter::MAX_WRITE_BYTES;
use crate::inode_state::{ALL_PAGES, PAGE_BYTES};
use crate::processes::OwnThread;

const FUSE_NOTIFY_INVAL_INODE: i32 = 2;
const FUSE_NOTIFY_INVAL_ENTRY: i32 = 3;
const FUSE_NOTIFY_STORE: i32 = 4;
const OUT_HEADER_BYTES: usize = 16;

/// The number of pages in [`ALL_PAGES`] is a power of this.
const PART_COUNT: u64 = 8;
/// A notification that is blocked after this time is repeated on [`PART_COUNT`] parts.
const SPLIT_DELAY: Duration = Duration::from_millis(15);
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
            let mut ranges = vec![ALL_PAGES];
            while !ranges.is_empty() {
                let blocked_ranges = invalidator.drop_ranges(inode_number, ranges);
                ranges = blocked_ranges.into_iter().flat_map(split_range).collect();
            }
        });
    }

    /// Writes back and drops the pages in `range`, and drops the attributes. Returns whether the
    /// kernel has the inode.
    pub(super) fn drop_range(&self, inode_number: u64, range: &Range<u64>) -> bool {
        // A negative offset selects no page.
        let offset = if range.is_empty() { u64::MAX } else { range.start };
        let body = [inode_number, offset, range.end - range.start].map(u64::to_ne_bytes);
        self.write_message(FUSE_NOTIFY_INVAL_INODE, 0, body.as_flattened())
    }

    /// Returns whether the kernel had `name` in the directory `parent`.
    pub(super) fn drop_name(&self, parent: u64, name: &str) -> bool {
        let mut body = Vec::new();
        body.put_u64_ne(parent);
        body.put_u32_ne(name.len() as u32);
        body.put_u32_ne(0);
        body.extend(name.bytes().chain([0]));
        self.write_message(FUSE_NOTIFY_INVAL_ENTRY, 0, &body)
    }

    /// Raises the kernel's length of `inode_number` to `length`, and changes no page. The kernel does
    /// that before it locks the last page, so a thread that stays blocked is not awaited.
    pub(super) fn raise_length(&self, inode_number: u64, length: u64) {
        self.run_until_blocked(move |invalidator| {
            invalidator.store_last_byte(inode_number, length)
        });
    }

    /// Returns whether the page at `offset` is gone. Otherwise it is locked, and is dropped later.
    pub(super) fn drop_unlocked_page(&self, inode_number: u64, offset: u64) -> bool {
        let range = offset..offset + PAGE_BYTES;
        self.run_until_blocked(move |invalidator| _ = invalidator.drop_range(inode_number, &range))
    }

    /// Returns whether `notify` has ended. If it stays blocked instead, its thread continues.
    fn run_until_blocked(&self, notify: impl FnOnce(&Self) + Clone + Send + 'static) -> bool {
        let (sender, reports) = mpsc::channel();
        self.spawn_thread(move |invalidator| {
            let _ = sender.send(Some(OwnThread::from_current()));
            notify(&invalidator);
            let _ = sender.send(None);
        });
        let Ok(Some(thread)) = reports.recv() else { return false };
        let mut blocked_count = 0;
        while blocked_count < 2 {
            if reports.recv_timeout(RETRY_DELAY).is_ok() {
                return true;
            }
            blocked_count = if thread.is_blocked_in_write() { blocked_count + 1 } else { 0 };
        }
        false
    }

    /// Only a store raises the length. The kernel sets it before it copies the
    /// byte, so that is given an unreadable address, and the call fails with `EFAULT`. A real byte
    /// could overwrite a later change, and would have to be fetched first.
    pub(super) fn store_last_byte(&self, inode_number: u64, length: u64) {
        let mut body = [inode_number, length - 1].map(u64::to_ne_bytes).concat();
        body.extend([1_u32, 0].map(u32::to_ne_bytes).concat());
        let mut message = encode_message(FUSE_NOTIFY_STORE, 0, &[&body[..], &[0]].concat());
        let vectors = [
            libc::iovec { iov_base: message.as_mut_ptr().cast(), iov_len: message.len() - 1 },
            libc::iovec { iov_base: std::ptr::null_mut(), iov_len: 1 },
        ];
        // SAFETY: `writev` only reads `vectors` and their memory, and checks each address.
        #[expect(unsafe_code, reason = "an `IoSlice` cannot denote unreadable memory")]
        unsafe {
            libc::writev(self.device.as_raw_fd(), vectors.as_ptr(), 2)
        };
    }

    /// Returns those of `ranges` whose threads are still blocked after [`SPLIT_DELAY`]. A thread
    /// that only lacks a core is awaited, so the number of threads depends on that of locked pages.
    fn drop_ranges(&self, inode_number: u64, ranges: Vec<Range<u64>>) -> Vec<Range<u64>> {
        let (sender, reports) = mpsc::channel();
        let mut threads = HashMap::<_, _>::from_iter(ranges.iter().map(|it| (it.clone(), None)));
        for range in ranges {
            let sender = sender.clone();
            // A thread reports its ID before its notification, and `None` after it.
            self.spawn_thread(move |invalidator| {
                let _ = sender.send((range.clone(), Some(OwnThread::from_current())));
                invalidator.drop_range(inode_number, &range);
                let _ = sender.send((range, None));
            });
        }
        while !threads.is_empty() {
            match reports.recv_timeout(SPLIT_DELAY) {
                Ok((range, None)) => _ = threads.remove(&range),
                Ok((range, thread)) => _ = threads.insert(range, thread),
                Err(_)
                    if threads
                        .values()
                        .all(|it| it.is_some_and(OwnThread::is_blocked_in_write)) =>
                {
                    break;
                }
                Err(_) => {}
            }
        }
        threads.into_keys().collect()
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

    /// Returns whether the kernel has accepted the message. It refuses one about an inode or a
    /// request that it no longer has, which needs no action.
    fn write_message(&self, code: i32, request_id: u64, body: &[u8]) -> bool {
        let result = (&*self.device).write_all(&encode_message(code, request_id, body));
        result
            .inspect_err(|error| tracing::debug!(code, %error, "the kernel refused a message"))
            .is_ok()
    }

    fn count_threads(&self) -> usize {
        Arc::strong_count(&self.device) - 1
    }

    /// At the limit on threads, this waits for another one to end.
    pub(super) fn spawn_thread(&self, task: impl FnOnce(Self) + Clone + Send + 'static) {
        let invalidator = self.clone();
        let run_task = move || task(invalidator);
        while std::thread::Builder::new().spawn(run_task.clone()).is_err() {
            std::thread::sleep(RETRY_DELAY);
        }
    }
}

/// Returns a `fuse_out_header` and `body`.
fn encode_message(code: i32, request_id: u64, body: &[u8]) -> Vec<u8> {
    let mut message = Vec::new();
    message.put_u32_ne((OUT_HEADER_BYTES + body.len()) as u32);
    message.put_i32_ne(code);
    message.put_u64_ne(request_id);
    message.put_slice(body);
    message
}

/// Returns the parts of `range`, or none if it is one page.
fn split_range(range: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let part_bytes = (range.end - range.start) / PART_COUNT;
    let part_count = if part_bytes < PAGE_BYTES { 0 } else { PART_COUNT };
    let starts = (0..part_count).map(move |index| range.start + index * part_bytes);
    starts.map(move |start| start..start + part_bytes)
}
