//! The FUSE notifications that the watchdog sends. fuser can send them only from the session's
//! own process.

use std::fs::File;
use std::io::{self, Read, Write};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::time::Duration;

use bytes::{Buf, BufMut};
use rustix::io::{Errno, ioctl_fionbio};

use crate::adapter::MAX_WRITE_BYTES;

const FUSE_NOTIFY_INVAL_INODE: i32 = 2;
const FUSE_NOTIFY_INVAL_ENTRY: i32 = 3;
const FUSE_NOTIFY_STORE: i32 = 4;
const OUT_HEADER_BYTES: usize = 16;

const RETRY_DELAY: Duration = Duration::from_millis(1);

pub(super) struct Invalidator {
    device: File,
}

impl Invalidator {
    pub(super) fn new(device: File) -> Self {
        Self { device }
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

    /// After the daemon's exit, fails the kernel's requests until `is_idle`. A thread that waits for
    /// one cannot be killed, and would keep the dead mount from being disconnected.
    pub(super) fn unblock_threads(&self, mut is_idle: impl FnMut() -> bool) -> io::Result<()> {
        ioctl_fionbio(&self.device, true)?;
        let mut request = vec![0; 2 * MAX_WRITE_BYTES as usize];
        while !is_idle() {
            match (&self.device).read(&mut request) {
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
        let result = (&self.device).write_all(&encode_message(code, request_id, body));
        result
            .inspect_err(|error| tracing::debug!(code, %error, "the kernel refused a message"))
            .is_ok()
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
