//! Uploads of whole chunks, and their forwarding between holders.
//!
//! The dialer sends [`UploadFrame`]s and receives [`UploadReply`]s.

use serde::{Deserialize, Serialize};

use crate::{BLOCK_BYTES, Capability, ChunkBitmap, ChunkId, Contact, Hash, PeerId, SegmentId};

/// The largest number of holders in [`ChunkHeader::downstream`].
pub const MAX_CHAIN_LENGTH: usize = 8;

/// Identifies one chunk upload on one connection. The blocks of several uploads interleave.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StreamId(pub u64);

/// A random number that tells the uploads of one client from those of others. It is only a hint.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriterId(pub u64);

/// The length and the hashes of a chunk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChunkDigest {
    /// The length of the chunk in bytes, at least 1.
    pub length: u32,
    /// The hash of each block.
    pub block_hashes: Vec<Hash>,
}

/// Everything that a holder needs before the first block of an upload.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChunkHeader {
    /// The chunk.
    pub chunk_id: ChunkId,
    /// The client at the start of the chain.
    pub writer_id: WriterId,
    /// The length and the hashes of the chunk.
    pub digest: ChunkDigest,
    /// Grants write access to the blob. It is empty if the sender is a peer or an administrator.
    pub capability: Capability,
    /// The rest of the chain: the receiver forwards the chunk to the first that responds.
    pub downstream: Vec<Contact>,
    /// If present, the upload is the concatenation of these chunks, which `digest` describes as if it
    /// were the first of them, `chunk_id`. A holder's state refers to all of them. Only packed blobs
    /// are bundled, so no peer below feature level 3 receives one.
    #[serde(default)]
    pub bundle: Option<Bundle>,
}

/// Chunks of one pack that are uploaded together, and stored separately.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bundle {
    /// The chunks.
    pub chunks: ChunkBitmap,
    /// The length of each, in increasing order of their bits.
    pub lengths: Vec<u32>,
}

impl Bundle {
    /// Returns whether a chunk of `length` bytes may be in a bundle: the only block of a packed blob.
    pub fn can_include(chunk_id: ChunkId, length: usize) -> bool {
        chunk_id.blob_id.is_packed() && chunk_id.index == 0 && (1..=BLOCK_BYTES).contains(&length)
    }
}

impl ChunkHeader {
    /// Returns each chunk of the upload with its length.
    pub fn list_chunks(&self) -> Vec<(ChunkId, u32)> {
        let Some(Bundle { chunks, lengths }) = &self.bundle else {
            return vec![(self.chunk_id, self.digest.length)];
        };
        self.chunk_id.segment_id().list_chunks(*chunks).zip(lengths.iter().copied()).collect()
    }

    /// Returns whether `bundle` is absent, or divides the upload into chunks that it may include.
    pub fn has_valid_bundle(&self) -> bool {
        let Some(bundle) = &self.bundle else { return true };
        let chunks = self.list_chunks();
        bundle.lengths.len() == bundle.chunks.count_ones() as usize
            && chunks.first().is_some_and(|(chunk_id, _)| *chunk_id == self.chunk_id)
            && chunks
                .iter()
                .all(|&(chunk_id, length)| Bundle::can_include(chunk_id, length as usize))
            && bundle.lengths.iter().sum::<u32>() == self.digest.length
    }
}

/// A frame from a writer or a forwarding holder.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum UploadFrame {
    /// Starts an upload.
    Begin(StreamId, ChunkHeader),
    /// The next block of an upload. The given number of payload bytes follow the frame.
    Block(StreamId, u32),
    /// Discards an incomplete upload, and stops forwarding a complete one.
    Cancel(StreamId),
    /// The holder that forwards the chunk to this peer skips it, and forwards to the next one.
    Bypass(StreamId, Bypass),
    /// Asks for an [`UploadReply::Load`]. It is sent only from feature level 3.
    QueryLoad(WriterId),
    /// Makes a chain count in [`HolderLoad`] before its first chunk, or ends that. It has no reply, and
    /// is sent only from feature level 4.
    Reserve(ChainReservation),
}

/// A writer's intent to send a segment through a holder. It is only a hint for other writers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChainReservation {
    /// The writer.
    pub writer_id: WriterId,
    /// The segment.
    pub segment_id: SegmentId,
    /// False if the writer has chosen another holder.
    pub is_reserved: bool,
}

