//! Identifiers of peers, volumes and data, and their positions on the ring.

mod pack;

use std::fmt;
use std::net::SocketAddr;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::CHUNKS_PER_SEGMENT;

/// A position on the ring of 2^64 keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RingKey(pub u64);

impl RingKey {
    /// Hashes the concatenation of `parts` to a key.
    pub fn from_parts(parts: &[&[u8]]) -> Self {
        Self((hash_parts(parts) >> 64) as u64)
    }

    /// Returns the key of the index group of the volume `name`.
    pub fn from_volume_name(name: &str) -> Self {
        Self::from_parts(&[b"volume", name.as_bytes()])
    }

    /// Returns the key of the root group, which is that of the invalid volume name "".
    pub fn root_group() -> Self {
        Self::from_volume_name("")
    }

    /// Returns the distance to `other` in the direction of increasing keys.
    pub fn clockwise_distance_to(self, other: Self) -> u64 {
        other.0.wrapping_sub(self.0)
    }

    /// Returns the distance to `other` in the shorter direction.
    pub fn distance_to(self, other: Self) -> u64 {
        self.clockwise_distance_to(other).min(other.clockwise_distance_to(self))
    }
}

fn hash_parts(parts: &[&[u8]]) -> u128 {
    let mut hasher = blake3::Hasher::new();
    for part in parts {
        hasher.update(part);
    }
    u128::from_be_bytes(*hasher.finalize().as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

macro_rules! define_hex_id {
    ($(#[$documentation:meta])* $name:ident) => {
        $(#[$documentation])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(#[serde(with = "crate::codec::id_bytes")] pub u128);

        impl $name {
            /// Returns the ring position: the upper 64 bits.
            pub fn ring_key(self) -> RingKey {
                RingKey((self.0 >> 64) as u64)
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, "{:032x}", self.0)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, "{:08x}", self.0 >> 96)
            }
        }
    };
}

define_hex_id! {
    /// The hash of a public key. It identifies a peer, or the key of a client.
    PeerId
}

define_hex_id! {
    /// The UUID of a volume: the ring key of its name, then 64 random bits. A holder therefore
    /// finds the index group of a blob from the blob's ID alone.
    VolumeId
}

impl PeerId {
    /// Derives the ID from a DER-encoded `SubjectPublicKeyInfo`.
    pub fn from_public_key(public_key_der: &[u8]) -> Self {
        Self(hash_parts(&[b"peer", public_key_der]))
    }
}

impl VolumeId {
    /// Returns the ID that stands for whichever volume has the index group at `group`.
    pub fn from_group(group: RingKey) -> Self {
        Self(u128::from(group.0) << 64)
    }

    /// Returns the ID that stands for the root group.
    pub fn root_group() -> Self {
        Self::from_group(RingKey::root_group())
    }

    /// Builds the ID of the volume `name` from a random `nonce`.
    pub fn new(name: &str, nonce: u64) -> Self {
        Self(u128::from(RingKey::from_volume_name(name).0) << 64 | u128::from(nonce))
    }
}

/// A random value that identifies one start of a peer process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Incarnation(pub u64);

/// A peer and the address at which it was last seen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Contact {
    /// The identity that a connection to `address` must present.
    pub peer_id: PeerId,
    /// The advertised address.
    pub address: SocketAddr,
}

/// The bytes of one upload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BlobId {
    /// The volume whose index allocated the blob.
    pub volume_id: VolumeId,
    /// The index epoch, which changes only in a forced recovery.
    pub epoch: u64,
    /// The sequence number within the epoch. From feature level 3, each recovery skips some,
    /// and the highest bit marks a [packed](Self::is_packed) blob.
    pub sequence: u64,
}

impl fmt::Display for BlobId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{:x}-{:x}", self.volume_id, self.epoch, self.sequence)
    }
}

/// The text is not a [`BlobId`].
#[derive(Debug, thiserror::Error)]
#[error("{0:?} is not a blob ID, expected three hexadecimal numbers joined by '-'")]
pub struct ParseBlobIdError(String);

impl FromStr for BlobId {
    type Err = ParseBlobIdError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse_fields = || {
            let (volume, rest) = text.split_once('-')?;
            let (epoch, sequence) = rest.split_once('-')?;
            Some(Self {
                volume_id: VolumeId(u128::from_str_radix(volume, 16).ok()?),
                epoch: u64::from_str_radix(epoch, 16).ok()?,
                sequence: u64::from_str_radix(sequence, 16).ok()?,
            })
        };
        parse_fields().ok_or_else(|| ParseBlobIdError(text.to_owned()))
    }
}

/// Up to [`CHUNKS_PER_SEGMENT`] consecutive chunks of a blob, or the chunks of a [pack](BlobId::is_packed),
/// which share one set of holders.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SegmentId {
    /// The blob that contains the segment, or the first one of the pack.
    pub blob_id: BlobId,
    /// The index of the segment in the blob.
    pub index: u32,
}

impl SegmentId {
    /// Returns the key whose swarm stores the segment. This computes a hash.
    pub fn ring_key(self) -> RingKey {
        let BlobId { volume_id, epoch, sequence } = self.blob_id;
        RingKey::from_parts(&[
            b"segment",
            &volume_id.0.to_be_bytes(),
            &epoch.to_be_bytes(),
            &sequence.to_be_bytes(),
            &self.index.to_be_bytes(),
        ])
    }

    /// Returns the chunks whose bits are set in `bitmap`, in increasing order.
    pub fn list_chunks(self, bitmap: ChunkBitmap) -> impl Iterator<Item = ChunkId> {
        let Self { blob_id, index } = self;
        (0..CHUNKS_PER_SEGMENT).filter(move |bit| bitmap >> bit & 1 == 1).map(move |bit| {
            match blob_id.is_packed() {
                true => ChunkId { blob_id: blob_id.get_pack_member(bit), index },
                false => ChunkId { blob_id, index: index.wrapping_mul(CHUNKS_PER_SEGMENT) + bit },
            }
        })
    }
}

/// One bit for each chunk of a segment; bit 0 is its first chunk.
pub type ChunkBitmap = u64;

/// The unit of storage and replication. It displays as `<blob id>/<chunk index>`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ChunkId {
    /// The blob that contains the chunk.
    pub blob_id: BlobId,
    /// The index of the chunk in the blob.
    pub index: u32,
}

impl ChunkId {
    /// Returns the segment that contains the chunk.
    pub fn segment_id(self) -> SegmentId {
        match self.blob_id.is_packed() {
            true => SegmentId { blob_id: self.blob_id.get_pack_member(0), index: self.index },
            false => self.get_part_id(),
        }
    }

    /// Returns a bitmap of that segment in which only this chunk's bit is set.
    pub fn bit(self) -> ChunkBitmap {
        match self.blob_id.is_packed() {
            true => 1 << self.blob_id.get_pack_index(),
            false => 1 << (self.index % CHUNKS_PER_SEGMENT),
        }
    }
}

impl fmt::Display for ChunkId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}", self.blob_id, self.index)
    }
}
