//! The format of a control connection: messages, cut into fragments on independent streams.
//!
//! A fragment is one byte (the stream index, and [`LAST_FRAGMENT_FLAG`]), a 16-bit length and the
//! data. Each stream is ordered, and a large message delays other streams by one fragment only.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes};
use heronfs_proto::control::{PeerMessage, Request, Response};
use heronfs_proto::{FeatureLevel, FeatureLevels, MachineSet, Role, codec};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::connection::refusal::{build_refusal_error, parse_refusal_header};

/// The longest encoded message, request or response. The manifest of the largest blob has 8 MiB.
pub const MAX_CONTROL_MESSAGE_BYTES: usize = 16 << 20;
/// The largest message that a peer accepts from a user. A decoded list of short items is up to 24
/// times the size of its encoding.
pub const MAX_USER_MESSAGE_BYTES: usize = 1 << 20;

/// The limit on incomplete inbound messages, once for all users and once for all other roles.
pub const MAX_REASSEMBLY_BYTES: usize = 128 << 20;

/// The limit on unsent bytes in one stream. An empty stream accepts any one message.
const MAX_QUEUED_BYTES: usize = 16 << 20;
/// The memory that a queued message uses in addition to its encoding.
const QUEUE_ENTRY_BYTES: usize = 64;
/// With its header, a fragment fills one TLS record.
const MAX_FRAGMENT_BYTES: usize = (16 << 10) - FRAGMENT_HEADER_BYTES;
const FRAGMENT_HEADER_BYTES: usize = 3;
const LAST_FRAGMENT_FLAG: u8 = 0x80;

/// This stream has strict priority. The others share the connection in turns.
const RING_STREAM: usize = 0;
const CONSENSUS_STREAM: usize = 1;
const GOSSIP_STREAM: usize = 2;
const SMALL_CALL_STREAM: usize = 3;
const LARGE_CALL_STREAM: usize = 4;
/// On a slow link, heartbeats must not wait behind the pages of index snapshots.
const SNAPSHOT_STREAM: usize = 5;
const STREAM_COUNT: usize = 6;
/// This stream has no queue, and only carries [`Frame::Levels`].
const LEVELS_STREAM: u8 = 6;
/// A receiver accepts more streams than this release sends on, so that a later one can add some.
const MAX_STREAM_COUNT: usize = 8;

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Frame {
    /// Precedes the messages of a peer that dialed. The other end can then reuse the connection.
    Hello {
        advertised_address: SocketAddr,
    },
    Message(PeerMessage),
    Request {
        call_id: u64,
        request: Request,
    },
    Response {
        call_id: u64,
        response: Response,
    },
    /// The call will get no response.
    Abandoned {
        call_id: u64,
        cause: String,
    },
    /// The receiver cannot decode the request of the call, and has not processed it.
    Unsupported {
        call_id: u64,
        cause: String,
    },
    /// Between peers: see [`super::feature_levels`].
    Levels(FeatureLevels),
    /// From a peer to a client, ahead of a reply of the index. A client that has just started would
    /// otherwise store chunks on peers whose fleet credential is revoked. Also between voters, and from a
    /// voter to a relay.
    RevokedNames(Vec<String>),
    /// The same for enrolled machines.
    RevokedMachines(MachineSet),
    /// The first frame of a client: the highest level that it supports.
    ClientLevel(FeatureLevel),
}

/// What is known of a [`Frame`] that this release cannot decode.
pub(super) enum UnknownFrame {
    Request {
        call_id: u64,
    },
    Response {
        call_id: u64,
    },
    /// A one-way message or a new kind of frame. Nobody waits for an answer to it.
    Hint,
}

/// The variants of [`Frame`] that have a call, in the same positions, without their content.
#[derive(Deserialize)]
enum FrameHeader {
    Hello,
    Message,
    Request { call_id: u64 },
    Response { call_id: u64 },
}

/// A frame was not queued.
#[derive(Debug, thiserror::Error)]
pub(super) enum SendError {
    #[error("message has {0} bytes, but the limit is {MAX_CONTROL_MESSAGE_BYTES}")]
    TooLarge(usize),
    #[error("more than {MAX_QUEUED_BYTES} bytes are waiting to be sent")]
    QueueFull,
}

