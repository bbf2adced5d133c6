//! A read buffer under TLS that an idle connection does not hold.

use std::cell::Cell;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

/// rustls reads 4 KiB at a time. This buffer turns that into one system call per 256 KiB.
const READ_BUFFER_BYTES: usize = 256 << 10;

thread_local! {
    /// The buffer that the last drained connection of this thread released.
    static SPARE_BUFFER: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

pub(crate) struct BufferedSocket {
    pub socket: TcpStream,
    buffer: Vec<u8>,
    consumed_bytes: usize,
}

impl BufferedSocket {
    pub fn new(socket: TcpStream) -> Self {
        Self { socket, buffer: Vec::new(), consumed_bytes: 0 }
    }
}

impl AsyncRead for BufferedSocket {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        if this.buffer.is_empty() {
            ready!(this.socket.poll_read_ready(context))?;
            let mut buffer = SPARE_BUFFER.take();
            buffer.reserve(READ_BUFFER_BYTES);
            let socket = Pin::new(&mut this.socket);
            let result = tokio_util::io::poll_read_buf(socket, context, &mut buffer);
            if buffer.is_empty() {
                SPARE_BUFFER.set(buffer);
                return result.map_ok(drop);
            }
            this.buffer = buffer;
        }
        let available = &this.buffer[this.consumed_bytes..];
        let length = available.len().min(output.remaining());
        output.put_slice(&available[..length]);
        this.consumed_bytes += length;
        if this.consumed_bytes == this.buffer.len() {
            this.consumed_bytes = 0;
            this.buffer.clear();
            SPARE_BUFFER.set(std::mem::take(&mut this.buffer));
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for BufferedSocket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
