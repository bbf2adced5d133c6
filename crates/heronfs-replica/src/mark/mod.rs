//! The safety rule of a drop: which marked chunks the witnesses have confirmed.
//!
//! Of all completed drops of a chunk, take the one that was marked last. Its witnesses were unmarked
//! after that moment, so none of them is among the completed drops, and their copies remain.

#[cfg(test)]
mod model_check;

use std::collections::BTreeSet;

use heronfs_proto::replica::WitnessReply;
use heronfs_proto::{ChunkBitmap, MIN_COPIES, PeerId};

use crate::counts::CopyCounts;

/// One attempt to drop chunks. While it exists, they are neither advertised nor confirmed to others.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Mark {
    nonce: u64,
    chunks: ChunkBitmap,
    required_count: u8,
    /// The witnesses that have not replied.
    pending_ids: BTreeSet<PeerId>,
    confirmed: CopyCounts,
    verified: CopyCounts,
}

impl Mark {
    /// `nonce` must differ from that of every earlier mark, and `witness_ids` must not include the
    /// local peer. A `required_count` below [`MIN_COPIES`] is raised to that.
    pub fn new(
        nonce: u64,
        chunks: ChunkBitmap,
        required_count: u8,
        witness_ids: BTreeSet<PeerId>,
    ) -> Self {
        Self {
            nonce,
            chunks,
            required_count: required_count.max(MIN_COPIES),
            pending_ids: witness_ids,
            confirmed: CopyCounts::default(),
            verified: CopyCounts::default(),
        }
    }

    /// Counts the first reply of each witness to this mark, and ignores every other reply.
    pub fn add_reply(&mut self, witness_id: PeerId, reply: WitnessReply) {
        if reply.nonce == self.nonce && self.pending_ids.remove(&witness_id) {
            self.confirmed.add(reply.confirmed);
            self.verified.add(reply.confirmed & reply.verified);
        }
    }

    /// Returns the chunks that may be deleted, once no further reply can change them.
    pub fn get_decision(&self) -> Option<ChunkBitmap> {
        let confirmed = self.confirmed.select_at_least(self.required_count);
        let chunks = self.chunks & confirmed & self.verified.select_at_least(MIN_COPIES);
        (chunks == self.chunks || self.pending_ids.is_empty()).then_some(chunks)
    }
}