pub(super) struct EncodedFrame {
    stream_index: usize,
    bytes: Bytes,
}

impl Frame {
    fn decode(bytes: &[u8]) -> Result<Self, UnknownFrame> {
        codec::decode_message(bytes).map_err(|error| {
            tracing::debug!(%error, "received an unknown frame");
            match codec::decode_message(bytes) {
                Ok(FrameHeader::Request { call_id }) => UnknownFrame::Request { call_id },
                Ok(FrameHeader::Response { call_id }) => UnknownFrame::Response { call_id },
                _ => UnknownFrame::Hint,
            }
        })
    }

    pub fn encode(&self) -> Result<EncodedFrame, SendError> {
        let bytes = codec::encode_message(self);
        let stream_index = match self {
            _ if bytes.len() > MAX_CONTROL_MESSAGE_BYTES => {
                return Err(SendError::TooLarge(bytes.len()));
            }
            Self::Hello { .. }
            | Self::RevokedNames(_)
            | Self::RevokedMachines(_)
            | Self::Message(PeerMessage::Ring(_)) => RING_STREAM,
            Self::Message(PeerMessage::Consensus(it)) if it.body.is_bulk() => SNAPSHOT_STREAM,
            Self::Message(PeerMessage::Consensus(_)) => CONSENSUS_STREAM,
            Self::Message(_) => GOSSIP_STREAM,
            _ if bytes.len() <= MAX_FRAGMENT_BYTES => SMALL_CALL_STREAM,
            _ => LARGE_CALL_STREAM,
        };
        Ok(EncodedFrame { stream_index, bytes: bytes.into() })
    }
}

/// Returns the only fragment of a [`Frame::Levels`] or a [`Frame::ClientLevel`].
pub(super) fn encode_levels_fragment(frame: &Frame) -> Vec<u8> {
    let bytes = codec::encode_message(frame);
    [&[LEVELS_STREAM | LAST_FRAGMENT_FLAG][..], &(bytes.len() as u16).to_be_bytes(), &bytes]
        .concat()
}

/// The unsent frames of one connection.
#[derive(Default)]
pub(super) struct SendQueue {
    streams: [VecDeque<Bytes>; STREAM_COUNT],
    queued_bytes: [usize; STREAM_COUNT],
    next_stream_index: usize,
}

impl SendQueue {
    pub fn push_frame(&mut self, frame: EncodedFrame) -> Result<(), SendError> {
        let queued_bytes = &mut self.queued_bytes[frame.stream_index];
        let cost = frame.bytes.len() + QUEUE_ENTRY_BYTES;
        if *queued_bytes > 0 && *queued_bytes + cost > MAX_QUEUED_BYTES {
            return Err(SendError::QueueFull);
        }
        *queued_bytes += cost;
        self.streams[frame.stream_index].push_back(frame.bytes);
        Ok(())
    }

    /// Removes about one TLS record's worth of fragments. The result is empty if the queue is.
    pub fn take_batch(&mut self) -> Vec<u8> {
        let mut batch = Vec::new();
        while batch.len() < MAX_FRAGMENT_BYTES
            && let Some(stream_index) = self.choose_stream()
        {
            let stream = &mut self.streams[stream_index];
            let length = stream[0].len().min(MAX_FRAGMENT_BYTES);
            let is_last = length == stream[0].len();
            batch.reserve(FRAGMENT_HEADER_BYTES + length);
            batch.put_u8(stream_index as u8 | if is_last { LAST_FRAGMENT_FLAG } else { 0 });
            batch.put_u16(length as u16);
            batch.put_slice(&stream[0][..length]);
            stream[0].advance(length);
            self.queued_bytes[stream_index] -= length;
            if is_last {
                stream.pop_front();
                self.queued_bytes[stream_index] -= QUEUE_ENTRY_BYTES;
            }
        }
        batch
    }

