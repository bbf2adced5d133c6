//! The block exchange between a reader and a source: a holder or another reader.
//!
//! Blocks are numbered from the start of their blob. Every requested block gets exactly one reply,
//! [`SourceMessage::Block`] or [`SourceMessage::Missing`]. A source sends blocks only from memory,
//! so a reader first sends [`ReaderMessage::Load`] to one holder of each chunk.

use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::transfer::TrafficClass;
use crate::{BlobId, Capability, Hash};

/// The most blocks that one connection may have requested and not yet received.
pub const MAX_QUEUED_BLOCKS: usize = 1024;
/// The most blobs that may be open on one connection.
pub const MAX_OPEN_BLOBS: usize = 4096;
/// A source retains this many of the last capabilities on a connection that have the second size or more.
pub const MAX_REUSABLE_CAPABILITIES: usize = 8;
/// See [`MAX_REUSABLE_CAPABILITIES`].
pub const MIN_REUSABLE_CAPABILITY_BYTES: usize = 2048;
/// The longest zone name in a [`SharingReader`].
pub const MAX_ZONE_BYTES: usize = 255;
/// A sharing reader advertises this many 64-block words, from the word of the reader's position.
pub const ADVERTISED_WORD_COUNT: u32 = 20;
/// The most further words of a subscription.
pub const MAX_FURTHER_WORDS: usize = 192;

/// A reader that serves its verified blocks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SharingReader {
    /// Where it listens. A source replaces an unspecified IP address with that of the connection.
    pub address: SocketAddr,
    /// Its zone; empty if it has none.
    pub zone: String,
    /// It is the cache of a peer, which keeps the blocks after the read.
    pub is_cache: bool,
}

/// A message from a reader to a source.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReaderMessage {
    /// Precedes the other messages about a blob. A repeat replaces the capability.
    Open {
        /// The blob.
        blob_id: BlobId,
        /// Permits reading it.
        capability: Capability,
    },
    /// Ends the reader's interest in a blob.
    Close(BlobId),
    /// Joins the swarm of a blob's readers. A holder replies with [`SourceMessage::Readers`]; a
    /// sharing reader may connect back.
    Join {
        /// The blob.
        blob_id: BlobId,
        /// The sender, if it shares blocks.
        reader: Option<SharingReader>,
    },
    /// Asks a sharing reader for [`SourceMessage::Have`] from `position` on.
    Subscribe {
        /// The blob.
        blob_id: BlobId,
        /// The first block that the sender still needs.
        position: u32,
        /// Words of 64 blocks to advertise besides those from `position`, as in the other segments of
        /// a striped blob. Only the first [`MAX_FURTHER_WORDS`] count. Release 0.2.0 ignores them.
        #[serde(default)]
        further_word_indexes: Vec<u32>,
    },
    /// Requests blocks.
    Get {
        /// The blob.
        blob_id: BlobId,
        /// The blocks.
        blocks: Range<u32>,
    },
    /// Withdraws a request, unless the block is already on its way.
    Cancel {
        /// The blob.
        blob_id: BlobId,
        /// The block.
        block_index: u32,
    },
    /// Reports that a block from this source failed verification.
    ReportCorrupt {
        /// The blob.
        blob_id: BlobId,
        /// The block.
        block_index: u32,
    },
    /// Returns the slot of [`SourceMessage::SlotGranted`] once every request is complete. The holder
    /// cannot see when its blocks have left the network's queues.
    Release(BlobId),
    /// Asks a holder to read blocks from its disk, and to reserve them in memory until it has sent
    /// them. It replies with [`SourceMessage::Buffer`].
    Load(LoadRequest),
    /// Ends the reservation of an earlier [`Self::Load`], and withdraws its queued disk read.
    Unload {
        /// The blob.
        blob_id: BlobId,
        /// The blocks of the [`LoadRequest`].
        blocks: Range<u32>,
    },
    /// Like [`Self::Open`], with a retained capability. It needs [`SourceMessage::RetainsCapabilities`].
    OpenWithRetained {
        /// The blob.
        blob_id: BlobId,
        /// The number of capabilities that the source has retained since that one.
        capability_index: u8,
    },
}

/// The parameters of [`ReaderMessage::Load`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoadRequest {
    /// The blob.
    pub blob_id: BlobId,
    /// Blocks of one chunk.
    pub blocks: Range<u32>,
    /// The time until the reader has no other blocks to request. It sets the read's deadline.
    pub slack_micros: u32,
    /// The class of a pull, or `None` for a user's read. It is ignored unless a peer sends it.
    pub class: Option<TrafficClass>,
}

