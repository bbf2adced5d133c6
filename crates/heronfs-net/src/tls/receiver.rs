//! The receiving half of the record layer.

use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::pin::Pin;
use std::task::{Context, Poll};

use rustls::{ContentType, Error};
use tokio::io::ReadBuf;
use tokio::net::TcpStream;

use super::record::{
    HEADER_BYTES, MAX_CONTENT_BYTES, OVERHEAD_BYTES, RecordCipher, TAG_BYTES, get_record_length,
};
use super::spare_buffer::SPARE_RECEIVE_BUFFER;

/// One system call receives up to four blocks with their frames.
const BUFFER_BYTES: usize = 272 << 10;
/// A wait for fewer bytes costs at most a few wake-ups, and does not set `SO_RCVLOWAT`.
const MIN_LOW_WATERMARK_BYTES: usize = 4 << 10;
/// A higher `SO_RCVLOWAT` makes the kernel resize the default receive buffer and clamp the window.
const MAX_LOW_WATERMARK_BYTES: usize = 60 << 10;

/// What [`Receiver::decrypt_record`] found.
pub(super) enum Record {
    /// The buffer has no complete record.
    Incomplete,
    /// Application data, which is in the output or waits for [`Receiver::copy_plaintext`].
    Data,
    /// An alert, a fragment of handshake messages, or data that is empty or not permitted.
    Control(ContentType, Vec<u8>),
}

pub(super) struct Receiver {
    pub cipher: RecordCipher,
    buffer: Vec<u8>,
    /// The decrypted bytes in `buffer` that did not fit in the output.
    plaintext: Range<usize>,
    /// The offset in `buffer` of the first record that is not decrypted.
    record_offset: usize,
    /// The socket's `SO_RCVLOWAT`.
    low_watermark: usize,
}

impl Receiver {
    /// `buffer` has the bytes that were received after the handshake.
    pub fn new(cipher: RecordCipher, buffer: Vec<u8>) -> Self {
        Self { cipher, buffer, plaintext: 0..0, record_offset: 0, low_watermark: 1 }
    }

    /// Moves decrypted bytes to `output`, until either has none left.
    pub fn copy_plaintext(&mut self, output: &mut ReadBuf<'_>) {
        let length = self.plaintext.len().min(output.remaining());
        output.put_slice(&self.buffer[self.plaintext.start..][..length]);
        self.plaintext.start += length;
        if self.plaintext.is_empty() && self.record_offset == self.buffer.len() {
            self.release_buffer();
        }
    }

    /// Decrypts the next record, directly into `output` if that has enough initialized bytes.
    /// The plaintext of the previous record must be consumed.
    pub fn decrypt_record(
        &mut self,
        output: &mut ReadBuf<'_>,
        is_data_permitted: bool,
    ) -> Result<Record, Error> {
        let (start, encrypted) = (self.record_offset, &mut self.buffer[self.record_offset..]);
        let Some(length) = get_record_length(encrypted)? else { return Ok(Record::Incomplete) };
        let record = &mut encrypted[..length];
        self.record_offset += length;
        let filled_bytes = output.filled().len();
        let unfilled = &mut output.initialized_mut()[filled_bytes..];
        let is_direct = HEADER_BYTES + unfilled.len() + TAG_BYTES >= length;
        let (content_type, content_bytes) =
            self.cipher.open_record(record, is_direct.then_some(&mut *unfilled))?;
        if content_type != ContentType::ApplicationData || content_bytes == 0 || !is_data_permitted
        {
            let plaintext = if is_direct { unfilled } else { &mut record[HEADER_BYTES..] };
            return Ok(Record::Control(content_type, plaintext[..content_bytes].to_vec()));
        }
        if is_direct {
            output.advance(content_bytes);
        } else {
            self.plaintext = start + HEADER_BYTES..start + HEADER_BYTES + content_bytes;
        }
        Ok(Record::Data)
    }

    /// Receives more bytes after an incomplete record, and returns their number. If the socket has
    /// none, the task is woken once about `expected_bytes` of plaintext are available.
    pub fn poll_receive(
        &mut self,
        context: &mut Context<'_>,
        socket: &mut TcpStream,
        expected_bytes: usize,
    ) -> Poll<io::Result<usize>> {
        if socket.poll_read_ready(context)?.is_ready() {
            if self.buffer.capacity() < BUFFER_BYTES {
                let mut buffer = SPARE_RECEIVE_BUFFER.take_buffer();
                buffer.reserve_exact(BUFFER_BYTES);
                self.replace_buffer(buffer);
            }
            self.buffer.drain(..std::mem::take(&mut self.record_offset));
            self.plaintext = 0..0;
            let result =
                tokio_util::io::poll_read_buf(Pin::new(&mut *socket), context, &mut self.buffer);
            if result.is_ready() {
                return result;
            }
        }
        self.release_buffer();
        // The sender may use more records than this, but never fewer.
        let wire_bytes =
            expected_bytes + expected_bytes.div_ceil(MAX_CONTENT_BYTES) * OVERHEAD_BYTES;
        let low_watermark = match wire_bytes.saturating_sub(self.buffer.len()) {
            ..MIN_LOW_WATERMARK_BYTES => 1,
            missing_bytes => missing_bytes.min(MAX_LOW_WATERMARK_BYTES),
        };
        if std::mem::replace(&mut self.low_watermark, low_watermark) != low_watermark {
            // The kernel reports readiness at once if the new value is already reached.
            set_low_watermark(socket, low_watermark as libc::c_int)?;
        }
        Poll::Pending
    }

    /// Moves the records that are not decrypted to the empty `buffer`, and returns the old one.
    fn replace_buffer(&mut self, mut buffer: Vec<u8>) -> Vec<u8> {
        buffer.extend_from_slice(&self.buffer[self.record_offset..]);
        (self.plaintext, self.record_offset) = (0..0, 0);
        std::mem::replace(&mut self.buffer, buffer)
    }

    fn release_buffer(&mut self) {
        if self.record_offset > 0 || self.buffer.capacity() >= BUFFER_BYTES {
            let mut buffer = self.replace_buffer(Vec::new());
            if buffer.capacity() >= BUFFER_BYTES {
                buffer.clear();
                SPARE_RECEIVE_BUFFER.store_buffer(buffer);
            }
        }
    }
}

#[expect(unsafe_code, reason = "neither socket2 nor rustix wraps SO_RCVLOWAT")]
fn set_low_watermark(socket: &TcpStream, byte_count: libc::c_int) -> io::Result<()> {
    let (value, length) = ((&raw const byte_count).cast(), size_of_val(&byte_count) as _);
    // SAFETY: `socket` is open, and `value` points to `length` bytes that outlive the call.
    match unsafe {
        libc::setsockopt(socket.as_raw_fd(), libc::SOL_SOCKET, libc::SO_RCVLOWAT, value, length)
    } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
