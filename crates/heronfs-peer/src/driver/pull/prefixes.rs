//! The verified blocks of unfinished pulls.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use heronfs_exchange::ReceivedBlock;
use heronfs_proto::{BLOCK_BYTES, BootTime, ChunkId, Hash};
use heronfs_replica::MAX_ACTIVE_PULL_COUNT;
use parking_lot::Mutex;

/// The blocks of a failed pull, or of one with a slow source, are kept for this long, which outlasts
/// its backoff.
pub(super) const LONG_LIFETIME: Duration = Duration::from_secs(120);
/// The same for any other cancelled pull. Unless it restarts at once, a late upload or another
/// claimant has usually made the copy.
pub(super) const SHORT_LIFETIME: Duration = Duration::from_secs(2);

/// The first blocks of a chunk, whose proofs all give the same hash.
#[derive(Default)]
pub(super) struct VerifiedPrefix {
    /// The chunk's hash and its number of blocks.
    pub chunk: Option<(Hash, u32)>,
    pub blocks: Vec<Bytes>,
    pub block_hashes: Vec<Hash>,
}

impl VerifiedPrefix {
    /// Returns false if `received` contradicts the earlier blocks or the source's stored hash.
    pub fn push_block(&mut self, received: ReceivedBlock) -> bool {
        let ReceivedBlock { header, data, block_hash, chunk_hash, .. } = received;
        let is_last = self.blocks.len() as u32 + 1 == header.leaf_count;
        let is_valid = chunk_hash.map(|hash| (hash, header.leaf_count)) == self.chunk
            && (is_last || data.len() == BLOCK_BYTES);
        if is_valid {
            self.blocks.push(data);
            self.block_hashes.push(block_hash);
        }
        is_valid
    }

    pub fn is_complete(&self) -> bool {
        self.chunk.is_some_and(|(_, leaf_count)| self.blocks.len() as u32 == leaf_count.max(1))
    }
}

/// The prefixes of the latest pulls that have ended early, at most as many as can be active, each
/// with its expiry.
#[derive(Default)]
pub(super) struct KeptPrefixes(Mutex<VecDeque<(ChunkId, BootTime, VerifiedPrefix)>>);

impl KeptPrefixes {
    pub fn remove_expired(&self, now: BootTime) {
        self.0.lock().retain(|(_, expiry, _)| now < *expiry);
    }

    pub fn take_prefix(&self, chunk_id: ChunkId) -> VerifiedPrefix {
        let mut prefixes = self.0.lock();
        let index = prefixes.iter().position(|(id, ..)| *id == chunk_id);
        index.and_then(|index| prefixes.remove(index)).map(|kept| kept.2).unwrap_or_default()
    }

    pub fn keep_prefix(&self, chunk_id: ChunkId, prefix: VerifiedPrefix, lifetime: Duration) {
        if !prefix.blocks.is_empty() {
            let mut prefixes = self.0.lock();
            prefixes.truncate(MAX_ACTIVE_PULL_COUNT - 1);
            prefixes.push_front((chunk_id, BootTime::now() + lifetime, prefix));
        }
    }
}
