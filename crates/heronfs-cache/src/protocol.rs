//! The messages between a client and the cache on its host.
//!
//! A connection carries one stream at a time. The server sends nothing about a stream unless a
//! block is due, so the client may start another request whenever none is.

use std::io;
use std::ops::Range;
use std::time::Duration;

use heronfs_exchange::{Extent, Origin};
use heronfs_net::MAX_FRAME_BYTES;
use heronfs_proto::{BlobId, Capability, codec};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt};

/// The server closes a connection whose client neither requests nor accepts a block for this long,
/// unless its read-ahead is still arriving.
pub(crate) const IDLE_TIMEOUT: Duration = Duration::from_secs(5);
/// The most extents that a client may push beyond the received ones.
pub(crate) const MAX_PUSHED_EXTENTS: usize = 4096;
/// The limit until [`Reply::SharedMemory`] has shown that the server is not of release 0.2.0.
pub(crate) const INITIAL_PUSHED_EXTENTS: usize = 128;
/// The most blocks in one [`Reply::Blocks`].
pub(crate) const MAX_BATCH_BLOCKS: usize = 16;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Request {
    /// Starts a stream of about `block_count` blocks. If `is_warming`, its blocks are stored even
    /// if the disk is busy.
    Open {
        block_count: u64,
        is_warming: bool,
        /// The client knows [`Reply::SharedMemory`].
        #[serde(default)]
        accepts_shared_memory: bool,
    },
    /// Appends an extent to the stream.
    Push(Extent),
    Advance(Limits),
    /// Ends the stream.
    Close,
    GetStatus,
    /// The reply is [`Reply::ByteCount`], as for the following requests.
    CountCachedBytes(Vec<BlobId>, Capability),
    RemoveBlobs(Vec<BlobId>, Capability),
    RemoveAll,
    /// Counts only these ranges of the stored order. A cache of release 0.3.0 closes the connection.
    CountCachedRanges(Vec<(BlobId, Range<u64>)>, Capability),
}

/// Numbers of blocks from the start of a stream.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Limits {
    /// These are due: the server sends them as soon as it has them.
    pub send_count: u64,
    /// The server may fetch these.
    pub fetch_count: u64,
    /// The client has copied these, so their slots in the shared memory are free.
    #[serde(default)]
    pub received_count: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Reply {
    /// The origins of the next blocks, which are in one extent. Their records follow the frame.
    Blocks(Vec<Origin>),
    /// The server is running, and waits for a block that is due.
    Heartbeat {
        /// Whether blocks behind which it queues have arrived since the previous heartbeat.
        has_progressed: bool,
        /// Whether the server reaches no source of it. The client has other seeds and firewall rules.
        #[serde(default)]
        is_unreachable: bool,
    },
    Denied(String),
    Status(CacheStatus),
    ByteCount(u64),
    /// Precedes the blocks of a long stream. One byte with the descriptor of the memory follows.
    SharedMemory,
    /// Like [`Self::Blocks`], but each record is in one of the `slots` of that memory.
    SharedBlocks {
        origins: Vec<Origin>,
        slots: Vec<u8>,
    },
    /// Replaces [`Self::SharedBlocks`] if a slot exceeds 255. A client of release 0.3.0 never occupies so many.
    WideSharedBlocks {
        origins: Vec<Origin>,
        slots: Vec<u16>,
    },
}

impl Reply {
    pub fn from_slots(origins: Vec<Origin>, slots: Vec<u16>) -> Self {
        match slots.iter().map(|&slot| u8::try_from(slot)).collect() {
            Ok(slots) => Self::SharedBlocks { origins, slots },
            Err(_) => Self::WideSharedBlocks { origins, slots },
        }
    }
}

/// The state of a host's cache. The counters start with its process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CacheStatus {
    /// `cache-size`, or less if the disk has less free space.
    pub capacity_bytes: u64,
    /// The length of the cached blocks.
    pub used_bytes: u64,
    /// The chunks of which at least one block is cached.
    pub chunk_count: u64,
    /// The bytes that this host's clients read from the cache.
    pub hit_bytes: u64,
    /// The bytes for which they waited for the network.
    pub miss_bytes: u64,
    /// The fetched bytes that were not kept, because the disk was busy, slow or full.
    pub skipped_bytes: u64,
    /// The bytes sent to other hosts.
    pub served_bytes: u64,
}

pub(crate) fn encode_frame(message: &impl Serialize, output: &mut Vec<u8>) {
    let frame = codec::encode_message(message);
    output.extend((frame.len() as u32).to_be_bytes());
    output.extend(frame);
}

/// Reads one frame and nothing after it. This is not cancel safe.
pub(crate) async fn read_frame<T: DeserializeOwned>(
    input: &mut (impl AsyncRead + Unpin),
) -> io::Result<T> {
    let length = input.read_u32().await? as usize;
    if length > MAX_FRAME_BYTES {
        return Err(heronfs_net::FrameError::TooLarge(length).into());
    }
    let mut frame = vec![0; length];
    input.read_exact(&mut frame).await?;
    codec::decode_message(&frame).map_err(io::Error::other)
}

pub(crate) async fn write_frame(
    output: &mut (impl tokio::io::AsyncWriteExt + Unpin),
    message: &impl Serialize,
) -> io::Result<()> {
    let mut frame = Vec::new();
    encode_frame(message, &mut frame);
    output.write_all(&frame).await
}

#[cfg(test)]
mod tests {
    use heronfs_fixtures::{FixtureFile, Format};

    #[test]
    fn messages_match_the_encoded_fixtures() {
        let mut file = FixtureFile::open("messages", Format::Message);
        file.check_type::<super::Request>("Request", |_, _| true);
        file.check_type::<super::Reply>("Reply", |_, _| true);
        file.assert_compatible();
    }
}
