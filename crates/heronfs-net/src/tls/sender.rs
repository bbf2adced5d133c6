//! The sending half of the record layer.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::{Buf, BufMut};
use rustix::net::{SendFlags, send};
use rustls::{ContentType, Error};
use tokio::io::AsyncWrite;
use tokio::net::TcpStream;

use super::record::{HEADER_BYTES, MAX_CONTENT_BYTES, OVERHEAD_BYTES, RecordCipher};
use super::spare_buffer::SPARE_SEND_BUFFER;

pub(super) struct Sender {
    pub cipher: RecordCipher,
    /// The queued records.
    buffer: Vec<u8>,
    /// The prefix of `buffer` that the socket has accepted.
    sent_bytes: usize,
}

impl Sender {
    pub fn new(cipher: RecordCipher) -> Self {
        Self { cipher, buffer: Vec::new(), sent_bytes: 0 }
    }

    /// Encrypts as much of `content` as fits in one record.
    pub fn queue_record(
        &mut self,
        content_type: ContentType,
        content: impl Buf,
    ) -> Result<(), Error> {
        if self.buffer.is_empty() {
            self.buffer = SPARE_SEND_BUFFER.take_buffer();
        }
        let (start, content) = (self.buffer.len(), content.take(MAX_CONTENT_BYTES));
        self.buffer.reserve(content.remaining() + OVERHEAD_BYTES);
        self.buffer.put_bytes(0, HEADER_BYTES);
        self.buffer.put(content);
        let result = self.cipher.seal_record(content_type, &mut self.buffer, start);
        result.inspect_err(|_| self.buffer.truncate(start))
    }

    /// Writes what `socket` accepts at once. Unlike [`Self::poll_flush`], this works before the
    /// runtime has seen that a newly registered socket is writable.
    pub fn send_unsent_bytes(&mut self, socket: &TcpStream) -> io::Result<()> {
        self.sent_bytes += send(socket, &self.buffer[self.sent_bytes..], SendFlags::NOSIGNAL)?;
        Ok(())
    }

    /// Writes every queued record to `socket`.
    pub fn poll_flush(
        &mut self,
        context: &mut Context<'_>,
        socket: &mut TcpStream,
    ) -> Poll<io::Result<()>> {
        while let unsent @ [_, ..] = &self.buffer[self.sent_bytes..] {
            match ready!(Pin::new(&mut *socket).poll_write(context, unsent))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                written_bytes => self.sent_bytes += written_bytes,
            }
        }
        if !self.buffer.is_empty() {
            self.sent_bytes = 0;
            self.buffer.clear();
            SPARE_SEND_BUFFER.store_buffer(std::mem::take(&mut self.buffer));
        }
        Poll::Ready(Ok(()))
    }
}

/// The bytes of a vectored write.
pub(super) struct SliceCursor<'a> {
    /// It is empty only at the end.
    current: &'a [u8],
    rest: &'a [IoSlice<'a>],
    remaining_bytes: usize,
}

impl<'a> SliceCursor<'a> {
    pub fn new(slices: &'a [IoSlice<'a>]) -> Self {
        let remaining_bytes = slices.iter().map(|slice| slice.len()).sum();
        let mut cursor = Self { current: &[], rest: slices, remaining_bytes };
        cursor.advance(0);
        cursor
    }
}

impl Buf for SliceCursor<'_> {
    fn remaining(&self) -> usize {
        self.remaining_bytes
    }

    fn chunk(&self) -> &[u8] {
        self.current
    }

    fn advance(&mut self, mut byte_count: usize) {
        self.remaining_bytes -= byte_count;
        while byte_count >= self.current.len()
            && let Some(next) = self.rest.split_off_first()
        {
            byte_count -= std::mem::replace(&mut self.current, next).len();
        }
        self.current = &self.current[byte_count..];
    }
}