/// What a further chain would share a holder's link with.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HolderLoad {
    /// The running and the reserved chains of large chunks, except those of the writer that asks.
    pub chain_count: u8,
    /// The traffic other than uploads that fills the link.
    pub other_traffic: Option<Contention>,
    /// The highest recent rate of the link in bytes per second, or 0 if that is not measured.
    #[serde(default)]
    pub link_rate: u64,
}

/// A holder that the writer no longer waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bypass {
    /// The holder.
    pub peer_id: PeerId,
    /// The peer that takes its position in the chain, unless the holder already has a result.
    pub replacement: Option<Contact>,
}

/// A frame from a holder to the sender before it in the chain.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum UploadReply {
    /// The holder is alive. It sends this periodically while an upload is open.
    Heartbeat,
    /// Progress of the holder itself, or of one that follows it in the chain.
    Event(StreamId, HolderEvent),
    /// No event follows for this upload.
    End(StreamId),
    /// A heartbeat that also says that a block has arrived since the last one.
    Progress,
    /// The reply to [`UploadFrame::QueryLoad`].
    Load(HolderLoad),
}

/// The progress of one chunk at one holder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HolderEvent {
    /// The holder.
    pub peer_id: PeerId,
    /// Its new state.
    pub state: CopyState,
}

/// The state of one copy of an uploaded chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CopyState {
    /// Every block arrived and is verified, but the copy is not durable yet.
    Received,
    /// The copy is verified and fsynced.
    Stored,
    /// The holder will not store the chunk.
    Failed(UploadFailure),
    /// The upload competes with other traffic on the holder's link. This is advice to the writer:
    /// the holder continues, and its state is unchanged.
    Contended(Contention),
    /// Like `Received`, from a holder whose recent fsyncs were slow and whose backlog is small. It
    /// stores the chunk whether or not the writer waits.
    ReceivedOnSlowDisk,
}

/// What an upload competes with on a holder's link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Contention {
    /// A download to the holder's host, such as a read, which has no other link to use.
    Download,
    /// An earlier writer, or other traffic that the host sends.
    Upload,
}

/// Why a holder did not store a chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum UploadFailure {
    /// The connection failed, or the holder stopped responding.
    #[error("no response")]
    Unreachable,
    /// The credential or the capability does not grant write access.
    #[error("permission denied")]
    Denied,
    /// The holder has no capacity, or its disk is full.
    #[error("no space left")]
    NoSpace,
    /// The holder's upload buffers are full.
    #[error("too many concurrent uploads")]
    Busy,
    /// The holder is shutting down or retiring.
    #[error("leaving the cluster")]
    Leaving,
    /// The header is invalid, a block does not match its hash, or the holder stores other content
    /// under this chunk ID.
    #[error("content does not match its hashes")]
    Invalid,
    /// A disk operation failed.
    #[error("disk error")]
    Disk,
    /// The writer replaced the holder because it was much slower than the others.
    #[error("too slow")]
    Slow,
}

/// The priority of a pull, highest first. User reads and writes rank between the first two.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum TrafficClass {
    /// The chunk has one live copy.
    LastCopy,
    /// The chunk has fewer than [`crate::MIN_COPIES`] copies.
    Repair,
    /// The chunk is below its target, or is being moved.
    Background,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{BlobId, VolumeId};

    #[test]
    fn bundle_is_valid_only_if_it_divides_the_upload_into_blocks_of_one_pack() {
        let is_valid = |sequence, index, chunks, lengths: &[u32], length| {
            let blob_id = BlobId { volume_id: VolumeId(1), epoch: 0, sequence };
            let header = ChunkHeader {
                chunk_id: ChunkId { blob_id, index },
                writer_id: WriterId::default(),
                digest: ChunkDigest { length, block_hashes: Vec::new() },
                capability: Capability::default(),
                downstream: Vec::new(),
                bundle: Some(Bundle { chunks, lengths: lengths.to_vec() }),
            };
            header.has_valid_bundle()
        };
        let packed = BlobId::PACK_MARK | 65;
        assert!(is_valid(packed, 0, 0b1010, &[3, 4], 7));
        assert!(!is_valid(65, 0, 0b1001, &[3, 4], 7));
        assert!(!is_valid(packed, 1, 0b1010, &[3, 4], 7));
        for chunks in [0, 0b10, 0b1110, 0b1100, 0b11] {
            assert!(!is_valid(packed, 0, chunks, &[3, 4], 7), "{chunks:b}");
        }
        for lengths in [[3, 3], [3, 5], [7, 0], [u32::MAX, 8]] {
            assert!(!is_valid(packed, 0, 0b1010, &lengths, 7), "{lengths:?}");
        }
    }
}