    fn choose_stream(&mut self) -> Option<usize> {
        if !self.streams[RING_STREAM].is_empty() {
            return Some(RING_STREAM);
        }
        let stream_index = (0..STREAM_COUNT)
            .map(|offset| (self.next_stream_index + offset) % STREAM_COUNT)
            .find(|stream_index| !self.streams[*stream_index].is_empty())?;
        self.next_stream_index = stream_index + 1;
        Some(stream_index)
    }
}

/// Reassembles the frames of one connection.
pub(super) struct FrameReader<R> {
    reader: R,
    partial_frames: [PartialFrame; MAX_STREAM_COUNT],
    /// One permit for each byte of the incomplete frames of all connections that share it.
    memory_budget: Arc<Semaphore>,
    max_message_bytes: usize,
}

#[derive(Default)]
struct PartialFrame {
    bytes: Vec<u8>,
    permits: Vec<OwnedSemaphorePermit>,
}

impl<R: AsyncRead + Unpin> FrameReader<R> {
    pub fn new(reader: R, remote_role: Role, memory_budget: Arc<Semaphore>) -> Self {
        let max_message_bytes = if remote_role == Role::User {
            MAX_USER_MESSAGE_BYTES
        } else {
            MAX_CONTROL_MESSAGE_BYTES
        };
        Self { reader, partial_frames: Default::default(), memory_budget, max_message_bytes }
    }

    /// Returns the next complete frame, or `None` after an orderly close. Not cancel safe.
    pub async fn read_frame(&mut self) -> io::Result<Option<Result<Frame, UnknownFrame>>> {
        let invalid = |cause: String| io::Error::new(io::ErrorKind::InvalidData, cause);
        let exceeded = |cause: String| io::Error::new(io::ErrorKind::QuotaExceeded, cause);
        loop {
            let mut header = [0; FRAGMENT_HEADER_BYTES];
            match self.reader.read(&mut header).await? {
                0 => return Ok(None),
                read_bytes => self.reader.read_exact(&mut header[read_bytes..]).await?,
            };
            if let Some(length) = parse_refusal_header(&header) {
                let mut cause = vec![0; length];
                self.reader.read_exact(&mut cause).await?;
                return Err(build_refusal_error(&cause));
            }
            let is_last = header[0] & LAST_FRAGMENT_FLAG != 0;
            let length = usize::from(u16::from_be_bytes([header[1], header[2]]));
            let partial = (self
                .partial_frames
                .get_mut(usize::from(header[0] & !LAST_FRAGMENT_FLAG)))
            .filter(|_| length == MAX_FRAGMENT_BYTES || is_last && length < MAX_FRAGMENT_BYTES)
            .ok_or_else(|| invalid(format!("invalid fragment header {header:02x?}")))?;
            let start = partial.bytes.len();
            if start + length > self.max_message_bytes {
                return Err(exceeded(format!(
                    "a message exceeds the limit of {} bytes",
                    self.max_message_bytes
                )));
            }
            if !is_last {
                let permit = self.memory_budget.clone().try_acquire_many_owned(length as u32);
                partial.permits.push(permit.map_err(|_| {
                    exceeded(format!(
                        "incomplete messages exceed the limit of {MAX_REASSEMBLY_BYTES} bytes"
                    ))
                })?);
            }
            partial.bytes.resize(start + length, 0);
            self.reader.read_exact(&mut partial.bytes[start..]).await?;
            if is_last {
                return Ok(Some(Frame::decode(&std::mem::take(partial).bytes)));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use heronfs_fixtures::{FixtureFile, Format};
    use heronfs_proto::read::{ReaderMessage, SourceMessage};
    use heronfs_proto::transfer::{UploadFrame, UploadReply};

    #[test]
    fn messages_match_the_encoded_fixtures() {
        let mut file = FixtureFile::open("messages", Format::Message);
        file.check_type::<super::Frame>("Frame", |_, _| true);
        file.check_type::<ReaderMessage>("ReaderMessage", |_, _| true);
        file.check_type::<SourceMessage>("SourceMessage", |_, _| true);
        file.check_type::<UploadFrame>("UploadFrame", |_, _| true);
        file.check_type::<UploadReply>("UploadReply", |_, _| true);
        file.assert_compatible();
    }
}
