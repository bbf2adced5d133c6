//! What replica control keeps across restarts, as segment metadata.
//!
//! A segment's own key has its [`FillState`]. Every other fact is a *marker*: a key that no segment
//! has, with the default `FillState`. Release 0.2.0 reads that as an absent segment, and keeps it.

use heronfs_proto::codec::{decode, encode};
use heronfs_proto::{BlobId, PeerId, SegmentId, VolumeId};

use crate::ReplicaOutput;
use crate::absences::Absence;
use crate::segment::FillState;

/// This bit is set in the index of a marker. The index of a segment has at most 26 bits.
const MARKER_BIT: u32 = 1 << 31;
const EPOCH_INDEX: u32 = u32::MAX;
const ABSENCE_INDEX: u32 = u32::MAX - 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Marker {
    /// The segment has a pulled chunk that has not been compared with the index.
    Uncompared(SegmentId),
    /// An index has reported this epoch.
    Epoch { volume_id: VolumeId, epoch: u64, is_superseded: bool },
    /// A neighbor is absent.
    Absence(Absence),
}

impl Marker {
    pub fn from_key(key: SegmentId) -> Option<Self> {
        let SegmentId { blob_id: BlobId { volume_id, epoch, sequence }, index } = key;
        (index & MARKER_BIT != 0).then_some(match index {
            EPOCH_INDEX => Self::Epoch { volume_id, epoch, is_superseded: sequence != 0 },
            ABSENCE_INDEX => Self::Absence(Absence {
                peer_id: PeerId(volume_id.0),
                extra_position_count: (sequence >> 32) as u8,
                zone_hash: epoch,
                since: sequence as u32,
            }),
            _ => Self::Uncompared(SegmentId { index: index & !MARKER_BIT, ..key }),
        })
    }

    /// Returns the output that stores the marker if `is_present`, and otherwise removes it.
    pub fn build_output(self, is_present: bool) -> ReplicaOutput {
        let key = match self {
            Self::Uncompared(id) => SegmentId { index: id.index | MARKER_BIT, ..id },
            Self::Epoch { volume_id, epoch, is_superseded } => {
                let blob_id = BlobId { volume_id, epoch, sequence: is_superseded.into() };
                SegmentId { blob_id, index: EPOCH_INDEX }
            }
            Self::Absence(Absence { peer_id, extra_position_count, zone_hash, since }) => {
                let sequence = u64::from(extra_position_count) << 32 | u64::from(since);
                let blob_id = BlobId { volume_id: VolumeId(peer_id.0), epoch: zone_hash, sequence };
                SegmentId { blob_id, index: ABSENCE_INDEX }
            }
        };
        ReplicaOutput::PersistMetadata(key, is_present.then(|| encode(&FillState::default())))
    }
}

/// Returns whether the metadata at `key` needs an fsync. A holder that lost an epoch in a power cut
/// would delete chunks on the answers of a discarded index.
pub fn requires_metadata_sync(key: SegmentId) -> bool {
    matches!(Marker::from_key(key), Some(Marker::Epoch { .. }))
}

/// Filling is the safe replacement for metadata that cannot be read.
pub(crate) fn decode_fill_state(bytes: &[u8]) -> FillState {
    decode(bytes).unwrap_or(FillState { is_filling: true, below_target_since: None })
}
