//! The sending half of the record layer.

use std::cell::Cell;
use std::io;
use std::ops::Range;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use rustls::{ContentType, Error};
use tokio::io::AsyncWrite;
use tokio::net::TcpStream;

use super::record::{OVERHEAD_BYTES, RecordCipher};

thread_local! {
    /// The buffer of the last completed write on this thread. An idle connection holds none.
    static SPARE_BUFFER: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

pub(super) struct Sender {
    pub cipher: RecordCipher,
    /// Its length only grows, so that a reused buffer is not zeroed again.
    buffer: Vec<u8>,
    /// The encrypted bytes in `buffer` that the socket has not accepted.
    unsent: Range<usize>,
}

impl Sender {
    pub fn new(cipher: RecordCipher) -> Self {
        Self { cipher, buffer: Vec::new(), unsent: 0..0 }
    }

    pub fn count_unsent_bytes(&self) -> usize {
        self.unsent.len()
    }

    /// Encrypts `content`, which fits in one record.
    pub fn queue_record(&mut self, content_type: ContentType, content: &[u8]) -> Result<(), Error> {
        if self.buffer.is_empty() {
            self.buffer = SPARE_BUFFER.take();
        }
        let record = self.unsent.end..self.unsent.end + content.len() + OVERHEAD_BYTES;
        if self.buffer.len() < record.end {
            self.buffer.resize(record.end, 0);
        }
        self.cipher.seal_record(content_type, content, &mut self.buffer[record.clone()])?;
        self.unsent.end = record.end;
        Ok(())
    }

    /// Writes every queued record to `socket`.
    pub fn poll_flush(
        &mut self,
        context: &mut Context<'_>,
        socket: &mut TcpStream,
    ) -> Poll<io::Result<()>> {
        while !self.unsent.is_empty() {
            let unsent = &self.buffer[self.unsent.clone()];
            match ready!(Pin::new(&mut *socket).poll_write(context, unsent))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                written_bytes => self.unsent.start += written_bytes,
            }
        }
        if !self.buffer.is_empty() {
            self.unsent = 0..0;
            SPARE_BUFFER.set(std::mem::take(&mut self.buffer));
        }
        Poll::Ready(Ok(()))
    }
}
