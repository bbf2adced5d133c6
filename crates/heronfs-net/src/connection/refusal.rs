//! The last frame of a connection that one end refuses to serve.
//!
//! It is the same on every kind of connection: [`REFUSAL_MARKER`], a 16-bit length, and the cause
//! as text, which is not empty.

use std::io;

use super::SharedStream;

/// No length prefix of a frame and no header of a fragment starts with this byte.
const REFUSAL_MARKER: u8 = 0xc0;
pub(crate) const REFUSAL_HEADER_BYTES: usize = 3;
const MAX_CAUSE_BYTES: usize = 1024;

/// Returns the length of the cause if `header` is the start of a refusal.
pub(crate) fn parse_refusal_header(header: &[u8]) -> Option<usize> {
    let &[REFUSAL_MARKER, high, low, ..] = header else { return None };
    Some(u16::from_be_bytes([high, low]).into())
}

pub(crate) fn build_refusal_error(cause: &[u8]) -> io::Error {
    let message = format!("refused: {}", String::from_utf8_lossy(cause).escape_debug());
    io::Error::new(io::ErrorKind::ConnectionAborted, message)
}

impl SharedStream {
    /// Ends the sending direction without waiting, so `cause` is lost if the socket is full. After
    /// a partial write it is omitted, because it would be read as the rest of that frame.
    pub(super) fn send_refusal(&mut self, cause: &str) {
        let mut frame = Vec::new();
        if !self.is_write_partial {
            let cause = &cause.as_bytes()[..cause.len().min(MAX_CAUSE_BYTES)];
            frame = [&[REFUSAL_MARKER][..], &(cause.len() as u16).to_be_bytes(), cause].concat();
        }
        self.stream.send_and_close(&frame);
    }
}
