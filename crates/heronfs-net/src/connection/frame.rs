//! Length-prefixed frames on a connection, and the payloads that follow them.

use std::io;
use std::pin::Pin;

use bytes::{Buf, BufMut};
use heronfs_proto::codec::{self, DecodeError};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncWriteExt, ReadBuf};

use super::refusal::{REFUSAL_HEADER_BYTES, build_refusal_error, parse_refusal_header};
use super::{ConnectionReader, ConnectionWriter};
use crate::tls::describe_rejection;

/// The longest encoded frame of a `Read` or `Transfer` connection. Payloads follow their frame
/// and do not count.
pub const MAX_FRAME_BYTES: usize = 1 << 20;

const LENGTH_PREFIX_BYTES: usize = 4;
/// Holds the header of a block. Each reallocation takes the allocator's lock, of which a peer has one.
const INITIAL_FRAME_CAPACITY: usize = 384;

/// A frame cannot be read or written. The connection is unusable afterwards.
#[derive(Debug, thiserror::Error)]
pub enum FrameError {
    /// The remote host closed the connection between two frames.
    #[error("the connection is closed")]
    Closed,
    /// One end refused the other's credential.
    #[error("{0}")]
    Rejected(String),
    /// The frame exceeds [`MAX_FRAME_BYTES`].
    #[error("frame has {0} bytes, but the limit is {MAX_FRAME_BYTES}")]
    TooLarge(usize),
    /// The frame is not an encoding of the expected type.
    #[error(transparent)]
    Malformed(#[from] DecodeError),
    /// The connection failed.
    #[error(transparent)]
    Io(io::Error),
}

impl From<io::Error> for FrameError {
    fn from(error: io::Error) -> Self {
        describe_rejection(&error).map_or(Self::Io(error), Self::Rejected)
    }
}

impl From<FrameError> for io::Error {
    fn from(error: FrameError) -> Self {
        match error {
            FrameError::Io(error) => error,
            FrameError::Closed => Self::new(io::ErrorKind::UnexpectedEof, error),
            FrameError::Rejected(_) => Self::new(io::ErrorKind::PermissionDenied, error),
            _ => Self::new(io::ErrorKind::InvalidData, error),
        }
    }
}

impl ConnectionReader {
    /// Reads one frame and nothing after it. A frame whose variant `T` does not have is a hint of
    /// a later release, and is skipped. This is cancel safe: the next call continues a partly
    /// received frame.
    pub async fn read_frame<T: DeserializeOwned>(&mut self) -> Result<T, FrameError> {
        loop {
            let frame = self.receive_frame().await?;
            let bytes = &frame[LENGTH_PREFIX_BYTES..];
            match codec::decode_message(bytes) {
                Err(_) if codec::has_unknown_variant::<T>(bytes) => {}
                result => return Ok(result?),
            }
        }
    }

    /// Returns the next frame with its length prefix.
    async fn receive_frame(&mut self) -> Result<Vec<u8>, FrameError> {
        self.fill_partial_frame(LENGTH_PREFIX_BYTES).await?;
        if let Some(length) = parse_refusal_header(&self.partial_frame) {
            self.fill_partial_frame(REFUSAL_HEADER_BYTES + length).await?;
            return Err(build_refusal_error(&self.partial_frame[REFUSAL_HEADER_BYTES..]).into());
        }
        let length = self.partial_frame.as_slice().get_u32() as usize;
        if length > MAX_FRAME_BYTES {
            let error = FrameError::TooLarge(length);
            self.shared.lock().send_refusal(&error.to_string());
            return Err(error);
        }
        self.fill_partial_frame(LENGTH_PREFIX_BYTES + length).await?;
        Ok(std::mem::take(&mut self.partial_frame))
    }

    async fn fill_partial_frame(&mut self, length: usize) -> Result<(), FrameError> {
        if self.partial_frame.capacity() == 0 {
            self.partial_frame = Vec::with_capacity(INITIAL_FRAME_CAPACITY);
        }
        while let missing_bytes @ 1.. = length.saturating_sub(self.partial_frame.len()) {
            let mut output = (&mut self.partial_frame).limit(missing_bytes);
            let read_bytes = std::future::poll_fn(|context| {
                let mut shared = self.shared.lock();
                tokio_util::io::poll_read_buf(Pin::new(&mut *shared), context, &mut output)
            });
            match read_bytes.await? {
                0 if self.partial_frame.is_empty() => return Err(FrameError::Closed),
                0 => return Err(FrameError::Io(io::ErrorKind::UnexpectedEof.into())),
                _ => {}
            }
        }
        Ok(())
    }

    /// Reads `length` payload bytes into a new buffer. The caller must bound `length`. This is not
    /// cancel safe.
    pub async fn read_payload(&mut self, length: usize) -> Result<bytes::Bytes, FrameError> {
        let mut payload = vec![0; length];
        self.read_payload_into(&mut payload).await?;
        Ok(payload.into())
    }

    /// Fills `payload`. Unlike `read_exact`, it wakes once for all the packets that it waits for.
    /// This is not cancel safe.
    pub async fn read_payload_into(&mut self, payload: &mut [u8]) -> Result<(), FrameError> {
        let mut output = ReadBuf::new(payload);
        while let missing_bytes @ 1.. = output.remaining() {
            std::future::poll_fn(|context| {
                self.shared.lock().poll_decrypt(context, &mut output, true)
            })
            .await?;
            if output.remaining() == missing_bytes {
                return Err(FrameError::Io(io::ErrorKind::UnexpectedEof.into()));
            }
        }
        Ok(())
    }
}

impl ConnectionWriter {
    /// Writes and flushes one frame. This is not cancel safe.
    pub async fn write_frame<T: Serialize>(&mut self, value: &T) -> Result<(), FrameError> {
        self.write_frame_with_payload(value, &[]).await
    }

    /// Writes a frame and then `payload`, with one flush. The frame must state the payload's length.
    pub async fn write_frame_with_payload<T: Serialize>(
        &mut self,
        value: &T,
        payload: &[u8],
    ) -> Result<(), FrameError> {
        let mut frame = Vec::with_capacity(128);
        Self::encode_frame(value, &mut frame)?;
        self.write_all_buf(&mut Buf::chain(frame.as_slice(), payload)).await?;
        Ok(self.flush().await?)
    }

    /// Appends one frame to `buffer`, for a caller that sends several frames in one write.
    pub fn encode_frame<T: Serialize>(value: &T, buffer: &mut Vec<u8>) -> Result<(), FrameError> {
        let start = buffer.len();
        buffer.put_u32(0);
        codec::encode_message_into(value, buffer);
        let length = buffer.len() - start - LENGTH_PREFIX_BYTES;
        if length > MAX_FRAME_BYTES {
            buffer.truncate(start);
            return Err(FrameError::TooLarge(length));
        }
        (&mut buffer[start..]).put_u32(length as u32);
        Ok(())
    }
}