/// A message from a source to a reader.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SourceMessage {
    /// A block, whose bytes follow the frame.
    Block(BlockHeader),
    /// A requested block is not sent.
    Missing {
        /// The blob.
        blob_id: BlobId,
        /// The block.
        block_index: u32,
        /// Why it is not sent.
        cause: MissingCause,
    },
    /// Other readers of a blob, the most useful first.
    Readers {
        /// The blob.
        blob_id: BlobId,
        /// The readers.
        readers: Vec<SharingReader>,
    },
    /// Changes in the blocks that a sharing reader has.
    Have {
        /// The blob.
        blob_id: BlobId,
        /// Pairs of a word index and the new bitmap of the blocks from 64 times that index.
        words: Vec<(u32, u64)>,
    },
    /// The capability for a blob is refused. The source closes the connection.
    Denied(String),
    /// The reader now occupies one of the few slots in which a holder serves a crowd of the blob.
    SlotGranted(BlobId),
    /// The new state of blocks in a holder's memory. It goes to the readers that have reserved them
    /// or have joined the blob.
    Buffer {
        /// The blob.
        blob_id: BlobId,
        /// Blocks of one chunk. The range can extend past the end of the blob.
        blocks: Range<u32>,
        /// Their state.
        state: BufferState,
    },
    /// The queues of a holder. It is repeated every [`HEARTBEAT_INTERVAL`] while the reader waits.
    Status(HolderStatus),
    /// Changes in the blocks that a cache reads from its disk on [`ReaderMessage::Load`]. It then
    /// advertises them with [`Self::Have`], which also follows each of these messages.
    Stored {
        /// The blob.
        blob_id: BlobId,
        /// As in [`Self::Have`].
        words: Vec<(u32, u64)>,
    },
    /// The source accepts [`ReaderMessage::OpenWithRetained`]. It precedes the replies about the first
    /// blob with a capability. Release 0.3.0 does not send it.
    RetainsCapabilities,
}

/// A holder that delays a reply, for its disk or its rate limit, shows this often that it is alive.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(500);

/// The state of blocks in a holder's memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BufferState {
    /// They wait for the disk.
    Queued {
        /// The expected time until they are loaded.
        delay_micros: u32,
    },
    /// They can be requested.
    Loaded {
        /// The hash that is stored with the chunk, against which a pull verifies the blocks.
        chunk_hash: Hash,
        /// The length of the whole chunk.
        chunk_length: u32,
    },
    /// They are no longer in memory. The receiver had no reservation.
    Evicted,
    /// The receiver's reservation is refused or has expired, because memory is limited.
    Refused,
    /// The holder has no readable copy of the chunk.
    Absent,
}

/// The work that a holder has accepted, from which readers choose the holder of each chunk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HolderStatus {
    /// The time that its disk needs for the queued reads.
    pub queue_micros: u32,
    /// The time that its disk needs for one chunk, including the time that it leaves to its owner.
    pub chunk_micros: u32,
    /// The number of blocks that users have reserved and that it has not yet sent.
    pub reserved_count: u32,
}

/// Why a requested block is not sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MissingCause {
    /// The source does not have it.
    Absent,
    /// The reader sent [`ReaderMessage::Cancel`] or [`ReaderMessage::Close`].
    Cancelled,
    /// The holder is serving enough readers of the blob. They will have the block soon.
    Busy,
    /// The holder does not have the block in memory.
    NotLoaded,
}

/// Describes a block and proves that it belongs to its chunk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockHeader {
    /// The blob.
    pub blob_id: BlobId,
    /// The block.
    pub block_index: u32,
    /// The number of bytes that follow, from 1 to [`crate::BLOCK_BYTES`].
    pub length: u32,
    /// The number of blocks in the block's chunk.
    pub leaf_count: u32,
    /// The sibling hashes from the block up to its chunk.
    pub proof: Vec<Hash>,
    /// The sender's clock in microseconds, modulo 2^32. Only differences of these are meaningful.
    pub sent_at_micros: u32,
    /// The same clock when the sender read the request.
    pub requested_at_micros: u32,
    /// The number of blocks that other readers have queued at the sender.
    pub backlog: u32,
}
